package kernel

import (
	"cmp"
	"math"
	"slices"

	"reprise/internal/analysis/infer"
)

// streamEvent is a transfer together with its process.
type streamEvent struct {
	accessTime
	// ready is the poll or peek that first reported what a receive returned.
	ready accessTime
	size  uint32
	kind  transferKind

	microseconds                                     uint32
	isUnfinished, followsFullBuffer, followsSlowPoll bool
}

// streamSide is what the processes of one side did to one direction of a stream.
type streamSide struct {
	// transfers are the sends or the receives up to the first gap, by time.
	transfers []streamEvent
	// closings end the stream: the first shutdown, or else every release.
	closings []accessTime
	size     uint64
	// processCount is the number of processes that transferred bytes.
	processCount int
	hasGap       bool
	// mayBeStale says that a process went on after a gap, in which it may have closed the descriptor and reused its number.
	mayBeStale bool
}

// loadEvents returns the selected transfers of one side by time.
func (p *Pass) loadEvents(users side, isSelected func(transferKind) bool) (events []streamEvent) {
	for _, user := range users {
		if user.isUnused && isSelected(transferRelease) {
			events = append(events, streamEvent{accessTime: user.release, kind: transferRelease})
		}
		var ready accessTime
		for _, made := range user.transfers {
			current := accessTime{made.time, user.process, made.access}
			if made.kind == transferReady && !isTerminal(user.description) {
				ready = current
				continue
			}
			if isSelected(made.kind) {
				events = append(events, streamEvent{current, ready, made.size, made.kind, made.microseconds, made.isUnfinished, made.followsFullBuffer, made.followsSlowPoll})
			}
			ready = accessTime{}
		}
	}
	if len(users) > 1 || isTerminal(users[0].description) { // they share a host, and therefore a clock
		slices.SortStableFunc(events, func(first, second streamEvent) int {
			return cmp.Or(cmp.Compare(first.time, second.time), cmp.Compare(first.process, second.process))
		})
	}
	return events
}

// sortByEntry orders each run of sends of one process, which are listed at their Exits. The Exit of one thread's
// send can follow a later send of another, but whoever has n bytes follows the first entries that add up to n.
func sortByEntry(events []streamEvent) {
	for end := 1; end < len(events); end++ {
		for index := end; index > 0 && events[index].kind == transferSend && events[index-1].kind == transferSend && events[index].access < events[index-1].access; index-- {
			events[index], events[index-1] = events[index-1], events[index]
		}
	}
}

func (p *Pass) loadStreamSide(users side, isSender bool) streamSide {
	events := p.loadEvents(users, func(kind transferKind) bool {
		return (kind == transferReceive || kind == transferEOF) != isSender || kind == transferGap
	})
	if isSender && len(users) == 1 {
		sortByEntry(events)
	}
	loaded, isShutDown, processes := streamSide{transfers: events[:0]}, false, []uint32(nil)
	var gapTimes map[uint32]int64 // by process
	for _, current := range events {
		if gapTime, hasGap := gapTimes[current.process]; hasGap && current.time > gapTime {
			loaded.mayBeStale = true
		}
		switch {
		case current.kind == transferGap:
			if !loaded.hasGap {
				loaded.hasGap, gapTimes = true, map[uint32]int64{}
			}
			gapTimes[current.process] = current.time
		case current.kind == transferShutdown && !isShutDown:
			loaded.closings, isShutDown = []accessTime{current.accessTime}, true
		case current.kind == transferRelease && !isShutDown:
			loaded.closings = append(loaded.closings, current.accessTime)
		case current.kind == transferEOF || current.kind <= transferReceive && !loaded.hasGap:
			loaded.transfers = append(loaded.transfers, current)
			if loaded.size += uint64(current.size); current.size > 0 && !slices.Contains(processes, current.process) {
				processes = append(processes, current.process)
			}
		}
	}
	loaded.processCount = len(processes)
	return loaded
}

