package ordercheck

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"reprise/testbed/services"
)

const (
	// One message in delayPeriod is held for up to maxDelay, so that times alone do not give the order.
	delayPeriod = 100
	maxDelay    = 2 * time.Millisecond
	textLimit   = 260
)

// exchange is what a proxy knows about one request.
type exchange struct {
	Request
	endOffset    int64    // of the request in the client's byte stream
	view         Interval // of the reads that the script logs
	isControl    bool     // reads nothing, whatever the script logs
	snapshot     *exchange
	existingKeys []string    // before a delete in etcd
	changes      []Write     // of an SQL statement; they take effect with its transaction
	committed    []*exchange // the SQL statements that this request committed, at tick Last
}

// connection is a client's connection to a proxy. It hashes what the client sends.
type connection struct {
	net.Conn
	mutex     sync.Mutex
	digest    hash.Hash
	byteCount int64
	exchanges []*exchange
	closeOnce func()
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.digest.Write(buffer[:count])
	c.byteCount += int64(count)
	return count, err
}

func (c *connection) Close() error {
	defer c.closeOnce()
	return c.Conn.Close()
}

// addExchange notes a request that ends bufferedCount bytes before the end of what was read.
func (c *connection) addExchange(bufferedCount int) *exchange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := &exchange{endOffset: c.byteCount - int64(bufferedCount)}
	c.exchanges = append(c.exchanges, entry)
	return entry
}

func (e *exchange) setText(request, reply string) {
	e.Text = fmt.Sprintf("%.*q -> %.*q", textLimit, request, textLimit/2, reply)
}

// service is a set of servers behind proxies that share a logical clock.
type service struct {
	programs  services.Set
	addresses []string // of the proxies
	closers   []io.Closer
	clock     atomic.Int64
	// gate is held exclusively while a write becomes visible.
	gate sync.RWMutex

	openConnections sync.WaitGroup
	mutex           sync.Mutex
	connections     []*connection
	err             error
}

// getTick advances the clock by 2, which leaves an odd tick for a read between any two events.
func (s *service) getTick() int64 { return s.clock.Add(2) }

// runExclusively gives entry one tick, at which execute runs alone.
func (s *service) runExclusively(entry *exchange, execute func() error) error {
	delayRandomly()
	defer delayRandomly()
	s.gate.Lock()
	defer s.gate.Unlock()
	tick := s.getTick()
	entry.Interval, entry.view = Interval{tick, tick}, Interval{tick, tick}
	return execute()
}

func delayRandomly() {
	if rand.N(delayPeriod) == 0 {
		time.Sleep(rand.N(maxDelay))
	}
}

func (s *service) addError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil && !errors.Is(err, io.EOF) {
		s.err = err
	}
}

type listener struct {
	net.Listener
	service *service
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.service.mutex.Lock()
	defer l.service.mutex.Unlock()
	l.service.openConnections.Add(1)
	client := &connection{Conn: accepted, digest: sha256.New(), closeOnce: sync.OnceFunc(l.service.openConnections.Done)}
	l.service.connections = append(l.service.connections, client)
	return client, nil
}

func (s *service) listenOnLoopback() (net.Listener, error) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		s.closers = append(s.closers, socket)
	}
	return socket, err
}

// addAddress opens the next address that the scripts use.
func (s *service) addAddress() (net.Listener, error) {
	socket, err := s.listenOnLoopback()
	if err != nil {
		return nil, err
	}
	s.addresses = append(s.addresses, socket.Addr().String())
	return listener{socket, s}, nil
}

// startProxy calls serve for each client of a new address, with its own connection to the server on port.
func (s *service) startProxy(port string, serve func(client *connection, server net.Conn) error) error {
	socket, err := s.addAddress()
	if err == nil {
		go acceptClients(socket, port, s.addError, func(client, server net.Conn) error { return serve(client.(*connection), server) })
	}
	return err
}

func acceptClients(socket net.Listener, port string, report func(error), serve func(client, server net.Conn) error) {
	for {
		client, err := socket.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			server, err := net.Dial("tcp", "127.0.0.1:"+port)
			if err == nil {
				defer server.Close()
				err = serve(client, server)
			}
			report(err)
		}()
	}
}

func startService(ctx context.Context, workload Workload) (*service, error) {
	started := &service{}
	if err := workload.start(ctx, started); err != nil {
		return nil, errors.Join(err, started.stopServers())
	}
	return started, nil
}

func (s *service) stopServers() error {
	for _, closer := range s.closers {
		closer.Close()
	}
	return s.programs.Stop()
}
