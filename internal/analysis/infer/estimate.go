package infer

import (
	"math"
	"slices"
)

// The estimated effect of a request decides only guesses. It lies early in the round trip if replies
// wait for their clients, and late if requests queue in the server. Reads that overlap a write show
// which, since their values tell the order. journal/inference.md has the alternatives.

// effectShares are the positions in a round trip that are compared, in eighths.
var effectShares = [...]int8{0, defaultShare, 2, 4, 6, 7, 8}

const (
	defaultShare = 1
	// maxNeighborCount bounds the operations on each side of a read in which an overlapping write is sought.
	maxNeighborCount = 16
)

func (o *Operation) getTimeAt(share int8) int64 { return o.Start + (o.End-o.Start)*int64(share)/8 }

// estimateEffect returns the most plausible time of the effect.
func (o *Operation) estimateEffect() int64 {
	switch {
	case o.End == NoEnd || o.hasFlag(flagImmediate):
		return o.Start
	case o.hasFlag(flagWaits):
		return o.End
	default:
		return o.getTimeAt(defaultShare + o.shareOffset)
	}
}

// MarkSlowSend says that an accepted request spent most of its time in its sends, and so probably took effect at its end.
func (o *Operation) MarkSlowSend() { o.flags |= flagWaits }

// effectModel holds the Operation.shareOffset of reads and of mutations.
type effectModel struct{ read, mutation int8 }

func (m effectModel) applyTo(operation *Operation) {
	if operation.shareOffset = m.read; operation.IsMutation() {
		operation.shareOffset = m.mutation
	}
}

// effectTally counts, for each share of a read and each share of a write, the pairs that they order rightly.
type effectTally struct {
	rightCounts [len(effectShares)][len(effectShares)]int
	pairCount   int
}

// addRegion counts the pairs of a read and an overlapping write whose order the values show.
func (t *effectTally) addRegion(operations []Operation) {
	for index := range operations {
		read := &operations[index]
		if read.IsMutation() || !read.Observed.isDefinite() || !read.hasPlainValues() || read.End == NoEnd ||
			read.hasFlag(flagMayBeStale|flagWaits) {
			continue
		}
		neighbors := operations[max(index-maxNeighborCount, 0):min(index+maxNeighborCount, len(operations))]
		var earlier *Operation
		for position := range neighbors {
			write := &neighbors[position]
			if write.Start > read.End {
				break
			}
			if write.End < read.Start && (write.IsMutation() || write.Observed.isDefinite()) {
				earlier = write
			}
			if earlier == nil || !write.IsMutation() || write.End < read.Start || write.End == NoEnd || write.hasFlag(flagWaits) ||
				isSameConnection(write, read) ||
				earlier.End >= write.Start || matchDigests(earlier.getState(), write.getState()) {
				continue
			}
			if read.Observed == write.Installed || read.Observed == earlier.getState() {
				t.addPair(read, write, read.Observed != write.Installed)
			}
		}
	}
}

func (t *effectTally) addPair(read, write *Operation, isReadFirst bool) {
	t.pairCount++
	for readIndex, readShare := range effectShares {
		for writeIndex, writeShare := range effectShares {
			if read.getTimeAt(readShare) < write.getTimeAt(writeShare) == isReadFirst {
				t.rightCounts[readIndex][writeIndex]++
			}
		}
	}
}

func (t *effectTally) addTally(other *effectTally) {
	t.pairCount += other.pairCount
	for readIndex, counts := range other.rightCounts {
		for writeIndex, count := range counts {
			t.rightCounts[readIndex][writeIndex] += count
		}
	}
}

// selectModel returns the best shares, if they beat the default by more than chance. Equal shares
// for reads and writes are preferred likewise.
func (t *effectTally) selectModel() (model effectModel) {
	margin, defaultIndex := int(math.Sqrt(float64(t.pairCount))/2)+1, slices.Index(effectShares[:], defaultShare)
	minCount := t.rightCounts[defaultIndex][defaultIndex] + margin
	for _, isEqual := range []bool{true, false} {
		bestCount := 0
		for readIndex, counts := range t.rightCounts {
			for writeIndex, count := range counts {
				if readIndex == writeIndex == isEqual && count > max(minCount, bestCount) {
					bestCount, model = count, effectModel{effectShares[readIndex] - defaultShare, effectShares[writeIndex] - defaultShare}
				}
			}
		}
		minCount = max(minCount, bestCount+margin)
	}
	return model
}
