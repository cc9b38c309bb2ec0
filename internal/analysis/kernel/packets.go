package kernel

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
)

// Every packet depends on the links, routes and filters of its host, including those of the other namespaces that it passes.
// A request for each would read several tables in runs that change none, so an access that shows the fate of a packet is only a signal.
// It follows the last change of each table and precedes the next. The changes of one table are requests, and so in order.

const (
	// minDelayedTime is the duration from which a wait may be that for a dropped or delayed packet.
	minDelayedTime = int64(50 * time.Millisecond)
	// maxForeignTableCount is the number of changed tables on a host above which an access depends only on those of its own
	// namespace. With a namespace for each script, the edges would otherwise be quadratic.
	maxForeignTableCount = 32
)

// dependsOnNetworkTables reports whether the result of an access can depend on the tables. A send on a connection only
// fills a buffer.
func (s *Scanner) dependsOnNetworkTables(exited *access.Access) bool {
	call, errno, isDelayed := exited.Entry.Call, exited.GetErrno(), exited.Exit.Time-exited.Entry.Time >= minDelayedTime
	switch socket := exited.Description; {
	case !traffic.IsNetworkSocket(socket):
		return isDelayed && s.hasSentPacket && call.IsPoll()
	case traffic.IsRoutingError(errno): // it is a request
		return false
	default:
		return isDelayed || errno != 0 && errno != unix.EAGAIN || call == unix.SYS_CONNECT || call == unix.SYS_BIND ||
			socket.SocketType != unix.SOCK_STREAM && exited.IsSend()
	}
}

// addPacketSignal takes any access. The signal has the host as its key, and the inode of the namespace as its pathHash.
func (s *Scanner) addPacketSignal(made *access.Access) {
	if made.Exit == nil || !s.dependsOnNetworkTables(made) {
		return
	}
	network := s.reader.GetTable().GetNetworkNamespace()
	if made.Description.IsSocket() {
		network = made.Description.Network
	}
	s.hasSentPacket = true
	exit := accessTime{time: made.Exit.Time, access: uint32(made.GetNumber())}
	for _, inode := range network.ListInodes(s.script) {
		s.fileSignals = append(s.fileSignals, s.newSignal(xxhash.Sum64String(s.script.BootID), exit, inode, signalPacket))
	}
}

// addTableSignal takes an operation of a request to the file system or the kernel. The signal has the table as its key.
func (s *Scanner) addTableSignal(request *traffic.Request, source *protocol.Operation) {
	if request.File.ChangesPackets && source.Kind.IsMutation() {
		entry := accessTime{time: request.Send.Last.Time, access: uint32(request.GetAccess())}
		s.fileSignals = append(s.fileSignals, s.newSignal(xxhash.Sum64(source.Key), entry, traffic.ParseTableNamespace(source.Key), signalTableChange))
	}
}

// changedTable has the changes of one table by time. namespaceInode is 0 for a table of the whole host.
type changedTable struct {
	namespaceInode uint32
	changes        []accessTime
	// lastPacket is the last access that was linked, and followedCount the number of changes before it.
	lastPacket    accessTime
	followedCount int
}

// listChangedTables returns the tables by the key of their host.
func (p *Pass) listChangedTables() map[uint64][]*changedTable {
	byKey := map[uint64]*changedTable{}
	hashHost := func(change accessTime) uint64 { return xxhash.Sum64String(p.Processes[change.process].Script.BootID) }
	for change := range p.allSignals(signalTableChange, signalTableChange) {
		key := infer.CombineHashes(hashHost(change.accessTime), change.key)
		if byKey[key] == nil {
			byKey[key] = &changedTable{namespaceInode: change.pathHash}
		}
		byKey[key].changes = append(byKey[key].changes, change.accessTime)
	}
	byHost := map[uint64][]*changedTable{}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		table := byKey[key]
		slices.SortStableFunc(table.changes, func(first, second accessTime) int { return cmp.Compare(first.time, second.time) })
		host := hashHost(table.changes[0])
		byHost[host] = append(byHost[host], table)
	}
	return byHost
}

func (p *Pass) matchPackets(worker int) {
	byHost := p.listChangedTables()
	if len(byHost) == 0 {
		return
	}
	for packet := range p.allSignals(signalPacket, signalPacket) {
		tables := byHost[packet.key]
		for _, table := range tables {
			if len(tables) <= maxForeignTableCount || table.namespaceInode == 0 || table.namespaceInode == packet.pathHash {
				p.linkPacket(worker, table, packet.accessTime)
			}
		}
	}
	for _, tables := range byHost {
		for _, table := range tables {
			p.linkNextChange(worker, table)
		}
	}
}

// linkPacket takes the accesses by process and time. Of those of one process between two changes, only the first and the last get an edge.
func (p *Pass) linkPacket(worker int, table *changedTable, packet accessTime) {
	count := sort.Search(len(table.changes), func(index int) bool { return table.changes[index].time > packet.time })
	if table.lastPacket.access == 0 || packet.process != table.lastPacket.process || count != table.followedCount {
		p.linkNextChange(worker, table)
		if count > 0 {
			p.addTableEdge(worker, table.changes[count-1], packet, infer.RuleWriteRead)
		}
	}
	table.lastPacket, table.followedCount = packet, count
}

func (p *Pass) linkNextChange(worker int, table *changedTable) {
	if table.lastPacket.access != 0 && table.followedCount < len(table.changes) {
		p.addTableEdge(worker, table.lastPacket, table.changes[table.followedCount], infer.RuleReadWrite)
	}
}

func (p *Pass) addTableEdge(worker int, from, to accessTime, rule infer.Rule) {
	p.addAccessEdge(worker, from, to, infer.Edge{Label: p.AddChannelLabel(traffic.KernelChannelName), Rule: rule, Confidence: infer.Likely})
}
