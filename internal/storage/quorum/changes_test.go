package quorum_test

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

type delayedFeedConnection struct{ storerpc.Connection }

func (c delayedFeedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	time.AfterFunc(100*time.Millisecond, func() { c.Connection.Send(request, onResponse) })
}

func TestCursorOfADistantStoreRecoversFromAnOutage(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.ChangePageLength = 2 })
	identity := cluster.IssueIdentity("admin", pki.RoleAdmin)
	dialStore := func(endpoint storerpc.Endpoint) storerpc.Connection {
		connection := storerpc.NewDialer(identity, nil)(endpoint)
		if endpoint.Name == "store3" {
			return delayedFeedConnection{connection}
		}
		return connection
	}
	client := cluster.NewConfiguredClient(quorum.Config{
		Groups: cluster.Groups, Identity: identity, Timeout: storetest.Timeout, Dialer: dialStore,
	})
	cursors := quorum.ChangeCursors{}
	hasThirdCursorMoved := func() bool {
		previous := cursors["store3"]
		_, _, err := client.ReadChangedRuns(t.Context(), cursors, 300*time.Millisecond)
		return err == nil && cursors["store3"] != previous
	}
	cluster.WaitUntil("the third store has a cursor", hasThirdCursorMoved)
	for index := range 40 {
		requireSuccess(t, client.PutRecord(t.Context(), fmt.Sprint("run", index), "record", nil))
	}
	cluster.WaitUntilReplicated()
	cluster.WaitUntil("the third cursor has moved", hasThirdCursorMoved)
}
