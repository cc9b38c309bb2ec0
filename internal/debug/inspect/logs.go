package inspect

import (
	"bytes"
	"context"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// StreamGap is the OutputLine.Stream of a line that marks a gap.
const StreamGap = "gap"

// OutputLine is one line that a process wrote to a standard stream of its script.
type OutputLine struct {
	ProcessIndex int    `json:"-"`
	Process      string `json:"process"`
	// Access wrote the first byte of the line.
	Access uint64    `json:"access"`
	Time   time.Time `json:"time"`
	// LastAccess wrote the last byte that an OutputCollector has added to the line.
	LastAccess uint64 `json:"-"`
	// Monotonic is Time on the monotonic clock of the process's host.
	Monotonic int64 `json:"-"`
	// Stream is "stdout", "stderr" or StreamGap.
	Stream string `json:"stream"`
	// Payload is the raw line with its terminator, or the description of a gap.
	Payload []byte `json:"payload"`
	// IsMasked means that MaskOutput has changed Payload.
	IsMasked bool `json:"masked,omitempty"`
}

// MaskOutput masks the payloads of lines.
func (e *Engine) MaskOutput(lines []OutputLine) {
	for index := range lines {
		line := &lines[index]
		masked := e.Formatter.MaskBytes(line.Payload)
		line.Payload, line.IsMasked = masked, !bytes.Equal(masked, line.Payload)
	}
}

// ListOutput returns the output of the processes, merged by time, with their gaps marked.
func (e *Engine) ListOutput(ctx context.Context, processIndexes []int) ([]OutputLine, error) {
	linesByProcess, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) ([]OutputLine, error) {
		return LoadCachedForProcess(ctx, e, "output", processIndex, e.readOutput)
	})
	return e.joinLines(e.sortLines(slices.Concat(linesByProcess...))), err
}

// sortLines merges hosts by their wall clocks. The lines of one host keep their order even if its wall clock is set back.
func (e *Engine) sortLines(lines []OutputLine) []OutputLine {
	lines = SortByTime(lines, func(line *OutputLine) time.Time { return time.Unix(0, line.Monotonic) })
	latestByBootID := map[string]time.Time{}
	return SortByTime(lines, func(line *OutputLine) time.Time {
		if line.Monotonic == 0 { // a gap before any event
			return line.Time
		}
		bootID := e.Processes[line.ProcessIndex].Script.BootID
		if line.Time.After(latestByBootID[bootID]) {
			latestByBootID[bootID] = line.Time
		}
		return latestByBootID[bootID]
	})
}

// joinLines continues each unterminated line with the next write of its process or of a descendant.
// Parallel children keep their own lines. It reuses the memory of parts.
func (e *Engine) joinLines(parts []OutputLine) []OutputLine {
	type writerKey struct {
		process int
		stream  string
	}
	lines, unterminated := parts[:0], map[writerKey]int{}
	for _, part := range parts {
		writer := writerKey{part.ProcessIndex, part.Stream}
		owner := writer
		index, isContinuation := unterminated[owner]
		for !isContinuation && e.Processes[owner.process].Parent != event.NoParent {
			owner.process = e.Processes[owner.process].Parent
			index, isContinuation = unterminated[owner]
		}
		if isContinuation {
			lines[index].Payload = append(lines[index].Payload, part.Payload...)
		} else {
			part.Payload = slices.Clip(part.Payload)
			owner, index, lines = writer, len(lines), append(lines, part)
		}
		if delete(unterminated, owner); part.Stream == StreamGap {
			delete(unterminated, writerKey{writer.process, "stdout"})
			delete(unterminated, writerKey{writer.process, "stderr"})
		} else if !bytes.HasSuffix(part.Payload, []byte("\n")) {
			unterminated[owner] = index
		}
	}
	return lines
}

// FormatOutputLine returns the text of a line, without its terminator.
func (e *Engine) FormatOutputLine(line *OutputLine) string {
	return e.Formatter.FormatText(string(bytes.ReplaceAll(bytes.TrimRight(line.Payload, "\r\n"), []byte("\t"), []byte("    "))))
}

// readOutput returns the lines and the parts of lines that each write has.
func (e *Engine) readOutput(ctx context.Context, processIndex int) ([]OutputLine, error) {
	collector := OutputCollector{processName: e.Processes[processIndex].Name}
	err := e.VisitRecords(ctx, processIndex, func(record *Record) (bool, error) {
		clear(collector.unterminated)
		return true, collector.AddRecord(ctx, record)
	})
	return collector.Lines, err
}

