package explain

import (
	"context"
	"errors"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
	"reprise/internal/debug/timeline"
	"reprise/internal/model/event"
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
func (e *Explainer) LocateCode(ctx context.Context, explanation *Explanation, mode StackMode) error {
	var steps []*Step
	var processIndexes []int
	var eventCount uint64
	for _, step := range explanation.Steps {
		if process := &e.Processes[step.ID.Process]; isPython(process) {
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
		if err := e.readStepStacks(ctx, processIndexes, steps); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			explanation.Caveats = append(explanation.Caveats, "Stacks are missing: "+e.Formatter.FormatText(err.Error())+".")
		}
	}
	return e.guessCode(ctx, explanation.Steps)
}

func isPython(process *event.Process) bool {
	return slices.ContainsFunc(process.Argv[:min(len(process.Argv), 2)], func(argument string) bool {
		return strings.HasPrefix(path.Base(argument), "python") || path.Ext(argument) == ".py"
	})
}

func (e *Explainer) readStepStacks(ctx context.Context, processIndexes []int, steps []*Step) (err error) {
	replayer, err := player.New(ctx, timeline.New(e.Analyzer), processIndexes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, replayer.Close()) }()
	var stackErr error
	for _, step := range steps {
		if err := replayer.SeekAccess(ctx, step.ID); err != nil {
			return err
		}
		frames, err := replayer.ReadStack(ctx)
		if err != nil && step.request != nil {
			stackErr = err
		}
		step.Stack, step.Code = frames, chooseFrame(player.SelectScriptFrames(frames), step.request)
	}
	return stackErr
}

// chooseFrame returns the innermost frame whose line names the key of the request, which
// skips a client library of the script's own, or else the innermost frame of the main file.
func chooseFrame(frames []player.Frame, request *Request) *player.Frame {
	if len(frames) == 0 {
		return nil
	}
	var keyWords []string
	if request != nil && len(request.Operations) > 0 {
		keyWords = splitLetterWords(request.Operations[0].Key)
	}
	index := slices.IndexFunc(frames, func(frame player.Frame) bool {
		return slices.ContainsFunc(splitLetterWords(frame.Text), func(word string) bool { return len(word) > 2 && slices.Contains(keyWords, word) })
	})
	if index < 0 {
		index = player.FindMainFrame(frames)
	}
	return &frames[index]
}

// guessCode sets the Code of each request step that has none to the line of the script that
// best resembles the request. It needs no replay and works for every language.
func (e *Explainer) guessCode(ctx context.Context, steps []*Step) error {
	var scriptIndexes []int
	for _, step := range steps {
		if script := e.GetScriptIndex(step.ID.Process); step.request != nil && step.Code == nil && !slices.Contains(scriptIndexes, script) {
			scriptIndexes = append(scriptIndexes, script)
		}
	}
	filesByScript, err := inspect.MapInParallel(ctx, scriptIndexes, e.LoadScriptFiles)
	if err != nil {
		return err
	}
	for _, step := range steps {
		if index := slices.Index(scriptIndexes, e.GetScriptIndex(step.ID.Process)); index >= 0 && step.request != nil && step.Code == nil {
			step.Code = e.guessFrame(filesByScript[index], step.request)
		}
	}
	return nil
}

func splitLetterWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) })
}

// guessFrame returns the line that has the request's verb and more of its other words than
// any other line, or nil if there is no such line.
func (e *Explainer) guessFrame(files []*inspect.CodeFile, request *Request) *player.Frame {
	sent, _, _ := strings.Cut(request.Summary, " -> ")
	words := splitLetterWords(sent)
	if len(words) == 0 {
		return nil
	}
	verb, operands := words[0], slices.Compact(slices.Sorted(slices.Values(words[1:])))
	escapes, literals := regexp.MustCompile(`\\[rnt]`), regexp.MustCompile(`"(?:[^"\\]|\\.)*"|'[^']*'`)
	var best []player.Frame
	bestScore := 0
	for _, file := range files {
		for index, line := range strings.Split(string(file.Content), "\n") {
			line = strings.TrimSpace(line)
			plain := escapes.ReplaceAllString(line, " ")
			if strings.HasPrefix(line, "#") || !slices.Contains(splitLetterWords(plain), verb) {
				continue
			}
			score, literalWords := 0, splitLetterWords(strings.Join(literals.FindAllString(plain, -1), " "))
			if slices.Contains(literalWords, verb) {
				score++
			}
			for _, word := range operands {
				if slices.Contains(literalWords, word) {
					score += 2
				}
			}
			if score > bestScore {
				best, bestScore = nil, score
			}
			if score == bestScore && score > 0 {
				best = append(best, player.Frame{Path: e.Formatter.FormatText(file.Path), Line: index + 1, Text: e.FormatSourceLine(line), IsGuess: true})
			}
		}
	}
	if len(best) != 1 {
		return nil
	}
	return &best[0]
}
