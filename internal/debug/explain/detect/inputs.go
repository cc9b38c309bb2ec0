package detect

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
	"reprise/internal/replay/counterfactual/reply"
)

// DescribeInput names what read returned, such as "the content of /etc/hosts".
func (d *FailureDetector) DescribeInput(read *graph.Operation) string {
	if read.IsFile && read.Value.State == protocol.StateAbsent {
		return "the absence of " + d.FormatTarget(read)
	} else if read.IsFile {
		return "the content of " + d.FormatTarget(read)
	}
	if read.IsBinary() {
		return "an undecoded reply from " + display.Escape(read.Channel)
	}
	return fmt.Sprintf("the reply %s from %s", read.Summary, display.Escape(read.Channel))
}

// ListInputFindings returns the inputs that no other actor wrote, and that were polled in vain or hold what an exception quotes.
func (d *FailureDetector) ListInputFindings(ctx context.Context) (findings []*finding.Finding) {
	const maxReadCount = 8
	for index, read := range d.ListInputs(maxReadCount) {
		if d.HasOtherWriter(read) && !read.FollowsFile {
			continue
		}
		findings = append(findings, d.findPoll(ctx, read, index == 0), d.findRememberedReply(read))
		if index == 0 {
			findings = append(findings, d.findNullValue(ctx, read))
		}
		findings = append(findings, d.findQuotedValue(read))
	}
	findings = append(findings, d.findQuotedElement())
	return slices.DeleteFunc(findings, func(found *finding.Finding) bool { return found == nil })
}

// findQuotedElement matches the last element that the script took from a queue, if the exception quotes a part of it
// and one other actor had pushed it.
func (d *FailureDetector) findQuotedElement() *finding.Finding {
	index := slices.IndexFunc(d.Observations, func(observed *graph.Request) bool {
		return d.IsOwn(observed.ID.Process) && slices.ContainsFunc(observed.Operations, isPopOfElement)
	})
	if index < 0 || len(d.Failure.TracebackAccesses) == 0 {
		return nil
	}
	pop := graph.FindLast(d.Observations[index].Operations, isPopOfElement)
	quotations := d.Failure.ListQuotations()
	quotationIndex := slices.IndexFunc(quotations, func(quoted string) bool {
		return graph.ContainsWord(string(pop.Value.Bytes), quoted) && !graph.ContainsWord(string(pop.Sent), quoted)
	})
	push := d.findOnlyPush(pop)
	if quotationIndex < 0 || push == nil {
		return nil
	}
	found := finding.NewFinding(finding.ObservedWrite, push,
		"%s pushed the element of %s that %s took last. It has the text %s that the exception quotes.",
		d.GetActorName(push.Request, pop.Request), d.FormatKey(push), d.GetActorName(pop.Request, push.Request),
		d.Formatter.FormatText(quotations[quotationIndex]))
	found.Subject, found.Lost, found.IsOrdered = pop, push, true
	found.SetEvidence(finding.LastObservation, index == 0)
	found.AddEvidence(finding.QuotedInMessage)
	return found.AddNote(push, "adds the element").AddNote(pop, "takes the element")
}

// findOnlyPush returns the push of the element that pop took, if there is only one and it is another actor's, or nil.
func (d *Detector) findOnlyPush(pop *graph.Operation) *graph.Operation {
	before, _ := d.ListNeighbors(pop)
	pushes := slices.DeleteFunc(slices.Clone(before), func(other *graph.Operation) bool {
		return other.Kind != protocol.KindPush || !bytes.Equal(other.Value.Bytes, pop.Value.Bytes)
	})
	if len(pushes) != 1 || d.IsSameActor(pushes[0].Request, pop.Request) {
		return nil
	}
	return pushes[0]
}

func isPopOfElement(own *graph.Operation) bool {
	return own.Kind == protocol.KindPop && own.Value.State == protocol.StateKnown
}

