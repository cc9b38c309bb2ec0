package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
)

// Limits on unanswered requests. Past them the server stops reading.
const (
	maxConnectionCalls = 64
	// smallCallsPerCall requests with small replies count as one call.
	smallCallsPerCall   = 256
	maxConnectionBytes  = 2 * MaxMessageSize
	maxPoolBytes        = 128 << 20 // for each pool of serverMemory
	maxSmallRequestSize = 512 << 10
)

const (
	// handshakeTimeout is long because only the client can tell whether a slow handshake is still of use.
	handshakeTimeout = time.Minute
)

// Handler serves one request. It runs on the connection's read loop, so slow
// work belongs in a goroutine. It must call reply exactly once; reply never blocks.
// The request's bytes are reused afterwards.
type Handler func(caller pki.Principal, request []byte, reply func(parts ...[]byte))

// Server accepts connections from holders of certificates of its authority.
// Authorization, including revocation, is the handler's job.
type Server struct {
	Identity *pki.Identity
	Protocol string // ALPN name, including the version
	Handler  Handler
	// HasSmallReply, if not nil, reports whether the reply to request is at most
	// about as large as request. Many more such requests may be unanswered.
	HasSmallReply func(request []byte) bool
	Logger        *slog.Logger
	// Streams may be nil.
	Streams StreamService
}

// Serve handles connections until ctx ends, then closes them and listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	config := s.Identity.NewServerConfig()
	if config.NextProtos = []string{s.Protocol}; s.Streams != nil {
		config.NextProtos = append(config.NextProtos, s.Streams.GetProtocol())
	}
	memory := serverMemory{small: semaphore.NewWeighted(maxPoolBytes), large: semaphore.NewWeighted(maxPoolBytes)}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	handshakes := newHandshakeQueue()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // for example EMFILE, which passes
			s.Logger.Warn("accept failed", "error", err)
			time.Sleep(retry.MaxDelay)
			continue
		}
		socket := newSocket(raw)
		endHandshake := handshakes.addHandshake(func() { _ = socket.Close() })
		connections.Go(func() {
			err := s.serveConnection(ctx, tls.Server(socket, config), memory, endHandshake)
			s.Logger.Debug("connection closed", "address", raw.RemoteAddr(), "error", err)
		})
	}
}

func (s *Server) serveConnection(ctx context.Context, connection *tls.Conn, memory serverMemory, endHandshake func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() })
	handshakeTimer := stall.NewTimer(handshakeTimeout, cancel)
	handshakeTimer.Reset()
	err := connection.Handshake()
	endHandshake()
	if handshakeTimer.Stop(); err != nil {
		return err
	}
	state := connection.ConnectionState()
	caller := pki.GetPrincipal(state.PeerCertificates[0])
	if s.Streams != nil && state.NegotiatedProtocol == s.Streams.GetProtocol() {
		return s.Streams.ServeStream(ctx, caller, connection)
	} else if state.NegotiatedProtocol != s.Protocol {
		return fmt.Errorf("client requested protocol %q, expected %q", state.NegotiatedProtocol, s.Protocol)
	}

	raw := connection.NetConn().(*socket)
	replies := &replyQueue{
		calls: semaphore.NewWeighted(maxConnectionCalls * smallCallsPerCall), memory: semaphore.NewWeighted(maxConnectionBytes),
		wakeup: make(chan struct{}, 1),
	}
	go func() {
		defer cancel()
		replies.writeReplies(ctx, connection, stall.NewTransferTimer(stallTimeout, raw.getDeliveredSize, cancel))
	}()
	for readTimer := stall.NewTransferTimer(stallTimeout, raw.getReceivedSize, cancel); ; {
		callID, size, err := readFrameHeader(connection)
		if err != nil {
			return err
		}
		if err := replies.memory.Acquire(ctx, int64(size)); err != nil {
			return err
		}
		request, pool, err := memory.readRequest(ctx, connection, size, readTimer)
		if err != nil {
			return err
		}
		call := serverCall{request: request, weight: smallCallsPerCall}
		if s.HasSmallReply != nil && s.HasSmallReply(request) {
			call.weight = 1
		}
		if err := replies.calls.Acquire(ctx, call.weight); err != nil {
			pool.Release(int64(size))
			return err
		}
		s.Handler(caller, request, func(parts ...[]byte) {
			pool.Release(int64(size))
			replies.addReply(call, frame{callID: callID, parts: parts})
		})
	}
}

// serverMemory bounds the unanswered requests of all connections. A large request takes its share before it is
// read. A small one takes it afterwards, from another pool, so senders that stall in mid-message hold up no small request.
type serverMemory struct{ small, large *semaphore.Weighted }

// readRequest returns size bytes, which the caller must release to pool.
func (m serverMemory) readRequest(ctx context.Context, connection net.Conn, size int, timer *stall.Timer) (request []byte, pool *semaphore.Weighted, err error) {
	readBody := func() error {
		request = allocateBuffer(size)
		timer.Reset()
		defer timer.Stop()
		_, err := io.ReadFull(connection, request)
		return err
	}
	if size <= maxSmallRequestSize {
		if err = readBody(); err == nil {
			err = m.small.Acquire(ctx, int64(size))
		}
		return request, m.small, err
	}
	if err = m.large.Acquire(ctx, int64(size)); err == nil {
		if err = readBody(); err != nil {
			m.large.Release(int64(size))
		}
	}
	return request, m.large, err
}

// serverCall is what a request holds until its reply, which may alias it, is written.
type serverCall struct {
	request []byte
	weight  int64 // in replyQueue.calls
}

// replyQueue holds the unwritten replies of one connection, and its limits.
type replyQueue struct {
	calls, memory *semaphore.Weighted
	wakeup        chan struct{}

	mutex    sync.Mutex
	answered []serverCall
	frames   []frame
}

func (q *replyQueue) addReply(call serverCall, reply frame) {
	q.mutex.Lock()
	q.answered, q.frames = append(q.answered, call), append(q.frames, reply)
	q.mutex.Unlock()
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

func (q *replyQueue) writeReplies(ctx context.Context, connection *tls.Conn, timer *stall.Timer) {
	writer := newFrameWriter(connection)
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.wakeup:
		}
		q.mutex.Lock()
		answered, frames := q.answered, q.frames
		q.answered, q.frames = nil, nil
		q.mutex.Unlock()
		for len(frames) > 0 { // each batch has its own timeout
			count := 0
			for size := 0; count < len(frames) && size < socketWriteSize; count++ {
				size += frames[count].getSize()
			}
			timer.Reset()
			err := writer.writeFrames(frames[:count])
			if timer.Stop(); err != nil {
				return
			}
			for _, call := range answered[:count] {
				q.memory.Release(int64(len(call.request)))
				q.calls.Release(call.weight)
				releaseBuffer(call.request)
			}
			clear(frames[:count])
			answered, frames = answered[count:], frames[count:]
		}
	}
}
