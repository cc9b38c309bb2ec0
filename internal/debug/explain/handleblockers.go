package explain

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
)

// These blockers come from what processes had open: connections, listeners, file locks, pipes and threads.

// isSamePeer reports whether two processes reach one peer at an address.
func (e *Explainer) isSamePeer(first, second int, address descriptor.Address) bool {
	return traffic.NewEndpoint(e.Processes[first].Script, address, false) == traffic.NewEndpoint(e.Processes[second].Script, address, false)
}

func (e *Explainer) newHandleBlocker(held *inspect.Handle, kind Kind, evidence strength, note, format string, arguments ...any) *blocker {
	found := &blocker{process: held.Process, thread: held.GetThread(), kind: kind, strength: evidence, start: held.Start, end: held.End, text: fmt.Sprintf(format, arguments...)}
	if held.Setup != nil {
		found.steps = []*Step{e.newNotedStep(held.Setup, note)}
	}
	return found
}

func (e *Explainer) newNotedStep(record *inspect.Record, note string) *Step {
	step := e.newAccessStep(record)
	step.Note = note
	return step
}

// listScannableProcesses returns every process of a small run, and the shortest ones of a large run. No index says who listens or opens a FIFO.
func (g *conflictGraph) listScannableProcesses() []int {
	const maxEventCount = maxScanEventCount / 10
	processIndexes := g.ListProcessIndexes()
	if g.isSmall() {
		return processIndexes
	}
	g.addSearchLimit(limitTimelines)
	slices.SortStableFunc(processIndexes, func(first, second int) int {
		return cmp.Compare(g.Processes[first].EventCount, g.Processes[second].EventCount)
	})
	var eventCount uint64
	return slices.DeleteFunc(processIndexes, func(index int) bool {
		eventCount += g.Processes[index].EventCount
		return eventCount > maxEventCount
	})
}

// isListeningOn reports whether a socket is bound to an address that client used.
func (e *Explainer) isListeningOn(socket *inspect.Handle, client int, address descriptor.Address) bool {
	local := socket.Description.Local
	isWildcard := local.IP.Port() == address.IP.Port() && address.Path == "" && (local.IP.Addr().IsUnspecified() || address.IP.Addr().IsUnspecified()) && e.isOnSameHost(socket.Process, client)
	return !address.IsZero() && socket.Setup != nil && socket.Setup.GetCall() != unix.SYS_CONNECT && (isWildcard || (local == address || address.Path != "" && strings.HasSuffix(local.Path, "/"+address.Path)) && e.isSamePeer(socket.Process, client, address))
}

// listListeners returns the sockets by which recorded processes served an address that client used, in order of time.
func (g *conflictGraph) listListeners(client int, address descriptor.Address) []*inspect.Handle {
	listeners := g.listHandles(g.listScannableProcesses(), func(handle *inspect.Handle) bool { return g.isListeningOn(handle, client, address) })
	slices.SortStableFunc(listeners, func(first, second *inspect.Handle) int { return first.Setup.GetTime().Compare(second.Setup.GetTime()) })
	return listeners
}

// findListener returns the recorded process that listened on an address: during a wait, too late, or no longer. It returns nil if there is none.
func (g *conflictGraph) findListener(waited *wait, address descriptor.Address) (found *blocker) {
	for _, handle := range g.listListeners(waited.process, address) {
		switch listenTime := handle.Setup.GetTime(); {
		case listenTime.After(waited.end):
			return g.newHandleBlocker(handle, EarlyRead, strengthExact, "listens too late", "came too late: %s connected %s before %s listened there",
				g.GetProcessName(waited.process), g.describeDuration(waited.end, listenTime), g.GetProcessName(handle.Process))
		case handle.End.After(waited.getMiddle()):
			return g.newHandleBlocker(handle, Timeout, strengthExact, "listens there", "listened on that address%s", g.describeServedClient(handle, waited))
		default:
			found = g.newHandleBlocker(handle, KindError, strengthExact, "listened until it closed the socket or ended", "had listened there until %s earlier", g.describeDuration(handle.End, waited.end))
		}
	}
	return found
}

// describeServedClient names the other client whose connection a recorded server had accepted last before the middle of a wait, and still had open.
func (g *conflictGraph) describeServedClient(listener *inspect.Handle, waited *wait) string {
	accepted := g.listHandles([]int{listener.Process}, func(handle *inspect.Handle) bool {
		return handle.Description.IsAccepted && handle.IsOpenAt(waited.getMiddle())
	})
	for _, server := range slices.Backward(accepted) {
		for _, client := range g.listHandles(g.listRunningProcesses(server.Start, func(index int) bool { return index != waited.process }), func(handle *inspect.Handle) bool {
			return handle.Description.IsSocket() && handle.Description.Local == server.Description.Remote && handle.Peer == server.Description.Local
		}) {
			return ", and was serving a connection of " + g.getHolderName(client.Process, client.GetThread(), waited)
		}
	}
	return ""
}

