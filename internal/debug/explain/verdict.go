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
	"reprise/internal/replay/counterfactual"
)

// Confidence says how well the evidence supports a cause.
type Confidence string

// The grades of a cause or suspect.
const (
	// Confirmed means that the script passes in a replay with the reply of the other order, or that its message quotes the error.
	Confirmed Confidence = "confirmed"
	// Consistent means that the failure is linked to it, and that no experiment contradicts it.
	Consistent Confidence = "consistent"
	// Unconfirmed means that it precedes the failure, and that nothing links the two.
	Unconfirmed Confidence = "unconfirmed"
	// Refuted means that the script fails in the same way with the reply of the other order.
	Refuted Confidence = "refuted"
)

// DefaultExperimentTimeout bounds the replays of one explanation.
const DefaultExperimentTimeout = 10 * time.Second

// evidence links a finding to the failure.
type evidence struct {
	// fault is the error that the finding explains, or nil if it explains a value.
	fault *fault
	// isNamed means that the message quotes the error, the key or the value. isLast means that no other reply followed.
	isNamed, isLast bool
	// isHousekeeping means that only a trial which passes can link it to the failure.
	isHousekeeping bool
	// isUnattributed means that the peer's error does not say that it refused a request because of another one.
	isUnattributed bool
	// feeds is the error whose request has the value that was read, or nil.
	feeds *finding

	// effect is the strongest of the trials, and bestChanges what caused it.
	effect      effect
	bestChanges *counterfactual.Changes
	skipped     []causal.AccessID
	writes      []changedWrite
	// isDerived means that the trial which passed had the result of another order, and isJoint that it changed other replies too.
	isDerived, isJoint bool
	// isSelfContained means that a computation raised the exception, and every input near it was tested.
	isSelfContained bool
	// isProbed means that its effect is that of an arbitrary mutation.
	isProbed bool
	// isDissolved means that the writer of a cycle did not use its stale read.
	isRefuted, isDissolved bool
}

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
	observations, err := e.loadObservations(ctx, i.failure, i.ancestors)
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
	i.readCount = len(processIndexes)
	for _, observed := range observations {
		requests := i.byScript[e.GetScriptIndex(observed.id.Process)]
		for _, candidate := range slices.Backward(requests) {
			if candidate.id == observed.id {
				i.observations = append(i.observations, candidate)
				break
			}
		}
	}
	slices.SortStableFunc(i.observations, func(first, second *request) int { return second.sendTime.Compare(first.sendTime) })
	return i, nil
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
	isShared := func(found *finding) bool { return !found.isHousekeeping }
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
				found.isNamed = words[string(subject.Key)] || words[string(subject.Value.Bytes)] || words[found.key]
				own = append(own, found)
			}
		}
		if read := findLast(observed.operations, (*operation).isRead); read != nil && !observed.hasMutation() && !observed.isFailed() && !observed.isFile {
			if found := i.findIgnoredError(ctx, read); found != nil {
				own = append([]*finding{found}, own...)
			}
		}
		isVague := !slices.ContainsFunc(own, func(found *finding) bool {
			return found.isCycle || found.lost == nil || !found.lost.hasUnknownFootprint()
		})
		if isVague && !observed.isFile && observed.received != nil && !observed.hasMutation() && len(findings) < maxSpanLength && (observed.isOpaque || isLast || len(own) > 0) {
			own = append(own, i.listCopiedTokenFindings(ctx, observed)...)
		}
		if found := i.findRepeatedCommand(observed); found != nil && !slices.ContainsFunc(own, func(known *finding) bool { return known.kind == DuplicateRetry }) {
			own = append(own, found)
		}
		for _, found := range own {
			if identity := fmt.Sprint(found.kind, found.description, observed.id); !isSeen[identity] {
				isSeen[identity], found.isLast, found.isHousekeeping = true, isLast, i.isHousekeeping(found)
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

// isHousekeeping reports whether a finding is about files that only the failing script uses, as seen by a process of it that
// did not fail. A tool with workers and daemons, such as Ansible, creates and removes such files at any time.
func (i *investigation) isHousekeeping(found *finding) bool {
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
	faults = slices.DeleteFunc(faults, i.isSuperseded)
	for _, found := range faults {
		found.isLast = found.isLast && !i.readsSharedFileAfter(found.fault.time)
		if found.kind == KindError && found.fault.request != nil && len(found.notes) == 1 {
			i.addChangeBeforeError(found, found.fault.request)
		}
	}
	findings := slices.Concat(faults, i.listValueFindings(ctx, faults), i.listInputFindings())
	if getDefectPattern().MatchString(i.failure.summary) {
		exception, _, _ := strings.Cut(i.failure.summary, "\n")
		findings = append(findings, &finding{kind: ScriptError, evidence: evidence{isNamed: true},
			description: fmt.Sprintf("%s ended with %s", i.GetProcessName(i.failure.getOrigin().id.Process), i.Formatter.FormatText(exception))})
	}
	if found := i.explainFailedProgram(); found != nil && len(faults) == 0 {
		findings = append(findings, found)
	}
	i.rankFindings(findings)
	return findings, nil
}

// isSuperseded reports whether a finding is a plain error reply, and the script repeated the request and got an answer.
func (i *investigation) isSuperseded(found *finding) bool {
	failed := found.fault.request
	return found.kind == KindError && !found.isNamed && failed != nil && !failed.isFile && slices.ContainsFunc(i.observations, func(retry *request) bool {
		return i.isRetryOf(retry, failed) && retry.replyAccess != 0 && !retry.isFailed()
	})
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
	i.rankFindings(findings)
	if len(findings) == 0 || findings[0].getTier() >= tierAvoided {
		if added := i.probeInputs(trialContext, findings); !i.isCombined {
			findings = append(findings, added...)
		}
		i.rankFindings(findings)
	}
	if !i.isCombined && (len(findings) == 0 || findings[0].getTier() >= tierNamed) {
		i.discountIrrelevantReplies(findings)
		if found := i.explainByElimination(findings); found != nil {
			findings = append(findings, found)
		}
		i.rankFindings(findings)
	}
	return findings, ctx.Err()
}

// discountIrrelevantReplies lets an untested finding count as the last if no change of any later reply had an effect.
func (i *investigation) discountIrrelevantReplies(findings []*finding) {
	for _, found := range findings {
		if found.effect != effectUnknown || found.isLast || found.fault == nil && (found.subject == nil || !found.isCycle || found.isAcrossFootprints) {
			continue
		}
		isLater := func(other *request) bool {
			return found.fault != nil && other.sendTime.After(found.fault.time) || found.fault == nil && other.sendTime.After(found.subject.sendTime)
		}
		found.isLast = !slices.ContainsFunc(i.observations, func(other *request) bool {
			return isLater(other) && !other.isFile && i.isSubstantial(other) && (other.isFailed() || !other.hasMutation()) && i.effects[other] != effectNone
		}) && (found.fault == nil || !i.readsSharedFileAfter(found.fault.time)) && (found.isCycle || !slices.ContainsFunc(i.observations, func(other *request) bool { return isLater(other) && other.channelID == found.fault.getChannelID() }))
	}
}

// tier orders the kinds of evidence, from the strongest.
type tier uint8

const (
	tierPassed      tier = iota // the failure goes away without the finding, or the finding made the request that failed
	tierQuotedError             // the message quotes the error, or the failure goes away without it
	tierAvoided
	tierLastError
	tierDependent // the failure depends on the reply in some way
	tierNamed
	tierLast
	tierIdleWait
	tierRemaining // every other finding was refuted
	tierPreceding // a cycle or an error that nothing links to the failure
	tierSuspect   // a single dependency that nothing links to the failure
	tierRefuted
)

// linkFaults notes which value became part of a request that failed, and which trials passed only by leaving out that request.
func (i *investigation) linkFaults(found *finding, faults []*finding) {
	const minValueSize = 3
	found.feeds = nil
	for _, failed := range faults {
		if found.fault != nil || found.subject == nil || failed.isRefuted || !failed.isNamed && !failed.isLast || failed.fault.isIdleWait {
			continue
		}
		value := string(found.subject.Value.Bytes)
		isChanged := slices.ContainsFunc(found.writes, func(write changedWrite) bool {
			return write.process == failed.fault.id.Process && (slices.Contains(write.Accesses, failed.fault.id.Number) || write.Accesses == nil)
		})
		isCopied := len(value) >= minValueSize && containsWord(failed.fault.text, value) && found.subject.sendTime.Before(failed.fault.time)
		// Two actors that derive a name from one stale read collide when they use it.
		isCollision := failed.kind == WriteConflict && found.isCycle && found.lost != nil && slices.ContainsFunc(failed.listRequests(), func(part *request) bool { return i.isSameActor(part, found.lost.request) })
		if (isCopied || isChanged) && (failed.kind == KindError || isCollision) && (found.kind != EarlyRead || found.lost.sendTime.Before(failed.fault.time)) && !found.isOrdered {
			if found.feeds = failed; found.kind == EarlyRead {
				i.markAsActedOn(found, found.subject, found.lost)
			}
		} else if slices.Contains(found.skipped, failed.fault.id) || slices.Contains(found.skipped, causal.AccessID{Process: failed.fault.id.Process, Number: failed.fault.socketAccess}) {
			found.effect = effectNone // leaving early avoids any later error
		}
	}
}

func (f *finding) getTier() tier {
	isUntested := f.effect == effectUnknown
	switch {
	case f.feeds != nil:
		return tierPassed
	case f.kind == ScriptError && f.isNamed:
		return tierQuotedError
	case f.kind == ScriptError:
		return tierRemaining
	case f.fault != nil && f.fault.isIdleWait:
		return tierIdleWait
	case f.fault != nil && f.isNamed && (f.isLast || !f.isRefuted):
		return tierQuotedError
	case f.isRefuted:
		return tierRefuted
	case f.fault != nil && f.effect == effectPassed:
		return tierQuotedError
	case f.fault != nil && f.isLast && isUntested:
		return tierLastError
	case f.fault != nil:
		return tierPreceding
	case f.kind == UnexpectedValue && len(f.notes) == 1 && f.effect >= effectLine:
		return tierDependent
	case f.effect == effectPassed:
		return tierPassed
	case f.isHousekeeping && !f.isNamed:
		return tierSuspect
	case f.effect == effectAvoided:
		return tierAvoided
	case f.effect >= effectLine:
		return tierDependent
	case f.isNamed && (isUntested || f.isCycle):
		return tierNamed
	case f.isLast && isUntested && f.kind != ObservedWrite, f.kind == UnknownOutcome, f.kind == HalfApplied:
		return tierLast
	case f.isCycle && (!f.isAcrossFootprints || f.isLast):
		return tierPreceding
	default:
		return tierSuspect
	}
}

// getGenerality is lower for a finding that explains more. Wrong writes explain the reads that see
// them, a cycle on one footprint is less likely an accident than one across two, and any cycle less than a single dependency.
func (f *finding) getGenerality() int {
	switch {
	case f.kind == ScriptError:
		return 0
	case f.kind == NonRepeatableRead || f.kind == PhantomRead:
		return 3
	case f.kind == ReadSkew:
		return 4
	case f.isAcrossFootprints:
		return 2
	case f.fault != nil || f.isCycle:
		return 1
	case f.kind == ObservedWrite:
		return 6
	default:
		return 5
	}
}

// rankFindings sorts by the tier of evidence and then by generality. The order of time decides the rest.
func (i *investigation) rankFindings(findings []*finding) {
	faults := slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool { return found.fault == nil })
	for _, found := range findings {
		i.linkFaults(found, faults)
	}
	slices.SortStableFunc(findings, func(first, second *finding) int {
		return cmp.Or(cmp.Compare(first.getTier(), second.getTier()), cmp.Compare(first.getGenerality(), second.getGenerality()))
	})
}

// newCause grades a finding, and says on what grounds.
func (i *investigation) newCause(found *finding) *Cause {
	cause := &Cause{Kind: found.kind, Key: found.key, Channel: found.channel, Description: found.description, Confidence: Consistent}
	name := i.GetProcessName(i.failure.ID.Process)
	replaced := "the reply that the other order would have given"
	if found.fault != nil && (found.subject == nil || found.alternatives[0].isSuccess) {
		replaced = "a success in place of this error"
	}
	switch tier := found.getTier(); {
	case found.feeds != nil:
		cause.Description += " The value went into a request that failed. " + found.feeds.description
		cause.Evidence = "The request that failed was made from that value."
	case tier == tierRefuted && found.isDissolved:
		cause.Confidence, cause.Evidence = Refuted, "Replayed with a fresh read, the script that made it does the same."
	case tier == tierRefuted:
		cause.Confidence, cause.Evidence = Refuted, fmt.Sprintf("Replayed with %s, %s fails in the same way.", replaced, name)
	case found.effect == effectPassed && found.isDerived && tier <= tierQuotedError:
		cause.Confidence, cause.Evidence = Confirmed, fmt.Sprintf("Replayed with %s, %s exits with 0. With the recorded reply it fails as before.", replaced, name)
	case found.effect == effectPassed && found.isJoint:
		cause.Evidence = fmt.Sprintf("%s exits with 0 only in a replay in which the other suspects do not happen either.", name)
	case found.effect == effectPassed:
		cause.Evidence = fmt.Sprintf("Replayed with another value in that reply, %s exits with 0.", name)
	case tier == tierQuotedError && found.kind == ScriptError:
		cause.Evidence = "Such an error comes from the code, and no other order of the requests was found to avoid it."
	case tier == tierQuotedError && i.failure.isKilled || tier == tierQuotedError && isSignaled(&i.Processes[found.fault.id.Process]):
		cause.Confidence, cause.Evidence = Confirmed, "The process was ended while it waited for this."
	case tier == tierQuotedError:
		cause.Confidence, cause.Evidence = Confirmed, "The script's message reports this error."
	case tier == tierRemaining && found.isSelfContained:
		cause.Evidence = "No other order of its requests, and no other value of its last inputs, avoided it in replays."
	case tier == tierRemaining:
		cause.Confidence, cause.Evidence = Unconfirmed, "No error was found before it, and the conflicts that were found did not matter in replays."
	case tier == tierAvoided:
		if found.isProbed {
			replaced = "another value in that reply"
		}
		cause.Evidence = fmt.Sprintf("Replayed with %s, %s gets past the failure, to work that the recording lacks.", replaced, name)
	case tier == tierDependent && found.effect == effectLine:
		cause.Evidence = "Replayed with a value in place of the missing one, the script no longer raises this error."
	case tier == tierDependent && found.effect == effectAvoided:
		cause.Evidence = fmt.Sprintf("Replayed with another value in that reply, %s gets past the failure.", name)
	case tier == tierDependent:
		cause.Evidence = "The script's message changes with that reply."
	case tier == tierNamed:
		cause.Evidence = "The script's message names the key or the value. No replay confirmed it."
	case tier <= tierIdleWait:
		cause.Evidence = "It is the last thing that the script learned before it failed. No replay confirmed it."
	case found.effect == effectNone:
		cause.Confidence, cause.Evidence = Unconfirmed, "The other replies that were tried did not end the failure, but the result of the other order could not be computed."
	default:
		cause.Confidence, cause.Evidence = Unconfirmed, "It precedes the failure, but nothing shows that the failure depends on it."
	}
	if found.kind == UnexpectedValue && found.subject != nil && !found.isDerived && i.mayComeFromRecordedWrite(found.subject) {
		cause.Confidence, cause.Evidence = Unconfirmed, cause.Evidence+" Recorded requests changed that peer, so a race or a retry may have produced the value."
	} else if cause.Confidence != Refuted && found.kind == ExternalWrite {
		// A replay shows only that the value matters. That no recorded request wrote it rests on the decoders.
		cause.Confidence, cause.Evidence = Unconfirmed, cause.Evidence+" A recorded request whose effect was not decoded may also have changed it."
	} else if cause.Confidence != Refuted && found.isAmbiguous {
		cause.Confidence, cause.Evidence = Unconfirmed, cause.Evidence+" Nothing shows which request changed it, and an unrecorded client may have."
	} else if cause.Confidence == Confirmed && found.isUnattributed {
		cause.Confidence, cause.Evidence = Consistent, cause.Evidence+" That shows that the error ends the script, but not that the other request caused the error."
	} else if cause.Confidence == Confirmed && found.isGuess {
		cause.Confidence, cause.Evidence = Consistent, cause.Evidence+" The traffic was not fully decoded, so the requests were matched by their form."
	}
	return cause
}
