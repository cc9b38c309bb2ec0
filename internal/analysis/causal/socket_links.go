package causal

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// socketLinks maps the address to which a Unix socket was bound to the path that it was given later. A server
// publishes its socket that way so that no client connects too early, as OpenSSH's ControlMaster does.
type socketLinks map[traffic.Endpoint]descriptor.Address

// addSocketLink notes a link or a rename of a socket on which the process listens.
func (s *scanner) addSocketLink(made *access.Access) {
	directories := [2]int{unix.AT_FDCWD, unix.AT_FDCWD}
	switch made.Entry.Call {
	case unix.SYS_LINK, unix.SYS_RENAME:
	case unix.SYS_LINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		directories = [2]int{int(int32(made.Entry.Arguments[0])), int(int32(made.Entry.Arguments[2]))}
	default:
		return
	}
	var names []traffic.Endpoint
	for role, name := range made.Entry.Buffers.All() {
		if role == event.RolePath && len(names) < len(directories) {
			path := s.reader.GetTable().ResolvePath(directories[len(names)], string(name))
			names = append(names, traffic.NewEndpoint(s.script, descriptor.Address{Path: path}, false))
		}
	}
	if made.GetErrno() != 0 || len(names) < len(directories) || !slices.Contains(s.listeners, names[0]) {
		return
	}
	if s.listeners = append(s.listeners, names[1]); s.socketLinks == nil {
		s.socketLinks = socketLinks{}
	}
	s.socketLinks[names[0]] = names[1].Address
}

func (b *builder) mergeSocketLinks() socketLinks {
	links := socketLinks{}
	for index := range b.scans {
		maps.Copy(links, b.scans[index].socketLinks)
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