// listFileLockHolders returns the processes that had a lock which excluded the one that a wait was for.
func (g *conflictGraph) listFileLockHolders(waited *wait) (blockers []*blocker) {
	needed, _ := waited.block.Record.ParseFileLock()
	instant := waited.getMiddle()
	isUser, isUserScript := map[int]bool{}, map[int]bool{}
	for _, use := range g.requests {
		if use.isFile && string(use.operations[0].Key) == needed.Path && g.isOnSameHost(use.id.Process, waited.process) {
			isUser[use.id.Process], isUserScript[g.GetScriptIndex(use.id.Process)] = true, true
		}
	}
	processIndexes := slices.DeleteFunc(g.ListProcessIndexes(), func(index int) bool {
		return !isUser[index] && (!isUserScript[g.GetScriptIndex(index)] || !g.isRunningAt(index, instant))
	})
	handles := g.listHandles(processIndexes, func(handle *inspect.Handle) bool {
		return handle.Description.Path == needed.Path && handle.IsOpenAt(instant)
	})
	var calls []*inspect.Record
	for _, index := range processIndexes {
		for _, call := range g.getTimeline(index).LockCalls {
			if lock, _ := call.ParseFileLock(); lock.Overlaps(needed) {
				calls = append(calls, call)
			}
		}
	}
	slices.SortStableFunc(calls, func(first, second *inspect.Record) int { return first.GetTime().Compare(second.GetTime()) })
	hasSameOwner := func(first, second *inspect.Record) bool {
		lock, _ := first.ParseFileLock()
		return lock.IsInherited && first.Description.ID == second.Description.ID || !lock.IsInherited && first.Process == second.Process
	}
	for position, taken := range calls {
		lock, _ := taken.ParseFileLock()
		if taken.GetTime().After(instant) || lock.Mode == unix.LOCK_UN || lock.Mode != unix.LOCK_EX && needed.Mode != unix.LOCK_EX || hasSameOwner(taken, waited.block.Record) {
			continue
		}
		owners := slices.DeleteFunc(slices.Clone(handles), func(handle *inspect.Handle) bool {
			return handle.Description.ID != taken.Description.ID || !lock.IsInherited && handle.Process != taken.Process
		})
		next := slices.IndexFunc(calls[position+1:], func(later *inspect.Record) bool { return hasSameOwner(taken, later) })
		if len(owners) == 0 || next >= 0 && calls[position+1+next].GetTime().Before(instant) {
			continue
		}
		found := g.newHandleBlocker(owners[0], LockWait, strengthExact, "", "")
		found.start, found.key, found.steps = taken.GetTime(), needed.Path, []*Step{g.newNotedStep(taken, "takes the lock")}
		if found.process == taken.Process {
			found.thread = taken.Access.Entry.Thread
		}
		for _, owner := range owners {
			if owner.End.After(found.end) {
				found.end = owner.End
			}
		}
		if next >= 0 {
			found.end = calls[position+1+next].GetTime()
		}
		found.text = fmt.Sprintf("held the lock of %s for %s", g.Formatter.FormatText(needed.Path), g.describeDuration(found.start, found.end))
		if opener := int(taken.Description.ID.Process); opener != found.process && !g.isRunningAt(opener, instant) {
			found.text += fmt.Sprintf(": %s had exited, but %s had inherited the descriptor", g.GetProcessName(opener), g.describeProcess(found.process))
		}
		blockers = append(blockers, found)
	}
	return blockers
}

// listPipeBlockers returns the processes that had the other end of a pipe or a terminal open, and did not use it.
func (g *conflictGraph) listPipeBlockers(waited *wait) (blockers []*blocker) {
	text := "had the other end open and wrote nothing more"
	if waited.awaited.IsOutput {
		text = "had the other end open and did not read it"
	}
	for _, end := range g.listOtherEnds(waited.awaited.Handle, waited.getMiddle()) {
		found := g.newHandleBlocker(end, Timeout, strengthExact, "", "%s", text)
		if parent := g.Processes[end.Process].Parent; parent >= 0 && !waited.awaited.IsOutput {
			found.text = fmt.Sprintf("(%s) %s", g.formatCommand(end.Process), text)
			if parent != waited.process && !g.isRunningAt(parent, waited.getMiddle()) {
				found.text += fmt.Sprintf(": it had inherited it from %s, which had exited", g.GetProcessName(parent))
			}
		}
		blockers = append(blockers, found)
	}
	return blockers
}

