package task

import (
	"context"

	"reprise/internal/model/event"
)

// SelectProcesses returns the processes that a Handler sees. One whose parent is not in reads has event.NoParent.
func SelectProcesses(log event.Log, reads []Read) []event.Process {
	all, selected, indexes := log.ListProcesses(), make([]event.Process, len(reads)), make(map[int]int, len(reads))
	for index, read := range reads {
		selected[index], indexes[read.Process] = all[read.Process], index
	}
	for index := range selected {
		parent, isSelected := indexes[selected[index].Parent]
		if selected[index].Parent = parent; !isSelected {
			selected[index].Parent = event.NoParent
		}
	}
	return selected
}

// selection is the log of a task that runs locally.
type selection struct {
	event.Log
	reads     []Read
	processes []event.Process
}

func newSelection(log event.Log, reads []Read) *selection {
	return &selection{log, reads, SelectProcesses(log, reads)}
}

func (s *selection) ListProcesses() []event.Process { return s.processes }

func (s *selection) OpenEvents(ctx context.Context, index int) (event.Reader, error) {
	return s.Log.OpenEvents(ctx, s.reads[index].Process)
}

func (s *selection) OpenTransientEvents(ctx context.Context, index int) (event.Reader, error) {
	if log, isTransient := s.Log.(event.TransientLog); isTransient {
		return log.OpenTransientEvents(ctx, s.reads[index].Process)
	}
	return s.OpenEvents(ctx, index)
}

func (s *selection) OpenTransientEventsAt(ctx context.Context, index int, access uint64) (event.Reader, error) {
	if log, isSeekable := s.Log.(event.SeekableLog); isSeekable {
		return log.OpenTransientEventsAt(ctx, s.reads[index].Process, access)
	}
	return s.OpenTransientEvents(ctx, index)
}
