package finding

import (
	"cmp"
	"slices"

	"reprise/internal/analysis/protocol"
)

// Tier orders the kinds of evidence, from the strongest.
type Tier uint8

// The tiers. A finding below TierPreceding is never the cause.
const (
	tierPassed      Tier = iota // the failure goes away without the finding, or the finding made the request that failed
	TierQuotedError             // the message quotes the error, or the failure goes away without it
	TierAvoided
	TierLastError
	tierDependent // the failure depends on the reply in some way
	TierNamed
	TierLast
	tierIdleWait
	tierRemaining // a program failed for an unknown reason
	TierPreceding // a cycle or an error that nothing links to the failure
	tierSuspect   // a single dependency that nothing links to the failure
	tierRefuted
)

// Basis names the evidence that decides a verdict. Each has one sentence in the text.
type Basis uint8

// The bases of a verdict.
const (
	BasisUnlinked Basis = iota
	BasisAbortedTransaction
	BasisSentInFailedRequest
	BasisPrecedesFailedRequest
	BasisFeedsLaterRequests
	BasisDefect
	BasisPassesDespite
	BasisRefuted
	BasisStaleReadUnused
	BasisTolerated
	BasisLaterConflict
	BasisChildError
	BasisAlternativePasses
	BasisJointPasses
	BasisMutationPasses
	BasisPassingReply
	BasisPassingReplies
	BasisEarlierReply
	BasisDeadline
	BasisLateWrite
	BasisEndedInWait
	BasisQuotedThenContinued
	BasisRaisedError
	BasisQuotedError
	BasisExitStatusIgnored
	BasisFollowsMessage
	BasisLastThenContinued
	BasisLast
	BasisAvoided
	BasisMissingValue
	BasisPrinted
	BasisReportedTimeout
	BasisNamed
)

// Verdict is the rank and the grade of a finding.
type Verdict struct {
	tier       Tier
	Confidence Confidence
	Basis      Basis
}

type condition func(*Finding) bool

// rule gives its verdict to the findings that meet its condition. If it has subrules, the first of those that is met decides.
type rule struct {
	condition condition
	verdict   Verdict
	subrules  []rule
}

