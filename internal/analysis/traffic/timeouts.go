package traffic

import (
	"math"
	"time"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// minTimeout separates a wait for more of a reply from a check whether more has already arrived.
const minTimeout = int64(10 * time.Millisecond)

// mayReceiveGreeting reports whether the only connection is at its first request. An event loop also
// keeps idle connections registered, so only then does its wait count as one for a reply.
func (d *Decoder) mayReceiveGreeting() bool {
	return len(d.sockets) == 1 && d.lastDescription != nil && d.lastConnection.RequestCount == 0
}

// noteReplyDeadline takes an epoll wait that returned events.
func (d *Decoder) noteReplyDeadline(wait *access.Access) {
	if !d.mayReceiveGreeting() || !d.lastConnection.decoder.AwaitsReply() {
		return
	}
	switch timeout, isKnown := wait.Entry.GetTimeout(); {
	case !isKnown:
	case timeout == event.NoTimeout:
		d.lastConnection.replyDeadline = math.MaxInt64
	default:
		d.lastConnection.replyDeadline = max(d.lastConnection.replyDeadline, wait.Entry.Time+int64(timeout))
	}
}

// markTimeouts takes an access that returned no data or did not return, and marks the connections on which it waited.
func (d *Decoder) markTimeouts(made *access.Access, table *descriptor.Table) {
	if len(d.sockets) == 0 || made.Exit != nil && made.Exit.Time-made.Entry.Time < minTimeout {
		return
	}
	awaited := made.ListPolled(table)
	switch {
	case made.IsReceive() && made.Description.IsSocket():
		awaited = append(awaited, made.Description)
	case !made.IsEpollWait() || !d.mayReceiveGreeting():
	case made.Exit != nil && made.Exit.Time+minTimeout < d.lastConnection.replyDeadline: // a sleep, since it would wait longer for a reply
		d.lastConnection.decoder.MarkIdle()
	default:
		awaited = append(awaited, d.lastDescription)
	}
	if made.Exit == nil && len(awaited) > 0 {
		d.killTime = d.lastTime
	}
	for _, description := range awaited {
		if connection := d.findConnection(description); connection != nil {
			connection.lastTimeoutTime = d.lastTime
			connection.decoder.MarkTimeout()
		}
	}
}
