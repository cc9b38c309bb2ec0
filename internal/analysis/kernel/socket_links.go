package kernel

import (
	"maps"
	"slices"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// socketLinks maps the address to which a Unix socket was bound to the path that it was given later. A server
// publishes its socket that way so that no client connects too early, as OpenSSH's ControlMaster does.
type socketLinks map[traffic.Endpoint]descriptor.Address

// addSocketLink notes a link or a rename of a socket on which the process listens.
func (s *Scanner) addSocketLink(made *access.Access) {
	if made.GetErrno() != 0 || !made.Entry.Call.IsRename() && made.Entry.GetEffects().Paths[0] != event.FileLink {
		return
	}
	var names [event.MaxPathCount]traffic.Endpoint
	for index, path := range s.reader.GetTable().ResolvePaths(made.Entry) {
		names[index] = traffic.NewEndpoint(s.script, descriptor.Address{Path: path}, false)
	}
	if !slices.Contains(s.listeners, names[0]) {
		return
	}
	if s.listeners = append(s.listeners, names[1]); s.socketLinks == nil {
		s.socketLinks = socketLinks{}
	}
	s.socketLinks[names[0]] = names[1].Address
}

func (p *Pass) mergeSocketLinks() socketLinks {
	links := socketLinks{}
	for index := range p.scans {
		maps.Copy(links, p.scans[index].socketLinks)
	}
	return links
}

// resolveKey gives both names of a socket one key.
func (l socketLinks) resolveKey(key connectionKey) connectionKey {
	if linked, isLinked := l[traffic.Endpoint{Address: key.server, Scope: key.host}]; isLinked {
		key.server = linked
	}
	return key
}
