package kernel

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
)

// This file orders the calls that wait for a peer without receiving from it: the open of a FIFO, and a send to a full buffer.

// fifoOpen has the Entry and the Exit of an open, and the time of the last close of its description.
type fifoOpen struct {
	entry, exit accessTime
	closeTime   int64
	description *descriptor.Description
}

func (p *Pass) matchFIFOOpens(worker int, sides map[descriptor.ID]side) {
	byInode := map[uint64][]fifoOpen{}
	for id, users := range sides {
		if opener := users[0]; opener.openExitTime != 0 {
			open := fifoOpen{description: opener.description, entry: accessTime{opener.firstUseTime, opener.process, uint32(id.Access)}}
			open.exit = accessTime{opener.openExitTime, opener.process, open.entry.access}
			for _, user := range users {
				open.closeTime = max(open.closeTime, cmp.Or(user.release.time, math.MaxInt64))
			}
			key := hashInode(p.Processes[opener.process].Script, open.description.Device, open.description.Inode)
			byInode[key] = append(byInode[key], open)
		}
	}
	for _, opens := range byInode {
		slices.SortFunc(opens, func(first, second fifoOpen) int {
			return cmp.Or(cmp.Compare(first.entry.time, second.entry.time), cmp.Compare(first.entry.process, second.entry.process))
		})
		p.matchOpensOfMode(worker, opens, unix.O_RDONLY)
		p.matchOpensOfMode(worker, opens, unix.O_WRONLY)
	}
}

// matchOpensOfMode links each open with accessMode to the earliest open of the other end that had not been closed.
// The edge is inferred, since an unrecorded process may have had that end too.
func (p *Pass) matchOpensOfMode(worker int, opens []fifoOpen, accessMode int) {
	peers := opens
	for _, open := range opens {
		if flags := open.description.OpenFlags; flags&unix.O_ACCMODE != accessMode || accessMode == unix.O_RDONLY && flags&unix.O_NONBLOCK != 0 {
			continue
		}
		for len(peers) > 0 && (peers[0].description.OpenFlags&unix.O_ACCMODE == accessMode || peers[0].closeTime < open.entry.time) {
			peers = peers[1:]
		}
		if len(peers) > 0 {
			p.addAccessEdge(worker, peers[0].entry, open.exit, infer.Edge{Label: p.AddChannelLabel(open.description.Path), Rule: infer.RuleFIFOOpen, Confidence: infer.Likely})
		}
	}
}

// The capacity of a buffer is not recorded. A send may have found it full if more is unread than a pipe holds by
// default, or if the send took minBlockedTime and more is unread than the smallest buffer holds.
const (
	defaultBufferSize                 = 64 << 10
	minBufferSize, minBufferSendCount = 4 << 10, 64
	minBlockedTime                    = time.Millisecond
)

// matchBlockedSends links each send that may have waited for space to the last receive that was entered before the send returned.
func (p *Pass) matchBlockedSends(worker int, sends, receives []streamEvent, label uint64, minSendCount int) {
	edge := infer.Edge{Label: label, Rule: infer.RuleBufferSpace, Confidence: infer.Likely}
	var sentSize, receivedSize, oldestOffset uint64
	oldestIndex := 0 // of the unread sends
	for index := range sends {
		send := &sends[index]
		// A poll that waited for space returns only after the receive.
		for ; !send.followsFullBuffer && !send.followsSlowPoll && len(receives) > 0 && p.isEarlier(receives[0].accessTime, send.accessTime); receives = receives[1:] {
			receivedSize += uint64(receives[0].size)
		}
		for ; oldestIndex < index && oldestOffset+uint64(sends[oldestIndex].size) <= receivedSize; oldestIndex++ {
			oldestOffset += uint64(sends[oldestIndex].size)
		}
		sentSize += uint64(send.size)
		if !send.followsFullBuffer && sentSize <= receivedSize+defaultBufferSize &&
			(send.getDuration() < int64(minBlockedTime) && !send.followsSlowPoll || sentSize <= receivedSize+minBufferSize && index-oldestIndex < minSendCount) {
			continue
		}
		exit := accessTime{send.time + send.getDuration(), send.process, send.access}
		getEntry := func(position int) accessTime {
			return accessTime{receives[position].time - receives[position].getDuration(), receives[position].process, receives[position].access}
		}
		if count := sort.Search(len(receives), func(position int) bool { return !p.isEarlier(getEntry(position), exit) }); count > 0 && !send.isUnfinished {
			p.addEdgeIfEarlier(worker, getEntry(count-1), exit, edge, true)
		}
	}
}

func (e *streamEvent) getDuration() int64 { return int64(e.microseconds) * int64(time.Microsecond) }

// matchFullQueues applies matchBlockedSends to Unix datagram sockets and message queues, which one unread message can fill.
func (p *Pass) matchFullQueues(worker int) {
	mayBeFull, hasReceive := map[uint32]bool{}, map[uint32]bool{}
	for message := range p.allDatagrams() {
		switch {
		case message.queueKey == 0:
		case !message.isSend:
			hasReceive[message.queueKey] = true
		case message.followsFullBuffer || message.followsSlowPoll || time.Duration(message.microseconds)*time.Microsecond >= minBlockedTime:
			mayBeFull[message.queueKey] = true
		}
	}
	sends, receives, labels := map[uint32][]streamEvent{}, map[uint32][]streamEvent{}, map[uint32]uint64{}
	for message := range p.allDatagrams() {
		if key := message.queueKey; mayBeFull[key] && hasReceive[key] {
			made := streamEvent{accessTime: message.accessTime, size: 1, microseconds: message.microseconds, followsFullBuffer: message.followsFullBuffer, followsSlowPoll: message.followsSlowPoll,
				isUnfinished: message.isUnfinished}
			if message.isSend {
				sends[key], labels[key] = append(sends[key], made), max(labels[key], message.label)
			} else {
				receives[key] = append(receives[key], made)
			}
		}
	}
	for key := range sends {
		for _, events := range [][]streamEvent{sends[key], receives[key]} {
			slices.SortFunc(events, func(first, second streamEvent) int {
				return cmp.Or(cmp.Compare(first.time, second.time), cmp.Compare(first.process, second.process), cmp.Compare(first.access, second.access))
			})
		}
		p.matchBlockedSends(worker, sends[key], receives[key], labels[key], 1)
	}
}
