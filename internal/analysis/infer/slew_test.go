package infer_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestBoundsCoverASlewedOrStoppedClock(t *testing.T) {
	const second, millisecond = int64(time.Second), int64(time.Millisecond)
	faults := map[string]func(now int64) int64{
		"fast":    func(now int64) int64 { return now + now/100 },
		"slow":    func(now int64) int64 { return now - max(now-5*second, 0)/12 },
		"stopped": func(now int64) int64 { return now - min(max(now-4500*millisecond, 0), second) },
	}
	for name, fault := range faults {
		for _, faulty := range []string{"10.0.0.1", "10.0.0.2", "store1", "store2"} {
			readClock := func(owner string, now int64) int64 {
				if owner == faulty {
					return fault(now)
				}
				return now
			}
			log := sampledLog{eventtest.NewLog(), map[string][]event.ClockSample{}}
			for hostIndex, host := range []string{"10.0.0.1", "10.0.0.2"} {
				log.AddScript(host, host)
				for round := range int64(6) {
					for storeIndex, store := range []string{"store1", "store2", "store3"} {
						now := 2*round*second + int64(100*hostIndex+30*storeIndex)*millisecond
						log.samples[host] = append(log.samples[host], event.ClockSample{Monotonic: readClock(host, now), Reference: store,
							Offset: readClock(store, now) - readClock(host, now), ErrorBound: 100_000 + (round+int64(storeIndex))%3*50_000})
					}
				}
			}
			clocks := infer.NewHostClocks(log)
			for now := int64(0); now < 12*second; now += 7 * millisecond {
				first, firstBound := clocks["10.0.0.1"].ConvertTime(readClock("10.0.0.1", now))
				other, otherBound := clocks["10.0.0.2"].ConvertTime(readClock("10.0.0.2", now))
				// The clocks of the other stores keep the bound small if that of one store is faulty.
				if bound := int64(firstBound) + int64(otherBound); max(first-other, other-first) > bound || faulty[0] == 's' && bound > 3*millisecond {
					t.Errorf("%s is %s: at %d the hosts read %d and %d with the bound %d", faulty, name, now, first, other, bound)
					break
				}
			}
		}
	}
}

// One host is paused for 5 s after its periodic samples, and its script ends before the next ones.
func TestBoundCoversAPauseAfterTheLastSample(t *testing.T) {
	const endTime, pause = int64(200 * time.Millisecond), int64(5 * time.Second)
	hosts := []string{"10.0.0.1", "10.0.0.2"}
	for _, closing := range []event.ClockSample{
		{Monotonic: endTime, Reference: "store1", Offset: pause, ErrorBound: 300_000},
		{Monotonic: endTime, Reference: "store2", Offset: pause, ErrorBound: 300_000},
		{Monotonic: endTime, ErrorBound: event.UnconfirmedErrorBound},
	} {
		for index, paused := range hosts {
			log := sampledLog{eventtest.NewLog(), map[string][]event.ClockSample{}}
			for _, host := range hosts {
				log.AddScript(host, host)
				log.samples[host] = []event.ClockSample{{Reference: "store1", ErrorBound: 100_000}, {Monotonic: 1, Reference: "store2", ErrorBound: 100_000}}
			}
			log.samples[paused] = append(log.samples[paused], closing)
			clocks := infer.NewHostClocks(log)
			earlier, earlierBound := clocks[hosts[1-index]].ConvertTime(int64(3 * time.Second))
			later, laterBound := clocks[paused].ConvertTime(int64(20 * time.Millisecond))
			if later+int64(laterBound) < earlier-int64(earlierBound) {
				t.Errorf("with the closing sample %+v of %s, the later event is certainly first", closing, paused)
			}
		}
	}
}

// chrony corrects an offset at up to 83,333 ppm, so a slew can begin and end between two samples.
func TestBoundsCoverACorrectionAtTheRateOfChrony(t *testing.T) {
	const second, millisecond, slewDivisor = int64(time.Second), int64(time.Millisecond), 12
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		start, duration := random.Int64N(8*second), 100*millisecond+random.Int64N(4*second)
		faulty, sign := []string{"10.0.0.1", "10.0.0.2", "store1"}[random.IntN(3)], 2*random.Int64N(2)-1
		readClock := func(owner string, now int64) int64 {
			if owner != faulty {
				return now
			}
			return now + sign*min(max(now-start, 0), duration)/slewDivisor
		}
		log := sampledLog{eventtest.NewLog(), map[string][]event.ClockSample{}}
		for _, host := range []string{"10.0.0.1", "10.0.0.2"} {
			log.AddScript(host, host)
			for round := range int64(9) {
				for storeIndex, store := range []string{"store1", "store2", "store3"} {
					now := 2*(round-1)*second + int64(300*storeIndex)*millisecond + random.Int64N(300*millisecond)
					offset := readClock(store, now) - readClock(host, now) + random.Int64N(millisecond) - millisecond/2
					log.samples[host] = append(log.samples[host], event.ClockSample{
						Monotonic: readClock(host, now), Reference: store, Offset: offset, ErrorBound: millisecond})
				}
			}
		}
		clocks := infer.NewHostClocks(log)
		for now := int64(0); now < 14*second; now += 7 * millisecond {
			first, firstBound := clocks["10.0.0.1"].ConvertTime(readClock("10.0.0.1", now))
			other, otherBound := clocks["10.0.0.2"].ConvertTime(readClock("10.0.0.2", now))
			if bound := int64(firstBound) + int64(otherBound); max(first-other, other-first) > bound {
				t.Errorf("%s slews (%+d) for %d from %d: at %d the hosts differ by %d with the bound %d",
					faulty, sign, duration, start, now, first-other, bound)
				break
			}
		}
	}
}
