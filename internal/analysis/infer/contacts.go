package infer

import (
	"cmp"
	"slices"
	"sort"
)

// A decoder knows the keys of a request, but not all else that it uses: the server's memory, connection slots, locks and settings.
// This file is the rule below the decoders. A request that failed, or whose effect is not known to be only that on its keys, is a
// barrier: every request to the same peer stays on its side of it. The edges keep entries in their recorded order, so they close no cycle.

// Contact is the Entry of an access that uses a peer. It has no pointers, so that it can be spilled.
type Contact struct {
	// ChannelID is that of the address. Machine is equal for the ports of one remote IP address, and otherwise 0.
	ChannelID, Machine          uint64
	Time                        int64
	Process, Access, ClockError uint32
	Host                        uint16
	IsBarrier                   bool
	// IsRequest is false for a connect and a close.
	IsRequest bool
}

// ConvertTime converts a contact whose time is that of NewLocalClock.
func (c *Contact) ConvertTime(clock *ClockCursor) {
	c.Time, c.ClockError = clock.ConvertTime(c.Time)
	c.Host = clock.Host
}

func compareContacts(first, second Contact) int {
	return cmp.Or(cmp.Compare(first.Time, second.Time), cmp.Compare(first.Process, second.Process),
		cmp.Compare(first.Access, second.Access), cmp.Compare(first.ChannelID, second.ChannelID))
}

// PeerOrder orders the contacts of one peer, in memory that is proportional to its edges.
type PeerOrder struct {
	barriers []Contact
	// spans has the first and the last other contact of a process between two barriers.
	spans       map[contactSpan]*[2]Contact
	hasRequests bool
}

type contactSpan struct{ barrierCount, process uint32 }

// NewPeerOrder takes all barriers of the peer, and reorders them.
func NewPeerOrder(barriers []Contact) *PeerOrder {
	slices.SortFunc(barriers, compareContacts)
	return &PeerOrder{barriers, map[contactSpan]*[2]Contact{}, slices.ContainsFunc(barriers, func(barrier Contact) bool { return barrier.IsRequest })}
}

// AddContact takes the other contacts in any order.
func (p *PeerOrder) AddContact(added *Contact) {
	count := sort.Search(len(p.barriers), func(index int) bool { return p.barriers[index].Time > added.Time })
	key := contactSpan{uint32(count), added.Process}
	switch span := p.spans[key]; {
	case span == nil:
		p.spans[key] = &[2]Contact{*added, *added}
	case compareContacts(*added, span[1]) > 0:
		span[1] = *added
	case compareContacts(*added, span[0]) < 0:
		span[0] = *added
	}
	p.hasRequests = p.hasRequests || added.IsRequest
}

// EmitEdges emits none for an address to which no script has sent anything.
func (p *PeerOrder) EmitEdges(emit func(*Edge)) {
	addEdge := func(from, to *Contact) {
		if from.Process != to.Process && p.hasRequests {
			edge := Edge{
				From: Node{Process: from.Process, Access: from.Access}, To: Node{Process: to.Process, Access: to.Access},
				Label: to.ChannelID, Rule: RulePeerOrder, Confidence: Guess, Basis: BasisBarrier,
			}
			edge.gradeDelay(to.Time-from.Time, from.Host == to.Host, from.ClockError, to.ClockError)
			emit(&edge)
		}
	}
	for index := 1; index < len(p.barriers); index++ {
		addEdge(&p.barriers[index-1], &p.barriers[index])
	}
	for key, span := range p.spans {
		if key.barrierCount > 0 {
			addEdge(&p.barriers[key.barrierCount-1], &span[0])
		}
		if int(key.barrierCount) < len(p.barriers) {
			addEdge(&span[1], &p.barriers[key.barrierCount])
		}
	}
}
