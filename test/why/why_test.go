package why

import (
	"bufio"
	"encoding/json"
	"flag"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"reprise/internal/analysis/protocol/sql/sqltest"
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

type cause struct{ Kind, Key, Description, Confidence string }

type explanation struct {
	Failure  struct{ Process string }
	Cause    cause
	Suspects []cause
	Command  string
}

// startServices returns the variables by which the scenarios find the services.
func startServices(t *testing.T, cluster *testcluster.Cluster) []string {
	names, variables := []string{services.Redis, services.PostgreSQL, services.Faults, services.Store}, []string{"WORK_DIRECTORY=" + t.TempDir(), "PYTHONDONTWRITEBYTECODE=1"}
	if *runsAll {
		names, variables = append(names, services.Etcd), append(variables, "MYSQL_URL=mysql://fleet@"+sqltest.StartServer(t, sqltest.MySQL).Address+"/fleet")
	}
	set, err := services.Start(t.Context(), names...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = set.Stop() })
	server := exec.CommandContext(t.Context(), python, "testdata/services.py")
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
	return slices.Concat(cluster.GetEnvironment(), variables, ports, set.GetEnvironment())
}

// experimentTimeoutFlag keeps the results independent of the machine's load.
const experimentTimeoutFlag = "--experiment-timeout=5m"

func recordScenario(t *testing.T, cluster *testcluster.Cluster, environment []string, current scenario) {
	setup := cluster.NewProgramCommand(python, "testdata/scenarios.py", current.Name, "setup")
	setup.Env = environment
	testcluster.RequireOutput(t, setup)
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
}

func TestScenarios(t *testing.T) {
	cluster := testcluster.Start(t)
	environment := startServices(t, cluster)
	for _, current := range testcluster.DecodeJSONLines[[]scenario](t, testcluster.RequireOutput(t, cluster.NewProgramCommand(python, "testdata/scenarios.py", "--list")))[0] {
		if !current.Quick && !*runsAll {
			continue
		}
		t.Run(current.Name, func(t *testing.T) {
			t.Parallel()
			recordScenario(t, cluster, environment, current)
			found := testcluster.DecodeJSONLines[explanation](t, cluster.RequireSuccess("why", current.Name, "--json", "--stacks=false", experimentTimeoutFlag))[0]
			t.Logf("%s (%s): %s", found.Cause.Kind, found.Cause.Confidence, found.Cause.Description)
			matchWhole := func(pattern, text string) bool { return regexp.MustCompile("^(" + pattern + ")$").MatchString(text) }
			if !matchWhole(current.Kinds, found.Cause.Kind) || !matchWhole(current.Confidence, found.Cause.Confidence) ||
				slices.ContainsFunc(current.Words, func(word string) bool { return !strings.Contains(found.Cause.Description, word) }) {
				result := cluster.RunCommand("why", current.Name, "--stacks=false", experimentTimeoutFlag)
				t.Fatalf("expected %s (%s) with %q, but:\n%s%s", current.Kinds, current.Confidence, current.Words, result.Stdout, result.Stderr)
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
	for _, race := range testcluster.DecodeJSONLines[struct{ Key, Relevance, Anomaly string }](t, cluster.RequireSuccess("races", run, "--json", experimentTimeoutFlag)) {
		if race.Relevance == "cause" && (race.Key != found.Cause.Key || race.Anomaly != found.Cause.Kind) {
			t.Errorf("races calls %+v the cause, but why names %+v", race, found.Cause)
		}
	}
	lines := strings.Split(strings.TrimSpace(cluster.RequireSuccess(append(strings.Fields(found.Command)[1:], "--json")...)), "\n")
	if last := lines[len(lines)-1]; !strings.Contains(last, `"reproduced"`) || !strings.Contains(last, `"process":"a","exit_status":1`) {
		t.Errorf("%s ended with %s", found.Command, last)
	}
}
