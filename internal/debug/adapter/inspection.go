package adapter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/google/go-dap"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/player"
	"reprise/internal/model/display"
)

// commandPrefix starts a command of the prompt in the editor's console. No expression starts with it.
const commandPrefix = ":"

// handle is a frame or a list of variables.
type handle struct {
	process int
	query   player.VariableQuery
	// isPosition selects what the replay knows of the process instead.
	isPosition bool
}

func (s *session) addHandle(added handle) int {
	s.handles = append(s.handles, added)
	return len(s.handles)
}

// selectHandle makes the process of a handle the current one.
func (s *session) selectHandle(id int) (handle, error) {
	if id < 1 || id > len(s.handles) {
		return handle{}, fmt.Errorf("this stop has no frame or variables with the reference %d", id)
	}
	return s.handles[id-1], s.player.SetCurrent(s.handles[id-1].process)
}

// listThreads lists the scripts, and those of their children that are running.
func (s *session) listThreads() (body dap.ThreadsResponseBody) {
	for _, index := range s.player.ListSelected() {
		if index == s.player.GetScriptIndex(index) || index == s.player.GetCurrent() || s.player.GetPosition(index).Access != 0 {
			body.Threads = append(body.Threads, dap.Thread{Id: index + 1, Name: s.player.GetProcessName(index)})
		}
	}
	return body
}

func (s *session) readStackTrace(ctx context.Context, arguments *dap.StackTraceArguments) (body dap.StackTraceResponseBody, err error) {
	if err := s.selectThread(arguments.ThreadId); err != nil {
		return body, err
	}
	current := s.player.GetCurrent()
	frames, _ := s.player.ReadStack(ctx) // a process without a stack shows its position instead
	converted := make([]dap.StackFrame, len(frames))
	for index, frame := range frames {
		id := s.addHandle(handle{process: current, query: player.VariableQuery{FrameIndex: index}})
		converted[index] = dap.StackFrame{Id: id, Name: frame.Function, Line: frame.Line - 1 + s.firstLine, Column: 1}
		if frame.IsLibrary() {
			converted[index].PresentationHint = "subtle"
		}
		converted[index].Source, err = s.sources.describeFile(ctx, current, &frame)
		if err != nil {
			return body, err
		}
		// At an access, an editor then selects the innermost frame of the script itself.
		if source := converted[index].Source; source != nil && frame.IsLibrary() && s.player.GetLine(current) == nil {
			source.PresentationHint = "deemphasize"
		}
	}
	if len(frames) == 0 {
		id := s.addHandle(handle{process: current, isPosition: true})
		converted = []dap.StackFrame{{Id: id, Name: s.player.GetPosition(current).Description}}
	}
	body.TotalFrames, body.StackFrames = len(converted), converted[min(max(arguments.StartFrame, 0), len(converted)):]
	if arguments.Levels > 0 {
		body.StackFrames = body.StackFrames[:min(arguments.Levels, len(body.StackFrames))]
	}
	return body, nil
}

func (s *session) listScopes(frameID int) (body dap.ScopesResponseBody, err error) {
	frame, err := s.selectHandle(frameID)
	if err != nil {
		return body, err
	}
	if !frame.isPosition {
		frame.query.IsGlobal = true
		body.Scopes = []dap.Scope{
			{Name: "Locals", PresentationHint: "locals", VariablesReference: frameID},
			{Name: "Globals", VariablesReference: s.addHandle(frame)},
		}
	}
	frame.isPosition = true
	mayMoveReplay := s.player.GetLine(frame.process) != nil
	body.Scopes = append(body.Scopes, dap.Scope{Name: "Replay", Expensive: mayMoveReplay, VariablesReference: s.addHandle(frame)})
	return body, nil
}

func (s *session) listVariables(ctx context.Context, reference int) (body dap.VariablesResponseBody, err error) {
	listed, err := s.selectHandle(reference)
	switch {
	case err != nil:
	case listed.isPosition:
		body.Variables, err = s.describePosition(ctx, listed.process)
	default:
		body.Variables, err = s.readVariables(ctx, listed)
	}
	return body, err
}

func (s *session) readVariables(ctx context.Context, listed handle) ([]dap.Variable, error) {
	variables, err := s.player.ReadVariables(ctx, listed.query)
	converted := make([]dap.Variable, len(variables))
	for index, variable := range variables {
		converted[index] = dap.Variable{Name: variable.Name, Value: variable.Value, Type: variable.Type}
		if variable.HasMembers {
			members := listed
			members.query.MemberPath = append(slices.Clip(listed.query.MemberPath), index)
			converted[index].VariablesReference = s.addHandle(members)
		}
	}
	if doubt := s.player.DescribeVariableDoubt(); doubt != "" && err == nil && len(listed.query.MemberPath) == 0 {
		converted = append(converted, dap.Variable{Name: "(note)", Value: doubt})
	}
	return converted, err
}

func (s *session) describePosition(ctx context.Context, processIndex int) ([]dap.Variable, error) {
	if err := s.player.CompleteMove(ctx); err != nil {
		return nil, err
	}
	position := s.player.GetPosition(processIndex)
	variables := []dap.Variable{{Name: "process", Value: s.player.GetProcessName(processIndex) + " " + position.Description}}
	if position.Access == 0 {
		return variables, nil
	}
	id := causal.AccessID{Process: processIndex, Number: position.Access}
	detail, err := s.player.DescribeAccess(ctx, id, s.player.Formatter.PayloadLimit)
	if err != nil {
		return nil, err
	}
	variables = append(variables, dap.Variable{Name: "time", Value: display.FormatTimeOfDay(position.Time)},
		dap.Variable{Name: "next access", Value: detail.Location + " " + cmp.Or(detail.Request, detail.Text)})
	if awaited := position.Awaited; awaited != nil {
		variables = append(variables, dap.Variable{Name: "waits for", Value: s.player.FormatAccess(awaited.Process, awaited.Number)})
	}
	return variables, nil
}

func (s *session) evaluateExpression(ctx context.Context, arguments *dap.EvaluateArguments) (body dap.EvaluateResponseBody, err error) {
	frame := handle{process: s.player.GetCurrent()}
	if arguments.FrameId != 0 {
		frame, err = s.selectHandle(arguments.FrameId)
	}
	frame.query.Expression = strings.TrimSpace(arguments.Expression)
	if err != nil || frame.query.Expression == "" {
		return body, err
	}
	if command, isCommand := strings.CutPrefix(frame.query.Expression, commandPrefix); isCommand && arguments.Context == "repl" {
		return body, s.console.RunCommand(ctx, command)
	}
	values, err := s.readVariables(ctx, frame)
	if len(values) > 0 {
		body = dap.EvaluateResponseBody{Result: values[0].Value, Type: values[0].Type, VariablesReference: values[0].VariablesReference}
	}
	return body, err
}

func (s *session) describeException(ctx context.Context, threadID int) (body dap.ExceptionInfoResponseBody, err error) {
	if err := s.selectThread(threadID); err != nil {
		return body, err
	}
	exception, err := s.player.FindUncaughtException(ctx, s.player.GetCurrent())
	if exception == nil {
		return body, cmp.Or(err, errors.New("no exception has ended the process"))
	}
	name, _, _ := strings.Cut(exception.Text, ":")
	return dap.ExceptionInfoResponseBody{ExceptionId: name, Description: exception.Text, BreakMode: "unhandled"}, nil
}
