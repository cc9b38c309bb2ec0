package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/base/stall"
)

func TestFlushOutlastsItsTimeoutOnlyWhileItMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, uploadTime = 10 * time.Second, time.Minute
		ctx, cancel := stall.WithTimeout(t.Context(), timeout)
		defer cancel()
		start := time.Now()
		flushed := flushedStream{countProgress: func() int64 { return int64(min(time.Since(start), uploadTime)) }}
		flushed.waitUntilSaved(ctx, func() { stall.ReportProgress(ctx) })
		if elapsed := time.Since(start).Round(time.Second); elapsed != uploadTime+timeout {
			t.Errorf("the flush ended after %v of simulated time, expected %v", elapsed, uploadTime+timeout)
		}
	})
}
