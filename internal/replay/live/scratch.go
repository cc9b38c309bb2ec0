package live

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/http1"
	"reprise/internal/analysis/protocol/opaque"
)

const (
	dialTimeout = 10 * time.Second
	// unansweredTimeout is how long a request that had no recorded reply gets to take effect, if nothing follows it.
	unansweredTimeout = time.Second
	readBufferSize    = 64 << 10 // holds any datagram
)

// errNotCompared is the result of a request whose reply comes from the recording alone.
var errNotCompared = errors.New("the reply is not compared")

// mismatchError describes a reply of the scratch service that differs from the recorded one.
type mismatchError struct {
	isIrreversible bool // the request could not be undone, and must not be tried again
	actual         string
	hasReply       bool
}

func (e *mismatchError) Error() string { return e.actual }

// scratchConnection mirrors one recorded connection. Its effects are ordered, so it needs no lock.
type scratchConnection struct {
	route      *route
	protocol   *protocol.Protocol
	adapter    protocol.Adapter // may be nil
	isDatagram bool

	socket     net.Conn
	stopCancel func() bool
	buffer     []byte
	decoder    *decode.Connection
	received   []byte // bytes that are not yet compared, while the reply is opaque
	// replies are those that the decoder has framed since the last write, of requestCount.
	replies      []scratchReply
	requestCount int
	// comparedOperations are those of the last reply that was compared.
	comparedOperations []protocol.Operation
}

type scratchReply struct {
	content []byte
	summary protocol.Summary
	// operations is nil in HTTP/2.
	operations []protocol.Operation
}

