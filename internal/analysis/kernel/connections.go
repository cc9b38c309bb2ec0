package kernel

import (
	"cmp"
	"context"
	"maps"
	"math"
	"path"
	"slices"
	"sort"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/descriptor"
)

// side is one end of a pipe or connection, with every process that had it open.
type side []*endpoint

// getOpener returns the endpoint that connected or accepted, or nil.
func (s side) getOpener() *endpoint {
	if index := slices.IndexFunc(s, func(candidate *endpoint) bool { return candidate.opening.access != 0 }); index >= 0 {
		return s[index]
	}
	return nil
}

// isReleasedBefore reports whether every process closed the side before instant.
func (s side) isReleasedBefore(instant int64) bool {
	return !slices.ContainsFunc(s, func(user *endpoint) bool { return user.release.access == 0 || user.release.time >= instant })
}

// connection joins two sides. A pipe flows from client to server only. The client of a terminal is its master.
type connection struct {
	client, server     side
	name               string
	isPipe, isTerminal bool
	// isGuess means that the sides may belong to different connections.
	isGuess bool
	// candidateCount is nonzero if the sides were paired by time among that many.
	candidateCount int
}

// connectionKey is equal for the two sides of a connection.
type connectionKey struct {
	client, server descriptor.Address
	host           string // for addresses that are local to one
	clientPID      uint32 // for a Unix socket
}

type connectionCandidates struct {
	clients, servers []side
}

// Match implements Matcher.
func (streamMatcher) Match(ctx context.Context, p *Pass) error {
	sides := map[descriptor.ID]side{}
	for processIndex := range p.scans {
		for _, used := range p.scans[processIndex].endpoints {
			sides[used.description.ID] = append(sides[used.description.ID], used)
		}
		p.scans[processIndex].endpoints = nil
	}
	p.loadClosedClients(sides)
	originals := map[descriptor.ID]descriptor.ID{}
	p.mergeReceivedSides(sides, map[descriptor.ID]descriptor.ID{}, originals)
	p.matchFIFOOpens(0, sides)
	connections := slices.Concat(p.pairLocalSides(sides), p.pairSockets(sides), p.pairTerminals(sides))
	p.connections = connections
	p.matchReceivedMessageSockets(0, sides, connections, originals)
	p.collectListeners()
	p.addUnrecordedServers(sides, connections)
	p.collectCallbacks(p.matchProxiedConnections(0, sides, connections))
	p.matchListeners(0, sides, connections)
	p.matchPendingAccepts(0, sides, connections)
	// Several processes that accept from one socket can each see it ready for another's connection.
	acceptors := map[descriptor.ID]uint32{}
	isShared := map[descriptor.ID]bool{}
	for _, paired := range connections {
		if server := paired.server.getOpener(); server != nil {
			if first, isKnown := acceptors[server.listener]; isKnown && first != server.process {
				isShared[server.listener] = true
			}
			acceptors[server.listener] = server.process
		}
	}
	releases := p.listUnusedReleases(connections)
	return p.RunParallel(ctx, len(connections), func(worker, index int) error {
		paired := connections[index]
		paired.client, paired.server = paired.client.addReleases(releases), paired.server.addReleases(releases)
		p.matchConnection(worker, &paired, isShared)
		return nil
	})
}

// listUnusedReleases returns those of the sides that have a peer.
func (p *Pass) listUnusedReleases(connections []connection) map[descriptor.ID][]accessTime {
	releases := map[descriptor.ID][]accessTime{}
	for _, paired := range connections {
		if paired.isPaired() && !paired.isPipe {
			releases[paired.client[0].description.ID], releases[paired.server[0].description.ID] = nil, nil
		}
	}
	for process := range p.scans {
		for _, release := range p.scans[process].unusedReleases {
			for _, description := range release.descriptions {
				if earlier, isPaired := releases[description.ID]; isPaired {
					releases[description.ID] = append(earlier, accessTime{release.time, uint32(process), release.access})
				}
			}
		}
	}
	return releases
}

