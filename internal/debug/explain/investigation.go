package explain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/replay/counterfactual"
)

// investigation is the search for the cause of one failure.
type investigation struct {
	*conflictGraph
	failure   *Failure
	ancestors []*ancestor
	// traces are those of the ancestors that belong to the failing script.
	traces []*trace
	// observations are the requests whose replies may have led to the failure, latest first.
	observations []*request
	readCount    int

	// mutex is held by the series of trials that is not waiting for a replay.
	mutex    sync.Mutex
	controls map[string]*counterfactual.Result
	// commonStarts holds, for a long process, the access from which all its trials start.
	commonStarts map[int]uint64
	// effects holds the strongest effect of any change of each reply.
	effects map[*request]effect
	// deadline ends the experiments. It is zero before the first.
	deadline time.Time
	// isCombined means that only the findings with a request of another run are considered.
	isCombined bool
	codeFiles  []*codeFile
	// trialProblem says why a trial could not run.
	trialProblem string
	// unclearWait is the last expired wait that may have been a polling interval, or nil.
	unclearWait *wait
	// hasTimedOut means that the time ended before every suspect had been tested.
	hasTimedOut bool
}

// startInvestigation reads what a failure may depend on.
func (e *Explainer) startInvestigation(ctx context.Context, id causal.AccessID) (i *investigation, err error) {
	i = &investigation{effects: map[*request]effect{}, commonStarts: map[int]uint64{}, controls: map[string]*counterfactual.Result{}}
	e.reportProgress("reading the failed script")
	if i.failure, err = e.readFailure(ctx, id); err != nil {
		return nil, err
	}
	if i.ancestors, err = e.listAncestors(i.failure); err != nil {
		return nil, err
	}
	var limits searchLimits
	if len(i.ancestors) >= maxAncestorCount {
		limits.addSearchLimit(limitAncestors)
	}
	observations, err := e.loadObservations(ctx, i.failure, i.ancestors, &limits)
	if err != nil {
		return nil, err
	}
	processIndexes, err := e.selectProcesses(observations)
	if err != nil {
		return nil, err
	}
	e.reportProgress(fmt.Sprintf("reading the requests of %d processes", len(processIndexes)))
	if i.traces, err = e.readTraces(ctx, i.failure, i.ancestors); err != nil {
		return nil, err
	}
	scope := graphScope{processIndexes, newFootprintSelector(observations), i.failure.Time}
	if len(observations) > 0 {
		scope.focus = observations[0].sendTime
	}
	if i.conflictGraph, err = e.loadGraph(ctx, scope); err != nil {
		return nil, err
	}
	i.readCount, i.hasReportedTimeout = len(processIndexes), i.reportsTimeout()
	i.addSearchLimit(limits)
	for _, observed := range observations {
		requests := i.byScript[e.GetScriptIndex(observed.id.Process)]
		for _, candidate := range slices.Backward(requests) {
			if candidate.id == observed.id {
				i.observations = append(i.observations, candidate)
				break
			}
		}
	}
	if limits&(limitObservations|limitAncestors) != 0 {
		i.observations = append(i.observations, i.listEarlierSharedReads()...)
	}
	i.observations = append(i.observations, i.listBatchLoopStarts()...)
	slices.SortStableFunc(i.observations, func(first, second *request) int { return second.sendTime.Compare(first.sendTime) })
	return i, nil
}

// listEarlierSharedReads returns the last few reads of the failing script that are not observations, and whose footprints another script wrote.
// Of the requests that differ only in their numbers, as those of a loop do, one counts.
func (i *investigation) listEarlierSharedReads() (reads []*request) {
	const maxReadCount = 4
	if i.Processes[i.failure.ID.Process].EventCount > maxQuickEventCount { // a trial from there would take the time of all others
		return nil
	}
	isSeen := map[string]bool{}
	for _, observed := range i.observations {
		isSeen[removeDigits(observed.text.Sent)] = true
	}
	for _, own := range slices.Backward(i.byScript[i.GetScriptIndex(i.failure.ID.Process)]) {
		if len(reads) == maxReadCount || own.hasMutation() || own.isFailed() || own.replyAccess == 0 || own.replyTime.After(i.failure.getMessageTime()) ||
			i.Processes[own.id.Process].EventCount > maxQuickEventCount || isSeen[removeDigits(own.text.Sent)] {
			continue
		}
		if slices.ContainsFunc(i.listOverlapping(getMainOperation(own)), func(other *operation) bool {
			return other.isWrite() && !other.hasUnknownFootprint() && !i.isOwn(other.id.Process)
		}) {
			reads, isSeen[removeDigits(own.text.Sent)] = append(reads, own), true
		}
	}
	return reads
}

