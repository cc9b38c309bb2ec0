package detect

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
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// These functions select the waits of the failing script that may have ended it, and make faults of them.

var (
	// getExpiryPattern matches the words by which a script says that a time limit has passed.
	getExpiryPattern = graph.CompileLazily(`(?i)expire|time[d ]?[ -]?out|deadline|too (late|old|slow|long)|rolled back|reverted|\blease|\bidle|overr[au]n|no longer|gone away|not owned|no (pending|such session)|\b(401|408|410|419|440)\b`)
)

// wasEndedDuring reports whether a process ended in a wait, or by a signal right after one of its attempts.
func (d *FailureDetector) wasEndedDuring(waited *graph.Wait) bool {
	_, end := d.GetTimeSpan(waited.Process)
	isKilled := d.Failure.IsKilled || graph.IsSignaled(&d.Processes[waited.Process])
	return waited.Block != nil && waited.Block.IsUnfinished && (isKilled || !d.SaysTimeout()) || isKilled && end.Sub(waited.End) < graph.MaxPollInterval
}

// hasExpiredBlock reports whether a thread gave up waiting between two of its requests.
func (d *FailureDetector) hasExpiredBlock(first, second *graph.Request) bool {
	return slices.ContainsFunc(d.GetTimeline(first.ID.Process).Blocks, func(block *inspect.Block) bool {
		return !block.IsSatisfied && block.Thread == first.Thread && block.End.After(first.SendTime) && !block.End.After(second.SendTime)
	})
}

