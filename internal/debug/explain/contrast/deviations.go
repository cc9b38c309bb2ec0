package contrast

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// Deviation is a request that differs from its counterparts in every passing start that has one.
type Deviation struct {
	Request *graph.Request
	// Counterparts has one request of each of those starts.
	Counterparts []Counterpart
	// EqualCount is the number of those whose result equals that of Request, and deviates only beside their other requests.
	EqualCount int
}

// IsSignificant reports whether enough starts were compared for the deviation to count by itself. d may be nil.
func (d *Deviation) IsSignificant() bool {
	return d != nil && len(d.Counterparts) >= MinStartCount && d.EqualCount == 0
}

// featureSet holds properties of one result. Those that vary between passing starts drop out of every comparison by themselves.
type featureSet map[string]bool

func describeOutcome(subject *graph.Request) string {
	isAbsent := len(subject.Operations) > 0 && subject.Operations[0].IsRead() && subject.Operations[0].Value.State == protocol.StateAbsent
	return fmt.Sprint("outcome ", subject.HasReply(), subject.IsRefused(), isAbsent)
}

// listFeatures returns the outcome of subject, the words and numbers of its reply, whether the reply repeats something that an
// earlier request of the start had sent and, for a binary reply, its first and last bytes.
func (p *profile) listFeatures(subject *graph.Request) featureSet {
	const maxByteCount, minEchoSize = 64, 3
	content := subject.GetReceivedContent()
	features := featureSet{describeOutcome(subject): true, fmt.Sprint("is empty ", len(content) == 0): true}
	tokens, sentTokens, label := listTokens(content), listTokens(subject.GetSentContent()), ""
	for _, token := range tokens {
		if slices.Contains(sentTokens, token) {
			features["repeats the request"], token = true, "operand"
		} else if len(token) >= minEchoSize && (p.hasSentBefore(token, subject) || p.hasSentBefore(token[:len(token)-1], subject)) {
			features["repeats an earlier request after "+label] = true
		}
		features["token "+token], features["pair "+label+" "+token], label = true, true, token
	}
	if inspect.IsText(content) {
		features[fmt.Sprint("token count ", len(tokens))] = true
		return features
	}
	for offset := range min(len(content), maxByteCount) {
		features[fmt.Sprint("byte ", offset, " of ", len(content), " is ", content[offset])] = true
		features[fmt.Sprint("byte ", -offset-1, " is ", content[len(content)-1-offset])] = true
	}
	return features
}

// intersectFeatures returns the features that known and added both have. A nil set stands for all features.
func intersectFeatures(known, added featureSet) featureSet {
	if known == nil {
		return maps.Clone(added)
	}
	maps.DeleteFunc(known, func(feature string, _ bool) bool { return !added[feature] })
	return known
}

// maxComparedCount bounds the repetitions of a request in one start that are compared.
const maxComparedCount = 32

// summarizeFeatures returns the features that all of the last of requests have, and those that any has.
func (p *profile) summarizeFeatures(requests []*graph.Request) (common, union featureSet) {
	union = featureSet{}
	for _, current := range requests[max(len(requests)-maxComparedCount, 0):] {
		if p.features[current] == nil {
			p.features[current] = p.listFeatures(current)
		}
		common = intersectFeatures(common, p.features[current])
		maps.Copy(union, p.features[current])
	}
	return common, union
}

// hasOtherResult reports whether own lacks a feature that all of its counterparts have. The last of a series of requests also
// deviates if the whole series lacks a feature that every passing start got at some time, as a poll that never ends does.
func (b *Baseline) hasOtherResult(own *graph.Request, matches []match) bool {
	var always, eventually featureSet
	for _, current := range matches {
		common, union := current.summarizeFeatures(current.listCandidates(own))
		always, eventually = intersectFeatures(always, common), intersectFeatures(eventually, union)
	}
	lacksAny := func(expected featureSet, requests ...*graph.Request) bool {
		_, actual := b.own.summarizeFeatures(requests)
		return len(intersectFeatures(maps.Clone(expected), actual)) < len(expected)
	}
	series := b.listRepetitions(own, matches[0].listCandidates(own))
	isEndOfPoll := own == series[len(series)-1] && len(series) >= graph.MinPollCount
	return lacksAny(always, own) || isEndOfPoll && lacksAny(eventually, series...)
}

// FindDeviation returns how the result of own differs from those of its counterparts, or nil.
func (b *Baseline) FindDeviation(own *graph.Request) *Deviation {
	matches := b.listMatches(own)
	if len(matches) == 0 || !b.hasOtherResult(own, matches) {
		return nil
	}
	found := &Deviation{Request: own, Counterparts: b.ListCounterparts(own)}
	for _, other := range found.Counterparts {
		if describeOutcome(other.Request) == describeOutcome(own) &&
			bytes.Equal(other.Request.GetReceivedContent(), own.GetReceivedContent()) {
			found.EqualCount++
		}
	}
	return found
}

// FindLastPassingTime returns when the last counterpart before own was sent, or the zero time.
func (b *Baseline) FindLastPassingTime(own *graph.Request) (lastTime time.Time) {
	for _, other := range b.ListCounterparts(own) {
		if sendTime := other.Request.SendTime; sendTime.After(lastTime) && sendTime.Before(own.SendTime) {
			lastTime = sendTime
		}
	}
	return lastTime
}

// CountEqualResults returns the number of passing starts in which the counterpart of own had its result.
// Two errors are equal if their texts differ only in numbers and operands. Other results need equal requests and replies.
func (b *Baseline) CountEqualResults(own *graph.Request) (count int) {
	describeResult := func(subject *graph.Request) string {
		if subject.HasReply() && !subject.IsRefused() && !subject.IsNotFound() {
			return describeOutcome(subject) + string(subject.GetSentContent()) + string(subject.GetReceivedContent())
		}
		operands := listWords(subject.GetSentContent())
		return fmt.Sprint(describeOutcome(subject), slices.DeleteFunc(listWords(subject.GetReceivedContent()), func(word string) bool {
			return slices.Contains(operands, word)
		}))
	}
	for _, other := range b.ListCounterparts(own) {
		if describeResult(other.Request) == describeResult(own) {
			count++
		}
	}
	return count
}

func (p *profile) hasSentBefore(token string, subject *graph.Request) bool {
	sender := p.firstSenders[token]
	return sender != nil && sender.Position < subject.Position
}
