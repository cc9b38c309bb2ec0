package debugger

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/display"
	"reprise/internal/event"
)

// DumpOptions select the records of a dump.
type DumpOptions struct {
	Processes []int
	// FirstAccess and LastAccess bound the access numbers, inclusively. 0 is no bound.
	FirstAccess, LastAccess uint64
	// ErrorsOnly selects the records for which Record.IsError is true.
	ErrorsOnly bool
	// ShowCodeLoading lists the accesses that load code, instead of one line for each series.
	ShowCodeLoading bool
	// ShowInputs adds the calls that are not accesses.
	ShowInputs bool
}

// DumpLine is one line of a human-readable dump.
type DumpLine struct {
	Time time.Time
	// Location is PROCESS:NUMBER for an access, and otherwise PROCESS.
	Location string
	Text     string
}

// isBeforeRange and isAfterRange keep a gap that overlaps the range.
func (o *DumpOptions) isBeforeRange(accessNumber uint64, gap *event.Gap) bool {
	if gap != nil {
		return gap.AccessCount != event.UnknownCount && gap.FirstAccess+uint64(max(gap.AccessCount, 1)) <= o.FirstAccess
	}
	return accessNumber < o.FirstAccess
}

func (o *DumpOptions) isAfterRange(accessNumber uint64, gap *event.Gap) bool {
	if gap != nil {
		accessNumber = gap.FirstAccess
	}
	return o.LastAccess != 0 && accessNumber > o.LastAccess
}

// codeLoadingSeries counts consecutive accesses that load code.
type codeLoadingSeries struct {
	firstAccess, lastAccess uint64
}

// Dump calls write for each selected record, in order of wall-clock time.
func (e *Engine) Dump(ctx context.Context, options DumpOptions, write func(DumpLine) error) error {
	// A series is complete when the filter selects the record that follows it.
	seriesByProcess := make([]codeLoadingSeries, len(e.processes))
	newFilter := func(records *recordReader) recordFilter {
		series := &seriesByProcess[records.processIndex]
		return func(record *Record) (bool, error) {
			switch {
			case options.isAfterRange(record.AccessNumber, record.Gap):
				if pending := records.pending; len(pending) == 0 || pending[0].GetNumber() > options.LastAccess {
					return false, io.EOF
				}
				return false, nil
			case options.isBeforeRange(record.AccessNumber, record.Gap):
				return false, nil
			case options.ErrorsOnly:
				return record.IsError(), nil
			case !options.ShowCodeLoading && record.isCodeLoading():
				if series.firstAccess == 0 {
					series.firstAccess = record.AccessNumber
				}
				series.lastAccess = record.AccessNumber
				return false, nil
			default:
				return options.ShowInputs || record.Event == nil || record.Event.Kind != event.KindInput || record.IsError() || record.GetPlaintext() != nil, nil
			}
		}
	}
	return e.mergeRecords(ctx, options.Processes, newFilter, func(record *Record) (bool, error) {
		if series := &seriesByProcess[record.Process]; series.firstAccess != 0 {
			text := fmt.Sprintf("... accesses %d-%d load code and system files (see --all)", series.firstAccess, series.lastAccess)
			*series = codeLoadingSeries{}
			if err := write(DumpLine{record.GetTime(), e.GetProcessName(record.Process), text}); err != nil {
				return false, err
			}
		}
		return true, write(DumpLine{record.GetTime(), e.FormatLocation(record), e.FormatRecord(record)})
	})
}

// FormatLocation returns PROCESS:NUMBER for an access, and otherwise PROCESS.
func (e *Engine) FormatLocation(record *Record) string {
	if record.Access == nil {
		return e.GetProcessName(record.Process)
	}
	return e.FormatAccess(record.Process, record.AccessNumber)
}

// FormatRecord formats a record in the style of strace.
func (e *Engine) FormatRecord(record *Record) string {
	switch {
	case record.Gap != nil:
		return "!!! " + display.FormatGap(*record.Gap)
	case record.GetPlaintext() != nil:
		payload := display.Mask
		if e.Formatter.Reveal || !record.isSecret() {
			payload = e.Formatter.FormatPayload(record.GetPlaintext())
		}
		return fmt.Sprintf("%s(%s, %s)", record.Event.Call, display.Escape(record.getTarget()), payload)
	case record.Access != nil:
		return e.formatAccessRecord(record)
	case record.getErrno() != 0:
		return fmt.Sprintf("getsockopt(%d<%s>, SO_ERROR) reports %s", record.Event.Arguments[0], display.Escape(record.getTarget()), display.FormatErrno(record.getErrno()))
	case record.Event.Kind == event.KindEnd:
		return "+++ " + formatEnd(record.Event.Result) + " +++"
	default:
		return e.Formatter.FormatCall(display.Call{Entry: record.Event, Exit: record.Event, Target: record.getTarget()})
	}
}

