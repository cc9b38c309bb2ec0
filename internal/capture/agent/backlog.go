package agent

// An outage leaves one run for each start, and so does the spool of an earlier agent. Their streams are deferred:
// they spool, but neither send nor retry. Once the stores answer, a bounded number of them sends at a time.

import (
	"slices"
	"time"
)

const (
	// maxSendingRunCount bounds the memory for spool files, and keeps a link with 80 ms per round trip busy.
	maxSendingRunCount = 256
	// maxDeferredRunCount bounds the memory of the backlog, which is about 20 kB for each run.
	maxDeferredRunCount = 1 << 15
	// sendingTimeout is how long a run counts toward that, so that those which cannot be saved delay no other.
	sendingTimeout = 10 * time.Second
)

// backlog belongs to the drain loop.
type backlog struct {
	deferred []*run // oldest first
	sending  []sendingRun
}

type sendingRun struct {
	*run
	deadline time.Time
}

// deferRun takes a run that has sent nothing.
func (b *backlog) deferRun(r *run) {
	if !r.isDeferred.Swap(true) {
		b.deferred = append(b.deferred, r)
	}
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

// sendBacklog starts the runs whose scripts are running at once, and the others in their order.
func (a *Agent) sendBacklog(now time.Time) {
	b := &a.backlog
	if len(b.deferred) == 0 || !a.clocks.hasQuorum.Load() {
		return
	}
	b.sending = slices.DeleteFunc(b.sending, func(r sendingRun) bool { return now.After(r.deadline) || r.isSaved() })
	b.deferred = slices.DeleteFunc(b.deferred, func(r *run) bool {
		if r.isDeferred.Load() && (len(r.scripts) > 0 || len(b.sending) < maxSendingRunCount) {
			b.sending = append(b.sending, sendingRun{r, now.Add(sendingTimeout)})
			r.startSending()
		}
		return !r.isDeferred.Load()
	})
}
