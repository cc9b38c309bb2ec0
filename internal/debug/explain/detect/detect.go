// Package detect finds the candidates for the cause of a failure: cycles and single dependencies of the conflict graph,
// errors, and waits with their blockers. A detector returns findings with the evidence that the recording gives, and grades none.
//
// A detector writes no text: it selects facts of package fact. Its heuristics only nominate candidates, so a wrong one costs a
// replay, and makes no sentence false. Calls that no decoded conflict links to a finding are only quoted (context.go).
package detect

import (
	"context"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// Detector finds the anomalies and the blockers in a graph.
type Detector struct {
	*graph.Graph
	// HolderScanCount is the part of MaxHolderScanCount that is used, and isUnexamined holds the refused requests beyond it.
	HolderScanCount int
	isUnexamined    map[*graph.Request]bool
}

// NewDetector returns a detector for requests.
func NewDetector(requests *graph.Graph) *Detector { return &Detector{Graph: requests} }

// FailureDetector finds what may have led to one failure.
type FailureDetector struct {
	*graph.Investigation
	anomalies
	// Baseline has the passing starts of the failing script, or is nil.
	Baseline *contrast.Baseline
}

// anomalies embeds a detector one level deeper than an investigation, so that the methods of their common graph are not ambiguous.
type anomalies struct{ *Detector }

// NewFailureDetector returns a detector for the failure of subject.
func NewFailureDetector(subject *graph.Investigation) *FailureDetector {
	return &FailureDetector{Investigation: subject, anomalies: anomalies{NewDetector(subject.Graph)}}
}

// ListCandidates returns the findings of a failure, ranked without experiments.
func (d *FailureDetector) ListCandidates(ctx context.Context) ([]*finding.Finding, error) {
	faults := slices.DeleteFunc(d.listFaults(ctx), func(found *finding.Finding) bool {
		return d.isSuperseded(found) || isSystemProbe(found)
	})
	for _, found := range faults {
		d.addFaultEvidence(found)
	}
	findings := slices.Concat(faults, d.listValueFindings(ctx, faults), d.listUndecodedRaces(), d.listPolls(), d.listQuotedReplies())
	signal, err := d.explainSignal(ctx, findings)
	if err != nil {
		return nil, err
	}
	if signal != nil {
		findings = append(findings, signal)
	}
	if graph.GetDefectPattern().MatchString(d.Failure.Summary) {
		found := finding.NewKeylessFinding(finding.ScriptError, "", fact.NewProcessEnd(d.Graph, d.Failure.ID.Process, d.Failure.Output...))
		findings = append(findings, found)
	}
	if found := d.explainFailedProgram(); found != nil && !slices.ContainsFunc(faults, (*finding.Finding).IsSymptom) {
		findings = append(findings, found)
	}
	for _, found := range findings {
		d.addCounts(found)
	}
	findings = append(findings, d.listDeviations(findings)...)
	if found := d.findEarlyDisconnect(); found != nil && !slices.ContainsFunc(faults, (*finding.Finding).IsSymptom) {
		findings = append(findings, found)
	}
	markLastDeviation(findings)
	d.RankFindings(findings)
	return findings, nil
}

// listValueFindings returns the findings for the values that the failing script and its sources read, latest first.
func (d *FailureDetector) listValueFindings(ctx context.Context, faults []*finding.Finding) (findings []*finding.Finding) {
	words, isLast := graph.ListMessageWords(d.Failure.Summary), !d.Failure.IsKilled
	for _, observed := range d.Observations {
		if slices.ContainsFunc(faults, func(found *finding.Finding) bool {
			return found.Subject != nil && d.isEqualAttempt(found.Subject.Request, observed)
		}) {
			continue
		}
		own := d.listRequestFindings(ctx, observed, words)
		for _, found := range own {
			found.SetEvidence(finding.LastObservation, isLast)
			found.SetEvidence(finding.PrivateFileConflict, d.isPrivateFileConflict(found))
		}
		findings, isLast = append(findings, own...), isLast && !d.isInput(observed, own)
	}
	return findings
}

// isEqualAttempt reports whether attempt is last, or an earlier attempt of it with the same reply.
func (d *Detector) isEqualAttempt(last, attempt *graph.Request) bool {
	return last == attempt || last.Summary == attempt.Summary && d.isRetryOf(last, attempt)
}

// hasReadAllWrites reports whether the failure may depend on every footprint that the requests of a finding wrote.
func (d *FailureDetector) hasReadAllWrites(found *finding.Finding) bool {
	return !slices.ContainsFunc(found.ListRequests(), func(part *graph.Request) bool {
		return part.HasMutation() && !slices.ContainsFunc(d.Observations, func(observed *graph.Request) bool {
			return slices.ContainsFunc(observed.Operations, func(read *graph.Operation) bool {
				return read.IsRead() && slices.Contains(d.ListVersions(read), graph.GetMainOperation(part))
			})
		})
	})
}

// isPrivateFileConflict reports whether a finding is about files that only the failing script uses, as seen by a process of it that
// did not fail. A tool with workers and daemons, such as Ansible, creates and removes such files at any time.
func (d *FailureDetector) isPrivateFileConflict(found *finding.Finding) bool {
	reader := found.Subject.ID.Process
	return found.Subject.IsFile && !d.IsInChain(reader) && d.Processes[reader].WaitStatus <= 0 &&
		!slices.ContainsFunc(found.ListRequests(), func(part *graph.Request) bool { return !d.IsOwn(part.ID.Process) })
}

// listRequestFindings returns the distinct findings for the operations of observed. words are those of the script's message.
func (d *FailureDetector) listRequestFindings(ctx context.Context, observed *graph.Request,
	words map[string]bool) (own []*finding.Finding) {
	if found := d.findIgnoredError(ctx, observed); found != nil {
		own = append(own, found)
	}
	for _, subject := range slices.Backward(observed.Operations[:min(len(observed.Operations), graph.MaxObservationCount)]) {
		if subject.IsBookkeeping() || subject.IsImplicitRead() {
			continue
		}
		for _, found := range d.selectLostUpdate(d.listFindings(ctx, subject)) {
			isAccident := found.Kind == finding.WriteCycle && !d.hasReadAllWrites(found)
			if !isAccident && !slices.ContainsFunc(own, found.HasSameFacts) && d.checkGuessedWrites(found) {
				if words[string(subject.Key)] || words[string(subject.Value.Bytes)] || words[found.Key] {
					found.AddEvidence(finding.QuotedInMessage)
				}
				own = append(own, found)
			}
		}
	}
	return own
}

// checkGuessedWrites reports whether a finding may rest on undecoded commands that were taken for writes by their verbs.
// That needs a read which returned the value of such a command on the same key. It adds the assumption.
func (d *Detector) checkGuessedWrites(found *finding.Finding) bool {
	for part := range found.Notes {
		if !part.IsOpaque || !part.HasMutation() || d.IsSameActor(part, found.Subject.Request) {
			continue
		}
		found.AddAssumption(finding.Confirmed, fact.GuessedVerbs)
		before, after := d.ListNeighbors(graph.GetMainOperation(part))
		operations := slices.Concat(before[max(len(before)-graph.MaxSpanLength, 0):], after[:min(len(after), graph.MaxSpanLength)],
			[]*graph.Operation{graph.GetMainOperation(part), found.Subject})
		if !slices.ContainsFunc(operations, func(read *graph.Operation) bool {
			return read.IsRead() && slices.ContainsFunc(operations, func(write *graph.Operation) bool {
				return write.IsWrite() && read.HasObserved(write)
			})
		}) {
			return false
		}
	}
	return true
}

// isInput reports whether the script may have acted on the reply to observed, whose findings are own.
func (d *FailureDetector) isInput(observed *graph.Request, own []*finding.Finding) bool {
	isShared := slices.ContainsFunc(own, func(found *finding.Finding) bool { return !found.HasEvidence(finding.PrivateFileConflict) })
	hasValue := slices.ContainsFunc(observed.Operations, func(subject *graph.Operation) bool {
		isData := !subject.IsFile || subject.Value.State == protocol.StateKnown && len(own) == 0 || isShared
		return subject.IsRead() && !subject.IsImplicitRead() && isData || subject.Kind == protocol.KindPop
	})
	return d.IsSubstantial(observed) && (observed.IsOpaque && !observed.HasMutation() || hasValue)
}