func formatEnd(waitStatus int64) string {
	if waitStatus == event.UnknownStatus {
		return "ended with an unknown status"
	}
	return display.FormatWaitStatus(waitStatus)
}

func (e *Engine) formatAccessRecord(record *Record) string {
	call := display.Call{Entry: record.Access.Entry, Exit: record.Access.Exit, IsSecret: record.isSecret()}
	if number := call.Entry.Call; !isOpenCall(number) && number != unix.SYS_CONNECT && number != unix.SYS_ACCEPT && number != unix.SYS_ACCEPT4 {
		call.Target = record.getTarget()
	}
	text := e.Formatter.FormatCall(call)
	if call.Exit != nil {
		if duration := time.Duration(call.Exit.Time - call.Entry.Time); duration >= time.Millisecond {
			text += " <" + display.FormatDuration(duration) + ">"
		}
	}
	if call.Entry.Thread != 0 {
		text = fmt.Sprintf("[thread %d] %s", call.Entry.Thread, text)
	}
	return text
}

// AccessJSON is an access in the output of `dump --json`.
type AccessJSON struct {
	Process string    `json:"process"`
	Access  uint64    `json:"access"`
	Time    time.Time `json:"time"`
	Call    string    `json:"call"`
	// Result is -1 for a failed call, and null if the call did not return.
	Result *int64  `json:"result"`
	Errno  *string `json:"errno"`
	Peer   string  `json:"peer,omitempty"`
	// Payload is exact: it is neither masked nor truncated.
	Payload []byte `json:"payload"`
	Path    string `json:"path,omitempty"`
	Thread  uint32 `json:"thread,omitempty"`
}

// GapJSON is a gap in the output of `dump --json`.
type GapJSON struct {
	Process     string        `json:"process"`
	Gap         event.GapKind `json:"gap"`
	FirstAccess uint64        `json:"first_access"`
	AccessCount *int64        `json:"access_count"`
	Detail      string        `json:"detail,omitempty"`
}

// DumpJSON calls write with an AccessJSON or GapJSON for each selected access and gap,
// process by process in order of access number. It never omits code loading.
func (e *Engine) DumpJSON(ctx context.Context, options DumpOptions, write func(any) error) error {
	for _, processIndex := range options.Processes {
		if err := e.dumpProcessJSON(ctx, processIndex, &options, write); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) dumpProcessJSON(ctx context.Context, processIndex int, options *DumpOptions, write func(any) error) error {
	reader, err := e.source.Open(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		item, err := reader.ReadItem()
		if err != nil {
			return ignoreEOF(err)
		}
		record := Record{Process: processIndex, Access: item.Access, Gap: item.Gap}
		if item.Access != nil {
			record.AccessNumber, record.Description = item.Access.GetNumber(), item.Access.Description
		}
		if options.isAfterRange(record.AccessNumber, record.Gap) {
			return nil
		}
		if options.isBeforeRange(record.AccessNumber, record.Gap) || options.ErrorsOnly && !record.IsError() {
			continue
		}
		line, err := e.newRecordJSON(ctx, &record)
		if err != nil {
			return err
		}
		if err := write(line); err != nil {
			return err
		}
	}
}

func (e *Engine) newRecordJSON(ctx context.Context, record *Record) (any, error) {
	name := e.processes[record.Process].Name
	if gap := record.Gap; gap != nil {
		line := GapJSON{Process: name, Gap: gap.Kind, FirstAccess: gap.FirstAccess, Detail: gap.Detail}
		if gap.AccessCount != event.UnknownCount {
			line.AccessCount = &gap.AccessCount
		}
		return line, nil
	}
	recorded := record.Access
	payload, err := recorded.ReadPayload(ctx)
	line := AccessJSON{Process: name, Access: record.AccessNumber, Time: recorded.GetEntryTime().UTC(), Call: recorded.Entry.Call.String(),
		Peer: recorded.GetPeer().String(), Payload: payload, Path: string(recorded.Entry.Buffers.Find(event.RolePath)), Thread: recorded.Entry.Thread}
	if payload == nil {
		line.Payload = []byte{}
	}
	if errno := recorded.GetErrno(); errno != 0 {
		line.Result, line.Errno = new(int64(-1)), new(display.GetErrnoName(errno))
	} else if recorded.Exit != nil {
		line.Result = &recorded.Exit.Result
	}
	return line, err
}
