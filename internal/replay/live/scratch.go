package live

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/opaque"
)

const (
	dialTimeout = 10 * time.Second
	// unansweredTimeout is how long a request that had no recorded reply gets to take effect.
	unansweredTimeout = time.Second
	readBufferSize    = 64 << 10 // holds any datagram
)

// mismatchError describes a reply of the scratch service that differs from the recorded one.
type mismatchError struct{ actual string }

func (e *mismatchError) Error() string { return e.actual }

// scratchConnection mirrors one recorded connection. Its effects are ordered, so it needs no lock.
type scratchConnection struct {
	route      *route
	protocol   *protocol.Protocol
	isDatagram bool

	socket     net.Conn
	stopCancel func() bool
	buffer     []byte
	decoder    *decode.Connection
	received   []byte // bytes that are not yet compared, while the reply is opaque
	// reply and replySummary are set when the decoder has framed the reply to the open request.
	reply        []byte
	replySummary string
}

func (c *scratchConnection) openSocket(ctx context.Context) (err error) {
	network := "tcp"
	if c.isDatagram {
		network = "udp"
	}
	for _, address := range c.route.scratch {
		if c.socket, err = (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address.String()); err == nil {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("connect to the scratch service for %q: %w", c.route.component.Name, err)
	}
	socket := c.socket
	c.stopCancel, c.buffer = context.AfterFunc(ctx, func() { socket.Close() }), make([]byte, readBufferSize)
	c.decoder = decode.NewConnection(decode.Options{Protocol: c.protocol, IsDatagram: c.isDatagram}, func(request *protocol.Request) {
		if request.Send.IsPresent() && request.Reply.IsPresent() {
			c.reply, c.replySummary = bytes.Clone(request.Reply.Bytes), request.GetSummary()
		}
	})
	return nil
}

func (c *scratchConnection) closeSocket() {
	if c.socket != nil {
		c.stopCancel()
		c.socket.Close()
		c.socket, c.buffer, c.decoder = nil, nil, nil
	}
}

// awaitClose closes a socket that its last request left open. It returns once the scratch service has
// closed its side, which shows that it has ended the connection's subscriptions, or after timeout.
func (c *scratchConnection) awaitClose(timeout time.Duration) {
	if stream, isStream := c.socket.(*net.TCPConn); isStream && stream.CloseWrite() == nil && stream.SetDeadline(time.Now().Add(timeout)) == nil {
		_, _ = io.Copy(io.Discard, stream) // any error also ends the connection
	}
	c.closeSocket()
}

// forwardRequest sends a recorded request and waits until it has taken effect.
func (c *scratchConnection) forwardRequest(ctx context.Context, current *effect, replyTimeout time.Duration) error {
	if current.closesConnection {
		defer c.closeSocket()
	}
	// A pop that the client abandoned would wait in the scratch service and take another client's element.
	if !current.hasReply && current.isBlocking && len(current.successors) == 0 {
		return nil
	}
	if c.socket == nil {
		if err := c.openSocket(ctx); err != nil {
			return err
		}
	}
	timeout := replyTimeout + current.recordedDuration
	if !current.hasReply {
		timeout = unansweredTimeout
	}
	err := c.exchangeBytes(current, timeout)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !current.hasReply: // whatever happened, the script did not see it
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return &mismatchError{fmt.Sprintf("no complete reply within %v", timeout.Round(time.Millisecond))}
	case err != nil:
		return &mismatchError{fmt.Sprintf("no complete reply: %v", err)}
	case current.isOpaque:
		return c.compareOpaqueReply(current)
	case !c.protocol.CompareReplies(append(current.queued, current.sent...), current.reply, c.reply):
		return describeMismatch(current, c.replySummary, c.reply)
	default:
		return nil
	}
}

func (c *scratchConnection) exchangeBytes(current *effect, timeout time.Duration) error {
	if err := c.socket.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := c.socket.Write(current.sent); err != nil {
		return err
	}
	c.decoder.AddSent(current.sent, protocol.Tag{})
	for c.reply = nil; !c.hasReply(current); {
		size, err := c.socket.Read(c.buffer)
		if c.decoder.AddReceived(c.buffer[:size], protocol.Tag{}); current.isOpaque {
			c.received = append(c.received, c.buffer[:size]...)
		}
		if errors.Is(err, io.EOF) {
			c.decoder.MarkEndOfStream()
			if c.decoder.MarkGap(); c.hasReply(current) { // the end of the stream ends an HTTP/1.0 body
				return nil
			}
			return errors.New("the scratch service closed the connection")
		} else if err != nil {
			return err
		}
	}
	return nil
}

// hasReply frames an opaque reply by the recorded one: it ends at that size or at the first difference.
func (c *scratchConnection) hasReply(current *effect) bool {
	switch {
	case !current.isOpaque:
		return c.reply != nil
	case c.isDatagram || !current.hasReply:
		return len(c.received) > len(current.reply) || c.isDatagram && len(c.received) > 0
	default:
		return len(c.received) >= len(current.reply) || !bytes.HasPrefix(current.reply, c.received)
	}
}

func (c *scratchConnection) compareOpaqueReply(current *effect) error {
	actual := c.received
	if !c.isDatagram && bytes.HasPrefix(actual, current.reply) {
		actual = actual[:len(current.reply)]
	}
	if c.received = c.received[len(actual):]; opaque.Protocol.CompareReplies(current.sent, current.reply, actual) {
		return nil
	}
	request := protocol.Request{Send: protocol.Message{Bytes: current.sent}, Reply: protocol.Message{Bytes: actual, End: int64(len(actual))}, Summarize: opaque.SummarizeRequest}
	return describeMismatch(current, request.GetSummary(), actual)
}

func describeMismatch(current *effect, summary string, actual []byte) error {
	if summary != current.summary || bytes.Equal(actual, current.reply) {
		return &mismatchError{summary}
	}
	offset := 0
	for offset < min(len(actual), len(current.reply)) && actual[offset] == current.reply[offset] {
		offset++
	}
	return &mismatchError{fmt.Sprintf("%s, which differs at byte %d of the reply", summary, offset)}
}
