package detect

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/cmdline"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// The error or the value at which a script fails is often a symptom. The script built that request from an earlier input, or the
// peer's state lacks a change that had been refused earlier. This file follows a symptom back to such an origin.

// linkSymptom sets the symptom that a finding leads to. It also discounts a trial that passed only by leaving out a request that failed.
func (d *FailureDetector) linkSymptom(found *finding.Finding, symptoms []*finding.Finding) {
	found.Feeds = nil
	for _, symptom := range symptoms {
		switch shown := symptom.GetSymptomAccess(); {
		case found == symptom || found.Subject == nil || found.Subject.Request == shown.Request:
		case found.Fault != nil:
			if failed := found.Fault.Request; failed != nil && shown.Request != nil &&
				d.GetRelation(failed, shown.Request) == graph.SameConnection && failed.Transaction.ID == shown.Request.Transaction.ID &&
				shown.Request.HasError(protocol.ErrorTransactionAborted) && !failed.HasError(protocol.ErrorTransactionAborted) {
				found.Feeds = symptom
			}
		case d.flowsInto(found, symptom):
			found.Feeds = symptom
			if found.Kind == finding.EarlyRead {
				found.Kind = finding.CheckThenAct
			}
		case symptom.Fault != nil && (slices.Contains(found.Skipped, shown.ID) ||
			slices.Contains(found.Skipped, causal.AccessID{Process: shown.ID.Process, Number: shown.TrialAccess})):
			if found.HasEvidence(finding.DeviatesFromPassing) && found.GetEffect() == finding.EffectPassed {
				found.Feeds = symptom // no passing start took the path on which the request failed
			} else {
				found.SetTrial(finding.AlternativeTrial, finding.EffectNone, nil)
			}
		}
	}
}

// flowsInto reports whether the value that a finding explains went into the request of a symptom, or into a change of the state that this
// request saw.
func (d *FailureDetector) flowsInto(found, symptom *finding.Finding) bool {
	shown := symptom.GetSymptomAccess()
	// Two actors that derive a name from one stale read collide when they use it.
	isCollision := symptom.Kind == finding.WriteConflict && found.IsCycle && found.Lost != nil &&
		slices.ContainsFunc(symptom.ListRequests(), func(part *graph.Request) bool { return d.IsSameActor(part, found.Lost.Request) })
	if symptom.Fault != nil && symptom.Kind != finding.KindError && !isCollision || found.IsOrdered ||
		found.HasEvidence(finding.StaleReadUnused, finding.UsualInPassing) || !found.Subject.SendTime.Before(shown.Time) ||
		found.Kind == finding.EarlyRead && (found.Lost == nil || !found.Lost.SendTime.Before(shown.Time)) ||
		found.Kind == finding.UnexpectedValue && (!found.HasEvidence(finding.AlternativeTrial) ||
			found.GetEffect() < finding.EffectAvoided) {
		return false
	}
	return d.isSentIn(found, shown) || symptom.Fault == nil && d.skipsChangeOf(found, shown.Request) ||
		!d.isToolFileOf(found, shown) && slices.ContainsFunc(found.Writes, func(write finding.ChangedWrite) bool {
			changed := d.FindRequest(write)
			return changed != nil && shown.Request != nil && changed.ChannelID == shown.Request.ChannelID &&
				changed.Position < shown.Request.Position && changed.MayHaveWritten() &&
				(changed.IsOpaque && changed.HasMutation() || slices.ContainsFunc(d.listRareTokens(shown.Request), func(token string) bool {
					return graph.ContainsWord(string(write.New), token) != graph.ContainsWord(string(write.Old), token)
				}))
		})
}

// isToolFileOf reports whether the subject of the finding is a tool's own file, such as known_hosts. That changes what the tool sends
// without being part of shown.
func (d *FailureDetector) isToolFileOf(found *finding.Finding, shown *finding.Fault) bool {
	return found.Subject.IsFile && found.Subject.ID.Process == shown.ID.Process && shown.ID.Process != d.Failure.ID.Process
}

