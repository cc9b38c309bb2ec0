package explain

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// codeFile is one file of the failing script, with the indexes of the lines at which it failed.
type codeFile struct {
	lines        []string
	failureLines []int
}

// loadFailingCode returns the files of the failing script. A line failed if the traceback names it, or if it has a literal of the message.
func (i *investigation) loadFailingCode(ctx context.Context) []*codeFile {
	const minLiteralSize = 8
	if i.codeFiles != nil {
		return i.codeFiles
	}
	i.codeFiles = []*codeFile{}
	files, _ := i.LoadScriptFiles(ctx, i.failure.ID.Process) // the code only suggests values for trials
	for _, file := range files {
		loaded := &codeFile{lines: strings.Split(string(file.Content), "\n")}
		for index, line := range loaded.lines {
			isQuoted := slices.ContainsFunc(strings.FieldsFunc(line, func(character rune) bool { return strings.ContainsRune(`"'{}$%`, character) }), func(part string) bool {
				return len(strings.TrimSpace(part)) >= minLiteralSize && strings.Contains(i.failure.summary, strings.TrimSpace(part))
			})
			if isQuoted || strings.Contains(i.failure.recent, fmt.Sprintf("%s\", line %d,", file.Path[strings.LastIndexByte(file.Path, '/')+1:], index+1)) {
				loaded.failureLines = append(loaded.failureLines, index)
			}
		}
		i.codeFiles = append(i.codeFiles, loaded)
	}
	return i.codeFiles
}

// measureDistanceToFailure counts the lines from one to the next that failed.
func (f *codeFile) measureDistanceToFailure(lineIndex int) int {
	if index, _ := slices.BinarySearch(f.failureLines, lineIndex); index < len(f.failureLines) {
		return f.failureLines[index] - lineIndex
	}
	return maxSearchDistance
}
