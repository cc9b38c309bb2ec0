package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

type readCounter struct {
	storerpc.Connection
	readCount *atomic.Int64
}

func (c readCounter) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method == storerpc.MethodRead {
		c.readCount.Add(1)
	}
	c.Connection.Send(request, onResponse)
}

func TestEmptyStoreCopiesTheArchiveInPages(t *testing.T) {
	t.Parallel()
	const runCount, objectsPerRun = 3000, 3
	var readCount atomic.Int64
	cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) {
		dial := storerpc.NewDialer(options.Identity, nil)
		options.Dialer = func(endpoint quorum.Endpoint) storerpc.Connection { return readCounter{dial(endpoint), &readCount} }
	})
	client := cluster.NewClient(pki.RoleAdmin)
	requireSuccess(t, parallel.RunWithLimit(t.Context(), runCount, 256, func(ctx context.Context, index int) error {
		run := fmt.Sprint("run", index)
		return errors.Join(client.PutRecord(ctx, run, "record", []byte(run)),
			client.SaveBlobs(ctx, run, "owner", []quorum.Blob{newBlob([]byte(run))}))
	}))
	cluster.WaitUntilReplicated()
	for index := range quorum.GroupSize { // a stop archives them
		cluster.StopStore(index)
	}
	cluster.EraseStore(2)
	readCount.Store(0)
	for index := range quorum.GroupSize {
		cluster.StartStore(index)
	}
	cluster.WaitUntilReplicated()
	if actual := cluster.GetStatus(2).ObjectCount; actual != runCount*objectsPerRun || readCount.Load() > runCount/10 {
		t.Errorf("the store has %d objects after %d single reads, expected %d after almost none",
			actual, readCount.Load(), runCount*objectsPerRun)
	}
}