// trimUnfinished takes the bytes that nobody received from the sends that did not return, as that of a process that was killed at a full pipe.
// Such a send keeps the bytes that were received before the next one began.
func (p *Pass) trimUnfinished(sent, received *streamSide) {
	var sendOffset, earlierSize uint64
	receives := received.transfers
	for index := 0; index < len(sent.transfers)-1 && sent.size > received.size; index++ {
		send := &sent.transfers[index]
		if send.isUnfinished {
			for ; len(receives) > 0; receives = receives[1:] {
				if delay, _ := p.measureDelay(sent.transfers[index+1].accessTime, receives[0].accessTime); delay >= 0 {
					break
				}
				earlierSize += uint64(receives[0].size)
			}
			keptSize := min(uint64(send.size), max(earlierSize, sendOffset)-sendOffset)
			surplus := min(uint64(send.size)-keptSize, sent.size-received.size)
			send.size, sent.size = send.size-uint32(surplus), sent.size-surplus
		}
		sendOffset += uint64(send.size)
	}
}

// matchStream adds the edges of one direction of a stream, by byte offset.
// template has their label and their best confidence.
func (p *Pass) matchStream(worker int, senders, receivers side, template infer.Edge) {
	sent, received := p.loadStreamSide(senders, true), p.loadStreamSide(receivers, false)
	p.trimUnfinished(&sent, &received)
	if !isEventCounter(senders[0].description) {
		p.matchBlockedSends(worker, sent.transfers, received.transfers, template.Label, minBufferSendCount)
	}
	closing, edge := template, template
	closing.Rule = infer.RuleCloseEOF
	switch {
	case received.size > sent.size && !sent.hasGap: // an unrecorded program also wrote
		edge.Confidence, edge.Basis, edge.Detail = infer.Guess, infer.BasisAmbiguous, uint64(sent.processCount+1)
	case sent.processCount > 1 || received.processCount > 1:
		edge.Confidence, edge.Basis, edge.Detail = infer.Likely, infer.BasisAmbiguous, uint64(max(sent.processCount, received.processCount))
	}
	sends, sendOffset, offset := sent.transfers, uint64(0), uint64(0)
	// With several readers, even one that only polled, a poll may have announced what another process then read.
	hasSeveralReaders := slices.ContainsFunc(received.transfers, func(receive streamEvent) bool { return receive.process != received.transfers[0].process })
	endCount := 0
	for _, receive := range received.transfers {
		if receive.size == 0 {
			endCount++
		}
	}
	lastClosing := p.joinClosings(worker, sent.closings, endCount, template.Label)
	for _, receive := range received.transfers {
		ready, closings := receive.ready, sent.closings
		if lastClosing != nil && !p.isImpossible(lastClosing[0], receive.accessTime) &&
			(ready.access == 0 || !p.isImpossible(lastClosing[0], ready)) {
			closings = lastClosing
		}
		if hasSeveralReaders {
			ready.access = 0
		}
		if receive.kind == transferReceive && receive.size == 0 && ready.access != 0 { // a final poll
			if len(sends) == 0 {
				p.matchFinalPoll(worker, closings, ready, closing, receivers.isAbortedBefore(ready.time) || sent.mayBeStale)
			}
			if receivers.isAbortedBefore(ready.time) {
				continue
			}
		}
		if receive.kind == transferEOF {
			for _, origin := range closings {
				isAborted := receivers.isAbortedBefore(receive.time) || sent.mayBeStale || received.mayBeStale
				p.addEdgeIfEarlier(worker, origin, receive.accessTime, closing, isAborted)
				p.addEdgeIfEarlier(worker, origin, ready, closing, isAborted)
			}
			continue
		}
		end := offset + uint64(max(receive.size, 1)) // a final poll has no size
		for len(sends) > 0 && sendOffset < end && !p.isImpossible(sends[0].accessTime, receive.accessTime) {
			send, sendEnd := &sends[0], sendOffset+uint64(sends[0].size)
			if edge.Confidence == infer.Recorded {
				edge.Basis, edge.Detail = infer.BasisOffset, max(sendOffset, offset)
			}
			if sendOffset <= offset && sendEnd > offset {
				edge.Rule = infer.RuleSendReady
				p.addAccessEdge(worker, send.accessTime, ready, edge)
			}
			// The edge from a later send of the same process implies this one.
			if sendEnd > offset && (sendEnd >= end || len(sends) == 1 || sends[1].process != send.process) {
				edge.Rule = infer.RuleSendReceive
				p.addAccessEdge(worker, send.accessTime, receive.accessTime, edge)
			}
			if sendEnd > offset+uint64(receive.size) {
				break
			}
			sends, sendOffset = sends[1:], sendEnd
		}
		offset += uint64(receive.size)
	}
}

