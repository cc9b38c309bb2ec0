package retention

// A race has two sides, and by default each is its own run. A run is a neighbor of a failure if it was
// active at the same time and used one of the same peers, files or bound addresses. It is kept for as long as the failed run exists.
// Nothing is saved for that, so removing the failed run releases its neighbors.

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"path"
	"slices"
	"sort"
	"strings"
	"time"

	"reprise/internal/model/resource"
	"reprise/internal/recording"
)

const (
	// maxNeighborCount bounds the runs that one failure keeps. All scripts may share a database. Reused names
	// have a bound of their own: the listing does not say when their starts ran, so their rank means little.
	maxNeighborCount = 64
	// maxClockError is the difference between a host's clock and the stores' beyond which the host's is doubted.
	maxClockError = time.Minute
	dnsPort       = 53
	// weakKey is shared by the runs that conflict with a failure only through a parent directory or a socket's file name. They rank last.
	weakKey = "weak"
)

// systemSockets are the prefixes of sockets that libc and logging use, whatever a script does.
var systemSockets = []string{"/dev/log", "/var/run/nscd/", "/run/nscd/", "/run/systemd/", "/var/lib/sss/"}

// subject is a run, and by how much the stores' clocks were ahead of its host's when it ended, or 0 if that is unknown.
type subject struct {
	*recording.RunStatus
	clockOffset time.Duration
}

// failure is a run, or one script of a reused name, that has failed or may still do so.
type failure struct {
	subject
	intervals []recording.Interval
	peerKeys  map[string]bool
	resources resource.Set
	// ignoresClockOffsets says that it compares the times that the hosts have recorded.
	ignoresClockOffsets bool
	// ranksByStart says that the failed script precedes intervals, so that distances count from their Start.
	ranksByStart bool
}

// listLifetimesOf returns the intervals in which the failure takes run to have been active.
func (f *failure) listLifetimesOf(run subject) []recording.Interval {
	if f.ignoresClockOffsets {
		run.clockOffset = 0
	}
	return run.listLifetimes()
}

// newUncorrectedFailure returns a copy of f that ignores clock offsets. Data that reached the stores late, or was copied to new disks, looks like that
// of a host with a slow clock. The copy has neighbors of its own, so that such runs displace none of those that a listing shows.
func newUncorrectedFailure(f *failure) *failure {
	return &failure{subject{RunStatus: f.RunStatus}, f.intervals[:1], f.peerKeys, f.resources, true, f.ranksByStart}
}

// getPeerKey returns what two runs must have in common to share a peer, or "" if it does not count. A device
// is one peer on all its ports, but a port of the loopback interface is a service of its own.
func getPeerKey(peer string) string {
	address, err := netip.ParseAddrPort(peer)
	switch {
	case err != nil && slices.ContainsFunc(systemSockets, func(prefix string) bool { return strings.HasPrefix(peer, prefix) }), address.Port() == dnsPort:
		return ""
	case err != nil:
		return peer
	case address.Addr() == netip.IPv6Loopback(), address.Addr().Unmap().IsUnspecified():
		return fmt.Sprint("127.0.0.1:", address.Port())
	case address.Addr().Unmap().IsLoopback():
		return netip.AddrPortFrom(address.Addr().Unmap(), address.Port()).String()
	default:
		return address.Addr().Unmap().String()
	}
}

// getSocketNameKey returns a key that all paths of one Unix socket have in common, or "" for another peer.
func getSocketNameKey(peer string) string {
	if _, err := netip.ParseAddrPort(peer); err == nil || strings.HasPrefix(peer, "@") || getPeerKey(peer) == "" {
		return ""
	}
	return "*/" + path.Base(peer)
}

// listUses returns the resources of a run, with the bound addresses that its peers stand for.
func listUses(summary *recording.Summary) []resource.Use {
	uses := resource.ResolveRelativePaths(summary.Resources)
	for _, peer := range summary.Peers {
		if use, isCounted := resource.NewPeerUse(peer); isCounted {
			uses = append(uses, use)
		}
	}
	return uses
}

