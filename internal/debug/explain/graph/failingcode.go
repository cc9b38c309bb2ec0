package graph

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// CodeFile is one file of the failing script, with the indexes of the lines at which it failed.
type CodeFile struct {
	Lines        []string
	failureLines []int
}

// LoadFailingCode returns the files of the failing script. A line failed if the traceback names it, or if it has a literal of the message.
func (i *Investigation) LoadFailingCode(ctx context.Context) []*CodeFile {
	const minLiteralSize = 8
	if i.codeFiles != nil {
		return i.codeFiles
	}
	i.codeFiles = []*CodeFile{}
	files, _ := i.LoadScriptFiles(ctx, i.Failure.ID.Process) // the code only suggests values for trials
	for _, file := range files {
		loaded := &CodeFile{Lines: strings.Split(string(file.Content), "\n")}
		for index, line := range loaded.Lines {
			isQuoted := slices.ContainsFunc(strings.FieldsFunc(line, func(character rune) bool {
				return strings.ContainsRune(`"'{}$%`, character)
			}), func(part string) bool {
				return len(strings.TrimSpace(part)) >= minLiteralSize && strings.Contains(i.Failure.Summary, strings.TrimSpace(part))
			})
			if isQuoted || strings.Contains(i.Failure.Recent,
				fmt.Sprintf("%s\", line %d,", file.Path[strings.LastIndexByte(file.Path, '/')+1:], index+1)) {
				loaded.failureLines = append(loaded.failureLines, index)
			}
		}
		i.codeFiles = append(i.codeFiles, loaded)
	}
	return i.codeFiles
}

// MeasureDistanceToFailure counts the lines from one to the next that failed.
func (f *CodeFile) MeasureDistanceToFailure(lineIndex int) int {
	if index, _ := slices.BinarySearch(f.failureLines, lineIndex); index < len(f.failureLines) {
		return f.failureLines[index] - lineIndex
	}
	return MaxSearchDistance
}
