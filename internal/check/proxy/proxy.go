// Package proxy serves the recorded addresses inside the sandbox of an attempt. It holds each request until the scheduler
// releases it to a scratch service, decodes both directions, and injects lost replies.
//
// It ends TLS and SSH with keys of its own, so that only plaintext requests are scheduled, and no step of a handshake.
// One goroutine calls all methods.
package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/descriptor"
	"reprise/internal/replay/scratch"
)

// Route leads from addresses in the sandbox to one scratch service.
type Route struct {
	Name      string
	Addresses []descriptor.Address
	// Host restricts a local address to the scripts of one host, unless it is empty.
	Host string
	// Scratch is empty for a server that Reprise starts. SocketPath is then that of the server of the attempt.
	Scratch    []netip.AddrPort
	SocketPath string
	// Peer is equal for the routes to one scratch service.
	Peer int
	// Protocol is the name of the recorded protocol, or empty.
	Protocol string
	// IsScratchTLS says that the scratch service expects a handshake at once.
	IsScratchTLS bool
}

// IsPrivate reports whether each worker starts its own scratch service.
func (r *Route) IsPrivate() bool { return len(r.Scratch) == 0 }

// Dial connects to the scratch service.
func (r *Route) Dial(ctx context.Context) (net.Conn, error) {
	if r.IsPrivate() {
		return new(net.Dialer).DialContext(ctx, "unix", r.SocketPath)
	}
	return scratch.Dial(ctx, "tcp", r.Scratch)
}

// Owner is the process that opened a connection.
type Owner struct {
	Script  int
	Process string
	// Socket identifies the client's socket.
	Socket string
}

// Handler receives the events of a Proxy.
type Handler struct {
	// GetTag returns the tag of the bytes that are transferred now.
	GetTag    func() protocol.Tag
	OnRequest func(*Stream, *protocol.Request)
	// OnReply precedes the decoding of content, which is empty at the end of the stream.
	OnReply func(stream *Stream, content []byte)
	// OnClose reports that the service has been told of the client's end.
	OnClose func(*Stream)
}

// Proxy is the set of connections of one attempt.
type Proxy struct {
	// SSHSessionCounts has the number of SSH connections of each Owner.Process.
	SSHSessionCounts map[string]int
	// Streams has those that are open, in the order of their creation.
	Streams []*Stream

	handler Handler
	keys    *Keys
	// exchangeCount counts the goroutines that wait for a scratch service.
	exchangeCount atomic.Int32
	failedRoute   atomic.Pointer[Route]
	stackBuffer   []byte
	queuedSends   []func()

	mutex      sync.Mutex
	sockets    []*socketEndpoint
	bridges    []*bridge
	newStreams []*Stream
}

// New returns a Proxy without connections.
func New(handler Handler, keys *Keys) *Proxy {
	return &Proxy{SSHSessionCounts: map[string]int{}, handler: handler, keys: keys}
}

// AddConnection takes an accepted socket, and connects it to the scratch service.
func (p *Proxy) AddConnection(socket int, route *Route, owner Owner) error {
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // Unix sockets refuse it
	client := p.addSocket(socket)
	server, err := p.dialScratch(route)
	if err == nil {
		p.Streams = append(p.Streams, p.newStream(route, owner, client, server, nil))
	}
	return err
}

func (p *Proxy) addSocket(socket int) *socketEndpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets = append(p.sockets, &socketEndpoint{descriptor: socket})
	return p.sockets[len(p.sockets)-1]
}

// dialScratch uses another goroutine, because the thread of the caller may be in the network namespace of the sandbox.
func (p *Proxy) dialScratch(route *Route) (*socketEndpoint, error) {
	var group sync.WaitGroup
	var socket int
	var err error
	group.Go(func() { socket, err = dialSocket(route) })
	group.Wait()
	if err != nil {
		return nil, fmt.Errorf("connect to the scratch service for %q: %w", route.Name, err)
	}
	return p.addSocket(socket), nil
}

