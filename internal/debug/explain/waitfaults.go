package explain

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// These functions select the waits of the failing script that may have ended it, and make faults of them.

var (
	// getExpiryPattern matches the words by which a script says that a time limit has passed.
	getExpiryPattern = compileLazily(`(?i)expire|time[d ]?[ -]?out|deadline|too (late|old|slow|long)|rolled back|reverted|\blease|\bidle|overr[au]n|no longer|gone away|not owned|no (pending|such session)|\b(401|408|410|419|440)\b`)
)

func (i *investigation) saysTimeout() bool { return getTimeoutPattern().MatchString(i.failure.full) }

// wasEndedDuring reports whether a process ended in a wait, or by a signal right after one of its attempts.
func (i *investigation) wasEndedDuring(waited *wait) bool {
	_, end := i.GetTimeSpan(waited.process)
	isKilled := i.failure.isKilled || isSignaled(&i.Processes[waited.process])
	return waited.block != nil && waited.block.IsUnfinished && (isKilled || !i.saysTimeout()) || isKilled && end.Sub(waited.end) < maxPollInterval
}

// hasExpiredBlock reports whether a thread gave up waiting between two of its requests.
func (i *investigation) hasExpiredBlock(first, second *request) bool {
	return slices.ContainsFunc(i.getTimeline(first.id.Process).Blocks, func(block *inspect.Block) bool {
		return !block.IsSatisfied && block.Thread == first.thread && block.End.After(first.sendTime) && !block.End.After(second.sendTime)
	})
}

// explainMissingReply returns the finding for a request whose reply did not come or was not complete, or nil.
func (i *investigation) explainMissingReply(ctx context.Context, subject *request, name string) *finding {
	isPartial := subject.replyAccess != 0 && (subject.isOpaque && !subject.isFailed() || !subject.isOpaque && subject.outcome == protocol.OutcomeUnknown)
	// A terminal echoes a command, and only the script knows whether the rest of its reply is complete.
	isEcho := bytes.Equal(bytes.TrimSpace(subject.received), bytes.TrimSpace(subject.sent))
	endsWithLine := subject.isOpaque && !isEcho && bytes.HasSuffix(subject.received, []byte("\n"))
	// A program such as nc ends each session by a timeout, and then exits with 0.
	isRoutine := i.Processes[subject.id.Process].WaitStatus == 0 && !i.isInChain(subject.id.Process) && subject.isOpaque && (!i.saysTimeout() || endsWithLine && i.isPartOfPoll(subject))
	if subject.isFile || subject.isNotification || subject.isSessionEnd() || subject.replyAccess != 0 && !isPartial || isRoutine && getSessionEndPattern().Match(subject.sent) {
		return nil
	}
	waited := i.findReplyWait(subject, i.saysTimeout() || i.failure.isKilled)
	if socket := i.findSocket(subject); !isPartial && socket != nil && !socket.Disconnect.IsZero() && (waited == nil || !socket.Disconnect.After(waited.end.Add(timeTolerance))) {
		return i.explainDisconnect(subject, socket, name)
	}
	// A binary message does not show whether a reply was due or is complete, so only the script's own word makes it a timeout.
	isBinary := subject.isBinary() && (waited == nil || isPartial || !waited.awaited.Description.IsDatagram())
	// A long send that succeeded can still have used up the script's own time limit.
	isMerelySlow := waited != nil && waited.isCompletedOutput() && (waited.block.End.Sub(waited.block.Start) < inspect.MaxLoopWork || !i.saysTimeout() && !i.failure.isKilled)
	if waited == nil || isMerelySlow || isPartial && (waited.block.IsSatisfied && waited.block.Thread == subject.thread || !isEcho && i.isFollowedByWork(subject.id.Process, waited.end)) || isBinary && !i.saysTimeout() && !i.failure.isKilled {
		return nil
	}
	if i.isIdleThread(waited) {
		return nil
	}
	// An event loop also watches the connections that have had their replies.
	if isPartial && len(waited.block.Awaited) > 1 {
		if pending := i.newBlockWait(waited.process, waited.block, time.Time{}); pending.request != nil && !pending.isIdle {
			return nil
		}
	}
	if waited.block.IsUnfinished && i.Processes[waited.process].WaitStatus == event.UnknownStatus && i.failure.Time.After(waited.end) {
		waited.end = i.failure.Time // the end of the process has no time
	}
	// A script that reads until its peer falls silent, or polls at an interval, ends every complete reply with an expired wait.
	if isPartial && subject.isOpaque && !isEcho && !i.hasGivenUp(waited) {
		i.unclearWait = cmp.Or(i.unclearWait, waited)
		return nil
	}
	found := i.explainTimeout(ctx, waited, newStatement("%s timed out: it %s.", name, i.describeWait(waited)))
	found.setEvidence(quotedInMessage, i.saysTimeout() || waited.block.IsUnfinished)
	found.setEvidence(endedInWait, i.wasEndedDuring(waited))
	if isBinary {
		found.addAssumption(Consistent, "The traffic was not decoded, so it is not known whether a reply to that message was due.")
	}
	// A wait that another descriptor ended, as when the parent closes stdin, is not the program's own timeout.
	// It is also how a pipeline ends, and the script misses no reply whose output it discards.
	isInPipeline := slices.ContainsFunc(waited.block.Awaited, func(awaited inspect.Awaited) bool { return awaited.Description.IsPair })
	found.setEvidence(probablyHandled, isRoutine && found.kind == Timeout && (!waited.block.IsSatisfied && !waited.awaited.FirstReceive.IsZero() ||
		(!waited.block.IsSatisfied || isInPipeline) && i.hasNoResult(subject)))
	if endsWithLine && (!found.hasEvidence(quotedInMessage) && !i.failure.isKilled || i.startsChildAfter(subject.id.Process)) {
		found.addAssumption(Consistent, "That reply may have been complete, if the script reads until the peer falls silent.")
	}
	if record := waited.block.Record; record != nil && record.IsError() {
		found.accessSteps = append(found.accessSteps, i.newNotedStep(record, record.GetErrorName()))
	}
	found.subject, found.alternatives = getMainOperation(subject), []alternative{{isSuccess: true, isExact: !subject.isOpaque && !subject.isQuery()}}
	return found
}

