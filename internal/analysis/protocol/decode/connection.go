// Package decode turns the bytes of one client connection into protocol.Requests. It
// detects the protocol, bounds memory, and falls back to the opaque decoder when the bytes
// cannot be decoded, so it has no errors: Statistics reports what happened.
package decode

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
)

// Options configure a Connection.
type Options struct {
	// Protocol is a result of FindProtocol, or nil to detect it from the first bytes.
	Protocol *protocol.Protocol
	// Grammar is protocol.Conversation.Grammar.
	Grammar string
	// IsDatagram says that each chunk is one message.
	IsDatagram bool
	// FindScript is protocol.Conversation.FindScript.
	FindScript func(hash string) []byte
	// OnColumnValue is protocol.Conversation.OnColumnValue.
	OnColumnValue func(column, value string) bool
}

// Statistics say how much of a connection was understood.
type Statistics struct {
	// Protocol is the name of the decoder that was selected, even if it later fell back.
	Protocol string
	// DecodedSize and UndecodedSize count the bytes of both directions.
	DecodedSize, UndecodedSize int64
	// FallbackReason says why the decoder stopped. It is printable, and empty if it did not stop.
	FallbackReason string
	IsEncrypted    bool
	// UnreadableReason says why some ciphertext has no plaintext. Package traffic sets it.
	UnreadableReason string
}

// Connection decodes one connection from the client's side. It is not safe for concurrent use.
type Connection struct {
	conversation protocol.Conversation `snapshot:"shared"`
	decoder      protocol.Decoder      // nil until the protocol is known
	statistics   Statistics
	sequence     uint64
	firstSent    []byte // for matchEncryption

	guard protocol.PanicGuard
	// unemitted has the two streams as they were before the decoder consumed what it has not emitted.
	unemitted [2]protocol.Stream `snapshot:"-"`

	// resumer is the decoder that a gap interrupted, until decoding resumes. See resume.go.
	resumer                          protocol.Resumer
	isReceiving, hasOverlappingTurns bool
}

var errGap = errors.New("the recording has a gap")

// NewConnection returns a Connection that passes each request to handler.
func NewConnection(options Options, handler protocol.Handler) *Connection {
	connection := &Connection{conversation: protocol.Conversation{IsDatagram: options.IsDatagram}}
	connection.conversation.Grammar = options.Grammar
	connection.Attach(options, handler)
	if options.Protocol != nil {
		connection.selectProtocol(options.Protocol)
	}
	return connection
}

// Attach sets the handler and the callbacks of options, which a snapshot lacks.
func (c *Connection) Attach(options Options, handler protocol.Handler) {
	c.conversation.FindScript, c.conversation.OnColumnValue = options.FindScript, options.OnColumnValue
	for _, decoder := range []any{c.decoder, c.resumer} {
		if user, hasCallbacks := decoder.(protocol.CallbackUser); hasCallbacks {
			user.AttachCallbacks()
		}
	}
	c.conversation.Emit = func(request *protocol.Request) {
		c.guard.IsInHandler = true
		handler(request)
		c.guard.IsInHandler = false
		c.saveStreams()
	}
}

// HasUnconsumedChunk reports whether a process has transferred bytes that no emitted request has.
func (c *Connection) HasUnconsumedChunk(process int32) bool {
	isOwn := func(chunk protocol.Chunk) bool { return chunk.Process == process }
	return slices.ContainsFunc(c.conversation.Sent.GetChunks(), isOwn) || slices.ContainsFunc(c.conversation.Received.GetChunks(), isOwn)
}

func (c *Connection) saveStreams() {
	c.unemitted[0], c.unemitted[1] = c.conversation.Sent, c.conversation.Received
}

// runDecoder returns the error or the panic of step. After a panic, the streams still have the request that caused it.
func (c *Connection) runDecoder(step func() error) error {
	c.saveStreams()
	hasPanicked, err := c.guard.RunGuarded(step)
	if hasPanicked {
		c.conversation.Sent, c.conversation.Received = c.unemitted[0], c.unemitted[1]
	}
	return err
}

// decodeStreams detects the protocol if that is possible or isFinal is set, and then decodes.
func (c *Connection) decodeStreams(isFinal bool) error {
	return c.runDecoder(func() error {
		if c.decoder == nil {
			detected := detectProtocol(&c.conversation, isFinal)
			if detected == nil {
				return nil
			}
			c.selectProtocol(detected)
		}
		return c.decoder.Decode()
	})
}

// AddSent decodes bytes that the client sent. It does not retain content.
func (c *Connection) AddSent(content []byte, tag protocol.Tag) {
	const signatureSize = 4
	if missingSize := signatureSize - len(c.firstSent); missingSize > 0 {
		c.firstSent = append(c.firstSent, content[:min(missingSize, len(content))]...)
	}
	c.addChunk(&c.conversation.Sent, content, tag)
}

// AddReceived decodes bytes that the client received. It does not retain content.
func (c *Connection) AddReceived(content []byte, tag protocol.Tag) {
	c.addChunk(&c.conversation.Received, content, tag)
}

// MarkEndOfStream says that the client has received everything that the server sent.
func (c *Connection) MarkEndOfStream() { c.conversation.HasServerClosed = true }

// MarkReset says that the server has reset the connection.
func (c *Connection) MarkReset() { c.conversation.HasServerReset = true }

// Ending is the last thing that a client has learned of a connection.
type Ending uint8

