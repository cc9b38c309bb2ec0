package detect

import (
	"bytes"
	"context"
	"path"
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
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
			found.SetEvidence(finding.SentInFailedRequest, symptom.Fault != nil && d.isSentIn(found, shown))
			if found.Kind == finding.EarlyRead {
				d.markAsActedOn(found, found.Subject, found.Lost)
			}
		case symptom.Fault != nil && (slices.Contains(found.Skipped, shown.ID) ||
			slices.Contains(found.Skipped, causal.AccessID{Process: shown.ID.Process, Number: shown.SocketAccess})):
			found.SetTrial(finding.AlternativeTrial, finding.EffectNone)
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
		found.HasEvidence(finding.StaleReadUnused) || !found.Subject.SendTime.Before(shown.Time) ||
		found.Kind == finding.EarlyRead && (found.Lost == nil || !found.Lost.SendTime.Before(shown.Time)) ||
		found.Kind == finding.UnexpectedValue && found.HasEvidence(finding.MutationTrial) {
		return false
	}
	// In the other order the script would not have made a change that the reply of the symptom can show.
	isCommandSkipped := symptom.Fault == nil && found.GetEffect() == finding.EffectNone &&
		slices.ContainsFunc(d.Observations, func(command *graph.Request) bool {
			return command.ChannelID == shown.Request.ChannelID && command.HasMutation() &&
				slices.Contains(found.Skipped, command.GetAccessID()) &&
				(shown.Request.IsOpaque || found.HasEvidence(finding.UnsimulatedRequests) && command.Position < shown.Request.Position &&
					graph.HasReadWriteOf(shown.Request, command))
		})
	return d.isSentIn(found, shown) || isCommandSkipped ||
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
func (d *FailureDetector) findIgnoredError(ctx context.Context, read *graph.Operation) *finding.Finding {
	earlier, _ := d.ListActorRequests(read.Request, graph.MaxObservationCount)
	for _, failed := range earlier {
		if failed.ChannelID != read.ChannelID || failed.IsFile || !failed.IsRefused() {
			continue
		}
		lost := d.ListLostChanges(failed, read)
		if len(lost) == 0 {
			continue
		}
		found := d.explainFailedReply(ctx, failed, d.GetScriptName(failed))
		found.AddStatement("%s went on without repeating %s, and then read the state without that change: %s",
			d.GetScriptName(failed), lost[0].Text.Sent, read.Summary)
		found.Subject, found.Lost, found.Final, found.Alternatives = read, nil, nil, nil
		found.RemoveEvidence(finding.QuotedInMessage)
		if attempt := graph.GetMainOperation(lost[0]); attempt.Kind != protocol.KindRead {
			found.Alternatives = []finding.Alternative{{Restored: attempt}}
		}
		return found.AddNote(graph.GetMainOperation(lost[0]), "is rolled back").AddNote(read, finding.NoteLacksChange)
	}
	return nil
}

// FindUncommittedChange matches a read of a table that the script had changed on another connection, in a transaction that it never
// committed. It may return nil.
func (d *Detector) FindUncommittedChange(read *graph.Operation) *finding.Finding {
	earlier, later := d.ListActorRequests(read.Request, graph.MaxObservationCount)
	for _, change := range earlier {
		isSameTransaction := func(other *graph.Request) bool {
			return d.GetRelation(other, change) == graph.SameConnection && other.Transaction.ID == change.Transaction.ID
		}
		if change.ChannelID != read.ChannelID || change.Transaction.ID == 0 || len(read.Namespace) == 0 || change.IsQuery() ||
			d.GetRelation(read.Request, change) == graph.SameConnection ||
			!slices.ContainsFunc(change.Operations, func(own *graph.Operation) bool {
				return own.Kind == protocol.KindLock && bytes.HasSuffix(own.Namespace, read.Namespace)
			}) ||
			slices.ContainsFunc(slices.Concat(earlier, later), func(other *graph.Request) bool {
				return isSameTransaction(other) && (other.Transaction.IsCommitted && other.Position < read.Position || other.IsFailed())
			}) {
			continue
		}
		found := finding.NewFinding(finding.UnexpectedValue, read,
			"%s had not committed %s, and then read the table on another connection: %s.", d.GetScriptName(change), change.Text.Sent,
			read.Summary)
		found.Subject = read
		return found.AddNote(graph.GetMainOperation(change), "is not committed").AddNote(read, finding.NoteLacksChange)
	}
	return nil
}

// explainFailedProgram matches the last child that ended with an error message, whether or not the script passed that on. It may return
// nil.
func (d *FailureDetector) explainFailedProgram(ctx context.Context) *finding.Finding {
	var last *graph.Trace
	for _, source := range d.Traces {
		if process := &d.Processes[source.ID.Process]; source.ID != d.Failure.ID && process.WaitStatus > 0 && !graph.IsSignaled(process) &&
			len(source.Lines)+len(source.Diagnostics) > 0 &&
			len(process.Argv) > 0 && (last == nil || source.ID.Process > last.ID.Process) && !d.isCleanUp(source.ID.Process) {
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
	d.KeepReadError(err)
	hasInput := len(received) > 0 || slices.ContainsFunc(d.ListInputs(graph.MaxSpanLength), func(read *graph.Operation) bool {
		return read.ID.Process == last.ID.Process && (!read.IsFile || d.HasOtherWriter(read)) || len(read.Value.Bytes) > 1 &&
			graph.ContainsWord(strings.Join(process.Argv, " "), strings.TrimSpace(string(read.Value.Bytes)))
	})
	found := finding.NewKeylessFinding(finding.KindError, "", "%s (%s) %s: %s", d.Formatter.FormatText(path.Base(process.Argv[0])),
		d.GetProcessName(last.ID.Process), inspect.FormatEnd(process.WaitStatus), strings.Join(said.Output, " "))
	predecessors, steps := d.DescribePredecessors(ctx, last.ID)
	found.Statements, found.ContextSteps = append(found.Statements, predecessors...), steps
	isRetried := slices.ContainsFunc(d.ListProcessIndexes()[last.ID.Process:], func(later int) bool {
		return d.IsOwn(later) && d.Processes[later].WaitStatus == 0 && slices.Equal(d.Processes[later].Argv, process.Argv) &&
			!d.IsInChain(last.ID.Process)
	})
	found.AddEvidence(finding.ChildError)
	found.FailedChild = last
	d.markCleanUp(found, last.ID.Process)
	originStart, _ := d.GetLifetime(d.Failure.GetOrigin().ID.Process)
	found.SetEvidence(finding.LastObservation, !hasInput && !isRetried && originStart.Before(end) && !d.IsFollowedByWork(last.ID.Process, end))
	return found
}

// isCleanUp reports whether a process started after the end of the child whose failure the script passed on.
func (d *FailureDetector) isCleanUp(processIndex int) bool {
	start, _ := d.GetLifetime(processIndex)
	return d.HasEndedBefore(d.Failure.GetOrigin().ID.Process, start)
}

// markIgnoredFaults refutes each fault that a passing trial of an earlier finding at another peer had met too.
func markIgnoredFaults(findings []*finding.Finding) {
	for _, found := range findings {
		met := found.Fault
		if met == nil || met.IsWait || found.GetEffect() >= finding.EffectAvoided ||
			met.SocketAccess == 0 && (met.Request == nil || met.Request.IsFile) {
			continue
		}
		for _, other := range findings {
			start := other.GetTrialStart()
			if other.GetEffect() != finding.EffectPassed || other.HasPassedJointly() || other.Channel == found.Channel ||
				len(other.Skipped)+len(other.Writes) > 0 ||
				start.Process != met.ID.Process || start.Number >= found.GetTrialStart().Number {
				continue
			}
			// An arbitrary value may also agree with the default that the script used in place of a failed query.
			if other.HasEvidence(finding.MutationTrial) && met.Request != nil && met.Request.IsQuery() {
				found.AddEvidence(finding.ToleratedInTrial)
			} else {
				found.AddEvidence(finding.ExitIndependent, finding.RefutedByTrial)
			}
		}
	}
}

// RankFindings adds the evidence that findings give about each other, and sorts them.
func (d *FailureDetector) RankFindings(findings []*finding.Finding) {
	markIgnoredFaults(findings)
	symptoms := slices.DeleteFunc(slices.Clone(findings), func(found *finding.Finding) bool { return !found.IsSymptom() })
	for _, found := range findings {
		d.linkSymptom(found, symptoms)
	}
	finding.SortFindings(findings)
}

// markAsActedOn turns an early read into a check-then-act race, since its value was used after the write.
func (d *Detector) markAsActedOn(found *finding.Finding, read, write *graph.Operation) {
	reader := d.GetActorName(read.Request, write.Request)
	found.Kind, found.Notes[read.Request], found.Notes[write.Request] = finding.CheckThenAct, "stale read", "changes it"
	found.SetStatement("%s read %s, %s then changed it, and %s went on with the old value.", reader, d.FormatKey(read),
		d.GetActorName(write.Request, read.Request), reader)
}
