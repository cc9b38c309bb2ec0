package detect

import (
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/graph"
)

// A write is blamed for a reply only if it explains the value. That it was the last recorded one does not suffice.

// hasUnexplainedValue reports whether read returned a value that the writes among earlier did not leave, so that an unknown write or an
// expiry came between. An increment passes on what it found, so the comparison continues with the write before it.
func hasUnexplainedValue(read *graph.Operation, earlier []*graph.Operation) bool {
	observer := read
	for _, write := range slices.Backward(earlier) {
		if !write.IsWrite() {
			continue
		}
		isComparable := write.Target == observer.Target || observer.Value.State == protocol.StateAbsent && !observer.IsWide()
		if write.IsApplied() && isComparable && observer.HasMissed(write) {
			return true
		}
		if write.Kind != protocol.KindCounter {
			break
		}
		observer = write
	}
	return false
}

// ListPossibleSources returns the writes among earlier, which is in order of effect, that can have made the value of read. It omits
// those that stored the value which their footprint is known to have had.
func ListPossibleSources(read *graph.Operation, earlier []*graph.Operation) (writes []*graph.Operation) {
	if hasUnexplainedValue(read, earlier) {
		return nil
	}
	var state *graph.Operation
	for _, current := range earlier {
		isUnchanged := state != nil && current.IsBlindWrite() && current.HasEqualValue(state)
		if current.IsWrite() && !isUnchanged {
			writes = append(writes, current)
		}
		isFreshRead := current.IsRead() && !current.IsWide() && !current.MayBeStale && current.GetStatePosition() == current.Position
		if isFreshRead || current.IsBlindWrite() && current.IsApplied() {
			state = current
		} else if current.IsWrite() {
			state = nil
		}
	}
	return writes
}
