package graph

import (
	"bytes"
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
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
	// EarliestTime is set if the process did not record its end, which then lies between EarliestTime and Time.
	EarliestTime time.Time `json:"earliest_time,omitzero"`
	// Description is how the script ended, or the chosen access in the style of strace.
	Description string `json:"description"`
	// Output holds the first lines of its error message.
	Output []string `json:"output"`

	message `json:"-"`
	// IsKilled marks the end of a process by a signal, and IsChosen an access that is not a failed end.
	IsKilled, IsChosen bool `json:"-"`
	// IsReported marks a chosen access that writes the end of an error message to the script's output.
	IsReported bool `json:"-"`
	// Chain holds the traces from the process down to the descendant whose failure it passed on.
	Chain []*Trace `json:"-"`
}

// GetOrigin returns the trace of the process whose failure the others passed on.
func (f *Failure) GetOrigin() *Trace { return f.Chain[len(f.Chain)-1] }

// GetMessageTime returns when the origin of the failure last wrote to its standard error, or else the time of the failure.
func (f *Failure) GetMessageTime() time.Time {
	for _, line := range slices.Backward(f.GetOrigin().Lines) {
		if IsOnStderr(line) {
			return line.Time
		}
	}
	return f.Time
}

// Trace holds what the records of a process show, up to an access, beyond its requests.
type Trace struct {
	ID causal.AccessID
	// Errors holds the last ones, in order.
	Errors []FailedCall
	Lines  []inspect.OutputLine
	// FailedChecks holds the last status checks of a path that failed with ENOENT, in order.
	FailedChecks []FailedCheck
	// Diagnostics is the last run of lines that it wrote to a log or to a redirected standard error, if it did little after them.
	Diagnostics []inspect.OutputLine
	// Last is the last access, if it is near id, and unfinished holds the calls that never returned.
	Last       *inspect.Record
	Unfinished []*inspect.Record
	// ActivityCount counts the accesses that neither load code nor print.
	ActivityCount int
	// ReceiveTimes holds when data last arrived on each description.
	ReceiveTimes map[descriptor.ID]time.Time
	// ThreadCount counts the threads that the process created.
	ThreadCount int
	// EarliestEndTime is when the process last ran for certain, if it did not record its end.
	EarliestEndTime time.Time
}

// FailedCall is a record for which IsError is true.
type FailedCall struct {
	*inspect.Record
	Errno  syscall.Errno
	Thread uint32
	// ActivityCount is that of the trace at the time.
	ActivityCount int
}

// FailedCheck is a call such as stat or access that did not find Path. It has no access of its own.
type FailedCheck struct {
	Path string
	// AccessNumber is that of the last access before it.
	AccessNumber uint64
}

// addPathLookup adds record to FailedChecks if it is one. After a successful execve, it removes from Errors the earlier attempts at a
// program of that name, which were a search along PATH.
func (t *Trace) addPathLookup(record *inspect.Record) {
	const maxCheckCount = 8
	if e := record.Event; record.Access == nil && e != nil && e.Kind == event.KindInput && e.GetErrno() == unix.ENOENT {
		if name := e.Buffers.Find(event.RolePath); len(name) > 0 {
			t.FailedChecks = AppendBounded(t.FailedChecks, FailedCheck{string(name), record.AccessNumber}, maxCheckCount)
		}
	} else if made := record.Access; made != nil && made.Exit != nil && made.Entry.Call == unix.SYS_EXECVE && record.GetErrno() == 0 {
		program := path.Base(string(made.Entry.Buffers.Find(event.RolePath)))
		t.Errors = slices.DeleteFunc(t.Errors, func(call FailedCall) bool {
			return call.Access != nil && call.GetCall() == unix.SYS_EXECVE &&
				path.Base(string(call.Access.Entry.Buffers.Find(event.RolePath))) == program
		})
	}
}

// ListFailures returns the last access of each script that exited nonzero or was killed,
// earliest first. If there is none it returns the scripts whose host disappeared.
func (r *Reader) ListFailures() []causal.AccessID {
	var failed, lost []causal.AccessID
	for index := range r.Processes {
		process := &r.Processes[index]
		end := causal.AccessID{Process: index, Number: recording.GetLastAccess(process)}
		switch {
		case process.Parent != event.NoParent, process.Script.IsStep() && !r.hasCallerFailed(process.Script):
		case recording.GetOutcome(process) == recording.OutcomeFailed:
			failed = append(failed, end)
		case slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapLostTail }):
			lost = append(lost, end)
		}
	}
	if len(failed) == 0 {
		failed = lost
	}
	slices.SortStableFunc(failed, func(first, second causal.AccessID) int {
		_, firstEnd := r.GetTimeSpan(first.Process)
		_, secondEnd := r.GetTimeSpan(second.Process)
		return firstEnd.Compare(secondEnd)
	})
	return failed
}

