package experiment

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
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
	read *graph.Operation
	trialOutcome
	reply.Mutation
	// anyWrites holds what the script sent differently with any mutation.
	anyWrites []finding.ChangedWrite
}

// probeInputs tests the last inputs of the script and those of the open findings. It credits the findings whose
// write can have made the decisive value, and returns an explanation for each decisive input that has none.
func (t *Tester) probeInputs(ctx context.Context, findings []*finding.Finding) (added []*finding.Finding) {
	const maxProbedCount = 8
	reads := t.ListInputs(maxInputCount)
	if missing := t.findMissingFile(); missing != nil {
		reads = append(reads, missing)
	}
	for _, found := range findings {
		isListed := func(read *graph.Operation) bool { return read.Request == found.Subject.Request }
		if isOpen(found) && len(reads) < maxProbedCount && !slices.ContainsFunc(reads, isListed) {
			reads = append(reads, found.Subject)
		}
	}
	if t.Processes[t.Failure.GetOrigin().ID.Process].EventCount > graph.MaxQuickEventCount {
		reads = reads[:min(len(reads), 2)]
	}
	slices.SortStableFunc(reads, func(first, second *graph.Operation) int { return second.SendTime.Compare(first.SendTime) })
	t.ReportProgress("testing " + display.FormatCount(len(reads), "input", "inputs") + " by replay")
	dependences := make([]*dependence, len(reads))
	t.runSeries(ctx, len(reads), func(ctx context.Context, index int) { dependences[index] = t.searchDependence(ctx, reads[index]) })
	for _, found := range dependences {
		if found == nil {
			continue
		}
		for _, open := range findings {
			if isOpen(open) && open.Subject.Request == found.read.Request && open.GetEffect() == finding.EffectUnknown {
				open.Writes = append(open.Writes, found.anyWrites...)
			}
		}
		// A script that only prints a reply fails whatever its value is.
		if found.effect < finding.EffectLine {
			continue
		}
		markToleratedErrors(findings, found)
		isCredited := false
		for _, open := range findings {
			isPoll := (open.Kind == finding.Timeout || open.Kind == finding.Killed && open.Fault == nil) && open.Notes[found.read.Request] != ""
			isPart := isOpen(open) && (open.Subject.Request == found.read.Request || open.Notes[found.read.Request] != "" && open.IsCycle &&
				!open.IsAcrossFootprints && open.GetEffect() == finding.EffectUnknown)
			if isPoll || isPart && (!open.HasEvidence(finding.RefutedByTrial) || found.effect >= finding.EffectAvoided) &&
				t.mayExplainMutation(open, found) {
				isCredited, open.Writes = true, append(open.Writes, found.writes...)
				if found.effect > open.GetEffect() {
					open.SetTrial(finding.MutationTrial, found.effect)
					open.RemoveEvidence(finding.RefutedByTrial)
					open.Skipped = found.skipped
				}
			}
		}
		if !isCredited {
			explained := t.explainInput(found, findings)
			explained.SetEvidence(finding.LaterConflictUntested, explained.Kind == finding.UnexpectedValue &&
				slices.ContainsFunc(t.ListInputs(maxInputCount), func(later *graph.Operation) bool {
					return later.SendTime.After(found.read.SendTime) && t.Effects[later.Request] == finding.EffectUnknown &&
						t.HasOtherWriter(later)
				}))
			explained.SetTrial(finding.MutationTrial, found.effect)
			explained.Skipped, explained.Writes = found.skipped, found.writes
			added = append(added, explained)
		}
	}
	return added
}

// markToleratedErrors unlinks each error or timeout of a query that the script did not report and went on after, if it exits with 0 in the
// trial of decisive despite that error. The error is not refuted, since the decisive input may be a fallback.
func markToleratedErrors(findings []*finding.Finding, decisive *dependence) {
	for _, found := range findings {
		isUnreported := found.Kind == finding.KindError && found.HasEvidence(finding.FollowedByWork) &&
			!found.HasEvidence(finding.QuotedInMessage) || found.HasEvidence(finding.MentionedInMessage)
		if decisive.effect != finding.EffectPassed || !isUnreported || found.GetEffect() > finding.EffectNone {
			continue
		}
		if failed := found.Fault.Request; found.HasEvidence(finding.MentionedInMessage) && decisive.read.SendTime.After(found.Fault.Time) &&
			decisive.read.ChannelID != found.Fault.GetChannelID() ||
			failed != nil && failed.IsQuery() && !slices.Contains(decisive.skipped, failed.GetAccessID()) {
			found.AddEvidence(finding.ProbablyHandled, finding.ToleratedInTrial)
		}
	}
}

