package reply

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	mysqlHeaderSize = 4
	// The first bytes of a null, of a length of two bytes, and of the packet that ends a result.
	mysqlNull, mysqlLongLength, mysqlEnd = 0xfb, 0xfc, 0xfe
)

// splitMySQLPackets returns the payloads, or nil unless content is a sequence of whole, nonempty packets.
func splitMySQLPackets(content []byte) (packets [][]byte) {
	for len(content) > 0 {
		if len(content) < mysqlHeaderSize {
			return nil
		}
		size := mysqlHeaderSize + int(binary.LittleEndian.Uint32(content)&0xffffff)
		if size == mysqlHeaderSize || size > len(content) {
			return nil
		}
		packets, content = append(packets, content[mysqlHeaderSize:size]), content[size:]
	}
	return packets
}

func joinMySQLPackets(packets [][]byte) (encoded []byte) {
	for index, packet := range packets {
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(packet))|uint32(index+1)<<24), packet...)
	}
	return encoded
}

// splitMySQLStrings returns the length-encoded strings of a packet, as far as they are valid and below 64 KiB.
func splitMySQLStrings(packet []byte) (cells [][]byte) {
	for len(packet) > 0 {
		start, size := 1, int(packet[0])
		switch {
		case size == mysqlNull:
			cells, packet = append(cells, nil), packet[1:]
			continue
		case size == mysqlLongLength && len(packet) > 2:
			start, size = 3, int(binary.LittleEndian.Uint16(packet[1:]))
		case size >= mysqlLongLength:
			return cells
		}
		if start+size > len(packet) {
			return cells
		}
		cells, packet = append(cells, packet[start:start+size]), packet[start+size:]
	}
	return cells
}

// parseMySQLTable presents one result in the text format.
func parseMySQLTable(reply []byte) *table {
	const nameIndex = 4 // among the strings of a column definition
	packets := splitMySQLPackets(reply)
	if len(packets) == 0 || packets[0][0] == 0 || int(packets[0][0])+1 >= len(packets) {
		return nil
	}
	parsed, start, end := &table{}, 1+int(packets[0][0]), len(packets)-1
	for _, definition := range packets[1:start] {
		cells := splitMySQLStrings(definition)
		if len(cells) <= nameIndex {
			return nil
		}
		parsed.columns = append(parsed.columns, string(cells[nameIndex]))
	}
	if start < end && packets[start][0] == mysqlEnd {
		start++
	}
	for _, packet := range packets[start:end] {
		if parsed.rows = append(parsed.rows, splitMySQLStrings(packet)); len(parsed.rows[len(parsed.rows)-1]) != len(parsed.columns) {
			return nil
		}
	}
	parsed.encode = func(rows [][][]byte) []byte {
		edited := slices.Clone(packets[:start])
		for _, row := range rows {
			var packet []byte
			for _, cell := range row {
				switch {
				case cell == nil:
					packet = append(packet, mysqlNull)
				case len(cell) < mysqlNull:
					packet = append(append(packet, byte(len(cell))), cell...)
				default:
					packet = append(binary.LittleEndian.AppendUint16(append(packet, mysqlLongLength), uint16(len(cell))), cell...)
				}
			}
			edited = append(edited, packet)
		}
		return joinMySQLPackets(append(edited, packets[end]))
	}
	return parsed
}

// newMySQLSuccess lets a statement affect one row. It cannot answer a query.
func newMySQLSuccess(request, _ []byte) []byte {
	const commandQuit = 1
	packets := splitMySQLPackets(request)
	if len(packets) != 1 || packets[0][0] == commandQuit || bytes.HasPrefix(bytes.ToUpper(bytes.TrimLeft(packets[0][1:], "\x00\x01 \n")), []byte("SELECT")) {
		return nil
	}
	return joinMySQLPackets([][]byte{{0, 1, 0, 0, 0, 0, 0}})
}
