package graph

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

// TimeTolerance bounds the difference between the times at which two actors see one event.
const TimeTolerance = 40 * time.Millisecond

// Wait is an interval in which an actor made no progress. It has a request, a block or both.
type Wait struct {
	Process    int
	Thread     uint32
	Start, End time.Time
	// Request was outstanding, or was the last of AttemptCount equal attempts.
	Request      *Request
	AttemptCount int
	Block        *inspect.Block
	// Awaited is the descriptor of the block that mattered, or nil.
	Awaited *inspect.Awaited
	// IsIdle means that request had its whole reply, so that the actor waited for more output or for a notification.
	IsIdle bool
	// focus is the middle of the wait that led to this one, or zero.
	focus time.Time
}

// GetDuration returns the length of the wait.
func (w *Wait) GetDuration() time.Duration { return w.End.Sub(w.Start) }

// GetMiddle returns an instant at which whatever delayed the wait was certainly held.
func (w *Wait) GetMiddle() time.Time {
	if w.AttemptCount > 1 {
		return w.Request.SendTime
	} else if !w.focus.IsZero() {
		return w.focus
	}
	return w.Start.Add(w.GetDuration() / 2)
}

// HasBlock reports whether the wait has a block of one of kinds.
func (w *Wait) HasBlock(kinds ...inspect.BlockKind) bool {
	return w.Block != nil && slices.Contains(kinds, w.Block.Kind)
}

// IsOnSemaphore reports whether the wait is for a POSIX or System V semaphore.
func (w *Wait) IsOnSemaphore() bool {
	return w.HasBlock(inspect.BlockInCall) &&
		slices.Contains([]event.Call{event.CallSemaphoreWait, unix.SYS_SEMOP, unix.SYS_SEMTIMEDOP}, w.Block.Record.GetCall())
}

// IsCompletedOutput reports whether the block of a wait was a send or a poll for buffer space that succeeded, however slowly.
// A send that a signal or SO_SNDTIMEO ends also has a positive result, which is less than its size.
func (w *Wait) IsCompletedOutput() bool {
	if !w.Block.IsSatisfied || len(w.Block.Awaited) != 1 || !w.Block.Awaited[0].IsOutput {
		return false
	}
	made := w.Block.Record.Access
	hasSizeArgument := made.Entry.Call == unix.SYS_WRITE || made.Entry.Call == unix.SYS_SENDTO
	if hasSizeArgument {
		return uint64(made.Exit.Result) >= made.Entry.Arguments[2]
	}
	return !made.IsSend() || made.Entry.Call == unix.SYS_SENDMMSG ||
		made.Exit.Result >= int64(len(made.Entry.Buffers.Find(event.RolePayload)))
}

// IsSame reports whether two waits are for the same request, loop or block.
func (w *Wait) IsSame(other *Wait) bool {
	if w.Request == nil || other.Request == nil {
		return w.Request == other.Request && w.Block == other.Block
	}
	return w.Request == other.Request || w.AttemptCount > 1 && w.Start.Equal(other.Start)
}

// IsOutstandingAt reports whether the request had been sent at instant, and its reply was not complete.
func (r *Request) IsOutstandingAt(instant time.Time) bool {
	return !r.IsNotification && !r.SendTime.After(instant) && (r.ReplyAccess == 0 || r.ReplyTime.After(instant))
}

// ListProcessRequests returns the requests that a process sent up to an instant, latest first.
func (g *Graph) ListProcessRequests(processIndex int, until time.Time) (requests []*Request) {
	for _, candidate := range slices.Backward(g.ByScript[g.GetScriptIndex(processIndex)]) {
		if candidate.ID.Process == processIndex && !candidate.IsNotification && !candidate.SendTime.After(until) {
			requests = append(requests, candidate)
		}
	}
	slices.SortStableFunc(requests, func(first, second *Request) int { return second.SendTime.Compare(first.SendTime) })
	return requests[:min(len(requests), MaxSearchDistance)]
}