// findMissingFile returns the last thing that the script looked at if it is a data file that did not exist, or else nil.
func (t *Tester) findMissingFile() *graph.Operation {
	for _, observed := range t.Observations {
		read := graph.GetMainOperation(observed)
		if observed.IsFile && read.IsRead() && read.Value.State == protocol.StateAbsent && observed.ID.Process == t.Failure.ID.Process &&
			!detect.GetSystemPathPattern().MatchString(read.Target) {
			return read
		} else if !observed.IsFile && !observed.HasMutation() && t.IsSubstantial(observed) {
			break
		}
	}
	return nil
}

// isOpen reports whether a finding explains a value, and no exact trial has decided it.
func isOpen(f *finding.Finding) bool {
	isVague := !f.IsCycle && f.Lost != nil && f.Lost.HasUnknownFootprint() && len(f.Lost.Namespace) == 0
	return !isVague && f.Fault == nil && f.Subject != nil && !f.HasEvidence(finding.StaleReadUnused) &&
		(!f.HasEvidence(finding.RefutedByTrial) || f.Final != nil)
}

// mayExplainMutation is false if the failure depends on a named field, and the writes of the finding are all to other fields.
func (t *Tester) mayExplainMutation(f *finding.Finding, found *dependence) bool {
	// An append made only its own bytes of a file.
	if f.Lost != nil && f.Stale == nil && isFileAppend(f.Lost) && f.Lost.Position < found.read.Position &&
		f.Lost != t.findMutatedAppend(found) {
		return false
	}
	isRelevant := func(write *graph.Operation) bool {
		return write.IsWrite() && !write.IsBookkeeping() && (len(write.Field) == 0 || string(write.Field) == found.Field)
	}
	// Of the rows of a result, the mutation has to have changed the one that was written.
	if f.Kind == finding.ObservedWrite && f.Lost != nil && f.Subject.ReadsSeveralItems() && !f.Subject.IsAggregate() && f.Lost.IsInsert() {
		return graph.ContainsWord(string(f.Lost.Sent), found.Old)
	}
	// The same holds for an updated row and an element of a list, unless the write may have emptied the result.
	if f.Kind == finding.ObservedWrite && f.Lost != nil && isOneOfSeveralItems(f.Lost, f.Subject) &&
		!slices.ContainsFunc(f.Lost.Operations, func(write *graph.Operation) bool {
			return write.IsWrite() && (string(write.Value.Bytes) == found.Old && write.Value.State == protocol.StateKnown ||
				found.Old != "" && graph.ContainsWord(string(write.Value.Bytes), found.Old))
		}) {
		return false
	}
	// A mutation without a field or an old value adds or removes rows, which this update cannot do.
	if f.Kind == finding.ObservedWrite && f.Lost != nil && !f.Subject.MayBeMovedBy(f.Lost) && !f.Subject.IsAggregate() &&
		found.Field == "" && found.Old == "" {
		return false
	}
	writers := slices.DeleteFunc(f.ListRequests(), func(part *graph.Request) bool { return !part.HasMutation() })
	return found.Field == "" || len(writers) == 0 || slices.ContainsFunc(writers, func(writer *graph.Request) bool {
		isPatch := writer.IsHTTP() && writer.Action == protocol.ActionUpdate // its reply has the whole document
		return graph.ContainsWord(string(writer.Sent), found.Field) ||
			!isPatch && (len(f.Subject.KeyColumns) == 0 || slices.ContainsFunc(writer.Operations, isRelevant) ||
				!slices.ContainsFunc(f.Subject.Operations, func(own *graph.Operation) bool { return string(own.Field) == found.Field }))
	})
}

