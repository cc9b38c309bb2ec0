package build

import (
	"slices"
	"sync/atomic"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
)

// boundary is a point between two events of a process.
type boundary struct {
	enteredCount uint32
	// pending are the accesses that have been entered and have not exited.
	pending []uint32
}

func (b *boundary) hasExited(accessNumber uint32) bool {
	return accessNumber <= b.enteredCount && !slices.Contains(b.pending, accessNumber)
}

// advance returns the boundary that follows marks.
func (b boundary) advance(marks []mark) boundary {
	b.pending = slices.Clone(b.pending)
	for _, current := range marks {
		if !current.isExit {
			b.enteredCount, b.pending = current.access, append(b.pending, current.access)
		} else if index := slices.Index(b.pending, current.access); index >= 0 {
			b.pending = slices.Delete(b.pending, index, index+1)
		}
	}
	return b
}

// extent is the part of a process that lies in one period.
type extent struct {
	start, end boundary
	// marks are its entries and exits.
	marks []mark
	// oldRequestCount is the number of requests that earlier periods have seen.
	oldRequestCount uint32
	// effects are numbered from effectBase+1.
	effects    []effectRecord
	effectBase uint32
	nearby     nearbyEvents
	// isNamed means that an edge of the period has an end in the process.
	isNamed atomic.Bool
}

// periodSide says whether an event lies before, in or after a period.
type periodSide int

const (
	beforePeriod periodSide = iota - 1
	inPeriod
	afterPeriod
)

func (e *extent) locateEntry(accessNumber uint32) periodSide {
	switch {
	case accessNumber <= e.start.enteredCount:
		return beforePeriod
	case accessNumber <= e.end.enteredCount:
		return inPeriod
	default:
		return afterPeriod
	}
}

func (e *extent) locateExit(accessNumber uint32) periodSide {
	switch {
	case e.start.hasExited(accessNumber):
		return beforePeriod
	case e.end.hasExited(accessNumber):
		return inPeriod
	default:
		return afterPeriod
	}
}

// locateReply returns afterPeriod for an effect that has no reply.
func (e *extent) locateReply(effect uint32) periodSide {
	switch {
	case effect <= e.effectBase:
		return beforePeriod
	case e.effects[effect-e.effectBase-1].replyAccess == 0:
		return afterPeriod
	default:
		return e.locateExit(e.effects[effect-e.effectBase-1].replyAccess)
	}
}

// rebaseNode numbers a node from the start of the period. Earlier accesses wrap around.
func (e *extent) rebaseNode(node *infer.Node) {
	if node.Access -= e.start.enteredCount; node.Effect != 0 {
		node.Effect -= min(node.Effect, e.effectBase)
	}
	if !e.isNamed.Load() {
		e.isNamed.Store(true)
	}
}

// placeEdge reports whether the period owns an edge, which it does if it is the first to have both ends. It then rebases the edge.
//
// The boundary implies an edge from an earlier period. An edge to a request that was sent in an earlier
// period holds the Exit of its reply. If that lies before the boundary too, the period must not end there.
func (p *period) placeEdge(edge *infer.Edge) (flags indexfile.EdgeHeader, isOwned bool) {
	p.noteOvertaking(edge)
	from, to := &p.extents[edge.From.Process], &p.extents[edge.To.Process]
	source, target := from.locateEntry(edge.From.Access), to.locateEntry(edge.To.Access)
	gate := target // the last event that can wait for the edge
	if edge.To.Effect != 0 {
		if flags = indexfile.EdgeToEffectFlag; source != inPeriod || target != inPeriod { // most edges need no look-up
			gate = to.locateReply(edge.To.Effect)
		}
	} else if !edge.HoldsEntry() {
		target = to.locateExit(edge.To.Access)
		gate = target
	}
	isNew := source == inPeriod || target == inPeriod || edge.From.Request > from.oldRequestCount || edge.To.Request > to.oldRequestCount
	switch {
	case source == afterPeriod && target != afterPeriod && gate != afterPeriod && edge.Rule != infer.RuleStaleRead:
		p.hasBackwardEdge.Store(true)
		return 0, false
	case source == afterPeriod || target == afterPeriod || !isNew:
		return 0, false
	case edge.Rule == infer.RuleStaleRead:
		flags |= indexfile.EdgeUnorderedFlag
	case target == beforePeriod:
		if flags |= indexfile.EdgeAtReplyFlag; source == beforePeriod || gate != inPeriod {
			flags |= indexfile.EdgeUnorderedFlag
		}
		if gate == beforePeriod && (edge.Confidence > infer.Guess || edge.From.Process != edge.To.Process) {
			p.hasLateEdge.Store(true)
		}
		if gate == beforePeriod {
			edge.To.Effect = 0 // so that it has no reply
		}
	case source == beforePeriod:
		flags |= indexfile.EdgeUnorderedFlag
	}
	p.owner.history.proofs.tagEdge(edge, p.isLast)
	from.rebaseNode(&edge.From)
	to.rebaseNode(&edge.To)
	return flags, true
}
