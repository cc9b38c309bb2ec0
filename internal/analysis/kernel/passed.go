package kernel

import (
	"cmp"
	"slices"
	"sort"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
)

// This file finds the description behind a descriptor that was received through SCM_RIGHTS.

// rightsMessage is a sendmsg or recvmsg that passed descriptors. An unknown one has the process -1.
type rightsMessage struct {
	time int64
	// start and end are offsets, as endpoint.sentCount.
	start, end int64
	ids        []descriptor.ID
	isSend     bool
	// queues has an element for each datagram socket among ids.
	queues map[descriptor.ID]socketQueues
}

// socketQueues has the datagram.queueKey of a socket and that of its peer, or 0.
type socketQueues struct{ own, peer uint32 }

// addRightsMessage ignores the messages after a gap, which may have held others.
func (s *Scanner) addRightsMessage(carrier *endpoint, made *access.Access) {
	source, offset := made.Exit, &carrier.receivedCount
	if made.IsSend() {
		source, offset = made.Entry, &carrier.sentCount
	}
	start := *offset
	if socketType := made.Description.SocketType; made.Exit != nil && made.Exit.Result >= 0 {
		if *offset += made.Exit.Result; socketType == unix.SOCK_DGRAM || socketType == unix.SOCK_SEQPACKET {
			*offset = start + 1
		}
	}
	if call := made.Entry.Call; call != unix.SYS_SENDMSG && call != unix.SYS_RECVMSG || made.GetErrno() != 0 || s.hasGap {
		return
	}
	message := rightsMessage{time: source.Time, start: start, end: *offset, isSend: made.IsSend()}
	for _, number := range descriptor.ListPassed(source) {
		id := descriptor.ID{Process: -1}
		if passed := s.getEndpoint(s.reader.GetTable().Get(number)); passed != nil {
			id, passed.isPassed = passed.description.ID, true
			s.addSocketQueues(&message, passed.description)
		}
		message.ids = append(message.ids, id)
	}
	if message.ids != nil {
		carrier.rightsMessages = append(carrier.rightsMessages, message)
	}
}

func (s *Scanner) addSocketQueues(message *rightsMessage, passed *descriptor.Description) {
	if !passed.IsDatagram() {
		return
	}
	var queues socketQueues
	if received, _ := s.newDatagram(passed, descriptor.Address{}, false); passed.IsPair || !passed.Local.IsZero() {
		queues.own = received.queueKey
	}
	if sent, _ := s.newDatagram(passed, passed.Remote, true); passed.IsPair || !passed.Remote.IsZero() {
		queues.peer = sent.queueKey
	}
	if message.queues == nil {
		message.queues = map[descriptor.ID]socketQueues{}
	}
	message.queues[passed.ID] = queues
}

// listRightsMessages returns the sends or the receives of a side by time.
func (s side) listRightsMessages(isSend bool) (messages []rightsMessage) {
	for _, user := range s {
		for _, message := range user.rightsMessages {
			if message.isSend == isSend {
				messages = append(messages, message)
			}
		}
	}
	slices.SortStableFunc(messages, func(first, second rightsMessage) int { return cmp.Compare(first.time, second.time) })
	return messages
}

// hasOneUser reports whether one process has all of a count, which is then an offset of the stream.
func (s side) hasOneUser(getCount func(*endpoint) int64) bool {
	return len(slices.DeleteFunc(slices.Clone(s), func(user *endpoint) bool { return getCount(user) == 0 })) == 1
}

// pairRightsMessages maps the descriptions of each receive to those of its send. A plain read discards
// descriptors, so the offsets decide. Between several processes only the order can.
func pairRightsMessages(senders, receivers side, originals map[descriptor.ID]descriptor.ID) {
	sends := senders.listRightsMessages(true)
	hasOffsets := sends != nil && senders.hasOneUser(func(user *endpoint) int64 { return user.sentCount }) && receivers.hasOneUser(func(user *endpoint) int64 { return user.receivedCount })
	for index, receive := range receivers.listRightsMessages(false) {
		if hasOffsets {
			index = max(index, sort.Search(len(sends), func(position int) bool { return sends[position].start >= receive.end })-1)
		}
		if index >= len(sends) || sends[index].time > receive.time || len(sends[index].ids) < len(receive.ids) {
			return
		}
		for position, id := range receive.ids {
			originals[id] = sends[index].ids[position]
		}
	}
}

// mergeReceivedSides makes the users of each received description users of the one that was sent, and adds that pair to merged.
// It adds every pair that it finds to originals.
func (p *Pass) mergeReceivedSides(sides map[descriptor.ID]side, merged, originals map[descriptor.ID]descriptor.ID) {
	var receivedIDs []descriptor.ID
	for id, users := range sides {
		if users[0].description.IsReceived && users.getOpener() == nil {
			receivedIDs = append(receivedIDs, id)
		}
	}
	if receivedIDs == nil {
		return
	}
	mergedCount := len(merged)
	for _, paired := range slices.Concat(p.pairLocalSides(sides), p.pairSockets(sides)) {
		pairRightsMessages(paired.client, paired.server, originals)
		pairRightsMessages(paired.server, paired.client, originals)
	}
	// A description that is passed on has been received earlier.
	slices.SortFunc(receivedIDs, func(first, second descriptor.ID) int {
		return cmp.Or(cmp.Compare(sides[first][0].firstUseTime, sides[second][0].firstUseTime), cmp.Compare(first.Process, second.Process), cmp.Compare(first.Ordinal, second.Ordinal))
	})
	for _, id := range receivedIDs {
		originalID, isKnown := originals[id]
		if earlier, isPassedOn := merged[originalID]; isPassedOn {
			originalID = earlier
		}
		if original := sides[originalID]; isKnown && original != nil && hasEqualUnits(original[0].description, sides[id][0].description) {
			for _, user := range sides[id] {
				user.description = original[0].description
			}
			sides[originalID], merged[id] = append(original, sides[id]...), originalID
			delete(sides, id)
		}
	}
	if len(merged) > mergedCount { // one of them may have carried others
		p.mergeReceivedSides(sides, merged, originals)
	}
}

// hasEqualUnits reports whether measureTransfer gives the same sizes for both descriptions.
func hasEqualUnits(sent, received *descriptor.Description) bool {
	return sent.Kind == received.ReceivedKind && (sent.Kind == descriptor.KindPipe || sent.SocketType == unix.SOCK_STREAM || isEventCounter(sent) || isTerminal(sent))
}
