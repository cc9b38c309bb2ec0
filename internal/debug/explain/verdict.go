package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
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
	// doubt is a sentence on the part of the description that neither a replay nor the message can confirm. It may be empty.
	doubt string
	// isOutranked means that a later input, which could not be tested, has a conflict.
	isOutranked bool
	// mayMatchDefault means that a query failed too, in whose place the script may have used a default.
	mayMatchDefault bool
	// isProgram marks the error with which a child ended.
	isProgram bool
	// feeds is the symptom that the finding leads to, or nil.
	feeds *finding

	// effect is the strongest of the trials, and bestChanges what caused it.
	effect      effect
	bestChanges *counterfactual.Changes
	// bestAlternative gave bestChanges.
	bestAlternative alternative
	skipped         []causal.AccessID
	writes          []changedWrite
	// isDerived means that the trial which passed had the result of another order, and isJoint that it changed other replies too.
	isDerived, isJoint bool
	// isProbed means that its effect is that of an arbitrary mutation.
	isProbed bool
	// isIgnored means that a trial showed the exit status not to depend on the fault, whatever the message quotes.
	// isUnlinked means that the script seems to have handled the error, so that only a trial can link it to the failure.
	isIgnored, isUnlinked bool
	// isInterrupted means that the process ended during the wait of the fault, and isDeadline that a time limit ended it after that wait.
	isInterrupted, isDeadline bool
	// hasContinued means that the script did further work after the error, or after the message that quotes it.
	hasContinued bool
	// isUnsimulated means that its trial failed as recorded, but changed requests on which a later reply may depend.
	isUnsimulated bool
	// isNamedVaguely means that the script went on after the wait, and its message merely has a word such as "timeout".
	isNamedVaguely bool
	// isTolerated means that the script passed despite the fault in a trial of another input.
	isTolerated bool
	// isUnfollowed means that its trial could not carry the change to the failure.
	isUnfollowed bool
	// isDissolved means that the writer of a cycle did not use its stale read.
	isRefuted, isDissolved bool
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
	tierRemaining // a program failed for an unknown reason
	tierPreceding // a cycle or an error that nothing links to the failure
	tierSuspect   // a single dependency that nothing links to the failure
	tierRefuted
)

func (f *finding) getTier() tier {
	isUntested := f.effect == effectUnknown
	switch {
	case f.feeds != nil:
		return tierPassed
	case f.kind == ScriptError:
		return tierQuotedError
	case f.isIgnored:
		return tierRefuted
	case f.isOutranked, !f.isRefuted && (f.isTolerated || f.isUnlinked && f.effect <= effectNone):
		return tierPreceding
	case f.isProgram && !f.isLast:
		return tierRemaining
	case f.fault != nil && f.fault.isIdleWait:
		return tierIdleWait
	case f.fault != nil && f.isNamed && (f.isLast || !f.isRefuted):
		return tierQuotedError
	case f.isRefuted:
		return tierRefuted
	case f.fault != nil && f.effect == effectPassed:
		return tierQuotedError
	case f.fault != nil && f.isLast && (isUntested || f.effect == effectAvoided):
		return tierLastError
	case f.fault != nil && f.kind == HalfApplied && (f.effect != effectNone || f.isUnsimulated):
		return tierLast
	case f.fault != nil && f.effect == effectNone && !f.isUnsimulated:
		return tierSuspect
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
	case f.effect == effectLine:
		return tierDependent
	case f.effect == effectMessage:
		return tierNamed
	case f.isNamed && (isUntested || f.isCycle || f.isAwaited):
		return tierNamed
	case f.isLast && isUntested && (f.kind != ObservedWrite || f.isAwaited), f.kind == UnknownOutcome, f.kind == HalfApplied:
		return tierLast
	case f.isCycle && (!f.isAcrossFootprints || f.isLast), f.isAwaited:
		return tierPreceding
	default:
		return tierSuspect
	}
}

