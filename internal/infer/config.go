package infer

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/tidwall/match"

	"reprise/internal/descriptor"
	"reprise/internal/protocol/decode"
	"reprise/internal/traffic"
)

// ConfigFileName is the name of the inference configuration in the Reprise home directory.
const ConfigFileName = "inference.toml"

const maxConfigSize = 1 << 20

// Config holds what only the user knows. The zero Config is valid.
type Config struct {
	Services []ServiceConfig `toml:"service"`
	Edges    []EdgeConfig    `toml:"edge"`
	Vetoes   []VetoConfig    `toml:"veto"`
}

// ServiceConfig joins the aliases of a service, or sets the protocol of an address.
type ServiceConfig struct {
	Name string `toml:"name"`
	// Addresses are IP:PORT, :PORT for every IP address, or the path of a Unix socket.
	Addresses []string `toml:"addresses"`
	Hosts     []string `toml:"hosts"`
	Protocol  string   `toml:"protocol"`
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
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Config{}, nil
	} else if err != nil {
		return Config{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxConfigSize+1))
	if err != nil {
		return Config{}, err
	}
	config, err := ParseConfig(content)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// ParseConfig decodes and validates TOML.
func ParseConfig(content []byte) (Config, error) {
	if len(content) > maxConfigSize {
		return Config{}, fmt.Errorf("the file exceeds %d bytes", maxConfigSize)
	}
	var config Config
	err := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff")))).DisallowUnknownFields().Decode(&config)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return Config{}, fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	} else if malformed, isMalformed := errors.AsType[*toml.DecodeError](err); isMalformed {
		line, _ := malformed.Position()
		return Config{}, fmt.Errorf("line %d: %w", line, err)
	} else if err != nil {
		return Config{}, err
	}
	return config, config.validateEntries()
}

func (c *Config) validateEntries() error {
	for index, edge := range c.Edges {
		if edge.Run == "" || edge.From == "" || edge.To == "" {
			return fmt.Errorf("edge %d: run, from and to are required", index+1)
		}
	}
	for index, veto := range c.Vetoes {
		if veto == (VetoConfig{}) {
			return fmt.Errorf("veto %d is empty and would remove every inferred edge", index+1)
		}
		if veto.Rule != "" && parseRule(strings.ToLower(veto.Rule)) == 0 {
			return fmt.Errorf("veto %d: unknown rule %q: expected one of %s", index+1, veto.Rule, strings.Join(ruleNames[1:], ", "))
		}
	}
	_, err := c.ListServices()
	return err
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
	return service, err
}

// ComputeHash returns a hash that changes whenever the configuration does.
func (c *Config) ComputeHash() [sha256.Size]byte {
	encoded, _ := json.Marshal(c) // a struct of strings always encodes
	return sha256.Sum256(encoded)
}

// EdgeLabels are the texts of an edge that a veto matches.
type EdgeLabels struct {
	Run, From, To, Channel, Key string
	Rule                        Rule
}

// MatchEdge reports whether the veto removes an edge.
func (v *VetoConfig) MatchEdge(labels *EdgeLabels) bool {
	for _, pair := range [...][2]string{{v.Run, labels.Run}, {v.From, labels.From}, {v.To, labels.To}, {v.Channel, labels.Channel}, {v.Key, labels.Key}} {
		if pair[0] != "" && !match.Match(pair[1], pair[0]) {
			return false
		}
	}
	return v.Rule == "" || strings.EqualFold(v.Rule, labels.Rule.String())
}