// explainDisconnect returns the finding for a request whose peer closed the connection in place of a reply, or nil if none was due.
func (i *investigation) explainDisconnect(subject *request, socket *inspect.Handle, name string) *finding {
	if len(subject.operations) == 0 && !subject.isOpaque && !subject.isSessionSetup() || subject.isBinary() && !i.saysTimeout() {
		return nil
	}
	opening := newStatement("%s closed the connection %s after %s sent %s, with no reply.", display.Escape(subject.channel), i.describeDuration(subject.sendTime, socket.Disconnect), name, subject.text.Sent)
	found, hasBlocker := i.explainWait(i.newRequestWait(subject, socket.Disconnect), opening)
	if !hasBlocker {
		if found = i.findUnknownOutcome(getMainOperation(subject), opening); found == nil {
			found = &finding{kind: KindError, channel: subject.channel, statements: []statement{opening}, notes: map[*request]string{subject: "gets no reply"}}
		}
		if socket.Disconnect.Sub(subject.sendTime) < timeTolerance {
			i.addIdleTime(found, socket, subject.sendTime)
		}
	}
	found.subject, found.alternatives = getMainOperation(subject), []alternative{{isSuccess: true, isExact: !subject.isOpaque && !subject.isQuery()}}
	return found
}

// explainTimeout names the blockers of a wait for a request. Without a lock, it also says what became of a change.
func (i *investigation) explainTimeout(ctx context.Context, waited *wait, opening statement) *finding {
	subject := getMainOperation(waited.request)
	found, hasBlocker := i.explainWait(waited, opening)
	if found.kind == LockWait || found.kind == Deadlock {
		return found
	}
	if race := i.findMessageRace(ctx, subject); race != nil && subject.Kind != protocol.KindPush && waited.request.waitsForMessage() {
		race.statements = append([]statement{opening}, race.statements...)
		return race.addNote(subject, "times out")
	}
	if change := i.findUnknownOutcome(subject); change != nil && found.kind == Timeout {
		// The outcome is the heading only if the change took effect, or the script went on without knowing.
		isApplied := slices.Contains(slices.Collect(maps.Values(change.notes)), noteHasChange)
		if change.kind == UnknownOutcome && !isApplied && !i.isFollowedByWork(waited.process, waited.end) {
			change.kind, change.statements = Timeout, slices.Concat(found.statements, change.statements[1:])
		} else {
			change.statements = slices.Concat(change.statements[:1], found.statements[:1], change.statements[1:], found.statements[1:])
		}
		change.accessSteps, change.unblockedWait = found.accessSteps, found.unblockedWait
		change.copyAssumptions(found)
		change.contextSteps = found.contextSteps
		maps.Copy(found.notes, change.notes)
		change.notes, found = found.notes, change
	}
	if !hasBlocker && waited.request.isRefusedForLock() {
		found.addStatement("No holder of that lock was found.")
	}
	return found
}

