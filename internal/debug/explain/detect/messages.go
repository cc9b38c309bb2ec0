package detect

import (
	"context"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// These functions decide what the message and the end of a script show about one of its faults.

// hasOtherSource reports whether isMatch accepts a text that the script got by another way than the reply to failed:
// an argument, another reply or a file. failed may be nil.
func (d *FailureDetector) hasOtherSource(failed *graph.Request, isMatch func(text string) bool) bool {
	for _, link := range d.Failure.Chain {
		if slices.ContainsFunc(d.Processes[link.ID.Process].Argv, isMatch) {
			return true
		}
	}
	return slices.ContainsFunc(d.Observations, func(other *graph.Request) bool {
		isSimilarError := failed != nil && (other.IsRefused() || other.IsNotFound())
		return other != failed && !isSimilarError && d.IsOwn(other.ID.Process) && isMatch(string(graph.GetBody(other.Received)))
	})
}

// quotesReply reports whether the script's message has the text of an error reply, or a status code that it has from nowhere else.
func (d *FailureDetector) quotesReply(failed *graph.Request) bool {
	if graph.QuotesReply(d.Failure.Full, failed) {
		return true
	}
	status := graph.GetStatusPattern().FindSubmatch(failed.Received)
	hasStatus := func(text string) bool { return graph.ContainsWord(text, string(status[1])) }
	return status != nil && hasStatus(d.Failure.Full) && !d.hasNoResult(failed) && !d.hasOtherSource(failed, hasStatus)
}

// quotesErrno reports whether text has the error of a call on target. Unless text names target, it must have no other source.
func (d *FailureDetector) quotesErrno(text string, call graph.FailedCall, target string) bool {
	hasErrno := func(text string) bool { return graph.QuotesErrno(text, call.Errno) }
	switch {
	case !hasErrno(text):
		return false
	case target != "" && strings.Contains(text, path.Base(target)):
		return true
	case target != "" && !call.Description.IsSocket() && (call.Errno == unix.ENOENT || call.Errno == unix.EEXIST):
		return false
	default:
		return !d.hasOtherSource(nil, hasErrno)
	}
}

// hasEndedScript reports whether the script had no chance to handle a fault: its process was ended in that wait or by the exception
// of that call, and each parent ended with it. An error that the script only printed needs a replay.
func (d *FailureDetector) hasEndedScript(ctx context.Context, found *finding.Finding) bool {
	const minReservedExitCode = 124 // of timeout(1) and of a shell whose child was killed
	processIndex := found.Fault.ID.Process
	if !d.IsInChain(processIndex) || !found.HasEvidence(finding.LastObservation) || found.HasEvidence(finding.FollowedByWork) {
		return false
	}
	for _, link := range d.Failure.Chain {
		if link.ID.Process == processIndex {
			break
		}
		parent := &d.Processes[link.ID.Process]
		if !graph.IsSignaled(parent) && unix.WaitStatus(parent.WaitStatus).ExitStatus() < minReservedExitCode && !d.hasUncaughtError(ctx, link) {
			return false
		}
	}
	if failed := found.Fault.Request; failed != nil && failed.IsHTTP() && failed.Received != nil && found.Kind == finding.KindError &&
		!graph.QuotesReply(d.Failure.Full, failed) {
		return false // any number may equal the status code
	}
	if found.HasEvidence(finding.EndedInWait) && d.FindTerminatedAncestor(processIndex) >= 0 {
		return true
	}
	return found.HasEvidence(finding.QuotedInMessage) && d.hasUncaughtError(ctx, d.FindTrace(processIndex))
}

// hasUncaughtError reports whether a process ended with a Python exception that a call or a library raised, and that its own code
// neither raised nor caught. The traceback must be its last message, and must not follow an exception that reached its own code.
func (d *FailureDetector) hasUncaughtError(ctx context.Context, source *graph.Trace) bool {
	chain := d.listTracebacks(source)
	if len(chain) == 0 || unix.WaitStatus(d.Processes[source.ID.Process].WaitStatus).ExitStatus() != 1 {
		return false
	}
	last := chain[len(chain)-1]
	return last.startsAtModule && !last.isRaisedByScript && !last.isFollowedByMessage && findEarlierException(chain) == nil &&
		!d.mayHavePrinted(ctx, source.ID.Process, last)
}

// addEarlierException names the exception that the script was handling when a call raised the quoted error of found.
func (d *FailureDetector) addEarlierException(found *finding.Finding) {
	if !found.HasEvidence(finding.QuotedInMessage) || !d.IsInChain(found.Fault.ID.Process) {
		return
	}
	chain := d.listTracebacks(d.FindTrace(found.Fault.ID.Process))
	if earlier := findEarlierException(chain); earlier != nil && !chain[len(chain)-1].isRaisedByScript {
		found.AddAssumption(finding.Consistent, "The traceback has several exceptions, and the script first met: %s.",
			display.Truncate(d.FormatOutputLine(earlier), maxExceptionLength))
	}
}

// markCleanUp marks the fault of a child that printed nothing, and that the script started after its own last message.
// It may belong to an exit trap, so only a trial can link it to the failure.
func (d *FailureDetector) markCleanUp(found *finding.Finding, processIndex int) {
	lines := d.Failure.Chain[0].Lines
	if processIndex == d.Failure.ID.Process || d.Failure.IsKilled || len(lines) == 0 || len(d.FindTrace(processIndex).Lines) > 0 {
		return
	}
	last := lines[len(lines)-1]
	start, _ := d.GetLifetime(processIndex)
	found.SetEvidence(finding.FollowsMessage, start.After(last.Time) && graph.IsOnStderr(last))
}

// reportsDefect reports whether the message is that of an error in the code. A syntax error after any input may be about that input.
func (d *FailureDetector) reportsDefect() bool {
	for line := range strings.Lines(d.Failure.Summary) {
		if defect := graph.GetDefectPattern().FindString(line); defect != "" && !d.isRelayedLine(strings.TrimSpace(line), defect) {
			return true
		}
	}
	return graph.GetSyntaxErrorPattern().MatchString(d.Failure.Summary) &&
		(len(d.ListInputs(1)) == 0 && len(d.Failure.GetOrigin().ReceiveTimes) == 0 || graph.GetCompiledFilePattern().MatchString(d.Failure.Recent))
}

// isRelayedLine reports whether a peer had sent the script a line of its message, or a line that is the part of it with phrase.
func (d *FailureDetector) isRelayedLine(line, phrase string) bool {
	return slices.ContainsFunc(d.Observations, func(observed *graph.Request) bool {
		if observed.IsFile || !d.IsOwn(observed.ID.Process) || observed.IsOpaque && !d.IsHidden[observed.ChannelID] {
			return false
		}
		for received := range strings.Lines(string(observed.Received)) {
			if strings.Contains(received, line) || strings.Contains(received, phrase) && strings.Contains(line, strings.TrimSpace(received)) {
				return true
			}
		}
		return false
	})
}
