package explain

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
)

// A failure is described by maxMessageLineCount of the last maxLineDistance lines of output.
const maxMessageLineCount, maxLineDistance = 3, 16

// noteUnfinished marks the access inside which a process was killed.
const noteUnfinished = "never returns"

// Failure is where an explanation ends: the end of a failed script, or a chosen access.
type Failure struct {
	ID      causal.AccessID `json:"-"`
	Process string          `json:"process"`
	Access  uint64          `json:"access"`
	Time    time.Time       `json:"time"`
	// Description is how the script ended, or the chosen access in the style of strace.
	Description string `json:"description"`
	// Output holds the last lines that the process wrote before, preferring standard error.
	Output []string `json:"output"`

	rawOutput string
	// isKilled marks the end of a process by a signal, and isChosen an access that is not its end.
	isKilled, isChosen bool
	// lastError is the last failed access or timeout, if it is among the last steps.
	lastError *Step
	// origin is the process itself, or the descendant whose failure it passed on.
	origin int
	// lastWaitAccess is origin's last receive on a socket, or poll.
	lastWaitAccess uint64
	// recentAccesses holds the result of getRecentAccess for the processes from this one to origin.
	recentAccesses map[int]uint64
}

// getRecentAccess returns the access that lies historyAccessCount before last. For a failed process it
// does not count those that load code, of which a traceback makes hundreds.
func (f *Failure) getRecentAccess(processIndex int, last uint64) uint64 {
	if number, isKnown := f.recentAccesses[processIndex]; isKnown {
		return number
	}
	return last - min(last, historyAccessCount)
}

// ListFailures returns the last access of each script that exited nonzero or was killed,
// earliest first. If there is none it returns the scripts whose host disappeared.
func (e *Explainer) ListFailures() []causal.AccessID {
	var failed, lost []causal.AccessID
	for index := range e.Processes {
		process := &e.Processes[index]
		end := causal.AccessID{Process: index, Number: recording.GetLastAccess(process)}
		switch {
		case process.Parent != event.NoParent:
		case process.WaitStatus > 0:
			failed = append(failed, end)
		case slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapLostTail }):
			lost = append(lost, end)
		}
	}
	if len(failed) == 0 {
		failed = lost
	}
	slices.SortStableFunc(failed, func(first, second causal.AccessID) int {
		_, firstEnd := e.GetTimeSpan(first.Process)
		_, secondEnd := e.GetTimeSpan(second.Process)
		return firstEnd.Compare(secondEnd)
	})
	return failed
}

// findFailedChild returns the child whose failure a process passed on, as under `set -e`, or that
// was killed together with it, as by timeout(1).
func (e *Explainer) findFailedChild(failure *Failure) (end causal.AccessID, isFound bool, err error) {
	const maxWaitDistance, maxKillInterval = 32, time.Second
	id := failure.ID
	for index := len(e.Processes) - 1; index >= 0 && failure.isKilled; index-- {
		if child := &e.Processes[index]; child.Parent == id.Process && child.Recorded && (child.WaitStatus == event.UnknownStatus || isSignaled(child)) {
			if _, endTime := e.GetTimeSpan(index); endTime.Sub(failure.Time).Abs() < maxKillInterval {
				return causal.AccessID{Process: index, Number: recording.GetLastAccess(child)}, true, nil
			}
		}
	}
	waits, err := e.listRecentEdges(id, maxWaitDistance, func(edge *causal.Edge) bool {
		return edge.Rule == infer.RuleExitWait && e.Processes[edge.From.Process].Parent == id.Process
	})
	if err != nil || len(waits) == 0 || e.Processes[waits[0].From.Process].WaitStatus <= 0 || failure.lastError != nil && failure.lastError.Access > waits[0].To.Number {
		return end, false, err
	}
	return waits[0].From, true, nil
}

func isSignaled(process *event.Process) bool {
	return process.WaitStatus > 0 && unix.WaitStatus(process.WaitStatus).Signaled()
}

// readFailure reads a process up to an access. The output and error of a failed child are part of the failure.
func (e *Explainer) readFailure(ctx context.Context, id causal.AccessID) (*Failure, error) {
	failure, err := e.readOwnFailure(ctx, id)
	if err != nil {
		return nil, err
	}
	childEnd, isFound, err := e.findFailedChild(failure)
	if !isFound {
		return failure, err
	}
	child, err := e.readFailure(ctx, childEnd)
	if err != nil {
		return nil, err
	}
	failure.origin, failure.lastError, failure.lastWaitAccess = child.origin, child.lastError, child.lastWaitAccess
	maps.Copy(failure.recentAccesses, child.recentAccesses)
	failure.Output, failure.rawOutput = append(child.Output, failure.Output...), child.rawOutput+failure.rawOutput
	return failure, nil
}

