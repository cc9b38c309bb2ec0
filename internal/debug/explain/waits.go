package explain

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// The wait-for graph has two kinds of node. A wait (this file) is an interval in which an actor made no progress, with
// what was outstanding. A blocker (blockers.go and the files named after its kinds) is another actor's hold on what it needed. A chain
// (waitchain.go) alternates between the two, from a wait of the failing script to the root holder or around a cycle.

// timeTolerance bounds the difference between the times at which two actors see one event.
const timeTolerance = 40 * time.Millisecond

// wait is an interval in which an actor made no progress. It has a request, a block or both.
type wait struct {
	process    int
	thread     uint32
	start, end time.Time
	// request was outstanding, or was the last of attemptCount equal attempts.
	request      *request
	attemptCount int
	block        *inspect.Block
	// awaited is the descriptor of the block that mattered, or nil.
	awaited *inspect.Awaited
	// isIdle means that request had its whole reply, so that the actor waited for more output or for a notification.
	isIdle bool
	// focus is the middle of the wait that led to this one, or zero.
	focus time.Time
}

func (w *wait) getDuration() time.Duration { return w.end.Sub(w.start) }

// getMiddle returns an instant at which whatever delayed the wait was certainly held.
func (w *wait) getMiddle() time.Time {
	if w.attemptCount > 1 {
		return w.request.sendTime
	} else if !w.focus.IsZero() {
		return w.focus
	}
	return w.start.Add(w.getDuration() / 2)
}

func (w *wait) hasBlock(kinds ...inspect.BlockKind) bool {
	return w.block != nil && slices.Contains(kinds, w.block.Kind)
}

func (w *wait) isOnSemaphore() bool {
	return w.hasBlock(inspect.BlockInCall) && slices.Contains([]event.Call{event.CallSemaphoreWait, unix.SYS_SEMOP, unix.SYS_SEMTIMEDOP}, w.block.Record.GetCall())
}

// isCompletedOutput reports whether the block of a wait was a send or a poll for buffer space that succeeded, however slowly.
// A send that a signal or SO_SNDTIMEO ends also has a positive result, which is less than its size.
func (w *wait) isCompletedOutput() bool {
	if !w.block.IsSatisfied || len(w.block.Awaited) != 1 || !w.block.Awaited[0].IsOutput {
		return false
	}
	made := w.block.Record.Access
	hasSizeArgument := made.Entry.Call == unix.SYS_WRITE || made.Entry.Call == unix.SYS_SENDTO
	if hasSizeArgument {
		return uint64(made.Exit.Result) >= made.Entry.Arguments[2]
	}
	return !made.IsSend() || made.Entry.Call == unix.SYS_SENDMMSG || made.Exit.Result >= int64(len(made.Entry.Buffers.Find(event.RolePayload)))
}

func (w *wait) isSame(other *wait) bool {
	if w.request == nil || other.request == nil {
		return w.request == other.request && w.block == other.block
	}
	return w.request == other.request || w.attemptCount > 1 && w.start.Equal(other.start)
}

// isOutstandingAt reports whether the request had been sent at instant, and its reply was not complete.
func (r *request) isOutstandingAt(instant time.Time) bool {
	return !r.isNotification && !r.sendTime.After(instant) && (r.replyAccess == 0 || r.replyTime.After(instant))
}

// listProcessRequests returns the requests that a process sent up to an instant, latest first.
func (g *conflictGraph) listProcessRequests(processIndex int, until time.Time) (requests []*request) {
	for _, candidate := range slices.Backward(g.byScript[g.GetScriptIndex(processIndex)]) {
		if candidate.id.Process == processIndex && !candidate.isNotification && !candidate.sendTime.After(until) {
			requests = append(requests, candidate)
		}
	}
	slices.SortStableFunc(requests, func(first, second *request) int { return second.sendTime.Compare(first.sendTime) })
	return requests[:min(len(requests), maxSearchDistance)]
}