// isSentIn reports whether the value that the finding explains is part of shown, or a trial with another value changed shown.
func (d *FailureDetector) isSentIn(found *finding.Finding, shown *finding.Fault) bool {
	const minValueSize = 3
	isCopied := slices.ContainsFunc(found.Subject.Operations, func(read *graph.Operation) bool {
		value := string(bytes.TrimSpace(read.Value.Bytes))
		return (read == found.Subject || found.IsCycle) && len(value) >= minValueSize && graph.ContainsWord(shown.Text, value)
	})
	// A value that the decoder did not find in the reply.
	if found.Lost != nil && found.Kind != finding.EarlyRead && found.Lost.Position < found.Subject.Position {
		value := string(found.Lost.Value.Bytes)
		isCopied = isCopied || len(value) >= minValueSize && graph.ContainsWord(string(found.Subject.Received), value) &&
			graph.ContainsWord(shown.Text, value)
	}
	return !found.HasEvidence(finding.RefutedByTrial) && isCopied ||
		!d.isToolFileOf(found, shown) && slices.ContainsFunc(found.Writes, func(write finding.ChangedWrite) bool {
			return write.Process == shown.ID.Process && (slices.Contains(write.Accesses, shown.ID.Number) || write.Accesses == nil) ||
				shown.Request != nil && shown.Request.IsFile && write.Path == shown.Request.Operations[0].Target
		})
}

// FindRequest returns the recorded request that a changed write stands for, or nil.
func (d *Detector) FindRequest(write finding.ChangedWrite) *graph.Request {
	for _, made := range d.ByScript[d.GetScriptIndex(write.Process)] {
		if made.ID.Process == write.Process && !made.IsFile && len(write.Accesses) > 0 && made.FirstAccess <= write.Accesses[0] &&
			write.Accesses[0] <= made.LastSendAccess {
			return made
		}
	}
	return nil
}

// isSuperseded reports whether a finding is a plain error reply, and the script repeated the request and got an answer.
func (d *FailureDetector) isSuperseded(found *finding.Finding) bool {
	failed := found.Fault.Request
	return found.Kind == finding.KindError && !found.HasEvidence(finding.QuotedInMessage) && failed != nil && !failed.IsFile &&
		slices.ContainsFunc(d.Observations, func(retry *graph.Request) bool {
			return d.isRetryOf(retry, failed) && retry.ReplyAccess != 0 && !retry.IsFailed()
		})
}

// GetSystemPathPattern matches the optional files of the system and the user.
var GetSystemPathPattern = graph.CompileLazily(`^/(sys|proc|etc|usr|lib|var/lib|run)/|/\.[^/]+$`)

// isSystemProbe reports whether a finding is a library's failed look for an optional file of the system or the user, which the message
// does not quote.
func isSystemProbe(f *finding.Finding) bool {
	return f.Kind == finding.KindError && !f.HasEvidence(finding.QuotedInMessage) && f.Fault.Request == nil && f.Channel == "" &&
		len(f.Notes) == 0 && GetSystemPathPattern().MatchString(f.Fault.Text)
}

// ListLostChanges returns the changes that an error cost the script and that a later read would have seen: the refused
// request, and those of the transaction that it aborted. It leaves out the ones that the script repeated.
func (d *Detector) ListLostChanges(failed *graph.Request, read *graph.Operation) (lost []*graph.Request) {
	earlier, later := d.ListActorRequests(failed, graph.MaxObservationCount)
	tokens := d.listRareTokens(read.Request)
	for _, attempt := range append([]*graph.Request{failed}, earlier...) {
		isAborted := failed.Transaction.ID != 0 && failed.IsFailed() && attempt.Transaction.ID == failed.Transaction.ID &&
			d.GetRelation(attempt, failed) == graph.SameConnection
		isSeen := slices.ContainsFunc(attempt.Operations, func(own *graph.Operation) bool {
			return graph.MayOverlap(own, read) ||
				(own.IsGuessed || attempt.IsFailed() && len(own.Namespace) == 0) && countTokens(attempt, tokens) > 0
		})
		if (attempt == failed || isAborted) && isSeen && !read.ShowsChangeOf(attempt) &&
			!attempt.IsQuery() && attempt.Text.Sent != read.Text.Sent && !slices.ContainsFunc(later, func(other *graph.Request) bool {
			main := graph.GetMainOperation(other)
			return other.Position < read.Position && !other.IsRefused() &&
				(d.isRetryOf(other, attempt) || main.IsWrite() && main.Target == graph.GetMainOperation(attempt).Target)
		}) {
			lost = append(lost, attempt)
		}
	}
	return lost
}