func (c *scratchConnection) openSocket(ctx context.Context) (err error) {
	network := "tcp"
	if c.isDatagram {
		network = "udp"
	}
	if c.socket, err = c.route.dialScratch(ctx, network); err != nil {
		return err
	}
	socket := c.socket
	c.stopCancel, c.buffer = context.AfterFunc(ctx, func() { socket.Close() }), make([]byte, readBufferSize)
	c.decoder = decode.NewConnection(decode.Options{Protocol: c.protocol, IsDatagram: c.isDatagram}, func(request *protocol.Request) {
		if request.Send.IsPresent() && request.Reply.IsPresent() {
			reply := scratchReply{content: bytes.Clone(request.Reply.Bytes), summary: request.GetRawSummary().EscapeParts()}
			for index := range request.Operations {
				reply.operations = append(reply.operations, request.Operations[index].Clone())
			}
			c.replies = append(c.replies, reply)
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
	_, _ = io.Copy(io.Discard, c.openRemainder(timeout)) // any error also ends the connection
	c.closeSocket()
}

// openRemainder ends the sending side, and returns what the scratch service still sends within timeout.
func (c *scratchConnection) openRemainder(timeout time.Duration) io.Reader {
	if stream, isStream := c.socket.(*net.TCPConn); isStream && stream.CloseWrite() == nil && stream.SetDeadline(time.Now().Add(timeout)) == nil {
		return stream
	}
	return http.NoBody
}

// forwardRequest sends a recorded request and waits until it has taken effect.
func (c *scratchConnection) forwardRequest(ctx context.Context, current *effect, replyTimeout time.Duration) error {
	if c.comparedOperations = nil; current.closesConnection {
		defer c.closeSocket()
	}
	if current.isDisconnect {
		c.awaitClose(replyTimeout)
		return errNotCompared
	}
	if current.isWithheld() && current.unknownPop == nil {
		if current.closesConnection && c.protocol.Trials != nil { // the locks of its transaction must be free for the next request
			c.awaitClose(replyTimeout)
		}
		return errNotCompared
	}
	// A pop that the client abandoned would wait in the scratch service and take another client's element.
	if !current.hasReply && current.isBlocking && (len(current.successors) == 0 || current.isWithheld()) {
		return nil
	}
	requests, comparedIndex := [][]byte{current.Sent}, 0
	if c.adapter != nil && !current.isOpaque {
		if requests, comparedIndex = c.adapter.AdaptRequest(&current.Recorded); len(requests) == 0 {
			return errNotCompared
		}
	}
	var transport *http.Transport
	if current.isMultiplexed {
		transport = c.route.getHTTP2Transport(ctx)
	}
	if c.socket == nil && transport == nil {
		if err := c.openSocket(ctx); err != nil {
			return err
		}
	}
	timeout := replyTimeout + current.recordedDuration
	if current.unansweredDuration > 0 {
		timeout += current.unansweredDuration
	} else if !current.hasReply {
		timeout = unansweredTimeout
	}
	var err error
	if current.login != nil && !current.isOpaque && len(current.Expirations)+len(current.ExpiringKeys) > 0 {
		err = c.exchangeExpiryCalls(ctx, current, requests, timeout)
	} else {
		err = c.exchangeRequests(ctx, transport, current, requests, timeout)
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !current.hasReply: // whatever happened, the script did not see it
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, context.DeadlineExceeded):
		return &mismatchError{actual: fmt.Sprintf("no complete reply within %v", timeout.Round(time.Millisecond))}
	case err != nil:
		return &mismatchError{actual: fmt.Sprintf("no complete reply: %v", err)}
	case current.isOpaque:
		return c.compareOpaqueReply(current)
	default:
		return c.compareReply(current, c.replies[comparedIndex])
	}
}

// exchangeRequests sets c.replies. transport is nil unless the requests are sent in HTTP/2.
func (c *scratchConnection) exchangeRequests(ctx context.Context, transport *http.Transport, current *effect, requests [][]byte, timeout time.Duration) error {
	if c.replies, c.requestCount = nil, len(requests); transport != nil {
		return c.exchangeStreams(ctx, transport, current, requests, timeout)
	}
	return c.exchangeBytes(current, slices.Concat(requests...), timeout)
}

// hasRecordedRows reports whether actual has each row of an incomplete reply.
func (c *scratchConnection) hasRecordedRows(current *effect, actual []byte) bool {
	if c.protocol.ListReplyParts == nil {
		return false
	}
	counts := map[string]int{}
	for _, part := range c.protocol.ListReplyParts(current.Sent, actual) {
		counts[string(part)]++
	}
	return !slices.ContainsFunc(c.protocol.ListReplyParts(current.Sent, current.Reply), func(part []byte) bool {
		counts[string(part)]--
		return counts[string(part)] < 0
	})
}

func (c *scratchConnection) compareReply(current *effect, actual scratchReply) error {
	c.comparedOperations = actual.operations
	isEqual := c.protocol.CompareReplies(slices.Concat(current.Queued, current.Sent), current.Reply, actual.content) ||
		current.hasPartialReply && http1.ComparePartialReply(current.Sent, current.Reply, actual.content) ||
		current.hasUnreadRows && c.hasRecordedRows(current, actual.content)
	if !isEqual && current.isAnsweredByGateway() {
		return errNotCompared
	}
	if !isEqual && len(current.Expirations) > 0 && c.route.hasRefusedExpiry.Load() {
		return &mismatchError{actual: actual.summary.String() + ", and keys cannot expire as recorded, since neither the recorded nor the default user may run scripts", hasReply: true}
	}
	if !isEqual {
		return describeMismatch(current, actual.summary.String(), actual.content)
	}
	if c.adapter != nil {
		c.adapter.AddReply(&current.Recorded, actual.content)
	}
	return nil
}

func (c *scratchConnection) exchangeStreams(ctx context.Context, transport *http.Transport, current *effect, requests [][]byte, timeout time.Duration) error {
	maxBodySize := protocol.MaxBufferedSize
	if current.hasPartialReply { // the response may never end
		recorded, _ := http1.ParseExchange(current.Sent, current.Reply)
		maxBodySize = len(recorded.ResponseBody)
	}
	for _, request := range requests {
		reply, err := exchangeHTTP2(ctx, transport, request, maxBodySize, timeout)
		if err != nil {
			return err
		}
		c.replies = append(c.replies, scratchReply{content: reply, summary: decode.SummarizeStandalone(request, reply)})
	}
	return nil
}

func (c *scratchConnection) exchangeBytes(current *effect, sent []byte, timeout time.Duration) error {
	if err := c.socket.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := c.socket.Write(sent); err != nil {
		return err
	}
	if len(sent) > 0 {
		c.decoder.AddSent(sent, protocol.Tag{})
	}
	for !c.hasReply(current) {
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
		return len(c.replies) >= c.requestCount
	case c.isDatagram || !current.hasReply:
		return len(c.received) > len(current.Reply) || c.isDatagram && len(c.received) > 0
	default:
		return len(c.received) >= len(current.Reply) || !bytes.HasPrefix(current.Reply, c.received)
	}
}

func (c *scratchConnection) compareOpaqueReply(current *effect) error {
	actual := c.received
	if current.endsStream {
		remainder, _ := io.ReadAll(io.LimitReader(c.openRemainder(unansweredTimeout+current.recordedDuration), readBufferSize)) // any error also ends the reply
		c.received = append(c.received, remainder...)
		actual = c.received
	} else if !c.isDatagram && bytes.HasPrefix(actual, current.Reply) {
		actual = actual[:len(current.Reply)]
	}
	if c.received = c.received[len(actual):]; opaque.Protocol.CompareReplies(current.Sent, current.Reply, actual) {
		return nil
	}
	request := protocol.Request{Send: protocol.Message{Bytes: current.Sent}, Reply: protocol.Message{Bytes: actual, End: int64(len(actual))}, Summarize: opaque.SummarizeRequest}
	return describeMismatch(current, request.GetSummary(), actual)
}

func describeMismatch(current *effect, summary string, actual []byte) error {
	if summary != current.summary || bytes.Equal(actual, current.Reply) {
		return &mismatchError{actual: summary, hasReply: true}
	}
	offset := 0
	for offset < min(len(actual), len(current.Reply)) && actual[offset] == current.Reply[offset] {
		offset++
	}
	return &mismatchError{actual: fmt.Sprintf("%s, which differs at byte %d of the reply", summary, offset), hasReply: true}
}
