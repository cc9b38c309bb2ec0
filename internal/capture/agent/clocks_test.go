package agent

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

func TestSlewedClockIsSavedWithTwoSamples(t *testing.T) {
	for offset, expectedCount := range map[time.Duration]int{50 * time.Microsecond: 1, time.Millisecond: 2} {
		prober := &clockProber{results: map[string]probeResult{}}
		start, monotonic := time.Now().Add(-time.Second), ring.GetMonotonicTime()+int64(time.Hour) // so that no sample ages during the test
		prober.addResult("store", probeResult{sample: event.ClockSample{Reference: "store", Monotonic: monotonic, ErrorBound: 50_000}})
		prober.addResult("store", probeResult{sample: event.ClockSample{Reference: "store", Monotonic: monotonic + int64(slewProbeInterval), Offset: int64(offset), ErrorBound: 50_000}})
		if samples := prober.getSamples(); len(samples) != expectedCount || prober.wasSlewedSince(start) != (expectedCount == 2) {
			t.Errorf("after a change of %s the samples are %+v, expected %d", offset, samples, expectedCount)
		}
	}
}

func TestSamplesAreCorrectedAfterASuspension(t *testing.T) {
	sample := readClocks()
	sample.Reference = "store"
	prober := &clockProber{results: map[string]probeResult{"store": {sample: sample, suspendedTime: readBootTime() - sample.Monotonic}}}
	if prober.correctForSuspension(readBootTime()); prober.getSamples()[0] != sample {
		t.Errorf("without a suspension the samples are %+v, expected %+v", prober.getSamples(), sample)
	}
	prober.correctForSuspension(readBootTime() + int64(time.Hour))
	if corrected := prober.getSamples()[0]; time.Duration(corrected.Offset).Round(time.Minute) != time.Hour || !corrected.ExceedsDrift(&sample) {
		t.Errorf("after a suspension of an hour the sample is %+v", corrected)
	}
}

func TestStatusesFromBeforeARestartDoNotDivideAGroup(t *testing.T) {
	names := []string{"store1", "store2", "store3"}
	newResult := func(name string, own uint64, peers ...uint64) probeResult {
		status := quorum.Status{}
		status.Name, status.IsWritable, status.View.Own, status.View.Peers = name, true, own, [2]uint64(peers)
		return probeResult{status: status}
	}
	// store2 has returned with an empty disk, as incarnation 20, and store3 is down.
	for knownIncarnation, isDivided := range map[uint64]bool{20: false, 2: true} {
		prober := &clockProber{results: map[string]probeResult{
			"store1": newResult("store1", 1, 2, 3), "store2": newResult("store2", 2, 1, 3), "store3": {err: errors.New("connection refused")},
		}}
		prober.publishResult(names, "store2", newResult("store2", 20, 1, 3), func(peer string) probeResult { return newResult(peer, 1, knownIncarnation, 3) })
		if err := prober.checkViews(names); (err != nil) != isDivided {
			t.Errorf("store1 knows incarnation %d of store2, and the error is %v", knownIncarnation, err)
		}
	}
}

func TestProbesThatTheShutdownCancelsLeaveTheQuorum(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		cluster := storetest.Start(t)
		stores := cluster.NewClient(pki.RoleAgent)
		prober := clockProber{timeout: time.Minute, results: map[string]probeResult{}}
		ctx, cancel := context.WithCancel(t.Context())
		var probes sync.WaitGroup
		probes.Go(func() { prober.probeStores(ctx, stores) })
		time.Sleep(probeInterval / 2)
		for index := range quorum.GroupSize {
			cluster.FreezeStore(index)
		}
		time.Sleep(2 * probeInterval)
		cancel()
		probes.Wait()
		if err := prober.checkQuorum(stores.GetStoreNames()); err != nil || !prober.hasQuorum.Load() {
			t.Errorf("the quorum is lost: %v", err)
		}
	})
}
