package explain

import (
	"bytes"
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// noteUnfinished marks the access inside which a process was killed.
const noteUnfinished = "never returns"

// fault is an error that the failing script met: a failed call, a rejected or unanswered request, or a signal.
type fault struct {
	id   causal.AccessID
	time time.Time
	// request is nil for a call, and socketAccess is 0 unless it is a connect.
	request      *request
	socketAccess uint64
	// text is the raw request or target.
	text string
	// isIdleWait marks a wait that expired while no request was open.
	isIdleWait bool
	// isWait marks a blocked call or a loop. A success in place of its end may come too late for its deadline, and so refutes nothing.
	isWait bool
}

// getChannelID returns 0 for a call.
func (f *fault) getChannelID() uint64 { return cmp.Or(f.request, &request{}).channelID }

// isSubstantial reports whether a request did work whose result the script used. Clean-up does not:
// the end of a transaction or a session, and the release of a lock. Nor does a request that names no key, unless isStateQuery accepts it.
func (i *investigation) isSubstantial(subject *request) bool {
	switch {
	case subject.replyAccess == 0, subject.isOpaque && !i.IsHidden[subject.channelID], subject.transaction.IsAborted && !subject.isFailed():
		return false
	case subject.isFailed() || subject.isOpaque || subject.isStateQuery():
		return true
	}
	return slices.ContainsFunc(subject.operations, func(own *operation) bool {
		isRelease := own.isRelease() && slices.ContainsFunc(subject.locks, func(held *lockInterval) bool { return held.release == own })
		return !isRelease && !own.isOnLock() && own.Kind != protocol.KindUnsubscribe && !own.IsStateRead()
	})
}

// isFollowedByWork reports whether the script went on after a time: it read something, or made more changes than the report of a failure takes.
func (i *investigation) isFollowedByWork(processIndex int, instant time.Time) bool {
	const maxReportCount = 2
	changeCount := 0
	return slices.ContainsFunc(i.observations, func(later *request) bool {
		if !later.getEndTime().After(instant) || i.GetScriptIndex(later.id.Process) != i.GetScriptIndex(processIndex) || later.isFile || later.isFailed() || !i.isSubstantial(later) {
			return false
		}
		changeCount++
		hasMessage := slices.ContainsFunc(later.operations, func(own *operation) bool { return own.Kind == protocol.KindPop })
		return !later.hasMutation() && !later.isBlocking || hasMessage || changeCount > maxReportCount
	})
}

// listFaults returns the findings for the last errors of the failing script, latest first.
func (i *investigation) listFaults(ctx context.Context) []*finding {
	const maxFaultCount, maxRequestDistance = 6, 16
	var findings []*finding
	distance := 0
	i.enableTimelines(ctx, i.failure.Time)
	for _, observed := range i.observations {
		if !observed.isFile {
			distance++
		}
		if !i.isOwn(observed.id.Process) || distance > maxRequestDistance && (!observed.isFailed() || !quotesReply(i.failure.full, observed)) {
			continue
		}
		if found := i.explainRequestFault(ctx, observed); found != nil {
			found.fault = &fault{id: observed.getAccessID(), time: observed.sendTime, request: observed, text: string(observed.sent)}
			found.fault.isWait = found.kind == LockWait && i.newRequestWait(observed, observed.getEndTime()).attemptCount > 2
			found.setEvidence(lastObservation, !i.isFollowedByWork(observed.id.Process, observed.getEndTime()))
			findings = append(findings, found)
		}
	}
	findings = i.addWaitFaults(ctx, findings)
	for _, source := range i.traces {
		for _, call := range slices.Backward(source.errors) {
			if found := i.explainFailedCall(ctx, source, call, findings); found != nil {
				findings = append(findings, found)
			}
		}
	}
	slices.SortStableFunc(findings, func(first, second *finding) int { return second.fault.time.Compare(first.fault.time) })
	var distinct []*finding
	for _, found := range findings {
		i.reviseUsualWait(found)
		isRepeated := slices.ContainsFunc(distinct, func(later *finding) bool { return later.fault.text == found.fault.text && later.kind == found.kind })
		found.setEvidence(lastObservation, found.hasEvidence(lastObservation) && !slices.ContainsFunc(distinct, func(later *finding) bool { return !later.fault.isIdleWait }))
		if !isRepeated && (len(distinct) < maxFaultCount || found.hasEvidence(quotedInMessage)) {
			distinct = append(distinct, found)
		}
	}
	return distinct
}

func (i *investigation) isOwn(processIndex int) bool {
	return i.GetScriptIndex(processIndex) == i.GetScriptIndex(i.failure.ID.Process)
}

func (i *investigation) findTrace(processIndex int) *trace {
	if index := slices.IndexFunc(i.traces, func(source *trace) bool { return source.id.Process == processIndex }); index >= 0 {
		return i.traces[index]
	}
	return &trace{}
}

// explainRequestFault returns the finding for a request that was rejected or timed out, or nil.
func (i *investigation) explainRequestFault(ctx context.Context, subject *request) *finding {
	name := i.GetProcessName(subject.id.Process)
	if i.GetScriptIndex(subject.id.Process) == i.failure.ID.Process && len(i.failure.chain) == 1 {
		name = i.getScriptName(subject)
	}
	if found := i.findMisattributedReply(subject); found != nil {
		return found
	}
	if found := i.findMergedRequests(subject); found != nil {
		return found
	}
	if found := i.explainMissingReply(ctx, subject, name); found != nil {
		return found
	}
	// The reply may be missing without a wait, as when the peer closes one channel of an SSH connection.
	if subject.replyAccess == 0 && !subject.isOpaque && !subject.isFile && subject.action.HasAny(protocol.ActionsThatWrite) {
		if found := i.findUnknownOutcome(getMainOperation(subject)); found != nil {
			return found.addAlternative(getMainOperation(subject), alternative{isSuccess: true, isExact: true})
		}
	}
	if subject.isRefused() {
		return i.explainFailedReply(ctx, subject, name)
	}
	if isMissing := bytes.HasPrefix(subject.received, []byte("HTTP/")) && getMainOperation(subject).Value.State == protocol.StateAbsent && !subject.hasMutation(); isMissing && quotesReply(i.failure.full, subject) {
		if findings := i.listFindings(ctx, getMainOperation(subject)); len(findings) > 0 {
			findings[0].addEvidence(quotedInMessage)
			return findings[0]
		}
		return i.explainFailedReply(ctx, subject, name)
	} else if process := subject.id.Process; isMissing && process != i.failure.ID.Process && i.Processes[process].WaitStatus > 0 && !i.hasOtherWriter(getMainOperation(subject)) && i.describeAttempts(subject) == "" {
		found := i.explainFailedReply(ctx, subject, name) // a child such as curl -sf failed silently
		found.addEvidence(probablyHandled)
		return found
	}
	return nil
}

// findMergedRequests matches a command without a decoder that timed out, after which the script sent another on the
// connection and read a reply. The fallback decoder takes the two for one request.
func (i *investigation) findMergedRequests(subject *request) *finding {
	abandoned, next, _ := bytes.Cut(bytes.TrimSpace(subject.sent), []byte("\n"))
	if !subject.isOpaque || subject.isBinary() || subject.replyAccess == 0 || len(next) == 0 || bytes.Equal(bytes.TrimSpace(abandoned), next) {
		return nil
	}
	for _, call := range i.findTrace(subject.id.Process).errors {
		if call.AccessNumber > subject.firstAccess && call.AccessNumber < subject.lastSendAccess && call.thread == subject.thread && (call.errno == 0 || call.errno == unix.EAGAIN) {
			found := newCycle(MisattributedReply, getMainOperation(subject), "%s sent %s to %s, waited without getting a reply, and sent %s on that connection. What it then read may be the reply to the first.",
				i.getScriptName(subject), i.Formatter.FormatText(string(bytes.TrimSpace(abandoned))), display.Escape(subject.channel), i.Formatter.FormatText(string(next)))
			found.notes[subject], found.accessSteps = "two requests before any reply", []*Step{i.newErrorStep(call)}
			found.addAssumption(Consistent, "The traffic was not decoded, so it is not known which request that output answers.")
			return found
		}
	}
	return nil
}

// explainFailedReply returns the finding for a request that its peer refused.
func (i *investigation) explainFailedReply(ctx context.Context, subject *request, name string) *finding {
	rejected := findFirst(subject.operations, func(own *operation) bool { return own.isRejected() && !own.isBookkeeping() })
	if rejected == nil {
		rejected = getMainOperation(subject)
	}
	var found *finding
	isLong := subject.replyTime.Sub(subject.sendTime) >= timeTolerance
	if isLong && (subject.hasError(protocol.ErrorTimeout, protocol.ErrorCanceled) || subject.isSQL() && subject.hasError(protocol.ErrorLocked)) {
		opening := newStatement("%s waited %s at %s: %s.", name, i.describeDuration(subject.sendTime, subject.replyTime), display.Escape(subject.channel), subject.summary)
		found = i.explainTimeout(ctx, i.newRequestWait(subject, subject.replyTime), opening)
	}
	// A request that is refused for a lock, or again and again, is a wait whatever its footprint conflicts with.
	if found == nil && (subject.isHTTP() && subject.isRefusedForLock() || i.newRequestWait(subject, subject.replyTime).attemptCount > 2) {
		found = i.findLockWait(subject)
	}
	for _, own := range append([]*operation{rejected}, subject.operations...) {
		if found == nil && (own == rejected || own.isRejected() && !own.isBookkeeping()) {
			found = i.explainRejection(ctx, own)
		}
	}
	isOccupied := subject.isRefusedForLock() || subject.hasError(protocol.ErrorConnectionLimit, protocol.ErrorRateLimit, protocol.ErrorUnavailable)
	if found == nil && isOccupied {
		found = i.findLockWait(subject)
	}
	if loop := i.newRequestWait(subject, subject.getEndTime()); found == nil && loop.attemptCount > 2 && loop.getDuration() > inspect.MaxLoopWork && !subject.isFile &&
		(subject.isRefusedForLock() || rejected.Rejection == protocol.RejectionDuplicate && rejected.KeyColumns == "") {
		found, _ = i.explainWait(loop, newStatement("%s gave up: it %s. No holder was found.", name, i.describeWait(loop)))
	}
	if found == nil {
		found = i.findUnknownOutcome(rejected, newStatement("The reply was %s.", subject.summary))
	}
	if found == nil {
		found = newKeylessFinding(KindError, subject.channel, "%s answered %s with an error: %s", display.Escape(subject.channel), name, subject.summary)
		found.notes[subject] = "is rejected"
		i.addPartialChange(found, rejected)
		if subject.hasError(protocol.ErrorTerminated, protocol.ErrorCanceled) {
			i.addBusyRequests(found, subject, subject.replyTime)
		}
	}
	found.subject, found.alternatives = rejected, []alternative{{isSuccess: true, isExact: !subject.isQuery() && !subject.isOpaque && !isOccupied}}
	found.setEvidence(quotedInMessage, (subject.isFailed() || getStatusPattern().Match(subject.received)) && quotesReply(i.failure.full, subject) || subject.isFile && slices.ContainsFunc(i.findTrace(subject.id.Process).errors, func(call failedCall) bool {
		return call.AccessNumber == subject.access && quotesErrno(i.failure.full, call.errno)
	}))
	return found
}

func (i *investigation) newErrorStep(call failedCall) *Step {
	step := i.newAccessStep(call.Record)
	step.Note = call.GetErrorName()
	return step
}

// explainFailedCall returns the finding for a failed system call, unless a request explains it or the script got over it.
func (i *investigation) explainFailedCall(ctx context.Context, source *trace, call failedCall, known []*finding) *finding {
	// An error that this many further accesses follow was handled. Programs look for many optional files.
	const maxErrorDistance, maxMissingFileDistance = 24, 4
	target, distance := call.GetTarget(), source.activityCount-call.activityCount
	if call.Access != nil && target == "" {
		target = string(call.Access.Entry.Buffers.Find(event.RolePath))
	}
	isOnPath := !call.Description.IsSocket() && target != ""
	isQuotedIn := func(text string) bool {
		return quotesErrno(text, call.errno) && (!isOnPath || strings.Contains(text, path.Base(target)) || call.errno != unix.ENOENT && call.errno != unix.EEXIST)
	}
	isRoutine := slices.Contains([]unix.Errno{unix.EBADF, unix.ENOTCONN, unix.ENOTTY, unix.ESPIPE, unix.EEXIST, unix.EINTR, unix.ESRCH, unix.ENOSYS, unix.EINVAL}, call.errno) ||
		call.GetCall() == unix.SYS_EXECVE && distance > 0 // a search along PATH
	isInChain := slices.Contains(i.failure.chain, source) || i.Processes[call.Process].WaitStatus > 0
	isRecent := distance <= maxErrorDistance && (call.errno != unix.ENOENT || distance <= maxMissingFileDistance)
	isNamed, isFollowed := isQuotedIn(i.failure.full), i.isFollowedByWork(call.Process, call.GetTime())
	isCandidate := isNamed || !isRoutine && (isInChain && isRecent || !isFollowed && isQuotedIn(i.failure.recent))
	isExplained := slices.ContainsFunc(known, func(found *finding) bool {
		// A child loses its terminal or its pipe when its parent gives up waiting for it.
		if found.fault.isWait && found.fault.id.Process != call.Process && i.isInSubtree(call.Process, found.fault.id.Process) && call.GetTime().After(found.fault.time) && (call.errno == unix.EIO || call.errno == unix.EPIPE) {
			return true
		}
		return found.fault.id.Process == call.Process && (found.fault.id.Number == call.AccessNumber || found.fault.request != nil && found.fault.id.Number < call.AccessNumber && call.errno == unix.ECONNRESET)
	})
	isInTraceback := call.AccessNumber > cmp.Or(i.failure.tracebackAccesses[call.Process], call.AccessNumber)
	if isWait := call.errno == 0 || call.errno == unix.EAGAIN; call.Gap != nil || isWait || isInTraceback || !isCandidate || isExplained {
		return nil
	}
	step := i.newErrorStep(call)
	found := i.explainFileError(ctx, call)
	if found == nil {
		found = newKeylessFinding(KindError, "", "%s: %s", step.FormatLocation(), step.Text)
		found.accessSteps = []*Step{step}
	}
	found.fault = &fault{id: step.ID, time: call.GetTime(), text: target, isIdleWait: call.errno == unix.EINTR && !isNamed}
	if call.errno == unix.ETIMEDOUT {
		found.kind = Timeout
		found.setStatement("%s timed out: %s", i.GetProcessName(call.Process), step.Text)
	}
	if call.Description.IsSocket() {
		if found.channel = target; call.Access == nil || call.Access.Entry.Call == unix.SYS_CONNECT {
			found.fault.socketAccess = call.Description.ID.Access
		}
	}
	if call.errno == unix.ECONNREFUSED || call.errno == unix.EADDRINUSE || call.errno == unix.ENOENT && call.Description.IsSocket() {
		i.addListener(found, call)
	}
	if found.kind == KindError && (call.errno == unix.ECONNREFUSED || call.errno == unix.ECONNRESET || call.errno == unix.EPIPE) && call.Description.IsSocket() {
		i.addOccupants(found, call.Process, call.Description.ID, call.GetTime())
	}
	if call.errno == unix.ECONNREFUSED {
		i.addRefusedAttempts(found, call)
	}
	found.setEvidence(quotedInMessage, isNamed)
	found.setEvidence(lastObservation, !isFollowed)
	return found
}

// explainFileError returns the race that made a call find a file missing or present, or nil.
func (i *investigation) explainFileError(ctx context.Context, call failedCall) *finding {
	for _, observed := range i.observations {
		if observed.isFile && observed.id.Process == call.Process && observed.access == call.AccessNumber && observed.call == call.GetCall() {
			if findings := i.listFindings(ctx, observed.operations[0]); len(findings) > 0 {
				findings[0].alternatives = append(findings[0].alternatives, findings[len(findings)-1].alternatives...)
				return findings[0]
			}
			if call.errno == unix.ENOENT {
				return i.findRemovedDirectory(observed.operations[0])
			}
		}
	}
	return nil
}

// findRemovedDirectory matches a path that was not found because another actor had removed a directory above it, or had not yet created it.
func (g *conflictGraph) findRemovedDirectory(missing *operation) *finding {
	for directory := path.Dir(missing.target); len(directory) > 1; directory = path.Dir(directory) {
		parent := *missing
		parent.Key, parent.target = []byte(directory), directory
		before, after := g.listNeighbors(&parent)
		if removal := findLast(before, (*operation).isWrite); removal != nil && removal.Kind == protocol.KindDelete && !g.isSameActor(removal.request, missing.request) {
			found := newCycle(CheckThenAct, removal, "%s removed the directory %s before %s used %s.", g.getActorName(removal.request, missing.request), g.formatKey(removal),
				g.getActorName(missing.request, removal.request), g.formatKey(missing))
			return found.addNote(removal, "removes it").addNote(missing, "finds nothing")
		} else if creation := findFirst(after, (*operation).isWrite); removal == nil && creation != nil && creation.Kind != protocol.KindDelete && !g.isSameActor(creation.request, missing.request) {
			found := newFinding(EarlyRead, creation, "%s used %s before %s created its directory.", g.getActorName(missing.request, creation.request),
				g.formatKey(missing), g.getActorName(creation.request, missing.request))
			return found.addNote(missing, "finds nothing").addNote(creation, "creates it")
		}
	}
	return nil
}

// explainSignal returns the finding for a process that ended inside a call or by a signal, or nil.
func (i *investigation) explainSignal() (*finding, error) {
	origin := i.failure.getOrigin()
	process := &i.Processes[origin.id.Process]
	if i.failure.isChosen || !isSignaled(process) && process.WaitStatus != event.UnknownStatus {
		return nil, nil
	}
	name := i.GetProcessName(origin.id.Process)
	found := newKeylessFinding(Killed, "", "%s %s.", name, inspect.FormatEnd(process.WaitStatus))
	found.fault = &fault{id: origin.id, time: i.failure.Time}
	found.addEvidence(lastObservation)
	if len(origin.unfinished) > 0 {
		step := i.newAccessStep(origin.unfinished[0])
		step.Note, found.accessSteps = noteUnfinished, []*Step{step}
		found.setStatement("%s ended inside %s", name, step.Text)
	} else if process.WaitStatus == event.UnknownStatus {
		return nil, nil
	}
	// A process that crashes was not waiting for anything.
	found.fault.isIdleWait = len(origin.unfinished) > 0 || i.listInterruptedAttempts() != nil
	sender, err := i.findSignalSender(origin.id.Process)
	if sender != nil {
		found.addStatement("%s sent it a signal.", i.FormatAccess(sender.Process, sender.Number))
	}
	return found, err
}
