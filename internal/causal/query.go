package causal

import (
	"iter"
	"math"

	"reprise/internal/infer"
	"reprise/internal/traffic"
)

// ReadEdges iterates over all edges, by process and access of To. An error ends the iteration.
func (i *Index) ReadEdges() iter.Seq2[Edge, error] {
	return func(yield func(Edge, error) bool) {
		for processIndex := range i.processes {
			for edge, err := range i.ReadEdgesTo(processIndex, 0, math.MaxUint64) {
				if !yield(edge, err) || err != nil {
					return
				}
			}
		}
	}
}

// ReadEdgesTo iterates over the edges that end at accesses firstAccess to lastAccess of a process.
func (i *Index) ReadEdgesTo(processIndex int, firstAccess, lastAccess uint64) iter.Seq2[Edge, error] {
	return func(yield func(Edge, error) bool) {
		cycleBlocks := blockCache{}
		for blockIndex, block := range i.metadata.Processes[processIndex].EdgeBlocks {
			if uint64(block.LastAccess) < firstAccess || uint64(block.FirstAccess) > lastAccess {
				continue
			}
			edges, err := i.readEdgeBlock(uint32(processIndex), blockIndex)
			for offset := 0; offset < len(edges) && err == nil; offset++ {
				edge := edges[offset]
				if edge.To.Number < firstAccess || edge.To.Number > lastAccess {
					continue
				}
				if edge.IsRejected {
					edge.Cycle, err = i.readCycle(cycleBlocks, i.cycles[edgeID{uint32(processIndex), uint32(blockIndex*edgesPerBlock + offset)}])
				}
				if err == nil && !yield(edge, nil) {
					return
				}
			}
			if err != nil {
				yield(Edge{}, err)
				return
			}
		}
	}
}

// ListRejected returns the rejected edges.
func (i *Index) ListRejected() ([]Edge, error) {
	var edges []Edge
	cycleBlocks := blockCache{}
	for _, rejected := range i.metadata.Rejections {
		cycle, err := i.readCycle(cycleBlocks, rejected.Cycle)
		if err != nil {
			return nil, err
		}
		edges = append(edges, cycle[0])
		edges[len(edges)-1].Cycle = cycle
	}
	return edges, nil
}

// blockCache holds decoded blocks by the ID of their first edge. Consecutive cycles tend to share them.
type blockCache map[edgeID][]Edge

const maxCachedBlockCount = 128

func (i *Index) readCycle(blocks blockCache, ids []edgeID) ([]Edge, error) {
	cycle := make([]Edge, len(ids))
	for position, id := range ids {
		first := edgeID{id.Process, id.Ordinal - id.Ordinal%edgesPerBlock}
		if blocks[first] == nil {
			edges, err := i.readEdgeBlock(id.Process, int(id.Ordinal/edgesPerBlock))
			if err != nil {
				return nil, err
			}
			if len(blocks) == maxCachedBlockCount {
				clear(blocks)
			}
			blocks[first] = edges
		}
		cycle[position] = blocks[first][id.Ordinal%edgesPerBlock]
	}
	return cycle, nil
}

// readEdgeBlock returns edges without their Cycle.
func (i *Index) readEdgeBlock(process uint32, blockIndex int) ([]Edge, error) {
	labels, err := i.readLabels()
	if err != nil {
		return nil, err
	}
	stored := &i.metadata.Processes[process]
	content, err := i.readBlock(stored.EdgeBlocks[blockIndex].Location, nil)
	decoded := decodeEdges(content)
	edges := make([]Edge, len(decoded))
	for offset := range decoded {
		source, id := &decoded[offset], edgeID{process, uint32(blockIndex*edgesPerBlock + offset)}
		edge, name := &edges[offset], labels[min(int(source.label), len(labels)-1)]
		*edge = Edge{
			From: AccessID{int(source.fromProcess), uint64(source.fromAccess)}, To: AccessID{int(process), uint64(source.toAccess)},
			FromRequest: traffic.RequestID{Process: int(source.fromProcess), Number: source.fromRequest},
			ToRequest:   traffic.RequestID{Process: int(process), Number: source.toRequest},
			Rule:        source.header.getRule(), Confidence: source.header.getConfidence(), Channel: name.Channel, Key: name.Key,
			Evidence:   infer.Evidence{Detail: source.detail, Basis: source.header.getBasis(), IsNearGap: source.header&edgeNearGapFlag != 0},
			GateAccess: uint64(source.toAccess), GatePhase: PhaseExit, IsRejected: i.cycles[id] != nil,
		}
		if moved, isMoved := stored.MovedGates[id.Ordinal]; edge.IsRejected {
			edge.GateAccess = 0
		} else if isMoved {
			edge.GateAccess = uint64(moved)
		} else if source.header&edgeToEffectFlag != 0 || edge.Rule == infer.RuleForkStart || edge.Rule == infer.RuleConfigured {
			edge.GatePhase = PhaseEntry
		}
	}
	return edges, err
}
