package replay

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// maxSearchedEventCount bounds the events that are read to explain one divergence.
const maxSearchedEventCount = 20_000_000

// foreignWriteSearch looks for a change that another process made to the memory of one that has diverged: through /proc/PID/mem,
// process_vm_writev or ptrace, or by overwriting a library. The events of the diverged process do not show such a change.
type foreignWriteSearch struct {
	log        event.Log
	eventCount int
	// The process and the ancestors whose memory it has inherited, from the start of their program to the divergence.
	processIDs         []uint32
	startTime, endTime int64
	mappingTimes       map[[2]uint64]int64 // of code, by device and inode
	detail             string              // of what was found
	touchedFile        string
}

// findForeignWrite returns the gap that explains why the process did not make the expected call, or else Divergence.TouchedFile.
func (p *process) findForeignWrite(expected *event.Event) (gap *event.Gap, touchedFile string) {
	ctx, endIndex := p.session.lifetime, uint64(math.MaxUint64)
	if expected != nil {
		endIndex = expected.Index
	}
	search := foreignWriteSearch{log: p.session.options.Log, endTime: math.MaxInt64, mappingTimes: map[[2]uint64]int64{}}
	search.addMemoryOwner(ctx, p.index, func(e *event.Event) bool {
		if e.Index >= endIndex && e.Time != 0 {
			search.endTime = min(search.endTime, e.Time)
		}
		return e.Index >= endIndex
	})
	summaries := search.log.ListProcesses()
	for _, isSameScript := range []bool{true, false} {
		for index := range summaries {
			if writer := &summaries[index]; writer.Script.BootID == p.summary.Script.BootID && (writer.Key.Script == p.summary.Key.Script) == isSameScript {
				search.checkWriter(ctx, index, writer.Name)
			}
		}
	}
	if search.detail == "" {
		return nil, search.touchedFile
	}
	return &event.Gap{Kind: event.GapUnsupportedCall, FirstAccess: 1, Detail: search.detail}, ""
}

// visitEvents ignores an unreadable log, since the divergence is reported anyway.
func (s *foreignWriteSearch) visitEvents(ctx context.Context, processIndex int, visit func(*event.Event)) {
	isOver := func() bool { return s.detail != "" || s.eventCount >= maxSearchedEventCount }
	if isOver() {
		return
	}
	reader, err := s.log.OpenEvents(ctx, processIndex)
	if err != nil {
		return
	}
	defer reader.Close()
	for err == nil && !isOver() {
		var batch []event.Event
		batch, err = reader.ReadBatch()
		s.eventCount += len(batch)
		for index := range batch {
			visit(&batch[index])
		}
	}
}

// getInode returns the device and inode of the RoleFileStatus of e, or zeros.
func getInode(e *event.Event) [2]uint64 {
	status, _ := e.GetFileStatus()
	return [2]uint64{status.Device, status.Inode}
}

// addMemoryOwner adds the program that a process runs at the first event for which isPastEnd is true.
func (s *foreignWriteSearch) addMemoryOwner(ctx context.Context, processIndex int, isPastEnd func(*event.Event) bool) {
	owner, hasEnded := &s.log.ListProcesses()[processIndex], false
	var mappings []*event.Event
	var time int64
	s.visitEvents(ctx, processIndex, func(e *event.Event) {
		time, hasEnded = max(time, e.Time), isPastEnd(e) || hasEnded
		switch {
		case e.Kind == event.KindEnd && e.Buffers.Find(event.RoleChangedFile) != nil:
			s.detail = fmt.Sprintf("the modification time of the mapped file %q changed, so it may have been modified in place", e.Buffers.Find(event.RoleChangedFile))
		case e.Kind == event.KindEnd && e.Buffers.Find(event.RoleTouchedFile) != nil:
			s.touchedFile = string(e.Buffers.Find(event.RoleTouchedFile))
		case hasEnded:
		case isExecExit(e):
			s.startTime, mappings = time, nil
		case e.Call == unix.SYS_MMAP && e.Arguments[2]&unix.PROT_EXEC != 0 && e.Buffers.Find(event.RoleFileStatus) != nil:
			mappings = append(mappings, &event.Event{Time: time, Buffers: e.Buffers})
		}
	})
	for _, mapping := range mappings {
		s.mappingTimes[getInode(mapping)] = mapping.Time
	}
	if s.processIDs = append(s.processIDs, owner.PID); s.startTime == 0 && owner.Parent != event.NoParent {
		s.addMemoryOwner(ctx, owner.Parent, func(e *event.Event) bool { return e.Access >= owner.ForkAccess })
	}
}

func (s *foreignWriteSearch) checkWriter(ctx context.Context, processIndex int, name string) {
	writingOpens := map[uint32]*event.Event{} // by thread
	s.visitEvents(ctx, processIndex, func(e *event.Event) {
		switch entry := writingOpens[e.Thread]; {
		case e.GetErrno() != 0:
		case e.Call == event.CallUnsupported:
			call := event.Call(e.Arguments[0])
			if call == unix.SYS_PROCESS_VM_WRITEV && slices.Contains(s.processIDs, uint32(e.Arguments[1])) ||
				call == unix.SYS_PTRACE && slices.Contains(ptraceWrites, e.Arguments[1]) && slices.Contains(s.processIDs, uint32(e.Arguments[2])) {
				s.detail = fmt.Sprintf("%s changed the process with %v", name, call)
			}
		case e.Kind == event.KindEntry && e.Time <= s.endTime && e.IsWritingOpen():
			writingOpens[e.Thread] = e
		case e.Kind == event.KindExit && entry != nil && entry.Access == e.Access:
			path := string(e.Buffers.Find(event.RoleFilePath))
			if path == "" {
				path = string(entry.Buffers.Find(event.RolePath))
			}
			if mappingTime, isMapped := s.mappingTimes[getInode(e)]; isMapped && e.Time > mappingTime || e.Time > s.startTime && s.isOwnMemoryFile(path) {
				s.detail = fmt.Sprintf("%s opened %q for writing, which changes the memory of the process", name, path)
			}
		}
	})
}

var ptraceWrites = []uint64{unix.PTRACE_POKETEXT, unix.PTRACE_POKEDATA, unix.PTRACE_POKEUSR, unix.PTRACE_SETREGS, unix.PTRACE_SETFPREGS, unix.PTRACE_SETREGSET}

func (s *foreignWriteSearch) isOwnMemoryFile(path string) bool {
	return memoryFile.MatchString(path) && slices.ContainsFunc(s.processIDs, func(id uint32) bool { return strings.HasPrefix(path, fmt.Sprintf("/proc/%d/", id)) })
}