func dialSocket(route *Route) (socket int, err error) {
	connection, err := route.Dial(context.Background())
	if err != nil {
		return -1, err
	}
	defer connection.Close()
	raw, err := connection.(syscall.Conn).SyscallConn() //nolint:forcetypeassert // it is a socket
	if err != nil {
		return -1, err
	}
	controlErr := raw.Control(func(original uintptr) { socket, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return socket, errors.Join(err, controlErr)
}

// addBridge takes the bytes that have already been received from carrier.
func (p *Proxy) addBridge(carrier endpoint, received []byte) *bridge {
	added := &bridge{carrier: carrier, input: newQueue(), output: newQueue()}
	added.input.addContent(received, false)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bridges = append(p.bridges, added)
	return added
}

// runExchange marks the proxy as busy while exchange waits for a scratch service.
func (p *Proxy) runExchange(exchange func()) {
	p.exchangeCount.Add(1)
	defer p.exchangeCount.Add(-1)
	exchange()
}

// queueSend defers a request to TransferBytes, so that nothing separates two that are released together.
func (p *Proxy) queueSend(server endpoint, request []byte) {
	p.queuedSends = append(p.queuedSends, func() { server.send(request) })
}

// TransferBytes sends the released requests, buffers new ones and forwards replies, without blocking.
func (p *Proxy) TransferBytes() (hasProgress bool) {
	for _, send := range p.queuedSends {
		send()
	}
	p.queuedSends = nil
	p.mutex.Lock()
	p.Streams, hasProgress, p.newStreams = append(p.Streams, p.newStreams...), len(p.newStreams) > 0, nil
	p.bridges = slices.DeleteFunc(p.bridges, func(next *bridge) bool {
		hasProgress = next.transferBytes() || hasProgress
		isFinished := next.isInputClosed && next.isOutputClosed
		if isFinished {
			releaseEndpoint(next.carrier)
		}
		return isFinished
	})
	p.mutex.Unlock()
	for _, stream := range p.Streams {
		hasProgress = stream.transferBytes() || hasProgress
	}
	p.Streams = slices.DeleteFunc(p.Streams, func(stream *Stream) bool { return stream.isFinished })
	return hasProgress
}

func releaseEndpoint(finished endpoint) {
	if socket, isSocket := finished.(*socketEndpoint); isSocket && len(socket.unsent) == 0 {
		socket.closeSocket()
	}
}

// IsBusy reports whether TLS or SSH will produce bytes although no script does anything.
func (p *Proxy) IsBusy() bool {
	if p.stackBuffer == nil {
		return false
	}
	// The dump stops all goroutines. If none is runnable, none can start or end an exchange before the next TransferBytes.
	size := runtime.Stack(p.stackBuffer, true)
	if size == len(p.stackBuffer) {
		p.stackBuffer = make([]byte, 2*size)
		return true
	}
	for _, goroutine := range bytes.Split(p.stackBuffer[:size], []byte("\n\ngoroutine "))[1:] {
		_, state, _ := bytes.Cut(goroutine, []byte("["))
		hasState := func(prefix string) bool { return bytes.HasPrefix(state, []byte(prefix)) }
		if !slices.ContainsFunc([]string{"chan ", "select", "sync."}, hasState) {
			return true
		}
	}
	return p.exchangeCount.Load() > 0
}

func (p *Proxy) watchGoroutines() {
	const initialSize = 64 << 10
	if p.stackBuffer == nil {
		p.stackBuffer = make([]byte, initialSize)
	}
}

// WaitForInput returns true when a socket has input or a signal arrives, and false after the timeout.
func (p *Proxy) WaitForInput(timeout time.Duration) bool {
	var polled []unix.PollFd
	p.mutex.Lock()
	p.sockets = slices.DeleteFunc(p.sockets, func(socket *socketEndpoint) bool {
		socket.send(nil)
		if !socket.hasEnded {
			polled = append(polled, unix.PollFd{Fd: int32(socket.descriptor), Events: unix.POLLIN})
		}
		return socket.descriptor < 0
	})
	p.mutex.Unlock()
	limit := unix.NsecToTimespec(int64(timeout))
	readyCount, err := unix.Ppoll(polled, &limit, nil)
	return readyCount > 0 || err != nil
}

// Finish decodes the requests that are still open.
func (p *Proxy) Finish() {
	for _, stream := range p.Streams {
		stream.finishDecoder()
	}
}

// GetFailedRoute returns a route on which a handshake of TLS or a login of SSH has failed, or nil.
func (p *Proxy) GetFailedRoute() *Route { return p.failedRoute.Load() }