// NewRequestWait returns the wait for a reply that came at end or later, or for a loop that ends with the request.
func (g *Graph) NewRequestWait(last *Request, end time.Time) *Wait {
	waited := &Wait{Process: last.ID.Process, Thread: last.Thread, Start: last.SendTime, End: end, Request: last, AttemptCount: 1}
	earlier, _ := SplitRequests(g.ByScript[g.GetScriptIndex(last.ID.Process)], last)
	isRefused, attempts := last.IsRefused(), []*Request{last}
	for _, previous := range slices.Backward(earlier[max(len(earlier)-4*MaxSearchDistance, 0):]) {
		if !previous.IsSameAttempt(last) || !g.IsSameActor(previous, last) {
			continue
		} else if last.ReplyAccess == 0 || previous.IsRefused() != isRefused || !isRefused && !previous.HasSameResult(last) ||
			waited.Start.Sub(previous.SendTime) > MaxPollInterval {
			break
		}
		waited.Start, attempts = previous.SendTime, append(attempts, previous)
	}
	if waited.AttemptCount = len(attempts); g.isBatchLoop(attempts) {
		waited.Start, waited.AttemptCount = last.SendTime, 1
	}
	return waited
}

// IsSameAttempt reports whether two requests are equal, or are rejected attempts at one key that differ in their tokens.
func (r *Request) IsSameAttempt(other *Request) bool {
	if r.ChannelID != other.ChannelID {
		return false
	}
	hasSameTarget := len(r.Operations) > 0 && len(other.Operations) > 0 && r.Operations[0].Target == other.Operations[0].Target
	return r.HasSameText(other) && (hasSameTarget || !r.IsFile) ||
		hasSameTarget && !r.IsFile && !r.Operations[0].IsWide() && r.Operations[0].Rejection != protocol.RejectionNone &&
			r.Operations[0].Rejection == other.Operations[0].Rejection
}

// HasSameResult reports whether two reads saw the same, although their replies may differ in a revision or a date.
func (r *Request) HasSameResult(other *Request) bool {
	return !r.readsOtherPartOfFile(other) &&
		(r.Summary == other.Summary || len(r.Operations) > 0 && !r.HasMutation() &&
			slices.EqualFunc(r.Operations, other.Operations, (*Operation).HasEqualValue))
}

// readsOtherPartOfFile reports whether two reads through one open file description returned different bytes, as those of a loop over its
// lines do.
func (r *Request) readsOtherPartOfFile(other *Request) bool {
	return r.IsFile && !r.FollowsFile && !other.FollowsFile && r.Opening.Number != 0 && r.Opening == other.Opening &&
		!bytes.Equal(r.Received, other.Received)
}

