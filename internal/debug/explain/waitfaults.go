package explain

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// These functions select the waits of the failing script that may have ended it, and make faults of them.

var (
	// getCancellationPattern matches the reply to a request that its client gave up on.
	getCancellationPattern = compileLazily(`(?i)cancel(l?ing|l?ed)|interrupted|max_statement_time|execution time exceeded`)
	// getExpiryPattern matches the words by which a peer or a script says that a time limit has passed.
	getExpiryPattern = compileLazily(`(?i)expire|time[d ]?[ -]?out|deadline|too (late|old|slow|long)|rolled back|reverted|\blease|\bidle|overr[au]n|no longer|gone away|not owned|no (pending|such session)|\b(401|408|410|419|440)\b`)
)

func (i *investigation) saysTimeout() bool { return getTimeoutPattern().MatchString(i.failure.full) }

// hasExpiredBlock reports whether a thread gave up waiting between two of its requests.
func (i *investigation) hasExpiredBlock(first, second *request) bool {
	return slices.ContainsFunc(i.getTimeline(first.id.Process).Blocks, func(block *inspect.Block) bool {
		return !block.IsSatisfied && block.Thread == first.thread && block.End.After(first.sendTime) && !block.End.After(second.sendTime)
	})
}

// explainMissingReply returns the finding for a request whose reply did not come or was not complete, or nil.
func (i *investigation) explainMissingReply(ctx context.Context, subject *request, name string) *finding {
	isPartial := subject.replyAccess != 0 && (subject.isOpaque && !subject.isFailed() || !subject.isOpaque && subject.outcome == protocol.OutcomeUnknown)
	if subject.isFile || subject.isNotification || subject.replyAccess != 0 && !isPartial {
		return nil
	}
	waited := i.findReplyWait(subject, i.saysTimeout() || i.failure.isKilled)
	if socket := i.findSocket(subject); !isPartial && socket != nil && !socket.Disconnect.IsZero() && (waited == nil || !socket.Disconnect.After(waited.end.Add(timeTolerance))) {
		return i.explainDisconnect(subject, socket, name)
	}
	// A terminal echoes a command, and only the script knows whether the rest of its reply is complete.
	isEcho := bytes.Equal(bytes.TrimSpace(subject.received), bytes.TrimSpace(subject.sent))
	// Ciphertext does not show whether a reply was due, so only the script's own word makes it a timeout.
	isCiphertext := subject.isOpaque && !utf8.Valid(subject.sent) && (waited == nil || !waited.awaited.Description.IsDatagram())
	if waited == nil || isPartial && (waited.block.IsSatisfied && waited.block.Thread == subject.thread || !isEcho && i.isFollowedByWork(subject.id.Process, waited.end)) || isCiphertext && !i.saysTimeout() && !i.failure.isKilled {
		return nil
	}
	if waited.block.IsUnfinished && i.Processes[waited.process].WaitStatus == event.UnknownStatus && i.failure.Time.After(waited.end) {
		waited.end = i.failure.Time // the end of the process has no time
	}
	found := i.explainTimeout(ctx, waited, fmt.Sprintf("%s timed out: it %s.", name, i.describeWait(waited)))
	found.isNamed, found.isGuess = i.saysTimeout() || waited.block.IsUnfinished, isCiphertext
	if record := waited.block.Record; record != nil && record.IsError() {
		found.accessSteps = append(found.accessSteps, i.newNotedStep(record, record.GetErrorName()))
	}
	found.subject, found.alternatives = getMainOperation(subject), []alternative{{isSuccess: true, isExact: !subject.isOpaque && !getQueryPattern().MatchString(subject.summary)}}
	return found
}

