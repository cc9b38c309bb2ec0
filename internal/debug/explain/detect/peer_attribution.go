package detect

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// A call is named as the other side of a finding if two of the three comparisons of peer_calls.go select it, and no
// call of another start matches as well. Otherwise the best calls are only quoted.

// minAttributionScore is the score of two comparisons.
const minAttributionScore = 4

// addOtherSide reports whether it has named the origin of the result of shown, a request that deviates. Otherwise it
// quotes the best candidates.
func (d *FailureDetector) addOtherSide(found *finding.Finding, shown *graph.Request) bool {
	h := d.newPeerHistory(shown)
	suspects := h.rankSuspects(found)
	// Starts that did other work, as with another subcommand, make every request look unusual.
	isComparable := 2*countMatches(h.counterparts, func(other contrast.Counterpart) bool {
		return h.newCall(other.Request).shape == h.shown.shape
	}) >= min(len(h.counterparts), contrast.MinStartCount)
	if h.addProducer(found) || isComparable && (h.addLostUpdate(found) || h.explainResult(found, suspects)) {
		return true
	}
	h.quoteSuspects(found, suspects)
	return false
}

// mayConcernAnyKey reports whether call, which lacks the key of shown, needs none: it has no operand of its own, or
// shown has none. The only word of a binary request may be a key, so it does not count as a verb.
func (h *peerHistory) mayConcernAnyKey(call *peerCall) bool {
	if !isSamePeer(call.Request, h.shown.Request) || !call.IsOpaque {
		return false
	}
	words := strings.Fields(call.shape)
	isGeneral := len(words) > 0 && len(call.tokens) <= len(h.shown.tokens) &&
		!slices.ContainsFunc(words[1:], func(word string) bool { return !h.ownWords[word] }) &&
		(call.IsBinary() && h.shown.tokens[words[0]] && !hasNumberedName(call) ||
			!call.IsBinary() && contrast.CountOperands(call.Request) == 0 && !hasJoinedOperand(call))
	return call.isNew && (isGeneral || !call.IsBinary() && h.lacksOperands()) ||
		call.isUnfinished() && call.shape == h.shown.shape && !hasNumberedName(call) &&
			contrast.HaveSameVerb(call.Request, h.shown.Request)
}

// lacksOperands reports whether shown has neither a word after its verb nor an assigned identifier.
func (h *peerHistory) lacksOperands() bool {
	return contrast.CountOperands(h.shown.Request) == 0 && len(h.assignedIDs) == 0
}

// hasJoinedOperand reports whether call has a numbered name that no space separates from its verb, as in TL1's
// ED-PORT::FAC-2-9.
func hasJoinedOperand(call *peerCall) bool {
	return getNumberedNamePattern().Match(bytes.ToLower(call.Sent))
}

// hasNumberedName reports whether call has an operand such as leaf12, which its shape does not tell from another.
func hasNumberedName(call *peerCall) bool {
	return getNumberedNamePattern().Match(graph.ExtractText(call.Sent))
}

var getNumberedNamePattern = graph.CompileLazily(`[a-z]{2}[-_/.]?[0-9]`)

func (h *peerHistory) scoreCall(call *peerCall) (score int) {
	if call.SendTime.Before(h.goodTime) && !call.isGained || !h.isEarlier(call) {
		return 0
	}
	if call.key != "" || h.mayConcernAnyKey(call) || !call.IsOpaque && !call.IsSQL() && h.isWriteOfResult(call) {
		score += 2
	}
	if call.isNew || call.isUnfinished() || call.isUntimely && call.key != "" {
		score += 2
	}
	if call.IsSQL() && call.Action.HasAny(protocol.ActionDelete) && h.shown.HasEmptyResult() { // a foreign key may cascade
		score += 3
	}
	// The element of a queue is found by its value alone.
	if call.isGained && len(call.value) > 1 && call.key == "" && h.shown.IsOpaque && !h.shown.IsBinary() &&
		h.lacksOperands() {
		score = max(score, 2)
	}
	if call.value != "" && call.key != "" && !h.shown.IsRefused() && h.namesOtherAttribute(call) == "" {
		score++
	}
	return score + h.rateValue(call.value)
}

