package detect

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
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

func (d *Detector) isSameChange(first, second *graph.Operation) bool {
	return first.Target == second.Target && first.Kind == second.Kind && bytes.Equal(first.Value.Bytes, second.Value.Bytes) &&
		d.GetScriptIndex(first.ID.Process) == d.GetScriptIndex(second.ID.Process)
}

// findOutcome returns what later reads show of a write with an unknown outcome, and notes the deciding read. A read of its value
// shows nothing if the value was there before, or if another write can have made it.
func (d *Detector) findOutcome(found *finding.Finding, change *graph.Operation) changeState {
	before, after := d.ListNeighbors(change)
	previous := graph.FindLast(before, func(other *graph.Operation) bool {
		return other.Outcome == protocol.OutcomeAcknowledged && (other.IsWrite() || other.HasObserved(change) || other.HasMissed(change))
	})
	hasOtherSource, isOverwritten := previous != nil && previous.HasObserved(change), false
	var missing *graph.Operation
	for _, other := range after {
		switch {
		case other.IsWrite() && (other.Outcome == protocol.OutcomeAcknowledged || !d.isSameChange(other, change)):
			hasOtherSource, isOverwritten = !other.HasOtherValue(change), true
		case other.Outcome != protocol.OutcomeAcknowledged || !other.IsRead():
		case !change.IsCumulative() && !hasOtherSource && other.HasObserved(change):
			found.Notes[other.Request] = finding.NoteHasChange
			return changePresent
		case other.HasMissed(change):
			if hasOtherSource = false; missing == nil && !isOverwritten {
				missing, found.Notes[other.Request] = other, finding.NoteLacksChange
			}
		}
	}
	return map[bool]changeState{true: changeAbsent}[missing != nil]
}

