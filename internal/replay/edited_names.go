package replay

import (
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

// addUnselectedRenames tells Options.Sources how the processes that are not replayed changed the
// names of files, up to the last access of a replayed process on their host.
func (s *Session) addUnselectedRenames() {
	s.options.Sources.SetNewNameCheck(s.newNameCheck())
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
// which must not prevent the replay of other processes. It reports whether it has read all events.
func (s *Session) visitAccesses(source *access.Source, processIndex int, visit func(*access.Access, *descriptor.Table) bool) bool {
	reader, err := source.OpenTransient(s.lifetime, processIndex)
	if err != nil {
		return false
	}
	defer reader.Close()
	for {
		e, exited, err := reader.ReadEvent()
		if err != nil || exited != nil && e.Kind == event.KindExit && !visit(exited, reader.GetTable()) {
			return errors.Is(err, io.EOF)
		}
	}
}

// nameChanges has what the processes of one host did to directory entries during the whole run.
type nameChanges struct {
	// counts has the number of removals and renames by base name, since a symbolic link may give an entry another path.
	counts map[string]int
	// isCreated has the targets of the renames that would have failed if those had existed.
	isCreated    map[string]bool
	isIncomplete bool
}

// newNameCheck returns the argument of edit.Sources.SetNewNameCheck. Its first call reads
// the recording, because the gates of a reader do not wait until the removals of other scripts are applied.
func (s *Session) newNameCheck() func(bootID, path string) bool {
	getChanges := sync.OnceValue(s.readNameChanges)
	return func(bootID, path string) bool {
		changes := getChanges()[bootID]
		if changes == nil || changes.isIncomplete || !changes.isCreated[path] {
			return false
		}
		count := 0
		for ; len(path) > 1; path = filepath.Dir(path) {
			count += changes.counts[filepath.Base(path)]
		}
		return count == 1
	}
}

// readNameChanges returns the changes by boot ID.
func (s *Session) readNameChanges() map[string]*nameChanges {
	source, byHost := access.NewSource(s.options.Log), map[string]*nameChanges{}
	for index, summary := range source.ListProcesses() {
		changes := byHost[summary.Script.BootID]
		if changes == nil {
			changes = &nameChanges{counts: map[string]int{}, isCreated: map[string]bool{}}
			byHost[summary.Script.BootID] = changes
		}
		hasGap := slices.ContainsFunc(summary.Gaps, func(gap event.Gap) bool { return gap.Kind != event.GapConcurrentThreads })
		if changes.isIncomplete || hasGap || !s.visitAccesses(source, index, changes.addAccess) {
			changes.isIncomplete = true
		}
	}
	return byHost
}

func (c *nameChanges) addAccess(exited *access.Access, table *descriptor.Table) bool {
	entry := exited.Entry
	if exited.Exit.Result < 0 || !entry.Call.IsRename() && entry.Call.GetEffects().Paths[0] != event.FileRemove {
		return true
	}
	paths := table.ResolvePaths(entry)
	for index, listed := range entry.ListPaths() {
		c.counts[filepath.Base(cmp.Or(paths[index], string(listed.Name)))]++
	}
	if entry.Call == unix.SYS_RENAMEAT2 && entry.Arguments[4]&unix.RENAME_NOREPLACE != 0 {
		c.isCreated[paths[1]] = true
	}
	return true
}
