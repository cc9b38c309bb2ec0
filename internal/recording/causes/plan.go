package causes

// This file decides what is looked up for each use of a start, and how much each use weighs.

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"reprise/internal/recording/activity"
)

const (
	// minWait is the time from which a request may have waited for another client.
	minWait = 250 * time.Millisecond
	// The rows that a lookup returns: all writers in which to find an interleaved pair, all users of a peer, or only the
	// nearest.
	historyRowCount, peerRowCount, nearRowCount = 1024, 256, 8
	// historyUseCount is the number of a failure's keys, and of its files, whose history is read.
	historyUseCount = 12
	// maxAliasCount is the number of peers with one key from which those are taken for different servers.
	maxAliasCount = 3
	maxPortCount  = 8
)

// probe is one lookup, and how its rows are rated.
type probe struct {
	activity.Lookup
	rateRows func(rows []activity.Row) []rating
	factor   float64
}

// followedUse is a use of the start that is being followed.
type followedUse struct {
	*activity.Use
	// isNamed says that the start's last output has a word that few of its other keys have.
	isNamed bool
	probes  []probe
}

// plan is the lookups for one start.
type plan struct {
	*selector
	owner *candidate
	// uses are sorted by descending importance.
	uses []followedUse
}

// getDecisiveTime returns when the start last learned something from the use. A connection may stay open for long after
// that.
func getDecisiveTime(use *activity.Use) activity.Time {
	switch {
	case use.Kind == activity.KindPeer:
		return cmp.Or(use.Wait.End, use.End)
	case use.HasFlag(activity.FlagImplied):
		return use.Start
	default:
		return use.End
	}
}

func (s *selector) newPlan(owner *candidate) *plan {
	p := &plan{selector: s, owner: owner}
	namedTargets := findNamedTargets(owner.summary)
	for index := range owner.summary.Uses {
		use := &owner.summary.Uses[index]
		p.uses = append(p.uses, followedUse{Use: use, isNamed: namedTargets[use.Target] || p.getFailureWeight(use) > 0})
	}
	slices.SortStableFunc(p.uses, func(a, b followedUse) int {
		return cmp.Or(compareBools(b.isNamed, a.isNamed), cmp.Compare(getDecisiveTime(b.Use), getDecisiveTime(a.Use)))
	})
	maxCount, counts := 24, map[[2]bool]int{}
	if owner == s.subject {
		maxCount = 400
	}
	for index := range p.uses {
		use := &p.uses[index]
		category := [2]bool{use.HasFlag(activity.FlagLocal), use.Kind == activity.KindPeer ||
			use.HasFlag(activity.FlagImplied)}
		if counts[category]++; counts[category] <= maxCount {
			use.probes = p.listProbes(use.Use, owner.isFailure && counts[category] <= historyUseCount)
		}
	}
	return p
}

func compareBools(a, b bool) int {
	if a == b {
		return 0
	} else if a {
		return 1
	}
	return -1
}

// findNamedTargets serves an audit that reads all keys and then reports one.
func findNamedTargets(summary *activity.Summary) map[string]bool {
	const maxTargetCount = 3
	targetsByToken, isNamed := map[uint32][]string{}, map[string]bool{}
	for _, use := range summary.Uses {
		activity.VisitTokens(use.Target, func(token uint32) bool {
			targets := targetsByToken[token]
			if len(targets) <= maxTargetCount && slices.Contains(summary.MessageTokens, token) &&
				!slices.Contains(targets, use.Target) {
				targetsByToken[token] = append(targets, use.Target)
			}
			return true
		})
	}
	for _, targets := range targetsByToken {
		for _, target := range targets {
			isNamed[target] = isNamed[target] || len(targets) <= maxTargetCount
		}
	}
	return isNamed
}

func (p *plan) getFailureWeight(use *activity.Use) float64 {
	return p.failureWeights[activity.NewWriteTerm(use.Target, use.Peer)]
}

func (p *plan) listProbes(use *activity.Use, needsHistory bool) []probe {
	r := &rater{use: use, interval: use.Interval, window: use.Interval, tokens: use.Tokens, isFailure: p.owner.isFailure}
	if p.owner == p.subject {
		r.interval.End = min(use.End, max(p.Until, use.Start))
	}
	if r.window.End = r.interval.End; p.owner.isFailure {
		r.window.Start = min(use.Start, max(p.owner.Lifetime.Start, use.Start.Add(-time.Hour)))
	}
	if use.ReadTime == 0 && use.Kind != activity.KindPeer { // a blind write depends on no earlier one
		r.tokens, needsHistory = nil, false
	} else if needsHistory {
		r.tokens = slices.Concat(use.Tokens, p.owner.summary.MessageTokens)
	}
	switch {
	case use.HasFlag(activity.FlagSession):
		return p.listSessionProbes(r)
	case use.Kind == activity.KindPeer:
		return p.listPeerProbes(r, needsHistory)
	case use.HasFlag(activity.FlagImplied) && use.ReadTime == 0 && strings.HasPrefix(use.Target, "/"):
		return nil // many scripts log to one file, or create files in one directory
	case use.HasFlag(activity.FlagLocal):
		return p.listFileProbes(r, needsHistory)
	default:
		return p.listKeyProbes(r, needsHistory)
	}
}

