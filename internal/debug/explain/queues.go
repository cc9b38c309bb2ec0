package explain

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// findMessageRace matches the races of a queue or a channel, as its consumer sees them.
func (g *conflictGraph) findMessageRace(ctx context.Context, receive *operation) *finding {
	before, after := g.listNeighbors(receive)
	isForeign := func(kind protocol.Kind) func(*operation) bool {
		return func(other *operation) bool {
			return other.Kind == kind && !g.isSameActor(other.request, receive.request)
		}
	}
	name := g.getScriptName(receive.request)
	if receive.Kind == protocol.KindSubscribe {
		if publish := findLast(before, isForeign(protocol.KindPublish)); publish != nil && !slices.ContainsFunc(after, func(other *operation) bool {
			return other.Kind == protocol.KindDeliver && other.id.Process == receive.id.Process
		}) {
			found := newFinding(MissedMessage, receive, "%s published to %s before %s subscribed, so it did not get that message.", g.getActorName(publish.request, receive.request), g.formatKey(receive), name)
			return found.addNote(publish, "publishes").addNote(receive, "subscribes too late")
		}
	}
	if receive.Kind == protocol.KindPop && receive.Value.State == protocol.StateKnown {
		if found := g.findReordering(ctx, receive, slices.Concat(before, after)); found != nil {
			return found
		}
	}
	isAddition := func(own *operation) bool {
		return (own.Kind == protocol.KindPush || own.Kind == protocol.KindAppend) && len(own.Value.Bytes) > 0 && bytes.Contains(receive.received, own.Value.Bytes)
	}
	if second := findLast(before, isAddition); second != nil && receive.isRead() {
		if first := findLast(before, func(other *operation) bool {
			return isAddition(other) && !g.isSameActor(other.request, second.request) && !bytes.Equal(other.Value.Bytes, second.Value.Bytes)
		}); first != nil && g.haveOverlapped(first.request, second.request) && !g.isSynchronized(ctx, first.request, second.request) {
			found := newFinding(Reordering, receive, "%s added to %s before %s did, and no message that orders the two was found.",
				g.getActorName(first.request, second.request), g.formatKey(receive), g.getActorName(second.request, first.request))
			return found.addAlternative(receive, alternative{restored: second, undone: first, isSwap: true, isExact: true}).addNote(first, "arrives first").addNote(second, "arrives second")
		}
	}
	if receive.Kind != protocol.KindPop && !receive.isRead() {
		return nil
	}
	pops := g.listUnreturnedPops(receive, slices.Concat(before, after))
	if taken := findLast(pops, isForeign(protocol.KindPop)); taken != nil && g.haveOverlapped(taken.request, receive.request) {
		found := newFinding(MissedMessage, receive, "%s took an element of %s before %s could.", g.getActorName(taken.request, receive.request), g.formatKey(receive), name)
		if push := findLast(slices.Concat(before, after), func(other *operation) bool {
			return other.Kind == protocol.KindPush && bytes.Equal(other.Value.Bytes, taken.Value.Bytes)
		}); push != nil {
			found.addNote(push, "adds the element")
		}
		g.addOtherConsumers(found, receive, taken, pops)
		return found.addAlternative(receive, alternative{restored: taken, isExact: !receive.isBlocking}).addNote(taken, "takes the element")
	}
	return nil
}

// findReordering matches a pop whose element raced with the next one of another sender.
func (g *conflictGraph) findReordering(ctx context.Context, pop *operation, operations []*operation) *finding {
	push := findLast(operations, func(other *operation) bool {
		return other.Kind == protocol.KindPush && other.position < pop.position && bytes.Equal(other.Value.Bytes, pop.Value.Bytes)
	})
	if push == nil {
		return nil
	}
	before, after := g.splitAt(operations, push.position)
	isRival := func(other *operation) bool {
		return other.Kind == protocol.KindPush && !g.isSameActor(other.request, push.request) && !bytes.Equal(other.Value.Bytes, pop.Value.Bytes)
	}
	first, second := push, findFirst(after, isRival)
	rival := second
	if rival == nil {
		rival = findLast(before, isRival)
		first, second = rival, push
	}
	if rival == nil || !g.haveOverlapped(first.request, second.request) || g.isSynchronized(ctx, first.request, second.request) {
		return nil
	}
	found := newFinding(Reordering, pop, "%s pushed to %s before %s did, and no message that orders the two was found. %s received %s's element.", g.getActorName(first.request, second.request),
		g.formatKey(pop), g.getActorName(second.request, first.request), g.getScriptName(pop.request), g.getActorName(push.request, rival.request))
	return found.addAlternative(pop, alternative{restored: rival, isExact: true}).addNote(first, "arrives first").addNote(second, "arrives second")
}

// listUnreturnedPops returns the pops before the end of receive whose actors had not pushed the element back by then, as to a list that serves as a semaphore.
func (g *conflictGraph) listUnreturnedPops(receive *operation, operations []*operation) (pops []*operation) {
	lastPops, isReturned := map[string][]*operation{}, map[*operation]bool{}
	for _, other := range operations {
		if other.replyAccess == 0 || other.position > receive.position && (!receive.isBlocking || receive.replyAccess != 0 && !other.replyTime.Before(receive.replyTime)) {
			continue
		}
		if other.Kind == protocol.KindPop {
			pops, lastPops[string(other.Value.Bytes)] = append(pops, other), append(lastPops[string(other.Value.Bytes)], other)
		} else if held := lastPops[string(other.Value.Bytes)]; other.Kind == protocol.KindPush {
			if index := slices.IndexFunc(held, func(pop *operation) bool { return g.isSameActor(pop.request, other.request) }); index >= 0 {
				isReturned[held[index]] = true
				lastPops[string(other.Value.Bytes)] = slices.Delete(held, index, index+1)
			}
		}
	}
	return slices.DeleteFunc(pops, func(pop *operation) bool { return isReturned[pop] })
}

// addOtherConsumers names the actors of the last of pops, other than those of receive and taken.
func (g *conflictGraph) addOtherConsumers(found *finding, receive, taken *operation, pops []*operation) {
	var names []string
	for _, other := range pops[max(len(pops)-maxSpanLength, 0):] {
		name := g.getActorName(other.request, receive.request)
		if !g.isSameActor(other.request, receive.request) && name != g.getActorName(taken.request, receive.request) && !slices.Contains(names, name) && g.haveOverlapped(other.request, receive.request) {
			names, found.notes[other.request] = append(names, name), "takes an element"
		}
	}
	if len(names) > 0 {
		found.addStatement("So did %s.", strings.Join(names, ", "))
	}
}
