package kernel

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
)

// If processes share a socket whose traffic is not decoded as one stream, as with datagrams or TLS, no decoder pairs a reply
// with another process's request. So a receive is guessed to follow the earlier sends of the other processes to the same peer.

// The bits of the pathHash of these signals.
const (
	sharedByChildFlag = 1 << iota
	sharedUnconnectedFlag
)

// addSharedSignal takes a send or receive. peer is the zero Address for a stream, and for a datagram of an unknown source.
func (s *Scanner) addSharedSignal(description *descriptor.Description, peer descriptor.Address, made transfer) {
	id := description.ID
	signal := fileSignal{accessTime: accessTime{time: made.time, access: made.access}, kind: signalSharedReceive}
	if id.Process != int32(s.process) {
		signal.pathHash = sharedByChildFlag
	}
	if description.Remote.IsZero() {
		signal.pathHash |= sharedUnconnectedFlag
	}
	if made.kind == transferSend {
		signal.kind = signalSharedSend
	}
	if !peer.IsZero() {
		signal.key = xxhash.Sum64String(peer.String())
	}
	signal.key = infer.CombineHashes(infer.CombineHashes(signal.key, id.Access), uint64(id.Process)<<32|uint64(id.Ordinal))
	s.fileSignals = append(s.fileSignals, signal)
}

// addSharedDatagram ignores a socket that no child can have yet.
func (s *Scanner) addSharedDatagram(description *descriptor.Description, peer descriptor.Address, made transfer) {
	if description.IsPair || description.ID.Process == int32(s.process) && description.ID.Access >= s.lastForkAccess {
		return
	}
	if !description.Remote.IsZero() {
		peer = descriptor.Address{}
	}
	if s.addSharedSignal(description, peer, made); !peer.IsZero() && made.kind == transferSend {
		s.addSharedSignal(description, descriptor.Address{}, made)
	}
}

// matchSharedSockets loads only the signals of the sockets that a child has used, and that have received.
func (p *Pass) matchSharedSockets(worker int) {
	isInherited, hasReceive, byKey := map[uint64]bool{}, map[uint64]bool{}, map[uint64][]fileSignal{}
	for signal := range p.allSignals(signalSharedSend, signalSharedReceive) {
		isInherited[signal.key] = isInherited[signal.key] || signal.pathHash&sharedByChildFlag != 0
		hasReceive[signal.key] = hasReceive[signal.key] || signal.kind == signalSharedReceive
	}
	if len(isInherited) == 0 {
		return
	}
	for signal := range p.allSignals(signalSharedSend, signalSharedReceive) {
		if isInherited[signal.key] && hasReceive[signal.key] {
			byKey[signal.key] = append(byKey[signal.key], signal)
		}
	}
	for _, signals := range byKey {
		slices.SortStableFunc(signals, func(first, second fileSignal) int { return cmp.Compare(first.time, second.time) })
		if first := &signals[0]; first.kind == signalSharedReceive && first.pathHash&sharedUnconnectedFlag != 0 { // a server receives no replies
			continue
		}
		p.linkSignals(worker, signals, infer.Edge{Label: p.AddChannelLabel("shared socket"), Rule: infer.RuleRequestReply, Confidence: infer.Guess})
	}
}
