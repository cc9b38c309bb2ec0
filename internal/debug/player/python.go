package player

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
)

//go:embed python_helper.py
var pythonHelper string

const (
	// pythonChannel is the CHANNEL of python_helper.py.
	pythonChannel = 1000
	// maxPythonCallCount ends code that keeps making system calls without input from the user.
	maxPythonCallCount = 100_000
)

// Variable is a name or expression with the repr of its value, masked and escaped.
type Variable struct{ Name, Value string }

// Console is the terminal of an interactive pdb.
type Console struct {
	// ReadLine returns a line with its terminator, or "" at the end of the input.
	ReadLine func() string
	// WriteText receives masked text whose only control character is the line feed.
	WriteText func(string)
}

// pythonCall is one run of python_helper.py in a copy of the current process. The copy runs
// recorded code, which is untrusted: it is served no file but the standard library's modules.
type pythonCall struct {
	// formatter also masks the secrets in the variables of the process.
	formatter *display.Formatter
	player    *Player
	console   Console
	reply     []byte // unread part of the answer to the last message
	callCount int

	frames    []inspect.Frame
	variables []Variable
	err       error
}

// ReadStack returns the Python stack of the current process, innermost call first.
func (p *Player) ReadStack(ctx context.Context) ([]inspect.Frame, error) {
	call := &pythonCall{player: p}
	err := call.runCommand(ctx, "stack", 0, "")
	return call.frames, err
}

// ListVariables returns the local variables of a frame, except modules, classes and functions.
func (p *Player) ListVariables(ctx context.Context, frameIndex int) ([]Variable, error) {
	call := &pythonCall{player: p}
	err := call.runCommand(ctx, "variables", frameIndex, "")
	return call.variables, err
}

// EvaluateExpression evaluates Python in a frame. Its side effects are discarded.
func (p *Player) EvaluateExpression(ctx context.Context, frameIndex int, expression string) ([]Variable, error) {
	call := &pythonCall{player: p}
	err := call.runCommand(ctx, "evaluate", frameIndex, expression)
	return call.variables, err
}

// RunPdb runs pdb on a frame until the user leaves it. Its side effects are discarded.
func (p *Player) RunPdb(ctx context.Context, frameIndex int, console Console) error {
	return (&pythonCall{player: p, console: console}).runCommand(ctx, "pdb", frameIndex, "")
}

func (c *pythonCall) runCommand(ctx context.Context, command string, frameIndex int, argument string) error {
	player := c.player
	name, position := player.GetProcessName(player.stop.current), player.GetPosition(player.stop.current)
	if position.Access == 0 || player.session == nil {
		return fmt.Errorf("%s %s", name, position.Description)
	}
	probe, err := player.session.OpenProbe(player.stop.current)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer probe.Close()
	if isInitialized, err := c.callFunction(ctx, probe, "Py_IsInitialized", 0); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	} else if uint32(isInitialized) == 0 {
		return fmt.Errorf("%s is starting or ending its interpreter", name)
	}
	// One expression, so that it binds no name in the script's __main__. Go and Python quote ASCII alike.
	code := fmt.Sprintf("(lambda scope, caller: exec(%+q, scope) or scope['run_command'](caller, %+q, %d, %+q))({}, __import__('sys')._getframe())",
		pythonHelper, command, frameIndex, strings.ToValidUTF8(argument, "?"))
	if _, err := c.callFunction(ctx, probe, "PyGILState_Ensure", 0); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	status, err := c.callFunction(ctx, probe, "PyRun_SimpleString", probe.AddString(code))
	if err == nil && int32(status) != 0 {
		err = errors.New("its interpreter could not run the debugger's code, which needs Python 3.6 or later")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return c.err
}

func (c *pythonCall) callFunction(ctx context.Context, probe *replay.Probe, symbol string, argument uint64) (uint64, error) {
	address, err := probe.FindSymbol(ctx, symbol)
	if err != nil {
		return 0, err
	}
	if address == 0 {
		return 0, errors.New("stacks and variables are available only for Python")
	}
	return probe.CallFunction(func(call *event.Event) (edit.Answer, error) { return c.serveCall(ctx, call) }, address, argument)
}