// newRequestWait returns the wait for a reply that came at end or later, or for a loop that ends with the request.
func (g *conflictGraph) newRequestWait(last *request, end time.Time) *wait {
	waited := &wait{process: last.id.Process, thread: last.thread, start: last.sendTime, end: end, request: last, attemptCount: 1}
	earlier, _ := splitRequests(g.byScript[g.GetScriptIndex(last.id.Process)], last)
	isRefused, attempts := last.isRefused(), []*request{last}
	for _, previous := range slices.Backward(earlier[max(len(earlier)-4*maxSearchDistance, 0):]) {
		if !previous.isSameAttempt(last) || !g.isSameActor(previous, last) {
			continue
		} else if last.replyAccess == 0 || previous.isRefused() != isRefused || !isRefused && !previous.hasSameResult(last) || waited.start.Sub(previous.sendTime) > maxPollInterval {
			break
		}
		waited.start, attempts = previous.sendTime, append(attempts, previous)
	}
	if waited.attemptCount = len(attempts); g.isBatchLoop(attempts) {
		waited.start, waited.attemptCount = last.sendTime, 1
	}
	return waited
}

// isSameAttempt reports whether two requests are equal, or are rejected attempts at one key that differ in their tokens.
func (r *request) isSameAttempt(other *request) bool {
	if r.channelID != other.channelID {
		return false
	}
	hasSameTarget := len(r.operations) > 0 && len(other.operations) > 0 && r.operations[0].target == other.operations[0].target
	return r.hasSameText(other) && (hasSameTarget || !r.isFile) ||
		hasSameTarget && !r.isFile && !r.operations[0].IsWide() && r.operations[0].Rejection != protocol.RejectionNone && r.operations[0].Rejection == other.operations[0].Rejection
}

// hasSameResult reports whether two reads saw the same, although their replies may differ in a revision or a date.
func (r *request) hasSameResult(other *request) bool {
	return !r.readsOtherPartOfFile(other) &&
		(r.summary == other.summary || len(r.operations) > 0 && !r.hasMutation() && slices.EqualFunc(r.operations, other.operations, (*operation).hasEqualValue))
}

// readsOtherPartOfFile reports whether two reads through one open file description returned different bytes, as those of a loop over its lines do.
func (r *request) readsOtherPartOfFile(other *request) bool {
	return r.isFile && !r.followsFile && !other.followsFile && r.opening.Number != 0 && r.opening == other.opening && !bytes.Equal(r.received, other.received)
}

// isRefused is isFailed, and also true for a condition that did not hold.
func (r *request) isRefused() bool {
	return r.isFailed() || slices.ContainsFunc(r.operations, (*operation).isRejected)
}

// newBlockWait attributes a block to the descriptor on which most was outstanding. focus may be zero.
func (g *conflictGraph) newBlockWait(processIndex int, block *inspect.Block, focus time.Time) *wait {
	waited := &wait{process: processIndex, thread: block.Thread, start: block.Start, end: block.End, block: block, focus: focus}
	var requests []*request
	if len(block.Awaited) > 0 || block.Kind == inspect.BlockOnThread || block.Kind == inspect.BlockWithoutCall {
		requests = g.listProcessRequests(processIndex, waited.getMiddle())
	}
	candidates := block.Awaited
	// A library's reader thread waits on the socket for the thread that sent the request.
	for _, reading := range g.getTimeline(processIndex).Blocks {
		if len(block.Awaited) == 0 && !reading.Start.After(waited.getMiddle()) && reading.End.After(waited.getMiddle()) {
			for _, awaited := range reading.Awaited {
				if index := slices.IndexFunc(requests, func(own *request) bool { return own.thread == block.Thread }); index >= 0 && requests[index].isSentOn(awaited.Handle) &&
					block.Start.Sub(requests[index].getEndTime()) < inspect.MaxLoopWork {
					candidates = append(slices.Clip(candidates), awaited)
				}
			}
		}
	}
	bestRank := 0
	for index := range candidates {
		awaited := &candidates[index]
		var last *request
		for _, own := range requests {
			if own.isSentOn(awaited.Handle) && (last == nil || rankRequest(own, waited.getMiddle()) > rankRequest(last, waited.getMiddle())) {
				last = own
			}
		}
		if rank := rankDescriptor(awaited, last, waited.getMiddle()); rank > bestRank {
			bestRank, waited.awaited, waited.request = rank, awaited, last
		}
	}
	if waited.request != nil {
		waited.attemptCount, waited.isIdle = 1, !waited.request.isOutstandingAt(waited.getMiddle())
		if !waited.isIdle {
			waited.focus, waited.start = waited.getMiddle(), waited.request.sendTime
			if block.IsSatisfied || waited.request.replyTime.After(block.End) && !focus.IsZero() {
				waited.end = cmp.Or(waited.request.replyTime, block.End)
			}
		}
	}
	return waited
}

