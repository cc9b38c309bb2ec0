package player

// This file finds the call of a process at which an exception that it has reported exists.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/lines"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const (
	tracebackMarker  = "Traceback (most recent call last)"
	maxTracebackSize = 1 << 18
	// maxFormattingCount bounds the calls at which a printed exception is searched.
	maxFormattingCount = 16
)

var tracebackFilePattern = regexp.MustCompile(`File "([^"\n]+)", line \d`)

// exceptionReports has the indexes of events of a process. Each is 0 if there is none.
type exceptionReports struct {
	lastWrite, lastErrorWrite, lastTraceback uint64
	// text starts at the last traceback.
	text []byte
}

func (p *Player) findReports(ctx context.Context, processIndex int) (reports exceptionReports, err error) {
	var tracebackDescriptor uint64
	err = p.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		if record.Access == nil || !record.Access.IsSend() {
			return true, nil
		}
		entry := record.Access.Entry
		descriptor, payload := entry.Arguments[0], entry.Buffers.Find(event.RolePayload)
		if reports.lastWrite = entry.Index; descriptor == uint64(unix.Stderr) {
			reports.lastErrorWrite = entry.Index
		}
		if offset := bytes.LastIndex(payload, []byte(tracebackMarker)); offset >= 0 {
			reports.lastTraceback, tracebackDescriptor = entry.Index, descriptor
			reports.text = append(reports.text[:0], payload[offset:]...)
		} else if reports.text != nil && descriptor == tracebackDescriptor && len(reports.text) < maxTracebackSize {
			reports.text = append(reports.text, payload...)
		}
		return true, nil
	})
	return reports, err
}

// listFormattingCalls returns, latest first, the calls before the last traceback that name one of its files.
// Python checks each source file when it formats a traceback, which may be long before it writes the text.
func (p *Player) listFormattingCalls(ctx context.Context, processIndex int, reports *exceptionReports,
) ([]uint64, error) {
	isNamed := map[string]bool{}
	for _, match := range tracebackFilePattern.FindAllSubmatch(reports.text, -1) {
		isNamed[string(match[1])] = true
	}
	var eventIndexes []uint64
	err := p.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		if record.Access == nil {
			return true, nil
		}
		entry := record.Access.Entry
		if isNamed[string(entry.Buffers.Find(event.RolePath))] {
			eventIndexes = append(eventIndexes[max(len(eventIndexes)+1-maxFormattingCount, 0):], entry.Index)
		}
		return entry.Index < reports.lastTraceback, nil
	})
	slices.Reverse(eventIndexes)
	return eventIndexes, err
}

// findReportedException returns the uncaught exception of a process, or else that of its last traceback, or nil.
func (p *Player) findReportedException(ctx context.Context, processIndex int) (*Exception, error) {
	reports, err := p.findReports(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	var call *probeCall
	// At the last write the interpreter may be ending, and have cleared the exception.
	for _, eventIndex := range slices.Compact([]uint64{reports.lastWrite, reports.lastErrorWrite, reports.lastTraceback}) {
		if call, err = p.readException(ctx, processIndex, eventIndex); err != nil {
			return nil, err
		} else if call != nil && call.exception.IsUncaught {
			return p.locateRaise(ctx, call)
		}
	}
	if reports.lastTraceback == 0 {
		return nil, nil
	}
	if hasType, hasLine := reports.matchException(call); hasType && hasLine {
		return p.locateRaise(ctx, call)
	} else if !hasType {
		call = nil
	}
	eventIndexes, err := p.listFormattingCalls(ctx, processIndex, &reports)
	if err != nil {
		return nil, err
	}
	for _, eventIndex := range eventIndexes {
		formatting, err := p.readException(ctx, processIndex, eventIndex)
		if err != nil {
			return nil, err
		} else if hasType, hasLine := reports.matchException(formatting); hasType && hasLine {
			return p.locateRaise(ctx, formatting)
		}
	}
	return p.locateRaise(ctx, call) // the text may omit the innermost frame
}

// matchException reports whether the last traceback names the type and the raising line of the exception of call.
func (r *exceptionReports) matchException(call *probeCall) (hasType, hasLine bool) {
	if call == nil {
		return false, false
	}
	typeName, _, _ := strings.Cut(call.exception.Text, ":")
	location := regexp.QuoteMeta(fmt.Sprintf(`%s", line %d`, call.traceback.Path, call.traceback.Line)) + `\b`
	hasLine, _ = regexp.Match(location, r.text) // a path that is not UTF-8 does not match
	return bytes.Contains(r.text, []byte(typeName)), hasLine
}

// readException returns nil unless an exception is uncaught, formatted or handled at the call with eventIndex.
func (p *Player) readException(ctx context.Context, processIndex int, eventIndex uint64) (*probeCall, error) {
	if eventIndex == 0 {
		return nil, nil
	}
	var inspectionErr error
	stop := newStopAtCall(processIndex, eventIndex)
	call, err := p.inspectCopy(ctx, processIndex, stop, func(c *probeCall) error {
		inspectionErr = c.runHelper(ctx, "send_exception") // the interpreter may have ended, or another program may run
		return ctx.Err()
	})
	if replay.IsCausedByGap(err) {
		return nil, nil
	} else if err != nil || inspectionErr != nil || call.exception == nil {
		return nil, err
	}
	call.exception.stop = stop
	return call, nil
}

// locateRaise moves the stop of the exception of call, which may be nil, to the raising instruction if it finds that.
func (p *Player) locateRaise(ctx context.Context, call *probeCall) (*Exception, error) {
	if call == nil {
		return nil, nil
	}
	raise, err := p.tracer.FindRaise(ctx, call.exception.stop, &call.traceback)
	if raise != nil {
		call.exception.stop = raise
	} else if errors.Is(err, lines.ErrUnsupported) {
		err = nil
	}
	return call.exception, err
}
