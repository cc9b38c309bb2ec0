package agent

import (
	"context"
	"sync"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// delayedConnection has a fixed round trip.
type delayedConnection struct {
	storerpc.Connection
	roundTrip time.Duration
}

func (c delayedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	c.Connection.Send(request, func(response *storerpc.Response, err error) {
		time.AfterFunc(c.roundTrip, func() { onResponse(response, err) })
	})
}

// congestedConnection answers like one whose requests wait behind an upload of 1 MB/s.
type congestedConnection struct {
	delayedConnection
	startTime time.Time
}

func (c congestedConnection) GetProgress() uint64 {
	return 1 + uint64(time.Since(c.startTime).Microseconds())
}

func TestStoreThatReceivesAnUploadDoesNotCountAsDown(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		stores := dialThrough(t, func(connection storerpc.Connection) storerpc.Connection {
			return congestedConnection{delayedConnection{connection, time.Minute}, time.Now()}
		})
		prober := clockProber{timeout: probeInterval}
		if result := prober.measureClock(t.Context(), stores, stores.GetStoreNames()[0], 1); result.err != nil {
			t.Errorf("the probe fails with %v, expected a late answer", result.err)
		}
	})
}

func TestRepeatedFailoversLeaveTimeForAnUpload(t *testing.T) {
	var timer failoverTimer
	var offsets []time.Duration
	for offset, now := time.Duration(0), time.Now(); offset < time.Minute; offset += time.Second {
		if timer.isDue(true, now.Add(offset)) {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) < 2 || len(offsets) > 4 || offsets[0] != 0 {
		t.Errorf("the failovers are at %v, expected one at once and up to three later", offsets)
	}
}

// dialThrough returns an agent's client of new stores, with the connections that wrap returns.
func dialThrough(t *testing.T, wrap func(storerpc.Connection) storerpc.Connection) *quorum.Client {
	cluster := storetest.StartGroups(t, 1, nil)
	identity := cluster.IssueIdentity("agent", pki.RoleAgent)
	dial := cluster.NewDialer(identity)
	return cluster.NewConfiguredClient(quorum.Config{
		Groups: cluster.Groups, Identity: identity,
		Dialer: func(endpoint storerpc.Endpoint) storerpc.Connection { return wrap(dial(endpoint)) },
	})
}

func TestStoresBehindASlowLinkDoNotCountAsDown(t *testing.T) {
	for _, roundTrip := range []time.Duration{1300 * time.Millisecond, 8 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			storetest.Simulate(t, func(t *testing.T) { checkQuorumStays(t, roundTrip) })
		})
	}
}

func checkQuorumStays(t *testing.T, roundTrip time.Duration) {
	stores := dialThrough(t, func(connection storerpc.Connection) storerpc.Connection {
		return delayedConnection{connection, roundTrip}
	})
	prober := clockProber{timeout: probeInterval, results: map[string]probeResult{}, configuredCount: quorum.GroupSize}
	ctx, cancel := context.WithCancel(t.Context())
	var probes sync.WaitGroup
	probes.Go(func() { prober.probeStores(ctx, stores) })
	time.Sleep(time.Minute)
	for range time.Minute / time.Second {
		if time.Sleep(time.Second); !prober.hasQuorum.Load() {
			t.Errorf("with a round trip of %v the stores are down: %v", roundTrip, prober.checkQuorum(stores.GetStoreNames()))
			break
		}
	}
	cancel()
	probes.Wait()
}