// explainMissingReply returns the finding for a request whose reply did not come or was not complete, or nil.
func (d *FailureDetector) explainMissingReply(ctx context.Context, subject *graph.Request, name string) *finding.Finding {
	isPartial := subject.ReplyAccess != 0 && (subject.IsOpaque && !subject.IsFailed() || !subject.IsOpaque && subject.Outcome == protocol.OutcomeUnknown)
	// A terminal echoes a command, and only the script knows whether the rest of its reply is complete.
	isEcho := bytes.Equal(bytes.TrimSpace(subject.Received), bytes.TrimSpace(subject.Sent))
	endsWithLine := subject.IsOpaque && !isEcho && bytes.HasSuffix(subject.Received, []byte("\n"))
	// A program such as nc ends each session by a timeout, and then exits with 0.
	isRoutine := d.Processes[subject.ID.Process].WaitStatus == 0 && !d.IsInChain(subject.ID.Process) && subject.IsOpaque && (!d.SaysTimeout() || endsWithLine && d.isPartOfPoll(subject))
	if subject.IsFile || subject.IsNotification || subject.IsSessionEnd() || subject.ReplyAccess != 0 && !isPartial || isRoutine && graph.GetSessionEndPattern().Match(subject.Sent) {
		return nil
	}
	waited := d.FindReplyWait(subject, d.SaysTimeout() || d.Failure.IsKilled)
	if socket := d.FindSocket(subject); !isPartial && socket != nil && !socket.Disconnect.IsZero() && (waited == nil || !socket.Disconnect.After(waited.End.Add(graph.TimeTolerance))) {
		return d.explainDisconnect(subject, socket, name)
	}
	// A binary message does not show whether a reply was due or is complete, so only the script's own word makes it a timeout.
	isBinary := subject.IsBinary() && (waited == nil || isPartial || !waited.Awaited.Description.IsDatagram())
	// A long send that succeeded can still have used up the script's own time limit.
	isMerelySlow := waited != nil && waited.IsCompletedOutput() && (waited.Block.End.Sub(waited.Block.Start) < inspect.MaxLoopWork || !d.SaysTimeout() && !d.Failure.IsKilled)
	if waited == nil || isMerelySlow || isPartial && (waited.Block.IsSatisfied && waited.Block.Thread == subject.Thread || !isEcho && d.IsFollowedByWork(subject.ID.Process, waited.End)) || isBinary && !d.SaysTimeout() && !d.Failure.IsKilled {
		return nil
	}
	if d.isIdleThread(waited) {
		if !isPartial && !subject.IsBinary() {
			d.UnclearWait = cmp.Or(d.UnclearWait, waited)
		}
		return nil
	}
	// An event loop also watches the connections that have had their replies.
	if isPartial && len(waited.Block.Awaited) > 1 {
		if pending := d.NewBlockWait(waited.Process, waited.Block, time.Time{}); pending.Request != nil && !pending.IsIdle {
			return nil
		}
	}
	if waited.Block.IsUnfinished && d.Processes[waited.Process].WaitStatus == event.UnknownStatus && d.Failure.Time.After(waited.End) {
		waited.End = d.Failure.Time // the end of the process has no time
	}
	// A script that reads until its peer falls silent, or polls at an interval, ends every complete reply with an expired wait.
	if isPartial && subject.IsOpaque && !isEcho && !d.hasGivenUp(waited) {
		d.UnclearWait = cmp.Or(d.UnclearWait, waited)
		return nil
	}
	found := d.explainTimeout(ctx, waited, finding.NewStatement("%s timed out: it %s.", name, d.DescribeWait(waited)))
	found.SetEvidence(finding.QuotedInMessage, d.SaysTimeout() || waited.Block.IsUnfinished)
	found.SetEvidence(finding.EndedInWait, d.wasEndedDuring(waited))
	if isBinary {
		found.AddAssumption(finding.Consistent, "The traffic was not decoded, so it is not known whether a reply to that message was due.")
	}
	// A wait that another descriptor ended, as when the parent closes stdin, is not the program's own timeout.
	// It is also how a pipeline ends, and the script misses no reply whose output it discards.
	isInPipeline := slices.ContainsFunc(waited.Block.Awaited, func(awaited inspect.Awaited) bool { return awaited.Description.IsPair })
	found.SetEvidence(finding.ProbablyHandled, isRoutine && found.Kind == finding.Timeout && (!waited.Block.IsSatisfied && !waited.Awaited.FirstReceive.IsZero() ||
		(!waited.Block.IsSatisfied || isInPipeline) && d.hasNoResult(subject)))
	if endsWithLine && (!found.HasEvidence(finding.QuotedInMessage) && !d.Failure.IsKilled || d.startsChildAfter(subject.ID.Process)) {
		found.AddAssumption(finding.Consistent, "That reply may have been complete, if the script reads until the peer falls silent.")
	}
	if record := waited.Block.Record; record != nil && record.IsError() {
		found.AccessSteps = append(found.AccessSteps, d.NewNotedStep(record, record.GetErrorName()))
	}
	found.Subject, found.Alternatives = graph.GetMainOperation(subject), []finding.Alternative{{IsSuccess: true, IsExact: !subject.IsOpaque && !subject.IsQuery()}}
	return found
}

// explainDisconnect returns the finding for a request whose peer closed the connection in place of a reply, or nil if none was due.
func (d *FailureDetector) explainDisconnect(subject *graph.Request, socket *inspect.Handle, name string) *finding.Finding {
	if len(subject.Operations) == 0 && !subject.IsOpaque && !subject.IsSessionSetup() || subject.IsBinary() && !d.SaysTimeout() {
		return nil
	}
	opening := finding.NewStatement("%s closed the connection %s after %s sent %s, with no reply.", display.Escape(subject.Channel), d.DescribeDuration(subject.SendTime, socket.Disconnect), name, subject.Text.Sent)
	found, hasBlocker := d.explainWait(d.NewRequestWait(subject, socket.Disconnect), opening)
	if !hasBlocker {
		if found = d.findUnknownOutcome(graph.GetMainOperation(subject), opening); found == nil {
			found = &finding.Finding{Kind: finding.KindError, Channel: subject.Channel, Statements: []finding.Statement{opening}, Notes: map[*graph.Request]string{subject: "gets no reply"}}
		}
		if socket.Disconnect.Sub(subject.SendTime) < graph.TimeTolerance {
			d.addIdleTime(found, socket, subject.SendTime)
		}
	}
	found.Subject, found.Alternatives = graph.GetMainOperation(subject), []finding.Alternative{{IsSuccess: true, IsExact: !subject.IsOpaque && !subject.IsQuery()}}
	return found
}

