package explain

import (
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
)

// These functions find the faults that the script got over, or never learned of.

// discountHandledFault leaves it to a trial to link such a fault to the failure.
func (i *investigation) discountHandledFault(found *finding) {
	failed, processIndex := found.fault.request, found.fault.id.Process
	isQuery := failed != nil && failed.isQuery()
	if found.kind == KindError && !found.hasEvidence(quotedInMessage) {
		switch {
		case isQuery && i.hasNoResult(failed), !isQuery && i.startsChildAfter(processIndex):
			found.addEvidence(probablyHandled)
		default: // a later child may consume the reply, and a later request may report the failure
			found.setEvidence(followedByWork, i.startsChildAfter(processIndex) || slices.ContainsFunc(i.observations, func(later *request) bool {
				return i.isOwn(later.id.Process) && !later.isFile && later.sendTime.After(found.fault.time) && later.hasMutation() && !later.isRefused() && i.isSubstantial(later)
			}))
		}
	}
	// The attempts before a success can still use up a time limit.
	isDeadline := i.failure.isKilled || found.kind == LockWait && getExpiryPattern().MatchString(i.failure.summary)
	if failed != nil && (found.kind == Timeout || found.kind == LockWait) && (failed.replyAccess == 0 || failed.isRefused()) && !isDeadline {
		if retry := i.findSuccessfulRetry(failed); retry != nil {
			found.addStatement("A later attempt succeeded.")
			if found.hasEvidence(quotedInMessage) && getTimeoutReportPattern().MatchString(i.failure.summary) && i.failure.getMessageTime().After(retry.replyTime) {
				found.addAssumption(Consistent, "The message may also be about another time limit.")
			} else {
				found.addEvidence(probablyHandled)
				found.removeEvidence(quotedInMessage, lastObservation)
			}
		}
	}
	// The word "timeout" in the message is about the last wait.
	if found.kind == Timeout && found.hasEvidence(quotedInMessage) && !found.hasEvidence(lastObservation) && !found.hasEvidence(endedInWait) && slices.ContainsFunc(i.listInputs(1), func(poll *operation) bool {
		return poll.sendTime.After(found.fault.time) && i.describeAttempts(poll.request) != ""
	}) {
		found.removeEvidence(quotedInMessage)
	}
	isUnmentionedWait := failed == nil && found.fault.isWait || failed != nil && !failed.isRefused() && !containsWord(i.failure.summary, failed.getFirstWord())
	if isUnmentionedWait && found.hasEvidence(quotedInMessage) && !found.hasEvidence(lastObservation) && !found.hasEvidence(endedInWait) && i.saysTimeout() && !i.reportsTimeout() {
		found.addEvidence(mentionedInMessage)
		found.addAssumption(Consistent, "The script went on after that wait, and its message may be about something else.")
	}
}

// getTimeoutReportPattern matches a message that reports a timeout, and does not merely have that word.
var getTimeoutReportPattern = compileLazily(`(?im)timed out|^\S*timeout\w*\b`)

var getRetryLimitPattern = compileLazily(`(?i)gave up|giving up|deadline (exceeded|passed)`)

// reportsTimeout is saysTimeout without the messages that only have such a word, as in the name of a setting.
func (i *investigation) reportsTimeout() bool {
	return getTimeoutReportPattern().MatchString(i.failure.full) || getRetryLimitPattern().MatchString(i.failure.full)
}

// findSuccessfulRetry returns the last repetition of failed if the peer accepted it, or nil. After a
// new change, such as a rollback, an equal request like COMMIT is no repetition.
func (i *investigation) findSuccessfulRetry(failed *request) *request {
	index := slices.IndexFunc(i.observations, func(retry *request) bool {
		return i.isRetryOf(retry, failed) && (!failed.isFile || retry.operations[0].Kind != protocol.KindUnlock && retry.operations[0].target == failed.operations[0].target)
	})
	// A database locks one range of its file for several purposes.
	if index < 0 || failed.isFile && (len(failed.operations[0].Field) > 0 || !i.observations[index].hasMutation()) || i.observations[index].replyAccess == 0 || i.observations[index].isRefused() {
		return nil
	}
	retry := i.observations[index]
	earlier, later := i.selectActorRequests(failed, maxObservationCount, func(other *request) bool { return !other.isFile && other.mayHaveWritten() })
	if slices.ContainsFunc(later, func(change *request) bool {
		return change.sendTime.Before(retry.sendTime) && !i.isRetryOf(change, failed) && !slices.ContainsFunc(earlier, func(first *request) bool { return i.isRetryOf(change, first) })
	}) {
		return nil
	}
	return retry
}

// hasNoResult reports whether the child that made sent exited with 0, and had no means to pass on its reply: no child,
// no inherited pipe or terminal to write to, no Unix or accepted connection, and no file that it wrote.
func (i *investigation) hasNoResult(sent *request) bool {
	processIndex := sent.id.Process
	if i.Processes[processIndex].WaitStatus != 0 || i.isInChain(processIndex) ||
		slices.ContainsFunc(i.ListProcessIndexes(), func(child int) bool { return i.Processes[child].Parent == processIndex }) ||
		slices.ContainsFunc(i.listProcessRequests(processIndex, i.failure.Time), func(own *request) bool { return own.isFile && own.hasMutation() }) {
		return false
	}
	return !slices.ContainsFunc(i.getTimeline(processIndex).Handles, func(handle *inspect.Handle) bool {
		switch description := handle.Description; {
		case description.Stream != descriptor.NoStream || handle.End.Before(sent.sendTime):
			return false
		case description.IsPair:
			return int(description.ID.Process) != processIndex && (description.IsSocket() || description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY)
		case description.IsSocket():
			return description.IsAccepted || description.Family == unix.AF_UNIX && !handle.FirstReceive.IsZero()
		default:
			return description.Terminal != "" || (description.Kind == descriptor.KindFile || description.Kind == descriptor.KindPipe) && description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY
		}
	})
}
