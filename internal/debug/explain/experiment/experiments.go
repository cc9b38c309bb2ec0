package experiment

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/replay/counterfactual"
)

// runExperiments tests the findings, which are in order of rank. It takes them in order of access, so that one replay of each
// process serves a series of them. In a long script it tests only the first few, in their order and from one common access.
func (t *Tester) runExperiments(ctx context.Context, findings []*finding.Finding) {
	const maxSeriesLength = 4
	findings = slices.DeleteFunc(slices.Clone(findings), func(found *finding.Finding) bool { return found.GetTrialStart().Number == 0 })
	isLong := slices.ContainsFunc(findings, func(found *finding.Finding) bool {
		return t.Processes[found.GetTrialStart().Process].EventCount > graph.MaxQuickEventCount
	})
	if isLong {
		if len(findings) > maxSeriesLength {
			findings = findings[:maxSeriesLength]
			t.AddSearchLimit(graph.LimitExperiments)
		}
		for _, found := range findings {
			start := found.GetTrialStart()
			t.commonStarts[start.Process] = min(start.Number, cmp.Or(t.commonStarts[start.Process], start.Number))
		}
	} else {
		slices.SortStableFunc(findings, func(first, second *finding.Finding) int {
			return cmp.Compare(first.GetTrialStart().Number, second.GetTrialStart().Number)
		})
	}
	series, testedCount := slices.Collect(slices.Chunk(findings, maxSeriesLength)), 0
	t.runSeries(ctx, len(series), func(ctx context.Context, index int) {
		for _, found := range series[index] {
			testedCount++
			t.ReportProgress(fmt.Sprintf("testing suspect %d of %d by replay", testedCount, len(findings)))
			t.prepareTrials(ctx, found)
			if t.testFinding(ctx, found); ctx.Err() == nil {
				found.RemoveEvidence(finding.TrialSkipped)
			}
			if isLong && found.GetEffect() >= finding.EffectAvoided ||
				found.IsCycle && found.HasEvidence(finding.AccountsForMessage) && found.GetEffect() == finding.EffectPassed {
				return
			}
		}
	})
	// A cycle is tested at its stale read and at the read of its result. The second sees what a stand-in hides from the first.
	for _, found := range findings {
		found.SetEvidence(finding.RefutedByTrial, found.HasEvidence(finding.RefutedByTrial) ||
			found.GetEffect() == finding.EffectUnknown && slices.ContainsFunc(findings, func(other *finding.Finding) bool {
				return other.HasEvidence(finding.RefutedByTrial) && other.HasSameStatements(found)
			}))
	}
	if !slices.ContainsFunc(findings, func(found *finding.Finding) bool { return found.GetEffect() == finding.EffectPassed }) {
		t.testFaultsJointly(ctx, findings)
	}
	t.testRacesJointly(ctx, findings)
}

// findingTest is the series of trials of one finding.
type findingTest struct {
	*Tester
	found *finding.Finding
	// isInformative means that an unchanged failure says something.
	isInformative bool
	// isRaceTolerated means that the script has passed with a finding.Alternative.Control.
	isRaceTolerated bool
}

// testFinding tries the alternatives of a finding until one ends the failure.
func (t *Tester) testFinding(ctx context.Context, found *finding.Finding) {
	// That nothing changes says little if the reply is a list, in which the change may be in the wrong place.
	test := &findingTest{Tester: t, found: found, isInformative: found.Fault != nil || !found.IsCycle ||
		graph.IsFaithful(found.Subject) || found.Subject.IsAggregate()}
	switch {
	case found.Subject == nil:
		test.tryChanges(ctx, finding.Alternative{IsSuccess: true},
			counterfactual.Changes{SucceededAccesses: []uint64{found.Fault.SocketAccess}}, true)
	case found.Kind == finding.ReadSkew && !t.dependsOnFirstRead(ctx, found):
		found.AddEvidence(finding.StaleReadUnused, finding.RefutedByTrial)
	case found.Final != nil && found.Fault == nil:
		test.trySerialOrder(ctx)
	default:
		test.tryAlternatives(ctx, found.Alternatives)
	}
	if test.isRaceTolerated && found.GetEffect() < finding.EffectAvoided {
		found.AddEvidence(finding.RefutedByTrial, finding.ExitIndependent)
	}
}

