package explain

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// StackMode says when LocateCode replays scripts to read their stacks.
type StackMode uint8

// The stack modes.
const (
	// StacksIfQuick replays the scripts unless they have more than MaxQuickEventCount events.
	StacksIfQuick StackMode = iota
	StacksAlways
	StacksNever
)

// LocateCode sets the Code of the steps. For Python it replays the scripts up to each step and
// reads the stack. For other languages, and when that is too slow or fails, it guesses from the text.
func (e *Explainer) LocateCode(ctx context.Context, explanation *Explanation, mode StackMode) error {
	var steps []*graph.Step
	var processIndexes []int
	var eventCount uint64
	for _, step := range explanation.Steps {
		if process := &e.Processes[step.ID.Process]; graph.IsPython(process) {
			if steps = append(steps, step); !slices.Contains(processIndexes, step.ID.Process) {
				processIndexes, eventCount = append(processIndexes, step.ID.Process), eventCount+process.EventCount
			}
		}
	}
	switch {
	case len(steps) == 0 || mode == StacksNever || e.Tools.ReadStacks == nil:
	case mode == StacksIfQuick && eventCount > graph.MaxQuickEventCount:
		explanation.Caveats = append(explanation.Caveats,
			"The scripts are long, so their stacks were not read; why --stacks replays them to do so.")
	default:
		if err := e.readStepStacks(ctx, steps); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			explanation.Caveats = append(explanation.Caveats, "Stacks are missing: "+e.Formatter.FormatText(err.Error())+".")
		}
	}
	return e.guessCode(ctx, explanation.Steps)
}

func (e *Explainer) readStepStacks(ctx context.Context, steps []*graph.Step) error {
	var accesses []causal.AccessID
	for _, step := range steps {
		accesses = append(accesses, step.ID)
	}
	e.ReportProgress("reading the stacks by replay")
	stacks, err := e.Tools.ReadStacks(ctx, e.Analyzer, accesses)
	for index, frames := range stacks {
		steps[index].Stack, steps[index].Code = frames, chooseFrame(inspect.SelectScriptFrames(frames), steps[index].Request)
		if step := steps[index]; step.Request != nil && step.Request.IsCheck {
			step.Stack, step.Code = nil, guessCheckFrame(step.Code, step.Request)
		}
	}
	if !slices.ContainsFunc(steps, func(step *graph.Step) bool {
		return step.Request != nil && !step.Request.IsFile && !step.Request.IsCheck && step.Request.Thread == 0 && step.Stack == nil
	}) {
		return nil // starts and ends of processes have no Python stack, nor have the threads of a native library
	}
	return err
}

var (
	getListingCallPattern = graph.CompileLazily(`\b(listdir|scandir|iterdir|[ir]?glob|f?walk|rmtree|copytree)\(`)
	getStatusCallPattern  = graph.CompileLazily(
		`\b([fl]?stat(vfs)?|l?exists|is_?(file|dir|link|symlink|mount)|access|get(size|[acm]time)|readlink|realpath|resolve|samefile|disk_usage)\(`)
)

// guessCheckFrame returns next, the frame of the access that follows check, if its line has a call that makes such a check. Otherwise it
// returns nil. A replay stops only at accesses, so the stack of check itself is not known.
func guessCheckFrame(next *inspect.Frame, check *graph.Request) *inspect.Frame {
	pattern := getStatusCallPattern()
	if check.Call.GetEffects().File == event.FileList {
		pattern = getListingCallPattern()
	}
	if next == nil || !pattern.MatchString(next.Text) {
		return nil
	}
	guess := *next
	guess.IsGuess = true
	return &guess
}

// chooseFrame returns the innermost frame whose line names the key of the request, which
// skips a client library of the script's own, or else the innermost frame of the main file.
func chooseFrame(frames []inspect.Frame, request *graph.Request) *inspect.Frame {
	if len(frames) == 0 {
		return nil
	}
	var keyWords []string
	if request != nil && len(request.Operations) > 0 {
		keyWords = graph.SplitLetterWords(request.Operations[0].Target)
	}
	index := slices.IndexFunc(frames, func(frame inspect.Frame) bool {
		return slices.ContainsFunc(graph.SplitLetterWords(frame.Text), func(word string) bool {
			return len(word) > 2 && slices.Contains(keyWords, word)
		})
	})
	if index < 0 {
		index = inspect.FindMainFrame(frames)
	}
	return &frames[index]
}

// guessCode sets the Code of each request step that has none to the line of the script that
// best resembles the request. It needs no replay and works for every language.
func (e *Explainer) guessCode(ctx context.Context, steps []*graph.Step) error {
	var scriptIndexes []int
	for _, step := range steps {
		if script := e.GetScriptIndex(step.ID.Process); step.Request != nil && step.Code == nil && !slices.Contains(scriptIndexes, script) {
			scriptIndexes = append(scriptIndexes, script)
		}
	}
	filesByScript, err := parallel.MapSlice(ctx, scriptIndexes, e.LoadScriptFiles)
	if err != nil {
		return err
	}
	for _, step := range steps {
		if index := slices.Index(scriptIndexes, e.GetScriptIndex(step.ID.Process)); index >= 0 && step.Request != nil && step.Code == nil {
			step.Code = e.guessFrame(filesByScript[index], step.Request)
		}
	}
	return nil
}

// guessFrame returns the line that has the request's verb and more of its other words than
// any other line, or nil if there is no such line.
func (e *Explainer) guessFrame(files []*inspect.CodeFile, request *graph.Request) *inspect.Frame {
	words := graph.SplitLetterWords(request.Text.Sent)
	if len(words) == 0 {
		return nil
	}
	verb, operands := words[0], slices.Compact(slices.Sorted(slices.Values(words[1:])))
	escapes, literals := regexp.MustCompile(`\\[rnt]`), regexp.MustCompile(`"(?:[^"\\]|\\.)*"|'[^']*'`)
	var best []inspect.Frame
	bestScore := 0
	for _, file := range files {
		for index, line := range strings.Split(string(file.Content), "\n") {
			line = strings.TrimSpace(line)
			plain := escapes.ReplaceAllString(line, " ")
			if strings.HasPrefix(line, "#") || !slices.Contains(graph.SplitLetterWords(plain), verb) {
				continue
			}
			score, literalWords := 0, graph.SplitLetterWords(strings.Join(literals.FindAllString(plain, -1), " "))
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
				best = append(best,
					inspect.Frame{Path: e.Formatter.FormatText(file.Path), Line: index + 1, Text: e.FormatSourceLine(line), IsGuess: true})
			}
		}
	}
	if len(best) != 1 {
		return nil
	}
	return &best[0]
}
