package traffic

import (
	"cmp"
	"math"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/descriptor"
)

// sharedCursor is the progress of one process in a shared connection.
type sharedCursor struct {
	connection   *Connection
	emittedCount int
	// isReleased means that the process has closed the socket. Its requests can still await their replies.
	isReleased bool
}

// findDecodedConnection returns nil unless the current transfers on a socket are decoded together with those of other processes.
func (d *Decoder) findDecodedConnection(id descriptor.ID) *sharedDescription {
	if shared := d.findShared(id); shared != nil && shared.connection != nil && d.lastTime <= shared.connection.endTime {
		return shared
	}
	return nil
}

// IsDecodedSeparately reports whether a child has transferred bytes on a client's stream socket, and each process is decoded alone.
func (d *Decoder) IsDecodedSeparately(id descriptor.ID) bool {
	shared := d.findShared(id)
	return shared != nil && shared.connection != nil && d.lastTime > shared.connection.endTime
}

// joinShared reports whether a socket is decoded together with other processes. The creator's own decoder then
// ends without emitting its open requests, which the shared one has too.
func (d *Decoder) joinShared(description *descriptor.Description) bool {
	id := description.ID
	if d.findDecodedConnection(id) == nil {
		return false
	}
	if !slices.ContainsFunc(d.sharedCursors, func(cursor *sharedCursor) bool { return cursor.connection.SharedID == id }) {
		cursor := &sharedCursor{}
		if owner := d.sockets[id]; owner != nil && owner.connections[description.Remote] != nil {
			cursor.connection, d.lastDescription, d.lastConnection = owner.connections[description.Remote], nil, nil
			delete(d.sockets, id)
		} else {
			cursor.connection = d.newConnection(description, description.Remote)
		}
		cursor.connection.SharedID, cursor.connection.decoder, cursor.connection.IsSecondary = id, nil, true
		d.sharedCursors = append(d.sharedCursors, cursor)
	}
	return true
}

// isReporter reports whether the process counts a shared connection and its statistics.
// In a stepwise decoding only the last one knows those.
func (d *Decoder) isReporter(shared *sharedDescription) bool {
	if d.resolver.isStepwise && shared.isClosed {
		return shared.closingProcess == d.processIndex
	}
	return shared.connection.firstProcess == d.processIndex
}

// releaseShared takes any description that the process closes.
func (d *Decoder) releaseShared(description *descriptor.Description) {
	shared := d.findDecodedConnection(description.ID)
	if shared != nil && (shared.isClosed && d.isReporter(shared) || d.sockets[description.ID] != nil) {
		d.joinShared(description)
	}
	for _, cursor := range d.sharedCursors {
		cursor.isReleased = cursor.isReleased || cursor.connection.SharedID == description.ID
	}
}

// peekRequest returns the next request of the process on a shared connection, or nil.
func (d *Decoder) peekRequest(cursor *sharedCursor) *sharedRequest {
	requests := d.family.descriptions[cursor.connection.SharedID].connection.requests[d.processIndex]
	if cursor.emittedCount < len(requests) {
		return &requests[cursor.emittedCount]
	}
	return nil
}

// emitShared emits the requests on shared connections that are ready at endTime, and closes the cursors that can get no more.
func (d *Decoder) emitShared(endTime int64) {
	for {
		var first *sharedCursor
		for _, cursor := range d.sharedCursors {
			next := d.peekRequest(cursor)
			if next != nil && next.readyTime <= endTime && (first == nil || next.readyTime < d.peekRequest(first).readyTime) {
				first = cursor
			}
		}
		if first == nil {
			break
		}
		d.emitNextShared(first)
	}
	d.sharedCursors = slices.DeleteFunc(d.sharedCursors, d.closeIfDrained)
}

func (d *Decoder) emitNextShared(cursor *sharedCursor) {
	next := d.peekRequest(cursor)
	request := *cmp.Or(next.request, &protocol.Request{}) // a handler may modify its request
	if d.resolver.isGrowing {                             // only RestoreDecoder emits it again, and ignores it
		next.request = nil
	}
	cursor.emittedCount++
	cursor.connection.shared = d.family.descriptions[cursor.connection.SharedID].connection
	d.emitRequest(cursor.connection, &request)
}

func (d *Decoder) closeIfDrained(cursor *sharedCursor) bool {
	shared := d.family.descriptions[cursor.connection.SharedID]
	if !cursor.isReleased || d.peekRequest(cursor) != nil || shared.connection.hasUnconsumedChunk(d.processIndex) {
		return false
	}
	cursor.connection.Statistics.Protocol = shared.connection.statistics.Protocol
	if shared.isClosed && d.isReporter(shared) {
		cursor.connection.Statistics, cursor.connection.IsSecondary = shared.connection.statistics, false
	}
	if d.handler.OnClose != nil {
		d.handler.OnClose(cursor.connection)
	}
	return true
}

// EmitLateRequests follows Close, and each later Resolver.ExtendLog. It emits the requests whose replies other processes
// have received since, and reports whether more may follow.
func (d *Decoder) EmitLateRequests() (hasMore bool) {
	d.emitShared(math.MaxInt64)
	return len(d.sharedCursors) > 0
}
