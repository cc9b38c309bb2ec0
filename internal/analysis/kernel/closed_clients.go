package kernel

import (
	"iter"
	"net/netip"
	"slices"

	"reprise/internal/model/descriptor"
)

// A script that connects for each request closes millions of sockets, most of them to hidden components. The scan
// packs all but the first to each address, and only those that a recorded server may have accepted are loaded again.

// closedClients is that part of a processScan.
type closedClients struct {
	records   []closedClient
	transfers []transfer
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

// packClient takes an endpoint that has just been released.
func (s *Scanner) packClient(client *endpoint) {
	const minEndpointCount = 16 // so that a short process needs no further memory
	template, closed := *client.description, s.closedClients
	if closed == nil && len(s.endpoints) < minEndpointCount || client.opening.access == 0 || client.lastReceiveTime == 0 ||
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
	closed.records = append(closed.records, closedClient{
		opening: client.opening, connecting: client.connecting, release: client.release, failure: client.failure, creationAccess: client.description.ID.Access,
		firstUseTime: client.firstUseTime, lastReceiveTime: client.lastReceiveTime, abortTime: client.abortTime, sentCount: client.sentCount, receivedCount: client.receivedCount,
		templateIndex: templateIndex, transferCount: uint32(len(client.transfers)), requestHash: client.requestHash,
		localPort: client.description.Local.IP.Port(), isConnectPending: client.isConnectPending, isReadShutdown: client.isReadShutdown,
	})
	closed.transfers = append(closed.transfers, client.transfers...)
	for index, other := range slices.Backward(s.endpoints) {
		if other == client {
			s.endpoints = slices.Delete(s.endpoints, index, index+1)
			break
		}
	}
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
	p.isRestored = map[*closedClient]bool{}
	for process, scan := range p.scans {
		for record, transfers := range scan.closedClients.allRecords() {
			description := scan.closedClients.templates[record.templateIndex]
			description.ID.Access, description.Local.IP = record.creationAccess, netip.AddrPortFrom(description.Local.IP.Addr(), record.localPort)
			if id := description.ID; isServedPort[description.Remote.IP.Port()] || isServedRequest[record.requestHash] || sides[id] != nil {
				p.isRestored[record] = true
				sides[id] = slices.Insert(sides[id], 0, p.copyEndpoint(record.restoreClient(new(description), transfers), uint32(process)))
			}
		}
	}
}

// allRecords iterates over the records and their transfers. c may be nil.
func (c *closedClients) allRecords() iter.Seq2[*closedClient, []transfer] {
	return func(yield func(*closedClient, []transfer) bool) {
		for index, offset := 0, uint32(0); c != nil && index < len(c.records); index++ {
			record := &c.records[index]
			if !yield(record, c.transfers[offset:][:record.transferCount]) {
				return
			}
			offset += record.transferCount
		}
	}
}

func (c *closedClient) restoreClient(description *descriptor.Description, transfers []transfer) *endpoint {
	return &endpoint{
		description: description, transfers: slices.Clone(transfers), opening: c.opening, connecting: c.connecting, release: c.release,
		failure: c.failure, firstUseTime: c.firstUseTime, lastReceiveTime: c.lastReceiveTime, abortTime: c.abortTime,
		sentCount:     c.sentCount,
		receivedCount: c.receivedCount, requestHash: c.requestHash, isConnectPending: c.isConnectPending, isReadShutdown: c.isReadShutdown,
	}
}

// carryClosedClients drops those that are settled, and those that the pass has made endpoints again.
func (s *processScan) carryClosedClients(p *Pass, process uint32) {
	var kept closedClients
	for record, transfers := range s.closedClients.allRecords() {
		if !p.isRestored[record] && record.release.time >= p.settledTimes[process] {
			kept.records, kept.transfers = append(kept.records, *record), append(kept.transfers, transfers...)
		}
	}
	if s.scanner == nil && kept.records == nil {
		s.closedClients = nil
	} else if s.closedClients != nil {
		s.closedClients.records, s.closedClients.transfers = kept.records, kept.transfers
	}
}
