package mysql

import (
	"bytes"
	"encoding/binary"
	"slices"

	"reprise/internal/analysis/protocol"
)

var replyCodec = protocol.ReplyCodec{ParseTable: parseTable, NewSuccess: newSuccess}

// splitPackets returns the payloads, or nil unless content is a sequence of whole, nonempty packets.
func splitPackets(content []byte) (packets [][]byte) {
	for len(content) > 0 {
		payload, size := cutPacket(content)
		if len(payload) == 0 {
			return nil
		}
		packets, content = append(packets, payload), content[size:]
	}
	return packets
}

func joinPackets(packets [][]byte) (encoded []byte) {
	for index, packet := range packets {
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(packet))|uint32(index+1)<<24), packet...)
	}
	return encoded
}

// splitStrings returns the length-encoded strings of a packet, as far as they are complete. A null is nil.
func splitStrings(packet []byte) (cells [][]byte) {
	for fields := (reader{content: packet}); len(fields.content) > 0; {
		var cell []byte
		if fields.content[0] == markerNull {
			fields.takeBytes(1)
		} else {
			cell = fields.takeString()
		}
		if !fields.isTruncated {
			cells = append(cells, cell)
		}
	}
	return cells
}

// appendString appends a cell of splitStrings.
func appendString(packet, cell []byte) []byte {
	const markerTwoBytes, markerThreeBytes = 0xfc, 0xfd
	switch size := len(cell); {
	case cell == nil:
		packet = append(packet, markerNull)
	case size < markerNull:
		packet = append(packet, byte(size))
	case size < 1<<16:
		packet = append(packet, markerTwoBytes, byte(size), byte(size>>8))
	default:
		packet = append(packet, markerThreeBytes, byte(size), byte(size>>8), byte(size>>16))
	}
	return append(packet, cell...)
}

// parseTable presents one result in the text format.
func parseTable(reply []byte) *protocol.ReplyTable {
	const nameIndex = 4 // among the strings of a column definition
	packets := splitPackets(reply)
	if len(packets) == 0 || packets[0][0] == 0 || int(packets[0][0])+1 >= len(packets) {
		return nil
	}
	parsed, start, end := &protocol.ReplyTable{}, 1+int(packets[0][0]), len(packets)-1
	for _, definition := range packets[1:start] {
		cells := splitStrings(definition)
		if len(cells) <= nameIndex {
			return nil
		}
		parsed.Columns = append(parsed.Columns, string(cells[nameIndex]))
	}
	if start < end && packets[start][0] == markerEOF {
		start++
	}
	for _, packet := range packets[start:end] {
		if parsed.Rows = append(parsed.Rows, splitStrings(packet)); len(parsed.Rows[len(parsed.Rows)-1]) != len(parsed.Columns) {
			return nil
		}
	}
	parsed.EncodeRows = func(rows [][][]byte) []byte {
		edited := slices.Clone(packets[:start])
		for _, row := range rows {
			var packet []byte
			for _, cell := range row {
				packet = appendString(packet, cell)
			}
			edited = append(edited, packet)
		}
		return joinPackets(append(edited, packets[end]))
	}
	return parsed
}

// newSuccess lets a statement affect one row. It cannot answer a query.
func newSuccess(request, _ []byte) []byte {
	packets := splitPackets(request)
	if len(packets) != 1 || packets[0][0] == commandQuit || bytes.HasPrefix(bytes.ToUpper(bytes.TrimLeft(packets[0][1:], "\x00\x01 \n")), []byte("SELECT")) {
		return nil
	}
	return joinPackets([][]byte{{0, 1, 0, 0, 0, 0, 0}})
}
