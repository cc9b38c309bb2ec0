package contrast

import (
	"bytes"
	"maps"
	"slices"

	"reprise/internal/debug/explain/graph"
)

// A worker has no passing start, but it has passed each earlier iteration of its loop. The repetitions of one request
// divide its requests into iterations, which then stand for passing starts.

const minIterationCount, maxIterationCount = 3, 10

// NewLoopBaseline compares the iteration that has last with the earlier ones of its actor, among the requests of its
// script in compared. It returns nil if fewer than minIterationCount of those got another result.
func NewLoopBaseline(requests *graph.Graph, compared []*graph.Request, last *graph.Request) *Baseline {
	script := requests.GetScriptIndex(last.ID.Process)
	own := slices.DeleteFunc(slices.Clone(compared), func(other *graph.Request) bool {
		return other != last && !requests.IsSameActor(other, last)
	})
	ends := listIterationEnds(own[:max(slices.Index(own, last), 0)], last)
	if len(ends) < minIterationCount {
		return nil
	}
	var starts []*graph.Start
	for index := len(ends) - 1; index >= max(len(ends)-maxIterationCount, 0); index-- {
		first := max(ends[index]-graph.MaxObservationCount, 0)
		if index > 0 {
			first = max(first, ends[index-1])
		}
		starts = append(starts, &graph.Start{Graph: requests, Name: "an earlier iteration", Script: script,
			Requests: own[first:ends[index]]})
	}
	baseline := NewBaseline(requests.Processes[script].Argv, own[ends[len(ends)-1]:], starts)
	baseline.isOfIterations = true
	return baseline
}

// listIterationEnds returns the index after each repetition of last among earlier, by the strictest likeness that has
// enough of them. It omits the final ones that got the result of last, since a script may retry before it fails.
func listIterationEnds(earlier []*graph.Request, last *graph.Request) (ends []int) {
	shape := DescribeShape(last, nil)
	for _, isRepetition := range []func(*graph.Request) bool{
		func(other *graph.Request) bool { return bytes.Equal(other.GetSentContent(), last.GetSentContent()) },
		func(other *graph.Request) bool {
			return DescribeShape(other, nil) == shape && HaveSameVerb(other, last)
		},
		func(other *graph.Request) bool { return !last.IsBinary() && HaveSameVerb(other, last) },
	} {
		ends = nil
		for index, other := range earlier {
			if other.Channel == last.Channel && other.HasReply() && isRepetition(other) {
				ends = append(ends, index+1)
			}
		}
		for len(ends) > 0 && haveSameResult(earlier[ends[len(ends)-1]-1], last) {
			ends = ends[:len(ends)-1]
		}
		if len(ends) >= minIterationCount {
			break
		}
	}
	return ends
}

// haveSameResult ignores what a text reply repeats of its request, such as an identifier.
func haveSameResult(first, second *graph.Request) bool {
	if describeOutcome(first) != describeOutcome(second) {
		return false
	} else if !graph.IsText(first.GetReceivedContent()) {
		return bytes.Equal(first.Received, second.Received)
	}
	return bytes.Equal(removeEchoes(first), removeEchoes(second))
}

func removeEchoes(subject *graph.Request) []byte {
	sent := listTokens(subject.GetSentContent())
	return getTokenPattern().ReplaceAllFunc(subject.GetReceivedContent(), func(token []byte) []byte {
		if slices.Contains(sent, string(token)) {
			return nil
		}
		return token
	})
}

// ListOwnTokens returns the tokens of the reply to subject that the request lacks.
func ListOwnTokens(subject *graph.Request) TokenSet {
	received, sent := ListReceivedTokens(subject), ListSentTokens(subject)
	maps.DeleteFunc(received, func(token string, _ bool) bool { return sent[token] })
	return received
}