// NewBlockWait attributes a block to the descriptor on which most was outstanding. focus may be zero.
func (g *Graph) NewBlockWait(processIndex int, block *inspect.Block, focus time.Time) *Wait {
	waited := &Wait{Process: processIndex, Thread: block.Thread, Start: block.Start, End: block.End, Block: block, focus: focus}
	var requests []*Request
	if len(block.Awaited) > 0 || block.Kind == inspect.BlockOnThread || block.Kind == inspect.BlockWithoutCall {
		requests = g.ListProcessRequests(processIndex, waited.GetMiddle())
	}
	candidates := block.Awaited
	// A library's reader thread waits on the socket for the thread that sent the request. A binary request does not show that a reply is due.
	for _, reading := range g.GetTimeline(processIndex).Blocks {
		if len(block.Awaited) == 0 && !reading.Start.After(waited.GetMiddle()) && reading.End.After(waited.GetMiddle()) {
			for _, awaited := range reading.Awaited {
				if index := slices.IndexFunc(requests, func(own *Request) bool { return own.Thread == block.Thread }); index >= 0 &&
					requests[index].IsSentOn(awaited.Handle) && !requests[index].IsBinary() &&
					block.Start.Sub(requests[index].GetEndTime()) < inspect.MaxLoopWork {
					candidates = append(slices.Clip(candidates), awaited)
				}
			}
		}
	}
	bestRank := 0
	for index := range candidates {
		awaited := &candidates[index]
		var last *Request
		for _, own := range requests {
			if own.IsSentOn(awaited.Handle) &&
				(last == nil || rankRequest(own, waited.GetMiddle()) > rankRequest(last, waited.GetMiddle())) {
				last = own
			}
		}
		if rank := rankDescriptor(awaited, last, waited.GetMiddle()); rank > bestRank {
			bestRank, waited.Awaited, waited.Request = rank, awaited, last
		}
	}
	if waited.Request != nil {
		waited.AttemptCount, waited.IsIdle = 1, !waited.Request.IsOutstandingAt(waited.GetMiddle())
		if !waited.IsIdle {
			waited.focus, waited.Start = waited.GetMiddle(), waited.Request.SendTime
			if block.IsSatisfied || waited.Request.ReplyTime.After(block.End) && !focus.IsZero() {
				waited.End = cmp.Or(waited.Request.ReplyTime, block.End)
			}
		}
	}
	return waited
}

// rankRequest orders the decoded requests of one connection by how likely a wait was for them. Of equal ones the last counts.
func rankRequest(sent *Request, instant time.Time) int {
	switch {
	case sent.IsOutstandingAt(instant) && !sent.IsOpaque:
		return 2
	case FindSubscription(sent) != nil:
		return 1
	default:
		return 0
	}
}

