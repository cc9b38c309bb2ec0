package kernel

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// keptEndpoint is an endpoint between two steps.
type keptEndpoint struct {
	*endpoint
	// history replaces transfers. One without an access stands for many earlier ones.
	history []transfer
	// isCollapsed means that sends or receives are gone although no peer was known.
	isCollapsed bool
}

// Retain implements Matcher.
func (streamMatcher) Retain(s *Scanner) {
	for _, added := range s.endpoints {
		s.keptEndpoints = append(s.keptEndpoints, &keptEndpoint{endpoint: added})
	}
	s.endpoints = nil
	for _, kept := range s.keptEndpoints {
		kept.history = kept.transfers.MoveRecords(s.Store, kept.history)
	}
}

// Load implements Matcher. An endpoint that is still open ends with a gap.
func (streamMatcher) Load(p *Pass) {
	p.endpoints = map[*endpoint]*keptEndpoint{}
	for index, process := range p.allRetained() {
		p.scans[index].streamEvidence = streamEvidence{unusedReleases: process.unusedReleases, listeners: process.listeners, socketLinks: process.socketLinks}
		for _, kept := range process.keptEndpoints {
			copied := new(*kept.endpoint)
			copied.process = index
			for _, named := range []*accessTime{&copied.opening, &copied.release, &copied.failure, &copied.listenerReady, &copied.listening, &copied.connecting} {
				named.process = copied.process
			}
			// Most transfers are with hidden components. If such a socket is paired after all, the period fails.
			for position := 0; position < len(kept.history) && (!kept.isCollapsed || !kept.description.IsSocket()); position++ {
				copied.transfers.Append(p.Store, kept.history[position])
			}
			if process.scanner != nil && process.scanner.transfers.open[kept.description.ID] == kept.endpoint {
				if ready := kept.ready; ready.access != 0 && !isTerminal(kept.description) {
					copied.transfers.Append(p.Store, transfer{time: ready.time, access: ready.access, kind: transferReady})
					copied.transfers.Append(p.Store, transfer{time: process.span.lastTime, kind: transferReceive})
				}
				copied.transfers.Append(p.Store, transfer{time: math.MaxInt64, kind: transferGap})
			}
			copied.transfers.Flush(p.Store)
			p.scans[index].endpoints, p.endpoints[copied] = append(p.scans[index].endpoints, copied), kept
		}
	}
}

func (c *connection) isPaired() bool { return len(c.client) > 0 && len(c.server) > 0 }

// CheckEvidence fails if the pass needed evidence that an earlier Carry has dropped.
func (p *Pass) CheckEvidence() error {
	for index := range p.connections {
		paired := &p.connections[index]
		if paired.isPaired() && slices.ContainsFunc(slices.Concat(paired.client, paired.server), func(user *endpoint) bool { return p.endpoints[user].isCollapsed }) {
			return fmt.Errorf("the other end of %s appears after its transfers are gone", paired.name)
		}
	}
	return nil
}

func (p *Pass) getSettledTime(user *endpoint) int64 {
	return p.settledTimes[user.process]
}

// collapseTransfers replaces the first sends or receives, as far as they are settled and have at most maxSize bytes, by their sum. It returns that.
func (k *keptEndpoint) collapseTransfers(kind transferKind, settledTime int64, maxSize uint64) (size uint64) {
	var firstTime, lastTime int64
	remaining, isDone := k.history[:0], false
	for _, made := range k.history {
		if isDone = isDone || made.kind == transferGap || made.kind == kind && (made.time >= settledTime || size+uint64(made.size) > maxSize); isDone || made.kind != kind {
			remaining = append(remaining, made)
			continue
		}
		if size, firstTime, lastTime = size+uint64(made.size), cmp.Or(firstTime, made.time), made.time; len(remaining) > 0 && remaining[len(remaining)-1].kind == transferReady && kind == transferReceive {
			remaining = remaining[:len(remaining)-1]
		}
	}
	if kind == transferSend {
		lastTime = firstTime // so that it precedes the receives of its bytes, and follows the open of a FIFO
	}
	var sums []transfer
	for rest := size; rest > 0; rest -= min(rest, math.MaxUint32) {
		sums = append(sums, transfer{time: lastTime, size: uint32(min(rest, math.MaxUint32)), kind: kind})
	}
	k.history = append(sums, remaining...)
	return size
}