// addBusyRequests adds to a finding who kept a request waiting until end.
func (g *conflictGraph) addBusyRequests(found *finding, waiter *request, end time.Time) {
	if delay, hasBlocker := g.explainWait(g.newRequestWait(waiter, end)); hasBlocker {
		found.addDelay(delay)
	}
}

// addDelay appends the finding for a wait that led to f.
func (f *finding) addDelay(delay *finding) {
	f.statements, f.accessSteps = slices.Concat(f.statements, delay.statements), append(f.accessSteps, delay.accessSteps...)
	maps.Copy(delay.notes, f.notes)
	f.contextSteps = append(f.contextSteps, delay.contextSteps...)
	f.notes = delay.notes
	f.copyAssumptions(delay)
}

// addWaitFaults adds, to the faults of requests, the last unsatisfied wait of each process that failed and the loop with which the script gave up.
func (i *investigation) addWaitFaults(ctx context.Context, known []*finding) []*finding {
	for _, source := range slices.Backward(i.traces) {
		if !i.isInChain(source.id.Process) && i.Processes[source.id.Process].WaitStatus <= 0 {
			continue
		}
		// A message that came before its subscription has a finding of its own.
		if waited := i.findLastWait(source); waited != nil && (waited.request == nil || findSubscription(waited.request) == nil || i.findMessageRace(ctx, findSubscription(waited.request)) == nil) {
			known = i.addWaitFault(known, waited)
		}
		if found := i.findDroppedConnection(source.id.Process); found != nil {
			known = append(known, found)
		}
	}
	// The attempts at a lock also repeat the requests around them.
	isLockKnown := slices.ContainsFunc(known, func(found *finding) bool {
		return found.hasEvidence(lastObservation) && (found.kind == LockWait || found.kind == Deadlock)
	})
	if waited := i.findLastLoop(); waited != nil && !isLockKnown {
		// The replies of the other order are those of the dependency that the last attempt is part of.
		var read *operation
		var dependencies []*finding
		for _, own := range slices.Backward(waited.request.operations) {
			if len(dependencies) == 0 && !own.isBookkeeping() {
				read, dependencies = own, i.listFindings(ctx, own)
			}
		}
		if !slices.ContainsFunc(dependencies, func(found *finding) bool {
			return !slices.Contains([]Kind{EarlyRead, ObservedWrite, IntermediateRead, LockWait}, found.kind)
		}) {
			count := len(known)
			if known = i.addWaitFault(known, waited); len(known) > count && len(dependencies) > 0 {
				known[count].subject = read
				for _, dependency := range slices.Backward(dependencies) {
					known[count].alternatives = append(known[count].alternatives, dependency.alternatives...)
				}
			}
		}
	}
	return i.addEarlierDelay(known)
}

