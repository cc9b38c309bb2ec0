// Package message finds what a failed script said last, and the source location that it named.
// It reads only output, so it needs no causal index.
package message

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise/internal/debug/inspect"
)

// recentLineCount is the number of final lines among which a message other than a traceback is found.
const recentLineCount = 32

// maxLineLength bounds the bytes of a line that this package's expressions search, at about a second for each MB.
const maxLineLength = 4 << 10

// Message is the error that one process reported. Its texts are raw, and may be cut with masking.Ellipsis.
type Message struct {
	Text     string
	Location Location
	// Line is the output line that has Text.
	Line inspect.OutputLine
}

func newMessage(line inspect.OutputLine, location Location) Message {
	return Message{Text: getText(line), Location: location, Line: line}
}

func compileLazily(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}

var (
	getErrorPattern   = compileLazily(`(?i)error|exception|fail(ed|ure)?\b([^=]|$)|fatal|panic:`)
	getWarningPattern = compileLazily(`(?i)warning|\b(INFO|DEBUG)\b`)
	// getTrailerPattern matches the lines that follow a message: stack frames, advice, and the trace of `set -x`.
	getTrailerPattern = compileLazily(`^(\s+(at|from|\.\.\.) |hint: |Node\.js v|\s*[}\]^]+\s*$|\++ )`)
)

const laterMessageSeparator = " | "

// Find returns the message among the last lines of one process.
func Find(lines []inspect.OutputLine) (found Message, isFound bool) {
	lines = slices.DeleteFunc(
		flattenGroups(lines),
		func(line inspect.OutputLine) bool { return len(bytes.TrimSpace(line.Payload)) == 0 },
	)
	if traceback, isFound := FindTraceback(lines); isFound {
		line := lines[traceback.Exception]
		if traceback.Exception+1 < traceback.End && strings.HasSuffix(getText(line), ":") { // its text starts with a newline
			line.Payload = []byte(getText(line) + " " + getText(lines[traceback.Exception+1]))
		}
		// The script may have handled the exception, or may only close with a fixed line. Each can tell two errors apart.
		for index := traceback.End - 1; index > traceback.Exception; index-- {
			if startsLaterMessage(lines[index], lines[index-1]) {
				line.Payload = []byte(getText(line) + laterMessageSeparator + getText(lines[index]))
				break
			}
		}
		return newMessage(line, findPythonLocation(lines[traceback.Start:traceback.Exception])), true
	}
	index := selectLine(lines)
	if index < 0 {
		return Message{}, false
	}
	return newMessage(lines[index], findLocation(lines[index:])), true
}

// IsError reports whether the message is more than the last line of ordinary output.
func (m *Message) IsError() bool { return isDiagnostic(m.Line) || hasErrorWord(m.Line) }

func getText(line inspect.OutputLine) string { return strings.TrimSpace(string(line.Payload)) }

func hasErrorWord(line inspect.OutputLine) bool { return getErrorPattern().Match(line.Payload) }

func isDiagnostic(line inspect.OutputLine) bool {
	return line.Stream == "stderr" && !getWarningPattern().Match(line.Payload)
}

// selectLine returns the index of the last diagnostic or error, or else of the last line, or -1.
func selectLine(lines []inspect.OutputLine) int {
	var candidates []int // the latest first
	for index := len(lines) - 1; index >= 0 && len(candidates) < recentLineCount; index-- {
		if !getTrailerPattern().Match(lines[index].Payload) {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) == 0 {
		return -1
	}
	position := slices.IndexFunc(
		candidates,
		func(index int) bool { return isDiagnostic(lines[index]) || hasErrorWord(lines[index]) },
	)
	selected := candidates[max(position, 0)]
	// One write can have the error and then its details, as that of psql or Node does.
	for _, index := range candidates[max(position, 0):] {
		if lines[index].Access == lines[selected].Access && hasErrorWord(lines[index]) && !isIndented(lines[index]) {
			return index
		}
	}
	return selected
}

func isIndented(line inspect.OutputLine) bool {
	return line.Payload[0] == ' ' || line.Payload[0] == '\t'
}
