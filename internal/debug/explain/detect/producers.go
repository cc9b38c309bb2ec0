package detect

import (
	"cmp"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
)

// These blockers were to produce what a wait was for: a key, a file, a message or the result of a job.

// listProducers returns the actor that wrote, after a wait, the key or the message that it was for. If none did, it is the last one that
// had.
func (d *Detector) listProducers(waited *graph.Wait) []*blocker {
	sent := waited.Request
	if sent == nil || !sent.WaitsForMessage() && (waited.AttemptCount < 2 || sent.HasMutation() || sent.IsRefused() && !sent.IsNotFound()) {
		return nil
	}
	workers := d.listWorkers(waited)
	if len(workers) > 0 && workers[0].strength > strengthRelated {
		return workers
	}
	for _, needed := range slices.Backward(sent.Operations) {
		if needed.IsBookkeeping() {
			continue
		}
		isProduction := func(other *graph.Operation) bool {
			return other.IsWrite() && other.Kind != protocol.KindPop && !other.HasUnknownFootprint() && string(other.Field) != "(etag)" &&
				!d.IsSameActor(other.Request, sent) && !needed.HasObserved(other)
		}
		operations := d.ListOverlapping(needed)
		last := graph.FindLast(operations, func(other *graph.Operation) bool {
			return other.IsWrite() && other.Kind != protocol.KindPop && !other.HasUnknownFootprint() &&
				other.SendTime.Before(waited.GetMiddle())
		})
		late := graph.FindFirst(operations, func(other *graph.Operation) bool {
			return isProduction(other) && other.GetEndTime().After(waited.End)
		})
		isForeign := last != nil && !d.IsSameActor(last.Request, sent)
		isLock := isForeign && (last.IsDecodedLock() || last.Expires)
		// A key that an actor created, and whose removal another polls for, is a lock.
		if isForeign && !sent.WaitsForMessage() && last.Kind != protocol.KindDelete && needed.Value.State != protocol.StateAbsent &&
			(late != nil && late.Kind == protocol.KindDelete &&
				(needed.Value.State != protocol.StateKnown || isLock || d.IsSameActor(late.Request, last.Request)) ||
				late == nil && (needed.Value.State == protocol.StateExists || needed.Value.State == protocol.StateUnknown && isLock)) {
			found := newRequestBlocker(last.Request, finding.LockWait, strengthRelated, "creates it",
				"had written %s, which still existed at the end of the wait", d.FormatKey(last))
			if late != nil {
				found.setRelease(late.Request, "removes it")
			}
			return []*blocker{found}
		} else if late != nil {
			found := newRequestBlocker(late.Request, finding.EarlyRead, strengthOverlapping, "late write",
				"wrote %s only %s after that, with %s", d.FormatKey(late), d.DescribeDuration(waited.End, late.GetEndTime()),
				late.Text.Sent)
			found.start, found.key = waited.Start, late.Target
			return []*blocker{found}
		} else if created := graph.FindLast(operations, func(other *graph.Operation) bool {
			return isProduction(other) && other.Kind != protocol.KindDelete
		}); isForeign && last.Kind == protocol.KindDelete && created != nil {
			found := newRequestBlocker(last.Request, finding.ObservedWrite, strengthRelated, "deletes it",
				"had deleted %s, after %s wrote it with %s", d.FormatKey(last), d.GetActorName(created.Request, sent), created.Text.Sent)
			found.notes[created.Request], found.end = "writes it", last.SendTime
			return []*blocker{found}
		} else if isForeign && needed.Kind == protocol.KindSubscribe && last.SendTime.Before(sent.SendTime) {
			return []*blocker{newRequestBlocker(last.Request, finding.MissedMessage, strengthRelated, "comes too early",
				"had written %s %s before the subscription began, with %s", d.FormatKey(last),
				d.DescribeDuration(last.SendTime, sent.SendTime), last.Text.Sent)}
		} else if pop := graph.FindLast(operations, func(other *graph.Operation) bool {
			return other.IsWrite() && other.GetEndTime().Before(waited.End)
		}); isForeign && pop != nil && pop.Kind == protocol.KindPop && !d.IsSameActor(pop.Request, sent) {
			found := newRequestBlocker(pop.Request, finding.Timeout, strengthRelated, "takes the element",
				"had taken an element of %s, with %s", d.FormatKey(pop), pop.Text.Sent)
			found.notes[last.Request], found.end = "adds an element", pop.GetEndTime()
			return []*blocker{found}
		} else if isForeign && graph.FindFirst(operations, func(other *graph.Operation) bool {
			return isProduction(other) && !d.IsSameActor(other.Request, last.Request) || other.IsWrite() && other.Position > last.Position &&
				(other.Kind == protocol.KindPop || !other.HasEqualValue(last))
		}) == nil { // several writers may have raced
			return []*blocker{newRequestBlocker(last.Request, finding.Timeout, strengthRelated, "last write",
				"had written %s with %s, and no later change was found", d.FormatKey(last), last.Text.Sent)}
		}
	}
	return workers
}

