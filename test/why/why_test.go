package why

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/services"
)

const python = "/usr/bin/python3"

var runsAll = flag.Bool("all", false, "run every scenario, not only the quick ones")

// scenario is one element of the output of scenarios.py --list.
type scenario struct {
	Name, Kinds, Roles, Confidence string
	Words                          []string
	// Suspect must be part of the description of a suspect that is not refuted, unless it is empty.
	Suspect  string
	Quick    bool
	OtherRun bool `json:"other_run"`
}

type cause struct{ Kind, Key, Description, Confidence, Evidence string }

type explanation struct {
	Failure  struct{ Process string }
	Cause    cause
	Suspects []cause
	Command  string
}

// startSharedServices returns the variables by which the scenarios find the services in which each has its own keys.
func startSharedServices(t *testing.T) []string {
	names, variables := []string{services.Redis, services.PostgreSQL, services.Faults, services.Store}, []string{"PYTHONDONTWRITEBYTECODE=1"}
	if *runsAll {
		names, variables = append(names, services.Etcd), append(variables, "MYSQL_URL=mysql://fleet@"+sqltest.StartServer(t, sqltest.MySQL).Address+"/fleet")
	}
	set, err := services.Start(t.Context(), names...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = set.Stop() })
	return append(variables, set.GetEnvironment()...)
}

// scenarioSlots bounds the concurrent scenarios, since each runs several replays at once.
var scenarioSlots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))

// isolateScenario makes t parallel, and starts a cluster, a sequencer, an API and a device for it. why reads the overlapping
// runs of its cluster, so in a shared one its result would depend on which scenarios ran at the same time.
func isolateScenario(t *testing.T, sharedVariables []string) (cluster *testcluster.Cluster, environment []string) {
	t.Parallel()
	scenarioSlots <- struct{}{}
	t.Cleanup(func() { <-scenarioSlots })
	cluster = testcluster.Start(t)
	environment = slices.Concat(cluster.GetEnvironment(), sharedVariables, []string{"WORK_DIRECTORY=" + t.TempDir()})
	server := exec.CommandContext(t.Context(), python, "testdata/services.py")
	server.Env = environment
	_, _ = server.StdinPipe() // it fails only after Start
	output, _ := server.StdoutPipe()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	var ports []string
	if err := json.NewDecoder(bufio.NewReader(output)).Decode(&ports); err != nil {
		t.Fatal(err)
	}
	return cluster, append(environment, ports...)
}

// experimentTimeout keeps the results independent of the machine's load.
const experimentTimeout = 5 * time.Minute

// runExperiments returns the output of a command that replays. Its deadline is later than experimentTimeout.
func runExperiments(t *testing.T, cluster *testcluster.Cluster, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), experimentTimeout+time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, cluster.Binary, append(arguments, "--experiment-timeout="+experimentTimeout.String())...)
	command.Env, command.WaitDelay = cluster.GetEnvironment(), 10*time.Second
	return testcluster.RequireOutput(t, command)
}

// flushRun waits until the agent has saved run. A command waits only 10 s for that.
func flushRun(t *testing.T, cluster *testcluster.Cluster, run string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), experimentTimeout)
	defer cancel()
	if err := admission.Flush(ctx, cluster.LoadConfig().Agent.SocketPath, run); err != nil {
		t.Fatal(err)
	}
}

// startBystander starts a script in another run that uses the same peers, and returns the function that ends it.
func startBystander(t *testing.T, cluster *testcluster.Cluster, environment []string, scenarioName string) (stop func()) {
	command := cluster.NewCommand("record", "--required", "--run", "bystander", "--name", "bystander", "--", python, "testdata/scenarios.py", scenarioName, "bystander")
	command.Env, command.Stderr = environment, t.Output()
	input, _ := command.StdinPipe() // it fails only after Start
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal(errors.Join(err, command.Wait()))
	}
	return func() {
		if err := errors.Join(input.Close(), command.Wait()); err != nil {
			t.Fatal(err)
		}
		flushRun(t, cluster, "bystander")
	}
}

