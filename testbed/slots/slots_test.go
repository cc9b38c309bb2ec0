package slots

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testTimeout = time.Minute

// newProcessPools returns two pools that share one slot, as those of two processes do.
func newProcessPools(t *testing.T) (first, second *pool) {
	directory := t.TempDir()
	newPool := func() *pool {
		return &pool{directory: directory, slotCount: 1, parallelCount: 2, timeout: testTimeout, holders: map[string]int{}}
	}
	return newPool(), newPool()
}

func requireSlot(t *testing.T, p *pool, testName string) (release func()) {
	release, err := p.acquire(testName)
	if err != nil {
		t.Error(err)
	}
	return release
}

func measureWait(t *testing.T, p *pool, testName string) time.Duration {
	startTime := time.Now()
	requireSlot(t, p, testName)()
	return time.Since(startTime)
}

func TestOtherProcessWaitsForTheRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newProcessPools(t)
		time.AfterFunc(time.Second, requireSlot(t, first, "TestA"))
		if wait := measureWait(t, second, "TestA"); wait < time.Second || wait > time.Second+pollInterval {
			t.Errorf("the wait took %v, expected 1s", wait)
		}
	})
}

func TestOnlyHolderAndItsSubtestsShareASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := newProcessPools(t)
		defer requireSlot(t, p, "TestA")()
		for name, expected := range map[string]time.Duration{"TestA": 0, "TestA/subtest": 0, "TestAB": testTimeout} {
			if wait := measureWait(t, p, name).Round(time.Second); wait != expected {
				t.Errorf("%s waited for %v, expected %v", name, wait, expected)
			}
		}
	})
}

func TestWaitersDoNotStopAllTestsOfAHoldersProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := newProcessPools(t)
		release := requireSlot(t, p, "TestPausedParent")
		var endedCount atomic.Int32
		for _, name := range []string{"TestB", "TestC"} {
			go func() {
				requireSlot(t, p, name)()
				endedCount.Add(1)
			}()
		}
		for _, expected := range []int32{1, 2} {
			if time.Sleep(time.Second); endedCount.Load() != expected {
				t.Errorf("%d tests have ended, expected %d", endedCount.Load(), expected)
			}
			release()
			release = func() {}
		}
	})
}