// addReleases returns a copy of the side with an endpoint for each of its unused releases. Those have no transfers.
func (s side) addReleases(releases map[descriptor.ID][]accessTime) side {
	if s = slices.Clip(s); len(s) > 0 {
		for _, release := range releases[s[0].description.ID] {
			s = append(s, &endpoint{process: release.process, description: s[0].description, release: release, isUnused: true})
		}
	}
	return s
}

// pipeKey identifies an unnamed pipe. Its inode is 0 for any other description.
type pipeKey struct {
	kernelID string
	inode    uint64
}

func (p *Pass) getPipeKey(user *endpoint) pipeKey {
	return pipeKey{p.Processes[user.process].Script.GetKernelID(), user.description.GetPipeInode()}
}

// groupInheritedPipes returns the users of each unnamed pipe that a script has inherited, with those in the script that created it.
func (p *Pass) groupInheritedPipes(sides map[descriptor.ID]side) map[pipeKey]side {
	pipes := map[pipeKey]side{}
	for _, isPair := range []bool{false, true} {
		for _, users := range sides {
			if description := users[0].description; description.IsPair == isPair && description.GetPipeInode() != 0 {
				if key := p.getPipeKey(users[0]); !isPair || pipes[key] != nil {
					pipes[key] = append(pipes[key], users...)
				}
			}
		}
	}
	for _, users := range pipes {
		slices.SortStableFunc(users, func(first, second *endpoint) int {
			return cmp.Or(cmp.Compare(first.process, second.process), cmp.Compare(first.description.ID.Ordinal, second.description.ID.Ordinal))
		})
	}
	return pipes
}

// pairLocalSides returns the pipes, socket pairs, FIFOs and eventfds.
func (p *Pass) pairLocalSides(sides map[descriptor.ID]side) []connection {
	type inode struct {
		bootID         string
		device, number uint64
	}
	var connections []connection
	byInode, inherited := map[inode]side{}, p.groupInheritedPipes(sides)
	for id, first := range sides {
		description := first[0].description
		switch second := sides[descriptor.ID{Access: id.Access, Process: id.Process, Ordinal: 1}]; {
		case len(inherited) > 0 && inherited[p.getPipeKey(first[0])] != nil:
		case description.IsPair && id.Ordinal == 0 && description.Kind == descriptor.KindPipe:
			connections = append(connections, connection{client: second, server: first, name: "pipe", isPipe: true})
		case description.IsPair && id.Ordinal == 0:
			connections = append(connections, connection{client: second, server: first, name: "socketpair"})
		case isEventCounter(description) && len(first) > 1: // a stream of as many bytes as its value
			connections = append(connections, connection{client: first, server: first, name: "eventfd", isPipe: true})
		case description.Kind == descriptor.KindPipe && description.Inode != 0:
			key := inode{p.Processes[first[0].process].Script.GetKernelID(), description.Device, description.Inode}
			byInode[key] = append(byInode[key], first...)
		}
	}
	pipes := slices.Collect(maps.Values(inherited))
	for _, users := range byInode {
		pipes = append(pipes, p.splitAtDiscards(users)...)
	}
	for _, users := range pipes {
		// An inherited pipe has no access mode, so its writers are those that wrote.
		pipe := connection{name: cmp.Or(users[0].description.Path, "pipe"), isPipe: true}
		for _, user := range users {
			isWriter := user.description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY || user.description.Stream >= descriptor.Stdout
			isReader := !isWriter && user.description.ID.Access != 0
			for _, made := range user.transfers {
				if isWriter, isReader = isWriter || made.kind == transferSend, isReader || made.kind == transferReceive || made.kind == transferEOF; isReader {
					break
				}
			}
			if isWriter {
				pipe.client = append(pipe.client, user)
			}
			if isReader {
				pipe.server = append(pipe.server, user)
			}
		}
		connections = append(connections, pipe)
	}
	return connections
}