// rankRequest orders the decoded requests of one connection by how likely a wait was for them. Of equal ones the last counts.
func rankRequest(sent *request, instant time.Time) int {
	switch {
	case sent.isOutstandingAt(instant) && !sent.isOpaque:
		return 2
	case findSubscription(sent) != nil:
		return 1
	default:
		return 0
	}
}

// rankDescriptor is 0 for a descriptor by which an event loop wakes itself.
func rankDescriptor(awaited *inspect.Awaited, last *request, instant time.Time) int {
	switch description := awaited.Description; {
	case last != nil && (last.isOutstandingAt(instant) || findSubscription(last) != nil):
		return 5
	case awaited.IsConnecting || awaited.IsOutput:
		return 4
	case description.IsSocket() && !description.IsPair:
		return 3
	case description.Kind == descriptor.KindPipe && description.OpenFlags&unix.O_ACCMODE == unix.O_WRONLY:
		return 0 // only the close of its reader is awaited
	case description.Kind == descriptor.KindPipe || description.Kind == descriptor.KindDevice:
		return 2
	case description.Stream == descriptor.Stdin:
		return 1
	default:
		return 0
	}
}

// findReplyWait returns the wait of a process for the reply to a request, or nil if it did not wait.
// The blocks of other threads count only if isAnyThread or the sender sleeps in a loop, since a library's reader thread also polls when idle.
func (g *conflictGraph) findReplyWait(sent *request, isAnyThread bool) *wait {
	const minSleepCount = 5
	isAnyThread = isAnyThread || slices.ContainsFunc(g.getTimeline(sent.id.Process).Blocks, func(block *inspect.Block) bool {
		return block.Kind == inspect.BlockInSleep && block.Thread == sent.thread && block.CallCount >= minSleepCount && block.Start.Sub(sent.sendTime).Abs() < inspect.MaxLoopWork && block.End.Sub(sent.getEndTime()) > inspect.MaxLoopWork
	})
	limit := time.Time{}
	for _, later := range g.byScript[g.GetScriptIndex(sent.id.Process)] {
		if later.id.Process == sent.id.Process && later.connection == sent.connection && later.access > sent.access && !later.isNotification && sent.sent != nil && (limit.IsZero() || later.sendTime.Before(limit)) {
			limit = later.sendTime
		}
	}
	for _, block := range slices.Backward(g.getTimeline(sent.id.Process).Blocks) {
		if !block.End.After(sent.getEndTime()) || !limit.IsZero() && !block.Start.Before(limit) {
			continue
		}
		waited := &wait{process: sent.id.Process, thread: sent.thread, start: sent.sendTime, end: block.End, request: sent, attemptCount: 1, block: block, isIdle: !sent.isOutstandingAt(block.End)}
		if index := slices.IndexFunc(block.Awaited, func(awaited inspect.Awaited) bool { return sent.isSentOn(awaited.Handle) }); index >= 0 && (isAnyThread || block.Thread == sent.thread) {
			waited.awaited = &block.Awaited[index]
		} else if block.Thread == sent.thread && block.Kind == inspect.BlockOnThread && !block.IsSatisfied {
			if reading := g.newBlockWait(sent.id.Process, block, time.Time{}); reading.request == sent {
				waited.awaited = reading.awaited
			}
		}
		if waited.awaited != nil {
			return waited
		}
	}
	return nil
}