// findOwnPush returns the last element that an actor pushed shortly before it waited, or nil.
func (d *Detector) findOwnPush(waited *graph.Wait) (push *graph.Operation) {
	earlier, _ := d.ListActorRequests(waited.Request, waited.AttemptCount+graph.MaxSpanLength)
	for _, own := range earlier {
		push = cmp.Or(push,
			graph.FindFirst(own.Operations, func(candidate *graph.Operation) bool { return candidate.Kind == protocol.KindPush }))
	}
	return push
}

// addMissingProducer says so if the search found no producer of what a wait was for.
func (d *Detector) addMissingProducer(found *finding.Finding, waited *graph.Wait) {
	if d.HasOtherWriter(graph.GetMainOperation(waited.Request)) {
		return
	}
	found.AddDenial(graph.GetMainOperation(waited.Request), "No write to it by another script was found.")
	isPop := func(other *graph.Operation) bool { return other.Kind == protocol.KindPop }
	if push := d.findOwnPush(waited); push != nil && !slices.ContainsFunc(d.ListOverlapping(push), isPop) {
		found.AddStatement("No consumer of the element of %s was found.", push.Text.Sent)
	}
}

// listWorkers follows the last element that the waiter had pushed before a wait. It returns the actor
// whose elements were ahead of it during the whole wait, or the one that took it and so owed a result.
func (d *Detector) listWorkers(waited *graph.Wait) []*blocker {
	push := d.findOwnPush(waited)
	if push == nil {
		return nil
	}
	operations := d.ListOverlapping(push)
	findPop := func(added *graph.Operation) *graph.Operation {
		return graph.FindFirst(operations, func(pop *graph.Operation) bool {
			return pop.Kind == protocol.KindPop && pop.HasEqualValue(added) && pop.ReplyTime.After(added.SendTime)
		})
	}
	taken := findPop(push)
	if taken != nil && d.IsSameActor(taken.Request, waited.Request) {
		return nil
	} else if taken != nil && taken.ReplyTime.Before(waited.End) {
		found := newRequestBlocker(taken.Request, finding.Timeout, strengthRelated, "takes the job",
			"had taken the element of %s, and no write of the awaited result was found", push.Text.Sent)
		found.notes[push.Request] = "adds the job"
		return []*blocker{found}
	}
	isStack := getListEnd(push) != "" && slices.ContainsFunc(operations, func(pop *graph.Operation) bool {
		return pop.Kind == protocol.KindPop && getListEnd(pop) == getListEnd(push)
	})
	ahead := slices.DeleteFunc(slices.Clone(operations), func(other *graph.Operation) bool {
		if other.Kind != protocol.KindPush || other.Position > push.Position || d.IsSameActor(other.Request, push.Request) {
			return true
		}
		if pop := findPop(other); pop != nil {
			return pop.ReplyTime.Before(push.SendTime) || taken != nil && taken.Position < pop.Position
		}
		return taken != nil || getListEnd(other) != getListEnd(push) || isStack
	})
	if push.Length > 0 { // an unrecorded consumer may have taken the others
		ahead = ahead[max(len(ahead)-int(push.Length-1), 0):]
	}
	if len(ahead) == 0 {
		return nil
	}
	found := newRequestBlocker(ahead[0].Request, finding.Timeout, strengthExact, "is ahead in the queue",
		"had filled the queue: %s ahead of %s in %s, and no consumer was found that reached it in time",
		display.FormatCount(len(ahead), "element was", "elements were"), push.Text.Sent, d.FormatKey(push))
	found.notes[push.Request], found.end = "adds the job", waited.End
	return []*blocker{found}
}

// getListEnd returns "L" or "R" for a push or a pop of Redis, and otherwise "".
func getListEnd(own *graph.Operation) string {
	verb := strings.TrimPrefix(strings.ToUpper(own.GetFirstWord()), "B")
	if slices.Contains([]string{"LPUSH", "RPUSH", "LPUSHX", "RPUSHX", "LPOP", "RPOP"}, verb) {
		return verb[:1]
	}
	return ""
}

// listLateAppenders returns the actor that wrote to the file which a process had read last, after that process stopped watching it as tail
// -f does.
func (d *Detector) listLateAppenders(waited *graph.Wait) []*blocker {
	requests := d.ListProcessRequests(waited.Process, waited.Start)
	isWatch := slices.ContainsFunc(waited.Block.Awaited, func(awaited inspect.Awaited) bool {
		return awaited.Description.Kind == descriptor.KindOther && awaited.Description.Path != descriptor.EventCounterPath &&
			awaited.Description.Path != descriptor.SignalQueuePath
	})
	if !isWatch || len(requests) == 0 || !requests[0].IsFile || requests[0].HasMutation() || requests[0].IsRefused() {
		return nil
	}
	late := graph.FindFirst(d.ListOverlapping(requests[0].Operations[0]), func(other *graph.Operation) bool {
		return other.IsWrite() && other.SendTime.After(waited.End)
	})
	if late == nil {
		return nil
	}
	return []*blocker{newRequestBlocker(late.Request, finding.EarlyRead, strengthCircumstantial, "late write",
		"wrote %s, which it had read last, only %s after that", d.FormatKey(late), d.DescribeDuration(waited.End, late.SendTime))}
}
