package store_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// peerInEpoch is an emptyPeer that reports an epoch and a history.
type peerInEpoch struct {
	emptyPeer
	epoch uint64
}

func (p peerInEpoch) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	p.emptyPeer.Send(request, func(response *storerpc.Response, err error) {
		if request.Method == storerpc.MethodGetStatus {
			response.Payload, _ = json.Marshal(storerpc.Status{Incarnation: p.incarnation, Epoch: p.epoch, Histories: []uint64{5}})
		}
		onResponse(response, err)
	})
}

// runBesidePeersInEpoch must run in a bubble.
func runBesidePeersInEpoch(t *testing.T, disk store.Disk, epoch uint64, use func(*store.Store)) {
	opened, err := store.Open(store.Options{
		Disk: disk, Peers: []storerpc.Endpoint{{Name: "b"}, {Name: "cc"}}, ArchiveCount: 4,
		Dialer: func(peer storerpc.Endpoint) storerpc.Connection {
			return peerInEpoch{emptyPeer{uint64(2 * len(peer.Name))}, epoch}
		},
	})
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx) })
	defer running.Wait()
	defer cancel()
	time.Sleep(5 * time.Second) // virtual
	synctest.Wait()
	use(opened)
}

func TestPowerLossDuringAQuarantineOrItsRestoreLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk, saved := &crashingDisk{MemoryDisk: storetest.NewMemoryDisk(), random: rand.New(rand.NewPCG(1, 0))}, map[object.Key][]byte{}
		for _, runs := range [][]string{{"archived1", "archived2"}, {"open"}} {
			runBesidePeersInEpoch(t, disk.MemoryDisk, 1, func(opened *store.Store) {
				saveObject := func(key object.Key, data []byte) {
					request := newAppendRequest(key, data)
					requireSuccess(t, handleRequest(opened, request).GetError())
					saved[key] = request.Payload[0]
				}
				for _, run := range runs {
					hash := sha256.Sum256(getSecret(run))
					saveObject(object.Key{Run: run, Kind: object.KindStream, Name: "stream"}, getSecret(run))
					saveObject(object.Key{Run: run, Kind: object.KindLink, Name: "link"}, hash[:])
					saveObject(object.GetBlobKey(hash), getSecret(run))
				}
			})
		}
		restoreAndCheck := func(opened *store.Store) {
			request := &storerpc.Request{Method: storerpc.MethodRestoreQuarantined, Limit: storerpc.SelectAllRuns}
			requireSuccess(t, handleRequest(opened, request).GetError())
			for key, expected := range saved {
				if actual, err := readObject(opened, key); !bytes.Equal(actual, expected) {
					t.Errorf("%s has %d bytes (error %v), expected %d", key, len(actual), err, len(expected))
				}
			}
		}
		requireNoRun := func(opened *store.Store) {
			listing := handleRequest(opened, &storerpc.Request{Method: storerpc.MethodList})
			if !listing.IsCaughtUp || len(listing.Objects) > 0 {
				t.Errorf("the listing is %+v, expected an empty one of a caught-up store", listing)
			}
		}
		var quarantineStepCount int
		runBesidePeersInEpoch(t, disk, 9, func(opened *store.Store) {
			quarantineStepCount = len(disk.crashes)
			requireNoRun(opened)
			restoreAndCheck(opened)
		})
		for index, crashed := range disk.crashes {
			runBesidePeersInEpoch(t, crashed.disk, 9, func(opened *store.Store) {
				if index < quarantineStepCount {
					requireNoRun(opened)
				}
				restoreAndCheck(opened)
			})
			if t.Failed() {
				t.Fatalf("after a power loss before step %d of %d: %s", index, len(disk.crashes), crashed.step)
			}
		}
		t.Logf("%d steps", len(disk.crashes))
	})
}
