package explain

import (
	"cmp"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
)

// These blockers were to produce what a wait was for: a key, a file, a message or the result of a job.

// listProducers returns the actor that wrote, after a wait, the key or the message that it was for. If none did, it is the last one that had.
func (g *conflictGraph) listProducers(waited *wait) []*blocker {
	sent := waited.request
	if sent == nil || !sent.waitsForMessage() && (waited.attemptCount < 2 || sent.hasMutation() || sent.isRefused() && !sent.isNotFound()) {
		return nil
	}
	workers := g.listWorkers(waited)
	if len(workers) > 0 && workers[0].strength > strengthRelated {
		return workers
	}
	for _, needed := range slices.Backward(sent.operations) {
		if needed.isBookkeeping() {
			continue
		}
		isProduction := func(other *operation) bool {
			return other.isWrite() && other.Kind != protocol.KindPop && !other.hasUnknownFootprint() && string(other.Field) != "(etag)" && !g.isSameActor(other.request, sent) && !needed.hasObserved(other)
		}
		operations := g.listOverlapping(needed)
		last := findLast(operations, func(other *operation) bool {
			return other.isWrite() && other.Kind != protocol.KindPop && !other.hasUnknownFootprint() && other.sendTime.Before(waited.getMiddle())
		})
		late := findFirst(operations, func(other *operation) bool { return isProduction(other) && other.getEndTime().After(waited.end) })
		isForeign := last != nil && !g.isSameActor(last.request, sent)
		isLock := isForeign && (last.isDecodedLock() || last.Expires)
		// A key that an actor created, and whose removal another polls for, is a lock.
		if isForeign && !sent.waitsForMessage() && last.Kind != protocol.KindDelete && needed.Value.State != protocol.StateAbsent &&
			(late != nil && late.Kind == protocol.KindDelete && (needed.Value.State != protocol.StateKnown || isLock || g.isSameActor(late.request, last.request)) ||
				late == nil && (needed.Value.State == protocol.StateExists || needed.Value.State == protocol.StateUnknown && isLock)) {
			found := newRequestBlocker(last.request, LockWait, strengthRelated, "creates it", "had written %s, which still existed at the end of the wait", g.formatKey(last))
			if late != nil {
				found.setRelease(late.request, "removes it")
			}
			return []*blocker{found}
		} else if late != nil {
			found := newRequestBlocker(late.request, EarlyRead, strengthOverlapping, "late write", "wrote %s only %s after that, with %s", g.formatKey(late), g.describeDuration(waited.end, late.getEndTime()), late.text.Sent)
			found.start, found.key = waited.start, late.target
			return []*blocker{found}
		} else if created := findLast(operations, func(other *operation) bool { return isProduction(other) && other.Kind != protocol.KindDelete }); isForeign && last.Kind == protocol.KindDelete && created != nil {
			found := newRequestBlocker(last.request, ObservedWrite, strengthRelated, "deletes it", "had deleted %s, after %s wrote it with %s", g.formatKey(last), g.getActorName(created.request, sent), created.text.Sent)
			found.notes[created.request], found.end = "writes it", last.sendTime
			return []*blocker{found}
		} else if isForeign && needed.Kind == protocol.KindSubscribe && last.sendTime.Before(sent.sendTime) {
			return []*blocker{newRequestBlocker(last.request, MissedMessage, strengthRelated, "comes too early", "had written %s %s before the subscription began, with %s", g.formatKey(last), g.describeDuration(last.sendTime, sent.sendTime), last.text.Sent)}
		} else if isForeign && findFirst(operations, func(other *operation) bool { return isProduction(other) && !g.isSameActor(other.request, last.request) }) == nil { // several writers may have raced
			ending := "write it again"
			if findLast(operations, func(other *operation) bool { return other.isWrite() && g.isSameActor(other.request, last.request) }).request != last.request {
				ending = "change it in time"
			}
			return []*blocker{newRequestBlocker(last.request, Timeout, strengthRelated, "last write", "had last written %s, with %s, and did not %s", g.formatKey(last), last.text.Sent, ending)}
		}
	}
	return workers
}

