package explain

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
	"reprise/internal/model/display"
)

// These functions decide which peers have a change. Each statement rests on every later request to that peer.

// changeState says whether a peer has the value of a change.
type changeState uint8

const (
	changeUnknown changeState = iota
	changePresent
	changeAbsent
)

func (g *conflictGraph) isSameChange(first, second *operation) bool {
	return first.target == second.target && first.Kind == second.Kind && bytes.Equal(first.Value.Bytes, second.Value.Bytes) &&
		g.GetScriptIndex(first.id.Process) == g.GetScriptIndex(second.id.Process)
}

// isApplied reports whether the operation is an acknowledged write, and not one that only a later commit applies.
func (o *operation) isApplied() bool {
	return o.isWrite() && o.outcome == protocol.OutcomeAcknowledged && string(o.Namespace) != device.CandidateNamespace
}

// hasOtherValue reports whether two writes certainly leave different values.
func (o *operation) hasOtherValue(other *operation) bool {
	isDefinite := func(write *operation) bool {
		return !write.isCumulative() && (write.Value.State == protocol.StateKnown || write.Value.State == protocol.StateAbsent)
	}
	return o.target == other.target && isDefinite(o) && isDefinite(other) && !o.hasEqualValue(other)
}

// findOutcome returns what later reads show of a write with an unknown outcome, and notes the deciding read. A read of its value
// shows nothing if the value was there before, or if another write can have made it.
func (g *conflictGraph) findOutcome(found *finding, change *operation) changeState {
	before, after := g.listNeighbors(change)
	previous := findLast(before, func(other *operation) bool {
		return other.outcome == protocol.OutcomeAcknowledged && (other.isWrite() || other.hasObserved(change) || other.hasMissed(change))
	})
	hasOtherSource, isOverwritten := previous != nil && previous.hasObserved(change), false
	var missing *operation
	for _, other := range after {
		switch {
		case other.isWrite() && (other.outcome == protocol.OutcomeAcknowledged || !g.isSameChange(other, change)):
			hasOtherSource, isOverwritten = !other.hasOtherValue(change), true
		case other.outcome != protocol.OutcomeAcknowledged || !other.isRead():
		case !change.isCumulative() && !hasOtherSource && other.hasObserved(change):
			found.notes[other.request] = noteHasChange
			return changePresent
		case other.hasMissed(change):
			if hasOtherSource = false; missing == nil && !isOverwritten {
				missing, found.notes[other.request] = other, noteLacksChange
			}
		}
	}
	return map[bool]changeState{true: changeAbsent}[missing != nil]
}

// peerState follows the footprint of a change at one peer.
type peerState struct {
	state changeState
	// source is the request that established state, and acknowledged the script's own change at that peer. Each may be nil.
	source, acknowledged *request
	// failurePosition is that of the request that failed, after which a script may roll its change back.
	failurePosition int
	// mayHaveExpired means that the time to live of the acknowledged change may have ended within the recording.
	mayHaveExpired bool
	// mayBeStaged means that the script commits its changes, and did not commit this one.
	mayBeStaged bool
	// isVerified means that a read returned the value of the change.
	isVerified bool
}

// applyRequest updates the state of the footprint of change by the next request to the peer.
func (g *conflictGraph) applyRequest(peer *peerState, change *operation, next *request) {
	setState := func(state changeState) {
		if state != peer.state {
			peer.state, peer.source = state, next
		}
	}
	local := *change
	local.request = next
	exact := findLast(next.operations, func(own *operation) bool { return own.target == change.target && own.isWrite() })
	replacesParent := next.isHTTP() && (next.action == protocol.ActionDelete || next.action == protocol.ActionInsert|protocol.ActionUpdate) && slices.ContainsFunc(next.operations, func(own *operation) bool {
		return own.isWrite() && !own.IsWide() && strings.HasPrefix(change.target, strings.TrimSuffix(own.target, "/")+"/")
	})
	if exact == nil && (replacesParent || next.mayUndoChanges(next.position > peer.failurePosition)) {
		setState(changeUnknown)
	}
	for _, own := range next.operations {
		switch {
		case exact != nil && own != exact || !mayOverlap(&local, own) || own.isBookkeeping() && (own.target != change.target || own.IsIndirect) || own.IsUncertain && own.Extent == protocol.ExtentDescendants:
		case own.isRead() && own.outcome == protocol.OutcomeAcknowledged && !own.MayBeStale:
			if own.hasMissed(change) {
				setState(changeAbsent)
			} else if !change.isCumulative() && own.hasObserved(change) {
				setState(changePresent)
				peer.isVerified = true
			}
		case !own.isWrite():
		case g.isSameChange(own, change) || own.hasEqualValue(change):
			if own.isApplied() {
				if setState(changePresent); g.isSameChange(own, change) {
					peer.acknowledged = next
				}
			} else if peer.state == changeAbsent {
				setState(changeUnknown)
			}
		case own.isApplied() && own.hasOtherValue(change):
			setState(changeAbsent)
		case own.Kind != change.Kind || (own.Delta < 0) != (change.Delta < 0) || !own.isInsert() && (!change.isCumulative() || change.IsUncertain): // one addition does not undo another
			setState(changeUnknown)
		}
	}
}