// addWaitFault leaves out a wait whose chain ends at a request or a call that has its own fault, unless it finds more.
func (i *investigation) addWaitFault(known []*finding, waited *wait) []*finding {
	format := "%s timed out: it %s."
	if waited.attemptCount > 1 {
		format = "%s gave up: it %s."
	}
	opening := newStatement(format, i.GetProcessName(waited.process), i.describeWait(waited))
	isLock := waited.hasBlock(inspect.BlockOnFileLock)
	if isLock && waited.getDuration() < timeTolerance {
		opening = newStatement("%s did not get the lock of %s.", i.GetProcessName(waited.process), i.Formatter.FormatText(waited.block.Record.Description.Path))
	}
	found, hasBlocker := i.explainWait(waited, opening)
	// What another thread or a child is told after the script has given up is no cause.
	known = slices.DeleteFunc(known, func(other *finding) bool {
		late := other.fault.request
		return late != nil && waited.block != nil && i.isInSubtree(late.id.Process, waited.process) && (late.id.Process != waited.process || late.thread != waited.thread) && late.sendTime.Before(waited.end) && late.replyTime.Sub(waited.end) > timeTolerance
	})
	found.fault = &fault{id: causal.AccessID{Process: waited.process}, time: waited.end, text: fmt.Sprint("wait ", waited.process, waited.start.UnixNano())}
	if waited.block != nil && waited.block.Record != nil {
		found.fault.id.Number = waited.block.Record.AccessNumber
	} else if waited.request != nil {
		found.fault.id = waited.request.getAccessID()
	}
	isKnown := func(other *finding) bool {
		return found.notes[other.fault.request] != "" || waited.request != nil && other.notes[waited.request] != "" || slices.ContainsFunc(found.accessSteps, func(step *Step) bool { return step.ID == other.fault.id })
	}
	if isLock && hasBlocker {
		known = slices.DeleteFunc(known, func(other *finding) bool {
			return other.fault.request != nil && other.fault.request.isFile && other.fault.request.operations[0].isOnLock()
		})
	} else if slices.ContainsFunc(known, isKnown) || isLock && waited.getDuration() < timeTolerance || waited.block == nil && !hasBlocker && !waited.request.hasUsedOwnTimeout() {
		return known
	}
	// A timed wait for an event, or in an event loop, is also a way to sleep.
	isVague := !hasBlocker && waited.request == nil && waited.awaited == nil && !isLock && getOpenedPath(waited.block) == ""
	isEnded := waited.block != nil && waited.block.IsUnfinished
	if isEnded && !hasBlocker && waited.request == nil && i.Processes[waited.process].WaitStatus > 0 && !isSignaled(&i.Processes[waited.process]) {
		return known // an idle thread of a process that exited by itself
	}
	if waited.hasBlock(inspect.BlockOnChild) && i.isPauseOfPoll(waited) {
		return known
	}
	isPause := slices.ContainsFunc(known, func(other *finding) bool {
		return other.hasEvidence(lastObservation) && waited.start.Sub(other.fault.time).Abs() < inspect.MaxLoopWork
	})
	if isVague && (isPause || isEnded && waited.block.Record != nil || slices.ContainsFunc(i.findTrace(waited.process).errors, func(call failedCall) bool {
		return call.errno != 0 && call.Description.IsSocket() && call.GetTime().After(waited.start)
	})) {
		return known // the attempt before the pause, the signal or the error says more
	}
	// Unless a reply was due, only the script's message or its end tells a timeout from a polling interval.
	isOnIdleThreads := waited.hasBlock(inspect.BlockOnThread) && found.hasEvidence(unnamedByPeer)
	isAnswered := waited.isIdle && findSubscription(waited.request) == nil && !hasBlocker &&
		(waited.request.isOpaque || waited.request.outcome != protocol.OutcomeUnknown && !waited.request.isHTTP())
	if (isVague || isOnIdleThreads || isAnswered) && !i.hasGivenUp(waited) {
		i.unclearWait = cmp.Or(i.unclearWait, waited)
		return known
	}
	found.setEvidence(quotedInMessage, i.saysTimeout() || isEnded && !isVague || isLock && getLockErrorPattern().MatchString(i.failure.full))
	isFollowed := i.isWaitFollowedByWork(waited) || slices.ContainsFunc(i.listInputs(1), func(read *operation) bool {
		return read.isFile && read.id.Process == i.failure.ID.Process && read.sendTime.After(waited.end)
	})
	found.fault.isWait = !isVague
	found.setEvidence(endedInWait, i.wasEndedDuring(waited))
	found.fault.isIdleWait = isVague
	found.setEvidence(lastObservation, !isFollowed && (!isVague || found.hasEvidence(quotedInMessage) || isEnded))
	return append(known, found)
}

// isPartOfPoll reports whether the last input of the script ended a loop of requests like subject.
func (i *investigation) isPartOfPoll(subject *request) bool {
	return slices.ContainsFunc(i.listInputs(1), func(poll *operation) bool {
		return poll.isSameAttempt(subject) && i.describeAttempts(poll.request) != ""
	})
}

