package store_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestOnlyLaterSegmentsOfABusyStoreWaitForASharedSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := startIsolatedStore(t, store.Options{Disk: storetest.NewMemoryDisk()})
		requireSuccess(t, err)
		ends := map[string]object.Position{}
		startAppend := func(name string) chan time.Duration {
			encoded, end := object.EncodeEntry(ends[name], object.Entry{Data: []byte("segment")})
			key, startTime, delay := object.Key{Run: "run", Kind: object.KindStream, Name: name}, time.Now(), make(chan time.Duration, 1)
			request := &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Position: ends[name], Payload: [][]byte{encoded}}
			ends[name] = end
			opened.HandleRequest(pki.Principal{Role: pki.RoleAdmin}, request, func(response *storerpc.Response) {
				if err := response.GetError(); err != nil {
					t.Error(err)
				}
				delay <- time.Since(startTime)
			})
			synctest.Wait()
			return delay
		}
		requireDelay := func(expected time.Duration, delays ...chan time.Duration) {
			t.Helper()
			for _, delay := range delays {
				if actual := <-delay; actual != expected {
					t.Fatalf("an append was confirmed after %v, expected %v", actual, expected)
				}
			}
		}
		requireDelay(0, startAppend("0"), startAppend("0"))
		for index := range 16 {
			requireDelay(0, startAppend(fmt.Sprint(index)))
		}
		requireDelay(10*time.Millisecond, startAppend("0"), startAppend("1"))
		requireDelay(0, startAppend("0"), startAppend("new"))
	})
}
