package detect

import (
	"slices"

	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/finding"
)

// addLostUpdate matches: A reads the key of shown, B changes it, and A changes it without what B had added.
// A change that follows no read of its actor has erased whatever came before.
func (h *peerHistory) addLostUpdate(found *finding.Finding) bool {
	if !h.shown.IsOpaque || !h.shown.LooksLikeRead() {
		return false
	}
	calls := h.selectCalls(func(call *peerCall) bool {
		return call.key != "" && call.IsOpaque && call.Position < h.shown.Position
	})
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
				return h.addInterleaving(found, calls[start], lost, last)
			}
		}
	}
	return false
}

// addInterleaving reports false if the reply has all that lost had sent, unless last sent the same, as for a counter.
func (h *peerHistory) addInterleaving(found *finding.Finding, read, lost, last *peerCall) bool {
	received := contrast.ListReceivedTokens(h.shown.Request)
	isNamed, isKept := false, false
	for token := range lost.tokens {
		isNamed = isNamed || !last.tokens[token] && !received[token] && h.isNamed(token)
		isKept = isKept || !last.tokens[token] && received[token] && len(token) > 2
	}
	if !isNamed && (isKept || last.SendTime.Before(h.goodTime)) {
		return false
	}
	found.Kind, found.IsCycle = finding.LostUpdate, true
	writer, other := h.GetActorName(last.Request, lost.Request), h.GetActorName(lost.Request, last.Request)
	found.AddStatement("A request of %s came between two of %s: %s sent %s, %s sent %s, and %s sent %s.", other, writer,
		writer, h.FormatRequest(read.Request), other, h.FormatSent(lost.Request), writer, h.FormatSent(last.Request))
	found.Notes[read.Request], found.Notes[lost.Request], found.Notes[last.Request] = "stale read", "lost write",
		"overwrites it"
	found.AddAssumption(finding.Consistent,
		"This assumes that the first of those three requests is a read, and that the other two are writes.")
	return true
}
