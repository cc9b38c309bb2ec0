package detect

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// These functions select the waits of the failing script that may have ended it, and make faults of them.

// wasEndedDuring reports whether a signal ended a process in a wait, or right after one of its attempts.
func (d *FailureDetector) wasEndedDuring(waited *graph.Wait) bool {
	_, end := d.GetTimeSpan(waited.Process)
	process := &d.Processes[waited.Process]
	isKilled := d.Failure.IsKilled || graph.IsSignaled(process) || process.WaitStatus == event.UnknownStatus
	return isKilled && (isUnfinished(waited) || end.Sub(waited.End) < graph.MaxPollInterval)
}

// hasExpiredBlock reports whether a thread gave up waiting between two of its requests.
func (d *FailureDetector) hasExpiredBlock(first, second *graph.Request) bool {
	return slices.ContainsFunc(d.GetTimeline(first.ID.Process).Blocks, func(block *inspect.Block) bool {
		return !block.IsSatisfied && block.Thread == first.Thread && block.End.After(first.SendTime) && !block.End.After(second.SendTime)
	})
}

// addWaitFaults adds, to the faults of requests, the last unsatisfied wait of each process that failed and the last loop of the script.
func (d *FailureDetector) addWaitFaults(ctx context.Context, known []*finding.Finding) []*finding.Finding {
	for _, source := range slices.Backward(d.Traces) {
		if !d.IsInChain(source.ID.Process) && d.Processes[source.ID.Process].WaitStatus <= 0 {
			continue
		}
		if waited := d.findLastWait(source); waited != nil {
			known = d.addWaitFault(known, waited)
		}
		if found := d.findDroppedConnection(source); found != nil {
			known = append(known, found)
		}
	}
	// The attempts at a lock also repeat the requests around them.
	isLockKnown := slices.ContainsFunc(known, func(found *finding.Finding) bool {
		return found.HasEvidence(finding.LastObservation) && (found.Kind == finding.LockWait || found.Kind == finding.Deadlock)
	})
	loop, count := d.findLastLoop(), len(known)
	if loop == nil || isLockKnown {
		return known
	}
	// The replies of the other order are those of the dependency that the last attempt is part of.
	dependencies := d.listRequestFindings(ctx, loop.Request, nil)
	if slices.ContainsFunc(dependencies, func(found *finding.Finding) bool {
		return found.IsCycle && found.Kind != finding.IntermediateRead
	}) {
		return known
	}
	known = d.addWaitFault(known, loop)
	for _, dependency := range slices.Backward(dependencies) {
		if len(known) > count && dependency.Subject == dependencies[0].Subject {
			known[count].Subject, known[count].Alternatives = dependency.Subject,
				append(known[count].Alternatives, dependency.Alternatives...)
		}
	}
	return known
}

// addWaitFault leaves out a wait whose chain ends at a request or a call that has its own fault, unless it finds more.
func (d *FailureDetector) addWaitFault(known []*finding.Finding, waited *graph.Wait) []*finding.Finding {
	found, hasBlocker := d.explainWait(waited)
	known = slices.DeleteFunc(known, func(other *finding.Finding) bool { return d.isAnsweredAfter(other.Fault.Request, waited) })
	switch isLock := waited.HasBlock(inspect.BlockOnFileLock); {
	case isLock && hasBlocker:
		known = slices.DeleteFunc(known, func(other *finding.Finding) bool {
			return other.Fault.Request != nil && other.Fault.Request.IsFile && other.Fault.Request.Operations[0].IsOnLock()
		})
	case sharesFault(found, waited, known), isLockAttempt(waited), !hasBlocker && d.mayBePause(waited, known):
		return known
	case isLock:
		found.AddFacts(fact.NewEmptySearch(d.Graph, fact.LockHolder))
	}
	found.Fault = newWaitFault(waited)
	if waited.HasBlock(inspect.BlockOnFileLock) {
		found.Fault.TrialAccess = found.Fault.ID.Number
	}
	found.SetEvidence(finding.LastObservation, !d.isWaitFollowedByWork(waited))
	d.addWaitEvidence(found, waited)
	return append(known, found)
}

func isLockAttempt(waited *graph.Wait) bool {
	return waited.HasBlock(inspect.BlockOnFileLock) && waited.GetDuration() < graph.TimeTolerance
}

func isUnfinished(waited *graph.Wait) bool { return waited.Block != nil && waited.Block.IsUnfinished }