// appendedRange is the part of a file's content from start to end that write appended.
type appendedRange struct {
	write      *graph.Operation
	start, end int
}

// listAppendedRanges returns the appends that a read of a file returned, latest first.
func (t *Tester) listAppendedRanges(read *graph.Operation) (ranges []appendedRange) {
	before, _ := t.ListNeighbors(read)
	content := read.Received
	for _, write := range slices.Backward(before) {
		if !write.IsWrite() {
			continue
		} else if !isFileAppend(write) {
			break
		}
		if start := bytes.LastIndex(content, write.Value.Bytes); start >= 0 {
			ranges, content = append(ranges, appendedRange{write, start, start + len(write.Value.Bytes)}), content[:start]
		}
	}
	return ranges
}

func isFileAppend(write *graph.Operation) bool {
	return write.IsFile && write.Kind == protocol.KindAppend
}

// findMutatedAppend returns the append whose bytes, and no others, the mutation of found changed, or nil.
func (t *Tester) findMutatedAppend(found *dependence) *graph.Operation {
	for _, appended := range t.listAppendedRanges(found.read) {
		rest, hasPrefix := bytes.CutPrefix(found.Reply, found.read.Received[:appended.start])
		changed, hasSuffix := bytes.CutSuffix(rest, found.read.Received[appended.end:])
		if hasPrefix && hasSuffix && !bytes.Contains(changed, appended.write.Value.Bytes) {
			return appended.write
		}
	}
	return nil
}

// listAppendRemovals returns the content of a read without one append, for each of the last appends of other actors.
func (t *Tester) listAppendRemovals(read *graph.Operation) (mutations []reply.Mutation) {
	const maxRemovalCount = 16
	for _, appended := range t.listAppendedRanges(read) {
		if len(mutations) < maxRemovalCount && !t.IsSameActor(appended.write.Request, read.Request) {
			mutations = append(mutations, reply.Mutation{Reply: slices.Concat(read.Received[:appended.start], read.Received[appended.end:])})
		}
	}
	return mutations
}

// isOneOfSeveralItems reports whether write stored a known value that can be only a part of the result of read.
func isOneOfSeveralItems(write, read *graph.Operation) bool {
	return (write.Kind == protocol.KindPush || write.Kind == protocol.KindWrite && read.ReadsSeveralItems()) &&
		write.Value.State == protocol.StateKnown && read.IsDatabaseRequest() && !read.IsAggregate() && !read.HasEmptyResult()
}

// searchDependence tries mutations of an input until the script passes.
func (t *Tester) searchDependence(ctx context.Context, read *graph.Operation) *dependence {
	const maxTrialCount, maxFurtherCount = 64, 8
	best := &dependence{read: read}
	if read.IsEncrypted || read.IsFile && !slices.Contains([]protocol.State{protocol.StateKnown, protocol.StateAbsent},
		read.Operations[0].Value.State) || !read.IsRead() && read.Kind != protocol.KindPop && read.Kind != protocol.KindCounter {
		return best
	}
	removals := t.listAppendRemovals(read)
	mutations := append(removals, reply.FindFormat(read.ProtocolName).ListMutations(read.Received, t.listExpectedValues(ctx, read))...)
	for index, limit := 0, min(len(mutations), len(removals)+maxTrialCount); index < limit && best.effect != finding.EffectPassed &&
		ctx.Err() == nil; index++ {
		mutation := mutations[index]
		changes := newReplyChange(read.Request, read.Received, mutation.Reply)
		if read.IsFile {
			changes = counterfactual.Changes{Files: []counterfactual.FileChange{{Path: read.Operations[0].Target, Content: mutation.Reply}}}
		} else if len(mutation.Reply) == 0 || read.Received == nil {
			continue
		} else if t.hasUnknownFraming(read.Request) && len(mutation.Reply) != len(read.Received) {
			continue // a binary reply of another size would shift the later ones
		} else if t.shiftsLaterReplies(read.Request, mutation.Reply) {
			continue
		}
		outcome := t.runChange(ctx, read.GetStart(), changes)
		best.anyWrites = append(best.anyWrites, outcome.writes...)
		// A garbled input changes the error of any script that parses it. Only a value in place of a missing one counts.
		if outcome.effect == finding.EffectMessage || outcome.effect == finding.EffectLine {
			if outcome.effect == finding.EffectMessage || !mutation.IsAddition || len(t.Failure.TracebackAccesses) == 0 {
				outcome.effect = finding.EffectUnknown
			}
		}
		if outcome.effect == finding.EffectPassed && t.hasEndedEarly(read.Request, &outcome) {
			outcome.effect = finding.EffectUnknown
		}
		// A script that cannot parse a reply may wait for the rest of it, or ask again.
		isNewWork := func(added newRequest) bool { return !bytes.Equal(added.sent, read.Sent) }
		if outcome.effect == finding.EffectAvoided && !read.IsFile && outcome.isBlocked &&
			!slices.ContainsFunc(outcome.newRequests, isNewWork) {
			outcome.effect = finding.EffectUnknown
		}
		// A tool such as git reads many files of its own, and takes another path if any of them is garbled.
		if outcome.effect == finding.EffectAvoided && read.IsFile && read.ID.Process != t.Failure.ID.Process {
			outcome.effect = finding.EffectUnknown
		}
		if outcome.effect > best.effect {
			if best.trialOutcome, best.Mutation = outcome, mutation; outcome.effect >= finding.EffectLine {
				limit = min(limit, index+maxFurtherCount)
			}
		}
	}
	t.Effects[read.Request] = max(t.Effects[read.Request], best.effect)
	return best
}