// findOnlyUser returns the only user of a side that has transfers of a kind, or nil.
func (p *Pass) findOnlyUser(users side, kind transferKind) (only *endpoint) {
	for _, user := range users {
		if slices.ContainsFunc(p.endpoints[user].history, func(made transfer) bool { return made.kind == kind }) {
			if only != nil {
				return nil
			}
			only = user
		}
	}
	return only
}

// collapseStream drops the bytes that have been both sent and received, if one process did each.
func (p *Pass) collapseStream(senders, receivers side) {
	if sender, receiver := p.findOnlyUser(senders, transferSend), p.findOnlyUser(receivers, transferReceive); sender != nil && receiver != nil && sender != receiver {
		receivedSize := p.endpoints[receiver].collapseTransfers(transferReceive, p.getSettledTime(receiver), math.MaxUint64)
		p.endpoints[sender].collapseTransfers(transferSend, p.getSettledTime(sender), receivedSize)
	}
}

// isFinishedPipe reports whether all users have closed an unnamed pipe, and a read of its end has shown that no other process can write to it.
func (p *Pass) isFinishedPipe(paired *connection, users side) (hasEnded bool) {
	for _, user := range users {
		if !paired.isPipe || !user.description.IsPair || user.release.access == 0 || user.release.time >= p.getSettledTime(user) {
			return false
		}
		hasEnded = hasEnded || slices.ContainsFunc(p.endpoints[user].history, func(made transfer) bool { return made.kind == transferEOF })
	}
	return hasEnded
}

// Carry implements Matcher. It also drops the sockets that are closed, unless a child or the receiver of a rightsMessage may still have them.
func (streamMatcher) Carry(p *Pass) int {
	const maxUnpairedCount = 1024 // of the transfers of an endpoint whose peer may yet appear
	hasChild, isPaired, isDropped := make([]bool, len(p.Processes)), map[*endpoint]bool{}, map[*keptEndpoint]bool{}
	for _, process := range p.Processes {
		if process.Parent != event.NoParent {
			hasChild[process.Parent] = true
		}
	}
	isClosed := func(user *endpoint) bool {
		return user.opening.access != 0 && user.release.access != 0 && user.release.time < p.getSettledTime(user) && !hasChild[user.process] && !user.isPassed && user.rightsMessages == nil
	}
	for index := range p.connections {
		paired := &p.connections[index]
		if !paired.isPaired() {
			continue
		}
		users := slices.Concat(paired.client, paired.server)
		isFinished := p.isFinishedPipe(paired, users)
		for _, user := range users {
			isPaired[user], isDropped[p.endpoints[user]] = true, isFinished || len(users) == 2 && isClosed(users[0]) && isClosed(users[1])
		}
		if !paired.isTerminal && !isEventCounter(users[0].description) {
			p.collapseStream(paired.client, paired.server)
			p.collapseStream(paired.server, paired.client)
		}
	}
	transferCount := 0
	for user, kept := range p.endpoints {
		if !isPaired[user] {
			isDropped[kept] = isClosed(user) && p.findOnlyUser(side{user}, transferReceive) != nil                                                         // so its peer is not recorded
			if len(kept.history) > maxUnpairedCount && (isInheritedTerminal(kept.description) || kept.description.ReceivedKind == descriptor.KindDevice) { // it has no offsets, and a boundary implies its edges
				kept.history = slices.DeleteFunc(kept.history, func(made transfer) bool { return made.time < p.getSettledTime(user) })
			} else if len(kept.history) > maxUnpairedCount && !isTerminal(user.description) {
				kept.collapseTransfers(transferSend, p.getSettledTime(user), math.MaxUint64)
				kept.collapseTransfers(transferReceive, p.getSettledTime(user), math.MaxUint64)
				kept.isCollapsed = true
			}
		}
		for index := 0; !isDropped[kept] && index < len(kept.history) && kept.history[index].time < p.getSettledTime(user); index++ {
			transferCount++
		}
	}
	for _, retained := range p.allRetained() {
		retained.keptEndpoints = slices.DeleteFunc(retained.keptEndpoints, func(kept *keptEndpoint) bool { return isDropped[kept] })
	}
	return transferCount
}
