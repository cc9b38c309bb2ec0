package inspect

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/analysis/protocol/tlsrecord"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Record is one step of a process as it is displayed: an access, an input, a gap or its end.
type Record struct {
	Process int
	// AccessNumber is the number of the access, or else of the last access that was entered.
	AccessNumber uint64
	// Access is nil unless the record is an access.
	Access *access.Access
	// Event is the input, gap or end if the record is not an access.
	Event *event.Event
	// Gap is the gap that Event stands for or implies, or nil.
	Gap *event.Gap
	// Description is what the access or input operated on, or nil.
	Description *descriptor.Description

	// sshChannel is the number of the SSH channel whose data the record is, or 0.
	sshChannel int
	// answered is the end of the last payload in the opposite direction of the description.
	answered []byte
	// preceding is the end of the earlier payloads in the same direction.
	preceding []byte
	// continuesMessage says that no payload in the opposite direction lies between preceding and this one.
	continuesMessage bool
	monotonic        int64
	reader           *recordReader
}

// GetTime returns when the record could first affect others or was affected by them: the
// entry of a send and the exit of any other access. A write to a standard stream counts from when it had the stream's lock.
func (r *Record) GetTime() time.Time {
	if r.monotonic == 0 { // a gap before any event
		return r.reader.script.StartTime
	}
	return r.reader.clock.GetWallTime(r.monotonic)
}

// CloneRecord returns a copy that stays valid after the visit.
func (r *Record) CloneRecord() *Record {
	cloned := *r
	cloned.answered, cloned.preceding = slices.Clone(r.answered), slices.Clone(r.preceding)
	if r.Event != nil {
		cloned.Event = new(r.Event.Clone())
	}
	if r.Access != nil {
		cloned.Access = new(*r.Access)
		if cloned.Access.Entry = new(r.Access.Entry.Clone()); r.Access.Exit != nil {
			cloned.Access.Exit = new(r.Access.Exit.Clone())
		}
	}
	return &cloned
}

// GetPlaintext returns the payload of a TLS or SSH read or write or of relayed output, and nil for other records.
func (r *Record) GetPlaintext() []byte {
	if r.Event == nil || r.Event.Kind != event.KindInput {
		return nil
	}
	if r.Event.Call == event.CallTLSRead || r.Event.Call == event.CallTLSWrite || r.isRelayedOutput() || r.sshChannel != 0 {
		return r.Event.Buffers.Find(event.RolePayload)
	}
	return nil
}

// recordReader yields each access when it exits, so it never buffers behind a blocked thread.
type recordReader struct {
	source       *access.Source
	reader       *access.Reader
	processIndex int
	script       *event.Script
	clock        *access.Clock
	monotonic    int64
	pending      []*access.Access
	queue        []Record
	queueOffset  int
	exchanges    exchangeTable
	ssh          *traffic.SSHReader
	tls          *traffic.TLSReader
	// classified is the last description for which isCodeFile was computed.
	classified         *descriptor.Description
	isCodeFile         bool
	socketsWithTimeout map[descriptor.ID]bool
	mappedSecrets      *mappedFileSearch[[]string]
}

func (e *Engine) openRecords(ctx context.Context, processIndex int) (*recordReader, error) {
	return e.openRecordsBefore(ctx, processIndex, math.MaxUint64)
}

// openRecordsBefore starts before neededAccess, even if the engine skips earlier records.
func (e *Engine) openRecordsBefore(ctx context.Context, processIndex int, neededAccess uint64) (_ *recordReader, err error) {
	var reader *access.Reader
	if e.openReader != nil {
		reader, err = e.openReader(ctx, processIndex, neededAccess)
	} else {
		reader, err = e.source.OpenTransient(ctx, processIndex)
	}
	if err != nil {
		return nil, err
	}
	return e.newRecordReader(reader, processIndex), nil
}

func (e *Engine) newRecordReader(reader *access.Reader, processIndex int) *recordReader {
	script := e.Processes[processIndex].Script
	records := &recordReader{source: e.source, reader: reader, processIndex: processIndex, script: script, clock: e.GetClock(script)}
	records.mappedSecrets = e.mappedSecrets
	records.ssh = e.sshSource.NewReader(processIndex, records.enqueueChannelData)
	records.tls = traffic.NewTLSReader(records.enqueueDecryptedData)
	reader.GetTable().OnRelease = records.releaseDescription
	return records
}

func (r *recordReader) releaseDescription(description *descriptor.Description) {
	r.ssh.Release(description)
	r.tls.Release(description)
}

// enqueueDecryptedData adds the record that a hook of the TLS library would have produced.
func (r *recordReader) enqueueDecryptedData(description *descriptor.Description, message tlsrecord.Message) {
	input := &event.Event{Kind: event.KindInput, Call: event.CallTLSRead, Thread: message.Tag.Thread,
		Buffers: event.Buffers{}.Append(event.RolePayload, message.Content)}
	if message.IsSent {
		input.Call = event.CallTLSWrite
	}
	r.queue = append(r.queue, Record{Process: r.processIndex, AccessNumber: message.Tag.Access, Event: input,
		Description: description, monotonic: r.monotonic, reader: r})
}

