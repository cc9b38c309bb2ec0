package agent

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// A script that sleeps would cost each store two synced appends a second. The agent instead renews the leases of all
// such streams in one request, which the stores keep in memory. Heartbeats resume whenever a renewal is not confirmed,
// but no faster than the stores can take those of the whole fleet: one slow second would otherwise overload them for good.
// A run that may have a follower keeps its heartbeats, since the follower's progress waits for each of its streams.

const (
	// minLeaseIdleTime lets a heartbeat save a clock sample that follows the last event.
	minLeaseIdleTime = 2 * clockSampleInterval
	// leaseValidity is how long a confirmed renewal replaces heartbeats. A seal waits for longer before it takes a host for lost.
	leaseValidity = 3 * storerpc.LeaseInterval / 2
	// leasedHeartbeatInterval bounds the error in the time at which the host of a sleeping script was lost.
	leasedHeartbeatInterval = 15 * time.Minute
	maxLeasedStreamSize     = 1 << 20
	// resumedHeartbeatRate is the number of a store's leased streams that get their first heartbeat per second, if all leases lapse.
	resumedHeartbeatRate = 500
)

// lease is the part of a stream that other goroutines use to renew it.
type lease struct {
	currentWriter atomic.Pointer[quorum.StreamWriter]
	renewalTime   atomic.Pointer[time.Time] // when the last confirmed renewal was sent
	leaseCount    atomic.Uint64             // of a store of the stream's group, at that renewal
}

// isLeased reports whether r needs no heartbeat at now. A lapse costs one even if it ends, since r may have been sealed as lost.
func (r *run) isLeased(now time.Time, hasQuorum bool) bool {
	renewalTime := r.events.renewalTime.Load()
	if renewalTime == nil || renewalTime.Sub(r.lastEventTime) < minLeaseIdleTime || r.hasUnlistedScripts {
		return false
	}
	if now.Sub(*renewalTime) >= leaseValidity && (r.heartbeatTime.IsZero() || !hasQuorum) {
		maxDelay := time.Duration(r.events.leaseCount.Load()/resumedHeartbeatRate) * time.Second
		r.heartbeatTime = now.Add(rand.N(maxDelay + 1))
	}
	return now.Before(cmp.Or(r.heartbeatTime, r.lastFlushTime.Add(leasedHeartbeatInterval)))
}

func (a *Agent) renewLeasesIfDue(now time.Time) {
	if now.Sub(a.leaseTime) < storerpc.LeaseInterval-flushInterval {
		return
	}
	a.leaseTime = now
	var streams []*stream
	var writers []*quorum.StreamWriter
	for _, r := range a.runs {
		if len(r.scripts) == 0 || now.Sub(r.lastEventTime) < minLeaseIdleTime || !event.IsGeneratedRunName(r.name) {
			continue
		}
		writer := r.events.currentWriter.Load()
		if saved, err := writer.GetSaved(); err == nil && saved.Length > 0 && saved.Size <= maxLeasedStreamSize && r.events.isIdle() {
			streams, writers = append(streams, r.events), append(writers, writer)
		}
	}
	if len(streams) > 0 && a.options.Stores.SupportsLeases() {
		a.uploader.goroutines.Go(func() { a.uploader.renewLeases(a.uploader.ctx, streams, writers, now) })
	}
}

func (u *uploader) renewLeases(ctx context.Context, streams []*stream, writers []*quorum.StreamWriter, sendTime time.Time) {
	ctx, cancel := stall.WithTimeout(ctx, leaseValidity)
	defer cancel()
	leaseCounts := u.stores.RenewLeases(ctx, writers)
	for index, s := range streams {
		if leaseCount, isRenewed := leaseCounts[writers[index]]; isRenewed {
			s.leaseCount.Store(leaseCount)
			s.renewalTime.Store(&sendTime)
		}
	}
}
