package detect

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/graph"
)

// A rare request with the right key is often harmless, and then matches best if the true writer was not recorded.
// These checks ask whether it can account for the reply. One that cannot is only quoted.

// isBystander reports whether call addresses something else than shown does, or leaves its value unexplained.
func (h *peerHistory) isBystander(call *peerCall) bool {
	isRead := h.shown.LooksLikeRead() && !h.shown.IsRefused()
	if (isRead || h.shown.IsBinary()) && h.sharesOnlyValue(call) || isJSONName(call.Sent, h.namesOtherAttribute(call)) {
		return true
	} else if !h.shown.HasReply() || h.isNamed(call.value) {
		return false
	} else if isRead && h.isSuperseded(call) || h.lacksElement(call) {
		return true
	}
	isReplaced := isRead && h.hasUnexplainedReplacement()
	switch {
	case !call.IsOpaque:
		return isReplaced || h.isMissedWrite(call)
	case call.value != "" || call.key == "":
		return isReplaced && (call.isGained || call.value == "")
	case !h.hasOwnOperand(call): // a deletion or a reset may change all that belongs to its key
		return false
	case isRead || h.shown.IsBinary():
		return isReplaced || h.lacksSelector(call)
	default:
		return !contrast.HaveSameVerb(call.Request, h.shown.Request) && !call.isUnfinished() || h.lacksQualifiedKey(call)
	}
}

// isSuperseded reports whether call is an undecoded change without a value of the reply, and a later change of the same
// verb has the key and such a value.
func (h *peerHistory) isSuperseded(call *peerCall) bool {
	return call.IsOpaque && call.value == "" && slices.ContainsFunc(h.calls, func(later *peerCall) bool {
		return later.Position > call.Position && h.isEarlier(later) && later.isGained && len(later.value) > 1 &&
			mayHaveChangedPeer(later) && contrast.HaveSameVerb(later.Request, call.Request) && later.tokens[call.key]
	})
}

// lacksElement reports whether shown took the next element of an undecoded queue in a loop, as it had before, and call
// has none of the new words of that element.
func (h *peerHistory) lacksElement(call *peerCall) bool {
	return h.Baseline.IsOfIterations() && h.shown.IsUndecoded && !h.shown.IsBinary() && !h.shown.IsRefused() &&
		h.lacksOperands() && call.key == "" && len(call.value) <= 1 && len(h.counterparts) > 0 &&
		contrast.HaveSameLayout(h.shown.Request, h.counterparts[0].Request) &&
		slices.ContainsFunc(slices.Collect(maps.Keys(h.gained)), contrast.IsStoredWord)
}

// namesOtherAttribute returns the token after which shown, an undecoded text, selects an attribute and call stores the
// value of the reply under another. Otherwise it returns "".
func (h *peerHistory) namesOtherAttribute(call *peerCall) string {
	if !call.isGained || !call.IsOpaque || !h.shown.IsOpaque || h.shown.IsBinary() || !h.shown.LooksLikeRead() {
		return ""
	}
	own, other := graph.ListTokens(h.shown.Sent), graph.ListTokens(call.Sent)
	received := contrast.ListReceivedTokens(h.shown.Request)
	for index := 1; index < len(own); index++ {
		label, attribute := own[index-1], own[index]
		next := slices.Index(other, label) + 1
		if next > 0 && next < len(other) && !call.tokens[attribute] && attribute != h.shown.GetVerb() &&
			!isNumber(attribute) && !received[other[next]] && (label == call.key || isJSONName(h.shown.Sent, label)) &&
			!h.variables[attribute] {
			return label
		}
	}
	return ""
}

// sharesOnlyValue reports whether call is an undecoded request with a value of the reply, and without the operand by
// which shown selects that. Many keys have the same value, such as "down".
func (h *peerHistory) sharesOnlyValue(call *peerCall) bool {
	return call.IsOpaque && call.value != "" && call.key == "" && isSamePeer(call.Request, h.shown.Request) &&
		(h.shown.IsBinary() || contrast.CountOperands(h.shown.Request) > 0) && !h.mayConcernAnyKey(call)
}

