package explain

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
	"reprise/internal/replay/counterfactual/reply"
)

// listInputs returns the last reads of the failing script, latest first. Each has another footprint.
func (i *investigation) listInputs(count int) (reads []*operation) {
	for _, observed := range i.observations {
		read := findLast(observed.operations, func(own *operation) bool {
			return own.isRead() && !own.isBookkeeping() && !own.isLink && own.Extent != protocol.ExtentDescendants
		})
		if observed.isOpaque && !observed.hasMutation() || observed.isStateQuery() {
			read = getMainOperation(observed)
		}
		if read == nil || !i.isSubstantial(observed) || observed.isFailed() || read.isImplicitRead() || read.isOnLock() || observed.isFile && (read.Value.State != protocol.StateKnown && (read.Value.State != protocol.StateUnknown || !i.hasOtherWriter(read)) || strings.HasPrefix(read.target, "/etc/") && (len(reads) > 0 || observed.id.Process != i.failure.ID.Process)) ||
			slices.ContainsFunc(reads, func(later *operation) bool {
				return later.channelID == read.channelID && (later.target == read.target && (!read.IsStateRead() || later.isSameAttempt(observed)) || len(observed.operations) == 0 && bytes.Equal(later.received, observed.received))
			}) {
			continue
		}
		if reads = append(reads, read); len(reads) == count {
			break
		}
	}
	return reads
}

func (i *investigation) describeInput(read *operation) string {
	if read.isFile && read.Value.State == protocol.StateAbsent {
		return "the absence of " + i.formatTarget(read)
	} else if read.isFile {
		return "the content of " + i.formatTarget(read)
	}
	if read.isBinary() {
		return "an undecoded reply from " + display.Escape(read.channel)
	}
	return fmt.Sprintf("the reply %s from %s", read.summary, display.Escape(read.channel))
}

// hasOtherWriter reports whether another actor wrote the footprint of a read at any time.
func (g *conflictGraph) hasOtherWriter(read *operation) bool {
	return slices.ContainsFunc(g.listOverlapping(read), func(other *operation) bool { return other.isWrite() && !g.isSameActor(other.request, read.request) })
}

// listInputFindings returns the inputs that no other actor wrote, and that were polled in vain or hold what an exception quotes.
func (i *investigation) listInputFindings(ctx context.Context) (findings []*finding) {
	const maxReadCount = 8
	for index, read := range i.listInputs(maxReadCount) {
		if i.hasOtherWriter(read) && !read.followsFile {
			continue
		}
		findings = append(findings, i.findPoll(read, index == 0), i.findRememberedReply(read))
		if index == 0 {
			findings = append(findings, i.findNullValue(ctx, read))
		}
		findings = append(findings, i.findQuotedValue(read))
	}
	return slices.DeleteFunc(findings, func(found *finding) bool { return found == nil })
}

// findPoll matches a loop that repeated read, with pauses. isLast means that it is the script's last input.
func (i *investigation) findPoll(read *operation, isLast bool) *finding {
	attempts := i.describeAttempts(read.request)
	if attempts == "" || read.isFile && read.id.Process != i.failure.ID.Process {
		return nil
	}
	repetitions, _ := i.listRepetitions(read.request)
	different, failures := i.findDifferentReply(read.request), i.listFailedAttempts(read.request)
	result := "the reply never changed"
	if slices.ContainsFunc(repetitions, func(other *request) bool { return !other.hasSameContent(read.request) }) {
		result = "the last reply was"
	} else if different != nil || len(failures) > 0 {
		result = "the reply did not change in that time"
	}
	found := newFinding(Timeout, read, "%s polled %s%s, and %s: %s.", i.getScriptName(read.request), display.Escape(read.channel), attempts, result, read.summary)
	i.addWriter(found, read, "")
	failures = slices.DeleteFunc(failures, func(other *request) bool { return !other.sendTime.After(read.sendTime) })
	if len(failures) > 0 {
		found.addStatement("After that reply, %s failed. The last was %s.", display.FormatCount(len(failures), "attempt", "attempts"), failures[0].summary)
		found.notes[failures[0]], found.notes[read.request] = "last attempt", "last successful attempt"
	}
	// Checks that pass, at long intervals and with their replies discarded, are no wait, unless a signal ended their loop.
	isWait := i.newRequestWait(read.request, read.getEndTime()).attemptCount > 1 || !i.hasNoResult(read.request) || i.listInterruptedAttempts() != nil
	found.setEvidence(quotedInMessage, i.saysTimeout())
	found.setEvidence(lastObservation, isLast && isWait && (different == nil || i.saysTimeout() || !i.hadResultBefore(read.request, different)))
	return found.addNote(read, "last attempt")
}

