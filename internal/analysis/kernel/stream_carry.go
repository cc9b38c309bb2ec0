package kernel

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/descriptor"
)

// This file bounds the evidence of pipes and connections that passes hand on.

const (
	// maxKeptTransferCount is the number of transfers of a side above which the settled ones are summed, whoever made them.
	maxKeptTransferCount = 1024
	// A stream of which more than maxUnreadSize bytes or maxUnreadCount sends are unread has a reader that is not recorded.
	maxUnreadSize, maxUnreadCount = 16 << 20, 16 << 10
	// maxClosedUserCount bounds the processes of a side of which only the close is left. A boundary implies the edges of the others.
	maxClosedUserCount = 16
	// maxPendingTime is how long a descriptor may be in transit, and a kill remain without effect.
	maxPendingTime = int64(10 * time.Minute)
)

// pendingSend is a send that has not exited at the end of a step. Its receiver may have its bytes already.
type pendingSend struct {
	description *descriptor.Description
	transfer    transfer
}

// listPendingSends leaves out those whose Exit may lie in a gap.
func (s *Scanner) listPendingSends(ctx context.Context) (sends []pendingSend, _ error) {
	for _, pending := range s.reader.ListPending() {
		description := pending.Description
		if !pending.IsSend() || !mayHavePeer(description) || description.IsDatagram() || pending.GetNumber() <= s.lastGapAccess {
			continue
		}
		size, err := measureTransfer(ctx, pending)
		if err != nil {
			return nil, err
		}
		sent := transfer{time: pending.Entry.Time, access: uint32(pending.GetNumber()), size: size, kind: transferSend, isUnfinished: true}
		sends = append(sends, pendingSend{description, sent})
	}
	return sends, nil
}

// Load implements Matcher.
func (streamMatcher) Load(p *Pass) {
	for index, retained := range p.allRetained() {
		loaded := &p.scans[index].streamEvidence
		loaded.endpoints = nil
		for _, original := range retained.endpoints {
			loaded.endpoints = append(loaded.endpoints, p.copyEndpoint(original, index))
		}
		if retained.scanner != nil {
			loaded.interruptEndpoints(retained.scanner, index)
		}
	}
}

// copyEndpoint returns a copy with the index of its process in the pass. It may append to the transfers, but not change them.
func (p *Pass) copyEndpoint(original *endpoint, process uint32) *endpoint {
	copied := new(*original)
	copied.process, copied.original = process, original
	for _, named := range []*accessTime{&copied.opening, &copied.release, &copied.failure, &copied.listenerReady, &copied.listening,
		&copied.connecting, &copied.ready} {
		named.process = process
	}
	p.endpoints = append(p.endpoints, copied)
	return copied
}

// interruptEndpoints adds the pending sends and polls of a running process to the copies of its open endpoints, and then a gap.
func (e *streamEvidence) interruptEndpoints(s *Scanner, process uint32) {
	open := map[descriptor.ID]*endpoint{}
	for _, copied := range e.endpoints {
		if s.transfers.open[copied.description.ID] == copied.original {
			open[copied.description.ID] = copied
		}
	}
	for _, send := range s.pendingSends {
		id := send.description.ID
		if open[id] == nil {
			open[id] = &endpoint{process: process, description: send.description, firstUseTime: send.transfer.time}
			open[id].original = &endpoint{description: send.description}
			e.endpoints = append(e.endpoints, open[id])
		}
		open[id].transfers = append(open[id].transfers, send.transfer)
	}
	for _, copied := range open {
		if ready := copied.ready; ready.access != 0 && !isTerminal(copied.description) {
			copied.transfers = append(copied.transfers,
				transfer{time: ready.time, access: ready.access, kind: transferReady},
				transfer{time: s.span.lastTime, kind: transferReceive})
		}
		copied.transfers = append(copied.transfers, transfer{time: math.MaxInt64, kind: transferGap})
	}
}

// streamCarrier takes the copies of a pass, and changes their originals.
type streamCarrier struct {
	*Pass
	// isHeld has the descriptions that a running process has.
	isHeld    map[descriptor.ID]bool
	isDropped map[*endpoint]bool
	// closedCounts has, for each side of a connection that goes on, how many unused releases have been kept.
	closedCounts map[descriptor.ID]int
}

