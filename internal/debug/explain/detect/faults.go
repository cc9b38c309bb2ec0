package detect

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// noteUnfinished marks the access inside which a process was killed.
const noteUnfinished = "never returns"

// listFaults returns the findings for the last errors of the failing script, latest first.
func (d *FailureDetector) listFaults(ctx context.Context) []*finding.Finding {
	const maxFaultCount, maxRequestDistance = 6, 16
	var findings []*finding.Finding
	distance := 0
	d.EnableTimelines(ctx, d.Failure.Time)
	for _, observed := range d.Observations {
		if !observed.IsFile {
			distance++
		}
		if !d.IsOwn(observed.ID.Process) ||
			distance > maxRequestDistance && (!observed.IsFailed() || !graph.QuotesReply(d.Failure.Full, observed)) {
			continue
		}
		if found := d.explainRequestFault(ctx, observed); found != nil {
			found.Fault = &finding.Fault{ID: observed.GetAccessID(), Time: observed.SendTime, Request: observed,
				Text: string(observed.Sent)}
			found.Fault.IsWait = found.Kind == finding.LockWait && d.NewRequestWait(observed, observed.GetEndTime()).AttemptCount > 2
			found.SetEvidence(finding.LastObservation, !d.IsFollowedByWork(observed.ID.Process, observed.GetEndTime()))
			findings = append(findings, found)
		}
	}
	findings = d.addWaitFaults(ctx, findings)
	for _, source := range d.Traces {
		for _, call := range slices.Backward(source.Errors) {
			if found := d.explainFailedCall(ctx, source, call, findings); found != nil {
				findings = append(findings, found)
			}
		}
	}
	slices.SortStableFunc(findings, func(first, second *finding.Finding) int { return second.Fault.Time.Compare(first.Fault.Time) })
	var distinct []*finding.Finding
	for _, found := range findings {
		isRepeated := slices.ContainsFunc(distinct, func(later *finding.Finding) bool {
			return later.Fault.Text == found.Fault.Text && later.Kind == found.Kind
		})
		found.SetEvidence(finding.LastObservation, found.HasEvidence(finding.LastObservation) && len(distinct) == 0)
		if !isRepeated && (len(distinct) < maxFaultCount || found.HasEvidence(finding.QuotedInMessage)) {
			distinct = append(distinct, found)
		}
	}
	return distinct
}

// explainRequestFault returns the finding for a request that was rejected or timed out, or nil.
func (d *FailureDetector) explainRequestFault(ctx context.Context, subject *graph.Request) *finding.Finding {
	main := graph.GetMainOperation(subject)
	if found := cmp.Or(d.findMisattributedReply(subject), d.explainMissingReply(ctx, subject)); found != nil {
		return found
	}
	// The reply may be missing without a wait, as when the peer closes one channel of an SSH connection.
	if !subject.HasReply() && !subject.IsOpaque && subject.Action.HasAny(protocol.ActionsThatWrite) && d.hasUnknownOutcome(main) {
		return setSuccessAlternative(d.findUnknownOutcome(main), subject)
	}
	process := subject.ID.Process
	switch isMissing := subject.IsNotFound() && !subject.HasMutation(); {
	case subject.IsRefused():
	case isMissing && graph.QuotesReply(d.Failure.Full, subject):
		if findings := d.listFindings(ctx, main); len(findings) > 0 {
			findings[0].AddEvidence(finding.QuotedInMessage)
			return findings[0]
		}
	// A child such as curl -sf fails silently.
	case !isMissing || process == d.Failure.ID.Process || d.Processes[process].WaitStatus <= 0,
		d.HasOtherWriter(main), d.IsEndOfPoll(subject):
		return nil
	}
	return d.explainFailedReply(ctx, subject)
}

