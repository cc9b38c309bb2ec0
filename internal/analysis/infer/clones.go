package infer

import (
	"cmp"
	"slices"
)

// The cluster ID of etcd follows from its configuration, so independent servers can report the same one. Their revisions show that.

// RevisionUse is an operation that showed the latest revision of its server.
type RevisionUse struct {
	// start and end include the clock error.
	start, end, revision int64
	component            uint64
	isMutation, isStale  bool
}

// GetRevisionUse reports whether operation shows a revision.
func (c *Context) GetRevisionUse(operation *Operation, hasSeveralHosts bool) (RevisionUse, bool) {
	use := RevisionUse{
		operation.Start, operation.End, operation.getOperand(operandStoreRevision), c.getAddress(operation).ComponentID,
		operation.changesValue() && !operation.hasFlag(flagUncertain), operation.hasFlag(flagMayBeStale) || operation.isSubscription(),
	}
	if hasSeveralHosts {
		use.start, use.end = use.start-int64(operation.ClockError), use.end+int64(operation.ClockError)
	}
	return use, use.revision != 0 && operation.Effect != 0
}

// HasSeveralSequences reports whether the revisions of two components cannot be those of one server. It reorders uses.
func HasSeveralSequences(uses []RevisionUse) bool {
	slices.SortFunc(uses, func(first, second RevisionUse) int { return cmp.Compare(second.revision, first.revision) })
	firstEnds := map[uint64]int64{} // by component, of the uses with a higher revision than the current one
	for start, end := 0, 0; start < len(uses); start = end {
		var mutation *RevisionUse
		for ; end < len(uses) && uses[end].revision == uses[start].revision; end++ {
			use := &uses[end]
			for component, firstEnd := range firstEnds {
				if component != use.component && firstEnd < use.start && !use.isStale {
					return true
				}
			}
			if use.isMutation && mutation != nil && mutation.component != use.component {
				return true
			} else if use.isMutation {
				mutation = use
			}
		}
		for _, use := range uses[start:end] {
			firstEnds[use.component] = min(cmp.Or(firstEnds[use.component], NoEnd), use.end)
		}
	}
	return false
}