// isPauseOfPoll reports whether a wait was for a child that slept after an attempt of a poll.
func (i *investigation) isPauseOfPoll(waited *wait) bool {
	attempts, middle := i.listPollAttemptsUntil(waited.end), waited.getMiddle()
	if attempts == nil {
		return false
	}
	child := i.findSourceProcess(waited, middle)
	inner := i.findActiveWait(child, 0, waited)
	return inner != nil && inner.hasBlock(inspect.BlockInSleep)
}

// isWaitFollowedByWork ignores the replies that other threads and children were still waiting for when a wait ended.
func (i *investigation) isWaitFollowedByWork(waited *wait) bool {
	// A parent reads the rest of a child's output after it has killed the child, so a pipe or a terminal shows nothing.
	if awaited := waited.awaited; awaited != nil && (waited.request == nil || waited.isIdle) && !awaited.IsOutput && !awaited.Description.IsPair && !awaited.Description.IsTerminalMaster && !i.saysTimeout() &&
		i.hasReceivedAfter(awaited.Handle, waited.end) {
		return true
	}
	settled := waited.end
	for _, other := range i.observations {
		if (other.id.Process != waited.process || other.thread != waited.thread) && other.sendTime.Before(waited.end) && other.replyTime.After(settled) {
			settled = other.replyTime
		}
	}
	return i.isFollowedByWork(waited.process, settled)
}

// hasReceivedAfter reports whether a process got data on a handle after instant, or accepted a connection from it.
func (i *investigation) hasReceivedAfter(handle *inspect.Handle, instant time.Time) bool {
	return i.findTrace(handle.Process).receiveTimes[handle.Description.ID].After(instant) || len(i.listHandles([]int{handle.Process}, func(accepted *inspect.Handle) bool {
		return accepted.Description.IsAccepted && accepted.Start.After(instant) && i.isListeningOn(handle, handle.Process, accepted.Description.Local)
	})) > 0
}

// findLastWait returns the last wait of a process that did not get what it was for, or nil if the script went on after it.
func (i *investigation) findLastWait(source *trace) *wait {
	processIndex := source.id.Process
	timeline := i.getTimeline(processIndex)
	// The main thread comes first, since others also wait when they are idle. A watchdog thread makes the last call.
	threads := []uint32{0}
	if source.last != nil {
		threads = append(threads, source.last.Access.Entry.Thread)
	}
	for _, thread := range slices.Compact(threads) {
		var attempt *wait
		for _, block := range slices.Backward(timeline.Blocks) {
			if block.Thread != thread || block.IsSatisfied || block.Record != nil && block.Record.AccessNumber > source.id.Number || block.Kind == inspect.BlockInSleep && !block.IsUnfinished {
				continue
			}
			waited := i.newBlockWait(processIndex, block, time.Time{})
			if block.Kind == inspect.BlockOnFileLock && i.isLockTakenLater(waited) || i.isWaitFollowedByWork(waited) && !i.saysTimeout() && block.Kind != inspect.BlockOnFileLock || block.Kind == inspect.BlockWithoutCall && !isSignaled(&i.Processes[processIndex]) && len(threads) == 1 {
				break
			}
			// A single attempt at a lock may be clean-up after the wait that failed, as when SQLite closes a database.
			if attempt == nil && block.Kind == inspect.BlockOnFileLock && waited.getDuration() < timeTolerance {
				attempt = waited
			} else if attempt == nil || block.Kind == inspect.BlockOnFileLock && waited.getDuration() >= timeTolerance && attempt.start.Sub(waited.end) < maxPollInterval {
				return waited
			}
		}
		if attempt != nil {
			return attempt
		}
	}
	return nil
}

// isLockTakenLater reports whether the actor that did not get a file lock took it afterwards.
func (i *investigation) isLockTakenLater(waited *wait) bool {
	needed, _ := waited.block.Record.ParseFileLock()
	return slices.ContainsFunc(i.traces, func(source *trace) bool {
		return slices.ContainsFunc(i.getTimeline(source.id.Process).LockCalls, func(call *inspect.Record) bool {
			if taken, _ := call.ParseFileLock(); taken != needed || call.Process == waited.process {
				return taken == needed && call.AccessNumber > waited.block.Record.AccessNumber
			}
			return call.GetTime().After(waited.end) && i.areSequential(waited.process, waited.end, call.Process, call.GetTime())
		})
	})
}