// newLookup selects the latest rows of term, of any age.
func (r *rater) newLookup(term activity.Term, needsHistory bool) activity.Lookup {
	lookup := activity.Lookup{Term: term, Interval: activity.Interval{End: r.interval.End}, Limit: nearRowCount,
		LaterLimit: laterRowCount}
	if needsHistory {
		lookup.Limit, lookup.Tokens = historyRowCount, r.tokens
	}
	if r.use.Kind != activity.KindPeer {
		lookup.Fields = r.use.Fields
	}
	return lookup
}

func (p *plan) listSessionProbes(r *rater) []probe {
	if r.use.HasFlag(activity.FlagImplied) && p.owner != p.subject {
		return nil
	}
	lookup := activity.Lookup{Term: activity.NewWriteTerm(r.use.Target, r.use.Peer), Limit: peerRowCount}
	lookup.Interval = r.use.Widen(activity.LaterMargin)
	return []probe{{lookup, r.rateSessions, 1}}
}

func (p *plan) listKeyProbes(r *rater, needsHistory bool) []probe {
	const maxClassCount = 16
	use := r.use
	inNamespace := r.newLookup(activity.NewNamespacePrefix(use.Namespace), needsHistory)
	inNamespace.MaxTermCount, inNamespace.Target, inNamespace.IsRange = maxClassCount, use.Target,
		use.Kind == activity.KindRange
	if inNamespace.IsRange {
		return []probe{{inNamespace, r.rateWriters, 0.8}}
	}
	probes := []probe{{r.newLookup(activity.NewWriteTerm(use.Target, use.Peer), needsHistory), r.rateWriters, 1}}
	if use.Namespace == 0 {
		return probes
	}
	inNamespace.ExcludedTerm = activity.NewClassTerm(use.Namespace, use.Class)
	// One server may have several addresses, a proxy or a replica.
	onOtherPeers := r.newLookup(activity.NewWriteTerm(use.Target, ""), false)
	onOtherPeers.MaxTermCount, onOtherPeers.ExcludedTerm = maxAliasCount, probes[0].Term
	return append(probes, probe{inNamespace, r.rateWriters, 0.5}, probe{onOtherPeers, r.rateWriters, 0.25})
}

func (p *plan) listFileProbes(r *rater, needsHistory bool) (probes []probe) {
	use := r.use
	if use.Kind == activity.KindKey {
		probes = append(probes, probe{r.newLookup(activity.NewWriteTerm(use.Target, use.Peer), needsHistory), r.rateWriters,
			1})
	}
	if use.Namespace == 0 || !p.owner.isFailure {
		return probes
	}
	probes = append(probes, probe{r.newLookup(activity.NewClassTerm(use.Namespace, activity.RangeClass), false),
		r.rateCoarse, 1})
	if needsHistory {
		anyFile := activity.NewClassTerm(activity.HashHostFiles(p.owner.Host), activity.RangeClass)
		probes = append(probes, probe{r.newLookup(anyFile, false), r.rateCoarse, 0.5})
	}
	if use.HasFlag(activity.FlagCoarse) && use.ReadTime != 0 { // only the name of the file is known
		probes = append(probes, probe{r.newLookup(activity.NewClassTerm(use.Namespace, 0), false), r.rateWriters, 1})
	} else if !use.HasFlag(activity.FlagImplied) { // it may be on a network file system, or under another mount point
		elsewhere := r.newLookup(activity.NewClassTerm(use.Namespace, 0), false)
		elsewhere.Limit, elsewhere.LaterLimit = 2, 0
		probes = append(probes, probe{elsewhere, r.rateWriters, 0.2})
	}
	return probes
}

