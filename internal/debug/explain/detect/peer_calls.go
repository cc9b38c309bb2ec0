package detect

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/graph"
)

// Where no decoded conflict explains a result, each request of another actor is compared with it in three independent
// ways: it has the key of the deciding request, it has a value that the reply gained or lost, or the passing starts met
// no such request. That needs no decoder, and also finds a write through a trigger, a view or another URL.

// peerCall is a request near the deciding one, with what links the two.
type peerCall struct {
	*graph.Request
	tokens contrast.TokenSet
	// shape is equal for requests that differ only in numbers and in the operands of the compared starts.
	shape string
	// key and value are the shared tokens, or empty. isGained tells a value of the reply from one that it lacks.
	key, value string
	isGained   bool
	// isNew means that no request of its shape preceded a passing start, and isUntimely that none came in the middle of
	// one.
	isNew, isUntimely bool
	// requestCount is that of its script before the deciding request, and usualCount the least of its program's earlier
	// starts.
	requestCount, usualCount int
}

func (c *peerCall) isUnfinished() bool { return c.requestCount < c.usualCount }

// peerHistory holds the requests around shown, a request of the failing script.
type peerHistory struct {
	*FailureDetector
	shown        *peerCall
	counterparts []contrast.Counterpart
	// calls are in order of effect, and include those of the failing script.
	calls []*peerCall
	// variables are the operands that vary between starts. gained and lost are the differences of the reply from the
	// passing ones.
	variables, gained, lost contrast.TokenSet
	// ownWords has the words of the shapes of the failing script's requests.
	ownWords contrast.TokenSet
	// assignedIDs is the result of listAssignedIDs.
	assignedIDs []string
	// lastPassingTime is when a passing start last made the request, and goodTime when one last did so with the same key.
	lastPassingTime, goodTime time.Time
}

func (d *FailureDetector) newPeerHistory(shown *graph.Request) *peerHistory {
	const maxEarlierCount, maxLaterCount = 4 * graph.MaxSearchDistance, graph.MaxSearchDistance
	h := &peerHistory{FailureDetector: d, counterparts: d.Baseline.ListCounterparts(shown),
		variables:       d.Baseline.ListVariables(),
		lastPassingTime: d.Baseline.FindLastPassingTime(shown)}
	h.shown = h.newCall(shown)
	if h.gained, h.lost = d.Baseline.CompareValues(shown); d.Baseline == nil {
		h.gained = h.listDecidingValues()
	}
	for _, other := range d.Requests[max(shown.Position-maxEarlierCount, 0):min(shown.Position+maxLaterCount,
		len(d.Requests))] {
		isSession := other.IsNotification || other.IsSessionSetup() || other.IsSessionEnd() ||
			len(other.Sent) > 0 && len(bytes.TrimSpace(graph.TrimSessionEnd(other.Sent))) == 0
		if other != shown && !other.IsFile && !isSession && (isSamePeer(other, shown) || !shown.HasIndependentKeys()) {
			h.calls = append(h.calls, h.newCall(other))
		}
	}
	h.ownWords = contrast.NewTokenSet([]byte(h.shown.shape))
	for _, own := range h.selectCalls(func(call *peerCall) bool { return !h.isForeign(call) }) {
		maps.Copy(h.ownWords, contrast.NewTokenSet([]byte(own.shape)))
	}
	h.assignedIDs = h.listAssignedIDs()
	h.matchKeys()
	h.compareWithPassingStarts()
	return h
}

func (h *peerHistory) newCall(subject *graph.Request) *peerCall {
	return &peerCall{Request: subject, tokens: contrast.ListSentTokens(subject),
		shape: contrast.DescribeShape(subject, h.variables)}
}

func isSamePeer(first, second *graph.Request) bool {
	return first.Channel == second.Channel || first.Address == second.Address
}

func (h *peerHistory) isForeign(call *peerCall) bool {
	return !h.IsSameActor(call.Request, h.shown.Request) && !isSameLibrary(call.Request, h.shown.Request)
}

func (h *peerHistory) isEarlier(call *peerCall) bool {
	return call.Position < h.shown.Position || call.SendTime.Before(h.shown.GetEndTime())
}

func (h *peerHistory) selectCalls(isSelected func(*peerCall) bool) []*peerCall {
	return slices.DeleteFunc(slices.Clone(h.calls), func(call *peerCall) bool { return !isSelected(call) })
}

