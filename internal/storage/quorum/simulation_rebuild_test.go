package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

// runRebuildSchedule rebuilds a group from empty disks, and returns one of the old ones under crashes. Either side may be epochs ahead.
func runRebuildSchedule(seed int) (err error) {
	s, finish := newSimulation(seed, mutation{})
	defer finish(&err)
	s.configureStore = func(_ context.Context, options *store.Options) { options.EpochLength = simulatedEpochLength }
	runFor := func(duration time.Duration) {
		for _, node := range s.stores {
			s.healStore(node, false)
		}
		for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
			s.runStep(false)
		}
	}
	var oldDisk *storetest.MemoryDisk
	for index, run := range []string{"old", "rebuilt"} {
		for _, node := range s.stores {
			oldDisk = node.disk.Clone()
			s.killStore(node, "wipe", storetest.NewMemoryDisk())
		}
		writer := s.newActor(index)
		s.startActor(func() { writer.retry(func() error { return writer.client.PutRecord(writer.ctx, run, "record", nil) }) })
		runFor(time.Duration(2+s.random.IntN(8)) * simulatedEpochLength)
	}
	s.killStore(s.stores[s.random.IntN(len(s.stores))], "return of the old disk", oldDisk)
	for range 1000 {
		node := s.stores[s.random.IntN(len(s.stores))]
		if s.runStep(true); s.random.IntN(100) == 0 {
			s.killStore(node, "power loss", node.disk.CloneAfterPowerLoss(s.random, s.random.Float64()))
		} else if s.random.IntN(8) == 0 {
			s.healStore(node, false)
		}
	}
	runFor(8 * simulatedEpochLength)
	for _, node := range s.stores {
		checker, _ := s.newChecker(nil).WithStore(node.name)
		runs, _, err := checker.ListRuns(s.ctx)
		if !slices.EqualFunc(runs, []string{"old", "rebuilt"}, func(run *quorum.Run, name string) bool { return run.Name == name }) {
			return errors.Join(err, fmt.Errorf("%w: store %s has %d runs, expected 2", errDataLoss, node.name, len(runs)))
		}
	}
	return nil
}

func TestRebuildSimulation(t *testing.T) {
	requireSuccess(t, runSchedules(t, *retentionScheduleCount, func(index int) error { return runRebuildSchedule(getSelectedSeed(index)) }))
}
