package detect

// A race can recur on one key. This file finds the occurrence that accounts for the value which a failure saw or named.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// valueChange is the last write that added a token to the value of a key, or removed it.
type valueChange struct {
	token string
	// writes are those after previous, up to the one that made the change. A file is truncated before it is written.
	writes   []*graph.Operation
	previous *graph.Operation
}

func hasToken(holder *graph.Operation, token string) bool {
	return bytes.Contains(holder.Value.Bytes, []byte(token)) && graph.ContainsWord(string(holder.Value.Bytes), token)
}

func isInteger(value []byte) bool {
	_, err := strconv.ParseInt(string(bytes.TrimSpace(value)), 10, 64)
	return err == nil
}

// listNamedChanges returns, for each token of the failure's message, the last change of its presence in the value of
// read, latest first. before holds the operations that precede read.
func (d *Detector) listNamedChanges(read *graph.Operation, before []*graph.Operation) (changes []valueChange) {
	const maxScannedSize = 64 << 20
	if read.Value.State != protocol.StateKnown || read.IsWide() || isInteger(read.Value.Bytes) {
		return nil
	}
	tokens, scannedSize := slices.Clone(d.messageTokens), 0
	isPresent, later := map[string]bool{}, []*graph.Operation(nil)
	for _, token := range tokens {
		isPresent[token] = hasToken(read, token)
	}
	for _, write := range slices.Backward(before) {
		switch scannedSize += len(tokens) * len(write.Value.Bytes); {
		case !write.IsWrite() || write.Target != read.Target || !write.IsApplied():
			continue
		case write.IsFile && len(write.Value.Bytes) == 0:
			later = append([]*graph.Operation{write}, later...)
			continue
		case write.Value.State != protocol.StateKnown || write.IsCumulative() && !write.IsFile ||
			scannedSize > maxScannedSize:
			return changes
		}
		tokens = slices.DeleteFunc(tokens, func(token string) bool {
			isChanged := hasToken(write, token) != isPresent[token]
			if isChanged && len(later) > 0 {
				changes = append(changes, valueChange{token, later, write})
			}
			return isChanged
		})
		if later = []*graph.Operation{write}; len(tokens) == 0 {
			break
		}
	}
	return changes
}

// findNamedOccurrence returns the lost update by which the value of read lacks or still has a token of the failure's
// message, or else the write that removed such a token. It may return nil.
func (d *Detector) findNamedOccurrence(
	ctx context.Context, read *graph.Operation, before []*graph.Operation,
) (removal *finding.Finding) {
	for _, change := range d.listNamedChanges(read, before) {
		for _, write := range change.writes {
			cycle := d.FindCycleOnOneFootprint(ctx, write)
			if cycle == nil || cycle.Kind != finding.LostUpdate ||
				hasToken(cycle.Stale, change.token) != hasToken(read, change.token) {
				continue
			}
			for _, found := range d.splitLostUpdate(cycle) {
				base, lost := d.findLostChange(found)
				if graph.ContainsWord(string(base), change.token) != graph.ContainsWord(string(lost), change.token) &&
					!d.hasEffectEnded(found, read) {
					found.AddEvidence(finding.AccountsForMessage)
					return d.AddSerialAlternatives(found, read, write)
				}
			}
		}
		if removal == nil && !hasToken(read, change.token) {
			removal = d.newRemoval(read, change)
		}
	}
	return removal
}

// listOccurrences is listVisibleAnomalies, with the one that the failure's message names in place of a later lost
// update.
func (d *Detector) listOccurrences(ctx context.Context, read *graph.Operation) []*finding.Finding {
	anomalies := slices.DeleteFunc(d.listVisibleAnomalies(ctx, read), func(found *finding.Finding) bool {
		return d.hasEffectEnded(found, read)
	})
	before, _ := d.SplitAtState(d.ListVersions(read), read)
	named := d.findNamedOccurrence(ctx, read, before)
	if named == nil {
		return anomalies
	}
	return append([]*finding.Finding{named}, slices.DeleteFunc(anomalies, func(found *finding.Finding) bool {
		if found.Kind == finding.LostUpdate && named.Kind != finding.LostUpdate {
			found.AddEvidence(finding.ProbablyHandled) // only a trial can link it to the failure
		}
		return found.Kind == finding.LostUpdate && named.Kind == finding.LostUpdate
	})...)
}