// findIgnoredError matches a read of a state that the script had tried to change, in a request that the peer refused. It may return nil.
func (d *FailureDetector) findIgnoredError(ctx context.Context, observed *graph.Request) *finding.Finding {
	read := graph.FindLast(observed.Operations, (*graph.Operation).IsRead)
	if read == nil || observed.HasMutation() || observed.IsFailed() || observed.IsFile {
		return nil
	}
	earlier, _ := d.ListActorRequests(read.Request, graph.MaxObservationCount)
	for _, failed := range earlier {
		if failed.ChannelID != read.ChannelID || failed.IsFile || !failed.IsRefused() {
			continue
		}
		lost := d.ListLostChanges(failed, read)
		if len(lost) == 0 {
			continue
		}
		found := d.explainFailedReply(ctx, failed).AddFacts(fact.NewNearbyCalls(d.Graph, failed, "", observed))
		found.Subject, found.Lost, found.Final, found.Alternatives = read, nil, nil, nil
		found.RemoveEvidence(finding.QuotedInMessage)
		if attempt := graph.GetMainOperation(lost[0]); attempt.Kind != protocol.KindRead {
			found.Alternatives = []finding.Alternative{{Restored: attempt}}
		}
		return found.AddNote(graph.GetMainOperation(lost[0]), "is in that transaction").AddNote(read, "later read")
	}
	return nil
}

// explainFailedProgram matches the last child that ended with an error message, whether or not the script passed that on. It may return
// nil.
func (d *FailureDetector) explainFailedProgram() *finding.Finding {
	var last *graph.Trace
	for _, source := range d.Traces {
		if process := &d.Processes[source.ID.Process]; source.ID != d.Failure.ID && process.WaitStatus > 0 && !graph.IsSignaled(process) &&
			len(source.Lines)+len(source.Diagnostics) > 0 &&
			len(process.Argv) > 0 && (last == nil || source.ID.Process > last.ID.Process) && !d.isCleanUp(source.ID.Process) &&
			!d.isScriptItself(source.ID.Process) {
			last = source
		}
	}
	if last == nil {
		return nil
	}
	var said graph.Failure
	process := &d.Processes[last.ID.Process]
	if d.AddMessages(&said, last); len(said.Output) == 0 {
		return nil
	}
	_, end := d.GetTimeSpan(last.ID.Process)
	received, err := d.ListRecentEdges(last.ID, last.ID.Number, func(edge *causal.Edge) bool {
		return edge.Rule != infer.RuleForkStart && edge.Rule != infer.RuleExecReturn && edge.Confidence != infer.Guess
	})
	hasInput := err != nil || len(received) > 0 || slices.ContainsFunc(d.ListInputs(graph.MaxSpanLength), func(read *graph.Operation) bool {
		return read.ID.Process == last.ID.Process && (!read.IsFile || d.HasOtherWriter(read)) || len(read.Value.Bytes) > 1 &&
			graph.ContainsWord(strings.Join(process.Argv, " "), strings.TrimSpace(string(read.Value.Bytes)))
	})
	found := finding.NewKeylessFinding(finding.KindError, "", fact.NewProcessEnd(d.Graph, last.ID.Process, said.Output...))
	found.AddEvidence(finding.ChildError)
	found.SetEvidence(finding.LastObservation, !hasInput && d.IsInChain(last.ID.Process) && !d.IsFollowedByWork(last.ID.Process, end))
	return found
}

// isScriptItself reports whether a child runs the script that the first process only wraps, as sh -c, flock and timeout do.
// Its error is the failure, and no cause of it.
func (d *FailureDetector) isScriptItself(processIndex int) bool {
	argv := d.Processes[d.GetScriptIndex(processIndex)].Argv
	return len(argv) > 0 && cmdline.FindScript(argv).DeriveName() == cmdline.FindScript(d.Processes[processIndex].Argv).DeriveName()
}