// findActiveWait returns what an actor waited for during most of outer, or nil. An actor continues in the parent of
// a process that has ended, and in the child or the writer of a pipe for which a process waits.
func (g *conflictGraph) findActiveWait(processIndex int, thread uint32, outer *wait) *wait {
	const maxDepth = 16
	for processIndex >= 0 && !g.isRunningAt(processIndex, outer.getMiddle()) {
		processIndex, thread = g.Processes[processIndex].Parent, 0
	}
	if processIndex < 0 {
		return nil
	}
	waited := g.findThreadWait(processIndex, thread, outer)
	// A library's I/O thread sends the requests of the main thread, and polls its descriptors between them.
	if thread != 0 && waited != nil && g.isIdlePoll(waited) {
		waited = g.findThreadWait(processIndex, 0, outer)
	}
	// In a runtime that moves its tasks between threads, the one that made a request is idle afterwards.
	for _, block := range g.getTimeline(processIndex).Blocks {
		if isIdle := waited == nil || waited.isIdle && !waited.request.isOpaque || waited.request == nil && waited.hasBlock(inspect.BlockWithoutCall); isIdle && block.Kind == inspect.BlockOnChild && block.Start.Before(outer.getMiddle()) && block.End.After(outer.getMiddle()) {
			waited = g.newBlockWait(processIndex, block, outer.getMiddle())
		}
	}
	for depth := 0; waited != nil && !waited.isSame(outer) && depth < maxDepth; depth++ {
		source := g.findSourceProcess(waited, outer.getMiddle())
		if source < 0 {
			break
		}
		inner := g.findThreadWait(source, 0, outer)
		if inner == nil || inner.isSame(outer) && outer.hasBlock(inspect.BlockOnChild) {
			break
		}
		waited = inner
	}
	if waited == nil || waited.hasBlock(inspect.BlockInSleep) {
		return cmp.Or(g.findRetryLoop(processIndex, outer), waited)
	}
	return waited
}

// isIdlePoll reports whether a wait is for descriptors on which nothing was due: connections whose decoded
// requests all had their replies, and pipes by which the process wakes itself.
func (g *conflictGraph) isIdlePoll(waited *wait) bool {
	switch sent, awaited := waited.request, waited.awaited; {
	case !waited.hasBlock(inspect.BlockOnDescriptors) || awaited != nil && (awaited.IsOutput || awaited.IsConnecting):
		return false
	case sent != nil:
		// The outcome of an HTTP request or a command is known before its output is complete.
		return waited.isIdle && !sent.isOpaque && sent.outcome != protocol.OutcomeUnknown && findSubscription(sent) == nil && (sent.isDatabaseRequest() || sent.traits.HasAny(protocol.TraitConfiguration) && !sent.isVerbatim)
	default:
		return awaited == nil || awaited.Description.IsPair && len(g.listOtherEnds(awaited.Handle, waited.getMiddle())) == 0
	}
}

// findThreadWait prefers an outstanding request to a block, and any other block to a sleep, which may be part of a loop.
func (g *conflictGraph) findThreadWait(processIndex int, thread uint32, outer *wait) *wait {
	var best *inspect.Block
	middle := outer.getMiddle()
	for _, block := range g.getTimeline(processIndex).Blocks {
		if block.Thread == thread && !block.Start.After(middle) && !block.End.Before(middle) && (best == nil || best.Kind == inspect.BlockInSleep) {
			best = block
		}
	}
	var waited *wait
	if best != nil {
		waited = g.newBlockWait(processIndex, best, middle)
	}
	if waited == nil || waited.request == nil && waited.hasBlock(inspect.BlockOnThread, inspect.BlockWithoutCall) {
		for _, own := range g.listProcessRequests(processIndex, middle) {
			if own.thread == thread && own.replyTime.After(middle) && own.replyTime.Sub(own.sendTime) > timeTolerance && !own.isFile {
				return g.newRequestWait(own, own.replyTime)
			}
		}
	}
	return waited
}

