package explain

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
	"reprise/internal/replay/counterfactual"
	"reprise/internal/replay/counterfactual/reply"
)

// The result of another order often cannot be computed. Whether the failure depends on an input at all can
// still be found, by replaying the script with mutations of it. That needs no knowledge of who wrote it.

// maxInputCount is the number of the last inputs that are mutated.
const maxInputCount = 5

// dependence is the strongest effect that a mutation of one input had on the failure.
type dependence struct {
	read *operation
	trialOutcome
	reply.Mutation
	// anyWrites holds what the script sent differently with any mutation.
	anyWrites []changedWrite
}

// probeInputs tests the last inputs of the script and those of the open findings. It credits the findings whose
// write can have made the decisive value, and returns an explanation for each decisive input that has none.
func (i *investigation) probeInputs(ctx context.Context, findings []*finding) (added []*finding) {
	const maxProbedCount = 8
	reads := i.listInputs(maxInputCount)
	if missing := i.findMissingFile(); missing != nil {
		reads = append(reads, missing)
	}
	for _, found := range findings {
		isListed := func(read *operation) bool { return read.request == found.subject.request }
		if found.isOpen() && len(reads) < maxProbedCount && !slices.ContainsFunc(reads, isListed) {
			reads = append(reads, found.subject)
		}
	}
	if i.Processes[i.failure.getOrigin().id.Process].EventCount > maxQuickEventCount {
		reads = reads[:min(len(reads), 2)]
	}
	slices.SortStableFunc(reads, func(first, second *operation) int { return second.sendTime.Compare(first.sendTime) })
	i.reportProgress("testing " + display.FormatCount(len(reads), "input", "inputs") + " by replay")
	dependences := make([]*dependence, len(reads))
	i.runSeries(ctx, len(reads), func(ctx context.Context, index int) { dependences[index] = i.searchDependence(ctx, reads[index]) })
	for _, found := range dependences {
		if found == nil {
			continue
		}
		for _, open := range findings {
			if open.isOpen() && open.subject.request == found.read.request && open.getEffect() == effectUnknown {
				open.writes = append(open.writes, found.anyWrites...)
			}
		}
		// A script that only prints a reply fails whatever its value is.
		if found.effect < effectLine {
			continue
		}
		markToleratedErrors(findings, found)
		isCredited := false
		for _, open := range findings {
			isPoll := open.kind == Timeout && open.notes[found.read.request] != ""
			isPart := open.isOpen() && (open.subject.request == found.read.request || open.notes[found.read.request] != "" && open.isCycle && !open.isAcrossFootprints && open.getEffect() == effectUnknown)
			if isPoll || isPart && (!open.hasEvidence(refutedByTrial) || found.effect >= effectAvoided) && open.mayHaveWritten(found) {
				isCredited, open.writes = true, append(open.writes, found.writes...)
				if found.effect > open.getEffect() {
					open.setTrial(mutationTrial, found.effect)
					open.removeEvidence(refutedByTrial)
					open.skipped = found.skipped
				}
			}
		}
		if !isCredited {
			explained := i.explainInput(found, findings)
			explained.setEvidence(laterConflictUntested, explained.kind == UnexpectedValue && slices.ContainsFunc(i.listInputs(maxInputCount), func(later *operation) bool {
				return later.sendTime.After(found.read.sendTime) && i.effects[later.request] == effectUnknown && i.hasOtherWriter(later)
			}))
			explained.setTrial(mutationTrial, found.effect)
			explained.skipped, explained.writes = found.skipped, found.writes
			added = append(added, explained)
		}
	}
	return added
}

// markToleratedErrors unlinks each error or timeout of a query that the script did not report and went on after, if it exits with 0 in the trial of decisive despite that error.
// The error is not refuted, since the decisive input may be a fallback.
func markToleratedErrors(findings []*finding, decisive *dependence) {
	for _, found := range findings {
		isUnreported := found.kind == KindError && found.hasEvidence(followedByWork) && !found.hasEvidence(quotedInMessage) || found.hasEvidence(mentionedInMessage)
		if decisive.effect != effectPassed || !isUnreported || found.getEffect() > effectNone {
			continue
		}
		if failed := found.fault.request; found.hasEvidence(mentionedInMessage) && decisive.read.sendTime.After(found.fault.time) && decisive.read.channelID != found.fault.getChannelID() ||
			failed != nil && failed.isQuery() && !slices.Contains(decisive.skipped, failed.getAccessID()) {
			found.addEvidence(probablyHandled, toleratedInTrial)
		}
	}
}

