package infer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"strings"

	"github.com/tidwall/match"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/line"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/tomlfile"
	"reprise/internal/model/descriptor"
)

// ConfigFileName is the name of the inference configuration in the Reprise home directory.
const ConfigFileName = "inference.toml"

// Config holds what only the user knows. The zero Config is valid.
type Config struct {
	Services []ServiceConfig `toml:"service"`
	Edges    []EdgeConfig    `toml:"edge"`
	Vetoes   []VetoConfig    `toml:"veto"`
	// Triggers select the keys that a server may write for any request, and Caches those whose reads may be stale.
	Triggers []KeyConfig `toml:"trigger"`
	Caches   []KeyConfig `toml:"cache"`
}

// KeyConfig selects keys by globs of the channel and the key that edges show. An empty Key selects all.
type KeyConfig struct {
	Channel string `toml:"channel"`
	Key     string `toml:"key"`
}

// ListRefuted returns the assumptions that the configuration denies for a key.
func (c *Config) ListRefuted(channel, key string) (refuted Assumptions) {
	isMatch := func(entry KeyConfig) bool {
		return match.Match(channel, entry.Channel) && (entry.Key == "" || match.Match(key, entry.Key) || match.Match(key, entry.Key+"[*]"))
	}
	// On a server without a schema, edges assume no trigger only in that they assume no unrecorded writer.
	refuted.addIf(NoTrigger|NoUnrecordedWriter, slices.ContainsFunc(c.Triggers, isMatch))
	refuted.addIf(NoCache, slices.ContainsFunc(c.Caches, isMatch))
	return refuted
}

func validateKeys(document *tomlfile.Document, table string, entries []KeyConfig) error {
	for index, entry := range entries {
		if entry.Channel == "" {
			return document.NewError(fmt.Sprint(table, ".", index), `channel is required: expected a peer's address or name, or "*"`)
		}
	}
	return nil
}

// ServiceConfig joins the aliases of a service, or sets the protocol of an address.
type ServiceConfig struct {
	Name string `toml:"name"`
	// Addresses are IP:PORT, :PORT for every IP address, or the path of a Unix socket.
	Addresses []string `toml:"addresses"`
	Hosts     []string `toml:"hosts"`
	Protocol  string   `toml:"protocol"`
	// Line describes the protocol "line".
	Line line.Grammar `toml:"line"`
}

// EdgeConfig adds an inferred edge between two accesses, each PROCESS:NUMBER, of one run.
type EdgeConfig struct {
	Run  string `toml:"run"`
	From string `toml:"from"`
	To   string `toml:"to"`
}

// VetoConfig removes the inferred edges that match all of its nonempty fields.
// Every field but Rule is a glob. From and To match PROCESS:NUMBER.
type VetoConfig struct {
	Run     string `toml:"run"`
	From    string `toml:"from"`
	To      string `toml:"to"`
	Channel string `toml:"channel"`
	Key     string `toml:"key"`
	Rule    string `toml:"rule"`
}

// LoadConfig reads and validates a configuration file. A missing file is the zero Config.
func LoadConfig(path string) (Config, error) {
	var config Config
	document, err := tomlfile.Load(path, &config)
	if errors.Is(err, fs.ErrNotExist) {
		return Config{}, nil
	} else if err != nil {
		return Config{}, err
	}
	return config, config.validateEntries(document)
}

func (c *Config) validateEntries(document *tomlfile.Document) error {
	for index, service := range c.Services {
		if _, err := service.parseService(); err != nil {
			return document.NewError(fmt.Sprint("service.", index), "%v", err)
		}
	}
	for index, edge := range c.Edges {
		if edge.Run == "" || edge.From == "" || edge.To == "" {
			return document.NewError(fmt.Sprint("edge.", index), "run, from and to are required")
		}
	}
	for index, veto := range c.Vetoes {
		if veto == (VetoConfig{}) {
			return document.NewError(fmt.Sprint("veto.", index), "an empty veto would remove every inferred edge")
		}
		if veto.Rule != "" && !slices.Contains(ruleNames, strings.ToLower(veto.Rule)) {
			return document.NewError(fmt.Sprint("veto.", index, ".rule"), "unknown rule %q: expected one of %s", veto.Rule,
				strings.Join(ruleNames[1:], ", "))
		}
	}
	return cmp.Or(validateKeys(document, "trigger", c.Triggers), validateKeys(document, "cache", c.Caches))
}

// ListServices returns the service entries in the form that package traffic uses.
func (c *Config) ListServices() ([]traffic.Service, error) {
	var services []traffic.Service
	for index, entry := range c.Services {
		service, err := entry.parseService()
		if err != nil {
			return nil, fmt.Errorf("service %d: %w", index+1, err)
		}
		services = append(services, service)
	}
	return services, nil
}

func (s *ServiceConfig) parseService() (traffic.Service, error) {
	service := traffic.Service{Name: s.Name, Hosts: s.Hosts}
	if len(s.Addresses) == 0 || s.Name == "" && s.Protocol == "" {
		return service, errors.New("addresses and at least one of name and protocol are required")
	}
	for _, text := range s.Addresses {
		if strings.HasPrefix(text, "/") || strings.HasPrefix(text, "@") {
			service.Addresses = append(service.Addresses, descriptor.Address{Path: text})
			continue
		}
		qualified := text
		if strings.HasPrefix(text, ":") {
			qualified = "0.0.0.0" + text
		}
		address, err := netip.ParseAddrPort(qualified)
		if err != nil || address.Port() == 0 {
			return service, fmt.Errorf("invalid address %q: expected IP:PORT, :PORT or the absolute path of a socket", text)
		}
		service.Addresses = append(service.Addresses, descriptor.Address{IP: netip.AddrPortFrom(address.Addr().Unmap(), address.Port())})
	}
	var err error
	if s.Protocol != "" {
		service.Protocol, err = decode.FindProtocol(s.Protocol)
	}
	if service.Protocol == &line.Protocol {
		service.Grammar, err = s.Line.Encode()
	} else if err == nil && !s.Line.IsEmpty() {
		err = fmt.Errorf("the table line needs protocol = %q", line.Protocol.Name)
	}
	return service, err
}

// EdgeLabels are the texts of an edge that a veto matches.
type EdgeLabels struct {
	Runs                   []string
	From, To, Channel, Key string
	Rule                   Rule
}

// MatchEdge reports whether the veto removes an edge.
func (v *VetoConfig) MatchEdge(labels *EdgeLabels) bool {
	if v.Run != "" && !slices.ContainsFunc(labels.Runs, func(run string) bool { return match.Match(run, v.Run) }) {
		return false
	}
	for _, pair := range [...][2]string{{v.From, labels.From}, {v.To, labels.To}, {v.Channel, labels.Channel}, {v.Key, labels.Key}} {
		if pair[0] != "" && !match.Match(pair[1], pair[0]) {
			return false
		}
	}
	return v.Rule == "" || strings.EqualFold(v.Rule, labels.Rule.String())
}
