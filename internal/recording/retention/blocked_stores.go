package retention

// A script whose end is not saved keeps other runs, since it may yet fail. If its events wait for the space of those
// runs, full stores would never recover. So while all groups refuse saves and early expiry has no step left, such
// scripts release what they keep, the least useful first. A script that is known to have failed releases nothing.

import (
	"context"
	"maps"
	"slices"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
)

// releaseLevel says what unfinished scripts no longer keep. Each level includes the lower ones.
type releaseLevel int

const (
	releasesLostTails releaseLevel = iota + 1 // the runs that share nothing with their saved events
	releasesNeighbors
	releasesCauses
	// releasePassCount is the number of passes at one level, in which two stores agree on what it has released.
	releasePassCount = 4
)

// blockage describes stores that refuse saves, and have nothing else to expire. It is immutable.
type blockage struct {
	// passCount is the number of passes in a row in which nothing else could make room.
	passCount int
	// unfinished has the result of summarizeUnendedRun for each run that has been running or lost meanwhile.
	unfinished map[string]*recording.RunStatus
	// isWaiting has those of them whose rest a live host may hold.
	isWaiting map[string]bool
}

func (b *blockage) getLevel() releaseLevel {
	if b == nil {
		return 0
	}
	return min(releasesLostTails+releaseLevel((b.passCount-1)/releasePassCount), releasesCauses)
}

// isUnfinished reports whether some script of run has no saved end, and none is known to have failed.
func isUnfinished(run *recording.RunStatus) bool {
	return (run.IsRunning || run.HasLostHost) && !run.HasFailed && !run.IsMarked && !run.HasLostData
}

// isReleased reports whether f keeps no run for now.
func (i *index) isReleased(f *failure) bool {
	current := i.blockage.Load()
	return current != nil && f.isLostTail || current.getLevel() >= releasesNeighbors && current.isWaiting[f.owner.Name]
}

// isHoldReleased is isReleased for a hold.
func (i *index) isHoldReleased(hold *recording.Hold) bool {
	current, level := i.blockage.Load(), releasesNeighbors
	if hold.IsCausal {
		level = releasesCauses
	}
	return current.getLevel() >= level && current.isWaiting[hold.GetOwnerName()]
}

// updateBlockage follows queueEarlyRuns. It queues the runs that unfinished scripts have just released.
func (p *pass) updateBlockage(ctx context.Context) {
	if !p.assignment.isBlocked || !p.early.isAtMinimum {
		p.current.blockage.Store(nil)
		return
	}
	previous := p.current.blockage.Load()
	next := &blockage{passCount: 1, unfinished: map[string]*recording.RunStatus{}, isWaiting: map[string]bool{}}
	var released []string
	if previous != nil {
		next.passCount += previous.passCount
		maps.Copy(next.unfinished, previous.unfinished)
	}
	if next.passCount%releasePassCount == 1 {
		for _, name := range p.listUnendedRuns() {
			if status, isKnown := next.unfinished[name]; !isKnown || next.getLevel() != previous.getLevel() {
				next.unfinished[name], released = status, append(released, name)
			}
		}
	}
	liveHosts := p.catalog.FetchLiveHosts(ctx)
	for name, known := range next.unfinished {
		status := p.summarizeUnendedRun(ctx, name, known)
		next.unfinished[name] = status
		next.isWaiting[name] = status != nil && isUnfinished(status) && liveHosts.MayHaveRest(&status.Summary)
		if next.isWaiting[name] && previous != nil && !previous.isWaiting[name] {
			released = append(released, name)
		}
	}
	if p.current.blockage.Store(next); next.getLevel() != previous.getLevel() && len(released) > 0 {
		p.logger.Warn("the stores are full, so scripts without a saved end keep fewer other runs", "level", next.getLevel())
	}
	for _, name := range released {
		p.current.tree.Set(noticePrefix+getRunTopic(name), "1")
	}
}

// listUnendedRuns returns the runs that the index has as running or lost.
func (p *pass) listUnendedRuns() (names []string) {
	failedRuns := related.TreeIndex{Tree: p.current.tree, Prefix: failurePrefix}
	p.current.noteError(failedRuns.ScanInterval(getInterval(&recording.Filter{}), func(run related.Entry) {
		names = append(names, run.Name)
	}))
	return slices.DeleteFunc(names, func(name string) bool {
		known := p.current.findEntry(name)
		return known == nil || !known.Status.IsRunning && !known.Status.HasLostHost
	})
}

// summarizeUnendedRun returns the present status of a run, or nil if that is unknown. known is an earlier result.
// The index scans a run that is not sealed only a few times in a retention period, so it may lack a failure.
func (p *pass) summarizeUnendedRun(ctx context.Context, name string, known *recording.RunStatus) *recording.RunStatus {
	run, err := p.client.GetRun(ctx, name)
	if err != nil || !run.IsVerified || recording.CountMarks(run) > 0 {
		return nil
	} else if known != nil && known.Input == recording.HashRun(run) {
		return known
	}
	status, err := p.catalog.SummarizeRun(ctx, run)
	if err != nil {
		return nil
	}
	return &status
}