// peerState follows the footprint of a change at one peer.
type peerState struct {
	state changeState
	// source is the request that established state, and acknowledged the script's own change at that peer. Each may be nil.
	source, acknowledged *graph.Request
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
func (d *Detector) applyRequest(peer *peerState, change *graph.Operation, next *graph.Request) {
	setState := func(state changeState) {
		if state != peer.state {
			peer.state, peer.source = state, next
		}
	}
	local := *change
	local.Request = next
	exact := graph.FindLast(next.Operations, func(own *graph.Operation) bool { return own.Target == change.Target && own.IsWrite() })
	replacesParent := next.IsHTTP() && (next.Action == protocol.ActionDelete ||
		next.Action == protocol.ActionInsert|protocol.ActionUpdate) &&
		slices.ContainsFunc(next.Operations, func(own *graph.Operation) bool {
			return own.IsWrite() && !own.IsWide() && strings.HasPrefix(change.Target, strings.TrimSuffix(own.Target, "/")+"/")
		})
	if exact == nil && (replacesParent || next.MayUndoChanges(next.Position > peer.failurePosition)) {
		setState(changeUnknown)
	}
	for _, own := range next.Operations {
		switch {
		case exact != nil && own != exact || !graph.MayOverlap(&local, own) || own.IsBookkeeping() &&
			(own.Target != change.Target || own.IsIndirect) || own.IsUncertain && own.Extent == protocol.ExtentDescendants:
		case own.IsRead() && own.Outcome == protocol.OutcomeAcknowledged && !own.MayBeStale:
			if own.HasMissed(change) {
				setState(changeAbsent)
			} else if !change.IsCumulative() && own.HasObserved(change) {
				setState(changePresent)
				peer.isVerified = true
			}
		case !own.IsWrite():
		case d.isSameChange(own, change) || own.HasEqualValue(change):
			if own.IsApplied() {
				if setState(changePresent); d.isSameChange(own, change) {
					peer.acknowledged = next
				}
			} else if peer.state == changeAbsent {
				setState(changeUnknown)
			}
		case own.IsApplied() && own.HasOtherValue(change):
			setState(changeAbsent)
		case own.Kind != change.Kind || (own.Delta < 0) != (change.Delta < 0) ||
			!own.IsInsert() && (!change.IsCumulative() || change.IsUncertain): // one addition does not undo another
			setState(changeUnknown)
		}
	}
}

// listPeerStates returns, by channel, the last known state of a change at each of its targets. A target is a component to which the script
// sent a request, or that its command line names.
func (d *Detector) listPeerStates(change *graph.Operation, failed *graph.Request) map[string]*peerState {
	script := d.GetScriptIndex(change.ID.Process)
	peers := map[string]*peerState{}
	for _, other := range d.Requests {
		if peers[other.Channel] == nil && (d.GetScriptIndex(other.ID.Process) == script ||
			slices.Contains(d.Processes[script].Argv, other.Address)) {
			peers[other.Channel] = &peerState{failurePosition: failed.Position}
		}
	}
	for _, other := range d.Requests {
		if peer := peers[other.Channel]; peer != nil && (other.Position >= change.Position || peer.acknowledged != nil ||
			slices.ContainsFunc(other.Operations, func(own *graph.Operation) bool { return d.isSameChange(own, change) })) {
			d.applyRequest(peer, change, other)
		}
	}
	for _, peer := range peers {
		if peer.state != changePresent || peer.acknowledged == nil {
			continue
		}
		local := *change
		local.Request = peer.acknowledged
		if state, _ := d.FindExpiry(&local, len(d.Requests), d.GetLifetimes().OpenEnd); state != graph.ExpiryImpossible {
			peer.state, peer.mayHaveExpired = changeUnknown, true
		} else if d.lacksCommit(&local) {
			peer.state, peer.mayBeStaged = changeUnknown, true
		}
	}
	return peers
}

// lacksCommit reports whether the peer of an undecoded change uses a commit command, and neither one nor a read of the value followed the
// change.
func (d *Detector) lacksCommit(change *graph.Operation) bool {
	usesCommit := false
	for _, other := range d.Requests {
		isCommit, isSamePeer := other.IsOpaque && graph.GetCommitPattern().Match(other.Sent), other.ChannelID == change.ChannelID
		if isSamePeer && other.Position >= change.Position && !other.IsFailed() &&
			(isCommit || graph.GetMainOperation(other).IsRead() && graph.GetMainOperation(other).ShowsChangeOf(change.Request)) {
			return false
		}
		usesCommit = usesCommit || isCommit && isSamePeer
	}
	return change.IsOpaque && usesCommit
}

// describePeerStates makes a finding a half-applied change if some peers have the change and others do not. It also names the peers that
// lost it again.
func (d *Detector) describePeerStates(found *finding.Finding, peers map[string]*peerState, failedChannel string) {
	names, notes := map[changeState][]string{}, map[*graph.Request]string{}
	var summary, reversals []finding.Statement
	for _, channel := range slices.Sorted(maps.Keys(peers)) {
		peer := peers[channel]
		if names[peer.state] = append(names[peer.state], display.Escape(channel)); peer.source != nil && peer.state != changeUnknown {
			notes[peer.source] = map[changeState]string{changePresent: finding.NoteHasChange,
				changeAbsent: finding.NoteLacksChange}[peer.state]
		}
		if peer.acknowledged == nil {
			continue
		}
		if peer.state == changePresent && peer.acknowledged.IsOpaque && !peer.isVerified {
			found.AddAssumption(finding.Consistent,
				"The traffic was not decoded, and no read was found that shows that each acknowledged command took effect.")
		}
		if notes[peer.acknowledged] = "acknowledged"; peer.mayHaveExpired {
			reversals = append(reversals, finding.NewStatement("%s had acknowledged the change, but its time to live may have ended since.",
				display.Escape(channel)))
		} else if peer.mayBeStaged {
			reversals = append(reversals,
				finding.NewStatement("%s had acknowledged the change, but no later commit was found.", display.Escape(channel)))
		} else if peer.state != changePresent {
			verb, note := "showed that it was gone", finding.NoteLacksChange
			if peer.state == changeUnknown {
				verb, note = "may have undone it. Otherwise the change may be half applied", "may undo it"
			} else if peer.source.HasMutation() {
				verb, note = "replaced it", "replaces it"
			}
			notes[peer.source] = note
			reversals = append(reversals, finding.NewStatement("%s had acknowledged the change, but %s's later %s %s.",
				display.Escape(channel), d.GetScriptName(peer.source), peer.source.Text.Sent, verb))
		}
	}
	if applied := strings.Join(names[changePresent], ", "); applied != "" && len(names[changeAbsent]) > 0 {
		found.Kind, summary = finding.HalfApplied,
			append(summary, finding.NewStatement("The change is half applied: %s has it and %s does not.", applied,
				strings.Join(names[changeAbsent], ", ")))
	} else if applied != "" && peers[failedChannel].state != changePresent {
		summary = append(summary, finding.NewStatement("The change may be half applied: %s has it.", applied))
	}
	if len(summary)+len(reversals) > 0 {
		maps.Copy(notes, found.Notes)
		found.Statements, found.Notes = slices.Concat(found.Statements, summary, reversals), notes
	}
}

// addPartialChange adds, to the finding for a rejected request, the state of the other peers to which the script had sent the same one.
func (d *FailureDetector) addPartialChange(found *finding.Finding, failed *graph.Operation) {
	for _, earlier := range d.Observations {
		change := graph.GetMainOperation(earlier)
		if earlier.ChannelID == failed.ChannelID || !change.IsApplied() || earlier.Text.Sent != failed.Text.Sent ||
			!d.IsOwn(earlier.ID.Process) || !d.IsOwn(failed.ID.Process) {
			continue
		}
		peers, rejecting := d.listPeerStates(change, failed.Request), &peerState{state: changeAbsent, failurePosition: failed.Position}
		// An undecoded error does not say why the peer refused the change, but an assignment is never refused as a repetition.
		if failed.HasError(protocol.ErrorDuplicate, protocol.ErrorConflict) ||
			failed.HasError(protocol.ErrorNone) && !failed.IsAssignment() ||
			failed.Action.HasAny(protocol.ActionDelete) && failed.HasError(protocol.ErrorNotFound, protocol.ErrorOther) {
			rejecting.state = changeUnknown // the peer may have had it already
		}
		for _, other := range d.Requests {
			if other.ChannelID == failed.ChannelID && (other.Position >= failed.Position ||
				len(other.Operations) > 0 && !other.HasMutation() || rejecting.state != changeAbsent ||
				slices.ContainsFunc(other.Operations, func(own *graph.Operation) bool {
					return own.HasEqualValue(change) && !own.IsCumulative() && !own.IsInsert()
				})) {
				d.applyRequest(rejecting, change, other)
			}
		}
		peers[failed.Channel] = rejecting
		if d.describePeerStates(found, peers, failed.Channel); found.Kind == finding.HalfApplied {
			found.Key = failed.Target
		}
		return
	}
}
