package kernel

import (
	"maps"
	"net/netip"
	"slices"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// This file tells recorded servers from hidden components.

// serverTable has the endpoints at which a recorded process listens, and those at which another server has answered.
type serverTable struct{ isListening, isUnrecorded map[traffic.Endpoint]bool }

func (t serverTable) clone() serverTable {
	copied := serverTable{map[traffic.Endpoint]bool{}, map[traffic.Endpoint]bool{}}
	maps.Copy(copied.isListening, t.isListening)
	maps.Copy(copied.isUnrecorded, t.isUnrecorded)
	return copied
}

// addUnrecordedServers notes the endpoints that answered a connection which no recorded process accepted.
// Past EndTime, the accept may only not have been scanned yet.
func (p *Pass) addUnrecordedServers(sides map[descriptor.ID]side, connections []connection) {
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
			p.servers.isUnrecorded[traffic.NewEndpoint(p.Processes[client.process].Script, client.description.Remote, false)] = true
		}
	}
}

func (p *Pass) collectListeners() {
	for _, scan := range p.scans {
		for _, listener := range scan.listeners {
			p.servers.isListening[p.hosts.normalizeWildcard(listener)] = true
		}
	}
}

func (p *Pass) hasListener(script *event.Script, target traffic.Endpoint) bool {
	return p.servers.isListening[target] ||
		target.Address.IP.IsValid() && p.servers.isListening[newWildcard(target, p.hosts.findHost(script, target))]
}

// IsServed reports whether script reaches a recorded server at target.
func (p *Pass) IsServed(script *event.Script, target traffic.Endpoint) bool {
	return p.hasListener(script, target) && !p.servers.isUnrecorded[target]
}

// matchPendingAccepts takes each poll of a running server that no accept has followed yet. Only that accept will
// show which connect it has announced, so until then it follows each that may be in the backlog.
func (p *Pass) matchPendingAccepts(worker int, sides map[descriptor.ID]side, connections []connection) {
	pollers := map[traffic.Endpoint][]*endpoint{}
	for _, user := range p.endpoints {
		if user.ready.access != 0 && user.release.access == 0 && user.description.Remote.IsZero() && !user.description.IsAccepted {
			local := traffic.NewEndpoint(p.Processes[user.process].Script, user.description.Local, false)
			address := p.hosts.normalizeWildcard(local)
			pollers[address] = append(pollers[address], user)
		}
	}
	if len(pollers) == 0 {
		return
	}
	isPaired, backlogs := map[*endpoint]bool{}, map[*endpoint][]*endpoint{}
	for _, paired := range connections {
		isPaired[paired.client.getOpener()] = true
	}
	for _, client := range p.endpoints {
		if client.opening.access == 0 || client.description.IsAccepted || isPaired[client] || sides[client.description.ID] == nil {
			continue
		}
		script := p.Processes[client.process].Script
		target := traffic.NewEndpoint(script, client.description.Remote, false)
		for _, poller := range slices.Concat(pollers[target], pollers[newWildcard(target, p.hosts.findHost(script, target))]) {
			backlogs[poller] = append(backlogs[poller], client)
		}
	}
	for poller, clients := range backlogs {
		first := clients[0]
		for _, client := range clients {
			if !p.isEarlier(first.opening, client.opening) {
				first = client
			}
		}
		edge := infer.Edge{Label: p.AddChannelLabel(nameSocketChannel(first.description.Remote)), Rule: infer.RuleSendReady,
			Confidence: infer.Likely}
		if !p.HasLaterPass {
			p.addEdgeIfEarlier(worker, first.opening, poller.ready, edge, true)
			continue
		}
		for _, client := range clients { // a connect can reach the server after a later one
			p.addProvisionalEdge(worker, client.opening, poller.ready, edge)
		}
	}
}

// newWildcard returns the endpoint that stands for every address of host at the port of target.
func newWildcard(target traffic.Endpoint, host string) traffic.Endpoint {
	address := descriptor.Address{IP: netip.AddrPortFrom(netip.IPv4Unspecified(), target.Address.IP.Port())}
	return traffic.Endpoint{Address: address, Scope: host, IsDatagram: target.IsDatagram}
}

func (t hostTable) normalizeWildcard(listener traffic.Endpoint) traffic.Endpoint {
	if listener.Address.IP.Addr().IsUnspecified() {
		return newWildcard(listener, t.firstScopes[listener.Scope])
	}
	return listener
}