// mayHaveChangedPeer reports whether call may have changed any state.
func mayHaveChangedPeer(call *peerCall) bool {
	if call.IsOpaque {
		return !call.LooksLikeRead() && (call.HasReply() || len(call.tokens) > 0 || !call.IsUndecoded)
	}
	return !call.IsFailed() &&
		(call.HasMutation() || call.Action.HasAny(protocol.ActionDefine|protocol.ActionTerminate|protocol.ActionCancel))
}

// minKeySize is that of the shortest token that two different requests do not share by accident.
const minKeySize = 3

// maxEarlierRequestCount bounds the earlier requests of a script that may have selected the key of a later one.
const maxEarlierRequestCount = 4

// listAssignedIDs returns the numbers in shown, an undecoded change without another operand, that an earlier reply gave
// the script and that differ in some passing start. The number of a job is one.
func (h *peerHistory) listAssignedIDs() []string {
	if !h.shown.IsUndecoded || h.shown.IsBinary() || h.shown.LooksLikeRead() ||
		contrast.CountOperands(h.shown.Request) > 0 {
		return nil
	}
	earlier, _ := h.SelectActorRequests(h.shown.Request, maxEarlierRequestCount, func(own *graph.Request) bool {
		return isSamePeer(own, h.shown.Request)
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.shown.tokens)), func(token string) bool {
		wasAssigned := func(own *graph.Request) bool { return contrast.ListOwnTokens(own)[token] }
		lacksToken := func(other contrast.Counterpart) bool { return !contrast.ListSentTokens(other.Request)[token] }
		return !isNumber(token) || !slices.ContainsFunc(earlier, wasAssigned) ||
			!slices.ContainsFunc(h.counterparts, lacksToken)
	})
}

// listKeyTokens returns the operands of shown. Those that vary between starts count alone if a change has one, or if
// they select what is read. A connection may also have selected its key by an earlier request.
func (h *peerHistory) listKeyTokens(changes []*peerCall) (keys []string, isVariable bool) {
	if len(h.assignedIDs) > 0 {
		return slices.Clone(h.assignedIDs), true
	}
	earlier, _ := h.SelectActorRequests(h.shown.Request, maxEarlierRequestCount, func(own *graph.Request) bool {
		return isSamePeer(own, h.shown.Request) && !own.HasIndependentKeys()
	})
	arguments := contrast.NewTokenSet([]byte(strings.Join(h.Processes[h.GetScriptIndex(h.shown.ID.Process)].Argv, " ")))
	for _, own := range append([]*graph.Request{h.shown.Request}, earlier...) {
		for token := range contrast.ListSentTokens(own) {
			isShared := slices.ContainsFunc(changes, func(call *peerCall) bool {
				return call.tokens[token] && h.isForeign(call)
			})
			isSelector := arguments[token] && own == h.shown.Request && own.LooksLikeRead()
			if h.variables[token] && (isSelector || isShared && len(token) >= minKeySize) {
				keys = append(keys, token)
			}
		}
		if len(keys) > 0 {
			return keys, true
		}
	}
	// The decoded footprints of a key-value store already say which requests concern its constant keys.
	return slices.DeleteFunc(slices.Collect(maps.Keys(h.shown.tokens)), func(token string) bool {
		return len(token) < minKeySize || h.isSyntax(token) ||
			h.shown.HasIndependentKeys() && (!h.shown.IsSQL() || isSQLKeyword(token))
	}), false
}

// isSyntax reports whether token is the verb of shown or, in an undecoded JSON request, its method or a member's name.
func (h *peerHistory) isSyntax(token string) bool {
	shown := h.shown
	isMethod := token == shown.GetVerb() || strings.HasSuffix(token, "."+shown.GetVerb())
	return !shown.IsBinary() && bytes.HasPrefix(shown.Sent, []byte(token)) ||
		shown.IsUndecoded && bytes.HasPrefix(shown.Sent, []byte("{")) && (isMethod || isJSONName(shown.Sent, token))
}