// listSharedKeys returns a key for each peer and resource through which a run may have raced with the failure.
func (f *failure) listSharedKeys(summary *recording.Summary) (keys []string) {
	for _, peer := range summary.Peers {
		if key := getPeerKey(peer); f.peerKeys[key] {
			keys = append(keys, key)
		}
	}
	uses := listUses(summary)
	for _, use := range uses {
		if f.resources.Conflicts(use) {
			keys = append(keys, fmt.Sprint(use.GetName()))
		}
	}
	hasSameSocketName := func(peer string) bool { return f.peerKeys[getSocketNameKey(peer)] }
	if len(keys) == 0 && (slices.ContainsFunc(uses, f.resources.ConflictsThroughParent) || slices.ContainsFunc(summary.Peers, hasSameSocketName)) {
		return []string{weakKey}
	}
	return keys
}

// addCorrected adds intervals as the stores' clocks would have shown them. Either version may be
// the true one, since events also arrive late after an outage.
func addCorrected(intervals []recording.Interval, clockOffset time.Duration) []recording.Interval {
	if clockOffset.Abs() <= maxClockError {
		return intervals
	}
	all := slices.Clone(intervals)
	for _, interval := range intervals {
		all = append(all, recording.Interval{Start: interval.Start.Add(clockOffset), End: interval.End.Add(clockOffset)})
	}
	return all
}

func overlaps(first, second []recording.Interval, margin time.Duration) bool {
	return slices.ContainsFunc(first, func(a recording.Interval) bool {
		return slices.ContainsFunc(second, func(b recording.Interval) bool { return a.Start.Sub(b.End) <= margin && b.Start.Sub(a.End) <= margin })
	})
}

func (s subject) listLifetimes() []recording.Interval {
	return addCorrected([]recording.Interval{{Start: s.StartTime, End: s.EndTime}}, s.clockOffset)
}

// needsMarkedEnds reports whether a run may grow without bound after its mark. Its lifetime would then favor later neighbors.
func needsMarkedEnds(run *recording.RunStatus) bool {
	return run.IsMarked && (run.HasRepeatedScript || run.SimilarScriptSpan > 0)
}

func (p policy) listFailures(run subject) (failures []*failure) {
	peerKeys, resources := map[string]bool{}, resource.NewSet(listUses(&run.Summary))
	for _, peer := range run.Peers {
		peerKeys[getPeerKey(peer)], peerKeys[getSocketNameKey(peer)] = true, true
	}
	delete(peerKeys, "")
	intervals := slices.Clip(run.Failures)
	for _, endTime := range run.MarkedEnds {
		intervals = append(intervals, recording.Interval{Start: run.StartTime, End: endTime})
	}
	addFailure := func(interval recording.Interval, ranksByStart bool) {
		failures = append(failures, &failure{run, addCorrected([]recording.Interval{interval}, run.clockOffset), peerKeys, resources, false, ranksByStart})
	}
	for _, interval := range intervals {
		addFailure(interval, false)
	}
	for _, window := range p.listStepWindows(run.RunStatus, intervals) {
		addFailure(window.Interval, window.followsFailure)
	}
	if len(failures) == 0 || !run.HasRepeatedScript || run.IsMarked && len(run.MarkedEnds) == 0 {
		lifetime := recording.Interval{Start: run.StartTime, End: run.EndTime}
		if len(run.Failures) > 0 && !run.IsMarked && run.Steps.End.IsZero() { // dated starts go on without end
			last := slices.MaxFunc(run.Failures, func(a, b recording.Interval) int { return a.End.Compare(b.End) })
			lifetime.End = getEarlier(run.EndTime, last.End.Add(p.retention))
		}
		addFailure(lifetime, false)
	}
	return failures
}

// findNeighbors returns, by the name of each neighbor among runs, the failures that keep it.
func (p policy) findNeighbors(runs []subject) map[string][]*failure {
	return selectAllNeighbors(p.findCandidates(runs))
}