// findRetryLoop returns the loop of refused attempts that a process or its children made during outer, or nil.
func (g *conflictGraph) findRetryLoop(processIndex int, outer *wait) *wait {
	for _, own := range slices.Backward(g.byScript[g.GetScriptIndex(processIndex)]) {
		if own.sendTime.After(outer.start) && own.sendTime.Before(outer.end) && own.isRefused() && g.isInSubtree(own.id.Process, processIndex) {
			if loop := g.newRequestWait(own, own.getEndTime()); loop.attemptCount > 1 {
				return loop
			}
		}
	}
	return nil
}

// findSourceProcess returns the child for whose end a wait was, or the process whose output it read, or -1.
func (g *conflictGraph) findSourceProcess(waited *wait, instant time.Time) int {
	var sources []int
	switch {
	case waited.hasBlock(inspect.BlockOnChild):
		sources = g.listRunningProcesses(instant, func(index int) bool { return g.Processes[index].Parent == waited.process })
		if index := slices.IndexFunc(sources, func(child int) bool {
			return uint64(g.Processes[child].PID) == waited.block.Record.Access.Entry.Arguments[0]
		}); index >= 0 {
			return sources[index]
		}
	case waited.awaited != nil && !waited.awaited.IsOutput && (len(waited.awaited.LastPayload) == 0 || !waited.awaited.Description.IsTerminalMaster):
		for _, end := range g.listOtherEnds(waited.awaited.Handle, instant) {
			sources = append(sources, end.Process)
		}
	}
	if len(sources) == 0 {
		return -1
	}
	// Of several, it is the first to end with the wait or after it. A background job lasts longer.
	getDelay := func(index int) time.Duration {
		_, end := g.getLifetime(index)
		return end.Sub(waited.end).Abs()
	}
	return slices.MinFunc(sources, func(first, second int) int { return cmp.Compare(getDelay(first), getDelay(second)) })
}

// listOtherEnds returns the handles by which other processes had the opposite end of a pipe, a socket pair or a terminal open at instant.
func (g *conflictGraph) listOtherEnds(end *inspect.Handle, instant time.Time) []*inspect.Handle {
	own := end.Description
	isFIFO := own.Kind == descriptor.KindPipe && !own.IsPair && path.IsAbs(own.Path)
	if !own.IsPair && own.Terminal == "" && !isFIFO {
		return nil
	}
	processIndexes := g.listRunningProcesses(instant, func(index int) bool {
		return index != end.Process && (g.GetScriptIndex(index) == g.GetScriptIndex(end.Process) || isFIFO && g.isOnSameHost(index, end.Process))
	})
	return g.listHandles(processIndexes, func(handle *inspect.Handle) bool {
		other := handle.Description
		return handle.IsOpenAt(instant) && (own.IsPair && other.ID.Process == own.ID.Process && other.ID.Access == own.ID.Access && other.ID.Ordinal != own.ID.Ordinal ||
			own.Terminal != "" && other.Terminal == own.Terminal && other.IsTerminalMaster != own.IsTerminalMaster || isFIFO && other.Path == own.Path && other.OpenFlags&unix.O_ACCMODE != own.OpenFlags&unix.O_ACCMODE)
	})
}

func (e *Explainer) isOnSameHost(first, second int) bool {
	return e.Processes[first].Script.BootID == e.Processes[second].Script.BootID
}

// getOpenedPath returns the path whose open blocked, or "".
func getOpenedPath(block *inspect.Block) string {
	if block.Kind != inspect.BlockInCall || !block.Record.GetCall().IsOpen() {
		return ""
	}
	return string(block.Record.Access.Entry.Buffers.Find(event.RolePath))
}

func findSubscription(sent *request) *operation {
	return findFirst(sent.operations, func(own *operation) bool { return own.Kind == protocol.KindSubscribe })
}
