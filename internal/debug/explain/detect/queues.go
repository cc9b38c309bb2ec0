package detect

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// findMessageRace matches the races of a queue or a channel, as its consumer sees them.
func (d *Detector) findMessageRace(ctx context.Context, receive *graph.Operation) *finding.Finding {
	before, after := d.ListNeighbors(receive)
	isForeign := func(kind protocol.Kind) func(*graph.Operation) bool {
		return func(other *graph.Operation) bool {
			return other.Kind == kind && !d.IsSameActor(other.Request, receive.Request)
		}
	}
	name := d.GetScriptName(receive.Request)
	if receive.Kind == protocol.KindSubscribe {
		if publish := graph.FindLast(before, isForeign(protocol.KindPublish)); publish != nil &&
			!slices.ContainsFunc(after, func(other *graph.Operation) bool {
				return other.Kind == protocol.KindDeliver && other.ID.Process == receive.ID.Process
			}) {
			found := finding.NewFinding(finding.MissedMessage, receive,
				"%s published to %s before %s subscribed, so it did not get that message.",
				d.GetActorName(publish.Request, receive.Request), d.FormatKey(receive), name)
			return found.AddNote(publish, "publishes").AddNote(receive, "subscribes too late")
		}
	}
	if receive.Kind == protocol.KindPop && receive.Value.State == protocol.StateKnown {
		if found := d.findReordering(ctx, receive, slices.Concat(before, after)); found != nil {
			return found
		}
	}
	isAddition := func(own *graph.Operation) bool {
		return (own.Kind == protocol.KindPush || own.Kind == protocol.KindAppend) && len(own.Value.Bytes) > 0 &&
			bytes.Contains(receive.Received, own.Value.Bytes)
	}
	if second := graph.FindLast(before, isAddition); second != nil && receive.IsRead() {
		if first := graph.FindLast(before, func(other *graph.Operation) bool {
			return isAddition(other) && !d.IsSameActor(other.Request, second.Request) && !bytes.Equal(other.Value.Bytes, second.Value.Bytes)
		}); first != nil && d.HaveOverlapped(first.Request, second.Request) && !d.IsSynchronized(ctx, first.Request, second.Request) {
			found := finding.NewFinding(finding.Reordering, receive,
				"%s added to %s before %s did, and no message that orders the two was found.",
				d.GetActorName(first.Request, second.Request), d.FormatKey(receive), d.GetActorName(second.Request, first.Request))
			return found.AddAlternative(receive, finding.Alternative{Restored: second, Undone: first, IsSwap: true,
				IsExact: true}).AddNote(first, "arrives first").AddNote(second, "arrives second")
		}
	}
	if receive.Kind != protocol.KindPop && !receive.IsRead() {
		return nil
	}
	pops := d.listUnreturnedPops(receive, slices.Concat(before, after))
	if taken := graph.FindLast(pops, isForeign(protocol.KindPop)); taken != nil && d.HaveOverlapped(taken.Request, receive.Request) {
		found := finding.NewFinding(finding.MissedMessage, receive, "%s took an element of %s before %s could.",
			d.GetActorName(taken.Request, receive.Request), d.FormatKey(receive), name)
		if push := graph.FindLast(slices.Concat(before, after), func(other *graph.Operation) bool {
			return other.Kind == protocol.KindPush && bytes.Equal(other.Value.Bytes, taken.Value.Bytes)
		}); push != nil {
			found.AddNote(push, "adds the element")
		}
		d.addOtherConsumers(found, receive, taken, pops)
		return found.AddAlternative(receive, finding.Alternative{Restored: taken, IsExact: !receive.IsBlocking}).AddNote(taken,
			"takes the element")
	}
	return nil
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
	if rival == nil || !d.HaveOverlapped(first.Request, second.Request) || d.IsSynchronized(ctx, first.Request, second.Request) {
		return nil
	}
	found := finding.NewFinding(finding.Reordering, pop,
		"%s pushed to %s before %s did, and no message that orders the two was found. %s received %s's element.",
		d.GetActorName(first.Request, second.Request),
		d.FormatKey(pop), d.GetActorName(second.Request, first.Request), d.GetScriptName(pop.Request),
		d.GetActorName(push.Request, rival.Request))
	return found.AddAlternative(pop, finding.Alternative{Restored: rival, IsExact: true}).AddNote(first, "arrives first").AddNote(second,
		"arrives second")
}

// listUnreturnedPops returns the pops before the end of receive whose actors had not pushed the element back by then, as to a list that
// serves as a semaphore.
func (d *Detector) listUnreturnedPops(receive *graph.Operation, operations []*graph.Operation) (pops []*graph.Operation) {
	held, isReturned := heldElements{}, map[*graph.Operation]bool{}
	for _, other := range operations {
		if other.ReplyAccess == 0 || other.Position > receive.Position &&
			(!receive.IsBlocking || receive.ReplyAccess != 0 && !other.ReplyTime.Before(receive.ReplyTime)) {
			continue
		}
		if other.Kind == protocol.KindPop {
			pops = append(pops, other)
			held.addPop(d, other)
		}
		if other.Kind == protocol.KindPush {
			isReturned[held.removePop(d, other)] = true
		}
	}
	return slices.DeleteFunc(pops, func(pop *graph.Operation) bool { return isReturned[pop] })
}

// heldElements has the unreturned pops of each value in each script, in one queue for each thread.
type heldElements map[heldElement][][]*graph.Operation

type heldElement struct {
	scriptIndex int
	value       string
}

func (d *Detector) getHeldElement(own *graph.Operation) heldElement {
	return heldElement{d.GetScriptIndex(own.ID.Process), string(own.Value.Bytes)}
}

func (h heldElements) addPop(d *Detector, pop *graph.Operation) {
	element := d.getHeldElement(pop)
	for index, queue := range slices.Backward(h[element]) {
		if queue[0].ID.Process == pop.ID.Process && queue[0].Thread == pop.Thread {
			h[element][index] = append(queue, pop)
			return
		}
	}
	h[element] = append(h[element], []*graph.Operation{pop})
}

// removePop returns the first pop of the value of push by its actor, or nil.
func (h heldElements) removePop(d *Detector, push *graph.Operation) *graph.Operation {
	element := d.getHeldElement(push)
	for index, queue := range h[element] {
		if d.IsSameActor(queue[0].Request, push.Request) {
			if h[element][index] = queue[1:]; len(queue) == 1 {
				h[element] = slices.Delete(h[element], index, index+1)
			}
			return queue[0]
		}
	}
	return nil
}

// addOtherConsumers names the actors of the last of pops, other than those of receive and taken.
func (d *Detector) addOtherConsumers(found *finding.Finding, receive, taken *graph.Operation, pops []*graph.Operation) {
	var names []string
	for _, other := range pops[max(len(pops)-graph.MaxSpanLength, 0):] {
		name := d.GetActorName(other.Request, receive.Request)
		if !d.IsSameActor(other.Request, receive.Request) && name != d.GetActorName(taken.Request, receive.Request) &&
			!slices.Contains(names, name) && d.HaveOverlapped(other.Request, receive.Request) {
			names, found.Notes[other.Request] = append(names, name), "takes an element"
		}
	}
	if len(names) > 0 {
		found.AddStatement("So did %s.", strings.Join(names, ", "))
	}
}