func (c *pythonCall) serveCall(ctx context.Context, call *event.Event) (edit.Answer, error) {
	const futexCommandMask = 0x7f
	const futexWait, futexWaitBitset = 0, 9
	if c.callCount++; c.callCount > maxPythonCallCount {
		return edit.Answer{}, fmt.Errorf("the Python code made over %d system calls", maxPythonCallCount)
	}
	answer, payload := edit.Answer{}, call.Buffers.Find(event.RolePayload)
	switch isChannel := call.Arguments[0] == pythonChannel; {
	case call.Call == unix.SYS_WRITE && isChannel:
		answer.Result = int64(len(payload))
		return answer, c.handleMessage(ctx, strings.Split(string(payload), "\x00"))
	case call.Call == unix.SYS_READ && isChannel:
		size := min(uint64(len(c.reply)), call.Arguments[2])
		answer.Result, answer.Buffers, c.reply = int64(size), answer.Buffers.Append(event.RolePayload, c.reply[:size]), c.reply[size:]
	case call.Call == unix.SYS_WRITE:
		answer.Result = int64(len(payload))
	case call.Call == unix.SYS_FUTEX:
		if command := call.Arguments[1] & futexCommandMask; command == futexWait || command == futexWaitBitset {
			return answer, errors.New("another thread holds the interpreter lock at this stop; step and try again")
		}
	case call.Call == unix.SYS_CLOCK_GETTIME:
		instant := c.player.GetPosition(c.player.stop.current).Time
		timespec := binary.LittleEndian.AppendUint64(nil, uint64(instant.Unix()))
		answer.Buffers = answer.Buffers.Append(event.RoleStruct, binary.LittleEndian.AppendUint64(timespec, uint64(instant.UnixNano()%int64(time.Second))))
	case call.Call == unix.SYS_EXIT_GROUP:
		return answer, errors.New("the Python code ended its copy of the process")
	case call.Buffers.Find(event.RolePath) != nil || call.Call == unix.SYS_GETCWD:
		answer.Result = -int64(unix.ENOENT)
	default:
		answer.Result = -int64(unix.EPERM)
	}
	return answer, ctx.Err()
}

func (c *pythonCall) handleMessage(ctx context.Context, fields []string) (err error) {
	c.formatter = cmp.Or(c.formatter, new(c.player.Formatter))
	formatter := c.formatter
	kind, fields := fields[0], append(fields[1:], "", "", "")
	switch c.reply = nil; kind {
	case "frame":
		frame := inspect.Frame{Path: formatter.FormatText(fields[0]), Function: formatter.FormatText(fields[2]), RawPath: fields[0]}
		frame.Line, _ = strconv.Atoi(fields[1]) // a frame without a line has "None"
		lines, err := c.player.ReadSourceLines(ctx, &frame)
		if frame.Line >= 1 && frame.Line <= len(lines) {
			frame.Text = strings.TrimSpace(lines[frame.Line-1])
		}
		c.frames = append(c.frames, frame)
		return err
	case "candidates":
		for pair := range slices.Chunk(fields, 2) {
			if len(pair) == 2 && display.IsSecretName(pair[0]) && display.IsPlausibleSecret(pair[1]) {
				formatter.AddSecrets(pair[1:])
			}
		}
	case "variable":
		variable := Variable{formatter.FormatText(fields[0]), formatter.FormatSummary(fields[1])}
		if !formatter.Reveal && display.IsSecretName(strings.TrimRight(fields[0], `'"])`)) {
			variable.Value = display.Mask
		}
		c.variables = append(c.variables, variable)
	case "error":
		c.err = errors.New(formatter.FormatText(fields[0]))
	case "source":
		c.reply, err = c.player.readSourceFile(ctx, fields[0])
	case "module":
		if c.console.ReadLine != nil {
			c.reply = readStandardModule(fields[0])
		}
	case "input":
		if c.console.ReadLine != nil {
			c.reply, c.callCount = []byte(c.console.ReadLine()), 0
		}
	case "output":
		if c.console.WriteText != nil {
			c.console.WriteText(formatter.FormatLines(fields[0]))
		}
	}
	return err
}

// readStandardModule returns nil unless path, with its links resolved, is a regular file of Python's standard library.
// The recording chooses the path.
func readStandardModule(path string) []byte {
	pattern := regexp.MustCompile(`^(/\.?[\w+-][\w.+-]*)*/lib(64)?/python3\.\d+t?(/\w+)+\.py$`)
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil || !pattern.MatchString(path) || !pattern.MatchString(resolved) {
		return nil
	} else if status, err := os.Stat(resolved); err != nil || !status.Mode().IsRegular() {
		return nil
	}
	content, _ := os.ReadFile(resolved) // the importer tries another path if there is no text
	return content
}