// trySerialOrder tests a cycle with what its last write would have been after a fresh read.
func (t *findingTest) trySerialOrder(ctx context.Context) {
	// After later writes the result of that replay lacks their changes, and the value with the lost change has them.
	if first := t.found.Alternatives; t.found.HasEvidence(finding.AccountsForMessage) && len(first) > 0 &&
		first[0].Value != nil && t.FindReplacedValue(t.found.Final, t.found.Subject) != nil {
		if t.tryAlternatives(ctx, first[:1]); t.found.GetEffect() == finding.EffectPassed {
			return
		}
	}
	serial, isUnused := t.findSerialResult(ctx, t.found)
	if !isUnused {
		for index := range serial { // they lack the later writes
			serial[index].Control = t.FindReplacedValue(t.found.Final, t.found.Subject)
		}
		t.tryAlternatives(ctx, slices.Concat(serial, t.found.Alternatives))
		return
	}
	// The sum or the union of the writes can still show that an update was lost.
	for _, other := range t.found.Alternatives {
		changes := t.listChanges(t.found.Subject, other)
		if other.Value != nil && len(changes) > 0 && t.tryChanges(ctx, other, changes[0], false) {
			return
		}
	}
	t.found.AddEvidence(finding.StaleReadUnused, finding.RefutedByTrial)
}

func (t *findingTest) tryAlternatives(ctx context.Context, alternatives []finding.Alternative) {
	isTried := map[string]bool{}
	for _, other := range alternatives {
		for index, changes := range t.listChanges(t.found.Subject, other) {
			key := fmt.Sprint(changes)
			if !isTried[key] && t.tryChanges(ctx, other, changes, other.IsExact && index == 0 && t.isKnown(t.found.Subject, other)) {
				return
			}
			isTried[key] = true
		}
	}
}

// tryChanges runs one trial and adds its evidence. IsExact means that changes are the true result of the other order.
func (t *findingTest) tryChanges(ctx context.Context, other finding.Alternative, changes counterfactual.Changes,
	isExact bool) (isDecided bool) {
	found, outcome := t.found, t.runChange(ctx, t.found.GetTrialStart(), changes)
	if t.passesWithRace(ctx, other, outcome.effect) {
		return false
	}
	if outcome.isErrorIgnored && isExact && t.isFinalError() {
		found.SetTrial(finding.AlternativeTrial, finding.EffectNone)
		found.AddEvidence(finding.RefutedByTrial, finding.ExitIndependent)
		found.BestChanges = &changes
		return true
	}
	// A made-up reply to a query may lack what the script needs, so the same failure does not refute the error. Nor does it link the two.
	isUnquotedError := found.Fault != nil && found.Kind == finding.KindError && !found.HasEvidence(finding.QuotedInMessage) &&
		len(t.Failure.TracebackAccesses) > 0
	if isUnquotedError && outcome.effect == finding.EffectNone && !isExact && len(outcome.writes) == 0 {
		found.SetEvidence(finding.ProbablyHandled, !t.usesReply(ctx, found.Subject, changes))
	}
	if found.Fault == nil && outcome.hasUnfollowedInput {
		found.AddEvidence(finding.ProbablyHandled, finding.UnfollowedChange)
	}
	result := t.interpretOutcome(&outcome, isExact)
	if result > found.GetEffect() {
		found.SetTrial(finding.AlternativeTrial, result)
		found.Skipped, found.BestChanges, found.BestAlternative = outcome.skipped, &changes, other
		found.SetEvidence(finding.InventedReply, !t.isDerived(found.Subject, other, changes))
	}
	found.Writes = append(found.Writes, outcome.writes...)
	switch {
	case found.GetEffect() > finding.EffectLine:
		found.RemoveEvidence(finding.RefutedByTrial)
	case !isExact || result != finding.EffectNone && (result != finding.EffectMessage || found.Fault != nil):
	case t.isUnsimulated(&outcome):
		found.AddEvidence(finding.UnsimulatedRequests)
	default:
		found.AddEvidence(finding.RefutedByTrial)
	}
	return found.GetEffect() == finding.EffectPassed
}

// isDerived reports whether changes follow from the recorded requests of an alternative. A success, a guessed sum or a row that is added
// to the result of a condition do not, unless an equal request got that reply.
func (t *Tester) isDerived(subject *graph.Operation, other finding.Alternative, changes counterfactual.Changes) bool {
	if other.IsSuccess || t.guessesRowOfUpdate(subject, other, changes) {
		return false
	} else if len(changes.Streams) == 0 || !subject.IsAggregate() && (!subject.IsSQL() || !subject.IsWide()) {
		return true
	}
	changed := changes.Streams[0].New
	return !subject.IsAggregate() && len(changed) <= len(subject.Received) || bytes.Equal(changed, t.findRecordedReply(subject, other))
}

