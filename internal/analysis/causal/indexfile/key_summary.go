package indexfile

import (
	"encoding/binary"
	"hash/crc32"

	"reprise/internal/analysis/protocol"
)

// KeySummary is a Bloom filter over the footprints of one period, by which a search skips the period's key index. It
// ignores digits, so its load depends on the families of keys and not on their number. All filters have one size, so
// those of similar periods compress well together. An empty one may have anything.
type KeySummary []byte

const keySummarySize = 4096

// The terms of a KeySummary are the runs of three letters in targets, the results of hashWrittenNamespace, and these.
const (
	unknownKeysTerm uint32 = iota
	rangeChangeTerm
)

// getBitIndexes returns the two bits of a term.
func (s KeySummary) getBitIndexes(term uint32) [2]uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	hash, bitCount := (uint64(term)+1)*goldenRatio, uint64(8*len(s))
	return [2]uint64{hash >> 48 % bitCount, hash >> 32 & 0xffff % bitCount}
}

func (s KeySummary) addTerm(term uint32) {
	for _, bit := range s.getBitIndexes(term) {
		s[bit/8] |= 1 << (bit % 8)
	}
}

func (s KeySummary) hasTerm(term uint32) bool {
	if len(s) == 0 {
		return true
	}
	bits := s.getBitIndexes(term)
	return s[bits[0]/8]>>(bits[0]%8)&(s[bits[1]/8]>>(bits[1]%8))&1 != 0
}

// visitLetterRuns passes the term of each run of three ASCII letters in text to visit.
func visitLetterRuns[Text string | []byte](text Text, visit func(term uint32)) {
	const runSize, termMask = 3, 1<<24 - 1
	var term uint32
	for index, letterCount := 0, 0; index < len(text); index++ {
		if lower := text[index] | 0x20; lower < 'a' || lower > 'z' {
			letterCount = 0
		} else if term, letterCount = (term<<8|uint32(text[index]))&termMask, letterCount+1; letterCount >= runSize {
			visit(term)
		}
	}
}

// hashWrittenNamespace takes an empty namespace for a write to the whole component.
func hashWrittenNamespace(channelID uint64, namespace []byte) uint32 {
	return crc32.ChecksumIEEE(append(binary.LittleEndian.AppendUint64(nil, channelID), namespace...))
}

// SummarizeKeys takes the footprints of EncodeKeyIndex.
func SummarizeKeys(footprints []byte) KeySummary {
	summary := make(KeySummary, keySummarySize)
	var target []byte
	SelectFootprints(footprints, func(channelID uint64, footprint *protocol.Operation) bool {
		if footprint == nil {
			summary.addTerm(unknownKeysTerm)
			return false
		}
		target = footprint.AppendTarget(target[:0])
		visitLetterRuns(target, summary.addTerm)
		if footprint.ChangesRange() {
			summary.addTerm(rangeChangeTerm)
		}
		switch {
		case !footprint.Kind.IsMutation():
		case footprint.Extent == protocol.ExtentComponent:
			summary.addTerm(hashWrittenNamespace(channelID, nil))
		case footprint.IsWide() || footprint.KeyColumns != "":
			summary.addTerm(hashWrittenNamespace(channelID, footprint.Namespace))
		}
		return false
	})
	return summary
}

// MayHaveText is false only if no target of the period contains text.
func (s KeySummary) MayHaveText(text string) bool {
	hasAll := true
	visitLetterRuns(text, func(term uint32) { hasAll = hasAll && s.hasTerm(term) })
	return hasAll
}

// MayHaveUnknownKeys is false only if the period has the footprint of every request.
func (s KeySummary) MayHaveUnknownKeys() bool { return s.hasTerm(unknownKeysTerm) }

// MayChangeRange is false only if protocol.Operation.ChangesRange is false for every footprint of the period.
func (s KeySummary) MayChangeRange() bool { return s.hasTerm(rangeChangeTerm) }

// MayWriteUnnamedKey is false only if no mutation of the period is wide or has key columns, in namespace or in the
// whole component.
func (s KeySummary) MayWriteUnnamedKey(channelID uint64, namespace []byte) bool {
	return s.hasTerm(hashWrittenNamespace(channelID, namespace)) || s.hasTerm(hashWrittenNamespace(channelID, nil))
}