// listPeerStates returns, by channel, the last known state of a change at each of its targets. A target is a component to which the script
// sent a request, or that its command line names.
func (g *conflictGraph) listPeerStates(change *operation, failed *request) map[string]*peerState {
	script := g.GetScriptIndex(change.id.Process)
	peers := map[string]*peerState{}
	for _, other := range g.requests {
		if peers[other.channel] == nil && (g.GetScriptIndex(other.id.Process) == script || slices.Contains(g.Processes[script].Argv, other.address)) {
			peers[other.channel] = &peerState{failurePosition: failed.position}
		}
	}
	for _, other := range g.requests {
		if peer := peers[other.channel]; peer != nil && (other.position >= change.position || peer.acknowledged != nil ||
			slices.ContainsFunc(other.operations, func(own *operation) bool { return g.isSameChange(own, change) })) {
			g.applyRequest(peer, change, other)
		}
	}
	for _, peer := range peers {
		if peer.state != changePresent || peer.acknowledged == nil {
			continue
		}
		local := *change
		local.request = peer.acknowledged
		if state, _ := g.findExpiry(&local, len(g.requests), g.getLifetimes().openEnd); state != expiryImpossible {
			peer.state, peer.mayHaveExpired = changeUnknown, true
		} else if g.lacksCommit(&local) {
			peer.state, peer.mayBeStaged = changeUnknown, true
		}
	}
	return peers
}

// lacksCommit reports whether the peer of an undecoded change uses a commit command, and neither one nor a read of the value followed the change.
func (g *conflictGraph) lacksCommit(change *operation) bool {
	usesCommit := false
	for _, other := range g.requests {
		isCommit, isSamePeer := other.isOpaque && getCommitPattern().Match(other.sent), other.channelID == change.channelID
		if isSamePeer && other.position >= change.position && !other.isFailed() && (isCommit || getMainOperation(other).isRead() && getMainOperation(other).showsChangeOf(change.request)) {
			return false
		}
		usesCommit = usesCommit || isCommit && isSamePeer
	}
	return change.isOpaque && usesCommit
}