// explainFailedReply returns the finding for a request that its peer refused.
func (d *FailureDetector) explainFailedReply(ctx context.Context, subject *graph.Request) *finding.Finding {
	isRejected := func(own *graph.Operation) bool { return own.IsRejected() && !own.IsBookkeeping() }
	rejected := cmp.Or(graph.FindFirst(subject.Operations, isRejected), graph.GetMainOperation(subject))
	isOccupied := subject.IsRefusedForLock() ||
		subject.HasError(protocol.ErrorConnectionLimit, protocol.ErrorRateLimit, protocol.ErrorUnavailable)
	found := d.findRefusedWait(ctx, subject)
	for _, own := range append([]*graph.Operation{rejected}, subject.Operations...) {
		if found == nil && !subject.IsOpaque && (own == rejected || isRejected(own)) {
			found = d.explainRejection(ctx, own)
		}
	}
	if found == nil && isOccupied {
		found = d.findLockWait(subject)
	}
	if found == nil {
		found = d.newErrorReply(rejected)
	} else if found.Facts[0].GetSource() == fact.SourceConflict {
		found.AddFacts(fact.NewCall(d.Graph, subject, subject))
	}
	found.Subject = rejected
	found.Alternatives = []finding.Alternative{{IsSuccess: true, IsExact: !subject.IsQuery() && !subject.IsOpaque && !isOccupied}}
	found.SetEvidence(finding.QuotedInMessage, d.isErrorQuoted(subject))
	return found
}

// explainFailedCall returns the finding for a failed system call, unless a request explains it or the script got over it.
func (d *FailureDetector) explainFailedCall(ctx context.Context, source *graph.Trace, call graph.FailedCall,
	known []*finding.Finding) *finding.Finding {
	isExplained := slices.ContainsFunc(known, func(found *finding.Finding) bool { return d.isPartOfFault(call, found.Fault) })
	if isExplained || !d.mayHaveEndedScript(source, call) {
		return nil
	}
	step := d.NewNotedStep(call.Record, call.GetErrorName())
	found := d.explainFileError(ctx, call)
	if found == nil {
		found = finding.NewKeylessFinding(finding.KindError, "", fact.NewSystemCall(step))
		found.AccessSteps = []*graph.Step{step}
	}
	found.Fault = &finding.Fault{ID: step.ID, Time: call.GetTime(), Call: &call, Text: getCallTarget(call)}
	if call.Errno == unix.ETIMEDOUT {
		found.Kind = finding.Timeout
	}
	if call.Description.IsSocket() {
		d.addSocketFacts(found, call)
	}
	found.SetEvidence(finding.QuotedInMessage, isCallQuoted(call, d.Failure.Full))
	found.SetEvidence(finding.LastObservation, !d.IsFollowedByWork(call.Process, call.GetTime()))
	return found
}

// explainFileError returns the race that made a call find a file missing or present, or nil.
func (d *FailureDetector) explainFileError(ctx context.Context, call graph.FailedCall) *finding.Finding {
	for _, observed := range d.Observations {
		if observed.IsFile && observed.ID.Process == call.Process && observed.Access == call.AccessNumber &&
			observed.Call == call.GetCall() {
			if findings := d.listFindings(ctx, observed.Operations[0]); len(findings) > 0 {
				findings[0].Alternatives = append(findings[0].Alternatives, findings[len(findings)-1].Alternatives...)
				return findings[0]
			}
			if call.Errno == unix.ENOENT {
				return d.findRemovedDirectory(observed.Operations[0])
			}
		}
	}
	return nil
}

// findRemovedDirectory matches a path that was not found because another actor had removed a directory above it, or had not yet created it.
func (d *Detector) findRemovedDirectory(missing *graph.Operation) *finding.Finding {
	for directory := path.Dir(missing.Target); len(directory) > 1; directory = path.Dir(directory) {
		parent := *missing
		parent.Key, parent.Target = []byte(directory), directory
		before, after := d.ListNeighbors(&parent)
		if removal := graph.FindLast(before, (*graph.Operation).IsWrite); removal != nil && removal.Kind == protocol.KindDelete &&
			!d.IsSameActor(removal.Request, missing.Request) {
			found := d.newCycle(finding.CheckThenAct, removal, removal, missing)
			return found.AddNote(removal, "removes it").AddNote(missing, "finds nothing")
		} else if creation := graph.FindFirst(after, (*graph.Operation).IsWrite); removal == nil && creation != nil &&
			creation.Kind != protocol.KindDelete && !d.IsSameActor(creation.Request, missing.Request) {
			found := d.newDependency(finding.EarlyRead, creation, missing, creation)
			return found.AddNote(missing, "finds nothing").AddNote(creation, "creates it")
		}
	}
	return nil
}

