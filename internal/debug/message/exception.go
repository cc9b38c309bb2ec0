package message

import (
	"bytes"
	"slices"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// LocateException returns the script's line that raised the Python exception with which lines end, or nil.
func LocateException(formatter *display.Formatter, lines []inspect.OutputLine) *inspect.Frame {
	lines = slices.DeleteFunc(slices.Clone(lines), func(line inspect.OutputLine) bool { return len(bytes.TrimSpace(line.Payload)) == 0 })
	traceback, _ := FindTraceback(lines)
	location := findPythonLocation(lines[traceback.Start:traceback.Exception])
	if location.Line == 0 {
		return nil
	}
	return &inspect.Frame{Path: formatter.FormatText(location.File), RawPath: location.File, Line: location.Line,
		Function: formatter.FormatText(location.Function), Text: formatter.FormatText(location.Source)}
}
