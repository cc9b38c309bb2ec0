package player

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/lines"
	"reprise/internal/model/event"
)

// Exception is a Python exception that a process has reported.
type Exception struct {
	Process int
	// Text is its type and message, masked and escaped.
	Text string
	// IsUncaught says that it ended the process. Otherwise the script or a thread printed its traceback.
	IsUncaught bool
	// stop is before the instruction that raised it or, if that is not found, at the report.
	stop *lines.Stop
}

// FindUncaughtException returns the exception that ended a process, or nil.
func (p *Player) FindUncaughtException(ctx context.Context, processIndex int) (*Exception, error) {
	if status := p.Processes[processIndex].WaitStatus; status == 0 || status == event.UnknownStatus {
		return nil, nil
	}
	exception, err := p.findException(ctx, processIndex)
	if err != nil || exception == nil || !exception.IsUncaught {
		return nil, err
	}
	return exception, nil
}

// IsAtException reports whether the current process stands where an exception is raised.
func (p *Player) IsAtException() bool {
	exception, line := p.exceptions[p.stop.current], p.GetLine(p.stop.current)
	return exception != nil && line != nil && exception.stop.Position == line.Position
}

// isReport reports whether a stop stands for the raise of an exception whose instruction was not found.
func (p *Player) isReport(stop *lines.Stop) bool {
	exception := p.exceptions[stop.Process]
	return exception != nil && stop.Line == 0 && exception.stop.Position == stop.Position
}

// SeekException stops the fleet where an exception was raised: the one that ended the current process, or else another
// process, or else the last one whose traceback the current process printed. Without processIndexes, all are searched.
func (p *Player) SeekException(ctx context.Context, processIndexes []int) (*Exception, error) {
	if processIndexes == nil {
		processIndexes = append([]int{p.stop.current}, p.selected...)
	}
	defer func(maxLength int) { p.history = p.history[:min(len(p.history), maxLength)] }(len(p.history) + 1)
	for _, find := range []func(context.Context, int) (*Exception, error){p.FindUncaughtException, p.findException} {
		for _, processIndex := range processIndexes {
			if err := p.checkSelected(processIndex); err != nil {
				return nil, err
			} else if err := p.skipToTraceback(ctx, processIndex); err != nil {
				return nil, err
			}
			exception, err := find(ctx, processIndex)
			if err != nil {
				return nil, err
			} else if exception != nil {
				return exception, p.seekLine(ctx, exception.stop)
			}
		}
	}
	return nil, errors.New("no Python exception has ended a replayed process, and none has printed a traceback")
}

// seekLine moves the whole fleet to the time of a line.
func (p *Player) seekLine(ctx context.Context, line *lines.Stop) error {
	if err := p.CompleteMove(ctx); err != nil {
		return err
	}
	target, err := p.newLineTarget(ctx, line)
	if err != nil {
		return err
	}
	return p.movePlayer(func() error {
		if err := p.rewindToTimeOf(ctx, target); err != nil {
			return err
		}
		return p.runFleetToLine(ctx, target)
	})
}

// findException returns the last exception that a process reported, or nil.
func (p *Player) findException(ctx context.Context, processIndex int) (*Exception, error) {
	if exception, isKnown := p.exceptions[processIndex]; isKnown {
		return exception, nil
	}
	if isPython, err := p.mayRunFile(ctx, processIndex, anyPythonFile); !isPython {
		return nil, err
	}
	lastWrite, lastTraceback, err := p.findReports(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	var exception *Exception
	for _, eventIndex := range slices.Compact([]uint64{lastWrite, lastTraceback}) {
		if eventIndex != 0 && exception == nil && err == nil {
			exception, err = p.readException(ctx, newStopAtCall(processIndex, eventIndex), eventIndex == lastTraceback)
		}
	}
	if err == nil {
		p.exceptions[processIndex] = exception
	}
	return exception, err
}

// findReports returns the events at which a process last wrote anything, and the start of a traceback. Either may be 0.
func (p *Player) findReports(ctx context.Context, processIndex int) (lastWrite, lastTraceback uint64, err error) {
	err = p.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		if record.Access != nil && record.Access.IsSend() {
			lastWrite = record.Access.Entry.Index
			if bytes.Contains(record.Access.Entry.Buffers.Find(event.RolePayload), []byte("Traceback (most recent call last)")) {
				lastTraceback = lastWrite
			}
		}
		return true, nil
	})
	return lastWrite, lastTraceback, err
}

// readException returns the uncaught exception at a stop or, if isReport is true, also one that is being handled.
func (p *Player) readException(ctx context.Context, stop *lines.Stop, isReport bool) (*Exception, error) {
	var inspectionErr error
	call, err := p.inspectCopy(ctx, stop.Process, stop, func(c *probeCall) error {
		inspectionErr = c.runHelper(ctx, "send_exception") // the interpreter may have ended, or another program may run
		return ctx.Err()
	})
	exception := call.exception
	if err != nil || inspectionErr != nil || exception == nil || !exception.IsUncaught && !isReport {
		return nil, err
	}
	exception.stop, err = p.tracer.FindRaise(ctx, stop, &call.traceback)
	if exception.stop == nil && (err == nil || errors.Is(err, lines.ErrUnsupported)) {
		exception.stop, err = stop, nil
	}
	return exception, err
}
