package replay

import (
	"testing"
	"time"
)

func TestContentionNeedsAQuarterOfASampleAndExpires(t *testing.T) {
	var meter contentionMeter
	meter.addSearch(time.Second, sampleTime/2, sampleTime/5)
	if meter.addSearch(time.Second, sampleTime/2, 0); meter.isContended(time.Second) {
		t.Error("the loss of a fifth of the time is contention")
	}
	meter.addSearch(time.Second, sampleTime, sampleTime/2)
	if !meter.isContended(time.Second) || meter.isContended(time.Second+contentionTime) {
		t.Errorf("after the loss of half of the time, contention does not last for %v", contentionTime)
	}
}
