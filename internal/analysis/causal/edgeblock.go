package causal

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"

	"reprise/internal/analysis/infer"
)

// An edge block holds edges that end in one process, by ascending access. Each is a run of
// unsigned varints; differences are from the previous edge of the block:
//
//	header   toAccess difference   toRequest difference, zigzag-encoded
//	fromProcess   fromAccess and fromRequest differences, zigzag-encoded   detail   label number
//
// A header is one byte, its slot in a table of recent headers, or else newHeaderMark and its value.
// The differences of the source are from the previous edge whose fromProcess is equal modulo sourceCount.
const (
	edgesPerBlock      = 4096
	sourceCount        = 512
	maxEncodedEdgeSize = 7*binary.MaxVarintLen32 + binary.MaxVarintLen64 + 4 // for newHeaderMark and putUvarint
	headerSlotCount    = 64
	newHeaderMark      = headerSlotCount
)

type edgeBlock struct {
	Location                blockLocation
	FirstAccess, LastAccess uint32
}

// edgeHeader is rule | confidence<<confidenceShift | basis<<basisShift | flags | assumptions<<assumptionsShift.
type edgeHeader uint32

const (
	confidenceShift  = 6
	basisShift       = 9
	assumptionsShift = 24

	edgeToEffectFlag edgeHeader = 1 << 15
	edgeNearGapFlag  edgeHeader = 1 << 16
	// An edge with edgeUnorderedFlag has no step in its period. One with edgeAtReplyFlag can only hold the Exit of its reply.
	edgeUnorderedFlag edgeHeader = 1 << 17
	edgeAtReplyFlag   edgeHeader = 1 << 18
	// A recorded edge of a period has edgeLateExitFlag if further entries precede the Exit of its target. toRequest counts them.
	edgeLateExitFlag    edgeHeader = 1 << 19
	edgeTimeOrderedFlag edgeHeader = 1 << 20
)

func (h edgeHeader) getRule() infer.Rule { return infer.Rule(h % (1 << confidenceShift)) }
func (h edgeHeader) getConfidence() infer.Confidence {
	return infer.Confidence(h % (1 << basisShift) >> confidenceShift)
}
func (h edgeHeader) getBasis() infer.Basis { return infer.Basis(h % edgeToEffectFlag >> basisShift) }

func (h edgeHeader) getAssumptions() infer.Assumptions {
	return infer.Assumptions(h >> assumptionsShift)
}

// getSlot is Fibonacci hashing.
func (h edgeHeader) getSlot() uint32 { return uint32(h) * 0x9e3779b1 / (1 << 32 / headerSlotCount) }

// storedEdge is an infer.Edge in the form that package spill packs best. An effect is stored as
// its difference from the request number, which rarely changes.
type storedEdge struct {
	detail                                                 uint64
	fromProcess, fromAccess, fromRequest, fromEffectOffset uint32
	toProcess, toAccess, toRequest, toEffectOffset         uint32
	label                                                  uint32
	header                                                 edgeHeader
}

func (e *storedEdge) setEdge(edge *infer.Edge, labelNumber uint32, flags edgeHeader) {
	from, to := &edge.From, &edge.To
	header := flags | edgeHeader(edge.Rule) | edgeHeader(edge.Confidence)<<confidenceShift | edgeHeader(edge.Basis)<<basisShift
	header |= edgeHeader(edge.Assumptions) << assumptionsShift
	if edge.IsTimeOrdered {
		header |= edgeTimeOrderedFlag
	}
	if edge.IsNearGap {
		header |= edgeNearGapFlag
	}
	if to.Effect != 0 {
		header |= edgeToEffectFlag
	}
	e.fromProcess, e.fromAccess, e.fromRequest, e.fromEffectOffset = from.Process, from.Access, from.Request, from.Effect-from.Request
	e.toProcess, e.toAccess, e.toRequest, e.toEffectOffset = to.Process, to.Access, to.Request, to.Effect-to.Request
	e.detail, e.label, e.header = edge.Detail, labelNumber, header
}

// getTargetAccess is negative or 0 for an access that was entered in an earlier period.
func (e *storedEdge) getTargetAccess() int { return int(int32(e.toAccess)) }

func (e *storedEdge) getFromEffect() uint32 { return e.fromRequest + e.fromEffectOffset }
func (e *storedEdge) getToEffect() uint32   { return e.toRequest + e.toEffectOffset }

