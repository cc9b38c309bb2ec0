package recording

import (
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// startFixtureWithLease returns stores for which a host is silent since eventtest.StartTime while isLost is set.
func startFixtureWithLease(t *testing.T, isLost *atomic.Bool) *fixture {
	return newFixture(t, storetest.StartGroups(t, 1, func(_ int, options *store.Options) {
		options.ServeLeases = func(string, storerpc.Method, []byte) ([]byte, error) {
			set := lease.Set{KnownSince: eventtest.StartTime.Add(-time.Hour)}
			if isLost.Load() {
				set.Leases = map[string]lease.Lease{"agent 1": {
					Renewal: lease.Renewal{Host: "edge"}, RenewalTime: eventtest.StartTime, Silence: lease.SilenceTimeout,
				}}
			}
			return json.Marshal(set)
		}
	}))
}

func TestRecordingIsNotSharedOnceAHostIsLostOrHasReturned(t *testing.T) {
	t.Parallel()
	for _, wasLost := range []bool{false, true} {
		var isLost atomic.Bool
		isLost.Store(wasLost)
		run := newFailingRunIn(startFixtureWithLease(t, &isLost))
		run.advanceTime(time.Second, 0)
		sealed := run.maintainRun(time.Second)
		requireEqual(t, "shared recording with the same hosts", run.findShared(), sealed)
		isLost.Store(!wasLost)
		requireEqual(t, "shared recording with other hosts", run.findShared(), Hash{})
	}
}
