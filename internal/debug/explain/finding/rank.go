package finding

import (
	"cmp"
	"slices"
)

// Tier orders the kinds of evidence, from the strongest.
type Tier uint8

// The tiers. A finding below TierLead is never the cause.
const (
	tierConflictPasses Tier = iota // the failure goes away without the conflict, or the finding made the request that failed
	tierFaultPasses                // the failure goes away without the error, or the error ended the script
	TierReplyPasses                // the failure goes away with the reply of the passing starts
	tierReported                   // the script's message has the error
	TierAvoided                    // a replay without it gets past the failure
	tierLastError                  // no reply followed the error
	tierDependent                  // the failure depends on the reply in some way
	tierNamed                      // the script's message has the key or the value
	tierLast                       // no reply followed the conflict
	tierDeviation                  // the reply differs from those of the passing starts
	TierLead                       // a cycle or an error that nothing links to the failure
	tierSuspect                    // a single dependency that nothing links to the failure, or a result that passing starts had too
	tierRefuted
)

// Verdict is the rank and the grade of a finding.
type Verdict struct {
	tier       Tier
	Confidence Confidence
}

type condition func(*Finding) bool

// rule gives its verdict to the findings that meet its condition. If it has subrules, the first of those that is met decides.
type rule struct {
	condition condition
	verdict   Verdict
	subrules  []rule
}

// rules is the one table that ranks and grades findings. The first rule that gives a verdict counts.
// Being the last thing before the failure raises only a decoded conflict above Unconfirmed.
// Anything else needs a replay, a count or the message.
var rules = []rule{
	// Some other value of nearly any input avoids a failure, if only by leaving the script nothing to do.
	grade(matchAll(has(UsualInPassing, EndedEarly), lacks(EndedByException), lacks(RefutedByTrial)), tierSuspect, Unconfirmed),
	group(hasEffect(EffectPassed),
		grade(matchAll(has(VariesInPassing), hasKind(ObservedWrite, EarlyRead)), tierDependent, Consistent),
		gradePassingTrial(feedsSymptom, tierConflictPasses),
		gradePassingTrial(isFault, tierFaultPasses),
		group(isPlainInput,
			gradePassingTrial(has(DeviatesFromPassing), TierReplyPasses),
			grade(matchAll(), tierDependent, Consistent)),
		gradePassingTrial(matchAll(), tierConflictPasses)),
	grade(has(ExitIndependent), tierRefuted, Refuted),
	grade(feedsSymptom, tierConflictPasses, Consistent),
	grade(hasKind(ScriptError), tierFaultPasses, Consistent),
	grade(has(EndedByException), tierFaultPasses, Confirmed),
	// Another error like it may have failed the trial.
	grade(matchAll(isFault, has(RefutedByTrial), has(QuotedInMessage), has(LastObservation)), tierLast, Unconfirmed),
	grade(has(RefutedByTrial), tierRefuted, Refuted),
	grade(has(ToleratedInTrial), TierLead, Unconfirmed),
	group(isFault,
		grade(has(FollowedByWork, RetriedWithSuccess), TierLead, Unconfirmed),
		grade(has(QuotedInMessage, EndedInWait), tierReported, Consistent),
		grade(hasKind(Killed), tierLastError, Consistent),
		group(matchAll(has(LastObservation), hasEffect(EffectUnknown, EffectAvoided)),
			grade(has(DeviatesFromPassing), tierLastError, Consistent),
			grade(hasEffect(EffectAvoided), tierLastError, Consistent),
			grade(hasKind(KindError, Timeout, UnknownOutcome), tierLast, Unconfirmed),
			grade(matchAll(), tierLastError, Consistent)), // a decoded conflict explains the error
		grade(matchAll(hasEffect(EffectNone), lacks(UnsimulatedRequests)), tierSuspect, Unconfirmed),
		grade(has(DeviatesFromPassing), tierDeviation, Unconfirmed),
		grade(matchAll(), TierLead, Unconfirmed)),
	group(has(ChildError),
		grade(has(LastObservation), tierLast, Consistent),
		grade(matchAll(), TierLead, Unconfirmed)),
	grade(matchAll(has(PrivateFileConflict), lacks(QuotedInMessage)), tierSuspect, Unconfirmed),
	grade(matchAll(hasEffect(EffectAvoided), isPlainInput), tierDependent, Consistent),
	grade(hasEffect(EffectAvoided), TierAvoided, Consistent),
	group(matchAll(hasEffect(EffectUnknown), lacks(UnfollowedChange)),
		grade(matchAll(has(QuotedInMessage), isAnomaly), tierNamed, Consistent),
		grade(matchAll(has(QuotedInMessage), hasKind(Timeout)), tierNamed, Consistent),
		grade(matchAll(has(LastObservation), isAnomaly), tierLast, Consistent)),
	grade(matchAll(has(DeviatesFromPassing, QuotedInMessage), hasEffect(EffectUnknown)), tierDeviation, Unconfirmed),
	grade(isLead, TierLead, Unconfirmed),
	grade(matchAll(), tierSuspect, Unconfirmed),
}

func grade(test condition, rank Tier, confidence Confidence) rule {
	return rule{condition: test, verdict: Verdict{rank, confidence}}
}

func group(test condition, subrules ...rule) rule { return rule{condition: test, subrules: subrules} }

func has(origins ...Source) condition {
	return func(f *Finding) bool { return f.HasEvidence(origins...) }
}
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

func isPlainInput(f *Finding) bool { return f.Kind == UnexpectedValue && len(f.Notes) == 1 }
func isFault(f *Finding) bool      { return f.Fault != nil }
func feedsSymptom(f *Finding) bool { return f.Feeds != nil }

// isLead excludes what scripts with common keys do all the time: a write before a read, and a cycle across two footprints.
func isLead(f *Finding) bool {
	isUntested := f.GetEffect() != EffectNone && !f.HasEvidence(UnfollowedChange)
	return f.IsAwaited || f.IsCycle && !f.IsAcrossFootprints || f.Kind == UnknownOutcome ||
		isUntested && f.HasEvidence(LastObservation) && f.Kind != ObservedWrite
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
	case f.Kind == EarlyRead && f.IsOrdered: // a script that started afterward may only have repaired the state
		return 7
	case isPlainInput(f):
		return 8
	default:
		return 5
	}
}

// gradePassingTrial confirms a finding only if the changed reply was the one that its absence would have given.
func gradePassingTrial(test condition, rank Tier) rule {
	return group(test, grade(has(AlternativeTrial), rank, Confirmed), grade(matchAll(), rank, Consistent))
}

// isAnomaly accepts a cycle, and a single conflict whose result no passing start had.
func isAnomaly(f *Finding) bool {
	return f.IsCycle || f.IsAwaited || f.HasEvidence(DeviatesFromPassing) && !isPlainInput(f)
}
