package indexfile

import (
	"encoding/binary"
	"math"
	"math/bits"

	"reprise/internal/analysis/infer"
)

// An edge block holds edges that end in one process, by ascending access. Each is a run of
// unsigned varints; differences are from the previous edge of the block:
//
//	header   ToAccess difference   ToRequest difference, zigzag-encoded
//	FromProcess   FromAccess and FromRequest differences, zigzag-encoded   detail   label number
//
// A header is one byte, its slot in a table of recent headers, or else newHeaderMark and its value.
// The differences of the source are from the previous edge whose FromProcess is equal modulo sourceCount.
const (
	EdgesPerBlock      = 4096
	sourceCount        = 512
	MaxEncodedEdgeSize = 7*binary.MaxVarintLen32 + binary.MaxVarintLen64 + 4 // for newHeaderMark and putUvarint
	headerSlotCount    = 64
	newHeaderMark      = headerSlotCount
)

// EdgeBlock locates one block, and gives the range of accesses at which its edges end.
type EdgeBlock struct {
	Location                BlockLocation
	FirstAccess, LastAccess uint32
}

// EdgeHeader is rule | (confidence-1)<<confidenceShift | basis<<basisShift | flags | assumptions<<assumptionsShift.
type EdgeHeader uint32

// The parts of an EdgeHeader.
const (
	confidenceShift  = 6
	basisShift       = 9
	assumptionsShift = 22

	EdgeToEffectFlag EdgeHeader = 1 << 15
	EdgeNearGapFlag  EdgeHeader = 1 << 16
	// EdgeUnorderedFlag marks an edge that has no step in its period. One with EdgeAtReplyFlag can only hold the Exit of its reply.
	EdgeUnorderedFlag EdgeHeader = 1 << 17
	EdgeAtReplyFlag   EdgeHeader = 1 << 18
	// EdgeLateExitFlag marks a recorded edge of a period if further entries precede the Exit of its target. ToRequest counts them.
	EdgeLateExitFlag    EdgeHeader = 1 << 19
	EdgeTimeOrderedFlag EdgeHeader = 1 << 20
	EdgeToCheckFlag     EdgeHeader = 1 << 21
	// EdgeBackwardFlag marks an edge that is rejected because it leads into an earlier period.
	EdgeBackwardFlag EdgeHeader = 1 << 8
)

// HoldsEntry is infer.Edge.HoldsEntry.
func (h EdgeHeader) HoldsEntry() bool { return h&EdgeToCheckFlag != 0 || h.GetRule().HoldsEntry() }

// GetRule returns the rule that added the edge.
func (h EdgeHeader) GetRule() infer.Rule { return infer.Rule(h % (1 << confidenceShift)) }

// GetConfidence returns the stored confidence; see WithdrawnProofs.
func (h EdgeHeader) GetConfidence() infer.Confidence {
	return infer.Guess + infer.Confidence(h%EdgeBackwardFlag>>confidenceShift)
}

// GetBasis returns the kind of evidence.
func (h EdgeHeader) GetBasis() infer.Basis { return infer.Basis(h % EdgeToEffectFlag >> basisShift) }

// GetAssumptions returns those on which the confidence rests.
func (h EdgeHeader) GetAssumptions() infer.Assumptions {
	return infer.Assumptions(h >> assumptionsShift)
}

// IsRefuted reports whether the edge is listed, but rejected without a cycle.
func (h EdgeHeader) IsRefuted() bool {
	return h.GetRule() == infer.RuleStaleRead || h&EdgeBackwardFlag != 0
}

// MayLackGate reports whether the edge was found after the periods of both its ends, and no provisional one is known to
// have held its target.
func (h EdgeHeader) MayLackGate() bool {
	return h&(EdgeAtReplyFlag|EdgeUnorderedFlag|EdgeToEffectFlag) == EdgeAtReplyFlag|EdgeUnorderedFlag
}

// getSlot is Fibonacci hashing.
func (h EdgeHeader) getSlot() uint32 { return uint32(h) * 0x9e3779b1 / (1 << 32 / headerSlotCount) }

// StoredEdge is an infer.Edge in the form that package spill packs best. An effect is stored as
// its difference from the request number, which rarely changes.
type StoredEdge struct {
	Detail                                                 uint64
	FromProcess, FromAccess, FromRequest, fromEffectOffset uint32
	ToProcess, ToAccess, ToRequest, toEffectOffset         uint32
	Label                                                  uint32
	Header                                                 EdgeHeader
}

// SetEdge sets every field.
func (e *StoredEdge) SetEdge(edge *infer.Edge, labelNumber uint32, flags EdgeHeader) {
	from, to := &edge.From, &edge.To
	header := flags | EdgeHeader(edge.Rule) | EdgeHeader(edge.Confidence-infer.Guess)<<confidenceShift | EdgeHeader(edge.Basis)<<basisShift
	header |= EdgeHeader(edge.Assumptions) << assumptionsShift
	if edge.IsTimeOrdered {
		header |= EdgeTimeOrderedFlag
	}
	if edge.IsToCheck {
		header |= EdgeToCheckFlag
	}
	if edge.IsNearGap {
		header |= EdgeNearGapFlag
	}
	if to.Effect != 0 {
		header |= EdgeToEffectFlag
	}
	e.FromProcess, e.FromAccess, e.FromRequest, e.fromEffectOffset = from.Process, from.Access, from.Request, from.Effect-from.Request
	e.ToProcess, e.ToAccess, e.ToRequest, e.toEffectOffset = to.Process, to.Access, to.Request, to.Effect-to.Request
	e.Detail, e.Label, e.Header = edge.Detail, labelNumber, header
}

