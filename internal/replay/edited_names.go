package replay

import (
	"slices"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

// addUnselectedRenames tells Options.Sources how the processes that are not replayed changed the
// names of files, up to the last access of a replayed process on their host.
func (s *Session) addUnselectedRenames() {
	if !slices.Contains(s.processes, nil) || !s.options.Sources.HasDirectory() {
		return
	}
	summaries, source := s.options.Log.ListProcesses(), access.NewSource(s.options.Log)
	endTimes, editors := map[string]int64{}, map[*event.Script]*edit.Process{}
	for _, index := range s.options.Selected {
		bootID := summaries[index].Script.BootID
		s.visitAccesses(source, index, func(exited *access.Access, _ *descriptor.Table) bool {
			endTimes[bootID] = max(endTimes[bootID], exited.Exit.Time)
			return true
		})
	}
	children, isVisited := map[[2]uint64]int{}, make([]bool, len(summaries))
	for index := range summaries {
		children[[2]uint64{uint64(summaries[index].Parent), summaries[index].ForkAccess}] = index
	}
	// The calls of a child are applied at its fork, which is their order if its parent waits for it.
	var applyCalls func(index int)
	applyCalls = func(index int) {
		script := summaries[index].Script
		if isVisited[index] || s.processes[index] != nil || endTimes[script.BootID] == 0 {
			return
		}
		if isVisited[index] = true; editors[script] == nil {
			editors[script] = s.options.Sources.NewProcess(summaries[index].PID, script.BootID)
			editors[script].KeepAllNames()
		}
		s.visitAccesses(source, index, func(exited *access.Access, table *descriptor.Table) bool {
			entry := exited.Entry
			if entry.Time > endTimes[script.BootID] {
				return false
			}
			if child, isFork := children[[2]uint64{uint64(index), entry.Access}]; isFork {
				applyCalls(child)
			} else if edit.MayChangeServedFile(entry.Call) && (!entry.Call.IsOpen() || entry.IsWritingOpen()) {
				_ = editors[script].ApplyFileCall(entry, exited.Exit, table) // only an open for reading has an error
			}
			return true
		})
	}
	for index := range summaries {
		applyCalls(index)
	}
}

// visitAccesses calls visit at each Exit of a process until it returns false. It stops at unreadable events,
// which must not prevent the replay of other processes.
func (s *Session) visitAccesses(source *access.Source, processIndex int, visit func(*access.Access, *descriptor.Table) bool) {
	reader, err := source.OpenTransient(s.lifetime, processIndex)
	if err != nil {
		return
	}
	defer reader.Close()
	for {
		e, exited, err := reader.ReadEvent()
		if err != nil || exited != nil && e.Kind == event.KindExit && !visit(exited, reader.GetTable()) {
			return
		}
	}
}
