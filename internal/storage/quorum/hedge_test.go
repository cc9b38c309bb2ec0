package quorum

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadIsHedgedLaterWhileItsStoreSendsOtherData(t *testing.T) {
	for bytesPerInterval, expected := range map[uint64]time.Duration{0: hedgeDelay, 64 << 10: hedgeDelay, 4 << 20: 10 * hedgeDelay} {
		synctest.Test(t, func(t *testing.T) {
			asked, startTime := &member{}, time.Now()
			for interval := range 20 {
				time.AfterFunc(time.Duration(interval)*hedgeDelay+hedgeDelay/2, func() { asked.readSize.Add(bytesPerInterval) })
			}
			<-startHedgeTimer(t.Context(), asked)
			if delay := time.Since(startTime); delay != expected {
				t.Errorf("with %d bytes in each interval the delay is %v, expected %v", bytesPerInterval, delay, expected)
			}
		})
	}
}
