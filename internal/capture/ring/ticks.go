package ring

import (
	"os"
	"sync"
	"time"
)

// TickScale lets the shim extrapolate CLOCK_MONOTONIC with the time stamp counter, which takes
// less than half as long to read. The zero value makes it read the clock for every event.
type TickScale struct {
	// Duration is that of a tick in units of 2^-32 ns. It errs low, so that time never steps back.
	Duration uint64
	// MaxAge is how many ticks after a reading of the clock the shim may extrapolate from it.
	MaxAge uint32
	// MaxReadDuration is how many ticks that reading may have taken.
	MaxReadDuration uint32
}

// An event's time is thus early by 150 ns at most, which is about the shortest system call.
const (
	maxExtrapolation = 30 * time.Microsecond
	maxReadDuration  = 100 * time.Nanosecond
	tickDeficit      = 0.001 // twice the rate at which NTP slews the clock
)

func readTicks() uint64

var getTickScale = sync.OnceValue(func() TickScale {
	// The kernel uses the counter only while it is steady and equal on all processors.
	if source, _ := os.ReadFile("/sys/devices/system/clocksource/clocksource0/current_clocksource"); string(source) != "tsc\n" {
		return TickScale{}
	}
	const calibrationDuration = 2 * time.Millisecond
	startTicks, startTime := sampleClocks()
	time.Sleep(calibrationDuration)
	endTicks, endTime := sampleClocks()
	tickDuration := float64(endTime.Sub(startTime)) / float64(endTicks-startTicks) * (1 - tickDeficit)
	return TickScale{uint64(tickDuration * (1 << 32)), uint32(float64(maxExtrapolation) / tickDuration), uint32(float64(maxReadDuration) / tickDuration)}
})

// sampleClocks returns the closest of several pairs of readings.
func sampleClocks() (ticks uint64, now time.Time) {
	const attemptCount = 16
	minDistance := ^uint64(0)
	for range attemptCount {
		before, sample := readTicks(), time.Now()
		if distance := readTicks() - before; distance < minDistance {
			ticks, now, minDistance = before, sample, distance
		}
	}
	return ticks, now
}
