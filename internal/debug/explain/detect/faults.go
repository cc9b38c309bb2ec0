package detect

import (
	"bytes"
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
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
			distance > maxRequestDistance && (!observed.IsFailed() || !d.quotesReply(observed)) {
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
		d.reviseUsualWait(ctx, found)
		isRepeated := slices.ContainsFunc(distinct, func(later *finding.Finding) bool {
			return later.Fault.Text == found.Fault.Text && later.Kind == found.Kind
		})
		found.SetEvidence(finding.LastObservation, found.HasEvidence(finding.LastObservation) &&
			!slices.ContainsFunc(distinct, func(later *finding.Finding) bool { return !later.Fault.IsIdleWait }))
		if !isRepeated && (len(distinct) < maxFaultCount || found.HasEvidence(finding.QuotedInMessage)) {
			distinct = append(distinct, found)
		}
	}
	return distinct
}

// explainRequestFault returns the finding for a request that was rejected or timed out, or nil.
func (d *FailureDetector) explainRequestFault(ctx context.Context, subject *graph.Request) *finding.Finding {
	name := d.GetProcessName(subject.ID.Process)
	if d.GetScriptIndex(subject.ID.Process) == d.Failure.ID.Process && len(d.Failure.Chain) == 1 {
		name = d.GetScriptName(subject)
	}
	if found := d.findMisattributedReply(subject); found != nil {
		return found
	}
	if found := d.findMergedRequests(subject); found != nil {
		return found
	}
	if found := d.explainMissingReply(ctx, subject, name); found != nil {
		return found
	}
	// The reply may be missing without a wait, as when the peer closes one channel of an SSH connection.
	if subject.ReplyAccess == 0 && !subject.IsOpaque && !subject.IsFile && subject.Action.HasAny(protocol.ActionsThatWrite) {
		if found := d.findUnknownOutcome(graph.GetMainOperation(subject)); found != nil {
			return found.AddAlternative(graph.GetMainOperation(subject), finding.Alternative{IsSuccess: true, IsExact: true})
		}
	}
	if subject.IsRefused() {
		return d.explainFailedReply(ctx, subject, name)
	}
	if isMissing := bytes.HasPrefix(subject.Received, []byte("HTTP/")) &&
		graph.GetMainOperation(subject).Value.State == protocol.StateAbsent && !subject.HasMutation(); isMissing && d.quotesReply(subject) {
		if findings := d.listFindings(ctx, graph.GetMainOperation(subject)); len(findings) > 0 {
			findings[0].AddEvidence(finding.QuotedInMessage)
			return findings[0]
		}
		return d.explainFailedReply(ctx, subject, name)
	} else if process := subject.ID.Process; isMissing && process != d.Failure.ID.Process && d.Processes[process].WaitStatus > 0 &&
		!d.HasOtherWriter(graph.GetMainOperation(subject)) && d.DescribeAttempts(subject) == "" {
		found := d.explainFailedReply(ctx, subject, name) // a child such as curl -sf failed silently
		found.AddEvidence(finding.ProbablyHandled)
		return found
	}
	return nil
}

// findMergedRequests matches a command without a decoder that timed out, after which the script sent another on the
// connection and read a reply. The fallback decoder takes the two for one request.
func (d *FailureDetector) findMergedRequests(subject *graph.Request) *finding.Finding {
	abandoned, next, _ := bytes.Cut(bytes.TrimSpace(subject.Sent), []byte("\n"))
	if !subject.IsOpaque || subject.IsBinary() || subject.ReplyAccess == 0 || len(next) == 0 ||
		bytes.Equal(bytes.TrimSpace(abandoned), next) {
		return nil
	}
	for _, call := range d.FindTrace(subject.ID.Process).Errors {
		if call.AccessNumber > subject.FirstAccess && call.AccessNumber < subject.LastSendAccess && call.Thread == subject.Thread &&
			(call.Errno == 0 || call.Errno == unix.EAGAIN) {
			found := finding.NewCycle(finding.MisattributedReply, graph.GetMainOperation(subject),
				"%s sent %s to %s, waited without getting a reply, and sent %s on that connection. What it then read may be the "+
					"reply to the first.",
				d.GetScriptName(subject), d.Formatter.FormatText(string(bytes.TrimSpace(abandoned))), display.Escape(subject.Channel),
				d.Formatter.FormatText(string(next)))
			found.Notes[subject], found.AccessSteps = "two requests before any reply", []*graph.Step{d.newErrorStep(call)}
			found.AddAssumption(finding.Consistent, "The traffic was not decoded, so it is not known which request that output answers.")
			return found
		}
	}
	return nil
}

