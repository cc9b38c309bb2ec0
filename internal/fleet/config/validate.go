package config

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"path"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/base/tomlfile"
)

const (
	maxNameLength = 63
	minRingQuota  = MiB
	maxRingQuota  = 128 * MiB // the capacity of a ring
)

// ValidateName checks the name of a node or a group. Names become file names and the
// subjects of certificates.
func ValidateName(name string) error {
	const alphanumerics = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	if name == "" || len(name) > maxNameLength || !strings.Contains(alphanumerics, name[:1]) ||
		strings.Trim(name, alphanumerics+"._-") != "" {
		return fmt.Errorf("invalid name %q: expected up to %d letters, digits, dots, hyphens and underscores, starting with a letter or a digit", name, maxNameLength)
	}
	return nil
}

// ValidateAddress checks the HOST:PORT address of a remote node.
func ValidateAddress(address string) error {
	if strings.HasPrefix(address, ":") {
		return fmt.Errorf("invalid address %q: the host is missing", address)
	}
	return validateListenAddress(address)
}

func validateListenAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	if err != nil || number < 1 || number > math.MaxUint16 || strings.ContainsAny(host, " \t/") {
		return fmt.Errorf("invalid address %q: expected HOST:PORT with a port from 1 to 65535", address)
	}
	return nil
}

// validator keeps the first error that it finds.
type validator struct {
	document *tomlfile.Document
	err      error
}

func (v *validator) require(condition bool, key, format string, arguments ...any) {
	if !condition && v.err == nil {
		v.err = v.document.NewError(key, format, arguments...)
	}
}

func (v *validator) requireNoError(key string, err error) { v.require(err == nil, key, "%v", err) }

func (v *validator) checkListenAddress(key, address string) {
	if address != "" {
		v.requireNoError(key, validateListenAddress(address))
	}
}

func (c *Config) validate(document *tomlfile.Document) error {
	v := &validator{document: document}
	v.require(c.Version == Version, "version", "this program reads version %d, found %d", Version, c.Version)
	v.require(new(slog.Level).UnmarshalText([]byte(c.LogLevel)) == nil, "log_level", "expected debug, info, warn or error, found %q", c.LogLevel)
	v.require(c.Replay.CheckpointInterval.Duration == 0 || c.Replay.CheckpointInterval.Duration >= time.Second,
		"replay.checkpoint_interval", "expected 0 or at least 1s, found %v", c.Replay.CheckpointInterval.Duration)
	if c.Local != nil {
		const maxFirstPort = math.MaxUint16 + 1 - LocalPortCount
		v.require(len(c.Groups) == 0, "groups", "a file with a [local] table cannot list groups")
		v.require(c.Local.FirstPort >= 1 && c.Local.FirstPort <= maxFirstPort, "local.first_port", "expected a port from 1 to %d, found %d", maxFirstPort, c.Local.FirstPort)
	} else {
		v.checkGroups(c.Groups)
	}
	v.require(c.CacheSize >= 0, "cache_size", "expected a size of at least 0, found %d", c.CacheSize)
	v.require(c.Store.Retention.Duration > 0, "store.retention", "expected a positive duration")
	v.require(c.Store.MinimumRetention.Duration >= 0 && c.Store.MinimumRetention.Duration <= c.Store.Retention.Duration,
		"store.minimum_retention", "expected at most store.retention")
	v.require(c.Store.DiskQuota >= 0, "store.disk_quota", "expected a size of at least 0, found %d", c.Store.DiskQuota)
	v.checkListenAddress("store.metrics_address", c.Store.MetricsAddress)
	v.checkFailureSettings(&c.Store)
	v.checkAgent(&c.Agent)
	if path := c.resolvePath(cmp.Or(c.Agent.SocketPath, "/")); len(path) > maxSocketPathLength {
		v.require(false, "agent.socket_path", "%s has %d bytes, and the kernel's limit is %d", path, len(path), maxSocketPathLength)
	}
	percentage := c.Recording.Percentage
	v.require(percentage >= 0 && percentage <= 100, "recording.percentage", "expected a number from 0 to 100, found %v", percentage)
	for index, entry := range c.Replay.LiveAllowlist {
		_, prefixError := netip.ParsePrefix(entry)
		_, addressError := netip.ParseAddr(entry)
		isValid := prefixError == nil || addressError == nil || ValidateAddress(entry) == nil || ValidateAddress(entry+":1") == nil
		v.require(isValid, fmt.Sprintf("replay.live_allowlist.%d", index), "expected HOST, HOST:PORT or a CIDR prefix, found %q", entry)
	}
	for index, pattern := range c.Secrets.Patterns {
		_, err := syntax.Parse(pattern, syntax.Perl)
		v.requireNoError(fmt.Sprintf("secrets.patterns.%d", index), err)
	}
	return v.err
}