// readTraces returns the traces of the ancestors that belong to the failing script.
func (e *Explainer) readTraces(ctx context.Context, failure *Failure, ancestors []*ancestor) ([]*trace, error) {
	own := slices.DeleteFunc(slices.Clone(ancestors), func(current *ancestor) bool {
		return e.GetScriptIndex(current.id.Process) != e.GetScriptIndex(failure.ID.Process)
	})
	return parallel.MapSlice(ctx, own, func(ctx context.Context, current *ancestor) (*trace, error) {
		if index := slices.IndexFunc(failure.chain, func(link *trace) bool { return link.id.Process == current.id.Process }); index >= 0 {
			return failure.chain[index], nil
		}
		return e.readTrace(ctx, current.id)
	})
}

// listValueFindings returns the findings for the values that the failing script and its sources read, latest first.
func (i *investigation) listValueFindings(ctx context.Context, faults []*finding) (findings []*finding) {
	words, isSeen, isLast := listMessageWords(i.failure.summary), map[string]bool{}, !i.failure.isKilled
	isShared := func(found *finding) bool { return !found.hasEvidence(privateFileConflict) }
	for _, observed := range i.observations {
		if slices.ContainsFunc(faults, func(found *finding) bool {
			return found.subject != nil && (found.subject.request == observed || found.subject.summary == observed.summary && i.isRetryOf(found.subject.request, observed))
		}) {
			continue
		}
		var own []*finding
		for _, subject := range slices.Backward(observed.operations[:min(len(observed.operations), maxObservationCount)]) {
			if subject.isBookkeeping() || subject.isImplicitRead() {
				continue
			}
			for _, found := range i.listFindings(ctx, subject) {
				if found.kind == WriteCycle && !i.hasReadAllWrites(found) {
					continue
				}
				found.setEvidence(quotedInMessage, words[string(subject.Key)] || words[string(subject.Value.Bytes)] || words[found.key])
				own = append(own, found)
			}
		}
		if read := findLast(observed.operations, (*operation).isRead); read != nil && !observed.hasMutation() && !observed.isFailed() && !observed.isFile {
			if found := i.findIgnoredError(ctx, read); found != nil {
				own = append([]*finding{found}, own...)
			}
		}
		for _, found := range own {
			if identity := fmt.Sprintf("%v %#v %v", found.kind, found.statements, observed.id); !isSeen[identity] {
				isSeen[identity] = true
				found.setEvidence(lastObservation, isLast)
				found.setEvidence(privateFileConflict, i.isPrivateFileConflict(found))
				findings = append(findings, found)
			}
		}
		isLast = isLast && !(i.isSubstantial(observed) && (observed.isOpaque && !observed.hasMutation() || slices.ContainsFunc(observed.operations, func(subject *operation) bool {
			return subject.isRead() && !subject.isImplicitRead() && (!subject.isFile || subject.Value.State == protocol.StateKnown && len(own) == 0 || slices.ContainsFunc(own, isShared)) || subject.Kind == protocol.KindPop
		})))
	}
	return findings
}

// hasReadAllWrites reports whether the failure may depend on every footprint that the requests of a finding wrote.
func (i *investigation) hasReadAllWrites(found *finding) bool {
	return !slices.ContainsFunc(found.listRequests(), func(part *request) bool {
		return part.hasMutation() && !slices.ContainsFunc(i.observations, func(observed *request) bool {
			return slices.ContainsFunc(observed.operations, func(read *operation) bool {
				return read.isRead() && slices.Contains(i.listVersions(read), getMainOperation(part))
			})
		})
	})
}

// isPrivateFileConflict reports whether a finding is about files that only the failing script uses, as seen by a process of it that
// did not fail. A tool with workers and daemons, such as Ansible, creates and removes such files at any time.
func (i *investigation) isPrivateFileConflict(found *finding) bool {
	reader := found.subject.id.Process
	return found.subject.isFile && !i.isInChain(reader) && i.Processes[reader].WaitStatus <= 0 &&
		!slices.ContainsFunc(found.listRequests(), func(part *request) bool { return !i.isOwn(part.id.Process) })
}

// listCandidates returns the findings of a failure, ranked without experiments.
func (i *investigation) listCandidates(ctx context.Context) ([]*finding, error) {
	faults := i.listFaults(ctx)
	if signal, err := i.explainSignal(); err != nil {
		return nil, err
	} else if signal != nil {
		faults = append(faults, signal)
	}
	faults = slices.DeleteFunc(faults, func(found *finding) bool { return i.isSuperseded(found) || found.isSystemProbe() })
	for _, found := range faults {
		found.setEvidence(lastObservation, found.hasEvidence(lastObservation) && (found.fault.isWait || !i.readsSharedFileAfter(found.fault.time)))
		i.discountHandledFault(found)
		// A script that went on after an error did not die of it, and may not have failed because of it.
		if found.hasEvidence(quotedInMessage) && !found.hasEvidence(endedInWait) && len(i.failure.tracebackAccesses) == 0 && i.isFollowedByWork(found.fault.id.Process, i.failure.getMessageTime()) {
			found.setEvidence(quotedInMessage, !i.failure.isKilled)
			found.addEvidence(followedByWork)
		}
		if found.kind == KindError && found.fault.request != nil && len(found.notes) == 1 {
			i.addMissingInput(found, found.fault.request)
		}
	}
	findings := slices.Concat(faults, i.listValueFindings(ctx, faults), i.listInputFindings(ctx))
	if getDefectPattern().MatchString(i.failure.summary) {
		exception, _, _ := strings.Cut(i.failure.summary, "\n")
		found := newKeylessFinding(ScriptError, "", "%s ended with %s", i.GetProcessName(i.failure.getOrigin().id.Process), i.Formatter.FormatText(exception))
		found.addEvidence(quotedInMessage)
		findings = append(findings, found)
	}
	if found := i.explainFailedProgram(); found != nil && !slices.ContainsFunc(faults, (*finding).isSymptom) {
		findings = append(findings, found)
	}
	i.rankFindings(findings)
	return findings, nil
}

