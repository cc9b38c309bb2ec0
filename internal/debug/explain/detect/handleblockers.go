package detect

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
)

// These blockers come from what processes had open: connections, listeners, file locks, pipes and threads.

// isSamePeer reports whether two processes reach one peer at an address.
func (d *Detector) isSamePeer(first, second int, address descriptor.Address) bool {
	return traffic.NewEndpoint(d.Processes[first].Script, address, false) == traffic.NewEndpoint(d.Processes[second].Script, address, false)
}

func (d *Detector) newHandleBlocker(held *inspect.Handle, kind finding.Kind, evidence strength, note, format string,
	arguments ...any) *blocker {
	found := &blocker{process: held.Process, thread: held.GetThread(), kind: kind, strength: evidence, start: held.Start, end: held.End,
		text: fmt.Sprintf(format, arguments...)}
	if held.Setup != nil {
		found.steps = []*graph.Step{d.NewNotedStep(held.Setup, note)}
	}
	return found
}

// listScannableProcesses returns every process of a small run, and the shortest ones of a large run. No index says who listens or opens a
// FIFO.
func (d *Detector) listScannableProcesses() []int {
	const maxEventCount = graph.MaxScanEventCount / 10
	processIndexes := d.ListProcessIndexes()
	if d.IsSmall() {
		return processIndexes
	}
	d.AddSearchLimit(graph.LimitTimelines)
	slices.SortStableFunc(processIndexes, func(first, second int) int {
		return cmp.Compare(d.Processes[first].EventCount, d.Processes[second].EventCount)
	})
	var eventCount uint64
	return slices.DeleteFunc(processIndexes, func(index int) bool {
		eventCount += d.Processes[index].EventCount
		return eventCount > maxEventCount
	})
}

// isListeningOn reports whether a socket is bound to an address that client used.
func (d *Detector) isListeningOn(socket *inspect.Handle, client int, address descriptor.Address) bool {
	local := socket.Description.Local
	isWildcard := local.IP.Port() == address.IP.Port() && address.Path == "" &&
		(local.IP.Addr().IsUnspecified() || address.IP.Addr().IsUnspecified()) && d.IsOnSameHost(socket.Process, client)
	return !address.IsZero() && socket.Setup != nil && socket.Setup.GetCall() != unix.SYS_CONNECT &&
		(isWildcard || (local == address || address.Path != "" && strings.HasSuffix(local.Path, "/"+address.Path)) &&
			d.isSamePeer(socket.Process, client, address))
}

// listListeners returns the sockets by which recorded processes served an address that client used, in order of time.
func (d *Detector) listListeners(client int, address descriptor.Address) []*inspect.Handle {
	listeners := d.ListHandles(d.listScannableProcesses(), func(handle *inspect.Handle) bool {
		return d.isListeningOn(handle, client, address)
	})
	slices.SortStableFunc(listeners, func(first, second *inspect.Handle) int {
		return first.Setup.GetTime().Compare(second.Setup.GetTime())
	})
	return listeners
}

// findListener returns the recorded process that listened on an address: during a wait, too late, or no longer. It returns nil if there is
// none. own is the socket of the wait. A stream socket that is only bound accepts no connection, so it counts only if isBind.
func (d *Detector) findListener(waited *graph.Wait, own *descriptor.Description, address descriptor.Address, isBind bool) (found *blocker) {
	isDatagram := own != nil && own.IsDatagram()
	for _, handle := range d.listListeners(waited.Process, address) {
		switch listenTime := handle.Setup.GetTime(); {
		case handle.Description.IsDatagram() != isDatagram, !isDatagram && !isBind && handle.Setup.GetCall() != unix.SYS_LISTEN:
		case listenTime.After(waited.End):
			return d.newHandleBlocker(handle, finding.EarlyRead, strengthExact, "listens too late",
				"came too late: %s connected %s before %s listened there",
				d.GetProcessName(waited.Process), d.DescribeDuration(waited.End, listenTime), d.GetProcessName(handle.Process))
		case handle.End.After(waited.GetMiddle()):
			return d.newHandleBlocker(handle, finding.Timeout, strengthExact, "listens there", "listened on that address%s",
				d.describeServedClient(handle, waited))
		default:
			found = d.newHandleBlocker(handle, finding.KindError, strengthExact, "listened until it closed the socket or ended",
				"had listened there until %s earlier", d.DescribeDuration(handle.End, waited.End))
		}
	}
	return found
}