// OutputCollector joins the writes of one process into lines.
type OutputCollector struct {
	processName string
	Lines       []OutputLine
	// unterminated maps a stream to the index of its last line, if that has no terminator yet.
	unterminated map[string]int
	// MaxLineLength, unless it is 0, bounds the bytes that are kept of a line. Ellipsis replaces the others.
	MaxLineLength int
	// Drain, unless it is nil, receives the earliest of Lines whenever there are many, and must not keep the slice.
	Drain func(lines []OutputLine)
	// addedSize counts the bytes since the last call of Drain.
	addedSize int
}

// An OutputCollector calls Drain at drainLineCount lines, or after drainSize bytes.
const drainLineCount, drainSize = 1024, 8 << 20

// drainLines keeps the lines from the first unterminated one on, unless those are most of them.
func (c *OutputCollector) drainLines() {
	count := len(c.Lines)
	for _, index := range c.unterminated {
		if index >= len(c.Lines)/2 {
			count = min(count, index)
		}
	}
	c.Drain(c.Lines[:count])
	c.dropLines(count)
	c.addedSize = 0
}

// appendText appends text, which has no terminator before its end, to the payload of a line.
func (c *OutputCollector) appendText(payload, text []byte) []byte {
	room := c.MaxLineLength - len(payload)
	if c.MaxLineLength == 0 || len(text) <= room {
		c.addedSize += len(text)
		return append(payload, text...)
	} else if room >= 0 {
		c.addedSize += room
		payload = append(append(payload, text[:room]...), masking.Ellipsis...)
	}
	if text[len(text)-1] == '\n' {
		return append(payload, '\n')
	}
	return payload
}

// DropLinesBefore may drop all but the last keptCount lines.
func (c *OutputCollector) DropLinesBefore(keptCount int) {
	if droppedCount := len(c.Lines) - keptCount; droppedCount >= keptCount {
		c.dropLines(droppedCount)
	}
}

func (c *OutputCollector) dropLines(droppedCount int) {
	c.Lines = slices.Delete(c.Lines, 0, droppedCount)
	for stream := range c.unterminated {
		if c.unterminated[stream] -= droppedCount; c.unterminated[stream] < 0 {
			delete(c.unterminated, stream)
		}
	}
}

func (r *Record) isRelayedOutput() bool {
	return r.Event != nil && r.Event.Call == event.CallRelayedOutput && r.Event.Result > 0
}

// AddRecord adds the output or the gap of a record, if it has any.
func (c *OutputCollector) AddRecord(ctx context.Context, record *Record) error {
	if record.isRelayedOutput() {
		return c.AddWrite(ctx, record, streamNames[record.Description.GetOutput()])
	}
	if stream := record.GetStreamName(); stream != "" || record.Gap != nil {
		return c.AddWrite(ctx, record, stream)
	}
	return nil
}

// AddWrite adds a gap, or the payload of any write as lines of stream.
func (c *OutputCollector) AddWrite(ctx context.Context, record *Record, stream string) (err error) {
	line := OutputLine{ProcessIndex: record.Process, Process: c.processName, Access: record.AccessNumber, Time: record.GetTime().UTC(), Stream: stream}
	line.Monotonic = record.monotonic
	if record.Gap != nil {
		line.Access, line.Stream, line.Payload = record.Gap.FirstAccess, StreamGap, []byte(display.FormatGap(*record.Gap))
		c.Lines, c.unterminated = append(c.Lines, line), nil
		return nil
	}
	if c.unterminated == nil {
		c.unterminated = map[string]int{}
	}
	payload := record.GetPlaintext()
	if record.Access != nil {
		payload, err = record.Access.ReadPayload(ctx)
	}
	for text := range bytes.Lines(payload) {
		index, isContinuation := c.unterminated[stream]
		if !isContinuation {
			index, c.Lines = len(c.Lines), append(c.Lines, line)
		}
		c.Lines[index].Payload = c.appendText(c.Lines[index].Payload, text)
		c.Lines[index].LastAccess, c.unterminated[stream] = record.AccessNumber, index
		if text[len(text)-1] == '\n' {
			delete(c.unterminated, stream)
		}
		if c.Drain != nil && (len(c.Lines) >= drainLineCount || c.addedSize >= drainSize) {
			c.drainLines()
		}
	}
	return err
}
