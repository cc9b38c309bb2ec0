package explain

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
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

// runExperiments tests the findings. It goes in order of access, so that one replay of each process serves them all.
func (i *investigation) runExperiments(ctx context.Context, findings []*finding) {
	findings = slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool { return found.getTrialStart().Number == 0 })
	slices.SortStableFunc(findings, func(first, second *finding) int {
		return cmp.Compare(first.getTrialStart().Number, second.getTrialStart().Number)
	})
	for index, found := range findings {
		i.reportProgress(fmt.Sprintf("testing suspect %d of %d by replay", index+1, len(findings)))
		i.testFinding(ctx, found)
	}
	// A failure can need two races, each of which would cause it alone.
	var joint counterfactual.Changes
	cycles := slices.DeleteFunc(findings, func(found *finding) bool {
		return found.fault != nil || !found.isCycle || found.bestChanges == nil || found.isDissolved
	})
	for index, found := range cycles {
		if found.effect >= effectAvoided || found.subject.id.Process != cycles[0].subject.id.Process {
			return
		} else if index == 0 || found.subject.request != cycles[index-1].subject.request {
			joint.Streams, joint.Files = append(joint.Streams, found.bestChanges.Streams...), append(joint.Files, found.bestChanges.Files...)
		}
	}
	if len(joint.Streams)+len(joint.Files) > 1 && i.followChange(ctx, cycles[0].getTrialStart(), joint).effect == effectPassed {
		for _, found := range cycles {
			found.effect, found.isRefuted, found.isJoint = effectPassed, false, true
		}
	}
}

// testFinding tries the alternatives of a finding until one ends the failure.
func (i *investigation) testFinding(ctx context.Context, found *finding) {
	// That nothing changes says little if the reply is a list, in which the change may be in the wrong place.
	isInformative := found.fault != nil || !found.isCycle || isFaithful(found.subject) || isAggregate(found.subject)
	try := func(changes counterfactual.Changes, isExact bool) (isDone bool) {
		outcome := i.followChange(ctx, found.getTrialStart(), changes)
		if outcome.effect == effectAvoided && slices.ContainsFunc(i.observations, func(later *request) bool {
			return slices.Contains(outcome.skipped, later.getAccessID()) && i.isSubstantial(later)
		}) || outcome.effect == effectAvoided && found.subject == nil {
			outcome.effect = effectUnknown // it did not get as far as the failure
		}
		if outcome.effect == effectNone && !isInformative {
			outcome.effect = effectUnknown
		}
		if outcome.effect > found.effect {
			found.effect, found.skipped, found.bestChanges = outcome.effect, outcome.skipped, &changes
		}
		found.changed = append(found.changed, outcome.changed...)
		found.isRefuted = found.effect <= effectMessage && (found.isRefuted || isExact && outcome.effect == effectNone)
		found.isDerived = found.effect == effectPassed
		return found.effect == effectPassed
	}
	if found.subject == nil {
		try(counterfactual.Changes{SucceededAccesses: []uint64{found.fault.socketAccess}}, true)
		return
	}
	alternatives := found.alternatives
	if found.stale != nil && found.fault == nil {
		serial, isDissolved := i.findSerialResult(ctx, found)
		if found.isDissolved, found.isRefuted = isDissolved, isDissolved; isDissolved {
			return
		}
		alternatives = slices.Concat(serial, alternatives)
	}
	var tried []counterfactual.Changes
	for _, other := range alternatives {
		for index, changes := range i.listChanges(found.subject, other) {
			isRepeated := slices.ContainsFunc(tried, func(earlier counterfactual.Changes) bool { return fmt.Sprint(earlier) == fmt.Sprint(changes) })
			if tried = append(tried, changes); !isRepeated && try(changes, other.isExact && index == 0 && (other.isSuccess || isFaithful(found.subject))) {
				return
			}
		}
	}
	if found.fault == nil && (len(tried) == 0 || found.isCycle && !found.isRefuted) {
		isInformative = false
		for _, changes := range i.listProbes(found.subject) {
			if try(changes, false) {
				found.isDerived = false
				return
			}
		}
	}
}

// findSerialResult replays the writer of a cycle with the write that it missed. What it then writes is the result of the serial order.
// If it does exactly the same, its read was not the basis of its write, and the cycle is dissolved.
func (i *investigation) findSerialResult(ctx context.Context, found *finding) (alternatives []alternative, isDissolved bool) {
	stale, final := found.stale, found.final
	changes := i.listChanges(stale, alternative{restored: i.findFinalWrite(found.lost)})
	if len(changes) == 0 {
		return nil, false
	}
	start := stale.getStart()
	compared := i.runWithControl(ctx, counterfactual.Trial{Process: start.Process, StartAccess: start.Number, Changes: changes[0]})
	if compared == nil {
		return nil, false
	}
	// After another write, or another cycle, the read would have seen more than this one's result.
	before, _ := splitAt(i.listVersions(found.subject), found.subject.getStatePosition())
	isExact := !slices.ContainsFunc(before, func(other *operation) bool {
		return other.isWrite() && other.request != final.request && (other.position > final.position && !other.isFile || i.findCycleOnOneFootprint(ctx, other) != nil)
	})
	written, writes := i.findFinalWrite(final).Value.Bytes, compared.listChangedWrites()
	for _, write := range writes {
		if value := rewriteValue(written, write); value != nil && (final.isFile || write.Accesses[0] <= final.access || stale.id.Process != final.id.Process) {
			return []alternative{{value: value, restored: final, isExact: isExact}}, false
		}
	}
	isWhole := isFaithful(stale) && stale.id.Process == final.id.Process && !compared.result.HasForked && compared.result.HasExited == compared.control.HasExited
	isBefore := func(number uint64) bool { return number <= final.access }
	switch {
	case slices.ContainsFunc(compared.listSkipped(), isBefore):
		return []alternative{{undone: final, isExact: isExact && isWhole && len(compared.result.Stderr) <= len(compared.control.Stderr)}}, false
	default:
		return nil, isWhole && !slices.ContainsFunc(writes, func(write counterfactual.Write) bool {
			return write.Path != "" || slices.ContainsFunc(write.Accesses, isBefore)
		})
	}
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

// probeReplies returns the finding for a reply of the failing script on which the failure depends although no other actor influenced it, or nil.
func (i *investigation) probeReplies(ctx context.Context) *finding {
	const maxProbedCount = 3
	probedCount := 0
	for _, observed := range i.observations {
		read := findLast(observed.operations, (*operation).isRead)
		if observed.isOpaque {
			read = getMainOperation(observed)
		}
		if read == nil || !i.isSubstantial(observed) || observed.isFailed() {
			continue
		}
		if probedCount++; probedCount > maxProbedCount {
			break
		}
		found := i.newFinding(UnexpectedValue, read, "The failure depends on the reply %s from %s. %s", observed.summary, i.Formatter.FormatText(observed.channel), i.describeSource(read))
		found.subject = read
		if read.Value.State == protocol.StateAbsent {
			found.alternatives = []alternative{{restored: read, value: []byte("1")}}
		}
		if i.testFinding(ctx, found); found.effect >= effectMessage {
			found.isDerived = false
			return found.addNote(read, "decides the failure")
		}
	}
	return nil
}

func (g *conflictGraph) describeSource(read *operation) string {
	before, _ := g.listNeighbors(read)
	if write := findLast(before, (*operation).isWrite); write != nil {
		return fmt.Sprintf("The last recorded write before it is %s.", g.FormatAccess(write.id.Process, write.access))
	}
	return "No recorded request wrote that state."
}
