package node

import (
	"testing"
	"time"
)

// simulateGovernor returns how many of the windows had fewer and more processors than neededCount.
func simulateGovernor(g *ProcessorGovernor, now *time.Time, neededCount, windowCount int) (shortCount, excessCount int) {
	for range windowCount {
		usage := float64(neededCount) / 2
		if g.count < neededCount {
			shortCount, usage = shortCount+1, float64(g.count)
		} else if g.count > neededCount {
			excessCount++
		}
		*now = now.Add(utilizationWindow)
		g.count = g.selectCount(*now, usage, false)
	}
	return shortCount, excessCount
}

func TestProcessorCountFollowsLoadWithFewTrials(t *testing.T) {
	const windowCount = 12_000 // ten minutes
	g, now := &ProcessorGovernor{count: 1, maxCount: maxProcessorCount, trialDelay: minTrialDelay}, time.Now()
	if shortCount, excessCount := simulateGovernor(g, &now, 3, windowCount); shortCount > windowCount/200 || excessCount != 0 {
		t.Errorf("%d windows had too few processors and %d too many, expected at most %d and 0", shortCount, excessCount, windowCount/200)
	}
	if simulateGovernor(g, &now, 100, windowCount); g.count != maxProcessorCount {
		t.Errorf("an overload gets %d processors, expected %d", g.count, maxProcessorCount)
	}
	if simulateGovernor(g, &now, 1, windowCount); g.count != 1 {
		t.Errorf("an idle agent keeps %d processors, expected 1", g.count)
	}
}

func TestUsageNearOneProcessorKeepsTwo(t *testing.T) {
	g, now := &ProcessorGovernor{count: 1, maxCount: maxProcessorCount, trialDelay: minTrialDelay, averageUsage: 0.9}, time.Now()
	for window := range 1000 {
		now = now.Add(utilizationWindow)
		if g.count = g.selectCount(now, 0.9, false); g.count != 2 {
			t.Fatalf("window %d has %d processors, expected 2", window, g.count)
		}
	}
}
