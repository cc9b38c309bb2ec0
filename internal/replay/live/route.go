package live

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// RefusalError says why a replay cannot be live. No connection has been made.
type RefusalError struct{ Reason string }

func (e *RefusalError) Error() string { return "--live: " + e.Reason }

func newRefusal(format string, arguments ...any) error {
	return &RefusalError{fmt.Sprintf(format, arguments...)}
}

// route sends the requests to one hidden component to a scratch service.
type route struct {
	component *causal.Component
	// scratch holds the checked results of name resolution. The name is never resolved again.
	scratch []netip.AddrPort
	effects []*effect
	// notificationTime is when a client last received a notification, such as a watch event.
	notificationTime time.Time
	// adapters has the protocol.Adapter, or nil, of each protocol in use.
	adapters map[string]protocol.Adapter
	http2    http2Client
	// hasRefusedExpiry means that Redis has executed a script for times to live in no session.
	hasRefusedExpiry atomic.Bool
}

func (r *route) dialScratch(ctx context.Context, network string) (socket net.Conn, err error) {
	for _, address := range r.scratch {
		if socket, err = (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address.String()); err == nil {
			return socket, nil
		}
	}
	return nil, fmt.Errorf("connect to the scratch service for %q: %w", r.component.Name, err)
}

// addressChecker applies the rules for scratch addresses.
type addressChecker struct {
	tunnelTargets  []string // in lower case
	allowlist      []string
	lookUpHost     func(ctx context.Context, host string) ([]netip.Addr, error)
	localAddresses []netip.Addr // of this host's interfaces
	recorded       map[netip.AddrPort]bool
}

func newAddressChecker(ctx context.Context, options *Options) (*addressChecker, error) {
	checker := &addressChecker{allowlist: options.Allowlist, lookUpHost: func(ctx context.Context, host string) ([]netip.Addr, error) {
		return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}}
	interfaceAddresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil, fmt.Errorf("list the addresses of this host: %w", err)
	}
	for _, address := range interfaceAddresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			checker.localAddresses = append(checker.localAddresses, prefix.Addr().Unmap())
		}
	}
	checker.recorded, err = findRecordedAddresses(ctx, options.Log)
	if err != nil {
		return nil, err
	}
	for _, component := range options.Index.ListComponents() { // no process has connected to the target of a tunnel itself
		target, _, isRelayed := strings.Cut(component.Name, "@")
		if isRelayed && !slices.Contains(component.Addresses, target) {
			address, _ := netip.ParseAddrPort(target)
			checker.recorded[address], checker.tunnelTargets = true, append(checker.tunnelTargets, strings.ToLower(target))
		}
	}
	return checker, nil
}

