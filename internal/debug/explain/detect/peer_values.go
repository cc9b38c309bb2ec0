package detect

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// With few passing starts, many requests look new. A call then also needs the operands of the deciding request. With
// none, it needs those and the value on which the script failed.

// FindSenderOfValue returns a finding in which another actor sent the operands and the value of an undecoded read, or
// nil. known is the cause so far, or nil. Either that or the script's message must link the read to the failure.
func (d *FailureDetector) FindSenderOfValue(known *finding.Finding) *finding.Finding {
	shown := d.findLastResult(known)
	if shown == nil || !shown.IsOpaque || !shown.LooksLikeRead() || shown.IsRefused() || !shown.HasReply() ||
		isLinked(known) && !known.IsShownIn(shown) {
		return nil
	}
	subject := graph.GetMainOperation(shown)
	found := finding.NewFinding(finding.UnexpectedValue, subject, "%s", d.DescribeResult(shown))
	found.Subject, found.Notes[shown] = subject, "decides the failure"
	if known.IsShownIn(shown) {
		found.CopyLinks(known)
	}
	h := d.newPeerHistory(shown)
	isNamed := slices.ContainsFunc(slices.Collect(maps.Keys(h.gained)), h.isNamed)
	if found.GetEffect() < finding.EffectAvoided {
		if !isNamed {
			return nil
		}
		found.AddEvidence(finding.QuotedInMessage)
	}
	suspects := slices.DeleteFunc(h.rankSuspects(found), func(call *peerCall) bool {
		return !call.isGained || !h.isEarlier(call)
	})
	if !h.addLostUpdate(found) && !h.explainResult(found, suspects) {
		return nil
	}
	return found
}

// listDecidingValues returns the values in the reply to shown that the script's message names, or else its only one.
func (h *peerHistory) listDecidingValues() contrast.TokenSet {
	values := contrast.ListOwnTokens(h.shown.Request)
	maps.DeleteFunc(values, func(token string, _ bool) bool {
		return isJSONName(h.shown.Received, token) || getStatusPattern().MatchString(token) ||
			getAbsencePattern().MatchString(token)
	})
	named := maps.Clone(values)
	maps.DeleteFunc(named, func(token string, _ bool) bool { return !h.isNamed(token) })
	if len(named) == 0 && len(values) == 1 {
		return values
	}
	return named
}

var getStatusPattern = graph.CompileLazily(`(?i)^(ok|true|false|success|value|end|0|200)$`)

func isJSONName(message []byte, token string) bool {
	return token != "" && bytes.Contains(message, []byte(`"`+token+`":`))
}

func isNumber(token string) bool {
	_, err := strconv.ParseUint(token, 10, 64)
	return err == nil
}

// hasEnoughEvidence reports whether the comparisons that select call count, given the number of passing starts.
func (h *peerHistory) hasEnoughEvidence(call *peerCall) bool {
	hasStarts := h.Baseline != nil && !h.Baseline.IsOfIterations()
	switch {
	case hasStarts && len(h.counterparts) >= contrast.MinStartCount:
		return true
	case call.key == "" && call.IsHTTP(): // any POST may change any resource
		return call.value != "" && len(h.counterparts) >= contrast.MinTestedStartCount || h.isWriteOfResult(call) &&
			!slices.ContainsFunc(call.Operations, (*graph.Operation).HasUnknownFootprint) && call.Action != 0
	case !call.IsOpaque && h.isWriteOfResult(call):
		return true
	case call.key == "":
		return len(h.counterparts) >= contrast.MinTestedStartCount
	default:
		return h.hasOperands(call)
	}
}

// hasOperands reports whether call has the first name in shown and, if that is a read of a line protocol, its numbers.
// Without a passing start it must have each operand, since nothing shows which of them select the reply.
func (h *peerHistory) hasOperands(call *peerCall) bool {
	if !h.shown.IsOpaque || h.variables[call.key] {
		return true
	}
	arguments := h.Processes[h.GetScriptIndex(h.shown.ID.Process)].Argv
	isLineRead := !h.shown.IsBinary() && h.shown.LooksLikeRead() && !bytes.HasPrefix(h.shown.Sent, []byte("{"))
	hasName := false
	for _, token := range graph.ListTokens(graph.ExtractText(h.shown.Sent)) {
		isName := !isNumber(token) && len(token) > 3 &&
			(strings.ContainsAny(token, "0123456789") || slices.Contains(arguments, token))
		isOperand := !isNumber(token) && (token != h.shown.GetVerb() || len(h.shown.tokens) == 1) &&
			!isJSONName(h.shown.Sent, token)
		isNeeded := isName && !hasName || isNumber(token) && isLineRead || isOperand && len(h.counterparts) == 0
		if hasName = hasName || isName; isNeeded && !call.tokens[token] {
			return false
		}
	}
	return true
}

// addProducer matches a decoded pop whose element only one request had pushed, and that of another actor.
func (h *peerHistory) addProducer(found *finding.Finding) bool {
	pop := graph.FindLast(h.shown.Operations, isPopOfElement)
	if pop == nil {
		return false
	}
	push := h.findOnlyPush(pop)
	if push == nil {
		return false
	}
	found.Kind, found.IsOrdered, found.Notes[push.Request] = finding.ObservedWrite, true, "adds the element"
	found.AddStatement("%s pushed that element: %s.", h.GetActorName(push.Request, pop.Request),
		h.FormatSent(push.Request))
	// Another element also changes what the script goes on to read, so the trial does not tell the two apart.
	if last := h.findLastResult(nil); last != nil && last.Position > pop.Position && !h.isElementNamed(pop) {
		found.AddAssumption(finding.Unconfirmed, "The failure may depend on a later result instead: %s.",
			h.FormatRequest(last))
	}
	return true
}

// isElementNamed reports whether the script's message has a token of the element that pop took.
func (h *peerHistory) isElementNamed(pop *graph.Operation) bool {
	return slices.ContainsFunc(graph.ListTokens(pop.Value.Bytes), func(token string) bool {
		return h.isNamed(token) && !isJSONName(pop.Value.Bytes, token)
	})
}
