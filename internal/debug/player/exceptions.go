package player

import (
	"context"
	"errors"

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
	return nil, errors.New("found no Python exception that has ended a replayed process, or that one has printed")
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
	exception, err := p.findReportedException(ctx, processIndex)
	if err == nil {
		p.exceptions[processIndex] = exception
	}
	return exception, err
}