// isUndecided reports whether a trial of the finding ran, and could not simulate a consequence of its change.
func (f *finding) isUndecided() bool {
	return !f.isRefuted && (f.isUnsimulated || f.isUnfollowed && f.isCycle && f.effect == effectUnknown && !f.isHousekeeping)
}

// isUnrefutedQueryError reports whether the finding is the error reply to a query whose result the script may have used.
func (f *finding) isUnrefutedQueryError() bool {
	return f.fault != nil && f.fault.request != nil && !f.isRefuted && !f.isUnlinked && f.fault.request.isFailed() && f.fault.request.isQuery()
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

// markIgnoredFaults refutes each fault that a passing trial of an earlier finding at another peer had met too.
func markIgnoredFaults(findings []*finding) {
	for _, found := range findings {
		met := found.fault
		if met == nil || met.isWait || found.effect >= effectAvoided || met.socketAccess == 0 && (met.request == nil || met.request.isFile) {
			continue
		}
		for _, other := range findings {
			start := other.getTrialStart()
			if other.effect != effectPassed || other.isJoint || other.channel == found.channel || len(other.skipped)+len(other.writes) > 0 ||
				start.Process != met.id.Process || start.Number >= found.getTrialStart().Number {
				continue
			}
			// An arbitrary value may also agree with the default that the script used in place of a failed query.
			if other.isProbed && met.request != nil && met.request.isQuery() {
				found.isTolerated = true
			} else {
				found.isIgnored, found.isRefuted = true, true
			}
		}
	}
}

// rankFindings sorts by the tier of evidence and then by generality. The order of time decides the rest.
func (i *investigation) rankFindings(findings []*finding) {
	markIgnoredFaults(findings)
	symptoms := slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool { return !found.isSymptom() })
	for _, found := range findings {
		i.linkSymptom(found, symptoms)
	}
	slices.SortStableFunc(findings, func(first, second *finding) int {
		return cmp.Or(cmp.Compare(first.getTier(), second.getTier()), cmp.Compare(first.getGenerality(), second.getGenerality()))
	})
}

