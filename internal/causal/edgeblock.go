package causal

import (
	"encoding/binary"
	"slices"

	"reprise/internal/infer"
)

// An edge block holds edges that end in one process, by ascending access. Each is a run of
// unsigned varints; differences are from the previous edge of the block and zigzag-encoded:
//
//	rule | confidence<<5 | basis<<8 | flags   To.Access difference   To.Request difference
//	From.Process   From.Access   From.Request   detail   label: its index in the block, and
//	the hash itself if that index is new
const (
	edgesPerBlock = 4096

	confidenceShift = 5
	basisShift      = 8
	edgeNearGapFlag = 1 << 12
	edgeEffectFlag  = 1 << 13 // To is an effect
)

type edgeBlock struct {
	Location                blockLocation
	FirstAccess, LastAccess uint32
}

func (b *builder) writeEdges(c *compiler, process uint32) error {
	stored := &b.metadata.Processes[process]
	for edges := range slices.Chunk(c.sortedEdges, edgesPerBlock) {
		location, err := b.file.writeBlock(c.encodeEdges(edges, b.usedLabels))
		if err != nil {
			return err
		}
		stored.EdgeBlocks = append(stored.EdgeBlocks, edgeBlock{location, edges[0].To.Access, edges[len(edges)-1].To.Access})
	}
	if c.edgeCounts == nil {
		c.edgeCounts = make([]edgeCount, len(b.processes))
	}
	var sources []uint32
	for index := range c.sortedEdges {
		edge := &c.sortedEdges[index]
		count := &c.edgeCounts[edge.From.Process]
		if count.Recorded+count.Inferred == 0 {
			count.From, sources = edge.From.Process, append(sources, edge.From.Process)
		}
		if edge.Confidence == infer.Recorded {
			count.Recorded++
		} else {
			count.Inferred++
		}
	}
	slices.Sort(sources)
	for _, from := range sources {
		stored.EdgeCounts, c.edgeCounts[from] = append(stored.EdgeCounts, c.edgeCounts[from]), edgeCount{}
	}
	return nil
}

// blockLabels numbers the labels of one block. It is an open-addressed table that is at most
// half full, which is several times faster than a map.
type blockLabels struct {
	labels []uint64
	// slots holds indexes into labels, plus 1.
	slots [2 * edgesPerBlock]uint16
}

func (t *blockLabels) internLabel(label uint64) (index uint64, isKnown bool) {
	for slot := label >> 8; ; slot++ {
		switch entry := &t.slots[slot%uint64(len(t.slots))]; {
		case *entry == 0:
			t.labels = append(t.labels, label)
			*entry = uint16(len(t.labels))
			return uint64(*entry - 1), false
		case t.labels[*entry-1] == label:
			return uint64(*entry - 1), true
		}
	}
}

// encodeEdges also adds to c.usedLabels the labels that are new to allUsedLabels.
func (c *compiler) encodeEdges(edges []infer.Edge, allUsedLabels hashCache) []byte {
	encoded, table := c.encoded[:0], blockLabels{labels: c.labels[:0]}
	var previous infer.Node
	for index := range edges {
		edge := &edges[index]
		header := uint64(edge.Rule) | uint64(edge.Confidence)<<confidenceShift | uint64(edge.Basis)<<basisShift
		if edge.IsNearGap {
			header |= edgeNearGapFlag
		}
		if edge.To.Effect != 0 {
			header |= edgeEffectFlag
		}
		requestDifference := int64(edge.To.Request) - int64(previous.Request)
		labelIndex, isKnown := table.internLabel(edge.Label)
		for _, value := range [...]uint64{
			header, uint64(edge.To.Access - previous.Access), uint64(requestDifference<<1 ^ requestDifference>>63),
			uint64(edge.From.Process), uint64(edge.From.Access), uint64(edge.From.Request), edge.Detail, labelIndex,
		} {
			encoded = binary.AppendUvarint(encoded, value)
		}
		if previous = edge.To; !isKnown {
			encoded = binary.AppendUvarint(encoded, edge.Label)
		}
	}
	for _, hash := range table.labels {
		if allUsedLabels.addHash(hash) {
			c.usedLabels[hash] = struct{}{}
		}
	}
	c.encoded, c.labels = encoded, table.labels
	return encoded
}

// decodeEdges returns edges whose To.Effect is only 0 or 1, and whose From.Effect is 0.
func decodeEdges(content []byte, process uint32) []infer.Edge {
	var edges []infer.Edge
	var labels []uint64
	to := infer.Node{Process: process}
	for reader := (varintReader{content: content}); reader.hasMore(); {
		header := reader.readNumber()
		to.Access += reader.readNumber()
		zigzag := reader.readUnsigned()
		to.Request += uint32(zigzag>>1 ^ -(zigzag & 1))
		to.Effect = header / edgeEffectFlag & 1
		edge := infer.Edge{
			To: to, From: infer.Node{Process: reader.readNumber(), Access: reader.readNumber(), Request: reader.readNumber()}, Detail: reader.readUnsigned(),
			Rule: infer.Rule(header % (1 << confidenceShift)), Confidence: infer.Confidence(header % (1 << basisShift) >> confidenceShift),
			Basis: infer.Basis(header % edgeNearGapFlag >> basisShift), IsNearGap: header&edgeNearGapFlag != 0,
		}
		labelIndex := min(reader.readUnsigned(), uint64(len(labels)))
		if labelIndex == uint64(len(labels)) {
			labels = append(labels, reader.readUnsigned())
		}
		edge.Label = labels[labelIndex]
		edges = append(edges, edge)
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