// splitAtDiscards divides the users of a FIFO wherever all had closed it with bytes unread, which the kernel then drops.
// It does not if later reads need those bytes: an unrecorded process had the FIFO open.
func (p *Pass) splitAtDiscards(users side) (parts []side) {
	openTimes := map[descriptor.ID]int64{}
	for _, user := range users {
		if id := user.description.ID; id.Access != 0 {
			openTimes[id] = min(cmp.Or(openTimes[id], math.MaxInt64), user.firstUseTime)
		}
	}
	if len(openTimes) == 0 {
		return []side{users}
	}
	events := p.loadEvents(users, func(kind transferKind) bool { return kind <= transferReceive })
	slices.SortStableFunc(events, func(first, second streamEvent) int { return cmp.Compare(first.time, second.time) })
	// unreadSizes has the bytes that are unread before each event, and leastSizes the least of those from there on.
	unreadSizes := make([]int64, len(events)+1)
	for index, made := range events {
		if unreadSizes[index+1] = unreadSizes[index] + int64(made.size); made.kind == transferReceive {
			unreadSizes[index+1] = unreadSizes[index] - int64(made.size)
		}
	}
	leastSizes := slices.Clone(unreadSizes)
	for index := range slices.Backward(events) {
		leastSizes[index] = min(leastSizes[index], leastSizes[index+1])
	}
	slices.SortStableFunc(users, func(first, second *endpoint) int {
		return cmp.Compare(openTimes[first.description.ID], openTimes[second.description.ID])
	})
	var discardedSize, closeTime int64
	start, hasReader := 0, false
	for index, user := range users {
		if openTime := openTimes[user.description.ID]; index > 0 && openTime > closeTime {
			if !hasReader { // the writers could open it only because an unrecorded process had
				return []side{users}
			}
			next := sort.Search(len(events), func(position int) bool { return events[position].time >= openTime })
			if hasReader = false; unreadSizes[next] > discardedSize && leastSizes[next] == unreadSizes[next] {
				parts, start, discardedSize = append(parts, users[start:index]), index, unreadSizes[next]
			}
		}
		hasReader, closeTime = hasReader || user.description.OpenFlags&unix.O_ACCMODE != unix.O_WRONLY, max(closeTime, cmp.Or(user.release.time, math.MaxInt64))
	}
	return append(parts, users[start:])
}

// matchListeners orders each connect after the listen of its server, even if nothing accepts the connection, and a refused one after its close.
func (p *Pass) matchListeners(worker int, sides map[descriptor.ID]side, connections []connection) {
	byID, byAddress, acceptedBy := map[descriptor.ID]accessTime{}, map[traffic.Endpoint][]accessTime{}, map[*endpoint]descriptor.ID{}
	releases := map[accessTime][]accessTime{} // by the listen
	for id, users := range sides {
		if index := slices.IndexFunc(users, func(user *endpoint) bool { return user.listening.access != 0 }); index >= 0 {
			user := users[index]
			local := traffic.NewEndpoint(p.Processes[user.process].Script, user.description.Local, false)
			address := p.hosts.normalizeWildcard(local)
			byID[id], byAddress[address] = user.listening, append(byAddress[address], user.listening)
			if users.isReleasedBefore(math.MaxInt64) {
				releases[user.listening] = users.listReleases()
			}
		}
	}
	if len(byID) == 0 {
		return
	}
	for _, paired := range connections {
		if server := paired.server.getOpener(); server != nil && paired.candidateCount == 0 {
			acceptedBy[paired.client.getOpener()] = server.listener
		}
	}
	for _, users := range sides {
		client := cmp.Or(users.getOpener(), users[0])
		if client.connecting.access == 0 || client.description.IsAccepted {
			continue
		}
		listenerID, isAccepted := acceptedBy[client]
		listening, confidence := byID[listenerID], infer.Recorded
		if !isAccepted {
			script := p.Processes[client.process].Script
			target := traffic.NewEndpoint(script, client.description.Remote, false)
			listens := slices.Concat(byAddress[target], byAddress[newWildcard(target, p.hosts.findHost(script, target))])
			listening, confidence = p.findLatest(listens, client.connecting), infer.Likely
			for index := 0; p.HasLaterPass && client.opening.access != 0 && index < len(listens); index++ {
				label := p.AddChannelLabel(nameSocketChannel(client.description.Remote))
				p.addProvisionalEdge(worker, listens[index], client.connecting, infer.Edge{Label: label,
					Rule: infer.RuleListenConnect})
			}
		}
		if listening.access != 0 {
			edge := infer.Edge{Label: p.AddChannelLabel(nameSocketChannel(client.description.Remote)), Rule: infer.RuleListenConnect, Confidence: confidence}
			if client.opening.access != 0 {
				p.addEdgeIfEarlier(worker, listening, client.connecting, edge, !isAccepted || client.isConnectPending)
			}
			mayBeRefused := client.connecting.access != client.opening.access // a poll does not show the outcome
			if !isAccepted && mayBeRefused && releases[listening] != nil && client.lastReceiveTime == 0 && client.unansweredTime == 0 {
				p.addReleaseEdges(worker, releases[listening][len(releases[listening])-1:], client.connecting, edge)
			}
		}
	}
}