// describePeerStates makes a finding a half-applied change if some peers have the change and others do not. It also names the peers that lost it again.
func (g *conflictGraph) describePeerStates(found *finding, peers map[string]*peerState, failedChannel string) {
	names, notes := map[changeState][]string{}, map[*request]string{}
	var summary, reversals []statement
	for _, channel := range slices.Sorted(maps.Keys(peers)) {
		peer := peers[channel]
		if names[peer.state] = append(names[peer.state], display.Escape(channel)); peer.source != nil && peer.state != changeUnknown {
			notes[peer.source] = map[changeState]string{changePresent: noteHasChange, changeAbsent: noteLacksChange}[peer.state]
		}
		if peer.acknowledged == nil {
			continue
		}
		if peer.state == changePresent && peer.acknowledged.isOpaque && !peer.isVerified {
			found.addAssumption(Consistent, "The traffic was not decoded, and no read shows that each acknowledged command took effect.")
		}
		if notes[peer.acknowledged] = "acknowledged"; peer.mayHaveExpired {
			reversals = append(reversals, newStatement("%s had acknowledged the change, but its time to live may have ended since.", display.Escape(channel)))
		} else if peer.mayBeStaged {
			reversals = append(reversals, newStatement("%s had acknowledged the change, but no later commit was found.", display.Escape(channel)))
		} else if peer.state != changePresent {
			verb, note := "showed that it was gone", noteLacksChange
			if peer.state == changeUnknown {
				verb, note = "may have undone it. Otherwise the change may be half applied", "may undo it"
			} else if peer.source.hasMutation() {
				verb, note = "replaced it", "replaces it"
			}
			notes[peer.source] = note
			reversals = append(reversals, newStatement("%s had acknowledged the change, but %s's later %s %s.", display.Escape(channel), g.getScriptName(peer.source), peer.source.text.Sent, verb))
		}
	}
	if applied := strings.Join(names[changePresent], ", "); applied != "" && len(names[changeAbsent]) > 0 {
		found.kind, summary = HalfApplied, append(summary, newStatement("The change is half applied: %s has it and %s does not.", applied, strings.Join(names[changeAbsent], ", ")))
	} else if applied != "" && peers[failedChannel].state != changePresent {
		summary = append(summary, newStatement("The change may be half applied: %s has it.", applied))
	}
	if len(summary)+len(reversals) > 0 {
		maps.Copy(notes, found.notes)
		found.statements, found.notes = slices.Concat(found.statements, summary, reversals), notes
	}
}

// addPartialChange adds, to the finding for a rejected request, the state of the other peers to which the script had sent the same one.
func (i *investigation) addPartialChange(found *finding, failed *operation) {
	for _, earlier := range i.observations {
		change := getMainOperation(earlier)
		if earlier.channelID == failed.channelID || !change.isApplied() || earlier.text.Sent != failed.text.Sent || !i.isOwn(earlier.id.Process) || !i.isOwn(failed.id.Process) {
			continue
		}
		peers, rejecting := i.listPeerStates(change, failed.request), &peerState{state: changeAbsent, failurePosition: failed.position}
		// An undecoded error does not say why the peer refused the change, but an assignment is never refused as a repetition.
		if failed.hasError(protocol.ErrorDuplicate, protocol.ErrorConflict) || failed.hasError(protocol.ErrorNone) && !failed.isAssignment() ||
			failed.action.HasAny(protocol.ActionDelete) && failed.hasError(protocol.ErrorNotFound, protocol.ErrorOther) {
			rejecting.state = changeUnknown // the peer may have had it already
		}
		for _, other := range i.requests {
			if other.channelID == failed.channelID && (other.position >= failed.position || len(other.operations) > 0 && !other.hasMutation() || rejecting.state != changeAbsent ||
				slices.ContainsFunc(other.operations, func(own *operation) bool { return own.hasEqualValue(change) && !own.isCumulative() && !own.isInsert() })) {
				i.applyRequest(rejecting, change, other)
			}
		}
		peers[failed.channel] = rejecting
		if i.describePeerStates(found, peers, failed.channel); found.kind == HalfApplied {
			found.key = failed.target
		}
		return
	}
}

// addEarlierTarget says that the script had just written the value of a change to another footprint of the same peer, which still has it.
func (g *conflictGraph) addEarlierTarget(found *finding, change *operation) {
	earlier, later := g.listActorRequests(change.request, 1)
	if len(earlier) == 0 || len(later) > 0 || earlier[0].channelID != change.channelID {
		return
	}
	first := getMainOperation(earlier[0])
	if !first.isApplied() || len(change.Value.Bytes) == 0 || first.target == change.target || !bytes.Equal(first.Value.Bytes, change.Value.Bytes) ||
		g.listPeerStates(first, change.request)[first.channel].state != changePresent {
		return
	}
	verb := "is"
	switch g.listPeerStates(change, change.request)[change.channel].state {
	case changePresent:
		found.addStatement("%s had also made the change to %s, and sent no further change, so other targets may lack it.", g.getScriptName(change.request), g.formatTarget(first))
		return
	case changeUnknown:
		verb = "may be"
		found.addAssumption(Consistent, "The recording does not show whether the last part of the change took effect.")
	}
	found.kind, found.notes[first.request] = HalfApplied, "acknowledged"
	found.addStatement("The change %s half applied: %s had made it to %s, and sent no further change.", verb, g.getScriptName(change.request), g.formatTarget(first))
}
