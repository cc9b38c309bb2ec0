// Package testcluster gives a test its own home and local cluster, run by the real binary.
package testcluster

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"reprise/internal/admin/cluster"
	"reprise/internal/base/atomicfile"
	"reprise/internal/fleet/config"
	"reprise/testbed/slots"
)

// LongAdmissionTimeout keeps an overloaded test machine from refusing scripts.
const LongAdmissionTimeout = "[agent]\nadmission_timeout = '1m'"

// longScanTimeout keeps an overloaded test machine from running a program without its patched sites, such as those for TLS keys.
const longScanTimeout = "[agent]\nscan_timeout = '1m'"

// DefaultScanTimeout is for a test whose script maps a new program or library while the agent is paused.
const DefaultScanTimeout = "[agent]\nscan_timeout = '0s'"

// Cluster is a home and the nodes that run in it: store1, store2, store3 and agent.
type Cluster struct {
	Home   string
	Binary string
	t      testing.TB
}

// New waits for a slot (package slots) and returns an empty home. At the end of the test any cluster in it is stopped, and
// the end of each node's log is printed if the test failed.
func New(t testing.TB) *Cluster {
	t.Helper()
	return NewAt(t, filepath.Join(t.TempDir(), "home"))
}

// NewAt is New for the given home.
func NewAt(t testing.TB, home string) *Cluster {
	t.Helper()
	c := &Cluster{Home: home, Binary: GetBinary(t), t: t}
	slots.Acquire(t)
	t.Cleanup(c.cleanUp)
	return c
}

// Start returns a new home whose cluster is ready. See CreateConfig for tables.
func Start(t testing.TB, tables ...string) *Cluster {
	t.Helper()
	c := New(t)
	c.CreateConfig(tables...)
	c.StartNodes()
	return c
}

// WithSubtest returns the same cluster, whose errors fail t. Failing a parent test from its subtest aborts the whole test binary.
func (c *Cluster) WithSubtest(t testing.TB) *Cluster {
	return &Cluster{Home: c.Home, Binary: c.Binary, t: t}
}

// CreateConfig writes the configuration of a local cluster, with long timeouts and then the given TOML tables.
func (c *Cluster) CreateConfig(tables ...string) {
	c.t.Helper()
	_, err := cluster.LoadOrCreateLocal(c.Home)
	c.requireNoError(err)
	c.AppendConfig(LongAdmissionTimeout)
	c.AppendConfig(longScanTimeout)
	for _, table := range tables {
		c.AppendConfig(table)
	}
}

// StartNodes starts the nodes that are not running and waits until all are ready.
func (c *Cluster) StartNodes() {
	c.t.Helper()
	c.RequireSuccess("cluster", "up")
}

// LoadConfig returns the home's configuration.
func (c *Cluster) LoadConfig() *config.Config {
	c.t.Helper()
	configuration, err := config.LoadHome(c.Home)
	c.requireNoError(err)
	return configuration
}

// AppendConfig merges TOML tables into the configuration; a key replaces its previous value.
// Running nodes do not reread it.
func (c *Cluster) AppendConfig(tables string) {
	c.t.Helper()
	path := filepath.Join(c.Home, config.FileName)
	content, err := os.ReadFile(path)
	c.requireNoError(err)
	var document, additions map[string]any
	c.requireNoError(errors.Join(toml.Unmarshal(content, &document), toml.Unmarshal([]byte(tables), &additions)))
	for name, addition := range additions {
		table, hasTable := document[name].(map[string]any)
		if keys, isTable := addition.(map[string]any); hasTable && isTable {
			maps.Copy(table, keys)
		} else {
			document[name] = addition
		}
	}
	content, err = toml.Marshal(document)
	c.requireNoError(errors.Join(err, atomicfile.WriteFile(path, content, 0o644)))
}

// ListNodes returns the output of 'cluster status'.
func (c *Cluster) ListNodes() []cluster.NodeStatus {
	c.t.Helper()
	nodes, err := cluster.GetStatus(c.t.Context(), c.LoadConfig())
	c.requireNoError(err)
	return nodes
}

// GetNode returns the status of the node with the given name.
func (c *Cluster) GetNode(name string) cluster.NodeStatus {
	c.t.Helper()
	for _, status := range c.ListNodes() {
		if status.Name == name {
			return status
		}
	}
	c.t.Fatalf("the cluster has no node named %q", name)
	return cluster.NodeStatus{}
}

// KillNode sends SIGKILL and waits for the node to exit.
func (c *Cluster) KillNode(name string) { c.t.Helper(); c.endNode(name, unix.SIGKILL) }

// StopNode sends SIGTERM and waits for the node to exit.
func (c *Cluster) StopNode(name string) { c.t.Helper(); c.endNode(name, unix.SIGTERM) }

// EraseNode kills the node and deletes its data directory.
func (c *Cluster) EraseNode(name string) {
	c.t.Helper()
	c.KillNode(name)
	c.requireNoError(os.RemoveAll(c.GetNode(name).DataDirectory))
}

// PauseNode sends SIGSTOP, waits until every thread has stopped, and returns a function that resumes the node.
func (c *Cluster) PauseNode(name string) (resume func()) {
	c.t.Helper()
	pid := c.GetNode(name).PID
	if pid == 0 {
		c.t.Fatalf("node %q is not running", name)
	}
	c.requireNoError(unix.Kill(pid, unix.SIGSTOP))
	WaitUntil(c.t, name+" has stopped", func() bool { return isStopped(pid) })
	return func() { c.requireNoError(unix.Kill(pid, unix.SIGCONT)) }
}

// isStopped reports whether a signal has stopped every thread of a process. kill(2) returns before that.
func isStopped(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	return err == nil && !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		status, err := thread.Stat()
		return err != nil || status.State != "T"
	})
}

func (c *Cluster) endNode(name string, signal unix.Signal) {
	c.t.Helper()
	hasExited, err := cluster.SignalNode(c.LoadConfig().GetLockPath(name), signal, commandTimeout)
	if !hasExited {
		c.t.Fatalf("node %q did not exit after %v: %v", name, signal, err)
	}
}

func (c *Cluster) cleanUp() {
	lockPaths, _ := filepath.Glob(filepath.Join(c.Home, "run", "*.lock"))
	for _, lockPath := range lockPaths {
		if _, err := cluster.SignalNode(lockPath, unix.SIGKILL, commandTimeout); err != nil {
			c.t.Errorf("stop the cluster: %v", err)
		}
	}
	configuration := config.Config{Home: c.Home}
	if err := os.RemoveAll(configuration.GetSharedMemoryDirectory()); err != nil {
		c.t.Error(err)
	}
	if c.t.Failed() {
		c.printLogs()
	}
}

func (c *Cluster) printLogs() {
	const maxPrintedSize = 4 << 10
	paths, _ := filepath.Glob(cluster.GetLogPath(c.Home, "*"))
	for _, path := range paths {
		if content, err := os.ReadFile(path); !errors.Is(err, os.ErrNotExist) {
			c.t.Logf("%s:\n%s", filepath.Base(path), content[max(0, len(content)-maxPrintedSize):])
		}
	}
}

func (c *Cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
