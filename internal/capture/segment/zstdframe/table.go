package zstdframe

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	// symbolCount exceeds every code of a sequence.
	symbolCount = 64
	// A table has 1<<accuracyLog states: at least one for each symbol, and at most what the format allows for offsets.
	minAccuracyLog, maxAccuracyLog = 6, 8
	maxStateCount                  = 1 << maxAccuracyLog
)

// encodingTable is a finite state entropy table. A state is in [1<<accuracyLog, 2<<accuracyLog).
type encodingTable struct {
	accuracyLog uint8
	states      [maxStateCount]uint16 // sorted by symbol
	symbols     [symbolCount]struct {
		bitCountBias uint32 // added to a state, its upper half is the number of bits to write
		indexBias    uint32 // added to the remaining bits, it is the index of the next state
	}
}

// getPredefinedTables returns the default distributions of RFC 8878, section 3.1.1.3.2.2.
var getPredefinedTables = sync.OnceValue(func() *[fieldCount]encodingTable {
	var tables [fieldCount]encodingTable
	tables[fieldLiteralLength].build([]int32{4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1}, 6)
	tables[fieldOffset].build([]int32{1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1}, 5)
	tables[fieldMatchLength].build(slices.Concat([]int32{1, 4, 3, 2, 2, 2, 2, 2, 2}, slices.Repeat([]int32{1}, 37), slices.Repeat([]int32{-1}, 7)), 6)
	return &tables
})

// build makes the table of probabilities that add up to 1<<accuracyLog. The value -1 counts as 1, and takes one of the last states.
func (t *encodingTable) build(probabilities []int32, accuracyLog int) {
	stateCount := 1 << accuracyLog
	var stateSymbols [maxStateCount]uint8
	var nextIndexes [symbolCount]int32
	spreadCount, total := stateCount, int32(0)
	for symbol, probability := range probabilities {
		if probability < 0 {
			probability, spreadCount = 1, spreadCount-1
			stateSymbols[spreadCount] = uint8(symbol)
		}
		maxBitCount := accuracyLog - max(bits.Len32(uint32(probability-1))-1, 0)
		t.symbols[symbol].bitCountBias = uint32(maxBitCount<<16) - uint32(probability)<<(maxBitCount&31)
		t.symbols[symbol].indexBias = uint32(total - probability)
		nextIndexes[symbol], total = total, total+probability
	}
	position, step := 0, stateCount>>1+stateCount>>3+3
	for symbol, probability := range probabilities {
		for range probability {
			stateSymbols[position] = uint8(symbol)
			for position = (position + step) & (stateCount - 1); position >= spreadCount; {
				position = (position + step) & (stateCount - 1)
			}
		}
	}
	for index, symbol := range stateSymbols[:stateCount] {
		t.states[nextIndexes[symbol]] = uint16(stateCount + index)
		nextIndexes[symbol]++
	}
	t.accuracyLog = uint8(accuracyLog)
}

// getFirstState returns a state that decodes as symbol.
func (t *encodingTable) getFirstState(symbol uint8) uint32 {
	state, _ := t.getNextState(1<<t.accuracyLog, symbol)
	return state
}

// getNextState returns the state that decodes as symbol, and how many bits of state lead from there back to state.
func (t *encodingTable) getNextState(state uint32, symbol uint8) (next uint32, bitCount uint8) {
	entry := t.symbols[symbol%symbolCount]
	bitCount = uint8((state + entry.bitCountBias) >> 16)
	return uint32(t.states[(state>>(bitCount&31)+entry.indexBias)%maxStateCount]), bitCount
}

// normalizeCounts scales counts in place to a sum of 1<<accuracyLog, and returns them up to the last symbol that occurs.
func normalizeCounts(counts *[symbolCount]int32, total, accuracyLog int) []int32 {
	if counts[0] == int32(total) {
		counts[1] = 1 // a table needs two symbols
	} else if slices.Max(counts[:]) == int32(total) {
		counts[0] = 1
	}
	length, excess := 0, -int32(1)<<accuracyLog
	for symbol, count := range counts {
		if count != 0 {
			counts[symbol] = max((count<<accuracyLog+int32(total/2))/int32(total), 1)
			length, excess = symbol+1, excess+counts[symbol]
		}
	}
	probabilities := counts[:length]
	for excess != 0 {
		largest := &probabilities[slices.Index(probabilities, slices.Max(probabilities))]
		removed := min(excess, (*largest+2)/4)
		*largest, excess = *largest-removed, excess-removed
	}
	return probabilities
}

// appendTableDescription appends the FSE_Table_Description of probabilities.
func appendTableDescription(output []byte, probabilities []int32, accuracyLog int) []byte {
	const accuracyLogBase, maxRepeatCount = 5, 3
	writer := newBitWriter(&output, 2*symbolCount).addBits(uint32(accuracyLog-accuracyLogBase), 4)
	maxValue := uint32(1<<accuracyLog + 1)
	for symbol := 0; symbol < len(probabilities); symbol++ {
		// The values that the width leaves unused shorten the smallest ones by a bit.
		value, width := uint32(probabilities[symbol]+1), uint8(bits.Len32(maxValue))
		switch unusedCount := 1<<width - 1 - maxValue; {
		case value < unusedCount:
			width--
		case value >= 1<<(width-1):
			value += unusedCount
		}
		writer, maxValue = writer.addBits(value, width), maxValue-uint32(probabilities[symbol])
		if probabilities[symbol] == 0 {
			repeatCount := slices.IndexFunc(probabilities[symbol+1:], func(probability int32) bool { return probability != 0 })
			for symbol += repeatCount; repeatCount >= 0; repeatCount -= maxRepeatCount {
				writer = writer.addBits(uint32(min(repeatCount, maxRepeatCount)), 2).flushBytes(output)
			}
		}
		writer = writer.flushBytes(output)
	}
	return writer.finishBytes(output)
}
