package explain

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"reprise/internal/analysis/causal"
	"reprise/internal/replay/counterfactual"
)

// getStart returns the access from which a trial changes what a request saw.
func (r *request) getStart() causal.AccessID {
	if r.isFile {
		return causal.AccessID{Process: r.id.Process, Number: r.firstAccess}
	}
	return r.getAccessID()
}

// getTrialStart returns where the trials of a finding start, which is zero if it has none.
func (f *finding) getTrialStart() causal.AccessID {
	switch {
	case f.subject != nil:
		return f.subject.getStart()
	case f.fault != nil && f.fault.socketAccess != 0:
		return causal.AccessID{Process: f.fault.id.Process, Number: f.fault.socketAccess}
	default:
		return causal.AccessID{}
	}
}

// runExperiments tests the findings, which are in order of rank. It takes them in order of access, so that one replay of each
// process serves a series of them. In a long script it tests only the first few, in their order and from one common access.
func (i *investigation) runExperiments(ctx context.Context, findings []*finding) {
	const maxSeriesLength = 4
	findings = slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool { return found.getTrialStart().Number == 0 })
	isLong := slices.ContainsFunc(findings, func(found *finding) bool {
		return i.Processes[found.getTrialStart().Process].EventCount > maxQuickEventCount
	})
	if isLong {
		if len(findings) > maxSeriesLength {
			findings = findings[:maxSeriesLength]
			i.addSearchLimit(limitExperiments)
		}
		for _, found := range findings {
			start := found.getTrialStart()
			i.commonStarts[start.Process] = min(start.Number, cmp.Or(i.commonStarts[start.Process], start.Number))
		}
	} else {
		slices.SortStableFunc(findings, func(first, second *finding) int {
			return cmp.Compare(first.getTrialStart().Number, second.getTrialStart().Number)
		})
	}
	series, testedCount := slices.Collect(slices.Chunk(findings, maxSeriesLength)), 0
	i.runSeries(ctx, len(series), func(ctx context.Context, index int) {
		for _, found := range series[index] {
			testedCount++
			i.reportProgress(fmt.Sprintf("testing suspect %d of %d by replay", testedCount, len(findings)))
			if i.testFinding(ctx, found); isLong && found.getEffect() >= effectAvoided {
				return
			}
		}
	})
	// A cycle is tested at its stale read and at the read of its result. The second sees what a stand-in hides from the first.
	for _, found := range findings {
		found.setEvidence(refutedByTrial, found.hasEvidence(refutedByTrial) || found.getEffect() == effectUnknown && slices.ContainsFunc(findings, func(other *finding) bool { return other.hasEvidence(refutedByTrial) && other.hasSameStatements(found) }))
	}
	if !slices.ContainsFunc(findings, func(found *finding) bool { return found.getEffect() == effectPassed }) {
		i.testFaultsJointly(ctx, findings)
	}
	i.testRacesJointly(ctx, findings)
}

// findingTest is the series of trials of one finding.
type findingTest struct {
	*investigation
	found *finding
	// isInformative means that an unchanged failure says something.
	isInformative bool
}

// testFinding tries the alternatives of a finding until one ends the failure.
func (i *investigation) testFinding(ctx context.Context, found *finding) {
	// That nothing changes says little if the reply is a list, in which the change may be in the wrong place.
	test := &findingTest{i, found, found.fault != nil || !found.isCycle || isFaithful(found.subject) || found.subject.isAggregate()}
	switch {
	case found.subject == nil:
		test.tryChanges(ctx, alternative{isSuccess: true}, counterfactual.Changes{SucceededAccesses: []uint64{found.fault.socketAccess}}, true)
	case found.kind == ReadSkew && !i.dependsOnFirstRead(ctx, found):
		found.addEvidence(staleReadUnused, refutedByTrial)
	case found.final != nil && found.fault == nil:
		test.trySerialOrder(ctx)
	default:
		test.tryAlternatives(ctx, found.alternatives)
	}
}

// trySerialOrder tests a cycle with what its last write would have been after a fresh read.
func (t *findingTest) trySerialOrder(ctx context.Context) {
	serial, isUnused := t.findSerialResult(ctx, t.found)
	if !isUnused {
		t.tryAlternatives(ctx, slices.Concat(serial, t.found.alternatives))
		return
	}
	// The sum or the union of the writes can still show that an update was lost.
	for _, other := range t.found.alternatives {
		changes := t.listChanges(t.found.subject, other)
		if other.value != nil && len(changes) > 0 && t.tryChanges(ctx, other, changes[0], false) {
			return
		}
	}
	t.found.addEvidence(staleReadUnused, refutedByTrial)
}

