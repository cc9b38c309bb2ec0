// Package contrast compares the requests of one start of a script with those of passing starts. It needs no decoder.
//
// Each request is paired with the most similar ones of each passing start, its counterparts (this file). It deviates if
// it lacks a feature that the counterparts all have (deviations.go). The reply of a counterpart can be given to it in a
// replay (replies.go).
package contrast

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// MinStartCount is the number of passing starts from which a deviation counts without a replay. With fewer, most
// requests deviate.
const MinStartCount = 5

// MinTestedStartCount is that number for a deviation that a replay has linked to the failure. From it on, a request
// that the passing starts did not meet is evidence without the key of the result.
const MinTestedStartCount = 3

// Baseline pairs the requests of one start with those of passing starts. A nil Baseline has no starts.
type Baseline struct {
	isOfIterations bool
	argv           []string
	own            *profile
	starts         []*profile
	// matches caches listMatches.
	matches map[*class][]match
	// variables caches ListVariables.
	variables TokenSet
}

// profile holds the requests of one start by class.
type profile struct {
	*graph.Start
	requests       []*graph.Request
	classes        []*class
	classByRequest map[*graph.Request]*class
	// firstSenders holds, for each token, the first request that sent it.
	firstSenders map[string]*graph.Request
	// features caches listFeatures.
	features map[*graph.Request]featureSet
}

// class holds, in order, the requests of one start that differ only in numbers and in words that no other start has.
type class struct {
	// kind is the protocol and the first word. Only classes of one kind are similar.
	kind     string
	words    map[string]bool
	requests []*graph.Request
}

// match is the most similar class of one passing start.
type match struct {
	*profile
	requests []*graph.Request
}

// Counterpart is the request of a passing start that corresponds to one of the compared start.
type Counterpart struct {
	Start   *graph.Start
	Request *graph.Request

	baseline *Baseline
	own      *graph.Request
}

// NewBaseline returns nil if there is no passing start. argv and requests, which are in order, are those of the
// compared start.
func NewBaseline(argv []string, requests []*graph.Request, starts []*graph.Start) *Baseline {
	starts = selectSameSubcommand(argv, requests, starts)
	if len(starts) == 0 {
		return nil
	}
	startCounts := map[string]int{}
	countWords := func(requests []*graph.Request) {
		isUsed := map[string]bool{}
		for _, current := range requests {
			for _, word := range listWords(current.GetSentContent()) {
				isUsed[word] = true
			}
		}
		for word := range isUsed {
			startCounts[word]++
		}
	}
	countWords(requests)
	for _, start := range starts {
		countWords(start.Requests)
	}
	// A word of a few starts may be an operand. One of nearly all is syntax.
	isCommon := func(word string, share float64) bool {
		if share > 0.5 && len(starts) > 1 { // two of a few starts often have a part of their keys in common
			return startCounts[word] >= max(3, int(share*float64(len(starts))))
		}
		return startCounts[word] >= max(2, int(share*float64(len(starts))))
	}
	baseline := &Baseline{argv: argv, own: newProfile(nil, requests, isCommon), matches: map[*class][]match{}}
	for _, start := range starts {
		baseline.starts = append(baseline.starts, newProfile(start, start.Requests, isCommon))
	}
	return baseline
}

// IsOfIterations reports whether the passing starts are earlier iterations of a loop in the compared script.
func (b *Baseline) IsOfIterations() bool { return b != nil && b.isOfIterations }

// FormatCount names count of the passing starts.
func (b *Baseline) FormatCount(count int) string {
	if b.IsOfIterations() {
		return display.FormatCount(count, "earlier iteration", "earlier iterations")
	}
	return display.FormatCount(count, "compared passing start", "compared passing starts")
}

