// Package config finds the home directory and loads reprise.toml from it.
//
// The file describes either a fleet, by listing its groups of stores, or a local
// cluster, whose addresses are derived from the home (see Local). In a loaded Config
// every default is filled in and every path is absolute.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"reprise/internal/base/tomlfile"
)

const (
	// Version is the format version of the configuration file.
	Version = 1
	// GroupSize is the number of stores in a group.
	GroupSize = 3
)

// ErrNotConfigured reports that the home has no configuration file.
var ErrNotConfigured = errors.New("no configuration")

// Config is the content of reprise.toml.
type Config struct {
	// Home is the directory that holds the file. Relative paths in the file start there.
	Home    string `toml:"-"`
	Version int    `toml:"version"`
	// CertificateDirectory holds this host's identity files; see GetIdentityPath.
	CertificateDirectory string `toml:"certificate_directory"`
	// DataDirectory holds one directory for each node on this host; see GetNodeDirectory.
	DataDirectory string `toml:"data_directory"`
	// CacheDirectory holds derived data, which may be deleted at any time.
	CacheDirectory string `toml:"cache_directory"`
	// CacheSize bounds the cache, apart from the recordings that are open.
	CacheSize Size `toml:"cache_size"`
	// LogLevel is debug, info, warn or error.
	LogLevel string `toml:"log_level"`

	Local     *Local  `toml:"local"` // nil in a fleet
	Groups    []Group `toml:"groups"`
	Store     Store   `toml:"store"`
	Agent     Agent   `toml:"agent"`
	Recording Policy  `toml:"recording"`
	Replay    Replay  `toml:"replay"`
	Secrets   Secrets `toml:"secrets"`
}

// Group is three stores that replicate the same streams.
type Group struct {
	Name   string   `toml:"name"`
	Stores []Member `toml:"stores"`
}

// Member is one store of a group. Its certificate is issued to Name.
type Member struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
	// ListenAddress defaults to Address, and MetricsAddress to Store.MetricsAddress.
	ListenAddress  string `toml:"listen_address"`
	MetricsAddress string `toml:"metrics_address"`
}

// Store holds the settings that all stores share.
type Store struct {
	// Retention is how long a successful run is kept.
	Retention Duration `toml:"retention"`
	// MinimumRetention is how long it is kept while the stores are full. See GetMinRetention.
	MinimumRetention Duration `toml:"minimum_retention"`
	// DiskQuota bounds the data of one store. 0 means no bound.
	DiskQuota Size `toml:"disk_quota"`
	// ReadsNeedPeer keeps a store that has missed a revocation from serving that certificate, and a client from trusting a revoked store.
	// The last running store of a group then serves nobody (journal/bugs/isolated-store-misses-revocation.md).
	ReadsNeedPeer  bool   `toml:"reads_need_peer"`
	MetricsAddress string `toml:"metrics_address"`
	// TasksOnWorkers lets followers use the cores of workers too. It is off because a worker can then forge the packs and
	// indexes that commands show. Turn it on if the stores cannot keep up with a run (journal/follower-tasks.md).
	TasksOnWorkers bool `toml:"tasks_on_workers"`
	// FailureWebhook is a URL to which each new or reopened group of failures is posted.
	FailureWebhook string        `toml:"failure_webhook"`
	FailureRules   []FailureRule `toml:"failure_rules"`
}

// FailureRule makes a start of a script a failure, whatever its exit status.
type FailureRule struct {
	// Script is a glob of script names, or empty for all.
	Script string `toml:"script"`
	// Output is a regular expression that is searched in each line of the script's output and logs.
	Output string `toml:"output"`
}

// GetMinRetention returns MinimumRetention, whose default is a third of Retention.
func (s *Store) GetMinRetention() time.Duration {
	return cmp.Or(s.MinimumRetention.Duration, s.Retention.Duration/3)
}

// Agent holds the settings of each host's agent.
type Agent struct {
	// Host is the name in recordings. Empty means the kernel's host name.
	Host           string `toml:"host"`
	SocketPath     string `toml:"socket_path"`
	RingDirectory  string `toml:"ring_directory"` // on tmpfs
	SpoolDirectory string `toml:"spool_directory"`
	// SpoolQuota bounds the unsaved data on disk.
	SpoolQuota Size `toml:"spool_quota"`
	// RingQuota bounds the memory of one script's ring.
	RingQuota Size `toml:"ring_quota"`
	// HostRingQuota bounds the memory of all rings. 0 means one eighth of the host's memory.
	HostRingQuota Size `toml:"host_ring_quota"`
	// ScriptQuota bounds the bytes that one script may record. 0 means no bound.
	ScriptQuota Size `toml:"script_quota"`
	// AdmissionTimeout is how long a new script waits for a quorum before it is refused.
	// 0 means the default.
	AdmissionTimeout Duration `toml:"admission_timeout"`
	// ScanTimeout is how long a script waits for the scan of a program or library that is new to its host. 0 means the default.
	ScanTimeout    Duration `toml:"scan_timeout"`
	MetricsAddress string   `toml:"metrics_address"`
	// MaxCheckpointDelay is how long the fork for a checkpoint after a gap may be expected to hold up a process. A larger value makes
	// what follows a gap replayable for larger processes. The default keeps the bound on the delay of one event. Raise it on hosts whose
	// daemons tolerate one such pause after a gap. 0 turns these checkpoints off. See journal/checkpoints.md.
	MaxCheckpointDelay Duration `toml:"max_checkpoint_delay"`
	// CPUBaseline hides the processor's features beyond a baseline from scripts, so that their recordings replay
	// on any machine that has it. It is off because scripts then lose AVX-512 and the SHA instructions. Turn
	// it on if engineers replay on smaller processors than the fleet has. See journal/processor.md.
	CPUBaseline string `toml:"cpu_baseline"`
	// CPUIdentity is the encoded processor.Identity that scripts see instead of the host's. Tests emulate other processors with it.
	CPUIdentity string `toml:"cpu_identity"`
}

