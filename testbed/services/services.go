// Package services starts the servers that test scripts talk to, all on loopback:
// the testbed's own stubs, and real servers from Debian's packages. It works as
// root and as an ordinary user. Scripts find each server through environment
// variables, listed with the service names below.
package services

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Service names. An address is HOST:PORT.
const (
	Store      = "store"    // STORE (the testbed's key-value store), DEVICE (writes through to STORE)
	Faults     = "faults"   // LATE_DEVICE, FLAKY_DEVICE, RESET_DEVICE, SILENT_DEVICE, REFUSED_ADDRESS
	Redis      = "redis"    // REDIS
	PostgreSQL = "postgres" // POSTGRES_URL
	Etcd       = "etcd"     // ETCD_URL
	SSH        = "ssh"      // SSH_PORT, SSH_USER, SSH_KEY, SSH_KNOWN_HOSTS
	SNMP       = "snmp"     // SNMP_AGENT (community "public")
	HTTPS      = "https"    // HTTPS_URL, HTTPS_CA
	DNS        = "dns"      // DNS_PORT (resolves routerN.fleet.test for N in 1..8)
)

var startFunctions = map[string]func(context.Context, *Set) error{
	Store:      startStore,
	Faults:     startFaultyDevices,
	Redis:      startRedis,
	PostgreSQL: startPostgreSQL,
	Etcd:       startEtcd,
	SSH:        startSSH,
	SNMP:       startSNMP,
	HTTPS:      startHTTPS,
	DNS:        startDNS,
}

// ListNames returns every service name, sorted.
func ListNames() []string { return slices.Sorted(maps.Keys(startFunctions)) }

// Set is a group of running services.
type Set struct {
	mutex         sync.Mutex
	variables     map[string]string
	stopFunctions []func() error
}

// Start starts the named services concurrently and returns when all are ready.
// Repeated names are ignored.
func Start(ctx context.Context, names ...string) (*Set, error) {
	set := &Set{variables: map[string]string{}}
	group, ctx := errgroup.WithContext(ctx)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		group.Go(func() error {
			start, isKnown := startFunctions[name]
			if !isKnown {
				return fmt.Errorf("unknown service %q, expected one of %v", name, ListNames())
			}
			if err := start(ctx, set); err != nil {
				return fmt.Errorf("start service %s: %w", name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, errors.Join(err, set.Stop())
	}
	return set, nil
}

// GetVariable returns the value of one of the services' environment variables.
func (s *Set) GetVariable(name string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.variables[name]
}

// GetEnvironment returns the services' variables as sorted NAME=VALUE strings.
func (s *Set) GetEnvironment() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var environment []string
	for _, name := range slices.Sorted(maps.Keys(s.variables)) {
		environment = append(environment, name+"="+s.variables[name])
	}
	return environment
}

// Stop stops every service and deletes its files. It may be called more than once.
func (s *Set) Stop() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	for _, stop := range slices.Backward(s.stopFunctions) {
		err = errors.Join(err, stop())
	}
	s.stopFunctions = nil
	return err
}

func (s *Set) setVariable(name, value string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.variables[name] = value
}

func (s *Set) addStopFunction(stop func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopFunctions = append(s.stopFunctions, stop)
}

// createDirectory returns a private directory that Stop deletes.
func (s *Set) createDirectory(service string) (string, error) {
	directory, err := os.MkdirTemp("", "reprise-"+service+"-")
	if err == nil {
		s.addStopFunction(func() error { return os.RemoveAll(directory) })
	}
	return directory, err
}
