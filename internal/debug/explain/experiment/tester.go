// Package experiment tests findings by replay. A trial gives a copy of the failing script another reply, and follows
// that change to the failure. Its result is added to the finding as evidence.
package experiment

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/replay/counterfactual"
)

// maxTestedCount bounds the findings that have trials.
const maxTestedCount = 16

// Tester runs the trials of one failure.
type Tester struct {
	*detect.FailureDetector
	newRunner func(analyzer *inspect.Analyzer) TrialRunner
	// Deadline ends the experiments. It is zero before the first.
	Deadline time.Time
	// IsCombined means that only the given findings are tested, since the failure's own run has had its inputs probed.
	IsCombined bool

	// mutex is held by the series of trials that is not waiting for a replay. It protects the rest.
	mutex    sync.Mutex
	controls map[string]*counterfactual.Result
	// commonStarts holds, for a long process, the access from which all its trials start.
	commonStarts map[int]uint64
	// Effects holds the strongest effect of any change of each reply.
	Effects map[*graph.Request]finding.Effect
	// TrialProblem says why a trial could not run.
	TrialProblem string
	// HasTimedOut means that the time ended before every suspect had been tested.
	HasTimedOut bool
}

// NewTester returns a tester for the findings of origin. If newRunner is nil, it runs no trial.
func NewTester(origin *detect.FailureDetector, newRunner func(*inspect.Analyzer) TrialRunner) *Tester {
	return &Tester{FailureDetector: origin, newRunner: newRunner, Effects: map[*graph.Request]finding.Effect{},
		commonStarts: map[int]uint64{},
		controls:     map[string]*counterfactual.Result{}}
}

// TestCandidates runs the experiments, and returns the findings with the best supported first. timeout applies unless there is a deadline.
func (t *Tester) TestCandidates(ctx context.Context, findings []*finding.Finding, timeout time.Duration) ([]*finding.Finding, error) {
	if !t.canRunTrials() {
		return t.selectOccurrence(ctx, findings, false), nil
	}
	if t.Deadline.IsZero() {
		t.Deadline = time.Now().Add(timeout)
	}
	trialContext, cancel := context.WithDeadline(ctx, t.Deadline)
	defer cancel()
	markUntested(findings)
	t.runExperiments(trialContext, findings[:min(len(findings), maxTestedCount)])
	t.testExitStatuses(trialContext, findings[:min(len(findings), maxTestedCount)])
	if len(findings) > maxTestedCount {
		t.AddSearchLimit(graph.LimitExperiments)
	}
	t.HasTimedOut = trialContext.Err() != nil
	if slices.ContainsFunc(findings, t.explainsMissingCode) {
		findings = slices.DeleteFunc(findings, func(found *finding.Finding) bool { return found.Kind == finding.ScriptError })
	}
	t.RankFindings(findings)
	findings = t.selectOccurrence(trialContext, findings, true)
	if !t.IsCombined && (len(findings) == 0 || findings[0].GetTier() > finding.TierQuotedError) {
		updates := t.findUpdatesBehindRereads(trialContext)
		t.runExperiments(trialContext, updates)
		findings = append(updates, findings...)
		t.RankFindings(findings)
	}
	if len(findings) == 0 || t.isInconclusive(findings[0]) {
		// A third of the time stays for the suspects in other runs.
		probeContext, cancel := context.WithTimeout(trialContext, time.Until(t.Deadline)*2/3)
		defer cancel()
		added := t.probeInputs(probeContext, findings)
		// Among other runs, only the removal of one append ties a mutation to a write.
		findings = append(findings, slices.DeleteFunc(added, func(found *finding.Finding) bool {
			return t.IsCombined && (found.Lost == nil || !isFileAppend(found.Lost))
		})...)
		t.RankFindings(findings)
	}
	if !t.IsCombined && len(findings) > 0 && findings[0].GetTier() >= finding.TierNamed {
		t.discountIrrelevantReplies(findings)
		t.RankFindings(findings)
	}
	return findings, ctx.Err()
}

