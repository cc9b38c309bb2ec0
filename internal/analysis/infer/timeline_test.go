package infer_test

import (
	"testing"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

type sampledLog struct {
	*eventtest.Log
	samples map[string][]event.ClockSample
}

func (l sampledLog) ListClockSamples(bootID string) []event.ClockSample { return l.samples[bootID] }

func TestHostClocksStayWithinTheirBounds(t *testing.T) {
	const errorBound, duration = int64(100 * time.Microsecond), int64(time.Minute)
	// Each clock is a function of true time. Host b drifts by 100 µs per second.
	clocks := map[string]func(now int64) int64{
		"10.0.0.1": func(now int64) int64 { return now },
		"10.0.0.2": func(now int64) int64 { return now + now/10_000 + int64(time.Hour) },
		"10.0.0.3": func(now int64) int64 { return now + int64(50*time.Millisecond) },
		"10.0.0.4": func(now int64) int64 { return now + int64(time.Second) },
		"store1":   func(now int64) int64 { return now + 7*int64(time.Hour) },
		"store2":   func(now int64) int64 { return now + 9*int64(time.Hour) },
	}
	// Host 3 shares no store with host 1, and host 4 measured none.
	references := map[string][]string{"10.0.0.1": {"store1"}, "10.0.0.2": {"store1", "store2"}, "10.0.0.3": {"store2"}, "10.0.0.4": {""}}
	log := sampledLog{eventtest.NewLog(), map[string][]event.ClockSample{}}
	for host, measured := range references {
		log.AddScript(host, host)
		for second := range duration / int64(time.Second) {
			now, reference := second*int64(time.Second), measured[int(second)%len(measured)]
			sample := event.ClockSample{Monotonic: clocks[host](now), Realtime: now + second/30*int64(time.Minute), Reference: reference, ErrorBound: errorBound}
			if reference != "" {
				sample.Offset = clocks[reference](now) - sample.Monotonic + (second%3-1)*errorBound
			}
			log.samples[host] = append(log.samples[host], sample)
		}
	}
	for host, clock := range infer.NewHostClocks(log) {
		cursor := infer.ClockCursor{HostClock: clock}
		for previous, now := int64(0), int64(0); now < duration; now += int64(70 * time.Millisecond) {
			common, bound := clock.ConvertTime(clocks[host](now))
			actualError := max(common-clocks["store1"](now), clocks["store1"](now)-common)
			if isMeasured := references[host][0] != ""; common <= previous || actualError > int64(bound) || isMeasured != (time.Duration(bound) < 2*time.Millisecond) {
				t.Fatalf("%s at %d: common time %d after %d, error %d, bound %d", host, now, common, previous, actualError, bound)
			}
			previous = common
			for _, monotonic := range []int64{clocks[host](now), clocks[host](now / 2), clocks[host](now)} {
				actual, _ := cursor.ConvertTime(monotonic)
				if expected, _ := clock.ConvertTime(monotonic); actual != expected {
					t.Fatalf("%s: a cursor converts %d to %d, expected %d", host, monotonic, actual, expected)
				}
			}
		}
	}
}
