package explain

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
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

// listOpenConnections returns the connections that the peer served during a wait in which it did not serve the waiter's.
// They are no evidence if the peer served one more than that at any time.
func (a *peerActivity) listOpenConnections() (blockers []*blocker) {
	own := a.findSocket(a.sent)
	if a.waited.awaited != nil {
		own = a.waited.awaited.Handle
	}
	if own == nil || own.Description.IsDatagram() {
		return nil
	}
	isRefused := getCapacityPattern().MatchString(a.reply) || getOccupiedPattern().MatchString(a.reply) && a.sent.isNotification // a greeting
	if a.reply != "" && !isRefused {
		return a.listNamedSessions()
	}
	isDropped := !own.Disconnect.IsZero() && own.Disconnect.Sub(own.Start) < inspect.MaxLoopWork && !isRefused
	isRefused = isRefused || isDropped && getCapacityPattern().Match(own.GetLastPayload())
	if !isRefused && !isDropped && !own.FirstReceive.IsZero() && own.FirstReceive.Before(a.waited.end.Add(-timeTolerance)) {
		return a.listNamedSessions()
	}
	clients := a.listClients(func(component *causal.Component) bool { return slices.Contains(component.Addresses, a.sent.address) })
	for _, other := range a.others {
		clients = append(clients, other.id.Process)
	}
	slices.Sort(clients)
	middle := a.waited.getMiddle()
	served := a.listHandles(slices.DeleteFunc(slices.Compact(clients), func(index int) bool {
		start, end := a.getLifetime(index)
		return start.After(a.waited.end) || end.Before(a.waited.start.Add(-time.Minute)) || !a.isSamePeer(index, own.Process, own.Peer)
	}), func(handle *inspect.Handle) bool {
		return handle != own && handle.Peer == own.Peer && int(handle.Description.ID.Process) == handle.Process && !handle.Description.IsDatagram() &&
			!slices.ContainsFunc(a.others, func(other *request) bool {
				return other.isSentOn(handle) && getCapacityPattern().Match(other.received) && other.isFailed()
			})
	})
	if comparable := slices.DeleteFunc(slices.Clone(served), func(handle *inspect.Handle) bool { return !a.isComparableSession(handle) }); len(comparable) > 0 && (isRefused || isDropped) {
		served = comparable
	}
	listServedAt := func(instant time.Time) []*inspect.Handle {
		return slices.DeleteFunc(slices.Clone(served), func(handle *inspect.Handle) bool {
			return !handle.IsOpenAt(instant) || !handle.Disconnect.IsZero() && handle.Disconnect.Before(instant) || !isRefused && (handle.FirstReceive.IsZero() || handle.FirstReceive.After(instant))
		})
	}
	occupants := slices.DeleteFunc(listServedAt(middle), func(handle *inspect.Handle) bool { return !isRefused && handle.FirstReceive.After(own.Start) })
	if len(occupants) == 0 || !isRefused && slices.ContainsFunc(served, func(handle *inspect.Handle) bool {
		isLatest := !slices.ContainsFunc(occupants, func(occupant *inspect.Handle) bool { return handle.Start.Sub(occupant.Start) < timeTolerance })
		return !handle.FirstReceive.IsZero() && (len(listServedAt(handle.FirstReceive)) > len(occupants) || isLatest && handle.FirstReceive.Before(own.Start))
	}) {
		return nil
	}
	// Without a refusal, a request that is slow by itself looks the same, unless the peer answers it quickly at other times or has one idle session.
	evidence := strengthCircumstantial
	isActive := slices.ContainsFunc(a.others, func(other *request) bool {
		return other.isSentOn(occupants[0]) && other.sendTime.After(a.waited.start) && other.replyAccess != 0 && !getReleasePattern().MatchString(other.summary)
	})
	// A session that ends passes its slot to some waiter.
	isOutlasted := !isRefused && slices.ContainsFunc(occupants, func(ended *inspect.Handle) bool {
		return a.waited.end.Sub(ended.End) > 2*inspect.MaxLoopWork && !slices.ContainsFunc(served, func(next *inspect.Handle) bool { return next.FirstReceive.After(ended.End) })
	})
	if isOutlasted || isRefused && getStatusPattern().Match(a.sent.received) && !getConnectionLimitPattern().MatchString(a.reply) ||
		!isRefused && !isDropped && a.waited.request != nil && !a.sent.isSessionSetup() && !a.isUsuallyFast(a.sent) && (!a.sent.isOpaque || isActive || len(occupants) > 1) ||
		!isRefused && isDropped && (!own.FirstReceive.IsZero() || slices.ContainsFunc(occupants, func(handle *inspect.Handle) bool { return !handle.Disconnect.IsZero() })) {
		evidence = strengthOpen
	}
	byScript := map[int][]*inspect.Handle{}
	for _, handle := range occupants {
		byScript[a.GetScriptIndex(handle.Process)] = append(byScript[a.GetScriptIndex(handle.Process)], handle)
	}
	// The script with most connections comes first, and one with far fewer is a bystander.
	groups := slices.SortedFunc(maps.Values(byScript), func(first, second []*inspect.Handle) int {
		return cmp.Or(len(second)-len(first), first[0].Start.Compare(second[0].Start))
	})
	for _, handles := range groups {
		if 2*len(handles) < len(groups[0]) {
			break
		}
		count := display.FormatCount(len(handles), "connection", "connections")
		found := a.newHandleBlocker(handles[0], LockWait, evidence, "occupies the service", "held %s to %s for %s", count, display.Escape(a.sent.channel), a.describeDuration(handles[0].Start, handles[0].End))
		if found.isCapacity = true; evidence > strengthOpen && len(blockers) == 0 {
			found.text += fmt.Sprintf(", and the service %s no more than %d", map[bool]string{true: "admitted", false: "may admit"}[isRefused], len(occupants))
		}
		blockers = append(blockers, found)
	}
	return blockers
}

