package message

import (
	"path"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/debug/inspect"
)

// Location is a position in source code that a message names. The zero value is unknown.
type Location struct {
	File     string
	Line     int
	Function string
	// Source is the text of the line, if a traceback quotes it.
	Source string
}

// String returns FILE:LINE without the directory, or "".
func (l Location) String() string {
	if l.File == "" {
		return ""
	}
	return path.Base(l.File) + ":" + strconv.Itoa(l.Line)
}

var (
	getPythonFramePattern = compileLazily(`^  File "(.*)", line (\d+)(?:, in (\S+))?`)
	// getLocationPattern has a pair of groups, the file and the line, for each syntax.
	getLocationPattern = compileLazily(strings.Join([]string{
		` at (\S+) line (\d+)`,                   // Perl
		`^(\S+): (?:line )?(\d+): `,              // bash and dash
		`^\s*(?:from )?(\S+):(\d+):in `,          // Ruby
		`^\s+at (?:.*\()?(\S+?):(\d+)(?:[:)]|$)`, // Node and Java
	}, "|"))
	getRuntimeFramePattern = compileLazily(`[ (]node:|^\s+at (java|jdk|sun)\.`)
)

// findPythonLocation returns the innermost frame that is not in a library, or else the innermost one.
func findPythonLocation(frames []inspect.OutputLine) (innermost Location) {
	for index, line := range slices.Backward(frames) {
		match := getPythonFramePattern().FindStringSubmatch(string(line.Payload))
		if match == nil {
			continue
		}
		location := Location{File: match[1], Function: match[3]}
		location.Line, _ = strconv.Atoi(match[2]) // the pattern admits only digits
		if next := index + 1; next < len(frames) && strings.HasPrefix(string(frames[next].Payload), "    ") {
			location.Source = getText(frames[next])
		}
		if !inspect.IsLibraryPath(location.File) && !strings.HasPrefix(location.File, "<frozen") {
			return location
		}
		if innermost.File == "" {
			innermost = location
		}
	}
	return innermost
}

// findLocation returns the first location outside a library that a message or the frames after it name.
func findLocation(lines []inspect.OutputLine) Location {
	for index, line := range lines {
		if index > 0 && !isIndented(line) {
			break
		}
		match := getLocationPattern().FindStringSubmatch(strings.TrimRight(string(line.Payload), "\r\n"))
		groups := slices.DeleteFunc(match, func(group string) bool { return group == "" })
		if len(groups) == 3 && !inspect.IsLibraryPath(groups[1]) && !getRuntimeFramePattern().Match(line.Payload) {
			lineNumber, _ := strconv.Atoi(groups[2]) // the pattern admits only digits
			return Location{File: groups[1], Line: lineNumber}
		}
	}
	return Location{}
}
