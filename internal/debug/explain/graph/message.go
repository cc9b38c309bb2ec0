package graph

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"syscall"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// A message is found among the last maxOutputLineCount lines, and MaxMessageLineCount of it are shown.
const (
	maxOutputLineCount  = 256
	MaxMessageLineCount = 3
)

// message is what a failing script said. Its texts are raw.
type message struct {
	// Summary is the exception or the last line. Full is its whole traceback or write, and Recent the output before it too.
	Summary, Full, Recent string
	// TracebackAccesses holds, by process, the access that began a traceback. What follows is clean-up.
	TracebackAccesses map[int]uint64
}

var (
	// GetTimeoutPattern matches the words by which a script's message may report a timeout.
	GetTimeoutPattern = CompileLazily(`(?i)time[d ]?[ -]?out|deadline|never detected|no response|not respond|no reply|gave up|giving up`)
	// GetLockErrorPattern matches the words by which a script's message reports a lock that it did not get.
	GetLockErrorPattern = CompileLazily(
		`(?i)is locked|lock wait|lock timeout|(get|acquire|obtain)\w* (the |a )?lock|temporarily unavailable`)
	getWarningPattern = CompileLazily(`(?i)warning`)
	getErrorPattern   = CompileLazily(`(?i)error|fail(ed|ure)?\b([^=]|$)|fatal`)
	// GetDefectPattern matches the exceptions that no input should cause.
	GetDefectPattern = CompileLazily(
		`(?m)^(NameError|ImportError|ModuleNotFoundError|ReferenceError|AttributeError: module|` +
			`TypeError: [\w.<>]+\(\) (takes|missing|got an))\b|: command not found$|: unbound variable$|: syntax error(: unexpected| near| at or near) |` +
			`^Undefined subroutine|^invalid command name`)
	// GetSyntaxErrorPattern matches the exceptions of a parser, which may have read code or data.
	GetSyntaxErrorPattern = CompileLazily(`(?m)^(SyntaxError|IndentationError)\b|: syntax error`)
	// GetCompiledFilePattern matches the frame of a Python file that could not be compiled.
	GetCompiledFilePattern = CompileLazily(`(?m)^  File "[^"]+\.py", line \d+$`)
	// getTrailerPattern matches the lines that follow an error message: the frames of Node, Java and Ruby, and the advice of git.
	getTrailerPattern = CompileLazily(`^(\s+(at|from) |hint: |Node\.js v|\s*[}\]]\s*$)`)
	// getSecondaryPattern matches the line before a traceback that did not end the script.
	getSecondaryPattern = CompileLazily(
		`^(Exception ignored|Exception in thread|Error in atexit|Task was destroyed|Fatal error on|future: )`)
)

// isDiagnostic reports whether a record writes to a log, or to a standard error that is not the script's.
func isDiagnostic(record *inspect.Record) bool {
	if record.Access == nil || record.Description == nil || !record.Access.IsSend() || record.GetStreamName() != "" {
		return false
	}
	return record.Access.Entry.Arguments[0] == uint64(syscall.Stderr) || path.Ext(record.Description.Path) == ".log" ||
		record.Description.Remote.Path == "/dev/log"
}

// AddMessages adds the output of a process, and the error that it last logged or that its parent captured or discarded.
func (r *Reader) AddMessages(failure *Failure, source *Trace) {
	r.AddMessage(failure, source.ID.Process, source.Lines)
	lines := source.Diagnostics
	_, _, tracebackEnd := findTraceback(slices.DeleteFunc(slices.Clone(lines), isBlank))
	last := lines[max(len(lines)-MaxMessageLineCount, 0):]
	isOnlyMessage := len(source.Lines) == 0 && r.Processes[source.ID.Process].Parent != event.NoParent
	if _, hasTraceback := failure.TracebackAccesses[source.ID.Process]; !hasTraceback &&
		(tracebackEnd > 0 || isOnlyMessage || getErrorPattern().MatchString(joinLines(last))) &&
		!strings.Contains(failure.Recent, joinLines(last)) {
		r.AddMessage(failure, source.ID.Process, lines)
	}
}

func isBlank(line inspect.OutputLine) bool { return len(bytes.TrimSpace(line.Payload)) == 0 }

