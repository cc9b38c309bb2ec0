package build

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
)

// A value is unique only if no later period writes it either, and by then the edge that it proves has been stored. So the
// detail of such an edge is a tag of its key and value, and the metadata lists the tags whose edges are read as likely.
// That grade holds, since a write beyond the margin of a period is too late to be the source. Lengths prove an order
// only in a key that never shrinks, and are withdrawn by key.

const (
	// proofTagMask keeps a tag within four bytes of an edge block.
	proofTagMask = 1<<28 - 1
	// proofWordCount gives the filter a false positive rate of 1% at 25 million proofs.
	proofWordCount = 1 << 22
	// Past maxWithdrawnCount tags, all these proofs are withdrawn.
	maxWithdrawnCount = 1 << 20
)

// proofTracker compares new mutations with the proofs of the earlier periods. It is safe for concurrent use.
type proofTracker struct {
	// filter is a Bloom filter of the values and labels of the proofs. A false positive can only withdraw one.
	filter       []atomic.Uint64
	allocation   sync.Once  `snapshot:"-"`
	mutex        sync.Mutex `snapshot:"-"`
	tags, labels map[uint32]bool
}

func (t *proofTracker) addHash(hash uint64) {
	index, mask := infer.LocateHash(hash, proofWordCount)
	t.filter[index].Or(mask)
}

func (t *proofTracker) hasHash(hash uint64) bool {
	index, mask := infer.LocateHash(hash, proofWordCount)
	return t.filter[index].Load()&mask == mask
}

// tagEdge takes an edge that a period owns. Nothing follows the last period of a recording, so that leaves no trace.
func (t *proofTracker) tagEdge(edge *infer.Edge, isLastPeriod bool) {
	if !indexfile.IsProofByValue(edge.Confidence, edge.Basis) {
		return
	}
	if !isLastPeriod {
		t.allocation.Do(func() {
			if t.filter == nil {
				t.filter, t.tags, t.labels = make([]atomic.Uint64, proofWordCount), map[uint32]bool{}, map[uint32]bool{}
			}
		})
		t.addHash(edge.Detail)
		t.addHash(edge.Label + uint64(edge.Basis))
	}
	if edge.Basis == infer.BasisUniqueValue {
		edge.Detail &= proofTagMask
	}
}

// addOperation takes an operation that scan has found after the periods so far.
func (t *proofTracker) addOperation(scan *builder, operation *infer.Operation) {
	if t.filter == nil || !operation.IsMutation() {
		return
	}
	withdrawLabel := func(basis infer.Basis) {
		channel := scan.addresses.addresses[operation.Address].channel
		if label := operation.GetLabel(channel.ID); t.hasHash(label + uint64(basis)) {
			key := scan.labels.findEntry(labelName{label, channel.ID}).key
			t.addTag(t.labels, indexfile.GetLabelTag(indexfile.Label{Channel: channel.Name, Key: key}, basis))
		}
	}
	if hash, isUnknown := operation.HashWrittenValue(); isUnknown {
		withdrawLabel(infer.BasisUniqueValue)
	} else if hash != 0 && t.hasHash(hash) {
		t.addTag(t.tags, uint32(hash&proofTagMask))
	}
	if operation.Kind != protocol.KindPush && operation.Kind != protocol.KindAppend {
		withdrawLabel(infer.BasisLength)
	}
}

func (t *proofTracker) addTag(tags map[uint32]bool, tag uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(tags) < maxWithdrawnCount {
		tags[tag] = true
	}
}

func (t *proofTracker) listWithdrawn() indexfile.WithdrawnProofs {
	if max(len(t.tags), len(t.labels)) == maxWithdrawnCount {
		return indexfile.WithdrawnProofs{IsAll: true}
	}
	return indexfile.WithdrawnProofs{Tags: slices.Sorted(maps.Keys(t.tags)), Labels: slices.Sorted(maps.Keys(t.labels))}
}
