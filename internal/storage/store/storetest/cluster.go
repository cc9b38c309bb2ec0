// Package storetest runs log stores inside a test process, with real TLS
// connections on loopback and real files or, under Simulate, in memory.
package storetest

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/membership"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/slots"
)

const waitTimeout = 30 * time.Second

// Timeout is the quorum.Config.Timeout of NewClient. A sync on a busy disk can take longer than the default.
const Timeout = time.Minute

// Cluster is one or more groups of three stores. Store index i is in group i/3.
// Everything is stopped when the test ends.
type Cluster struct {
	Groups    []quorum.Group
	Authority *pki.Authority

	test        testing.TB
	directory   string
	configure   func(index int, options *store.Options)
	nodes       []*node
	isSimulated bool
}

type node struct {
	endpoint quorum.Endpoint
	identity *pki.Identity
	gate     *gate
	store    *store.Store
	stop     func() // nil while stopped
	// disk and running are set only in a simulation. running is nil while the store is stopped.
	disk    *MemoryDisk
	running atomic.Pointer[store.Store]
}

// Start starts one group and waits until its stores are caught up.
func Start(test testing.TB) *Cluster { return StartGroups(test, 1, nil) }

// StartGroups starts groupCount groups. If configure is not nil, it adjusts the options at each start of a store.
func StartGroups(test testing.TB, groupCount int, configure func(index int, options *store.Options)) *Cluster {
	test.Helper()
	c := &Cluster{test: test, directory: test.TempDir(), configure: configure, isSimulated: IsSimulated(test)}
	if !c.isSimulated {
		slots.Acquire(test)
	}
	var err error
	c.Authority, err = pki.CreateAuthority(c.directory)
	c.requireSuccess(err)
	for index := range groupCount * quorum.GroupSize {
		c.nodes = append(c.nodes, c.newNode(fmt.Sprintf("store%d", index+1)))
		if index%quorum.GroupSize == 0 {
			c.Groups = append(c.Groups, quorum.Group{Name: fmt.Sprintf("group%d", len(c.Groups)+1)})
		}
		group := &c.Groups[len(c.Groups)-1]
		group.Stores = append(group.Stores, c.nodes[index].endpoint)
		test.Cleanup(func() { c.StopStore(index) })
	}
	for index := range c.nodes {
		c.StartStore(index)
	}
	c.WaitUntilCaughtUp()
	c.WaitUntil("all groups have joined", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.store.GetStatus().IsJoining })
	})
	return c
}

func (c *Cluster) newNode(name string) *node {
	n := &node{endpoint: quorum.Endpoint{Name: name}, identity: c.IssueIdentity(name, pki.RoleStore), gate: newGate()}
	if c.isSimulated {
		n.endpoint.Address, n.disk = name+".invalid:1", NewMemoryDisk()
		return n
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.requireSuccess(err)
	c.test.Cleanup(func() { _ = listener.Close() })
	n.gate.acceptConnections(listener)
	n.endpoint.Address = listener.Addr().String()
	return n
}

func (c *Cluster) requireSuccess(err error) {
	c.test.Helper()
	if err != nil {
		c.test.Fatal(err)
	}
}

// IssueIdentity returns a new identity, which is also in the file GetIdentityPath(name).
func (c *Cluster) IssueIdentity(name string, role pki.Role) *pki.Identity {
	identity, err := c.Authority.Issue(name, role, c.GetIdentityPath(name))
	c.requireSuccess(err)
	return identity
}

// GetIdentityPath returns the path of an identity file that IssueIdentity wrote.
func (c *Cluster) GetIdentityPath(name string) string { return filepath.Join(c.directory, name+".pem") }

// NewClient returns a client of all groups with a new identity.
func (c *Cluster) NewClient(role pki.Role) *quorum.Client {
	return c.NewConfiguredClient(quorum.Config{Groups: c.Groups, Identity: c.IssueIdentity(string(role), role), Timeout: Timeout})
}

// NewConfiguredClient returns a client that is closed when the test ends.
func (c *Cluster) NewConfiguredClient(config quorum.Config) *quorum.Client {
	if c.isSimulated && config.Dialer == nil {
		config.Dialer = c.NewDialer(config.Identity)
	}
	client, err := quorum.NewClient(config)
	c.requireSuccess(err)
	c.test.Cleanup(client.Close)
	return client
}

// GetDirectory returns the data directory of a store.
func (c *Cluster) GetDirectory(index int) string {
	if c.isSimulated {
		c.test.Fatal("a simulated store has no directory")
	}
	return filepath.Join(c.directory, c.nodes[index].endpoint.Name)
}

// GetStatus returns the status of a running store.
func (c *Cluster) GetStatus(index int) quorum.Status { return c.nodes[index].store.GetStatus() }

// MeasureUsage returns the store.Store.MeasureUsage of a running store.
func (c *Cluster) MeasureUsage(index int, classifyObject store.Classifier) map[string]uint64 {
	sizes, _ := c.nodes[index].store.MeasureUsage(classifyObject)
	return sizes
}

// StartStore starts a stopped store, without waiting for its catch-up.
func (c *Cluster) StartStore(index int) {
	c.test.Helper()
	node := c.nodes[index]
	if node.stop != nil {
		return
	}
	options := store.Options{
		Name: node.endpoint.Name, Identity: node.identity, MinFreeBytes: 1, ExpiryLease: time.Hour,
		Groups:         c.Groups,
		RevocationPath: pki.GetRevocationPath(c.directory),
		Peers:          slices.DeleteFunc(slices.Clone(c.Groups[index/quorum.GroupSize].Stores), func(e quorum.Endpoint) bool { return e == node.endpoint }),
	}
	if c.isSimulated {
		options.Disk, options.Dialer = node.disk, c.NewDialer(node.identity)
	} else {
		options.Directory = c.GetDirectory(index)
	}
	if c.configure != nil {
		c.configure(index, &options)
	}
	opened, err := store.Open(options)
	c.requireSuccess(err)
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	if c.isSimulated {
		node.running.Store(opened)
		serving.Go(func() { opened.Run(ctx) })
	} else {
		listener := node.gate.openListener()
		serving.Go(func() { opened.Serve(ctx, listener) })
	}
	client := c.NewConfiguredClient(quorum.Config{Groups: options.Groups, Identity: node.identity, Timeout: Timeout})
	serving.Go(func() { membership.RunPasses(ctx, opened, client, slog.New(slog.DiscardHandler)) })
	node.store, node.stop = opened, func() {
		node.running.Store(nil)
		cancel()
		node.gate.setFrozen(false)
		serving.Wait()
	}
}

// StopStore stops a store. Connections to its address are closed at once.
func (c *Cluster) StopStore(index int) {
	if node := c.nodes[index]; node.stop != nil {
		node.stop()
		node.stop = nil
	}
}

// EraseStore stops a store and deletes its data directory.
func (c *Cluster) EraseStore(index int) {
	c.StopStore(index)
	if c.isSimulated {
		c.nodes[index].disk = NewMemoryDisk()
	} else {
		c.requireSuccess(os.RemoveAll(c.GetDirectory(index)))
	}
}

// FreezeStore makes a store stop reading requests, without closing its connections.
func (c *Cluster) FreezeStore(index int) { c.nodes[index].gate.setFrozen(true) }

// ResumeStore undoes FreezeStore.
func (c *Cluster) ResumeStore(index int) { c.nodes[index].gate.setFrozen(false) }

// WaitUntilCaughtUp waits until every store is caught up. All must be running.
func (c *Cluster) WaitUntilCaughtUp() {
	c.test.Helper()
	c.WaitUntil("all stores are caught up", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.store.GetStatus().IsCaughtUp })
	})
}

