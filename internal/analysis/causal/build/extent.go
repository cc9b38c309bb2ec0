package build

import (
	"cmp"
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
	// skippedCount accesses before start are in a gap. An edge to one holds the Entry of the next.
	skippedCount uint32
	// marks are its entries and exits.
	marks []mark
	// effects are numbered from effectBase+1.
	effects    []effectRecord
	effectBase uint32
	nearby     nearbyEvents
	// unfinished are the accesses that are known to have no Exit.
	unfinished []uint32
	// isNamed means that an edge of the period has an end in the process.
	isNamed atomic.Bool
	// hasSpanning means that period.isSpanning has an access of the process.
	hasSpanning bool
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

// isHeldAtExit takes an edge to an access of the process.
func (e *extent) isHeldAtExit(edge *infer.Edge) bool {
	return !edge.HoldsEntry() && edge.Rule != infer.RuleConfigured && !slices.Contains(e.unfinished, edge.To.Access)
}

// locateGate locates the last event that can wait for an edge.
func (p *period) locateGate(edge *infer.Edge) periodSide {
	switch to := &p.extents[edge.To.Process]; {
	case edge.To.Effect != 0:
		return to.locateReply(edge.To.Effect)
	case to.isHeldAtExit(edge):
		return to.locateExit(edge.To.Access)
	default:
		return to.locateEntry(edge.To.Access)
	}
}

// isLateEdge reports whether an edge between accesses of earlier periods was unknown to those, and says more than the times did.
func (p *period) isLateEdge(edge *infer.Edge, gate periodSide) bool {
	if _, isDecided := p.findDecidedWrite(edge); isDecided {
		return true
	} else if isDataEdge(edge) && p.wasSpanning(edge) {
		return !p.owner.history.spanning.isOrdered[p.getAccessPair(edge)]
	}
	from, to := p.getFollowed(int(edge.From.Process)), p.getFollowed(int(edge.To.Process))
	if edge.From.Request <= from.ownedRequestCount && edge.To.Request <= to.ownedRequestCount {
		return edge.Rule == infer.RuleSendReady && to.scan != nil && slices.Contains(to.scan.latePolls, edge.To.Access)
	}
	if from.open.wasOpen(edge.From.Request) || to.open.wasOpen(edge.To.Request) { // only their replies are new
		return gate != beforePeriod && (edge.Confidence == infer.Proven || edge.Confidence == infer.Likely && !edge.IsTimeOrdered)
	}
	return gate != beforePeriod || edge.Confidence > infer.Guess
}

// placeEdge reports whether the period owns an edge, which it does if it is the first to have both ends. It then rebases the edge.
// Until the boundary is final, it sets aside the edges that depend on that.
//
// The boundary implies an edge from an earlier period. An edge to a request that was sent in an earlier
// period holds the Exit of its send (holds.go) or of its reply. If that lies before the period too, the edge has the
// gate of a provisional one, and the number of that reply takes the place of its effect.
func (p *period) placeEdge(w *worker, edge *infer.Edge) (flags indexfile.EdgeHeader, isOwned bool) {
	if edge.Basis != infer.BasisProvisional && p.isPremature(edge) {
		if edge.Rule == infer.RuleStaleRead {
			return 0, false
		}
		edge.Basis, edge.Detail = infer.BasisProvisional, 0
	}
	from, to := &p.extents[edge.From.Process], &p.extents[edge.To.Process]
	if edge.To.Access <= to.start.enteredCount && edge.To.Access > to.start.enteredCount-to.skippedCount {
		edge.To, edge.IsToCheck = infer.Node{Process: edge.To.Process, Access: to.start.enteredCount + 1}, true
	}
	source, target := from.locateEntry(edge.From.Access), to.locateEntry(edge.To.Access)
	if edge.To.Effect == 0 {
		target = p.locateGate(edge)
	}
	isPending := !p.isCut && (source == afterPeriod || target != inPeriod)
	if isPending && edge.To.Access <= to.nearby.lastAccess {
		w.nearbyEdges.addEdge(edge)
		return 0, false
	}
	if edge.Basis == infer.BasisProvisional && edge.From.Effect == 0 && edge.To.Effect == 0 &&
		target != beforePeriod && source <= target {
		p.noteProvisionalGate(w, edge)
	}
	if source == afterPeriod || target == afterPeriod {
		return 0, false
	}
	if source != target && edge.Rule != infer.RuleStaleRead &&
		(source == beforePeriod && edge.From.Effect != 0 || target == beforePeriod && edge.To.Effect != 0) {
		w.bypassedEdges = append(w.bypassedEdges, *edge)
	}
	hasEarlierReply := false
	switch {
	case edge.Basis.IsHidden() && (source == beforePeriod || target == beforePeriod && p.locateGate(edge) != inPeriod):
		return 0, false
	case edge.Basis.IsHidden() && target == beforePeriod && edge.From.Effect != 0:
		return 0, false // a wait at the reply is for the edges that the reply shows
	case target == beforePeriod:
		hasEarlierReply = p.locateGate(edge) == beforePeriod
		if _, isDecided := p.findDecidedWrite(edge); isDecided && !edge.Basis.IsHidden() {
			w.decidedWrites = append(w.decidedWrites, p.getFollowedAccess(&edge.To))
		}
		if flags, isOwned = p.placeEdgeToEarlierPeriod(edge, source); !isOwned {
			return 0, false
		}
		hasEarlierReply = hasEarlierReply && flags&indexfile.EdgeAtReplyFlag != 0
	case source == beforePeriod || edge.Rule == infer.RuleStaleRead:
		flags = indexfile.EdgeUnorderedFlag
	}
	if edge.To.Effect != 0 {
		flags |= indexfile.EdgeToEffectFlag
	}
	if !edge.Basis.IsHidden() {
		p.noteSpanningEdge(w, edge)
		p.noteGuess(w, edge, flags)
	}
	p.owner.history.proofs.tagEdge(edge, p.isLast)
	from.rebaseNode(&edge.From)
	earlierReply := edge.To.Effect
	if to.rebaseNode(&edge.To); hasEarlierReply {
		edge.To.Effect = earlierReply
	}
	return flags, true
}

func (p *period) placeEdgeToEarlierPeriod(edge *infer.Edge, source periodSide) (flags indexfile.EdgeHeader, isOwned bool) {
	gate := p.locateGate(edge)
	switch {
	case source == beforePeriod && !p.isLateEdge(edge, gate), gate != inPeriod && edge.To.Request >= indexfile.OpenRequestFlag:
		return 0, false
	case edge.Rule == infer.RuleStaleRead:
		return indexfile.EdgeUnorderedFlag, true
	case source == inPeriod && gate == inPeriod:
		return indexfile.EdgeAtReplyFlag, true
	}
	flags = indexfile.EdgeAtReplyFlag | indexfile.EdgeUnorderedFlag
	if gate != beforePeriod {
		return flags, true
	}
	reply, isGated := p.findEarlierGate(edge)
	switch {
	case source == inPeriod:
		edge.To.Effect, flags = 0, flags|indexfile.EdgeBackwardFlag
	case edge.Confidence == infer.Recorded, isGated && reply == 0: // a provisional edge has held the usual event
		flags = indexfile.EdgeUnorderedFlag
	case isGated:
		edge.To.Effect = cmp.Or(reply-p.extents[edge.To.Process].start.enteredCount, replyAtStart)
	case edge.Confidence == infer.Guess:
		return 0, false
	default:
		edge.To.Effect = 0 // so that it has no reply
	}
	return flags, true
}