// findOwnPush returns the last element that an actor pushed shortly before it waited, or nil.
func (g *conflictGraph) findOwnPush(waited *wait) (push *operation) {
	earlier, _ := g.listActorRequests(waited.request, waited.attemptCount+maxSpanLength)
	for _, own := range earlier {
		push = cmp.Or(push, findFirst(own.operations, func(candidate *operation) bool { return candidate.Kind == protocol.KindPush }))
	}
	return push
}

// addMissingProducer says so if the search found no producer of what a wait was for.
func (g *conflictGraph) addMissingProducer(found *finding, waited *wait) {
	if g.hasOtherWriter(getMainOperation(waited.request)) {
		return
	}
	found.addStatement("No write to it by another script was found.")
	isPop := func(other *operation) bool { return other.Kind == protocol.KindPop }
	if push := g.findOwnPush(waited); push != nil && !slices.ContainsFunc(g.listOverlapping(push), isPop) {
		found.addStatement("No consumer of the element of %s was found.", push.text.Sent)
	}
}

// listWorkers follows the last element that the waiter had pushed before a wait. It returns the actor
// whose elements were ahead of it during the whole wait, or the one that took it and so owed a result.
func (g *conflictGraph) listWorkers(waited *wait) []*blocker {
	push := g.findOwnPush(waited)
	if push == nil {
		return nil
	}
	operations := g.listOverlapping(push)
	findPop := func(added *operation) *operation {
		return findFirst(operations, func(pop *operation) bool {
			return pop.Kind == protocol.KindPop && pop.hasEqualValue(added) && pop.replyTime.After(added.sendTime)
		})
	}
	taken := findPop(push)
	if taken != nil && g.isSameActor(taken.request, waited.request) {
		return nil
	} else if taken != nil && taken.replyTime.Before(waited.end) {
		found := newRequestBlocker(taken.request, Timeout, strengthRelated, "takes the job", "had taken the element of %s, and no write of the awaited result was found", push.text.Sent)
		found.notes[push.request] = "adds the job"
		return []*blocker{found}
	}
	ahead := slices.DeleteFunc(slices.Clone(operations), func(other *operation) bool {
		if other.Kind != protocol.KindPush || other.position > push.position || g.isSameActor(other.request, push.request) {
			return true
		}
		pop := findPop(other)
		return pop != nil && pop.replyTime.Before(push.sendTime)
	})
	if len(ahead) == 0 {
		return nil
	}
	found := newRequestBlocker(ahead[0].request, Timeout, strengthExact, "is ahead in the queue", "had filled the queue: %s ahead of %s in %s, and no consumer was found that reached it in time",
		display.FormatCount(len(ahead), "element was", "elements were"), push.text.Sent, g.formatKey(push))
	found.notes[push.request], found.end = "adds the job", waited.end
	return []*blocker{found}
}

// listLateAppenders returns the actor that wrote to the file which a process had read last, after that process stopped watching it as tail -f does.
func (g *conflictGraph) listLateAppenders(waited *wait) []*blocker {
	requests := g.listProcessRequests(waited.process, waited.start)
	isWatch := slices.ContainsFunc(waited.block.Awaited, func(awaited inspect.Awaited) bool {
		return awaited.Description.Kind == descriptor.KindOther && awaited.Description.Path != descriptor.EventCounterPath && awaited.Description.Path != descriptor.SignalQueuePath
	})
	if !isWatch || len(requests) == 0 || !requests[0].isFile || requests[0].hasMutation() || requests[0].isRefused() {
		return nil
	}
	late := findFirst(g.listOverlapping(requests[0].operations[0]), func(other *operation) bool { return other.isWrite() && other.sendTime.After(waited.end) })
	if late == nil {
		return nil
	}
	return []*blocker{newRequestBlocker(late.request, EarlyRead, strengthCircumstantial, "late write", "wrote %s, which it had read last, only %s after that", g.formatKey(late), g.describeDuration(waited.end, late.sendTime))}
}