// explainSignal returns the finding for a process that ended inside a call or by a signal. It returns nil if the signal came from
// no other script and ended one of the polls among known.
func (d *FailureDetector) explainSignal(ctx context.Context, known []*finding.Finding) (*finding.Finding, error) {
	origin := d.Failure.GetOrigin()
	process := &d.Processes[origin.ID.Process]
	if d.Failure.IsChosen || !graph.IsSignaled(process) && (process.WaitStatus != event.UnknownStatus || len(origin.Unfinished) == 0) {
		return nil, nil
	}
	found := finding.NewKeylessFinding(finding.Killed, "", fact.NewProcessEnd(d.Graph, origin.ID.Process))
	found.Fault = &finding.Fault{ID: origin.ID, Time: d.Failure.Time}
	if len(origin.Unfinished) > 0 {
		step := d.NewNotedStep(origin.Unfinished[0], noteUnfinished)
		found.AddFacts(fact.NewSystemCall(step)).AccessSteps = []*graph.Step{step}
	}
	sender, err := d.FindSignalSender(origin.ID.Process)
	if sender != nil {
		found.AddFacts(fact.NewSignal(d.Graph, *sender))
	}
	if sender != nil && !d.IsOwn(sender.Process) {
		step, _ := d.ReadAccessStep(ctx, *sender) // its text says so if it cannot be read
		found.AccessSteps = append(found.AccessSteps, step)
	}
	if (sender == nil || d.IsOwn(sender.Process)) && slices.ContainsFunc(known, func(poll *finding.Finding) bool {
		return poll.Kind == finding.Timeout && poll.Fault == nil && poll.HasEvidence(finding.QuotedInMessage)
	}) {
		return nil, err
	}
	return found, err
}

// findRefusedWait matches a request that the peer ended after a wait, or refused again and again. It may return nil.
func (d *FailureDetector) findRefusedWait(ctx context.Context, subject *graph.Request) *finding.Finding {
	waited := d.NewRequestWait(subject, subject.GetEndTime())
	hasExpired := subject.HasError(protocol.ErrorTimeout, protocol.ErrorCanceled) || subject.IsSQL() &&
		subject.HasError(protocol.ErrorLocked)
	switch {
	case hasExpired && subject.GetDuration() >= graph.TimeTolerance:
		return d.explainTimeout(ctx, waited)
	case subject.IsHTTP() && subject.IsRefusedForLock() || waited.AttemptCount > 2:
		return d.findLockWait(subject)
	default:
		return nil
	}
}

// newErrorReply returns the finding for a refusal that no other request explains.
func (d *FailureDetector) newErrorReply(rejected *graph.Operation) *finding.Finding {
	found := finding.NewKeylessFinding(finding.KindError, rejected.Channel, fact.NewCall(d.Graph, rejected.Request, rejected.Request))
	if loop := d.NewRequestWait(rejected.Request, rejected.GetEndTime()); loop.AttemptCount >= graph.MinPollCount {
		found.Facts[0] = fact.NewWait(d.Graph, loop)
	}
	if d.hasUnknownOutcome(rejected) {
		d.addOutcome(found, rejected)
	} else {
		// The peer may have had the change already. An undecoded error does not say so.
		mayBePresent := rejected.HasError(protocol.ErrorDuplicate, protocol.ErrorConflict) ||
			rejected.Action.HasAny(protocol.ActionDelete) ||
			rejected.IsOpaque && !strings.EqualFold(rejected.GetFirstWord(), "set")
		d.addOtherTargets(found, rejected, !mayBePresent)
	}
	return found.AddNote(rejected, "has the result")
}