func (t *findingTest) tryAlternatives(ctx context.Context, alternatives []alternative) {
	isTried := map[string]bool{}
	for _, other := range alternatives {
		for index, changes := range t.listChanges(t.found.subject, other) {
			key := fmt.Sprint(changes)
			if !isTried[key] && t.tryChanges(ctx, other, changes, other.isExact && index == 0 && t.isKnown(t.found.subject, other)) {
				return
			}
			isTried[key] = true
		}
	}
}

// tryChanges runs one trial and adds its evidence. isExact means that changes are the true result of the other order.
func (t *findingTest) tryChanges(ctx context.Context, other alternative, changes counterfactual.Changes, isExact bool) (isDecided bool) {
	found, outcome := t.found, t.runChange(ctx, t.found.getTrialStart(), changes)
	if outcome.isErrorIgnored && isExact && t.isFinalError() {
		found.setTrial(alternativeTrial, effectNone)
		found.addEvidence(refutedByTrial, exitIndependent)
		found.bestChanges = &changes
		return true
	}
	// A made-up reply to a query may lack what the script needs, so the same failure does not refute the error. Nor does it link the two.
	isUnquotedError := found.fault != nil && found.kind == KindError && !found.hasEvidence(quotedInMessage) && len(t.failure.tracebackAccesses) > 0
	if isUnquotedError && outcome.effect == effectNone && !isExact && len(outcome.writes) == 0 {
		found.setEvidence(probablyHandled, !t.usesReply(ctx, found.subject, changes))
	}
	if found.fault == nil && outcome.hasUnfollowedInput {
		found.addEvidence(probablyHandled, unfollowedChange)
	}
	result := t.interpretOutcome(&outcome, isExact)
	if result > found.getEffect() {
		found.setTrial(alternativeTrial, result)
		found.skipped, found.bestChanges, found.bestAlternative = outcome.skipped, &changes, other
	}
	found.writes = append(found.writes, outcome.writes...)
	switch {
	case found.getEffect() > effectLine:
		found.removeEvidence(refutedByTrial)
	case !isExact || result != effectNone:
	case t.isUnsimulated(&outcome):
		found.addEvidence(unsimulatedRequests)
	default:
		found.addEvidence(refutedByTrial)
	}
	return found.getEffect() == effectPassed
}

// isFinalError reports whether the finding is an error after which the script did no work.
func (t *findingTest) isFinalError() bool {
	failed := t.found.fault
	return failed != nil && !failed.isWait && !t.isMissedByLaterRead(failed.request) && !t.isFollowedByWork(failed.id.Process, failed.time)
}

// isUnsimulated reports whether a real peer might have answered the requests of a trial differently.
func (t *findingTest) isUnsimulated(outcome *trialOutcome) bool {
	if t.found.fault != nil {
		return outcome.hasNewRequestAfter(t.found.fault.request)
	}
	return t.hasUnsimulatedEffect(t.found.subject.request, outcome)
}

// interpretOutcome returns the effect of a trial as far as it says anything about the finding, and records it for the reply.
func (t *findingTest) interpretOutcome(outcome *trialOutcome, isExact bool) effect {
	found, result := t.found, outcome.effect
	if result == effectAvoided && found.subject == nil || result == effectLine {
		result = effectUnknown
	}
	// If the true result of the other order does anything but repeat the failure, that some other value repeats it means nothing.
	t.isInformative = t.isInformative && (!isExact || result != effectUnknown)
	if found.subject == nil {
		return result
	}
	t.effects[found.subject.request] = max(t.effects[found.subject.request], result)
	if result != effectNone {
		return result
	}
	isMadeUp := found.subject.isOpaque || !isExact && (len(outcome.writes) > 0 || found.hasEvidence(lastObservation))
	if !t.isInformative || found.fault != nil && (isMadeUp || found.fault.isWait || t.isMissedByLaterRead(found.fault.request)) {
		return effectUnknown
	}
	return result
}

// usesReply reports whether the failure changes if the HTTP reply of changes has a body that cannot be parsed.
func (i *investigation) usesReply(ctx context.Context, subject *operation, changes counterfactual.Changes) bool {
	if len(changes.Streams) == 0 || !getStatusPattern().Match(changes.Streams[0].New) {
		return subject.isFile || subject.isOpaque
	}
	garbled := bytes.Clone(changes.Streams[0].New)
	body := getBody(garbled)
	copy(body, bytes.Repeat([]byte("?"), len(body)))
	return i.runChange(ctx, subject.getStart(), newReplyChange(subject.request, subject.received, garbled)).effect != effectNone
}

// isMissedByLaterRead reports whether a success in place of an error would have changed a later reply, which a stand-in gives as recorded. failed may be nil.
func (i *investigation) isMissedByLaterRead(failed *request) bool {
	return failed != nil && !failed.isFile && slices.ContainsFunc(i.observations, func(later *request) bool {
		read := findLast(later.operations, (*operation).isRead)
		return later.channelID == failed.channelID && later.position > failed.position && read != nil && !read.isImplicitRead() && len(i.listLostChanges(failed, read)) > 0
	})
}

