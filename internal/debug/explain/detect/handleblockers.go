package detect

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// These blockers come from what processes had open: connections, listeners, file locks and pipes.

// isSamePeer reports whether two processes reach one peer at an address.
func (d *Detector) isSamePeer(first, second int, address descriptor.Address) bool {
	return traffic.NewEndpoint(d.Processes[first].Script, address, false) == traffic.NewEndpoint(d.Processes[second].Script, address, false)
}

func (d *Detector) newHandleBlocker(held *inspect.Handle, kind finding.Kind, note string, stated *fact.Fact) *blocker {
	found := &blocker{process: held.Process, thread: held.GetThread(), kind: kind, strength: strengthExact, end: held.End, fact: stated}
	if held.Setup != nil {
		found.steps = []*graph.Step{d.NewNotedStep(held.Setup, note)}
	}
	return found
}

// listScannableProcesses returns every process of a small run, and the shortest ones of a large run. No index says who listens.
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

// findListener returns the recorded process that listened on an address: during a wait, too late, or no longer. It may return nil.
func (d *Detector) findListener(waited *graph.Wait, address descriptor.Address) (found *blocker) {
	for _, handle := range d.listListeners(waited.Process, address) {
		found = d.newHandleBlocker(handle, finding.KindError, "listens there", fact.NewListener(d.Graph, handle, waited.End))
		if handle.Setup.GetTime().After(waited.End) {
			found.kind = finding.EarlyRead
			break
		} else if handle.End.After(waited.GetMiddle()) {
			found.kind = finding.Timeout
			break
		}
	}
	return found
}

// listFileLockHolders returns the processes that had a lock which excluded the one that a wait was for.
func (d *Detector) listFileLockHolders(waited *graph.Wait) (blockers []*blocker) {
	needed, _ := waited.Block.Record.ParseFileLock()
	instant := waited.GetMiddle()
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
		found := d.newHandleBlocker(owners[0], finding.LockWait, "", nil)
		found.key, found.steps = needed.Path, []*graph.Step{d.NewNotedStep(taken, "takes the lock")}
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
		found.fact = fact.NewFileLockHold(d.Graph, taken, owners[0], found.end)
		blockers = append(blockers, found)
	}
	return blockers
}

// listPipeBlockers returns the processes that had the other end of a pipe or a terminal open.
func (d *Detector) listPipeBlockers(waited *graph.Wait) (blockers []*blocker) {
	for _, end := range d.ListOtherEnds(waited.Awaited.Handle, waited.GetMiddle()) {
		blockers = append(blockers, d.newHandleBlocker(end, finding.Timeout, "", fact.NewOtherEnd(d.Graph, end)))
	}
	return blockers
}

// addListener names the recorded process that listened on the address of a refused connect or bind.
func (d *Detector) addListener(found *finding.Finding, call graph.FailedCall) {
	address := cmp.Or(call.Description, &descriptor.Description{}).Remote
	if address.IsZero() && call.Access != nil {
		address = descriptor.ParseAddress(call.Access.Entry.Buffers.Find(event.RolePeerAddress))
	}
	server := d.findListener(&graph.Wait{Process: call.Process, Start: call.GetTime(), End: call.GetTime()}, address)
	if server == nil || (call.Errno == unix.EADDRINUSE) != (server.kind == finding.Timeout) {
		return
	}
	found.Kind, found.AccessSteps = server.kind, append(found.AccessSteps, server.steps...)
	if call.Errno == unix.EADDRINUSE {
		found.Kind = finding.WriteConflict
	}
	found.AddFacts(server.fact)
}
