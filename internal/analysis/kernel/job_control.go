package kernel

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
)

// This file orders stops, continuations and checks of a process group. They run no handler that would name their sender,
// and the members of a group are not recorded, so all of these edges are inferred.

func isStopSignal(signal int32) bool {
	return slices.Contains([]syscall.Signal{unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU}, syscall.Signal(signal))
}

// listTargets returns the process that a kill names, or all that have been in the group that it names.
func (m *processPass) listTargets(kill processMessage) []uint32 {
	if target, isFound := m.findProcess(kill); isFound {
		return []uint32{target}
	}
	leader, isFound := m.findTargetGroup(kill)
	if !isFound {
		return nil
	}
	if m.groupMembers == nil {
		m.groupMembers = map[uint32][]uint32{}
		for index := range m.Processes {
			ownLeader := uint32(m.findGroupLeader(index))
			m.groupMembers[ownLeader] = append(m.groupMembers[ownLeader], uint32(index))
		}
	}
	return m.groupMembers[leader]
}

func (m *processPass) addInferredMatch(rule infer.Rule, from, to accessTime) {
	m.addAccessEdge(0, from, to, infer.Edge{Label: m.label, Rule: rule, Confidence: infer.Likely})
}

// matchGroupCheck takes an ESRCH for a process group.
func (m *processPass) matchGroupCheck(check processMessage) {
	for _, member := range m.listTargets(check) {
		if m.scans[member].lifecycle.hasEnded {
			m.addInferredMatch(infer.RuleExitCheck, m.scans[member].lastEntry, check.accessTime)
		}
	}
}

func (m *processPass) matchJobControl(ctx context.Context) error {
	byTarget := map[uint32][]processMessage{}
	for _, isStop := range []bool{true, false} { // a SIGCONT matters only after a stop
		for index := range m.scans {
			for _, kill := range m.scans[index].lifecycle.kills {
				if isStop && isStopSignal(kill.signal) || !isStop && kill.signal == int32(unix.SIGCONT) && len(byTarget) > 0 {
					m.addJobSignal(byTarget, kill)
				}
			}
		}
	}
	for target, kills := range byTarget {
		slices.SortStableFunc(kills, func(first, second processMessage) int { return cmp.Compare(first.time, second.time) })
		if err := m.matchContinuations(ctx, target, kills); err != nil {
			return err
		}
	}
	for index := range m.scans {
		for _, wait := range m.scans[index].lifecycle.stateWaits {
			if child, isFound := m.findProcess(wait); isFound {
				m.matchStateWait(wait, byTarget[child])
			}
		}
	}
	return nil
}

// addJobSignal appends kill to the list of each target that may have been alive.
func (m *processPass) addJobSignal(byTarget map[uint32][]processMessage, kill processMessage) {
	for _, target := range m.listTargets(kill) {
		span := m.scans[target].span
		isAlive := span.firstTime <= kill.time && (!m.scans[target].lifecycle.hasEnded || kill.time <= max(span.lastTime, m.getEndTime(target)))
		if (isAlive || kill.pid > 0) && (isStopSignal(kill.signal) || byTarget[target] != nil) {
			byTarget[target] = append(byTarget[target], kill)
		}
	}
}

// matchStateWait takes the stops and continuations of the child, by time.
func (m *processPass) matchStateWait(wait processMessage, kills []processMessage) {
	for _, kill := range slices.Backward(kills[:sort.Search(len(kills), func(index int) bool { return kills[index].time > wait.time })]) {
		if isStopSignal(kill.signal) == isStopSignal(wait.signal) {
			m.addInferredMatch(infer.RuleKillSignal, kill.accessTime, wait.accessTime)
			return
		}
	}
}

// matchContinuations links each SIGCONT that ends a stop to the next Entry or Exit of the process.
func (m *processPass) matchContinuations(ctx context.Context, process uint32, kills []processMessage) error {
	var remaining []accessTime
	for index, kill := range kills {
		if index > 0 && isStopSignal(kills[index-1].signal) && !isStopSignal(kill.signal) {
			remaining = append(remaining, kill.accessTime)
		}
	}
	return m.VisitEvents(ctx, process, func(accessNumber uint32, eventTime int64, isExit bool) bool {
		resumed := accessTime{eventTime, process, accessNumber}
		for ; len(remaining) > 0 && remaining[0].time <= resumed.time; remaining = remaining[1:] {
			if !m.PrecedesGraph(remaining[0].process, remaining[0].access) {
				m.addAccessEdge(0, remaining[0], resumed, infer.Edge{Label: m.label, Rule: infer.RuleContinueResume, Confidence: infer.Likely, IsToCheck: !isExit})
			}
		}
		return len(remaining) > 0
	})
}