// newRemoval names the write of change if later ones have followed it. It returns nil if an unknown write may have
// removed the token before that.
func (d *Detector) newRemoval(read *graph.Operation, change valueChange) *finding.Finding {
	write := change.writes[len(change.writes)-1]
	earlier, _ := d.ListNeighbors(change.writes[0])
	own, _ := d.FindOwnPrevious(change.writes[0], earlier)
	restored := applyChange(read.Value.Bytes, write.Value.Bytes, change.previous.Value.Bytes)
	if read.HasObserved(write) || d.IsSameActor(write.Request, read.Request) || restored == nil ||
		own != nil && own.IsRead() && !hasToken(own, change.token) {
		return nil
	}
	found := finding.NewFinding(finding.ObservedWrite, write,
		"%s wrote %s without %s, which an earlier value had, and %s found it missing.",
		d.GetActorName(write.Request, read.Request), d.FormatKey(write), d.Formatter.FormatText(change.token),
		d.GetActorName(read.Request, write.Request))
	found.AddAlternative(read, finding.Alternative{Value: restored, Restored: change.previous, Undone: write})
	found.Lost, found.IsOrdered = write, true
	found.AddEvidence(finding.AccountsForMessage)
	return found.AddNote(change.previous, "has it").AddNote(write, "removes it")
}

// splitLostUpdate returns cycle, and one for each earlier write that the same stale write has replaced, latest first.
func (d *Detector) splitLostUpdate(cycle *finding.Finding) []*finding.Finding {
	cycles := []*finding.Finding{cycle}
	before, _ := d.ListNeighbors(cycle.Lost)
	for _, write := range slices.Backward(before) {
		if write.Position <= cycle.Stale.Position || len(cycles) == graph.MaxSpanLength {
			break
		}
		isOfKnownActor := d.IsSameActor(write.Request, cycle.Final.Request) ||
			d.IsSameActor(write.Request, cycles[len(cycles)-1].Lost.Request)
		if !write.IsWrite() || write.Target != cycle.Lost.Target || isOfKnownActor || cycle.Stale.HasObserved(write) {
			continue
		}
		// A write that has itself replaced it unread is to blame for its loss.
		if read := d.findBaseRead(cycles[len(cycles)-1].Lost); read == nil || read.Position < write.Position {
			break
		}
		if found := d.NewUpdateCycle(cycle.Stale, write, cycle.Final); found != nil && found.Kind == finding.LostUpdate {
			cycles = append(cycles, found)
		}
	}
	return cycles
}

// findBaseRead returns the read of its footprint that the actor of write made before it, or nil.
func (d *Detector) findBaseRead(write *graph.Operation) *graph.Operation {
	before, _ := d.ListNeighbors(write)
	own, _ := d.FindOwnPrevious(write, before)
	if own != nil && write.IsContinuationOf(own) {
		before, _ = d.ListNeighbors(own)
		own, _ = d.FindOwnPrevious(own, before)
	}
	if own == nil || !own.IsRead() {
		return nil
	}
	return own
}

// findLostChange returns the value that the lost write of found was made from, and the one that it stored.
func (d *Detector) findLostChange(found *finding.Finding) (base, lost []byte) {
	base = d.FindPreviousValue(found.Lost).Bytes
	if read := d.findBaseRead(found.Lost); read != nil && read.Target == found.Lost.Target &&
		(read.Value.State == protocol.StateKnown || read.Value.State == protocol.StateAbsent) {
		base = read.Value.Bytes
	}
	return base, d.FindFinalWrite(found.Lost).Value.Bytes
}

