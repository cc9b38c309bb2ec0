package kernel

import (
	"cmp"
	"slices"
)

// maxKeptMessageCount bounds the settled messages that passes hand on. No socket or queue holds as many unread ones.
const maxKeptMessageCount = 128 << 10

// Load implements Matcher.
func (messageMatcher) Load(p *Pass) {
	p.datagrams = make([][]datagram, p.PartitionCount)
	for index, retained := range p.allRetained() {
		addMessages := func(messages []datagram) {
			for _, message := range messages {
				partition := &p.datagrams[(message.key^message.key>>32)%uint64(len(p.datagrams))]
				message.process = index
				*partition = append(*partition, message)
			}
		}
		addMessages(retained.datagrams)
		if retained.scanner != nil {
			addMessages(retained.scanner.pendingPolls)
		}
	}
}

// listPendingPolls returns the final polls that the datagram sockets would have if they were closed now.
func (s *Scanner) listPendingPolls() []datagram {
	count := len(s.datagrams)
	for _, polled := range s.transfers.open {
		if polled.ready.access != 0 && polled.description.IsDatagram() {
			unchanged := *polled
			s.addFinalPoll(polled)
			*polled = unchanged
		}
	}
	polls := slices.Clone(s.datagrams[count:])
	s.datagrams = s.datagrams[:count]
	return polls
}

// settledMessage is a retained record with its time on the common clock.
type settledMessage struct {
	*datagram
	commonTime int64
}

// Carry implements Matcher.
func (messageMatcher) Carry(p *Pass) {
	var settled []settledMessage
	for index, retained := range p.allRetained() {
		for position := range retained.datagrams {
			if message := &retained.datagrams[position]; message.time < p.settledTimes[index] {
				if message.isDropped = message.isToUnknownHost; message.isDropped { // matchMovedAddresses counts no messages
					continue
				}
				commonTime, _ := p.getClock(index).ConvertTime(message.time)
				settled = append(settled, settledMessage{message, commonTime})
			}
		}
	}
	slices.SortStableFunc(settled, func(first, second settledMessage) int { return cmp.Compare(first.commonTime, second.commonTime) })
	groups := map[[2]uint64][]*datagram{}
	for _, message := range settled {
		key := [2]uint64{message.key, uint64(message.destinationHost)}
		if message.isSemaphore {
			key[1] = message.source
		}
		groups[key] = append(groups[key], message.datagram)
	}
	for _, group := range groups {
		if group[0].isSemaphore {
			dropUsedPosts(group)
		} else {
			dropReceivedMessages(group)
		}
	}
	keptCount := 0
	for _, message := range slices.Backward(settled) {
		if !message.isDropped {
			keptCount++
			message.isDropped = keptCount > maxKeptMessageCount
		}
	}
	for _, retained := range p.allRetained() {
		retained.datagrams = deleteRecords(retained.datagrams, func(message datagram) bool { return message.isDropped })
	}
}

// dropReceivedMessages takes the settled messages of one content and destination by time. Equal messages are paired by counting,
// so it drops them in pairs. It keeps the last pair, which shows that a later send is not the only one.
func dropReceivedMessages(messages []*datagram) {
	var sends []*datagram
	for _, message := range messages {
		if message.isSend {
			sends = append(sends, message)
		}
	}
	var lastSend, lastReceive *datagram
	for _, receive := range messages {
		const maxSearchedCount = 1024
		index := slices.IndexFunc(sends[:min(len(sends), maxSearchedCount)], func(send *datagram) bool {
			isSameHost := send.sourceHost == receive.sourceHost || receive.sourceHost == 0
			return receive.isSend || isSameHost && (send.source == receive.source || send.source == 0 || receive.source == 0)
		})
		if receive.isSend || index < 0 {
			continue
		}
		if lastSend != nil {
			lastSend.isDropped, lastReceive.isDropped = true, true
		}
		lastSend, lastReceive = sends[index], receive
		copy(sends[1:], sends[:index])
		sends = sends[1:]
	}
}

// dropUsedPosts takes the settled changes of one semaphore by time, and keeps the posts that no wait has used up.
// A boundary implies the edges from the other changes.
func dropUsedPosts(changes []*datagram) {
	var posts []*datagram
	for _, change := range changes {
		change.isDropped = true
		switch {
		case change.isCreation:
			posts = nil
		case change.isSend && change.amount > 0:
			posts = append(posts, change)
		}
		for !change.isSend && change.amount > 0 && len(posts) > 0 {
			taken := min(change.amount, posts[0].amount)
			change.amount, posts[0].amount = change.amount-taken, posts[0].amount-taken
			if posts[0].amount == 0 {
				posts = posts[1:]
			}
		}
	}
	for _, post := range posts {
		post.isDropped = false
	}
}
