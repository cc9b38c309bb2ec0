package store_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

type unreachableConnection struct{}

func (unreachableConnection) Close() {}

func (unreachableConnection) Send(_ *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	go onResponse(nil, errors.New("unreachable"))
}

// startIsolatedStore runs a store that can reach neither peer.
func startIsolatedStore(t *testing.T, options store.Options) (*store.Store, error) {
	options.Peers = make([]storerpc.Endpoint, 2)
	options.Dialer = func(storerpc.Endpoint) storerpc.Connection { return unreachableConnection{} }
	opened, err := store.Open(options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		opened.Run(ctx)
	}()
	t.Cleanup(func() {
		cancel()
		<-stopped
	})
	return opened, nil
}

func handleRequest(opened *store.Store, request *storerpc.Request) *storerpc.Response {
	return handleRequestAs(opened, pki.RoleAdmin, request)
}

func handleRequestAs(opened *store.Store, role pki.Role, request *storerpc.Request) *storerpc.Response {
	responses := make(chan *storerpc.Response, 1)
	opened.HandleRequest(pki.Principal{Role: role}, request, func(response *storerpc.Response) { responses <- response })
	return <-responses
}

func TestDirectoryIsLockedAndPrivate(t *testing.T) {
	options := store.Options{Directory: filepath.Join(t.TempDir(), "store"), MinFreeBytes: 1}
	opened, err := startIsolatedStore(t, options)
	requireSuccess(t, err)
	if _, err := startIsolatedStore(t, options); err == nil {
		t.Error("two stores opened one directory")
	}
	requireSuccess(t, handleRequest(opened, newAppendRequest(object.Key{Run: "../..", Kind: object.KindRecord, Name: "/"}, nil)).GetError())
	requireSuccess(t, filepath.Walk(options.Directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestStoreThatIsNotCaughtUpKeepsUnlinkedBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := startIsolatedStore(t, store.Options{Disk: storetest.NewMemoryDisk()})
		requireSuccess(t, err)
		key := object.GetBlobKey(sha256.Sum256([]byte("code")))
		requireSuccess(t, handleRequest(opened, newAppendRequest(key, []byte("code"))).GetError())
		time.Sleep(time.Minute) // virtual; covers many sweeps
		requireSuccess(t, handleRequest(opened, &storerpc.Request{Method: storerpc.MethodRead, Key: key}).GetError())
		if opened.CheckHealth() == nil {
			t.Error("a store without peers is healthy")
		}
	})
}

func TestUnfinishedUploadIsInvisibleAndHasNoClaim(t *testing.T) {
	opened, err := startIsolatedStore(t, store.Options{Disk: storetest.NewMemoryDisk()})
	requireSuccess(t, err)
	key := object.GetBlobKey(sha256.Sum256([]byte("code")))
	chunk, _ := object.EncodeEntry(object.Position{}, object.Entry{Data: make([]byte, object.ChunkSize)})
	requireSuccess(t, handleRequest(opened, &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Payload: [][]byte{chunk}}).GetError())
	read := &storerpc.Request{Method: storerpc.MethodRead, Key: key}
	if code := handleRequest(opened, read).Code; code != storerpc.CodeUnknown {
		t.Errorf("read of an unfinished blob gave %v, expected %v", code, storerpc.CodeUnknown)
	}
	upload := newAppendRequest(key, []byte("code"))
	requireSuccess(t, handleRequest(opened, upload).GetError())
	if actual := handleRequest(opened, read).Payload; !bytes.Equal(actual, upload.Payload[0]) {
		t.Errorf("blob is %q, expected %q", actual, upload.Payload[0])
	}
}

func TestMissingBlobIsAssignedToOneClientAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := startIsolatedStore(t, store.Options{Disk: storetest.NewMemoryDisk()})
		requireSuccess(t, err)
		for _, step := range []struct {
			delay         time.Duration // virtual
			expectedCount uint64
		}{{0, 2}, {0, 1}, {100 * time.Millisecond, 0}, {time.Second, 2}} {
			time.Sleep(step.delay)
			link := newAppendRequest(object.Key{Run: "run", Kind: object.KindLink, Name: rand.Text()}, object.EncodeHashes([]object.Hash{{1}, {2}, {3}}))
			link.Limit = 2
			if response := handleRequest(opened, link); response.Cursor != step.expectedCount || len(response.Payload) != 3*sha256.Size {
				t.Errorf("response is %+v, expected %d of 3 missing blobs to be assigned", response, step.expectedCount)
			}
		}
	})
}

