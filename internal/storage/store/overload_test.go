package store_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// blockedDisk holds back each read until resumed is closed.
type blockedDisk struct {
	store.Disk
	resumed chan struct{}
}

func (d blockedDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	<-d.resumed
	return d.Disk.ReadAt(path, buffer, offset)
}

func TestAbandonedListingsAndSearchesDoNotAccumulate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := blockedDisk{storetest.NewMemoryDisk(), make(chan struct{})}
		defer close(disk.resumed)
		opened, err := startIsolatedStore(t, store.Options{Disk: disk, SearchRuns: func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		requireSuccess(t, err)
		limit := max(runtime.GOMAXPROCS(0), 4)
		var pendingCount atomic.Int64
		for index := range 3 * limit {
			key := object.Key{Run: string(rune('a' + index)), Kind: object.KindRecord, Name: "record"}
			entry, _ := object.EncodeEntry(object.Position{}, object.Entry{IsFinal: true})
			requireSuccess(t, handleRequest(opened, &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Payload: [][]byte{entry}}).GetError())
			for _, method := range []storerpc.Method{storerpc.MethodList, storerpc.MethodSearchRuns} {
				pendingCount.Add(1)
				request := &storerpc.Request{Method: method, Run: key.Run, Prefixes: []string{""}}
				opened.HandleRequest(pki.Principal{Role: pki.RoleAdmin}, request, func(*storerpc.Response) { pendingCount.Add(-1) })
			}
		}
		time.Sleep(20 * time.Second)
		if count := pendingCount.Load(); count > int64(limit) {
			t.Errorf("%d requests are pending after their clients' timeout, expected at most %d", count, limit)
		}
	})
}
