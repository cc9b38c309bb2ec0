package agent

// An outage leaves one run for each start, and so does the spool of an earlier agent. While its scripts run, such a run
// is deferred: it spools, but neither sends nor retries. Once they have ended and all is on the disk, a run needs one
// of a bounded number of slots to keep its streams. Any other is parked (parked_runs.go) until it gets a slot.

import (
	"maps"
	"slices"
	"time"
)

const (
	// maxSendingRunCount bounds the memory for spool files, and keeps a link with 80 ms per round trip busy.
	maxSendingRunCount = 256
	// minSendingRunCount bounds the retries while the stores answer, but save nothing.
	minSendingRunCount = 8
	// maxDeferredRunCount bounds the memory of the backlog, which is about 1 kB for each run.
	maxDeferredRunCount = 1 << 15
	// sendingTimeout is how long a run keeps its slot without progress, so that one which cannot be saved delays no other.
	// It doubles each time, so that a large segment gets across any link in the end.
	sendingTimeout = 10 * time.Second
)

// backlog belongs to the drain loop.
type backlog struct {
	deferred []*run       // oldest first
	parked   []*parkedRun // likewise
	sending  map[*run]*sendingSlot
	// closedSlotCount is the part of maxSendingRunCount that is unused since runs have timed out.
	closedSlotCount int
}

type sendingSlot struct {
	progress     int64 // the latest result of countProgress
	progressTime time.Time
}

func (b *backlog) countRuns() int { return len(b.deferred) + len(b.parked) }

// deferRun takes a run that has sent nothing.
func (b *backlog) deferRun(r *run) {
	if !r.isDeferred.Swap(true) {
		b.deferred = append(b.deferred, r)
	}
}

// moveToFront makes parked, which is in b.parked, the next to get a slot.
func (b *backlog) moveToFront(parked *parkedRun) {
	copy(b.parked[1:], b.parked[:slices.Index(b.parked, parked)])
	b.parked[0] = parked
}

func (b *backlog) hasFreeSlot() bool { return len(b.sending) < maxSendingRunCount-b.closedSlotCount }

func (b *backlog) assignSlot(r *run, now time.Time) {
	if b.sending == nil {
		b.sending = map[*run]*sendingSlot{}
	}
	b.sending[r] = &sendingSlot{r.countProgress(), now}
}

func (r *run) startSending() {
	if r.isDeferred.Swap(false) {
		for _, s := range r.listStreams() {
			s.wake()
		}
	}
}

func (r *run) isSaved() bool {
	return !slices.ContainsFunc(r.listStreams(), func(s *stream) bool { return !s.isIdle() })
}

func (r *run) countProgress() (count int64) {
	for _, s := range r.listStreams() {
		count += s.countProgress()
	}
	return count
}

// sendBacklog starts the runs whose scripts are running at once, and the parked ones in their order.
func (a *Agent) sendBacklog(now time.Time) {
	b := &a.backlog
	maps.DeleteFunc(b.sending, func(r *run, _ *sendingSlot) bool {
		isSaved := r.isSaved()
		if isSaved {
			b.closedSlotCount /= 2
		}
		return isSaved
	})
	if !a.clocks.hasQuorum.Load() {
		return
	}
	for _, r := range b.deferred {
		r.startSending()
	}
	b.deferred = nil
	for len(b.parked) > 0 && b.hasFreeSlot() && b.parked[0].isReady.Load() {
		next := b.parked[0]
		b.parked[0], b.parked = nil, b.parked[1:]
		b.assignSlot(a.unparkRun(next), now)
	}
}

// canBeParked reports whether r has unsaved uploads that are all on the disk, and nothing else needs its streams.
func (r *run) canBeParked() bool {
	isVolatile := func(s *stream) bool { return s.ownVolatileCount.Load() > 0 }
	return len(r.scripts) == 0 && !r.isPending && !r.precedesScripts && len(r.getFlushContexts()) == 0 &&
		!slices.ContainsFunc(r.listStreams(), isVolatile) && !r.isSaved()
}

// parkWaitingRuns parks each run that can be, unless it has or gets a slot.
func (a *Agent) parkWaitingRuns(now time.Time) {
	b := &a.backlog
	var waiting []*run
	maps.DeleteFunc(a.runs, func(_ string, r *run) bool {
		if !r.canBeParked() || b.keepsStreams(r, now, a.clocks.hasQuorum.Load()) {
			return false
		}
		waiting = append(waiting, r)
		return true
	})
	slices.SortFunc(waiting, func(first, second *run) int { return first.creationTime.Compare(second.creationTime) })
	for _, r := range waiting {
		delete(b.sending, r)
		a.parkRun(r)
	}
	b.deferred = slices.DeleteFunc(b.deferred, func(r *run) bool { return r.isClosed })
}

func (b *backlog) keepsStreams(r *run, now time.Time, hasQuorum bool) bool {
	const maxDoublingCount = 10
	slot := b.sending[r]
	if slot == nil {
		isSending := b.hasFreeSlot() && !r.isDeferred.Load()
		if isSending {
			b.assignSlot(r, now)
		}
		return isSending
	}
	if progress := r.countProgress(); progress != slot.progress {
		slot.progress, slot.progressTime = progress, now
	}
	silence := now.Sub(slot.progressTime)
	if !hasQuorum {
		return silence < sendingTimeout
	}
	if silence < sendingTimeout<<min(r.timeoutCount, maxDoublingCount) || len(b.parked) == 0 {
		return true
	}
	r.timeoutCount, b.closedSlotCount = r.timeoutCount+1, maxSendingRunCount-minSendingRunCount
	return false
}
