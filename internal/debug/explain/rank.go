package explain

import (
	"cmp"
	"slices"

	"reprise/internal/analysis/protocol"
)

// tier orders the kinds of evidence, from the strongest.
type tier uint8

// The tiers. A finding below tierPreceding is never the cause.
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

// basis names the evidence that decides a verdict. Each has one sentence in the text.
type basis uint8

// The bases of a verdict.
const (
	basisUnlinked basis = iota
	basisAbortedTransaction
	basisSentInFailedRequest
	basisPrecedesFailedRequest
	basisFeedsLaterRequests
	basisDefect
	basisPassesDespite
	basisRefuted
	basisStaleReadUnused
	basisTolerated
	basisLaterConflict
	basisChildError
	basisAlternativePasses
	basisJointPasses
	basisMutationPasses
	basisDeadline
	basisLateWrite
	basisEndedInWait
	basisQuotedThenContinued
	basisQuotedError
	basisLastThenContinued
	basisLast
	basisAvoided
	basisMissingValue
	basisPrinted
	basisReportedTimeout
	basisNamed
)

// verdict is the rank and the grade of a finding.
type verdict struct {
	tier       tier
	confidence Confidence
	basis      basis
}

type condition func(*finding) bool

// rule gives its verdict to the findings that meet its condition. If it has subrules, the first of those that is met decides.
type rule struct {
	condition condition
	verdict   verdict
	subrules  []rule
}

// rules is the one table that ranks and grades findings. The first rule that gives a verdict counts.
var rules = []rule{
	group(feedsSymptom,
		grade(isFault, tierPassed, Consistent, basisAbortedTransaction),
		grade(has(sentInFailedRequest), tierPassed, Consistent, basisSentInFailedRequest),
		grade(feedsFault, tierPassed, Consistent, basisPrecedesFailedRequest),
		grade(matchAll(), tierPassed, Consistent, basisFeedsLaterRequests)),
	grade(hasKind(ScriptError), tierQuotedError, Consistent, basisDefect),
	group(has(exitIndependent),
		grade(hasEffect(effectUnknown), tierRefuted, Refuted, basisPassesDespite),
		grade(matchAll(), tierRefuted, Refuted, basisRefuted)),
	grade(has(laterConflictUntested), tierPreceding, Unconfirmed, basisLaterConflict),
	group(lacks(refutedByTrial),
		grade(has(toleratedInTrial), tierPreceding, Unconfirmed, basisTolerated),
		grade(matchAll(has(probablyHandled), hasEffect(effectUnknown, effectNone)), tierPreceding, Unconfirmed, basisUnlinked)),
	grade(matchAll(has(childError), lacks(lastObservation)), tierRemaining, Unconfirmed, basisChildError),
	grade(isIdleWait, tierIdleWait, Consistent, basisLast),
	group(isReportedFault,
		gradePassingTrials(tierQuotedError),
		grade(has(endedByDeadline), tierQuotedError, Consistent, basisDeadline),
		grade(isWaitForOtherValue, tierQuotedError, Consistent, basisLateWrite),
		grade(has(endedInWait), tierQuotedError, Confirmed, basisEndedInWait),
		grade(has(followedByWork), tierQuotedError, Consistent, basisQuotedThenContinued),
		grade(matchAll(), tierQuotedError, Confirmed, basisQuotedError)),
	group(has(refutedByTrial),
		grade(has(staleReadUnused), tierRefuted, Refuted, basisStaleReadUnused),
		grade(matchAll(), tierRefuted, Refuted, basisRefuted)),
	group(isFault,
		gradePassingTrials(tierQuotedError),
		group(matchAll(has(lastObservation), hasEffect(effectUnknown, effectAvoided)),
			grade(has(followedByWork), tierLastError, Unconfirmed, basisLastThenContinued),
			grade(matchAll(), tierLastError, Consistent, basisLast)),
		grade(matchAll(hasEffect(effectNone), lacks(unsimulatedRequests)), tierSuspect, Unconfirmed, basisUnlinked),
		grade(hasKind(HalfApplied), tierLast, Consistent, basisLast),
		grade(matchAll(), tierPreceding, Unconfirmed, basisUnlinked)),
	// Some value of a constant input ends nearly every failure, so it ranks below a conflict that does.
	group(isPlainInput,
		grade(hasEffect(effectPassed), tierDependent, Consistent, basisMutationPasses),
		grade(hasEffect(effectAvoided), tierDependent, Consistent, basisAvoided)),
	gradePassingTrials(tierPassed),
	grade(matchAll(has(privateFileConflict), lacks(quotedInMessage)), tierSuspect, Unconfirmed, basisUnlinked),
	grade(hasEffect(effectAvoided), tierAvoided, Consistent, basisAvoided),
	grade(hasEffect(effectLine), tierDependent, Consistent, basisMissingValue),
	grade(hasEffect(effectMessage), tierNamed, Unconfirmed, basisPrinted),
	group(has(quotedInMessage),
		grade(isCycleOrAwaited, tierNamed, Consistent, basisNamed),
		grade(matchAll(hasEffect(effectUnknown), hasKind(Timeout)), tierNamed, Consistent, basisReportedTimeout),
		grade(hasEffect(effectUnknown), tierNamed, Unconfirmed, basisNamed)),
	grade(hasKind(UnknownOutcome, HalfApplied), tierLast, Consistent, basisLast),
	group(matchAll(has(lastObservation), hasEffect(effectUnknown)),
		grade(isCycleOrAwaited, tierLast, Consistent, basisLast),
		// Every shared key has a write before or after its last read, and nearness in time is no evidence.
		grade(hasKind(ObservedWrite), tierSuspect, Unconfirmed, basisUnlinked),
		grade(hasKind(EarlyRead, Reordering), tierLast, Unconfirmed, basisLast),
		grade(matchAll(), tierLast, Consistent, basisLast)),
	grade(isLead, tierPreceding, Unconfirmed, basisUnlinked),
	grade(matchAll(), tierSuspect, Unconfirmed, basisUnlinked),
}

