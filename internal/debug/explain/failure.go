package explain

import (
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/recording"
)

// Failure is where an explanation ends: the end of a failed script, or a chosen access.
type Failure struct {
	ID      causal.AccessID `json:"-"`
	Process string          `json:"process"`
	Access  uint64          `json:"access"`
	Time    time.Time       `json:"time"`
	// Description is how the script ended, or the chosen access in the style of strace.
	Description string `json:"description"`
	// Output holds the first lines of its error message.
	Output []string `json:"output"`

	message
	// isKilled marks the end of a process by a signal, and isChosen an access that is not its end.
	isKilled, isChosen bool
	// chain holds the traces from the process down to the descendant whose failure it passed on.
	chain []*trace
}

func (f *Failure) getOrigin() *trace { return f.chain[len(f.chain)-1] }

// getMessageTime returns when the origin of the failure last wrote to its standard error, or else the time of the failure.
func (f *Failure) getMessageTime() time.Time {
	for _, line := range slices.Backward(f.getOrigin().lines) {
		if isOnStderr(line) {
			return line.Time
		}
	}
	return f.Time
}

// trace holds what the records of a process show, up to an access, beyond its requests.
type trace struct {
	id causal.AccessID
	// errors holds the last ones, in order.
	errors []failedCall
	lines  []inspect.OutputLine
	// diagnostics is the last run of lines that it wrote to a log or to a redirected standard error, if it did little after them.
	diagnostics []inspect.OutputLine
	// last is the last access, if it is near id, and unfinished holds the calls that never returned.
	last       *inspect.Record
	unfinished []*inspect.Record
	// activityCount counts the accesses that neither load code nor print.
	activityCount int
	// receiveTimes holds when data last arrived on each description.
	receiveTimes map[descriptor.ID]time.Time
	// threadCount counts the threads that the process created.
	threadCount int
}

