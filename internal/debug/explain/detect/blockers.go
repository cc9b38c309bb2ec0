package detect

import (
	"time"

	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// strength says how well the evidence separates a blocker from the bystanders of a wait.
type strength int

const (
	// strengthRelated means that decoded requests concern what the waiter needed, and do not show the hold itself.
	strengthRelated strength = iota
	// strengthOverlapping means that decoded footprints may overlap, and strengthExact that they are equal.
	strengthOverlapping
	strengthExact
)

// blocker is an actor's hold on what a wait needed, or the actor that was to produce it.
type blocker struct {
	process int
	thread  uint32
	// kind is that of a finding with this blocker.
	kind     finding.Kind
	strength strength
	// end is zero if the hold was not released.
	end time.Time
	// fact states the hold.
	fact *fact.Fact
	// request began the hold, or is nil. notes and steps have the roles of its requests and calls.
	request *graph.Request
	notes   map[*graph.Request]string
	steps   []*graph.Step
	// key is the raw footprint, if it is known.
	key string
	// isOutstanding means that the hold is request itself, which had no reply yet.
	isOutstanding bool
	// doubt, if not nil, says why the hold may not have delayed the wait.
	doubt *fact.Fact
}

func newRequestBlocker(held *graph.Request, kind finding.Kind, evidence strength, note string, stated *fact.Fact) *blocker {
	return &blocker{process: held.ID.Process, thread: held.Thread, kind: kind, strength: evidence, fact: stated, request: held,
		notes: map[*graph.Request]string{held: note}}
}

// setRelease notes the end of a hold. release may be nil.
func (b *blocker) setRelease(release *graph.Request, note string) *blocker {
	if release != nil {
		b.end, b.notes[release] = release.SendTime, note
	}
	return b
}

// getSessionEnd returns when the connection of a request was closed.
func (d *Detector) getSessionEnd(sent *graph.Request) time.Time {
	if socket := d.FindSocket(sent); socket != nil {
		return socket.End
	}
	_, end := d.GetLifetime(sent.ID.Process)
	return end
}
