package agent

// In a container's PID namespace a process knows only its inner ID. The agent watches the first process of the
// namespace in its place, whose end kills all others, and learns of an earlier end from the wait of the parent.
// Only for an orphan does it search /proc for the outer ID.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

// readProcessIDs returns the IDs of a process from the agent's namespace inwards, and that of its parent.
// A process that has ended has none.
func readProcessIDs(directory string) (ids []uint32, parentID string) {
	status, _ := os.ReadFile(filepath.Join(directory, "status"))
	for line := range strings.Lines(string(status)) {
		switch name, values, _ := strings.Cut(line, ":"); name {
		case "PPid":
			parentID = strings.TrimSpace(values)
		case "NSpid":
			for value := range strings.FieldsSeq(values) {
				id, _ := strconv.ParseUint(value, 10, 32)
				ids = append(ids, uint32(id))
			}
		}
	}
	return ids, parentID
}

// findInitPID returns the Script.InitPID of a client that says that it has the ID innerPID.
func findInitPID(client peer, innerPID uint32) (uint32, error) {
	ids, parentID := readProcessIDs(fmt.Sprint("/proc/", client.pid))
	depth := len(ids)
	if depth < 2 || ids[depth-1] != innerPID {
		return 0, fmt.Errorf("the script has PID %d, but %d in the agent's PID namespace", innerPID, client.pid)
	}
	for ; len(ids) == depth; ids, parentID = readProcessIDs("/proc/" + parentID) {
		if ids[depth-1] == 1 {
			return ids[0], nil
		}
	}
	// An ancestor has joined the namespace, as with "podman exec". Only the script's user may compare namespaces.
	return runAs(client.credentials, func() (uint32, error) { return searchInitPID(client.pid) })
}

func searchInitPID(memberPID uint32) (uint32, error) {
	expected, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", memberPID))
	if err != nil {
		return 0, fmt.Errorf("identify the script's PID namespace: %w", err)
	}
	directories, _ := filepath.Glob("/proc/[1-9]*") // the pattern is valid
	for _, directory := range directories {
		if actual, _ := os.Readlink(directory + "/ns/pid"); actual != expected {
			continue
		}
		if ids, _ := readProcessIDs(directory); len(ids) > 0 && ids[len(ids)-1] == 1 {
			return ids[0], nil
		}
	}
	return 0, errors.New("the first process of the script's PID namespace is neither its ancestor nor of its user")
}

// markReapedChild ends the child in a PID namespace whose end e reports. Only one that was killed or is unrecorded has no End by then.
func (p *process) markReapedChild(e *event.Event) {
	if p.source.InitPID == 0 || e.Kind != event.KindExit {
		return
	}
	if number := e.Buffers.Find(event.RoleChild); len(number) == 4 {
		const maxChildCount = 4096 // a parent that ignores SIGCHLD never waits
		if p.childNumbers == nil || len(p.childNumbers) == maxChildCount {
			p.childNumbers = map[uint32]uint32{}
		}
		p.childNumbers[uint32(e.Result)] = binary.LittleEndian.Uint32(number)
	}
	wait, isEnd := segment.ParseWait(e)
	if !isEnd {
		return
	}
	// The script's processes may lack a child that was forked during this pass.
	for _, child := range p.script.reader.ListProcesses() {
		number, isKnown := p.childNumbers[wait.PID]
		isReaped := child.Number == number || !isKnown && p.hasLostState && child.Parent == p.source.Number && child.PID == wait.PID
		if isReaped && child.PID != 1 {
			child.MarkExited(event.UnknownStatus)
		}
	}
	delete(p.childNumbers, wait.PID)
}

// orphanSearch is the state of watchOrphan for one process.
type orphanSearch struct {
	parent    *ring.Process
	task      *heldTask[[]uint32]
	isApplied bool
	// hasLostAncestor says that the process with the InitPID has ended, and may only have joined its namespace.
	hasLostAncestor bool
}

// noteWatchedExit takes the end of the process pid, which is p or stands for it. Only the first process of a namespace kills the others.
func (p *process) noteWatchedExit(pid int, waitStatus int64) {
	initPID := p.source.InitPID
	maySurvive := uint32(pid) == initPID && p.source.PID > 1 && p.source.Number != event.RootProcess && initPID != p.script.Script.InitPID
	hasParentInside := true // also if the parent has ended
	for other := range p.script.processes {
		if !maySurvive {
			break
		}
		maySurvive = other.InitPID != initPID || other.PID != 1
		hasParentInside = hasParentInside && (other.Number != p.source.Parent || other.InitPID == initPID)
	}
	if maySurvive && hasParentInside && !p.orphanSearch.hasLostAncestor {
		p.orphanSearch = orphanSearch{hasLostAncestor: true}
	} else {
		p.markExited(waitStatus)
	}
}