// selectSameSubcommand omits the starts that have other words as arguments and also did other work, since a word alone
// may be a key. Such a start lacks the first verb of requests, or most of their verbs. The last few may only handle the
// failure.
func selectSameSubcommand(argv []string, requests []*graph.Request, starts []*graph.Start) []*graph.Start {
	if len(starts) == 0 {
		return nil
	}
	ownWords, ownVerbs := listWordArguments(argv), listVerbs(requests)
	return slices.DeleteFunc(slices.Clone(starts), func(start *graph.Start) bool {
		if len(ownVerbs) == 0 || slices.Equal(listWordArguments(start.Processes[start.Script].Argv), ownWords) {
			return false
		}
		verbs := listVerbs(start.Requests)
		missingVerbs := slices.DeleteFunc(slices.Clone(ownVerbs), func(verb string) bool {
			return slices.Contains(verbs, verb)
		})
		return !slices.Contains(verbs, ownVerbs[0]) || 2*len(missingVerbs) > len(ownVerbs)
	})
}

// listWordArguments omits the program, and the arguments that have a number, a path or an address.
func listWordArguments(argv []string) []string {
	return slices.DeleteFunc(slices.Clone(argv[min(len(argv), 1):]), func(argument string) bool {
		return strings.ContainsAny(argument, "0123456789./:")
	})
}

// listVerbs returns the distinct first words of the text requests to peers, in order.
func listVerbs(requests []*graph.Request) (verbs []string) {
	for _, current := range requests {
		if current.IsBinary() {
			continue
		}
		verb := string(getWordPattern().Find(current.GetSentContent()))
		if verb != "" && len(verbs) < maxTokenCount && !slices.Contains(verbs, verb) {
			verbs = append(verbs, verb)
		}
	}
	return verbs
}

var getWordPattern, getTokenPattern = graph.CompileLazily(`[[:alpha:]]{2,}`), graph.CompileLazily(`[[:alnum:]]+`)

// maxTokenCount bounds the tokens of one message that are compared.
const maxTokenCount = 512

// listWords omits the runs of letters that occur by accident, in a hexadecimal number or in binary content.
func listWords(content []byte) []string {
	isText := graph.IsText(content)
	return slices.DeleteFunc(getWordPattern().FindAllString(string(content), maxTokenCount), func(word string) bool {
		return len(word) < 3 && !isText || len(word) != 3 && strings.Trim(word, "abcdef") == ""
	})
}

func listTokens(content []byte) []string {
	return getTokenPattern().FindAllString(string(content), maxTokenCount)
}

func newProfile(start *graph.Start, requests []*graph.Request,
	isCommon func(word string, share float64) bool) *profile {
	const minWordShare, minVerbShare = 0.2, 0.7
	built := &profile{Start: start, requests: requests, classByRequest: map[*graph.Request]*class{},
		firstSenders: map[string]*graph.Request{}, features: map[*graph.Request]featureSet{}}
	classByName := map[string]*class{}
	for _, current := range requests {
		content := current.GetSentContent()
		words := slices.DeleteFunc(listWords(content), func(word string) bool { return !isCommon(word, minWordShare) })
		verbs := slices.DeleteFunc(listWords(content), func(word string) bool {
			return !graph.IsText(content) && !isCommon(word, minVerbShare)
		})
		kind := fmt.Sprint(current.IsNotification, current.IsBinary(), verbs[:min(len(verbs), 1)])
		name := kind + strings.Join(words, " ")
		if classByName[name] == nil {
			classByName[name] = &class{kind: kind, words: map[string]bool{}}
			built.classes = append(built.classes, classByName[name])
		}
		member := classByName[name]
		for _, word := range words {
			member.words[word] = true
		}
		member.requests, built.classByRequest[current] = append(member.requests, current), member
		for _, token := range slices.Concat(listTokens(content), listTokens(graph.ExtractText(content))) {
			built.firstSenders[token] = cmp.Or(built.firstSenders[token], current)
		}
	}
	return built
}