// newCause grades a finding, and says on what grounds.
func (i *investigation) newCause(found *finding) *Cause {
	cause := &Cause{Kind: found.kind, Key: found.key, Channel: found.channel, Description: strings.TrimSpace(found.description + " " + found.source), Confidence: Consistent}
	name := i.GetProcessName(i.failure.ID.Process)
	replaced := "the reply that the other order would have given"
	if found.fault != nil && (found.subject == nil || len(found.alternatives) == 0 || found.alternatives[0].isSuccess) {
		replaced = "a success in place of this error"
	} else if slices.Contains([]Kind{UnexpectedValue, ExternalWrite, Timeout, UnknownOutcome, HalfApplied, DuplicateRetry, KindError}, found.kind) || found.isOrdered {
		replaced = "another value in that reply" // no other order exists
	} else if found.kind == ObservedWrite && found.lost != nil && found.subject != nil && !found.lost.isCertainWriteOf(found.subject) {
		replaced = "another value in that reply" // what the other order would have given is not known
	}
	switch tier := found.getTier(); {
	case found.feeds != nil && found.fault != nil:
		cause.Evidence = "That aborted the transaction, so the peer also refused the statement at which the script failed."
	case found.feeds != nil && found.feeds.fault != nil && !i.isSentIn(found, found.feeds.fault):
		cause.Description += " A later request failed. " + found.feeds.description
		cause.Evidence = "That request followed others to the same peer, which differ in a replay with another reply."
	case found.feeds != nil && found.feeds.fault != nil:
		cause.Description += " The value went into a request that failed. " + found.feeds.description
		cause.Evidence = "The request that failed was made from that value."
	case found.feeds != nil:
		cause.Description += " The script's later requests were made from that value. " + found.feeds.description
		cause.Evidence = "Replayed with another reply there, the script no longer fails in this way."
	case tier == tierRefuted && found.isDissolved:
		cause.Confidence, cause.Evidence = Refuted, "Replayed with a fresh read, the script that made it does the same."
	case found.isIgnored && found.effect == effectUnknown:
		cause.Confidence, cause.Evidence = Refuted, fmt.Sprintf("%s exits with 0 in a replay in which this error occurs too.", name)
	case tier == tierRefuted:
		cause.Confidence, cause.Evidence = Refuted, fmt.Sprintf("Replayed with %s, %s fails in the same way.", replaced, name)
	case found.isTolerated:
		cause.Confidence, cause.Evidence = Unconfirmed, fmt.Sprintf("%s exits with 0 despite it in a replay with another input, but may have used a default in its place.", name)
	case found.isOutranked:
		cause.Confidence, cause.Evidence = Unconfirmed, "The script also read a shared value after it, which no replay could test."
	case found.effect == effectPassed && found.isDerived && tier <= tierQuotedError:
		cause.Confidence, cause.Evidence = Confirmed, fmt.Sprintf("Replayed with %s, %s exits with 0. With the recorded reply it fails as before.", replaced, name)
	case found.effect == effectPassed && found.isJoint:
		cause.Evidence = fmt.Sprintf("%s exits with 0 only in a replay in which the other suspects do not happen either.", name)
	case found.effect == effectPassed:
		cause.Evidence = fmt.Sprintf("Replayed with another value in that reply, %s exits with 0.", name)
	case tier == tierQuotedError && found.kind == ScriptError:
		cause.Evidence = "Such an error comes from the code, and no other order of the requests was found to avoid it."
	case tier == tierQuotedError && found.isDeadline:
		cause.Evidence = "That wait took more of the script's time than what followed it. No replay confirmed it."
	case tier == tierQuotedError && found.kind == EarlyRead && found.fault.isWait && found.subject != nil && found.subject.Value.State == protocol.StateKnown:
		cause.Evidence = "The failure shows the wait, but no replay showed that the later write would have ended it."
	case tier == tierQuotedError && found.isInterrupted:
		cause.Confidence, cause.Evidence = Confirmed, map[bool]string{true: "The process was ended", false: "The process ended"}[i.failure.isKilled]+" while it waited for this."
	case tier == tierQuotedError && found.hasContinued:
		cause.Evidence = "The script's message reports this error, but the script went on after it. No replay confirmed it."
	case tier == tierQuotedError:
		cause.Confidence, cause.Evidence = Confirmed, "The script's message reports this error."
		if found.kind == LockWait && !found.isUnattributed && found.doubt == "" {
			cause.Evidence += " The holder follows from the recorded requests."
		}
	case tier == tierRemaining && found.isProgram:
		cause.Confidence, cause.Evidence = Unconfirmed, "It is not known why that program failed."
	case tier == tierAvoided:
		if found.isProbed {
			replaced = "another value in that reply"
		}
		cause.Evidence = fmt.Sprintf("Replayed with %s, %s gets past the failure, to work that the recording lacks.", replaced, name)
	case tier == tierDependent && found.effect == effectLine:
		cause.Evidence = "Replayed with a value in place of the missing one, the script no longer raises this error."
	case tier == tierDependent && found.effect == effectAvoided:
		cause.Evidence = fmt.Sprintf("Replayed with another value in that reply, %s gets past the failure.", name)
	case tier == tierNamed && found.effect == effectMessage:
		cause.Confidence, cause.Evidence = Unconfirmed, "The script's message shows that reply, but the script also failed with the other values that were tried."
	case tier == tierNamed && !found.isCycle && !found.isAwaited && found.kind != Timeout:
		cause.Confidence, cause.Evidence = Unconfirmed, "The script's message names the key or the value, but no replay showed that the failure depends on it."
	case tier == tierNamed && found.kind == Timeout:
		cause.Evidence = "The script's message reports a timeout. No replay confirmed it."
	case tier == tierNamed:
		cause.Evidence = "The script's message names the key or the value. No replay confirmed it."
	case tier == tierLast && i.hasTimedOut && found.subject != nil && !found.subject.isEncrypted:
		cause.Confidence, cause.Evidence = Unconfirmed, i.describeRecency(found)+" A longer --experiment-timeout may test it."
	case tier == tierLastError && found.hasContinued:
		cause.Confidence, cause.Evidence = Unconfirmed, "It is the last error that the script met, but the script went on and may have ignored it. No replay confirmed it."
	case tier <= tierIdleWait:
		cause.Evidence = i.describeRecency(found) + " No replay confirmed it."
	case found.isUnsimulated:
		cause.Confidence, cause.Evidence = Unconfirmed, fmt.Sprintf("Replayed with %s, %s sends other requests, and no replay can show how its peers would then have answered.", replaced, name)
	case found.effect == effectNone:
		cause.Confidence, cause.Evidence = Unconfirmed, "The other replies that were tried did not end the failure, but the result of the other order could not be computed."
	default:
		cause.Confidence, cause.Evidence = Unconfirmed, "It precedes the failure, but the failure was not shown to depend on it."
	}
	if found.kind == UnexpectedValue && found.subject != nil && !found.isDerived && i.mayComeFromRecordedWrite(found.subject) {
		cause.Confidence, cause.Evidence = Unconfirmed, cause.Evidence+" Recorded requests may have changed that peer, so a race or a retry may have produced the value."
	} else if cause.Confidence != Refuted && found.kind == ExternalWrite {
		// A replay shows only that the value matters. That no recorded request wrote it rests on the decoders.
		cause.Confidence, cause.Evidence = Unconfirmed, cause.Evidence+" The writer may be an unrecorded client, a run that was not searched, an undecoded request or the peer itself."
	} else if found.mayMatchDefault {
		cause.Confidence, cause.Evidence = Unconfirmed, cause.Evidence+" A query failed too, so the script may have compared a correct value with a default."
	} else if cause.Confidence != Refuted && found.isAmbiguous {
		cause.Confidence, cause.Evidence = Unconfirmed, cause.Evidence+" It is not known which request, if any, led to that reply."
	} else if cause.Confidence == Confirmed && found.isUnattributed {
		cause.Confidence, cause.Evidence = Consistent, cause.Evidence+map[bool]string{
			false: " That shows that the error ends the script, but not that the other request caused the error.", true: " The error does not name the other script."}[found.kind == LockWait]
	} else if cause.Confidence == Confirmed && found.isGuess {
		cause.Confidence, cause.Evidence = Consistent, cause.Evidence+" The traffic was not fully decoded, so the requests were matched by their form."
	} else if found.doubt != "" && cause.Confidence == Confirmed {
		cause.Confidence = Consistent
	}
	if found.doubt != "" {
		cause.Evidence += " " + found.doubt
	}
	if i.failure.isChosen {
		cause.Evidence = strings.NewReplacer("before it failed", "before this access", "the failure", "this access").Replace(cause.Evidence)
	}
	return cause
}

// describeRecency returns a sentence on the replies that the script got after those of a finding.
func (i *investigation) describeRecency(found *finding) string {
	var end time.Time
	if found.fault != nil {
		end = found.fault.time
	} else if len(found.notes) == 0 {
		end = i.failure.Time
	}
	for part := range found.notes {
		if i.isOwn(part.id.Process) && part.getEndTime().After(end) {
			end = part.getEndTime()
		}
	}
	if slices.ContainsFunc(i.observations, func(later *request) bool {
		return i.isOwn(later.id.Process) && later.replyTime.After(end) && (later.isFile && len(later.received) > 0 || !later.isFile && !later.isSessionEnd())
	}) {
		return "It is among the last things that the script learned before it failed."
	}
	return "It is the last thing that the script learned before it failed."
}
