// Package detect finds the candidates for the cause of a failure: cycles and single dependencies of the conflict graph,
// errors, and waits with their blockers. A detector returns findings with the evidence that the recording gives, and grades none.
//
// A request gets a role only from what its decoder states, from a descriptor or from a count. Words in a payload and nearness
// in time give none: such calls are only listed (context.go). A search says what it found, and never that nothing else exists.
package detect

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// Detector finds the anomalies and the blockers in a graph.
type Detector struct {
	*graph.Graph
	// HolderScanCount is the part of MaxHolderScanCount that is used, and isUnexamined holds the refused requests beyond it.
	HolderScanCount int
	isUnexamined    map[*graph.Request]bool
	// rareTokens is the last result of listRareTokens, for rareTokensRequest.
	rareTokens        []string
	rareTokensRequest *graph.Request
	// laterWrites holds the results of listLaterWrites, and crossCycleCount is the part of maxCrossCycleCount that is used.
	laterWrites     map[*graph.Request][][2]*graph.Operation
	crossCycleCount int
	// messageTokens are those of the message of a failure.
	messageTokens []string
}

// NewDetector returns a detector for requests.
func NewDetector(requests *graph.Graph) *Detector {
	return &Detector{Graph: requests, laterWrites: map[*graph.Request][][2]*graph.Operation{}}
}

// FailureDetector finds what may have led to one failure.
type FailureDetector struct {
	*graph.Investigation
	anomalies
	// Baseline is nil before SetPassingStarts, and without such starts.
	Baseline *contrast.Baseline
	// UnclearWait is the last expired wait that may have been a polling interval, or nil.
	UnclearWait *graph.Wait
}

// anomalies embeds a detector one level deeper than an investigation, so that the methods of their common graph are not ambiguous.
type anomalies struct{ *Detector }

// NewFailureDetector returns a detector for the failure of subject.
func NewFailureDetector(subject *graph.Investigation) *FailureDetector {
	detector := NewDetector(subject.Graph)
	detector.messageTokens = listMessageTokens(subject.Failure.Summary)
	return &FailureDetector{Investigation: subject, anomalies: anomalies{detector}}
}

// ListCandidates returns the findings of a failure, ranked without experiments.
func (d *FailureDetector) ListCandidates(ctx context.Context) ([]*finding.Finding, error) {
	faults := d.listFaults(ctx)
	if signal := d.explainSignal(ctx); signal != nil {
		faults = append(faults, signal)
	}
	faults = slices.DeleteFunc(faults, func(found *finding.Finding) bool { return d.isSuperseded(found) || isSystemProbe(found) })
	for _, found := range faults {
		found.SetEvidence(finding.LastObservation,
			found.HasEvidence(finding.LastObservation) && (found.Fault.IsWait || !d.ReadsSharedFileAfter(found.Fault.Time)))
		d.discountHandledFault(found)
		// A script that went on after an error did not die of it, and may not have failed because of it.
		if found.HasEvidence(finding.QuotedInMessage) && !found.HasEvidence(finding.EndedInWait) && len(d.Failure.TracebackAccesses) == 0 &&
			d.continuesAfterMessage() {
			found.SetEvidence(finding.QuotedInMessage, !d.Failure.IsKilled)
			found.AddEvidence(finding.FollowedByWork)
		}
		found.SetEvidence(finding.EndedScript, d.hasEndedScript(ctx, found))
		d.addEarlierException(found)
		d.markCleanUp(found, found.Fault.ID.Process)
	}
	findings := slices.Concat(faults, d.listValueFindings(ctx, faults), d.ListInputFindings(ctx))
	findings = d.discountWorkLoops(findings)
	if d.reportsDefect() {
		exception, _, _ := strings.Cut(d.Failure.Summary, "\n")
		found := finding.NewKeylessFinding(finding.ScriptError, "", "%s ended with %s", d.GetProcessName(d.findLineWriter(exception)),
			d.Formatter.FormatText(exception))
		found.AddEvidence(finding.QuotedInMessage)
		findings = append(findings, found)
	}
	if found := d.explainFailedProgram(ctx); found != nil && !slices.ContainsFunc(faults, (*finding.Finding).IsSymptom) {
		findings = append(findings, found)
	}
	if d.Failure.IsChosen {
		findings = slices.DeleteFunc(findings, d.needsLaterRequest)
	}
	for _, found := range findings {
		limitByDoubts(found)
	}
	d.RankFindings(findings)
	return findings, d.GetReadError(ctx)
}

