package spill

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// A block is stored by column. Each 32-bit word of the record type is one column:
//
//	first word: 4 bytes, width: 1 byte, for each record the low bytes in which words differ: width bytes
//
// Most columns need fewer than four bytes, and a constant one needs none. The loops have no
// branch that depends on the data, so they take about one cycle per word.
const (
	wordSize         = 4
	columnHeaderSize = wordSize + 1
	maxRecordSize    = 256
	// packedSlack follows a packed block, because every value is accessed as a whole word.
	packedSlack   = wordSize
	maxPackedSize = blockSize + maxRecordSize/wordSize*columnHeaderSize + packedSlack
)

func viewWords[T any](records []T) (words []uint32, columnCount int) {
	size := GetRecordSize[T]()
	if size%wordSize != 0 || size > maxRecordSize {
		panic("spill: the size of a record must be a multiple of wordSize, up to maxRecordSize")
	}
	columnCount = size / wordSize
	return unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(records))), len(records)*columnCount), columnCount
}

// findVaryingBits returns the bits that differ within a column, and in the high half those of the next column.
func findVaryingBits(column []uint32, stride int) (varying uint64) {
	if stride == 1 {
		for _, word := range column {
			varying |= uint64(word ^ column[0])
		}
		return varying
	}
	pairs, first := unsafe.Pointer(&column[0]), uint64(column[1])<<32|uint64(column[0])
	for offset, end := 0, len(column)*wordSize; offset < end; offset += stride * wordSize {
		varying |= *(*uint64)(unsafe.Add(pairs, offset)) ^ first
	}
	return varying
}

// packColumns returns the part of output that holds the words, of which there are at most blockSize bytes.
func packColumns(output *[maxPackedSize]byte, words []uint32, columnCount int) []byte {
	size, varying := 0, uint64(0)
	for first := range columnCount {
		switch {
		case first%2 == 1:
			varying >>= 32
		case first == columnCount-1 && first > 0:
			varying = findVaryingBits(words[first-1:], columnCount) >> 32
		default:
			varying = findVaryingBits(words[first:], columnCount)
		}
		column, width := words[first:], (bits.Len32(uint32(varying))+7)/8
		binary.LittleEndian.PutUint32(output[size:], column[0])
		output[size+wordSize] = byte(width)
		if size += columnHeaderSize; width == 0 {
			continue
		}
		for index := uint(0); index < uint(len(column)); index += uint(columnCount) {
			*(*uint32)(unsafe.Add(unsafe.Pointer(output), size)) = column[index]
			size += width
		}
	}
	clear(output[size : size+packedSlack]) // equal records give equal bytes
	return output[:size+packedSlack]
}

// unpackColumns fills words with the records from skippedCount on, of a block that has recordCount. It returns the bytes after the columns.
func unpackColumns(words []uint32, columnCount int, packed []byte, skippedCount, recordCount int) []byte {
	for first := range columnCount {
		column, width := words[first:], int(packed[wordSize])
		values := unsafe.Pointer(&packed[columnHeaderSize : columnHeaderSize+recordCount*width+packedSlack][0])
		mask, offset := uint32(1<<(8*width)-1), skippedCount*width
		shared := binary.LittleEndian.Uint32(packed) &^ mask
		for index := uint(0); index < uint(len(column)); index += uint(columnCount) {
			column[index] = *(*uint32)(unsafe.Add(values, offset))&mask | shared
			offset += width
		}
		packed = packed[columnHeaderSize+recordCount*width:]
	}
	return packed
}

// AppendPacked appends records in the format above, after their count.
func AppendPacked[T any](output []byte, records []T) []byte {
	output = binary.LittleEndian.AppendUint32(output, uint32(len(records)))
	for block := range slices.Chunk(records, blockSize/GetRecordSize[T]()) {
		output = slices.Grow(output, maxPackedSize)
		words, columnCount := viewWords(block)
		output = output[:len(output)+len(packColumns((*[maxPackedSize]byte)(output[len(output):][:maxPackedSize]), words, columnCount))]
	}
	return output
}

// UnpackRecords returns the records that AppendPacked stored in packed, whose checksum has been verified. It reuses records.
func UnpackRecords[T any](records []T, packed []byte) []T {
	count := int(binary.LittleEndian.Uint32(packed))
	records, packed = slices.Grow(records[:0], count)[:count], packed[wordSize:]
	for block := range slices.Chunk(records, blockSize/GetRecordSize[T]()) {
		words, columnCount := viewWords(block)
		packed = unpackColumns(words, columnCount, packed, 0, len(block))[packedSlack:]
	}
	return records
}
