package retention

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// startWithSilentHost returns stores for which a host has been silent for the time.Duration in silence, unless it is 0.
func startWithSilentHost(t *testing.T) (_ *fixture, silence *atomic.Int64) {
	silence = new(atomic.Int64)
	return startGroups(t, 1, func(options *store.Options) {
		options.ServeLeases = func(string, storerpc.Method, []byte) ([]byte, error) {
			duration := time.Duration(silence.Load())
			return json.Marshal(lease.Set{KnownSince: time.Now(), Leases: map[string]lease.Lease{
				"edge 1": {Renewal: lease.Renewal{Host: "edge"}, RenewalTime: time.Now().Add(-duration), Silence: duration},
			}})
		}
	}), silence
}

func TestRunsStayUntilASilentHostHasDeliveredItsFailure(t *testing.T) {
	f, silence := startWithSilentHost(t)
	f.saveScript("expired", "job", 0, -2*testRetention)
	f.advanceClocks(testRetention + time.Hour)
	saveTail := f.saveLostScript("lost", "10.0.0.9:6379")
	f.saveDatedJob("dated", "10.0.0.9:6379")
	f.saveScript("later", "job", 0, 5*testRetention/2, "10.0.0.8:6379")
	silence.Store(int64(7*testRetention/2 + time.Minute))
	f.expireRuns()
	f.requireRuns("dated", "later", "lost")
	requireEqual(t, "script count of the dated job", len(f.listScripts(f.newCatalog(), "dated")), 5)
	saveTail()
	silence.Store(0)
	f.expireRuns()
	f.requireRuns("dated", "lost")
}

func TestRunsStayUntilTheFailureOfAReturnedHostHasItsHolds(t *testing.T) {
	f, silence := startWithSilentHost(t)
	f.saveScript("writer", "job", 0, -time.Hour, databasePeer)
	f.saveScript("bystander", "job", 0, -time.Hour, databasePeer)
	silence.Store(int64(testRetention))
	f.advanceClocks(testRetention + time.Hour)
	f.runMaintenance()
	saveTime := time.Now()
	setHoldTime := func(getTime func() time.Time) {
		for _, maintainer := range f.maintainers {
			maintainer.holdClock.fetchTime = func(context.Context) time.Time { return getTime() }
		}
	}
	setHoldTime(func() time.Time { return saveTime })
	f.saveScript("failed", "job", 1, 0, devicePeer)
	silence.Store(0)
	f.WaitUntil("each store has seen the host return", func() bool {
		f.runMaintenance()
		return !slices.ContainsFunc(f.maintainers, func(maintainer *Maintainer) bool {
			return len(maintainer.catalog.ListPendingHosts(f.ctx)) > 0
		})
	})
	f.runMaintenance()
	f.requireRuns("bystander", "failed", "writer")
	f.addCausalHold("writer", -time.Hour)
	setHoldTime(time.Now)
	f.runMaintenance()
	f.requireRuns("failed", "writer")
}

func TestRunsStayWhileALiveHostSendsItsBacklog(t *testing.T) {
	table := lease.OpenTable(storetest.NewMemoryDisk())
	f := startGroups(t, 1, func(options *store.Options) {
		options.ServeLeases = func(caller string, method storerpc.Method, payload []byte) ([]byte, error) {
			renewal, _ := json.Marshal(lease.Renewal{
				ID: "lease", Host: "edge", Generation: 1, Sequence: uint64(time.Now().UnixNano()), SpoolAge: testRetention,
			})
			_, _ = table.ServeRequest("edge", storerpc.MethodRenewLease, renewal) // a later one may have overtaken it
			return table.ServeRequest(caller, method, payload)
		}
	})
	f.saveScript("neighbor", "job", 0, 0)
	f.expireRuns()
	f.requireRuns("neighbor")
	if hosts := f.newCatalog().FetchLiveHosts(f.ctx); len(hosts) != 1 {
		t.Errorf("the live hosts are %v, expected the one with the backlog", hosts)
	}
}

func TestSilentHostDelaysExpiryOnlyWithSpareSpaceAndForALimitedTime(t *testing.T) {
	for name, isSpaceScarce := range map[string]bool{"scarce space": true, "long silence": false} {
		t.Run(name, func(t *testing.T) {
			f, silence := startWithSilentHost(t)
			f.saveLargeRuns("run", 1)
			silence.Store(int64(testRetention))
			f.expireRuns()
			f.requireRuns("run0")
			if isSpaceScarce {
				f.quota = f.getStoredBytes() * 9 / 8
			} else {
				silence.Store(int64(maxHostPeriodCount*testRetention + time.Minute))
			}
			f.advanceClocks(0)
			f.runMaintenance()
			if slices.Contains(f.listRunNames(f.newCatalog(), recording.Filter{}), "run0") {
				t.Error("the run has not expired")
			}
		})
	}
}
