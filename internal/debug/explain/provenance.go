package explain

import (
	"bytes"
	"context"
	"path"
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
)

// The error or the value at which a script fails is often a symptom. The script built that request from an earlier input, or the
// peer's state lacks a change that had been refused earlier. This file follows a symptom back to such an origin.

// isSymptom reports whether a finding is linked to the failure, and leaves open why the peer answered as it did.
func (f *finding) isSymptom() bool {
	if f.fault != nil {
		return !f.hasEvidence(refutedByTrial) && (f.hasEvidence(quotedInMessage) || f.hasEvidence(lastObservation)) && !f.fault.isIdleWait
	}
	return (f.kind == UnexpectedValue || f.kind == ExternalWrite) && f.subject != nil && f.getEffect() >= effectLine
}

// getSymptomAccess returns the access of a symptom, with its request unless it is a call.
func (f *finding) getSymptomAccess() *fault {
	if f.fault != nil {
		return f.fault
	}
	shown := f.listRequests()[len(f.notes)-1]
	if f.subject != nil {
		shown = f.subject.request
	}
	return &fault{id: shown.getAccessID(), time: shown.sendTime, request: shown, text: string(shown.sent)}
}

// linkSymptom sets the symptom that a finding leads to. It also discounts a trial that passed only by leaving out a request that failed.
func (i *investigation) linkSymptom(found *finding, symptoms []*finding) {
	found.feeds = nil
	for _, symptom := range symptoms {
		switch shown := symptom.getSymptomAccess(); {
		case found == symptom || found.subject == nil || found.subject.request == shown.request:
		case found.fault != nil:
			if failed := found.fault.request; failed != nil && shown.request != nil && i.getRelation(failed, shown.request) == sameConnection && failed.transaction.ID == shown.request.transaction.ID &&
				shown.request.hasError(protocol.ErrorTransactionAborted) && !failed.hasError(protocol.ErrorTransactionAborted) {
				found.feeds = symptom
			}
		case i.flowsInto(found, symptom):
			found.feeds = symptom
			found.setEvidence(sentInFailedRequest, symptom.fault != nil && i.isSentIn(found, shown))
			if found.kind == EarlyRead {
				i.markAsActedOn(found, found.subject, found.lost)
			}
		case symptom.fault != nil && (slices.Contains(found.skipped, shown.id) || slices.Contains(found.skipped, causal.AccessID{Process: shown.id.Process, Number: shown.socketAccess})):
			found.setTrial(alternativeTrial, effectNone)
		}
	}
}

// flowsInto reports whether the value that a finding explains went into the request of a symptom, or into a change of the state that this request saw.
func (i *investigation) flowsInto(found, symptom *finding) bool {
	shown := symptom.getSymptomAccess()
	// Two actors that derive a name from one stale read collide when they use it.
	isCollision := symptom.kind == WriteConflict && found.isCycle && found.lost != nil && slices.ContainsFunc(symptom.listRequests(), func(part *request) bool { return i.isSameActor(part, found.lost.request) })
	if symptom.fault != nil && symptom.kind != KindError && !isCollision || found.isOrdered || found.hasEvidence(staleReadUnused) || !found.subject.sendTime.Before(shown.time) ||
		found.kind == EarlyRead && (found.lost == nil || !found.lost.sendTime.Before(shown.time)) || found.kind == UnexpectedValue && found.hasEvidence(mutationTrial) {
		return false
	}
	// In the other order the script would not have made a change that the reply of the symptom can show.
	isCommandSkipped := symptom.fault == nil && found.getEffect() == effectNone && slices.ContainsFunc(i.observations, func(command *request) bool {
		return command.channelID == shown.request.channelID && command.hasMutation() && slices.Contains(found.skipped, command.getAccessID()) &&
			(shown.request.isOpaque || found.hasEvidence(unsimulatedRequests) && command.position < shown.request.position && hasReadWriteOf(shown.request, command))
	})
	return i.isSentIn(found, shown) || isCommandSkipped || !i.isToolFileOf(found, shown) && slices.ContainsFunc(found.writes, func(write changedWrite) bool {
		changed := i.findRequest(write)
		return changed != nil && shown.request != nil && changed.channelID == shown.request.channelID && changed.position < shown.request.position && changed.mayHaveWritten() &&
			(changed.isOpaque && changed.hasMutation() || slices.ContainsFunc(i.listRareTokens(shown.request), func(token string) bool {
				return containsWord(string(write.New), token) != containsWord(string(write.Old), token)
			}))
	})
}

// isToolFileOf reports whether the subject of the finding is a tool's own file, such as known_hosts. That changes what the tool sends without being part of shown.
func (i *investigation) isToolFileOf(found *finding, shown *fault) bool {
	return found.subject.isFile && found.subject.id.Process == shown.id.Process && shown.id.Process != i.failure.ID.Process
}

