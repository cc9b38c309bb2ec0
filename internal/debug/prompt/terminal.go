package prompt

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"

	"reprise/internal/base/atomicfile"
)

const maxHistoryLength = 500

// history is the term.History of the prompt, oldest line first.
type history []string

func (h *history) Len() int            { return len(*h) }
func (h *history) At(index int) string { return (*h)[len(*h)-1-index] }

func (h *history) Add(line string) {
	if strings.TrimSpace(line) != "" && (h.Len() == 0 || h.At(0) != line) {
		*h = append((*h)[max(h.Len()-maxHistoryLength+1, 0):], line)
	}
}

// Terminal edits lines, with history and completion.
type Terminal struct {
	editor      *term.Terminal
	input       *os.File
	history     history
	historyPath string
}

// NewTerminal returns an editor whose history persists in the file at historyPath.
// listCompletions returns the words that may complete the last word of a line.
func NewTerminal(input *os.File, output io.Writer, historyPath string, listCompletions func(string) []string) *Terminal {
	terminal := &Terminal{input: input, historyPath: historyPath}
	terminal.editor = term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{interruptFilter{input}, output}, "")
	content, _ := os.ReadFile(historyPath) // there is no file at first
	for line := range strings.Lines(string(content)) {
		terminal.history.Add(strings.TrimRight(line, "\r\n"))
	}
	terminal.editor.History = &terminal.history
	terminal.editor.AutoCompleteCallback = func(line string, position int, key rune) (string, int, bool) {
		if key != '\t' {
			return "", 0, false
		}
		candidates := listCompletions(line[:position])
		completed := completeLine(line[:position], candidates)
		if completed == line[:position] && len(candidates) > 1 {
			fmt.Fprintln(terminal.editor, strings.Join(candidates, "  "))
		}
		return completed + line[position:], len(completed), true
	}
	return terminal
}

// completeLine extends the last word of line to the common prefix of the candidates.
func completeLine(line string, candidates []string) string {
	if len(candidates) == 0 {
		return line
	}
	prefix := candidates[0]
	for _, candidate := range candidates {
		for !strings.HasPrefix(candidate, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return line[:strings.LastIndexByte(line, ' ')+1] + strings.ToValidUTF8(prefix, "")
}

// interruptFilter turns Ctrl-C, on which the editor would report the end of the input, into
// Ctrl-U, which erases the line.
type interruptFilter struct{ io.Reader }

func (f interruptFilter) Read(buffer []byte) (int, error) {
	const controlC, controlU = 3, 21
	count, err := f.Reader.Read(buffer)
	for index, key := range buffer[:max(count, 0)] {
		if key == controlC {
			buffer[index] = controlU
		}
	}
	return count, err
}

// ReadLine is a LineReader. The terminal is in raw mode only during the call.
func (t *Terminal) ReadLine(prompt string) (string, error) {
	descriptor := int(t.input.Fd())
	state, err := term.MakeRaw(descriptor)
	if err != nil {
		return "", err
	}
	if width, height, err := term.GetSize(descriptor); err == nil && width > 0 {
		_ = t.editor.SetSize(width, height) // it fails only if output does, which ReadLine reports
	}
	t.editor.SetPrompt(prompt)
	line, err := t.editor.ReadLine()
	return line, errors.Join(err, term.Restore(descriptor, state))
}

// SaveHistory writes the history file.
func (t *Terminal) SaveHistory() error {
	return atomicfile.WriteFile(t.historyPath, []byte(strings.Join(t.history, "\n")+"\n"), 0o600)
}
