package store

import (
	"testing"
	"time"

	"reprise/internal/storage/storerpc"
)

func TestGrowthCoversADayWithoutACatchUp(t *testing.T) {
	var log growthLog
	now := time.Time{}
	for hour := range uint64(49) {
		now = now.Add(time.Hour)
		log.addSample(now, 100*hour, true)
	}
	expected := storerpc.Growth{AvailableBytes: 7, AddedBytes: 2400, Period: growthPeriod}
	if growth := log.getGrowth(now, 4800, 7); growth != expected {
		t.Errorf("the growth is %+v, expected 2400 bytes in a day", growth)
	}
	if log.addSample(now, 4800, false); log.getGrowth(now, 9000, 0) != (storerpc.Growth{}) {
		t.Error("a catch-up counts as growth")
	}
}