// listFailedAttempts returns the repetitions of last that got an error or no reply, latest first.
func (i *investigation) listFailedAttempts(last *request) (failures []*request) {
	for _, other := range slices.Backward(i.byScript[i.GetScriptIndex(last.id.Process)]) {
		hasFailed := !other.isFile && (other.isFailed() || other.replyAccess == 0)
		if hasFailed && !other.sendTime.After(i.failure.Time) && other.isSameAttempt(last) && i.isSameActor(other, last) {
			failures = append(failures, other)
		}
	}
	return failures
}

// findRememberedReply matches a reply that differed from the later ones to the same request, and that the script may have remembered.
func (i *investigation) findRememberedReply(read *operation) *finding {
	repetitions, _ := i.listRepetitions(read.request)
	different := i.findDifferentReply(read.request)
	if different == nil || len(repetitions) < minPollCount {
		return nil
	}
	earlier := cmp.Or(findLast(different.operations, func(own *operation) bool { return own.target == read.target }), getMainOperation(different))
	found := newFinding(UnexpectedValue, earlier, "%s repeated a request to %s, and one reply differed from the later ones: %s.",
		i.getScriptName(different), display.Escape(read.channel), different.summary)
	i.addWriter(found, earlier, "")
	return found.addAlternative(earlier, alternative{restored: read}).addNote(earlier, "differs")
}

func (i *investigation) findNullValue(ctx context.Context, read *operation) *finding {
	field := i.findNullField(ctx, read)
	if field == "" {
		return nil
	}
	found := newFinding(UnexpectedValue, read, "The field %s is null in %s.", i.Formatter.FormatText(field), i.describeInput(read))
	i.addWriter(found, read, field)
	found.addEvidence(quotedInMessage)
	return found.addNote(read, "has the value")
}

func (i *investigation) findQuotedValue(read *operation) *finding {
	for _, quoted := range i.failure.listQuotations() {
		if len(i.failure.tracebackAccesses) > 0 && containsWord(string(getBody(read.received)), quoted) && !containsWord(string(read.sent), quoted) {
			found := newFinding(UnexpectedValue, read, "The text %s that the exception quotes is in %s.", i.Formatter.FormatText(quoted), i.describeInput(read))
			i.addWriter(found, read, "")
			found.addEvidence(quotedInMessage)
			return found.addNote(read, "has that text")
		}
	}
	return nil
}

// findDifferentReply returns the last earlier observation that equals last, and succeeded with another result, or nil.
func (i *investigation) findDifferentReply(last *request) *request {
	for _, other := range i.observations {
		if other.position < last.position && other.isSameAttempt(last) && !other.isFile && other.replyAccess != 0 && !other.isFailed() && !other.hasSameResult(last) {
			return other
		}
	}
	return nil
}

// hadResultBefore reports whether the result of last had also been returned before different, which then was no step of progress.
func (g *conflictGraph) hadResultBefore(last, different *request) bool {
	earlier, _ := g.listActorRequests(different, maxObservationCount)
	return slices.ContainsFunc(earlier, func(other *request) bool { return other.isSameAttempt(last) && other.hasSameResult(last) })
}

var getNullPattern = compileLazily(`\b(null|nil|None|NoneType)\b`)

// findNullField returns a field of a reply that is null and that the script's code names, if the message is about a null. Otherwise it returns "".
func (i *investigation) findNullField(ctx context.Context, read *operation) string {
	if !getNullPattern().MatchString(i.failure.summary) {
		return ""
	}
	for _, mutation := range reply.FindFormat(read.protocolName).ListMutations(read.received, nil) {
		if mutation.Old == "null" && mutation.Field != "" && (containsWord(i.failure.recent, mutation.Field) || slices.ContainsFunc(i.loadFailingCode(ctx), func(file *codeFile) bool {
			return slices.ContainsFunc(file.lines, func(line string) bool { return containsWord(line, mutation.Field) })
		})) {
			return mutation.Field
		}
	}
	return ""
}

// readsSharedFileAfter reports whether the script went on to read a file that another actor writes, such as an SQLite database.
func (i *investigation) readsSharedFileAfter(instant time.Time) bool {
	return slices.ContainsFunc(i.observations, func(later *request) bool {
		read := getMainOperation(later)
		return later.isFile && later.sendTime.After(instant) && i.isOwn(later.id.Process) && read.isRead() && !read.isOnLock() && !read.isRejected() && i.hasOtherWriter(read)
	})
}