// explainFailedReply returns the finding for a request that its peer refused.
func (d *FailureDetector) explainFailedReply(ctx context.Context, subject *graph.Request, name string) *finding.Finding {
	rejected := graph.FindFirst(subject.Operations, func(own *graph.Operation) bool { return own.IsRejected() && !own.IsBookkeeping() })
	if rejected == nil {
		rejected = graph.GetMainOperation(subject)
	}
	var found *finding.Finding
	isLong := subject.ReplyTime.Sub(subject.SendTime) >= graph.TimeTolerance
	if isLong && (subject.HasError(protocol.ErrorTimeout, protocol.ErrorCanceled) ||
		subject.IsSQL() && subject.HasError(protocol.ErrorLocked)) {
		opening := finding.NewStatement("%s waited %s at %s: %s.", name, d.DescribeDuration(subject.SendTime, subject.ReplyTime),
			display.Escape(subject.Channel), subject.Summary)
		found = d.explainTimeout(ctx, d.NewRequestWait(subject, subject.ReplyTime), opening)
	}
	// A request that is refused for a lock, or again and again, is a wait whatever its footprint conflicts with.
	if found == nil && (subject.IsHTTP() && subject.IsRefusedForLock() || d.NewRequestWait(subject, subject.ReplyTime).AttemptCount > 2) {
		found = d.findLockWait(subject)
	}
	for _, own := range append([]*graph.Operation{rejected}, subject.Operations...) {
		if found == nil && (own == rejected || own.IsRejected() && !own.IsBookkeeping()) {
			found = d.explainRejection(ctx, own)
		}
	}
	isOccupied := subject.IsRefusedForLock() ||
		subject.HasError(protocol.ErrorConnectionLimit, protocol.ErrorRateLimit, protocol.ErrorUnavailable)
	if found == nil && isOccupied {
		found = d.findLockWait(subject)
	}
	if loop := d.NewRequestWait(subject, subject.GetEndTime()); found == nil && loop.AttemptCount > 2 &&
		loop.GetDuration() > inspect.MaxLoopWork && !subject.IsFile &&
		(subject.IsRefusedForLock() || rejected.Rejection == protocol.RejectionDuplicate && rejected.KeyColumns == "") {
		found, _ = d.explainWait(loop, finding.NewStatement("%s gave up: it %s. No holder was found.", name, d.DescribeWait(loop)))
	}
	if found == nil {
		found = d.findUnknownOutcome(rejected, finding.NewStatement("The reply was %s.", subject.Summary))
	}
	if found == nil {
		found = finding.NewKeylessFinding(finding.KindError, subject.Channel, "%s answered %s with an error: %s",
			display.Escape(subject.Channel), name, subject.Summary)
		found.Notes[subject] = "is rejected"
		d.addPartialChange(found, rejected)
		if subject.HasError(protocol.ErrorTerminated, protocol.ErrorCanceled) {
			d.addBusyRequests(found, subject, subject.ReplyTime)
		}
	}
	found.Subject, found.Alternatives = rejected,
		[]finding.Alternative{{IsSuccess: true, IsExact: !subject.IsQuery() && !subject.IsOpaque && !isOccupied}}
	found.SetEvidence(finding.QuotedInMessage,
		(subject.IsFailed() || graph.GetStatusPattern().Match(subject.Received)) && d.quotesReply(subject) ||
			subject.IsFile && slices.ContainsFunc(d.FindTrace(subject.ID.Process).Errors, func(call graph.FailedCall) bool {
				return call.AccessNumber == subject.Access && d.quotesErrno(d.Failure.Full, call, rejected.Target)
			}))
	return found
}

func (d *FailureDetector) newErrorStep(call graph.FailedCall) *graph.Step {
	step := d.NewAccessStep(call.Record)
	step.Note = call.GetErrorName()
	return step
}

