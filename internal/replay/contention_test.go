package replay

import (
	"testing"
	"time"
)

func TestContentionNeedsAQuarterOfASampleAndBacksOff(t *testing.T) {
	var meter contentionMeter
	for index, sample := range []struct{ lostTime, expectedTime time.Duration }{
		{sampleTime / 5, 0}, {sampleTime / 2, sampleTime}, {sampleTime / 2, 2 * sampleTime}, {0, 0}, {sampleTime / 2, sampleTime},
	} {
		now := time.Duration(index+1) * time.Minute
		meter.addSearch(now, sampleTime, sample.lostTime)
		if !meter.isContended(now+sample.expectedTime-1) || meter.isContended(now+sample.expectedTime) {
			t.Errorf("after sample %d contention does not last for %v", index, sample.expectedTime)
		}
	}
}