// isFilePolling reports whether equal calls on a file were a wait. A program also repeats them while it works on the
// file, and a tool with workers creates and removes its own files at any time.
func (i *investigation) isFilePolling(loop *wait, held *blocker) bool {
	const minPause = 10 * time.Millisecond
	last := loop.request
	isUsed := slices.ContainsFunc(i.observations, func(other *request) bool {
		return other.isFile && other.sendTime.After(loop.start) && other.summary != last.summary && other.operations[0].target == last.operations[0].target && !other.isStatusCall()
	})
	isContent := last.operations[0].Value.State == protocol.StateKnown
	return (isContent || last.isRefused() || !isUsed && last.isStatusCall()) && loop.getDuration() > time.Duration(loop.attemptCount)*minPause &&
		(!i.isOwn(held.process) || getTimeoutPattern().MatchString(i.failure.summary))
}

// hasUsedOwnTimeout reports whether a decoded request that waits in its peer, such as a blocking pop, ended without a value.
func (r *request) hasUsedOwnTimeout() bool {
	return r.isBlocking && !r.isSQL() && !r.hasMutation() && r.replyTime.Sub(r.sendTime) > inspect.MaxLoopWork && r.hasEmptyResult()
}

// findLastLoop returns the last loop of equal requests or the last subscription without a delivery, if it has a blocker. Otherwise it returns nil.
func (i *investigation) findLastLoop() *wait {
	const minAttemptCount, minDuration, maxDistance = 3, 200 * time.Millisecond, 64
	for index, last := range i.observations[:min(len(i.observations), maxDistance)] {
		isSubscription := findSubscription(last) != nil
		if !i.isOwn(last.id.Process) || last.replyAccess == 0 || last.isNotification || last.hasMutation() && !last.isRefused() && !isSubscription {
			continue
		}
		loop := i.newRequestWait(last, last.getEndTime())
		if isSubscription {
			_, loop.end = i.GetTimeSpan(last.id.Process)
			if slices.ContainsFunc(i.observations[:index], func(later *request) bool {
				return later.isNotification && later.channelID == last.channelID && len(later.operations) > 0
			}) {
				continue
			}
		}
		if loop.attemptCount == 1 && last.hasUsedOwnTimeout() && !i.isFollowedByWork(last.id.Process, loop.end) {
			return loop
		}
		if (isSubscription || loop.attemptCount >= minAttemptCount || last.waitsForMessage()) && loop.getDuration() >= minDuration && !i.isFollowedByWork(last.id.Process, loop.end) {
			if blockers, _ := i.listBlockers(loop); len(blockers) > 0 && (!last.isFile || i.isFilePolling(loop, blockers[0])) && (!isSubscription || i.isInChain(last.id.Process) || !i.isFollowedByWork(last.id.Process, last.getEndTime())) {
				return loop
			}
		}
	}
	return nil
}

// isIdleThread reports whether a wait for a reply may be that of a library's I/O thread, which watches its sockets for as long as
// the process runs. Such a wait is a timeout only if a reply was due and the script gave up on it.
func (i *investigation) isIdleThread(waited *wait) bool {
	sent := waited.request
	if waited.block.Thread == 0 || sent.thread == 0 && i.findReplyWait(sent, false) != nil {
		return false
	}
	if sent.isOpaque && (sent.replyAccess != 0 || sent.isBinary()) {
		// Of the requests that such a thread has sent, the timeout that the script reports is about the last.
		isLater := func(other *request) bool {
			return !other.isFile && other.sendTime.After(sent.sendTime) && other.connection != sent.connection
		}
		return !i.reportsTimeout() || waited.block.IsUnfinished && slices.ContainsFunc(i.listProcessRequests(waited.process, waited.end), isLater)
	}
	if !waited.block.IsUnfinished || i.failure.isKilled || i.reportsTimeout() {
		return false
	}
	return !slices.ContainsFunc(i.getTimeline(waited.process).Blocks, func(block *inspect.Block) bool {
		return block.Thread == 0 && !block.IsSatisfied && !block.IsUnfinished && block.End.After(sent.sendTime)
	})
}

// hasGivenUp reports whether the script's message, a signal or the end of its process shows that a wait took too long.
func (i *investigation) hasGivenUp(waited *wait) bool {
	sender, _ := i.findSignalSender(waited.process) // the commands report an unreadable index when they read its edges
	return i.saysTimeout() || i.wasEndedDuring(waited) || sender != nil
}
