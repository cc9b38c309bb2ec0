package agent

import (
	"context"
	"testing"
	"testing/synctest"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

func TestStoppedStoreDoesNotDelayTheEndOfAScript(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prober := clockProber{closingRequests: make(chan struct{}, 1), results: map[string]probeResult{
			"stopped": {sample: event.ClockSample{Reference: "stopped", ErrorBound: 1}},
			"running": {sample: event.ClockSample{Reference: "running", ErrorBound: 2}},
		}}
		go prober.measureClosingSamples(t.Context(), func(ctx context.Context, name string) probeResult {
			if name == "stopped" {
				<-ctx.Done()
				return probeResult{err: ctx.Err()}
			}
			return probeResult{sample: event.ClockSample{Reference: name, Monotonic: ring.GetMonotonicTime()}}
		})
		endTime := ring.GetMonotonicTime()
		prober.requestClosingSample(endTime)
		synctest.Wait()
		if sample, isMeasured := prober.requestClosingSample(endTime); !isMeasured || sample.Reference != "running" {
			t.Errorf("the closing sample is %+v before any timeout, expected one of the running store", sample)
		}
	})
}
