package debugger

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Frame is one line of a script. Its fields are masked and escaped.
type Frame struct {
	Path     string `json:"path"`
	Line     int    `json:"line"`
	Function string `json:"function,omitempty"`
	// Text is the source line, if the recording holds it.
	Text string `json:"text,omitempty"`
	// IsGuess marks a line that was chosen for its resemblance to the request, not read from a stack.
	IsGuess bool `json:"guess,omitempty"`

	rawPath string
}

// FormatLine returns FILE:LINE and the source text.
func (f *Frame) FormatLine() string {
	text := fmt.Sprintf("%s:%d", path.Base(f.Path), f.Line)
	if f.IsGuess {
		text += " (matched by text)"
	}
	if f.Text == "" {
		return text + " in " + f.Function
	}
	return text + ": " + f.Text
}

// guessCode sets the Code of each request step that has none to the line of the script that
// best resembles the request. It needs no replay and works for every language.
func (e *Engine) guessCode(ctx context.Context, steps []*Step) error {
	var scriptIndexes []int
	for _, step := range steps {
		if script := e.GetScriptIndex(step.ID.Process); step.request != nil && step.Code == nil && !slices.Contains(scriptIndexes, script) {
			scriptIndexes = append(scriptIndexes, script)
		}
	}
	filesByScript, err := mapInParallel(ctx, scriptIndexes, e.loadScriptFiles)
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

// loadScriptFiles returns the script and its own modules, as one process read them.
func (e *Engine) loadScriptFiles(ctx context.Context, processIndex int) ([]*CodeFile, error) {
	return loadCachedForProcess(ctx, e, "code", processIndex, func(ctx context.Context, processIndex int) ([]*CodeFile, error) {
		return e.ListCodeFiles(ctx, processIndex, false)
	})
}

func splitLetterWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) })
}

// guessFrame returns the line that has the request's verb and more of its other words than
// any other line, or nil if there is no such line.
func (e *Engine) guessFrame(files []*CodeFile, request *Request) *Frame {
	sent, _, _ := strings.Cut(request.Summary, " -> ")
	words := splitLetterWords(sent)
	if len(words) == 0 {
		return nil
	}
	verb, operands := words[0], slices.Compact(slices.Sorted(slices.Values(words[1:])))
	escapes, literals := regexp.MustCompile(`\\[rnt]`), regexp.MustCompile(`"(?:[^"\\]|\\.)*"|'[^']*'`)
	var best []Frame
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
				best = append(best, Frame{Path: e.Formatter.FormatText(file.Path), Line: index + 1, Text: e.formatSourceLine(line), IsGuess: true})
			}
		}
	}
	if len(best) != 1 {
		return nil
	}
	return &best[0]
}

func (e *Engine) formatSourceLine(line string) string {
	return e.Formatter.FormatLines(strings.TrimRight(line, "\r\n"))
}
