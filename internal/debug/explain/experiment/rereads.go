package experiment

import (
	"context"
	"slices"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// If A reads, B writes, and A reads again and writes, the requests do not show which read A used: a poll has the same ones. Trials do.

// listRereadUpdates returns the lost updates that the last writes before each observed read would be, if they had ignored a second read.
func (t *Tester) listRereadUpdates(ctx context.Context) (candidates []*finding.Finding, rereads []*graph.Operation) {
	const maxCandidateCount = 3
	for _, read := range t.ListInputs(graph.MaxSpanLength) {
		before, _ := t.ListNeighbors(read)
		writes := slices.DeleteFunc(slices.Clone(before), func(other *graph.Operation) bool { return !other.IsBlindWrite() })
		for _, write := range slices.Backward(writes[max(len(writes)-maxCandidateCount, 0):]) {
			earlier, _ := t.ListNeighbors(write)
			reread, isForeign := t.FindOwnPrevious(write, earlier)
			lost := graph.FindLast(earlier, (*graph.Operation).IsWrite)
			if len(candidates) == maxCandidateCount || reread == nil || !reread.IsRead() || lost == nil || !isForeign(lost) ||
				lost.Position > reread.Position ||
				t.Processes[write.ID.Process].EventCount > graph.MaxQuickEventCount || t.FindCycleOnOneFootprint(ctx, write) != nil {
				continue
			}
			earlier, _ = t.SplitAt(earlier, lost.Position)
			if base, _ := t.FindOwnPrevious(write, earlier); base != nil && base.IsRead() && base.HasMissed(lost) {
				if found := t.NewUpdateCycle(base, lost, write); found != nil && found.Kind == finding.LostUpdate {
					t.AddSerialAlternatives(found, read, write).AddNote(reread, "is not used for the write").AddNote(read,
						"sees the result")
					candidates, rereads = append(candidates, found), append(rereads, reread)
				}
			}
		}
	}
	return candidates, rereads
}

// findUpdatesBehindRereads returns the results of listRereadUpdates whose written value changes with the first read, and not with the
// second.
func (t *Tester) findUpdatesBehindRereads(ctx context.Context) []*finding.Finding {
	candidates, rereads := t.listRereadUpdates(ctx)
	isEstablished := map[*finding.Finding]bool{}
	t.runSeries(ctx, len(candidates), func(ctx context.Context, index int) {
		found := candidates[index]
		if serial, _ := t.findSerialResult(ctx, found); len(serial) > 0 && serial[0].Value != nil {
			_, isUnused := t.findSerialResult(ctx,
				&finding.Finding{Subject: found.Subject, Stale: rereads[index], Lost: found.Stale, Final: found.Final})
			isEstablished[found] = isUnused
		}
	})
	return slices.DeleteFunc(candidates, func(found *finding.Finding) bool { return !isEstablished[found] })
}
