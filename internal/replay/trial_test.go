package replay_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/counterfactual"
)

// checkpointedLog is a log with checkpoints, which counts the ones that are read.
type checkpointedLog struct {
	event.Log
	memoryStore
	readCount atomic.Int64
}

func (l *checkpointedLog) ReadCheckpoint(ctx context.Context, script *event.Script, version string, entry checkpoint.Entry) ([]byte, error) {
	l.readCount.Add(1)
	return l.memoryStore.ReadCheckpoint(ctx, script, version, entry)
}

func TestTrialFromACheckpointEqualsOneFromTheStart(t *testing.T) {
	t.Parallel()
	const script = `import os
total = 0
for index in range(40):
    total += index
    os.write(1, b"%d\n" % total)
os._exit(total % 7 + 1)`
	recorded, _ := shimtest.Record(t, python, "-I", "-S", "-c", script)
	store := memoryStore{}
	saveCheckpoints(t, recorded, store, 8)
	damaged := memoryStore{}
	for savedTime, content := range store {
		damaged[savedTime] = content[:len(content)/2]
	}
	start := recorded.Events[0][slices.IndexFunc(recorded.Events[0], func(e event.Event) bool {
		return e.Kind == event.KindEntry && string(e.Buffers.Find(event.RolePayload)) == "703\n"
	})].Access
	for name, saved := range map[string]memoryStore{"none": {}, "intact": store, "damaged": damaged} {
		log := &checkpointedLog{Log: recorded, memoryStore: saved}
		runner := replay.NewTrialRunner(log)
		runner.PrepareTrials(t.Context(), map[int]uint64{0: start})
		result, err := runner.RunTrial(t.Context(), &counterfactual.Trial{StartAccess: start})
		skippedCount := runner.CountSkippedAccesses(0)
		requireNoError(t, errors.Join(err, runner.Close()))
		if output := strings.Fields(string(result.Stdout)); result.ExitCode != 780%7+1 || !slices.Equal(output, []string{"703", "741", "780"}) {
			t.Errorf("with the checkpoints %s, the result is %+v", name, result)
		}
		if (log.readCount.Load() > 0) != (name != "none") || (skippedCount > start/2) != (name == "intact") {
			t.Errorf("with the checkpoints %s, %d were read and %d of %d accesses were skipped", name, log.readCount.Load(), skippedCount, start)
		}
	}
}
