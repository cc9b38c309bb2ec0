package detect

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// A change that failed at one peer may have reached others. The later requests to each are quoted, and not interpreted.

func (d *Detector) isSameChange(first, second *graph.Operation) bool {
	return first.Target == second.Target && first.Kind == second.Kind && bytes.Equal(first.Value.Bytes, second.Value.Bytes) &&
		d.GetScriptIndex(first.ID.Process) == d.GetScriptIndex(second.ID.Process)
}

// addOutcome quotes the read that shows what became of a change with an unknown outcome, if there is one before the next write.
func (d *Detector) addOutcome(found *finding.Finding, change *graph.Operation) {
	found.AddFacts(fact.UnknownResult)
	_, after := d.ListNeighbors(change)
	if end := slices.IndexFunc(after, (*graph.Operation).IsWrite); end >= 0 {
		after = after[:end]
	}
	read := graph.FindLast(after, func(other *graph.Operation) bool {
		return other.IsRead() && (other.HasMissed(change) || other.HasObserved(change))
	})
	if read != nil {
		found.AddFacts(fact.NewNearbyCalls(d.Graph, change.Request, "", read.Request)).AddNote(read, "later read")
	}
	if read != nil && read.HasObserved(change) && found.Kind == finding.Timeout {
		found.Kind = finding.UnknownOutcome
	}
	if read != nil && read.HasObserved(change) {
		d.addComparedPeer(found, change, read)
	}
	d.addOtherTargets(found, change, read != nil && read.HasMissed(change))
}

// addOtherTargets quotes the equal requests of the script that other peers had acknowledged, each with the next possible change there.
// The finding becomes a half-applied change if isAbsent, which means that the peer of failed lacks it, and nothing can have undone one.
func (d *Detector) addOtherTargets(found *finding.Finding, failed *graph.Operation, isAbsent bool) {
	equal := slices.DeleteFunc(slices.Clone(d.ByScript[d.GetScriptIndex(failed.ID.Process)]), func(other *graph.Request) bool {
		return other.Text.Sent != failed.Text.Sent || !graph.GetMainOperation(other).IsApplied()
	})
	if slices.ContainsFunc(equal, func(other *graph.Request) bool { return other.ChannelID == failed.ChannelID }) {
		return
	}
	for _, applied := range equal[max(len(equal)-maxContextCount, 0):] {
		calls := []*graph.Request{applied}
		if next := d.findNextChange(applied); next != nil {
			calls, found.Notes[next] = append(calls, next), "follows it"
		} else if isAbsent && !d.mayStageChanges(applied) && !d.mayHaveExpired(applied) && d.findNextChange(failed.Request) == nil {
			found.Kind, found.Key = finding.HalfApplied, failed.Target
		}
		if applied.IsOpaque && found.Kind == finding.HalfApplied {
			found.AddAssumption(finding.Consistent, fact.GuessedVerbs)
		}
		found.AddFacts(fact.NewNearbyCalls(d.Graph, failed.Request, "", calls...)).Notes[applied] = "acknowledged"
	}
}

// findNextChange returns the first request after subject that may have changed its footprint, or nil.
func (d *Detector) findNextChange(subject *graph.Request) *graph.Request {
	for _, later := range d.Requests[subject.Position+1:] {
		if later.ChannelID != subject.ChannelID || !later.MayHaveWritten() || later.IsNotification || later.IsFailed() ||
			graph.GetSessionEndPattern().Match(later.Sent) {
			continue
		}
		hasKnownKeys := later.HasIndependentKeys() || !later.IsOpaque && later.Action != 0
		if !hasKnownKeys || graph.MayOverlap(graph.GetMainOperation(later), graph.GetMainOperation(subject)) ||
			strings.HasPrefix(graph.GetMainOperation(subject).Target, graph.GetMainOperation(later).Target) {
			return later
		}
	}
	return nil
}

