package detect

// The write that a failure has read may only have passed on an earlier value. This file follows that value backward.

import (
	"context"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// addOrigin adds the writes of other keys from which actors have copied the value of write, the nearest first.
func (d *Detector) addOrigin(found *finding.Finding, write *graph.Operation) {
	const maxHopCount = 3
	for range maxHopCount {
		read, source := d.findCopiedRead(write)
		if source == nil || found.Notes[source.Request] != "" {
			return
		}
		found.AddStatement("The write of %s has the value that it had read from %s, which %s wrote.",
			d.GetActorName(write.Request, source.Request), d.FormatKey(read), d.GetActorName(source.Request, write.Request))
		found.AddNote(read, "reads the value").AddNote(source, "writes the value first")
		write = source
	}
}

// findCopiedRead returns the only recent read of another key whose value the actor of write has put into that, and the
// write of another actor that this read saw. Both may be nil.
func (d *Detector) findCopiedRead(write *graph.Operation) (read, source *graph.Operation) {
	earlier, _ := d.ListActorRequests(write.Request, graph.MaxSpanLength)
	for _, own := range earlier {
		for _, candidate := range own.Operations {
			if !candidate.IsRead() || candidate.Value.State != protocol.StateKnown || !isCopiedInto(candidate, write) {
				continue
			} else if graph.MayOverlap(candidate, write) || read != nil && read.Target != candidate.Target {
				return nil, nil
			} else if read == nil {
				read = candidate
			}
		}
	}
	if read == nil {
		return nil, nil
	}
	before, _ := d.SplitAtState(d.ListOverlapping(read), read)
	source = graph.FindLast(ListPossibleSources(read, before), (*graph.Operation).IsWrite)
	if source == nil || !read.HasObserved(source) || !source.IsCertainWriteOf(read) ||
		d.IsSameActor(source.Request, write.Request) {
		return nil, nil
	}
	return read, source
}

// addSharedRace adds the race on another footprint that the actors of write and rival had in the same transactions.
func (d *Detector) addSharedRace(ctx context.Context, found *finding.Finding, rival, write *graph.Operation) {
	for _, claim := range write.Operations[:min(len(write.Operations), graph.MaxSpanLength)] {
		if !claim.IsWrite() || graph.MayOverlap(claim, write) ||
			!slices.ContainsFunc(rival.Operations, func(other *graph.Operation) bool {
				return other.IsWrite() && graph.MayOverlap(other, claim)
			}) {
			continue
		}
		if cycle := d.FindCycleOnOneFootprint(ctx, claim); cycle != nil && cycle.Lost != nil &&
			cycle.Lost.Request == rival.Request {
			found.AddStatement("The same two requests are part of a race on another key.")
			found.Statements = append(found.Statements, cycle.Statements...)
			found.CopyAssumptions(cycle)
			for part, note := range cycle.Notes {
				if found.Notes[part] == "" {
					found.Notes[part] = note
				}
			}
			return
		}
	}
}
