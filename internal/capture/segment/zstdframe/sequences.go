package zstdframe

import "math/bits"

// The fields of a sequence, in the order of their tables in a block.
const (
	fieldLiteralLength = iota
	fieldOffset
	fieldMatchLength
	fieldCount
)

// sequence is a run of literals and the match after it. The value of the match length is less by MinMatchLength.
type sequence struct {
	values [fieldCount]uint32
	codes  [fieldCount]uint8
}

// The number of extra bits of each length code. The baseline of a code is a multiple of its
// range, so the extra bits are the lowest bits of the value.
var (
	literalLengthBits = [symbolCount]uint8{16: 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}
	matchLengthBits   = [symbolCount]uint8{32: 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}
)

// lengthCodes has the codes of short lengths. From there on each code covers a power of two.
type lengthCodes [128]uint8

func newLengthCodes(extraBits *[symbolCount]uint8) (codes lengthCodes) {
	for value, code := 0, uint8(0); value < len(codes); code++ {
		for range 1 << extraBits[code] {
			codes[value] = code
			value++
		}
	}
	return codes
}

func (c *lengthCodes) getCode(value uint32) uint8 {
	if value < uint32(len(c)) {
		return c[value]
	}
	return c[len(c)-1] + uint8(bits.Len32(value/uint32(len(c))))
}

var literalLengthCodes, matchLengthCodes = newLengthCodes(&literalLengthBits), newLengthCodes(&matchLengthBits)

// appendSequences appends the Sequences_Section of the open block.
func (w *Writer) appendSequences() {
	switch count := len(w.sequences); {
	case count < 0x80:
		if w.output = append(w.output, byte(count)); count == 0 {
			return
		}
	case count < 0x7f00:
		w.output = append(w.output, byte(count>>8)|0x80, byte(count))
	default:
		w.appendInteger(0xff|(count-0x7f00)<<8, 3)
	}
	var counts [fieldCount][symbolCount]int32
	for index := range w.sequences {
		s := &w.sequences[index]
		literal, match := literalLengthCodes.getCode(s.values[fieldLiteralLength]), matchLengthCodes.getCode(s.values[fieldMatchLength])
		offset := uint8(bits.Len32(s.values[fieldOffset]) - 1)
		s.codes[fieldLiteralLength], s.codes[fieldOffset], s.codes[fieldMatchLength] = literal, offset, match
		counts[fieldLiteralLength][literal%symbolCount]++
		counts[fieldOffset][offset%symbolCount]++
		counts[fieldMatchLength][match%symbolCount]++
	}
	const minCustomTableCount = 64 // fewer sequences do not pay for the description of a table
	if len(w.sequences) < minCustomTableCount {
		const predefinedModes = 0
		w.output = appendBitstream(append(w.output, predefinedModes), w.sequences, getPredefinedTables())
		return
	}
	const compressedModes = 2<<6 | 2<<4 | 2<<2
	w.output = append(w.output, compressedModes)
	for field := range fieldCount {
		accuracyLog := min(max(bits.Len(uint(len(w.sequences)))-3, minAccuracyLog), maxAccuracyLog)
		probabilities := normalizeCounts(&counts[field], len(w.sequences), accuracyLog)
		w.output = appendTableDescription(w.output, probabilities, accuracyLog)
		w.tables[field].build(probabilities, accuracyLog)
	}
	w.output = appendBitstream(w.output, w.sequences, &w.tables)
}

// appendBitstream writes the sequences last to first, since a decoder reads the bits backwards.
func appendBitstream(output []byte, sequences []sequence, tables *[fieldCount]encodingTable) []byte {
	const maxSequenceSize = 12
	writer := newBitWriter(&output, (len(sequences)+1)*maxSequenceSize)
	literalTable, offsetTable, matchTable := &tables[fieldLiteralLength], &tables[fieldOffset], &tables[fieldMatchLength]
	s := &sequences[len(sequences)-1]
	literalState, offsetState, matchState := literalTable.getFirstState(s.codes[fieldLiteralLength]),
		offsetTable.getFirstState(s.codes[fieldOffset]), matchTable.getFirstState(s.codes[fieldMatchLength])
	for index := len(sequences) - 1; ; {
		writer = writer.addBits(s.values[fieldLiteralLength], literalLengthBits[s.codes[fieldLiteralLength]%symbolCount]).
			addBits(s.values[fieldMatchLength], matchLengthBits[s.codes[fieldMatchLength]%symbolCount]).flushBytes(output).
			addBits(s.values[fieldOffset], s.codes[fieldOffset])
		if index--; index < 0 {
			break
		}
		s = &sequences[index]
		next, bitCount := offsetTable.getNextState(offsetState, s.codes[fieldOffset])
		writer, offsetState = writer.addBits(offsetState, bitCount), next
		next, bitCount = matchTable.getNextState(matchState, s.codes[fieldMatchLength])
		writer, matchState = writer.addBits(matchState, bitCount), next
		next, bitCount = literalTable.getNextState(literalState, s.codes[fieldLiteralLength])
		writer, literalState = writer.addBits(literalState, bitCount).flushBytes(output), next
	}
	return writer.addBits(matchState, matchTable.accuracyLog).addBits(offsetState, offsetTable.accuracyLog).
		addBits(literalState, literalTable.accuracyLog).addBits(1, 1).flushBytes(output).finishBytes(output)
}