// TestRaces runs only the trials of the given findings, and ranks them.
func (t *Tester) TestRaces(ctx context.Context, findings []*finding.Finding, timeout time.Duration) {
	trialContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	markUntested(findings)
	t.runExperiments(trialContext, findings[:min(len(findings), maxTestedCount)])
	t.RankFindings(findings)
}

// markUntested adds finding.TrialSkipped to the findings that a trial can test. runExperiments removes it from those that it has tested.
func markUntested(findings []*finding.Finding) {
	for _, found := range findings {
		found.SetEvidence(finding.TrialSkipped, found.GetTrialStart().Number != 0 && (found.Subject == nil || !found.Subject.IsEncrypted))
	}
}

// isInconclusive reports whether a mutation of an input may show more than best does.
func (t *Tester) isInconclusive(best *finding.Finding) bool {
	if best.HasEvidence(finding.MentionedInMessage) && best.GetEffect() <= finding.EffectNone || t.followsErrorMessage(best) {
		return true
	}
	return best.GetTier() >= finding.TierAvoided && (best.GetTier() != finding.TierLastError || best.Kind == finding.KindError)
}

// followsErrorMessage reports whether a finding is an untested fault that the script handled, and met only after it had written to its
// standard error. The script may then have failed already, and only been reporting that.
func (t *Tester) followsErrorMessage(found *finding.Finding) bool {
	start := found.GetTrialStart()
	return found.Fault != nil && found.GetEffect() == finding.EffectUnknown && len(t.Failure.TracebackAccesses) == 0 &&
		slices.ContainsFunc(t.FindTrace(start.Process).Lines, func(line inspect.OutputLine) bool {
			return graph.IsOnStderr(line) && line.Access < start.Number
		})
}

// discountIrrelevantReplies lets an untested finding count as the last if no change of any later reply had an effect.
// Unless it is a cycle, that makes it only a lead, since a value that was not tried may have one.
func (t *Tester) discountIrrelevantReplies(findings []*finding.Finding) {
	for _, found := range findings {
		if found.GetEffect() != finding.EffectUnknown || found.HasEvidence(finding.LastObservation) ||
			found.Fault == nil && (found.Subject == nil || !found.IsCycle || found.IsAcrossFootprints) {
			continue
		}
		isLater := func(other *graph.Request) bool {
			return found.Fault != nil && other.SendTime.After(found.Fault.Time) ||
				found.Fault == nil && other.SendTime.After(found.Subject.SendTime)
		}
		found.SetEvidence(finding.LastObservation, !slices.ContainsFunc(t.Observations, func(other *graph.Request) bool {
			return isLater(other) && !other.IsFile && t.IsSubstantial(other) && (other.IsFailed() || !other.HasMutation()) &&
				t.Effects[other] != finding.EffectNone
		}) && (found.Fault == nil || !t.ReadsSharedFileAfter(found.Fault.Time)) &&
			(found.IsCycle || !slices.ContainsFunc(t.Observations, func(other *graph.Request) bool {
				return isLater(other) && other.ChannelID == found.Fault.GetChannelID()
			})))
		if !found.IsCycle && found.HasEvidence(finding.LastObservation) && !found.HasEvidence(finding.QuotedInMessage) {
			found.AddAssumption(finding.Unconfirmed, "The failure may also depend on a later reply.")
		}
	}
}

// explainsMissingCode reports whether found is a search for a file that the message names and that another actor created later, and
// the script got past the failure in a trial with that file. An error such as "command not found" is then no error in its code.
func (t *Tester) explainsMissingCode(found *finding.Finding) bool {
	read := found.Subject
	return found.Kind == finding.EarlyRead && read != nil && read.IsFile && read.Value.State == protocol.StateAbsent &&
		found.HasEvidence(finding.AlternativeTrial) && found.GetEffect() >= finding.EffectAvoided && found.GetTier() <= finding.TierAvoided &&
		graph.ContainsWord(t.Failure.Summary, path.Base(read.Target))
}
