package retention

// A script whose end is not saved keeps other runs, since it may yet fail. If its events wait for the space of those
// runs, full stores would never recover. So while all groups refuse saves and early expiry has no step left, such
// scripts release what they keep, the least useful first. A script that is known to have failed releases nothing.

import (
	"context"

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
	liveHosts recording.LiveHosts
}

func (b *blockage) getLevel() releaseLevel {
	if b == nil {
		return 0
	}
	return min(releasesLostTails+releaseLevel((b.passCount-1)/releasePassCount), releasesCauses)
}

// isWaiting reports whether owner has no known failure, and the rest of it may be waiting for space.
func (b *blockage) isWaiting(owner *recording.RunStatus) bool {
	hasFailed := owner.HasFailed || owner.IsMarked || owner.HasLostData
	return !hasFailed && (owner.IsRunning || owner.HasLostHost) && b.liveHosts.MayHaveRest(&owner.Summary)
}

// isReleased reports whether f keeps no run for now.
func (i *index) isReleased(f *failure) bool {
	current := i.blockage.Load()
	return current != nil && f.isLostTail || current.getLevel() >= releasesNeighbors && current.isWaiting(f.owner)
}

// isHoldReleased is isReleased for a hold of owner.
func (i *index) isHoldReleased(hold *recording.Hold, owner *entry) bool {
	current, level := i.blockage.Load(), releasesNeighbors
	if hold.IsCausal {
		level = releasesCauses
	}
	return current.getLevel() >= level && owner.Status.Input == owner.Input && current.isWaiting(&owner.Status)
}

// updateBlockage follows queueEarlyRuns. At each new level it queues the runs that unfinished scripts have kept.
func (p *pass) updateBlockage(ctx context.Context) {
	if !p.assignment.isBlocked || !p.early.isAtMinimum {
		p.current.blockage.Store(nil)
		return
	}
	previous, next := p.current.blockage.Load(), &blockage{passCount: 1, liveHosts: p.catalog.FetchLiveHosts(ctx)}
	if previous != nil {
		next.passCount += previous.passCount
	}
	p.current.blockage.Store(next)
	if next.getLevel() == previous.getLevel() && len(next.liveHosts) <= len(previous.liveHosts) {
		return
	}
	p.logger.Warn("the stores are full, so scripts without a saved end keep fewer other runs", "level", next.getLevel())
	var names []string
	failedRuns := related.TreeIndex{Tree: p.current.tree, Prefix: failurePrefix}
	p.current.noteError(failedRuns.ScanInterval(getInterval(&recording.Filter{}), func(run related.Entry) {
		names = append(names, run.Name)
	}))
	for _, name := range names {
		if known := p.current.findEntry(name); known != nil && (known.Status.IsRunning || known.Status.HasLostHost) {
			p.current.tree.Set(noticePrefix+getRunTopic(name), "1")
		}
	}
}
