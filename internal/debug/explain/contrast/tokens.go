package contrast

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/replay/counterfactual/reply"
)

// TokenSet holds the words, numbers, addresses and paths of a message, and the components of its paths.
type TokenSet map[string]bool

// NewTokenSet returns the tokens of text.
func NewTokenSet(text []byte) TokenSet {
	tokens := TokenSet{}
	for _, token := range graph.ListTokens(text) {
		tokens[token] = true
		for part := range strings.FieldsFuncSeq(token, func(character rune) bool {
			return character == '/' || character == ':'
		}) {
			tokens[part] = true
		}
	}
	return tokens
}

// getSentText returns the text of a request. That of a commit has the writes of its transaction.
func getSentText(subject *graph.Request) []byte {
	text := slices.Clip(graph.ExtractText(subject.GetSentContent()))
	if !subject.IsSQL() {
		return slices.Clip(graph.TrimSessionEnd(text))
	}
	text = []byte(subject.Text.Sent) // it has the parameters
	for _, own := range subject.Operations[:min(len(subject.Operations), graph.MaxSpanLength)] {
		if own.IsWrite() && !own.IsBookkeeping() {
			text = fmt.Appendf(text, " %s %s %s %s", graph.GetTableName(own), own.Key, own.Field, own.Value.Bytes)
		}
	}
	return text
}

// ListSentTokens returns the tokens of a request.
func ListSentTokens(subject *graph.Request) TokenSet { return NewTokenSet(getSentText(subject)) }

// ListReceivedTokens returns the tokens of the reply to a request, without the framing of a known format.
func ListReceivedTokens(subject *graph.Request) TokenSet {
	if subject.IsDatabaseRequest() && !subject.IsFailed() {
		return NewTokenSet(reply.FindFormat(subject.ProtocolName).JoinValues(subject.Received))
	}
	return NewTokenSet(graph.ExtractText(subject.GetReceivedContent()))
}

// listShapeWords returns the tokens of text without their digits, and without those that occur by accident in binary
// content.
func listShapeWords(text []byte, isBinary bool, variables TokenSet) (words []string) {
	const minBinaryWordSize = 5
	for _, token := range graph.ListTokens(text) {
		word := strings.Join(listWords([]byte(token)), "")
		if word != "" && !variables[token] && (!isBinary || len(word) >= minBinaryWordSize) {
			words = append(words, word)
		}
	}
	return words
}

// DescribeShape returns a text that is equal for requests that differ only in numbers and in variables.
func DescribeShape(subject *graph.Request, variables TokenSet) string {
	return strings.Join(slices.Compact(listShapeWords(getSentText(subject), subject.IsBinary(), variables)), " ")
}

// CountOperands returns the number of the words of a text request after its verb.
func CountOperands(subject *graph.Request) int {
	text := getSentText(subject)
	count := len(listShapeWords(text, false, nil))
	// A verb such as df is no word, since it may be a hexadecimal number.
	if verb := subject.GetFirstWord(); len(verb) > 1 && bytes.HasPrefix(text, []byte(verb+" ")) &&
		len(listWords([]byte(verb))) == 0 {
		return count
	}
	return max(count-1, 0)
}

// HaveSameVerb reports whether two undecoded requests may ask for the same kind of thing.
func HaveSameVerb(first, second *graph.Request) bool {
	const minSimilarity, opcodeSize = 0.4, 2
	if !first.IsBinary() {
		return first.GetVerb() == second.GetVerb()
	}
	return NewFingerprint(first.Sent).MeasureSimilarity(NewFingerprint(second.Sent)) >= minSimilarity ||
		len(first.Sent) == len(second.Sent) && bytes.HasPrefix(second.Sent, first.Sent[:min(len(first.Sent), opcodeSize)])
}

// IsStoredWord reports whether token may be a value that a client has stored, and is no status such as NOT_FOUND or
// computed number.
func IsStoredWord(token string) bool { return len(token) > 2 && strings.ToUpper(token) != token }

// HaveSameLayout reports whether two replies have equally many words, and the same punctuation if they are text.
func HaveSameLayout(first, second *graph.Request) bool {
	getLayout := func(content []byte) string {
		if graph.IsText(content) {
			return getTokenPattern().ReplaceAllString(string(content), "x")
		}
		return fmt.Sprint(len(graph.ListTokens(graph.ExtractText(content))))
	}
	return getLayout(first.Received) == getLayout(second.Received)
}

// ReplacesToken reports whether value follows the same token in the reply to own as one of lost does in the reply to
// passing.
func ReplacesToken(own, passing *graph.Request, value string, lost TokenSet) bool {
	listLabels := func(subject *graph.Request, values TokenSet) (labels []string) {
		previous := ""
		for _, token := range graph.ListTokens(graph.ExtractText(subject.GetReceivedContent())) {
			if values[token] {
				labels = append(labels, graph.RemoveDigits(previous))
			}
			previous = token
		}
		return labels
	}
	labels := listLabels(passing, lost)
	return slices.ContainsFunc(listLabels(own, TokenSet{value: true}), func(label string) bool {
		return slices.Contains(labels, label)
	})
}

// ListVariables returns the tokens that some of the compared starts sent to a peer, and most did not.
func (b *Baseline) ListVariables() TokenSet {
	if b == nil {
		return nil
	} else if b.variables != nil {
		return b.variables
	}
	startCounts := map[string]int{}
	for _, start := range append([]*profile{b.own}, b.starts...) {
		tokens := TokenSet{}
		for _, own := range start.requests {
			maps.Copy(tokens, ListSentTokens(own))
		}
		for token := range tokens {
			startCounts[token]++
		}
	}
	b.variables = TokenSet{}
	for token, count := range startCounts {
		b.variables[token] = count <= max(len(b.starts)/2, 1)
	}
	return b.variables
}

// CompareValues returns the tokens that only the reply to own has, and those that the replies of all counterparts have
// and it lacks. Neither has a token of the request.
func (b *Baseline) CompareValues(own *graph.Request) (gained, lost TokenSet) {
	sent, received := ListSentTokens(own), ListReceivedTokens(own)
	gained = maps.Clone(received)
	for index, other := range b.ListCounterparts(own) {
		passing := ListReceivedTokens(other.Request)
		if index == 0 {
			lost = maps.Clone(passing)
		}
		maps.DeleteFunc(gained, func(token string, _ bool) bool { return passing[token] })
		maps.DeleteFunc(lost, func(token string, _ bool) bool { return !passing[token] || received[token] || sent[token] })
	}
	maps.DeleteFunc(gained, func(token string, _ bool) bool { return sent[token] })
	return gained, lost
}