// explainTimeout names the blockers of a wait for a request. Without a lock, it also says what became of a change.
func (d *FailureDetector) explainTimeout(ctx context.Context, waited *graph.Wait, opening finding.Statement) *finding.Finding {
	subject := graph.GetMainOperation(waited.Request)
	found, hasBlocker := d.explainWait(waited, opening)
	if found.Kind == finding.LockWait || found.Kind == finding.Deadlock {
		return found
	}
	if race := d.findMessageRace(ctx, subject); race != nil && subject.Kind != protocol.KindPush && waited.Request.WaitsForMessage() {
		race.Statements = append([]finding.Statement{opening}, race.Statements...)
		return race.AddNote(subject, "times out")
	}
	if change := d.findUnknownOutcome(subject); change != nil && found.Kind == finding.Timeout {
		// The outcome is the heading only if the change took effect, or the script went on without knowing.
		isApplied := slices.Contains(slices.Collect(maps.Values(change.Notes)), finding.NoteHasChange)
		if change.Kind == finding.UnknownOutcome && !isApplied && !d.IsFollowedByWork(waited.Process, waited.End) {
			change.Kind, change.Statements = finding.Timeout, slices.Concat(found.Statements, change.Statements[1:])
		} else {
			change.Statements = slices.Concat(change.Statements[:1], found.Statements[:1], change.Statements[1:], found.Statements[1:])
		}
		change.AccessSteps, change.UnblockedWait = found.AccessSteps, found.UnblockedWait
		change.CopyAssumptions(found)
		change.ContextSteps = found.ContextSteps
		maps.Copy(found.Notes, change.Notes)
		change.Notes, found = found.Notes, change
	}
	if !hasBlocker && waited.Request.IsRefusedForLock() {
		found.AddStatement("No holder of that lock was found.")
	}
	return found
}

// addBusyRequests adds to a finding who kept a request waiting until end.
func (d *Detector) addBusyRequests(found *finding.Finding, waiter *graph.Request, end time.Time) {
	if delay, hasBlocker := d.explainWait(d.NewRequestWait(waiter, end)); hasBlocker {
		found.AddDelay(delay)
	}
}

// addWaitFaults adds, to the faults of requests, the last unsatisfied wait of each process that failed and the loop with which the script gave up.
func (d *FailureDetector) addWaitFaults(ctx context.Context, known []*finding.Finding) []*finding.Finding {
	for _, source := range slices.Backward(d.Traces) {
		if !d.IsInChain(source.ID.Process) && d.Processes[source.ID.Process].WaitStatus <= 0 {
			continue
		}
		// A message that came before its subscription has a finding of its own.
		if waited := d.findLastWait(source); waited != nil && (waited.Request == nil || graph.FindSubscription(waited.Request) == nil || d.findMessageRace(ctx, graph.FindSubscription(waited.Request)) == nil) {
			known = d.addWaitFault(known, waited)
		}
		if found := d.findDroppedConnection(source.ID.Process); found != nil {
			known = append(known, found)
		}
	}
	// The attempts at a lock also repeat the requests around them.
	isLockKnown := slices.ContainsFunc(known, func(found *finding.Finding) bool {
		return found.HasEvidence(finding.LastObservation) && (found.Kind == finding.LockWait || found.Kind == finding.Deadlock)
	})
	if waited := d.findLastLoop(); waited != nil && !isLockKnown {
		// The replies of the other order are those of the dependency that the last attempt is part of.
		var read *graph.Operation
		var dependencies []*finding.Finding
		for _, own := range slices.Backward(waited.Request.Operations) {
			if len(dependencies) == 0 && !own.IsBookkeeping() {
				read, dependencies = own, d.listFindings(ctx, own)
			}
		}
		if !slices.ContainsFunc(dependencies, func(found *finding.Finding) bool {
			return !slices.Contains([]finding.Kind{finding.EarlyRead, finding.ObservedWrite, finding.IntermediateRead, finding.LockWait}, found.Kind)
		}) {
			count := len(known)
			if known = d.addWaitFault(known, waited); len(known) > count && len(dependencies) > 0 {
				known[count].Subject = read
				for _, dependency := range slices.Backward(dependencies) {
					known[count].Alternatives = append(known[count].Alternatives, dependency.Alternatives...)
				}
			}
		}
	}
	return d.addEarlierDelay(known)
}