// findLatest returns the last of candidates that precedes target on the common clock, or the zero value.
func (p *Pass) findLatest(candidates []accessTime, target accessTime) (latest accessTime) {
	leastDelay := int64(math.MaxInt64)
	for _, candidate := range candidates {
		if delay, _ := p.measureDelay(candidate, target); delay >= 0 && delay < leastDelay {
			latest, leastDelay = candidate, delay
		}
	}
	return latest
}

// mergeSocketAliases pairs the accepts that have a client's PID with connects of that client to another path of the
// same socket, as through /var/run. Of several paths that no recorded server has, the file name decides.
func mergeSocketAliases(groups map[connectionKey]*connectionCandidates) {
	unpaired := map[connectionKey][]connectionKey{} // by host and PID
	for key, group := range groups {
		if key.clientPID != 0 && (len(group.clients) < len(group.servers) || len(group.servers) == 0) {
			client := connectionKey{host: key.host, clientPID: key.clientPID}
			unpaired[client] = append(unpaired[client], key)
		}
	}
	for _, keys := range unpaired {
		slices.SortFunc(keys, func(first, second connectionKey) int { return cmp.Compare(first.server.Path, second.server.Path) })
		for _, bound := range keys {
			for _, alias := range keys {
				if len(groups[bound].servers) > len(groups[bound].clients) && len(groups[alias].servers) == 0 && (len(keys) == 2 || path.Base(bound.server.Path) == path.Base(alias.server.Path)) {
					groups[bound].clients, groups[alias].clients = append(groups[bound].clients, groups[alias].clients...), nil
				}
			}
		}
	}
}

// pairSockets joins each connect to its accept.
func (p *Pass) pairSockets(sides map[descriptor.ID]side) []connection {
	groups, links := map[connectionKey]*connectionCandidates{}, p.mergeSocketLinks()
	add := func(key connectionKey, isServer bool, added ...side) {
		if groups[key] == nil {
			groups[key] = &connectionCandidates{}
		}
		if isServer {
			groups[key].servers = append(groups[key].servers, added...)
		} else {
			groups[key].clients = append(groups[key].clients, added...)
		}
	}
	for _, candidate := range sides {
		if opener := candidate.getOpener(); opener != nil {
			add(links.resolveKey(p.getConnectionKey(opener)), opener.description.IsAccepted, candidate)
		}
	}
	mergeSocketAliases(groups)
	// Without credentials, or across PID namespaces, a Unix socket is known only by its path.
	for _, key := range slices.Collect(maps.Keys(groups)) {
		if group := groups[key]; key.clientPID != 0 && len(group.servers) == 0 {
			key.clientPID = 0
			add(key, false, group.clients...)
		}
	}
	var connections []connection
	for key, group := range groups {
		connections = p.appendPairs(connections, key, group, sides)
	}
	return connections
}

