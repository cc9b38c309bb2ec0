package contrast

import (
	"bytes"
	"slices"
	"strings"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/replay/counterfactual"
	"reprise/internal/replay/counterfactual/reply"
)

// A reply repeats parts of the requests and arguments of its own start: an identifier, a key, a stored value. Those are
// replaced by what the compared start had in their place. A wrong result cannot mislead, since the script then does not
// pass.

// AdaptReply returns the reply of the counterpart as the compared start would have got it.
func (c Counterpart) AdaptReply() []byte {
	const maxEarlierCount = 32
	substitutes := map[string]string{}
	addSubstitutes(substitutes, formatCommand(c.Start.Processes[c.Start.Script].Argv), formatCommand(c.baseline.argv))
	requests := c.baseline.own.requests
	end := slices.Index(requests, c.own)
	for _, earlier := range requests[max(end-maxEarlierCount, 0):end] {
		for _, other := range c.baseline.ListCounterparts(earlier) {
			if other.Start == c.Start {
				addSubstitutes(substitutes, other.Request.GetSentContent(), earlier.GetSentContent())
			}
		}
	}
	addSubstitutes(substitutes, c.Request.GetSentContent(), c.own.GetSentContent())
	return adaptReply(c.Request, c.own.Sent, substitutes)
}

func formatCommand(argv []string) []byte { return []byte(strings.Join(argv, " ")) }

// FindReply returns the adapted reply to the request of a passing start that is most like sent, or nil. It answers the
// requests that a replay makes after it has got past the failure.
func (b *Baseline) FindReply(sent []byte) []byte {
	if b == nil {
		return nil
	}
	content := (&graph.Request{Sent: sent}).GetSentContent()
	const minSimilarity = 0.3
	fingerprint, bestScore := NewFingerprint(content), minSimilarity
	var best *graph.Request
	for _, start := range b.starts[:min(len(b.starts), MinStartCount)] {
		for _, donor := range start.Requests {
			if donor.Received == nil || graph.IsText(sent) && !counterfactual.IsSimilar(donor.Sent, sent) {
				continue
			}
			if score := fingerprint.MeasureSimilarity(NewFingerprint(donor.GetSentContent())); score > bestScore {
				best, bestScore = donor, score
			}
		}
	}
	// A request may take several sends, and its start has no reply.
	if best == nil || 4*len(sent) < 3*len(best.Sent) || len(graph.GetBody(sent)) == 0 &&
		len(graph.GetBody(best.Sent)) > 0 {
		return nil
	}
	substitutes := map[string]string{}
	addSubstitutes(substitutes, best.GetSentContent(), content)
	return adaptReply(best, sent, substitutes)
}

// addSubstitutes maps each token of donor that own lacks to the token that own has at the same distance from a common
// one.
func addSubstitutes(substitutes map[string]string, donor, own []byte) {
	donorTokens, ownTokens := listTokens(donor), listTokens(own)
	next := 0 // the index in ownTokens that corresponds to the current token
	for _, token := range donorTokens {
		rest := ownTokens[next:]
		if distance := slices.Index(rest, token); distance == 0 || distance > 0 && len(token) > 1 {
			next += distance + 1
		} else if len(rest) > 0 && (len(rest[0]) == 1 || !slices.Contains(donorTokens, rest[0])) {
			if len(token) > 1 || graph.IsText(donor) {
				substitutes[token] = rest[0]
			}
			next++
		}
	}
}

func adaptReply(donor *graph.Request, sent []byte, substitutes map[string]string) []byte {
	format := reply.FindFormat(donor.ProtocolName)
	hasFixedSize := !reply.HasFormat(donor.ProtocolName) && !graph.IsText(donor.Received)
	adapted := format.MapValues(donor.Received, func(value []byte) []byte {
		return getTokenPattern().ReplaceAllFunc(value, func(token []byte) []byte {
			return replaceToken(token, substitutes, hasFixedSize)
		})
	})
	if adapted == nil {
		adapted = bytes.Clone(donor.Received)
	}
	if hasFixedSize {
		copyIdentifiers(adapted, donor.Sent, sent)
	}
	return adapted
}

// copyIdentifiers finds the runs of bytes in which the headers of two requests differ, and replaces each in the header
// of adapted.
func copyIdentifiers(adapted, donor, own []byte) {
	const maxHeaderSize = 24
	header, limit := adapted[:min(len(adapted), maxHeaderSize)], min(len(donor), len(own), maxHeaderSize)
	for end := 0; end < limit; end++ {
		start := end
		for end < limit && donor[end] != own[end] {
			end++
		}
		if end-start == 1 && start > 0 { // a counter; one byte alone would match by accident
			start--
		}
		if offset := bytes.Index(header, donor[start:end]); end-start > 1 && offset >= 0 {
			copy(header[offset:], own[start:end])
		}
	}
}

// replaceToken keeps the size of a token in a binary reply. There the first byte of the next field may be a part of it.
func replaceToken(token []byte, substitutes map[string]string, hasFixedSize bool) []byte {
	const minPrefixSize = 4
	for size := len(token); size == len(token) || hasFixedSize && size >= minPrefixSize; size-- {
		if substitute := substitutes[string(token[:size])]; substitute != "" && (!hasFixedSize || len(substitute) == size) {
			return append([]byte(substitute), token[size:]...)
		}
	}
	return token
}