// Carry implements Matcher.
func (streamMatcher) Carry(p *Pass) {
	c := streamCarrier{p, map[descriptor.ID]bool{}, map[*endpoint]bool{}, map[descriptor.ID]int{}}
	for _, retained := range p.allRetained() {
		if retained.scanner != nil {
			for _, description := range retained.scanner.reader.GetTable().All() {
				c.isHeld[description.ID] = true
			}
		}
	}
	for index := range p.connections {
		if paired := &p.connections[index]; paired.isPaired() {
			c.carryConnection(paired)
		}
	}
	unpaired := map[descriptor.ID]side{}
	for _, user := range p.endpoints {
		if _, isPaired := c.isDropped[user]; !isPaired {
			unpaired[user.description.ID] = append(unpaired[user.description.ID], user)
		}
	}
	for _, users := range unpaired {
		c.carryUnpaired(users)
	}
	for index, scanIndex := range slices.Backward(p.ScanIndexes) {
		retained := p.state.scans[scanIndex]
		retained.endpoints, retained.listeners = nil, retained.listeners[max(len(retained.listeners)-maxClosedUserCount, 0):]
		retained.unusedReleases = deleteRecords(retained.unusedReleases, func(release unusedRelease) bool {
			return release.time < p.settledTimes[index] && !c.keepRelease(release)
		})
		retained.carryClosedClients(p, uint32(index))
	}
	for _, user := range p.endpoints {
		if retained := p.state.scans[p.ScanIndexes[user.process]]; !c.isDropped[user] {
			retained.endpoints = append(retained.endpoints, user.original)
		}
	}
}

// keepRelease takes the settled releases from the latest process to the earliest.
func (c *streamCarrier) keepRelease(release unusedRelease) (isKept bool) {
	for _, description := range release.descriptions {
		if count, isOpen := c.closedCounts[description.ID]; isOpen && count < maxClosedUserCount {
			c.closedCounts[description.ID], isKept = count+1, true
		}
	}
	return isKept
}

// isClosed reports whether a process has closed an endpoint so early that no later pass needs its part in passing descriptors.
func (c *streamCarrier) isClosed(user *endpoint) bool {
	closeTime := user.release.time
	if user.release.access == 0 {
		if c.isHeld[user.original.description.ID] {
			return false
		}
		closeTime = c.scans[user.process].span.lastTime
	}
	if user.isPassed || user.rightsMessages != nil {
		closeTime += maxPendingTime
	}
	return closeTime < c.settledTimes[user.process] && !slices.ContainsFunc(user.rightsMessages, func(message rightsMessage) bool {
		return slices.ContainsFunc(message.ids, func(id descriptor.ID) bool { return !message.isSend && c.isHeld[id] })
	})
}

func (c *streamCarrier) isFinished(users side) bool {
	return !slices.ContainsFunc(users, func(user *endpoint) bool { return c.isHeld[user.original.description.ID] || !c.isClosed(user) })
}

func (c *streamCarrier) setDropped(users side, isDropped bool) {
	for _, user := range users {
		c.isDropped[user] = isDropped
	}
}

// measureTransfers returns the number and the size of the retained transfers of a kind.
func (s side) measureTransfers(kind transferKind) (count int, size uint64) {
	for _, user := range s {
		for _, retained := range user.original.transfers {
			if retained.kind == kind {
				count, size = count+1, size+uint64(retained.size)
			}
		}
	}
	return count, size
}

// isNamedPipe reports whether processes that do not descend from its creator can have the pipe.
func isNamedPipe(description *descriptor.Description) bool {
	return description.Kind == descriptor.KindPipe && !description.IsPair
}

func (c *streamCarrier) carryConnection(paired *connection) {
	users := slices.Concat(paired.client, paired.server)
	isFinished := c.isFinished(users)
	if isFinished && isNamedPipe(users[0].description) { // an unrecorded process may keep the unread bytes for a later reader
		_, sentSize := paired.client.measureTransfers(transferSend)
		_, receivedSize := paired.server.measureTransfers(transferReceive)
		isFinished = sentSize <= receivedSize
	}
	c.setDropped(users, isFinished)
	if isFinished {
		return
	}
	if paired.isTerminal {
		c.trimTransfers(users)
	} else {
		c.collapseStream(paired.client, paired.server)
		c.collapseStream(paired.server, paired.client)
	}
	for _, own := range []side{paired.client, paired.server} {
		c.dropClosedUsers(own)
		c.closedCounts[own[0].description.ID] = 0
	}
}

// carryUnpaired takes a side whose peer is not recorded, or has not appeared yet.
func (c *streamCarrier) carryUnpaired(users side) {
	description := users[0].description
	sendCount, sentSize := users.measureTransfers(transferSend)
	_, receivedSize := users.measureTransfers(transferReceive)
	hasUnrecordedPeer := receivedSize > 0 || sentSize > maxUnreadSize || sendCount > maxUnreadCount
	mayGetPeer := isNamedPipe(description) && sentSize > 0
	if client := users.getOpener(); client != nil && !client.description.IsAccepted { // it may be in the backlog
		script := c.Processes[client.process].Script
		mayGetPeer = c.hasListener(script, traffic.NewEndpoint(script, client.description.Remote, false))
	}
	switch {
	case (hasUnrecordedPeer || !mayGetPeer) && c.isFinished(users):
		c.setDropped(users, true)
	case isTerminal(description) || isInheritedTerminal(description) || description.ReceivedKind == descriptor.KindDevice:
		c.trimTransfers(users)
	case hasUnrecordedPeer:
		c.collapseTransfers(users, transferSend, math.MaxUint64)
		c.collapseTransfers(users, transferReceive, math.MaxUint64)
	}
	c.dropClosedUsers(users)
}