// matchKeys gives a key to the calls that share about as much with shown as any change does. A token counts by its
// rarity.
func (h *peerHistory) matchKeys() {
	const minScoreShare = 0.8
	changes := h.selectCalls(mayHaveChangedPeer)
	keys, isVariable := h.listKeyTokens(changes)
	hasKey := func(call *peerCall, key string) bool {
		return call.tokens[key] && (isSamePeer(call.Request, h.shown.Request) || h.isDistinctive(key)) &&
			(len(h.assignedIDs) == 0 || len(key) >= minKeySize || bytes.Equal(call.Sent, h.shown.Sent))
	}
	weights := map[string]float64{}
	for _, key := range keys {
		if count := countMatches(changes, func(call *peerCall) bool { return hasKey(call, key) }); count > 0 {
			weights[key] = math.Log(2 * float64(len(changes)) / float64(count))
		}
	}
	slices.SortFunc(keys, func(first, second string) int {
		return cmp.Or(cmp.Compare(weights[second], weights[first]), len(second)-len(first), cmp.Compare(first, second))
	})
	keys = slices.Compact(keys)
	if !isVariable {
		h.goodTime = h.findGoodTime(keys)
	}
	scores, bestScore := map[*peerCall]float64{}, 0.0
	for _, call := range h.calls {
		for _, key := range keys {
			if weights[key] > 0 && hasKey(call, key) {
				call.key, scores[call] = cmp.Or(call.key, key), scores[call]+weights[key]
			}
		}
		if mayHaveChangedPeer(call) && (h.isForeign(call) || !isVariable) && call.shape != h.shown.shape {
			bestScore = max(bestScore, scores[call])
		}
	}
	for call, score := range scores {
		if score < minScoreShare*bestScore {
			call.key = ""
		}
	}
}

// findGoodTime returns when a passing start last made the request shown with each of keys that is also an argument of
// the failing script. Most starts may share a key that others lack.
func (h *peerHistory) findGoodTime(keys []string) (goodTime time.Time) {
	arguments := h.Processes[h.GetScriptIndex(h.shown.ID.Process)].Argv
	for _, other := range h.counterparts {
		tokens, sendTime := contrast.ListSentTokens(other.Request), other.Request.SendTime
		isMissing := func(key string) bool { return !tokens[key] && slices.Contains(arguments, key) && !h.variables[key] }
		if sendTime.After(goodTime) && sendTime.Before(h.shown.SendTime) && !slices.ContainsFunc(keys, isMissing) {
			goodTime = h.alignSendTime(other.Request)
		}
	}
	return goodTime
}

// alignSendTime returns the send time of passing, a request of a passing start, as calls have it if that start is among
// them too. The clocks of the two recordings are aligned separately.
func (h *peerHistory) alignSendTime(passing *graph.Request) time.Time {
	const maxDifference = time.Millisecond
	for _, call := range h.calls {
		if call.SendTime.Sub(passing.SendTime).Abs() < maxDifference && call.Access == passing.Access &&
			bytes.Equal(call.Sent, passing.Sent) {
			return call.SendTime
		}
	}
	return passing.SendTime
}

// isDistinctive reports whether a token can link requests to different peers.
func (h *peerHistory) isDistinctive(token string) bool {
	const minSize = 5
	return len(token) >= minSize && (h.variables[token] || graph.RemoveDigits(token) != token && h.isNamed(token))
}

// isNamed reports whether the script's message has token.
func (h *peerHistory) isNamed(token string) bool {
	return len(token) > 2 && graph.ContainsWord(h.Failure.Summary, token)
}

func countMatches[T any](elements []T, isMatch func(T) bool) (count int) {
	for _, element := range elements {
		if isMatch(element) {
			count++
		}
	}
	return count
}

// isInMiddleOf reports whether call came between the first request of a start to its peer and last, one of the start's
// requests.
func isInMiddleOf(call *peerCall, requests []*graph.Request, last *graph.Request) bool {
	first := requests[slices.IndexFunc(requests, func(own *graph.Request) bool { return own == last || !own.IsFile })]
	return call.GetEndTime().After(first.SendTime) && call.SendTime.Before(last.GetEndTime())
}