// findLineWriter returns the innermost process of the failure's chain whose output has text, or else the origin of the failure.
func (d *FailureDetector) findLineWriter(text string) int {
	for _, source := range slices.Backward(d.Failure.Chain) {
		for _, line := range slices.Concat(source.Lines, source.Diagnostics) {
			if strings.Contains(string(line.Payload), text) {
				return source.ID.Process
			}
		}
	}
	return d.Failure.GetOrigin().ID.Process
}

// needsLaterRequest reports whether the finding of a value has a request that was sent after the access in question, and so cannot have
// led to it.
func (d *FailureDetector) needsLaterRequest(found *finding.Finding) bool {
	return found.Fault == nil && slices.ContainsFunc(found.ListRequests(), func(part *graph.Request) bool {
		return part.SendTime.After(d.Failure.Time) && (found.Kind != finding.EarlyRead || found.Subject.GetEndTime().After(d.Failure.Time))
	})
}

// listValueFindings returns the findings for the values that the failing script and its sources read, latest first.
func (d *FailureDetector) listValueFindings(ctx context.Context, faults []*finding.Finding) (findings []*finding.Finding) {
	words, isSeen, isLast := graph.ListMessageWords(d.Failure.Summary), map[string]bool{}, !d.Failure.IsKilled
	isShared := func(found *finding.Finding) bool { return !found.HasEvidence(finding.PrivateFileConflict) }
	for _, observed := range d.Observations {
		if slices.ContainsFunc(faults, func(found *finding.Finding) bool {
			return found.Subject != nil && (found.Subject.Request == observed ||
				found.Subject.Summary == observed.Summary && d.isRetryOf(found.Subject.Request, observed))
		}) {
			continue
		}
		var own []*finding.Finding
		for _, subject := range slices.Backward(observed.Operations[:min(len(observed.Operations), graph.MaxObservationCount)]) {
			if subject.IsBookkeeping() || subject.IsImplicitRead() {
				continue
			}
			for _, found := range d.listFindings(ctx, subject) {
				if found.Kind == finding.WriteCycle && !d.hasReadAllWrites(found) {
					continue
				}
				found.SetEvidence(finding.QuotedInMessage,
					words[string(subject.Key)] || words[string(subject.Value.Bytes)] || words[found.Key] ||
						found.HasEvidence(finding.AccountsForMessage))
				own = append(own, found)
			}
		}
		if read := graph.FindLast(observed.Operations, (*graph.Operation).IsRead); read != nil && !observed.HasMutation() &&
			!observed.IsFailed() && !observed.IsFile {
			if found := d.findIgnoredError(ctx, read); found != nil {
				own = append([]*finding.Finding{found}, own...)
			} else if found := d.findRefusedWrite(ctx, observed); found != nil {
				own = append(own, found)
			}
		}
		for _, found := range own {
			if identity := fmt.Sprintf("%v %#v %v", found.Kind, found.Statements, observed.ID); !isSeen[identity] {
				isSeen[identity] = true
				found.SetEvidence(finding.LastObservation, isLast)
				found.SetEvidence(finding.PrivateFileConflict, d.isPrivateFileConflict(found))
				findings = append(findings, found)
			}
		}
		isLast = isLast && !(d.IsSubstantial(observed) && (observed.IsOpaque && !observed.HasMutation() ||
			slices.ContainsFunc(observed.Operations, func(subject *graph.Operation) bool {
				return subject.IsRead() && !subject.IsImplicitRead() && (!subject.IsFile || subject.Value.State == protocol.StateKnown &&
					len(own) == 0 || slices.ContainsFunc(own, isShared)) || subject.Kind == protocol.KindPop
			})))
	}
	return findings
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

// startsChildAfter reports whether the child of the failing process that is or contains processIndex exited with 0, and another child
// started after that.
func (d *FailureDetector) startsChildAfter(processIndex int) bool {
	parent := d.Failure.ID.Process
	for processIndex > parent && d.Processes[processIndex].Parent != parent {
		processIndex = d.Processes[processIndex].Parent
	}
	if processIndex <= parent || d.Processes[processIndex].WaitStatus != 0 {
		return false
	}
	return slices.ContainsFunc(d.ListProcessIndexes(), func(later int) bool {
		start, _ := d.GetLifetime(later)
		return d.Processes[later].Parent == parent && d.HasEndedBefore(processIndex, start)
	})
}
