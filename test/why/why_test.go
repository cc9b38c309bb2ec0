package why

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/recording/activity"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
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
	// PassingCount starts of a precede the failure. They and their setup have the variable PASSING.
	PassingCount int `json:"passing_count"`
}

type cause struct{ Kind, Key, Description, Confidence string }

type explanation struct {
	Failure  struct{ Process string }
	Cause    cause
	Suspects []cause
	Command  string
}

// startSharedServices starts those in which each scenario has keys or a schema of its own, and returns their variables.
func startSharedServices(t *testing.T) []string {
	names := []string{services.Redis, services.PostgreSQL, services.Faults, services.Store}
	variables := []string{"PYTHONDONTWRITEBYTECODE=1"}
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

// clusterSemaphore bounds the number of clusters that run at once.
var clusterSemaphore = make(chan struct{}, 6)

// isolateScenario returns a new cluster, and an environment with a new directory, sequencer, API and device.
// why reads the other runs of a cluster, so in a shared one its answer would depend on the scenarios that ran before.
func isolateScenario(t *testing.T, sharedVariables []string) (*testcluster.Cluster, []string) {
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
	cluster := testcluster.Start(t)
	server := exec.CommandContext(t.Context(), python, "testdata/services.py")
	server.Env = append(cluster.GetEnvironment(), sharedVariables...)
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
	return cluster, slices.Concat(cluster.GetEnvironment(), sharedVariables, ports, []string{"WORK_DIRECTORY=" + t.TempDir()})
}

// experimentTimeoutFlag keeps the results independent of the machine's load.
const experimentTimeoutFlag = "--experiment-timeout=5m"

func recordScenario(t *testing.T, cluster *testcluster.Cluster, environment []string, current scenario) {
	for index := range current.PassingCount {
		for _, command := range []*exec.Cmd{
			cluster.NewProgramCommand(python, "testdata/scenarios.py", current.Name, "setup"),
			cluster.NewCommand("record", "--required", "--run", fmt.Sprint(current.Name, "-passed-", index), "--name", "a", "--",
				python, "testdata/scenarios.py", current.Name, "a"),
		} {
			command.Env = append(slices.Clip(environment), "PASSING=1")
			testcluster.RequireOutput(t, command)
		}
	}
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
	waitUntilSaved(t, cluster)
	if current.OtherRun || current.PassingCount > 0 {
		waitUntilIndexed(t, cluster)
	}
}

// waitUntilSaved returns when the agent has saved every event. A command stops waiting for that if the disk stalls.
func waitUntilSaved(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.WaitUntil(t, "the agent has saved every event", func() bool {
		result := cluster.RunCommand("ls", "--json")
		return result.ExitStatus == 0 && !strings.Contains(result.Stderr, "unsaved events") && !strings.Contains(result.Stdout, `:"running"`)
	})
}

// waitUntilIndexed returns when each store has indexed every start. A command waits only 3 s for that.
func waitUntilIndexed(t *testing.T, cluster *testcluster.Cluster) {
	waitUntilSaved(t, cluster)
	client, err := quorum.DialCluster(cluster.LoadConfig(), config.ClientName)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	query, err := activity.EncodeMessage(&activity.Query{MaxWait: 10 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	for _, storeName := range client.GetStoreNames() {
		testcluster.WaitUntil(t, storeName+" has indexed every start", func() bool {
			payload, err := client.AskStore(t.Context(), storeName, storerpc.Request{Method: storerpc.MethodSearchStarts, Payload: [][]byte{query}})
			if err != nil {
				return false
			}
			result, err := activity.DecodeMessage[activity.Result](payload)
			return err == nil && len(result.Omissions) == 0
		})
	}
}

func TestScenarios(t *testing.T) {
	sharedVariables := startSharedServices(t)
	listing := testcluster.RequireOutput(t, exec.CommandContext(t.Context(), python, "testdata/scenarios.py", "--list"))
	for _, current := range testcluster.DecodeJSONLines[[]scenario](t, listing)[0] {
		if !current.Quick && !*runsAll {
			continue
		}
		t.Run(current.Name, func(t *testing.T) {
			t.Parallel()
			cluster, environment := isolateScenario(t, sharedVariables)
			recordScenario(t, cluster, environment, current)
			answer := cluster.RunCommand("why", current.Name, "--json", "--stacks=false", experimentTimeoutFlag)
			if answer.ExitStatus != 0 || answer.Stdout == "" {
				t.Fatalf("why exited with %d and no explanation:\n%s", answer.ExitStatus, answer.Stderr)
			}
			found := testcluster.DecodeJSONLines[explanation](t, answer.Stdout)[0]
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