// GetTargetAccess is negative or 0 for an access that was entered in an earlier period.
func (e *StoredEdge) GetTargetAccess() int { return int(int32(e.ToAccess)) }

// GetFromEffect returns the infer.Node.Effect of the source.
func (e *StoredEdge) GetFromEffect() uint32 { return e.FromRequest + e.fromEffectOffset }

// GetToEffect returns that of the target.
func (e *StoredEdge) GetToEffect() uint32 { return e.ToRequest + e.toEffectOffset }

type lastSource struct{ access, request uint32 }

func encodeZigzag(difference uint32) uint32 { return difference<<1 ^ -(difference >> 31) }
func decodeZigzag(encoded uint32) uint32    { return encoded>>1 ^ -(encoded & 1) }

// EncodeEdges needs a capacity of MaxEncodedEdgeSize for each edge.
func EncodeEdges(encoded []byte, edges []StoredEdge) []byte {
	output, size := encoded[:cap(encoded)], 0
	var lastAccess, lastRequest uint32
	var headers [headerSlotCount]EdgeHeader
	var sources [sourceCount]lastSource
	for index := range edges {
		edge := &edges[index]
		source := &sources[edge.FromProcess%sourceCount]
		if slot := edge.Header.getSlot(); headers[slot] == edge.Header {
			size = putUvarint(output, size, slot)
		} else {
			headers[slot], output[size] = edge.Header, newHeaderMark
			size = putUvarint(output, size+1, uint32(edge.Header))
		}
		size = putUvarint(output, size, edge.ToAccess-lastAccess)
		size = putUvarint(output, size, encodeZigzag(edge.ToRequest-lastRequest))
		size = putUvarint(output, size, edge.FromProcess)
		size = putUvarint(output, size, encodeZigzag(edge.FromAccess-source.access))
		size = putUvarint(output, size, encodeZigzag(edge.FromRequest-source.request))
		if edge.Detail <= math.MaxUint32 {
			size = putUvarint(output, size, uint32(edge.Detail))
		} else {
			size += binary.PutUvarint(output[size:], edge.Detail)
		}
		size = putUvarint(output, size, edge.Label)
		lastAccess, lastRequest, *source = edge.ToAccess, edge.ToRequest, lastSource{edge.FromAccess, edge.FromRequest}
	}
	return output[:size]
}

// putUvarint is binary.PutUvarint without branches, which the varying lengths would mispredict.
// It overwrites 8 bytes, and returns the next offset.
func putUvarint(output []byte, offset int, value uint32) int {
	wide, lastByte := uint64(value), uint(bits.Len32(value|1)-1)*37>>8 // divided by 7
	groups := wide&0x7f | wide&(0x7f<<7)<<1 | wide&(0x7f<<14)<<2 | wide&(0x7f<<21)<<3 | wide>>28<<32
	binary.LittleEndian.PutUint64(output[offset:], groups|0x80808080&(1<<(8*lastByte&63)-1))
	return offset + int(lastByte) + 1
}

// DecodeEdges appends edges without ToProcess and the offsets of effects.
func DecodeEdges(edges []StoredEdge, content []byte) []StoredEdge {
	var edge StoredEdge
	var headers [headerSlotCount]EdgeHeader
	var sources [sourceCount]lastSource
	for reader := (varintReader{content: content}); reader.hasMore(); edges = append(edges, edge) {
		if slot := reader.readNumber(); slot < headerSlotCount {
			edge.Header = headers[slot]
		} else {
			edge.Header = EdgeHeader(reader.readNumber())
			headers[edge.Header.getSlot()] = edge.Header
		}
		edge.ToAccess += reader.readNumber()
		edge.ToRequest += decodeZigzag(reader.readNumber())
		edge.FromProcess = reader.readNumber()
		source := &sources[edge.FromProcess%sourceCount]
		source.access += decodeZigzag(reader.readNumber())
		source.request += decodeZigzag(reader.readNumber())
		edge.FromAccess, edge.FromRequest = source.access, source.request
		edge.Detail, edge.Label = reader.readUnsigned(), reader.readNumber()
	}
	return edges
}

// varintReader decodes a block whose checksum has been verified. Past the end it returns zeros.
type varintReader struct {
	content []byte
	offset  int
}

func (r *varintReader) hasMore() bool { return r.offset < len(r.content) }

func (r *varintReader) readUnsigned() (value uint64) {
	for shift := uint(0); r.offset < len(r.content); shift += 7 {
		current := r.content[r.offset]
		r.offset++
		if value |= uint64(current&0x7f) << (shift & 63); current < 0x80 {
			break
		}
	}
	return value
}

func (r *varintReader) readNumber() uint32 { return uint32(r.readUnsigned()) }
