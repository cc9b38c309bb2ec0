package explain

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

// A message is found among the last maxOutputLineCount lines, and maxMessageLineCount of it are shown.
const maxOutputLineCount, maxMessageLineCount = 256, 3

// message is what a failing script said. Its texts are raw.
type message struct {
	// summary is the exception or the last line. full is its whole traceback or write, and recent the output before it too.
	summary, full, recent string
	// tracebackAccesses holds, by process, the access that began a traceback. What follows is clean-up.
	tracebackAccesses map[int]uint64
}

var (
	getTimeoutPattern   = compileLazily(`(?i)time[d ]?[ -]?out|deadline|never detected|no response|not respond|no reply|gave up|giving up`)
	getLockErrorPattern = compileLazily(`(?i)is locked|lock wait|lock timeout|(get|acquire|obtain)\w* (the |a )?lock|temporarily unavailable`)
	getWarningPattern   = compileLazily(`(?i)warning`)
	getErrorPattern     = compileLazily(`(?i)error|fail(ed|ure)?\b([^=]|$)|fatal`)
	// getDefectPattern matches the exceptions that no input should cause.
	getDefectPattern = compileLazily(`(?m)^(NameError|SyntaxError|IndentationError|ImportError|ModuleNotFoundError|ReferenceError|AttributeError: module|` +
		`TypeError: [\w.<>]+\(\) (takes|missing|got an))\b|: command not found$|: unbound variable$|: syntax error|^Undefined subroutine|^invalid command name`)
	// getTrailerPattern matches the lines that follow an error message: the frames of Node, Java and Ruby, and the advice of git.
	getTrailerPattern = compileLazily(`^(\s+(at|from) |hint: |Node\.js v|\s*[}\]]\s*$)`)
	// getSecondaryPattern matches the line before a traceback that did not end the script.
	getSecondaryPattern = compileLazily(`^(Exception ignored|Exception in thread|Error in atexit|Task was destroyed|Fatal error on|future: )`)
)

// isDiagnostic reports whether a record writes to a log, or to a standard error that is not the script's.
func isDiagnostic(record *inspect.Record) bool {
	if record.Access == nil || record.Description == nil || !record.Access.IsSend() || record.GetStreamName() != "" {
		return false
	}
	return record.Access.Entry.Arguments[0] == uint64(syscall.Stderr) || path.Ext(record.Description.Path) == ".log" || record.Description.Remote.Path == "/dev/log"
}

// addMessages adds the output of a process, and the error that it last logged or that its parent captured or discarded.
func (e *Explainer) addMessages(failure *Failure, source *trace) {
	e.addMessage(failure, source.id.Process, source.lines)
	lines := source.diagnostics
	_, _, tracebackEnd := findTraceback(slices.DeleteFunc(slices.Clone(lines), isBlank))
	last := lines[max(len(lines)-maxMessageLineCount, 0):]
	isOnlyMessage := len(source.lines) == 0 && e.Processes[source.id.Process].Parent != event.NoParent
	if _, hasTraceback := failure.tracebackAccesses[source.id.Process]; !hasTraceback && (tracebackEnd > 0 || isOnlyMessage || getErrorPattern().MatchString(joinLines(last))) &&
		!strings.Contains(failure.recent, joinLines(last)) {
		e.addMessage(failure, source.id.Process, lines)
	}
}

func isBlank(line inspect.OutputLine) bool { return len(bytes.TrimSpace(line.Payload)) == 0 }

