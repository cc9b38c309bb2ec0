package agent

import (
	"testing"
	"time"
)

func TestLapsedLeasesResumeTheirHeartbeatsGradually(t *testing.T) {
	const leaseCount = 30 * resumedHeartbeatRate
	startTime, runs := time.Now(), make([]*run, leaseCount)
	for index := range runs {
		runs[index] = &run{events: &stream{}, lastFlushTime: startTime}
		runs[index].events.renewalTime.Store(&startTime)
		runs[index].events.leaseCount.Store(leaseCount)
	}
	countDue := func(elapsed time.Duration, hasQuorum bool) (count int) {
		for _, r := range runs {
			if !r.isLeased(startTime.Add(elapsed), hasQuorum) {
				count++
			}
		}
		return count
	}
	if count := countDue(leaseValidity, false) + countDue(time.Minute, false); count > leaseCount/100 {
		t.Errorf("%d heartbeats are due without a quorum", count)
	}
	if count := countDue(time.Minute+time.Second, true); count > 2*resumedHeartbeatRate {
		t.Errorf("%d heartbeats are due in the first second, expected about %d", count, resumedHeartbeatRate)
	}
	for _, r := range runs {
		r.events.renewalTime.Store(new(startTime.Add(2 * time.Minute)))
	}
	if count := countDue(2*time.Minute, true); count != leaseCount {
		t.Errorf("%d heartbeats are due after the lapse, expected %d", count, leaseCount)
	}
}