// explainDisconnect returns the finding for a request whose peer closed the connection in place of a reply, or nil if none was due.
func (i *investigation) explainDisconnect(subject *request, socket *inspect.Handle, name string) *finding {
	if len(subject.operations) == 0 && !subject.isOpaque && !subject.isSessionSetup() || subject.isOpaque && !utf8.Valid(subject.sent) && !i.saysTimeout() {
		return nil
	}
	opening := fmt.Sprintf("%s closed the connection %s after %s sent %s, with no reply.", display.Escape(subject.channel), i.describeDuration(subject.sendTime, socket.Disconnect), name, subject.formatSent())
	found, hasBlocker := i.explainWait(i.newRequestWait(subject, socket.Disconnect), opening)
	if !hasBlocker {
		if found = i.findUnknownOutcome(getMainOperation(subject), opening); found == nil {
			found = &finding{kind: KindError, channel: subject.channel, description: opening, notes: map[*request]string{subject: "gets no reply"}}
		}
	}
	found.subject, found.alternatives = getMainOperation(subject), []alternative{{isSuccess: true, isExact: !subject.isOpaque && !getQueryPattern().MatchString(subject.summary)}}
	return found
}

// explainTimeout names the blockers of a wait for a request. Without a lock, it also says what became of a change.
func (i *investigation) explainTimeout(ctx context.Context, waited *wait, opening string) *finding {
	subject := getMainOperation(waited.request)
	found, hasBlocker := i.explainWait(waited, opening)
	if found.kind == LockWait || found.kind == Deadlock {
		return found
	}
	if race := i.findMessageRace(ctx, subject); race != nil && subject.Kind != protocol.KindPush && waited.request.waitsForMessage() {
		race.description = opening + " " + race.description
		return race.addNote(subject, "times out")
	}
	if change := i.findUnknownOutcome(subject, opening); change != nil && found.kind == Timeout {
		// The outcome is the heading only if the change took effect, or the script went on without knowing.
		isApplied := slices.Contains(slices.Collect(maps.Values(change.notes)), "has the change")
		if _, outcome, _ := strings.Cut(change.description, opening); change.kind == UnknownOutcome && !isApplied && !i.isFollowedByWork(waited.process, waited.end) {
			change.kind, change.description = Timeout, found.description+outcome
		} else {
			change.description += found.description[len(opening):]
		}
		change.accessSteps = found.accessSteps
		maps.Copy(found.notes, change.notes)
		change.notes, found = found.notes, change
	}
	if !hasBlocker && getLockErrorPattern().MatchString(waited.request.summary) {
		found.description += " No recorded request is known to have held that lock."
	}
	return found
}

// addBusyRequests adds to a finding who kept a request waiting until end.
func (g *conflictGraph) addBusyRequests(found *finding, waiter *request, end time.Time) {
	if delay, hasBlocker := g.explainWait(g.newRequestWait(waiter, end), ""); hasBlocker {
		found.addDelay(delay)
	}
}

