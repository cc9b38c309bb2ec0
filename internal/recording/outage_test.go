package recording

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/storage/quorum"
)

func TestTimeoutsOfReadsDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector outageDetector
		callCount := 0
		readSilentStores := func() error {
			callCount++
			time.Sleep(10 * time.Second)
			return quorum.ErrStoresSilent
		}
		for range 5 {
			if err := detector.runRead(readSilentStores); !errors.Is(err, quorum.ErrStoresSilent) {
				t.Fatalf("got %v, expected %v", err, quorum.ErrStoresSilent)
			}
		}
		if callCount != 2 {
			t.Fatalf("%d reads waited for the stores, expected 2", callCount)
		}
		time.Sleep(2 * outageErrorLifetime)
		if err := detector.runRead(func() error { return nil }); err != nil {
			t.Fatalf("a read after the outage failed: %v", err)
		}
		_ = detector.runRead(readSilentStores)
		if err := detector.runRead(func() error { return nil }); err != nil {
			t.Fatalf("a read after one timeout failed: %v", err)
		}
	})
}
