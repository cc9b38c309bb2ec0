package detect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// These functions select the waits of the failing script that may have ended it, and make faults of them.

var (
	// getExpiryPattern matches the words by which a script says that a time limit has passed.
	getExpiryPattern = graph.CompileLazily(
		`(?i)expire|time[d ]?[ -]?out|deadline|too (late|old|slow|long)|rolled back|reverted|\blease|\bidle|overr[au]n|` +
			`no longer|gone away|not owned|no (pending|such session)|\b(401|408|410|419|440)\b`)
)

// wasEndedDuring reports whether a process ended in a wait, or by a signal right after one of its attempts.
func (d *FailureDetector) wasEndedDuring(waited *graph.Wait) bool {
	_, end := d.GetTimeSpan(waited.Process)
	isKilled := d.Failure.IsKilled || graph.IsSignaled(&d.Processes[waited.Process])
	return waited.Block != nil && waited.Block.IsUnfinished && (isKilled || !d.SaysTimeout()) ||
		isKilled && end.Sub(waited.End) < graph.MaxPollInterval
}

// hasExpiredBlock reports whether a thread gave up waiting between two of its requests.
func (d *FailureDetector) hasExpiredBlock(first, second *graph.Request) bool {
	return slices.ContainsFunc(d.GetTimeline(first.ID.Process).Blocks, func(block *inspect.Block) bool {
		return !block.IsSatisfied && block.Thread == first.Thread && block.End.After(first.SendTime) && !block.End.After(second.SendTime)
	})
}

// addBusyRequests adds to a finding who kept a request waiting until end.
func (d *Detector) addBusyRequests(found *finding.Finding, waiter *graph.Request, end time.Time) {
	if delay, hasBlocker := d.explainWait(d.NewRequestWait(waiter, end)); hasBlocker {
		found.AddDelay(delay)
	}
}