// Replay holds the settings of the replay command.
type Replay struct {
	// LiveAllowlist holds the hosts, HOST:PORT addresses and CIDR prefixes that live
	// replay may connect to besides loopback.
	LiveAllowlist []string `toml:"live_allowlist"`
	// CheckpointInterval is the least time between two trailing replays of a run, by a worker or the local cluster. 0 turns them off.
	CheckpointInterval Duration `toml:"checkpoint_interval"`
}

// Secrets holds the settings of masking.
type Secrets struct {
	// Patterns are regular expressions for further secrets; see masking.SetCustomPatterns.
	Patterns []string `toml:"patterns"`
}

func newDefaultConfig(home string) *Config {
	return &Config{
		Home:                 home,
		Version:              Version,
		CertificateDirectory: "certificates",
		CacheSize:            32 * GiB,
		LogLevel:             "info",
		Store:                Store{Retention: Duration{72 * time.Hour}, ReadsNeedPeer: true},
		Agent: Agent{
			SpoolQuota:         4 * GiB,
			RingQuota:          maxRingQuota,
			MaxCheckpointDelay: Duration{time.Millisecond},
		},
		Recording: Policy{Enabled: true, Percentage: 100, LinkSudo: true},
		Replay:    Replay{CheckpointInterval: Duration{time.Minute}},
	}
}

// Load reads the configuration of the home that FindHome returns.
func Load() (*Config, error) {
	home, err := FindHome()
	if err != nil {
		return nil, err
	}
	return LoadHome(home)
}

// LoadDefaults returns the settings of a home that has no configuration file, and so no stores.
func LoadDefaults() (*Config, error) {
	home, err := FindHome()
	if err != nil {
		return nil, err
	}
	config := newDefaultConfig(home)
	return config, config.applyDefaults()
}

// LoadHome reads the configuration in home, an absolute path. If there is none, the
// error wraps ErrNotConfigured.
func LoadHome(home string) (*Config, error) {
	config := newDefaultConfig(home)
	document, err := tomlfile.Load(config.GetFilePath(), config)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s: run 'reprise cluster up', or set %s", ErrNotConfigured, home, HomeVariable)
	}
	if err != nil {
		return nil, err
	}
	return config.complete(document)
}

// GetFirstStartPath returns the file that exists while a local cluster starts for the first time.
func GetFirstStartPath(home string) string { return filepath.Join(home, "run", "first-start") }

// IsFirstStartPending reports whether c is that of a local cluster that has not yet been up.
func (c *Config) IsFirstStartPending() bool {
	if c.Local == nil {
		return false
	}
	_, err := os.Stat(GetFirstStartPath(c.Home))
	return err == nil
}

// Decode is LoadHome for a file that has not been written yet.
func Decode(home string, content []byte) (*Config, error) {
	config := newDefaultConfig(home)
	document, err := tomlfile.Decode(config.GetFilePath(), content, config)
	if err != nil {
		return nil, err
	}
	return config.complete(document)
}

func (c *Config) complete(document *tomlfile.Document) (*Config, error) {
	if err := c.validate(document); err != nil {
		return nil, err
	}
	if err := c.applyDefaults(); err != nil {
		return nil, err
	}
	return c, nil
}

// GetFilePath returns the path of the configuration file.
func (c *Config) GetFilePath() string { return filepath.Join(c.Home, FileName) }

// GetImportDirectory returns the directory of imported recordings. Each user of
// /etc/reprise, which is read-only, has one in the home that they would otherwise use.
func (c *Config) GetImportDirectory() string {
	home := c.Home
	if userHome, err := findDataHome(); err == nil && home == FleetHome {
		home = userHome
	}
	return filepath.Join(home, "imports")
}

// GetNodeDirectory returns the data directory of the node with the given name.
func (c *Config) GetNodeDirectory(name string) string { return filepath.Join(c.DataDirectory, name) }

// GetIdentityPath returns the certificate and key of a store, AgentName, WorkerName or ClientName.
func (c *Config) GetIdentityPath(name string) string {
	return filepath.Join(c.CertificateDirectory, name+".pem")
}

// GetAuthorityDirectory returns the directory of the certificate authority, which
// exists only in the home that created the cluster.
func (c *Config) GetAuthorityDirectory() string { return filepath.Join(c.Home, "authority") }

// GetHostName returns this host's name in recordings, or "" if the kernel's is unavailable.
func (c *Config) GetHostName() string {
	kernelName, _ := os.Hostname()
	return cmp.Or(c.Agent.Host, kernelName)
}

// FindStore returns the store with the given name and its group.
func (c *Config) FindStore(name string) (Group, Member, error) {
	for _, group := range c.Groups {
		for _, member := range group.Stores {
			if member.Name == name {
				return group, member, nil
			}
		}
	}
	return Group{}, Member{}, fmt.Errorf("%s lists no store named %q", c.GetFilePath(), name)
}