// trimTransfers takes the users of a terminal. That has no offsets, and a boundary implies the edges of settled transfers.
func (c *streamCarrier) trimTransfers(users side) {
	for _, user := range users {
		if len(user.transfers) > maxKeptTransferCount || len(users) > maxClosedUserCount && c.isClosed(user) {
			user.original.transfers = deleteRecords(user.original.transfers, func(retained transfer) bool {
				return retained.time < c.settledTimes[user.process] && retained.kind != transferRelease
			})
		}
	}
}

func (c *streamCarrier) dropClosedUsers(users side) {
	closedCount := 0
	for _, user := range slices.Backward(users) {
		hasTransfer := slices.ContainsFunc(user.original.transfers, func(retained transfer) bool {
			return retained.kind != transferRelease
		})
		if !hasTransfer && user.opening.access == 0 && user.listening.access == 0 && c.isClosed(user) {
			closedCount++
			c.isDropped[user] = c.isDropped[user] || closedCount > maxClosedUserCount
		}
	}
}

// collapseStream drops the bytes that have been both sent and received. That hides whether several processes
// have transferred them, on which the confidence depends, so a shared stream keeps them while they are few.
func (c *streamCarrier) collapseStream(senders, receivers side) {
	isShared := func(users side, kind transferKind) bool {
		totalCount, _ := users.measureTransfers(kind)
		return totalCount <= maxKeptTransferCount && !slices.ContainsFunc(users, func(user *endpoint) bool {
			count, _ := side{user}.measureTransfers(kind)
			return count == totalCount
		})
	}
	if !isShared(senders, transferSend) && !isShared(receivers, transferReceive) {
		c.collapseTransfers(senders, transferSend, c.collapseTransfers(receivers, transferReceive, math.MaxUint64))
	}
}

// allTransfers iterates over the retained transfers of a kind and the gaps, by time.
func (s side) allTransfers(kind transferKind) iter.Seq2[*endpoint, transfer] {
	allByUser := func(yield func(*endpoint, transfer) bool) {
		for _, user := range s {
			for _, retained := range user.original.transfers {
				if (retained.kind == kind || retained.kind == transferGap) && !yield(user, retained) {
					return
				}
			}
		}
	}
	if len(s) == 1 {
		return allByUser
	}
	type ownedTransfer struct {
		transfer
		user *endpoint
	}
	var listed []ownedTransfer
	for user, retained := range allByUser {
		listed = append(listed, ownedTransfer{retained, user})
	}
	// The users share a host, and therefore a clock.
	slices.SortStableFunc(listed, func(first, second ownedTransfer) int { return cmp.Compare(first.time, second.time) })
	return func(yield func(*endpoint, transfer) bool) {
		for index := 0; index < len(listed) && yield(listed[index].user, listed[index].transfer); {
			index++
		}
	}
}

// collapseTransfers replaces the first sends or receives of a side, as far as they are settled, precede every gap and
// have at most maxSize bytes, by their sum. It returns that.
func (c *streamCarrier) collapseTransfers(users side, kind transferKind, maxSize uint64) (size uint64) {
	// The sum of sends precedes the receives of its bytes, and follows the open of a FIFO. So it is like the first, and
	// that of receives like the last.
	var model *endpoint
	var modelTime int64
	counts, position := make([]int, len(users)), 0
	for user, next := range users.allTransfers(kind) {
		if next.kind == transferGap || next.time >= c.settledTimes[user.process] || size+uint64(next.size) > maxSize {
			break
		}
		if users[position] != user {
			position = slices.Index(users, user)
		}
		if size, counts[position] = size+uint64(next.size), counts[position]+1; model == nil || kind == transferReceive {
			model, modelTime = user.original, next.time
		}
	}
	for index, removedCount := range counts {
		if removedCount > 0 {
			users[index].original.removeTransfers(kind, removedCount)
		}
	}
	for rest := size; rest > 0; rest -= min(rest, math.MaxUint32) {
		sum := transfer{time: modelTime, size: uint32(min(rest, math.MaxUint32)), kind: kind}
		model.transfers = slices.Insert(model.transfers, 0, sum)
	}
	return size
}

// removeTransfers removes the first count transfers of a kind, with the polls that announced them.
func (e *endpoint) removeTransfers(kind transferKind, count int) {
	remaining := e.transfers[:0]
	for _, current := range e.transfers {
		if count == 0 || current.kind != kind {
			remaining = append(remaining, current)
			continue
		}
		count--
		if last := len(remaining) - 1; last >= 0 && remaining[last].kind == transferReady && kind == transferReceive {
			remaining = remaining[:last]
		}
	}
	e.transfers = freeSpareRecords(remaining)
}
