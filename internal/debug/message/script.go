package message

import (
	"context"
	"path"
	"slices"
	"syscall"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

const (
	// maxLineCount is the number of final lines of a process that are searched.
	maxLineCount = 512
	// A child has passed its failure on if it is among the last maxCleanUpCount, and ended within maxCleanUpTime of its
	// parent.
	maxCleanUpCount = 8
	maxCleanUpTime  = 2 * time.Second
)

// Ending describes the end of a failed process.
type Ending struct {
	Time time.Time
	// Messages are those of the process and of the descendants whose failure it passed on, the innermost first.
	Messages []Message
	// IsIncomplete says that one of those has reaped a child whose last events are not saved yet. An agent saves each
	// process at its own pace, and a child may wait for the upload of its code.
	IsIncomplete bool
}

// ReadEnding reads all events of a failed process, and of each descendant that failed last. tree is that of
// engine.Processes.
func ReadEnding(
	ctx context.Context, engine *inspect.Engine, tree *event.ProcessTree, processIndex int,
) (Ending, error) {
	children := tree.ListChildren(processIndex)
	lines, ending, err := readLastLines(ctx, engine, processIndex, children)
	if err != nil {
		return Ending{}, err
	}
	isLauncher := !engine.Processes[processIndex].Recorded
	ending.IsIncomplete = ending.IsIncomplete || isLauncher && slices.ContainsFunc(children, func(child int) bool {
		return engine.Processes[child].Parent == event.NoParent && isProcessRunning(&engine.Processes[child])
	})
	if child, isFound := findFailedChild(engine.Processes, processIndex, children); isFound {
		childEnding, err := ReadEnding(ctx, engine, tree, child)
		if err != nil {
			return Ending{}, err
		}
		if isLauncher && childEnding.Time.After(ending.Time) { // its own events end where it has executed sudo
			ending.Time = childEnding.Time
		}
		ending.IsIncomplete = ending.IsIncomplete || childEnding.IsIncomplete
		if len(childEnding.Messages) > 0 && ending.Time.Sub(childEnding.Time) < maxCleanUpTime {
			ending.Messages = childEnding.Messages
			lines = slices.DeleteFunc(lines, func(line inspect.OutputLine) bool {
				return isLauncher || line.Access < engine.Processes[child].ForkAccess
			})
		}
	}
	// The last line of a process that was killed says nothing about its end.
	status := engine.Processes[processIndex].WaitStatus
	isKilled := status == event.UnknownStatus || syscall.WaitStatus(status).Signaled()
	if own, isFound := Find(lines); isFound && (own.IsError() || len(ending.Messages) == 0 && !isKilled) {
		ending.Messages = append(ending.Messages, own)
	}
	return ending, nil
}

func findFailedChild(processes []event.Process, parent int, children []int) (child int, isFound bool) {
	for laterCount := range min(len(children), maxCleanUpCount) {
		child := children[len(children)-1-laterCount]
		// Before the last child, only an equal status shows that the failure was not handled.
		if processes[child].WaitStatus == processes[parent].WaitStatus ||
			laterCount == 0 && processes[child].HasFailed() {
			return child, true
		}
	}
	return 0, false
}

// isLogWrite reports whether a record writes to a log, or to a standard error that is not the script's.
func isLogWrite(record *inspect.Record) bool {
	if record.Access == nil || record.Description == nil || !record.Access.IsSend() || record.GetStreamName() != "" {
		return false
	}
	return record.Access.Entry.Arguments[0] == uint64(syscall.Stderr) || path.Ext(record.Description.Path) == ".log" ||
		record.Description.Remote.Path == "/dev/log"
}

func readLastLines(
	ctx context.Context,
	engine *inspect.Engine,
	processIndex int,
	children []int,
) (lines []inspect.OutputLine, ending Ending, _ error) {
	addLines := func(added []inspect.OutputLine) {
		lines = append(lines, added[max(len(added)-maxLineCount, 0):]...)
		lines = slices.Delete(lines, 0, max(len(lines)-maxLineCount, 0))
	}
	collector := inspect.OutputCollector{MaxLineLength: maxLineLength, Drain: addLines}
	isRunningChild := findRunningChildren(engine.Processes, children)
	err := engine.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		if record.GetTime().After(ending.Time) {
			ending.Time = record.GetTime()
		}
		if len(isRunningChild) > 0 && record.Access != nil && record.Access.Exit != nil {
			wait, isEnd := segment.ParseWait(record.Access.Exit)
			ending.IsIncomplete = ending.IsIncomplete || isEnd && isRunningChild[wait.PID]
		}
		return true, collectOutput(ctx, &collector, record)
	})
	addLines(collector.Lines)
	return lines, ending, err
}

// collectOutput takes a log for standard error, since a crontab usually redirects that.
func collectOutput(ctx context.Context, collector *inspect.OutputCollector, record *inspect.Record) error {
	switch {
	case record.Gap != nil:
		return nil
	case isLogWrite(record):
		return collector.AddWrite(ctx, record, "stderr")
	default:
		return collector.AddRecord(ctx, record)
	}
}

func isProcessRunning(process *event.Process) bool {
	return slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapStillRunning })
}

// findRunningChildren returns a set of PIDs.
func findRunningChildren(processes []event.Process, children []int) map[uint32]bool {
	isRunning := map[uint32]bool{}
	for _, index := range children {
		if child := &processes[index]; child.PID != 0 && isProcessRunning(child) {
			isRunning[child.PID] = true
		}
	}
	return isRunning
}