// addWaitFault leaves out a wait whose chain ends at a request or a call that has its own fault, unless it finds more.
func (d *FailureDetector) addWaitFault(known []*finding.Finding, waited *graph.Wait) []*finding.Finding {
	format := "%s timed out: it %s."
	if waited.AttemptCount > 1 {
		format = "%s gave up: it %s."
	}
	opening := finding.NewStatement(format, d.GetProcessName(waited.Process), d.DescribeWait(waited))
	isLock := waited.HasBlock(inspect.BlockOnFileLock)
	if isLock && waited.GetDuration() < graph.TimeTolerance {
		opening = finding.NewStatement("%s did not get the lock of %s.", d.GetProcessName(waited.Process), d.Formatter.FormatText(waited.Block.Record.Description.Path))
	}
	found, hasBlocker := d.explainWait(waited, opening)
	// What another thread or a child is told after the script has given up is no cause.
	known = slices.DeleteFunc(known, func(other *finding.Finding) bool {
		late := other.Fault.Request
		return late != nil && waited.Block != nil && d.IsInSubtree(late.ID.Process, waited.Process) && (late.ID.Process != waited.Process || late.Thread != waited.Thread) && late.SendTime.Before(waited.End) && late.ReplyTime.Sub(waited.End) > graph.TimeTolerance
	})
	found.Fault = &finding.Fault{ID: causal.AccessID{Process: waited.Process}, Time: waited.End, Text: fmt.Sprint("wait ", waited.Process, waited.Start.UnixNano())}
	if waited.Block != nil && waited.Block.Record != nil {
		found.Fault.ID.Number = waited.Block.Record.AccessNumber
	} else if waited.Request != nil {
		found.Fault.ID = waited.Request.GetAccessID()
	}
	isKnown := func(other *finding.Finding) bool {
		return found.Notes[other.Fault.Request] != "" || waited.Request != nil && other.Notes[waited.Request] != "" || slices.ContainsFunc(found.AccessSteps, func(step *graph.Step) bool { return step.ID == other.Fault.ID })
	}
	if isLock && hasBlocker {
		known = slices.DeleteFunc(known, func(other *finding.Finding) bool {
			return other.Fault.Request != nil && other.Fault.Request.IsFile && other.Fault.Request.Operations[0].IsOnLock()
		})
	} else if slices.ContainsFunc(known, isKnown) || isLock && waited.GetDuration() < graph.TimeTolerance || waited.Block == nil && !hasBlocker && !waited.Request.HasUsedOwnTimeout() {
		return known
	}
	// A timed wait for an event, or in an event loop, is also a way to sleep.
	isVague := !hasBlocker && waited.Request == nil && waited.Awaited == nil && !isLock && graph.GetOpenedPath(waited.Block) == ""
	isEnded := waited.Block != nil && waited.Block.IsUnfinished
	if isEnded && !hasBlocker && waited.Request == nil && d.Processes[waited.Process].WaitStatus > 0 && !graph.IsSignaled(&d.Processes[waited.Process]) {
		return known // an idle thread of a process that exited by itself
	}
	if waited.HasBlock(inspect.BlockOnChild) && d.isPauseOfPoll(waited) {
		return known
	}
	isPause := slices.ContainsFunc(known, func(other *finding.Finding) bool {
		return other.HasEvidence(finding.LastObservation) && waited.Start.Sub(other.Fault.Time).Abs() < inspect.MaxLoopWork
	})
	if isVague && (isPause || isEnded && waited.Block.Record != nil || slices.ContainsFunc(d.FindTrace(waited.Process).Errors, func(call graph.FailedCall) bool {
		return call.Errno != 0 && call.Description.IsSocket() && call.GetTime().After(waited.Start)
	})) {
		return known // the attempt before the pause, the signal or the error says more
	}
	// Unless a reply was due, only the script's message or its end tells a timeout from a polling interval.
	isOnIdleThreads := waited.HasBlock(inspect.BlockOnThread) && found.HasEvidence(finding.UnnamedByPeer)
	isAnswered := waited.IsIdle && graph.FindSubscription(waited.Request) == nil && !hasBlocker &&
		(waited.Request.IsOpaque || waited.Request.Outcome != protocol.OutcomeUnknown && waited.Request.ReplyEnd <= protocol.EndPrompt)
	if (isVague || isOnIdleThreads || isAnswered) && !d.hasGivenUp(waited) {
		d.UnclearWait = cmp.Or(d.UnclearWait, waited)
		return known
	}
	found.SetEvidence(finding.QuotedInMessage, d.SaysTimeout() || isEnded && !isVague || isLock && graph.GetLockErrorPattern().MatchString(d.Failure.Full))
	isFollowed := d.isWaitFollowedByWork(waited) || slices.ContainsFunc(d.ListInputs(1), func(read *graph.Operation) bool {
		return read.IsFile && read.ID.Process == d.Failure.ID.Process && read.SendTime.After(waited.End)
	})
	found.Fault.IsWait = !isVague
	found.SetEvidence(finding.EndedInWait, d.wasEndedDuring(waited))
	found.Fault.IsIdleWait = isVague
	found.SetEvidence(finding.LastObservation, !isFollowed && (!isVague || found.HasEvidence(finding.QuotedInMessage) || isEnded))
	return append(known, found)
}

