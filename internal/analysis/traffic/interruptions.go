package traffic

import (
	"bytes"
	"cmp"
	"context"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
)

// unrecordedPayload stands for the bytes of a sendfile that the recording lacks.
const unrecordedPayload = "(content of a file)"

// addUnrecordedSend makes such a send part of an opaque request, so that it is ordered.
func (d *Decoder) addUnrecordedSend(ctx context.Context, made *access.Access, table *descriptor.Table) error {
	message := access.Message{Payload: []byte(unrecordedPayload)}
	connection, err := d.getConnection(ctx, made.Description, message, true, table)
	if err == nil && connection != nil && connection.ssh == nil && connection.tls == nil {
		tag := newTag(made)
		connection.HasUnrecordedSend = true
		connection.noteTransfer(tag.Time, true)
		connection.decoder.AddSent(message.Payload, tag)
	}
	return err
}

func (c *Connection) noteTransfer(time int64, isSend bool) {
	c.firstTransferTime = cmp.Or(c.firstTransferTime, time)
	if c.lastTransferTime = time; !isSend {
		c.previousReceiveTime, c.lastReceiveTime = c.lastReceiveTime, time
	}
}

// GetEnding is final when Handler.OnClose is called. It is decode.EndingNone for a connection that processes share.
func (c *Connection) GetEnding() decode.Ending {
	if c.decoder == nil {
		return decode.EndingNone
	}
	return c.decoder.GetEnding()
}

// GetProtocolName may be called only by Handler.OnRequest.
func (c *Connection) GetProtocolName() string {
	switch {
	case c.decoder != nil:
		return c.decoder.GetProtocolName()
	case c.shared != nil:
		return c.shared.statistics.Protocol
	default:
		return ""
	}
}

func isReset(transfer *access.Access) bool {
	return transfer.Exit != nil && transfer.Exit.Result == -int64(unix.ECONNRESET)
}

// reportServerClose calls Handler.OnServerClose if made has read the end of the stream, a reset, or the error with which PostgreSQL ends a terminated session.
func (d *Decoder) reportServerClose(made *access.Access) {
	const maxErrorSize = 512
	isTerminated := len(d.messages) == 1 && len(d.messages[0].Payload) < maxErrorSize && bytes.Contains(d.messages[0].Payload, []byte("\x00C57P01\x00"))
	if d.handler.OnServerClose == nil || made.Exit == nil || !isTerminated && !isEndOfStream(made) && !isReset(made) {
		return
	}
	if owner := d.sockets[made.Description.ID]; owner != nil {
		connection := owner.connections[made.Description.Remote]
		if connection != nil && decode.GetTraits(connection.decoder.GetProtocolName()).HasAny(protocol.TraitSessions) {
			d.handler.OnServerClose(connection, newTag(made), max(connection.previousReceiveTime, connection.firstTransferTime))
		}
	}
}
