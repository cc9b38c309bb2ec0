package explain

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// These functions explain connections that a peer refused or dropped.

// countRefusedAttempts returns the start and the length of the loop of refused connects that ends with last. It begins after the last reply from that address.
func (i *investigation) countRefusedAttempts(last failedCall) (start time.Time, count int) {
	var replyTime time.Time
	for _, own := range i.byScript[i.GetScriptIndex(last.Process)] {
		if own.address == last.GetTarget() && own.replyTime.After(replyTime) && own.replyTime.Before(last.GetTime()) {
			replyTime = own.replyTime
		}
	}
	start = last.GetTime()
	for _, source := range i.traces {
		for _, call := range source.errors {
			if call.errno == last.errno && call.GetTarget() == last.GetTarget() && !call.GetTime().After(last.GetTime()) && call.GetTime().After(replyTime) {
				if count++; call.GetTime().Before(start) {
					start = call.GetTime()
				}
			}
		}
	}
	return start, count
}

// addRefusedAttempts makes a refused connect a timeout if it ended a loop of them.
func (i *investigation) addRefusedAttempts(found *finding, last failedCall) {
	start, count := i.countRefusedAttempts(last)
	if count < minPollCount || last.GetTime().Sub(start) < inspect.MaxLoopWork {
		return
	}
	found.prependStatement("%s gave up: it tried to connect to %s at least %d times in %s, and each attempt was refused.", i.GetProcessName(i.failure.ID.Process),
		display.Escape(last.GetTarget()), count, i.describeDuration(start, last.GetTime()))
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
	found := newKeylessFinding(KindError, last.Peer.String(), "%s closed the connection of %s after %s, without sending anything.",
		display.Escape(last.Peer.String()), i.GetProcessName(processIndex), i.describeDuration(last.Start, last.Disconnect))
	found.accessSteps = []*Step{step}
	found.fault = &fault{id: step.ID, time: last.Disconnect, text: found.channel}
	found.setEvidence(lastObservation, !i.isFollowedByWork(processIndex, last.Disconnect))
	i.addOccupants(found, processIndex, last.Description.ID, last.Disconnect)
	return found
}

// addOccupants says for how long a connection that the peer refused or dropped had been idle, and what other actors did at that peer.
func (i *investigation) addOccupants(found *finding, processIndex int, id descriptor.ID, instant time.Time) {
	isSocket := func(handle *inspect.Handle) bool { return handle.Description.ID == id && !handle.Peer.IsZero() }
	for _, socket := range i.listHandles([]int{processIndex}, isSocket) {
		i.addIdleTime(found, socket, instant)
		waited := &wait{process: processIndex, thread: socket.GetThread(), start: instant, end: instant, awaited: &inspect.Awaited{Handle: socket}}
		i.newPeerActivity(waited).addActivity(found)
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
	found.addStatement("%s %s", i.GetProcessName(server.process), server.text)
	chain.addBlocker(server)
	if next := i.findActiveWait(server.process, server.thread, waited); next != nil && server.kind == EarlyRead {
		chain.followActor(next, i.GetProcessName(next.process))
	} else {
		chain.addActorEnd(server, waited)
	}
}