// AddMessage adds the message among some lines of a process to a failure. A later one comes first, such as that of a child.
func (r *Reader) AddMessage(failure *Failure, processIndex int, lines []inspect.OutputLine) {
	const maxLineLength, maxRecentCount = 400, 16
	lines = slices.DeleteFunc(slices.Clone(lines), isBlank)
	failure.Recent = joinLines(lines[max(len(lines)-2*maxRecentCount, 0):]) + failure.Recent
	// Standard error has the message, unless it has only warnings and standard output then reports an error.
	recent := lines[max(len(lines)-maxRecentCount, 0):]
	isError := func(line inspect.OutputLine) bool { return getErrorPattern().Match(line.Payload) }
	isWarning := func(line inspect.OutputLine) bool { return IsOnStderr(line) && getWarningPattern().Match(line.Payload) }
	isReportedOnStdout := slices.ContainsFunc(lines, isWarning) && len(recent) > 0 && !IsOnStderr(recent[len(recent)-1]) &&
		slices.ContainsFunc(recent, isError) &&
		!slices.ContainsFunc(recent, func(line inspect.OutputLine) bool { return IsOnStderr(line) && isError(line) })
	if isReportedOnStdout {
		lines = slices.DeleteFunc(lines, IsOnStderr)
	} else if slices.ContainsFunc(recent, IsOnStderr) {
		lines = slices.DeleteFunc(lines, func(line inspect.OutputLine) bool { return !IsOnStderr(line) })
	}
	if len(lines) == 0 {
		return
	}
	start, exception, end := findTraceback(lines)
	shown := lines[exception:min(exception+MaxMessageLineCount, end)]
	if end > 0 && !isLoggedTraceback(lines, start) {
		if failure.TracebackAccesses == nil {
			failure.TracebackAccesses = map[int]uint64{}
		}
		failure.TracebackAccesses[processIndex] = lines[start].Access
	} else if end == 0 {
		for end = len(lines); end > 1 && getTrailerPattern().Match(lines[end-1].Payload); {
			end--
		}
		lines = lines[:end]
		start = slices.IndexFunc(lines, func(line inspect.OutputLine) bool { return line.Access == lines[end-1].Access })
		if exception, shown = start, lines[end-1:]; IsOnStderr(lines[0]) {
			shown = lines[max(end-MaxMessageLineCount, 0):]
		}
		// A tool such as Ansible ends with a report, of which the last line says little.
		if recent := lines[max(end-2*maxRecentCount, 0):]; !IsOnStderr(lines[0]) || end-start > MaxMessageLineCount {
			if errors := slices.DeleteFunc(slices.Clone(recent),
				func(line inspect.OutputLine) bool { return !isError(line) }); len(errors) > 0 {
				shown = errors[max(len(errors)-MaxMessageLineCount, 0):]
			}
		}
	}
	var texts []string
	for _, line := range shown {
		texts = append(texts, display.Truncate(r.FormatOutputLine(&line), maxLineLength))
	}
	failure.Output = append(texts, failure.Output...)
	failure.Summary = joinLines(lines[exception:end]) + failure.Summary
	// The lines of code in a traceback are no evidence.
	failure.Full = joinLines(slices.DeleteFunc(lines[start:end], func(line inspect.OutputLine) bool {
		return start != exception && line.Payload[0] == ' '
	})) + failure.Full
}

// isLoggedTraceback reports whether the write that began the traceback at start has an earlier line, as a log record does.
// The script then caught the exception, so what follows need not be clean-up.
func isLoggedTraceback(lines []inspect.OutputLine, start int) bool {
	return start > 0 && lines[start-1].Access == lines[start].Access
}

// IsOnStderr reports whether a line was written to standard error.
func IsOnStderr(line inspect.OutputLine) bool { return line.Stream == "stderr" }

func joinLines(lines []inspect.OutputLine) string {
	var text strings.Builder
	for _, line := range lines {
		text.Write(bytes.TrimRight(line.Payload, "\r\n"))
		text.WriteByte('\n')
	}
	return text.String()
}

