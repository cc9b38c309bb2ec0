package replay

import (
	"testing"
	"time"

	"reprise/internal/replay/cpu"
)

func TestStallTimerLeavesOutTheWaitForACore(t *testing.T) {
	const duration = 100 * time.Second
	for name, test := range map[string]struct {
		interval     time.Duration
		isRunnable   bool
		coreShare    float64
		expectedTime time.Duration
	}{
		"spinning":           {watchdogInterval, true, 1, duration},
		"on a busy machine":  {watchdogInterval, true, 0.01, time.Second},
		"never scheduled":    {watchdogInterval, true, 0, 0},
		"blocked":            {watchdogInterval, false, 0, duration},
		"poller was stopped": {duration, false, 0, usageInterval},
	} {
		var timer stallTimer
		for now := test.interval; now <= duration; now += test.interval {
			timer.advance(test.interval, func() cpu.Usage {
				return cpu.Usage{IsRunnable: test.isRunnable, CPUTime: time.Hour + time.Duration(test.coreShare*float64(now))}
			})
		}
		if timer.stallTime > test.expectedTime || timer.stallTime < test.expectedTime-usageInterval {
			t.Errorf("%s: the stall time is %v, expected %v or at most %v less", name, timer.stallTime, test.expectedTime, usageInterval)
		}
	}
}