// testCandidates runs the experiments, and returns the findings with the best supported first.
func (i *investigation) testCandidates(ctx context.Context, findings []*finding) ([]*finding, error) {
	const maxTestedCount = 16
	if i.Tools.NewTrialRunner == nil || i.failure.isChosen || i.failure.isKilled || i.Processes[i.failure.ID.Process].WaitStatus <= 0 {
		return findings, nil
	}
	if i.deadline.IsZero() {
		i.deadline = time.Now().Add(cmp.Or(i.ExperimentTimeout, DefaultExperimentTimeout))
	}
	trialContext, cancel := context.WithDeadline(ctx, i.deadline)
	defer cancel()
	i.runExperiments(trialContext, findings[:min(len(findings), maxTestedCount)])
	if len(findings) > maxTestedCount {
		i.addSearchLimit(limitExperiments)
	}
	i.hasTimedOut = trialContext.Err() != nil
	if i.rankFindings(findings); !i.isCombined && (len(findings) == 0 || findings[0].getTier() > tierQuotedError) {
		updates := i.findUpdatesBehindRereads(trialContext)
		i.runExperiments(trialContext, updates)
		findings = append(updates, findings...)
		i.rankFindings(findings)
	}
	if len(findings) == 0 || findings[0].hasEvidence(mentionedInMessage) && findings[0].getEffect() <= effectNone || i.followsErrorMessage(findings[0]) || findings[0].getTier() >= tierAvoided && findings[0].getTier() != tierLastError || findings[0].getTier() == tierLastError && findings[0].kind == KindError {
		// A third of the time stays for the suspects in other runs.
		probeContext, cancel := context.WithTimeout(trialContext, time.Until(i.deadline)*2/3)
		defer cancel()
		if added := i.probeInputs(probeContext, findings); !i.isCombined {
			findings = append(findings, added...)
		}
		i.rankFindings(findings)
	}
	if !i.isCombined && (len(findings) == 0 || findings[0].getTier() >= tierNamed) {
		i.discountIrrelevantReplies(findings)
		i.rankFindings(findings)
	}
	return findings, ctx.Err()
}

// startsChildAfter reports whether the child of the failing process that is or contains processIndex exited with 0, and another child started after that.
func (i *investigation) startsChildAfter(processIndex int) bool {
	parent := i.failure.ID.Process
	for processIndex > parent && i.Processes[processIndex].Parent != parent {
		processIndex = i.Processes[processIndex].Parent
	}
	if processIndex <= parent || i.Processes[processIndex].WaitStatus != 0 {
		return false
	}
	return slices.ContainsFunc(i.ListProcessIndexes(), func(later int) bool {
		start, _ := i.getLifetime(later)
		return i.Processes[later].Parent == parent && i.hasEndedBefore(processIndex, start)
	})
}

// followsErrorMessage reports whether a finding is an untested fault that the script handled, and met only after it had written to its standard error.
// The script may then have failed already, and only been reporting that.
func (i *investigation) followsErrorMessage(found *finding) bool {
	start := found.getTrialStart()
	return found.fault != nil && found.getEffect() == effectUnknown && len(i.failure.tracebackAccesses) == 0 &&
		slices.ContainsFunc(i.findTrace(start.Process).lines, func(line inspect.OutputLine) bool { return isOnStderr(line) && line.Access < start.Number })
}

// discountIrrelevantReplies lets an untested finding count as the last if no change of any later reply had an effect.
func (i *investigation) discountIrrelevantReplies(findings []*finding) {
	for _, found := range findings {
		if found.getEffect() != effectUnknown || found.hasEvidence(lastObservation) || found.fault == nil && (found.subject == nil || !found.isCycle || found.isAcrossFootprints) {
			continue
		}
		isLater := func(other *request) bool {
			return found.fault != nil && other.sendTime.After(found.fault.time) || found.fault == nil && other.sendTime.After(found.subject.sendTime)
		}
		found.setEvidence(lastObservation, !slices.ContainsFunc(i.observations, func(other *request) bool {
			return isLater(other) && !other.isFile && i.isSubstantial(other) && (other.isFailed() || !other.hasMutation()) && i.effects[other] != effectNone
		}) && (found.fault == nil || !i.readsSharedFileAfter(found.fault.time)) && (found.isCycle || !slices.ContainsFunc(i.observations, func(other *request) bool { return isLater(other) && other.channelID == found.fault.getChannelID() })))
	}
}