// writeEdges stores the sorted edges of a process, with one write.
func (c *compiler) writeEdges(process uint32, edges []storedEdge) error {
	stored, encoded, size := &c.metadata.Processes[process], c.encoded.Resize(len(edges)*maxEncodedEdgeSize), 0
	for block := range slices.Chunk(edges, edgesPerBlock) {
		content := encodeEdges(encoded[size:size], block)
		location := blockLocation{int64(size), int64(len(content)), crc32.ChecksumIEEE(content)}
		stored.EdgeBlocks, size = append(stored.EdgeBlocks, edgeBlock{location, block[0].toAccess, block[len(block)-1].toAccess}), size+len(content)
		c.countEdges(stored, block)
	}
	for index := range stored.EdgeCounts {
		from := stored.EdgeCounts[index].From
		stored.EdgeCounts[index].Recorded, stored.EdgeCounts[index].Inferred = c.edgeCounts[from][0], c.edgeCounts[from][1]
		c.edgeCounts[from] = [2]uint32{}
	}
	slices.SortFunc(stored.EdgeCounts, func(first, second edgeCount) int { return cmp.Compare(first.From, second.From) })
	offset := c.file.reserveBlock(size).Offset
	for index := range stored.EdgeBlocks {
		stored.EdgeBlocks[index].Location.Offset += offset
	}
	return c.file.writeAt(encoded[:size], offset)
}

// countEdges adds to c.edgeCounts, and lists each new source in stored.EdgeCounts.
func (c *compiler) countEdges(stored *processMetadata, edges []storedEdge) {
	for index := range edges {
		edge := &edges[index]
		if edge.header.getRule() == infer.RuleStaleRead {
			stored.HasStaleReadEdges = true
			continue
		}
		counts := &c.edgeCounts[edge.fromProcess]
		if *counts == [2]uint32{} {
			stored.EdgeCounts = append(stored.EdgeCounts, edgeCount{From: edge.fromProcess})
		}
		if edge.header.getConfidence() == infer.Recorded {
			counts[0]++
		} else {
			counts[1]++
		}
	}
}

type lastSource struct{ access, request uint32 }

func encodeZigzag(difference uint32) uint32 { return difference<<1 ^ -(difference >> 31) }
func decodeZigzag(encoded uint32) uint32    { return encoded>>1 ^ -(encoded & 1) }

// encodeEdges needs a capacity of maxEncodedEdgeSize for each edge.
func encodeEdges(encoded []byte, edges []storedEdge) []byte {
	output, size := encoded[:cap(encoded)], 0
	var lastAccess, lastRequest uint32
	var headers [headerSlotCount]edgeHeader
	var sources [sourceCount]lastSource
	for index := range edges {
		edge := &edges[index]
		source := &sources[edge.fromProcess%sourceCount]
		if slot := edge.header.getSlot(); headers[slot] == edge.header {
			size = putUvarint(output, size, slot)
		} else {
			headers[slot], output[size] = edge.header, newHeaderMark
			size = putUvarint(output, size+1, uint32(edge.header))
		}
		size = putUvarint(output, size, edge.toAccess-lastAccess)
		size = putUvarint(output, size, encodeZigzag(edge.toRequest-lastRequest))
		size = putUvarint(output, size, edge.fromProcess)
		size = putUvarint(output, size, encodeZigzag(edge.fromAccess-source.access))
		size = putUvarint(output, size, encodeZigzag(edge.fromRequest-source.request))
		if edge.detail <= math.MaxUint32 {
			size = putUvarint(output, size, uint32(edge.detail))
		} else {
			size += binary.PutUvarint(output[size:], edge.detail)
		}
		size = putUvarint(output, size, edge.label)
		lastAccess, lastRequest, *source = edge.toAccess, edge.toRequest, lastSource{edge.fromAccess, edge.fromRequest}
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

// decodeEdges appends edges without toProcess and the offsets of effects.
func decodeEdges(edges []storedEdge, content []byte) []storedEdge {
	var edge storedEdge
	var headers [headerSlotCount]edgeHeader
	var sources [sourceCount]lastSource
	for reader := (varintReader{content: content}); reader.hasMore(); edges = append(edges, edge) {
		if slot := reader.readNumber(); slot < headerSlotCount {
			edge.header = headers[slot]
		} else {
			edge.header = edgeHeader(reader.readNumber())
			headers[edge.header.getSlot()] = edge.header
		}
		edge.toAccess += reader.readNumber()
		edge.toRequest += decodeZigzag(reader.readNumber())
		edge.fromProcess = reader.readNumber()
		source := &sources[edge.fromProcess%sourceCount]
		source.access += decodeZigzag(reader.readNumber())
		source.request += decodeZigzag(reader.readNumber())
		edge.fromAccess, edge.fromRequest = source.access, source.request
		edge.detail, edge.label = reader.readUnsigned(), reader.readNumber()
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