// compareWithPassingStarts sets what is unusual about each call, and its value.
func (h *peerHistory) compareWithPassingStarts() {
	usualTokens, isUsualInMiddle, isUsualOfProgram := map[string]contrast.TokenSet{}, map[string]bool{}, map[string]bool{}
	addUsual := func(call *peerCall) {
		if usualTokens[call.shape] == nil {
			usualTokens[call.shape] = contrast.TokenSet{}
		}
		maps.Copy(usualTokens[call.shape], call.tokens)
	}
	for _, other := range h.counterparts {
		for _, own := range other.Start.Requests {
			addUsual(h.newCall(own))
		}
	}
	for _, call := range h.calls {
		if call.SendTime.Before(h.lastPassingTime) && (call.key == "" || !h.goodTime.IsZero()) {
			addUsual(call)
			isUsualOfProgram[h.getProgramName(call.Request)+" "+call.shape] = true
		}
		isUsualInMiddle[call.shape] = isUsualInMiddle[call.shape] || (call.key != "" || h.goodTime.IsZero()) &&
			slices.ContainsFunc(h.counterparts, func(other contrast.Counterpart) bool { return h.hasInterrupted(call, other) })
	}
	ownRequests := h.ByScript[h.GetScriptIndex(h.shown.ID.Process)]
	for _, call := range h.calls {
		program := h.getProgramName(call.Request)
		isNewSender := call.key != "" && !isUsualOfProgram[program+" "+call.shape] &&
			program != h.getProgramName(h.shown.Request)
		call.isNew = len(h.counterparts) > 0 && (usualTokens[call.shape] == nil || isNewSender)
		call.isUntimely = len(h.counterparts) > 0 && !h.Baseline.IsOfIterations() && !isUsualInMiddle[call.shape] &&
			isInMiddleOf(call, ownRequests, h.shown.Request)
		h.matchValue(call, usualTokens[call.shape])
	}
	h.countRequests()
}

// hasInterrupted reports whether call is another script's request in the middle of a passing start, with an operand of
// that start.
func (h *peerHistory) hasInterrupted(call *peerCall, other contrast.Counterpart) bool {
	if h.Processes[call.ID.Process].Key.Script == other.Start.Processes[other.Start.Script].Key.Script ||
		!isInMiddleOf(call, other.Start.Requests, other.Request) {
		return false
	}
	for token := range contrast.ListSentTokens(other.Request) {
		if call.tokens[token] && (h.variables[token] || !h.goodTime.IsZero()) {
			return true
		}
	}
	return false
}

// matchValue finds the longest difference of the reply that call has. A value that such requests also had before
// passing starts, which are among usual, is one that they store and do not remove.
func (h *peerHistory) matchValue(call *peerCall, usual contrast.TokenSet) {
	const minLostSize = 3
	tokens := maps.Clone(call.tokens)
	if call.IsOpaque && !h.shown.IsRefused() { // the peer may have assigned the value, as an identifier
		for token := range contrast.ListReceivedTokens(call.Request) {
			tokens[token] = tokens[token] || h.gained[token] && graph.RemoveDigits(token) != token
		}
	}
	for token, isPresent := range tokens {
		isLinked := isPresent && (h.gained[token] || h.lost[token] && !usual[token] && len(token) >= minLostSize) &&
			(isSamePeer(call.Request, h.shown.Request) || h.isDistinctive(token))
		if isLinked && cmp.Or(h.rateValue(token)-h.rateValue(call.value), len(token)-len(call.value),
			cmp.Compare(token, call.value)) > 0 {
			call.value, call.isGained = token, h.gained[token]
		}
	}
}

// rateValue is highest for a value that the script's message names.
func (h *peerHistory) rateValue(value string) int {
	switch {
	case value == "":
		return 0
	case h.isNamed(value):
		return 3
	default:
		return 2
	}
}

// countRequests finds the starts that had stopped short at the peer, as the holder of a lock or a lease has.
func (h *peerHistory) countRequests() {
	const minStartCount = 2
	calls := h.selectCalls(func(call *peerCall) bool {
		return h.isEarlier(call) && !h.IsOwn(call.ID.Process) && isSamePeer(call.Request, h.shown.Request) &&
			mayHaveChangedPeer(call)
	})
	groups, usualCounts := groupByScript(h.Reader, calls, func(call *peerCall) int { return call.ID.Process }),
		map[string][]int{}
	for _, group := range groups {
		last := group[len(group)-1]
		if last.SendTime.Before(h.lastPassingTime) && h.HasEndedBefore(h.GetScriptIndex(last.ID.Process), h.shown.SendTime) {
			usualCounts[h.getProgramName(last.Request)] = append(usualCounts[h.getProgramName(last.Request)], len(group))
		}
	}
	for _, group := range groups {
		last := group[len(group)-1]
		if counts := usualCounts[h.getProgramName(last.Request)]; len(counts) >= minStartCount {
			last.requestCount, last.usualCount = len(group), slices.Min(counts)
		}
	}
}
