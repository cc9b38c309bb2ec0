package agent

// In a container's PID namespace a process knows only its inner ID. The agent watches the first process of the
// namespace in its place, whose end kills all others, and learns of an earlier end from the wait of the parent.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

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
		if child.Number == p.childNumbers[wait.PID] && child.PID != 1 {
			child.MarkExited(event.UnknownStatus)
		}
	}
	delete(p.childNumbers, wait.PID)
}
