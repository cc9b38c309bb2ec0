// Package zstdframe writes a zstd frame (RFC 8878) from matches that its caller has found.
// The zstd library accepts only bytes, and its search for matches takes most of its time.
package zstdframe

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/huff0"
)

const (
	// MaxBlockSize bounds the content of a block.
	MaxBlockSize = 128 << 10
	// MinMatchLength is the shortest match that the format has.
	MinMatchLength = 3
	// Padding is the capacity that content needs beyond its length.
	Padding = 64
)

// The Block_Type and the Literals_Block_Type share these values.
const typeRaw, typeCompressed = 0, 2

// minHuffmanSize is the least size of literals that is worth the time to build a Huffman table.
const minHuffmanSize = 512

// Writer writes one frame at a time, and reuses its memory for the next.
type Writer struct {
	output, content []byte
	// The open block starts at blockStart, and its literals and sequences cover the content up to position.
	blockStart, position int
	offset               int // of the open block's last sequence, or 0
	literalCount         int
	literals             [MaxBlockSize + Padding]byte
	sequences            []sequence
	huffman              huff0.Scratch
	tables               [fieldCount]encodingTable
}

// Start appends the header of a frame to output. content must have 1 to 1<<28 bytes, and Padding.
func (w *Writer) Start(output, content []byte) {
	const magic, singleSegment, twoByteSize, fourByteSize, twoByteBase = 0xfd2fb528, 0x20, 0x40, 0x80, 256
	output = binary.LittleEndian.AppendUint32(output, magic)
	if size := len(content) - twoByteBase; size >= 0 && size < 1<<16 {
		output = binary.LittleEndian.AppendUint16(append(output, singleSegment|twoByteSize), uint16(size))
	} else {
		output = binary.LittleEndian.AppendUint32(append(output, singleSegment|fourByteSize), uint32(len(content)))
	}
	w.output, w.content = output, content
	w.startBlock(0)
}

func (w *Writer) startBlock(start int) {
	w.blockStart, w.position, w.offset, w.literalCount, w.sequences = start, start, 0, 0, w.sequences[:0]
}

// GetPosition returns the end of the last match or block. The content from there on is pending literals.
func (w *Writer) GetPosition() int { return w.position }

// GetLastOffset returns the offset of the open block's last match, or 0.
func (w *Writer) GetLastOffset() int { return w.offset }

// AddMatch says that the content in [start, end) repeats that at start-offset. start is at least
// GetPosition, and the length at least MinMatchLength.
func (w *Writer) AddMatch(start, end, offset int) {
	const repeatedOffset, offsetBase = 1, 3
	literalLength, offsetValue := start-w.position, offset+offsetBase
	if offset == w.offset {
		if offsetValue = repeatedOffset; literalLength == 0 {
			w.sequences[len(w.sequences)-1].values[fieldMatchLength] += uint32(end - start)
			w.position = end
			return
		}
	}
	if literalLength <= 32 { // a copy of fixed size needs no call
		literals := [32]byte(w.content[w.position : w.position+32])
		*(*[32]byte)(w.literals[w.literalCount:]) = literals
	} else {
		copy(w.literals[w.literalCount:], w.content[w.position:start])
	}
	w.literalCount += literalLength
	w.sequences = append(w.sequences, sequence{})
	values := &w.sequences[len(w.sequences)-1].values // a composite literal would be copied through the stack
	values[fieldLiteralLength], values[fieldOffset], values[fieldMatchLength] = uint32(literalLength), uint32(offsetValue), uint32(end-start-MinMatchLength)
	w.position, w.offset = end, offset
}

// EndBlock writes the content up to end as a block of at most MaxBlockSize bytes, and returns its compressed size.
func (w *Writer) EndBlock(end int) (size int) {
	start := len(w.output)
	w.literalCount += copy(w.literals[w.literalCount:], w.content[w.position:end])
	w.appendBlockHeader(typeCompressed, 0, end)
	contentStart := len(w.output)
	w.appendLiterals(w.literals[:w.literalCount])
	w.appendSequences()
	size = len(w.output) - contentStart
	if w.output = w.output[:start]; size >= end-w.blockStart {
		w.EndRawBlock(end)
		return size
	}
	w.appendBlockHeader(typeCompressed, size, end)
	w.output = w.output[:contentStart+size]
	w.startBlock(end)
	return size
}

// EndRawBlock is EndBlock without compression.
func (w *Writer) EndRawBlock(end int) {
	w.appendBlockHeader(typeRaw, end-w.blockStart, end)
	w.output = append(w.output, w.content[w.blockStart:end]...)
	w.startBlock(end)
}

// Finish returns the output, once the blocks cover the content.
func (w *Writer) Finish() []byte {
	output := w.output
	w.output, w.content = nil, nil
	return output
}

func (w *Writer) appendBlockHeader(blockType, size, contentEnd int) {
	header := size<<3 | blockType<<1
	if contentEnd == len(w.content) {
		header |= 1 // Last_Block
	}
	w.appendInteger(header, 3)
}

func (w *Writer) appendInteger(value, size int) {
	for index := range size {
		w.output = append(w.output, byte(value>>(8*index)))
	}
}

func (w *Writer) appendLiterals(literals []byte) {
	size := len(literals)
	if size >= minHuffmanSize {
		w.huffman.Reuse = huff0.ReusePolicyNone
		// An error says that the literals are incompressible, or are one repeated byte.
		if compressed, _, err := huff0.Compress4X(literals, &w.huffman); err == nil && len(compressed) < size {
			if size < 1<<14 {
				w.appendInteger(typeCompressed|2<<2|size<<4|len(compressed)<<18, 4)
			} else {
				w.appendInteger(typeCompressed|3<<2|size<<4|len(compressed)<<22, 5)
			}
			w.output = append(w.output, compressed...)
			return
		}
	}
	if size < 1<<12 {
		w.appendInteger(typeRaw|1<<2|size<<4, 2)
	} else {
		w.appendInteger(typeRaw|3<<2|size<<4, 3)
	}
	w.output = append(w.output, literals...)
}

// bitWriter appends bits, lowest first, within the capacity that newBitWriter reserved.
type bitWriter struct {
	container uint64
	bitCount  uint8
	length    int
}

func newBitWriter(output *[]byte, maxSize int) bitWriter {
	*output = slices.Grow(*output, maxSize+8)
	return bitWriter{length: len(*output)}
}

// addBits adds the lowest bitCount bits of value. At most 56 may be added between two flushes.
func (b bitWriter) addBits(value uint32, bitCount uint8) bitWriter {
	return bitWriter{b.container | uint64(value)&(1<<(bitCount&63)-1)<<(b.bitCount&63), b.bitCount + bitCount, b.length}
}

func (b bitWriter) flushBytes(output []byte) bitWriter {
	binary.LittleEndian.PutUint64(output[b.length:b.length+8], b.container)
	return bitWriter{b.container >> (b.bitCount & 56), b.bitCount & 7, b.length + int(b.bitCount>>3)}
}

// finishBytes pads the last byte with zeros, and returns the extended output.
func (b bitWriter) finishBytes(output []byte) []byte {
	return output[:b.addBits(0, 7).flushBytes(output).length]
}
