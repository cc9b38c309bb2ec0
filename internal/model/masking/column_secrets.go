package masking

import (
	"bytes"
	"slices"
	"strings"
)

// appendColumnSecrets treats the line at start as the header of a CSV or TSV table, and adds the cells under each secret
// name. The table ends before the first row with another number of cells. end is start if the line is no such header.
func appendColumnSecrets(spans [][2]int, content []byte, start int) (_ [][2]int, end int) {
	const delimiters, maxHeaderSize = ",;\t", 4096
	line := content[start:skipLines(content[:min(start+maxHeaderSize, len(content))], start, 1)]
	delimiterIndex := bytes.IndexAny(line, delimiters)
	isIndented := bytes.HasPrefix(bytes.TrimLeft(line, " "), []byte("\t"))
	if delimiterIndex < 0 || isIndented || bytes.ContainsAny(line, "=:{[<$'\\\x00") {
		return spans, start
	}
	header, end := splitRow(content[:start+len(line)], start, line[delimiterIndex])
	var secretColumns []int
	for column, cell := range header {
		// A space after a comma indicates a sentence or code.
		name := viewString(content[cell[0]:cell[1]])
		if strings.Count(name, " ") <= 2 && !strings.HasPrefix(name, " ") && IsSecretName(strings.ReplaceAll(name, " ", "_")) {
			secretColumns = append(secretColumns, column)
		}
	}
	if len(secretColumns) == 0 {
		return spans, start
	}
	for end < len(content) {
		cells, rowEnd := splitRow(content, end, line[delimiterIndex])
		if len(cells) != len(header) {
			break
		}
		for column, cell := range cells {
			if slices.Contains(secretColumns, column) && cell[0] < cell[1] && !isStatusText(content[cell[0]:cell[1]]) {
				spans = append(spans, cell)
			}
		}
		end = rowEnd
	}
	return spans, end
}

// splitRow returns the cells of the line at start, without their enclosing quotes, and the offset of the next line.
func splitRow(content []byte, start int, delimiter byte) (cells [][2]int, end int) {
	end = skipLines(content, start, 1)
	lineEnd, isQuoted := start+len(bytes.TrimRight(content[start:end], "\r\n")), false
	for offset := start; offset <= lineEnd; offset++ {
		if offset < lineEnd && (isQuoted || content[offset] != delimiter) {
			isQuoted = isQuoted != (content[offset] == '"' && content[start] == '"')
			continue
		}
		cell := [2]int{start, offset}
		if offset-start >= 2 && content[start] == '"' && content[offset-1] == '"' {
			cell = [2]int{start + 1, offset - 1}
		}
		cells, start = append(cells, cell), offset+1
	}
	return cells, end
}
