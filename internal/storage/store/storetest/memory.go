package storetest

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/slots"
)

// simulations has the tests that Simulate is running.
var simulations sync.Map

// Simulate runs test in parallel with others, in a synctest bubble whose clock starts at the present time.
// A Cluster that test starts has a MemoryDisk for each store and no sockets, so no timeout depends on the machine.
// GetDirectory and storerpc.NewDialer do not reach its stores: use CopyStore and Cluster.NewDialer.
// The clock stands still while a goroutine waits for a mutex, so a test that sleeps while it holds one can hang.
func Simulate(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	t.Parallel()
	slots.Acquire(t)
	startTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime))
		simulations.Store(t, true)
		t.Cleanup(func() {
			simulations.Delete(t)
			time.Sleep(2 * Timeout) // the bubble may end only after the timers of abandoned requests
		})
		test(t)
	})
}

// IsSimulated reports whether test is the one that Simulate has passed to its function.
func IsSimulated(test testing.TB) bool {
	_, isSimulated := simulations.Load(test)
	return isSimulated
}

// NewDialer returns a Dialer of the cluster's stores that authenticates as identity.
func (c *Cluster) NewDialer(identity *pki.Identity) storerpc.Dialer {
	if !c.isSimulated {
		return storerpc.NewDialer(identity, nil)
	}
	return func(endpoint storerpc.Endpoint) storerpc.Connection {
		connection := &memoryConnection{caller: identity.Principal, calls: map[*memoryCall]bool{}}
		for _, node := range c.nodes {
			if node.endpoint == endpoint {
				connection.target = node
			}
		}
		return connection
	}
}

var errStoreStopped = errors.New("connection refused: the store is not running")

// memoryConnection passes encoded requests to a store, in their order.
type memoryConnection struct {
	caller pki.Principal
	target *node // nil if no store has the endpoint

	mutex    sync.Mutex
	calls    map[*memoryCall]bool // those without a response
	lastSent chan struct{}        // closed once the store has the latest request
	isClosed bool
}

type memoryCall struct {
	onResponse func(*storerpc.Response, error)
}

func (c *memoryConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	call, sent := &memoryCall{onResponse}, make(chan struct{})
	decoded, err := storerpc.DecodeRequest(bytes.Join(request.Encode(), nil))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.target == nil || err != nil {
		go onResponse(nil, cmp.Or(err, net.ErrClosed))
		return
	}
	previous := c.lastSent
	c.calls[call], c.lastSent = true, sent
	go func() {
		defer close(sent)
		if previous != nil {
			<-previous
		}
		c.target.gate.waitUntilResumed()
		running := c.target.running.Load()
		if running == nil {
			c.finishCall(call, nil, errStoreStopped)
			return
		}
		running.HandleRequest(c.caller, decoded, func(response *storerpc.Response) {
			response, err := storerpc.DecodeResponse(bytes.Join(response.Encode(), nil))
			if c.target.running.Load() != running {
				response, err = nil, errStoreStopped
			}
			c.finishCall(call, response, err)
		})
	}()
}

func (c *memoryConnection) finishCall(call *memoryCall, response *storerpc.Response, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls[call] {
		delete(c.calls, call)
		go call.onResponse(response, err)
	}
}

func (c *memoryConnection) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for call := range c.calls {
		go call.onResponse(nil, net.ErrClosed)
	}
	c.calls, c.isClosed = nil, true
}
