package postgres

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
)

var replyCodec = protocol.ReplyCodec{ParseTable: parseTable, NewSuccess: newSuccess}

// splitMessages returns nil unless content is a sequence of whole messages.
func splitMessages(content []byte) (messages [][]byte) {
	for len(content) > 0 {
		size, _ := measureMessage(content)
		if size == 0 {
			return nil
		}
		messages, content = append(messages, content[:size]), content[size:]
	}
	return messages
}

func appendMessage(encoded []byte, message pgproto3.Message) []byte {
	encoded, _ = message.Encode(encoded) // it fails only above 1 GB
	return encoded
}

// parseTable presents the last result of a reply. An integer in binary format is shown as text.
func parseTable(reply []byte) *protocol.ReplyTable {
	messages := splitMessages(reply)
	end := len(messages) - 1
	for end >= 0 && messages[end][0] != 'C' && messages[end][0] != 's' {
		end--
	}
	if end < 0 {
		return nil
	}
	start, parsed, binarySizes := end, &protocol.ReplyTable{}, map[int]int{}
	for start > 0 && messages[start-1][0] == 'D' {
		start--
	}
	var description pgproto3.RowDescription
	for _, message := range messages[:start] {
		if message[0] == 'T' && description.Decode(message[headerSize:]) != nil {
			return nil
		}
	}
	for _, field := range description.Fields {
		parsed.Columns = append(parsed.Columns, string(field.Name))
	}
	for _, message := range messages[start:end] {
		var row pgproto3.DataRow
		if row.Decode(message[headerSize:]) != nil {
			return nil
		}
		for index, cell := range row.Values {
			if (len(cell) == 2 || len(cell) == 4 || len(cell) == 8) && cell[0] == 0 { // text has no zero byte
				binarySizes[index] = len(cell)
				row.Values[index] = strconv.AppendUint(nil, binary.BigEndian.Uint64(append(make([]byte, 8-len(cell)), cell...)), 10)
			}
		}
		parsed.Rows = append(parsed.Rows, row.Values)
	}
	parsed.EncodeRows = func(rows [][][]byte) []byte {
		encoded := slices.Concat(messages[:start]...)
		for _, row := range rows {
			row = slices.Clone(row)
			for index, cell := range row {
				if number, err := strconv.ParseInt(string(cell), 10, 64); err == nil && binarySizes[index] > 0 {
					row[index] = binary.BigEndian.AppendUint64(nil, uint64(number))[8-binarySizes[index]:]
				}
			}
			encoded = appendMessage(encoded, &pgproto3.DataRow{Values: row})
		}
		if !bytes.HasPrefix(messages[end][headerSize:], []byte("SELECT")) {
			return append(encoded, slices.Concat(messages[end:]...)...)
		}
		encoded = appendMessage(encoded, &pgproto3.CommandComplete{CommandTag: strconv.AppendInt([]byte("SELECT "), int64(len(rows)), 10)})
		return append(encoded, slices.Concat(messages[end+1:]...)...)
	}
	return parsed
}

// newSuccess lets a statement affect one row. It cannot answer a query, whose columns it does not know.
func newSuccess(request, rejection []byte) (encoded []byte) {
	verb, status := "UPDATE", byte('T')
	if bytes.HasSuffix(rejection, []byte("I")) {
		status = 'I'
	}
	for _, message := range splitMessages(request) {
		body := message[headerSize:]
		if message[0] == 'P' {
			_, body, _ = bytes.Cut(body, []byte{0})
		}
		if words := strings.Fields(strings.ToUpper(strings.ReplaceAll(string(body), "\x00", " "))); (message[0] == 'P' || message[0] == 'Q') && len(words) > 0 {
			verb = strings.TrimRight(words[0], ";")
		}
		tag := map[string]string{"INSERT": "INSERT 0 1", "UPDATE": "UPDATE 1", "DELETE": "DELETE 1"}[verb]
		if tag == "" {
			tag = verb
		}
		switch verb {
		case "SELECT", "WITH":
			return nil
		case "COMMIT", "ROLLBACK":
			status = 'I'
		}
		for _, answer := range map[byte][]pgproto3.Message{
			'P': {&pgproto3.ParseComplete{}}, 'B': {&pgproto3.BindComplete{}}, 'D': {&pgproto3.NoData{}},
			'E': {&pgproto3.CommandComplete{CommandTag: []byte(tag)}}, 'S': {&pgproto3.ReadyForQuery{TxStatus: status}},
			'Q': {&pgproto3.CommandComplete{CommandTag: []byte(tag)}, &pgproto3.ReadyForQuery{TxStatus: status}},
		}[message[0]] {
			encoded = appendMessage(encoded, answer)
		}
	}
	return encoded
}
