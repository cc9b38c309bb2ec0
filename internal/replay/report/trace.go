// Package report writes what a replay shows its user: the scripts' output, the trace and the summary.
//
// Scripts write concurrently and their bytes are untrusted, so the console (output.go) masks and escapes
// what reaches a terminal. The summary (summary.go) is built once from the replay's result, and is then
// written as text or as JSON, so that the two cannot disagree.
package report

import (
	"bufio"
	"encoding/json"
	"io"
	"strconv"
	"sync"

	"reprise/internal/model/event"
)

// Trace writes one JSON line for each entry and exit. It is safe for concurrent use.
type Trace struct {
	prefixes [][]byte // by process

	mutex  sync.Mutex
	output *bufio.Writer
}

// NewTrace returns a buffered trace. The caller ends with Flush.
func NewTrace(output io.Writer, processes []event.Process) *Trace {
	trace := &Trace{output: bufio.NewWriterSize(output, 1<<20)}
	for _, process := range processes {
		name, _ := json.Marshal(process.Name) // a string always encodes
		trace.prefixes = append(trace.prefixes, []byte(`{"process":`+string(name)+`,"access":`))
	}
	return trace
}

// WriteEvent is a replay.Options.Observe.
func (t *Trace) WriteEvent(processIndex int, e *event.Event) error {
	suffix := `,"phase":"entry"}` + "\n"
	if e.Kind == event.KindExit {
		suffix = `,"phase":"exit"}` + "\n"
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	line := strconv.AppendUint(append(t.output.AvailableBuffer(), t.prefixes[processIndex]...), e.Access, 10)
	_, err := t.output.Write(append(line, suffix...))
	return err
}

// Flush writes the buffered lines.
func (t *Trace) Flush() error { return t.output.Flush() }