// describeServedClient names the other client whose connection a recorded server had accepted last before the middle of a wait, and still
// had open.
func (d *Detector) describeServedClient(listener *inspect.Handle, waited *graph.Wait) string {
	accepted := d.ListHandles([]int{listener.Process}, func(handle *inspect.Handle) bool {
		return handle.Description.IsAccepted && handle.IsOpenAt(waited.GetMiddle())
	})
	for _, server := range slices.Backward(accepted) {
		for _, client := range d.ListHandles(d.ListRunningProcesses(server.Start, func(index int) bool { return index != waited.Process }),
			func(handle *inspect.Handle) bool {
				return handle.Description.IsSocket() && handle.Description.Local == server.Description.Remote &&
					handle.Peer == server.Description.Local
			}) {
			return ", and was serving a connection of " + d.getHolderName(client.Process, client.GetThread(), waited)
		}
	}
	return ""
}

// listFileLockHolders returns the processes that had a lock which excluded the one that a wait was for.
// Of successive holders, those at the end of a wait that failed count.
func (d *Detector) listFileLockHolders(waited *graph.Wait) []*blocker {
	blockers := d.listFileLockHoldersAt(waited, waited.GetMiddle())
	end := waited.End.Add(-graph.TimeTolerance)
	if waited.Block.IsSatisfied || !end.After(waited.GetMiddle()) ||
		slices.ContainsFunc(blockers, func(held *blocker) bool { return held.end.After(end) }) {
		return blockers
	}
	if last := d.listFileLockHoldersAt(waited, end); len(last) > 0 {
		return last
	}
	return blockers
}

// isOtherFile reports whether two descriptions of one path have different inodes, as after that path was removed and created again.
// Each may be nil.
func isOtherFile(first, second *descriptor.Description) bool {
	return first != nil && second != nil && first.Inode != 0 && second.Inode != 0 && first.Inode != second.Inode
}

// findLockedFile returns the description on which a request took a file lock or failed to take it, or nil.
func (d *Detector) findLockedFile(attempt *graph.Request) *descriptor.Description {
	timeline := d.GetTimeline(attempt.ID.Process)
	for _, call := range timeline.LockCalls {
		if call.AccessNumber == attempt.Access {
			return call.Description
		}
	}
	for _, block := range timeline.Blocks {
		if block.Kind == inspect.BlockOnFileLock && block.Record.AccessNumber == attempt.Access {
			return block.Record.Description
		}
	}
	return nil
}