func (d *FailureDetector) isErrorQuoted(subject *graph.Request) bool {
	if subject.IsFile {
		return slices.ContainsFunc(d.FindTrace(subject.ID.Process).Errors, func(call graph.FailedCall) bool {
			return call.AccessNumber == subject.Access && graph.QuotesErrno(d.Failure.Full, call.Errno)
		})
	}
	return (subject.IsFailed() || graph.GetStatusPattern().Match(subject.Received)) && graph.QuotesReply(d.Failure.Full, subject)
}

func (d *FailureDetector) addSocketFacts(found *finding.Finding, call graph.FailedCall) {
	found.Channel = found.Fault.Text
	if call.Access == nil || call.Access.Entry.Call == unix.SYS_CONNECT {
		found.Fault.TrialAccess = call.Description.ID.Access
	}
	if call.Errno == unix.ECONNREFUSED || call.Errno == unix.EADDRINUSE || call.Errno == unix.ENOENT {
		d.addListener(found, call)
	}
	isSocket := func(handle *inspect.Handle) bool {
		return handle.Description.ID == call.Description.ID && !handle.Peer.IsZero()
	}
	for _, socket := range d.ListHandles([]int{call.Process}, isSocket) {
		d.addIdleTime(found, socket, call.GetTime())
		found.UnblockedWait = &graph.Wait{Process: call.Process, Thread: socket.GetThread(), Start: call.GetTime(), End: call.GetTime(),
			Awaited: &inspect.Awaited{Handle: socket}}
	}
}

func getCallTarget(call graph.FailedCall) string {
	if call.Access != nil && call.GetTarget() == "" {
		return string(call.Access.Entry.Buffers.Find(event.RolePath))
	}
	return call.GetTarget()
}

// isCallQuoted reports whether text has the error of call and, if that is about the existence of a file, its name.
func isCallQuoted(call graph.FailedCall, text string) bool {
	needsName := !call.Description.IsSocket() && getCallTarget(call) != "" && (call.Errno == unix.ENOENT || call.Errno == unix.EEXIST)
	return graph.QuotesErrno(text, call.Errno) && (!needsName || strings.Contains(text, path.Base(getCallTarget(call))))
}

// mayHaveEndedScript reports whether the script's output quotes a failed call of source, or little followed it.
func (d *FailureDetector) mayHaveEndedScript(source *graph.Trace, call graph.FailedCall) bool {
	// An error that this many further accesses follow was handled. Programs look for many optional files.
	const maxErrorDistance, maxMissingFileDistance = 24, 4
	isInTraceback := call.AccessNumber > cmp.Or(d.Failure.TracebackAccesses[call.Process], call.AccessNumber)
	if call.Gap != nil || call.Errno == 0 || call.Errno == unix.EAGAIN || isInTraceback {
		return false
	}
	distance := source.ActivityCount - call.ActivityCount
	isRoutine := call.GetCall() == unix.SYS_EXECVE && distance > 0 || slices.Contains([]unix.Errno{unix.EBADF, unix.ENOTCONN, unix.ENOTTY,
		unix.ESPIPE, unix.EEXIST, unix.EINTR, unix.ESRCH, unix.ENOSYS, unix.EINVAL}, call.Errno)
	hasFailed := slices.Contains(d.Failure.Chain, source) || d.Processes[call.Process].WaitStatus > 0
	isRecent := distance <= maxErrorDistance && (call.Errno != unix.ENOENT || distance <= maxMissingFileDistance)
	return isCallQuoted(call, d.Failure.Full) ||
		!isRoutine && (hasFailed && isRecent || isCallQuoted(call, d.Failure.Recent) && !d.IsFollowedByWork(call.Process, call.GetTime()))
}

func (d *FailureDetector) isPartOfFault(call graph.FailedCall, known *finding.Fault) bool {
	if known.ID.Process != call.Process {
		// A child loses its terminal or its pipe when its parent gives up waiting for it.
		return known.IsWait && d.IsInSubtree(call.Process, known.ID.Process) && call.GetTime().After(known.Time) &&
			(call.Errno == unix.EIO || call.Errno == unix.EPIPE)
	}
	return known.ID.Number == call.AccessNumber || known.Request != nil && known.ID.Number < call.AccessNumber &&
		call.Errno == unix.ECONNRESET
}