// listRingUsers returns the outer IDs of the processes with the ID innerPID that use the ring file ringName.
func listRingUsers(innerPID uint32, ringName string) []uint32 {
	candidates := []uint32{}
	directories, _ := filepath.Glob("/proc/[1-9]*") // the pattern is valid
	for _, directory := range directories {
		if ids, _ := readProcessIDs(directory); len(ids) >= 2 && ids[len(ids)-1] == innerPID && usesRing(directory, ringName) {
			candidates = append(candidates, ids[0])
		}
	}
	return candidates
}

// usesRing reads the mappings twice, since a process has only a descriptor of the ring during an exec.
func usesRing(directory, ringName string) bool {
	isMapped := func() bool {
		content, _ := os.ReadFile(directory + "/maps")
		return strings.Contains(string(content), ringName)
	}
	if isMapped() {
		return true
	}
	links, _ := filepath.Glob(directory + "/fd/*") // the pattern is valid
	return slices.ContainsFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		return strings.HasSuffix(target, ringName)
	}) || isMapped()
}

// watchOrphan follows a visit of a drained process that has not ended. It returns false while it is finding out whether p is alive.
func (a *Agent) watchOrphan(p *process) (isSettled bool) {
	source, search := p.source, &p.orphanSearch
	if source.InitPID == 0 || source.PID <= 1 || source.Number == event.RootProcess || search.isApplied {
		return true
	}
	if search.task == nil {
		if !search.hasLostAncestor && search.hasRunningParent(p) {
			return true
		}
		innerPID, initPID := source.PID, source.InitPID
		ringName, hasLostAncestor := filepath.Base(p.script.pathPrefix)+ringSuffix, search.hasLostAncestor
		search.task = startHeldTask(a, p, func() []uint32 {
			// In a joined namespace, an orphan no longer descends from the process initPID.
			if ids, _ := readProcessIDs(fmt.Sprint("/proc/", initPID)); hasLostAncestor || len(ids) > 0 && ids[len(ids)-1] != 1 {
				return listRingUsers(innerPID, ringName)
			}
			return listOuterPIDs(innerPID, initPID)
		})
	}
	search.isApplied = search.task.isDone
	switch candidates := search.task.result; {
	case candidates == nil: // the search is running or has timed out
	case len(candidates) == 0:
		p.markExited(event.UnknownStatus)
	case len(candidates) == 1:
		a.exits.forgetProcess(p)
		a.logIfFailed("cannot watch an orphan in a container", a.exits.watchProcess(p, int(candidates[0]), 0))
	}
	if search.hasLostAncestor && search.isApplied && !p.hasExited && p.watchedPID == 0 {
		p.markExited(event.UnknownStatus) // nothing else would end it
	}
	return false
}

func (s *orphanSearch) hasRunningParent(p *process) bool {
	if s.parent == nil {
		for source := range p.script.processes {
			if source.Number == p.source.Parent {
				s.parent = source
			}
		}
	}
	return s.parent != nil && !s.parent.HasEnded()
}

// listOuterPIDs returns the processes with the ID innerPID, except those that descend from the first process of another container.
// It returns nil unless it could read every process.
func listOuterPIDs(innerPID, initPID uint32) []uint32 {
	directories, _ := filepath.Glob("/proc/[1-9]*") // the pattern is valid
	if !slices.Contains(directories, fmt.Sprint("/proc/", initPID)) {
		return nil // the container has ended, or /proc hides it
	}
	candidates := []uint32{}
	for _, directory := range directories {
		ids, parentID := readProcessIDs(directory)
		if _, err := os.Stat(directory); ids == nil && err == nil {
			return nil // as at the limit of descriptors
		}
		if len(ids) < 2 || ids[len(ids)-1] != innerPID {
			continue
		}
		outerPID, initPIDs := ids[0], []uint32{}
		for ; len(ids) >= 2; ids, parentID = readProcessIDs("/proc/" + parentID) {
			if ids[len(ids)-1] == 1 {
				initPIDs = append(initPIDs, ids[0])
			}
		}
		if len(initPIDs) == 0 || slices.Contains(initPIDs, initPID) {
			candidates = append(candidates, outerPID)
		}
	}
	return candidates
}
