package detect

import (
	"fmt"
	"time"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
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
	kind     finding.Kind
	strength strength
	// end is zero if the hold was not released.
	start, end time.Time
	// text follows the actor's name in a sentence.
	text string
	// request began the hold, or is nil. notes and steps have the roles of its requests and calls.
	request *graph.Request
	notes   map[*graph.Request]string
	steps   []*graph.Step
	// key is the raw footprint, if it is known.
	key string
	// isOutstanding means that the hold is request itself, which had no reply yet.
	isOutstanding bool
	// isCapacity means that the hold is one of several interchangeable ones, so that it closes no cycle.
	isCapacity bool
	// isSleeping means that the actor waited for nobody, so that the chain ends with it.
	isSleeping bool
	// isPossibility means that text states a hold which the requests suggest and do not show.
	isPossibility bool
	// doubt, if not empty, is a sentence on why a hold that certainly existed may not have delayed the wait.
	doubt string
}

func newRequestBlocker(held *graph.Request, kind finding.Kind, evidence strength, note, format string, arguments ...any) *blocker {
	return &blocker{process: held.ID.Process, thread: held.Thread, kind: kind, strength: evidence, start: held.SendTime,
		text: fmt.Sprintf(format, arguments...), request: held, notes: map[*graph.Request]string{held: note}}
}

// setRelease notes the end of a hold. release may be nil.
func (b *blocker) setRelease(release *graph.Request, note string) *blocker {
	if release != nil {
		b.end, b.notes[release] = getReleaseTime(release), note
	}
	return b
}

// getReleaseTime returns when release ended a hold. An SQL statement keeps its locks until it has completed or failed.
func getReleaseTime(release *graph.Request) time.Time {
	if release.IsSQL() {
		return release.GetEndTime()
	}
	return release.SendTime
}

// getWaiterNote returns the role of the call that the hold delayed. isFirst marks the wait of the failing script.
func (b *blocker) getWaiterNote(isFirst bool) string {
	switch {
	case isFirst && b.kind == finding.Timeout:
		return noteTimeout
	case b.isPossibility || b.doubt != "":
		return "possibly waits for it"
	default:
		return "waits for it"
	}
}

// coversWait reports whether the hold lasted from before the middle of a wait until after it.
func (b *blocker) coversWait(waited *graph.Wait) bool {
	return b.start.Before(waited.GetMiddle()) && (b.end.IsZero() || b.end.After(waited.GetMiddle()))
}

// getSessionEnd returns when the connection of a request was closed.
func (d *Detector) getSessionEnd(sent *graph.Request) time.Time {
	if socket := d.FindSocket(sent); socket != nil {
		return socket.End
	}
	_, end := d.GetLifetime(sent.ID.Process)
	return end
}
