package explain

import (
	"fmt"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// strength says how well the evidence separates a blocker from the bystanders of a wait.
type strength int

const (
	// strengthCircumstantial means that a count or the state of a thread makes the hold a candidate.
	strengthCircumstantial strength = iota
	// strengthRelated means that decoded requests concern what the waiter needed, and do not show the hold itself.
	strengthRelated
	// strengthOverlapping means that decoded footprints may overlap, and strengthExact that they are equal.
	strengthOverlapping
	strengthExact
)

// blocker is an actor's hold on what a wait needed, or the actor that was to produce it.
type blocker struct {
	process int
	thread  uint32
	// kind is that of a finding with this blocker.
	kind     Kind
	strength strength
	// end is zero if the hold was not released.
	start, end time.Time
	// text follows the actor's name in a sentence.
	text string
	// request began the hold, or is nil. notes and steps have the roles of its requests and calls.
	request *request
	notes   map[*request]string
	steps   []*Step
	// key is the raw footprint, if it is known.
	key string
	// isOutstanding means that the hold is request itself, which had no reply yet.
	isOutstanding bool
	// isCapacity means that the hold is one of several interchangeable ones, so that it closes no cycle.
	isCapacity bool
	// isPossibility means that text states a hold which the requests suggest and do not show.
	isPossibility bool
	// doubt, if not empty, is a sentence on why a hold that certainly existed may not have delayed the wait.
	doubt string
}

func newRequestBlocker(held *request, kind Kind, evidence strength, note, format string, arguments ...any) *blocker {
	return &blocker{process: held.id.Process, thread: held.thread, kind: kind, strength: evidence, start: held.sendTime,
		text: fmt.Sprintf(format, arguments...), request: held, notes: map[*request]string{held: note}}
}

// setRelease notes the end of a hold. release may be nil.
func (b *blocker) setRelease(release *request, note string) *blocker {
	if release != nil {
		b.end, b.notes[release] = release.sendTime, note
	}
	return b
}

// coversWait reports whether the hold lasted from before the middle of a wait until after it.
func (b *blocker) coversWait(waited *wait) bool {
	return b.start.Before(waited.getMiddle()) && (b.end.IsZero() || b.end.After(waited.getMiddle()))
}

// waitsForMessage reports whether a request is a blocking pop or a watch, which takes long without loading its peer.
func (r *request) waitsForMessage() bool {
	return findSubscription(r) != nil || !r.hasMutation() && len(r.operations) > 0 && r.hasUsedOwnTimeout() && !r.operations[0].isOnLock() || r.isBlocking && slices.ContainsFunc(r.operations, func(own *operation) bool {
		return own.Kind == protocol.KindPop || !own.isOnLock() && own.isRead() && own.Value.State == protocol.StateAbsent && own.KeyColumns == ""
	})
}

// getSessionEnd returns when the connection of a request was closed.
func (g *conflictGraph) getSessionEnd(sent *request) time.Time {
	if socket := g.findSocket(sent); socket != nil {
		return socket.End
	}
	_, end := g.getLifetime(sent.id.Process)
	return end
}