// findPoll matches a loop that repeated read, with pauses. isLast means that it is the script's last input.
func (d *FailureDetector) findPoll(ctx context.Context, read *graph.Operation, isLast bool) *finding.Finding {
	attempts := d.DescribeAttempts(read.Request)
	if attempts == "" || read.IsFile && read.ID.Process != d.Failure.ID.Process || d.isBackgroundLoop(read.Request) ||
		d.isFollowedByElement(read.Request) {
		return nil
	}
	repetitions, _ := d.ListRepetitions(read.Request)
	different, failures := d.findDifferentReply(read.Request), d.listFailedAttempts(read.Request)
	result := "the reply never changed"
	if slices.ContainsFunc(repetitions, func(other *graph.Request) bool { return !other.HasSameContent(read.Request) }) {
		result = "the last reply was"
	} else if different != nil || len(failures) > 0 {
		result = "the reply did not change in that time"
	}
	found := finding.NewFinding(finding.Timeout, read, "%s polled %s%s, and %s: %s.", d.GetScriptName(read.Request),
		display.Escape(read.Channel), attempts, result, read.Summary)
	d.AddWriter(found, read, "")
	failures = slices.DeleteFunc(failures, func(other *graph.Request) bool { return !other.SendTime.After(read.SendTime) })
	if len(failures) > 0 {
		found.AddStatement("After that reply, %s failed. The last was %s.", display.FormatCount(len(failures), "attempt", "attempts"),
			failures[0].Summary)
		found.Notes[failures[0]], found.Notes[read.Request] = "last attempt", "last successful attempt"
	}
	// Checks that pass, at long intervals and with their replies discarded, are no wait, unless a signal ended their loop.
	isWait := d.NewRequestWait(read.Request, read.GetEndTime()).AttemptCount > 1 || !d.hasNoResult(read.Request) ||
		d.ListInterruptedAttempts() != nil
	found.SetEvidence(finding.QuotedInMessage, d.SaysTimeout())
	found.SetEvidence(finding.LastObservation,
		isLast && isWait && (different == nil || d.SaysTimeout() || !d.hadResultBefore(read.Request, different)))
	if isLast && !d.SaysTimeout() && d.ListPollAttemptsUntil(d.Failure.Time) != nil {
		// Only a signal that no attempt and no complete pause follows can have ended the loop.
		findSignal := func(includesFutexWaits bool) unix.Signal {
			start := d.findLastPauseEnd(read.Request, includesFutexWaits)
			radius := d.Failure.Time.Sub(start) / 2
			return d.FindUnknownSignal(ctx, read.ID.Process, start.Add(radius), radius+graph.TimeTolerance)
		}
		// A loop also resumes its futex wait if the handler only sets a stop flag. Only SIGHUP commonly requests a reload instead.
		signal := findSignal(false)
		if signal == unix.SIGHUP {
			signal = findSignal(true)
		}
		if signal != 0 {
			found.Kind = finding.Killed
			addUnknownSignal(found, signal)
		} else {
			d.addLateSignal(ctx, found, read.Request)
		}
	}
	return found.AddNote(read, "last attempt")
}

// addLateSignal states a signal after attempt, the last of a poll. A loop whose handler set a stop flag makes the same
// calls as one that ran out of attempts.
func (d *FailureDetector) addLateSignal(ctx context.Context, found *finding.Finding, attempt *graph.Request) {
	radius := d.Failure.Time.Sub(attempt.SendTime) / 2
	if signal := d.FindUnknownSignal(ctx, attempt.ID.Process, attempt.SendTime.Add(radius), radius); signal != 0 {
		found.AddAssumption(finding.Consistent, "%s arrived after the last attempt, and may have ended the loop.",
			display.GetSignalName(signal))
	}
}

// findLastPauseEnd returns the end of the last uninterrupted wait of the failed process or the thread of attempt that lies between
// attempt and the failure. Without one it returns the time of attempt.
func (d *FailureDetector) findLastPauseEnd(attempt *graph.Request, includesFutexWaits bool) time.Time {
	end := attempt.SendTime
	for _, processIndex := range []int{attempt.ID.Process, d.Failure.ID.Process} {
		// An expired futex wait is a pause only in a thread that had one before attempt. Otherwise it may be a join during clean-up.
		hasFutexPause := false
		for _, block := range d.GetTimeline(processIndex).Blocks {
			isFutexPause := includesFutexWaits && block.IsExpired && (processIndex == attempt.ID.Process && block.Thread == attempt.Thread ||
				processIndex != attempt.ID.Process && block.Thread == 0)
			hasFutexPause = hasFutexPause || isFutexPause && !block.End.After(attempt.SendTime)
			isComplete := isFutexPause && hasFutexPause || !block.IsUnfinished && block.Record != nil && block.Record.GetErrno() != unix.EINTR
			if isComplete && (processIndex != attempt.ID.Process || block.Thread == attempt.Thread) && block.End.After(end) &&
				!block.End.After(d.Failure.Time) {
				end = block.End
			}
		}
	}
	return end
}

// listFailedAttempts returns the repetitions of last that got an error or no reply, latest first.
func (d *FailureDetector) listFailedAttempts(last *graph.Request) (failures []*graph.Request) {
	for _, other := range slices.Backward(d.ByScript[d.GetScriptIndex(last.ID.Process)]) {
		hasFailed := !other.IsFile && (other.IsFailed() || other.ReplyAccess == 0)
		if hasFailed && !other.SendTime.After(d.Failure.Time) && other.IsSameAttempt(last) && d.IsSameActor(other, last) {
			failures = append(failures, other)
		}
	}
	return failures
}

// findRememberedReply matches a reply that differed from the later ones to the same request, and that the script may have remembered.
func (d *FailureDetector) findRememberedReply(read *graph.Operation) *finding.Finding {
	repetitions, _ := d.ListRepetitions(read.Request)
	different := d.findDifferentReply(read.Request)
	if different == nil || len(repetitions) < graph.MinPollCount {
		return nil
	}
	earlier := cmp.Or(graph.FindLast(different.Operations, func(own *graph.Operation) bool { return own.Target == read.Target }),
		graph.GetMainOperation(different))
	found := finding.NewFinding(finding.UnexpectedValue, earlier,
		"%s repeated a request to %s, and one reply differed from the later ones: %s.",
		d.GetScriptName(different), display.Escape(read.Channel), different.Summary)
	d.AddWriter(found, earlier, "")
	return found.AddAlternative(earlier, finding.Alternative{Restored: read}).AddNote(earlier, "differs")
}