// addDelay appends the finding for a wait that led to f.
func (f *finding) addDelay(delay *finding) {
	f.description, f.accessSteps = f.description+delay.description, append(f.accessSteps, delay.accessSteps...)
	maps.Copy(delay.notes, f.notes)
	f.notes = delay.notes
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
	if waited := i.findLastLoop(); waited != nil {
		// The replies of the other order are those of the dependency that the last attempt is part of.
		read := findLast(waited.request.operations, func(own *operation) bool { return !own.isBookkeeping() })
		dependencies := i.listFindings(ctx, cmp.Or(read, getMainOperation(waited.request)))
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
	opening := fmt.Sprintf(format, i.GetProcessName(waited.process), i.describeWait(waited))
	isLock := waited.hasBlock(inspect.BlockOnFileLock)
	if isLock && waited.getDuration() < timeTolerance {
		opening = fmt.Sprintf("%s did not get the lock of %s.", i.GetProcessName(waited.process), i.Formatter.FormatText(waited.block.Record.Description.Path))
	}
	found, hasBlocker := i.explainWait(waited, opening)
	// What another thread is told after the script has given up is no cause.
	known = slices.DeleteFunc(known, func(other *finding) bool {
		late := other.fault.request
		return late != nil && waited.block != nil && late.id.Process == waited.process && late.thread != waited.thread && late.replyTime.Sub(waited.end) > timeTolerance
	})
	found.fault = &fault{id: causal.AccessID{Process: waited.process}, time: waited.end, text: opening}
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
	} else if slices.ContainsFunc(known, isKnown) || isLock && waited.getDuration() < timeTolerance || waited.block == nil && !hasBlocker {
		return known
	}
	// A timed wait for an event, or in an event loop, is also a way to sleep.
	isVague := !hasBlocker && waited.request == nil && waited.awaited == nil && !isLock && getOpenedPath(waited.block) == ""
	isEnded := waited.block != nil && waited.block.IsUnfinished
	if isVague && (isEnded && waited.block.Record != nil || slices.ContainsFunc(i.findTrace(waited.process).errors, func(call failedCall) bool {
		return call.errno != 0 && call.Description.IsSocket() && call.GetTime().After(waited.start)
	})) {
		return known // the signal or the error says more
	}
	found.isNamed = i.saysTimeout() || isEnded && !isVague || isLock && getLockErrorPattern().MatchString(i.failure.full)
	isFollowed := i.isFollowedByWork(waited.process, waited.end) || slices.ContainsFunc(i.listInputs(1), func(read *operation) bool {
		return read.isFile && read.id.Process == i.failure.ID.Process && read.sendTime.After(waited.end)
	})
	found.fault.isWait = !isVague
	found.isLast, found.fault.isIdleWait = !isFollowed && (!isVague || found.isNamed || isEnded), isVague
	return append(known, found)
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
		for _, block := range slices.Backward(timeline.Blocks) {
			if block.Thread != thread || block.IsSatisfied || block.Record != nil && block.Record.AccessNumber > source.id.Number || block.Kind == inspect.BlockInSleep && !block.IsUnfinished {
				continue
			}
			waited := i.newBlockWait(processIndex, block, time.Time{})
			isTakenLater := block.Kind == inspect.BlockOnFileLock && slices.ContainsFunc(timeline.LockCalls, func(call *inspect.Record) bool {
				taken, _ := call.ParseFileLock()
				needed, _ := block.Record.ParseFileLock()
				return call.AccessNumber > block.Record.AccessNumber && taken == needed
			})
			if isTakenLater || i.isFollowedByWork(processIndex, block.End) && !i.saysTimeout() && block.Kind != inspect.BlockOnFileLock || block.Kind == inspect.BlockWithoutCall && !isSignaled(&i.Processes[processIndex]) && len(threads) == 1 {
				break
			}
			return waited
		}
	}
	return nil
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
		if (isSubscription || loop.attemptCount >= minAttemptCount || last.waitsForMessage()) && loop.getDuration() >= minDuration && !i.isFollowedByWork(last.id.Process, loop.end) {
			if blockers, _ := i.listBlockers(loop); len(blockers) > 0 && !(isSubscription && i.isFollowedByWork(last.id.Process, last.getEndTime()) && !i.isInChain(last.id.Process)) {
				return loop
			}
		}
	}
	return nil
}

// findLongestDelay returns the longest wait that the script completed between two times and that has a blocker, with its finding.
func (i *investigation) findLongestDelay(start, end time.Time) (*wait, *finding) {
	var waits []*wait
	for _, own := range i.byScript[i.GetScriptIndex(i.failure.ID.Process)] {
		if !own.isFile && !own.sendTime.Before(start) && own.replyAccess != 0 && !own.replyTime.After(end) && (own.isRefused() || own.replyTime.Sub(own.sendTime) > inspect.MaxLoopWork) {
			waits = append(waits, i.newRequestWait(own, own.replyTime))
		}
	}
	for _, source := range i.traces {
		for _, block := range i.getTimeline(source.id.Process).Blocks {
			if block.Kind == inspect.BlockOnFileLock && !block.Start.Before(start) && !block.End.After(end) {
				waits = append(waits, i.newBlockWait(source.id.Process, block, time.Time{}))
			}
		}
	}
	if len(waits) == 0 {
		return nil, nil
	}
	longest := slices.MaxFunc(waits, func(first, second *wait) int { return int(first.getDuration() - second.getDuration()) })
	if longest.getDuration() < max(end.Sub(start)/8, inspect.MaxLoopWork) {
		return nil, nil
	}
	delay, hasBlocker := i.explainWait(longest, fmt.Sprintf(" %s %s.", i.GetProcessName(longest.process), i.describeWait(longest)))
	if !hasBlocker {
		return nil, nil
	}
	return longest, delay
}

