package fact

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// NewDeviation states that the result of a request differs from that of each of its counterparts in passing starts.
func NewDeviation(deviation *contrast.Deviation) *Fact {
	return newFact(SourceCount, func() string {
		example := deviation.Counterparts[0]
		return fmt.Sprintf("%d of %s with a similar request had that result. In %s: %s%s", deviation.EqualCount,
			display.FormatCount(len(deviation.Counterparts), "passing start", "passing starts"), display.Escape(example.Start.Name),
			describeCounterpart(example), describeFirstDifference(deviation.Request, example))
	})
}

func describeCounterpart(example contrast.Counterpart) string {
	if example.Request.IsFile {
		return "it " + describeFileCall(example.Start.Reader, example.Request)
	}
	return example.Start.FormatRequest(example.Request)
}

// describeFirstDifference shows the byte in which two binary replies of one size differ, since their printable parts may be equal.
func describeFirstDifference(own *graph.Request, example contrast.Counterpart) string {
	adapted := example.AdaptReply()
	if !own.IsUndecoded || inspect.IsText(own.Received) || len(adapted) != len(own.Received) || own.HasSecret() {
		return ""
	}
	for offset, expected := range adapted {
		if actual := own.Received[offset]; actual != expected && example.Request.Received[offset] == expected {
			return fmt.Sprintf(" (byte %d of the reply is %#02x there, and %#02x here)", offset, expected, actual)
		}
	}
	return ""
}

// NewUsualResult states that count of startCount passing starts had the error or the reply of the previous facts.
func NewUsualResult(count, startCount int) *Fact {
	return newFact(SourceCount, func() string {
		return fmt.Sprintf("%d of %s had that result", count, display.FormatCount(startCount, "passing start", "passing starts"))
	})
}

// NewContinuedUse states that startCount passing starts got further replies on the connection of the previous facts.
func NewContinuedUse(startCount int) *Fact {
	return newFact(SourceCount, func() string {
		return fmt.Sprintf("All %d passing starts with a similar request got further replies on that connection", startCount)
	})
}

// NewSharedValue states that source has a token which the reply of the previous facts has gained or lost beside startCount passing ones.
func NewSharedValue(g *graph.Graph, source *graph.Request, value string, isGained bool, startCount int) *Fact {
	return newFact(SourceCount, func() string {
		quoted, starts := "a value", display.FormatCount(startCount, "passing start", "passing starts")
		if strings.Contains(g.FormatRequest(source), value) { // the masked text decides, so that no secret is named
			quoted = strconv.Quote(value)
		}
		if isGained {
			return fmt.Sprintf("That exchange has %s, which the failed start received and none of %s did", quoted, starts)
		}
		return fmt.Sprintf("That request has %s, which each of %s received and the failed one did not", quoted, starts)
	})
}

// NewUnfinishedWork states that the script of last had made fewer changes at its peer than each of its earlier starts in g.
func NewUnfinishedWork(g *graph.Graph, last *graph.Request) *Fact {
	return newFact(SourceCount, func() string {
		return fmt.Sprintf("By the time of the result, %s had not sent all that the earlier starts of it which were searched had sent",
			g.GetScriptName(last))
	})
}

// NewUsualAge states the longest time for which a request like that of the previous fact had preceded a passing start's request.
func NewUsualAge(maxAge time.Duration) *Fact {
	return newFact(SourceCount, func() string {
		return "Where such a request was found before a passing start, it was at most " + display.FormatDuration(maxAge) + " old"
	})
}

// NewAttribution names the script whose request is taken for the origin of the result of shown.
func NewAttribution(g *graph.Graph, origin, shown *graph.Request) *Fact {
	return newFact(SourceAssumption, func() string {
		return fmt.Sprintf("This assumes that %s caused that result: of the requests that were searched, its request matches best",
			g.GetActorName(origin, shown))
	})
}