// rankDescriptor is 0 for a descriptor by which an event loop wakes itself.
func rankDescriptor(awaited *inspect.Awaited, last *Request, instant time.Time) int {
	switch description := awaited.Description; {
	case last != nil && (last.IsOutstandingAt(instant) || FindSubscription(last) != nil):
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

// FindReplyWait returns the wait of a process for the reply to a request, or nil if it did not wait.
// The blocks of other threads count only if isAnyThread or the sender sleeps in a loop, since a library's reader thread also polls when
// idle.
func (g *Graph) FindReplyWait(sent *Request, isAnyThread bool) *Wait {
	const minSleepCount = 5
	isAnyThread = isAnyThread || slices.ContainsFunc(g.GetTimeline(sent.ID.Process).Blocks, func(block *inspect.Block) bool {
		return block.Kind == inspect.BlockInSleep && block.Thread == sent.Thread && block.CallCount >= minSleepCount &&
			block.Start.Sub(sent.SendTime).Abs() < inspect.MaxLoopWork && block.End.Sub(sent.GetEndTime()) > inspect.MaxLoopWork
	})
	limit := time.Time{}
	for _, later := range g.ByScript[g.GetScriptIndex(sent.ID.Process)] {
		if later.ID.Process == sent.ID.Process && later.Connection == sent.Connection && later.Access > sent.Access &&
			!later.IsNotification && sent.Sent != nil && (limit.IsZero() || later.SendTime.Before(limit)) {
			limit = later.SendTime
		}
	}
	for _, block := range slices.Backward(g.GetTimeline(sent.ID.Process).Blocks) {
		if !block.End.After(sent.GetEndTime()) || !limit.IsZero() && !block.Start.Before(limit) {
			continue
		}
		waited := &Wait{Process: sent.ID.Process, Thread: sent.Thread, Start: sent.SendTime, End: block.End, Request: sent, AttemptCount: 1,
			Block: block, IsIdle: !sent.IsOutstandingAt(block.End)}
		if index := slices.IndexFunc(block.Awaited, func(awaited inspect.Awaited) bool {
			return sent.IsSentOn(awaited.Handle)
		}); index >= 0 && (isAnyThread || block.Thread == sent.Thread) {
			waited.Awaited = &block.Awaited[index]
		} else if block.Thread == sent.Thread && block.Kind == inspect.BlockOnThread && !block.IsSatisfied {
			if reading := g.NewBlockWait(sent.ID.Process, block, time.Time{}); reading.Request == sent {
				waited.Awaited = reading.Awaited
			}
		}
		if waited.Awaited != nil {
			return waited
		}
	}
	return nil
}

// FindActiveWait returns what an actor waited for during most of outer, or nil. An actor continues in the parent of
// a process that has ended, and in the child or the writer of a pipe for which a process waits.
func (g *Graph) FindActiveWait(processIndex int, thread uint32, outer *Wait) *Wait {
	const maxDepth = 16
	for processIndex >= 0 && !g.IsRunningAt(processIndex, outer.GetMiddle()) {
		processIndex, thread = g.Processes[processIndex].Parent, 0
	}
	if processIndex < 0 {
		return nil
	}
	waited := g.FindThreadWait(processIndex, thread, outer)
	// A library's I/O thread sends the requests of the main thread, and polls its descriptors between them.
	if thread != 0 && waited != nil && g.isIdlePoll(waited) {
		waited = g.FindThreadWait(processIndex, 0, outer)
	}
	// In a runtime that moves its tasks between threads, the one that made a request is idle afterwards.
	for _, block := range g.GetTimeline(processIndex).Blocks {
		if isIdle := waited == nil || waited.IsIdle && !waited.Request.IsOpaque ||
			waited.Request == nil && waited.HasBlock(inspect.BlockWithoutCall); isIdle && block.Kind == inspect.BlockOnChild &&
			block.Start.Before(outer.GetMiddle()) && block.End.After(outer.GetMiddle()) {
			waited = g.NewBlockWait(processIndex, block, outer.GetMiddle())
		}
	}
	for depth := 0; waited != nil && !waited.IsSame(outer) && depth < maxDepth; depth++ {
		source := g.FindSourceProcess(waited, outer.GetMiddle())
		if source < 0 {
			break
		}
		inner := g.FindThreadWait(source, 0, outer)
		if inner == nil || inner.IsSame(outer) && outer.HasBlock(inspect.BlockOnChild) {
			break
		}
		waited = inner
	}
	if waited == nil || waited.HasBlock(inspect.BlockInSleep) {
		return cmp.Or(g.findRetryLoop(processIndex, outer), waited)
	}
	return waited
}

// isIdlePoll reports whether a wait is for descriptors on which nothing was due: connections whose decoded
// requests all had their replies, and pipes by which the process wakes itself.
func (g *Graph) isIdlePoll(waited *Wait) bool {
	switch sent, awaited := waited.Request, waited.Awaited; {
	case !waited.HasBlock(inspect.BlockOnDescriptors) || awaited != nil && (awaited.IsOutput || awaited.IsConnecting):
		return false
	case sent != nil:
		// The outcome of an HTTP request or a command is known before its output is complete.
		return waited.IsIdle && !sent.IsOpaque && sent.Outcome != protocol.OutcomeUnknown && FindSubscription(sent) == nil &&
			(sent.IsDatabaseRequest() || sent.Traits.HasAny(protocol.TraitConfiguration) && sent.ReplyEnd != protocol.EndPrompt)
	default:
		return awaited == nil || awaited.Description.IsPair && len(g.ListOtherEnds(awaited.Handle, waited.GetMiddle())) == 0
	}
}

// FindThreadWait prefers an outstanding request to a block, and any other block to a sleep, which may be part of a loop.
func (g *Graph) FindThreadWait(processIndex int, thread uint32, outer *Wait) *Wait {
	var best *inspect.Block
	middle := outer.GetMiddle()
	for _, block := range g.GetTimeline(processIndex).Blocks {
		if block.Thread == thread && !block.Start.After(middle) && !block.End.Before(middle) &&
			(best == nil || best.Kind == inspect.BlockInSleep) {
			best = block
		}
	}
	var waited *Wait
	if best != nil {
		waited = g.NewBlockWait(processIndex, best, middle)
	}
	if waited == nil || waited.Request == nil && waited.HasBlock(inspect.BlockOnThread, inspect.BlockWithoutCall) {
		for _, own := range g.ListProcessRequests(processIndex, middle) {
			if own.Thread == thread && own.ReplyTime.After(middle) && own.ReplyTime.Sub(own.SendTime) > TimeTolerance && !own.IsFile {
				return g.NewRequestWait(own, own.ReplyTime)
			}
		}
	}
	return waited
}

// findRetryLoop returns the loop of refused attempts that a process or its children made during outer, or nil.
func (g *Graph) findRetryLoop(processIndex int, outer *Wait) *Wait {
	for _, own := range slices.Backward(g.ByScript[g.GetScriptIndex(processIndex)]) {
		if own.SendTime.After(outer.Start) && own.SendTime.Before(outer.End) && own.IsRefused() &&
			g.IsInSubtree(own.ID.Process, processIndex) {
			if loop := g.NewRequestWait(own, own.GetEndTime()); loop.AttemptCount > 1 {
				return loop
			}
		}
	}
	return nil
}

// FindSourceProcess returns the child for whose end a wait was, or the process whose output it read, or -1.
func (g *Graph) FindSourceProcess(waited *Wait, instant time.Time) int {
	source, _ := g.findSourceProcess(waited, instant)
	return source
}

// IsAwaitedChildGuessed reports whether a child that signaled the waiter may be the awaited one as well as
// the result of FindSourceProcess. The calls of a shell are the same in both cases.
func (g *Graph) IsAwaitedChildGuessed(waited *Wait) bool {
	_, isGuessed := g.findSourceProcess(waited, waited.GetMiddle())
	return isGuessed
}

func (g *Graph) findSourceProcess(waited *Wait, instant time.Time) (source int, isGuessed bool) {
	var sources []int
	switch {
	case waited.HasBlock(inspect.BlockOnChild):
		sources = g.ListRunningProcesses(instant, func(index int) bool { return g.Processes[index].Parent == waited.Process })
		if index := slices.IndexFunc(sources, func(child int) bool {
			return uint64(g.Processes[child].PID) == waited.Block.Record.Access.Entry.Arguments[0]
		}); index >= 0 {
			return sources[index], false
		}
	case waited.Awaited != nil && !waited.Awaited.IsOutput &&
		(len(waited.Awaited.LastPayload) == 0 || !waited.Awaited.Description.IsTerminalMaster):
		for _, end := range g.ListOtherEnds(waited.Awaited.Handle, instant) {
			sources = append(sources, end.Process)
		}
	}
	if len(sources) == 0 {
		return -1, false
	}
	// Of several, it is the first to end with the wait or after it. A background job lasts longer.
	getDelay := func(index int) time.Duration {
		_, end := g.GetLifetime(index)
		return end.Sub(waited.End).Abs()
	}
	nearest := slices.MinFunc(sources, func(first, second int) int { return cmp.Compare(getDelay(first), getDelay(second)) })
	// A watchdog ends with the wait because it interrupted that wait.
	if waited.HasBlock(inspect.BlockOnChild) {
		if child := g.findForegroundChild(waited, sources, instant); child >= 0 && g.hasSignaledWaiter(nearest, waited) {
			return child, true
		}
	}
	return nearest, false
}

// hasSignaledWaiter reports whether sender sent a signal to the PID of the process of waited after that wait began.
func (g *Graph) hasSignaledWaiter(sender int, waited *Wait) (isSent bool) {
	g.KeepReadError(g.timelines.visitRecords(sender, func(record *inspect.Record) (bool, error) {
		isSent = getSentSignal(record) != 0 && record.GetCall() == unix.SYS_KILL && record.GetTime().After(waited.Start) &&
			int32(record.Access.Entry.Arguments[0]) == int32(g.Processes[waited.Process].PID)
		return !isSent, nil
	}))
	return isSent
}

// findForegroundChild returns the one of children for which an interrupted wait4 of a shell was, or -1 if that is not known. A shell
// gives a background job /dev/null as its standard input. If it did so for an earlier child, then a last child that runs a program
// with the standard input of the script is no such job.
func (g *Graph) findForegroundChild(waited *Wait, children []int, instant time.Time) int {
	if len(children) < 2 || waited.Block.IsSatisfied || waited.Block.Record.GetCall() != unix.SYS_WAIT4 {
		return -1
	}
	hasHandle := func(child int, isMatch func(*descriptor.Description) bool) bool {
		return slices.ContainsFunc(g.GetTimeline(child).Handles, func(handle *inspect.Handle) bool {
			return handle.IsOpenAt(instant) && isMatch(handle.Description)
		})
	}
	hasStdin := func(child int) bool {
		return hasHandle(child, func(open *descriptor.Description) bool { return open.Stream == descriptor.Stdin })
	}
	isBackgroundJob := func(child int) bool {
		return !hasStdin(child) && hasHandle(child, func(open *descriptor.Description) bool {
			return open.Path == "/dev/null" && int(open.ID.Process) == child && open.OpenFlags&unix.O_ACCMODE == unix.O_RDONLY
		})
	}
	last := slices.Max(children)
	// A subshell keeps a copy of the standard input that it redirects.
	if slices.Equal(g.Processes[last].Argv, g.Processes[waited.Process].Argv) || !hasStdin(last) ||
		!slices.ContainsFunc(children, isBackgroundJob) {
		return -1
	}
	return last
}

// ListOtherEnds returns the handles by which other processes had the opposite end of a pipe, a socket pair or a terminal open at instant.
func (g *Graph) ListOtherEnds(end *inspect.Handle, instant time.Time) []*inspect.Handle {
	own := end.Description
	isFIFO := own.Kind == descriptor.KindPipe && !own.IsPair && path.IsAbs(own.Path)
	if !own.IsPair && own.Terminal == "" && !isFIFO {
		return nil
	}
	processIndexes := g.ListRunningProcesses(instant, func(index int) bool {
		return index != end.Process && (g.GetScriptIndex(index) == g.GetScriptIndex(end.Process) ||
			isFIFO && g.IsOnSameHost(index, end.Process))
	})
	return g.ListHandles(processIndexes, func(handle *inspect.Handle) bool {
		other := handle.Description
		return handle.IsOpenAt(instant) && (own.IsPair && other.ID.Process == own.ID.Process && other.ID.Access == own.ID.Access &&
			other.ID.Ordinal != own.ID.Ordinal ||
			own.Terminal != "" && other.Terminal == own.Terminal && other.IsTerminalMaster != own.IsTerminalMaster ||
			isFIFO && other.Path == own.Path && other.OpenFlags&unix.O_ACCMODE != own.OpenFlags&unix.O_ACCMODE)
	})
}

// IsOnSameHost reports whether two processes ran under one kernel.
func (r *Reader) IsOnSameHost(first, second int) bool {
	return r.Processes[first].Script.BootID == r.Processes[second].Script.BootID
}

// GetOpenedPath returns the path whose open blocked, or "".
func GetOpenedPath(block *inspect.Block) string {
	if block.Kind != inspect.BlockInCall || !block.Record.GetCall().IsOpen() {
		return ""
	}
	return string(block.Record.Access.Entry.Buffers.Find(event.RolePath))
}

// FindSubscription returns the operation by which a request subscribed, or nil.
func FindSubscription(sent *Request) *Operation {
	return FindFirst(sent.Operations, func(own *Operation) bool { return own.Kind == protocol.KindSubscribe })
}