func recordScenario(t *testing.T, cluster *testcluster.Cluster, environment []string, current scenario) {
	setup := cluster.NewProgramCommand(python, "testdata/scenarios.py", current.Name, "setup")
	setup.Env = environment
	testcluster.RequireOutput(t, setup)
	stopBystander := startBystander(t, cluster, environment, current.Name)
	var running sync.WaitGroup
	for _, role := range strings.Split(current.Roles, "") {
		run := current.Name
		if current.OtherRun && role != "a" {
			run += "-other"
		}
		command := cluster.NewCommand("record", "--required", "--run", run, "--name", role, "--", python, "testdata/scenarios.py", current.Name, role)
		command.Env = environment
		running.Go(func() {
			if result := testcluster.CaptureResult(t, command); (result.ExitStatus != 0) != (role == "a") {
				t.Errorf("%s exited with %d:\n%s", role, result.ExitStatus, result.Stderr)
			}
		})
	}
	running.Wait()
	stopBystander()
	flushRun(t, cluster, current.Name)
	if current.OtherRun {
		flushRun(t, cluster, current.Name+"-other")
	}
}

func TestScenarios(t *testing.T) {
	sharedVariables := startSharedServices(t)
	listing := testcluster.RequireOutput(t, exec.CommandContext(t.Context(), python, "-B", "testdata/scenarios.py", "--list"))
	for _, current := range testcluster.DecodeJSONLines[[]scenario](t, listing)[0] {
		if !current.Quick && !*runsAll {
			continue
		}
		t.Run(current.Name, func(t *testing.T) {
			cluster, environment := isolateScenario(t, sharedVariables)
			recordScenario(t, cluster, environment, current)
			found := testcluster.DecodeJSONLines[explanation](t, runExperiments(t, cluster, "why", current.Name, "--json", "--stacks=false"))[0]
			t.Logf("%s (%s): %s", found.Cause.Kind, found.Cause.Confidence, found.Cause.Description)
			matchWhole := func(pattern, text string) bool { return regexp.MustCompile("^(" + pattern + ")$").MatchString(text) }
			if !matchWhole(current.Kinds, found.Cause.Kind) || !matchWhole(current.Confidence, found.Cause.Confidence) ||
				slices.ContainsFunc(current.Words, func(word string) bool { return !strings.Contains(found.Cause.Description, word) }) {
				text := runExperiments(t, cluster, "why", current.Name, "--stacks=false")
				t.Fatalf("expected %s (%s) with %q, but:\n%s", current.Kinds, current.Confidence, current.Words, text)
			}
			if current.Suspect != "" && !slices.ContainsFunc(found.Suspects, func(suspect cause) bool {
				return suspect.Confidence != "refuted" && strings.Contains(suspect.Description, current.Suspect)
			}) {
				t.Errorf("no open suspect has %q: %+v", current.Suspect, found.Suspects)
			}
			if current.Quick {
				testOtherCommands(t, cluster, current.Name, &found)
			}
		})
	}
}

// testOtherCommands checks that races agrees with why, and that the suggested replay reaches the failure.
func testOtherCommands(t *testing.T, cluster *testcluster.Cluster, run string, found *explanation) {
	for _, race := range testcluster.DecodeJSONLines[struct{ Key, Relevance, Anomaly string }](t, runExperiments(t, cluster, "races", run, "--json")) {
		if race.Relevance == "cause" && (race.Key != found.Cause.Key || race.Anomaly != found.Cause.Kind) {
			t.Errorf("races calls %+v the cause, but why names %+v", race, found.Cause)
		}
	}
	lines := strings.Split(strings.TrimSpace(cluster.RequireSuccess(append(strings.Fields(found.Command)[1:], "--json")...)), "\n")
	if last := lines[len(lines)-1]; !strings.Contains(last, `"reproduced"`) || !strings.Contains(last, `"process":"a","exit_status":1`) {
		t.Errorf("%s ended with %s", found.Command, last)
	}
}
