package agent

import (
	"testing"
	"time"
)

func TestChainBudgetBoundsTimeAndChains(t *testing.T) {
	budget, now := chainBudget{}, time.Now()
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
