package detect

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// These functions explain connections that a peer refused or dropped.

// countRefusedAttempts returns the start and the length of the loop of refused connects that ends with last. It begins after the last
// reply from that address.
func (d *FailureDetector) countRefusedAttempts(last graph.FailedCall) (start time.Time, count int) {
	var replyTime time.Time
	for _, own := range d.ByScript[d.GetScriptIndex(last.Process)] {
		if own.Address == last.GetTarget() && own.ReplyTime.After(replyTime) && own.ReplyTime.Before(last.GetTime()) {
			replyTime = own.ReplyTime
		}
	}
	start = last.GetTime()
	for _, source := range d.Traces {
		for _, call := range source.Errors {
			if call.Errno == last.Errno && call.GetTarget() == last.GetTarget() && !call.GetTime().After(last.GetTime()) &&
				call.GetTime().After(replyTime) {
				if count++; call.GetTime().Before(start) {
					start = call.GetTime()
				}
			}
		}
	}
	return start, count
}

// addRefusedAttempts makes a refused connect a timeout if it ended a loop of them.
func (d *FailureDetector) addRefusedAttempts(found *finding.Finding, last graph.FailedCall) {
	start, count := d.countRefusedAttempts(last)
	if count < graph.MinPollCount || last.GetTime().Sub(start) < inspect.MaxLoopWork {
		return
	}
	found.PrependStatement("%s gave up: it tried to connect to %s at least %d times in %s, and each attempt was refused.",
		d.GetProcessName(d.Failure.ID.Process),
		display.Escape(last.GetTarget()), count, d.DescribeDuration(start, last.GetTime()))
	if found.Kind == finding.KindError {
		found.Kind = finding.Timeout
	}
}

// findDroppedConnection returns the fault of a last connection that its peer closed before either side had sent anything, or nil.
func (d *FailureDetector) findDroppedConnection(processIndex int) *finding.Finding {
	sockets := d.ListHandles([]int{processIndex}, func(handle *inspect.Handle) bool {
		return handle.Setup != nil && handle.Setup.GetCall() == unix.SYS_CONNECT
	})
	if len(sockets) == 0 {
		return nil
	}
	last := sockets[len(sockets)-1]
	if last.Disconnect.IsZero() || !last.FirstReceive.IsZero() ||
		slices.ContainsFunc(d.Observations, func(own *graph.Request) bool { return own.IsSentOn(last) }) ||
		slices.ContainsFunc(d.FindTrace(processIndex).Errors, func(call graph.FailedCall) bool {
			return call.Description != nil && call.Description.ID == last.Description.ID
		}) {
		return nil
	}
	step := d.NewNotedStep(last.Setup, "is closed by the peer")
	found := finding.NewKeylessFinding(finding.KindError, last.Peer.String(),
		"%s closed the connection of %s after %s, without sending anything.",
		display.Escape(last.Peer.String()), d.GetProcessName(processIndex), d.DescribeDuration(last.Start, last.Disconnect))
	found.AccessSteps = []*graph.Step{step}
	found.Fault = &finding.Fault{ID: step.ID, Time: last.Disconnect, Text: found.Channel}
	found.SetEvidence(finding.LastObservation, !d.IsFollowedByWork(processIndex, last.Disconnect))
	d.addOccupants(found, processIndex, last.Description.ID, last.Disconnect)
	return found
}

// addOccupants says for how long a connection that the peer refused or dropped had been idle, and what other actors did at that peer.
func (d *FailureDetector) addOccupants(found *finding.Finding, processIndex int, id descriptor.ID, instant time.Time) {
	isSocket := func(handle *inspect.Handle) bool { return handle.Description.ID == id && !handle.Peer.IsZero() }
	for _, socket := range d.ListHandles([]int{processIndex}, isSocket) {
		d.addIdleTime(found, socket, instant)
		waited := &graph.Wait{Process: processIndex, Thread: socket.GetThread(), Start: instant, End: instant,
			Awaited: &inspect.Awaited{Handle: socket}}
		d.newPeerActivity(waited).addActivity(found)
	}
}

// addListener names the recorded process that listened on the address of a refused connect or bind: too late, no longer, or first.
func (d *FailureDetector) addListener(found *finding.Finding, call graph.FailedCall) {
	var address descriptor.Address
	if call.Description != nil {
		address = call.Description.Remote
	}
	if address.IsZero() && call.Access != nil {
		address = descriptor.ParseAddress(call.Access.Entry.Buffers.Find(event.RolePeerAddress))
	}
	waited := &graph.Wait{Process: call.Process, Thread: call.Thread, Start: call.GetTime(), End: call.GetTime()}
	server := d.findListener(waited, call.Description, address, call.Errno == unix.EADDRINUSE)
	if server == nil || call.Errno == unix.EADDRINUSE && server.kind != finding.Timeout {
		return
	}
	if found.Kind = server.kind; server.kind == finding.Timeout {
		if found.Kind = finding.KindError; call.Errno == unix.EADDRINUSE {
			found.Kind, server.text, server.steps[0].Note = finding.WriteConflict, "had bound that address first", "binds it first"
		}
	}
	chain := &waitChain{Detector: d.Detector, found: found, waits: []*graph.Wait{waited}}
	found.AddStatement("%s %s", d.GetProcessName(server.process), server.text)
	chain.addBlocker(server)
	if next := d.FindActiveWait(server.process, server.thread, waited); next != nil && server.kind == finding.EarlyRead {
		chain.followActor(next, d.GetProcessName(next.Process))
	} else {
		chain.addActorEnd(server, waited)
	}
}
