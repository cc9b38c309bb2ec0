package kernel

import (
	"reprise/internal/analysis/infer"
)

// nestedScripts relates the first process of a script to its launcher: a process of another script that has executed an unrecorded
// program, such as sudo or reprise, and that has become that first process or an ancestor of it.
type nestedScripts struct {
	byLauncher map[uint32][]uint32
	// replaced has the launcher of each first process that has the same PID.
	replaced map[uint32]uint32
}

// matchNestedScripts adds the edges from the exec of each launcher to the start of its scripts.
func (m *processPass) matchNestedScripts() {
	m.nested = nestedScripts{byLauncher: map[uint32][]uint32{}, replaced: map[uint32]uint32{}}
	for index := range m.Processes {
		process := &m.Processes[index]
		if process.Parent >= 0 || m.scans[index].lastEntry.access == 0 {
			continue
		}
		start := accessTime{time: m.scans[index].span.firstTime, process: uint32(index), access: 1}
		launcher, isFound := m.findLauncher(start, process.PID)
		if isFound {
			m.nested.replaced[start.process] = launcher
		} else {
			launcher, isFound = m.findLauncher(start, process.Script.ParentPID)
		}
		for ancestors := process.Script.AncestorPIDs; !isFound && len(ancestors) > 0; ancestors = ancestors[1:] {
			launcher, isFound = m.findLauncher(start, ancestors[0])
		}
		if isFound {
			m.nested.byLauncher[launcher] = append(m.nested.byLauncher[launcher], start.process)
			m.addMatch(infer.RuleForkStart, m.scans[launcher].lastEntry, start, 1)
		}
	}
}

// findLauncher returns the process with pid if it ran an unrecorded program at the time of start.
func (m *processPass) findLauncher(start accessTime, pid uint32) (launcher uint32, isFound bool) {
	start.time-- // which excludes the script itself
	launcher, isFound = m.findProcess(processMessage{accessTime: start, pid: int32(pid)})
	if !isFound || pid == 0 {
		return 0, false
	}
	scan := m.scans[launcher]
	isUnrecorded := scan.lifecycle.unrecordedExec != 0 && scan.lifecycle.unrecordedExec == scan.lastEntry.access
	isRunning := !scan.lifecycle.hasEnded || scan.span.lastTime >= start.time
	return launcher, isUnrecorded && isRunning
}

// findOutermost returns the first launcher that had the PID of process, or else process.
func (n *nestedScripts) findOutermost(process uint32) uint32 {
	if launcher, isReplaced := n.replaced[process]; isReplaced { // which started earlier, so the recursion ends
		return n.findOutermost(launcher)
	}
	return process
}

// listNestedExits returns process, and the scripts that it has launched at any depth and that have ended by endTime.
func (m *processPass) listNestedExits(process uint32, endTime int64) []uint32 {
	ended := []uint32{process}
	for _, script := range m.nested.byLauncher[process] {
		// The End of a process that a signal has ended can have a later time than the wait for it.
		if scan := m.scans[script]; scan.lifecycle.hasEnded && (scan.span.lastTime <= endTime || m.deaths[script] != nil && m.getEndTime(script) <= endTime) {
			ended = append(ended, m.listNestedExits(script, endTime)...)
		}
	}
	return ended
}
