package retention

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"reprise/internal/storage/quorum"
)

func TestRunsAreObservedWhileAnotherGroupIsDown(t *testing.T) {
	f := startGroups(t, 2)
	var mutex sync.Mutex
	responsibleCounts := map[string]int{}
	observers := f.maintainers[:quorum.GroupSize]
	changeTime := time.Now()
	for _, m := range observers {
		m.observeRun = func(_ context.Context, run *quorum.Run, isResponsible bool) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if isResponsible {
				responsibleCounts[run.Name]++
			}
			return true
		}
		m.late.cursors, m.late.changes = quorum.ChangeCursors{}, map[string]changeTimes{}
		m.observeChanges(f.ctx, changeTime)
	}
	expected := map[string]int{}
	for index := range 12 {
		name := fmt.Sprint("run", index)
		f.SaveRun(name, 1)
		run, err := f.client.GetRun(f.ctx, name)
		requireNoError(t, err)
		if f.client.ForGroupOfStore(observers[0].storeName).IsInOwnGroup(run.Streams[0]) {
			expected[name] = 1
		}
	}
	f.WaitUntilReplicated()
	f.StopStore(quorum.GroupSize)
	f.StopStore(quorum.GroupSize + 1)
	_ = f.runPasses(observers) // none can read the changes
	for _, now := range []time.Time{changeTime, changeTime.Add(maxPassDelay + time.Second)} {
		requireEqual(t, "the runs that are observed before maxPassDelay", len(responsibleCounts), 0)
		for _, m := range observers {
			m.observeChanges(f.ctx, now)
		}
	}
	for name := range expected {
		requireEqual(t, "the number of stores that are responsible for "+name, responsibleCounts[name], 1)
		requireNoError(t, observers[0].client.PutRecord(f.ctx, name, "observed", nil))
	}
	requireEqual(t, "whether the first group has a run", len(expected) > 0, true)
}

func TestRunDoesNotExpireBeforeItIsObserved(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("unsearched", 0)
	f.runMaintenance()
	f.advanceClocks(testRetention + time.Minute) // it replaces the maintainers
	isFinished := false
	for _, m := range f.maintainers {
		m.observeRun = func(_ context.Context, _ *quorum.Run, isResponsible bool) bool { return isFinished || !isResponsible }
		m.minLowSpaceCount = quorum.GroupSize + 1
	}
	f.runMaintenance()
	f.requireRuns("unsearched")
	isFinished = true
	f.runMaintenance()
	f.requireRuns()
}