// isPartOfPoll reports whether the last input of the script ended a loop of requests like subject.
func (d *FailureDetector) isPartOfPoll(subject *graph.Request) bool {
	return slices.ContainsFunc(d.ListInputs(1), func(poll *graph.Operation) bool {
		return poll.IsSameAttempt(subject) && d.DescribeAttempts(poll.Request) != ""
	})
}

// isPauseOfPoll reports whether a wait was for a child that slept after an attempt of a poll.
func (d *FailureDetector) isPauseOfPoll(waited *graph.Wait) bool {
	attempts, middle := d.ListPollAttemptsUntil(waited.End), waited.GetMiddle()
	if attempts == nil {
		return false
	}
	child := d.FindSourceProcess(waited, middle)
	inner := d.FindActiveWait(child, 0, waited)
	return inner != nil && inner.HasBlock(inspect.BlockInSleep)
}

// isWaitFollowedByWork ignores the replies that other threads and children were still waiting for when a wait ended.
func (d *FailureDetector) isWaitFollowedByWork(waited *graph.Wait) bool {
	// A parent reads the rest of a child's output after it has killed the child, so a pipe or a terminal shows nothing.
	if awaited := waited.Awaited; awaited != nil && (waited.Request == nil || waited.IsIdle) && !awaited.IsOutput && !awaited.Description.IsPair && !awaited.Description.IsTerminalMaster && !d.SaysTimeout() &&
		d.hasReceivedAfter(awaited.Handle, waited.End) {
		return true
	}
	settled := waited.End
	for _, other := range d.Observations {
		if (other.ID.Process != waited.Process || other.Thread != waited.Thread) && other.SendTime.Before(waited.End) && other.ReplyTime.After(settled) {
			settled = other.ReplyTime
		}
	}
	return d.IsFollowedByWork(waited.Process, settled)
}