// listNamedSessions returns the open sessions of a database that the waiter's statement drops, renames or copies.
func (a *peerActivity) listNamedSessions() (blockers []*blocker) {
	for _, setup := range a.others {
		if setup.isSessionSetup() && !setup.isFailed() && setup.replyAccess != 0 && getDatabaseStatementPattern().MatchString(a.sent.summary) && a.sharesOperand(setup) {
			found := newRequestBlocker(setup, LockWait, strengthRelated, "uses the database", "held a session in that database")
			if found.end = a.getSessionEnd(setup); found.coversWait(a.waited) {
				blockers = append(blockers, found)
			}
		}
	}
	return blockers
}

var getDatabaseStatementPattern = compileLazily(`(?i)^\W*(drop|alter|create)\s+database\b`)

var getConnectionLimitPattern = compileLazily(`(?i)too many .{0,20}(connection|session|client|user)|max\w* .{0,20}(connection|session|client)s.{0,20}(reached|exceeded)|(connection|session) limit (reached|exceeded)`)

// isComparableSession reports whether a connection made a request like the one that was turned away: it has the same
// verb, and each name that the refusal quotes as often, as the user of a database login does.
func (a *peerActivity) isComparableSession(handle *inspect.Handle) bool {
	return slices.ContainsFunc(a.others, func(other *request) bool {
		return other.isSentOn(handle) && other.formatCallName() == a.sent.formatCallName() && (other.isOpaque || other.isSessionSetup()) &&
			!slices.ContainsFunc(getQuotationPattern().FindAllStringSubmatch(a.reply, -1), func(match []string) bool {
				return strings.Count(string(other.sent), match[1]+match[2]) < strings.Count(string(a.sent.sent), match[1]+match[2])
			})
	})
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
			return g.newHandleBlocker(handle, EarlyRead, strengthExact, "listens too late", "came too late: %s connected %s before %s listened there%s",
				g.GetProcessName(waited.process), g.describeDuration(waited.end, listenTime), g.GetProcessName(handle.Process), map[bool]string{false: ", and nothing makes it wait for that"}[waited.connectCount > 1])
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
				"held a connection to %s, in a transaction that it had left open after %s", display.Escape(last.channel), last.formatSent()))
		}
		isSeen[last.connection] = true
	}
	return blockers
}
