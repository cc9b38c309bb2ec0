package quorum

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStoreThatSendsLittleIsHedged(t *testing.T) {
	for sizePerInterval, expectedCount := range map[uint64]int{0: 1, minBusySize / 8: 1, minBusySize: maxHedgeIntervalCount} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			<-startHedgeTimer(t.Context(), func() uint64 { return uint64(time.Since(startTime)/hedgeDelay) * sizePerInterval })
			if intervalCount := int(time.Since(startTime) / hedgeDelay); intervalCount != expectedCount {
				t.Errorf("%d bytes in each interval are hedged after %d intervals, expected %d", sizePerInterval, intervalCount, expectedCount)
			}
		})
	}
}
