package indexfile

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
)

// WithdrawnProofs lists the proofs by value that a later period has refuted. Its slices are sorted.
type WithdrawnProofs struct {
	// Labels has the GetLabelTag of the keys that later got an unknown value, or may have shrunk.
	Tags, Labels []uint32
	IsAll        bool
}

// IsProofByValue reports whether a later write can refute the proof of an edge.
func IsProofByValue(confidence infer.Confidence, basis infer.Basis) bool {
	return confidence == infer.Proven && (basis == infer.BasisUniqueValue || basis == infer.BasisLength)
}

// GetLabelTag returns the element of WithdrawnProofs.Labels for the proofs of one basis and key. A collision only withdraws a proof.
func GetLabelTag(label Label, basis infer.Basis) uint32 {
	return uint32(infer.CombineHashes(xxhash.Sum64String(label.Channel), xxhash.Sum64String(label.Key))) + uint32(basis)
}

// RegradeEdge lowers an edge whose proof is withdrawn.
func (w *WithdrawnProofs) RegradeEdge(confidence *infer.Confidence, evidence *infer.Evidence, label Label) {
	if !IsProofByValue(*confidence, evidence.Basis) {
		return
	}
	isWithdrawn := w.IsAll
	if len(w.Labels) > 0 {
		_, isWithdrawn = slices.BinarySearch(w.Labels, GetLabelTag(label, evidence.Basis))
	}
	if evidence.Basis == infer.BasisUniqueValue {
		if _, hasTag := slices.BinarySearch(w.Tags, uint32(evidence.Detail)); hasTag || isWithdrawn {
			evidence.Basis, isWithdrawn = infer.BasisOnlyCandidate, true
		}
		evidence.Detail = 0
	}
	if isWithdrawn {
		*confidence = infer.Likely
	}
}