func newWaitFault(waited *graph.Wait) *finding.Fault {
	id := causal.AccessID{Process: waited.Process}
	if waited.Block != nil && waited.Block.Record != nil {
		id.Number = waited.Block.Record.AccessNumber
	} else if waited.Request != nil {
		id = waited.Request.GetAccessID()
	}
	return &finding.Fault{ID: id, Time: waited.End, IsWait: true, Text: fmt.Sprint("wait ", waited.Process, waited.Start.UnixNano())}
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

// followsWholeReply reports whether a wait was on a connection whose last reply may have been complete.
func followsWholeReply(waited *graph.Wait) bool {
	sent := waited.Request
	return waited.IsIdle && graph.FindSubscription(sent) == nil &&
		(sent.IsOpaque || sent.Outcome != protocol.OutcomeUnknown && sent.ReplyEnd != protocol.EndUnread)
}

// addWaitEvidence adds what links a wait to the failure.
func (d *FailureDetector) addWaitEvidence(found *finding.Finding, waited *graph.Wait) {
	if isUnfinished(waited) && d.wasEndedDuring(waited) && !d.isUnusuallyLong(waited) {
		return
	}
	isLockError := waited.HasBlock(inspect.BlockOnFileLock) && graph.GetLockErrorPattern().MatchString(d.Failure.Full)
	// The word "timeout" in the message is about the last wait, or about one that no passing start had.
	isUnusual := d.ReportsTimeout() && d.Baseline.FindDeviation(waited.Request).IsSignificant()
	found.SetEvidence(finding.QuotedInMessage, isLockError || isUnusual || d.SaysTimeout() && !d.isWaitFollowedByWork(waited))
	sender, _ := d.FindSignalSender(waited.Process) // the commands report an unreadable index when they read its edges
	found.SetEvidence(finding.EndedInWait, d.wasEndedDuring(waited) && d.isUnusuallyLong(waited) &&
		(sender == nil || d.IsOwn(sender.Process)))
	if found.HasEvidence(finding.EndedInWait) && sender == nil && d.WasTerminated(d.Failure.ID.Process) {
		found.AddAssumption(finding.Consistent, fact.UnknownSender)
	}
}

// isWaitFollowedByWork ignores the replies that other threads and children were still waiting for when a wait ended.
func (d *FailureDetector) isWaitFollowedByWork(waited *graph.Wait) bool {
	settled := waited.End
	for _, other := range d.Observations {
		if (other.ID.Process != waited.Process || other.Thread != waited.Thread) && other.SendTime.Before(waited.End) &&
			other.ReplyTime.After(settled) {
			settled = other.ReplyTime
		}
	}
	return d.IsFollowedByWork(waited.Process, settled)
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
	isContent := last.Operations[0].Value.State == protocol.StateKnown
	return (isContent || last.IsRefused() || !isUsed && last.IsStatusCall()) &&
		loop.GetDuration() > time.Duration(loop.AttemptCount)*minPause &&
		(!d.IsOwn(held.process) || graph.GetTimeoutPattern().MatchString(d.Failure.Summary))
}

// findLastLoop returns the last loop of equal requests if it has a blocker, or a request that waited in its peer in vain, or nil.
func (d *FailureDetector) findLastLoop() *graph.Wait {
	const minDuration, maxDistance = 200 * time.Millisecond, 64
	for _, last := range d.Observations[:min(len(d.Observations), maxDistance)] {
		isChange := last.HasMutation() && !last.IsRefused()
		if !d.IsOwn(last.ID.Process) || last.ReplyAccess == 0 || last.IsNotification || isChange || d.isBackgroundLoop(last) ||
			d.IsFollowedByWork(last.ID.Process, last.GetEndTime()) {
			continue
		}
		loop := d.NewRequestWait(last, last.GetEndTime())
		if loop.AttemptCount == 1 && last.HasUsedOwnTimeout() {
			return loop
		}
		if (loop.AttemptCount >= graph.MinPollCount || last.WaitsForMessage()) && loop.GetDuration() >= minDuration {
			if blockers := d.listBlockers(loop); len(blockers) > 0 && (!last.IsFile || d.isFilePolling(loop, blockers[0])) {
				return loop
			}
		}
	}
	return nil
}

// isBackgroundLoop reports whether last belongs to a thread, such as that of a heartbeat, that was still in its loop when the script
// failed.
// The recording does not show whether the main thread waited for it, even if the message reports a timeout.
func (d *FailureDetector) isBackgroundLoop(last *graph.Request) bool {
	if last.Thread == 0 {
		return false
	}
	return slices.ContainsFunc(d.GetTimeline(last.ID.Process).Blocks, func(block *inspect.Block) bool {
		return block.Thread == last.Thread && block.Kind != inspect.BlockWithoutCall && !block.End.Before(d.Failure.GetMessageTime())
	})
}

// findDroppedConnection returns the fault of a last connection that its peer closed before either side had sent anything, or nil.
func (d *FailureDetector) findDroppedConnection(source *graph.Trace) *finding.Finding {
	sockets := d.ListHandles([]int{source.ID.Process}, func(handle *inspect.Handle) bool {
		return handle.Setup != nil && handle.Setup.GetCall() == unix.SYS_CONNECT
	})
	if len(sockets) == 0 {
		return nil
	}
	last := sockets[len(sockets)-1]
	isUsed := slices.ContainsFunc(d.Observations, func(own *graph.Request) bool { return own.IsSentOn(last) }) ||
		slices.ContainsFunc(source.Errors, func(call graph.FailedCall) bool {
			return call.Description != nil && call.Description.ID == last.Description.ID
		})
	if last.Disconnect.IsZero() || !last.FirstReceive.IsZero() || isUsed {
		return nil
	}
	found := finding.NewKeylessFinding(finding.KindError, last.Peer.String(), fact.NewDisconnect(d.Graph, last))
	found.AccessSteps = []*graph.Step{d.NewNotedStep(last.Setup, "is closed by the peer")}
	found.Fault = &finding.Fault{ID: found.AccessSteps[0].ID, Time: last.Disconnect, Text: found.Channel}
	found.UnblockedWait = &graph.Wait{Process: last.Process, Start: last.Disconnect, End: last.Disconnect,
		Awaited: &inspect.Awaited{Handle: last}}
	found.SetEvidence(finding.LastObservation, !d.IsFollowedByWork(last.Process, last.Disconnect))
	return found
}

// mayBePause reports whether a wait without a blocker may have been a way to sleep or a polling interval.
// Unless something was due on a descriptor, only the script's message or its end tells a timeout from those.
func (d *FailureDetector) mayBePause(waited *graph.Wait, known []*finding.Finding) bool {
	switch {
	case waited.Block == nil:
		return !waited.Request.HasUsedOwnTimeout()
	case waited.Request == nil && waited.Awaited != nil && !waited.Awaited.IsConnecting && !waited.Awaited.IsOutput:
		return !d.hasGivenUp(waited)
	case waited.Request != nil || waited.Awaited != nil:
		return followsWholeReply(waited) && !d.hasGivenUp(waited) || isUnfinished(waited) && !d.wasEndedDuring(waited) && !d.SaysTimeout()
	case waited.HasBlock(inspect.BlockOnFileLock) || graph.GetOpenedPath(waited.Block) != "":
		return false
	case waited.HasBlock(inspect.BlockOnThread) && !isUnfinished(waited) && d.hasBusyThread(waited):
		return false
	default: // the attempt before it, or the signal that ended it, says more
		isLast := func(other *finding.Finding) bool { return other.HasEvidence(finding.LastObservation) }
		return !d.hasGivenUp(waited) || isUnfinished(waited) && waited.Block.Record != nil || slices.ContainsFunc(known, isLast)
	}
}

// isUnusuallyLong reports whether a wait took half of the script's time, or more than twice as long as any earlier request to its peer.
// A script that makes many requests is nearly always waiting for one, so a signal in a usual wait says nothing about that wait.
func (d *FailureDetector) isUnusuallyLong(waited *graph.Wait) bool {
	start, _ := d.GetLifetime(d.GetScriptIndex(waited.Process))
	if 2*waited.GetDuration() > waited.End.Sub(start) {
		return true
	}
	return waited.Request != nil && waited.GetDuration() > graph.TimeTolerance &&
		!slices.ContainsFunc(d.Observations, func(other *graph.Request) bool {
			return other != waited.Request && other.ChannelID == waited.Request.ChannelID && 2*other.GetDuration() > waited.GetDuration()
		})
}

func (d *Detector) hasBusyThread(waited *graph.Wait) bool {
	var listing finding.Finding
	d.addBusyThreads(&listing, waited)
	return len(listing.Context) > 0
}
