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

func TestStoresBehindASlowLinkDoNotCountAsDown(t *testing.T) {
	for _, roundTrip := range []time.Duration{1300 * time.Millisecond, 8 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			storetest.Simulate(t, func(t *testing.T) { checkQuorumStays(t, roundTrip) })
		})
	}
}

func checkQuorumStays(t *testing.T, roundTrip time.Duration) {
	cluster := storetest.StartGroups(t, 1, nil)
	identity := cluster.IssueIdentity("agent", pki.RoleAgent)
	dial := cluster.NewDialer(identity)
	stores := cluster.NewConfiguredClient(quorum.Config{
		Groups: cluster.Groups, Identity: identity,
		Dialer: func(endpoint storerpc.Endpoint) storerpc.Connection {
			return delayedConnection{dial(endpoint), roundTrip}
		},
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
