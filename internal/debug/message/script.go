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
	maxLineCount = 256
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

// ReadEnding reads all events of a failed process, and of each descendant that failed last.
func ReadEnding(ctx context.Context, engine *inspect.Engine, processIndex int) (Ending, error) {
	lines, ending, err := readLastLines(ctx, engine, processIndex)
	if err != nil {
		return Ending{}, err
	}
	if child, isFound := findFailedChild(engine.Processes, processIndex); isFound {
		childEnding, err := ReadEnding(ctx, engine, child)
		if err != nil {
			return Ending{}, err
		}
		ending.IsIncomplete = ending.IsIncomplete || childEnding.IsIncomplete
		if len(childEnding.Messages) > 0 && ending.Time.Sub(childEnding.Time) < maxCleanUpTime {
			ending.Messages = childEnding.Messages
			lines = slices.DeleteFunc(
				lines,
				func(line inspect.OutputLine) bool { return line.Access < engine.Processes[child].ForkAccess },
			)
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

func findFailedChild(processes []event.Process, parent int) (child int, isFound bool) {
	for child, laterCount := len(processes)-1, 0; child > parent && laterCount < maxCleanUpCount; child-- {
		if processes[child].Parent != parent {
			continue
		}
		// Before the last child, only an equal status shows that the failure was not handled.
		if status := processes[child].WaitStatus; status == processes[parent].WaitStatus || status > 0 && laterCount == 0 {
			return child, true
		}
		laterCount++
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
) (_ []inspect.OutputLine, ending Ending, _ error) {
	var collector inspect.OutputCollector
	isRunningChild := findRunningChildren(engine.Processes, processIndex)
	err := engine.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		collector.DropLinesBefore(maxLineCount)
		if record.GetTime().After(ending.Time) {
			ending.Time = record.GetTime()
		}
		if len(isRunningChild) > 0 && record.Access != nil && record.Access.Exit != nil {
			wait, isEnd := segment.ParseWait(record.Access.Exit)
			ending.IsIncomplete = ending.IsIncomplete || isEnd && isRunningChild[wait.PID]
		}
		return true, collectOutput(ctx, &collector, record)
	})
	return collector.Lines, ending, err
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
func findRunningChildren(processes []event.Process, parent int) map[uint32]bool {
	isRunning := map[uint32]bool{}
	for index := range processes {
		child := &processes[index]
		if child.Parent == parent && child.PID != 0 && isProcessRunning(child) {
			isRunning[child.PID] = true
		}
	}
	return isRunning
}
