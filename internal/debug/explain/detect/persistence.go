package detect

// A trial that puts a lost change into the last read shows only that the value matters. The race is the cause only if
// its effect has lasted through everything that happened to the key until that read.

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// erasesHistory reports whether write has replaced the value that read saw without having read it.
func (d *Detector) erasesHistory(write, read *graph.Operation) bool {
	earlier, _ := d.ListNeighbors(write)
	own, _ := d.FindOwnPrevious(write, earlier)
	// A flush or an UPDATE without a condition replaces every key that it may overlap.
	coversRead := read.Target == write.Target ||
		write.IsWide() && len(write.Constraints) == 0 && !read.IsWide() && write.IsCertainWriteOf(read)
	return write.IsBlindWrite() && coversRead && (own == nil || !own.IsRead() && !write.IsContinuationOf(own))
}

// ListLaterVersions returns the operations on the footprint of read between the last write of found and read.
func (d *Detector) ListLaterVersions(found *finding.Finding, read *graph.Operation) []*graph.Operation {
	if found.Final == nil || read == nil {
		return nil
	}
	before, _ := d.SplitAtState(d.ListVersions(read), read)
	_, later := d.SplitAt(before, d.FindFinalWrite(found.Final).Position)
	return later
}

// tokenChange is what a write has added to a value, and what it has removed.
type tokenChange struct{ added, removed []string }

func newTokenChange(before, after []byte) tokenChange {
	subtract := func(tokens []string, value []byte) []string {
		return slices.DeleteFunc(tokens, func(token string) bool { return graph.ContainsWord(string(value), token) })
	}
	change := tokenChange{subtract(graph.ListTokens(after), before), subtract(graph.ListTokens(before), after)}
	isNumber := func(token string) bool { return strings.Trim(token, "0123456789.-") == "" }
	// A number that replaces another is a step of a count, which can pass any value again.
	if isInteger(after) || slices.ContainsFunc(change.added, isNumber) && slices.ContainsFunc(change.removed, isNumber) {
		return tokenChange{}
	}
	return change
}

// isIn reports whether the value of holder has the whole change, which must not be empty.
func (c tokenChange) isIn(holder *graph.Operation) bool {
	isPresent := func(token string) bool { return hasToken(holder, token) }
	return len(c.added)+len(c.removed) > 0 && !slices.ContainsFunc(c.removed, isPresent) &&
		!slices.ContainsFunc(c.added, func(token string) bool { return !isPresent(token) })
}

// hasEffectEnded reports whether the cycle found has made no difference to read, because its key was replaced or
// vanished afterwards, or the lost change was made again.
func (d *Detector) hasEffectEnded(found *finding.Finding, read *graph.Operation) bool {
	if !found.IsCycle || found.Final == nil || found.Lost == nil || read.IsWide() || found.Final.Target != read.Target {
		return false
	}
	previous := d.FindFinalWrite(found.Final)
	var lost, kept tokenChange
	if found.Kind == finding.LostUpdate && previous.Value.State == protocol.StateKnown {
		kept = newTokenChange(found.Stale.Value.Bytes, previous.Value.Bytes)
		if lost = newTokenChange(d.findLostChange(found)); lost.isIn(previous) {
			lost = tokenChange{}
		}
	}
	for _, later := range d.ListLaterVersions(found, read) {
		hasValue := later.Target == read.Target && later.Value.State == protocol.StateKnown
		switch {
		case later.IsWrite():
			// A write that began before the end of the race may be a part of it.
			isAfterRace := later.IsApplied() && later.SendTime.After(found.Final.GetEndTime())
			isWhole := hasValue && (!later.IsCumulative() || later.IsFile) && d.FindFinalWrite(later) == later &&
				len(later.Value.Bytes) > 0
			if isAfterRace && (d.erasesHistory(later, read) || isWhole && lost.isIn(later) && d.hasSeenRace(later, found)) {
				return true
			}
			previous = later
		case later.Target == read.Target && showsUnknownChange(later, previous):
			// The search may have omitted writers, but those would have kept the change that survived the race, and
			// not set a counter back.
			isPresent := func(token string) bool { return hasToken(later, token) }
			if !hasValue || len(kept.added) > 0 && !slices.ContainsFunc(kept.added, isPresent) ||
				found.Stale != nil && compareIntegers(found.Stale, found.Final)*compareIntegers(previous, later) < 0 {
				return true
			}
		}
	}
	return false
}

// compareIntegers returns 0 unless both values are integers.
func compareIntegers(first, second *graph.Operation) int {
	firstValue, firstErr := strconv.ParseInt(string(bytes.TrimSpace(first.Value.Bytes)), 10, 64)
	secondValue, secondErr := strconv.ParseInt(string(bytes.TrimSpace(second.Value.Bytes)), 10, 64)
	if firstErr != nil || secondErr != nil {
		return 0
	}
	return cmp.Compare(firstValue, secondValue)
}

// hasSeenRace is false for a write that is based on a read from before the last write of found.
func (d *Detector) hasSeenRace(write *graph.Operation, found *finding.Finding) bool {
	base := d.findBaseRead(write)
	return base == nil || base.Position > found.Final.Position
}

// showsUnknownChange reports whether read certainly followed write, and did not return its value.
func showsUnknownChange(read, write *graph.Operation) bool {
	return read.IsRead() && !read.MayBeStale && !read.IsSnapshotRead && !read.IsGuessed && !read.IsRejected() &&
		write.IsApplied() && read.SendTime.After(write.GetEndTime()) && read.HasMissed(write)
}