// guessesRowOfUpdate reports whether changes add or remove the row of an UPDATE, although no decoded condition shows that it moves.
func (t *Tester) guessesRowOfUpdate(subject *graph.Operation, other finding.Alternative, changes counterfactual.Changes) bool {
	write := cmp.Or(other.Restored, other.Undone)
	return subject.IsSQL() && write.IsUpdate() && subject.Received != nil && !subject.SelectsByValueOf(write) &&
		!slices.ContainsFunc(t.listReplies(subject, other, false), func(kept []byte) bool { return bytes.Equal(kept, changes.Streams[0].New) })
}

// isFinalError reports whether the finding is an error after which the script did no work.
func (t *findingTest) isFinalError() bool {
	failed := t.found.Fault
	return failed != nil && !failed.IsWait && !t.isMissedByLaterRead(failed.Request) && !t.IsFollowedByWork(failed.ID.Process, failed.Time)
}

// isUnsimulated reports whether a real peer might have answered the requests of a trial differently.
func (t *findingTest) isUnsimulated(outcome *trialOutcome) bool {
	if t.found.Fault != nil {
		return outcome.hasNewRequestAfter(t.found.Fault.Request)
	}
	return t.hasUnsimulatedEffect(t.found.Subject.Request, outcome)
}

// interpretOutcome returns the effect of a trial as far as it says anything about the finding, and records it for the reply.
func (t *findingTest) interpretOutcome(outcome *trialOutcome, isExact bool) finding.Effect {
	found, result := t.found, outcome.effect
	if result == finding.EffectAvoided && found.Subject == nil || result == finding.EffectLine {
		result = finding.EffectUnknown
	}
	// If the true result of the other order does anything but repeat the failure, that some other value repeats it means nothing.
	t.isInformative = t.isInformative && (!isExact || result != finding.EffectUnknown)
	if found.Subject == nil {
		return result
	}
	t.Effects[found.Subject.Request] = max(t.Effects[found.Subject.Request], result)
	if result != finding.EffectNone {
		return result
	}
	isMadeUp := found.Subject.IsOpaque || !isExact && (len(outcome.writes) > 0 || found.HasEvidence(finding.LastObservation))
	if !t.isInformative || found.Fault != nil && (isMadeUp || found.Fault.IsWait || t.isMissedByLaterRead(found.Fault.Request)) {
		return finding.EffectUnknown
	}
	return result
}

// usesReply reports whether the failure changes if the HTTP reply of changes has a body that cannot be parsed.
func (t *Tester) usesReply(ctx context.Context, subject *graph.Operation, changes counterfactual.Changes) bool {
	if len(changes.Streams) == 0 || !graph.GetStatusPattern().Match(changes.Streams[0].New) {
		return subject.IsFile || subject.IsOpaque
	}
	garbled := bytes.Clone(changes.Streams[0].New)
	body := graph.GetBody(garbled)
	copy(body, bytes.Repeat([]byte("?"), len(body)))
	return t.runChange(ctx, subject.GetStart(), newReplyChange(subject.Request, subject.Received, garbled)).effect != finding.EffectNone
}

// isMissedByLaterRead reports whether a success in place of an error would have changed a later reply, which a stand-in gives as recorded.
// failed may be nil.
func (t *Tester) isMissedByLaterRead(failed *graph.Request) bool {
	return failed != nil && !failed.IsFile && slices.ContainsFunc(t.Observations, func(later *graph.Request) bool {
		read := graph.FindLast(later.Operations, (*graph.Operation).IsRead)
		return later.ChannelID == failed.ChannelID && later.Position > failed.Position && read != nil && !read.IsImplicitRead() &&
			len(t.ListLostChanges(failed, read)) > 0
	})
}

// runChange is followChange, in which a script that stops short of the failure has not avoided it.
func (t *Tester) runChange(ctx context.Context, start causal.AccessID, changes counterfactual.Changes) trialOutcome {
	outcome := t.followChange(ctx, start, changes)
	if (outcome.effect == finding.EffectAvoided || outcome.effect == finding.EffectLine) &&
		slices.ContainsFunc(t.Observations, func(later *graph.Request) bool {
			return slices.Contains(outcome.skipped, later.GetAccessID()) && t.IsSubstantial(later)
		}) {
		outcome.effect = finding.EffectUnknown
	}
	return outcome
}

// dependsOnFirstRead reports whether the earlier of the two reads of a read skew may matter too.
func (t *Tester) dependsOnFirstRead(ctx context.Context, found *finding.Finding) bool {
	changes := t.listChanges(found.Stale, finding.Alternative{Restored: t.FindFinalWrite(found.Lost)})
	return len(changes) == 0 || !graph.IsFaithful(found.Stale) ||
		t.followChange(ctx, found.Stale.GetStart(), changes[0]).effect > finding.EffectNone
}

