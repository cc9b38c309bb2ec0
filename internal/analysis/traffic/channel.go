package traffic

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// FileChannelName is the name of the channel that stands for a host's file system.
const FileChannelName = "files"

// KernelChannelName is that of the channel for a host's routes, links, sysctls and other configuration.
const KernelChannelName = "kernel"

const sshPort, netconfPort = ":22", ":830"

// Service is what the user knows about one hidden component.
type Service struct {
	// Name replaces the addresses as the name of the channel. It may be empty.
	Name string
	// Addresses are aliases of one another. An unspecified IP address matches any, and
	// each address that it matches stays a separate channel unless Name is set.
	Addresses []descriptor.Address
	// Hosts restricts the entry to scripts on these hosts. Empty means all.
	Hosts []string
	// Protocol is nil to detect the protocol.
	Protocol *protocol.Protocol
	// Grammar is protocol.Conversation.Grammar.
	Grammar string
}

// Channel is a peer to which scripts send requests, or the file system of one host.
type Channel struct {
	// ID is a hash of the channel's identity, equal in every reading of a recording.
	ID uint64
	// DeviceID is the ID of port 22 of the same address if the channel is the port of NETCONF, and otherwise 0.
	DeviceID uint64
	// Name is the unescaped address or the configured name. In a recording of several
	// hosts, a name that is local to one ends in @HOST.
	Name string
	// IsFile is true for the file system and the kernel of a host, whose requests are system calls.
	IsFile bool

	protocol *protocol.Protocol
	grammar  string
	identity string
}

// Endpoint is an address together with the scope in which it is unique.
type Endpoint struct {
	Address descriptor.Address
	// Scope identifies the host of a loopback address or Unix socket, and is otherwise empty.
	Scope      string
	IsDatagram bool
}

// NewEndpoint qualifies an address that script used.
func NewEndpoint(script *event.Script, address descriptor.Address, isDatagram bool) Endpoint {
	endpoint := Endpoint{Address: address, IsDatagram: isDatagram}
	if ip := address.IP.Addr(); !ip.IsValid() || ip.IsLoopback() || ip.IsUnspecified() {
		endpoint.Scope = GetHostScope(script)
	}
	return endpoint
}

// GetHostScope returns the Endpoint.Scope of the script's host.
func GetHostScope(script *event.Script) string { return script.Host + "/" + script.GetKernelID() }

// GetLocalHost returns the host of an endpoint that is local to one, and otherwise "". Unlike its connections, the state of a server outlasts a reboot.
func GetLocalHost(script *event.Script, endpoint Endpoint) string {
	if endpoint.Scope == "" {
		return ""
	}
	return script.Host
}

// Resolver maps addresses to channels, and holds what the processes of a script share. It is safe for concurrent use.
type Resolver struct {
	source          *access.Source `snapshot:"-"`
	sshSource       *SSHSource     `snapshot:"-"`
	families        []*family      // by process
	services        []Service      `snapshot:"-"`
	hasSeveralHosts bool
	// isStepwise is described in growing.go. isGrowing means that the log may get further events.
	isStepwise, isGrowing bool
	scripts               scriptTable
	channels              sync.Map `snapshot:"-"` // identity string to *Channel
}

// NewResolver returns the Resolver for one recording.
func NewResolver(source *access.Source, services []Service) *Resolver {
	processes := source.ListProcesses()
	hasSeveralHosts := slices.ContainsFunc(processes, func(process event.Process) bool { return process.Script.Host != processes[0].Script.Host })
	resolver := &Resolver{source: source, sshSource: NewSSHSource(source), services: services, hasSeveralHosts: hasSeveralHosts}
	resolver.addFamilies()
	return resolver
}

// ResolveEndpoint returns the channel that script reaches at endpoint. Streams and datagrams to one address reach one server, as in DNS.
// zone is the result of descriptor.ParseZone.
func (r *Resolver) ResolveEndpoint(script *event.Script, endpoint Endpoint, zone uint32) *Channel {
	channel := Channel{Name: endpoint.Address.String()}
	if address := endpoint.Address.IP; zone != 0 {
		channel.Name = netip.AddrPortFrom(address.Addr().WithZone(strconv.Itoa(int(zone))), address.Port()).String()
	}
	identity := GetLocalHost(script, endpoint) + " " + channel.Name
	if endpoint.Scope != "" && r.hasSeveralHosts {
		channel.Name += "@" + script.Host
	}
	if index := slices.IndexFunc(r.services, func(service Service) bool { return service.matchAddress(script, endpoint.Address) }); index >= 0 {
		service := &r.services[index]
		channel.protocol, channel.grammar = service.Protocol, service.Grammar
		if service.Name != "" {
			channel.Name, identity = service.Name, "service "+service.Name
		}
	}
	if host, isNETCONF := strings.CutSuffix(identity, netconfPort); isNETCONF {
		channel.DeviceID = hashIdentity(host + sshPort)
	}
	return r.internChannel(identity, channel)
}

func hashIdentity(identity string) uint64 {
	hash := sha256.Sum256([]byte(identity))
	return binary.LittleEndian.Uint64(hash[:])
}

func (r *Resolver) resolveLocalChannel(script *event.Script, name string) *Channel {
	channel := Channel{Name: name, IsFile: true}
	if r.hasSeveralHosts {
		channel.Name += "@" + script.Host
	}
	return r.internChannel(name+" "+script.Host, channel)
}

func (r *Resolver) internChannel(identity string, channel Channel) *Channel {
	interned, isKnown := r.channels.Load(identity)
	if !isKnown {
		channel.ID, channel.identity = hashIdentity(identity), identity
		interned, _ = r.channels.LoadOrStore(identity, &channel)
	}
	result, _ := interned.(*Channel)
	return result
}

func (s *Service) matchAddress(script *event.Script, address descriptor.Address) bool {
	if len(s.Hosts) > 0 && !slices.Contains(s.Hosts, script.Host) {
		return false
	}
	return slices.ContainsFunc(s.Addresses, func(candidate descriptor.Address) bool {
		return candidate == address || candidate.IP.Addr().IsUnspecified() && candidate.IP.Port() == address.IP.Port()
	})
}
