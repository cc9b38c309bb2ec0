package infer

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// A write without a reply joins the linearization only if a read of its footprint returned its value. Many reads show a write
// without doing so: a listing, a count, a length or an undecoded reply. This file guesses that such a read followed the write.

// conflictSet names operations that conflict with those of a region: all of one set of an overlap, or those of the region that installed value.
type conflictSet struct {
	value       Digest
	index       int32
	isRegionSet bool
}

// digestAny is the conflictSet.value that selects every mutation of a region.
const digestAny = negationBit

// unansweredSweep visits the operations of a group by Start, or in reverse.
type unansweredSweep struct {
	writes map[conflictSet][]*Operation
	// linkedCounts holds the number of the writes of each set that an actor has been ordered against.
	linkedCounts map[setActor]int
}

type setActor struct {
	set   conflictSet
	actor actorName
}

func newUnansweredSweep() unansweredSweep {
	return unansweredSweep{map[conflictSet][]*Operation{}, map[setActor]int{}}
}

func (s *unansweredSweep) addWrite(g *group, index int32) {
	write, regionIndex := &g.operations[index], g.entries[index].region
	value := digestUnknown
	if write.Installed.isDefinite() {
		value = write.Installed
	}
	sets := []conflictSet{{digestAny, regionIndex, false}, {value, regionIndex, false}}
	for _, setIndex := range g.regions[regionIndex].sets {
		if !g.regionSets[setIndex].isPassive {
			sets = append(sets, conflictSet{index: setIndex, isRegionSet: true})
		}
	}
	for _, set := range sets {
		s.writes[set] = append(s.writes[set], write)
	}
}

// linkWrites passes to link the writes that may conflict with the operation at index, and that link has not yet accepted for its actor.
// values selects among the writes of its own region.
func (s *unansweredSweep) linkWrites(g *group, index int32, link func(write *Operation) bool, values ...Digest) {
	regionIndex := g.entries[index].region
	linkSet := func(set conflictSet) {
		if writes := s.writes[set]; len(writes) > 0 {
			key := setActor{set, g.operations[index].getActor()}
			count := max(s.linkedCounts[key], len(writes)-maxWindowSize)
			for count < len(writes) && link(writes[count]) {
				count++
			}
			s.linkedCounts[key] = count
		}
	}
	for _, value := range values {
		linkSet(conflictSet{value, regionIndex, false})
	}
	for _, setIndex := range g.regions[regionIndex].writtenSets {
		linkSet(conflictSet{index: setIndex ^ 1, isRegionSet: true})
	}
}

// isBlindWrite reports whether the reply to a mutation shows nothing of the state that it found.
func (o *Operation) isBlindWrite() bool {
	const countingKinds = 1<<protocol.KindDelete | 1<<protocol.KindAppend | 1<<protocol.KindPush
	return o.IsMutation() && countingKinds&(1<<o.Kind) == 0 && o.Observed == digestUnknown && !o.hasFlag(flagUncertain)
}

// orderUnanswered links each excluded write to the first operation of each actor that may have observed it.
// If there is one, the write also follows the last conflicting operation of each actor that ended before it.
func (o *Orderer) orderUnanswered() {
	g := &o.group
	isUnanswered := func(index int32) bool {
		return g.operations[index].End == NoEnd && g.entries[index].isExcluded && g.operations[index].changesValue()
	}
	firstIndex := int32(0)
	for int(firstIndex) < len(g.operations) && !isUnanswered(firstIndex) {
		firstIndex++
	}
	if int(firstIndex) == len(g.operations) {
		return
	}
	sweep, isObserved, hasInitialValue := newUnansweredSweep(), map[*Operation]bool{}, make([]bool, len(g.regions))
	for rank := range g.operations {
		index := g.getIndex(rank)
		observer, source, isLinked := &g.operations[index], g.entries[index].source, false
		link := func(write *Operation) bool {
			if observer.estimateEffect() <= write.Start {
				return false
			}
			isObserved[write], isLinked = true, true
			o.addLabeledEdge(write, observer, write, grade{selectRule(write, observer), Guess, BasisUnanswered, 0})
			return true
		}
		switch {
		case isUnanswered(index):
			sweep.addWrite(g, index)
		case observer.End == NoEnd && !o.isCacheable(observer) || observer.hasFlag(flagAfterSnapshot):
		case observer.isBlindWrite():
		case !observer.Observed.isDefinite() || g.regions[g.entries[index].region].isQueue:
			sweep.linkWrites(g, index, link, digestAny)
		case source == sourceInitial && hasInitialValue[g.entries[index].region]:
		case source == sourceInitial: // unless it precedes every write, it may show one instead
			if sweep.linkWrites(g, index, link, observer.Observed, digestUnknown); !isLinked &&
				index == g.regions[g.entries[index].region].start {
				hasInitialValue[g.entries[index].region] = true
			}
		case source < 0:
			sweep.linkWrites(g, index, link, observer.Observed, digestUnknown)
		}
	}
	sweep = newUnansweredSweep()
	for rank := len(g.operations) - 1; rank >= 0 && len(isObserved) > 0; rank-- {
		index := g.getIndex(rank)
		if earlier := &g.operations[index]; isObserved[earlier] {
			sweep.addWrite(g, index)
		} else if earlier.End != NoEnd && earlier.Effect != 0 {
			sweep.linkWrites(g, index, func(write *Operation) bool {
				if !isBefore(earlier, write) {
					return false
				}
				o.addEdge(earlier, write, gradeByTime(selectRule(earlier, write), earlier, write))
				return true
			}, digestAny)
		}
	}
}

// orderUnansweredOpaque links each undecoded request without a complete reply to the later ones that received anything, until other edges imply that.
func (o *Orderer) orderUnansweredOpaque() {
	// successor is the linked request that ended first.
	type pendingRequest struct{ request, successor *Operation }
	var pending []pendingRequest
	for index := range o.operations {
		operation := &o.operations[index]
		pending = slices.DeleteFunc(pending, func(earlier pendingRequest) bool {
			return earlier.successor != nil && isBefore(earlier.successor, operation) ||
				operation.End == NoEnd && isSameActor(earlier.request, operation)
		})
		for position := 0; operation.hasTrait(traitHasReply) && position < len(pending); position++ {
			earlier := &pending[position]
			if o.addEdge(earlier.request, operation, grade{RuleOverlap, Guess, BasisUnanswered, 0}); earlier.successor == nil ||
				operation.End < earlier.successor.End {
				earlier.successor = operation
			}
		}
		if operation.End == NoEnd {
			if operation.hasTrait(traitHasReply) { // its own edges imply those of the others
				pending = pending[:0]
			}
			pending = append(pending[max(len(pending)-maxWindowSize, 0):], pendingRequest{request: operation})
		}
	}
}