// WaitUntilReplicated waits until the stores of each group are caught up and
// hold the same objects. All must be running.
func (c *Cluster) WaitUntilReplicated() {
	c.test.Helper()
	c.WaitUntilCaughtUp()
	defer func() {
		for index := 0; c.test.Failed() && index < len(c.nodes); index++ {
			c.test.Logf("store %d has %v", index, slices.SortedFunc(maps.Keys(c.nodes[index].listObjects()), object.Key.Compare))
		}
	}()
	c.WaitUntil("the stores of each group are equal", func() bool {
		for index := range c.nodes {
			if index%quorum.GroupSize == 0 && !isReplicated(c.nodes[index:][:quorum.GroupSize]) {
				return false
			}
		}
		return true
	})
}

// isReplicated reports whether each store of a group has the objects of the others, except those whose spare it is.
func isReplicated(group []*node) bool {
	var names []string
	var listings []map[object.Key]object.Position
	sharedSizes := map[uint64]bool{}
	for _, member := range group {
		objects, size := member.listObjects(), member.store.GetStatus().StoredBytes
		for key, end := range objects {
			if storerpc.HasTwoCopies(key) {
				size -= end.Size
			}
		}
		names, listings, sharedSizes[size] = append(names, member.endpoint.Name), append(listings, objects), true
	}
	for index, own := range listings {
		for _, other := range listings {
			for key, end := range other {
				if own[key] != end && (own[key].Size > 0 || !storerpc.IsSpare(key, names[index], names...)) {
					return false
				}
			}
		}
		if own == nil {
			return false
		}
	}
	return len(sharedSizes) == 1
}

// listObjects returns all objects of the store as a peer would list them, or nil if it cannot.
func (n *node) listObjects() map[object.Key]object.Position {
	call := func(request storerpc.Request) *storerpc.Response {
		responses := make(chan *storerpc.Response, 1)
		n.store.HandleRequest(pki.Principal{Role: pki.RoleStore}, &request, func(response *storerpc.Response) { responses <- response })
		return <-responses
	}
	objects, view := map[object.Key]object.Position{}, call(storerpc.Request{Method: storerpc.MethodGetStatus}).View
	for page := (&storerpc.Response{HasMore: true}); page.HasMore; {
		if page = call(storerpc.Request{Method: storerpc.MethodListChanges, Cursor: page.Cursor, Incarnation: view.Peers[0]}); page.GetError() != nil || page.View != view {
			return nil
		}
		for _, listed := range page.Objects {
			objects[listed.Key] = listed.Position
		}
	}
	return objects
}

// WaitUntil polls condition and fails the test if it does not become true.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.test.Helper()
	waiting, cancel := stall.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	for ; !condition(); time.Sleep(2 * time.Millisecond) {
		if waiting.Err() != nil {
			c.logState()
			c.test.Fatalf("timeout after %v waiting until %s", waitTimeout, description)
		}
	}
}

// logState logs what tells a hang from a stalled machine.
func (c *Cluster) logState() {
	for _, node := range c.nodes {
		if node.stop != nil {
			c.test.Logf("the status is %+v", node.store.GetStatus())
		}
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		pressure, _ := os.ReadFile("/proc/pressure/" + resource) // not every kernel has it
		c.test.Logf("%s pressure: %s", resource, pressure)
	}
	_ = pprof.Lookup("goroutine").WriteTo(c.test.Output(), 1)
}
