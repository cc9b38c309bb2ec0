package kernel

import (
	"cmp"
	"slices"
	"sort"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
)

// The edges from the end of a process start at its last Entry. If a signal ended it, that precedes the cause, which needs edges of its own.

// maxDeliveryTime is how many nanoseconds a kill of a group may precede the last Entry of its victim.
const maxDeliveryTime = 100e6

// death describes a process that a signal has ended. Either access may be zero.
type death struct{ kill, wait accessTime }

// groupKillKey stands for a process group, which is not recorded, by its leader, whose descendants are taken to be in it.
type groupKillKey struct {
	leader int
	signal syscall.Signal
}

// groupChange is a setpgid for a child. time is that of the preceding access.
type groupChange struct {
	time         int64
	pid, groupID int32
}

// noteGroup takes a setpgid or setsid of the process with the given PID.
func (l *lifecycle) noteGroup(input *event.Event, pid int32, lastTime int64) {
	switch {
	case input.GetErrno() != 0:
	case input.Call == unix.SYS_SETSID:
		l.groupID = pid
	case cmp.Or(int32(input.Arguments[0]), pid) == pid:
		l.groupID = cmp.Or(int32(input.Arguments[1]), pid)
	default:
		l.childGroups = append(l.childGroups, groupChange{lastTime, int32(input.Arguments[0]), cmp.Or(int32(input.Arguments[1]), int32(input.Arguments[0]))})
	}
}

// assignGroups sets the groupID of each child that only its parent has put in a group.
func (m *processPass) assignGroups() {
	for parent := range m.scans {
		for _, change := range slices.Backward(m.scans[parent].lifecycle.childGroups) {
			// The first access of the child can lie on either side of the call, and its PID can be reused.
			measureDistance := func(child uint32) int64 {
				distance := m.scans[child].span.firstTime - change.time
				return max(distance, -distance)
			}
			children := slices.DeleteFunc(slices.Clone(m.byPID[scopedPID{m.namespaces[parent], change.pid}]), func(child uint32) bool { return m.Processes[child].Parent != parent })
			if len(children) > 0 {
				child := slices.MinFunc(children, func(first, second uint32) int { return cmp.Compare(measureDistance(first), measureDistance(second)) })
				m.scans[child].lifecycle.groupID = cmp.Or(m.scans[child].lifecycle.groupID, change.groupID)
			}
		}
	}
}

// findGroupLeader returns the script's first process unless the process or an ancestor has changed its group.
func (m *processPass) findGroupLeader(process int) int {
	scan, parent := m.scans[process], m.Processes[process].Parent
	if scan.lifecycle.groupID == 0 && parent >= 0 && parent < process {
		return m.findGroupLeader(parent)
	}
	if leader, isFound := m.findProcess(processMessage{accessTime: accessTime{time: scan.lastEntry.time, process: uint32(process)}, pid: scan.lifecycle.groupID}); isFound {
		return int(leader)
	}
	return process
}

// findTargetGroup returns the leader of the group that a kill names.
func (m *processPass) findTargetGroup(kill processMessage) (leader uint32, isFound bool) {
	if kill.pid = -kill.pid; kill.pid > 1 {
		return m.findProcess(kill)
	}
	return uint32(m.findGroupLeader(int(kill.process))), kill.pid == 0
}

// listGroupKills returns the kills of process groups by time.
func (m *processPass) listGroupKills() map[groupKillKey][]accessTime {
	kills := map[groupKillKey][]accessTime{}
	for index := range m.scans {
		for _, kill := range m.scans[index].lifecycle.kills {
			leader, isFound := m.findTargetGroup(kill)
			if key := (groupKillKey{int(leader), syscall.Signal(kill.signal)}); isFound {
				kills[key] = append(kills[key], kill.accessTime)
			}
		}
	}
	for _, ofGroup := range kills {
		slices.SortStableFunc(ofGroup, func(first, second accessTime) int { return cmp.Compare(first.time, second.time) })
	}
	return kills
}

// findDeaths takes for each process the first kill with the fatal signal after its last Entry, and prefers one of its PID to one of its group.
func (m *processPass) findDeaths() {
	groupKills := m.listGroupKills()
	m.deaths = map[uint32]*death{}
	for index := range m.Processes {
		status := syscall.WaitStatus(m.Processes[index].WaitStatus)
		if !status.Signaled() {
			continue
		}
		found := &death{}
		lastTime := m.scans[index].lastEntry.time
		for _, kill := range m.kills[uint32(index)] {
			if syscall.Signal(kill.signal) == status.Signal() && (found.kill.time < lastTime || lastTime <= kill.time && kill.time < found.kill.time) {
				found.kill = kill.accessTime
			}
		}
		// The groups of its ancestors count too, since PR_SET_PDEATHSIG passes their deaths on.
		for ancestor := index; ancestor >= 0 && len(groupKills) > 0; ancestor = min(m.Processes[ancestor].Parent, ancestor-1) {
			leader := ancestor
			if m.scans[ancestor].lifecycle.groupID != 0 {
				leader = m.findGroupLeader(ancestor)
			}
			kills := groupKills[groupKillKey{leader, status.Signal()}]
			if next := sort.Search(len(kills), func(position int) bool { return kills[position].time >= lastTime-maxDeliveryTime }); next < len(kills) {
				found.kill = cmp.Or(found.kill, kills[next])
			}
		}
		m.deaths[uint32(index)] = found
	}
}

// addKillEdge takes an edge that may stand for the end of a process, and orders its target after the fatal kill too.
func (p *Pass) addKillEdge(worker int, from, to accessTime, edge *infer.Edge) {
	switch edge.Rule {
	case infer.RuleCloseEOF, infer.RuleExitCheck, infer.RuleReleaseAcquire, infer.RuleCloseNotify:
		if ended := p.deaths[from.process]; ended != nil && from.access == p.scans[from.process].lastEntry.access {
			p.addEdgeIfEarlier(worker, ended.kill, to, infer.Edge{Label: p.AddChannelLabel("process"), Rule: infer.RuleKillSignal, Confidence: infer.Likely, IsToCheck: edge.IsToCheck}, true)
		}
	default:
	}
}
