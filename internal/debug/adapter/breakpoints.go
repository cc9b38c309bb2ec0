package adapter

import (
	"context"
	"errors"
	"fmt"

	"github.com/google/go-dap"

	"reprise/internal/debug/player"
	"reprise/internal/model/display"
)

// Keys of session.breakpoints that are no absolute path.
const functionGroup, exceptionGroup = "function", "exception"

const uncaughtFilter = "uncaught"

// replaceBreakpoints replaces the breakpoints of a group by count others, which add creates.
func (s *session) replaceBreakpoints(group string, count int, add func(int) (*player.Breakpoint, error)) dap.SetBreakpointsResponseBody {
	for _, number := range s.breakpoints[group] {
		_ = s.player.DeleteBreakpoint(number) // a command in the console may have deleted it
	}
	delete(s.breakpoints, group)
	results := make([]dap.Breakpoint, count)
	for index := range results {
		added, err := add(index)
		if err != nil {
			results[index].Message = display.Escape(err.Error())
			continue
		}
		s.breakpoints[group], results[index] = append(s.breakpoints[group], added.Number), dap.Breakpoint{Id: added.Number, Verified: true}
		if added.GetLine() != 0 {
			results[index].Line = added.GetLine() - 1 + s.firstLine
		}
	}
	return dap.SetBreakpointsResponseBody{Breakpoints: results}
}

func (s *session) setLineBreakpoints(ctx context.Context, arguments *dap.SetBreakpointsArguments) dap.SetBreakpointsResponseBody {
	recordedPath, content, err := s.sources.findRecordedPath(ctx, &arguments.Source)
	group := fmt.Sprint("/", arguments.Source.SourceReference, arguments.Source.Path)
	return s.replaceBreakpoints(group, len(arguments.Breakpoints), func(index int) (*player.Breakpoint, error) {
		requested := &arguments.Breakpoints[index]
		switch {
		case err != nil:
			return nil, err
		case requested.HitCondition != "" || requested.LogMessage != "":
			return nil, errors.New("hit counts and log messages are not supported")
		default:
			return s.player.AddLineBreakpoint(ctx, recordedPath, content, requested.Line+1-s.firstLine, requested.Condition)
		}
	})
}

// setAccessBreakpoints takes the name of a function breakpoint for a condition of the prompt's break command.
func (s *session) setAccessBreakpoints(ctx context.Context, requested []dap.FunctionBreakpoint) dap.SetBreakpointsResponseBody {
	return s.replaceBreakpoints(functionGroup, len(requested), func(index int) (*player.Breakpoint, error) {
		if requested[index].Condition != "" {
			return nil, errors.New("only a breakpoint on a line takes a condition")
		}
		return s.player.AddBreakpoint(ctx, requested[index].Name)
	})
}

func (s *session) setExceptionBreakpoints(ctx context.Context, filters []string) dap.SetBreakpointsResponseBody {
	return s.replaceBreakpoints(exceptionGroup, len(filters), func(index int) (*player.Breakpoint, error) {
		if filters[index] != uncaughtFilter {
			return nil, fmt.Errorf("the filter is %q, expected %q", filters[index], uncaughtFilter)
		}
		return s.player.AddBreakpoint(ctx, "exception")
	})
}