// computeRestoredValue returns the value of read with the lost change of found, or nil if that is unknown or no change.
func (d *Detector) computeRestoredValue(found *finding.Finding, read *graph.Operation) []byte {
	base, lost := d.findLostChange(found)
	if read.Value.State != protocol.StateKnown || read.Target != found.Lost.Target || len(lost) == 0 {
		return nil
	}
	restored := applyChange(read.Value.Bytes, base, lost)
	if bytes.Equal(restored, applyChange(read.Value.Bytes, base, base)) {
		return nil
	}
	return restored
}

// ListOtherOccurrences returns further cycles of the kind of found whose effect its Subject may have seen, latest
// first.
func (d *Detector) ListOtherOccurrences(ctx context.Context, found *finding.Finding) (others []*finding.Finding) {
	const maxWriteCount, maxOccurrenceCount = 200, 12
	read := found.Subject
	if !found.IsCycle || found.IsAcrossFootprints || found.Fault != nil || found.Final == nil || read == nil ||
		found.Final.Position >= read.Position || found.Kind != finding.LostUpdate && !read.IsWide() && !read.IsAggregate() {
		return nil
	}
	before, _ := d.SplitAtState(d.ListVersions(read), read)
	writes := slices.DeleteFunc(slices.Clone(before), func(other *graph.Operation) bool { return !other.IsWrite() })
	for _, write := range slices.Backward(writes[max(len(writes)-maxWriteCount, 0):]) {
		cycles := []*finding.Finding{d.FindCycleOnOneFootprint(ctx, write)}
		if cycles[0] == nil && d.erasesHistory(write, read) || len(others) >= maxOccurrenceCount {
			break
		} else if cycles[0] == nil || cycles[0].Kind != found.Kind {
			continue
		} else if found.Kind == finding.LostUpdate {
			cycles = d.splitLostUpdate(cycles[0])
		}
		for _, cycle := range cycles {
			isSame := func(known *finding.Finding) bool {
				return known.Final.Request == cycle.Final.Request && known.Lost.Request == cycle.Lost.Request
			}
			if !isSame(found) && !slices.ContainsFunc(others, isSame) && !d.hasEffectEnded(cycle, read) &&
				(cycle.Kind != finding.LostUpdate || read.IsWide() || d.computeRestoredValue(cycle, read) != nil) {
				others = append(others, d.AddSerialAlternatives(cycle, read, write).AddNote(read, "sees the result"))
			}
		}
	}
	return others
}

// FindNamedOccurrence returns the only one of occurrences whose last write has a token of the failure's message that
// no other has, or nil. It is for rows, of which each occurrence has its own.
func (d *Detector) FindNamedOccurrence(occurrences []*finding.Finding) (named *finding.Finding) {
	for _, token := range d.messageTokens {
		matching := slices.DeleteFunc(slices.Clone(occurrences), func(found *finding.Finding) bool {
			final := found.Final
			return !final.IsDatabaseRequest() && found.Kind == finding.LostUpdate && !found.Subject.IsWide() ||
				!graph.ContainsWord(final.Target+" "+final.Text.Sent+" "+string(final.Value.Bytes), token)
		})
		if len(matching) == 1 && cmp.Or(named, matching[0]) != matching[0] {
			return nil
		} else if len(matching) == 1 {
			named = matching[0]
		}
	}
	return named
}

// IsCounterUpdate reports whether found is a lost update of an integer, to whose value each occurrence contributes.
func IsCounterUpdate(found *finding.Finding) bool {
	return found.Kind == finding.LostUpdate && isInteger(found.Subject.Value.Bytes)
}

// listMessageTokens returns the last tokens of message that may identify an element of a value.
func listMessageTokens(message string) []string {
	const maxTokenCount, minTokenLength = 64, 2
	var tokens []string
	for _, token := range graph.ListTokens([]byte(message)) {
		if len(token) >= minTokenLength && !slices.Contains(tokens, token) && len(tokens) < maxTokenCount {
			tokens = append(tokens, token)
		}
	}
	return tokens
}
