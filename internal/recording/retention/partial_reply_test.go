package retention

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestAgesFromTwoStoresAreNotCached(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		names := f.saveRuns(4, 0)
		f.advanceClocks(2*testRetention, 0, 2)
		f.isRequestDropped.Store(new(func(storeName string, request *storerpc.Request) bool {
			return storeName == f.Groups[0].Stores[2].Name && request.Method == storerpc.MethodGetStreamAges
		}))
		f.runMaintenance()
		f.requireRuns(names...)
		f.isRequestDropped.Store(nil)
		f.runMaintenance()
		f.requireRuns()
	})
}

func TestRemovalThatDependsOnASilentStoreIsUnknown(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		f.saveScript("run", "job", 0, 0)
		f.WaitUntilReplicated()
		run, err := f.client.GetRun(f.ctx, "run")
		requireNoError(t, err)
		streams := []object.Info{run.Streams[0].Info}
		f.saveWrongTombstone(object.AppendRemoval(nil, object.NewRemoval(streams[0])))
		removed, err := f.client.SelectRemoved(f.ctx, streams)
		requireNoError(t, err)
		requireEqual(t, "removed count", len(removed), 0)
		f.StopStore(2)
		if removed, err = f.client.SelectRemoved(f.ctx, streams); !errors.Is(err, quorum.ErrNoQuorum) {
			t.Errorf("SelectRemoved returned %v and the error %v, expected %v", removed, err, quorum.ErrNoQuorum)
		}
	})
}

func TestListedExpiryTimeIgnoresAHostClockThatWasAhead(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		f.saveScript("run", "job", 0, time.Since(recordingtest.EndTime)-time.Hour)
		f.advanceClocks(11 * time.Hour) // so the host's clock was 10 hours ahead
		requireEqual(t, "time until the expiry", time.Until(f.getListedStatus("run").ExpiryTime).Round(time.Hour), testRetention-11*time.Hour)
	})
}

func TestFailedRunThatStaysUnreadableKeepsAllThatOverlappedIt(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		f.saveScript("earlier", "job", 0, -3*time.Hour, "10.9.0.1:22")
		f.advanceClocks(3 * time.Hour)
		peers := []string{"10.9.0.1:22"} // it sorts last, so the summary lacks it
		for index := range 100 {
			peers = append(peers, fmt.Sprintf("10.1.0.%d:22", index))
		}
		f.saveScript("failed", "job", 1, 0, peers...)
		f.saveScript("neighbor", "job", 0, 0, peers[0])
		f.runMaintenance()
		f.advanceClocks(2 * testRetention)
		f.areBlobsUnreadable.Store(true)
		requireError(t, f.runPasses(f.maintainers), "injected")
		for _, maintainer := range f.maintainers {
			maintainer.getTime = func() time.Time { return time.Now().Add(2 * time.Hour) }
		}
		requireError(t, f.runPasses(f.maintainers), "injected")
		f.requireRuns("failed", "neighbor")
	})
}

func TestListedExpiryTimeDoesNotDependOnWhichStoresAnswerFirst(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		f.saveScript("run", "job", 0, time.Since(recordingtest.EndTime)-10*time.Hour)
		f.advanceClocks(10*time.Hour, 2)                 // the other two stores have new disks
		var requestCounts [quorum.GroupSize]atomic.Int64 // the first request lacks a new disk, and later ones the old disk
		identity := f.IssueIdentity("lister", pki.RoleReader)
		client := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
			return requestFilter{f.NewDialer(identity)(endpoint), func(request *storerpc.Request) bool {
				if request.Method != storerpc.MethodGetStreamAges {
					return false
				}
				index := slices.IndexFunc(f.Groups[0].Stores[:], func(other quorum.Endpoint) bool { return other.Name == endpoint.Name })
				for index != 0 && requestCounts[0].Load() == 0 { // so that the first request cannot end before store 0 has counted it
					time.Sleep(time.Millisecond)
				}
				return index == map[bool]int{true: 0, false: 2}[requestCounts[index].Add(1) == 1]
			}}
		}})
		statuses, err := ListRuns(f.ctx, recording.NewCatalog(recording.Options{Client: client, CacheDirectory: t.TempDir(), Retention: testRetention}), recording.Filter{})
		requireNoError(t, err)
		requireEqual(t, "time until the expiry", time.Until(statuses[0].ExpiryTime).Round(time.Hour), testRetention)
	})
}

// laggingConnection answers each request for ages with an old answer, as a store does that has not yet seen a removal.
type laggingConnection struct {
	storerpc.Connection
	ages *storerpc.Response
}

func (c laggingConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method == storerpc.MethodGetStreamAges {
		onResponse(c.ages, nil)
		return
	}
	c.Connection.Send(request, onResponse)
}

func TestRunThatExpiresDuringAListingGetsNoLaterExpiryTime(t *testing.T) {
	f := startFixture(t)
	f.saveScript("run", "job", 0, time.Since(recordingtest.EndTime)-testRetention-time.Hour)
	f.advanceClocks(testRetention + time.Hour)
	dial, expireOnce := f.NewDialer(f.IssueIdentity("lister", pki.RoleReader)), sync.OnceFunc(f.runMaintenance)
	connection := dial(f.Groups[0].Stores[0])
	defer connection.Close()
	ages, err := storerpc.Call(f.ctx, connection, &storerpc.Request{Method: storerpc.MethodGetStreamAges, Run: "run"})
	requireNoError(t, err)
	dialer := func(endpoint quorum.Endpoint) storerpc.Connection {
		if endpoint.Name == f.Groups[0].Stores[0].Name {
			return laggingConnection{dial(endpoint), ages}
		}
		return requestFilter{dial(endpoint), func(request *storerpc.Request) bool {
			if request.Method == storerpc.MethodGetStreamAges {
				expireOnce()
			}
			return false
		}}
	}
	client := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: storetest.Timeout, Dialer: dialer})
	catalog := recording.NewCatalog(recording.Options{Client: client, CacheDirectory: t.TempDir(), Retention: testRetention})
	statuses, err := ListRuns(f.ctx, catalog, recording.Filter{})
	requireNoError(t, err)
	f.requireRuns()
	requireEqual(t, "time since the listed expiry", time.Since(statuses[0].ExpiryTime).Round(time.Hour), time.Hour)
}