// isCleanUp reports whether a process started after the end of the child whose failure the script passed on.
func (d *FailureDetector) isCleanUp(processIndex int) bool {
	start, _ := d.GetLifetime(processIndex)
	return d.HasEndedBefore(d.Failure.GetOrigin().ID.Process, start)
}

// RankFindings adds the evidence that findings give about each other, and sorts them.
func (d *FailureDetector) RankFindings(findings []*finding.Finding) {
	markToleratedFaults(findings)
	d.markLastCycles(findings)
	symptoms := slices.DeleteFunc(slices.Clone(findings), func(found *finding.Finding) bool { return !found.IsSymptom() })
	for _, found := range findings {
		d.linkSymptom(found, symptoms)
		found.SetEvidence(finding.EndedEarly, !found.IsCycle && found.Fault == nil && !found.HasEvidence(finding.DeviatesFromPassing) &&
			slices.ContainsFunc(findings, func(later *finding.Finding) bool {
				isSupported := later.GetEffect() == finding.EffectPassed ||
					len(later.Notes) > 1 && later.HasEvidence(finding.LastObservation) && later.GetTier() < finding.TierLead
				return later.Subject != nil && later.Fault == nil && isSupported &&
					slices.Contains(found.Skipped, later.Subject.GetAccessID())
			}))
	}
	finding.SortFindings(findings)
}

// markToleratedFaults marks each fault that the script also met in a trial of an earlier input, in which it exited with 0.
// A trial of a later input shows that too. The fault is not refuted, since the script may have used a default in its place.
func markToleratedFaults(findings []*finding.Finding) {
	for _, found := range findings {
		fault := found.Fault
		if fault == nil || found.GetEffect() >= finding.EffectAvoided || found.GetTrialStart().Number == 0 {
			continue
		}
		for _, other := range findings {
			if other.GetEffect() != finding.EffectPassed || other.Subject == nil || other.Channel == found.Channel ||
				!other.Subject.SendTime.After(fault.Time) && (len(other.Skipped)+len(other.Writes) > 0 || fault.IsWait) {
				continue
			}
			found.AddEvidence(finding.ToleratedInTrial)
			if fault.Request != nil && fault.Request.IsQuery() && other.HasEvidence(finding.MutationTrial) &&
				!found.HasEvidence(finding.UsualInPassing) {
				other.AddAssumption(finding.Unconfirmed, fact.DefaultValue)
			}
		}
	}
}

// markLastCycles lets a cycle count as the last observation if trials have shown that no later reply matters.
func (d *FailureDetector) markLastCycles(findings []*finding.Finding) {
	isRefuted := map[*graph.Request]bool{}
	for _, found := range findings {
		if found.Subject != nil && found.HasEvidence(finding.RefutedByTrial) {
			isRefuted[found.Subject.Request] = true
		}
	}
	inputs := slices.DeleteFunc(d.ListInputs(graph.MaxSpanLength), func(read *graph.Operation) bool { return isRefuted[read.Request] })
	for _, found := range findings {
		if len(isRefuted) > 0 && found.IsCycle && !found.IsAcrossFootprints && found.Subject != nil &&
			(len(inputs) == 0 || !inputs[0].SendTime.After(found.Subject.SendTime)) {
			found.AddEvidence(finding.LastObservation)
		}
	}
}

// skipsChangeOf reports whether, in the other order, the script would not have made a change that the reply of shown can show.
func (d *FailureDetector) skipsChangeOf(found *finding.Finding, shown *graph.Request) bool {
	return found.GetEffect() == finding.EffectNone && slices.ContainsFunc(d.Observations, func(command *graph.Request) bool {
		return command.ChannelID == shown.ChannelID && command.HasMutation() && slices.Contains(found.Skipped, command.GetAccessID()) &&
			(shown.IsOpaque || found.HasEvidence(finding.UnsimulatedRequests) && command.Position < shown.Position &&
				graph.HasReadWriteOf(shown, command))
	})
}
