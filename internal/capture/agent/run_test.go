package agent

import (
	"testing"
	"time"

	"reprise/internal/model/event"
)

func TestOverlappingScriptsGetNewStreamsInTheEnd(t *testing.T) {
	busy := &run{scripts: map[*script]bool{{}: true}, creationTime: time.Now()}
	for age, expected := range map[time.Duration]bool{maxSharingAge: true, maxSharingAge + time.Second: false} {
		if isAccepted := busy.acceptsScripts(busy.creationTime.Add(age)); isAccepted != expected {
			t.Errorf("acceptsScripts at the age %v is %t, expected %t", age, isAccepted, expected)
		}
	}
}

func TestBatchIsHeldOnlyForConfirmationsThatAreLaterThanTheRoundTrip(t *testing.T) {
	prober := clockProber{results: map[string]probeResult{"down": {}}}
	for name, roundTrip := range map[string]time.Duration{"near": time.Millisecond, "far": 80 * time.Millisecond} {
		prober.results[name] = probeResult{sample: event.ClockSample{Reference: name, ErrorBound: int64(roundTrip / 2)}}
	}
	roundTrip := time.Duration(prober.getQuorumRoundTrip([]string{"near", "down", "far"}))
	for unsavedAge, expected := range map[time.Duration]time.Duration{0: 0, 140 * time.Millisecond: 0, 150 * time.Millisecond: 10 * time.Millisecond, time.Hour: 160 * time.Millisecond} {
		if actual := max(getHoldTime(unsavedAge, roundTrip), 0); actual != expected {
			t.Errorf("with a round trip of %v and a confirmation awaited for %v, a batch is held for %v, expected %v", roundTrip, unsavedAge, actual, expected)
		}
	}
}