// runChange is followChange, in which a script that stops short of the failure has not avoided it.
func (i *investigation) runChange(ctx context.Context, start causal.AccessID, changes counterfactual.Changes) trialOutcome {
	outcome := i.followChange(ctx, start, changes)
	if (outcome.effect == effectAvoided || outcome.effect == effectLine) && slices.ContainsFunc(i.observations, func(later *request) bool {
		return slices.Contains(outcome.skipped, later.getAccessID()) && i.isSubstantial(later)
	}) {
		outcome.effect = effectUnknown
	}
	return outcome
}

// dependsOnFirstRead reports whether the earlier of the two reads of a read skew may matter too.
func (i *investigation) dependsOnFirstRead(ctx context.Context, found *finding) bool {
	changes := i.listChanges(found.stale, alternative{restored: i.findFinalWrite(found.lost)})
	return len(changes) == 0 || !isFaithful(found.stale) || i.followChange(ctx, found.stale.getStart(), changes[0]).effect > effectNone
}

// findSerialResult replays the writer of a cycle with the write that it missed. What it then writes is the result of the serial order.
// If it does exactly the same, its read was not the basis of its write, and the cycle is dissolved.
func (i *investigation) findSerialResult(ctx context.Context, found *finding) (alternatives []alternative, isStaleReadUnused bool) {
	stale, final := found.stale, found.final
	changes := i.listChanges(stale, alternative{restored: i.findFinalWrite(found.lost)})
	if len(changes) == 0 {
		return nil, false
	}
	outcome := i.followChange(ctx, stale.getStart(), changes[0])
	// After another write, or another cycle, the read would have seen more than this one's result.
	before, _ := i.splitAtState(i.listVersions(found.subject), found.subject)
	isExact := !slices.ContainsFunc(before, func(other *operation) bool {
		return other.isWrite() && other.request != final.request && (other.position > final.position && !other.isFile || i.findCycleOnOneFootprint(ctx, other) != nil)
	})
	written := i.findFinalWrite(final)
	// The write was sent by its own request, or by an earlier one of its transaction.
	isPart := func(id causal.AccessID) bool {
		return slices.ContainsFunc(i.byScript[i.GetScriptIndex(id.Process)], func(sent *request) bool {
			isInTransaction := written.transaction.ID != 0 && sent.id.Process == written.id.Process && sent.connection == written.connection && sent.transaction.ID == written.transaction.ID
			return sent.id.Process == id.Process && id.Number >= sent.firstAccess && id.Number <= sent.lastSendAccess && (sent == written.request || sent == final.request || isInTransaction)
		})
	}
	isChanged := outcome.hasTakenNewPath
	for _, write := range outcome.writes {
		isSource := write.Path != "" || write.Accesses == nil || isPart(causal.AccessID{Process: write.process, Number: write.Accesses[0]})
		if value := rewriteValue(written.Value.Bytes, write.Write); value != nil && isSource {
			return []alternative{{value: value, restored: final, isExact: isExact}}, false
		}
		isChanged = isChanged || isSource
	}
	if slices.ContainsFunc(outcome.skipped, isPart) {
		return []alternative{{undone: final, isExact: isExact && isFaithful(stale) && outcome.isComplete && !outcome.hasTakenNewPath}}, false
	}
	return nil, !isChanged && outcome.isComplete && isFaithful(stale)
}

// rewriteValue returns what a changed write has in the place of value, or nil. The write may be a request that
// contains the value, or a part of the value, as in a file.
func rewriteValue(value []byte, write counterfactual.Write) []byte {
	if len(value) == 0 || len(write.Old) == 0 || len(write.New) == 0 {
		return nil
	} else if bytes.Contains(value, write.Old) {
		return bytes.Replace(value, write.Old, write.New, 1)
	} else if body := getBody(write.New); len(body) < len(write.New) || write.Old[0] == '{' && value[0] == '{' {
		return bytes.TrimSpace(body) // a decoder has normalized the JSON
	}
	if number, err := strconv.ParseInt(string(value), 10, 32); err == nil && len(write.Old) == len(write.New) && !bytes.Contains(write.Old, value) {
		if index := bytes.LastIndex(write.Old, binary.BigEndian.AppendUint32(nil, uint32(number))); index >= 0 { // a parameter in binary format
			return strconv.AppendInt(nil, int64(int32(binary.BigEndian.Uint32(write.New[index:]))), 10)
		}
	}
	suffixSize := 0
	for suffixSize < min(len(write.Old), len(write.New)) && write.Old[len(write.Old)-1-suffixSize] == write.New[len(write.New)-1-suffixSize] {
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
