package player

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/lines"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// Variable is a name or expression with the repr of its value, masked and escaped.
type Variable struct {
	Name, Value, Type string
	// HasMembers says that it has elements or attributes.
	HasMembers bool
}

// VariableQuery selects variables of one frame of the current process.
type VariableQuery struct {
	FrameIndex int
	// IsGlobal selects the global variables instead of the local ones. An Expression replaces either.
	IsGlobal   bool
	Expression string
	// MemberPath selects the members of a variable. It has the index of that, and then of each member that leads to them.
	MemberPath []int
}

// ReadStack returns the Python or bash stack of the current process, innermost call first.
func (p *Player) ReadStack(ctx context.Context) ([]inspect.Frame, error) {
	call, err := p.inspectProcess(ctx, func(c *probeCall) error {
		if c.isShell(ctx) {
			return c.readShellStack(ctx)
		}
		return c.runHelper(ctx, "send_stack")
	})
	return call.frames, err
}

// ReadVariables leaves out a module's imports, classes and functions. The side effects of an expression are discarded.
func (p *Player) ReadVariables(ctx context.Context, query VariableQuery) ([]Variable, error) {
	frameIndex, path := strconv.Itoa(query.FrameIndex), strings.ReplaceAll(fmt.Sprint(query.MemberPath), " ", ",")
	call, err := p.inspectProcess(ctx, func(c *probeCall) error {
		switch {
		case c.isShell(ctx):
			return c.readShellVariables(ctx, query)
		case query.Expression != "":
			return c.runHelper(ctx, "send_value", frameIndex, quotePython(query.Expression), path)
		case query.IsGlobal:
			return c.runHelper(ctx, "send_variables", frameIndex, "'f_globals'", path)
		default:
			return c.runHelper(ctx, "send_variables", frameIndex, "'f_locals'", path)
		}
	})
	return call.variables, err
}

// DescribeVariableDoubt returns why the variables of the current process may differ from the original ones, or "".
func (p *Player) DescribeVariableDoubt() string {
	index := p.stop.current
	for access := p.GetPosition(index).EnteredCount + 1; index != event.NoParent; {
		process := &p.Processes[index]
		if process.WasPreemptedBefore(access) {
			return p.GetProcessName(index) + " was preempted between steps, at a point that replay cannot confirm. " +
				"Values that depend on that point may differ from the original ones."
		}
		index, access = process.Parent, process.ForkAccess
	}
	return ""
}

// EvaluateExpression is ReadVariables for an expression.
func (p *Player) EvaluateExpression(ctx context.Context, frameIndex int, expression string) ([]Variable, error) {
	return p.ReadVariables(ctx, VariableQuery{FrameIndex: frameIndex, Expression: expression})
}

// RunPdb runs pdb on a frame until the user leaves it. Its side effects are discarded.
func (p *Player) RunPdb(ctx context.Context, frameIndex int, console Console) error {
	_, err := p.inspectProcess(ctx, func(c *probeCall) error {
		if c.isShell(ctx) {
			return errors.New("pdb is available only for Python")
		}
		c.console = console
		defer c.flushConsole()
		return c.runHelper(ctx, "run_pdb", strconv.Itoa(frameIndex))
	})
	return err
}

// inspectProcess inspects the current process at its line or its access or, if an exception has ended it, where that was raised.
func (p *Player) inspectProcess(ctx context.Context, run func(*probeCall) error) (*probeCall, error) {
	if err := p.prepareCurrentProcess(ctx); err != nil {
		return &probeCall{}, err
	}
	current := p.stop.current
	position, line := p.GetPosition(current), p.GetLine(current)
	call, err := &probeCall{}, fmt.Errorf("%s %s", p.GetProcessName(current), position.Description)
	if p.session == nil {
		return call, err
	}
	if line != nil || position.Access != 0 {
		call, err = p.inspectCopy(ctx, current, line, run)
	}
	if line != nil || err == nil {
		return call, err
	}
	earlier, searchErr := p.findInspectableStop(ctx, &position, err)
	if earlier == nil {
		return call, cmp.Or(searchErr, err)
	}
	return p.inspectCopy(ctx, current, earlier, run)
}

// findInspectableStop returns the earlier stop that stands for a position whose inspection has failed, or nil.
func (p *Player) findInspectableStop(ctx context.Context, position *Position, failure error) (*lines.Stop, error) {
	switch {
	case position.IsInside && errors.Is(failure, errInterpreterLocked):
		// The thread has the same stack as when it entered its call, and no other thread had the lock then.
		entry, err := p.readEntry(ctx, causal.AccessID{Process: position.Process, Number: position.Access})
		if err != nil {
			return nil, err
		}
		return newStopAtCall(position.Process, entry.Index), nil
	case position.HasEnded, position.Access == p.Processes[position.Process].AccessCount && errors.Is(failure, errNotInitialized):
		exception, err := p.FindUncaughtException(ctx, position.Process)
		if exception == nil {
			return nil, err
		}
		return exception.stop, nil
	default:
		return nil, nil
	}
}

// newStopAtCall returns the stop at which a process has made the call of an event.
func newStopAtCall(processIndex int, eventIndex uint64) *lines.Stop {
	return &lines.Stop{Process: processIndex, Position: lines.Position{Event: eventIndex + 1}}
}

// inspectCopy passes run a copy of a process at line or, if that is nil, where the replay holds it. The result is never nil.
func (p *Player) inspectCopy(ctx context.Context, processIndex int, line *lines.Stop, run func(*probeCall) error) (*probeCall, error) {
	probe, err := p.openProbe(ctx, processIndex, line)
	call := &probeCall{player: p, process: processIndex, probe: probe, isPostMortem: line != nil && p.isReport(line)}
	if err == nil {
		defer probe.Close()
		call.formatter = p.Formatter
		err = run(call)
		call.formatVariables()
	}
	if err != nil {
		return call, fmt.Errorf("%s: %w", p.GetProcessName(processIndex), err)
	}
	return call, call.err
}

func (p *Player) openProbe(ctx context.Context, processIndex int, line *lines.Stop) (*replay.Probe, error) {
	if line == nil {
		return p.session.OpenProbe(processIndex)
	}
	if err := p.startTracer(); err != nil {
		return nil, err
	}
	return p.tracer.OpenProbe(ctx, line)
}

// addFrame takes raw text.
func (c *probeCall) addFrame(ctx context.Context, path, line, function string) error {
	lineNumber, _ := strconv.Atoi(line) // a frame without a line has "None"
	frame, err := c.player.ReadSourceLine(ctx, c.process, path, lineNumber)
	frame.Function = c.player.Formatter.FormatText(function)
	c.frames = append(c.frames, frame)
	return err
}

// ReadSourceLine returns a frame without a function. Its Text is empty if the recording lacks the file. It runs no code of the process.
func (p *Player) ReadSourceLine(ctx context.Context, processIndex int, path string, line int) (inspect.Frame, error) {
	frame := inspect.Frame{Path: p.Formatter.FormatText(path), RawPath: path, Line: line}
	content, err := p.readSourceFile(ctx, processIndex, path)
	lineNumber := 0
	for text := range bytes.Lines(content) {
		lineNumber++
		if lineNumber == line {
			frame.Text = strings.TrimSpace(p.FormatSourceLine(string(text)))
		}
	}
	return frame, err
}
