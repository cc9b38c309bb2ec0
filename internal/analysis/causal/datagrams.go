package causal

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
)

// datagram is the send or receive of one message, or a change of a semaphore.
type datagram struct {
	// key hashes the destination and the content, and source the sender's port or path (0 if unknown).
	key, source, label uint64
	accessTime
	// readyTime and readyAccess are those of the poll or peek that announced a receive.
	readyTime   int64
	readyAccess uint32
	// amount is what was added to a semaphore, or taken from it; see matchSemaphore.
	amount              uint16
	isSend, isSemaphore bool
}

func (s *scanner) addDatagrams(ctx context.Context, made *access.Access, added transfer, ready accessTime) error {
	var err error
	if s.transfers.messages, err = made.AppendMessages(ctx, s.transfers.messages[:0]); err != nil {
		return err
	}
	description, isSend := made.Description, added.kind == transferSend
	for _, message := range s.transfers.messages {
		peer := description.Remote
		if len(message.Address) > 0 {
			peer = s.reader.GetTable().ResolveAddress(message.Address)
		}
		source, destination, host := peer, description.Local, traffic.GetHostScope(s.script)
		if isSend {
			source, destination, host = description.Local, peer, s.hosts.findHost(s.script, traffic.NewEndpoint(s.script, peer, true))
		}
		record := datagram{source: hashPort(source), accessTime: accessTime{added.time, s.process, added.access}, readyTime: ready.time, readyAccess: ready.access, isSend: isSend}
		switch id := description.ID; {
		case description.IsPair:
			if isSend {
				id.Ordinal ^= 1
			}
			record.key = infer.CombineHashes(id.Access<<1|uint64(id.Ordinal), uint64(id.Process))
		case host == "":
			continue
		default:
			record.key = infer.CombineHashes(xxhash.Sum64String(host), hashPort(destination))
		}
		if isSend {
			record.label = s.labels.addChannel(nameSocketChannel(destination))
		}
		record.key = infer.CombineHashes(record.key, xxhash.Sum64(message.Payload))
		s.datagrams.Append(s.worker.index, uint32(record.key), &record)
		ready = accessTime{}
	}
	return nil
}

// hashPort ignores the IP address, which an unconnected socket does not know.
func hashPort(address descriptor.Address) uint64 {
	if address.Path != "" {
		return xxhash.Sum64String(address.Path)
	}
	return uint64(address.IP.Port())
}

func nameSocketChannel(server descriptor.Address) string {
	if server.IsZero() {
		return "socketpair"
	}
	return server.String()
}

// matchDatagrams links each received message to a send of the same content to the same port.
func (b *builder) matchDatagrams(w *worker, partition int) {
	messages := b.datagrams.CopyPartition(partition, make([]datagram, b.datagrams.GetCount(partition)))
	b.datagrams.Discard(partition)
	slices.SortFunc(messages, func(first, second datagram) int {
		return cmp.Or(cmp.Compare(first.key, second.key), cmp.Compare(first.time, second.time), cmp.Compare(first.process, second.process),
			cmp.Compare(first.access, second.access), cmp.Compare(first.amount, second.amount))
	})
	for group := range splitRuns(messages, func(message *datagram) uint64 { return message.key }) {
		if group[0].isSemaphore {
			b.matchSemaphore(w, group)
			continue
		}
		if slices.ContainsFunc(group, func(message datagram) bool { return message.source == 0 }) {
			b.matchEqualDatagrams(w, group)
			continue
		}
		slices.SortStableFunc(group, func(first, second datagram) int { return cmp.Compare(first.source, second.source) })
		for fromOneSource := range splitRuns(group, func(message *datagram) uint64 { return message.source }) {
			b.matchEqualDatagrams(w, fromOneSource)
		}
	}
}

// matchEqualDatagrams links the n-th receive to the n-th send, which it follows even if
// some were lost. Only a single send is a recorded edge.
func (b *builder) matchEqualDatagrams(w *worker, messages []datagram) {
	sends := slices.DeleteFunc(slices.Clone(messages), func(message datagram) bool { return !message.isSend })
	if len(sends) == 0 {
		return
	}
	edge, position := infer.Edge{Label: sends[0].label, Confidence: infer.Recorded}, -1
	if len(sends) > 1 {
		edge.Confidence, edge.Basis, edge.Detail = infer.Likely, infer.BasisAmbiguous, uint64(len(sends))
		if slices.ContainsFunc(sends, func(send datagram) bool { return send.process != sends[0].process }) {
			edge.Confidence = infer.Guess
		}
	}
	for _, receive := range messages {
		if receive.isSend {
			continue
		}
		// Otherwise the network duplicated the previous one.
		if position+1 < len(sends) && !b.isImpossible(sends[position+1].accessTime, receive.accessTime) {
			position++
		}
		if position >= 0 {
			edge.Rule = infer.RuleSendReceive
			b.addAccessEdge(w, sends[position].accessTime, receive.accessTime, edge)
			edge.Rule = infer.RuleSendReady
			b.addAccessEdge(w, sends[position].accessTime, accessTime{receive.readyTime, receive.process, receive.readyAccess}, edge)
		}
	}
}