func (d *FailureDetector) findNullValue(ctx context.Context, read *graph.Operation) *finding.Finding {
	field := d.findNullField(ctx, read)
	if field == "" {
		return nil
	}
	found := finding.NewFinding(finding.UnexpectedValue, read, "The field %s is null in %s.", d.Formatter.FormatText(field),
		d.DescribeInput(read))
	d.AddWriter(found, read, field)
	found.AddEvidence(finding.QuotedInMessage)
	return found.AddNote(read, "has the value")
}

func (d *FailureDetector) findQuotedValue(read *graph.Operation) *finding.Finding {
	for _, quoted := range d.Failure.ListQuotations() {
		if len(d.Failure.TracebackAccesses) > 0 && graph.ContainsWord(string(graph.GetBody(read.Received)), quoted) &&
			!graph.ContainsWord(string(read.Sent), quoted) {
			found := finding.NewFinding(finding.UnexpectedValue, read, "The text %s that the exception quotes is in %s.",
				d.Formatter.FormatText(quoted), d.DescribeInput(read))
			d.AddWriter(found, read, "")
			found.AddEvidence(finding.QuotedInMessage)
			return found.AddNote(read, "has that text")
		}
	}
	return nil
}

// findDifferentReply returns the last earlier observation that equals last, and succeeded with another result, or nil.
func (d *FailureDetector) findDifferentReply(last *graph.Request) *graph.Request {
	for _, other := range d.Observations {
		if other.Position < last.Position && other.IsSameAttempt(last) && !other.IsFile && other.ReplyAccess != 0 && !other.IsFailed() &&
			!other.HasSameResult(last) {
			return other
		}
	}
	return nil
}

// hadResultBefore reports whether the result of last had also been returned before different, which then was no step of progress.
func (d *Detector) hadResultBefore(last, different *graph.Request) bool {
	earlier, _ := d.ListActorRequests(different, graph.MaxObservationCount)
	return slices.ContainsFunc(earlier, func(other *graph.Request) bool { return other.IsSameAttempt(last) && other.HasSameResult(last) })
}

var getNullPattern = graph.CompileLazily(`\b(null|nil|None|NoneType)\b`)

// findNullField returns a field of a reply that is null and that the script's code names, if the message is about a null. Otherwise it
// returns "".
func (d *FailureDetector) findNullField(ctx context.Context, read *graph.Operation) string {
	if !getNullPattern().MatchString(d.Failure.Summary) {
		return ""
	}
	for _, mutation := range reply.FindFormat(read.ProtocolName).ListMutations(read.Received, nil) {
		if mutation.Old == "null" && mutation.Field != "" && (graph.ContainsWord(d.Failure.Recent, mutation.Field) ||
			slices.ContainsFunc(d.LoadFailingCode(ctx), func(file *graph.CodeFile) bool {
				return slices.ContainsFunc(file.Lines, func(line string) bool { return graph.ContainsWord(line, mutation.Field) })
			})) {
			return mutation.Field
		}
	}
	return ""
}

// AddWriter says which write made the value of a read. field, if not empty, is the part that matters.
func (d *Detector) AddWriter(found *finding.Finding, read *graph.Operation, field string) {
	before, _ := d.ListNeighbors(read)
	write := graph.FindLast(before, (*graph.Operation).IsWrite)
	switch {
	case len(read.Operations) == 0 || read.IsStateRead() || read.IsOpaque: // it has no decoded footprint to search for
	case write == nil:
		found.AddDenial(read, "No earlier write of it was found.")
	case field != "" && !graph.ContainsWord(string(write.Sent), field):
		found.AddStatement("The last write that was found, %s, does not name that field.", d.FormatAccess(write.ID.Process, write.Access))
	default:
		found.AddStatement("The last write that was found before it is %s: %s.", d.FormatAccess(write.ID.Process, write.Access),
			write.Text.Sent)
	}
}

// MayComeFromRecordedWrite reports whether a recorded request can have produced the value of a read, in a way that the graph does not show.
func (d *Detector) MayComeFromRecordedWrite(read *graph.Operation) bool {
	tokens := d.listRareTokens(read.Request)
	return !read.IsFile && slices.ContainsFunc(d.Requests[:read.Position], func(other *graph.Request) bool {
		switch {
		case other.ChannelID != read.ChannelID || !other.MayHaveWritten() || other.IsFailed():
			return false
		case read.IsOpaque:
			return len(other.Operations) == 0 || countTokens(other, tokens) > 0
		}
		return slices.ContainsFunc(other.Operations, func(own *graph.Operation) bool {
			isOtherTask := d.GetRelation(other, read.Request) == graph.SameThread // of one event loop
			return own.IsWrite() && (isOtherTask && graph.MayOverlap(own, read) ||
				read.KeyColumns != "" && bytes.Equal(own.Namespace, read.Namespace) && !d.IsSameActor(other, read.Request))
		})
	})
}
