// Package growing presents the successive recordings of a running run as one log, whose readers
// pause at the end of what has been saved and resume with the next recording.
//
// A new process changes the indexes of a recording's processes, so a Log numbers them in the order in which
// its user adds them. What a reader has returned must be a prefix of every later recording, which Advance checks.
package growing

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"reprise/internal/model/event"
)

var (
	// ErrPaused is the error of a Reader whose next event is not saved yet, or is not before its Horizon.
	ErrPaused = errors.New("the reader has no further event yet")
	// ErrChanged says that a recording contradicts what has been read, so that the work has to start again.
	ErrChanged = errors.New("a late tail has changed events that were already read")
	// ErrDeclined says that no result is available for this recording, but that later ones may have one.
	ErrDeclined = errors.New("the recording cannot be completed from the work done so far")
	// ErrInterrupted is an ErrDeclined for a result that is no longer needed.
	ErrInterrupted = fmt.Errorf("%w: a later one has superseded it", ErrDeclined)
)

// Log is an event.Log of the processes that have been added. The zero Log has no recording yet.
// Advance and AddProcess must not overlap any other call.
type Log struct {
	event.Log `snapshot:"-"` // the current recording
	// recorded are the processes of that.
	recorded  []event.Process `snapshot:"-"`
	processes []event.Process
	// readers has a nil element after ReleaseReader.
	readers []*Reader
	// indexes has the index in the current recording of each added process, and numbers is its inverse, or -1.
	indexes, numbers []int
}

// Advance replaces the recording. It changes nothing if it fails. The error is ErrDeclined if next is older than what has been read.
func (l *Log) Advance(next event.Log) error {
	processes := next.ListProcesses()
	indexes := l.findIndexes(processes)
	numbers := slices.Repeat([]int{-1}, len(processes))
	for number, reader := range l.readers {
		known := &l.processes[number]
		if reader == nil {
			reader = &Reader{nextIndex: known.EventCount, isFinished: true}
		}
		index := indexes[number]
		switch {
		case index < 0 || processes[index].EventCount < reader.nextIndex:
			return fmt.Errorf("%w: it lacks events of process %s", ErrDeclined, known.Name)
		case !reader.isPrefixOf(&processes[index]) || known.ForkAccess != processes[index].ForkAccess || known.Parent != getParentNumber(numbers, &processes[index]):
			return fmt.Errorf("process %s: %w", known.Name, ErrChanged)
		}
		numbers[index] = number
	}
	l.Log, l.recorded, l.indexes, l.numbers = next, processes, indexes, numbers
	l.Close()
	for number, index := range indexes {
		l.processes[number] = l.convertProcess(index)
	}
	return nil
}

// findIndexes returns the index in processes of each known process, or -1. A later recording usually only inserts
// processes, and then one pass finds all, without a map.
func (l *Log) findIndexes(processes []event.Process) []int {
	indexes, index := make([]int, len(l.processes)), 0
	for _, number := range l.numbers {
		if number < 0 {
			continue
		}
		for index < len(processes) && processes[index].Key != l.processes[number].Key {
			index++
		}
		indexes[number] = index
	}
	if index < len(processes) {
		return indexes
	}
	byKey := make(map[event.ProcessKey]int, len(processes))
	for index := range processes {
		byKey[processes[index].Key] = index + 1
	}
	for number := range indexes {
		indexes[number] = byKey[l.processes[number].Key] - 1
	}
	return indexes
}

func getParentNumber(numbers []int, process *event.Process) int {
	if process.Parent == event.NoParent {
		return event.NoParent
	}
	return numbers[process.Parent]
}

func (l *Log) convertProcess(index int) event.Process {
	process := l.recorded[index]
	process.Parent = getParentNumber(l.numbers, &process)
	return process
}

// AddProcess numbers the process with that index in the current recording, after its ancestors, unless it has a number.
func (l *Log) AddProcess(index int) {
	if l.numbers[index] >= 0 {
		return
	}
	if parent := l.recorded[index].Parent; parent != event.NoParent {
		l.AddProcess(parent)
	}
	l.numbers[index] = len(l.processes)
	l.readers = append(l.readers, &Reader{Horizon: math.MaxInt64, Floor: math.MinInt64, log: l, number: len(l.processes)})
	l.indexes, l.processes = append(l.indexes, index), append(l.processes, l.convertProcess(index))
}

// GetNumber returns the number of the process with that index in the current recording, or -1.
func (l *Log) GetNumber(index int) int { return l.numbers[index] }

// GetIndex returns the index of an added process in the current recording.
func (l *Log) GetIndex(number int) int { return l.indexes[number] }

// GetReader returns the only resumable reader of an added process, or nil after ReleaseReader.
func (l *Log) GetReader(number int) *Reader { return l.readers[number] }

// ReleaseReader frees the reader of a process if that has returned all its events, and no gap.
func (l *Log) ReleaseReader(number int) {
	if reader := l.readers[number]; reader != nil && reader.isFinished && len(reader.gaps) == 0 {
		l.readers[number] = nil
	}
}

// ListProcesses implements event.Log.
func (l *Log) ListProcesses() []event.Process { return l.processes }

// OpenEvents implements event.Log. Its reader ends with the current recording.
func (l *Log) OpenEvents(ctx context.Context, number int) (event.Reader, error) {
	return l.Log.OpenEvents(ctx, l.indexes[number])
}

// Close releases what the readers hold of the current recording.
func (l *Log) Close() {
	for _, reader := range l.readers {
		if reader != nil {
			reader.closeSource()
		}
	}
}

// IsRunning reports whether a later recording may have further events of a process.
func IsRunning(process *event.Process) bool {
	return slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapStillRunning })
}
