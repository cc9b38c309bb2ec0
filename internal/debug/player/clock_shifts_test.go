package player

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/testbed/knownissue"
)

// sampledHost is sampled each second from firstSecond to lastSecond. Its monotonic clock equals the store's.
// Its wall clock is ahead by skew, and from stepSecond on by skew + step.
type sampledHost struct {
	uplinkDelay, skew, step time.Duration
	// delayDecrease is subtracted from uplinkDelay each second.
	delayDecrease           time.Duration
	firstSecond, lastSecond int64
}

const stepSecond = 5

type sampledLog struct {
	event.Log
	hosts []sampledHost
}

func (l sampledLog) ListProcesses() (processes []event.Process) {
	for index := range l.hosts {
		processes = append(processes, event.Process{Script: &event.Script{BootID: strconv.Itoa(index)}})
	}
	return processes
}

func (l sampledLog) ListClockSamples(bootID string) (samples []event.ClockSample) {
	index, _ := strconv.Atoi(bootID)
	host := l.hosts[index]
	for second := host.firstSecond; second <= host.lastSecond; second++ {
		monotonic, bias := second*int64(time.Second), (int64(host.uplinkDelay)-second*int64(host.delayDecrease))/2
		sample := event.ClockSample{Monotonic: monotonic, Realtime: monotonic + int64(time.Hour+host.skew), Reference: "store", Offset: bias, ErrorBound: bias + 1000}
		if second >= stepSecond {
			sample.Realtime += int64(host.step)
		}
		samples = append(samples, sample)
	}
	return samples
}

func TestClockShiftsAlignHostsWithCorrectWallClocks(t *testing.T) {
	const ms = time.Millisecond
	reader, writer := sampledHost{uplinkDelay: 3 * ms, lastSecond: 10}, sampledHost{uplinkDelay: 200 * ms, lastSecond: 10}
	modifyHost := func(host sampledHost, skew, step time.Duration) sampledHost {
		host.skew, host.step = skew, step
		return host
	}
	// The first two hosts must be aligned from start to end.
	for name, test := range map[string]struct {
		hosts      []sampledHost
		start, end time.Duration
	}{
		"step to a wrong time":           {[]sampledHost{reader, modifyHost(writer, 0, 150*ms)}, 0, 4900 * ms},
		"better samples after the step":  {[]sampledHost{{lastSecond: 10}, {uplinkDelay: 200 * ms, delayDecrease: ms / 5, step: 150 * ms, lastSecond: 10}}, 0, 4900 * ms},
		"step to the correct time":       {[]sampledHost{reader, modifyHost(writer, 150*ms, -150*ms)}, 5200 * ms, time.Minute},
		"base steps to a wrong time":     {[]sampledHost{modifyHost(reader, 0, -150*ms), writer}, 0, 4900 * ms},
		"base steps to the correct time": {[]sampledHost{modifyHost(reader, -150*ms, 150*ms), writer}, 5200 * ms, time.Minute},
		"step beyond the error bound":    {[]sampledHost{reader, modifyHost(writer, 0, -time.Minute)}, 0, time.Minute},
		"correction of a proven skew":    {[]sampledHost{reader, modifyHost(writer, time.Minute, -time.Minute)}, 0, time.Minute},
		"skewed host that ran earlier":   {[]sampledHost{reader, writer, {skew: -100 * ms, firstSecond: -3}}, 0, time.Minute},
		"skewed host in the minority":    {[]sampledHost{reader, writer, {skew: -100 * ms, lastSecond: 10}, reader}, 0, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			log := sampledLog{hosts: test.hosts}
			clocks := infer.NewHostClocks(log)
			shifts := computeClockShifts(log, clocks)
			convertTime := func(bootID string, monotonic time.Duration) time.Time {
				limit := processLimit{hostClock: clocks[bootID], clockShift: shifts[bootID]}
				return limit.getCommonTime(int64(monotonic))
			}
			for monotonic := -time.Second; monotonic < 12*time.Second; monotonic += 10 * ms {
				difference := convertTime("1", monotonic).Sub(convertTime("0", monotonic))
				if monotonic >= test.start && monotonic <= test.end && difference.Abs() > ms {
					t.Fatalf("at %v the hosts differ by %v, expected at most 1ms", monotonic, difference)
				}
				if !convertTime("1", monotonic).Before(convertTime("1", monotonic+10*ms)) {
					t.Fatalf("the converted time does not increase after %v", monotonic)
				}
			}
		})
	}
}

func TestClockShiftsIgnoreTwoEarlierSkewedHosts(t *testing.T) {
	skewed := sampledHost{uplinkDelay: 3 * time.Millisecond, skew: -100 * time.Millisecond, firstSecond: -4, lastSecond: -3}
	log := sampledLog{hosts: []sampledHost{{lastSecond: 10}, {uplinkDelay: 200 * time.Millisecond, lastSecond: 10}, skewed, skewed}}
	clocks := infer.NewHostClocks(log)
	shifts := computeClockShifts(log, clocks)
	reader, writer := processLimit{hostClock: clocks["0"], clockShift: shifts["0"]}, processLimit{hostClock: clocks["1"], clockShift: shifts["1"]}
	var err error
	if difference := writer.getCommonTime(int64(time.Second)).Sub(reader.getCommonTime(int64(time.Second))); difference.Abs() > time.Millisecond {
		err = fmt.Errorf("the hosts differ by %v, expected at most 1ms", difference)
	}
	knownissue.ExpectFailure(t, "debugger-follows-two-earlier-skewed-hosts", "the hosts differ by", err)
}