// isDecodedElsewhere reports whether the conflict graph has all effects that call can have had on shown.
func (h *peerHistory) isDecodedElsewhere(call *peerCall) bool {
	if !call.HasIndependentKeys() || call.Action == 0 || slices.ContainsFunc(call.Operations, h.MayWriteAnyKey) ||
		call.Action.HasAny(protocol.ActionDefine|protocol.ActionTerminate|protocol.ActionCancel) {
		return false
	}
	if h.isWriteOfResult(call) || h.explainsLoss(call) {
		return false
	}
	table := graph.GetTableName(graph.GetMainOperation(h.shown.Request))
	return !call.IsSQL() || len(h.counterparts) == 0 ||
		!slices.ContainsFunc(call.Operations, func(own *graph.Operation) bool {
			return own.IsWrite() && graph.GetTableName(own) != table
		})
}

// isWriteOfResult reports whether call is a decoded write to a footprint of shown, which may have seen it.
func (h *peerHistory) isWriteOfResult(call *peerCall) bool {
	return slices.ContainsFunc(h.shown.Operations, func(own *graph.Operation) bool {
		return slices.ContainsFunc(call.Operations, func(write *graph.Operation) bool {
			return write.IsWrite() && !write.IsBookkeeping() && graph.MayOverlap(own, write) && !own.HasMissed(write)
		})
	})
}

// isExonerated reports whether call got the same unusual reply as shown without having stored it, or is a usual request
// of an earlier passing start of the script.
func (h *peerHistory) isExonerated(call *peerCall) bool {
	isEcho := call.isGained && call.tokens[call.value] || !call.IsOpaque && h.isWriteOfResult(call)
	if len(h.counterparts) > 0 && call.HasReply() && bytes.Equal(call.Received, h.shown.Received) && !isEcho {
		return !bytes.Equal(call.Received, h.counterparts[0].Request.Received)
	}
	own, script := h.GetScriptIndex(h.shown.ID.Process), h.GetScriptIndex(call.ID.Process)
	startTime, _ := h.GetLifetime(own)
	return h.getProgramName(call.Request) == h.GetProcessName(own) && h.Processes[script].WaitStatus == 0 &&
		h.HasEndedBefore(script, startTime) && !h.variables[call.key] && !call.isGained && !call.isUnfinished()
}

// rankSuspects returns the best call of each other start, the best first.
func (h *peerHistory) rankSuspects(found *finding.Finding) []*peerCall {
	calls := h.selectCalls(func(call *peerCall) bool {
		return h.isForeign(call) && mayHaveChangedPeer(call) && found.Notes[call.Request] == "" &&
			(isSamePeer(call.Request, h.shown.Request) || h.isDistinctive(call.key) && !call.IsSQL()) &&
			!h.isDecodedElsewhere(call) &&
			!h.isExonerated(call) && (h.isEarlier(call) || call.key != "")
	})
	ranks := map[*peerCall][]int{}
	for _, call := range calls {
		distance := max(call.Position-h.shown.Position, h.shown.Position-call.Position)
		ranks[call] = []int{h.scoreCall(call), min(len(call.key), 1), countMatches([]*peerCall{call}, h.isEarlier), -distance}
	}
	slices.SortFunc(calls, func(first, second *peerCall) int { return slices.Compare(ranks[second], ranks[first]) })
	isListed := map[int]bool{}
	return slices.DeleteFunc(calls, func(call *peerCall) bool {
		script := h.GetScriptIndex(call.ID.Process)
		defer func() { isListed[script] = true }()
		return isListed[script]
	})
}

