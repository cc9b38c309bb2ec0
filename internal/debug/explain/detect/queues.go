package detect

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// findMessageRace matches the races of a queue or a channel, as its consumer sees them.
func (d *Detector) findMessageRace(ctx context.Context, receive *graph.Operation) *finding.Finding {
	switch {
	case receive.Kind == protocol.KindSubscribe:
		return d.findLateSubscription(receive)
	case receive.Kind == protocol.KindPop && receive.Value.State == protocol.StateKnown:
		return cmp.Or(d.findReordering(ctx, receive, slices.Concat(d.ListNeighbors(receive))), d.findTakenElement(receive))
	case receive.Kind == protocol.KindPop:
		return d.findTakenElement(receive)
	case receive.IsRead():
		return cmp.Or(d.findReorderedList(ctx, receive), d.findTakenElement(receive))
	default:
		return nil
	}
}

// findReordering matches a pop whose element raced with the next one of another sender.
func (d *Detector) findReordering(ctx context.Context, pop *graph.Operation, operations []*graph.Operation) *finding.Finding {
	push := graph.FindLast(operations, func(other *graph.Operation) bool {
		return other.Kind == protocol.KindPush && other.Position < pop.Position && bytes.Equal(other.Value.Bytes, pop.Value.Bytes)
	})
	if push == nil {
		return nil
	}
	before, after := d.SplitAt(operations, push.Position)
	isRival := func(other *graph.Operation) bool {
		return other.Kind == protocol.KindPush && !d.IsSameActor(other.Request, push.Request) &&
			!bytes.Equal(other.Value.Bytes, pop.Value.Bytes)
	}
	first, second := push, graph.FindFirst(after, isRival)
	rival := second
	if rival == nil {
		rival = graph.FindLast(before, isRival)
		first, second = rival, push
	}
	if rival == nil || !d.mayHaveRaced(ctx, first, second) {
		return nil
	}
	return d.newReordering(pop, first, second, finding.Alternative{Restored: rival, IsExact: true})
}

// listUnreturnedPops returns the pops before the end of receive whose actors had not pushed the element back by then, as to a list that
// serves as a semaphore.
func (d *Detector) listUnreturnedPops(receive *graph.Operation, operations []*graph.Operation) (pops []*graph.Operation) {
	lastPops, isReturned := map[string][]*graph.Operation{}, map[*graph.Operation]bool{}
	for _, other := range operations {
		if other.ReplyAccess == 0 || other.Position > receive.Position &&
			(!receive.IsBlocking || receive.ReplyAccess != 0 && !other.ReplyTime.Before(receive.ReplyTime)) {
			continue
		}
		if other.Kind == protocol.KindPop {
			pops, lastPops[string(other.Value.Bytes)] = append(pops, other), append(lastPops[string(other.Value.Bytes)], other)
		} else if held := lastPops[string(other.Value.Bytes)]; other.Kind == protocol.KindPush {
			if index := slices.IndexFunc(held, func(pop *graph.Operation) bool {
				return d.IsSameActor(pop.Request, other.Request)
			}); index >= 0 {
				isReturned[held[index]] = true
				lastPops[string(other.Value.Bytes)] = slices.Delete(held, index, index+1)
			}
		}
	}
	return slices.DeleteFunc(pops, func(pop *graph.Operation) bool { return isReturned[pop] })
}

func (d *Detector) findLateSubscription(subscription *graph.Operation) *finding.Finding {
	before, after := d.ListNeighbors(subscription)
	publish := graph.FindLast(before, func(other *graph.Operation) bool {
		return other.Kind == protocol.KindPublish && !d.IsSameActor(other.Request, subscription.Request)
	})
	if publish == nil || slices.ContainsFunc(after, func(other *graph.Operation) bool {
		return other.Kind == protocol.KindDeliver && other.ID.Process == subscription.ID.Process
	}) {
		return nil
	}
	found := d.newDependency(finding.MissedMessage, subscription, publish, subscription)
	return found.AddNote(publish, "publishes").AddNote(subscription, "subscribes afterwards")
}

// findReorderedList matches a read that returns elements of two senders whose order nothing fixes.
func (d *Detector) findReorderedList(ctx context.Context, read *graph.Operation) *finding.Finding {
	isAddition := func(own *graph.Operation) bool {
		return (own.Kind == protocol.KindPush || own.Kind == protocol.KindAppend) && len(own.Value.Bytes) > 0 &&
			bytes.Contains(read.Received, own.Value.Bytes)
	}
	before, _ := d.ListNeighbors(read)
	second := graph.FindLast(before, isAddition)
	if second == nil {
		return nil
	}
	first := graph.FindLast(before, func(other *graph.Operation) bool {
		return isAddition(other) && !d.IsSameActor(other.Request, second.Request) && !bytes.Equal(other.Value.Bytes, second.Value.Bytes)
	})
	if first == nil || !d.mayHaveRaced(ctx, first, second) {
		return nil
	}
	return d.newReordering(read, first, second, finding.Alternative{Restored: second, Undone: first, IsSwap: true, IsExact: true})
}

func (d *Detector) newReordering(receive, first, second *graph.Operation, other finding.Alternative) *finding.Finding {
	found := d.newDependency(finding.Reordering, receive, first, second).AddFacts(fact.NewEmptySearch(d.Graph, fact.OrderingMessage),
		fact.NewCall(d.Graph, receive.Request, receive.Request))
	return found.AddAlternative(receive, other).AddNote(first, "arrives first").AddNote(second, "arrives second")
}

// findTakenElement matches an element that another consumer removed before receive ended.
func (d *Detector) findTakenElement(receive *graph.Operation) *finding.Finding {
	if !slices.ContainsFunc(d.ListOverlapping(receive), func(other *graph.Operation) bool { return other.Kind == protocol.KindPop }) {
		return nil
	}
	operations := slices.Concat(d.ListNeighbors(receive))
	taken := graph.FindLast(d.listUnreturnedPops(receive, operations), func(pop *graph.Operation) bool {
		return !d.IsSameActor(pop.Request, receive.Request)
	})
	if taken == nil || !d.HaveOverlapped(taken.Request, receive.Request) {
		return nil
	}
	found := d.newDependency(finding.MissedMessage, receive, taken).AddFacts(fact.NewCall(d.Graph, receive.Request, taken.Request))
	push := graph.FindLast(operations, func(other *graph.Operation) bool {
		return other.Kind == protocol.KindPush && bytes.Equal(other.Value.Bytes, taken.Value.Bytes)
	})
	if push != nil {
		found.AddNote(push, "adds the element")
	}
	found.AddAlternative(receive, finding.Alternative{Restored: taken, IsExact: !receive.IsBlocking})
	return found.AddNote(taken, "takes the element")
}
