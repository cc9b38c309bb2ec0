package faultcheck

import (
	"fmt"
	"testing"
	"time"
)

// stall is what happens in some iterations of a script, and what the kernel counts for it.
type stall struct {
	duration, runQueueTime, stealTime time.Duration
	blockCount                        int32
}

// simulateStalls returns a script whose iterations stall at each multiple of period, and its host's steal time.
func simulateStalls(period int, each stall) (*AccessLog, stealLog) {
	accessLog := &AccessLog{greeting: greeting{Pause: 10 * time.Millisecond}}
	var total stall
	var steal stealLog
	for iteration := range 1000 {
		if iteration > 0 && iteration%batchSize == 0 {
			total.duration += accessLog.greeting.Pause
			total.blockCount++
		}
		if iteration > 0 && iteration%period == 0 {
			total = stall{total.duration + each.duration, total.runQueueTime + each.runQueueTime, total.stealTime + each.stealTime, total.blockCount + each.blockCount}
		}
		decoded := message{Time: int64(total.duration), BlockCount: total.blockCount}
		copy(decoded.Schedstat[:], fmt.Sprintf("1 %d 1\n", total.runQueueTime))
		accessLog.messages, steal = append(accessLog.messages, decoded), append(steal, stealSample{decoded.Time, total.stealTime})
	}
	return accessLog, steal
}

func TestDelayExcludesOnlyTheRunQueueAndProvenStealTime(t *testing.T) {
	const long, short, once, onceInSleep, often = 30 * time.Millisecond, 10 * time.Millisecond, 600, 40 * batchSize, 100
	for name, test := range map[string]struct {
		isViolation bool
		period      int
		stall       stall
	}{
		"run queue":                        {false, once, stall{duration: long, runQueueTime: long}},
		"steal time":                       {false, once, stall{duration: long, stealTime: long}},
		"steal time in a sleep":            {false, onceInSleep, stall{duration: long, stealTime: long}},
		"frequent steal time":              {false, often, stall{duration: short, stealTime: short}},
		"one short block":                  {false, once, stall{duration: short, blockCount: 1}},
		"block":                            {true, once, stall{duration: long, blockCount: 1}},
		"frequent blocks":                  {true, often, stall{duration: short, blockCount: 1}},
		"block with steal time":            {true, once, stall{duration: long, blockCount: 1, stealTime: time.Second}},
		"block beside a sleep":             {true, onceInSleep, stall{duration: long, blockCount: 1, stealTime: time.Second}},
		"frequent blocks with steal time":  {true, often, stall{duration: short, blockCount: 1, stealTime: time.Second}},
		"extended sleep":                   {true, onceInSleep, stall{duration: long}},
		"extended sleep beyond steal time": {true, onceInSleep, stall{duration: long + short, stealTime: short}},
	} {
		accessLog, steal := simulateStalls(test.period, test.stall)
		verdict := newVerdict()
		Expectation{AdmissionTimeout: time.Second}.checkDelays(verdict, name, accessLog.measureDelays(steal))
		if (len(verdict.Violations) > 0) != test.isViolation {
			t.Errorf("%s: violations are %v, expected any: %t", name, verdict.Violations, test.isViolation)
		}
	}
}