// addEarlierDelay finds a completed wait that used up a time limit: one between a refused request and the previous
// request to its peer, or one that took more of the script's time than the wait in which a deadline ended it.
func (i *investigation) addEarlierDelay(known []*finding) []*finding {
	scriptStart, _ := i.GetTimeSpan(i.GetScriptIndex(i.failure.ID.Process))
	for _, found := range known {
		refused := found.fault.request
		isImmediate := refused != nil && refused.replyAccess != 0 && refused.replyTime.Sub(refused.sendTime) < timeTolerance
		if refused == nil || found.kind != KindError && found.kind != UnknownOutcome && (found.kind != Timeout || !isImmediate) || refused.isFile {
			continue
		}
		earlier := slices.DeleteFunc(slices.Clone(i.observations), func(own *request) bool { return !own.sendTime.Before(refused.sendTime) || own.isSessionSetup() })
		index := slices.IndexFunc(earlier, func(own *request) bool { return own.channelID == refused.channelID })
		if index < 0 || !getExpiryPattern().MatchString(refused.summary+" "+i.failure.summary) && refused.replyAccess != 0 {
			continue
		}
		if waited, delay := i.findLongestDelay(earlier[index].getEndTime(), refused.sendTime); delay != nil && waited.getDuration() > refused.sendTime.Sub(earlier[index].getEndTime())/2 {
			found.description = trimSentenceEnd(found.description) + fmt.Sprintf(". That came %s after %s, and a wait had used up that time.", i.describeDuration(earlier[index].getEndTime(), refused.sendTime), earlier[index].formatSent())
			found.notes[earlier[index]] = "starts the time limit"
			found.addDelay(delay)
			found.kind, found.isUnattributed = delay.kind, true
		}
	}
	isDeadline := i.wasTerminated(i.failure.getOrigin().id.Process) || getExpiryPattern().MatchString(i.failure.summary)
	if !isDeadline || slices.ContainsFunc(known, func(found *finding) bool {
		return found.isLast && found.kind != Timeout && found.kind != UnknownOutcome
	}) {
		return known
	}
	waited, delay := i.findLongestDelay(scriptStart, i.failure.Time)
	if delay == nil || waited.getDuration() < i.failure.Time.Sub(waited.end) || slices.ContainsFunc(known, func(found *finding) bool { return found.notes[waited.request] != "" }) {
		return known
	}
	delay.description = fmt.Sprintf("%s ran out of time %s after the end of a longer wait.%s", i.GetProcessName(i.failure.ID.Process), i.describeDuration(waited.end, i.failure.Time), delay.description)
	delay.fault, delay.isLast, delay.isNamed, delay.isUnattributed = &fault{id: i.failure.ID, time: i.failure.Time, text: delay.description}, true, true, true
	return append(known, delay)
}

// wasTerminated reports whether a process ended by a signal that a timer or a supervisor sends.
func (e *Explainer) wasTerminated(processIndex int) bool {
	process := &e.Processes[processIndex]
	return isSignaled(process) && slices.Contains([]unix.Signal{unix.SIGTERM, unix.SIGKILL, unix.SIGALRM, unix.SIGINT}, unix.WaitStatus(process.WaitStatus).Signal())
}

func trimSentenceEnd(text string) string { return strings.TrimRight(text, ".") }

// addRefusedAttempts makes a refused connect a timeout if it ended a loop of them.
func (i *investigation) addRefusedAttempts(found *finding, last failedCall) {
	const minAttemptCount = 3
	start, count := last.GetTime(), 0
	for _, source := range i.traces {
		for _, call := range source.errors {
			if call.errno == last.errno && call.GetTarget() == last.GetTarget() && !call.GetTime().After(last.GetTime()) {
				if count++; call.GetTime().Before(start) {
					start = call.GetTime()
				}
			}
		}
	}
	if count < minAttemptCount || last.GetTime().Sub(start) < inspect.MaxLoopWork {
		return
	}
	found.description = fmt.Sprintf("%s gave up: it tried to connect to %s at least %d times in %s, and each attempt was refused. %s", i.GetProcessName(i.failure.ID.Process),
		display.Escape(last.GetTarget()), count, i.describeDuration(start, last.GetTime()), found.description)
	if found.kind == KindError {
		found.kind = Timeout
	}
}

