package replay

import (
	"errors"
	"testing"
	"time"

	"reprise/internal/analysis/plan"
	"reprise/internal/model/event/eventtest"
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

func TestProcessThatHasNotRunIsNoDivergence(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("script", "10.0.0.1")
	session, err := Start(Options{Log: log, Selected: []int{0}, Plan: &plan.Plan{Gates: make([][]plan.Gate, 1)}})
	if err != nil {
		t.Fatal(err)
	}
	defer session.Close()
	starved, waitTime := session.processes[0], time.Duration(0)
	for err = starved.openChannel(copyOrigin); err == nil; waitTime += usageInterval {
		err = starved.checkLiveness(usageInterval)
	}
	if _, isDivergence := errors.AsType[*Divergence](err); isDivergence || waitTime < 10*DefaultStallTimeout {
		t.Errorf("the watchdog reported %q after %v, expected a failure to start after at least %v", err, waitTime, 10*DefaultStallTimeout)
	}
}