// maxClosingEdgeCount is the number of edges from the closes of one side, up to which each has its own to each target.
const maxClosingEdgeCount = 1 << 14

// joinClosings keeps the edges linear where many processes share both ends of a pipe. It then puts the closes, which
// are on one host and sorted by time, before the last, and returns that. Otherwise it returns nil.
func (p *Pass) joinClosings(worker int, closings []accessTime, targetCount int, label uint64) []accessTime {
	if len(closings) == 0 || (len(closings)-1)*(targetCount-1) <= maxClosingEdgeCount {
		return nil
	}
	last := closings[len(closings)-1:]
	for _, closing := range closings {
		p.addAccessEdge(worker, closing, last[0],
			infer.Edge{Label: label, Rule: infer.RuleCloseEOF, Confidence: infer.Likely, IsToCheck: true})
	}
	return last
}

// isAbortedBefore reports whether an error or the side's own shutdown can explain an end of the stream at instant.
func (s side) isAbortedBefore(instant int64) bool {
	return slices.ContainsFunc(s, func(user *endpoint) bool { return user.abortTime != 0 && user.abortTime <= instant })
}

// matchFinalPoll takes a poll that no send explains and no receive followed. It saw the peer's close, or else a failure of the connection.
func (p *Pass) matchFinalPoll(worker int, closings []accessTime, poll accessTime, edge infer.Edge, isAborted bool) {
	for _, origin := range closings {
		delay, errorBound := p.measureDelay(origin, poll)
		p.addEdgeIfEarlier(worker, origin, poll, edge, isAborted || delay < -errorBound)
	}
}

// listReleases returns the closes of a side, the latest last.
func (s side) listReleases() (releases []accessTime) {
	for _, user := range s {
		releases = append(releases, user.release)
	}
	slices.SortFunc(releases, func(first, second accessTime) int {
		return cmp.Or(cmp.Compare(first.time, second.time), cmp.Compare(first.process, second.process))
	})
	return releases
}

// addReleaseEdges links the closes of one side to an access that they may explain. They do only if
// all of them precede it. Between hosts that is inferred, since the network can also reset a connection.
func (p *Pass) addReleaseEdges(worker int, releases []accessTime, target accessTime, edge infer.Edge) {
	latest := releases[len(releases)-1]
	if p.isImpossible(latest, target) {
		return
	}
	if edge.Rule = infer.RuleCloseEOF; !p.isSameHost(latest, target) {
		delay, errorBound := p.measureDelay(latest, target)
		if edge.Confidence = min(edge.Confidence, infer.Likely); delay < 0 && (delay < -errorBound || errorBound == math.MaxInt64) {
			return
		} else if delay <= errorBound {
			edge.Confidence = infer.Guess
		}
	}
	for _, release := range releases {
		p.addAccessEdge(worker, release, target, edge)
	}
}

// matchFailures adds the edges from the closes of peers to the accesses of users that failed because of them.
func (p *Pass) matchFailures(worker int, peers, users side, edge infer.Edge) {
	releases, failureCount := peers.listReleases(), 0
	for _, user := range users {
		if user.failure.access != 0 {
			failureCount++
		}
	}
	if last := p.joinClosings(worker, releases, failureCount, edge.Label); last != nil {
		releases = last
	}
	for _, user := range users {
		if user.failure.access != 0 {
			p.addReleaseEdges(worker, releases, user.failure, edge)
			if ended := p.deaths[user.process]; ended != nil && user.failure.access == p.scans[user.process].lastEntry.access && !p.isImpossible(releases[len(releases)-1], user.failure) {
				p.addReleaseEdges(worker, releases, ended.wait, edge) // SIGPIPE
			}
		}
	}
}
