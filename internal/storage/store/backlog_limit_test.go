package store_test

import (
	"testing"
	"testing/synctest"

	"reprise/internal/storage/object"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestStoreWhoseCheckpointIsBehindDefersOnlyNewStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := startIsolatedStore(t, store.Options{Disk: storetest.NewMemoryDisk()})
		requireSuccess(t, err)
		entry, firstEnd := object.EncodeEntry(object.Position{}, object.Entry{Data: []byte("first")})
		appendEntry := func(name string, from object.Position, encoded []byte) *storerpc.Response {
			key := object.Key{Run: "run", Kind: object.KindStream, Name: name}
			request := &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Position: from, Payload: [][]byte{encoded}}
			return handleRequest(opened, request)
		}
		requireSuccess(t, appendEntry("old", object.Position{}, entry).GetError())
		synctest.Wait()
		opened.SimulateBacklog()
		if code := appendEntry("new", object.Position{}, entry).Code; code != storerpc.CodeUnavailable {
			t.Errorf("a new stream gives %v, expected %v", code, storerpc.CodeUnavailable)
		}
		second, _ := object.EncodeEntry(firstEnd, object.Entry{Data: []byte("second")})
		requireSuccess(t, appendEntry("old", firstEnd, second).GetError())
		record := object.Key{Run: "run", Kind: object.KindRecord, Name: "summary"}
		requireSuccess(t, handleRequest(opened, newAppendRequest(record, nil)).GetError())
		opened.RequestCheckpoint()
		synctest.Wait()
		requireSuccess(t, appendEntry("new", object.Position{}, entry).GetError())
	})
}
