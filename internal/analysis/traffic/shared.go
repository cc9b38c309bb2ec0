package traffic

import (
	"bytes"
	"cmp"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/model/descriptor"
)

// sharedConnection is a connection that several processes used, as in `echo GET >&3; head -1 <&3`.
// Its bytes are merged in order of time, which is exact unless two processes transfer at once,
// and decoded once. A request belongs to the process whose access names it.
type sharedConnection struct {
	requests   map[int][]*protocol.Request // by process, in order of access
	statistics decode.Statistics
	// firstProcess transferred the first byte, and reports the statistics.
	firstProcess int
}

// decodeShared returns nil if the processes must be decoded separately.
func decodeShared(users []*usage, channel *Channel, findScript func(hash string) []byte) *sharedConnection {
	var chunks []chunk
	size, userCount := 0, 0
	for _, used := range users {
		if size += used.size; used.hasGap || size > maxSharedSize {
			return nil
		}
		chunks, userCount = append(chunks, used.chunks...), userCount+min(used.size, 1)
	}
	slices.SortStableFunc(chunks, func(first, second chunk) int { return cmp.Compare(first.tag.Time, second.tag.Time) })
	if userCount < 2 || isTLSHandshake(chunks[0].content) || ssh.IsVersionLine(chunks[0].content) {
		return nil
	}
	shared := &sharedConnection{requests: map[int][]*protocol.Request{}, firstProcess: int(chunks[0].tag.Process)}
	merged := Connection{decoder: decode.NewConnection(decode.Options{Protocol: channel.protocol, FindScript: findScript}, func(request *protocol.Request) {
		process := int(getNamingTag(request).Process)
		shared.requests[process] = append(shared.requests[process], cloneRequest(request))
	})}
	for _, added := range chunks {
		merged.addChunk(added)
	}
	if slices.ContainsFunc(users, func(used *usage) bool { return used.hasReachedEOF }) {
		merged.decoder.MarkEndOfStream()
	}
	shared.statistics = merged.decoder.Close()
	for _, requests := range shared.requests {
		slices.SortStableFunc(requests, func(first, second *protocol.Request) int {
			return cmp.Compare(getNamingTag(first).Access, getNamingTag(second).Access)
		})
	}
	return shared
}

// cloneRequest returns a copy that stays valid after the handler returns.
func cloneRequest(request *protocol.Request) *protocol.Request {
	clone, summary := *request, request.GetRawSummary()
	if clone.Queued = bytes.Clone(request.Queued); request.FormatStandalone != nil {
		sent, reply := request.FormatStandalone()
		clone.FormatStandalone = func() ([]byte, []byte) { return sent, reply }
	}
	clone.Operations, clone.Summarize = slices.Clone(request.Operations), func(*protocol.Request) protocol.Summary { return summary }
	for _, message := range []*protocol.Message{&clone.Send, &clone.Reply} {
		message.Bytes, message.Chunks = bytes.Clone(message.Bytes), slices.Clone(message.Chunks)
	}
	clone.PossibleOperations = slices.Clone(request.PossibleOperations)
	for _, operations := range [][]protocol.Operation{clone.Operations, clone.PossibleOperations} {
		for index := range operations {
			operations[index] = operations[index].Clone()
		}
	}
	return &clone
}

// sharedCursor is the part of a shared connection that one process has not emitted yet.
type sharedCursor struct {
	connection *Connection
	remaining  []*protocol.Request
}

// emitShared emits the requests that the accesses up to accessNumber name. It reports whether description is shared.
func (d *Decoder) emitShared(description *descriptor.Description, accessNumber uint64) bool {
	if d.family == nil || d.family.connections[description.ID] == nil {
		return false
	}
	cursor := d.sharedCursors[description.ID]
	if cursor == nil {
		shared := d.family.connections[description.ID]
		cursor = &sharedCursor{d.newConnection(description, description.Remote), shared.requests[d.processIndex]}
		cursor.connection.Statistics.Protocol, cursor.connection.IsSecondary = shared.statistics.Protocol, shared.firstProcess != d.processIndex
		if cursor.connection.SharedID = description.ID; !cursor.connection.IsSecondary {
			cursor.connection.Statistics = shared.statistics
		}
		d.sharedCursors[description.ID] = cursor
	}
	for len(cursor.remaining) > 0 && getNamingTag(cursor.remaining[0]).Access <= accessNumber {
		request := *cursor.remaining[0] // a handler may modify its request
		cursor.remaining = cursor.remaining[1:]
		d.emitRequest(cursor.connection, &request)
	}
	return true
}

// IsDecodedSeparately reports whether a child has transferred bytes on a client's stream socket, and each process is decoded alone.
func (d *Decoder) IsDecodedSeparately(id descriptor.ID) bool {
	return d.family != nil && d.family.isUndecoded[id]
}

func (d *Decoder) closeShared(id descriptor.ID) {
	if cursor := d.sharedCursors[id]; cursor != nil {
		if delete(d.sharedCursors, id); d.handler.OnClose != nil {
			d.handler.OnClose(cursor.connection)
		}
	}
}