// isMissedWrite reports whether call is a decoded write to a footprint of shown, which has read another value.
func (h *peerHistory) isMissedWrite(call *peerCall) bool {
	return graph.HasReadWriteOf(h.shown.Request, call.Request) && !h.isWriteOfResult(call)
}

// hasOwnOperand reports whether call has a word besides its verb that the failing script never sent. The payload of a
// command is none.
func (h *peerHistory) hasOwnOperand(call *peerCall) bool {
	shape := call.shape
	if call.IsOpaque && !call.IsBinary() {
		line, _, _ := bytes.Cut(call.Sent, []byte("\n"))
		shape = contrast.DescribeShape(&graph.Request{Sent: line}, h.variables)
	}
	words := strings.Fields(shape)
	if !call.IsBinary() {
		words = words[min(len(words), 1):]
	}
	return slices.ContainsFunc(words, func(word string) bool { return !h.ownWords[word] && word != call.GetVerb() })
}

// lacksQualifiedKey reports whether shown has the key of call with a prefix or in a path, and call does not.
func (h *peerHistory) lacksQualifiedKey(call *peerCall) bool {
	for token := range h.shown.tokens {
		if strings.Contains(token, call.key) && !call.tokens[token] && strings.ContainsAny(token, ":/") {
			return true
		}
	}
	return false
}

// explainsLoss reports whether call is a decoded removal from the footprint of shown, whose reply has only lost values.
// A removal that names one of those must name all. One by range, such as LTRIM, names none, and so no trial can undo
// it.
func (h *peerHistory) explainsLoss(call *peerCall) bool {
	if call.IsOpaque || call.IsSQL() || !call.Action.HasAny(protocol.ActionDelete) || len(h.counterparts) == 0 ||
		!graph.HasReadWriteOf(h.shown.Request, call.Request) {
		return false
	}
	for value := range h.gained {
		if value != "0" {
			return false
		}
	}
	for value := range h.lost {
		if contrast.IsStoredWord(value) && !call.tokens[value] && (call.value != "" || h.hasOwnOperand(call)) {
			return false
		}
	}
	return true
}

var (
	getPlainValuePattern = graph.CompileLazily(`^([a-z]{3,}|[1-9][0-9]+)$`)
	getAbsencePattern    = graph.CompileLazily(`^(none|null|nil|not|found|missing|unknown|unset|empty|default)$`)
)

// hasUnexplainedReplacement reports whether the reply has lost a value, and gained one that no change had sent.
func (h *peerHistory) hasUnexplainedReplacement() bool {
	const minBinarySize = 4
	for value := range h.gained {
		if len(h.lost) > 0 && getPlainValuePattern().MatchString(value) && !getAbsencePattern().MatchString(value) &&
			(!h.shown.IsBinary() || len(value) >= minBinarySize) &&
			contrast.ReplacesToken(h.shown.Request, h.counterparts[0].Request, value, h.lost) &&
			!slices.ContainsFunc(h.calls, func(call *peerCall) bool { return call.tokens[value] && mayHaveChangedPeer(call) }) {
			return true
		}
	}
	return false
}

// lacksSelector reports whether call lacks a constant word by which shown selects what it reads, such as a prefix, a
// collection or an attribute. In a binary request, only a word that the reply repeats is known to be no option.
func (h *peerHistory) lacksSelector(call *peerCall) bool {
	replies := h.shown.Received
	if len(h.counterparts) > 0 {
		replies = slices.Concat(replies, h.counterparts[0].Request.Received)
	}
	for token := range h.shown.tokens {
		isSelector := !h.variables[token] && token != h.shown.GetVerb() && getPlainValuePattern().MatchString(token) &&
			(!h.shown.IsBinary() || bytes.Contains(replies, []byte(token)))
		if isSelector && !bytes.Contains(call.Sent, []byte(token)) {
			return true
		}
	}
	return false
}