// failedCall is a record for which IsError is true.
type failedCall struct {
	*inspect.Record
	errno  syscall.Errno
	thread uint32
	// activityCount is that of the trace at the time.
	activityCount int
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

func appendBounded[T any](elements []T, added T, limit int) []T {
	if len(elements) == 2*limit {
		elements = slices.Delete(elements, 0, limit)
	}
	return append(elements, added)
}

// readTrace reads a process up to an access.
func (e *Explainer) readTrace(ctx context.Context, id causal.AccessID) (*trace, error) {
	const maxErrorCount, maxLastDistance = 16, 24
	found := &trace{id: id, receiveTimes: map[descriptor.ID]time.Time{}}
	var output, diagnostics inspect.OutputCollector
	const maxCleanUpCount = 12
	laterCount := 0 // of the transfers since the last diagnostic
	err := e.VisitRecords(ctx, id.Process, func(record *inspect.Record) (bool, error) {
		made := record.Access
		if record.Event != nil && record.Event.Call == event.CallThreadCreate && record.Event.GetErrno() == 0 {
			found.threadCount++
		}
		if made == nil && record.GetErrno() == 0 || record.AccessNumber > id.Number {
			return true, nil
		}
		if made != nil && record.AccessNumber+maxLastDistance >= id.Number && (found.last == nil || found.last.AccessNumber < record.AccessNumber) {
			found.last = record.CloneRecord()
		}
		if made != nil && record.IsUnfinished() {
			found.unfinished = append(found.unfinished, record.CloneRecord())
		}
		if made != nil && made.Exit != nil && made.IsReceive() && made.Exit.Result > 0 && record.Description != nil && record.Description.Kind != descriptor.KindFile {
			found.receiveTimes[record.Description.ID] = record.GetTime()
		}
		if record.IsError() {
			thread := cmp.Or(record.Event, &event.Event{}).Thread
			if made != nil {
				thread = made.Entry.Thread
			}
			found.errors = appendBounded(found.errors, failedCall{record.CloneRecord(), record.GetErrno(), thread, found.activityCount}, maxErrorCount)
		} else if !record.IsCodeLoading() && record.GetStreamName() == "" {
			found.activityCount++
		}
		if isDiagnostic(record) {
			diagnostics.DropLinesBefore(maxOutputLineCount)
			if err := diagnostics.AddWrite(ctx, record, "stderr"); err != nil {
				return false, err
			}
			laterCount = 0
		} else if made != nil && record.Description.IsSocket() && made.IsReceive() {
			if laterCount++; laterCount > maxCleanUpCount {
				diagnostics = inspect.OutputCollector{}
			}
		}
		output.DropLinesBefore(maxOutputLineCount)
		return record.AccessNumber != id.Number || !e.isChosen(id), output.AddRecord(ctx, record)
	})
	found.lines, found.diagnostics = output.Lines, diagnostics.Lines
	return found, err
}

func (e *Explainer) isChosen(id causal.AccessID) bool {
	return id.Number < recording.GetLastAccess(&e.Processes[id.Process])
}

// readFailure reads a process up to an access. The message of a child whose failure it passed on is part of the failure.
func (e *Explainer) readFailure(ctx context.Context, id causal.AccessID) (*Failure, error) {
	process := &e.Processes[id.Process]
	failure := &Failure{ID: id, Process: process.Name, Access: id.Number, Output: []string{}, Description: inspect.FormatEnd(process.WaitStatus), isChosen: e.isChosen(id)}
	failure.isKilled = !failure.isChosen && isSignaled(process)
	_, failure.Time = e.GetTimeSpan(id.Process)
	for isFound := true; isFound; {
		current, err := e.readTrace(ctx, id)
		if err != nil {
			return nil, err
		}
		failure.chain = append(failure.chain, current)
		e.addMessages(failure, current)
		if id, isFound, err = e.findFailedChild(current); err != nil {
			return nil, err
		}
	}
	if last := failure.chain[0].last; last != nil && (failure.isChosen || process.WaitStatus == event.UnknownStatus) {
		failure.Time, failure.Description = last.GetTime(), e.FormatRecord(last)
	}
	failure.Time = failure.Time.UTC()
	return failure, nil
}

// findFailedChild returns the child whose failure a process passed on, as under `set -e`, or that
// was killed together with it, as by timeout(1).
func (e *Explainer) findFailedChild(parent *trace) (end causal.AccessID, isFound bool, err error) {
	const maxWaitDistance, maxCleanUpDistance, maxKillInterval = 32, 128, time.Second
	id := parent.id
	_, parentEnd := e.GetTimeSpan(id.Process)
	for index := len(e.Processes) - 1; index >= 0 && !e.isChosen(id) && isSignaled(&e.Processes[id.Process]); index-- {
		if child := &e.Processes[index]; child.Parent == id.Process && child.Recorded && (child.WaitStatus == event.UnknownStatus || isSignaled(child)) {
			if _, endTime := e.GetTimeSpan(index); endTime.Sub(parentEnd).Abs() < maxKillInterval {
				return causal.AccessID{Process: index, Number: recording.GetLastAccess(child)}, true, nil
			}
		}
	}
	waits, err := e.listRecentEdges(id, maxCleanUpDistance, func(edge *causal.Edge) bool {
		return edge.Rule == infer.RuleExitWait && e.Processes[edge.From.Process].Parent == id.Process
	})
	if err != nil || len(waits) == 0 || waits[0].To.Number+maxWaitDistance < id.Number {
		return end, false, err
	}
	hasOwnError := slices.ContainsFunc(parent.errors, func(call failedCall) bool { return call.AccessNumber > waits[0].To.Number && call.errno != 0 })
	child := waits[0].From.Process
	// The commands of a pipeline end in any order. With pipefail, its status is that of the last one that failed.
	for _, wait := range waits {
		other := wait.From.Process
		isInPipeline := wait.To.Number > e.Processes[waits[0].From.Process].ForkAccess
		if isInPipeline && e.Processes[other].WaitStatus == e.Processes[id.Process].WaitStatus && (e.Processes[child].WaitStatus <= 0 || other > child) {
			child = other
		}
	}
	// Clean-up may run after the child that failed. An exit code other than 1 identifies that child.
	if status := e.Processes[id.Process].WaitStatus; unix.WaitStatus(status).ExitStatus() > 1 {
		if index := slices.IndexFunc(waits, func(edge causal.Edge) bool { return e.Processes[edge.From.Process].WaitStatus == status }); index >= 0 {
			child = waits[index].From.Process
		}
	}
	if e.Processes[child].WaitStatus <= 0 {
		return end, false, nil
	}
	return causal.AccessID{Process: child, Number: recording.GetLastAccess(&e.Processes[child])}, !hasOwnError, nil
}

func isSignaled(process *event.Process) bool {
	return process.WaitStatus > 0 && unix.WaitStatus(process.WaitStatus).Signaled()
}
