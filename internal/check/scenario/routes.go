package scenario

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/check/proxy"
	"reprise/internal/check/servers"
	"reprise/internal/model/descriptor"
	"reprise/internal/replay/scratch"
)

func isDevice(route scratch.Route) bool {
	return decode.GetTraits(route.Component.Statistics.Protocol).HasAny(protocol.TraitDevice)
}

// addPrivateRoutes adds a route without an address for each peer of the scripts that --live omits and whose server is
// installed.
func (b *builder) addPrivateRoutes(context.Context) error {
	isSelected := func(process int) bool { return slices.Contains(b.options.Scripts, b.analyzer.GetScriptIndex(process)) }
	for _, component := range b.analyzer.Index.ListComponents() {
		isGiven := slices.ContainsFunc(b.options.Routes, func(given scratch.Route) bool {
			return given.Component != nil && given.Component.ChannelID == component.ChannelID
		})
		if !isGiven && len(component.Addresses) > 0 && slices.ContainsFunc(component.Processes, isSelected) &&
			servers.IsInstalled(component.Statistics.Protocol) {
			b.options.Routes = append(b.options.Routes, scratch.Route{Name: component.Name, Component: &component})
		}
	}
	return nil
}

// addRoutes serves each scratch service at its recorded addresses and at its own.
func (b *builder) addRoutes(ctx context.Context) error {
	for index, given := range b.options.Routes {
		route := proxy.Route{Name: given.Name, Scratch: given.Scratch}
		if route.Peer = index; !route.IsPrivate() { // the private routes come last
			isSame := func(other scratch.Route) bool { return other.Scratch[0] == given.Scratch[0] }
			route.Peer = slices.IndexFunc(b.options.Routes, isSame)
		}
		b.UsesEncryption = b.UsesEncryption || given.Component == nil || given.Component.Statistics.IsEncrypted
		texts := []string{given.Name}
		if component := given.Component; component != nil {
			b.routeIndexes[component.ChannelID] = index
			_, route.Host, _ = strings.Cut(component.Name, "@")
			texts, route.Protocol = component.Addresses, component.Statistics.Protocol
			route.IsScratchTLS = component.Statistics.IsEncrypted && !isDevice(given) && !route.IsPrivate() &&
				!decode.GetTraits(route.Protocol).HasAny(protocol.TraitSQL) && proxy.ProbeTLS(ctx, given.Scratch)
		}
		for _, text := range texts {
			address, isValid := b.parseAddress(text)
			if !isValid {
				return scratch.NewUnknownPeerRefusal(text)
			}
			route.Addresses = append(route.Addresses, address)
		}
		for _, address := range given.Scratch {
			route.Addresses = append(route.Addresses, descriptor.Address{IP: address})
		}
		for _, address := range route.Addresses {
			if address.IP.IsValid() && !slices.Contains(b.Addresses, address.IP.Addr()) {
				b.Addresses = append(b.Addresses, address.IP.Addr())
			}
		}
		b.Routes = append(b.Routes, route)
	}
	return nil
}

// parseAddress gives a name that only an edit uses an address from the range for benchmarks.
func (b *builder) parseAddress(text string) (_ descriptor.Address, isValid bool) {
	if strings.HasPrefix(text, "/") || strings.HasPrefix(text, "@") {
		return descriptor.Address{Path: text}, true
	}
	host, port, err := net.SplitHostPort(text)
	if _, addressErr := netip.ParseAddr(host); err == nil && addressErr != nil {
		assigned := fmt.Sprint("198.18.0.", len(b.hostEntries)+1)
		if host == "localhost" {
			assigned = "127.0.0.1"
		}
		b.hostEntries, text = append(b.hostEntries, assigned+" "+host), net.JoinHostPort(assigned, port)
	}
	address, err := netip.ParseAddrPort(text)
	return descriptor.Address{IP: address}, err == nil
}
