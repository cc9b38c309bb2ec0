package graph

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
)

// resolveDoubtfulWrites lets the next read decide each write with MayBeRolledBack. One whose value it returns becomes
// certain. One that it lacks, or that is presumed to be rolled back, is removed.
func (g *Graph) resolveDoubtfulWrites() {
	if !slices.ContainsFunc(g.Requests, (*Request).HasDoubtfulWrite) {
		return
	}
	// previous has the operation that last showed the value of a footprint, and pending a later doubtful write.
	previous, pending := map[FootprintID]*Operation{}, map[FootprintID]*Operation{}
	for _, current := range g.Requests {
		for _, own := range current.Operations {
			id := FootprintID{channelID: own.ChannelID, schema: own.KeyColumns, target: own.Target}
			switch {
			case own.MayBeRolledBack:
				pending[id] = own
				continue
			case own.IsRead() && own.Value.State != protocol.StateKnown && own.Value.State != protocol.StateAbsent,
				!own.IsRead() && !own.IsWrite():
				continue
			case own.IsRead() && pending[id] != nil && !decideWrite(pending[id], previous[id], own):
				continue
			}
			previous[id], pending[id] = own, nil
		}
	}
	isUndone := func(own *Operation) bool { return own.IsPresumedRolledBack }
	for _, current := range g.Requests {
		current.hasDoubtfulWrite = slices.ContainsFunc(current.Operations, isDoubtfulWrite)
		if slices.ContainsFunc(current.Operations, isUndone) {
			current.HasUndoneWrite, current.Operations = true, slices.DeleteFunc(current.Operations, isUndone)
			current.operationsByKey, current.wholesByKey, current.firstMutation, current.targets = nil, nil, nil, nil
			current.indexOperations()
		}
	}
}

// decideWrite reports whether read shows the outcome of write, and marks write with it. previous may be nil.
func decideWrite(write, previous, read *Operation) bool {
	hasNewValue, hasOldValue := read.HasEqualValue(write), previous != nil && read.HasEqualValue(previous)
	mayBeOlder := read.IsSnapshotRead || read.MayBeStale || !read.SendTime.After(write.GetEndTime())
	if hasNewValue == hasOldValue || hasOldValue && mayBeOlder {
		return false
	}
	// A lock timeout undoes all earlier writes or none. The outcome of a rollback depends on the engine of each table.
	isPerTable := write.IsPresumedRolledBack
	for _, own := range write.Operations {
		if own.MayBeRolledBack && own.IsPresumedRolledBack == isPerTable &&
			(!isPerTable || bytes.Equal(own.Namespace, write.Namespace)) {
			own.MayBeRolledBack, own.IsPresumedRolledBack = false, hasOldValue
		}
	}
	return true
}

// HasDoubtfulWrite reports whether the recording leaves open if a write of the request was rolled back.
func (r *Request) HasDoubtfulWrite() bool {
	if r.operationsByKey != nil {
		return r.hasDoubtfulWrite
	}
	return slices.ContainsFunc(r.Operations, isDoubtfulWrite)
}

func isDoubtfulWrite(own *Operation) bool { return own.MayBeRolledBack }