// listLateOpeners returns the first process that opened a FIFO, or connected to a listener, after another had given up waiting for that.
func (g *conflictGraph) listLateOpeners(waited *wait) []*blocker {
	name, verb := getOpenedPath(waited.block), "opened it"
	isOpener := func(handle *inspect.Handle) bool {
		return handle.Description.Kind == descriptor.KindPipe && path.Base(handle.Description.Path) == path.Base(name) && g.isOnSameHost(handle.Process, waited.process)
	}
	if listener := waited.awaited; listener != nil && listener.Setup != nil && listener.Setup.GetCall() == unix.SYS_LISTEN {
		verb, isOpener = "connected", func(handle *inspect.Handle) bool {
			return g.isListeningOn(listener.Handle, handle.Process, handle.Peer)
		}
	} else if name == "" {
		return nil
	}
	ends := g.listHandles(g.listScannableProcesses(), func(handle *inspect.Handle) bool { return handle.Start.After(waited.end) && isOpener(handle) })
	if len(ends) == 0 {
		return nil
	}
	end := slices.MinFunc(ends, func(first, second *inspect.Handle) int { return first.Start.Compare(second.Start) })
	return []*blocker{g.newHandleBlocker(end, EarlyRead, strengthExact, "comes too late", "%s only %s after that", verb, g.describeDuration(waited.end, end.Start))}
}

// listSemaphoreBlockers returns the other processes of a script that were busy while one waited for a semaphore which they share.
func (g *conflictGraph) listSemaphoreBlockers(waited *wait) (blockers []*blocker) {
	for _, index := range g.listRunningProcesses(waited.getMiddle(), func(index int) bool {
		return index != waited.process && g.GetScriptIndex(index) == g.GetScriptIndex(waited.process)
	}) {
		if inner := g.findThreadWait(index, 0, waited); inner != nil && (inner.request != nil && !inner.isIdle || inner.hasBlock(inspect.BlockOnFileLock, inspect.BlockInSleep)) {
			blockers = append(blockers, &blocker{process: index, kind: LockWait, strength: strengthCircumstantial, text: "was busy, and can have held it"})
		}
	}
	return blockers
}

// listThreadBlockers returns the other threads of a process that waits for one, and its connections that were left in a transaction.
// The recording does not show which thread owns a lock or a pooled connection, so an idle thread ranks below one that has work outstanding.
func (g *conflictGraph) listThreadBlockers(waited *wait) (blockers []*blocker) {
	isListed := map[uint32]bool{waited.thread: true}
	var parked []*blocker
	for _, block := range g.getTimeline(waited.process).Blocks {
		if isListed[block.Thread] {
			continue
		}
		isListed[block.Thread] = true
		inner := g.findThreadWait(waited.process, block.Thread, waited)
		found := &blocker{process: waited.process, thread: block.Thread, kind: LockWait, strength: strengthRelated, text: "was busy, and can have held what it needed"}
		switch {
		case inner == nil:
		case inner.hasBlock(inspect.BlockOnThread, inspect.BlockWithoutCall) && inner.request == nil:
			found.kind, found.text = Deadlock, "was blocked in the same way, and no thread was left to wake them"
			parked = append(parked, found)
		case inner.hasBlock(inspect.BlockInSleep), inner.request != nil && !inner.isIdle && inner.request.waitsForMessage():
			found.strength = strengthCircumstantial
			blockers = append(blockers, found)
		case inner.request != nil && !inner.isIdle, inner.hasBlock(inspect.BlockOnFileLock, inspect.BlockOnChild), inner.awaited != nil && inner.awaited.IsOutput:
			blockers = append(blockers, found)
		}
	}
	if len(parked) == len(isListed)-1 { // no thread was left to wake the others
		blockers = parked
	}
	isSeen := map[uint32]bool{}
	for _, last := range g.listProcessRequests(waited.process, waited.getMiddle()) {
		if isOpen := last.transaction.ID != 0 && !last.transaction.IsCommitted && !last.transaction.IsAborted; !isSeen[last.connection] && isOpen &&
			!last.isOutstandingAt(waited.getMiddle()) && g.getSessionEnd(last).After(waited.getMiddle()) {
			blockers = append(blockers, newRequestBlocker(last, LockWait, strengthRelated, "leaves its transaction open",
				"held a connection to %s, in a transaction that it had left open after %s", display.Escape(last.channel), last.text.Sent))
		}
		isSeen[last.connection] = true
	}
	return blockers
}