// hasEndedEarly reports whether a trial that changed the reply to changed omitted a read at another peer. A value that
// makes the script end early avoids any failure.
func (t *Tester) hasEndedEarly(changed *graph.Request, outcome *trialOutcome) bool {
	return slices.ContainsFunc(t.Observations, func(later *graph.Request) bool {
		return slices.Contains(outcome.skipped, later.GetAccessID()) && !later.IsFile &&
			later.ChannelID != changed.ChannelID && !later.HasMutation() && (later.ReplyAccess == 0 || t.IsSubstantial(later))
	})
}

// getLiteralPattern matches a literal, with the operator before it if that compares.
var getLiteralPattern = graph.CompileLazily(
	`((?:[=!<>]=|[<>]|\b(?:eq|ne|in|ge|le|gt|lt))\s*[(\[]*\s*)?b?(?:"([^"\\$]{1,64})"|'([^'\\]{1,64})'|\b([0-9]{1,15})\b|` +
		`([[:alpha:]][\w-]*) \]\]?)`)

// listExpectedValues returns what the script may have expected of a read: the values that it had written there, the words of a
// message that quotes the read, and the literals of its code, nearest first to the line that failed or to one that names the key.
func (t *Tester) listExpectedValues(ctx context.Context, read *graph.Operation) (values []string) {
	const maxValueCount, maxOwnCount, maxPlainDistance = 18, 3, 2
	before, _ := t.ListNeighbors(read)
	for _, write := range slices.Backward(before) {
		if write.Value.State == protocol.StateKnown && len(values) < maxOwnCount && len(write.Value.Bytes) < graph.MaxMessageSize/16 {
			values = append(values, strings.TrimSpace(string(write.Value.Bytes)))
		}
	}
	for _, other := range t.ListInputs(maxInputCount) { // the script may compare two inputs
		if value := strings.TrimSpace(string(other.Value.Bytes)); other.Request != read.Request && len(value) < graph.MaxMessageSize/16 {
			values = append(values, value)
		}
	}
	quotations := t.Failure.ListQuotations()
	values = append(values, quotations[:min(len(quotations), maxOwnCount)]...)
	if graph.ContainsWord(t.Failure.Summary, strings.TrimSpace(string(read.Value.Bytes))) {
		tokens := graph.ListTokens([]byte(t.Failure.Summary))
		slices.Reverse(tokens)
		values = append(values, tokens[:min(len(tokens), maxValueCount/2)]...)
	}
	type literal struct {
		text     string
		distance int
	}
	var literals []literal
	keyWords := slices.DeleteFunc(graph.SplitLetterWords(read.Target), func(word string) bool { return len(word) < 3 })
	for _, file := range t.LoadFailingCode(ctx) {
		keyDistance := graph.MaxSearchDistance
		for index, line := range file.Lines {
			if keyDistance++; len(keyWords) > 0 && slices.Contains(graph.SplitLetterWords(line), keyWords[len(keyWords)-1]) {
				keyDistance = 0
			}
			distance := file.MeasureDistanceToFailure(index)
			for _, match := range getLiteralPattern().FindAllStringSubmatch(line, -1) {
				if text := match[2] + match[3] + match[4] + match[5]; match[1] != "" {
					literals = append(literals, literal{text, 2 * min(distance, keyDistance+1)})
				} else if distance <= maxPlainDistance && !strings.Contains(t.Failure.Summary, text) {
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

// findForeignWrite matches the last write of another actor to a decisive input, whatever the script itself did after that. It may return
// nil.
func (t *Tester) findForeignWrite(decisive *dependence) *finding.Finding {
	read := decisive.read
	before, _ := t.ListNeighbors(read)
	// Any line can be changed into one that the script needs, so only the removal of an append shows that it was harmful.
	removedAppend := t.findMutatedAppend(decisive)
	if removedAppend != nil && len(decisive.Reply)+len(removedAppend.Value.Bytes) != len(read.Received) {
		return nil
	}
	write := graph.FindLast(detect.ListPossibleSources(read, before), func(other *graph.Operation) bool {
		return t.MayHaveAffected(other, read) && !t.IsSameActor(other.Request, read.Request) &&
			(!other.HasUnknownFootprint() || len(other.Namespace) > 0) && (other == removedAppend || removedAppend == nil && !isFileAppend(other))
	})
	if write == nil || write == graph.FindLast(before, (*graph.Operation).IsWrite) && read.HasMissed(write) {
		return nil
	}
	reader, writer := t.GetActorName(read.Request, write.Request), t.GetActorName(write.Request, read.Request)
	found := finding.NewFinding(finding.ObservedWrite, write, "%s %s %s before %s read it.", writer,
		graph.DescribeChange(write, read, "wrote"), t.FormatKey(write), reader)
	if first := graph.FindLast(before, func(own *graph.Operation) bool {
		return own.Position < write.Position && !own.MayBeImport && t.IsSameActor(own.Request, read.Request)
	}); first != nil {
		found = finding.NewCycle(finding.CheckThenAct, write, "%s %s %s while %s was working with it.", writer,
			graph.DescribeChange(write, read, "changed"), t.FormatKey(write), reader).AddNote(first, "starts from the old state")
		if action := graph.FindLast(before, func(own *graph.Operation) bool {
			return own.Position > write.Position && own.IsWrite() && t.IsSameActor(own.Request, read.Request)
		}); action != nil {
			found.AddNote(action, "acts on the old state")
		}
	}
	found.Subject, found.Lost = read, write
	if found.AddNote(write, "changes it"); !t.mayExplainMutation(found, decisive) {
		return nil
	}
	return found.AddNote(read, "sees the result")
}

// explainInput describes a decisive input that none of the findings explains.
func (t *Tester) explainInput(decisive *dependence, findings []*finding.Finding) *finding.Finding {
	read := decisive.read
	if found := t.findForeignWrite(decisive); found != nil && !slices.ContainsFunc(findings, func(known *finding.Finding) bool {
		return known.HasEvidence(finding.RefutedByTrial) && known.Notes[found.Lost.Request] != "" && !isFileAppend(found.Lost)
	}) {
		return found
	}
	if found := t.FindUncommittedChange(read); found != nil {
		return found
	}
	value := t.DescribeInput(read)
	if field := t.Formatter.FormatText(decisive.Field); field != "" &&
		(len(graph.ListTokens([]byte(field))) == 1 || bytes.Contains(read.Received, []byte(decisive.Field))) {
		value = "the field " + field + " of " + value
	}
	found := finding.NewFinding(finding.UnexpectedValue, read, "The failure depends on %s.", value)
	found.Subject = read
	t.AddWriter(found, read, decisive.Field)
	if t.findForeignWrite(decisive) != nil {
		found.AddAssumption(finding.Unconfirmed, "It is not known which request, if any, led to that reply.")
	}
	return found.AddNote(read, "decides the failure")
}