func (e *Explainer) readOwnFailure(ctx context.Context, id causal.AccessID) (*Failure, error) {
	// An error that this many further accesses follow was handled. Programs look for many optional files.
	const maxErrorDistance, maxMissingFileDistance = 24, 4
	process := &e.Processes[id.Process]
	failure := &Failure{Process: process.Name, Access: id.Number, Output: []string{}, ID: id, origin: id.Process}
	var output inspect.OutputCollector
	var lastError, last *inspect.Record
	var recent [historyAccessCount]uint64 // a ring
	remainingDistance, ringOffset := -1, 0
	err := e.VisitRecords(ctx, id.Process, func(record *inspect.Record) (bool, error) {
		if record.Access == nil && record.GetErrno() == 0 || record.AccessNumber > id.Number {
			return true, nil
		}
		if record.Access != nil && record.AccessNumber+maxErrorDistance >= id.Number {
			last = record.CloneRecord()
		}
		if record.IsError() {
			lastError, remainingDistance = record.CloneRecord(), maxErrorDistance
			if record.GetErrno() == unix.ENOENT {
				remainingDistance = maxMissingFileDistance
			}
		} else if !record.IsCodeLoading() && record.GetStreamName() == "" {
			remainingDistance--
			recent[ringOffset%len(recent)], ringOffset = record.AccessNumber, ringOffset+1
		}
		if record.IsWait() {
			failure.lastWaitAccess = record.AccessNumber
		}
		output.DropLinesBefore(maxLineDistance)
		return record.AccessNumber != id.Number, output.AddRecord(ctx, record)
	})
	failure.recentAccesses = map[int]uint64{id.Process: recent[ringOffset%len(recent)]}
	_, failure.Time = e.GetTimeSpan(id.Process)
	failure.Description = inspect.FormatEnd(process.WaitStatus)
	failure.isChosen = id.Number < recording.GetLastAccess(process)
	failure.isKilled = !failure.isChosen && isSignaled(process)
	if last != nil && (failure.isChosen || process.WaitStatus == event.UnknownStatus) {
		failure.Time, failure.Description = last.GetTime(), e.FormatRecord(last)
	}
	if last != nil && !failure.isChosen && (failure.isKilled || process.WaitStatus == event.UnknownStatus) && last.IsUnfinished() {
		failure.lastError = e.newAccessStep(last)
		failure.lastError.Note = noteUnfinished
	} else if remainingDistance >= 0 {
		failure.lastError = e.newAccessStep(lastError)
		failure.lastError.Note = lastError.GetErrorName()
	}
	failure.Time = failure.Time.UTC()
	e.setFailureOutput(failure, output.Lines)
	return failure, err
}

// setFailureOutput keeps the last lines of standard error if they are among the last of
// all lines, and otherwise the last line of standard output.
func (e *Explainer) setFailureOutput(failure *Failure, lines []inspect.OutputLine) {
	const maxLineLength = 400
	lines = lines[max(len(lines)-maxLineDistance, 0):]
	lines = slices.DeleteFunc(lines, func(line inspect.OutputLine) bool { return len(bytes.TrimSpace(line.Payload)) == 0 })
	selected := slices.DeleteFunc(slices.Clone(lines), func(line inspect.OutputLine) bool { return line.Stream != "stderr" })
	if len(selected) == 0 {
		selected = lines[max(len(lines)-1, 0):]
	}
	for _, line := range selectMessageLines(selected) {
		failure.Output = append(failure.Output, display.Truncate(e.FormatOutputLine(&line), maxLineLength))
		failure.rawOutput += string(line.Payload) + "\n"
	}
}

// selectMessageLines returns the last lines, or the first lines of the exception that follows a Python traceback.
func selectMessageLines(lines []inspect.OutputLine) []inspect.OutputLine {
	start, isInTraceback := max(len(lines)-maxMessageLineCount, 0), false
	for index, line := range lines {
		if bytes.HasPrefix(line.Payload, []byte(`  File "`)) {
			isInTraceback = true
		} else if isInTraceback && line.Payload[0] != ' ' {
			start, isInTraceback = index, false
		}
	}
	return lines[start:min(start+maxMessageLineCount, len(lines))]
}
