// Package testcluster gives a test its own home and local cluster, run by the real binary.
package testcluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/cluster"
	"reprise/internal/config"
)

// Cluster is a home and the nodes that run in it: store1, store2, store3 and agent.
type Cluster struct {
	Home   string
	Binary string
	t      testing.TB
}

// New returns an empty home. At the end of the test any cluster in it is stopped, and
// the end of each node's log is printed if the test failed.
func New(t testing.TB) *Cluster {
	t.Helper()
	return NewAt(t, filepath.Join(t.TempDir(), "home"))
}

// NewAt is New for the given home.
func NewAt(t testing.TB, home string) *Cluster {
	t.Helper()
	c := &Cluster{Home: home, Binary: GetBinary(t), t: t}
	t.Cleanup(c.cleanUp)
	return c
}

// Start returns a new home whose cluster is ready.
func Start(t testing.TB) *Cluster {
	t.Helper()
	c := New(t)
	c.StartNodes()
	return c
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

// AppendConfig adds TOML tables to the configuration. Running nodes do not reread it.
func (c *Cluster) AppendConfig(tables string) {
	c.t.Helper()
	path := filepath.Join(c.Home, config.FileName)
	content, err := os.ReadFile(path)
	c.requireNoError(err)
	c.requireNoError(os.WriteFile(path, append(content, "\n"+tables+"\n"...), 0o644))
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

// PauseNode sends SIGSTOP and returns a function that resumes the node.
func (c *Cluster) PauseNode(name string) (resume func()) {
	c.t.Helper()
	pid := c.GetNode(name).PID
	if pid == 0 {
		c.t.Fatalf("node %q is not running", name)
	}
	c.requireNoError(unix.Kill(pid, unix.SIGSTOP))
	return func() { c.requireNoError(unix.Kill(pid, unix.SIGCONT)) }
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