// checkFailureSettings does not repeat the URL, which is often a secret.
func (v *validator) checkFailureSettings(store *Store) {
	scheme, rest, _ := strings.Cut(strings.ToLower(store.FailureWebhook), "//")
	isURL := (scheme == "http:" || scheme == "https:") && rest != "" && !strings.ContainsAny(rest, " \t\n")
	v.require(store.FailureWebhook == "" || isURL, "store.failure_webhook", "expected an http or https URL")
	for index, rule := range store.FailureRules {
		key := fmt.Sprintf("store.failure_rules.%d", index)
		_, err := syntax.Parse(rule.Output, syntax.Perl)
		v.requireNoError(key+".output", err)
		v.require(rule.Output != "", key, "expected a regular expression in output")
		_, err = path.Match(rule.Script, "")
		v.requireNoError(key+".script", err)
	}
}

func (v *validator) checkAgent(agent *Agent) {
	v.require(agent.SpoolQuota > 0, "agent.spool_quota", "expected a positive size, found %d", agent.SpoolQuota)
	v.require(agent.RingQuota >= minRingQuota && agent.RingQuota <= maxRingQuota, "agent.ring_quota",
		"expected a size from %dMiB to %dMiB, found %d bytes", minRingQuota/MiB, maxRingQuota/MiB, agent.RingQuota)
	v.require(agent.HostRingQuota >= 0, "agent.host_ring_quota", "expected a size of at least 0, found %d", agent.HostRingQuota)
	v.require(agent.ScriptQuota >= 0, "agent.script_quota", "expected a size of at least 0, found %d", agent.ScriptQuota)
	v.checkListenAddress("agent.metrics_address", agent.MetricsAddress)
}

func (v *validator) checkGroups(groups []Group) {
	v.require(len(groups) > 0, "groups", "expected at least one [[groups]] table, or a [local] table")
	seenValues := map[string]bool{}
	requireUnique := func(key, kind, value string) {
		identity := kind + " " + strings.ToLower(value)
		v.require(!seenValues[identity], key, "duplicate %s %q", kind, value)
		seenValues[identity] = true
	}
	for groupIndex, group := range groups {
		groupKey := fmt.Sprintf("groups.%d", groupIndex)
		v.requireNoError(groupKey+".name", ValidateName(group.Name))
		requireUnique(groupKey+".name", "group name", group.Name)
		v.require(len(group.Stores) == GroupSize, groupKey+".stores", "expected %d stores, found %d", GroupSize, len(group.Stores))
		for storeIndex, member := range group.Stores {
			key := fmt.Sprintf("%s.stores.%d", groupKey, storeIndex)
			v.requireNoError(key+".name", ValidateName(member.Name))
			v.require(!slices.Contains([]string{AgentName, WorkerName, ClientName}, member.Name), key+".name", "the name %q is reserved", member.Name)
			requireUnique(key+".name", "store name", member.Name)
			v.requireNoError(key+".address", ValidateAddress(member.Address))
			requireUnique(key+".address", "address", member.Address)
			v.checkListenAddress(key+".listen_address", member.ListenAddress)
			v.checkListenAddress(key+".metrics_address", member.MetricsAddress)
		}
	}
}
