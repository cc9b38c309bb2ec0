package kernel

import (
	"reprise/internal/analysis/infer"
)

// nestedScripts relates the first process of a script to its launcher: a process of another script that has executed an unrecorded
// program, such as sudo or reprise, and that has become or forked that first process.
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

// matchNestedExits adds the edges to a wait for launcher from its scripts that have ended before it.
func (m *processPass) matchNestedExits(launcher uint32, wait accessTime) {
	for _, script := range m.nested.byLauncher[launcher] {
		if scan := m.scans[script]; scan.lifecycle.hasEnded && scan.span.lastTime <= wait.time {
			m.addMatch(infer.RuleExitWait, scan.lastEntry, wait, 1)
		}
	}
}