// rules is the one table that ranks and grades findings. The first rule that gives a verdict counts.
// None gives Confirmed; see isConfirmed.
var rules = []rule{
	group(feedsSymptom,
		grade(isFault, tierPassed, Consistent, BasisAbortedTransaction),
		grade(has(SentInFailedRequest), tierPassed, Consistent, BasisSentInFailedRequest),
		grade(feedsFault, tierPassed, Consistent, BasisPrecedesFailedRequest),
		grade(matchAll(), tierPassed, Consistent, BasisFeedsLaterRequests)),
	grade(has(EarlierReplyTrial), tierDependent, Consistent, BasisEarlierReply),
	group(has(PassingReplyTrial),
		grade(has(JointTrial), tierDependent, Consistent, BasisPassingReplies),
		grade(matchAll(), tierDependent, Consistent, BasisPassingReply)),
	grade(hasKind(ScriptError), TierQuotedError, Consistent, BasisDefect),
	group(has(ExitIndependent),
		grade(hasEffect(EffectUnknown), tierRefuted, Refuted, BasisPassesDespite),
		grade(matchAll(), tierRefuted, Refuted, BasisRefuted)),
	grade(has(LaterConflictUntested), TierPreceding, Unconfirmed, BasisLaterConflict),
	group(lacks(RefutedByTrial),
		grade(has(ToleratedInTrial), TierPreceding, Unconfirmed, BasisTolerated),
		group(hasEffect(EffectUnknown, EffectNone),
			grade(has(ExitStatusIgnored), TierPreceding, Unconfirmed, BasisExitStatusIgnored),
			grade(has(FollowsMessage), TierPreceding, Unconfirmed, BasisFollowsMessage)),
		group(matchAll(has(ProbablyHandled), hasEffect(EffectUnknown, EffectNone)),
			grade(hasKind(ObservedWrite), tierSuspect, Unconfirmed, BasisUnlinked),
			grade(matchAll(), TierPreceding, Unconfirmed, BasisUnlinked))),
	grade(matchAll(has(ChildError), lacks(LastObservation)), tierRemaining, Unconfirmed, BasisChildError),
	group(isIdleWait,
		grade(has(KilledByOtherScript), TierNamed, Consistent, BasisLast),
		grade(matchAll(), tierIdleWait, Consistent, BasisLast)),
	group(isReportedFault,
		gradePassingTrials(TierQuotedError),
		grade(has(EndedByDeadline), TierQuotedError, Consistent, BasisDeadline),
		grade(isWaitForOtherValue, TierQuotedError, Consistent, BasisLateWrite),
		grade(has(EndedInWait), TierQuotedError, Consistent, BasisEndedInWait),
		grade(has(FollowedByWork), TierQuotedError, Unconfirmed, BasisQuotedThenContinued),
		grade(has(EndedScript), TierQuotedError, Consistent, BasisRaisedError),
		grade(matchAll(), TierQuotedError, Consistent, BasisQuotedError)),
	group(has(RefutedByTrial),
		grade(has(StaleReadUnused), tierRefuted, Refuted, BasisStaleReadUnused),
		grade(matchAll(), tierRefuted, Refuted, BasisRefuted)),
	group(isFault,
		gradePassingTrials(TierQuotedError),
		group(matchAll(has(LastObservation), hasEffect(EffectUnknown, EffectAvoided)),
			grade(has(FollowedByWork), TierLastError, Unconfirmed, BasisLastThenContinued),
			grade(matchAll(), TierLastError, Consistent, BasisLast)),
		grade(matchAll(hasEffect(EffectNone), lacks(UnsimulatedRequests)), tierSuspect, Unconfirmed, BasisUnlinked),
		grade(hasKind(HalfApplied), TierLast, Consistent, BasisLast),
		grade(matchAll(), TierPreceding, Unconfirmed, BasisUnlinked)),
	// Some value of a constant input ends nearly every failure, so it ranks below a conflict that does.
	group(isPlainInput,
		grade(hasEffect(EffectPassed), tierDependent, Consistent, BasisMutationPasses),
		grade(hasEffect(EffectAvoided), tierDependent, Consistent, BasisAvoided)),
	gradePassingTrials(tierPassed),
	grade(matchAll(has(PrivateFileConflict), lacks(QuotedInMessage)), tierSuspect, Unconfirmed, BasisUnlinked),
	grade(hasEffect(EffectAvoided), TierAvoided, Consistent, BasisAvoided),
	grade(hasEffect(EffectLine), tierDependent, Consistent, BasisMissingValue),
	grade(hasEffect(EffectMessage), TierNamed, Unconfirmed, BasisPrinted),
	group(has(QuotedInMessage),
		grade(isCycleOrAwaited, TierNamed, Consistent, BasisNamed),
		grade(matchAll(hasEffect(EffectUnknown), hasKind(Timeout)), TierNamed, Consistent, BasisReportedTimeout),
		grade(hasEffect(EffectUnknown), TierNamed, Unconfirmed, BasisNamed)),
	grade(hasKind(UnknownOutcome, HalfApplied), TierLast, Consistent, BasisLast),
	group(matchAll(has(LastObservation), hasEffect(EffectUnknown)),
		grade(isCycleOrAwaited, TierLast, Consistent, BasisLast),
		// Every shared key has a write before or after its last read, and nearness in time is no evidence.
		grade(hasKind(ObservedWrite), tierSuspect, Unconfirmed, BasisUnlinked),
		grade(hasKind(EarlyRead, Reordering), TierLast, Unconfirmed, BasisLast),
		grade(matchAll(), TierLast, Consistent, BasisLast)),
	grade(isLead, TierPreceding, Unconfirmed, BasisUnlinked),
	grade(matchAll(), tierSuspect, Unconfirmed, BasisUnlinked),
}

func grade(test condition, rank Tier, confidence Confidence, reason Basis) rule {
	return rule{condition: test, verdict: Verdict{rank, confidence, reason}}
}

func group(test condition, subrules ...rule) rule { return rule{condition: test, subrules: subrules} }

