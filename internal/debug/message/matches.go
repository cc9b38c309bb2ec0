package message

import (
	"bytes"
	"context"
	"regexp"
	"slices"

	"reprise/internal/debug/inspect"
)

// maxMatchCount bounds the result of FindMatches.
const maxMatchCount = 4096

// FindMatches returns a message for each line of output or of a log of one process that matches one of patterns.
// That of a line in a Python traceback is the exception. Messages with the same text and location are listed once.
func FindMatches(
	ctx context.Context, engine *inspect.Engine, processIndex int, patterns []*regexp.Regexp,
) ([]Message, error) {
	var collector inspect.OutputCollector
	err := engine.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		return true, collectOutput(ctx, &collector, record)
	})
	isRunning := isProcessRunning(&engine.Processes[processIndex])
	return matchLines(collector.Lines, patterns, isRunning), err
}

// matchLines omits, if isRunning is set, a last line or traceback that later output may complete.
func matchLines(lines []inspect.OutputLine, patterns []*regexp.Regexp, isRunning bool) (matches []Message) {
	lines = slices.DeleteFunc(lines, func(line inspect.OutputLine) bool {
		return len(bytes.TrimSpace(line.Payload)) == 0 || isRunning && !bytes.HasSuffix(line.Payload, []byte("\n"))
	})
	type messageKey struct {
		text     string
		location Location
	}
	isListed := map[messageKey]bool{}
	isMatch := func(line inspect.OutputLine) bool {
		text := bytes.TrimRight(line.Payload, "\r\n")
		return slices.ContainsFunc(patterns, func(pattern *regexp.Regexp) bool { return pattern.Match(text) })
	}
	var end int
	for start := 0; start < len(lines) && len(matches) < maxMatchCount; start = end {
		end = findUnitEnd(lines, start)
		isCut := end > len(lines)
		end = min(end, len(lines))
		if isCut && isRunning || !slices.ContainsFunc(lines[start:end], isMatch) {
			continue
		}
		found := newMessage(lines[start], Location{})
		if end-start > 1 && !isCut {
			found = newMessage(lines[end-1], findPythonLocation(lines[start:end-1]))
		} else {
			found.Location = findLocation(lines[start:min(start+recentLineCount, len(lines))])
		}
		if key := (messageKey{found.Text, found.Location}); !isListed[key] {
			isListed[key], matches = true, append(matches, found)
		}
	}
	return matches
}

// findUnitEnd returns start+1, or the index after the last exception of the chain of tracebacks that begins at
// lines[start]. That exceeds len(lines) if the exception is missing.
func findUnitEnd(lines []inspect.OutputLine, start int) int {
	isHeader := func(index int) bool {
		return index < len(lines) && bytes.Contains(lines[index].Payload, []byte("Traceback (most recent call last):"))
	}
	end := start + 1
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
