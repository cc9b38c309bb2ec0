package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/atomicfile"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
)

// Local clusters listen below the kernel's default ephemeral range (32768 to 60999).
const (
	minLocalPort = 20000
	maxLocalPort = 30000
)

const localFileTemplate = `# A local cluster, which 'reprise cluster up' runs. See reprise.toml(5) for all settings.
version = %d

[local]
first_port = %d
`

func requireLocal(configuration *config.Config) error {
	if configuration.Local == nil {
		return fmt.Errorf("%s describes a fleet, not a local cluster: start its nodes with 'reprise store' and 'reprise agent', and check them with 'reprise doctor'", configuration.GetFilePath())
	}
	return nil
}

// lockCluster creates home if necessary and waits for other Start and Stop calls on it.
func lockCluster(ctx context.Context, home string) (unlock func(), err error) {
	path := filepath.Join(home, "run", "cluster.lock")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return func() { _ = file.Close() }, nil
		}
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ctx.Err()
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
		}
		time.Sleep(pollInterval)
	}
}

// LoadOrCreateLocal returns the configuration in home, after writing that of a new local cluster
// if there is none. The caller must exclude concurrent calls, as Start does with the cluster lock.
func LoadOrCreateLocal(home string) (*config.Config, error) {
	configuration, err := config.LoadHome(home)
	if !errors.Is(err, config.ErrNotConfigured) {
		return configuration, err
	}
	firstPort, err := findFreePorts(config.GetLocalAddress(home))
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(config.GetFirstStartPath(home)), 0o755); err != nil {
		return nil, err
	}
	if err := os.WriteFile(config.GetFirstStartPath(home), nil, 0o600); err != nil {
		return nil, err
	}
	content := fmt.Appendf(nil, localFileTemplate, config.Version, firstPort)
	if err := atomicfile.WriteFile(filepath.Join(home, config.FileName), content, 0o644); err != nil {
		return nil, err
	}
	return LoadOrCreateLocal(home)
}

// issueLocalIdentities issues the identities that are missing, or all of them if the authority is.
func issueLocalIdentities(configuration *config.Config) error {
	authority, err := pki.LoadAuthority(configuration.GetAuthorityDirectory())
	isNewAuthority := errors.Is(err, fs.ErrNotExist)
	if isNewAuthority {
		authority, err = pki.CreateAuthority(configuration.GetAuthorityDirectory())
	}
	if err != nil {
		return err
	}
	roles := map[string]pki.Role{config.AgentName: pki.RoleAgent, config.WorkerName: pki.RoleWorker, config.ClientName: pki.RoleAdmin}
	for _, member := range configuration.Groups[0].Stores {
		roles[member.Name] = pki.RoleStore
	}
	for name, role := range roles {
		path := configuration.GetIdentityPath(name)
		if _, err := os.Stat(path); err == nil && !isNewAuthority {
			continue
		}
		if _, err := issueIdentity(authority, pki.Principal{Name: name, Role: role}, path); err != nil {
			return err
		}
	}
	return nil
}

// findFreePorts returns the first of config.LocalPortCount consecutive free ports.
// Only a server that listens on all addresses can occupy one.
func findFreePorts(address netip.Addr) (int, error) {
	const attemptCount = 100
	var err error
	for range attemptCount {
		firstPort := minLocalPort + rand.IntN(maxLocalPort-minLocalPort)
		if err = probePorts(address, firstPort); err == nil {
			return firstPort, nil
		}
	}
	return 0, fmt.Errorf("find %d free ports: %w", config.LocalPortCount, err)
}

func probePorts(address netip.Addr, firstPort int) error {
	for index := range config.LocalPortCount {
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, uint16(firstPort+index))))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
