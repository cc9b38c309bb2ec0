package storetest

import (
	"net"
	"sync"
)

// gate owns a store's port for the whole test, so that no other process can
// take it while the store is stopped, and can suspend reading from its connections.
type gate struct {
	listener net.Listener

	mutex    sync.Mutex
	resumed  *sync.Cond
	isFrozen bool
	current  *gatedListener
}

func newGate() *gate {
	g := &gate{}
	g.resumed = sync.NewCond(&g.mutex)
	return g
}

func (g *gate) acceptConnections(listener net.Listener) {
	g.listener = listener
	g.openListener().markClosed()
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			g.mutex.Lock()
			current := g.current
			g.mutex.Unlock()
			select {
			case current.connections <- gatedConnection{connection, g}:
			case <-current.closed:
				_ = connection.Close()
			}
		}
	}()
}

func (g *gate) openListener() *gatedListener {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	closed := make(chan struct{})
	g.current = &gatedListener{Listener: g.listener, connections: make(chan net.Conn), closed: closed, markClosed: sync.OnceFunc(func() { close(closed) })}
	return g.current
}

func (g *gate) setFrozen(isFrozen bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isFrozen = isFrozen
	g.resumed.Broadcast()
}

func (g *gate) waitUntilResumed() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.isFrozen {
		g.resumed.Wait()
	}
}

type gatedListener struct {
	net.Listener
	connections chan net.Conn
	closed      chan struct{}
	markClosed  func()
}

func (l *gatedListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *gatedListener) Close() error {
	l.markClosed()
	return nil
}

type gatedConnection struct {
	net.Conn
	gate *gate
}

func (c gatedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.gate.waitUntilResumed()
	return count, err
}