// findSimilarClass returns the class of the profile that is most similar to subject. It is nil if similarity is 0.
func (p *profile) findSimilarClass(subject *class) (best *class, similarity float64) {
	for _, candidate := range p.classes {
		if current := measureOverlap(subject.words, candidate.words); current > similarity && candidate.kind == subject.kind {
			best, similarity = candidate, current
		}
	}
	return best, similarity
}

// listMatches pairs two classes only if neither has a more similar one. A request that only the compared start makes
// has no match.
func (b *Baseline) listMatches(own *graph.Request) []match {
	const minSimilarity = 0.5
	if b == nil || b.own.classByRequest[own] == nil {
		return nil
	}
	subject := b.own.classByRequest[own]
	matches, isCached := b.matches[subject]
	if isCached {
		return matches
	}
	for _, start := range b.starts {
		best, similarity := start.findSimilarClass(subject)
		if similarity < minSimilarity {
			continue
		}
		if _, reverse := b.own.findSimilarClass(best); reverse == similarity {
			matches = append(matches, match{start, best.requests})
		}
	}
	b.matches[subject] = matches
	return matches
}

// listCandidates returns the requests of the match that are most like own: those that equal it, if any, and then those
// to its peer.
func (m match) listCandidates(own *graph.Request) []*graph.Request {
	candidates, content := m.requests, own.GetSentContent()
	for _, differs := range []func(*graph.Request) bool{
		func(other *graph.Request) bool { return !bytes.Equal(other.GetSentContent(), content) },
		func(other *graph.Request) bool { return other.Address != own.Address },
	} {
		if closer := slices.DeleteFunc(slices.Clone(candidates), differs); len(closer) > 0 {
			candidates = closer
		}
	}
	return candidates
}

// listRepetitions returns the requests of the compared start that a passing start cannot tell from own.
func (b *Baseline) listRepetitions(own *graph.Request, candidates []*graph.Request) []*graph.Request {
	requests := b.own.classByRequest[own].requests
	if bytes.Equal(candidates[0].GetSentContent(), own.GetSentContent()) {
		return match{requests: requests}.listCandidates(own)
	}
	return requests
}

// ListCounterparts returns a counterpart of own from each passing start that has one. Those that sent the same bytes
// come first. Repeated requests correspond in their order, except that the last attempt of a poll corresponds to the
// last one.
func (b *Baseline) ListCounterparts(own *graph.Request) []Counterpart {
	var equal, similar []Counterpart
	for _, current := range b.listMatches(own) {
		candidates := current.listCandidates(own)
		repetitions := b.listRepetitions(own, candidates)
		index := min(slices.Index(repetitions, own), len(candidates)-1)
		if last := candidates[len(candidates)-1]; own == repetitions[len(repetitions)-1] &&
			last.HasSameText(candidates[index]) {
			index = len(candidates) - 1
		}
		found := Counterpart{current.Start, candidates[index], b, own}
		if bytes.Equal(found.Request.GetSentContent(), own.GetSentContent()) {
			equal = append(equal, found)
		} else {
			similar = append(similar, found)
		}
	}
	return append(equal, similar...)
}

// Fingerprint holds the runs of three bytes of a message. It compares messages of any protocol.
type Fingerprint map[[3]byte]bool

// NewFingerprint returns the fingerprint of the start of content.
func NewFingerprint(content []byte) Fingerprint {
	const maxSize = 1024
	runs := Fingerprint{}
	for offset := 0; offset+3 <= min(len(content), maxSize); offset++ {
		runs[[3]byte(content[offset:])] = true
	}
	return runs
}

// MeasureSimilarity returns the share of their runs that two messages have in common.
func (f Fingerprint) MeasureSimilarity(other Fingerprint) float64 { return measureOverlap(f, other) }

func measureOverlap[Element comparable](first, second map[Element]bool) float64 {
	sharedCount := 0
	for element := range first {
		if second[element] {
			sharedCount++
		}
	}
	return float64(1+sharedCount) / float64(1+max(len(first), len(second)))
}
