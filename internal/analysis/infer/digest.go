package infer

import (
	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/protocol"
)

// Digest stands for the content of a key.
type Digest uint64

// Digests with the top bit set are hashes of content.
const (
	digestUnknown Digest = iota
	digestAbsent
	digestExists
	digestLengthBase // plus n: a queue of n > 0 elements

	contentBit Digest = 1 << 63
	// negationBit marks "any state but this content", which a failed comparison observes.
	negationBit Digest = 1 << 62
)

func digestContent(content []byte) Digest {
	return Digest(xxhash.Sum64(content))&^negationBit | contentBit
}

var digestZero = digestContent([]byte("0"))

func digestValue(value *protocol.Value) Digest {
	if value.State == protocol.StateKnown {
		return digestContent(value.Bytes)
	}
	return [...]Digest{digestUnknown, digestAbsent, digestExists}[value.State]
}

func (d Digest) isContent() bool { return d&(contentBit|negationBit) == contentBit }

// isDefinite reports whether d equals every digest that it matches and that is definite.
func (d Digest) isDefinite() bool {
	return d != digestUnknown && d != digestExists && d&negationBit == 0
}

// matchDigests reports whether two digests can describe the same state.
func matchDigests(first, second Digest) bool {
	switch {
	case first == second || first == digestUnknown || second == digestUnknown:
		return true
	case first == digestExists || second == digestExists:
		return first != digestAbsent && second != digestAbsent
	default:
		return (first|second)&negationBit != 0 && first^second != negationBit
	}
}
