package recording

import (
	"context"
	"time"

	"reprise/internal/storage/lease"
)

// LiveHosts has, for each host whose agent reports unsaved events, the time since which that has lost none.
type LiveHosts map[string]time.Time

// FetchLiveHosts returns none if the stores do not answer.
func (c *Catalog) FetchLiveHosts(ctx context.Context) LiveHosts {
	hosts, leases := LiveHosts{}, c.getLeases(ctx).Leases
	for _, known := range leases {
		if known.HasSpooledEvents() {
			hosts[known.Host] = time.Now().Add(-lease.Lifetime) // an earlier lease may be forgotten
		}
	}
	for _, known := range leases {
		if since, isLive := hosts[known.Host]; isLive && !known.IsClosed && known.EndTime.After(since) {
			hosts[known.Host] = known.EndTime
		}
	}
	return hosts
}

// MayHaveRest reports whether a live host may hold the events that follow the saved ones of run.
func (h LiveHosts) MayHaveRest(run *Summary) bool {
	for _, host := range append([]string{lease.LocalHost}, run.Hosts...) {
		if since, isLive := h[host]; isLive && run.EndTime.After(since) {
			return true
		}
	}
	return false
}
