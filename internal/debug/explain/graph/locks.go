package graph

import (
	"math"
	"slices"

	"reprise/internal/analysis/protocol"
)

// LockInterval is the time for which an actor believed that it held a lock.
type LockInterval struct {
	Acquisition *Operation
	// Release is the holder's own, or nil.
	Release *Operation
}

// GetEndPosition returns the position of the release, or math.MaxInt.
func (l *LockInterval) GetEndPosition() int {
	if l.Release == nil {
		return math.MaxInt
	}
	return l.Release.Position
}

// findLockIntervals sets LockHolds, and the locks of each request.
func (g *Graph) findLockIntervals() {
	const maxHeldCount = 64 // keys that were created as locks are, and never deleted, pile up
	heldByScript := map[int][]*LockInterval{}
	for _, current := range g.Requests {
		script := g.GetScriptIndex(current.ID.Process)
		held := heldByScript[script]
		current.Locks = held
		for _, own := range current.Operations {
			isAcquisition := own.Kind == protocol.KindLock && own.Outcome == protocol.OutcomeAcknowledged
			if !isAcquisition && !own.IsRelease() {
				continue
			}
			held = slices.DeleteFunc(slices.Clone(held), func(interval *LockInterval) bool {
				// A lock of the kernel or of a transaction is released by its owner, whichever process or thread does that.
				isOwner := g.IsSameActor(interval.Acquisition.Request, current) ||
					current.Sent == nil && interval.Acquisition.ID.Process == current.ID.Process &&
						interval.Acquisition.Connection == current.Connection && !current.IsFile
				if own.Kind == protocol.KindUnlock {
					isOwner = own.IsFile || interval.Acquisition.ID.Process == current.ID.Process &&
						interval.Acquisition.Connection == current.Connection
				}
				if isOwner && own.ChannelID == interval.Acquisition.ChannelID && (own.Target == interval.Acquisition.Target ||
					!isAcquisition && !own.IsOnLock() && MayOverlap(own, interval.Acquisition)) {
					interval.Release = own
				}
				return interval.Release != nil
			})
			if isAcquisition {
				g.LockHolds = append(g.LockHolds, &LockInterval{Acquisition: own})
				held = append(held[max(len(held)-maxHeldCount+1, 0):], g.LockHolds[len(g.LockHolds)-1])
			}
		}
		heldByScript[script] = held
	}
}

// ListLockHolds returns the part of LockHolds that was acquired from startPosition on and before endPosition.
func (g *Graph) ListLockHolds(startPosition, endPosition int) []*LockInterval {
	comparePosition := func(held *LockInterval, position int) int { return held.Acquisition.Position - position }
	start, _ := slices.BinarySearchFunc(g.LockHolds, startPosition, comparePosition)
	end, _ := slices.BinarySearchFunc(g.LockHolds, endPosition, comparePosition)
	return g.LockHolds[start:max(start, end)]
}

// FindCommonLock returns the intervals of one lock that the actors of two requests each believed to hold.
func (g *Graph) FindCommonLock(first, second *Request) (firstHold, secondHold *LockInterval) {
	for _, firstHold := range first.Locks {
		for _, secondHold := range second.Locks {
			one, other := firstHold.Acquisition, secondHold.Acquisition
			if one != other && one.ChannelID == other.ChannelID && one.Target == other.Target && !one.IsWide() && !one.IsUncertain &&
				g.IsSameActor(one.Request, first) && g.IsSameActor(other.Request, second) {
				return firstHold, secondHold
			}
		}
	}
	return nil, nil
}

// IsProtected reports whether a lock kept two requests apart.
func (g *Graph) IsProtected(earlier, later *Request) bool {
	first, second := g.FindCommonLock(earlier, later)
	// A lock does not protect a read from a snapshot that was taken before the lock was granted.
	isStale := later.snapshotPosition <= earlier.Position && later.HasSnapshotRead()
	return first != nil && first.GetEndPosition() <= second.Acquisition.Position && !isStale
}
