package e2e

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
	"reprise/testbed/services"
)

// maxExtraRunCount bounds the search for a failing run; about one run in five fails.
const maxExtraRunCount = 200

var (
	recordingCount = flag.Int("recordings", 8, "number of example runs that TestExamplesReplay records, over all examples")
	jobCount       = flag.Int("jobs", max(1, runtime.NumCPU()/4), "number of runs of one example that execute at once")
)

type example struct {
	name      string
	directory string
	// variables may refer to the servers' variables as $NAME.
	variables []string
	// keyPrefix starts a key on which every failing run has an inferred edge.
	keyPrefix string
}

var examples = []example{
	{name: "lost_update", directory: "lost_update", keyPrefix: "vlans:"},
	{name: "lost_update_redis", directory: "lost_update", keyPrefix: "vlans:", variables: []string{"STORE=$REDIS", "ALLOCATOR=allocate_vlan_redis.py"}},
	{name: "half_applied", directory: "half_applied", variables: []string{"NEAR_DEVICE=$LATE_DEVICE", "FAR_DEVICE=$DEVICE"}},
	{name: "two_hop", directory: "two_hop"},
}

func newExampleFixture(t *testing.T) fixture {
	t.Helper()
	return newFixture(t, services.Store, services.Faults, services.Redis)
}

// runExamples runs example once for each name, which is the run name and the
// change ticket, and records the runs for which isRecorded returns true.
func (f fixture) runExamples(example example, names []string, isRecorded func(index int) bool) []driver.ExampleRun {
	f.Helper()
	directory := f.getPath("examples/" + example.directory)
	runs := make([]driver.ExampleRun, len(names))
	var group errgroup.Group
	group.SetLimit(*jobCount)
	for index, name := range names {
		environment := append(f.servers.GetEnvironment(), "CHANGE="+name)
		for _, variable := range example.variables {
			environment = append(environment, os.Expand(variable, f.servers.GetVariable))
		}
		if isRecorded(index) {
			environment = append(environment, f.client.GetExampleEnvironment(name)...)
		}
		group.Go(func() (err error) {
			runs[index], err = driver.RunExample(f.newContext(), directory, environment)
			return err
		})
	}
	f.requireNoError(group.Wait())
	return runs
}

func createRunNames(example example, firstNumber, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("%s-%d", example.name, firstNumber+index)
	}
	return names
}

// recordBothOutcomes records at least minimumCount runs, of which one passes and one fails.
func (f fixture) recordBothOutcomes(example example, minimumCount int) map[string]driver.ExampleRun {
	f.Helper()
	runs, outcomes := map[string]driver.ExampleRun{}, map[bool]bool{}
	for number, count := 1, minimumCount; len(outcomes) < 2; number, count = number+count, 1 {
		if number > minimumCount+maxExtraRunCount {
			f.Fatalf("all %d runs of %s had the same outcome (failed: %v)", number-1, example.name, outcomes[true])
		}
		names := createRunNames(example, number, count)
		for index, run := range f.runExamples(example, names, func(int) bool { return true }) {
			if number == 1 || !outcomes[run.HasFailed] {
				runs[names[index]] = run
			}
			outcomes[run.HasFailed] = true
		}
	}
	return runs
}

// Every example's runs, failing and passing, replay whole and one script at a time.
func TestExamplesReplay(t *testing.T) {
	t.Parallel()
	f := newExampleFixture(t)
	runsByExample := make([]map[string]driver.ExampleRun, len(examples))
	for index, example := range examples {
		runsByExample[index] = f.recordBothOutcomes(example, max(1, (*recordingCount+len(examples)-1)/len(examples)))
	}
	f.stopServers()

	for index, example := range examples {
		failureCount := 0
		for name, run := range runsByExample[index] {
			if run.HasFailed {
				failureCount++
			}
			f.runSubtest(name, func(f fixture) { f.checkExampleRun(example, name, run) })
		}
		t.Logf("%s: %d recordings, %d of them failing", example.name, len(runsByExample[index]), failureCount)
	}
}

func (f fixture) checkExampleRun(example example, name string, run driver.ExampleRun) {
	scriptNames := slices.Sorted(maps.Keys(run.Scripts))
	f.checkReplay(name, run.Scripts, scriptNames...)
	for _, script := range scriptNames {
		f.checkReplay(name, run.Scripts, script)
	}
	if len(scriptNames) > 2 {
		f.checkReplay(name, run.Scripts, scriptNames[:2]...)
	}
	if run.HasFailed && example.keyPrefix != "" && !slices.ContainsFunc(queryRows[driver.Edge](f, "edges", name), func(edge driver.Edge) bool {
		return edge.Origin == "inferred" && !edge.IsRejected && strings.HasPrefix(edge.Key, example.keyPrefix)
	}) {
		f.Errorf("failed run %s has no inferred edge on a key that starts with %q", name, example.keyPrefix)
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	demo := exec.CommandContext(t.Context(), "go", "run", "./testbed/cmd/demo",
		"-reprise", testcluster.GetBinary(t), "-export", filepath.Join(t.TempDir(), "demo.reprise"))
	demo.Dir = testcluster.GetRepositoryRoot(t)
	output := testcluster.RequireOutput(t, demo)
	for _, expected := range []string{"exit 1  audit failed", "Inferred edges on vlans:", "SET vlans:", "Reproduced in"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the demo's output lacks %q:\n%s", expected, output)
		}
	}
}

func TestBenchmark(t *testing.T) {
	t.Parallel()
	benchmark := exec.CommandContext(t.Context(), "go", "run", "./testbed/cmd/bench",
		"-reprise", testcluster.GetBinary(t), "-processes", "3", "-requests", "2000", "-repeats", "1")
	benchmark.Dir = testcluster.GetRepositoryRoot(t)
	output := testcluster.RequireOutput(t, benchmark)
	for _, expected := range []string{"accesses/s saved", "script slowdown", "replay time"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the benchmark's output lacks %q:\n%s", expected, output)
		}
	}
}