// findCandidates returns, for each failure among runs, those that overlapped it and share a key with it.
func (p policy) findCandidates(runs []subject) map[*failure][]subject {
	type window struct {
		recording.Interval
		failure   *failure
		latestEnd time.Time // of this window and those before it
	}
	var windows []window
	for _, run := range runs {
		if !run.IsFailed() && !run.IsRunning || len(run.Peers)+len(run.Resources) == 0 {
			continue
		}
		for _, added := range p.listFailures(run) {
			for _, interval := range added.intervals {
				windows = append(windows, window{Interval: interval, failure: added, latestEnd: interval.End})
			}
		}
	}
	slices.SortFunc(windows, func(a, b window) int { return a.Start.Compare(b.Start) })
	for index := 1; index < len(windows); index++ {
		if previous := windows[index-1].latestEnd; previous.After(windows[index].End) {
			windows[index].latestEnd = previous
		}
	}
	margin, candidates := p.getOverlapMargin(), map[*failure][]subject{}
	for _, run := range runs {
		if run.staysAnyway() {
			continue
		}
		for _, lifetime := range run.listLifetimes() {
			count := sort.Search(len(windows), func(index int) bool { return windows[index].Start.Sub(lifetime.End) > margin })
			for index := count - 1; index >= 0 && lifetime.Start.Sub(windows[index].latestEnd) <= margin; index-- {
				other := windows[index].failure
				isNew := other.Name != run.Name && (len(candidates[other]) == 0 || candidates[other][len(candidates[other])-1].Name != run.Name)
				if isNew && lifetime.Start.Sub(windows[index].End) <= margin && len(other.listSharedKeys(&run.Summary)) > 0 {
					candidates[other] = append(candidates[other], run)
				}
			}
		}
	}
	return candidates
}

func selectAllNeighbors(candidates map[*failure][]subject) map[string][]*failure {
	neighbors := map[string][]*failure{}
	for other, runs := range candidates {
		for _, run := range other.selectNeighbors(runs) {
			neighbors[run.Name] = append(neighbors[run.Name], other)
		}
	}
	return neighbors
}

func (s subject) staysAnyway() bool {
	return !s.IsClean() && !s.HasRepeatedScript && !s.IsRunning
}

// isCandidate reports whether the failure may keep run, if they share a key.
func (p policy) isCandidate(f *failure, run subject) bool {
	return f.Name != run.Name && !run.staysAnyway() && overlaps(f.listLifetimesOf(run), f.intervals, p.getOverlapMargin())
}

// selectNeighbors returns those of the candidates that the failure keeps. It reuses their memory.
func (f *failure) selectNeighbors(candidates []subject) []subject {
	reused := slices.DeleteFunc(slices.Clone(candidates), func(run subject) bool { return !run.HasRepeatedScript })
	single := slices.DeleteFunc(candidates, func(run subject) bool { return run.HasRepeatedScript })
	return slices.Concat(f.selectClosest(single), f.selectClosest(reused))
}

// getDistance returns the time between the ends of run and of the failure.
func (f *failure) getDistance(run subject) time.Duration {
	distance := time.Duration(math.MaxInt64)
	for _, lifetime := range f.listLifetimesOf(run) {
		for _, interval := range f.intervals {
			failureTime := interval.End
			if f.ranksByStart {
				failureTime = interval.Start
			}
			distance = min(distance, lifetime.End.Sub(failureTime).Abs())
		}
	}
	return distance
}

// selectClosest applies maxNeighborCount. It prefers the runs that share a peer which few of the
// others use, such as a device, and then those that ended closest to a failure.
func (f *failure) selectClosest(runs []subject) []subject {
	if len(runs) <= maxNeighborCount {
		return runs
	}
	type rank struct {
		subject
		userCount int
		distance  time.Duration
	}
	userCounts, ranks := map[string]int{}, make([]rank, len(runs))
	for _, run := range runs {
		for _, key := range f.listSharedKeys(&run.Summary) {
			userCounts[key]++
		}
	}
	userCounts[weakKey] = math.MaxInt
	for index, run := range runs {
		ranks[index] = rank{run, math.MaxInt, f.getDistance(run)}
		for _, key := range f.listSharedKeys(&run.Summary) {
			ranks[index].userCount = min(ranks[index].userCount, userCounts[key])
		}
	}
	slices.SortFunc(ranks, func(a, b rank) int {
		return cmp.Or(cmp.Compare(a.userCount, b.userCount), cmp.Compare(a.distance, b.distance), cmp.Compare(a.Name, b.Name))
	})
	for index := range maxNeighborCount {
		runs[index] = ranks[index].subject
	}
	return runs[:maxNeighborCount]
}
