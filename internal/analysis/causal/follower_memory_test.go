package causal_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/testbed/knownissue"
)

func TestFollowerReleasesEndedProcesses(t *testing.T) {
	const maxProcessSize = 256
	measureFollower := func(childCount int) int64 {
		log, _ := generateChildren(1, childCount)
		follower := periodFollower{t: t, options: causal.Options{Periods: causal.PeriodOptions{Step: time.Second, Margin: 160 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}}}
		follower.restart()
		if err := follower.builder.Extend(t.Context(), log); err != nil || follower.builder.GetStableSize() == 0 {
			t.Fatalf("the builder has %d stable bytes and the error %v, expected some and none", follower.builder.GetStableSize(), err)
		}
		size := measureHeap()
		runtime.KeepAlive(follower.builder)
		follower.builder = nil
		size -= measureHeap()
		runtime.KeepAlive(log)
		return size
	}
	var err error
	if size := (measureFollower(3000) - measureFollower(1000)) / 2000; size > maxProcessSize {
		err = fmt.Errorf("each ended process takes %d bytes, expected at most %d", size, maxProcessSize)
	}
	knownissue.ExpectFailure(t, "follower-keeps-ended-processes", "each ended process takes", err)
}