func gradePassingTrials(rank Tier) rule {
	return group(hasEffect(EffectPassed),
		grade(has(AlternativeTrial), rank, Consistent, BasisAlternativePasses),
		grade(has(JointTrial), rank, Consistent, BasisJointPasses),
		grade(matchAll(), rank, Consistent, BasisMutationPasses))
}

func has(origin Source) condition   { return func(f *Finding) bool { return f.HasEvidence(origin) } }
func lacks(origin Source) condition { return func(f *Finding) bool { return !f.HasEvidence(origin) } }

func hasKind(kinds ...Kind) condition {
	return func(f *Finding) bool { return slices.Contains(kinds, f.Kind) }
}

func hasEffect(effects ...Effect) condition {
	return func(f *Finding) bool { return slices.Contains(effects, f.GetEffect()) }
}

func matchAll(tests ...condition) condition {
	return func(f *Finding) bool {
		return !slices.ContainsFunc(tests, func(test condition) bool { return !test(f) })
	}
}

func isFault(f *Finding) bool          { return f.Fault != nil }
func isIdleWait(f *Finding) bool       { return f.Fault != nil && f.Fault.IsIdleWait }
func feedsSymptom(f *Finding) bool     { return f.Feeds != nil }
func feedsFault(f *Finding) bool       { return f.Feeds.Fault != nil }
func isPlainInput(f *Finding) bool     { return f.Kind == UnexpectedValue && len(f.Notes) == 1 }
func isCycleOrAwaited(f *Finding) bool { return f.IsCycle || f.IsAwaited }

// isLead excludes the cycles across two footprints that scripts with several common keys make by accident.
func isLead(f *Finding) bool {
	return f.IsAwaited || f.IsCycle && (!f.IsAcrossFootprints || f.HasEvidence(LastObservation))
}

func isReportedFault(f *Finding) bool {
	return f.Fault != nil && f.HasEvidence(QuotedInMessage) && (f.HasEvidence(LastObservation) || !f.HasEvidence(RefutedByTrial))
}

func isWaitForOtherValue(f *Finding) bool {
	return f.Kind == EarlyRead && f.Fault.IsWait && f.Subject != nil && f.Subject.Value.State == protocol.StateKnown
}

func applyRules(table []rule, found *Finding) (decided Verdict, isDecided bool) {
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

// GetVerdict applies the rules, and then the limits of the finding's evidence.
func (f *Finding) GetVerdict() Verdict {
	decided, _ := applyRules(rules, f) // the last rule matches all
	if f.isConfirmed(decided.Basis) {
		decided.Confidence = Confirmed
	}
	for _, known := range f.Evidence {
		if known.Limit != "" && decided.Confidence.isAbove(known.Limit) {
			decided.Confidence = known.Limit
		}
	}
	return decided
}

// GetTier returns the tier of the finding's verdict.
func (f *Finding) GetTier() Tier { return f.GetVerdict().tier }

// SortFindings puts the best supported first: by tier, and then by generality. Their order decides the rest.
func SortFindings(findings []*Finding) {
	ranks := make(map[*Finding][2]int, len(findings))
	for _, found := range findings {
		ranks[found] = [2]int{int(found.GetTier()), found.GetGenerality()}
	}
	slices.SortStableFunc(findings, func(first, second *Finding) int {
		return cmp.Or(ranks[first][0]-ranks[second][0], ranks[first][1]-ranks[second][1])
	})
}

// GetGenerality is lower for a finding that explains more. Wrong writes explain the reads that see
// them, a cycle on one footprint is less likely an accident than one across two, and any cycle less than a single dependency.
func (f *Finding) GetGenerality() int {
	switch {
	case f.Kind == ScriptError:
		return 0
	case f.Kind == NonRepeatableRead || f.Kind == PhantomRead:
		return 3
	case f.Kind == ReadSkew:
		return 4
	case f.IsAcrossFootprints:
		return 2
	case f.Fault != nil || f.IsCycle:
		return 1
	case f.Kind == ObservedWrite:
		return 6
	default:
		return 5
	}
}