// findMissingFile returns the last thing that the script looked at if it is a data file that did not exist, or else nil.
func (i *investigation) findMissingFile() *operation {
	for _, observed := range i.observations {
		read := getMainOperation(observed)
		if observed.isFile && read.isRead() && read.Value.State == protocol.StateAbsent && observed.id.Process == i.failure.ID.Process && !getSystemPathPattern().MatchString(read.target) {
			return read
		} else if !observed.isFile && !observed.hasMutation() && i.isSubstantial(observed) {
			break
		}
	}
	return nil
}

// isOpen reports whether a finding explains a value, and no exact trial has decided it.
func (f *finding) isOpen() bool {
	isVague := !f.isCycle && f.lost != nil && f.lost.hasUnknownFootprint() && len(f.lost.Namespace) == 0
	return !isVague && f.fault == nil && f.subject != nil && !f.hasEvidence(staleReadUnused) && (!f.hasEvidence(refutedByTrial) || f.final != nil)
}

// mayHaveWritten is false if the failure depends on a named field, and the writes of the finding are all to other fields.
func (f *finding) mayHaveWritten(found *dependence) bool {
	isRelevant := func(write *operation) bool {
		return write.isWrite() && !write.isBookkeeping() && (len(write.Field) == 0 || string(write.Field) == found.Field)
	}
	// Of the rows of a result, the mutation has to have changed the one that was written.
	if f.kind == ObservedWrite && f.lost != nil && f.subject.IsWide() && !f.subject.isAggregate() && f.lost.isInsert() {
		return containsWord(string(f.lost.sent), found.Old)
	}
	writers := slices.DeleteFunc(f.listRequests(), func(part *request) bool { return !part.hasMutation() })
	return found.Field == "" || len(writers) == 0 || slices.ContainsFunc(writers, func(writer *request) bool {
		isPatch := writer.isHTTP() && writer.action == protocol.ActionUpdate // its reply has the whole document
		return containsWord(string(writer.sent), found.Field) || !isPatch && (len(f.subject.KeyColumns) == 0 || slices.ContainsFunc(writer.operations, isRelevant) ||
			!slices.ContainsFunc(f.subject.operations, func(own *operation) bool { return string(own.Field) == found.Field }))
	})
}

// searchDependence tries mutations of an input until the script passes.
func (i *investigation) searchDependence(ctx context.Context, read *operation) *dependence {
	const maxTrialCount, maxFurtherCount = 64, 8
	best := &dependence{read: read}
	if read.isEncrypted || read.isFile && !slices.Contains([]protocol.State{protocol.StateKnown, protocol.StateAbsent}, read.operations[0].Value.State) || !read.isRead() && read.Kind != protocol.KindPop && read.Kind != protocol.KindCounter {
		return best
	}
	mutations := reply.FindFormat(read.protocolName).ListMutations(read.received, i.listExpectedValues(ctx, read))
	for index, limit := 0, min(len(mutations), maxTrialCount); index < limit && best.effect != effectPassed && ctx.Err() == nil; index++ {
		mutation := mutations[index]
		changes := newReplyChange(read.request, read.received, mutation.Reply)
		if read.isFile {
			changes = counterfactual.Changes{Files: []counterfactual.FileChange{{Path: read.operations[0].target, Content: mutation.Reply}}}
		} else if len(mutation.Reply) == 0 || read.received == nil {
			continue
		} else if i.hasUnknownFraming(read.request) && len(mutation.Reply) != len(read.received) {
			continue // a binary reply of another size would shift the later ones
		}
		outcome := i.runChange(ctx, read.getStart(), changes)
		best.anyWrites = append(best.anyWrites, outcome.writes...)
		// A garbled input changes the error of any script that parses it. Only a value in place of a missing one counts.
		if outcome.effect == effectMessage || outcome.effect == effectLine {
			outcome.effect = effectUnknown
			if mutation.IsAddition && len(i.failure.tracebackAccesses) > 0 {
				outcome.effect = effectLine
			}
		}
		// A value that makes the script end early avoids any failure.
		if outcome.effect == effectPassed && slices.ContainsFunc(i.observations, func(later *request) bool {
			return slices.Contains(outcome.skipped, later.getAccessID()) && !later.isFile && later.channelID != read.channelID && !later.hasMutation() && (later.replyAccess == 0 || i.isSubstantial(later))
		}) {
			outcome.effect = effectUnknown
		}
		// A tool such as git reads many files of its own, and takes another path if any of them is garbled.
		if outcome.effect == effectAvoided && read.isFile && read.id.Process != i.failure.ID.Process {
			outcome.effect = effectUnknown
		}
		if outcome.effect > best.effect {
			if best.trialOutcome, best.Mutation = outcome, mutation; outcome.effect >= effectLine {
				limit = min(limit, index+maxFurtherCount)
			}
		}
	}
	i.effects[read.request] = max(i.effects[read.request], best.effect)
	return best
}