// explainFailedCall returns the finding for a failed system call, unless a request explains it or the script got over it.
func (d *FailureDetector) explainFailedCall(ctx context.Context, source *graph.Trace, call graph.FailedCall,
	known []*finding.Finding) *finding.Finding {
	// An error that this many further accesses follow was handled. Programs look for many optional files.
	const maxErrorDistance, maxMissingFileDistance = 24, 4
	target, distance := call.GetTarget(), source.ActivityCount-call.ActivityCount
	if call.Access != nil && target == "" {
		target = string(call.Access.Entry.Buffers.Find(event.RolePath))
	}
	isQuotedIn := func(text string) bool { return d.quotesErrno(text, call, target) }
	isRoutine := slices.Contains([]unix.Errno{unix.EBADF, unix.ENOTCONN, unix.ENOTTY, unix.ESPIPE, unix.EEXIST, unix.EINTR, unix.ESRCH,
		unix.ENOSYS, unix.EINVAL}, call.Errno) ||
		call.GetCall() == unix.SYS_EXECVE && distance > 0 // a search along PATH
	isInChain := slices.Contains(d.Failure.Chain, source) || d.Processes[call.Process].WaitStatus > 0
	isRecent := distance <= maxErrorDistance && (call.Errno != unix.ENOENT || distance <= maxMissingFileDistance)
	isNamed, isFollowed := isQuotedIn(d.Failure.Full), d.IsFollowedByWork(call.Process, call.GetTime())
	isCandidate := isNamed || !isRoutine && (isInChain && isRecent || !isFollowed && isQuotedIn(d.Failure.Recent))
	isExplained := slices.ContainsFunc(known, func(found *finding.Finding) bool {
		// A child loses its terminal or its pipe when its parent gives up waiting for it.
		if found.Fault.IsWait && found.Fault.ID.Process != call.Process && d.IsInSubtree(call.Process, found.Fault.ID.Process) &&
			call.GetTime().After(found.Fault.Time) && (call.Errno == unix.EIO || call.Errno == unix.EPIPE) {
			return true
		}
		return found.Fault.ID.Process == call.Process && (found.Fault.ID.Number == call.AccessNumber ||
			found.Fault.Request != nil && found.Fault.ID.Number < call.AccessNumber && call.Errno == unix.ECONNRESET)
	})
	isInTraceback := call.AccessNumber > cmp.Or(d.Failure.TracebackAccesses[call.Process], call.AccessNumber)
	if isWait := call.Errno == 0 || call.Errno == unix.EAGAIN; call.Gap != nil || isWait || isInTraceback || !isCandidate || isExplained ||
		d.reportsLaterCheck(source, call, target) {
		return nil
	}
	step := d.newErrorStep(call)
	found := d.explainFileError(ctx, call)
	if found == nil {
		found = finding.NewKeylessFinding(finding.KindError, "", "%s: %s", step.FormatLocation(), step.Text)
		found.AccessSteps = []*graph.Step{step}
	}
	found.Fault = &finding.Fault{ID: step.ID, Time: call.GetTime(), Text: target, IsIdleWait: call.Errno == unix.EINTR && !isNamed}
	if call.Errno == unix.ETIMEDOUT {
		found.Kind = finding.Timeout
		found.SetStatement("%s timed out: %s", d.GetProcessName(call.Process), step.Text)
	}
	if call.Description.IsSocket() {
		if found.Channel = target; call.Access == nil || call.Access.Entry.Call == unix.SYS_CONNECT {
			found.Fault.SocketAccess = call.Description.ID.Access
		}
	}
	if call.Errno == unix.ECONNREFUSED || call.Errno == unix.EADDRINUSE || call.Errno == unix.ENOENT && call.Description.IsSocket() {
		d.addListener(found, call)
	}
	if found.Kind == finding.KindError && (call.Errno == unix.ECONNREFUSED || call.Errno == unix.ECONNRESET || call.Errno == unix.EPIPE) &&
		call.Description.IsSocket() {
		d.addOccupants(found, call.Process, call.Description.ID, call.GetTime())
	}
	if call.Errno == unix.ECONNREFUSED {
		d.addRefusedAttempts(found, call)
	}
	found.SetEvidence(finding.QuotedInMessage, isNamed)
	found.SetEvidence(finding.LastObservation, !isFollowed)
	return found
}

// reportsLaterCheck reports whether call did not find the file target, and the message has that error only for another path, which
// the process checked afterwards. That path must be in quotes, since a bare word may be prose or part of another name.
func (d *FailureDetector) reportsLaterCheck(source *graph.Trace, call graph.FailedCall, target string) bool {
	if call.Errno != unix.ENOENT || call.Description.IsSocket() || !graph.QuotesErrno(d.Failure.Full, unix.ENOENT) {
		return false
	}
	return slices.ContainsFunc(source.FailedChecks, func(check graph.FailedCheck) bool {
		// A missing directory is the same fault as a missing path in it, and one file can have a relative and an absolute path.
		checked, missing := "/"+strings.Trim(path.Clean(check.Path), "/")+"/", "/"+strings.Trim(path.Clean(target), "/")+"/"
		quotedPath := "'" + check.Path + "'"
		return check.AccessNumber >= call.AccessNumber && !strings.Contains(checked, missing) && !strings.Contains(missing, checked) &&
			strings.Contains(d.Failure.Full, quotedPath) &&
			!graph.ContainsWord(strings.ReplaceAll(d.Failure.Full, quotedPath, " "), path.Base(target))
	})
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
				return d.findRemovedDirectory(observed.Operations[0], createsFile(call))
			}
		}
	}
	return nil
}