// mayStageChanges reports whether the peer of an undecoded change got a command without a key, as a commit is.
func (d *Detector) mayStageChanges(change *graph.Request) bool {
	return change.IsOpaque && slices.ContainsFunc(d.Requests[:change.Position], func(other *graph.Request) bool {
		return other.ChannelID == change.ChannelID && len(other.Operations) == 0 && !other.IsNotification
	})
}

func (d *Detector) mayHaveExpired(change *graph.Request) bool {
	state, _ := d.FindExpiry(graph.GetMainOperation(change), len(d.Requests), d.GetLifetimes().OpenEnd)
	return state != graph.ExpiryImpossible
}

// addComparedPeer matches a script that saw change in read, got another value for the same request from another peer, and failed.
func (d *Detector) addComparedPeer(found *finding.Finding, change, read *graph.Operation) {
	earlier, later := d.ListActorRequests(read.Request, graph.MaxSpanLength)
	for _, other := range slices.Concat(later, earlier) {
		if other.ChannelID != read.ChannelID && other.Text.Sent == read.Text.Sent && other.HasReply() && !other.IsFailed() &&
			!bytes.Equal(graph.GetMainOperation(other).Value.Bytes, read.Value.Bytes) &&
			d.Processes[d.GetScriptIndex(read.ID.Process)].WaitStatus > 0 && d.findNextChange(other) == nil {
			found.Kind, found.Key, found.Notes[other] = finding.HalfApplied, change.Target, "gets another value"
			found.AddFacts(fact.NewNearbyCalls(d.Graph, change.Request, "", other)).AddAssumption(finding.Consistent, fact.CommonTarget)
			return
		}
	}
}

// addPendingWrite matches a reader that saw write, and read another footprint before the writer stored the same value there.
func (d *Detector) addPendingWrite(found *finding.Finding, write, read *graph.Operation) {
	_, later := d.ListActorRequests(write.Request, graph.MaxSpanLength)
	for _, request := range later {
		next := graph.GetMainOperation(request)
		if !next.IsWrite() || len(next.Value.Bytes) == 0 || !bytes.Equal(next.Value.Bytes, write.Value.Bytes) {
			continue
		}
		before, _ := d.ListNeighbors(next)
		early := graph.FindLast(before, func(other *graph.Operation) bool { return d.IsSameActor(other.Request, read.Request) })
		if early != nil && early.IsRead() && early.Position > read.Position && early.HasMissed(next) {
			found.Kind = finding.IntermediateRead
			found.AddNote(early, "reads the earlier value").AddNote(next, "next write").AddFacts(fact.NewSequence(d.Graph, early, next))
			return
		}
	}
}

// addCycleOfWriters follows write back to a cycle on another footprint, with an actor whose write the request of read saw too.
func (d *Detector) addCycleOfWriters(ctx context.Context, found *finding.Finding, write, read *graph.Operation) {
	isSeen := func(other *graph.Request) bool {
		return other.Position < read.Position && graph.HasReadWriteOf(read.Request, other)
	}
	previous, _ := d.ListActorRequests(write.Request, graph.MaxSpanLength)
	for _, request := range append([]*graph.Request{write.Request}, previous...) {
		for _, claim := range request.Operations[:min(len(request.Operations), graph.MaxSpanLength)] {
			if !claim.IsWrite() || graph.MayOverlap(claim, write) {
				continue
			}
			cycle := d.FindCycleOnOneFootprint(ctx, claim)
			if cycle == nil || cycle.Lost == nil {
				continue
			}
			_, later := d.ListActorRequests(cycle.Lost.Request, graph.MaxSpanLength)
			if isSeen(cycle.Lost.Request) || slices.ContainsFunc(later, isSeen) {
				maps.Copy(cycle.Notes, found.Notes)
				found.AddFacts(cycle.Facts...).Notes = cycle.Notes
				return
			}
		}
	}
}