// findSerialResult replays the writer of a cycle with the write that it missed. What it then writes is the result of the serial order.
// If it does exactly the same, its read was not the basis of its write, and the cycle is dissolved.
func (t *Tester) findSerialResult(ctx context.Context, found *finding.Finding) (alternatives []finding.Alternative,
	isStaleReadUnused bool) {
	stale, final := found.Stale, found.Final
	changes := t.listChanges(stale, finding.Alternative{Restored: t.FindFinalWrite(found.Lost)})
	if len(changes) == 0 {
		return nil, false
	}
	outcome := t.followChange(ctx, stale.GetStart(), changes[0])
	// After another write, or another cycle, the read would have seen more than this one's result.
	before, _ := t.SplitAtState(t.ListVersions(found.Subject), found.Subject)
	isExact := !slices.ContainsFunc(before, func(other *graph.Operation) bool {
		return other.IsWrite() && other.Request != final.Request &&
			(other.Position > final.Position && !other.IsFile || t.FindCycleOnOneFootprint(ctx, other) != nil)
	})
	written := t.FindFinalWrite(final)
	// The write was sent by its own request, or by an earlier one of its transaction.
	isPart := func(id causal.AccessID) bool {
		return slices.ContainsFunc(t.ByScript[t.GetScriptIndex(id.Process)], func(sent *graph.Request) bool {
			isInTransaction := written.Transaction.ID != 0 && sent.ID.Process == written.ID.Process &&
				sent.Connection == written.Connection && sent.Transaction.ID == written.Transaction.ID
			return sent.ID.Process == id.Process && id.Number >= sent.FirstAccess && id.Number <= sent.LastSendAccess &&
				(sent == written.Request || sent == final.Request || isInTransaction)
		})
	}
	isChanged := outcome.hasTakenNewPath
	for _, write := range outcome.writes {
		isSource := write.Path != "" || write.Accesses == nil || isPart(causal.AccessID{Process: write.Process, Number: write.Accesses[0]})
		if value := rewriteValue(written.Value.Bytes, write.Write); value != nil && isSource {
			return []finding.Alternative{{Value: value, Restored: final, IsExact: isExact}}, false
		}
		isChanged = isChanged || isSource
	}
	if slices.ContainsFunc(outcome.skipped, isPart) {
		return []finding.Alternative{{Undone: final,
			IsExact: isExact && graph.IsFaithful(stale) && outcome.isComplete && !outcome.hasTakenNewPath}}, false
	}
	return nil, !isChanged && outcome.isComplete && graph.IsFaithful(stale)
}

// rewriteValue returns what a changed write has in the place of value, or nil. The write may be a request that
// contains the value, or a part of the value, as in a file.
func rewriteValue(value []byte, write counterfactual.Write) []byte {
	if len(value) == 0 || len(write.Old) == 0 || len(write.New) == 0 {
		return nil
	} else if bytes.Contains(value, write.Old) {
		return bytes.Replace(value, write.Old, write.New, 1)
	} else if body := graph.GetBody(write.New); len(body) < len(write.New) || write.Old[0] == '{' && value[0] == '{' {
		return bytes.TrimSpace(body) // a decoder has normalized the JSON
	}
	if number, err := strconv.ParseInt(string(value), 10, 32); err == nil && len(write.Old) == len(write.New) &&
		!bytes.Contains(write.Old, value) {
		// A parameter in binary format.
		if index := bytes.LastIndex(write.Old, binary.BigEndian.AppendUint32(nil, uint32(number))); index >= 0 {
			return strconv.AppendInt(nil, int64(int32(binary.BigEndian.Uint32(write.New[index:]))), 10)
		}
	}
	suffixSize := 0
	for suffixSize < min(len(write.Old), len(write.New)) &&
		write.Old[len(write.Old)-1-suffixSize] == write.New[len(write.New)-1-suffixSize] {
		suffixSize++
	}
	lastDifference := len(write.Old) - suffixSize
	start := bytes.LastIndex(write.Old[:min(lastDifference+len(value), len(write.Old))], value)
	if start < 0 || start+len(value) < lastDifference {
		return nil
	}
	end := len(write.New) - (len(write.Old) - start - len(value))
	// A decimal length before the value may have grown or shrunk.
	for _, shift := range []int{0, 1, -1, 2, -2} {
		if moved := start + shift; moved > 0 && start > 0 && moved < end && write.New[moved-1] == write.Old[start-1] {
			return write.New[moved:end]
		}
	}
	if start < end {
		return write.New[start:end]
	}
	return nil
}