// createsFile reports whether a call needs only the directory of its path to exist.
func createsFile(call graph.FailedCall) bool {
	if call.GetCall().IsOpen() {
		return call.Access != nil && call.Access.Entry.GetOpenFlags()&unix.O_CREAT != 0
	}
	return call.GetCall().IsRename() || slices.Contains(call.GetCall().GetEffects().Paths[:], event.FileCreate)
}

// findRemovedDirectory matches a path that was not found because another actor had removed a directory above it, or had not yet created it.
// mkdir and rmdir concern only empty directories, so they explain only a call that was to create the path.
func (d *Detector) findRemovedDirectory(missing *graph.Operation, isCreation bool) *finding.Finding {
	isReason := func(change *graph.Operation) bool {
		return !d.IsSameActor(change.Request, missing.Request) && (isCreation || change.Call.IsRename() || change.HasPathEffect(event.FileText))
	}
	for directory := path.Dir(missing.Target); len(directory) > 1; directory = path.Dir(directory) {
		parent := *missing
		parent.Key, parent.Target = []byte(directory), directory
		before, after := d.ListNeighbors(&parent)
		if removal := graph.FindLast(before, (*graph.Operation).IsWrite); removal != nil && removal.Kind == protocol.KindDelete &&
			isReason(removal) {
			found := finding.NewCycle(finding.CheckThenAct, removal, "%s removed the directory %s before %s used %s.",
				d.GetActorName(removal.Request, missing.Request), d.FormatKey(removal),
				d.GetActorName(missing.Request, removal.Request), d.FormatKey(missing))
			if !d.HaveOverlapped(removal.Request, missing.Request) {
				found.Kind, found.IsCycle, found.IsOrdered = finding.ObservedWrite, false, true
			}
			return found.AddNote(removal, "removes it").AddNote(missing, "finds nothing")
		} else if creation := graph.FindFirst(after, (*graph.Operation).IsWrite); removal == nil && creation != nil &&
			creation.Kind != protocol.KindDelete && isReason(creation) {
			found := finding.NewFinding(finding.EarlyRead, creation, "%s used %s before %s created its directory.",
				d.GetActorName(missing.Request, creation.Request),
				d.FormatKey(missing), d.GetActorName(creation.Request, missing.Request))
			return found.AddNote(missing, "finds nothing").AddNote(creation, "creates it")
		}
	}
	return nil
}

// explainSignal returns the finding for a process that ended inside a call or by a signal, or nil.
func (d *FailureDetector) explainSignal(ctx context.Context) *finding.Finding {
	origin := d.Failure.GetOrigin()
	process := &d.Processes[origin.ID.Process]
	if d.Failure.IsChosen || !graph.IsSignaled(process) && process.WaitStatus != event.UnknownStatus {
		return nil
	}
	name := d.GetProcessName(origin.ID.Process)
	found := finding.NewKeylessFinding(finding.Killed, "", "%s %s.", name, inspect.FormatEnd(process.WaitStatus))
	found.Fault = &finding.Fault{ID: origin.ID, Time: d.Failure.Time}
	found.AddEvidence(finding.LastObservation)
	if len(origin.Unfinished) > 0 {
		step := d.NewAccessStep(origin.Unfinished[0])
		step.Note, found.AccessSteps = noteUnfinished, []*graph.Step{step}
		found.SetStatement("%s ended inside %s", name, step.Text)
	} else if process.WaitStatus == event.UnknownStatus {
		return nil
	}
	// A process that crashes was not waiting for anything.
	found.Fault.IsIdleWait = len(origin.Unfinished) > 0 || d.ListInterruptedAttempts() != nil
	if sender := d.FindFatalSender(ctx, origin.ID.Process); sender != nil {
		found.AddStatement("%s sent it a signal.", d.FormatAccess(sender.Process, sender.Number))
		d.addSenderStep(ctx, found, *sender)
		found.SetEvidence(finding.KilledByOtherScript, !d.IsOwn(sender.Process))
	}
	return found
}
