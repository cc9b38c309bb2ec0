package config

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Names of the identity files of everything but stores, and of the agent's directory and log.
const (
	AgentName  = "agent"
	WorkerName = "worker"
	ClientName = "client" // a reader or an admin
)

// LocalPortCount is the number of consecutive ports that a local cluster listens on:
// three stores, their three metrics endpoints and the agent's.
const LocalPortCount = 2*GroupSize + 1

// defaultAdmissionTimeout is reached only on a saturated host. If the stores do not answer, a tenth of it applies.
const defaultAdmissionTimeout = 2 * time.Second

// maxSocketPathLength is the size of sockaddr_un.sun_path less the terminating zero.
const maxSocketPathLength = 107

// Local marks a cluster that 'reprise cluster up' runs on this machine.
//
// Its nodes listen on an address in 127.0.0.0/8 that is a hash of the home's path. A
// stopped cluster therefore cannot lose its ports to another home, and a copied home
// does not collide with the original.
type Local struct {
	FirstPort int `toml:"first_port"`
}

// hashHome identifies a home, whichever symbolic links lead to it.
func hashHome(home string) [sha256.Size]byte {
	if resolved, err := filepath.EvalSymlinks(home); err == nil {
		home = resolved
	}
	return sha256.Sum256([]byte(home))
}

// GetLocalAddress returns the IP address of the local cluster in home, which must exist.
func GetLocalAddress(home string) netip.Addr {
	digest := hashHome(home)
	// Avoid 127.0.0.0/16, which other programs use, and the broadcast address.
	return netip.AddrFrom4([4]byte{127, 1 + digest[0]%254, digest[1], digest[2]})
}

// GetSharedMemoryDirectory returns the directory on tmpfs that belongs to this home.
func (c *Config) GetSharedMemoryDirectory() string {
	if c.Home == FleetHome {
		return "/dev/shm/reprise"
	}
	digest := hashHome(c.Home)
	return fmt.Sprintf("/dev/shm/reprise-%x", digest[:8])
}

// GetDefaultRingDirectory returns the default of Agent.RingDirectory.
func (c *Config) GetDefaultRingDirectory() string {
	return filepath.Join(c.GetSharedMemoryDirectory(), "rings")
}

// GetLocalStoreName returns the name of a local cluster's store. index starts at 0.
func GetLocalStoreName(index int) string { return fmt.Sprintf("store%d", index+1) }

// selectDefault chooses between a system directory and a path relative to the home.
func (c *Config) selectDefault(fleetHomePath, otherHomePath string) string {
	if c.Home == FleetHome {
		return fleetHomePath
	}
	return otherHomePath
}

func (c *Config) applyDefaults() error {
	if c.Local != nil {
		c.deriveLocalAddresses()
	}
	for _, group := range c.Groups {
		for index := range group.Stores {
			member := &group.Stores[index]
			member.ListenAddress = cmp.Or(member.ListenAddress, member.Address)
			member.MetricsAddress = cmp.Or(member.MetricsAddress, c.Store.MetricsAddress)
		}
	}
	c.CertificateDirectory = c.resolvePath(c.CertificateDirectory)
	c.DataDirectory = c.resolvePath(cmp.Or(c.DataDirectory, c.selectDefault("/var/lib/reprise", "data")))
	c.CacheDirectory = c.resolvePath(cmp.Or(c.CacheDirectory, c.getDefaultCacheDirectory()))

	agent := &c.Agent
	agent.AdmissionTimeout.Duration = cmp.Or(agent.AdmissionTimeout.Duration, defaultAdmissionTimeout)
	agent.SpoolDirectory = c.resolvePath(cmp.Or(agent.SpoolDirectory, c.GetNodeDirectory(AgentName)))
	agent.RingDirectory = c.resolvePath(cmp.Or(agent.RingDirectory, c.GetDefaultRingDirectory()))
	if agent.SocketPath != "" {
		agent.SocketPath = c.resolvePath(agent.SocketPath)
		return nil
	}
	agent.SocketPath = c.resolvePath(c.selectDefault("/run/reprise/agent.sock", "run/agent.sock"))
	if len(agent.SocketPath) <= maxSocketPathLength {
		return nil
	}
	agent.SocketPath = filepath.Join(c.GetSharedMemoryDirectory(), "agent.sock")
	return c.CheckSharedMemoryOwner()
}

func (c *Config) deriveLocalAddresses() {
	address := GetLocalAddress(c.Home)
	formatAddress := func(portIndex int) string {
		return netip.AddrPortFrom(address, uint16(c.Local.FirstPort+portIndex)).String()
	}
	group := Group{Name: "local"}
	for index := range GroupSize {
		group.Stores = append(group.Stores, Member{
			Name:           GetLocalStoreName(index),
			Address:        formatAddress(index),
			MetricsAddress: formatAddress(GroupSize + index),
		})
	}
	c.Groups = []Group{group}
	c.Agent.MetricsAddress = cmp.Or(c.Agent.MetricsAddress, formatAddress(2*GroupSize))
}

// getDefaultCacheDirectory gives each user of /etc/reprise, which is read-only, a cache.
func (c *Config) getDefaultCacheDirectory() string {
	if userCache, err := os.UserCacheDir(); err == nil {
		return c.selectDefault(filepath.Join(userCache, "reprise"), "cache")
	}
	return c.selectDefault("/var/cache/reprise", "cache")
}

func (c *Config) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(c.Home, path)
}

// CheckSharedMemoryOwner fails if the shared memory directory exists and belongs to a
// third party. Any user can create that predictable name, and would receive recorded data.
func (c *Config) CheckSharedMemoryOwner() error {
	var directory, home unix.Stat_t
	path := c.GetSharedMemoryDirectory()
	if err := unix.Lstat(path, &directory); errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	if err := unix.Stat(c.Home, &home); err != nil {
		return fmt.Errorf("stat %s: %w", c.Home, err)
	}
	if owner := directory.Uid; owner != 0 && owner != home.Uid && int(owner) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d, but %s belongs to user %d", path, owner, c.Home, home.Uid)
	}
	return nil
}

// GetLockPath returns the file that a node of a local cluster locks while it runs, or
// "" in a fleet, where a service manager tracks the nodes.
func (c *Config) GetLockPath(name string) string {
	if c.Local == nil {
		return ""
	}
	return filepath.Join(c.Home, "run", name+".lock")
}
