package agent

import (
	"testing"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

func TestSlewedClockIsSavedWithTwoSamples(t *testing.T) {
	for offset, expectedCount := range map[time.Duration]int{50 * time.Microsecond: 1, time.Millisecond: 2} {
		prober := &clockProber{results: map[string]probeResult{}}
		start, monotonic := time.Now().Add(-time.Second), ring.GetMonotonicTime()+int64(time.Hour) // so that no sample ages during the test
		prober.addResult("store", probeResult{sample: event.ClockSample{Reference: "store", Monotonic: monotonic, ErrorBound: 50_000}})
		prober.addResult("store", probeResult{sample: event.ClockSample{Reference: "store", Monotonic: monotonic + int64(slewProbeInterval), Offset: int64(offset), ErrorBound: 50_000}})
		if samples := prober.getSamples(); len(samples) != expectedCount || prober.wasSlewedSince(start) != (expectedCount == 2) {
			t.Errorf("after a change of %s the samples are %+v, expected %d", offset, samples, expectedCount)
		}
	}
}

func TestSamplesAreCorrectedAfterASuspension(t *testing.T) {
	sample := readClocks()
	sample.Reference = "store"
	prober := &clockProber{results: map[string]probeResult{"store": {sample: sample, suspendedTime: readBootTime() - sample.Monotonic}}}
	if prober.correctForSuspension(readBootTime()); prober.getSamples()[0] != sample {
		t.Errorf("without a suspension the samples are %+v, expected %+v", prober.getSamples(), sample)
	}
	prober.correctForSuspension(readBootTime() + int64(time.Hour))
	if corrected := prober.getSamples()[0]; time.Duration(corrected.Offset).Round(time.Minute) != time.Hour || !corrected.ExceedsDrift(&sample) {
		t.Errorf("after a suspension of an hour the sample is %+v", corrected)
	}
}
