package contrast

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/graph"
)

// Deviation is a request that differs from its counterparts in every passing start that has one.
type Deviation struct {
	Request *graph.Request
	// Counterparts has one request of each of those starts.
	Counterparts []Counterpart
	// EqualCount is the number of those whose result equals that of Request, and deviates only beside their other
	// requests.
	EqualCount int
	// IsVariable means that the result only differs as those of the passing starts differ from each other.
	IsVariable bool
	Effect     Effect
}

// Effect is what the reply of a passing start did in a replay.
type Effect uint8

// The effects.
const (
	EffectUnknown       Effect = iota
	EffectOtherRequests        // the script sent other requests
	EffectAvoided              // with the reply of an earlier iteration, it got past the failure
	EffectPassedJointly        // it exited with 0 if later or earlier replies were changed too
	EffectPassed               // it exited with 0
)

// IsDecisive reports whether a replay has shown that the failure depends on the result.
func (d *Deviation) IsDecisive() bool { return d.Effect >= EffectAvoided }

// IsSignificant reports whether enough starts were compared for the deviation to count by itself. d may be nil.
func (d *Deviation) IsSignificant() bool {
	return d != nil && len(d.Counterparts) >= MinStartCount && d.IsUnusual()
}

// IsUnusual reports whether enough starts were compared for the deviation to count together with a replay.
func (d *Deviation) IsUnusual() bool {
	return len(d.Counterparts) >= MinTestedStartCount && d.EqualCount == 0 && !d.IsVariable
}

// featureSet holds properties of one result. Those that vary between passing starts drop out of every comparison by
// themselves.
type featureSet map[string]bool

func describeOutcome(subject *graph.Request) string {
	isAbsent := len(subject.Operations) > 0 && subject.Operations[0].IsRead() &&
		subject.Operations[0].Value.State == protocol.StateAbsent
	return fmt.Sprint("outcome ", subject.HasReply(), subject.IsRefused(), isAbsent)
}

// listFeatures returns the outcome of subject, the words and numbers of its reply, whether the reply repeats something
// that an earlier request of the start had sent and, for a binary reply, its first and last bytes.
func (p *profile) listFeatures(subject *graph.Request) featureSet {
	const maxByteCount, minEchoSize = 64, 3
	content := subject.GetReceivedContent()
	features := featureSet{describeOutcome(subject): true, fmt.Sprint("is empty ", len(content) == 0): true}
	tokens, sentTokens, label := listTokens(content), listTokens(subject.GetSentContent()), ""
	for _, token := range tokens {
		if slices.Contains(sentTokens, token) {
			features["repeats the request"], token = true, "operand"
		} else if len(token) >= minEchoSize && (p.hasSentBefore(token, subject) ||
			p.hasSentBefore(token[:len(token)-1], subject)) {
			features["repeats an earlier request after "+label] = true
		}
		features["token "+token], features["pair "+label+" "+token], label = true, true, token
	}
	if graph.IsText(content) {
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

// hasOtherResult reports whether own lacks a feature that all of its counterparts have. The last of a series of
// requests also deviates if the whole series lacks a feature that every passing start got at some time, as a poll that
// never ends does.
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

// FindDeviation returns how the result of own differs from those of its counterparts, or nil if it is the usual one.
func (b *Baseline) FindDeviation(own *graph.Request, allowsVariable bool) *Deviation {
	matches := b.listMatches(own)
	if len(matches) == 0 {
		return nil
	}
	found := &Deviation{Request: own, Counterparts: b.ListCounterparts(own),
		IsVariable: !b.hasOtherResult(own, matches)}
	for _, other := range found.Counterparts {
		if other.HasEqualResult() {
			found.EqualCount++
		}
	}
	// Nearly any script exits with 0 if its list of work is empty, so no replay may test a reply that has passed before.
	if found.IsVariable && (!allowsVariable || found.EqualCount > 0 || !own.HasReply() || !found.differsFromAdapted()) {
		return nil
	}
	return found
}

// differsFromAdapted reports whether no reply of a counterpart equals that of d.Request after it has been adapted.
func (d *Deviation) differsFromAdapted() bool {
	return !slices.ContainsFunc(d.Counterparts, func(other Counterpart) bool {
		return bytes.Equal(graph.GetBody(other.AdaptReply()), graph.GetBody(d.Request.Received))
	})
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

// HasEqualResult reports whether the counterpart got the result of the compared request.
func (c Counterpart) HasEqualResult() bool {
	return describeOutcome(c.Request) == describeOutcome(c.own) &&
		bytes.Equal(c.Request.GetReceivedContent(), c.own.GetReceivedContent())
}

func (p *profile) hasSentBefore(token string, subject *graph.Request) bool {
	sender := p.firstSenders[token]
	return sender != nil && sender.Position < subject.Position
}
