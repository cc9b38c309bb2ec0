package traffic

import (
	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// localRequest is the next request of a process to its host's file system or kernel.
type localRequest struct {
	connection *Connection
	request    protocol.Request
	call       event.Call
}

// callSpan says when a localRequest took effect, and by which access edges name it.
type callSpan struct {
	call               event.Call
	thread             uint32
	access             uint64
	startTime, endTime int64
	isInput            bool
}

// getAccessSpan takes an access that has exited.
func getAccessSpan(exited *access.Access) callSpan {
	return callSpan{exited.Entry.Call, exited.Entry.Thread, exited.GetNumber(), exited.Entry.Time, exited.Exit.Time, false}
}

// getInputSpan returns the span of an input, which has neither a number nor a time, from the time of an earlier event to the Entry that follows it.
func getInputSpan(call event.Call, previousTime int64, nextEntry *event.Event) callSpan {
	return callSpan{call, nextEntry.Thread, nextEntry.Access, previousTime + 1, nextEntry.Time - 1, true}
}

// emitLocalRequest takes a request that has operations, and empties it.
func (d *Decoder) emitLocalRequest(local *localRequest, channelName string, use FileUse, span callSpan) {
	request := &local.request
	if local.connection == nil {
		local.connection = &Connection{Channel: d.resolver.resolveLocalChannel(d.script, channelName)}
	}
	if request.Summarize == nil {
		request.Summarize = func(request *protocol.Request) protocol.Summary {
			return protocol.Summary{Sent: local.call.String() + " " + string(request.Operations[len(request.Operations)-1].Key)}
		}
	}
	sent := protocol.Tag{Access: span.access, Time: span.startTime, Process: int32(d.processIndex), Thread: span.thread}
	replied := sent
	replied.Time = span.endTime
	request.Send, request.Reply = protocol.Message{End: 1, First: sent, Last: sent}, protocol.Message{End: 1, First: replied, Last: replied}
	request.Outcome, local.call = protocol.OutcomeAcknowledged, span.call
	use.Call, use.IsCheck = span.call, span.isInput
	d.request.File = use
	d.emitRequest(local.connection, request)
	request.Operations, request.IsBlocking, d.request.File = request.Operations[:0], false, FileUse{}
}
