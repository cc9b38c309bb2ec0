package build

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// This file finds the contacts for infer.PeerOrder.

// contactPeer is the part of an infer.Contact that names its peer. partition is equal for all addresses that may be one peer.
type contactPeer struct {
	channelID, machine uint64
	partition          uint32
}

// clientSocket is a stream socket on which the process has called connect.
type clientSocket struct {
	peer    contactPeer
	connect protocol.Tag
	// hasTransferred is false if the connect failed or was a probe. awaitsReply is true if the last transfer was a send.
	hasTransferred, awaitsReply bool
}

// contactScanner is the part of a scanner that finds contacts.
type contactScanner struct {
	contactPeers  map[*traffic.Channel]contactPeer
	clientSockets map[descriptor.ID]*clientSocket
	// hasFailed is true for the peers whose last request failed.
	hasFailed map[contactPeer]bool
	// subscribedPeers have had a subscription, which a close may end.
	subscribedPeers []contactPeer
	// awaitedPeers have ended a wait since the last Entry, perhaps because of a request that was sent during that wait.
	awaitedPeers []contactPeer
}

func (s *scanner) getContactPeer(channel *traffic.Channel, endpoint traffic.Endpoint) contactPeer {
	peer, isKnown := s.contactPeers[channel]
	if isKnown {
		return peer
	}
	if s.contactPeers == nil {
		s.contactPeers, s.clientSockets, s.hasFailed = map[*traffic.Channel]contactPeer{}, map[descriptor.ID]*clientSocket{}, map[contactPeer]bool{}
	}
	peer = contactPeer{channelID: channel.ID, partition: uint32(cmp.Or(channel.DeviceID, channel.ID))}
	switch {
	case !strings.HasPrefix(channel.Name, endpoint.Address.String()): // a service or a tunnel
	case endpoint.Scope != "":
		peer.partition = uint32(xxhash.Sum64String(s.script.Host))
	case endpoint.Address.IP.IsValid():
		peer.machine = xxhash.Sum64String(endpoint.Address.IP.Addr().String())
		peer.partition = uint32(peer.machine)
	}
	s.labels.addChannelID(channel)
	s.contactPeers[channel] = peer
	return peer
}

// addContact ignores an access that another process made on a shared connection.
func (s *scanner) addContact(peer contactPeer, entry protocol.Tag, isBarrier, isRequest bool) {
	if uint32(entry.Process) == s.process && entry.Access != 0 {
		added := s.contacts.AddRecord(s.worker.index, peer.partition)
		*added = infer.Contact{
			ChannelID: peer.channelID, Machine: peer.machine, Time: entry.Time, Process: s.process, Access: uint32(entry.Access), IsBarrier: isBarrier, IsRequest: isRequest,
		}
		added.ConvertTime(&s.clock)
	}
}

func (s *scanner) newEntryTag(entry *event.Event) protocol.Tag {
	return protocol.Tag{Access: entry.Access, Time: entry.Time, Process: int32(s.process)}
}

func (s *scanner) addRequestContact(request *traffic.Request) {
	if request.Connection.Channel.IsFile || request.IsNotification {
		return
	}
	peer := s.getContactPeer(request.Connection.Channel, request.Connection.Endpoint)
	// Undecoded requests are ordered against all others by their own rules.
	isJudged := !request.IsOpaque && !request.Action.HasAny(protocol.ActionLogout)
	isFailure := isJudged && request.Outcome != protocol.OutcomeAcknowledged
	isBarrier := isFailure || isJudged && mayUseUnnamedState(request)
	if isFailure {
		s.hasFailed[peer] = true
	} else if len(s.hasFailed) > 0 && len(request.Operations) > 0 && s.hasFailed[peer] { // something has removed the cause
		isBarrier = true
		delete(s.hasFailed, peer)
	}
	if request.Action.HasAny(protocol.ActionSubscribe) && !slices.Contains(s.subscribedPeers, peer) {
		s.subscribedPeers = append(s.subscribedPeers, peer)
	}
	s.addContact(peer, request.Send.Last, isBarrier, true)
	if isBarrier && request.Reply.IsPresent() && request.Reply.Last.Time-request.Send.Last.Time >= infer.MinBusyDuration {
		s.awaitedPeers = append(s.awaitedPeers, peer)
	}
}

// mayUseUnnamedState reports whether an acknowledged request may depend on or change more than its operations say.
func mayUseUnnamedState(request *traffic.Request) bool {
	const administration = protocol.ActionDefine | protocol.ActionCancel | protocol.ActionTerminate
	const locking = protocol.ActionLock | protocol.ActionLockRows | protocol.ActionLockTable | protocol.ActionUnlock
	const ownSession = protocol.ActionSession | protocol.ActionLogin | protocol.ActionBegin | protocol.ActionRollback
	hasNamedState := false
	for index := 0; index < len(request.Operations) && !hasNamedState; index++ {
		hasNamedState = !request.Operations[index].IsIndirect
	}
	switch action := request.Action; {
	case action.HasAny(administration):
		return true
	case hasNamedState && !action.HasAny(locking|protocol.ActionStatus|protocol.ActionLogin), request.Role == protocol.RoleQueued:
		return false
	case request.Connection.GetTraits().HasAny(protocol.TraitSQL | protocol.TraitResourcePaths | protocol.TraitDevice):
		return action != protocol.ActionBegin || request.Connection.GetTraits().HasAny(protocol.TraitDevice) // which lists its other editors
	case !hasNamedState || action.HasAny(protocol.ActionStatus):
		return !action.HasAny(ownSession)
	default: // a key that serves as a lock is an ordinary key
		return slices.ContainsFunc(request.Operations, func(source protocol.Operation) bool { return string(source.Namespace) == protocol.LockNamespace })
	}
}

