package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
)

// Limits on what a client holds for a server that does not answer.
const (
	maxQueuedBytes  = 64 << 20
	maxPendingCalls = 1 << 16
)

const (
	// minDialInterval makes the retries of hundreds of callers share their attempts to connect.
	minDialInterval = 10 * time.Millisecond
	// connectTimeout bounds the TCP handshake, which the server's kernel completes however busy the
	// server is. With more time the backoff of SYN would delay the end of a partition.
	connectTimeout = 5 * time.Second
)

var (
	errQueueFull = errors.New("send queue is full")
	errStalled   = fmt.Errorf("no reply within %v", stallTimeout)
)

// Client calls one server. It connects on demand, and again after a failure.
type Client struct {
	// IsRevoked, if set before the first call, is asked about the server before
	// any request is sent on a connection, and then every second. An error refuses the server too.
	IsRevoked func(ctx context.Context, server pki.Principal) (bool, error)
	// GetPrincipal, if set before the first call, describes the client's present certificate. A new one gets a new
	// connection.
	GetPrincipal func() *pki.Principal

	address string
	config  *tls.Config

	socket         atomic.Pointer[socket] // of the latest connection
	isReadingReply atomic.Bool

	mutex        sync.Mutex
	session      *session // nil when not connected
	nextDialTime time.Time
	isClosed     bool
}

// session is one connection attempt and its calls. Client.mutex protects its fields.
type session struct {
	principal   *pki.Principal
	cancel      context.CancelCauseFunc
	wakeup      chan struct{}
	stallTimer  *stall.Timer
	lastCallID  uint64
	queue       []frame
	queuedBytes int
	pending     map[uint64]func([]byte, error)
}

// NewClient returns a client of the server at address. It does no I/O.
func NewClient(address, protocol string, config *tls.Config) *Client {
	config = config.Clone()
	config.NextProtos = []string{protocol}
	return &Client{address: address, config: config}
}

// Send queues the concatenation of parts as one request and never blocks. It
// calls onReply exactly once, from another goroutine; onReply must not block.
// The parts must not be modified afterwards.
func (c *Client) Send(parts [][]byte, onReply func(reply []byte, err error)) {
	if err := c.enqueueRequest(frame{parts: parts}, onReply); err != nil {
		go onReply(nil, err)
	}
}

// Call sends a request and waits for its reply.
func (c *Client) Call(ctx context.Context, parts ...[]byte) ([]byte, error) {
	var reply []byte
	result := make(chan error, 1)
	c.Send(parts, func(payload []byte, err error) {
		reply = payload
		result <- err
	})
	select {
	case err := <-result:
		return reply, err
	case <-ctx.Done():
		return nil, stall.GetError(ctx)
	}
}

// Close fails all outstanding and future calls.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if c.session != nil {
		c.session.cancel(net.ErrClosed)
	}
}

func (c *Client) enqueueRequest(request frame, onReply func([]byte, error)) error {
	size := request.getSize()
	if err := checkMessageSize(size); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	var principal *pki.Principal
	if c.GetPrincipal != nil {
		principal = c.GetPrincipal()
	}
	if c.session != nil && c.session.principal != principal {
		if len(c.session.pending) == 0 { // otherwise its last reply ends it
			c.session.cancel(net.ErrClosed)
		}
		c.session = nil
	}
	if c.session == nil {
		ctx, cancel := context.WithCancelCause(context.Background())
		c.session = &session{
			principal:  principal,
			cancel:     cancel,
			wakeup:     make(chan struct{}, 1),
			stallTimer: stall.NewTransferTimer(stallTimeout, c.GetProgress, func() { cancel(errStalled) }),
			pending:    map[uint64]func([]byte, error){},
		}
		go c.runSession(ctx, c.session, time.Until(c.nextDialTime))
	}
	current := c.session
	if current.queuedBytes+size > maxQueuedBytes || len(current.pending) >= maxPendingCalls {
		return errQueueFull
	}
	if len(current.pending) == 0 {
		current.stallTimer.Reset()
	}
	current.lastCallID++
	request.callID = current.lastCallID
	current.pending[request.callID] = onReply
	current.queue = append(current.queue, request)
	current.queuedBytes += size
	select {
	case current.wakeup <- struct{}{}:
	default:
	}
	return nil
}

