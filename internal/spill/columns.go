package spill

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// A block is stored by column. Each 32-bit word of the record type is one column:
//
//	minimum: 4 bytes, width: 1 byte, for each record its difference from the minimum: width bytes
//
// Most columns need fewer than four bytes, and a constant one needs none. The loops have no
// branch that depends on the data, so they take about one cycle per word.
const (
	wordSize         = 4
	columnHeaderSize = wordSize + 1
	maxRecordSize    = 256
	// packedSlack follows a packed block, because every difference is accessed as a whole word.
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

// findRange returns the range of a column. It is signed, since columns may hold differences.
func findRange(column []uint32, stride int) (minimum, extent uint32) {
	var low, high int32
	for index := uint(0); index < uint(len(column)); index += uint(stride) {
		difference := int32(column[index] - column[0])
		low, high = min(low, difference), max(high, difference)
	}
	return column[0] + uint32(low), uint32(high - low)
}

// packColumns returns the part of output that holds the words, of which there are at most blockSize bytes.
func packColumns(output *[maxPackedSize]byte, words []uint32, columnCount int) []byte {
	size := 0
	for first := range columnCount {
		column := words[first:]
		minimum, extent := findRange(column, columnCount)
		width := (bits.Len32(extent) + 7) / 8
		binary.LittleEndian.PutUint32(output[size:], minimum)
		output[size+wordSize] = byte(width)
		size += columnHeaderSize
		for index := uint(0); width > 0 && index < uint(len(column)); index += uint(columnCount) {
			*(*uint32)(unsafe.Add(unsafe.Pointer(output), size)) = column[index] - minimum
			size += width
		}
	}
	return output[:size+packedSlack]
}

// unpackColumns fills words with the records from skippedCount on, of a block that has recordCount.
func unpackColumns(words []uint32, columnCount int, packed []byte, skippedCount, recordCount int) {
	for first := range columnCount {
		column, minimum, width := words[first:], binary.LittleEndian.Uint32(packed), int(packed[wordSize])
		differences := unsafe.Pointer(&packed[columnHeaderSize : columnHeaderSize+recordCount*width+packedSlack][0])
		mask, offset := uint32(1<<(8*width)-1), skippedCount*width
		for index := uint(0); index < uint(len(column)); index += uint(columnCount) {
			column[index] = *(*uint32)(unsafe.Add(differences, offset))&mask + minimum
			offset += width
		}
		packed = packed[columnHeaderSize+recordCount*width:]
	}
}
