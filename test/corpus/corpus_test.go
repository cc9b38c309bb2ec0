package corpus

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
	"reprise/testbed/require"
	"reprise/testbed/services"
)

// haltBudget is the number of recordings per replay that may halt with a report.
const haltBudget = 1000

var (
	recordingCount = flag.Int("recordings", 1, "number of recordings of each script")
	jobCount       = flag.Int("jobs", runtime.NumCPU(), "number of scripts that run at once")
	scriptPattern  = flag.String("scripts", "", "regular expression that selects scripts by KIND/FILE")
	trialTimeout   = flag.Duration("script-timeout", 2*time.Minute, "timeout of one recording or replay")
)

// TestReplay records each script, stops the servers, replays each recording and
// compares standard output, standard error and exit status.
func TestReplay(t *testing.T) {
	cluster := startCluster(t)
	client := driver.Client{Binary: cluster.Binary, Home: cluster.Home}
	socketPath, trialDirectory := cluster.LoadConfig().Agent.SocketPath, filepath.Join(client.Home, "corpus")
	trials := executeScripts(t, *recordingCount, trialDirectory, func(ctx context.Context, trial *trial, command driver.Command) (driver.Result, error) {
		result, err := client.NewRecordCommand(trial.run, scriptName, command).Run(ctx)
		// replay itself waits only 10 s for a busy agent, and then halts at the unsaved tail.
		return result, errors.Join(err, admission.Flush(ctx, socketPath, trial.run))
	})
	runTrials(t, trials, func(ctx context.Context, trial *trial) {
		if trial.failure == nil {
			trial.replay(ctx, client)
		}
		if trial.failure == nil {
			_ = os.RemoveAll(trial.directory)
		}
	})

	fmt.Print(formatFailures(trials), formatRates(trials))
	counts := countOutcomes(trials)
	if counts[reproduced] == len(trials) {
		require.NoError(t, client.DeleteCluster(t.Context()))
		return
	}
	require.NoError(t, client.StopCluster(t.Context()))
	fmt.Printf("The output of each failure is in %s/RUN. To replay one:\n    export REPRISE_HOME=%s; reprise cluster up; reprise replay RUN\n", trialDirectory, client.Home)
	if counts[reproduced]+min(counts[halted], len(trials)/haltBudget) < len(trials) {
		t.Errorf("%d of %d recordings reproduced; at most 1 in %d may halt, and none may fail otherwise", counts[reproduced], len(trials), haltBudget)
	}
}

// startCluster returns a cluster whose home outlives the test. Its quota gives every script a
// whole ring at once, so that none overflows while the agent waits for a processor.
func startCluster(t *testing.T) *testcluster.Cluster {
	t.Helper()
	home, err := os.MkdirTemp("", "reprise-corpus-") //nolint:usetesting // the home is kept after a failure
	require.NoError(t, err)
	cluster := testcluster.NewAt(t, home)
	cluster.CreateConfig("[agent]\nhost_ring_quota = \"1024GiB\"\n" + getProcessorSetting(t))
	cluster.StartNodes()
	return cluster
}

// TestNative checks the corpus itself, without Reprise. A script whose output is
// always the same would replay identically by accident.
func TestNative(t *testing.T) {
	trials := executeScripts(t, max(2, *recordingCount), t.TempDir(), func(ctx context.Context, _ *trial, command driver.Command) (driver.Result, error) {
		return command.Run(ctx)
	})
	if failures := formatFailures(trials); failures != "" {
		t.Fatal(failures)
	}
	outputs := map[string]map[string]bool{}
	for _, trial := range trials {
		if outputs[trial.script.name] == nil {
			outputs[trial.script.name] = map[string]bool{}
		}
		outputs[trial.script.name][trial.recorded.Stdout] = true
	}
	for name, distinctOutputs := range outputs {
		if len(distinctOutputs) == 1 {
			t.Errorf("%s printed the same output every time", name)
		}
	}
}

// executeScripts runs each selected script repeatCount times, and stops the servers before it returns.
func executeScripts(t *testing.T, repeatCount int, directory string, runCommand commandRunner) []*trial {
	t.Helper()
	scripts := loadScripts(t, *scriptPattern)
	var serviceNames []string
	for _, script := range scripts {
		serviceNames = append(serviceNames, script.services...)
	}
	programDirectory := buildPrograms(t)
	servers, err := services.Start(t.Context(), serviceNames...)
	require.NoError(t, err)
	defer func() { require.NoError(t, servers.Stop()) }()
	environment := append(servers.GetEnvironment(), "PYTHONPATH="+getAbsolutePath(t, "library"), "PROGRAMS="+programDirectory,
		"PATH=/usr/bin:/bin:/usr/sbin:/sbin:"+os.Getenv("PATH"), "STATIC_PROBE="+filepath.Join(programDirectory, "staticprobe"))

	var trials []*trial
	for index := 1; index <= repeatCount; index++ {
		for _, script := range scripts {
			trials = append(trials, newTrial(script, index, directory))
		}
	}
	runTrials(t, trials, func(ctx context.Context, trial *trial) { trial.execute(ctx, runCommand, environment) })
	return trials
}

func runTrials(t *testing.T, trials []*trial, step func(context.Context, *trial)) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(max(1, *jobCount))
	for _, trial := range trials {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), *trialTimeout)
			defer cancel()
			step(ctx, trial)
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// buildCommands compile the programs that scripts find in $PROGRAMS.
var buildCommands = []string{
	`CGO_ENABLED=0 go build -o "$PROGRAMS" ./staticprobe ./programs/goworkers ./programs/gocompute`,
	`g++ -O1 -o "$PROGRAMS/random_device" programs/random_device.cc`,
	`gcc -w -o "$PROGRAMS/memory" ../../internal/capture/shim/testdata/memory.c`,
	`gcc -w -pthread -o "$PROGRAMS/waits" ../../internal/capture/shim/testdata/waits.c`,
	`musl-gcc -O1 -o "$PROGRAMS/musl_dynamic" programs/musl_threads.c`,
	`musl-gcc -O1 -static -o "$PROGRAMS/musl_static" programs/musl_threads.c`,
}

func buildPrograms(t *testing.T) (directory string) {
	t.Helper()
	directory = t.TempDir()
	var group errgroup.Group
	for _, command := range buildCommands {
		group.Go(func() error {
			build := exec.CommandContext(t.Context(), "sh", "-c", command)
			build.Env = append(os.Environ(), "PROGRAMS="+directory)
			if output, err := build.CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", command, err, output)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	return directory
}