// addSocketContacts takes an Entry or an Exit.
func (s *scanner) addSocketContacts(current *event.Event, made *access.Access) {
	if current.Kind == event.KindEntry {
		for _, peer := range slices.Compact(s.awaitedPeers) {
			s.addContact(peer, s.newEntryTag(current), true, false)
		}
		s.awaitedPeers = s.awaitedPeers[:0]
		return
	}
	if !made.Description.IsSocket() || made.Description.IsDatagram() {
		return
	}
	switch socket, errno := s.clientSockets[made.Description.ID], made.GetErrno(); {
	case current.Call == unix.SYS_CONNECT:
		s.addConnectContact(made)
	case socket == nil || !made.IsSend() && !made.IsReceive():
	case current.Result > 0:
		socket.hasTransferred, socket.awaitsReply = true, made.IsSend()
	case errno == 0 && socket.awaitsReply && made.IsReceive(), errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR && errno != event.ErrnoRestart:
		s.awaitedPeers = append(s.awaitedPeers, socket.peer)
	}
}

func (s *scanner) addConnectContact(connect *access.Access) {
	address := s.reader.GetTable().ResolveAddress(connect.Entry.Buffers.Find(event.RolePeerAddress))
	errno := connect.GetErrno()
	if address.IsZero() || errno == unix.EISCONN || errno == unix.EALREADY {
		return
	}
	endpoint := traffic.NewEndpoint(s.script, address, false)
	channel := s.resolver.ResolveEndpoint(s.script, endpoint, descriptor.ParseZone(connect.Entry.Buffers.Find(event.RolePeerAddress)))
	socket := &clientSocket{peer: s.getContactPeer(channel, endpoint), connect: s.newEntryTag(connect.Entry)}
	isRefused := errno != 0 && errno != unix.EINPROGRESS
	if s.addContact(socket.peer, socket.connect, isRefused, false); !isRefused {
		s.clientSockets[connect.Description.ID] = socket
	}
}

// addCloseContact takes each released description. The error of a nonblocking connect shows in no access, so an unused socket stands for it.
func (s *scanner) addCloseContact(description *descriptor.Description) {
	if socket := s.clientSockets[description.ID]; socket != nil {
		if !socket.hasTransferred {
			s.addContact(socket.peer, socket.connect, true, false)
		}
		s.addContact(socket.peer, s.newEntryTag(s.reader.GetLastEntry()), slices.Contains(s.subscribedPeers, socket.peer), false)
		delete(s.clientSockets, description.ID)
	}
}

func (i *inference) listContactTasks() (tasks []inferenceTask) {
	components, isRecorded := map[uint64]uint64{}, map[uint64]bool{}
	for _, address := range i.context.Addresses {
		components[address.ChannelID] = address.ComponentID
	}
	for channel, isServed := range i.isRecorded {
		isRecorded[channel.ID] = isServed
	}
	orderContacts := func(w *worker, partition int) {
		visitContacts := func(isBarrier bool, visit func(group uint64, contact *infer.Contact)) {
			for batch := range i.contacts.AllBatches(partition, 0, 1) {
				for index := range batch {
					if contact := &batch[index]; contact.IsBarrier == isBarrier && !isRecorded[contact.ChannelID] {
						visit(cmp.Or(contact.Machine, components[contact.ChannelID], contact.ChannelID), contact)
					}
				}
			}
		}
		barriers, orders := map[uint64][]infer.Contact{}, map[uint64]*infer.PeerOrder{}
		visitContacts(true, func(group uint64, contact *infer.Contact) { barriers[group] = append(barriers[group], *contact) })
		for group := range barriers {
			orders[group] = infer.NewPeerOrder(barriers[group])
		}
		if len(orders) > 0 {
			visitContacts(false, func(group uint64, contact *infer.Contact) {
				if order := orders[group]; order != nil {
					order.AddContact(contact)
				}
			})
		}
		for _, order := range orders {
			order.EmitEdges(func(edge *infer.Edge) { i.addEdge(w, edge) })
		}
	}
	for partition := range i.contacts.GetPartitionCount() {
		tasks = append(tasks, inferenceTask{i.contacts.GetCount(partition), func(w *worker) { orderContacts(w, partition) }})
	}
	return tasks
}

// loadContacts adds the scanned contacts and those of the open requests to the partitions of a period. shard is their contactPeer.partition.
// Without a barrier they have no edge.
func (l *historyLoader) loadContacts(shard int, batches [][]infer.Contact) {
	if !slices.ContainsFunc(batches, func(batch []infer.Contact) bool {
		return slices.ContainsFunc(batch, func(contact infer.Contact) bool { return contact.IsBarrier })
	}) {
		return
	}
	for _, batch := range batches {
		for _, contact := range batch {
			contact.ConvertTime(l.clocks.getClock(contact.Process))
			contact.Process = l.indexes[contact.Process]
			*l.contacts.AddRecord(l.worker.index, uint32(shard)) = contact
		}
	}
}

// trimContacts drops the settled ones, whose order a boundary implies.
func (c *historyCompactor) trimContacts(batches [][]infer.Contact) (kept [][]infer.Contact) {
	for _, batch := range batches {
		if batch = slices.DeleteFunc(batch, func(contact infer.Contact) bool {
			return contact.Time < c.owner.processes[contact.Process].host.settledTime
		}); len(batch) > 0 {
			kept = append(kept, batch)
		}
	}
	return kept
}

// cloneContacts returns a copy with which a probe can add requests, but no socket.
func (s *contactScanner) cloneContacts() contactScanner {
	return contactScanner{
		contactPeers: maps.Clone(s.contactPeers), hasFailed: maps.Clone(s.hasFailed), subscribedPeers: slices.Clip(s.subscribedPeers),
	}
}