func (c *Client) runSession(ctx context.Context, current *session, dialDelay time.Duration) {
	time.Sleep(dialDelay)
	dialTime := time.Now()
	connection, err := c.dialServer(ctx)
	if err == nil && c.IsRevoked != nil {
		server := pki.GetPrincipal(connection.ConnectionState().PeerCertificates[0])
		if err = c.checkServer(ctx, server); err == nil {
			go func() { current.cancel(c.watchServer(ctx, server)) }()
		}
	}
	if err == nil {
		current.stallTimer.Reset() // the first requests are still pending
		go func() { current.cancel(c.writeRequests(ctx, current, connection)) }()
		err = c.readReplies(current, connection)
	}
	current.cancel(err)

	c.mutex.Lock()
	if c.session == current {
		c.session, c.nextDialTime = nil, dialTime.Add(minDialInterval)
	}
	current.stallTimer.Stop()
	c.mutex.Unlock()
	for _, onReply := range current.pending {
		onReply(nil, context.Cause(ctx))
	}
}

func (c *Client) checkServer(ctx context.Context, server pki.Principal) error {
	isRevoked, err := c.IsRevoked(ctx, server)
	if isRevoked {
		return fmt.Errorf("certificate %s of %s %q is revoked", server.Serial, server.Role, server.Name)
	}
	return err
}

func (c *Client) watchServer(ctx context.Context, server pki.Principal) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(time.Second):
			err = c.checkServer(ctx, server)
		}
	}
	return err
}

// dialServer returns a connection that is closed when ctx ends.
func (c *Client) dialServer(ctx context.Context) (*tls.Conn, error) {
	connectContext, cancel := stall.WithTimeout(ctx, connectTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(connectContext, "tcp", c.address)
	if err != nil && connectContext.Err() != nil {
		return nil, fmt.Errorf("connect to %s: %w", c.address, stall.GetError(connectContext))
	} else if err != nil {
		return nil, err
	}
	// Closing the TLS layer would wait to send an alert to a frozen server.
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	c.socket.Store(newSocket(raw))
	connection := tls.Client(c.socket.Load(), c.config)
	if err := connection.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", c.address, err)
	}
	return connection, nil
}

func (c *Client) writeRequests(ctx context.Context, current *session, connection *tls.Conn) error {
	writer := newFrameWriter(connection)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-current.wakeup:
		}
		// The scheduler runs a woken goroutine next. Yielding lets the other runnable senders share the write.
		runtime.Gosched()
		c.mutex.Lock()
		requests, size := current.queue, current.queuedBytes
		current.queue = nil
		c.mutex.Unlock()
		if len(requests) == 0 {
			continue
		}
		if err := writer.writeFrames(requests); err != nil {
			return err
		}
		c.mutex.Lock()
		current.queuedBytes -= size
		c.mutex.Unlock()
	}
}

func (c *Client) readReplies(current *session, connection net.Conn) error {
	for {
		callID, size, err := readFrameHeader(connection)
		if err != nil {
			return err
		}
		reply := make([]byte, size)
		c.isReadingReply.Store(true)
		_, err = io.ReadFull(connection, reply)
		if c.isReadingReply.Store(false); err != nil {
			return err
		}
		c.mutex.Lock()
		onReply := current.pending[callID]
		delete(current.pending, callID)
		if len(current.pending) == 0 {
			current.stallTimer.Stop()
			if c.session != current {
				current.cancel(net.ErrClosed)
			}
		} else {
			current.stallTimer.Reset()
		}
		c.mutex.Unlock()
		if onReply == nil {
			return fmt.Errorf("reply to unknown call %d", callID)
		}
		onReply(reply, nil)
	}
}
