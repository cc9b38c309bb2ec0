package quorum_test

import (
	"sync/atomic"
	"testing"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// replacedConnection shows, once isReplaced is set, peers that know other incarnations than the caller's.
type replacedConnection struct {
	storerpc.Connection
	isReplaced *atomic.Bool
}

func (c replacedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	c.Connection.Send(request, func(response *storerpc.Response, err error) {
		if err == nil && c.isReplaced.Load() {
			response.View.Peers = [2]uint64{2, 4}
		}
		onResponse(response, err)
	})
}

func TestEarlierProcessOfAMovedStoreIsNotCaughtUp(t *testing.T) {
	t.Parallel()
	var isReplaced atomic.Bool
	cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		if dialer := storerpc.NewDialer(options.Identity, nil); index == 0 {
			options.Dialer = func(endpoint quorum.Endpoint) storerpc.Connection {
				return replacedConnection{dialer(endpoint), &isReplaced}
			}
		}
	})
	isReplaced.Store(true)
	cluster.WaitUntil("the store is no longer caught up", func() bool { return !cluster.GetStatus(0).IsCaughtUp })
	isReplaced.Store(false)
	cluster.WaitUntilCaughtUp()
}
