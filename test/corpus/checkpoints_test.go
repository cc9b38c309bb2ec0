package corpus

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/testbed/driver"
	"reprise/testbed/require"
)

var testsCheckpoints = flag.Bool("checkpoints", false, "run TestCheckpoints, which replays each script several times")

// TestCheckpoints replays each script from each of its checkpoints, and goes back and forth in it at the prompt.
func TestCheckpoints(t *testing.T) {
	if !*testsCheckpoints {
		t.Skip("-checkpoints is not set")
	}
	cluster := startCluster(t)
	client, socketPath := driver.Client{Binary: cluster.Binary, Home: cluster.Home}, cluster.LoadConfig().Agent.SocketPath
	trials := executeScripts(t, 1, filepath.Join(client.Home, "corpus"), func(ctx context.Context, trial *trial, command driver.Command) (driver.Result, error) {
		result, err := client.NewRecordCommand(trial.run, scriptName, command).Run(ctx)
		return result, errors.Join(err, admission.Flush(ctx, socketPath, trial.run))
	})
	var scriptCount, checkpointCount atomic.Int64
	runTrials(t, trials, func(ctx context.Context, trial *trial) {
		if trial.failure == nil {
			trial.replay(ctx, client)
		}
		if trial.failure != nil { // TestReplay reports that
			t.Logf("%s does not replay from its start: %v", trial.run, trial.failure)
			return
		}
		count, err := trial.replayFromCheckpoints(ctx, client)
		if err = errors.Join(err, trial.goBackAndForth(ctx, client)); err != nil {
			t.Errorf("%s: %v", trial.run, err)
		}
		scriptCount.Add(1)
		checkpointCount.Add(int64(count))
	})
	t.Logf("%d of %d scripts were replayed from %d checkpoints", scriptCount.Load(), len(trials), checkpointCount.Load())
	require.NoError(t, client.DeleteCluster(t.Context()))
}

func (tr *trial) replayFromCheckpoints(ctx context.Context, client driver.Client) (count int, err error) {
	type savedCheckpoint struct{ Time time.Time }
	saved, err := driver.Query[savedCheckpoint](ctx, client, "checkpoint", tr.run, "--interval", "40")
	for _, checkpoint := range saved[:min(len(saved), 5)] {
		from := checkpoint.Time.Format(time.RFC3339Nano)
		replay, err := client.Replay(ctx, tr.run, tr.directory, "--from", from, "--strict")
		output, _ := os.ReadFile(filepath.Join(tr.directory, scriptName+".stdout"))
		if count++; err != nil || replay.ExitStatus != driver.ExitReproduced || strings.Contains(replay.Stderr, "no checkpoint") || !strings.HasSuffix(tr.recorded.Stdout, string(output)) {
			return count, errors.Join(err, fmt.Errorf("replay --from %s printed %.200q, and %+v", from, output, replay.Result))
		}
	}
	return count, err
}

// goBackAndForth compares every call after each of three restored snapshots.
func (tr *trial) goBackAndForth(ctx context.Context, client driver.Client) error {
	arguments := []string{"debug", tr.run, "-p", scriptName, "--until", scriptName + ":2"}
	for _, line := range []string{"continue", "rn 3", "continue", "rn 20", "continue", "rn 100", "continue"} {
		arguments = append(arguments, "-e", line)
	}
	result, err := client.NewCommand(arguments...).Run(ctx)
	if text := result.Stdout + result.Stderr; err == nil && (strings.Contains(text, "the replay diverged") || strings.Contains(text, "the replay stalled") ||
		result.ExitStatus != 0 && !strings.Contains(text, "the replay is at its start")) {
		err = fmt.Errorf("debug exited with %d: %s", result.ExitStatus, text[max(0, len(text)-600):])
	}
	return err
}
