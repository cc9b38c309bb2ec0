package build

import (
	"cmp"
	"hash/crc32"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
)

// writeEdges stores the sorted edges of a process, with one write.
func (c *compiler) writeEdges(process uint32, edges []indexfile.StoredEdge) error {
	stored, encoded, size := &c.metadata.Processes[process], c.encoded.Resize(len(edges)*indexfile.MaxEncodedEdgeSize), 0
	for index := range edges {
		edges[index].Label = c.edgeLabels.indexes[edges[index].Label]
	}
	for block := range slices.Chunk(edges, indexfile.EdgesPerBlock) {
		content := indexfile.EncodeEdges(encoded[size:size], block)
		location := indexfile.BlockLocation{Offset: int64(size), Size: int64(len(content)), Checksum: crc32.ChecksumIEEE(content)}
		stored.EdgeBlocks, size = append(stored.EdgeBlocks, indexfile.EdgeBlock{Location: location, FirstAccess: block[0].ToAccess, LastAccess: block[len(block)-1].ToAccess}), size+len(content)
		c.countEdges(stored, block)
	}
	for index := range stored.EdgeCounts {
		from := stored.EdgeCounts[index].From
		stored.EdgeCounts[index].Recorded, stored.EdgeCounts[index].Inferred = c.edgeCounts[from][0], c.edgeCounts[from][1]
		c.edgeCounts[from] = [3]uint32{}
	}
	slices.SortFunc(stored.EdgeCounts, func(first, second indexfile.EdgeCount) int { return cmp.Compare(first.From, second.From) })
	offset := c.file.ReserveBlock(size).Offset
	for index := range stored.EdgeBlocks {
		stored.EdgeBlocks[index].Location.Offset += offset
	}
	return c.file.WriteAt(encoded[:size], offset)
}

// countEdges adds to c.edgeCounts, and lists each new source in stored.EdgeCounts.
func (c *compiler) countEdges(stored *indexfile.ProcessMetadata, edges []indexfile.StoredEdge) {
	for index := range edges {
		edge := &edges[index]
		if edge.Header.IsRefuted() {
			stored.HasRefutedEdges = true
			if edge.Header.GetConfidence() == infer.Recorded && !slices.Contains(stored.BackwardSources, edge.FromProcess) {
				stored.BackwardSources = append(stored.BackwardSources, edge.FromProcess)
			}
			continue
		}
		counts := &c.edgeCounts[edge.FromProcess]
		if *counts == [3]uint32{} {
			stored.EdgeCounts = append(stored.EdgeCounts, indexfile.EdgeCount{From: edge.FromProcess})
		}
		switch {
		case edge.Header.GetBasis().IsHidden():
			counts[2]++
		case edge.Header.GetConfidence() == infer.Recorded:
			counts[0]++
		default:
			counts[1]++
		}
		stored.HasRefutedEdges = stored.HasRefutedEdges || edge.Header.MayLackGate()
	}
}