// findDroppedConnection returns the fault of a last connection that its peer closed before either side had sent anything, or nil.
func (i *investigation) findDroppedConnection(processIndex int) *finding {
	sockets := i.listHandles([]int{processIndex}, func(handle *inspect.Handle) bool {
		return handle.Setup != nil && handle.Setup.GetCall() == unix.SYS_CONNECT
	})
	if len(sockets) == 0 {
		return nil
	}
	last := sockets[len(sockets)-1]
	if last.Disconnect.IsZero() || !last.FirstReceive.IsZero() || slices.ContainsFunc(i.observations, func(own *request) bool { return own.isSentOn(last) }) ||
		slices.ContainsFunc(i.findTrace(processIndex).errors, func(call failedCall) bool {
			return call.Description != nil && call.Description.ID == last.Description.ID
		}) {
		return nil
	}
	step := i.newNotedStep(last.Setup, "is closed by the peer")
	found := &finding{kind: KindError, channel: last.Peer.String(), notes: map[*request]string{}, accessSteps: []*Step{step},
		description: fmt.Sprintf("%s closed the connection of %s after %s, without sending anything.", display.Escape(last.Peer.String()), i.GetProcessName(processIndex), i.describeDuration(last.Start, last.Disconnect))}
	found.fault, found.isLast = &fault{id: step.ID, time: last.Disconnect, text: found.channel}, !i.isFollowedByWork(processIndex, last.Disconnect)
	i.addOccupants(found, processIndex, last.Description.ID, last.Disconnect)
	return found
}

// addOccupants names the connections that a peer served when it refused or dropped a new one.
func (i *investigation) addOccupants(found *finding, processIndex int, id descriptor.ID, instant time.Time) {
	for _, socket := range i.listHandles([]int{processIndex}, func(handle *inspect.Handle) bool { return handle.Description.ID == id && !handle.Peer.IsZero() }) {
		waited := &wait{process: processIndex, thread: socket.GetThread(), start: instant, end: instant, awaited: &inspect.Awaited{Handle: socket}}
		activity := i.newPeerActivity(waited)
		if occupants := append(activity.listDisruptions(), activity.listOpenConnections()...); len(occupants) > 0 {
			chain := &waitChain{conflictGraph: i.conflictGraph, found: found}
			found.description = trimSentenceEnd(found.description) + "."
			if occupants[0].strength == strengthOpen {
				chain.addCandidates(unprovenOpening, occupants, waited)
			} else {
				if found.isUnattributed = true; occupants[0].kind == LockWait {
					found.kind = LockWait
				}
				chain.addCandidates("At that time", slices.DeleteFunc(occupants, func(other *blocker) bool { return other.kind != occupants[0].kind }), waited)
			}
		}
	}
}

// addListener names the recorded process that listened on the address of a refused connect or bind: too late, no longer, or first.
func (i *investigation) addListener(found *finding, call failedCall) {
	var address descriptor.Address
	if call.Description != nil {
		address = call.Description.Remote
	}
	if address.IsZero() && call.Access != nil {
		address = descriptor.ParseAddress(call.Access.Entry.Buffers.Find(event.RolePeerAddress))
	}
	waited := &wait{process: call.Process, thread: call.thread, start: call.GetTime(), end: call.GetTime()}
	server := i.findListener(waited, address)
	if server == nil || call.errno == unix.EADDRINUSE && server.kind != Timeout {
		return
	}
	if found.kind = server.kind; server.kind == Timeout {
		if found.kind = KindError; call.errno == unix.EADDRINUSE {
			found.kind, server.text, server.steps[0].Note = WriteConflict, "had bound that address first", "binds it first"
		}
	}
	chain := &waitChain{conflictGraph: i.conflictGraph, found: found, waits: []*wait{waited}}
	found.description += "."
	chain.addSentence("%s %s", i.GetProcessName(server.process), server.text)
	chain.addBlocker(server)
	if next := i.findActiveWait(server.process, server.thread, waited); next != nil && server.kind == EarlyRead {
		chain.followActor(next, i.GetProcessName(next.process))
	} else {
		chain.addActorEnd(server, waited)
	}
}
