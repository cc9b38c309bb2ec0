package kernel

import (
	"maps"
	"slices"
)

// maxKeptSignalCount bounds the settled kills, and the settled signals, that a process keeps.
const maxKeptSignalCount = 256

// delivery is a signal and the kill with which counting has paired it.
type delivery struct{ kill, signal processMessage }

func (l *lifecycle) listMessages() [6]*[]processMessage {
	return [...]*[]processMessage{&l.kills, &l.signals, &l.waits, &l.checks, &l.listings, &l.stateWaits}
}

// Load implements Matcher.
func (processMatcher) Load(p *Pass) {
	for index, scan := range p.scans {
		for _, messages := range scan.lifecycle.listMessages() {
			*messages = slices.Clone(*messages)
			for position := range *messages {
				(*messages)[position].process = uint32(index)
			}
		}
	}
}

// Carry implements Matcher. Signals are paired by counting, so one is dropped together with its kill.
func (processMatcher) Carry(p *Pass) {
	isUsed := map[processMessage]bool{}
	for _, paired := range p.deliveries {
		if paired.kill.pid > 0 && paired.signal.time < p.settledTimes[paired.signal.process] {
			isUsed[paired.kill], isUsed[paired.signal] = true, true
		}
	}
	for index, retained := range p.allRetained() {
		l, settledTime := &retained.lifecycle, p.settledTimes[index]
		for _, messages := range l.listMessages() {
			isCounted, laterCount := messages == &l.kills || messages == &l.signals, len(*messages)
			*messages = deleteRecords(*messages, func(message processMessage) bool {
				message.process, laterCount = index, laterCount-1
				mayBePending := isCounted && laterCount < maxKeptSignalCount && message.time+maxPendingTime > settledTime
				return message.time < settledTime && (isUsed[message] || !mayBePending)
			})
		}
		l.groupID = p.scans[index].lifecycle.groupID // its parent may have set it
		l.childGroups = deleteRecords(l.childGroups, func(change groupChange) bool { return change.time < settledTime })
		maps.DeleteFunc(l.vforkTimes, func(_ uint64, exitTime int64) bool { return exitTime < settledTime })
		if retained.scanner == nil && retained.span.lastTime < settledTime {
			l.childPIDs, l.vforkTimes, l.descriptorPIDs = nil, nil, nil
		}
	}
}
