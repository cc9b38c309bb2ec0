package quorum_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/knownissue"
)

// stalledConnection holds back the first request of a store's connections, and all that follow on the same connection, as TCP does until a retransmission.
type stalledConnection struct {
	storerpc.Connection
	stalled *atomic.Pointer[stalledConnection]
	resumed <-chan struct{}
}

func (c *stalledConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if c.stalled.CompareAndSwap(nil, c); c.stalled.Load() != c {
		c.Connection.Send(request, onResponse)
		return
	}
	go func() {
		<-c.resumed
		c.Connection.Send(request, onResponse)
	}()
}

func TestSaveBypassesARetransmissionWhileOneStoreIsDown(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 1, func(int, *store.Options) {})
	cluster.WaitUntilCaughtUp()
	cluster.StopStore(2)
	var stalled atomic.Pointer[stalledConnection]
	dialer, resumed := storerpc.NewDialer(cluster.IssueIdentity("writer", pki.RoleAdmin), nil), make(chan struct{})
	client := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		if endpoint.Name != "store1" {
			return dialer(endpoint)
		}
		return &stalledConnection{dialer(endpoint), &stalled, resumed}
	}})
	writer, err := client.OpenUniqueStream("run", "stream")
	requireSuccess(t, err)
	defer writer.Close()
	_, err = writer.Append(generateSegments(1, 10)[0])
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
	defer cancel()
	stalledErr := writer.WaitUntilSaved(ctx, 1)
	close(resumed)
	requireSuccess(t, writer.WaitUntilSaved(t.Context(), 1))
	knownissue.ExpectFailure(t, "retransmission-delays-save", quorum.ErrNoQuorum.Error(), stalledErr)
}