func (p *Pass) getConnectionKey(opener *endpoint) connectionKey {
	description, process := opener.description, &p.Processes[opener.process]
	key := connectionKey{client: description.Local, server: description.Remote, clientPID: process.PID}
	if description.IsAccepted {
		key = connectionKey{client: description.Remote, server: description.Local, clientPID: description.PeerPID}
	}
	if key.host = traffic.NewEndpoint(process.Script, key.server, false).Scope; key.server.Path != "" {
		key.client = descriptor.Address{}
		return key
	}
	key.clientPID = 0
	if key.host != "" { // a connect to the unspecified address reaches the loopback address
		key.server = newWildcard(traffic.Endpoint{Address: key.server}, "").Address
	}
	return key
}

// appendPairs pairs the sides that share a key in order of time. That is exact if both
// sides made equally many connections.
func (p *Pass) appendPairs(connections []connection, key connectionKey, group *connectionCandidates, sides map[descriptor.ID]side) []connection {
	getTime := func(candidate side) int64 {
		opening := candidate.getOpener().opening
		common, _ := p.getClock(opening.process).ConvertTime(opening.time)
		return common
	}
	clients, servers, candidateCount := group.clients, group.servers, 0
	for _, candidates := range [][]side{clients, servers} {
		slices.SortFunc(candidates, func(first, second side) int { return cmp.Compare(getTime(first), getTime(second)) })
	}
	if len(clients) != len(servers) || key.server.Path != "" && key.clientPID == 0 && len(clients) > 1 {
		candidateCount = max(len(clients), len(servers))
	}
	for len(clients) > 0 && len(servers) > 0 {
		switch {
		case len(clients) > len(servers) && key.server.Path == "" && getTime(clients[1]) < getTime(servers[0]):
			clients = clients[1:] // it was refused, since its port was used again before the accept
		case len(clients) > len(servers) && slices.ContainsFunc(sides[servers[0].getOpener().listener], func(listener *endpoint) bool {
			return p.isImpossible(listener.listening, clients[0].getOpener().connecting)
		}):
			clients = clients[1:] // it was in the backlog of an earlier listener
		case len(servers) > len(clients) && getTime(servers[0]) < getTime(clients[0]):
			servers = servers[1:] // its client was not recorded
		default:
			name := nameSocketChannel(clients[0].getOpener().description.Remote)
			connections = append(connections, connection{client: clients[0], server: servers[0], name: name, candidateCount: candidateCount})
			clients, servers = clients[1:], servers[1:]
		}
	}
	return connections
}

func (p *Pass) matchConnection(worker int, paired *connection, isSharedListener map[descriptor.ID]bool) {
	if len(paired.client) == 0 || len(paired.server) == 0 {
		return
	}
	edge := infer.Edge{Label: p.AddChannelLabel(paired.name), Confidence: infer.Recorded}
	if paired.isGuess {
		edge.Confidence = infer.Guess
	} else if paired.candidateCount > 0 {
		edge.Confidence, edge.Basis, edge.Detail = infer.Likely, infer.BasisAmbiguous, uint64(paired.candidateCount)
	}
	if client, server := paired.client.getOpener(), paired.server.getOpener(); client != nil && server != nil {
		if p.isImpossible(client.opening, server.opening) {
			return
		}
		edge.Rule = infer.RuleConnectAccept
		p.addAccessEdge(worker, client.opening, server.opening, edge)
		if !isSharedListener[server.listener] {
			edge.Rule = infer.RuleSendReady
			p.addAccessEdge(worker, client.opening, server.listenerReady, edge)
		}
	}
	matchDirection := p.matchStream
	if paired.isTerminal {
		matchDirection = p.matchTerminalStream
	}
	if matchDirection(worker, paired.client, paired.server, edge); !paired.isPipe {
		matchDirection(worker, paired.server, paired.client, edge)
	}
	p.matchFailures(worker, paired.client, paired.server, edge)
	p.matchFailures(worker, paired.server, paired.client, edge)
}

func (c *connection) isPaired() bool { return len(c.client) > 0 && len(c.server) > 0 }