// findTraceback returns the range of the Python traceback that ended a script, with the exceptions
// that it chains, and the index of its own exception. end is 0 if there is none.
func findTraceback(lines []inspect.OutputLine) (start, exception, end int) {
	const maxFollowingCount = 12 // lines of an exception's message, and writes of one line
	isInFrames, isSecondary, chainStart := false, false, 0
	for index, line := range lines {
		text := string(line.Payload)
		switch {
		case getSecondaryPattern().MatchString(text):
			isSecondary, isInFrames = true, false
		case strings.HasPrefix(text, "Traceback"):
			isChained := index > 0 && bytes.HasSuffix(bytes.TrimSpace(lines[index-1].Payload), []byte(":")) &&
				bytes.Contains(lines[index-1].Payload, []byte("above exception"))
			if isInFrames = true; !isChained {
				chainStart, isSecondary = index, index > 0 && getSecondaryPattern().Match(lines[index-1].Payload)
			}
		case strings.HasPrefix(text, `  File "`):
			isInFrames = true
		case isInFrames && text[0] != ' ':
			if isInFrames = false; !isSecondary {
				start, exception, end = chainStart, index, index+1
			}
		case end == index && end > 0 && !isSecondary && !isInFrames:
			// A later write is a message of its own: the script has handled the exception.
			if end++; line.Access > lines[index-1].Access+maxFollowingCount || index-exception > maxFollowingCount {
				start, exception, end = 0, 0, 0
			}
		}
	}
	return start, exception, end
}

// QuotesErrno reports whether a text has the name or the description of an error number.
func QuotesErrno(text string, errno syscall.Errno) bool {
	if name := display.GetErrnoName(errno); name != "" && ContainsWord(text, name) {
		return true
	}
	aliases := map[syscall.Errno]string{syscall.ECONNREFUSED: "connect call failed|could not connect|couldn't connect|" +
		"failed to connect|can't connect", syscall.ECONNRESET: "connection reset"}
	for _, phrase := range strings.Split(errno.Error()+"|"+aliases[errno], "|") {
		if phrase != "" && strings.Contains(strings.ToLower(text), phrase) {
			return true
		}
	}
	return false
}

// GetStatusPattern matches the status line of an HTTP/1 response.
var GetStatusPattern = CompileLazily(`^HTTP/\S+ (\d\d\d) ?([^\r\n]*)`)

// QuotesReply reports whether a text has the status code and the reason phrase of an error reply, or three consecutive words of it.
func QuotesReply(text string, rejected *Request) bool {
	if status := GetStatusPattern().FindSubmatch(rejected.Received); status != nil && ContainsWord(text, string(status[1])) &&
		ContainsWord(strings.ToLower(text), strings.ToLower(string(status[2]))) {
		return true
	}
	const phraseLength = 3
	text = " " + strings.Join(ListTokens([]byte(text)), " ") + " "
	for _, reply := range [][]byte{GetBody(rejected.Received), []byte(rejected.Text.Received)} {
		words := ListTokens(reply)
		for index := 0; index+min(phraseLength, len(words)) <= len(words) && len(words) > 1; index++ {
			if strings.Contains(text, " "+strings.Join(words[index:index+min(phraseLength, len(words))], " ")+" ") {
				return true
			}
		}
	}
	return false
}

// ListMessageWords returns the words of a message that are long enough to identify a key or value.
func ListMessageWords(text string) map[string]bool {
	const minWordLength = 4
	words := map[string]bool{}
	for _, word := range strings.FieldsFunc(text, func(character rune) bool {
		return character <= ' ' || strings.ContainsRune(`"'(),;={}`, character)
	}) {
		if word = strings.TrimRight(word, ".:"); len(word) >= minWordLength {
			words[word] = true
		}
	}
	return words
}

var getQuotationPattern = CompileLazily(`'([^'\n]{2,80})'|"([^"\n]{2,80})"`)

// ListQuotations returns the texts in quotation marks of the summary.
func (m *message) ListQuotations() []string { return ListQuotations(m.Summary) }

// ListQuotations returns the parts of text that are in quotation marks.
func ListQuotations(text string) (texts []string) {
	for _, match := range getQuotationPattern().FindAllStringSubmatch(text, -1) {
		texts = append(texts, match[1]+match[2])
	}
	return texts
}

// SaysTimeout reports whether the script's message has a word such as "timeout".
func (i *Investigation) SaysTimeout() bool { return GetTimeoutPattern().MatchString(i.Failure.Full) }

// GetTimeoutReportPattern matches a message that reports a timeout, and does not merely have that word.
var GetTimeoutReportPattern = CompileLazily(`(?im)timed out|^\S*timeout\w*\b`)

var getRetryLimitPattern = CompileLazily(`(?i)gave up|giving up|deadline (exceeded|passed)`)

// ReportsTimeout is SaysTimeout without the messages that only have such a word, as in the name of a setting.
func (i *Investigation) ReportsTimeout() bool {
	return GetTimeoutReportPattern().MatchString(i.Failure.Full) || getRetryLimitPattern().MatchString(i.Failure.Full)
}
