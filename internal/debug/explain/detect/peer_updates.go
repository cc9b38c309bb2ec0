package detect

import (
	"slices"

	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/finding"
)

// interleaving is: A sends read, B sends lost, and A sends last.
type interleaving struct{ read, lost, last *peerCall }

// addLostUpdate matches: A reads the key of shown, B changes it, and A changes it without what B had added.
// Of several occurrences it takes the one that lost a token of the script's message, or else the latest.
func (h *peerHistory) addLostUpdate(found *finding.Finding) bool {
	if !h.shown.IsOpaque || !h.shown.LooksLikeRead() {
		return false
	}
	calls := h.selectCalls(func(call *peerCall) bool {
		return call.key != "" && call.IsOpaque && call.Position < h.shown.Position
	})
	occurrences, received := h.listInterleavings(calls), contrast.ListReceivedTokens(h.shown.Request)
	if len(occurrences) == 0 {
		return false
	}
	lacksNamedToken := func(earlier, later *peerCall) bool {
		return hasDroppedToken(earlier, later, func(token string) bool { return !received[token] && h.isNamed(token) })
	}
	if index := slices.IndexFunc(occurrences, func(occurrence interleaving) bool {
		return lacksNamedToken(occurrence.lost, occurrence.last)
	}); index >= 0 {
		// Of the writes that one stale write has replaced, the earliest with the token had added it.
		for index+1 < len(occurrences) && occurrences[index+1].last == occurrences[index].last &&
			lacksNamedToken(occurrences[index+1].lost, occurrences[index].last) {
			index++
		}
		h.addInterleaving(found, occurrences[index])
		return true
	}
	latest := occurrences[0]
	isKept := hasDroppedToken(latest.lost, latest.last, func(token string) bool {
		return received[token] && len(token) > 2
	})
	// No occurrence accounts for a named token that another change had sent.
	if isKept || latest.last.SendTime.Before(h.goodTime) || slices.ContainsFunc(calls, func(call *peerCall) bool {
		return mayHaveChangedPeer(call) && lacksNamedToken(call, latest.last)
	}) {
		return false
	}
	h.addInterleaving(found, latest)
	// Two writes of one value are increments of a counter, to whose total each occurrence contributes.
	isCounter := !hasDroppedToken(latest.lost, latest.last, func(string) bool { return true })
	if len(occurrences) > 1 && !isCounter && !occurrences[1].last.SendTime.Before(h.goodTime) {
		found.AddAssumption(finding.Unconfirmed,
			"This race recurred there, and no evidence shows that this occurrence mattered.")
	}
	return true
}

// hasDroppedToken reports whether earlier has a token that later lacks and isMatch accepts.
func hasDroppedToken(earlier, later *peerCall, isMatch func(token string) bool) bool {
	for token := range earlier.tokens {
		if !later.tokens[token] && isMatch(token) {
			return true
		}
	}
	return false
}

// listInterleavings returns those among calls, latest first. A change that follows no read of its actor has erased
// whatever came before.
func (h *peerHistory) listInterleavings(calls []*peerCall) (occurrences []interleaving) {
	const maxOccurrenceCount = 256
	for end, last := range slices.Backward(calls) {
		if !mayHaveChangedPeer(last) {
			continue
		}
		start := end - 1
		for start >= 0 && !h.IsSameActor(calls[start].Request, last.Request) {
			start--
		}
		if start < 0 || mayHaveChangedPeer(calls[start]) || last.HasMutation() && len(calls[start].Operations) > 0 ||
			len(occurrences) >= maxOccurrenceCount {
			break
		}
		for _, lost := range slices.Backward(calls[start+1 : end]) {
			if mayHaveChangedPeer(lost) && contrast.HaveSameVerb(lost.Request, last.Request) && !lost.IsRefused() &&
				len(lost.Received) == len(last.Received) {
				occurrences = append(occurrences, interleaving{calls[start], lost, last})
			}
		}
	}
	return occurrences
}

func (h *peerHistory) addInterleaving(found *finding.Finding, occurrence interleaving) {
	read, lost, last := occurrence.read, occurrence.lost, occurrence.last
	found.Kind, found.IsCycle = finding.LostUpdate, true
	writer, other := h.GetActorName(last.Request, lost.Request), h.GetActorName(lost.Request, last.Request)
	found.AddStatement("A request of %s came between two of %s: %s sent %s, %s sent %s, and %s sent %s.", other, writer,
		writer, h.FormatRequest(read.Request), other, h.FormatSent(lost.Request), writer, h.FormatSent(last.Request))
	found.Notes[read.Request], found.Notes[lost.Request], found.Notes[last.Request] = "stale read", "lost write",
		"overwrites it"
	found.AddAssumption(finding.Consistent,
		"This assumes that the first of those three requests is a read, and that the other two are writes.")
}