// listSeries returns call and the next commands of its connection, which act on its operand in a text protocol with a
// state. It starts at an earlier change of that connection that matches as well.
func (h *peerHistory) listSeries(call *peerCall) (series []*graph.Request) {
	for _, other := range h.calls {
		if h.GetRelation(other.Request, call.Request) != graph.SameConnection || other != call && !mayHaveChangedPeer(other) {
			continue
		}
		if other.Position <= call.Position && other.key == call.key &&
			(h.scoreCall(other) >= h.scoreCall(call) || call.isUnfinished() && bytes.Equal(other.Sent, h.shown.Sent)) {
			series = append(series[max(len(series)+1-maxContextCount, 0):], other.Request)
		} else if other.Position > call.Position && len(series) <= maxContextCount && h.isEarlier(other) &&
			!other.HasIndependentKeys() &&
			!other.IsBinary() {
			series = append(series, other.Request)
		}
	}
	return series
}

// quoteSuspects lists a few programs. On a busy peer some earlier starts always share a word, and must not hide a
// concurrent one.
func (h *peerHistory) quoteSuspects(found *finding.Finding, suspects []*peerCall) {
	scriptStart, _ := h.GetLifetime(h.GetScriptIndex(h.shown.ID.Process))
	isConcurrent := func(call *peerCall) bool { return call.SendTime.After(scriptStart) && h.isEarlier(call) }
	var listed []*peerCall
	for _, call := range suspects {
		isFirstConcurrent := isConcurrent(call) && !slices.ContainsFunc(listed, isConcurrent)
		isRelated := h.scoreCall(call) > 0 || call.key != "" || isConcurrent(call) ||
			suspects[0].key == "" && call.SendTime.After(h.goodTime)
		isCovered := slices.ContainsFunc(listed, func(other *peerCall) bool {
			isRival := h.scoreCall(call) == h.scoreCall(other) && !h.goodTime.IsZero() && call.SendTime.After(h.goodTime)
			return h.getProgramName(other.Request) == h.getProgramName(call.Request) && !isRival
		})
		if isFirstConcurrent || isRelated && !isCovered && len(listed) < maxContextCount {
			listed = append(listed, call)
			h.addCalls(found, h.listSeries(call)...)
			found.ContextSteps = append(found.ContextSteps, h.NewRequestStep(call.Request, ""))
		}
	}
	if len(listed) > 0 {
		found.AddStatement("The recording does not show whether that had an effect on it.")
	}
}

// explainResult reports whether it has added the origin of the result of shown to found.
func (h *peerHistory) explainResult(found *finding.Finding, suspects []*peerCall) bool {
	suspects = slices.DeleteFunc(slices.Clone(suspects), func(call *peerCall) bool {
		return !h.hasEnoughEvidence(call) || h.isEarlier(call) && h.isBystander(call)
	})
	best := slices.DeleteFunc(slices.Clone(suspects), func(call *peerCall) bool {
		return h.scoreCall(call) < max(h.scoreCall(suspects[0]), minAttributionScore)
	})
	hasValue := len(best) > 0 && best[0].value != ""
	if !hasValue && len(h.counterparts) >= contrast.MinTestedStartCount &&
		(h.addBusyPeer(found) || h.addExpiry(found) || h.addUnknownWriter(found)) {
		return true
	}
	switch {
	case len(best) == 0:
		return h.addLateWrite(found, suspects)
	case len(best) <= maxContextCount && countMatches(best, (*peerCall).isUnfinished) == len(best):
	// Of several equal changes of one key, the last has made the state.
	case !slices.ContainsFunc(best[1:], func(call *peerCall) bool {
		return call.shape != best[0].shape || call.key == "" || call.value != best[0].value || call.IsSQL() && !call.isGained
	}):
		best = best[:1]
	default:
		return false
	}
	for _, call := range slices.Backward(best) {
		h.blameCall(found, call)
	}
	return true
}

// addRole makes call a part of found.
func (h *peerHistory) addRole(found *finding.Finding, call *peerCall, note string) {
	series := h.listSeries(call)
	h.addCalls(found, series...)
	for _, part := range series {
		found.Notes[part] = note
	}
	h.addAttribution(found, call.Request)
}

