package kernel

import (
	"cmp"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
)

// The scan does not know that a socket from SCM_RIGHTS carries messages, so it keeps neither their content nor their count.
// Each receive is guessed to follow the last earlier send of each process that can have reached it.

// messageQueue has the sends and receives of one direction. Those through a received descriptor have a pathHash of 1.
type messageQueue []fileSignal

// appendTransfers appends the sends of users, or their receives with the polls that announced them.
func (p *Pass) appendTransfers(queue messageQueue, users side, isSend bool) messageQueue {
	for _, user := range users {
		signal := fileSignal{kind: signalRead}
		if user.description.IsReceived {
			signal.pathHash = 1
		}
		for _, made := range user.transfers {
			if signal.accessTime = (accessTime{made.time, user.process, made.access}); isSend && made.kind == transferSend {
				signal.kind = signalWrite
				queue = append(queue, signal)
			} else if !isSend && (made.kind == transferReceive || made.kind == transferReady || made.kind == transferEOF) {
				queue = append(queue, signal)
			}
		}
	}
	return queue
}

// matchReceivedMessageSockets takes the sides after mergeReceivedSides, and its originals.
func (p *Pass) matchReceivedMessageSockets(worker int, sides map[descriptor.ID]side, connections []connection, originals map[descriptor.ID]descriptor.ID) {
	receivers := map[descriptor.ID]side{} // by the first description
	for id, originalID := range originals {
		for count := 0; sides[originalID] != nil && sides[originalID][0].description.IsReceived && count < len(originals); count++ { // it was passed on
			originalID = originals[originalID]
		}
		if sides[id] != nil && sides[id][0].description.ReceivedKind == descriptor.KindSocket {
			receivers[originalID] = append(receivers[originalID], sides[id]...)
		}
	}
	if len(receivers) == 0 {
		return
	}
	for _, paired := range connections {
		for _, ends := range [][2]side{{paired.client, paired.server}, {paired.server, paired.client}} {
			if !paired.isPaired() || ends[0][0].description.SocketType != unix.SOCK_SEQPACKET {
				continue
			}
			senders, targets := receivers[ends[0][0].description.ID], receivers[ends[1][0].description.ID]
			if senders != nil || targets != nil {
				p.matchMessageQueue(worker, p.appendTransfers(p.appendTransfers(nil, slices.Concat(ends[0], senders), true), slices.Concat(ends[1], targets), false))
			}
		}
	}
	p.matchReceivedDatagramSockets(worker, sides, receivers)
}

func (p *Pass) matchReceivedDatagramSockets(worker int, sides, receivers map[descriptor.ID]side) {
	keys, queues := map[descriptor.ID]socketQueues{}, map[uint32]messageQueue{}
	for _, users := range sides {
		for _, message := range users.listRightsMessages(true) {
			for id, passed := range message.queues { // the socket may have been bound or connected between two messages
				keys[id] = socketQueues{max(keys[id].own, passed.own), max(keys[id].peer, passed.peer)}
			}
		}
	}
	for id, passed := range keys {
		queues[passed.own] = p.appendTransfers(queues[passed.own], receivers[id], false)
		queues[passed.peer] = p.appendTransfers(queues[passed.peer], receivers[id], true)
	}
	if maps.DeleteFunc(queues, func(key uint32, queue messageQueue) bool { return key == 0 || queue == nil }); len(queues) == 0 {
		return
	}
	for message := range p.allDatagrams() {
		if queue := queues[message.queueKey]; queue != nil && message.isSend {
			queues[message.queueKey] = append(queue, fileSignal{accessTime: message.accessTime, kind: signalWrite})
		} else if queue != nil {
			if message.readyAccess != 0 {
				queue = append(queue, fileSignal{accessTime: accessTime{message.readyTime, message.process, message.readyAccess}, kind: signalRead})
			}
			queues[message.queueKey] = append(queue, fileSignal{accessTime: message.accessTime, kind: signalRead})
		}
	}
	for _, queue := range queues {
		p.matchMessageQueue(worker, queue)
	}
}

// matchMessageQueue links the pairs of which at least one end uses a received descriptor. Other rules match the rest.
func (p *Pass) matchMessageQueue(worker int, queue messageQueue) {
	slices.SortFunc(queue, func(first, second fileSignal) int {
		delay, _ := p.measureDelay(first.accessTime, second.accessTime)
		return cmp.Or(cmp.Compare(0, delay), cmp.Compare(first.kind, second.kind), cmp.Compare(first.process, second.process), cmp.Compare(first.access, second.access))
	})
	edge := infer.Edge{Label: p.AddChannelLabel("passed socket"), Rule: infer.RuleSendReceive, Confidence: infer.Guess}
	p.linkSignals(worker, slices.DeleteFunc(slices.Clone(queue), func(signal fileSignal) bool { return !signal.isSource() && signal.pathHash == 0 }), edge)
	p.linkSignals(worker, slices.DeleteFunc(queue, func(signal fileSignal) bool { return signal.isSource() == (signal.pathHash == 0) }), edge)
}
