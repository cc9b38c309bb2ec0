package recording

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

// newSweep returns a script and its children, each of which has executed a command line of about 60 kB.
func newSweep(childCount int) (processes []*eventtest.Process, argv []string) {
	argv = []string{"rm"}
	for index := range 60 {
		argv = append(argv, fmt.Sprint(strings.Repeat("x", 1000), index))
	}
	script := eventtest.NewLog().AddScript("sweep", "10.0.0.1")
	for range childCount {
		child := script.ForkChild().ExecProgram(argv...).ExitProcess(0)
		processes = append(processes, child)
		script.WaitChild(child)
	}
	return slices.Insert(processes, 0, script.ExitProcess(0)), argv
}

func TestManifestKeepsABoundedSizeOfLongCommandLines(t *testing.T) {
	t.Parallel()
	processes, argv := newSweep(400)
	f, stream := startFixture(t), recordingtest.NewStream("stream", processes[:301]...)
	f.SaveStream("sweep", stream)
	run, err := f.client.GetRun(f.ctx, "sweep")
	requireNoError(t, err)
	catalog := f.newCatalog()
	catalog.checkpointInterval = 1
	requireNoError(t, catalog.AdvanceRun(f.ctx, run, false))
	for _, child := range processes[301:] {
		stream.AddEvents(child, 0, len(child.Events), 100)
	}
	f.SaveStream("sweep", stream)
	runs, err := catalog.getRuns(f.ctx, []string{"sweep"})
	requireNoError(t, err)
	requireEqual(t, "the number of checkpoints", len(listCheckpoints(runs[0])), 1)
	sealed, err := catalog.sealRuns(f.ctx, runs)
	requireNoError(t, err)
	wholeCount := int(maxLongArgvSize / computeArgvSize(argv))
	for index, process := range sealed.Processes[1:] {
		expected := argv
		if index >= wholeCount {
			expected = []string{"rm", argv[1], omittedArguments}
		}
		if !slices.Equal(process.Argv, expected) {
			t.Fatalf("child %d has %d arguments, expected %d", index, len(process.Argv), len(expected))
		}
	}
}

// It is not parallel, since the budget is that of the process.
func TestRunBeyondTheMemoryBudgetIsSetAsideWithItsData(t *testing.T) {
	f := startFixture(t)
	processes, _ := newSweep(100)
	f.SaveStream("large", recordingtest.NewStream("stream", processes...))
	f.SaveRun("small", 0)
	sealRun := func(name string) error {
		run, err := f.client.GetRun(f.ctx, name)
		requireNoError(t, err)
		return f.newCatalog().AdvanceRun(f.ctx, run, true)
	}
	defer processBudget.Store(nil)
	for _, sizes := range []struct{ limit, heap uint64 }{{40 << 20, 0}, {1 << 30, 2 << 30}} {
		processBudget.Store(&memoryBudget{limit: sizes.limit, readHeapSize: func() uint64 { return sizes.heap }})
		if err := sealRun("large"); !errors.Is(err, ErrMemoryBudget) || !strings.Contains(err.Error(), `"large"`) {
			t.Fatalf("the seal with %+v has returned %v, expected ErrMemoryBudget and the run's name", sizes, err)
		}
		requireNoError(t, sealRun("small"))
	}
	processBudget.Store(nil)
	requireNoError(t, sealRun("large"))
}