// blameCall states call with its evidence, and names the order of the requests on the key.
func (h *peerHistory) blameCall(found *finding.Finding, call *peerCall) {
	h.addRole(found, call, "comes first")
	if len(call.value) > 1 { // one character is often equal by accident
		h.addSharedValue(found, call)
	}
	if h.namesOtherAttribute(call) != "" {
		found.AddAssumption(finding.Unconfirmed, "That request has another word after the key than the script's own.")
	}
	if call.isUnfinished() {
		found.AddStatement("By then %s had sent that peer fewer requests that may change it than each of its earlier "+
			"starts that were searched.", h.GetScriptName(call.Request))
	}
	own := h.selectCalls(func(other *peerCall) bool {
		return other.key != "" && other.IsOpaque && !h.isForeign(other) && other.Position < call.Position
	})
	later := h.selectCalls(func(other *peerCall) bool {
		return other.key != "" && !h.isEarlier(other) && h.IsSameActor(other.Request, call.Request) &&
			mayHaveChangedPeer(other)
	})
	kind, isRead := finding.WriteConflict, h.shown.LooksLikeRead() || call.isGained && call.key == "" &&
		!h.shown.IsRefused()
	switch {
	case len(later) > 0:
		kind = map[bool]finding.Kind{true: finding.IntermediateRead, false: finding.LockWait}[isRead]
		h.addCalls(found, later[0].Request)
		found.Notes[later[0].Request] = "comes afterwards"
	case len(own) > 0:
		previous := own[len(own)-1].Request
		kind = map[bool]finding.Kind{true: finding.CheckThenAct, false: finding.OverwrittenWrite}[previous.LooksLikeRead()]
		h.addCalls(found, previous)
		found.Notes[previous] = cmp.Or(found.Notes[previous], "precedes both")
		if isRead == previous.LooksLikeRead() {
			kind = map[bool]finding.Kind{true: finding.ObservedWrite, false: finding.WriteConflict}[isRead]
		}
	case isRead:
		kind = finding.ObservedWrite
	}
	if found.Kind != finding.Timeout {
		found.Kind = kind
	}
}

// addLateWrite matches a request of a concurrent script that stored the missing value, or the key of this start, only
// afterward.
func (h *peerHistory) addLateWrite(found *finding.Finding, suspects []*peerCall) bool {
	for _, call := range suspects {
		hasValue := slices.ContainsFunc(slices.Collect(maps.Keys(h.lost)), func(value string) bool {
			return call.tokens[value]
		})
		if call.key != "" && h.isEarlier(call) && call.SendTime.After(h.goodTime) {
			break
		} else if !h.isEarlier(call) && (hasValue || h.goodTime.IsZero()) && h.shown.LooksLikeRead() &&
			h.HaveOverlapped(h.shown.Request, call.Request) {
			h.addRole(found, call, "comes afterwards")
			found.Kind = finding.EarlyRead
			return true
		}
	}
	return false
}

// findLastChange returns the last possible change before instant that has the key of shown, or nil.
func (h *peerHistory) findLastChange(instant time.Time) *peerCall {
	changes := h.selectCalls(func(call *peerCall) bool {
		return call.key != "" && call.SendTime.Before(instant) && mayHaveChangedPeer(call)
	})
	if len(changes) == 0 {
		return nil
	}
	return changes[len(changes)-1]
}

// addExpiry matches a usual undecoded change that was older than in any passing start, and has a number of seconds
// between those ages.
func (h *peerHistory) addExpiry(found *finding.Finding) bool {
	last := h.findLastChange(h.shown.SendTime)
	if last == nil || !last.IsOpaque || last.IsBinary() || h.Baseline.IsOfIterations() || !h.hasOperands(last) ||
		h.isForeign(last) && h.scoreCall(last) >= minAttributionScore {
		return false
	}
	var maxAge time.Duration
	for _, other := range h.counterparts {
		var previousTime time.Time
		candidates := slices.Clone(h.calls)
		for _, own := range other.Start.Requests {
			candidates = append(candidates, h.newCall(own))
		}
		for _, call := range candidates {
			if call.shape == last.shape && call.SendTime.Before(other.Request.SendTime) && call.SendTime.After(previousTime) {
				previousTime = call.SendTime
			}
		}
		maxAge = max(maxAge, other.Request.SendTime.Sub(cmp.Or(previousTime, other.Request.SendTime)))
	}
	age := h.shown.SendTime.Sub(last.SendTime)
	for _, token := range graph.ListTokens(getRequestIDPattern().ReplaceAll(graph.ExtractText(last.Sent), nil)) {
		number, _ := strconv.ParseFloat(token, 64) // a word counts as 0
		timeToLive := time.Duration(number * float64(time.Second))
		if maxAge > 0 && 2*maxAge < age && maxAge < timeToLive && timeToLive <= age {
			h.addCalls(found, last.Request)
			found.AddStatement("Where such a request was found before a passing start, it was at most %s old.",
				display.FormatDuration(maxAge))
			found.Notes[last.Request] = "last change"
			found.AddAssumption(finding.Consistent,
				"This assumes that a number in that request is a time to live in seconds, and that the value expired.")
			return true
		}
	}
	return false
}