// getLiteralPattern matches a literal, with the operator before it if that compares.
var getLiteralPattern = compileLazily(`((?:[=!<>]=|[<>]|\b(?:eq|ne|in|ge|le|gt|lt))\s*[(\[]*\s*)?b?(?:"([^"\\$]{1,64})"|'([^'\\]{1,64})'|\b([0-9]{1,15})\b|([[:alpha:]][\w-]*) \]\]?)`)

// listExpectedValues returns what the script may have expected of a read: the values that it had written there, the words of a
// message that quotes the read, and the literals of its code, nearest first to the line that failed or to one that names the key.
func (i *investigation) listExpectedValues(ctx context.Context, read *operation) (values []string) {
	const maxValueCount, maxOwnCount, maxPlainDistance = 18, 3, 2
	before, _ := i.listNeighbors(read)
	for _, write := range slices.Backward(before) {
		if write.Value.State == protocol.StateKnown && len(values) < maxOwnCount && len(write.Value.Bytes) < maxMessageSize/16 {
			values = append(values, strings.TrimSpace(string(write.Value.Bytes)))
		}
	}
	for _, other := range i.listInputs(maxInputCount) { // the script may compare two inputs
		if value := strings.TrimSpace(string(other.Value.Bytes)); other.request != read.request && len(value) < maxMessageSize/16 {
			values = append(values, value)
		}
	}
	quotations := i.failure.listQuotations()
	values = append(values, quotations[:min(len(quotations), maxOwnCount)]...)
	if containsWord(i.failure.summary, strings.TrimSpace(string(read.Value.Bytes))) {
		tokens := listTokens([]byte(i.failure.summary))
		slices.Reverse(tokens)
		values = append(values, tokens[:min(len(tokens), maxValueCount/2)]...)
	}
	type literal struct {
		text     string
		distance int
	}
	var literals []literal
	keyWords := slices.DeleteFunc(splitLetterWords(read.target), func(word string) bool { return len(word) < 3 })
	for _, file := range i.loadFailingCode(ctx) {
		keyDistance := maxSearchDistance
		for index, line := range file.lines {
			if keyDistance++; len(keyWords) > 0 && slices.Contains(splitLetterWords(line), keyWords[len(keyWords)-1]) {
				keyDistance = 0
			}
			distance := file.measureDistanceToFailure(index)
			for _, match := range getLiteralPattern().FindAllStringSubmatch(line, -1) {
				if text := match[2] + match[3] + match[4] + match[5]; match[1] != "" {
					literals = append(literals, literal{text, 2 * min(distance, keyDistance+1)})
				} else if distance <= maxPlainDistance && !strings.Contains(i.failure.summary, text) {
					literals = append(literals, literal{text, 2*distance + 1})
				}
			}
		}
	}
	slices.SortStableFunc(literals, func(first, second literal) int { return cmp.Compare(first.distance, second.distance) })
	for _, found := range literals {
		values = append(values, found.text)
	}
	isSeen := map[string]bool{"": true}
	values = slices.DeleteFunc(values, func(value string) bool {
		wasSeen := isSeen[value]
		isSeen[value] = true
		return wasSeen
	})
	return values[:min(len(values), maxValueCount)]
}
