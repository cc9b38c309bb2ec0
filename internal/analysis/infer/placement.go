package infer

import (
	"slices"
	"sort"
)

// A query inside a transaction reads either the snapshot or the current state. If the traffic does not show the
// isolation level, the decoder assumes the usual default and the query carries the other possibility too.
// The default is a setting of the server, so the values that all such queries returned decide together.

// Placement is where and when a read took effect.
type Placement struct {
	Start, End int64
	Node
	ClockError uint32
	Thread     uint16
}

// GetPlacement returns the fields that setPlacement replaces.
func (o *Operation) GetPlacement() Placement {
	return Placement{o.Start, o.End, o.Node, o.ClockError, o.Thread}
}

func (o *Operation) setPlacement(placement Placement) {
	o.Start, o.End, o.Node, o.ClockError, o.Thread = placement.Start, placement.End, placement.Node, placement.ClockError, placement.Thread
}

// SetOtherPlacement says that the read belongs at Context.GetPlacement(o.Process, index) if the assumed isolation level is wrong.
func (o *Operation) SetOtherPlacement(index int) {
	o.setOperand(operandPlacementIndex, int64(index))
}

// placedRead is a read at both of its placements.
type placedRead struct {
	region                  *region
	assumed                 *Operation
	atSnapshot, atStatement Operation
	isSnapshotAssumed       bool
}

// forEachPlacedRead visits the reads that have operandPlacementIndex.
func (o *Orderer) forEachPlacedRead(visit func(*placedRead)) {
	g := &o.group
	var read placedRead
	for regionIndex := range g.regions {
		current := &g.regions[regionIndex]
		for index := current.start; index < current.end; index++ {
			assumed := &g.operations[index]
			if !assumed.hasOperand(operandPlacementIndex) {
				continue
			}
			read = placedRead{region: current, assumed: assumed, atSnapshot: *assumed, atStatement: *assumed}
			other := o.context.GetPlacement(assumed.Process, assumed.getOperand(operandPlacementIndex))
			if read.isSnapshotAssumed = assumed.Effect < other.Effect; read.isSnapshotAssumed {
				read.atStatement.setPlacement(other)
			} else {
				read.atSnapshot.setPlacement(other)
			}
			visit(&read)
		}
	}
}

// listEarlier returns the latest operations of a region that started before the end of later.
func (o *Orderer) listEarlier(current *region, later *Operation) []Operation {
	operations := o.group.getOperations(current)
	end := sort.Search(len(operations), func(position int) bool { return operations[position].Start > later.End+o.slack })
	return operations[max(end-maxScanCount, 0):end]
}

// findWriteBetween returns the latest write of the region between the placements of a read, or nil.
// Unless the snapshot is the assumed placement, the write may overlap it.
func (o *Orderer) findWriteBetween(read *placedRead) *Operation {
	earlier := o.listEarlier(read.region, &read.atStatement)
	for position := range slices.Backward(earlier) {
		write := &earlier[position]
		if write.changesValue() && isBefore(write, &read.atStatement) &&
			(isBefore(&read.atSnapshot, write) || !read.isSnapshotAssumed && !isBefore(write, &read.atSnapshot)) {
			return write
		}
	}
	return nil
}

// isRefutedAt reports whether the region certainly had another value than read observed.
func (o *Orderer) isRefutedAt(current *region, read *Operation) bool {
	earlier := o.listEarlier(current, read)
	for position := range slices.Backward(earlier) {
		known := &earlier[position]
		// The read of a snapshot's own request has the same effect as the later ones.
		isKnown := (isBefore(known, read) || isSameRequest(known, read)) && !known.hasFlag(flagMayBeStale) &&
			!known.hasOperand(operandPlacementIndex) && known.getState().isDefinite()
		if !isKnown {
			continue
		}
		return !matchDigests(known.getState(), read.Observed) && !o.hasOverlapBetween(current, known, read) &&
			!slices.ContainsFunc(earlier, func(write Operation) bool {
				return write.changesValue() && matchDigests(write.getState(), read.Observed) && !isBefore(&write, known) &&
					!isBefore(read, &write)
			})
	}
	return false
}

// levelVotes counts the reads whose values refute their assumed placement, and those that refute the other.
type levelVotes struct{ againstAssumed, againstOther int }

func (o *Orderer) countLevelVotes() (votes levelVotes) {
	o.group.listMutations()
	o.forEachPlacedRead(func(read *placedRead) {
		if !read.assumed.Observed.isDefinite() || o.findWriteBetween(read) == nil {
			return
		}
		switch isSnapshotRefuted := o.isRefutedAt(read.region, &read.atSnapshot); {
		case isSnapshotRefuted == o.isRefutedAt(read.region, &read.atStatement):
		case isSnapshotRefuted == read.isSnapshotAssumed:
			votes.againstAssumed++
		default:
			votes.againstOther++
		}
	})
	return votes
}

// correctPlacements moves the reads to their other placements if the values refute the assumed ones more often, and
// reports whether it did. If the values refute neither, it withdraws the grades that rest on the assumption.
func (o *Orderer) correctPlacements(votes levelVotes) bool {
	o.forEachPlacedRead(func(read *placedRead) {
		if votes == (levelVotes{}) {
			o.withdrawAssumption(read)
		}
		o.settlePlacement(read.assumed, votes)
	})
	return votes.againstAssumed > votes.againstOther
}

func (o *Orderer) settlePlacement(read *Operation, votes levelVotes) {
	if votes.againstAssumed > votes.againstOther {
		read.setPlacement(o.context.GetPlacement(read.Process, read.getOperand(operandPlacementIndex)))
	}
	read.setOperand(operandNone, 0)
}

// withdrawAssumption makes a guess of the order between a read and the writes that lie between its placements.
func (o *Orderer) withdrawAssumption(read *placedRead) {
	write, observed := o.findWriteBetween(read), read.assumed.Observed
	switch {
	case read.isSnapshotAssumed:
		read.assumed.setFinding(findingWeakObservation, true)
		if write != nil && observed.isDefinite() && write.Installed == observed {
			o.addEdge(write, &read.atStatement, grade{RuleWriteRead, Guess, BasisStaleRead, 0})
		}
	case write != nil || o.hasCrossingBetween(read):
		read.assumed.markStale()
	}
}

// hasCrossingBetween reports whether a mutation of another region, which emitCrossings orders with the read, may lie between its placements.
func (o *Orderer) hasCrossingBetween(read *placedRead) bool {
	return slices.ContainsFunc(read.region.writtenSets, func(setIndex int32) bool {
		mutations := &o.group.regionSets[setIndex^1].mutations
		return slices.ContainsFunc([]*intervalList{&mutations.direct, &mutations.indirect}, func(list *intervalList) bool {
			return o.hasMutationBetween(list, &read.atSnapshot, &read.atStatement, func(*Operation) bool { return true })
		})
	})
}
