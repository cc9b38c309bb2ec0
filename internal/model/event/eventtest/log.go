// Package eventtest builds in-memory recordings for tests.
//
//	log := eventtest.NewLog()
//	client := log.AddScript("client", "10.0.0.1")
//	client.ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:6379").SendPayload(3, "PING\r\n")
//	request := client.GetLastAccess()
//	client.ReceivePayload(3, "+PONG\r\n").ExitProcess(0)
//
// All processes share one clock, which advances by TimeStep with every event, so events
// are timed in the order in which the test adds them unless SetTime or SetInterval is used.
package eventtest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"reprise/internal/model/event"
)

const (
	// TimeStep is the number of nanoseconds between consecutive events.
	TimeStep = int64(time.Millisecond)
	// ReferenceClock is the ClockSample.Reference of every host.
	ReferenceClock = "reference"

	firstPID = 1000
	// batchSize is odd and small, so that entries and their exits fall into different batches.
	batchSize = 3
)

// StartTime is the wall-clock time at which the monotonic clock reads 0.
var StartTime = time.Date(2026, time.January, 1, 2, 10, 0, 0, time.UTC)

// Log is an event.Log under construction. It may be read concurrently once it is complete.
type Log struct {
	processes []*Process
	blobs     map[event.Hash][]byte
	samples   map[string][]event.ClockSample
	inodes    map[string]uint64
	now       int64
	// readBlob is that of the log which CopyLog has read, or nil.
	readBlob func(context.Context, event.Hash) ([]byte, error)
}

var _ event.Log = (*Log)(nil)

// NewLog returns an empty log.
func NewLog() *Log {
	return &Log{blobs: map[event.Hash][]byte{}, samples: map[string][]event.ClockSample{}, inodes: map[string]uint64{}}
}

// AddScript starts a script on the host that has the IP address hostAddress, which is
// also its Host and BootID. Access 1 is the execve of argv, which defaults to name.
func (l *Log) AddScript(name, hostAddress string, argv ...string) *Process {
	if len(argv) == 0 {
		argv = []string{name}
	}
	if l.samples[hostAddress] == nil {
		l.SetClockOffset(hostAddress, 0, 0)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d", name, len(l.processes)))
	script := &event.Script{
		ID: event.ScriptID(digest[:]), Run: "test", Name: name, Host: hostAddress, BootID: hostAddress,
		HostAddresses: []string{hostAddress}, PID: l.getNextPID(), Argv: argv, WorkingDirectory: "/",
		StartTime: StartTime.Add(time.Duration(l.now)),
	}
	summary := event.Process{Key: event.ProcessKey{Script: script.ID, Number: event.RootProcess}, Name: name, Script: script, Parent: event.NoParent}
	return l.startProcess(summary, 0, 0).ExecProgram(argv...)
}

func (l *Log) getNextPID() uint32 { return firstPID + uint32(len(l.processes)) }

func (l *Log) startProcess(summary event.Process, parentNumber uint32, ordinal int) *Process {
	summary.PID, summary.Recorded, summary.WaitStatus = cmp.Or(summary.PID, l.getNextPID()), true, event.UnknownStatus
	process := &Process{Process: summary, Index: len(l.processes), log: l, localAddresses: map[int][]byte{}}
	l.processes = append(l.processes, process)
	return process.AppendEvent(event.Event{Kind: event.KindStart, Arguments: [event.MaxArgumentCount]uint64{
		event.StartParent: uint64(parentNumber), event.StartOrdinal: uint64(ordinal),
		event.StartPID: uint64(summary.PID), event.StartForkAccess: summary.ForkAccess,
	}})
}

// SetClockOffset replaces the clock samples of a host: ReferenceClock reads the host's
// monotonic time plus offset, within errorBound.
func (l *Log) SetClockOffset(hostAddress string, offset, errorBound time.Duration) {
	l.samples[hostAddress] = []event.ClockSample{{
		Realtime: StartTime.Add(offset).UnixNano(), Reference: ReferenceClock, Offset: int64(offset), ErrorBound: int64(errorBound),
	}}
}

// AddBlob stores content and returns the hash for a RoleReference buffer.
func (l *Log) AddBlob(content []byte) event.Hash {
	hash := event.Hash(sha256.Sum256(content))
	l.blobs[hash] = content
	return hash
}

// ListProcesses implements event.Log.
func (l *Log) ListProcesses() []event.Process {
	summaries := make([]event.Process, len(l.processes))
	for index, process := range l.processes {
		summaries[index] = process.Process
	}
	return summaries
}

// OpenEvents implements event.Log.
func (l *Log) OpenEvents(_ context.Context, processIndex int) (event.Reader, error) {
	if processIndex < 0 || processIndex >= len(l.processes) {
		return nil, fmt.Errorf("process index %d is outside [0, %d)", processIndex, len(l.processes))
	}
	return &reader{remaining: l.processes[processIndex].Events}, nil
}

// ReadBlob implements event.Log.
func (l *Log) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	if l.readBlob != nil {
		return l.readBlob(ctx, hash)
	}
	content, isPresent := l.blobs[hash]
	if !isPresent {
		return nil, fmt.Errorf("blob %s does not exist", hash)
	}
	return content, nil
}

// ListClockSamples implements event.Log.
func (l *Log) ListClockSamples(bootID string) []event.ClockSample { return l.samples[bootID] }

type reader struct{ remaining []event.Event }

func (r *reader) ReadBatch() ([]event.Event, error) {
	if len(r.remaining) == 0 {
		return nil, io.EOF
	}
	batch := slices.Clip(r.remaining[:min(batchSize, len(r.remaining))])
	r.remaining = r.remaining[len(batch):]
	return batch, nil
}

func (r *reader) Close() error { return nil }
