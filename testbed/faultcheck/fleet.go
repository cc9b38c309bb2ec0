package faultcheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"reprise/testbed/driver"
)

const runName = "faultcheck"

// Fleet is groups of three stores, an agent and any workers on this machine, each with the home that a separate machine would have.
type Fleet struct {
	// lostOutageDuration is that of an outage of the stores which has ended with the loss of the host.
	lostOutageDuration time.Duration

	Admin         driver.Client
	options       FleetOptions
	address       string // of the loopback interface, for all nodes
	ringDirectory string
	stores        []*node
	agent         *node
	workers       []*node
	mountPoints   []string
}

// FleetOptions configures a Fleet.
type FleetOptions struct {
	Binary, Directory            string // absolute paths
	OldBinary                    string // unless empty, every home runs this binary until its upgrade
	AgentSettings                string // lines of the [agent] table
	StoreSettings                string // lines of the [store] table
	ExtraGroupCount, WorkerCount int
	// DiskSize, unless 0, mounts a tmpfs of that many bytes on each data directory and on the rings, which needs root.
	DiskSize int64
}

// StartFleet returns when every node is ready. The caller must Close the fleet, also after an error.
func StartFleet(ctx context.Context, options FleetOptions) (*Fleet, error) {
	address := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	f := &Fleet{options: options, address: address}
	var err error
	if f.Admin, err = f.newClient("admin"); err != nil {
		return f, err
	}
	arguments := append([]string{"cluster", "init"}, f.appendStores(3*(1+options.ExtraGroupCount))...)
	for number := 1; number <= options.WorkerCount; number++ {
		worker := &node{name: fmt.Sprintf("worker%d", number), address: fmt.Sprintf("%s:%d", address, 17450+number), metricsAddress: fmt.Sprintf("%s:%d", address, 17460+number)}
		worker.arguments = []string{"worker", "--listen", worker.address, "--metrics", worker.metricsAddress}
		f.workers = append(f.workers, worker)
	}
	f.agent = &node{name: "agent", metricsAddress: address + ":17470", arguments: []string{"agent"}}
	if _, err := f.Admin.NewCommand(arguments...).RunSuccessfully(ctx); err != nil {
		return f, err
	}
	if f.ringDirectory, err = os.MkdirTemp("/dev/shm", "reprise-faultcheck-"); err != nil {
		return f, err
	}
	for _, node := range f.listNodes() {
		role := node.arguments[0]
		if node.Client, err = f.IssueHome(ctx, role, node.name); err != nil {
			return f, err
		}
		if role == "worker" {
			continue
		}
		if err := f.configureNode(node); err != nil {
			return f, err
		}
	}
	if options.DiskSize > 0 {
		if err := f.mountSmallDisk(f.ringDirectory, options.DiskSize); err != nil {
			return f, err
		}
	}
	if err := appendSettings(f.agent.Client, "ring_directory = %q\n%s", f.GetRingDirectory(), options.AgentSettings); err != nil {
		return f, err
	}
	return f, f.restartNodes(ctx)
}

// appendStores adds storeCount stores that have no home yet, and returns their NAME=ADDRESS arguments.
func (f *Fleet) appendStores(storeCount int) (arguments []string) {
	for range storeCount {
		number := len(f.stores) + 1
		name := fmt.Sprintf("store%d", number)
		store := &node{name: name, address: fmt.Sprintf("%s:%d", f.address, 17400+number),
			metricsAddress: fmt.Sprintf("%s:%d", f.address, 17420+number), arguments: []string{"store", "--name", name}}
		arguments, f.stores = append(arguments, name+"="+store.address), append(f.stores, store)
	}
	return arguments
}

func (f *Fleet) listStoreNames() (names []string) {
	for _, store := range f.stores {
		names = append(names, store.name)
	}
	return names
}

// configureNode completes the new home of a store or the agent.
func (f *Fleet) configureNode(n *node) error {
	role := n.arguments[0]
	err := errors.Join(os.Mkdir(n.getDataDirectory(), 0o755), appendSettings(n.Client, "[%s]\nmetrics_address = %q", role, n.metricsAddress))
	if err == nil && role == "store" {
		err = appendSettings(n.Client, "%s", f.options.StoreSettings)
	}
	if err == nil && f.options.DiskSize > 0 {
		err = f.mountSmallDisk(n.getDataDirectory(), f.options.DiskSize)
	}
	return err
}

// newClient returns the client of home name. With an OldBinary its binary is a symbolic link, which installBinary replaces.
func (f *Fleet) newClient(name string) (driver.Client, error) {
	client := driver.Client{Binary: f.options.Binary, Home: filepath.Join(f.options.Directory, name)}
	if f.options.OldBinary == "" {
		return client, nil
	}
	client.Binary = client.Home + ".binary"
	target, err := filepath.Abs(f.options.OldBinary)
	return client, errors.Join(err, os.Symlink(target, client.Binary))
}