// isSentIn reports whether the value that the finding explains is part of shown, or a trial with another value changed shown.
func (i *investigation) isSentIn(found *finding, shown *fault) bool {
	const minValueSize = 3
	isCopied := slices.ContainsFunc(found.subject.operations, func(read *operation) bool {
		value := string(bytes.TrimSpace(read.Value.Bytes))
		return (read == found.subject || found.isCycle) && len(value) >= minValueSize && containsWord(shown.text, value)
	})
	if found.lost != nil && found.kind != EarlyRead && found.lost.position < found.subject.position { // a value that the decoder did not find in the reply
		value := string(found.lost.Value.Bytes)
		isCopied = isCopied || len(value) >= minValueSize && containsWord(string(found.subject.received), value) && containsWord(shown.text, value)
	}
	return !found.hasEvidence(refutedByTrial) && isCopied || !i.isToolFileOf(found, shown) && slices.ContainsFunc(found.writes, func(write changedWrite) bool {
		return write.process == shown.id.Process && (slices.Contains(write.Accesses, shown.id.Number) || write.Accesses == nil) ||
			shown.request != nil && shown.request.isFile && write.Path == shown.request.operations[0].target
	})
}

// findRequest returns the recorded request that a changed write stands for, or nil.
func (g *conflictGraph) findRequest(write changedWrite) *request {
	for _, made := range g.byScript[g.GetScriptIndex(write.process)] {
		if made.id.Process == write.process && !made.isFile && len(write.Accesses) > 0 && made.firstAccess <= write.Accesses[0] && write.Accesses[0] <= made.lastSendAccess {
			return made
		}
	}
	return nil
}

// isSuperseded reports whether a finding is a plain error reply, and the script repeated the request and got an answer.
func (i *investigation) isSuperseded(found *finding) bool {
	failed := found.fault.request
	return found.kind == KindError && !found.hasEvidence(quotedInMessage) && failed != nil && !failed.isFile && slices.ContainsFunc(i.observations, func(retry *request) bool {
		return i.isRetryOf(retry, failed) && retry.replyAccess != 0 && !retry.isFailed()
	})
}

var getSystemPathPattern = compileLazily(`^/(sys|proc|etc|usr|lib|var/lib|run)/|/\.[^/]+$`)

// isSystemProbe reports whether a finding is a library's failed look for an optional file of the system or the user, which the message does not quote.
func (f *finding) isSystemProbe() bool {
	return f.kind == KindError && !f.hasEvidence(quotedInMessage) && f.fault.request == nil && f.channel == "" && len(f.notes) == 0 && getSystemPathPattern().MatchString(f.fault.text)
}

// listLostChanges returns the changes that an error cost the script and that a later read would have seen: the refused
// request, and those of the transaction that it aborted. It leaves out the ones that the script repeated.
func (g *conflictGraph) listLostChanges(failed *request, read *operation) (lost []*request) {
	earlier, later := g.listActorRequests(failed, maxObservationCount)
	tokens := g.listRareTokens(read.request)
	for _, attempt := range append([]*request{failed}, earlier...) {
		isAborted := failed.transaction.ID != 0 && failed.isFailed() && attempt.transaction.ID == failed.transaction.ID && g.getRelation(attempt, failed) == sameConnection
		isSeen := slices.ContainsFunc(attempt.operations, func(own *operation) bool {
			return mayOverlap(own, read) || (own.isGuessed || attempt.isFailed() && len(own.Namespace) == 0) && countTokens(attempt, tokens) > 0
		})
		if (attempt == failed || isAborted) && isSeen && !read.showsChangeOf(attempt) &&
			!attempt.isQuery() && attempt.text.Sent != read.text.Sent && !slices.ContainsFunc(later, func(other *request) bool {
			main := getMainOperation(other)
			return other.position < read.position && !other.isRefused() && (g.isRetryOf(other, attempt) || main.isWrite() && main.target == getMainOperation(attempt).target)
		}) {
			lost = append(lost, attempt)
		}
	}
	return lost
}

// showsChangeOf reports whether the read returned a value of attempt. A peer may apply a change and still answer with an error or a warning.
func (o *operation) showsChangeOf(attempt *request) bool {
	return slices.ContainsFunc(attempt.operations, func(own *operation) bool { return own.Kind.IsMutation() && mayOverlap(o, own) && o.hasObserved(own) })
}

// findIgnoredError matches a read of a state that the script had tried to change, in a request that the peer refused. It may return nil.
func (i *investigation) findIgnoredError(ctx context.Context, read *operation) *finding {
	earlier, _ := i.listActorRequests(read.request, maxObservationCount)
	for _, failed := range earlier {
		if failed.channelID != read.channelID || failed.isFile || !failed.isRefused() {
			continue
		}
		lost := i.listLostChanges(failed, read)
		if len(lost) == 0 {
			continue
		}
		found := i.explainFailedReply(ctx, failed, i.getScriptName(failed))
		found.addStatement("%s went on without repeating %s, and then read the state without that change: %s",
			i.getScriptName(failed), lost[0].text.Sent, read.summary)
		found.subject, found.lost, found.final, found.alternatives = read, nil, nil, nil
		found.removeEvidence(quotedInMessage)
		if attempt := getMainOperation(lost[0]); attempt.Kind != protocol.KindRead {
			found.alternatives = []alternative{{restored: attempt}}
		}
		return found.addNote(getMainOperation(lost[0]), "is rolled back").addNote(read, noteLacksChange)
	}
	return nil
}

