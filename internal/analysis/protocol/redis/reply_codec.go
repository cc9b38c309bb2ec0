package redis

import (
	"bytes"
	"fmt"
	"slices"

	"reprise/internal/analysis/protocol"
)

var replyCodec = protocol.ReplyCodec{ParseTable: parseTable, NewSuccess: newSuccess}

// parseTable has a row for a scalar, and one for each element of an aggregate.
func parseTable(reply []byte) *protocol.ReplyTable {
	if size, _ := new(frameScanner).scan(reply); size == 0 || size != len(reply) {
		return nil
	}
	whole, _ := parseValue(reply)
	if whole.isError() {
		return nil
	}
	if whole.isAggregate() || reply[0] == '*' {
		return parseAggregateTable(whole)
	}
	parsed := &protocol.ReplyTable{EncodeRows: func(rows [][][]byte) []byte { return encodeScalar(whole.marker, rows) }}
	if whole.marker != markerNull {
		parsed.Rows = [][][]byte{{whole.content}}
	}
	return parsed
}

func parseAggregateTable(aggregate value) *protocol.ReplyTable {
	var frames, cells [][]byte
	parsed := &protocol.ReplyTable{}
	for aggregate.childCount > 0 {
		frame := aggregate.content
		element := aggregate.takeChild()
		var cell []byte
		if element.marker != markerNull {
			cell = element.getOwnContent()
		}
		frames, cells = append(frames, frame[:len(frame)-len(aggregate.content)]), append(cells, cell)
		parsed.Rows = append(parsed.Rows, [][]byte{cell})
	}
	parsed.EncodeRows = func(rows [][][]byte) []byte {
		encoded := fmt.Appendf(nil, "*%d\r\n", len(rows))
		if aggregate.marker == '%' && len(rows)%2 == 0 {
			encoded = fmt.Appendf(nil, "%%%d\r\n", len(rows)/2)
		} else if aggregate.marker == '~' || aggregate.marker == '>' {
			encoded[0] = aggregate.marker
		}
		for index, row := range rows {
			original := slices.IndexFunc(cells, func(cell []byte) bool { return bytes.Equal(cell, row[0]) })
			switch {
			case original >= 0:
				encoded = append(encoded, frames[original]...)
			case len(rows) == len(frames):
				encoded = append(encoded, encodeScalar(frames[index][0], [][][]byte{row})...)
			default:
				encoded = append(encoded, encodeScalar('$', [][][]byte{row[:1]})...)
			}
		}
		return encoded
	}
	return parsed
}

// encodeScalar keeps an integer reply an integer, such as that of EXISTS.
func encodeScalar(marker byte, rows [][][]byte) []byte {
	if len(rows) == 0 && marker == ':' {
		return []byte(":0\r\n")
	}
	if len(rows) == 0 {
		return []byte("$-1\r\n")
	}
	lastRow := rows[len(rows)-1]
	cell := lastRow[len(lastRow)-1]
	if marker != ':' {
		return fmt.Appendf(nil, "$%d\r\n%s\r\n", len(cell), cell)
	}
	if _, isInteger := parseInteger(cell); !isInteger || len(rows) > 1 {
		return []byte(":1\r\n")
	}
	return fmt.Appendf(nil, ":%s\r\n", cell)
}

// statusCommands return OK. An integer fits the other commands that return no data.
var statusCommands = []string{
	"SET", "SETEX", "PSETEX", "MSET", "HMSET", "RENAME", "WATCH", "UNWATCH", "SELECT", "AUTH", "CLIENT", "QUIT", "MULTI", "DISCARD",
}

var dataCommands = []string{"GET", "HGET", "HGETALL", "MGET", "LRANGE", "SMEMBERS", "KEYS", "LPOP", "RPOP", "BLPOP", "BRPOP"}

// newSuccess answers each command of a request.
func newSuccess(request, _ []byte) (encoded []byte) {
	var queued []byte
	queuedCount, isInTransaction := 0, false
	for len(request) > 0 {
		var name string
		name, _, request = parseCommand(request)
		if name == "" || slices.Contains(dataCommands, name) {
			return nil
		}
		result := ":1\r\n"
		if slices.Contains(statusCommands, name) {
			result = "+OK\r\n"
		}
		switch {
		case name == "EXEC":
			result, isInTransaction = fmt.Sprintf("*%d\r\n%s", queuedCount, queued), false
		case isInTransaction:
			queued, queuedCount, result = append(queued, result...), queuedCount+1, "+QUEUED\r\n"
		case name == "MULTI":
			queued, queuedCount, isInTransaction = nil, 0, true
		}
		encoded = append(encoded, result...)
	}
	return encoded
}
