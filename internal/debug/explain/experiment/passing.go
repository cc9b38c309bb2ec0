package experiment

import (
	"bytes"
	"context"
	"reflect"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/replay/counterfactual"
)

// These trials give the script the replies that passing starts got.

// listPassingChanges returns the distinct results of the first few counterparts of subject that differ from its own.
func (t *Tester) listPassingChanges(subject *graph.Request) (changes []fact.Change) {
	const maxChangeCount, maxCounterpartCount = 2, 6
	counterparts := t.Baseline.ListCounterparts(subject)
	for _, other := range counterparts[:min(len(counterparts), maxCounterpartCount)] {
		change, isPossible := t.newPassingChange(subject, other)
		isKnown := slices.ContainsFunc(changes, func(known fact.Change) bool { return reflect.DeepEqual(known.Changes, change.Changes) })
		if isPossible && !isKnown && len(changes) < maxChangeCount {
			changes = append(changes, change)
		}
	}
	return changes
}

func (t *Tester) newPassingChange(subject *graph.Request, other contrast.Counterpart) (_ fact.Change, isPossible bool) {
	adapted := other.AdaptReply()
	change := fact.Change{Request: subject, Start: subject.GetStart(), Donor: other.Start,
		IsAdapted: !bytes.Equal(graph.GetBody(adapted), graph.GetBody(other.Request.Received))}
	if !subject.IsFile {
		change.Changes = newReplyChange(subject, subject.Received, adapted)
		return change, !subject.IsEncrypted && len(adapted) > 0 && !bytes.Equal(graph.GetBody(adapted), graph.GetBody(subject.Received)) &&
			(subject.Received != nil || !subject.HasReply())
	}
	read, value := subject.Operations[0], other.Request.Operations[0].Value
	change.Files = []counterfactual.FileChange{{Path: read.Target, Content: adapted, IsAbsent: value.State == protocol.StateAbsent}}
	isChanged := value.State != read.Value.State || !bytes.Equal(change.Files[0].Content, read.Value.Bytes)
	return change, isChanged && read.IsRead() && !read.IsRejected() && value.State != protocol.StateUnknown && !t.IsDatabaseFile(read)
}

// creditConflicts passes the trial of each reply on to the findings that explain that reply.
// If the script fails in the same way with the reply of a passing start, that counts against all untested ones.
func creditConflicts(findings []*finding.Finding) {
	for _, input := range findings {
		if input.Kind != finding.UnexpectedValue || input.BestChanges == nil {
			continue
		}
		for _, open := range findings {
			if open.Fault != nil || open.Subject == nil || open.Subject.Request != input.Subject.Request ||
				open.GetEffect() >= input.GetEffect() {
				continue
			}
			// A finding without a writer says less than the comparison with the passing starts.
			isCredited := explainsReply(open) && (open.Kind != finding.ExternalWrite || input.BestChanges.Donor == nil)
			// An undecoded reply cannot always be adapted to the value that the message names.
			isUntestable := open.Subject.IsUndecoded && open.IsCycle && open.HasEvidence(finding.QuotedInMessage)
			if input.GetEffect() < finding.EffectAvoided && !isUntestable || input.GetEffect() >= finding.EffectAvoided && isCredited {
				open.SetTrial(finding.MutationTrial, input.GetEffect(), input.GetReplay())
				open.Skipped, open.Writes = input.Skipped, append(open.Writes, input.Writes...)
			}
		}
	}
}

// findDecisiveSet gives the script all of the last replies of one passing start, and then restores the recorded ones for as long as
// it still passes. That finds values which are wrong only beside each other, as in an audit. It returns a finding for each.
func (t *Tester) findDecisiveSet(ctx context.Context) (findings []*finding.Finding) {
	const maxReplyCount = 8
	var changes []fact.Change
	for _, read := range t.ListInputs(maxReplyCount) {
		for _, other := range t.Baseline.ListCounterparts(read.Request) {
			if len(changes) > 0 && other.Start != changes[0].Donor {
				continue
			}
			if change, isPossible := t.newPassingChange(read.Request, other); isPossible {
				changes = append(changes, change)
			}
			break
		}
	}
	t.runSeries(ctx, 1, func(ctx context.Context, _ int) {
		needed, outcome := t.minimizeChanges(ctx, changes)
		for _, change := range needed {
			findings = append(findings, t.newTestedInput(graph.GetMainOperation(change.Request), change, &outcome))
		}
	})
	return findings
}

// explainsReply reports whether found can stand for the whole reply of its subject. A single write can only if it made all of it.
func explainsReply(found *finding.Finding) bool {
	read, write := found.Subject, found.Lost
	switch {
	case found.HasEvidence(finding.RefutedByTrial):
		return false
	case found.IsCycle:
		return found.Final != nil || found.GetEffect() != finding.EffectNone || found.Kind == finding.IntermediateRead
	case write == nil:
		return found.Kind != finding.Reordering
	case write.Kind == protocol.KindDelete && write.IsWide() && len(write.Constraints) == 0: // as of a database or a table
		return write.Position < read.Position && write.IsCertainWriteOf(read) && read.HasEmptyResult()
	default:
		return write.Position < read.Position && read.Target == write.Target && read.HasObserved(write) && !read.ReadsSeveralItems()
	}
}
