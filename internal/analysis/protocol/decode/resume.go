package decode

import (
	"reprise/internal/analysis/protocol"
)

// After a gap, neither the boundaries of messages nor the number of outstanding replies is known.
// The connection is then cut into turns: a run of sends and the receives that follow it. A turn
// that a new decoder consumes exactly, with a reply to each request, shows both, and decoding
// resumes at its start. Earlier turns are opaque.
//
// A client that sends while replies are outstanding could have balanced turns that pair each reply
// with the wrong request. Decoding therefore resumes only if the client never did so before the gap.

// MarkGap says that bytes may be missing here. Open requests end with an unknown outcome.
func (c *Connection) MarkGap() {
	if c.conversation.IsDatagram {
		return
	}
	if c.resumer != nil {
		c.endTurn()
	}
	if c.resumer == nil && !c.hasOverlappingTurns {
		c.resumer, _ = c.decoder.(protocol.Resumer)
	}
	c.fallBack(errGap)
	c.decoder.Finish()
}

// StopDecoding makes the rest of the connection opaque. Open requests end with an unknown outcome.
func (c *Connection) StopDecoding(cause error) {
	if c.resumer != nil {
		c.endTurn()
	}
	c.resumer = nil
	c.fallBack(cause)
	c.decoder.Finish()
}

// startTurn is called before a send that follows a receive is added.
func (c *Connection) startTurn() {
	if c.resumer != nil {
		c.endTurn()
	} else if c.conversation.Sent.GetSize() > 0 && c.conversation.Sent.GetOffset() > 0 {
		c.hasOverlappingTurns = true
	}
}

// endTurn resumes decoding at the buffered turn, or else passes it to the opaque decoder.
func (c *Connection) endTurn() {
	if !c.isTurnDecodable() {
		c.decoder.Finish()
		return
	}
	c.decoder, c.resumer = c.resumer.ResumeAfterGap(&c.conversation), nil
	if err := c.decodeStreams(false); err != nil {
		c.fallBack(err)
	}
}

func (c *Connection) isTurnDecodable() bool {
	sent, received := c.conversation.Sent.GetBytes(), c.conversation.Received.GetBytes()
	requestCount, isUnderstood := 0, true
	trial := protocol.Conversation{Emit: func(request *protocol.Request) {
		requestCount, isUnderstood = requestCount+1, isUnderstood && !request.IsOpaque && request.Reply.IsPresent()
	}}
	decoder := c.resumer.ResumeAfterGap(&trial)
	if decoder == nil || len(received) == 0 {
		return false
	}
	if len(sent) > 0 {
		trial.Sent.Append(sent, protocol.Tag{}, 1)
	}
	trial.Received.Append(received, protocol.Tag{}, 2)
	return c.runDecoder(decoder.Decode) == nil && isUnderstood && requestCount > 0 && trial.Sent.GetSize()+trial.Received.GetSize() == 0
}
