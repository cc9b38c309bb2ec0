package fact

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// NewSequence states decoded operations in their order of effect, as in "a read k, b then wrote it, and a then overwrote b's value".
// Each verb comes from the operation. A value is called another actor's only if the read returned it or the write replaced it.
func NewSequence(g *graph.Graph, operations ...*graph.Operation) *Fact {
	return newFact(SourceConflict, func() string {
		ordered := slices.Compact(slices.SortedStableFunc(slices.Values(operations), func(first, second *graph.Operation) int {
			return first.Position - second.Position
		}))
		clauses := make([]string, len(ordered))
		for index, current := range ordered {
			rival := findRival(g, ordered, current)
			clauses[index] = g.GetActorName(current.Request, rival.Request) + describeOrder(g, ordered[:index], current) +
				describeOperation(g, ordered[:index], current, rival)
		}
		if last := len(clauses) - 1; last > 0 {
			clauses[last] = "and " + clauses[last]
		}
		return strings.Join(clauses, ", ")
	})
}

// findRival returns the operation whose maker is least related to that of current. It prefers one on the same footprint.
func findRival(g *graph.Graph, operations []*graph.Operation, current *graph.Operation) *graph.Operation {
	getScore := func(other *graph.Operation) int {
		score := 2 * int(g.GetRelation(current.Request, other.Request))
		if graph.MayOverlap(current, other) {
			score++
		}
		return score
	}
	return slices.MaxFunc(operations, func(first, second *graph.Operation) int { return getScore(first) - getScore(second) })
}

func describeOrder(g *graph.Graph, earlier []*graph.Operation, current *graph.Operation) string {
	switch last := len(earlier) - 1; {
	case last < 0:
		return " "
	case g.IsKnownBefore(earlier[last].Request, current.Request):
		return " then "
	default:
		return " at about the same time "
	}
}

var mutationVerbs = map[protocol.Kind]string{
	protocol.KindAppend: "appended to", protocol.KindDelete: "deleted", protocol.KindLock: "took", protocol.KindUnlock: "released",
	protocol.KindPop: "took an element of", protocol.KindPublish: "published to", protocol.KindPush: "pushed to",
	protocol.KindSubscribe: "subscribed to", protocol.KindWrite: "wrote",
}

func describeOperation(g *graph.Graph, earlier []*graph.Operation, current, rival *graph.Operation) string {
	object := g.FormatKey(current)
	if last := len(earlier) - 1; last >= 0 && earlier[last].ChannelID == current.ChannelID {
		object = g.FormatTarget(current)
		if earlier[last].Target == current.Target {
			object = "it"
		}
	}
	source := graph.FindLast(earlier, func(other *graph.Operation) bool { return other.IsWrite() && graph.MayOverlap(other, current) })
	isForeign := source != nil && source.Target == current.Target && !source.IsWide() && source.IsApplied() &&
		!source.IsUncertain && g.GetRelation(source.Request, current.Request) >= g.GetRelation(rival.Request, current.Request)
	foreignValue := ""
	if isForeign && source.Kind != protocol.KindDelete && rival != current {
		foreignValue = g.GetActorName(source.Request, current.Request) + "'s value" + strings.TrimSuffix(" of "+object, " of it")
	}
	if current.IsRejected() {
		return "had a request on " + object + " refused"
	} else if current.IsRead() && current.Kind != protocol.KindSubscribe {
		return describeRead(current, source, object, foreignValue)
	}
	switch {
	case !current.IsCertainWriteOf(rival) && !current.IsCertainWriteOf(current):
		return "may have changed " + object
	case current.IsInsert() && current.IsWide():
		return "added to " + object
	case current.IsInsert() && !current.Action.HasAny(protocol.ActionUpdate), current.IsDecodedLock() && !current.IsOnLock():
		return "created " + object
	case current.Kind == protocol.KindWrite && current.IsBlindWrite() && foreignValue != "":
		return "overwrote " + foreignValue
	default:
		return cmp.Or(mutationVerbs[current.Kind], "changed") + " " + object
	}
}

func describeRead(read, source *graph.Operation, object, foreignValue string) string {
	switch {
	case read.GetStatePosition() < read.Position && source != nil && source.Position >= read.GetStatePosition():
		return "read " + object + " from an earlier snapshot"
	case read.Value.State == protocol.StateAbsent:
		return "found " + object + " absent"
	case foreignValue != "" && read.HasObserved(source):
		return "read " + foreignValue
	default:
		return "read " + object
	}
}

// NewLockHold states a decoded acquisition, and the next release by its holder or the end of its connection. end may be zero.
func NewLockHold(g *graph.Graph, acquisition *graph.Operation, end time.Time, waiter *graph.Request) *Fact {
	return newFact(SourceConflict, func() string {
		name, granted := g.GetActorName(acquisition.Request, waiter), acquisition.GetEndTime()
		switch {
		case end.IsZero():
			return fmt.Sprintf("%s had taken %s, and no release was found", name, g.FormatKey(acquisition))
		case !granted.Before(end):
			return fmt.Sprintf("%s had taken %s", name, g.FormatKey(acquisition))
		case acquisition.Expires:
			return fmt.Sprintf("%s had taken %s, and sent its release %s later", name, g.FormatKey(acquisition),
				g.DescribeDuration(granted, end))
		default: // an acquisition may itself have waited for the lock, until its reply at the latest
			return fmt.Sprintf("%s held %s for at least %s", name, g.FormatKey(acquisition), display.FormatDuration(end.Sub(granted)))
		}
	})
}

// NewFileLockHold states that owner had the descriptor of a lock open from the call taken until end.
func NewFileLockHold(g *graph.Graph, taken *inspect.Record, owner *inspect.Handle, end time.Time) *Fact {
	return newFact(SourceConflict, func() string {
		text := fmt.Sprintf("%s held the lock of %s for %s", g.GetProcessName(g.GetScriptIndex(owner.Process)),
			g.Formatter.FormatText(owner.Description.Path), g.DescribeDuration(taken.GetTime(), end))
		if g.GetScriptIndex(owner.Process) != owner.Process {
			text += ", through a descriptor of " + g.DescribeProcess(owner.Process)
		}
		return text
	})
}

// NewTimeToLive quotes the request that last gave a key a time to live before instant.
func NewTimeToLive(g *graph.Graph, setter *graph.Operation, instant time.Time) *Fact {
	return newFact(SourceConflict, func() string {
		length := ""
		if setter.TimeToLive > 0 {
			length = " of " + display.FormatDuration(setter.TimeToLive)
		}
		return fmt.Sprintf("%s had asked for a time to live%s %s before that, with %s", g.GetScriptName(setter.Request), length,
			g.DescribeDuration(setter.SendTime, instant), setter.Text.Sent)
	})
}

// NewOrder states what fixes the order of two requests of different actors, or that nothing was found.
func NewOrder(ctx context.Context, g *graph.Graph, earlier, later *graph.Request) *Fact {
	return newFact(SourceConflict, func() string {
		if !g.HaveOverlapped(earlier, later) {
			return fmt.Sprintf("%s had ended before %s started", g.GetScriptName(earlier), g.GetScriptName(later))
		} else if g.IsRecordedBefore(ctx, earlier, later) {
			return "The scripts' own messages order the two"
		}
		if message := g.FindHandoff(earlier, later, infer.RuleMessage); message != nil {
			return fmt.Sprintf("The message that %s received with %s orders the two", g.GetActorName(later, earlier), message.Text.Sent)
		}
		return NewEmptySearch(g, OrderingMessage).String()
	})
}