// IssueHome returns a client with a new identity.
func (f *Fleet) IssueHome(ctx context.Context, role, name string) (driver.Client, error) {
	client, err := f.newClient(name)
	if err == nil {
		_, err = f.Admin.NewCommand("cluster", "issue", role, name, "-o", client.Home).RunSuccessfully(ctx)
	}
	return client, err
}

// GetHost returns the client that records through the fleet's agent.
func (f *Fleet) GetHost() driver.Client { return f.agent.Client }

func appendSettings(client driver.Client, format string, arguments ...any) error {
	file, err := os.OpenFile(filepath.Join(client.Home, "reprise.toml"), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, format+"\n", arguments...)
	return errors.Join(err, file.Close())
}

func (f *Fleet) mountSmallDisk(directory string, size int64) error {
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d,mode=755", size)); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", directory, err)
	}
	f.mountPoints = append(f.mountPoints, directory)
	return nil
}

func (f *Fleet) listNodes() []*node { return slices.Concat(f.stores, []*node{f.agent}, f.workers) }

// restartNodes starts the nodes that are down, and waits until all are ready.
func (f *Fleet) restartNodes(ctx context.Context) error {
	for _, node := range f.listNodes() {
		if node.process == nil {
			if err := node.start(); err != nil {
				return err
			}
		}
	}
	return applyToNodes(f.listNodes(), func(node *node) error { return node.waitUntilReady(ctx) })
}

// WaitUntilSaved waits until the agent has no script, no refusal to report and no backlog.
func (f *Fleet) WaitUntilSaved(ctx context.Context) error {
	return f.agent.waitUntil(ctx, "/metrics", func(metrics string) bool {
		refusals, _ := filepath.Glob(filepath.Join(f.agent.Home, "[dr]*", "*.refusals", "*")) // in data and run
		return len(refusals) == 0 && !slices.ContainsFunc([]string{"scripts", "ring_bytes", "spool_bytes"}, func(name string) bool {
			return !strings.Contains(metrics, "\nreprise_agent_"+name+" 0\n")
		})
	})
}

// Close kills the nodes and removes the mounts and the rings. The logs stay in the directory.
func (f *Fleet) Close() error {
	err := applyToNodes(f.listNodes(), (*node).kill)
	for _, directory := range f.mountPoints {
		err = errors.Join(err, syscall.Unmount(directory, syscall.MNT_DETACH))
	}
	return errors.Join(err, os.RemoveAll(f.ringDirectory))
}

// saveEvidence ends the nodes with a dump of their goroutines, and copies the rings, which Close removes.
func (f *Fleet) saveEvidence(ctx context.Context) error {
	if f.ringDirectory == "" {
		return nil
	}
	return errors.Join(applyToNodes(f.listNodes(), (*node).dumpGoroutines), copyDirectory(ctx, f.ringDirectory, filepath.Join(f.options.Directory, "rings")))
}

func applyToNodes(nodes []*node, action func(*node) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, action(node))
	}
	return err
}

// CanMount reports whether this process may mount a tmpfs on the empty directory.
func CanMount(directory string) bool {
	fleet := &Fleet{}
	return fleet.mountSmallDisk(directory, 1<<20) == nil && syscall.Unmount(directory, 0) == nil
}

// GetAgentPID returns the process ID of the running agent.
func (f *Fleet) GetAgentPID() int { return f.agent.process.Process.Pid }

// ListStorePIDs returns the process IDs of the stores, which must all be running.
func (f *Fleet) ListStorePIDs() (pids []int) {
	for _, store := range f.stores {
		pids = append(pids, store.process.Process.Pid)
	}
	return pids
}

// GetStoreAddress returns the address on which the first store listens.
func (f *Fleet) GetStoreAddress() string { return f.stores[0].address }

// GetRingDirectory returns the agent's ring_directory.
func (f *Fleet) GetRingDirectory() string { return filepath.Join(f.ringDirectory, "rings") }

// hasRingBacklog reports whether a ring holds over a quarter of the default ring_quota.
// The rest of the quota has room for what a script can send while its peer does not read.
func (f *Fleet) hasRingBacklog() bool {
	const maxRingSize, blockSize = 32 << 20, 512
	paths, _ := filepath.Glob(filepath.Join(f.GetRingDirectory(), "*.ring")) // the pattern is valid
	return slices.ContainsFunc(paths, func(path string) bool {
		var status syscall.Stat_t
		return syscall.Stat(path, &status) == nil && status.Blocks*blockSize > maxRingSize
	})
}

// WaitUntilSpooled waits until the agent has released every ring and its spool is not empty.
func (f *Fleet) WaitUntilSpooled(ctx context.Context) error {
	return f.agent.waitUntil(ctx, "/metrics", func(metrics string) bool {
		return strings.Contains(metrics, "\nreprise_agent_scripts 0\n") && !strings.Contains(metrics, "\nreprise_agent_spool_bytes 0\n")
	})
}

// RestartNodesAfter kills every node, calls change and starts the nodes again.
func (f *Fleet) RestartNodesAfter(ctx context.Context, change func()) error {
	if err := applyToNodes(f.listNodes(), (*node).kill); err != nil {
		return err
	}
	change()
	return f.restartNodes(ctx)
}