// findUncommittedChange matches a read of a table that the script had changed on another connection, in a transaction that it never committed. It may return nil.
func (g *conflictGraph) findUncommittedChange(read *operation) *finding {
	earlier, later := g.listActorRequests(read.request, maxObservationCount)
	for _, change := range earlier {
		isSameTransaction := func(other *request) bool {
			return g.getRelation(other, change) == sameConnection && other.transaction.ID == change.transaction.ID
		}
		if change.channelID != read.channelID || change.transaction.ID == 0 || len(read.Namespace) == 0 || change.isQuery() || isSameTransaction(read.request) ||
			!slices.ContainsFunc(change.operations, func(own *operation) bool {
				return own.Kind == protocol.KindLock && bytes.HasSuffix(own.Namespace, read.Namespace)
			}) ||
			slices.ContainsFunc(slices.Concat(earlier, later), func(other *request) bool {
				return isSameTransaction(other) && (other.transaction.IsCommitted && other.position < read.position || other.isFailed())
			}) {
			continue
		}
		found := newFinding(UnexpectedValue, read, "%s had not committed %s, and then read the table on another connection: %s.", g.getScriptName(change), change.text.Sent, read.summary)
		found.subject = read
		return found.addNote(getMainOperation(change), "is not committed").addNote(read, noteLacksChange)
	}
	return nil
}

// addMissingInput says that a request which failed directly follows a read that found nothing.
func (i *investigation) addMissingInput(found *finding, failed *request) {
	earlier, _ := i.listActorRequests(failed, maxSpanLength)
	if index := slices.IndexFunc(earlier, func(own *request) bool { return !own.isFile }); index >= 0 && !earlier[index].hasMutation() && !earlier[index].isFailed() && earlier[index].channelID != failed.channelID {
		if read := getMainOperation(earlier[index]); read.Value.State == protocol.StateAbsent && !i.hasOtherWriter(read) && !bytes.HasPrefix(read.received, []byte("HTTP/")) && failed.sendTime.Sub(read.replyTime) < maxPollInterval/10 {
			found.addStatement("Just before, it had found no %s%s.", i.formatKey(read),
				map[bool]string{false: ", of which no write was found"}[slices.ContainsFunc(i.listOverlapping(read), (*operation).isWrite)])
			found.addNote(read, "finds nothing")
		}
	}
}

// explainFailedProgram matches the last child that ended with an error message, whether or not the script passed that on. It may return nil.
func (i *investigation) explainFailedProgram() *finding {
	var last *trace
	for _, source := range i.traces {
		if process := &i.Processes[source.id.Process]; source.id != i.failure.ID && process.WaitStatus > 0 && !isSignaled(process) && len(source.lines)+len(source.diagnostics) > 0 &&
			len(process.Argv) > 0 && (last == nil || source.id.Process > last.id.Process) && !i.isCleanUp(source.id.Process) {
			last = source
		}
	}
	if last == nil {
		return nil
	}
	var said Failure
	process := &i.Processes[last.id.Process]
	if i.addMessages(&said, last); len(said.Output) == 0 {
		return nil
	}
	_, end := i.GetTimeSpan(last.id.Process)
	received, err := i.listRecentEdges(last.id, last.id.Number, func(edge *causal.Edge) bool {
		return edge.Rule != infer.RuleForkStart && edge.Rule != infer.RuleExecReturn && edge.Confidence != infer.Guess
	})
	hasInput := err != nil || len(received) > 0 || slices.ContainsFunc(i.listInputs(maxSpanLength), func(read *operation) bool {
		return read.id.Process == last.id.Process && (!read.isFile || i.hasOtherWriter(read)) || len(read.Value.Bytes) > 1 && containsWord(strings.Join(process.Argv, " "), strings.TrimSpace(string(read.Value.Bytes)))
	})
	found := newKeylessFinding(KindError, "", "%s (%s) %s: %s", i.Formatter.FormatText(path.Base(process.Argv[0])),
		i.GetProcessName(last.id.Process), inspect.FormatEnd(process.WaitStatus), strings.Join(said.Output, " "))
	isRetried := slices.ContainsFunc(i.ListProcessIndexes()[last.id.Process:], func(later int) bool {
		return i.isOwn(later) && i.Processes[later].WaitStatus == 0 && slices.Equal(i.Processes[later].Argv, process.Argv) && !i.isInChain(last.id.Process)
	})
	found.addEvidence(childError)
	found.setEvidence(lastObservation, !hasInput && !isRetried && !i.isFollowedByWork(last.id.Process, end))
	return found
}

// isCleanUp reports whether a process started after the end of the child whose failure the script passed on.
func (i *investigation) isCleanUp(processIndex int) bool {
	start, _ := i.getLifetime(processIndex)
	return i.hasEndedBefore(i.failure.getOrigin().id.Process, start)
}
