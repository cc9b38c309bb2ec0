package kernel

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"reprise/internal/analysis/infer"
)

// nestedScripts relates the first process of a script to its launcher: a process of another script that has executed an unrecorded
// program, such as sudo or reprise, and that has become that first process or an ancestor of it.
type nestedScripts struct {
	byLauncher map[uint32][]uint32
	// replaced has the launcher of each first process that has the same PID.
	replaced map[uint32]uint32
	// wrapperPIDs has the unrecorded ancestors of each other first process, up to its launcher.
	wrapperPIDs map[uint32][]uint32
}

// matchNestedScripts adds the edges from the exec of each launcher to the start of its scripts.
func (m *processPass) matchNestedScripts() {
	m.nested = nestedScripts{byLauncher: map[uint32][]uint32{}, replaced: map[uint32]uint32{}, wrapperPIDs: map[uint32][]uint32{}}
	var unmatched []accessTime
	for index := range m.Processes {
		process := &m.Processes[index]
		if process.Parent >= 0 || m.scans[index].lastEntry.access == 0 {
			continue
		}
		start := accessTime{time: m.scans[index].span.firstTime, process: uint32(index), access: 1}
		launcher, isFound := m.findLauncher(start, process.PID)
		if isFound {
			m.nested.replaced[start.process] = launcher
		}
		ancestors := append([]uint32{process.Script.ParentPID}, process.Script.AncestorPIDs...)
		for depth := 0; !isFound && depth < len(ancestors); depth++ {
			if launcher, isFound = m.findLauncher(start, ancestors[depth]); isFound {
				m.nested.wrapperPIDs[start.process] = ancestors[:depth+1]
			}
		}
		if isFound {
			m.nested.byLauncher[launcher] = append(m.nested.byLauncher[launcher], start.process)
			m.addMatch(infer.RuleForkStart, m.scans[launcher].lastEntry, start, 1)
		} else {
			unmatched = append(unmatched, start)
		}
	}
	m.matchOrphanedScripts(unmatched)
	for _, scripts := range m.nested.byLauncher {
		m.matchScriptSequence(scripts)
	}
	m.addForwardedKills()
}

// maxOrphanDelay is the time from the end of a launcher within which a script that it has left in the background is assumed to start.
const maxOrphanDelay = int64(5 * time.Second)

// matchOrphanedScripts takes the starts of the scripts that have no launcher among their ancestors. The kernel gives an orphan to init or
// to another ancestor of its launcher. So a script with such a parent is guessed to follow the exec of each launcher that has just run.
func (m *processPass) matchOrphanedScripts(starts []accessTime) {
	byHost := map[string][]accessTime{}
	for index, scan := range m.scans {
		if bootID := m.Processes[index].Script.BootID; scan.isUnrecorded() {
			byHost[bootID] = append(byHost[bootID], scan.lastEntry)
		}
	}
	for _, execs := range byHost {
		slices.SortStableFunc(execs, func(first, second accessTime) int { return cmp.Compare(first.time, second.time) })
	}
	for _, start := range starts {
		script := m.Processes[start.process].Script
		execs := byHost[script.BootID]
		count := sort.Search(len(execs), func(index int) bool { return execs[index].time >= start.time })
		for _, exec := range execs[max(count-maxCandidateCount, 0):count] {
			scan := m.scans[exec.process]
			isAdopted := script.ParentPID == 1 || slices.Contains(m.Processes[exec.process].Script.AncestorPIDs, script.ParentPID)
			if isAdopted && m.namespaces[exec.process] == m.namespaces[start.process] && (!scan.lifecycle.hasEnded || start.time <= scan.span.lastTime+maxOrphanDelay) {
				m.addAccessEdge(0, exec, start, infer.Edge{Label: m.label, Rule: infer.RuleForkStart, Confidence: infer.Guess})
			}
		}
	}
}

// isUnrecorded reports whether the last access of the process executed a program that is not recorded.
func (s *processScan) isUnrecorded() bool {
	return s.lifecycle.unrecordedExec != 0 && s.lifecycle.unrecordedExec == s.lastEntry.access
}

// matchScriptSequence takes the scripts of one launcher, and guesses that it awaited the last that had ended before it started another.
func (m *processPass) matchScriptSequence(scripts []uint32) {
	var exits []accessTime
	for _, script := range scripts {
		if m.scans[script].lifecycle.hasEnded {
			exits = append(exits, m.scans[script].lastEntry)
		}
	}
	slices.SortStableFunc(exits, func(first, second accessTime) int { return cmp.Compare(first.time, second.time) })
	for _, script := range scripts {
		start := accessTime{m.scans[script].span.firstTime, script, 1}
		if count := sort.Search(len(exits), func(index int) bool { return exits[index].time >= start.time }); count > 0 {
			m.addAccessEdge(0, exits[count-1], start, infer.Edge{Label: m.label, Rule: infer.RuleExitWait, Confidence: infer.Guess, IsToCheck: true})
		}
	}
}

// addForwardedKills adds the kills of the wrappers of each nested script to its own, since sudo and timeout pass signals on.
func (m *processPass) addForwardedKills() {
	scripts := map[scopedPID][]uint32{}
	for script, pids := range m.nested.wrapperPIDs {
		for _, pid := range pids {
			wrapper := scopedPID{m.namespaces[script], int32(pid)}
			scripts[wrapper] = append(scripts[wrapper], script)
		}
	}
	for index := 0; index < len(m.scans) && len(scripts) > 0; index++ {
		for _, kill := range m.scans[index].lifecycle.kills {
			for _, script := range scripts[scopedPID{m.namespaces[index], kill.pid}] {
				if scan := m.scans[script]; scan.span.firstTime <= kill.time && (!scan.lifecycle.hasEnded || kill.time <= scan.span.lastTime) {
					m.kills[script] = append(m.kills[script], kill)
				}
			}
		}
	}
}

// matchForwardedSignal links a signal that a wrapper has sent to the last such kill of a wrapper.
func (m *processPass) matchForwardedSignal(signal processMessage) {
	wrapperPIDs := m.nested.wrapperPIDs[signal.process]
	if !slices.Contains(wrapperPIDs, uint32(signal.pid)) {
		return
	}
	var last accessTime
	for _, kill := range m.kills[signal.process] {
		if kill.signal == signal.signal && last.time <= kill.time && kill.time <= signal.time && slices.Contains(wrapperPIDs, uint32(kill.pid)) {
			last = kill.accessTime
		}
	}
	m.addAccessEdge(0, last, signal.accessTime, infer.Edge{Label: m.label, Rule: infer.RuleKillSignal, Confidence: infer.Likely})
}

// findLauncher returns the process with pid if it ran an unrecorded program at the time of start.
func (m *processPass) findLauncher(start accessTime, pid uint32) (launcher uint32, isFound bool) {
	start.time-- // which excludes the script itself
	launcher, isFound = m.findProcess(processMessage{accessTime: start, pid: int32(pid)})
	if !isFound || pid == 0 {
		return 0, false
	}
	scan := m.scans[launcher]
	isRunning := !scan.lifecycle.hasEnded || scan.span.lastTime >= start.time
	return launcher, scan.isUnrecorded() && isRunning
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
