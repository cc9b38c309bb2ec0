package kernel

import (
	"net/netip"
	"slices"

	"reprise/internal/base/spill"
	"reprise/internal/model/descriptor"
)

// A script that connects for each request closes millions of sockets, most of them to hidden components. The scan
// spills all but the first to each address, and only those that a recorded server may have accepted are loaded again.

// closedClients is that part of a processScan.
type closedClients struct {
	records   spill.List[closedClient]
	transfers spill.List[transfer]
	// templates are the descriptions without their ID and local port. templateIndexes is the inverse.
	templates       []descriptor.Description
	templateIndexes map[descriptor.Description]uint32
}

// closedClient has the fields of an endpoint that matter once it has connected, received and been closed.
type closedClient struct {
	opening, connecting, release, failure     accessTime
	creationAccess                            uint64
	firstUseTime, lastReceiveTime, abortTime  int64
	sentCount, receivedCount                  int64
	templateIndex, transferCount, requestHash uint32
	localPort                                 uint16
	isConnectPending, isReadShutdown          bool
}

// spillClient takes an endpoint that has just been released. A scan in periods drops such endpoints by itself.
func (s *Scanner) spillClient(client *endpoint) {
	const minEndpointCount = 16 // so that a short process needs no further memory
	template, closed := *client.description, s.closedClients
	if s.source.IsRetained || closed == nil && len(s.endpoints) < minEndpointCount || client.opening.access == 0 || client.lastReceiveTime == 0 ||
		template.IsAccepted || template.IsReceived || template.ID != (descriptor.ID{Access: template.ID.Access, Process: int32(s.process)}) || client.isPassed || client.rightsMessages != nil {
		return
	}
	if closed == nil {
		closed = &closedClients{templateIndexes: map[descriptor.Description]uint32{}}
		s.closedClients = closed
	}
	template.ID.Access, template.Local.IP = 0, netip.AddrPortFrom(template.Local.IP.Addr(), 0)
	templateIndex, isKnown := closed.templateIndexes[template]
	if !isKnown {
		closed.templateIndexes[template], closed.templates = uint32(len(closed.templates)), append(closed.templates, template)
		return
	}
	closed.records.Append(s.Store, closedClient{
		opening: client.opening, connecting: client.connecting, release: client.release, failure: client.failure, creationAccess: client.description.ID.Access,
		firstUseTime: client.firstUseTime, lastReceiveTime: client.lastReceiveTime, abortTime: client.abortTime, sentCount: client.sentCount, receivedCount: client.receivedCount,
		templateIndex: templateIndex, transferCount: uint32(client.transfers.GetCount()), requestHash: client.requestHash,
		localPort: client.description.Local.IP.Port(), isConnectPending: client.isConnectPending, isReadShutdown: client.isReadShutdown,
	})
	for made := range client.transfers.All(s.Store) {
		closed.transfers.Append(s.Store, *made)
	}
	for index, other := range slices.Backward(s.endpoints) {
		if other == client {
			s.endpoints = slices.Delete(s.endpoints, index, index+1)
			break
		}
	}
	client.transfers = spill.List[transfer]{}
}

// loadClosedClients adds those to sides that another process shares, or whose port or first request a recorded server has.
func (p *Pass) loadClosedClients(sides map[descriptor.ID]side) {
	isServedPort, isServedRequest := map[uint16]bool{}, map[uint32]bool{} // a Unix socket has the port 0
	for _, users := range sides {
		for _, user := range users {
			if user.description.IsAccepted || user.listening.access != 0 {
				isServedPort[user.description.Local.IP.Port()], isServedRequest[user.requestHash] = true, user.requestHash > unknownRequestHash
			}
		}
	}
	for process := range p.scans {
		closed, offset := p.scans[process].closedClients, 0
		if closed == nil {
			continue
		}
		for record := range closed.records.All(p.Store) {
			description := closed.templates[record.templateIndex]
			description.ID.Access, description.Local.IP = record.creationAccess, netip.AddrPortFrom(description.Local.IP.Addr(), record.localPort)
			if id := description.ID; isServedPort[description.Remote.IP.Port()] || isServedRequest[record.requestHash] || sides[id] != nil {
				transfers := make([]transfer, record.transferCount)
				closed.transfers.CopyRecords(p.Store, transfers, offset) // the store keeps an error
				sides[id] = slices.Insert(sides[id], 0, p.restoreClient(record, new(description), transfers))
			}
			offset += int(record.transferCount)
		}
		p.scans[process].closedClients = nil
	}
}

func (p *Pass) restoreClient(record *closedClient, description *descriptor.Description, transfers []transfer) *endpoint {
	client := &endpoint{
		process: uint32(description.ID.Process), description: description, opening: record.opening, connecting: record.connecting, release: record.release, failure: record.failure,
		firstUseTime: record.firstUseTime, lastReceiveTime: record.lastReceiveTime, abortTime: record.abortTime, sentCount: record.sentCount, receivedCount: record.receivedCount,
		requestHash: record.requestHash, isConnectPending: record.isConnectPending, isReadShutdown: record.isReadShutdown,
	}
	for _, made := range transfers {
		client.transfers.Append(p.Store, made)
	}
	client.transfers.Flush(p.Store)
	return client
}
