package detect

import (
	"context"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

const maxExceptionLength = 200

// traceback is that of one exception in a chain that Python printed.
type traceback struct {
	// startsAtModule is false if a function caught the exception, since the frames then start there.
	startsAtModule                   bool
	hasScriptFrame, isRaisedByScript bool
	// firstFrame is the outermost frame, from its file name on.
	firstFrame string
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
				current.firstFrame = file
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

var (
	getFramePattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(.*)", line (\d+),`) })
	// getPrinterPattern matches code that can print the traceback of an exception that it has caught.
	getPrinterPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`traceback|excepthook|exc_info|\.exception\(`) })
	getGuardPattern   = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^\s*(try|with)\b`) })
)

// mayHavePrinted reports whether the code of a process may have caught an exception at the module level, and printed its traceback.
// That output equals the interpreter's.
func (d *FailureDetector) mayHavePrinted(ctx context.Context, processIndex int, printed *traceback) bool {
	files, err := d.LoadScriptFiles(ctx, processIndex)
	frame := getFramePattern().FindStringSubmatch(printed.firstFrame)
	if err != nil || frame == nil {
		return err != nil
	}
	lineNumber, _ := strconv.Atoi(frame[2]) // isGuarded accepts any number
	hasPrinter, mayBeGuarded := slices.ContainsFunc(d.Processes[processIndex].Argv, getPrinterPattern().MatchString), true
	for _, file := range files {
		hasPrinter = hasPrinter || getPrinterPattern().Match(file.Content)
		if file.Path == path.Clean(frame[1]) {
			mayBeGuarded = isGuarded(strings.Split(string(file.Content), "\n"), lineNumber)
		}
	}
	return hasPrinter && mayBeGuarded && !strings.HasSuffix(printed.firstFrame, "_run_module_as_main")
}

// isGuarded reports whether the top-level Python statement that has lineNumber contains a try or a with up to that line, or is unknown.
func isGuarded(lines []string, lineNumber int) bool {
	if lineNumber < 1 || lineNumber > len(lines) {
		return true
	}
	isInString := false
	for _, line := range slices.Backward(lines[:lineNumber]) {
		isInString = isInString != ((strings.Count(line, `"""`)+strings.Count(line, "'''"))%2 == 1)
		if getGuardPattern().MatchString(line) {
			return true
		}
		if !isInString && line != "" && !strings.ContainsAny(line[:1], " \t\r#)]}") {
			return false
		}
	}
	return true
}
