package postgres

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/csv"
	"iter"
	"regexp"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol/sql"
	"reprise/internal/analysis/protocol/sql/syntax"
)

var (
	// getCopyPattern has groups for the columns of a table, a query, the direction, and the options.
	getCopyPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?is)\bCOPY\s*(?:[^\s(][^(]*?(?:\(([^()]*)\))?|\((.*)\))\s*(?:TO|FROM)\s+STD(IN|OUT)(.*)`)
	})
	getDelimiterPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)DELIMITER\s+(?:AS\s+)?'([ -~])'`) })
	getHeaderPattern    = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)\bHEADER\b(\s+'?(?:false|off|0))?`) })
)

// visitCopiedValues gives Session.OnColumnValue the values that a COPY of the request sent or received.
func (x *exchange) visitCopiedValues() {
	if x.session.OnColumnValue == nil {
		return
	}
	sent, received := listCopyStreams(x.request.Send.Bytes), listCopyStreams(x.request.Reply.Bytes)
	if len(sent)+len(received) == 0 {
		return
	}
	for _, statement := range x.statements {
		for _, text := range splitStatements(statement.text, x.session.Dialect) {
			match, streams := getCopyPattern().FindStringSubmatch(text), &received
			if match != nil && strings.EqualFold(match[3], "IN") {
				streams = &sent
			}
			if match != nil && len(*streams) > 0 {
				x.visitCopiedRows((*streams)[0], cmp.Or(match[2], "SELECT "+cmp.Or(match[1], "*")), match[4])
				*streams = (*streams)[1:]
			}
		}
	}
}

// splitStatements returns the statements of query without their comments.
func splitStatements(query string, dialect syntax.Dialect) []string {
	statements, current := []string(nil), strings.Builder{}
	for token := range syntax.SplitTokens(query, dialect) {
		if token == ";" {
			statements = append(statements, current.String())
			current.Reset()
		} else {
			current.WriteString(token)
		}
	}
	return append(statements, current.String())
}

// visitCopiedRows takes the query whose result content is.
func (x *exchange) visitCopiedRows(content []byte, query, options string) {
	var header []sql.Column
	execution := sql.Execution{Instance: syntax.Instance{Text: query, Dialect: x.session.Dialect}}
	headerOption := getHeaderPattern().FindStringSubmatch(options)
	for row := range splitCopiedRows(content, options) {
		if header == nil && headerOption != nil && headerOption[1] == "" {
			for _, name := range row {
				header = append(header, sql.Column{Name: name})
			}
			continue
		}
		values := make([]sql.Datum, len(row))
		for index, text := range row {
			values[index].Text = text
		}
		execution.VisitRow(header, values, x.session.OnColumnValue)
	}
}

// listCopyStreams returns the concatenated bodies of the CopyData in messages, for each COPY.
func listCopyStreams(messages []byte) (streams [][]byte) {
	var content []byte
	for len(messages) > 0 {
		messageType, body, rest := cutMessage(messages)
		switch messages = rest; messageType {
		case 'd':
			content = append(content, body...)
		case 'c':
			streams, content = append(streams, content), nil
		}
	}
	if len(content) > 0 {
		return append(streams, content)
	}
	return streams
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
