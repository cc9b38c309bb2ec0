package graph

import (
	"context"
	"fmt"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// Step is one access or request of an explanation.
type Step struct {
	ID      causal.AccessID `json:"-"`
	Process string          `json:"process"`
	Access  uint64          `json:"access"`
	Time    time.Time       `json:"time"`
	// Channel is the raw name of the component of a request.
	Channel string `json:"channel,omitempty"`
	Text    string `json:"text"`
	// Note is the role of the step, such as "stale read".
	Note string `json:"note,omitempty"`
	// After holds the links from earlier steps of other processes.
	After []inspect.Link `json:"after"`
	// Code is the line of the script that made the access, and Stack every frame, innermost first. See LocateCode.
	Code  *inspect.Frame  `json:"code,omitempty"`
	Stack []inspect.Frame `json:"stack,omitempty"`

	// Request is nil for an access that is no request.
	Request *Request `json:"-"`
}

// FormatLocation returns PROCESS:NUMBER.
func (s *Step) FormatLocation() string {
	return fmt.Sprintf("%s:%d", display.Escape(s.Process), s.Access)
}

// FormatText returns the text with the note.
func (s *Step) FormatText() string { return AppendNote(s.Text, s.Note) }

// AppendNote returns the text of a step with its role, which may be empty.
func AppendNote(text, note string) string {
	if note == "" {
		return text
	}
	return text + "  <== " + note
}

// NewAccessStep returns the step of a system call.
func (r *Reader) NewAccessStep(record *inspect.Record) *Step {
	return &Step{ID: causal.AccessID{Process: record.Process, Number: record.AccessNumber}, Process: r.Processes[record.Process].Name,
		Access: record.AccessNumber, Time: record.GetTime().UTC(), Text: r.FormatRecord(record), After: []inspect.Link{}}
}

// NewNotedStep is NewAccessStep with a role.
func (r *Reader) NewNotedStep(record *inspect.Record, note string) *Step {
	step := r.NewAccessStep(record)
	step.Note = note
	return step
}

// NewRequestStep returns the step of a request with its role.
func (r *Reader) NewRequestStep(subject *Request, note string) *Step {
	return &Step{ID: subject.GetAccessID(), Process: r.Processes[subject.ID.Process].Name, Access: subject.Access,
		Time: subject.SendTime.UTC(), Channel: subject.Channel, Text: subject.FormatSummary(), Note: note, After: []inspect.Link{},
		Request: subject}
}

// ReadAccessStep reads one access. Its text says so if it lies in a gap.
func (r *Reader) ReadAccessStep(ctx context.Context, id causal.AccessID) (*Step, error) {
	record, err := r.ReadAccess(ctx, id)
	if record == nil {
		return &Step{ID: id, Process: r.Processes[id.Process].Name, Access: id.Number, Text: r.FormatRecord(nil), After: []inspect.Link{}},
			err
	}
	return r.NewAccessStep(record), err
}

const lockPrefix = "the lock of "

// FormatTarget returns the masked footprint of subject.
func (r *Reader) FormatTarget(subject *Operation) string {
	if name, isLock := strings.CutPrefix(subject.Target, protocol.LockNamespace+":"); isLock && subject.IsOnLock() {
		return lockPrefix + r.Formatter.FormatText(name)
	}
	return r.Formatter.FormatText(subject.Target)
}

// FormatKey is FormatTarget with the name of the peer.
func (r *Reader) FormatKey(subject *Operation) string {
	if subject.IsFile {
		return r.FormatTarget(subject)
	}
	return r.FormatTarget(subject) + " on " + display.Escape(subject.Channel)
}

// FormatChange is FormatKey for what write changed. The footprint of a statement such as ALTER TABLE is the lock of its
// table.
func (r *Reader) FormatChange(write *Operation) string {
	name, isLock := strings.CutPrefix(r.FormatKey(write), lockPrefix)
	if isLock && write.IsSQL() && write.Action.HasAny(protocol.ActionDefine) {
		return "the definition of " + name
	}
	return r.FormatKey(write)
}

// FormatReadKey returns the part of the footprint of read that write concerns.
func (r *Reader) FormatReadKey(read, write *Operation) string {
	if !read.IsWide() && (write.IsWide() || write.KeyColumns != read.KeyColumns) {
		return r.FormatKey(read)
	}
	return r.FormatKey(write)
}
