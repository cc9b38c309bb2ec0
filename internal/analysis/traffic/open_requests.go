package traffic

import (
	"maps"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/opaque"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// OpenRequest is a request that has not been emitted, because its reply is missing or may continue.
type OpenRequest struct {
	// Request has the ID that it gets if the process has no further event. ID.Number is 0 if that is unknown.
	// It has only a Connection if the decoder of that cannot be copied, so that its open requests are unknown.
	Request
	// IsFragment means that it is opaque only because the rest of a message or of a handshake is missing.
	IsFragment bool
}

// openRequestLister closes copies of the decoders of a process, in the order in which Decoder.Close closes those.
type openRequestLister struct {
	visit           func(*OpenRequest)
	id              RequestID
	isNumberUnknown bool
	// copies has a nil element for a decoder that cannot be copied.
	copies map[*decode.Connection]*decode.Connection
}

// VisitOpenRequests passes the requests that Close would emit for a process that is still running. It changes no state.
func (d *Decoder) VisitOpenRequests(pending []*access.Access, visit func(*OpenRequest)) {
	lister := openRequestLister{visit: visit, id: d.request.ID, copies: map[*decode.Connection]*decode.Connection{}}
	for _, unfinished := range pending {
		if unfinished.IsSend() && unfinished.Description.IsSocket() && d.sockets[unfinished.Description.ID] != nil {
			lister.addPendingSend(d.sockets[unfinished.Description.ID].connections[unfinished.Description.Remote], unfinished)
		}
	}
	for _, connection := range d.listConnections() {
		var held []chunk
		switch {
		case connection.proxy != nil:
			held = connection.proxy.held
		case connection.tls != nil && !connection.IsTLS:
			held = connection.tls.handshake
		case connection.ssh != nil:
			held = connection.ssh.held
			for _, channel := range sortConnections(slices.Collect(maps.Values(connection.ssh.channels))) {
				lister.closeCopy(channel, channel.decoder, nil)
			}
			lister.isNumberUnknown = lister.isNumberUnknown || connection.ssh.socket.session.GetFinalFailure() != nil
		}
		lister.closeCopy(connection, connection.decoder, held)
	}
	for _, cursor := range d.sharedCursors {
		if shared := d.family.descriptions[cursor.connection.SharedID].connection; shared.merged.decoder != nil {
			shared.cloneMutex.Lock()
			lister.closeCopy(cursor.connection, shared.merged.decoder, nil)
			shared.cloneMutex.Unlock()
		}
	}
}

// addPendingSend takes the connection of a send without an Exit, or nil.
func (l *openRequestLister) addPendingSend(connection *Connection, send *access.Access) {
	payload := send.Entry.Buffers.Find(event.RolePayload)
	if connection == nil || connection.proxy != nil || connection.tls != nil || connection.ssh != nil || payload == nil {
		l.isNumberUnknown = true
	} else if copied := l.getCopy(connection, connection.decoder, false); copied != nil {
		copied.AddSent(payload, newTag(send))
	}
}

func (l *openRequestLister) getCopy(connection *Connection, decoder *decode.Connection, hasHeldChunks bool) *decode.Connection {
	if copied, isKnown := l.copies[decoder]; isKnown {
		return copied
	}
	statistics := decoder.GetStatistics()
	isDecoded := hasHeldChunks || statistics.Protocol != opaque.Name && statistics.Protocol != "" && statistics.FallbackReason == ""
	l.copies[decoder] = decoder.Clone(func(request *protocol.Request) {
		if int(getNamingTag(request).Process) != l.id.Process && connection.decoder == nil {
			return
		}
		l.id.Number++
		open := OpenRequest{Request{Request: request, ID: l.id, Connection: connection}, isDecoded && request.IsOpaque && !request.IsParsed}
		if l.isNumberUnknown {
			open.ID.Number = 0
		}
		l.visit(&open)
	})
	return l.copies[decoder]
}

func (l *openRequestLister) closeCopy(connection *Connection, decoder *decode.Connection, held []chunk) {
	copied := Connection{decoder: l.getCopy(connection, decoder, len(held) > 0)}
	if copied.decoder == nil {
		l.isNumberUnknown = true
		l.visit(&OpenRequest{Request: Request{Connection: connection}})
		return
	}
	for _, added := range held {
		copied.addChunk(added)
	}
	copied.decoder.Close()
}
