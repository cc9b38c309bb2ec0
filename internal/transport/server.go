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

	"reprise/internal/pki"
)

// Limits on unanswered requests. Past them the server stops reading.
const (
	maxConnectionCalls = 64
	maxConnectionBytes = 2 * MaxMessageSize
	maxServerBytes     = 256 << 20
	acceptRetryDelay   = 50 * time.Millisecond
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
	Logger   *slog.Logger
}

// Serve handles connections until ctx ends, then closes them and listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	config := s.Identity.NewServerConfig()
	config.NextProtos = []string{s.Protocol}
	memory := semaphore.NewWeighted(maxServerBytes)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // for example EMFILE, which passes
			s.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		connections.Go(func() {
			err := s.serveConnection(ctx, tls.Server(newSocket(raw), config), memory)
			s.Logger.Debug("connection closed", "address", raw.RemoteAddr(), "error", err)
		})
	}
}

func (s *Server) serveConnection(ctx context.Context, connection *tls.Conn, serverMemory *semaphore.Weighted) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() })
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := connection.Handshake(); err != nil {
		return err
	}
	state := connection.ConnectionState()
	if state.NegotiatedProtocol != s.Protocol {
		return fmt.Errorf("client requested protocol %q, expected %q", state.NegotiatedProtocol, s.Protocol)
	}
	caller := pki.GetPrincipal(state.PeerCertificates[0])

	calls := semaphore.NewWeighted(maxConnectionCalls)
	memory := semaphore.NewWeighted(maxConnectionBytes)
	replies := make(chan frame, maxConnectionCalls)
	go func() {
		defer cancel()
		writeReplies(ctx, connection, replies, calls)
	}()
	for {
		_ = connection.SetReadDeadline(time.Time{})
		callID, size, err := readFrameHeader(connection)
		if err != nil {
			return err
		}
		if calls.Acquire(ctx, 1) != nil || memory.Acquire(ctx, int64(size)) != nil || serverMemory.Acquire(ctx, int64(size)) != nil {
			return ctx.Err()
		}
		request := allocateBuffer(size)
		_ = connection.SetReadDeadline(time.Now().Add(stallTimeout))
		if _, err := io.ReadFull(connection, request); err != nil {
			serverMemory.Release(int64(size))
			return err
		}
		s.Handler(caller, request, func(parts ...[]byte) {
			serverMemory.Release(int64(size))
			memory.Release(int64(size))
			replies <- frame{callID: callID, parts: parts, request: request}
		})
	}
}

func writeReplies(ctx context.Context, connection *tls.Conn, replies <-chan frame, calls *semaphore.Weighted) {
	writer := newFrameWriter(connection)
	for {
		var batch []frame
		select {
		case <-ctx.Done():
			return
		case reply := <-replies:
			batch = append(batch, reply)
		}
		for size := batch[0].getSize(); len(replies) > 0 && size < socketWriteSize; size += batch[len(batch)-1].getSize() {
			batch = append(batch, <-replies)
		}
		_ = connection.SetWriteDeadline(time.Now().Add(stallTimeout))
		if writer.writeFrames(batch) != nil {
			return
		}
		for _, reply := range batch {
			releaseBuffer(reply.request)
		}
		calls.Release(int64(len(batch)))
	}
}