func TestTombstoneOfAnExpiryNeedsARecentIntentAndNoPin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := startIsolatedStore(t, store.Options{Disk: storetest.NewMemoryDisk()})
		requireSuccess(t, err)
		saveObject := func(run string, kind object.Kind) {
			requireSuccess(t, handleRequest(opened, newAppendRequest(object.Key{Run: run, Kind: kind, Name: "name"}, nil)).GetError())
		}
		requireCode := func(run string, expected storerpc.Code) {
			data := object.AppendRemoval(nil, object.NewRemoval(object.Info{Key: object.Key{Run: run}}))
			request := newAppendRequest(object.GetTombstoneKey(data), data)
			request.Intent = object.Key{Run: run, Kind: object.KindExpiry, Name: "name"}
			if actual := handleRequest(opened, request).Code; actual != expected {
				t.Errorf("tombstone of run %q gave %v, expected %v", run, actual, expected)
			}
		}
		for _, run := range []string{"prompt", "pinned", "paused"} {
			saveObject(run, object.KindExpiry)
		}
		saveObject("pinned", object.KindPin)
		requireCode("prompt", storerpc.CodeOK)
		requireCode("pinned", storerpc.CodeFenced)
		requireCode("unknown", storerpc.CodeFenced)
		time.Sleep(time.Minute) // virtual
		requireCode("paused", storerpc.CodeFenced)
		requireCode("prompt", storerpc.CodeOK) // a repetition
	})
}

var fuzzStream = object.Key{Run: "run", Kind: object.KindStream, Name: "stream"}

// FuzzHandleRequest checks that no request crashes a store or changes what it holds, short of a tombstone.
func FuzzHandleRequest(f *testing.F) {
	saved := newAppendRequest(fuzzStream, []byte("saved"))
	f.Add(bytes.Join(saved.Encode(), nil))
	for method := range storerpc.MethodAppendBatch + 1 {
		f.Add(bytes.Join((&storerpc.Request{Method: method, Key: fuzzStream, Prefixes: []string{""}}).Encode(), nil))
	}
	f.Add(bytes.Join((&storerpc.Request{Method: storerpc.MethodFindAbsentBlobs, Payload: [][]byte{make([]byte, 32)}}).Encode(), nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := storerpc.DecodeRequest(encoded)
		if err != nil || request.Key.Kind == object.KindTombstone {
			return
		}
		opened, err := startIsolatedStore(t, store.Options{Disk: storetest.NewMemoryDisk()})
		requireSuccess(t, err)
		requireSuccess(t, handleRequest(opened, saved).GetError())
		handleRequest(opened, request)
		if actual := handleRequest(opened, &storerpc.Request{Method: storerpc.MethodRead, Key: fuzzStream}); !bytes.Equal(actual.Payload, saved.Payload[0]) {
			t.Errorf("stream is %+v after the request", actual)
		}
	})
}

// FuzzRecovery overwrites part of an object file and of the journal. The store must start, and serve the right bytes or an error.
func FuzzRecovery(f *testing.F) {
	f.Add(uint8(0), []byte{1}, uint8(0), []byte{1})
	f.Add(uint8(90), []byte("damage"), uint8(0), []byte{})
	f.Add(uint8(10), []byte("damage"), uint8(40), []byte("damage"))
	f.Fuzz(func(t *testing.T, objectOffset uint8, objectBytes []byte, journalOffset uint8, journalBytes []byte) {
		disk, saved := storetest.NewMemoryDisk(), newAppendRequest(fuzzStream, []byte("saved"))
		opened, err := startIsolatedStore(t, store.Options{Disk: disk})
		requireSuccess(t, err)
		requireSuccess(t, handleRequest(opened, saved).GetError())
		disk = disk.Clone()
		for _, path := range disk.ListFiles() {
			offset, data := objectOffset, objectBytes
			if filepath.Dir(path) == "journal" {
				offset, data = journalOffset, journalBytes
			}
			requireSuccess(t, disk.WriteAt(path, data, int64(offset)))
		}
		opened, err = startIsolatedStore(t, store.Options{Disk: disk})
		requireSuccess(t, err)
		actual := handleRequest(opened, &storerpc.Request{Method: storerpc.MethodRead, Key: fuzzStream})
		if (actual.Code == storerpc.CodeOK || len(journalBytes) == 0) && !bytes.Equal(actual.Payload, saved.Payload[0]) {
			t.Errorf("stream is %+v after recovery", actual)
		}
	})
}
