package store

// A store cannot tell that a client has given up on a request. Clients use the first two listings and repeat after a timeout, so without
// these limits the abandoned work of an overloaded store grows until it answers nothing in time.

import (
	"fmt"
	"runtime"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/storage/storerpc"
)

// queueTimeout is the default timeout of a client.
const queueTimeout = 10 * time.Second

// listingSlots bound the running listings. Those of one run, for which seals and pins wait, do not queue behind the others.
type listingSlots struct{ singleRun, manyRuns chan struct{} }

func newListingSlots() listingSlots {
	const minSlotCount = 4
	count := max(runtime.GOMAXPROCS(0), minSlotCount)
	return listingSlots{make(chan struct{}, count), make(chan struct{}, count)}
}

// acquireListingSlot fails if request has had no turn within queueTimeout.
func (r *repository) acquireListingSlot(request *storerpc.Request) (release func(), err error) {
	slots := r.listingSlots.manyRuns
	if request.Run != "" {
		slots = r.listingSlots.singleRun
	}
	ctx, cancel := stall.WithTimeout(r.ctx, queueTimeout)
	defer cancel()
	select {
	case slots <- struct{}{}: // also for a failed incarnation, which still serves reads
	default:
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return nil, fmt.Errorf("too many listings are running: %w", stall.GetError(ctx))
		}
	}
	return func() { <-slots }, nil
}
