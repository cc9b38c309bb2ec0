package access

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Source opens readers for the processes of one recording. A child starts with a copy of
// its parent's descriptor table, which the Source obtains by reading the parent once.
// It is safe for concurrent use.
type Source struct {
	// FindPosition may be replaced before any reader is opened.
	FindPosition PositionFinder

	log       event.Log
	processes []event.Process
	children  []map[uint64]int // by parent: fork access to child index

	// forkMutexes keep the children of one parent from each reading it.
	forkMutexes sync.Map // parent index to *sync.Mutex
	mutex       sync.Mutex
	startTables []*descriptor.Table // never modified once set
	// lastTables has, by parent, the latest of those. Its children share one while its descriptors do not change.
	lastTables map[int]*descriptor.Table
}

// NewSource returns a Source for log.
func NewSource(log event.Log) *Source {
	source := &Source{log: log, lastTables: map[int]*descriptor.Table{}}
	source.FindPosition = func(int, uint64) (*Position, uint64) { return nil, math.MaxUint64 }
	source.AddProcesses()
	return source
}

// AddProcesses takes in the processes that have been appended to the log. No other call may be running.
func (s *Source) AddProcesses() {
	knownCount := len(s.processes)
	s.processes = s.log.ListProcesses()
	for index := knownCount; index < len(s.processes); index++ {
		s.children, s.startTables = append(s.children, nil), append(s.startTables, nil)
		if process := &s.processes[index]; process.Parent >= 0 && process.Parent < index {
			if s.children[process.Parent] == nil {
				s.children[process.Parent] = map[uint64]int{}
			}
			s.children[process.Parent][process.ForkAccess] = index
		}
	}
}

// ListProcesses returns the processes of the log.
func (s *Source) ListProcesses() []event.Process { return s.processes }

// PrefetchAccesses is that of the log, if it is an event.PrefetchingLog.
func (s *Source) PrefetchAccesses(processIndex int, ranges ...event.AccessRange) {
	if log, canPrefetch := s.log.(event.PrefetchingLog); canPrefetch {
		log.PrefetchAccesses(processIndex, ranges)
	}
}

// Open returns a reader at the start of a process.
func (s *Source) Open(ctx context.Context, processIndex int) (*Reader, error) {
	return s.openReader(ctx, processIndex, nil, s.log.OpenEvents)
}

// OpenTransient returns a faster reader, for ReadEvent only. An event, an access and their buffers
// are valid until the next call, except for pending accesses and the last Entry.
func (s *Source) OpenTransient(ctx context.Context, processIndex int) (*Reader, error) {
	return s.OpenAt(ctx, processIndex, nil)
}

// OpenResumable is OpenAt with the given events, which follow position. ReadEvent may be called again after their error.
func (s *Source) OpenResumable(ctx context.Context, processIndex int, position *Position, events event.Reader) (*Reader, error) {
	reader, err := s.openReader(ctx, processIndex, position, func(context.Context, int) (event.Reader, error) { return events, nil })
	if err == nil {
		reader.isTransient = true
	}
	return reader, err
}

func (s *Source) openReader(ctx context.Context, processIndex int, position *Position,
	openEvents func(context.Context, int) (event.Reader, error)) (*Reader, error) {
	if position == nil {
		table, err := s.NewStartTable(ctx, processIndex)
		if err != nil {
			return nil, err
		}
		position = &Position{table: table, lastEntry: &event.Event{}}
	}
	process := &s.processes[processIndex]
	events, err := openEvents(ctx, processIndex)
	if err != nil {
		return nil, fmt.Errorf("open events of process %s: %w", process.Name, err)
	}
	state := &processState{index: processIndex, resolver: event.Resolver{Log: s.log}, clock: NewClock(s.log, process.Script)}
	resolveBuffers := func(buffers event.Buffers) (event.Buffers, error) {
		return state.resolver.ResolvePayloads(ctx, buffers)
	}
	for _, entered := range position.pending {
		entered.process = state
	}
	return &Reader{
		source: s, resolveBuffers: resolveBuffers, process: state, events: events,
		table: position.table, pending: position.pending, lastEntry: position.lastEntry, nextIndex: position.nextIndex,
	}, nil
}

// NewStartTable returns the descriptor table with which a process starts. It is empty if
// the fork that created the process lies in a gap.
func (s *Source) NewStartTable(ctx context.Context, processIndex int) (*descriptor.Table, error) {
	if processIndex < 0 || processIndex >= len(s.processes) {
		return nil, fmt.Errorf("process index %d is outside 0..%d", processIndex, len(s.processes)-1)
	}
	process := &s.processes[processIndex]
	if process.Parent < 0 || process.Parent >= processIndex {
		return descriptor.NewTable(processIndex, process.Script), nil
	}
	if s.getStartTable(processIndex) == nil {
		if err := s.readForks(ctx, processIndex); err != nil {
			return nil, err
		}
	}
	if table := s.getStartTable(processIndex); table != nil {
		return table.Fork(processIndex, process.PID), nil
	}
	return descriptor.NewTable(processIndex, &event.Script{PID: process.PID}), nil
}

// readForks reads the parent of a child between the positions around the fork, which saves the table of every child there.
func (s *Source) readForks(ctx context.Context, childIndex int) error {
	parentIndex := s.processes[childIndex].Parent
	stored, _ := s.forkMutexes.LoadOrStore(parentIndex, &sync.Mutex{})
	mutex, _ := stored.(*sync.Mutex)
	mutex.Lock()
	defer mutex.Unlock()
	if s.getStartTable(childIndex) != nil {
		return nil
	}
	position, endAccess := s.FindPosition(parentIndex, s.processes[childIndex].ForkAccess)
	var lastFork uint64
	for forkAccess := range s.children[parentIndex] {
		if forkAccess <= endAccess {
			lastFork = max(lastFork, forkAccess)
		}
	}
	if position != nil {
		s.PrefetchAccesses(parentIndex, event.AccessRange{First: position.GetEnteredCount(), Last: lastFork})
	}
	reader, err := s.OpenAt(ctx, parentIndex, position)
	if err != nil {
		return err
	}
	for err == nil && reader.GetEnteredCount() < lastFork {
		_, _, err = reader.ReadEvent()
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, reader.Close())
}

// HasChild reports whether the log has the process that a fork has created.
func (s *Source) HasChild(parentIndex int, forkAccess uint64) bool {
	_, hasChild := s.children[parentIndex][forkAccess]
	return hasChild
}

// ForgetTables frees the tables that a process which has ended started with and passed on. They are read again if they are needed.
func (s *Source) ForgetTables(processIndex int) {
	s.forkMutexes.Delete(processIndex)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startTables[processIndex] = nil
	delete(s.lastTables, processIndex)
}

func (s *Source) getStartTable(processIndex int) *descriptor.Table {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.startTables[processIndex]
}

func (s *Source) saveStartTable(childIndex int, parentTable *descriptor.Table) {
	child := &s.processes[childIndex]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := s.lastTables[child.Parent]; last == nil || !last.IsEquivalent(parentTable) {
		s.lastTables[child.Parent] = parentTable.Fork(childIndex, child.PID)
	}
	s.startTables[childIndex] = s.lastTables[child.Parent]
}