// AppendBounded appends added, and keeps at least the last limit elements.
func AppendBounded[T any](elements []T, added T, limit int) []T {
	if len(elements) == 2*limit {
		elements = slices.Delete(elements, 0, limit)
	}
	return append(elements, added)
}

// readTrace reads a process up to an access.
func (r *Reader) readTrace(ctx context.Context, id causal.AccessID) (*Trace, error) {
	const maxErrorCount, maxLastDistance = 16, 24
	found := &Trace{ID: id, ReceiveTimes: map[descriptor.ID]time.Time{}}
	var output, diagnostics inspect.OutputCollector
	const maxCleanUpCount = 12
	laterCount := 0 // of the transfers since the last diagnostic
	var aliveTime int64
	err := r.VisitRecords(ctx, id.Process, func(record *inspect.Record) (bool, error) {
		made := record.Access
		switch e := record.Event; {
		case made != nil:
			aliveTime = max(aliveTime, cmp.Or(made.Exit, made.Entry).Time)
		case e != nil && e.Kind == event.KindEnd && e.Arguments[event.EndEarliestTime] != 0:
			clock := r.GetClock(r.Processes[id.Process].Script)
			found.EarliestEndTime = clock.GetWallTime(max(aliveTime, int64(e.Arguments[event.EndEarliestTime])))
		case e != nil:
			aliveTime = max(aliveTime, e.Time)
		}
		if record.Event != nil && record.Event.Call == event.CallThreadCreate && record.Event.GetErrno() == 0 {
			found.ThreadCount++
		}
		if record.AccessNumber <= id.Number {
			found.addPathLookup(record)
		}
		if made == nil && record.GetErrno() == 0 || record.AccessNumber > id.Number {
			return true, nil
		}
		if made != nil && record.AccessNumber+maxLastDistance >= id.Number &&
			(found.Last == nil || found.Last.AccessNumber < record.AccessNumber) {
			found.Last = record.CloneRecord()
		}
		if made != nil && record.IsUnfinished() {
			found.Unfinished = append(found.Unfinished, record.CloneRecord())
		}
		if made != nil && made.Exit != nil && made.IsReceive() && made.Exit.Result > 0 && record.Description != nil &&
			record.Description.Kind != descriptor.KindFile {
			found.ReceiveTimes[record.Description.ID] = record.GetTime()
		}
		if record.IsError() {
			thread := cmp.Or(record.Event, &event.Event{}).Thread
			if made != nil {
				thread = made.Entry.Thread
			}
			found.Errors = AppendBounded(found.Errors, FailedCall{record.CloneRecord(), record.GetErrno(), thread, found.ActivityCount},
				maxErrorCount)
		} else if !record.IsCodeLoading() && record.GetStreamName() == "" {
			found.ActivityCount++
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
		return record.AccessNumber != id.Number || !r.isChosen(id), output.AddRecord(ctx, record)
	})
	found.Lines, found.Diagnostics = output.Lines, diagnostics.Lines
	return found, err
}

func (r *Reader) isChosen(id causal.AccessID) bool {
	return id.Number < recording.GetLastAccess(&r.Processes[id.Process]) || r.Processes[id.Process].WaitStatus == 0
}

// IsFailedExit reports whether an access is the last of a process that exited with a code other than 0.
func (r *Reader) IsFailedExit(id causal.AccessID) bool {
	return !r.isChosen(id) && r.Processes[id.Process].WaitStatus > 0 && !IsSignaled(&r.Processes[id.Process])
}

// ReadFailure reads a process up to an access. The message of a child whose failure it passed on is part of the failure.
func (r *Reader) ReadFailure(ctx context.Context, id causal.AccessID) (*Failure, error) {
	process := &r.Processes[id.Process]
	failure := &Failure{ID: id, Process: process.Name, Access: id.Number, Output: []string{},
		Description: inspect.FormatEnd(process.WaitStatus), IsChosen: r.isChosen(id)}
	failure.IsKilled = !failure.IsChosen && IsSignaled(process)
	_, failure.Time = r.GetTimeSpan(id.Process)
	for isFound := true; isFound; {
		current, err := r.readTrace(ctx, id)
		if err != nil {
			return nil, err
		}
		failure.Chain = append(failure.Chain, current)
		r.AddMessages(failure, current)
		if id, isFound, err = r.findFailedChild(current); err != nil {
			return nil, err
		}
	}
	if last := failure.Chain[0].Last; last != nil && (failure.IsChosen || process.WaitStatus == event.UnknownStatus) {
		failure.Time, failure.Description = last.GetTime(), r.FormatRecord(last)
	}
	failure.Time, failure.IsReported = failure.Time.UTC(), failure.IsChosen && failure.endsErrorMessage()
	if earliestTime := failure.Chain[0].EarliestEndTime; !earliestTime.IsZero() && earliestTime.Before(failure.Time) && !failure.IsChosen {
		failure.EarliestTime = earliestTime.UTC()
	}
	return failure, nil
}

// endsErrorMessage reports whether the access of f completes a line of output, which reports an error or is the
// exception of a traceback.
func (f *Failure) endsErrorMessage() bool {
	own := f.Chain[0]
	if len(own.Lines) == 0 || own.Last == nil || own.Last.AccessNumber != f.Access || own.Last.GetStreamName() == "" {
		return false
	}
	line := own.Lines[len(own.Lines)-1]
	return strings.Contains(f.Summary, strings.TrimSpace(string(line.Payload))) && !isBlank(line) &&
		(IsOnStderr(line) || ReportsError(line.Payload))
}

// ReportsError reports whether output has a traceback or a word such as "error".
func ReportsError(output []byte) bool {
	return getErrorPattern().Match(output) || bytes.Contains(output, []byte("Traceback (most recent call last)"))
}

// MayPrecede reports whether f may have happened before other, although it was noticed later.
func (f *Failure) MayPrecede(other *Failure) bool {
	return !f.EarliestTime.IsZero() && f.EarliestTime.Before(other.Time)
}

// findFailedChild returns the child whose failure a process passed on, as under `set -e`, or that
// was killed together with it, as by timeout(1).
func (r *Reader) findFailedChild(parent *Trace) (end causal.AccessID, isFound bool, err error) {
	const maxWaitDistance, maxCleanUpDistance, maxKillInterval = 32, 128, time.Second
	id := parent.ID
	_, parentEnd := r.GetTimeSpan(id.Process)
	for index := len(r.Processes) - 1; index >= 0 && !r.isChosen(id) && IsSignaled(&r.Processes[id.Process]); index-- {
		if child := &r.Processes[index]; child.Parent == id.Process && child.Recorded &&
			(child.WaitStatus == event.UnknownStatus || IsSignaled(child)) {
			if _, endTime := r.GetTimeSpan(index); endTime.Sub(parentEnd).Abs() < maxKillInterval {
				return causal.AccessID{Process: index, Number: recording.GetLastAccess(child)}, true, nil
			}
		}
	}
	waits, err := r.ListRecentEdges(id, maxCleanUpDistance, func(edge *causal.Edge) bool {
		return edge.Rule == infer.RuleExitWait && r.Processes[edge.From.Process].Parent == id.Process
	})
	if err != nil || len(waits) == 0 || waits[0].To.Number+maxWaitDistance < id.Number {
		return end, false, err
	}
	hasOwnError := slices.ContainsFunc(parent.Errors, func(call FailedCall) bool {
		return call.AccessNumber > waits[0].To.Number && call.Errno != 0
	})
	child := waits[0].From.Process
	// The commands of a pipeline end in any order. With pipefail, its status is that of the last one that failed.
	for _, wait := range waits {
		other := wait.From.Process
		isInPipeline := wait.To.Number > r.Processes[waits[0].From.Process].ForkAccess
		if isInPipeline && r.Processes[other].WaitStatus == r.Processes[id.Process].WaitStatus &&
			(r.Processes[child].WaitStatus <= 0 || other > child) {
			child = other
		}
	}
	// Clean-up may run after the child that failed. An exit code other than 1 identifies that child.
	if status := r.Processes[id.Process].WaitStatus; unix.WaitStatus(status).ExitStatus() > 1 {
		if index := slices.IndexFunc(waits, func(edge causal.Edge) bool {
			return r.Processes[edge.From.Process].WaitStatus == status
		}); index >= 0 {
			child = waits[index].From.Process
		}
	}
	if r.Processes[child].WaitStatus <= 0 {
		return end, false, nil
	}
	return causal.AccessID{Process: child, Number: recording.GetLastAccess(&r.Processes[child])}, !hasOwnError, nil
}

// IsSignaled reports whether a signal ended a process.
func IsSignaled(process *event.Process) bool {
	return process.WaitStatus > 0 && unix.WaitStatus(process.WaitStatus).Signaled()
}

// hasCallerFailed reports whether the script that ran step has failed, or is absent.
func (r *Reader) hasCallerFailed(step *event.Script) bool {
	return !slices.ContainsFunc(r.Processes, func(process event.Process) bool {
		return process.Key.Script == step.Caller && process.Parent == event.NoParent &&
			recording.GetOutcome(&process) != recording.OutcomeFailed
	})
}