// addWaitFaults adds, to the faults of requests, the last unsatisfied wait of each process that failed and the loop with which the script
// gave up.
func (d *FailureDetector) addWaitFaults(ctx context.Context, known []*finding.Finding) []*finding.Finding {
	for _, source := range slices.Backward(d.Traces) {
		if !d.IsInChain(source.ID.Process) && d.Processes[source.ID.Process].WaitStatus <= 0 {
			continue
		}
		// A message that came before its subscription has a finding of its own.
		if waited := d.findLastWait(source); waited != nil && (waited.Request == nil || graph.FindSubscription(waited.Request) == nil ||
			d.findMessageRace(ctx, graph.FindSubscription(waited.Request)) == nil) {
			known = d.addWaitFault(ctx, known, waited)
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
			return !slices.Contains([]finding.Kind{finding.EarlyRead, finding.ObservedWrite, finding.IntermediateRead, finding.LockWait},
				found.Kind)
		}) {
			count := len(known)
			if known = d.addWaitFault(ctx, known, waited); len(known) > count && len(dependencies) > 0 {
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
func (d *FailureDetector) addWaitFault(ctx context.Context, known []*finding.Finding, waited *graph.Wait) []*finding.Finding {
	found, hasBlocker := d.explainWait(waited, d.describeEndOfWait(ctx, waited))
	found.Fault = newWaitFault(waited)
	known = slices.DeleteFunc(known, func(other *finding.Finding) bool { return d.isAnsweredAfter(other.Fault.Request, waited) })
	isLock := waited.HasBlock(inspect.BlockOnFileLock)
	switch {
	case isLock && hasBlocker:
		known = slices.DeleteFunc(known, func(other *finding.Finding) bool {
			return other.Fault.Request != nil && other.Fault.Request.IsFile && other.Fault.Request.Operations[0].IsOnLock()
		})
	case sharesFault(found, waited, known), isLockAttempt(waited),
		waited.Block == nil && !hasBlocker && !waited.Request.HasUsedOwnTimeout():
		return known
	}
	// A timed wait for an event, or in an event loop, is also a way to sleep.
	isVague := !hasBlocker && waited.Request == nil && waited.Awaited == nil && !isLock && graph.GetOpenedPath(waited.Block) == ""
	if d.isPause(waited, hasBlocker) || isVague && d.hasBetterFault(waited, known) {
		return known
	}
	// Unless a reply was due, only the script's message or its end tells a timeout from a polling interval.
	isOnIdleThreads := waited.HasBlock(inspect.BlockOnThread) && found.HasEvidence(finding.UnnamedByPeer)
	if (isVague || isOnIdleThreads || !hasBlocker && followsWholeReply(waited)) && !d.hasGivenUp(waited) {
		d.UnclearWait = cmp.Or(d.UnclearWait, waited)
		return known
	}
	found.Fault.IsWait, found.Fault.IsIdleWait = !isVague, isVague
	d.addWaitEvidence(found, waited)
	d.addForeignSender(ctx, found, waited)
	d.reviseUsualPause(ctx, found, waited)
	return append(known, found)
}

func isLockAttempt(waited *graph.Wait) bool {
	return waited.HasBlock(inspect.BlockOnFileLock) && waited.GetDuration() < graph.TimeTolerance
}

func isUnfinished(waited *graph.Wait) bool { return waited.Block != nil && waited.Block.IsUnfinished }

func (d *FailureDetector) describeEndOfWait(ctx context.Context, waited *graph.Wait) finding.Statement {
	name := d.GetProcessName(waited.Process)
	if isLockAttempt(waited) {
		return finding.NewStatement("%s did not get the lock of %s.", name, d.Formatter.FormatText(waited.Block.Record.Description.Path))
	}
	return d.describeTimeout(ctx, name, waited)
}

func newWaitFault(waited *graph.Wait) *finding.Fault {
	id := causal.AccessID{Process: waited.Process}
	if waited.Block != nil && waited.Block.Record != nil {
		id.Number = waited.Block.Record.AccessNumber
	} else if waited.Request != nil {
		id = waited.Request.GetAccessID()
	}
	return &finding.Fault{ID: id, Time: waited.End, Text: fmt.Sprint("wait ", waited.Process, waited.Start.UnixNano())}
}

// isAnsweredAfter reports whether late, which may be nil, is a request of another thread or a child whose reply came after
// the script had given up a wait. That reply is no cause.
func (d *FailureDetector) isAnsweredAfter(late *graph.Request, waited *graph.Wait) bool {
	if late == nil || !d.IsInSubtree(late.ID.Process, waited.Process) || late.ID.Process == waited.Process && late.Thread == waited.Thread {
		return false
	}
	return waited.Block != nil && late.SendTime.Before(waited.End) && late.ReplyTime.Sub(waited.End) > graph.TimeTolerance
}

// sharesFault reports whether found, which explains waited, has a request or a call in common with one of known.
func sharesFault(found *finding.Finding, waited *graph.Wait, known []*finding.Finding) bool {
	return slices.ContainsFunc(known, func(other *finding.Finding) bool {
		return found.Notes[other.Fault.Request] != "" || waited.Request != nil && other.Notes[waited.Request] != "" ||
			slices.ContainsFunc(found.AccessSteps, func(step *graph.Step) bool { return step.ID == other.Fault.ID })
	})
}

// isPause reports whether a wait is the pause of a poll, or that of an idle thread in a process which exited by itself.
func (d *FailureDetector) isPause(waited *graph.Wait, hasBlocker bool) bool {
	process := &d.Processes[waited.Process]
	isIdleThread := isUnfinished(waited) && !hasBlocker && waited.Request == nil && process.WaitStatus > 0 && !graph.IsSignaled(process)
	return isIdleThread || waited.HasBlock(inspect.BlockOnChild) && d.isPauseOfPoll(waited)
}

// hasBetterFault reports whether the attempt before a wait, the signal that ended it or a later error says more than the wait.
func (d *FailureDetector) hasBetterFault(waited *graph.Wait, known []*finding.Finding) bool {
	isAttempt := func(other *finding.Finding) bool {
		return other.HasEvidence(finding.LastObservation) && waited.Start.Sub(other.Fault.Time).Abs() < inspect.MaxLoopWork
	}
	isLaterError := func(call graph.FailedCall) bool {
		return call.Errno != 0 && call.Description.IsSocket() && call.GetTime().After(waited.Start)
	}
	return isUnfinished(waited) && waited.Block.Record != nil || slices.ContainsFunc(known, isAttempt) ||
		slices.ContainsFunc(d.FindTrace(waited.Process).Errors, isLaterError)
}

// followsWholeReply reports whether a wait was on a connection whose last reply may have been complete.
func followsWholeReply(waited *graph.Wait) bool {
	sent := waited.Request
	return waited.IsIdle && graph.FindSubscription(sent) == nil &&
		(sent.IsOpaque || sent.Outcome != protocol.OutcomeUnknown && sent.ReplyEnd != protocol.EndUnread)
}

// addWaitEvidence adds what links a wait to the failure.
func (d *FailureDetector) addWaitEvidence(found *finding.Finding, waited *graph.Wait) {
	isReported := d.SaysTimeout() || isUnfinished(waited) && found.Fault.IsWait ||
		waited.HasBlock(inspect.BlockOnFileLock) && graph.GetLockErrorPattern().MatchString(d.Failure.Full)
	isFollowed := d.isWaitFollowedByWork(waited) || slices.ContainsFunc(d.ListInputs(1), func(read *graph.Operation) bool {
		return read.IsFile && read.ID.Process == d.Failure.ID.Process && read.SendTime.After(waited.End)
	})
	found.SetEvidence(finding.QuotedInMessage, isReported)
	found.SetEvidence(finding.EndedInWait, d.wasEndedDuring(waited))
	found.SetEvidence(finding.LastObservation, !isFollowed && (found.Fault.IsWait || isReported || isUnfinished(waited)))
}

// isPartOfPoll reports whether the last input of the script ended a loop of requests like subject.
func (d *FailureDetector) isPartOfPoll(subject *graph.Request) bool {
	return slices.ContainsFunc(d.ListInputs(1), func(poll *graph.Operation) bool {
		return poll.IsSameAttempt(subject) && d.DescribeAttempts(poll.Request) != ""
	})
}

// isPauseOfPoll reports whether a wait was for a child that slept after an attempt of a poll.
func (d *FailureDetector) isPauseOfPoll(waited *graph.Wait) bool {
	return d.ListPollAttemptsUntil(waited.End) != nil && d.isForSleepingChild(waited)
}

func (d *Detector) isForSleepingChild(waited *graph.Wait) bool {
	inner := d.FindActiveWait(d.FindSourceProcess(waited, waited.GetMiddle()), 0, waited)
	return inner != nil && inner.HasBlock(inspect.BlockInSleep)
}

// isWaitFollowedByWork ignores the replies that other threads and children were still waiting for when a wait ended.
func (d *FailureDetector) isWaitFollowedByWork(waited *graph.Wait) bool {
	// A parent reads the rest of a child's output after it has killed the child, so a pipe or a terminal shows nothing.
	if awaited := waited.Awaited; awaited != nil && (waited.Request == nil || waited.IsIdle) && !awaited.IsOutput &&
		!awaited.Description.IsPair && !awaited.Description.IsTerminalMaster && !d.SaysTimeout() &&
		d.hasReceivedAfter(awaited.Handle, waited.End) {
		return true
	}
	settled := waited.End
	for _, other := range d.Observations {
		if (other.ID.Process != waited.Process || other.Thread != waited.Thread) && other.SendTime.Before(waited.End) &&
			other.ReplyTime.After(settled) {
			settled = other.ReplyTime
		}
	}
	return d.IsFollowedByWork(waited.Process, settled)
}

// hasReceivedAfter reports whether a process got data on a handle after instant, or accepted a connection from it.
func (d *FailureDetector) hasReceivedAfter(handle *inspect.Handle, instant time.Time) bool {
	return d.FindTrace(handle.Process).ReceiveTimes[handle.Description.ID].After(instant) ||
		len(d.ListHandles([]int{handle.Process}, func(accepted *inspect.Handle) bool {
			return accepted.Description.IsAccepted && accepted.Start.After(instant) &&
				d.isListeningOn(handle, handle.Process, accepted.Description.Local)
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
	// In a runtime that moves its tasks between threads, any of them exits while the main thread is parked.
	hasWatchdog := len(threads) > 1 && d.SaysTimeout()
	for _, thread := range slices.Compact(threads) {
		var attempt *graph.Wait
		for _, block := range slices.Backward(timeline.Blocks) {
			if block.Thread != thread || block.IsSatisfied || block.Record != nil && block.Record.AccessNumber > source.ID.Number ||
				block.Kind == inspect.BlockInSleep && !block.IsUnfinished {
				continue
			}
			waited := d.NewBlockWait(processIndex, block, time.Time{})
			if block.Kind == inspect.BlockOnFileLock && d.isLockTakenLater(waited) ||
				d.isWaitFollowedByWork(waited) && !d.SaysTimeout() && block.Kind != inspect.BlockOnFileLock ||
				block.Kind == inspect.BlockWithoutCall && !graph.IsSignaled(&d.Processes[processIndex]) && !hasWatchdog {
				break
			}
			// A single attempt at a lock may be clean-up after the wait that failed, as when SQLite closes a database.
			if attempt == nil && block.Kind == inspect.BlockOnFileLock && waited.GetDuration() < graph.TimeTolerance {
				attempt = waited
			} else if attempt == nil || block.Kind == inspect.BlockOnFileLock && waited.GetDuration() >= graph.TimeTolerance &&
				attempt.Start.Sub(waited.End) < graph.MaxPollInterval {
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
		return other.IsFile && other.SendTime.After(loop.Start) && other.Summary != last.Summary &&
			other.Operations[0].Target == last.Operations[0].Target && !other.IsStatusCall()
	})
	// The script works in a directory whose entries it passes to its programs, as Ansible does a ControlPath.
	isEntry := func(argument string) bool { return strings.Contains(argument, last.Operations[0].Target+"/") }
	for index := 0; index < len(d.Processes) && !isUsed; index++ {
		start, _ := d.GetLifetime(index)
		isUsed = d.IsOwn(index) && start.After(loop.Start) && start.Before(loop.End) &&
			slices.ContainsFunc(d.Processes[index].Argv, isEntry)
	}
	isContent := last.Operations[0].Value.State == protocol.StateKnown
	return (isContent || last.IsRefused() || !isUsed && last.IsStatusCall()) &&
		loop.GetDuration() > time.Duration(loop.AttemptCount)*minPause &&
		(!d.IsOwn(held.process) || graph.GetTimeoutPattern().MatchString(d.Failure.Summary))
}

// findLastLoop returns the last loop of equal requests or the last subscription without a delivery, if it has a blocker. Otherwise it
// returns nil.
func (d *FailureDetector) findLastLoop() *graph.Wait {
	const minAttemptCount, minDuration, maxDistance = 3, 200 * time.Millisecond, 64
	for index, last := range d.Observations[:min(len(d.Observations), maxDistance)] {
		isSubscription := graph.FindSubscription(last) != nil
		if !d.IsOwn(last.ID.Process) || last.ReplyAccess == 0 || last.IsNotification ||
			last.HasMutation() && !last.IsRefused() && !isSubscription {
			continue
		}
		if !isSubscription && d.isBackgroundLoop(last) || isSubscription && d.isBackgroundSubscription(last) {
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
		if (isSubscription || loop.AttemptCount >= minAttemptCount || last.WaitsForMessage()) && loop.GetDuration() >= minDuration &&
			!d.IsFollowedByWork(last.ID.Process, loop.End) {
			if blockers, _ := d.listBlockers(loop); len(blockers) > 0 && (!last.IsFile || d.isFilePolling(loop, blockers[0])) &&
				(!isSubscription || d.IsInChain(last.ID.Process) || !d.IsFollowedByWork(last.ID.Process, last.GetEndTime())) {
				return loop
			}
		}
	}
	return nil
}

// isBackgroundLoop reports whether last belongs to a thread, such as that of a heartbeat, that was still in its loop when the script failed.
// The recording does not show whether the main thread waited for it, even if the message reports a timeout.
func (d *FailureDetector) isBackgroundLoop(last *graph.Request) bool {
	if last.Thread == 0 {
		return false
	}
	return slices.ContainsFunc(d.GetTimeline(last.ID.Process).Blocks, func(block *inspect.Block) bool {
		return block.Thread == last.Thread && block.Kind != inspect.BlockWithoutCall && !block.End.Before(d.Failure.GetMessageTime())
	})
}

// isBackgroundSubscription reports whether only other threads listened to a subscription, while the main thread went on to wait for
// something else than them.
func (d *FailureDetector) isBackgroundSubscription(subscription *graph.Request) bool {
	listening := d.FindReplyWait(subscription, true)
	if listening == nil || listening.Block.Thread == 0 {
		return false
	}
	_, end := d.GetTimeSpan(listening.Process)
	main := d.FindThreadWait(listening.Process, 0, d.NewRequestWait(subscription, end))
	return main == nil || main.Request != subscription && !main.HasBlock(inspect.BlockOnThread, inspect.BlockWithoutCall)
}
