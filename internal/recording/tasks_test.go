package recording

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/task"
	"reprise/internal/recording/pack"
)

// repeatingRunner runs each task twice, as after the loss of a machine.
type repeatingRunner struct {
	run       *growingRun
	taskCount atomic.Int64
}

func (r *repeatingRunner) CountRemoteCores() int { return 1 }

func (r *repeatingRunner) RunTask(ctx context.Context, sent *task.Task) (result []byte, err error) {
	r.taskCount.Add(1)
	for range 2 {
		result, err = task.RunLocally(r.run.newCatalog().NewTaskContext(ctx), sent)
	}
	return result, err
}

func listBlockHashes(index *pack.Index) (hashes []event.Hash) {
	for _, blocks := range index.Blocks {
		for _, block := range blocks {
			hashes = append(hashes, block.Hash)
		}
	}
	return hashes
}

func TestPackFromTasksEqualsTheUndividedOne(t *testing.T) {
	t.Parallel()
	for _, maxTaskSize := range []uint64{0, 300} {
		run, random := newGrowingRun(t), rand.New(rand.NewPCG(3, 4))
		runner, divided, undivided := &repeatingRunner{run: run}, run.newFollower(), run.newFollower()
		divided.minDividedSize, divided.pack.MaxTaskSize = 0, maxTaskSize
		for round := range 8 {
			run.saveEvents(func() int { return random.IntN(40) })
			id, ctx := run.sealRun(), task.WithRunner(run.ctx, runner)
			if round%4 == 2 { // the other machines are lost
				ctx = run.ctx
			}
			opened, err := divided.openRequested(ctx, id)
			requireNoError(t, err)
			run.requireEvents(opened, run.savedCounts)
			expected, err := undivided.openRequested(run.ctx, id)
			requireNoError(t, err)
			actualIndex, expectedIndex := &opened.pack.Load().Index, &expected.pack.Load().Index
			requireEqual(t, "clock samples", actualIndex.ClockSamples, expectedIndex.ClockSamples)
			if maxTaskSize == 0 { // otherwise blocks also end with a task
				requireEqual(t, "hashes of the blocks", listBlockHashes(actualIndex), listBlockHashes(expectedIndex))
			}
		}
		requireEqual(t, "whether tasks have run", runner.taskCount.Load() > 0, true)
	}
}

func TestTaskGetsTheEventsThatItListsAndFailsOnOthers(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	for range 5 {
		run.saveEvents(func() int { return 20 })
		run.extendWindows(follower)
	}
	opened, err := follower.openRequested(run.ctx, run.sealRun())
	requireNoError(t, err)
	const firstAccess = 30
	exported, err := opened.ExportReads(run.ctx, []task.Read{{Process: 2, FirstAccess: firstAccess}, {Process: 0}})
	requireNoError(t, err)
	readFrom := func(log event.SeekableLog, process int) (indexes []uint64) {
		reader, err := log.OpenTransientEventsAt(run.ctx, process, firstAccess)
		requireNoError(t, err)
		events, err := drainReader(reader)
		requireNoError(t, err)
		for _, read := range events {
			indexes = append(indexes, read.Index)
		}
		return indexes
	}
	for _, readsOthers := range []bool{false, true} {
		imported, finish, err := run.newCatalog().ImportReads(exported)
		requireNoError(t, err)
		requireEqual(t, "process", imported.ListProcesses()[0], opened.processes[2])
		requireEqual(t, "indexes of the events", readFrom(imported.(event.SeekableLog), 0), readFrom(opened, 2))
		requireSameEvents(t, readEvents(t, imported, 1), readEvents(t, opened, 0))
		if readsOthers {
			reader, err := imported.OpenEvents(run.ctx, 0)
			requireNoError(t, err)
			_, _ = drainReader(reader)
		}
		requireEqual(t, "whether the task has failed", finish() != nil, readsOthers)
	}
}

func FuzzImportReads(f *testing.F) {
	seed, err := encodeGob(&exportedReads{
		Scripts: []event.Script{{}}, Processes: []ProcessEntry{{}}, Index: pack.Index{Blocks: [][]pack.StoredBlock{{{}}}},
	})
	requireNoError(f, err)
	f.Add(seed)
	catalog := newLocalCatalog(f)
	f.Fuzz(func(_ *testing.T, content []byte) {
		if _, finish, err := catalog.ImportReads(content); err == nil {
			_ = finish()
		}
	})
}
