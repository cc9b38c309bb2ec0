package trailer

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay"
)

// listedStore has entries by version, and no contents.
type listedStore struct {
	checkpoint.Store
	entries map[string][]checkpoint.Entry
	size    int64
	// refreshed replaces the elements of entries at the next refresh.
	refreshed map[string][]checkpoint.Entry
}

func (s listedStore) SumCheckpointSizes() int64 { return s.size }

func (s listedStore) RefreshCheckpoints(context.Context, time.Duration) (bool, error) {
	maps.Copy(s.entries, s.refreshed)
	return true, nil
}

func (s listedStore) ListCheckpoints(_ *event.Script, version string) []checkpoint.Entry {
	return s.entries[version]
}

// newRunningLog has one script whose replay takes 6 s.
func newRunningLog(isRunning bool) event.Log {
	log := eventtest.NewLog()
	log.AddScript("poller", "10.0.0.1")
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: int64(time.Hour)})
	processes := slices.Clone(log.ListProcesses())
	if processes[0].AccessCount, processes[0].Gaps = 400_000, nil; isRunning {
		processes[0].Gaps = []event.Gap{{Kind: event.GapStillRunning}}
	}
	return summarizedLog{log, processes}
}

type summarizedLog struct {
	event.Log
	processes []event.Process
}

func (l summarizedLog) ListProcesses() []event.Process { return l.processes }

func TestScriptIsTrailedAfterEnoughNewWork(t *testing.T) {
	newEntries := func(minute, workSeconds float64) []checkpoint.Entry {
		return []checkpoint.Entry{{Time: int64(minute * float64(time.Minute)), Work: time.Duration(workSeconds * float64(time.Second))}}
	}
	saved, halt, attempt := replay.GetCheckpointVersion(), GetHaltVersion(), getAttemptVersion()
	for name, test := range map[string]struct {
		entries          map[string][]checkpoint.Entry
		isDue, hasHalted bool
	}{
		"no checkpoint":           {nil, true, false},
		"old checkpoint":          {map[string][]checkpoint.Entry{saved: newEntries(50, 5)}, true, false},
		"recent checkpoint":       {map[string][]checkpoint.Entry{saved: newEntries(55, 5.5)}, false, false},
		"recent halt":             {map[string][]checkpoint.Entry{halt: newEntries(50, 5)}, false, false},
		"old halt":                {map[string][]checkpoint.Entry{halt: newEntries(40, 4)}, true, true},
		"recent attempt":          {map[string][]checkpoint.Entry{halt: newEntries(40, 4), attempt: newEntries(50, 5)}, false, false},
		"checkpoint after a halt": {map[string][]checkpoint.Entry{halt: newEntries(49, 4.9), saved: newEntries(50, 5)}, true, false},
	} {
		job := Job{Log: newRunningLog(true), Store: listedStore{entries: test.entries}, Lag: time.Minute}
		tasks := job.listTasks()
		if len(tasks) > 0 != test.isDue || test.isDue && (tasks[0].hasHalted != test.hasHalted || tasks[0].stopTime != int64(59*time.Minute)) {
			t.Errorf("%s: the tasks are %+v, expected %+v", name, tasks, test)
		}
	}
	if tasks := (&Job{Log: newRunningLog(false), Store: listedStore{}}).listTasks(); len(tasks) > 0 {
		t.Errorf("a script that has ended has the tasks %+v", tasks)
	}
}

func TestBudgetIsKeptForScriptsThatHaveACheckpoint(t *testing.T) {
	job := Job{Log: newRunningLog(true), Store: listedStore{size: 3600 << 20}, SegmentSize: 8 << 30, CoreCount: 1}
	if outcome, err := job.RunJob(t.Context()); err != nil || outcome != (Outcome{OmittedCount: 1}) {
		t.Errorf("RunJob returned %+v and %v, expected one omitted script", outcome, err)
	}
	if !job.isWithinBudget(&task{hasCheckpoint: true}) {
		t.Error("a delta is refused at 3600 of 4096 MiB")
	}
	if job.unlistedSize = 496 << 20; job.isWithinBudget(&task{hasCheckpoint: true}) {
		t.Error("a delta is accepted at half of the segments' size")
	}
}

func TestScriptThatAnotherNodeHasSavedIsSkipped(t *testing.T) {
	saved := map[string][]checkpoint.Entry{replay.GetCheckpointVersion(): {{Time: int64(59 * time.Minute), Work: 6 * time.Second}}}
	job := Job{Log: newRunningLog(true), Store: listedStore{entries: map[string][]checkpoint.Entry{}, refreshed: saved}, CoreCount: 1}
	taskCount := len(job.listTasks())
	if outcome, err := job.RunJob(t.Context()); taskCount != 1 || err != nil || outcome != (Outcome{}) {
		t.Errorf("with %d tasks RunJob returned %+v and %v, expected one task and no work", taskCount, outcome, err)
	}
}