func (p *plan) listPeerProbes(r *rater, needsHistory bool) []probe {
	use := r.use
	probes := []probe{{r.newLookup(activity.NewCoarseTerm(use.Peer), false), r.rateCoarse, 1}}
	probes[0].Limit = peerRowCount
	if needsHistory {
		probes = append(probes, probe{r.newLookup(activity.NewCoarseTerm(activity.AnyPeer), false), r.rateCoarse, 0.5})
	}
	if use.HasFlag(activity.FlagRefused) || use.Wait.GetLength() >= minWait {
		during := activity.Lookup{Term: activity.NewPeerTerm(use.Peer), Interval: use.Wait.Widen(clockMargin),
			Limit: peerRowCount}
		probes = append(probes, probe{during, r.rateUsersDuringWait, 1})
	}
	// The failure has rated these users.
	if !p.owner.isFailure && p.getFailureWeight(use) > 0 && use.Overlaps(p.subject.Lifetime) {
		return probes
	}
	if !use.HasFlag(activity.FlagOpaque | activity.FlagCoarse) {
		return append(probes, probe{r.newLookup(activity.NewOpaqueTerm(use.Peer), false), r.rateOpaqueUsers, 0.3})
	}
	users := r.newLookup(activity.NewPeerTerm(use.Peer), needsHistory)
	users.Limit = min(users.Limit, peerRowCount)
	probes = append(probes, probe{users, r.rateOpaqueUsers, 1})
	// A device has one state behind all its ports.
	if address, err := netip.ParseAddrPort(use.Peer); err == nil && p.owner.isFailure && !p.isLoopbackAlias(address) {
		prefix := activity.NewPeerTerm(use.Peer[:strings.LastIndexByte(use.Peer, ':')+1])
		otherPorts := activity.Lookup{Term: prefix, MaxTermCount: maxPortCount, ExcludedTerm: users.Term, Interval: r.window,
			Limit: nearRowCount}
		probes = append(probes, probe{otherPorts, r.rateOpaqueUsers, 0.2})
	}
	return probes
}

// isLoopbackAlias reports whether address repeats a peer on the owner's loopback interface. The other ports of that
// host belong to unrelated servers.
func (p *plan) isLoopbackAlias(address netip.AddrPort) bool {
	peer := fmt.Sprint("127.0.0.1:", address.Port(), "@", p.owner.Host)
	return slices.ContainsFunc(p.owner.summary.Uses, func(use activity.Use) bool {
		return use.Kind == activity.KindPeer && use.Peer == peer
	})
}

func (p *plan) appendLookups(lookups []activity.Lookup) []activity.Lookup {
	for _, use := range p.uses {
		for _, next := range use.probes {
			lookups = append(lookups, next.Lookup)
		}
	}
	return lookups
}

func (p *plan) isIgnored(row activity.Row) bool {
	return row.ID == p.subject.ID || row.ID == p.owner.ID ||
		row.HasFlag(activity.FlagCoarse) && slices.Contains(p.DecodedRuns, row.Target)
}

// getSessionPeer returns the Peer of the server of a use with activity.FlagSession.
func getSessionPeer(session *activity.Use) string {
	_, peer, _ := strings.Cut(session.Target, " ")
	return peer
}

// findSessionPeers returns the SSH servers on which the owner has started a recorded script. Their other clients are
// unrelated to it.
func (p *plan) findSessionPeers(matches []activity.Matches) map[string]bool {
	hasScript := map[string]bool{}
	for _, found := range matches[:len(p.appendLookups(nil))] {
		for index := range found.Rows {
			if row := &found.Rows[index]; row.HasFlag(activity.FlagSession) && row.HasFlag(activity.FlagImplied) {
				hasScript[getSessionPeer(&row.Use)] = true
			}
		}
	}
	return hasScript
}

// rateMatches takes the answers to appendLookups from the start of matches, and returns the rest.
func (p *plan) rateMatches(matches []activity.Matches) []activity.Matches {
	isSessionPeer := p.findSessionPeers(matches)
	rank := 0 // counts only the uses that another start may have influenced
	for _, use := range p.uses {
		weight, bestRating := p.computeWeight(&use, rank), 0.0
		for _, next := range use.probes {
			found := matches[0]
			if matches = matches[1:]; found.HasMoreTerms && next.MaxTermCount <= maxPortCount || isSessionPeer[use.Peer] {
				continue
			}
			rows := slices.DeleteFunc(found.Rows, p.isIgnored)
			for _, rated := range next.rateRows(rows) {
				score := p.owner.Score * weight * next.factor * rated.value
				if p.owner.isFailure && rated.isFailedSession() {
					score = p.owner.Score
				}
				rated.isConcurrent = rated.isConcurrent && next.factor >= 0.5
				if p.owner.isFailure && found.HasMoreRows && rated.isConcurrent && rated.ID == rows[len(rows)-1].ID {
					p.omissions.Add(activity.OmissionLimit)
				}
				p.addCandidate(rated, score, p.owner.isFailure)
				bestRating = max(bestRating, next.factor*rated.value)
			}
		}
		if bestRating >= 0.5 {
			rank++
		}
		if term := activity.NewWriteTerm(use.Target, use.Peer); p.owner.isFailure && use.Kind != activity.KindRange &&
			bestRating > 0 {
			p.failureWeights[term] = max(p.failureWeights[term], weight)
		}
	}
	return matches
}

func (p *plan) computeWeight(use *followedUse, rank int) float64 {
	weight := max(decay(rank, 4), 0.15)
	switch {
	case p.owner.isFailure:
		return weight
	case use.Kind == activity.KindKey && p.getFailureWeight(use.Use) > 0 || use.WriteTime != 0 && use.ReadTime != 0:
		return 0.8
	default:
		return 0.5 * weight
	}
}