// addMessage adds the message among some lines of a process to a failure. A later one comes first, such as that of a child.
func (e *Explainer) addMessage(failure *Failure, processIndex int, lines []inspect.OutputLine) {
	const maxLineLength, maxRecentCount = 400, 16
	lines = slices.DeleteFunc(slices.Clone(lines), isBlank)
	failure.recent = joinLines(lines[max(len(lines)-2*maxRecentCount, 0):]) + failure.recent
	// Standard error has the message, unless it has only warnings and standard output then reports an error.
	recent := lines[max(len(lines)-maxRecentCount, 0):]
	isError := func(line inspect.OutputLine) bool { return getErrorPattern().Match(line.Payload) }
	isWarning := func(line inspect.OutputLine) bool { return isOnStderr(line) && getWarningPattern().Match(line.Payload) }
	isReportedOnStdout := slices.ContainsFunc(lines, isWarning) && len(recent) > 0 && !isOnStderr(recent[len(recent)-1]) &&
		slices.ContainsFunc(recent, isError) && !slices.ContainsFunc(recent, func(line inspect.OutputLine) bool { return isOnStderr(line) && isError(line) })
	if isReportedOnStdout {
		lines = slices.DeleteFunc(lines, isOnStderr)
	} else if slices.ContainsFunc(recent, isOnStderr) {
		lines = slices.DeleteFunc(lines, func(line inspect.OutputLine) bool { return !isOnStderr(line) })
	}
	if len(lines) == 0 {
		return
	}
	start, exception, end := findTraceback(lines)
	shown := lines[exception:min(exception+maxMessageLineCount, end)]
	if end > 0 {
		if failure.tracebackAccesses == nil {
			failure.tracebackAccesses = map[int]uint64{}
		}
		failure.tracebackAccesses[processIndex] = lines[start].Access
	} else {
		for end = len(lines); end > 1 && getTrailerPattern().Match(lines[end-1].Payload); {
			end--
		}
		lines = lines[:end]
		start = slices.IndexFunc(lines, func(line inspect.OutputLine) bool { return line.Access == lines[end-1].Access })
		if exception, shown = start, lines[end-1:]; isOnStderr(lines[0]) {
			shown = lines[max(end-maxMessageLineCount, 0):]
		}
		// A tool such as Ansible ends with a report, of which the last line says little.
		if recent := lines[max(end-2*maxRecentCount, 0):]; !isOnStderr(lines[0]) || end-start > maxMessageLineCount {
			if errors := slices.DeleteFunc(slices.Clone(recent), func(line inspect.OutputLine) bool { return !isError(line) }); len(errors) > 0 {
				shown = errors[max(len(errors)-maxMessageLineCount, 0):]
			}
		}
	}
	var texts []string
	for _, line := range shown {
		texts = append(texts, display.Truncate(e.FormatOutputLine(&line), maxLineLength))
	}
	failure.Output = append(texts, failure.Output...)
	failure.summary = joinLines(lines[exception:end]) + failure.summary
	// The lines of code in a traceback are no evidence.
	failure.full = joinLines(slices.DeleteFunc(lines[start:end], func(line inspect.OutputLine) bool { return start != exception && line.Payload[0] == ' ' })) + failure.full
}

func isOnStderr(line inspect.OutputLine) bool { return line.Stream == "stderr" }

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
			isChained := index > 0 && bytes.HasSuffix(bytes.TrimSpace(lines[index-1].Payload), []byte(":")) && bytes.Contains(lines[index-1].Payload, []byte("above exception"))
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

// quotesErrno reports whether a text has the name or the description of an error number.
func quotesErrno(text string, errno syscall.Errno) bool {
	if name := display.GetErrnoName(errno); name != "" && containsWord(text, name) {
		return true
	}
	aliases := map[syscall.Errno]string{syscall.ECONNREFUSED: "connect call failed|could not connect|couldn't connect|failed to connect|can't connect", syscall.ECONNRESET: "connection reset"}
	for _, phrase := range strings.Split(errno.Error()+"|"+aliases[errno], "|") {
		if phrase != "" && strings.Contains(strings.ToLower(text), phrase) {
			return true
		}
	}
	return false
}

var getStatusPattern = compileLazily(`^HTTP/\S+ (\d\d\d)`)

// quotesReply reports whether a text has the status of an error reply, or three consecutive words of it.
func quotesReply(text string, rejected *request) bool {
	if status := getStatusPattern().FindSubmatch(rejected.received); status != nil && containsWord(text, string(status[1])) {
		return true
	}
	const phraseLength = 3
	text = " " + strings.Join(listTokens([]byte(text)), " ") + " "
	for _, reply := range [][]byte{getBody(rejected.received), []byte(rejected.summary[len(rejected.text.Sent):])} {
		words := listTokens(reply)
		for index := 0; index+min(phraseLength, len(words)) <= len(words) && len(words) > 1; index++ {
			if strings.Contains(text, " "+strings.Join(words[index:index+min(phraseLength, len(words))], " ")+" ") {
				return true
			}
		}
	}
	return false
}

// listMessageWords returns the words of a message that are long enough to identify a key or value.
func listMessageWords(text string) map[string]bool {
	const minWordLength = 4
	words := map[string]bool{}
	for _, word := range strings.FieldsFunc(text, func(character rune) bool { return character <= ' ' || strings.ContainsRune(`"'(),;={}`, character) }) {
		if word = strings.TrimRight(word, ".:"); len(word) >= minWordLength {
			words[word] = true
		}
	}
	return words
}

var getQuotationPattern = compileLazily(`'([^'\n]{2,80})'|"([^"\n]{2,80})"`)

// listQuotations returns the texts in quotation marks of the summary.
func (m *message) listQuotations() (texts []string) {
	for _, match := range getQuotationPattern().FindAllStringSubmatch(m.summary, -1) {
		texts = append(texts, match[1]+match[2])
	}
	return texts
}