// The endings.
const (
	EndingNone      Ending = iota // a transfer
	EndingTimeout                 // a wait for the server timed out
	EndingPeerClose               // the server closed or reset the connection
)

// GetEnding is also valid after Close.
func (c *Connection) GetEnding() Ending {
	switch {
	case c.conversation.HasServerClosed, c.conversation.HasServerReset:
		return EndingPeerClose
	case c.conversation.HasTimedOut:
		return EndingTimeout
	default:
		return EndingNone
	}
}

// GetProtocolName returns "" until the protocol is known.
func (c *Connection) GetProtocolName() string { return c.statistics.Protocol }

// MarkTimeout says that the client has waited for more from the server, and has not received it.
func (c *Connection) MarkTimeout() { c.conversation.HasTimedOut = true }

// MarkIdle says that the client has waited for any event, perhaps not for the server, and has not received one.
func (c *Connection) MarkIdle() { c.conversation.HasIdled = true }

// AwaitsReply reports whether the client has received nothing since its last send.
func (c *Connection) AwaitsReply() bool { return !c.isReceiving }

// Disconnect emits the releases of the locks that the connection holds when the access closing ends it. Call it before Close.
// It emits nothing while an SQL statement is unanswered, since that leaves open which locks are held.
func (c *Connection) Disconnect(closing protocol.Tag) {
	decoder, hasLocks := c.decoder.(protocol.Disconnecter)
	if hasLocks && GetTraits(c.statistics.Protocol).HasAny(protocol.TraitConfiguration) {
		c.fallBack(nil) // a device's decoder counts an unanswered lock as held
		c.decoder.Finish()
	}
	if !hasLocks || c.resumer != nil || c.conversation.Sent.GetSize()+c.conversation.Received.GetSize() > 0 {
		return
	}
	request := protocol.Request{
		Send: protocol.Message{Bytes: []byte{}, End: 1, First: closing, Last: closing},
		Role: protocol.RoleDisconnect, Action: protocol.ActionLogout,
		Summarize: func(*protocol.Request) protocol.Summary { return protocol.Summary{Sent: "(connection closed)"} },
	}
	if c.runDecoder(func() error { decoder.Disconnect(&request); return nil }) == nil && len(request.Operations) > 0 {
		c.conversation.Emit(&request)
	}
}

// Close emits the requests that have no reply. It is the last call.
func (c *Connection) Close() Statistics {
	if c.resumer != nil {
		c.endTurn()
	}
	c.fallBack(nil)
	c.decoder.Finish()
	return c.GetStatistics()
}

// GetStatistics returns what Close would if the connection had no incomplete message.
func (c *Connection) GetStatistics() Statistics {
	statistics := c.statistics
	statistics.UndecodedSize = c.conversation.UndecodedSize
	statistics.DecodedSize = c.conversation.Sent.GetOffset() + c.conversation.Received.GetOffset() - c.conversation.UndecodedSize
	statistics.IsEncrypted = statistics.IsEncrypted || matchEncryption(c.firstSent) == protocol.MatchYes
	return statistics
}

func (c *Connection) selectProtocol(selected *protocol.Protocol) {
	c.statistics.Protocol = selected.Name
	c.decoder = selected.NewDecoder(&c.conversation)
}

func (c *Connection) addChunk(stream *protocol.Stream, content []byte, tag protocol.Tag) {
	if len(content) == 0 {
		return
	}
	if offsets, received := c.conversation.TimeoutOffsets, &c.conversation.Received; c.conversation.HasTimedOut && stream != received {
		const maxCount = 16 // detection holds back fewer turns
		c.conversation.TimeoutOffsets = append(offsets[max(len(offsets)-maxCount, 0):], received.GetOffset()+int64(received.GetSize()))
	}
	c.conversation.HasTimedOut, c.conversation.HasIdled = false, false
	wasReceiving := c.isReceiving
	if c.isReceiving = stream == &c.conversation.Received; wasReceiving && !c.isReceiving {
		c.startTurn()
	}
	c.sequence++
	stream.Append(content, tag, c.sequence)
	if c.resumer != nil {
		if c.conversation.Sent.GetSize() == 0 || isOverLimit(stream) { // a notification is a turn by itself
			c.endTurn()
		}
		return
	}
	err := c.decodeStreams(false)
	if err == nil && isOverLimit(stream) {
		err = fmt.Errorf("open requests exceed %d bytes or %d chunks", protocol.MaxBufferedSize, protocol.MaxBufferedChunkCount)
	}
	if err != nil {
		c.fallBack(err)
	}
}

func isOverLimit(stream *protocol.Stream) bool {
	return stream.GetSize() > protocol.MaxBufferedSize || len(stream.GetChunks()) > protocol.MaxBufferedChunkCount
}

// fallBack finishes the decoder and passes what it leaves to an opaque one. cause is nil
// at the end of the connection.
func (c *Connection) fallBack(cause error) {
	if c.decoder == nil {
		cause = cmp.Or(c.decodeStreams(true), cause)
	}
	if c.decoder != nil {
		cause = cmp.Or(cause, c.runDecoder(func() error { c.decoder.Finish(); return nil }))
	}
	if cause != nil && c.statistics.FallbackReason == "" && c.statistics.Protocol != opaque.Name {
		c.statistics.FallbackReason = cause.Error()
		c.statistics.IsEncrypted = errors.Is(cause, protocol.ErrEncrypted)
	}
	c.decoder = opaque.Protocol.NewDecoder(&c.conversation)
	_ = c.decoder.Decode() // the opaque decoder has no errors
}