// hasReceivedAfter reports whether a process got data on a handle after instant, or accepted a connection from it.
func (d *FailureDetector) hasReceivedAfter(handle *inspect.Handle, instant time.Time) bool {
	return d.FindTrace(handle.Process).ReceiveTimes[handle.Description.ID].After(instant) || len(d.ListHandles([]int{handle.Process}, func(accepted *inspect.Handle) bool {
		return accepted.Description.IsAccepted && accepted.Start.After(instant) && d.isListeningOn(handle, handle.Process, accepted.Description.Local)
	})) > 0
}

// findLastWait returns the last wait of a process that did not get what it was for, or nil if the script went on after it.
func (d *FailureDetector) findLastWait(source *graph.Trace) *graph.Wait {
	processIndex := source.ID.Process
	timeline := d.GetTimeline(processIndex)
	// The main thread comes first, since others also wait when they are idle. A watchdog thread makes the last call.
	threads := []uint32{0}
	if source.Last != nil {
		threads = append(threads, source.Last.Access.Entry.Thread)
	}
	for _, thread := range slices.Compact(threads) {
		var attempt *graph.Wait
		for _, block := range slices.Backward(timeline.Blocks) {
			if block.Thread != thread || block.IsSatisfied || block.Record != nil && block.Record.AccessNumber > source.ID.Number || block.Kind == inspect.BlockInSleep && !block.IsUnfinished {
				continue
			}
			waited := d.NewBlockWait(processIndex, block, time.Time{})
			if block.Kind == inspect.BlockOnFileLock && d.isLockTakenLater(waited) || d.isWaitFollowedByWork(waited) && !d.SaysTimeout() && block.Kind != inspect.BlockOnFileLock || block.Kind == inspect.BlockWithoutCall && !graph.IsSignaled(&d.Processes[processIndex]) && len(threads) == 1 {
				break
			}
			// A single attempt at a lock may be clean-up after the wait that failed, as when SQLite closes a database.
			if attempt == nil && block.Kind == inspect.BlockOnFileLock && waited.GetDuration() < graph.TimeTolerance {
				attempt = waited
			} else if attempt == nil || block.Kind == inspect.BlockOnFileLock && waited.GetDuration() >= graph.TimeTolerance && attempt.Start.Sub(waited.End) < graph.MaxPollInterval {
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
func (d *FailureDetector) isLockTakenLater(waited *graph.Wait) bool {
	needed, _ := waited.Block.Record.ParseFileLock()
	return slices.ContainsFunc(d.Traces, func(source *graph.Trace) bool {
		return slices.ContainsFunc(d.GetTimeline(source.ID.Process).LockCalls, func(call *inspect.Record) bool {
			if taken, _ := call.ParseFileLock(); taken != needed || call.Process == waited.Process {
				return taken == needed && call.AccessNumber > waited.Block.Record.AccessNumber
			}
			return call.GetTime().After(waited.End) && d.AreSequential(waited.Process, waited.End, call.Process, call.GetTime())
		})
	})
}

// isFilePolling reports whether equal calls on a file were a wait. A program also repeats them while it works on the
// file, and a tool with workers creates and removes its own files at any time.
func (d *FailureDetector) isFilePolling(loop *graph.Wait, held *blocker) bool {
	const minPause = 10 * time.Millisecond
	last := loop.Request
	isUsed := slices.ContainsFunc(d.Observations, func(other *graph.Request) bool {
		return other.IsFile && other.SendTime.After(loop.Start) && other.Summary != last.Summary && other.Operations[0].Target == last.Operations[0].Target && !other.IsStatusCall()
	})
	isContent := last.Operations[0].Value.State == protocol.StateKnown
	return (isContent || last.IsRefused() || !isUsed && last.IsStatusCall()) && loop.GetDuration() > time.Duration(loop.AttemptCount)*minPause &&
		(!d.IsOwn(held.process) || graph.GetTimeoutPattern().MatchString(d.Failure.Summary))
}

// findLastLoop returns the last loop of equal requests or the last subscription without a delivery, if it has a blocker. Otherwise it returns nil.
func (d *FailureDetector) findLastLoop() *graph.Wait {
	const minAttemptCount, minDuration, maxDistance = 3, 200 * time.Millisecond, 64
	for index, last := range d.Observations[:min(len(d.Observations), maxDistance)] {
		isSubscription := graph.FindSubscription(last) != nil
		if !d.IsOwn(last.ID.Process) || last.ReplyAccess == 0 || last.IsNotification || last.HasMutation() && !last.IsRefused() && !isSubscription {
			continue
		}
		if !isSubscription && d.isBackgroundLoop(last) {
			continue
		}
		loop := d.NewRequestWait(last, last.GetEndTime())
		if isSubscription {
			_, loop.End = d.GetTimeSpan(last.ID.Process)
			if slices.ContainsFunc(d.Observations[:index], func(later *graph.Request) bool {
				return later.IsNotification && later.ChannelID == last.ChannelID && len(later.Operations) > 0
			}) {
				continue
			}
		}
		if loop.AttemptCount == 1 && last.HasUsedOwnTimeout() && !d.IsFollowedByWork(last.ID.Process, loop.End) {
			return loop
		}
		if (isSubscription || loop.AttemptCount >= minAttemptCount || last.WaitsForMessage()) && loop.GetDuration() >= minDuration && !d.IsFollowedByWork(last.ID.Process, loop.End) {
			if blockers, _ := d.listBlockers(loop); len(blockers) > 0 && (!last.IsFile || d.isFilePolling(loop, blockers[0])) && (!isSubscription || d.IsInChain(last.ID.Process) || !d.IsFollowedByWork(last.ID.Process, last.GetEndTime())) {
				return loop
			}
		}
	}
	return nil
}

// isIdleThread reports whether a wait for a reply may be that of a library's I/O thread, which watches its sockets for as long as
// the process runs. Such a wait is a timeout only if a reply was due and the script gave up on it.
func (d *FailureDetector) isIdleThread(waited *graph.Wait) bool {
	sent := waited.Request
	if waited.Block.Thread == 0 || sent.Thread == 0 && d.FindReplyWait(sent, false) != nil {
		return false
	}
	if sent.IsOpaque && (sent.ReplyAccess != 0 || sent.IsBinary()) {
		// Of the requests that such a thread has sent, the timeout that the script reports is about the last.
		isLater := func(other *graph.Request) bool {
			return !other.IsFile && other.SendTime.After(sent.SendTime) && other.Connection != sent.Connection
		}
		return !d.ReportsTimeout() || waited.Block.IsUnfinished && slices.ContainsFunc(d.ListProcessRequests(waited.Process, waited.End), isLater)
	}
	return waited.Block.IsUnfinished && !d.Failure.IsKilled && !d.ReportsTimeout()
}

// hasGivenUp reports whether the script's message, a signal or the end of its process shows that a wait took too long.
func (d *FailureDetector) hasGivenUp(waited *graph.Wait) bool {
	sender, _ := d.FindSignalSender(waited.Process) // the commands report an unreadable index when they read its edges
	return d.ReportsTimeout() || d.wasEndedDuring(waited) || sender != nil
}

// isBackgroundLoop reports whether last belongs to a thread, such as that of a heartbeat, that was still in its loop when the script failed
// without reporting a timeout.
func (d *FailureDetector) isBackgroundLoop(last *graph.Request) bool {
	if last.Thread == 0 || d.Failure.IsKilled || d.SaysTimeout() {
		return false
	}
	return slices.ContainsFunc(d.GetTimeline(last.ID.Process).Blocks, func(block *inspect.Block) bool {
		return block.Thread == last.Thread && block.Kind != inspect.BlockWithoutCall && !block.End.Before(d.Failure.GetMessageTime())
	})
}
