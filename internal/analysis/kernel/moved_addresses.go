package kernel

import (
	"cmp"
	"slices"
	"sort"

	"reprise/internal/analysis/infer"
)

// matchMovedAddresses takes the messages of one content and port. A host can get an address after its scripts have started, as in a
// failover. So a receive on a host to which no send was addressed is guessed to follow the last send that can have had its source.
func (p *Pass) matchMovedAddresses(worker int, messages []datagram) {
	isToOtherHost := func(message datagram) bool { return message.destinationHost != messages[0].destinationHost }
	if !slices.ContainsFunc(messages, isToOtherHost) || messages[0].isByPath || hasOneDirection(messages) {
		return
	}
	sends, isAddressed := selectDatagrams(messages, true), map[uint32]bool{}
	for _, send := range sends {
		isAddressed[send.destinationHost] = isAddressed[send.destinationHost] || !send.isToUnknownHost
	}
	p.sortByCommonTime(sends)
	for _, receive := range messages {
		if receive.isSend || isAddressed[0] || isAddressed[receive.destinationHost] { // 0 is that of a broadcast
			continue
		}
		count := sort.Search(len(sends), func(index int) bool { return !p.isEarlier(sends[index].accessTime, receive.accessTime) })
		for _, send := range slices.Backward(sends[max(count-maxCandidateCount, 0):count]) {
			hasPort := send.source == receive.source || min(send.source, receive.source) == 0
			if hasPort && (receive.sourceIP == 0 || receive.sourceIP == send.sourceIP || receive.sourceHost == send.sourceHost || receive.sourceHost == 0 && send.sourceHost == receive.destinationHost) {
				edge := infer.Edge{Label: p.AddChannelLabel("datagram"), Rule: infer.RuleSendReceive, Confidence: infer.Guess}
				p.addAccessEdge(worker, send.accessTime, receive.accessTime, edge)
				edge.Rule = infer.RuleSendReady
				p.addEdgeIfEarlier(worker, send.accessTime, accessTime{receive.readyTime, receive.process, receive.readyAccess}, edge, true)
				break
			}
		}
	}
}

func (p *Pass) sortByCommonTime(messages []datagram) {
	slices.SortFunc(messages, func(first, second datagram) int {
		delay, _ := p.measureDelay(first.accessTime, second.accessTime)
		return cmp.Or(cmp.Compare(0, delay), cmp.Compare(first.process, second.process), cmp.Compare(first.access, second.access))
	})
}