// getRequestIDPattern matches the members of a JSON-RPC request that have a number and are no operand.
var getRequestIDPattern = graph.CompileLazily(`"(id|jsonrpc)"\s*:\s*"?[0-9.]+`)

// addUnknownWriter matches an undecoded reply that has, in place of the value of the last change, one that no request
// has.
func (h *peerHistory) addUnknownWriter(found *finding.Finding) bool {
	stored := h.selectCalls(func(call *peerCall) bool {
		return call.key != "" && h.isEarlier(call) && mayHaveChangedPeer(call) &&
			slices.ContainsFunc(slices.Collect(maps.Keys(h.lost)), func(value string) bool {
				return len(value) > 1 && call.tokens[value]
			})
	})
	words := slices.DeleteFunc(slices.Sorted(maps.Keys(h.gained)), func(value string) bool {
		return !contrast.IsStoredWord(value) || getAbsencePattern().MatchString(value)
	})
	if len(stored) == 0 || len(words) == 0 || !h.shown.IsOpaque || !h.shown.LooksLikeRead() ||
		found.Kind != finding.UnexpectedValue ||
		!contrast.HaveSameLayout(h.shown.Request, h.counterparts[0].Request) ||
		slices.ContainsFunc(h.calls, func(call *peerCall) bool { return call.isGained && mayHaveChangedPeer(call) }) {
		return false
	}
	last := stored[len(stored)-1]
	found.Kind, found.Notes[last.Request] = finding.ExternalWrite, "last known value"
	h.addCalls(found, last.Request)
	found.AddStatement("No request with the new value of that reply was found.")
	return true
}

// addBusyPeer matches a wait during which the peer answered nobody, behind a request that is new or always slow.
func (h *peerHistory) addBusyPeer(found *finding.Finding) bool {
	waited := found.UnblockedWait
	if waited == nil || waited.Request != h.shown.Request || found.Kind != finding.Timeout || h.shown.WaitsForMessage() ||
		h.shown.shape != h.newCall(h.counterparts[0].Request).shape && !h.shown.IsOpaque {
		return false
	}
	outstanding := h.newPeerActivity(waited).outstanding
	index := slices.IndexFunc(h.calls, func(call *peerCall) bool {
		return len(outstanding) > 0 && call.Request == outstanding[0]
	})
	if index < 0 {
		return false
	}
	first := h.calls[index]
	isAhead := h.isForeign(first) && !first.IsSQL() && !first.SendTime.After(waited.Start)
	if !isAhead || slices.ContainsFunc(h.calls, func(call *peerCall) bool {
		isAnswered := call.HasReply() && call.SendTime.After(first.SendTime.Add(graph.TimeTolerance)) &&
			call.ReplyTime.Before(waited.End)
		isUsuallyQuick := call.HasReply() && bytes.Equal(call.Sent, first.Sent) &&
			4*call.ReplyTime.Sub(call.SendTime) < waited.GetDuration()
		return isSamePeer(call.Request, first.Request) && (isAnswered || isUsuallyQuick)
	}) {
		return false
	}
	h.addCalls(found, first.Request)
	found.AddStatement("That had no reply yet, and no later request was found that the peer answered during the wait.")
	found.Notes[first.Request] = "has no reply at that time"
	h.addAttribution(found, first.Request)
	return true
}
