package message

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"syscall"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/masking"
)

const (
	// maxMatchedLength is the number of bytes of a line that patterns are applied to.
	maxMatchedLength = 1 << 20
	// A traceback of more than maxPendingCount lines or maxPendingSize bytes is matched in parts.
	maxPendingCount, maxPendingSize = 16384, 64 << 20
	// maxVisitedCount bounds the messages that are remembered in order to omit their repetitions.
	maxVisitedCount = 4096
	// groupEnd is the last line of a Python exception group.
	groupEnd = "+------------------------------------"
)

// VisitMatches passes to visit a message for each line of output or of a log of one process that matches one of
// patterns. That of a line in a Python traceback is the exception. Of the messages with the same text and
// location it passes the first and the last, and rarely others. Its memory does not depend on the size of the output.
func VisitMatches(
	ctx context.Context, engine *inspect.Engine, processIndex int, patterns []*regexp.Regexp, visit func(Message),
) error {
	matcher := lineMatcher{patterns: patterns, visit: visit, isRunning: isProcessRunning(&engine.Processes[processIndex])}
	collector := inspect.OutputCollector{
		MaxLineLength: maxMatchedLength, Drain: func(lines []inspect.OutputLine) { matcher.addLines(lines, false) },
	}
	err := engine.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		if mayBeLogWrite(record) {
			return true, collector.AddWrite(ctx, record, record.Description.Path)
		}
		return true, collectOutput(ctx, &collector, record)
	})
	if err == nil {
		matcher.addLines(collector.Lines, true)
		matcher.visitRepetitions()
	}
	return err
}

var getLogPathPattern = compileLazily(`(?i)/logs?/|[/._-](log|err|out)([._-][^/]*)?$`)

// mayBeLogWrite reports whether a record writes to a file that is not certain to be a log: one that has such a name, is
// appended to, or is a standard output that is not the script's.
func mayBeLogWrite(record *inspect.Record) bool {
	file := record.Description
	if record.Access == nil || file == nil || file.Kind != descriptor.KindFile || !record.Access.IsSend() ||
		record.GetStreamName() != "" || isLogWrite(record) {
		return false
	}
	return file.OpenFlags&syscall.O_APPEND != 0 || record.Access.Entry.Arguments[0] == uint64(syscall.Stdout) ||
		getLogPathPattern().MatchString(file.Path)
}

type messageKey struct {
	text     string
	location Location
}

type lineMatcher struct {
	patterns []*regexp.Regexp
	visit    func(Message)
	// isRunning omits a last line or traceback that later output may complete.
	isRunning bool
	// pending has the lines whose message depends on later ones.
	pending []inspect.OutputLine
	// repetitions has the line of the latest repetition of each visited message, or the zero value.
	repetitions map[messageKey]inspect.OutputLine
}

func (m *lineMatcher) isMatch(line inspect.OutputLine) bool {
	text := bytes.TrimRight(line.Payload, "\r\n")
	return slices.ContainsFunc(m.patterns, func(pattern *regexp.Regexp) bool { return pattern.Match(text) })
}

// addLines matches the lines that follow those of earlier calls. isLast says that no others follow.
func (m *lineMatcher) addLines(added []inspect.OutputLine, isLast bool) {
	lines, size := m.pending, 0
	for _, line := range added {
		mayContinue := isLast && m.isRunning && !bytes.HasSuffix(line.Payload, []byte("\n"))
		if len(bytes.TrimSpace(line.Payload)) > 0 && !mayContinue {
			lines = append(lines, line)
		}
	}
	for _, line := range lines {
		size += len(line.Payload)
	}
	mayWait, start := !isLast && len(lines) < maxPendingCount && size < maxPendingSize, 0
	for start < len(lines) {
		end := findUnitEnd(lines, start)
		if mayWait && end+recentLineCount > len(lines) {
			break
		}
		isCut := end > len(lines)
		end = min(end, len(lines))
		mayContinue, unit := isCut && isLast && m.isRunning, lines[start:end]
		if len(unit) > 1 && getGroupMarginPattern().Match(unit[0].Payload) {
			member := flattenGroups(unit)
			if !mayContinue && len(member) > 0 && slices.ContainsFunc(slices.Concat(unit, member), m.isMatch) {
				m.visitUnit(member, min(findUnitEnd(member, 0), len(member)), isCut)
			}
		} else if !mayContinue && slices.ContainsFunc(unit, m.isMatch) {
			m.visitUnit(lines[start:], end-start, isCut)
		}
		start = end
	}
	m.pending = slices.Delete(lines, 0, start)
}

// visitUnit takes the lines from the first of a unit of lineCount lines on.
func (m *lineMatcher) visitUnit(lines []inspect.OutputLine, lineCount int, isCut bool) {
	lines = truncateLines(lines[:min(max(lineCount, recentLineCount), len(lines))])
	var found Message
	if lineCount > 1 && !isCut {
		found = newMessage(lines[lineCount-1], findPythonLocation(lines[:lineCount-1]))
	} else {
		found = newMessage(lines[0], findLocation(lines[:min(recentLineCount, len(lines))]))
	}
	if m.repetitions == nil || len(m.repetitions) == maxVisitedCount {
		m.visitRepetitions()
	}
	key := messageKey{found.Text, found.Location}
	if _, isVisited := m.repetitions[key]; isVisited {
		m.repetitions[key] = found.Line
	} else {
		m.repetitions[key] = inspect.OutputLine{}
		m.visit(found)
	}
}

// visitRepetitions visits the latest repetition of each message, and then forgets all messages.
func (m *lineMatcher) visitRepetitions() {
	for key, line := range m.repetitions {
		if line.Payload != nil {
			m.visit(Message{Text: key.text, Location: key.location, Line: line})
		}
	}
	m.repetitions = map[messageKey]inspect.OutputLine{}
}

// truncateLines returns a copy of lines with at most maxLineLength bytes of each.
func truncateLines(lines []inspect.OutputLine) []inspect.OutputLine {
	lines = slices.Clone(lines)
	for index := range lines {
		if payload := &lines[index].Payload; len(*payload) > maxLineLength {
			*payload = slices.Concat((*payload)[:maxLineLength], []byte(masking.Ellipsis))
		}
	}
	return lines
}

// findUnitEnd returns start+1, or the index after the last exception of the chain of tracebacks that begins at
// lines[start]. That exceeds len(lines) if the exception is missing.
func findUnitEnd(lines []inspect.OutputLine, start int) int {
	isHeader := func(index int) bool {
		return index < len(lines) &&
			bytes.HasSuffix(bytes.TrimSpace(lines[index].Payload), []byte("Traceback (most recent call last):"))
	}
	end := start + 1
	if isHeader(start) && getGroupMarginPattern().Match(lines[start].Payload) {
		for end < len(lines) && getGroupMarginPattern().Match(lines[end].Payload) {
			end++
		}
		if end == len(lines) && !bytes.HasSuffix(bytes.TrimSpace(lines[end-1].Payload), []byte(groupEnd)) {
			end++
		}
		return end
	}
	for isHeader(start) {
		for end = start + 1; end < len(lines) && isIndented(lines[end]); {
			end++
		}
		if end++; end >= len(lines) || !getChainPattern().Match(lines[end].Payload) {
			break
		}
		start = end + 1
	}
	return end
}
