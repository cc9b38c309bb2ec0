package inspect

import (
	"bytes"
	"context"
	"time"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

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
	// Payload is not truncated. It and Path are exact unless IsMasked.
	Payload  []byte `json:"payload"`
	Path     string `json:"path,omitempty"`
	IsMasked bool   `json:"masked,omitempty"`
	Thread   uint32 `json:"thread,omitempty"`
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
	if options.ErrorsOnly { // few lines, so reading ahead takes little memory and saves most of the time
		return concatProcesses(ctx, options.Processes, func(processIndex int) producer[any] {
			return func(ctx context.Context, emit func(any) error) error {
				return e.dumpErrorsJSON(ctx, processIndex, &options, emit)
			}
		}, write)
	}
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
	var exchanges exchangeTable
	for {
		item, err := reader.ReadItem()
		if err != nil {
			return ignoreEOF(err)
		}
		record := Record{Process: processIndex, Access: item.Access, Gap: item.Gap}
		if item.Access != nil {
			record.AccessNumber, record.Description = item.Access.GetNumber(), item.Access.Description
			exchanges.addRecord(&record)
		}
		if options.isAfterRange(record.AccessNumber, record.Gap) {
			return nil
		}
		if options.isBeforeRange(record.AccessNumber, record.Gap) {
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

// dumpErrorsJSON reads records, because inputs decide what is a timeout.
func (e *Engine) dumpErrorsJSON(ctx context.Context, processIndex int, options *DumpOptions, write func(any) error) error {
	return e.VisitRecords(ctx, processIndex, func(record *Record) (bool, error) {
		if !record.IsError() && !record.isFailedCheck() || options.isBeforeRange(record.AccessNumber, record.Gap) || options.isAfterRange(record.AccessNumber, record.Gap) {
			return true, nil
		}
		line, err := e.newRecordJSON(ctx, record.CloneRecord())
		if err != nil {
			return false, err
		}
		return true, write(line)
	})
}

func (e *Engine) newRecordJSON(ctx context.Context, record *Record) (any, error) {
	name := e.Processes[record.Process].Name
	if gap := record.Gap; gap != nil {
		line := GapJSON{Process: name, Gap: gap.Kind, FirstAccess: gap.FirstAccess, Detail: gap.Detail}
		if gap.AccessCount != event.UnknownCount {
			line.AccessCount = &gap.AccessCount
		}
		return line, nil
	}
	recorded := record.Access
	if recorded == nil { // the error of a non-blocking connect, or of a check
		return e.maskAccess(record, AccessJSON{Process: name, Access: record.AccessNumber, Time: record.GetTime().UTC(), Call: record.GetCall().String(), Result: new(int64(-1)),
			Errno: new(record.GetErrorName()), Peer: record.GetTarget(), Payload: []byte{}, Thread: record.Event.Thread,
			Path: string(record.Event.Buffers.Find(event.RolePath))}), nil
	}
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
	return e.maskAccess(record, line), err
}

func (e *Engine) maskAccess(record *Record, exact AccessJSON) AccessJSON {
	masked := exact
	if len(exact.Payload) > 0 {
		masked.Payload = e.maskPayload(record, exact.Payload)
	}
	masked.Path, masked.Peer = e.Formatter.MaskText(exact.Path), e.Formatter.MaskText(exact.Peer)
	masked.IsMasked = masked.Path != exact.Path || masked.Peer != exact.Peer || !bytes.Equal(masked.Payload, exact.Payload)
	return masked
}

// maskPayload takes the whole payload of record.
func (e *Engine) maskPayload(record *Record, payload []byte) []byte {
	if !e.Formatter.Reveal && record.isSecret() {
		return []byte(masking.Mask)
	}
	return e.Formatter.MaskPart(record.preceding, payload)
}
