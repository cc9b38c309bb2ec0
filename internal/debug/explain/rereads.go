package explain

import (
	"context"
	"slices"
)

// If A reads, B writes, and A reads again and writes, the requests do not show which read A used: a poll has the same ones. Trials do.

// listRereadUpdates returns the lost updates that the last writes before each observed read would be, if they had ignored a second read.
func (i *investigation) listRereadUpdates(ctx context.Context) (candidates []*finding, rereads []*operation) {
	const maxCandidateCount = 3
	for _, read := range i.listInputs(maxSpanLength) {
		before, _ := i.listNeighbors(read)
		writes := slices.DeleteFunc(slices.Clone(before), func(other *operation) bool { return !other.isBlindWrite() })
		for _, write := range slices.Backward(writes[max(len(writes)-maxCandidateCount, 0):]) {
			earlier, _ := i.listNeighbors(write)
			reread, isForeign := i.findOwnPrevious(write, earlier)
			lost := findLast(earlier, (*operation).isWrite)
			if len(candidates) == maxCandidateCount || reread == nil || !reread.isRead() || lost == nil || !isForeign(lost) || lost.position > reread.position ||
				i.Processes[write.id.Process].EventCount > maxQuickEventCount || i.findCycleOnOneFootprint(ctx, write) != nil {
				continue
			}
			earlier, _ = i.splitAt(earlier, lost.position)
			if base, _ := i.findOwnPrevious(write, earlier); base != nil && base.isRead() && base.hasMissed(lost) {
				if found := i.newUpdateCycle(base, lost, write); found != nil && found.kind == LostUpdate {
					i.addSerialAlternatives(found, read, write).addNote(reread, "is not used for the write").addNote(read, "sees the result")
					candidates, rereads = append(candidates, found), append(rereads, reread)
				}
			}
		}
	}
	return candidates, rereads
}

// findUpdatesBehindRereads returns the results of listRereadUpdates whose written value changes with the first read, and not with the second.
func (i *investigation) findUpdatesBehindRereads(ctx context.Context) []*finding {
	candidates, rereads := i.listRereadUpdates(ctx)
	isEstablished := map[*finding]bool{}
	i.runSeries(ctx, len(candidates), func(ctx context.Context, index int) {
		found := candidates[index]
		if serial, _ := i.findSerialResult(ctx, found); len(serial) > 0 && serial[0].value != nil {
			_, isUnused := i.findSerialResult(ctx, &finding{subject: found.subject, stale: rereads[index], lost: found.stale, final: found.final})
			isEstablished[found] = isUnused
		}
	})
	return slices.DeleteFunc(candidates, func(found *finding) bool { return !isEstablished[found] })
}