// findForeignWrite matches the last write of another actor to a decisive input, whatever the script itself did after that. It may return nil.
func (i *investigation) findForeignWrite(decisive *dependence) *finding {
	read := decisive.read
	before, _ := i.listNeighbors(read)
	write := findLast(before, func(other *operation) bool {
		return i.mayHaveAffected(other, read) && !i.isSameActor(other.request, read.request) && (!other.hasUnknownFootprint() || len(other.Namespace) > 0)
	})
	if write == nil || write == findLast(before, (*operation).isWrite) && read.hasMissed(write) {
		return nil
	}
	reader, writer := i.getActorName(read.request, write.request), i.getActorName(write.request, read.request)
	found := newFinding(ObservedWrite, write, "%s %s %s before %s read it.", writer, describeChange(write, read, "wrote"), i.formatKey(write), reader)
	if first := findLast(before, func(own *operation) bool {
		return own.position < write.position && i.isSameActor(own.request, read.request)
	}); first != nil {
		found = newCycle(CheckThenAct, write, "%s %s %s while %s was working with it.", writer, describeChange(write, read, "changed"), i.formatKey(write), reader).addNote(first, "starts from the old state")
		if action := findLast(before, func(own *operation) bool { return own.position > write.position && own.isWrite() }); action != nil {
			found.addNote(action, "acts on the old state")
		}
	}
	found.subject, found.lost = read, write
	if found.addNote(write, "changes it"); !found.mayHaveWritten(decisive) {
		return nil
	}
	return found.addNote(read, "sees the result")
}

// explainInput describes a decisive input that none of the findings explains.
func (i *investigation) explainInput(decisive *dependence, findings []*finding) *finding {
	read := decisive.read
	if found := i.findForeignWrite(decisive); found != nil && !slices.ContainsFunc(findings, func(known *finding) bool {
		return known.hasEvidence(refutedByTrial) && known.notes[found.lost.request] != ""
	}) {
		return found
	}
	if found := i.findUncommittedChange(read); found != nil {
		return found
	}
	value := i.describeInput(read)
	if field := i.Formatter.FormatText(decisive.Field); field != "" && (len(listTokens([]byte(field))) == 1 || bytes.Contains(read.received, []byte(decisive.Field))) {
		value = "the field " + field + " of " + value
	}
	found := newFinding(UnexpectedValue, read, "The failure depends on %s.", value)
	found.subject = read
	i.addWriter(found, read, decisive.Field)
	if i.findForeignWrite(decisive) != nil {
		found.addAssumption(Unconfirmed, "It is not known which request, if any, led to that reply.")
	}
	return found.addNote(read, "decides the failure")
}

// addWriter says which write made the value of a read. field, if not empty, is the part that matters.
func (g *conflictGraph) addWriter(found *finding, read *operation, field string) {
	before, _ := g.listNeighbors(read)
	write := findLast(before, (*operation).isWrite)
	switch {
	case len(read.operations) == 0 || read.IsStateRead(): // it has no footprint to search for
	case write == nil:
		found.addStatement("No earlier write of it was found.")
	case field != "" && !containsWord(string(write.sent), field):
		found.addStatement("The last write that was found, %s, does not name that field.", g.FormatAccess(write.id.Process, write.access))
	default:
		found.addStatement("The last write that was found before it is %s: %s.", g.FormatAccess(write.id.Process, write.access), write.text.Sent)
	}
}

// mayComeFromRecordedWrite reports whether a recorded request can have produced the value of a read, in a way that the graph does not show.
func (g *conflictGraph) mayComeFromRecordedWrite(read *operation) bool {
	tokens := g.listRareTokens(read.request)
	return !read.isFile && slices.ContainsFunc(g.requests[:read.position], func(other *request) bool {
		switch {
		case other.channelID != read.channelID || !other.mayHaveWritten() || other.isFailed():
			return false
		case read.isOpaque:
			return len(other.operations) == 0 || countTokens(other, tokens) > 0
		}
		return slices.ContainsFunc(other.operations, func(own *operation) bool {
			isOtherTask := g.getRelation(other, read.request) == sameThread // of one event loop
			return own.isWrite() && (isOtherTask && mayOverlap(own, read) || read.KeyColumns != "" && bytes.Equal(own.Namespace, read.Namespace) && !g.isSameActor(other, read.request))
		})
	})
}