// enqueueChannelData adds a record for decrypted data. It follows the access that completed the packet.
func (r *recordReader) enqueueChannelData(description *descriptor.Description, message *ssh.Message) {
	if message.Kind != ssh.KindData {
		return
	}
	input := &event.Event{Kind: event.KindInput, Call: event.CallSSHRead, Thread: message.Tag.Thread, Buffers: event.Buffers{}.Append(event.RolePayload, message.Content)}
	if message.IsSent {
		input.Call = event.CallSSHWrite
	}
	r.queue = append(r.queue, Record{Process: r.processIndex, AccessNumber: message.Tag.Access, Event: input,
		Description: description, sshChannel: message.Channel.Number, monotonic: r.monotonic, reader: r})
}

// readRecord returns the next record, which is valid until the next call, or io.EOF.
func (r *recordReader) readRecord(ctx context.Context) (*Record, error) {
	for r.queueOffset == len(r.queue) {
		r.queue, r.queueOffset = r.queue[:0], 0
		current, currentAccess, err := r.reader.ReadEvent()
		switch {
		case err == nil:
			r.applyEvent(current, currentAccess)
			if err := errors.Join(r.ssh.AddEvent(ctx, current, currentAccess), r.tls.AddEvent(ctx, current, currentAccess)); err != nil {
				return nil, err
			}
		case errors.Is(err, io.EOF) && len(r.pending) > 0:
			r.enqueuePending(func(*access.Access) bool { return true })
		default:
			return nil, err
		}
	}
	r.queueOffset++
	record := &r.queue[r.queueOffset-1]
	r.exchanges.addRecord(record)
	return record, nil
}

func (r *recordReader) applyEvent(current *event.Event, currentAccess *access.Access) {
	switch current.Kind {
	case event.KindEntry:
		if len(r.pending) > 0 {
			r.enqueuePending(func(pending *access.Access) bool { return pending.Entry.Thread == current.Thread })
		}
		r.pending = append(r.pending, currentAccess)
	case event.KindExit:
		if len(r.pending) == 1 && r.pending[0] == currentAccess {
			r.pending = r.pending[:0]
			r.enqueueAccess(currentAccess)
		} else {
			r.enqueuePending(func(pending *access.Access) bool { return pending == currentAccess })
		}
	case event.KindGap, event.KindEnd:
		r.enqueuePending(func(pending *access.Access) bool {
			return current.Kind == event.KindEnd || current.GetNextIndex() == current.Index
		})
		r.enqueueEvent(current)
	case event.KindInput:
		r.enqueueEvent(current)
	case event.KindStart:
		r.monotonic = current.Time
	}
}

func (r *recordReader) enqueuePending(isComplete func(*access.Access) bool) {
	r.pending = slices.DeleteFunc(r.pending, func(pending *access.Access) bool {
		if !isComplete(pending) {
			return false
		}
		r.enqueueAccess(pending)
		return true
	})
}

func (r *recordReader) enqueueAccess(recorded *access.Access) {
	r.monotonic = getEffectTime(recorded)
	r.queue = append(r.queue, Record{Process: r.processIndex, AccessNumber: recorded.GetNumber(), Access: recorded,
		Description: recorded.Description, monotonic: r.monotonic, reader: r})
}

// getEffectTime returns the monotonic time of Record.GetTime.
func getEffectTime(recorded *access.Access) int64 {
	if recorded.Exit == nil {
		return recorded.Entry.Time
	}
	if start, _, hasInterval := recorded.Exit.GetOutputInterval(); hasInterval {
		return start
	}
	if recorded.IsSend() {
		return recorded.Entry.Time
	}
	return recorded.Exit.Time
}

func (r *recordReader) enqueueEvent(current *event.Event) {
	r.monotonic = max(r.monotonic, current.Time)
	record := Record{Process: r.processIndex, AccessNumber: r.reader.GetEnteredCount(), Event: current, monotonic: r.monotonic, reader: r}
	if gap, isGap := event.FindGap(current, record.AccessNumber); isGap && !gap.IsPreemption() {
		record.Gap = new(gap)
	}
	if current.Kind == event.KindInput {
		if index := strings.IndexByte(current.GetSpec().Arguments, byte(event.ArgumentDescriptor)); index >= 0 {
			record.Description = r.reader.GetTable().Get(int(current.Arguments[index]))
			r.noteSocketOption(current, record.Description)
		}
	}
	r.queue = append(r.queue, record)
}

// recordVisitor receives a record that is valid during the call, and returns false to stop.
type recordVisitor func(*Record) (bool, error)

// VisitRecords visits the records of one process.
func (e *Engine) VisitRecords(ctx context.Context, processIndex int, visit recordVisitor) error {
	return e.visitRecordsBefore(ctx, processIndex, math.MaxUint64, visit)
}

func (e *Engine) visitRecordsBefore(ctx context.Context, processIndex int, neededAccess uint64, visit recordVisitor) error {
	records, err := e.openRecordsBefore(ctx, processIndex, neededAccess)
	if err != nil {
		return err
	}
	defer records.reader.Close()
	for {
		record, err := records.readRecord(ctx)
		if err != nil {
			if errors.Is(err, io.EOF) {
				return ctx.Err()
			}
			return fmt.Errorf("read process %s: %w", e.GetProcessName(processIndex), err)
		}
		if isContinued, err := visit(record); err != nil || !isContinued {
			return err
		}
	}
}

// ReadAccess returns one access, or nil if it lies in a gap.
func (e *Engine) ReadAccess(ctx context.Context, id causal.AccessID) (found *Record, err error) {
	err = e.visitRecordsBefore(ctx, id.Process, id.Number, func(record *Record) (bool, error) {
		if record.Access != nil && record.AccessNumber == id.Number {
			found = record.CloneRecord()
		}
		return found == nil, nil
	})
	return found, err
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
