package explain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// explainWithOtherRuns repeats an investigation together with the runs that used the same peers while the
// script ran. It returns that explanation if its cause involves one of them, and otherwise adds a caveat to own.
func (i *investigation) explainWithOtherRuns(ctx context.Context, own *Explanation) (*Explanation, error) {
	overlap := inspect.Overlap{End: i.failure.Time, MaxEventCount: maxScanEventCount}
	overlap.Start, _ = i.GetTimeSpan(i.GetScriptIndex(i.failure.ID.Process))
	for _, observed := range i.observations {
		if observed.isFile {
			overlap.Host = i.Processes[i.failure.ID.Process].Script.Host
		} else if !slices.Contains(overlap.Peers, observed.address) {
			overlap.Peers = append(overlap.Peers, observed.address)
		}
	}
	if own.Cause != nil && own.Cause.Channel != "" && own.finding.subject == nil && !slices.Contains(overlap.Peers, own.Cause.Channel) {
		overlap.Peers = append(overlap.Peers, own.Cause.Channel) // of a connect
	}
	// Only the runs that used the peer during a wait can have had a request in flight, and the number of searched runs is bounded.
	if own.Cause != nil && own.Cause.Kind == Timeout && own.finding.unblockedWait != nil {
		if waited := own.finding.unblockedWait; waited.request != nil && !waited.request.isFile && waited.attemptCount == 1 && !waited.request.waitsForMessage() {
			overlap.Start, overlap.End = waited.start.Add(-time.Second), waited.end
			overlap.Peers, overlap.Host = []string{waited.request.address}, ""
		}
	}
	if len(overlap.Peers) == 0 && overlap.Host == "" {
		return own, nil
	}
	i.reportProgress("looking in overlapping runs")
	combined, err := i.OpenOverlappingRuns(ctx, overlap)
	if err != nil {
		own.Caveats = append(own.Caveats, "Other runs could not be searched: "+i.Formatter.FormatText(err.Error())+".")
		return own, ctx.Err()
	}
	if len(combined.SkippedRuns) > 0 {
		own.Caveats = append(own.Caveats, "These runs used the same peers or host at the time, and were too many or too large to search: "+display.Escape(strings.Join(combined.SkippedRuns, ", "))+
			". seal --runs combines them with this one.")
	}
	if !combined.IsComplete() {
		own.Caveats = append(own.Caveats, "The search of other runs is incomplete: "+i.Formatter.FormatText(strings.Join(combined.Omissions, "; "))+".")
	}
	if combined.Analyzer == nil {
		return own, nil
	}
	wider, err := i.explainInCombination(ctx, combined.Analyzer, own)
	if err = errors.Join(err, combined.Close()); err != nil {
		return nil, err
	}
	isForeign := func(step *Step) bool { return step.ID.Process >= len(i.Processes) }
	runs := display.Escape(strings.Join(combined.Runs, ", "))
	if wider == nil || wider.Cause == nil || !slices.ContainsFunc(wider.Steps, isForeign) || !isBetterExplanation(wider, own) {
		if own.Cause == nil || own.Cause.Confidence != Confirmed {
			own.Caveats = append(own.Caveats, "These overlapping runs were also searched: "+runs+".")
		}
		return own, nil
	}
	wider.OtherRunSteps = slices.DeleteFunc(slices.Clone(wider.Steps), func(step *Step) bool { return !isForeign(step) })
	wider.Steps = slices.DeleteFunc(wider.Steps, isForeign)
	wider.Scripts = slices.DeleteFunc(wider.Scripts, func(name string) bool {
		return !slices.ContainsFunc(i.ListProcessIndexes(), func(index int) bool { return i.Processes[index].Name == name })
	})
	wider.Caveats = slices.DeleteFunc(wider.Caveats, func(caveat string) bool {
		return strings.Contains(caveat, " may hide requests") && !slices.Contains(own.Caveats, caveat)
	})
	wider.Caveats = append(wider.Caveats, fmt.Sprintf("The cause involves another run, found among %s. NAME@RUN is a script of that run, and seal --runs combines the runs for a replay of both.", runs))
	return wider, nil
}

// isBetterExplanation reports whether the cause in other runs has stronger evidence. On a busy peer something
// always precedes the failure there, so that alone counts only if experiments were impossible and the run itself has no cause.
func isBetterExplanation(wider, own *Explanation) bool {
	if tier := wider.finding.getTier(); tier >= tierLast {
		// That some other value of a constant input ends the failure says less than a cycle on a later one.
		isUnexplained := own.Cause == nil || own.Cause.Confidence == Unconfirmed || own.Cause.Kind == UnexpectedValue && wider.finding.isCycle
		isSameRead := own.Cause != nil && own.finding.subject != nil && wider.finding.subject != nil && own.finding.subject.id == wider.finding.subject.id
		return isSameRead && own.Cause.Kind == ExternalWrite && tier <= tierPreceding || tier == tierLast && isUnexplained && wider.finding.subject != nil
	}
	return own.Cause == nil || wider.finding.getTier() <= own.finding.getTier() || wider.finding.fault != nil || own.Cause.Kind == ExternalWrite
}

// explainInCombination returns nil unless a finding has a request of another run.
func (i *investigation) explainInCombination(ctx context.Context, combined *inspect.Analyzer, own *Explanation) (*Explanation, error) {
	search, err := (&Explainer{Analyzer: combined, Tools: i.Tools, ExperimentTimeout: i.ExperimentTimeout, OnProgress: i.OnProgress}).startInvestigation(ctx, i.failure.ID)
	if err != nil {
		return nil, err
	}
	findings, err := search.listCandidates(ctx)
	findings = slices.DeleteFunc(findings, func(found *finding) bool {
		// The calls of other runs beside a fault matter only if that fault is the cause.
		if own.Cause != nil && own.finding.fault != nil && found.fault != nil && own.finding.fault.id == found.fault.id {
			search.addPeerContext(found)
		} else {
			found.contextSteps = nil
		}
		// A reply on which the failure does not depend stays irrelevant, whoever influenced it. After mutations alone, a trial must show otherwise.
		index := slices.IndexFunc(i.observations, func(own *request) bool {
			return found.fault == nil && found.subject != nil && own.id == found.subject.id && i.effects[own] == effectNone
		})
		isIrrelevant := index >= 0 && i.hasOtherWriter(getMainOperation(i.observations[index]))
		found.setEvidence(lastObservation, found.hasEvidence(lastObservation) && (index < 0 || !isFaithful(found.subject) || found.subject.received == nil || found.subject.hasEmptyResult()))
		// Among the requests of many runs, some request always has unknown effects.
		return isIrrelevant || found.lost != nil && search.mayWriteAnyKey(found.lost) ||
			!slices.ContainsFunc(found.listRequests(), func(part *request) bool { return part.id.Process >= len(i.Processes) }) &&
				!slices.ContainsFunc(slices.Concat(found.accessSteps, found.contextSteps), func(step *Step) bool { return step.ID.Process >= len(i.Processes) })
	})
	if err != nil || len(findings) == 0 {
		return nil, err
	}
	search.deadline, search.isCombined = i.deadline, true
	return search.explainFindings(ctx, findings)
}
