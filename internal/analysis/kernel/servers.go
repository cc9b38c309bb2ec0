package kernel

import (
	"iter"
	"net/netip"
	"slices"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// This file tells recorded servers from hidden components.

// addUnrecordedServers notes the endpoints that answered a connection which no recorded process accepted.
// Past EndTime, the accept may only not have been scanned yet.
func (p *Pass) addUnrecordedServers(sides map[descriptor.ID]side, connections []connection) {
	if p.state.unrecordedServers == nil {
		p.state.unrecordedServers = map[traffic.Endpoint]bool{}
	}
	isPaired := map[*endpoint]bool{}
	for _, paired := range connections {
		isPaired[paired.client.getOpener()] = true
	}
	hasReceived := func(user *endpoint) bool { return user.lastReceiveTime != 0 }
	for _, users := range sides {
		client := users.getOpener()
		if client == nil || client.description.IsAccepted || isPaired[client] || !slices.ContainsFunc(users, hasReceived) {
			continue
		}
		if connectTime, _ := p.getClock(client.process).ConvertTime(client.opening.time); connectTime < p.EndTime {
			p.state.unrecordedServers[traffic.NewEndpoint(p.Processes[client.process].Script, client.description.Remote, false)] = true
		}
	}
}

func (p *Pass) collectListeners() {
	p.listeners = map[traffic.Endpoint]bool{}
	for _, scan := range p.scans {
		for _, listener := range scan.listeners {
			p.listeners[normalizeWildcard(listener)] = true
		}
	}
}

// IsServed reports whether script reaches a recorded server at target.
func (p *Pass) IsServed(script *event.Script, target traffic.Endpoint) bool {
	hasListener := p.listeners[target] || target.Address.IP.IsValid() && p.listeners[newWildcard(target, p.hosts.findHost(script, target))]
	return hasListener && !p.state.unrecordedServers[target]
}

// AllUnansweredSends iterates over the open connections to hidden components on which a send has had no reply yet.
// It yields the index of the process in the steps, and the time of that send. It follows Retain.
func (s *State) AllUnansweredSends() iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		isServed := map[uint64]bool{} // by hashPort
		for _, scan := range s.scans {
			for _, listener := range scan.listeners {
				isServed[hashPort(listener.Address)] = true
			}
		}
		for index, scan := range s.scans {
			for _, kept := range scan.keptEndpoints {
				isUnanswered := scan.scanner != nil && kept.release.access == 0 && kept.unansweredTime != 0
				if isUnanswered && !isServed[hashPort(kept.description.Remote)] && !yield(index, kept.unansweredTime) {
					return
				}
			}
		}
	}
}

// newWildcard returns the endpoint that stands for every address of host at the port of target.
func newWildcard(target traffic.Endpoint, host string) traffic.Endpoint {
	address := descriptor.Address{IP: netip.AddrPortFrom(netip.IPv4Unspecified(), target.Address.IP.Port())}
	return traffic.Endpoint{Address: address, Scope: host, IsDatagram: target.IsDatagram}
}

func normalizeWildcard(listener traffic.Endpoint) traffic.Endpoint {
	if listener.Address.IP.Addr().IsUnspecified() {
		return newWildcard(listener, listener.Scope)
	}
	return listener
}