func grade(test condition, rank tier, confidence Confidence, reason basis) rule {
	return rule{condition: test, verdict: verdict{rank, confidence, reason}}
}

func group(test condition, subrules ...rule) rule { return rule{condition: test, subrules: subrules} }

func gradePassingTrials(rank tier) rule {
	return group(hasEffect(effectPassed),
		grade(has(alternativeTrial), rank, Confirmed, basisAlternativePasses),
		grade(has(jointTrial), rank, Consistent, basisJointPasses),
		grade(matchAll(), rank, Consistent, basisMutationPasses))
}

func has(origin source) condition   { return func(f *finding) bool { return f.hasEvidence(origin) } }
func lacks(origin source) condition { return func(f *finding) bool { return !f.hasEvidence(origin) } }

func hasKind(kinds ...Kind) condition {
	return func(f *finding) bool { return slices.Contains(kinds, f.kind) }
}

func hasEffect(effects ...effect) condition {
	return func(f *finding) bool { return slices.Contains(effects, f.getEffect()) }
}

func matchAll(tests ...condition) condition {
	return func(f *finding) bool {
		return !slices.ContainsFunc(tests, func(test condition) bool { return !test(f) })
	}
}

func isFault(f *finding) bool          { return f.fault != nil }
func isIdleWait(f *finding) bool       { return f.fault != nil && f.fault.isIdleWait }
func feedsSymptom(f *finding) bool     { return f.feeds != nil }
func feedsFault(f *finding) bool       { return f.feeds.fault != nil }
func isPlainInput(f *finding) bool     { return f.kind == UnexpectedValue && len(f.notes) == 1 }
func isCycleOrAwaited(f *finding) bool { return f.isCycle || f.isAwaited }

// isLead excludes the cycles across two footprints that scripts with several common keys make by accident.
func isLead(f *finding) bool {
	return f.isAwaited || f.isCycle && (!f.isAcrossFootprints || f.hasEvidence(lastObservation))
}

func isReportedFault(f *finding) bool {
	return f.fault != nil && f.hasEvidence(quotedInMessage) && (f.hasEvidence(lastObservation) || !f.hasEvidence(refutedByTrial))
}

func isWaitForOtherValue(f *finding) bool {
	return f.kind == EarlyRead && f.fault.isWait && f.subject != nil && f.subject.Value.State == protocol.StateKnown
}

func applyRules(table []rule, found *finding) (decided verdict, isDecided bool) {
	for _, current := range table {
		if !current.condition(found) {
			continue
		}
		if current.subrules == nil {
			return current.verdict, true
		}
		decided, isDecided = applyRules(current.subrules, found)
		if isDecided {
			break
		}
	}
	return decided, isDecided
}

// getVerdict applies the rules, and then the limits of the finding's evidence.
func (f *finding) getVerdict() verdict {
	decided, _ := applyRules(rules, f) // the last rule matches all
	for _, known := range f.evidence {
		if known.limit != "" && decided.confidence.isAbove(known.limit) {
			decided.confidence = known.limit
		}
	}
	return decided
}

// getTier returns the tier of the finding's verdict.
func (f *finding) getTier() tier { return f.getVerdict().tier }

// sortFindings puts the best supported first: by tier, and then by generality. Their order decides the rest.
func sortFindings(findings []*finding) {
	ranks := make(map[*finding][2]int, len(findings))
	for _, found := range findings {
		ranks[found] = [2]int{int(found.getTier()), found.getGenerality()}
	}
	slices.SortStableFunc(findings, func(first, second *finding) int {
		return cmp.Or(ranks[first][0]-ranks[second][0], ranks[first][1]-ranks[second][1])
	})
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
