package shimtest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Log is the event.Log of one script.
type Log struct {
	// Events is indexed by process. Tests may change it.
	Events [][]event.Event

	script         *event.Script
	processes      []event.Process
	eventsByNumber map[uint32][]event.Event
	hashes         map[string]event.Hash // by path
	blobs          map[event.Hash][]byte
	sentFiles      *sentFiles
}

func newLog(argv []string) *Log {
	script := &event.Script{Name: "script", Argv: argv}
	script.WorkingDirectory, _ = os.Getwd() // only relative paths need it
	for number := range 3 {
		script.Descriptors = append(script.Descriptors, event.Inherited{Descriptor: number, Mode: unix.S_IFIFO, Inode: uint64(number)})
	}
	return &Log{script: script, eventsByNumber: map[uint32][]event.Event{}, hashes: map[string]event.Hash{}, blobs: map[event.Hash][]byte{}}
}

func (l *Log) addEvent(number uint32, e event.Event) {
	e.Buffers = l.sentFiles.replaceFileRange(&e)
	if path := string(e.Buffers.Find(event.RoleFilePath)); e.Call == unix.SYS_MMAP && path != "" && e.Buffers.Find(event.RoleFileContent) == nil {
		if e.Buffers.Find(event.RoleSentFile) != nil {
			path = l.sentFiles.waitForPath(binary.LittleEndian.Uint64(e.Buffers.Find(event.RoleFileStatus)[8:]))
		}
		hash, isKnown := l.hashes[path]
		if !isKnown {
			content, _ := os.ReadFile(path) // a missing file fails the replay
			hash = sha256.Sum256(content)
			l.hashes[path], l.blobs[hash] = hash, content
		}
		e.Buffers = e.Buffers.Append(event.RoleFileContent|event.RoleReference, hash[:])
	}
	l.eventsByNumber[number] = append(l.eventsByNumber[number], e)
}

func (l *Log) finish(waitStatus int64) {
	numbers := slices.Sorted(maps.Keys(l.eventsByNumber))
	for _, number := range numbers {
		events := l.eventsByNumber[number]
		start := events[0].Arguments
		process := event.Process{
			Key: event.ProcessKey{Number: number}, Name: l.script.Name, Script: l.script, Parent: slices.Index(numbers, uint32(start[event.StartParent])),
			ForkAccess: start[event.StartForkAccess], PID: uint32(start[event.StartPID]), Recorded: true, EventCount: uint64(len(events)), WaitStatus: waitStatus,
		}
		if process.Parent != event.NoParent {
			process.Name = fmt.Sprintf("%s/%d", l.processes[process.Parent].Name, start[event.StartOrdinal])
			process.WaitStatus = events[len(events)-1].Result
		}
		for index := range events {
			if gap, isGap := event.FindGap(&events[index], process.AccessCount); isGap {
				process.Gaps = append(process.Gaps, gap)
			}
			if events[index].Kind == event.KindEntry {
				process.AccessCount++
			}
		}
		l.processes, l.Events = append(l.processes, process), append(l.Events, events)
	}
}

// ListProcesses implements event.Log.
func (l *Log) ListProcesses() []event.Process { return l.processes }

// ListClockSamples implements event.Log.
func (l *Log) ListClockSamples(string) []event.ClockSample { return nil }

// ReadBlob implements event.Log.
func (l *Log) ReadBlob(_ context.Context, hash event.Hash) ([]byte, error) { return l.blobs[hash], nil }

// OpenEvents implements event.Log.
func (l *Log) OpenEvents(_ context.Context, processIndex int) (event.Reader, error) {
	return &reader{l.Events[processIndex]}, nil
}

type reader struct{ events []event.Event }

func (r *reader) ReadBatch() ([]event.Event, error) {
	const batchSize = 1000
	if len(r.events) == 0 {
		return nil, io.EOF
	}
	batch := r.events[:min(batchSize, len(r.events))]
	r.events = r.events[len(batch):]
	return batch, nil
}

func (r *reader) Close() error { return nil }
