package postgres

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"iter"
	"regexp"
	"strings"
	"sync"
)

var (
	// getCopyPattern has groups for the columns of a table, those of a query, and the options.
	getCopyPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?is)\bCOPY\s*(?:[^\s(][^(]*?(?:\(([^()]*)\))?|\(\s*SELECT\s(.*?)\sFROM\s.*\))\s*(?:TO|FROM)\s+STD(?:IN|OUT)([^;]*(?:;'[^;]*)?)`)
	})
	getDelimiterPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)DELIMITER\s+(?:AS\s+)?'([ -~])'`) })
)

// visitCopiedValues gives Session.OnColumnValue the values that a COPY of the request sent or received.
func (x *exchange) visitCopiedValues() {
	if x.session.OnColumnValue == nil {
		return
	}
	content := appendCopyData(appendCopyData(nil, x.request.Send.Bytes), x.request.Reply.Bytes)
	if len(content) == 0 {
		return
	}
	for _, statement := range x.statements {
		match := getCopyPattern().FindStringSubmatch(statement.text)
		if match == nil {
			continue
		}
		columns, hasHeader := strings.Split(match[1]+match[2], ","), strings.Contains(strings.ToUpper(match[3]), "HEADER")
		for row := range splitCopiedRows(content, match[3]) {
			if hasHeader && len(row) != len(columns) { // the statement does not list the columns
				columns = row
			}
			hasHeader = false
			for index, value := range row[:min(len(row), len(columns))] {
				if column := strings.Trim(columns[index], " \t\r\n\""); value != column {
					x.session.OnColumnValue(column, value)
				}
			}
		}
		return
	}
}

// appendCopyData adds the bodies of the CopyData in messages.
func appendCopyData(content, messages []byte) []byte {
	for len(messages) > 0 {
		messageType, body, rest := cutMessage(messages)
		if messages = rest; messageType == 'd' {
			content = append(content, body...)
		}
	}
	return content
}

// splitCopiedRows takes the data of a COPY in the text, CSV or binary format.
func splitCopiedRows(content []byte, options string) iter.Seq[[]string] {
	const binaryHeaderSize = 19
	if bytes.HasPrefix(content, []byte("PGCOPY\n\xff")) {
		return splitBinaryRows(content[min(len(content), binaryHeaderSize):])
	}
	isCSV, delimiter := strings.Contains(strings.ToUpper(options), "CSV"), "\t"
	if match := getDelimiterPattern().FindStringSubmatch(options); match != nil {
		delimiter = match[1]
	} else if isCSV && !strings.Contains(options, `'\t'`) {
		delimiter = ","
	}
	return func(yield func([]string) bool) {
		if !isCSV {
			for line := range strings.Lines(string(content)) {
				if !yield(strings.Split(strings.TrimRight(line, "\r\n"), delimiter)) {
					return
				}
			}
			return
		}
		reader := csv.NewReader(bytes.NewReader(content))
		reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = rune(delimiter[0]), -1, true
		for {
			if row, err := reader.Read(); err != nil || !yield(row) {
				return
			}
		}
	}
}

func splitBinaryRows(content []byte) iter.Seq[[]string] {
	const countSize, lengthSize = 2, 4
	return func(yield func([]string) bool) {
		for len(content) >= countSize {
			fieldCount := int16(binary.BigEndian.Uint16(content))
			var row []string
			for content = content[countSize:]; fieldCount > 0 && len(content) >= lengthSize; fieldCount-- {
				end := min(lengthSize+max(int(int32(binary.BigEndian.Uint32(content))), 0), len(content))
				row, content = append(row, string(content[lengthSize:end])), content[end:]
			}
			if !yield(row) {
				return
			}
		}
	}
}
