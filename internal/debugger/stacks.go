package debugger

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"reprise/internal/event"
)

// StackMode says when LocateCode replays scripts to read their stacks.
type StackMode uint8

// The stack modes.
const (
	// StacksIfQuick replays the scripts unless they have more than maxQuickEventCount events.
	StacksIfQuick StackMode = iota
	StacksAlways
	StacksNever
)

const maxQuickEventCount = 200_000

// LocateCode sets the Code of the steps. For Python it replays the scripts up to each step and
// reads the stack. For other languages, and when that is too slow or fails, it guesses from the text.
func (a *Analyzer) LocateCode(ctx context.Context, explanation *Explanation, mode StackMode) error {
	var steps []*Step
	var processIndexes []int
	var eventCount uint64
	for _, step := range explanation.Steps {
		if process := &a.processes[step.ID.Process]; isPython(process) {
			if steps = append(steps, step); !slices.Contains(processIndexes, step.ID.Process) {
				processIndexes, eventCount = append(processIndexes, step.ID.Process), eventCount+process.EventCount
			}
		}
	}
	switch {
	case len(steps) == 0 || mode == StacksNever:
	case mode == StacksIfQuick && eventCount > maxQuickEventCount:
		explanation.Caveats = append(explanation.Caveats, "The scripts are long, so their stacks were not read; why --stacks replays them to do so.")
	default:
		if err := a.readStepStacks(ctx, processIndexes, steps); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			explanation.Caveats = append(explanation.Caveats, "Stacks are missing: "+a.Formatter.FormatText(err.Error())+".")
		}
	}
	return a.guessCode(ctx, explanation.Steps)
}

func isPython(process *event.Process) bool {
	return slices.ContainsFunc(process.Argv[:min(len(process.Argv), 2)], func(argument string) bool {
		return strings.HasPrefix(path.Base(argument), "python") || path.Ext(argument) == ".py"
	})
}

func (a *Analyzer) readStepStacks(ctx context.Context, processIndexes []int, steps []*Step) (err error) {
	player, err := a.NewPlayer(ctx, processIndexes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, player.Close()) }()
	var stackErr error
	for _, step := range steps {
		if err := player.SeekAccess(ctx, step.ID); err != nil {
			return err
		}
		frames, err := player.ReadStack(ctx)
		if err != nil && step.request != nil {
			stackErr = err
		}
		step.Stack, step.Code = frames, chooseFrame(SelectScriptFrames(frames), step.request)
	}
	return stackErr
}

// SelectScriptFrames returns the frames that are not in the standard library or an installed package.
func SelectScriptFrames(frames []Frame) []Frame {
	return slices.DeleteFunc(slices.Clone(frames), func(frame Frame) bool { return frame.IsLibrary() })
}

// IsLibrary reports whether the frame is in the standard library or an installed package.
func (f *Frame) IsLibrary() bool {
	return isLibraryPath(f.rawPath) || strings.HasPrefix(f.rawPath, "<frozen ")
}

// chooseFrame returns the innermost frame whose line names the key of the request, which
// skips a client library of the script's own, or else the innermost frame of the main file.
func chooseFrame(frames []Frame, request *Request) *Frame {
	if len(frames) == 0 {
		return nil
	}
	var keyWords []string
	if request != nil && len(request.Operations) > 0 {
		keyWords = splitLetterWords(request.Operations[0].Key)
	}
	index := slices.IndexFunc(frames, func(frame Frame) bool {
		return slices.ContainsFunc(splitLetterWords(frame.Text), func(word string) bool { return len(word) > 2 && slices.Contains(keyWords, word) })
	})
	if index < 0 {
		index = FindMainFrame(frames)
	}
	return &frames[index]
}

// FindMainFrame returns the index of the innermost frame in the script's outermost file,
// or 0 if all frames are in libraries.
func FindMainFrame(frames []Frame) int {
	own := SelectScriptFrames(frames)
	if len(own) == 0 {
		return 0
	}
	return slices.IndexFunc(frames, func(frame Frame) bool { return frame.rawPath == own[len(own)-1].rawPath })
}

// readSourceFile returns the raw content of a file of the current process, or nil if the
// recording lacks it. A child runs code that its ancestors read.
func (p *Player) readSourceFile(ctx context.Context, filePath string) ([]byte, error) {
	for processIndex := p.stop.current; processIndex != event.NoParent; processIndex = p.processes[processIndex].Parent {
		files, isLoaded := p.filesByProcess[processIndex]
		if !isLoaded {
			var err error
			if files, err = p.loadScriptFiles(ctx, processIndex); err != nil {
				return nil, err
			}
			p.filesByProcess[processIndex] = files
		}
		for _, file := range files {
			if cleanPath := path.Clean(filePath); file.Path == cleanPath || !path.IsAbs(cleanPath) && strings.HasSuffix(file.Path, "/"+cleanPath) {
				return file.Content, nil
			}
		}
	}
	return nil, nil
}

// ReadSourceLines returns the lines of a frame's file, or nil if the recording lacks it.
func (p *Player) ReadSourceLines(ctx context.Context, frame *Frame) (lines []string, err error) {
	content, err := p.readSourceFile(ctx, frame.rawPath)
	for line := range strings.Lines(string(content)) {
		lines = append(lines, p.formatSourceLine(line))
	}
	return lines, err
}
