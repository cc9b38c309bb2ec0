package detect

import (
	"slices"

	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// listUndecodedRaces returns the races that show in the order of undecoded requests alone, so that no reply needs to deviate.
func (d *FailureDetector) listUndecodedRaces() (findings []*finding.Finding) {
	const maxRequestCount = 8
	requests := slices.DeleteFunc(slices.Clone(d.Observations), func(own *graph.Request) bool {
		return own.IsFile || !d.IsOwn(own.ID.Process)
	})
	for index, own := range requests[:min(len(requests), maxRequestCount)] {
		if index == 0 && own.IsBinary() && !own.HasReply() && d.Failure.GetMessageTime().Sub(own.LastSendTime) > inspect.MaxLoopWork {
			findings = append(findings, d.newPeerHistory(own).findEarlyMessage())
		} else if own.IsOpaque && own.LooksLikeRead() {
			findings = append(findings, d.newPeerHistory(own).findLostUpdate())
		}
	}
	return slices.DeleteFunc(findings, func(found *finding.Finding) bool { return found == nil })
}

// findEarlyMessage matches a script that waited in vain after naming a topic, to which another one had already sent.
func (h *peerHistory) findEarlyMessage() *finding.Finding {
	start, _ := h.GetLifetime(h.GetScriptIndex(h.shown.ID.Process))
	messages := h.selectCalls(func(call *peerCall) bool { return h.isForeign(call) && h.isDistinctive(call.key) && !call.HasReply() })
	if len(messages) != 1 || messages[0].LastSendTime.Before(start) || messages[0].LastSendTime.After(h.shown.SendTime) {
		return nil
	}
	found := h.NewInputFinding(graph.GetMainOperation(h.shown.Request))
	found.Kind, found.IsAwaited, found.Notes[messages[0].Request] = finding.MissedMessage, true, "comes first"
	found.AddFacts(fact.NewNearbyCalls(h.Graph, h.shown.Request, messages[0].key, messages[0].Request)).AddEvidence(finding.LastObservation)
	found.AddAssumption(finding.Consistent, fact.GuessedMessage)
	return found
}

// findLostUpdate matches: A reads the key of shown, B changes it, and A changes it without what B had added.
// A change that follows no read of its actor has erased whatever came before.
func (h *peerHistory) findLostUpdate() *finding.Finding {
	calls := h.selectCalls(func(call *peerCall) bool { return call.key != "" && call.IsOpaque && call.Position < h.shown.Position })
	for end, last := range slices.Backward(calls) {
		if !mayHaveChangedPeer(last) {
			continue
		}
		start := end - 1
		for start >= 0 && !h.IsSameActor(calls[start].Request, last.Request) {
			start--
		}
		if start < 0 || mayHaveChangedPeer(calls[start]) || last.HasMutation() && len(calls[start].Operations) > 0 {
			break
		}
		for _, lost := range slices.Backward(calls[start+1 : end]) {
			if mayHaveChangedPeer(lost) && contrast.HaveSameVerb(lost.Request, last.Request) && !lost.IsRefused() &&
				len(lost.Received) == len(last.Received) {
				return h.newLostUpdate(calls[start], lost, last)
			}
		}
	}
	return nil
}

// newLostUpdate returns nil if the reply has all that lost had sent, unless last sent the same, as for a counter.
func (h *peerHistory) newLostUpdate(read, lost, last *peerCall) *finding.Finding {
	received := contrast.ListReceivedTokens(h.shown.Request)
	isNamed, isKept := false, false
	for token := range lost.tokens {
		isNamed = isNamed || !last.tokens[token] && !received[token] && h.isNamed(token)
		isKept = isKept || !last.tokens[token] && received[token] && len(token) > 2
	}
	if !isNamed && (isKept || last.SendTime.Before(h.goodTime)) {
		return nil
	}
	found := h.NewInputFinding(graph.GetMainOperation(h.shown.Request))
	found.Kind, found.IsCycle = finding.LostUpdate, true
	found.Facts = append([]*fact.Fact{fact.NewInterleaving(h.Graph, read.Request, lost.Request, last.Request)}, found.Facts...)
	found.Notes[read.Request], found.Notes[lost.Request], found.Notes[last.Request] = "stale read", "lost write", "overwrites it"
	found.SetEvidence(finding.QuotedInMessage, isNamed)
	found.AddAssumption(finding.Consistent, fact.GuessedUpdate)
	return found
}
