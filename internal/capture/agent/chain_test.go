package agent

import (
	"errors"
	"testing"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

func TestSegmentsAreChainedOnlyIfNoStoreIsTooOld(t *testing.T) {
	prober := clockProber{results: map[string]probeResult{}, segmentVersions: map[string]int{}}
	old := probeResult{sample: event.ClockSample{Reference: "store"}}
	current, down := probeResult{sample: old.sample, segmentVersion: segment.ChainedVersion}, probeResult{err: errors.New("down")}
	for index, step := range []struct {
		store    string
		result   probeResult
		expected bool
	}{{"a", down, false}, {"b", current, true}, {"c", old, false}, {"c", down, false}, {"c", current, true}, {"c", down, true}, {"a", old, false}} {
		if prober.addResult(step.store, step.result); prober.canSealChains.Load() != step.expected {
			t.Errorf("after step %d canSealChains is not %v", index, step.expected)
		}
	}
}

func TestChainBudgetBoundsTimeAndChains(t *testing.T) {
	budget, now := chainBudget{areStoresReady: func() bool { return true }}, time.Now()
	var spent time.Duration
	for end := now.Add(time.Minute); now.Before(end); now = now.Add(time.Millisecond) {
		if budget.tryAcquire(now, true) {
			budget.chargeTime(now, time.Millisecond)
			spent += time.Millisecond
		}
	}
	if share := time.Minute / chainTimeDivisor; spent < share || spent > share+2*maxChainBurst {
		t.Errorf("chaining took %v of a minute, expected %v and a burst", spent, share)
	}
	for count := range maxChainCount + 1 {
		if isAcquired := budget.tryAcquire(now.Add(time.Minute), false); isAcquired != (count < maxChainCount) {
			t.Fatalf("acquiring chain %d returned %v", count, isAcquired)
		}
	}
}
