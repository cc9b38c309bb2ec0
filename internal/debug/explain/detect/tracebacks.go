package detect

import (
	"strings"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

const maxExceptionLength = 200

// traceback is that of one exception in a chain that Python printed.
type traceback struct {
	// startsAtModule is false if a function caught the exception, since the frames then start there.
	startsAtModule                   bool
	hasScriptFrame, isRaisedByScript bool
	// exception is the line after the frames, or nil. isFollowedByMessage means that a later write printed another line.
	exception           *inspect.OutputLine
	isFollowedByMessage bool
}

// listTracebacks returns the chain of exceptions in the message of a process, from the first.
func (d *FailureDetector) listTracebacks(source *graph.Trace) (chain []*traceback) {
	start, hasTraceback := d.Failure.TracebackAccesses[source.ID.Process]
	var current *traceback
	isInScript := false
	for index, line := range source.Lines {
		text := strings.TrimRight(string(line.Payload), " \r\n")
		file, isFrame := strings.CutPrefix(text, `  File "`)
		switch {
		case !hasTraceback || line.Access < start || text == "" || current == nil && !isFrame:
		case isFrame:
			if current == nil || current.exception != nil {
				current = &traceback{startsAtModule: strings.HasSuffix(text, "<module>") || strings.HasSuffix(text, "_run_module_as_main")}
				chain, isInScript = append(chain, current), true
			}
			if !strings.HasPrefix(file, "<string>") { // generated code belongs to its caller
				isInScript = !inspect.IsLibraryPath(file) && !strings.HasPrefix(file, "<frozen ")
			}
			current.hasScriptFrame, current.isRaisedByScript = current.hasScriptFrame || isInScript, false
		case current.exception != nil:
			current.isFollowedByMessage = current.isFollowedByMessage || line.Access != current.exception.Access
		case text[0] != ' ':
			current.exception = &source.Lines[index]
		case isInScript && (graph.ContainsWord(text, "raise") || graph.ContainsWord(text, "assert")):
			current.isRaisedByScript = true
		}
	}
	return chain
}

// findEarlierException returns the first exception before the last of chain that reached the script's own code, or nil.
func findEarlierException(chain []*traceback) *inspect.OutputLine {
	for _, earlier := range chain[:max(len(chain)-1, 0)] {
		if earlier.hasScriptFrame {
			return earlier.exception
		}
	}
	return nil
}