func (d *Detector) listFileLockHoldersAt(waited *graph.Wait, instant time.Time) (blockers []*blocker) {
	needed, _ := waited.Block.Record.ParseFileLock()
	isUser, isUserScript := map[int]bool{}, map[int]bool{}
	for _, use := range d.Requests {
		if use.IsFile && string(use.Operations[0].Key) == needed.Path && d.IsOnSameHost(use.ID.Process, waited.Process) {
			isUser[use.ID.Process], isUserScript[d.GetScriptIndex(use.ID.Process)] = true, true
		}
	}
	processIndexes := slices.DeleteFunc(d.ListProcessIndexes(), func(index int) bool {
		return !isUser[index] && (!isUserScript[d.GetScriptIndex(index)] || !d.IsRunningAt(index, instant))
	})
	handles := d.ListHandles(processIndexes, func(handle *inspect.Handle) bool {
		return handle.Description.Path == needed.Path && handle.IsOpenAt(instant)
	})
	var calls []*inspect.Record
	for _, index := range processIndexes {
		for _, call := range d.GetTimeline(index).LockCalls {
			if lock, _ := call.ParseFileLock(); lock.Overlaps(needed) && !isOtherFile(call.Description, waited.Block.Record.Description) {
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
		if taken.GetTime().After(instant) || lock.Mode == unix.LOCK_UN || lock.Mode != unix.LOCK_EX && needed.Mode != unix.LOCK_EX ||
			hasSameOwner(taken, waited.Block.Record) {
			continue
		}
		owners := slices.DeleteFunc(slices.Clone(handles), func(handle *inspect.Handle) bool {
			return handle.Description.ID != taken.Description.ID || !lock.IsInherited && handle.Process != taken.Process
		})
		next := slices.IndexFunc(calls[position+1:], func(later *inspect.Record) bool { return hasSameOwner(taken, later) })
		if len(owners) == 0 || next >= 0 && calls[position+1+next].GetTime().Before(instant) {
			continue
		}
		found := d.newHandleBlocker(owners[0], finding.LockWait, strengthExact, "", "")
		found.start, found.key = taken.GetTime(), needed.Path
		found.steps = []*graph.Step{d.NewNotedStep(taken, finding.NoteTakesLock)}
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
		found.text = fmt.Sprintf("held the lock of %s for %s", d.Formatter.FormatText(needed.Path),
			d.DescribeDuration(found.start, found.end))
		if opener := int(taken.Description.ID.Process); opener != found.process && !d.IsRunningAt(opener, instant) {
			found.text += fmt.Sprintf(": %s had exited, but %s had inherited the descriptor", d.GetProcessName(opener),
				d.DescribeProcess(found.process))
		}
		blockers = append(blockers, found)
	}
	return blockers
}

// listPipeBlockers returns the processes that had the other end of a pipe or a terminal open, and did not use it.
func (d *Detector) listPipeBlockers(waited *graph.Wait) (blockers []*blocker) {
	text := "had the other end open and wrote nothing more"
	if waited.Awaited.IsOutput {
		text = "had the other end open and did not read it"
	}
	for _, end := range d.ListOtherEnds(waited.Awaited.Handle, waited.GetMiddle()) {
		found := d.newHandleBlocker(end, finding.Timeout, strengthExact, "", "%s", text)
		if parent := d.Processes[end.Process].Parent; parent >= 0 && !waited.Awaited.IsOutput {
			found.text = fmt.Sprintf("(%s) %s", d.FormatCommand(end.Process), text)
			if parent != waited.Process && !d.IsRunningAt(parent, waited.GetMiddle()) {
				found.text += fmt.Sprintf(": it had inherited it from %s, which had exited", d.GetProcessName(parent))
			}
		}
		blockers = append(blockers, found)
	}
	return blockers
}

// listLateOpeners returns the first process that opened a FIFO, or connected to a listener, after another had given up waiting for that.
func (d *Detector) listLateOpeners(waited *graph.Wait) []*blocker {
	name, verb := graph.GetOpenedPath(waited.Block), "opened it"
	isOpener := func(handle *inspect.Handle) bool {
		return handle.Description.Kind == descriptor.KindPipe && path.Base(handle.Description.Path) == path.Base(name) &&
			d.IsOnSameHost(handle.Process, waited.Process)
	}
	if listener := waited.Awaited; listener != nil && listener.Setup != nil && listener.Setup.GetCall() == unix.SYS_LISTEN {
		verb, isOpener = "connected", func(handle *inspect.Handle) bool {
			return !handle.Description.IsDatagram() && d.isListeningOn(listener.Handle, handle.Process, handle.Peer)
		}
	} else if name == "" {
		return nil
	}
	ends := d.ListHandles(d.listScannableProcesses(), func(handle *inspect.Handle) bool {
		return handle.Start.After(waited.End) && isOpener(handle)
	})
	if len(ends) == 0 {
		return nil
	}
	end := slices.MinFunc(ends, func(first, second *inspect.Handle) int { return first.Start.Compare(second.Start) })
	return []*blocker{d.newHandleBlocker(end, finding.EarlyRead, strengthExact, "comes too late", "%s only %s after that", verb,
		d.DescribeDuration(waited.End, end.Start))}
}

// listSemaphoreBlockers returns the other processes of a script that were busy while one waited for a semaphore which they share.
func (d *Detector) listSemaphoreBlockers(waited *graph.Wait) (blockers []*blocker) {
	for _, index := range d.ListRunningProcesses(waited.GetMiddle(), func(index int) bool {
		return index != waited.Process && d.GetScriptIndex(index) == d.GetScriptIndex(waited.Process)
	}) {
		if inner := d.FindThreadWait(index, 0, waited); inner != nil &&
			(inner.Request != nil && !inner.IsIdle || inner.HasBlock(inspect.BlockOnFileLock, inspect.BlockInSleep)) {
			blockers = append(blockers, &blocker{process: index, kind: finding.LockWait, strength: strengthCircumstantial,
				text: "was busy, and can have held it"})
		}
	}
	return blockers
}

// listThreadBlockers returns the other threads of a process that waits for one, and its connections that were left in a transaction.
// The recording does not show which thread owns a lock or a pooled connection, so an idle thread ranks below one that has work outstanding.
func (d *Detector) listThreadBlockers(waited *graph.Wait) (blockers []*blocker) {
	isListed := map[uint32]bool{waited.Thread: true}
	var parked []*blocker
	for _, block := range d.GetTimeline(waited.Process).Blocks {
		if isListed[block.Thread] {
			continue
		}
		isListed[block.Thread] = true
		inner := d.FindThreadWait(waited.Process, block.Thread, waited)
		found := &blocker{process: waited.Process, thread: block.Thread, kind: finding.LockWait, strength: strengthRelated,
			text: "was busy, and can have held what it needed"}
		switch {
		case inner == nil:
		case inner.Request != nil && inner.Request.IsBinary() && inner.HasBlock(inspect.BlockOnDescriptors) &&
			(inner.Request.Thread != block.Thread || len(inner.Block.Awaited) > 1):
			// A library's I/O thread watches its socket whether or not a reply is due.
		case inner.HasBlock(inspect.BlockOnThread) && inner.Request == nil && !inner.Block.IsSatisfied:
			// A wait that ends by its own timeout is also a way to sleep.
			found.strength, found.text = strengthCircumstantial, "was in a wait that ended by its own timeout, and can have held what it needed"
			blockers = append(blockers, found)
			found.isSleeping = true
		case inner.HasBlock(inspect.BlockOnThread, inspect.BlockWithoutCall) && inner.Request == nil:
			found.kind, found.text = finding.Deadlock, "was blocked in the same way, and no thread was left to wake them"
			parked = append(parked, found)
		case inner.HasBlock(inspect.BlockInSleep), inner.Request != nil && !inner.IsIdle && inner.Request.WaitsForMessage():
			found.strength = strengthCircumstantial
			blockers = append(blockers, found)
		case inner.Request != nil && !inner.IsIdle, inner.HasBlock(inspect.BlockOnFileLock, inspect.BlockOnChild),
			inner.Awaited != nil && inner.Awaited.IsOutput:
			blockers = append(blockers, found)
		}
	}
	if len(parked) == len(isListed)-1 { // no thread was left to wake the others
		blockers = parked
	}
	isSeen := map[uint32]bool{}
	for _, last := range d.ListProcessRequests(waited.Process, waited.GetMiddle()) {
		if isOpen := last.Transaction.ID != 0 && !last.Transaction.IsCommitted && !last.Transaction.IsAborted; !isSeen[last.Connection] &&
			isOpen &&
			!last.IsOutstandingAt(waited.GetMiddle()) && d.getSessionEnd(last).After(waited.GetMiddle()) {
			blockers = append(blockers, newRequestBlocker(last, finding.LockWait, strengthRelated, "leaves its transaction open",
				"held a connection to %s, in a transaction that it had left open after %s", display.Escape(last.Channel), last.Text.Sent))
		}
		isSeen[last.Connection] = true
	}
	return blockers
}