// findRecordedAddresses returns every address that a process connected, sent or bound to,
// whether or not the call succeeded, and the remote address of every inherited socket.
func findRecordedAddresses(ctx context.Context, log event.Log) (map[netip.AddrPort]bool, error) {
	processes := log.ListProcesses()
	found := make([]map[netip.AddrPort]bool, len(processes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range processes {
		found[index] = map[netip.AddrPort]bool{}
		for _, inherited := range processes[index].Script.Descriptors {
			found[index][descriptor.ParseAddress(inherited.RemoteAddress).IP] = true
		}
		group.Go(func() error {
			return readAccessEvents(ctx, log, index, func(e *event.Event) error {
				for role, content := range e.Buffers.All() {
					if role == event.RolePeerAddress && e.Kind == event.KindEntry || role == event.RoleLocalAddress && e.Call == unix.SYS_LISTEN {
						found[index][descriptor.ParseAddress(content).IP] = true
					}
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	addresses := map[netip.AddrPort]bool{}
	for _, ofProcess := range found {
		for address := range ofProcess {
			addresses[address] = true
		}
	}
	return addresses, nil
}

// readAccessEvents calls handle for each Entry and Exit of a process.
func readAccessEvents(ctx context.Context, log event.Log, processIndex int, handle func(*event.Event) error) error {
	reader, err := log.OpenEvents(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		batch, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for index := range batch {
			if e := &batch[index]; e.Kind == event.KindEntry || e.Kind == event.KindExit {
				if err := handle(e); err != nil {
					return err
				}
			}
		}
	}
}

// normalizeHost maps every address of this host to one, since a server may listen on all of them.
func (c *addressChecker) normalizeHost(address netip.Addr) netip.Addr {
	address = address.Unmap().WithZone("")
	if address.IsLoopback() || address.IsUnspecified() || slices.Contains(c.localAddresses, address) {
		return netip.IPv6Loopback()
	}
	return address
}

// isRemote reports whether packets to scratch leave this host.
func (c *addressChecker) isRemote(scratch netip.AddrPort) bool {
	return !c.normalizeHost(scratch.Addr()).IsLoopback()
}

func (c *addressChecker) isAllowed(ctx context.Context, scratch netip.AddrPort) bool {
	return scratch.Addr().IsLoopback() || slices.ContainsFunc(c.allowlist, func(entry string) bool {
		if prefix, err := netip.ParsePrefix(entry); err == nil {
			return prefix.Contains(scratch.Addr())
		}
		if host, port, err := net.SplitHostPort(entry); err == nil {
			if entry = host; port != strconv.Itoa(int(scratch.Port())) {
				return false
			}
		}
		addresses, _ := c.lookUpHost(ctx, entry) // an entry that does not resolve allows nothing
		return slices.ContainsFunc(addresses, func(address netip.Addr) bool { return address.Unmap() == scratch.Addr() })
	})
}

// resolveScratch returns the addresses of HOST:PORT if every one of them is safe.
func (c *addressChecker) resolveScratch(ctx context.Context, text string) (resolved []netip.AddrPort, err error) {
	host, portText, err := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || host == "" || port == 0 {
		return nil, newRefusal("the scratch address %q is not HOST:PORT", text)
	}
	if slices.Contains(c.tunnelTargets, strings.ToLower(text)) {
		return nil, newRefusal("the recorded scripts reached the scratch address %q through a proxy", text)
	}
	addresses, err := c.lookUpHost(ctx, host)
	if err != nil {
		return nil, newRefusal("the scratch address %q does not resolve: %v", text, err)
	}
	for _, address := range addresses {
		scratch := netip.AddrPortFrom(address.Unmap(), uint16(port))
		for recorded := range c.recorded {
			if recorded.Port() == scratch.Port() && c.normalizeHost(recorded.Addr()) == c.normalizeHost(scratch.Addr()) {
				return nil, newRefusal("the scratch address %q appears in the recording as %s; start the scratch service on another port", text, recorded)
			}
		}
		if !c.isAllowed(ctx, scratch) {
			return nil, newRefusal("the scratch address %q resolves to %s, which is neither loopback nor in replay.live_allowlist", text, scratch.Addr())
		}
		resolved = append(resolved, scratch)
	}
	return resolved, nil
}

// parseRoutes returns the routes by traffic.Channel.ID.
func parseRoutes(ctx context.Context, options *Options) (map[uint64]*route, error) {
	checker, err := newAddressChecker(ctx, options)
	if err != nil {
		return nil, err
	}
	routes := map[uint64]*route{}
	for _, text := range options.Routes {
		separator := strings.LastIndexByte(text, '=')
		if separator < 0 {
			return nil, newRefusal("%q is not RECORDED_ADDRESS=SCRATCH_ADDRESS", text)
		}
		component, err := findComponent(options.Index.ListComponents(), text[:separator])
		if err != nil {
			return nil, err
		}
		if routes[component.ChannelID] != nil {
			return nil, newRefusal("the peer %q is given twice", component.Name)
		}
		scratch, err := checker.resolveScratch(ctx, text[separator+1:])
		if err != nil {
			return nil, err
		}
		if remote := slices.IndexFunc(scratch, checker.isRemote); remote >= 0 && component.Statistics.IsEncrypted {
			return nil, newRefusal("the traffic with %q was encrypted, and would cross the network to %s in the clear; give the local end of an encrypted tunnel instead",
				component.Name, scratch[remote])
		}
		routes[component.ChannelID] = &route{component: component, scratch: scratch, adapters: map[string]protocol.Adapter{}}
	}
	return routes, nil
}

func findComponent(components []causal.Component, name string) (*causal.Component, error) {
	matches := slices.DeleteFunc(slices.Clone(components), func(component causal.Component) bool {
		return len(component.Addresses) == 0 || component.Name != name && !slices.Contains(component.Addresses, name)
	})
	switch {
	case len(matches) == 0:
		return nil, newRefusal("the recording has no hidden component %q; 'reprise peers' lists them", name)
	case len(matches) > 1:
		return nil, newRefusal("%q names %d peers, among them %q and %q; give one as 'reprise peers' prints it", name, len(matches), matches[0].Name, matches[1].Name)
	case matches[0].Statistics.IsEncrypted && !decode.GetTraits(matches[0].Statistics.Protocol).HasAny(protocol.TraitOptionalTLS):
		return nil, newRefusal("the traffic with %q is encrypted, so it cannot be sent to another server", name)
	default:
		return &matches[0], nil
	}
}
