package faultcheck

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The bounds of docs/recording.md and docs/agent.md, each with a tolerance for timer slack and process start-up.
const (
	eventsPerIteration = 12 // an entry and an exit for each of five accesses, and two clock reads
	maxIterationDelay  = eventsPerIteration*time.Millisecond + 10*time.Millisecond
	maxDelayPerSecond  = 50*time.Millisecond + 20*time.Millisecond
	maxExtraLaunchTime = 300*time.Millisecond + 100*time.Millisecond
)

// clockTick is the unit of /proc/stat, and the longest time until the kernel adds steal time to it.
const clockTick = 10 * time.Millisecond

// minStolenTime keeps steal time from excusing timer slack, for which the tolerances already allow.
const minStolenTime = time.Millisecond

// Delays are the longest times for which a script was blocked.
type Delays struct {
	Launch    time.Duration // from the launch of `reprise record` until main
	Iteration time.Duration // in one iteration
	Second    time.Duration // in total, within any one second
}

func (d *Delays) raiseTo(other Delays) {
	*d = Delays{max(d.Launch, other.Launch), max(d.Iteration, other.Iteration), max(d.Second, other.Second)}
}

func (d Delays) String() string {
	return fmt.Sprintf("%.1f ms in an iteration, %.1f in a second, %.1f at the start", 1e3*d.Iteration.Seconds(), 1e3*d.Second.Seconds(), 1e3*d.Launch.Seconds())
}

// stealSample is the time, since boot, for which a hypervisor has kept the host's processors from running.
type stealSample struct {
	Time      int64
	StealTime time.Duration
}

type stealLog []stealSample

// readMonotonicClock returns the clock of the scripts, which a step of the wall clock does not move.
func readMonotonicClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	return now.Nano()
}

// reportStealTime writes a sample on every clock tick until an error. Missing samples excuse no delay.
func reportStealTime(connection io.Writer, host string) {
	const stealField = 8
	for err := writeHeader(connection, kindSteal, host); err == nil; time.Sleep(clockTick) {
		contents, _ := os.ReadFile("/proc/stat")
		totals, _, _ := strings.Cut(string(contents), "\n")
		fields := strings.Fields(totals)
		if len(fields) <= stealField {
			return
		}
		tickCount, _ := strconv.Atoi(fields[stealField])
		err = binary.Write(connection, binary.LittleEndian, stealSample{readMonotonicClock(), time.Duration(tickCount) * clockTick})
	}
}

func getStealPath(directory, host string) string { return filepath.Join(directory, host+".steal") }

func readStealLogs(directory string) (map[string]stealLog, error) {
	logs := map[string]stealLog{}
	hosts, err := listNames(getStealPath(directory, "*"))
	for _, host := range hosts {
		contents, err := os.ReadFile(getStealPath(directory, host))
		if err != nil {
			return nil, err
		}
		logs[host] = make(stealLog, len(contents)/binary.Size(stealSample{}))
		if _, err := binary.Decode(contents, binary.LittleEndian, logs[host]); err != nil {
			return nil, err
		}
	}
	return logs, err
}

// getStealTime returns the increase between the samples that enclose the interval.
func (l stealLog) getStealTime(startTime, endTime int64) time.Duration {
	if len(l) == 0 {
		return 0
	}
	findLaterSample := func(instant int64) int {
		return sort.Search(len(l), func(index int) bool { return l[index].Time > instant })
	}
	return l[min(findLaterSample(endTime+int64(clockTick)), len(l)-1)].StealTime - l[max(findLaterSample(startTime)-1, 0)].StealTime
}

func countSleeps(first, last int) int { return last/batchSize - first/batchSize }

// getUnexplainedTime subtracts from the wall time between two messages the script's CPU time, its own
// sleeps and its time in the kernel's run queue, which a busy machine causes with or without recording.
// The script reads its counters before the clock, so only those of the next message cover the interval.
func (a *AccessLog) getUnexplainedTime(first, last int) time.Duration {
	start, end := a.messages[first], a.messages[last]
	sleepTime := time.Duration(countSleeps(first, last)) * a.greeting.Pause
	runQueueTime := a.messages[last+1].getRunQueueTime() - start.getRunQueueTime()
	return time.Duration(end.Time-start.Time) - (end.CPUTime - start.CPUTime) - sleepTime - runQueueTime
}

// measureDelays returns the unexplained time, less the part that the hypervisor took. That part needs two
// proofs from the kernel: the script blocked only in its own sleep, and the host's steal time grew by as much.
func (a *AccessLog) measureDelays(steal stealLog) Delays {
	delays := Delays{Launch: time.Duration(a.greeting.StartTime - a.greeting.LaunchTime)}
	if a.greeting.Kind != kindSingle { // it also waits for its children, or for its thread's turn
		return delays
	}
	unblockedTimes := make([]time.Duration, len(a.messages)) // cumulative
	getDelay := func(first, last int) time.Duration {
		stealTime := steal.getStealTime(a.messages[first].Time, a.messages[last].Time)
		return a.getUnexplainedTime(first, last) - min(unblockedTimes[last]-unblockedTimes[first], stealTime)
	}
	first := 0
	for last := 1; last+1 < len(a.messages); last++ {
		unblockedTimes[last] = unblockedTimes[last-1]
		hasBlocked := int(a.messages[last+1].BlockCount-a.messages[last-1].BlockCount) > countSleeps(last-1, last+1)
		if unexplainedTime := a.getUnexplainedTime(last-1, last); !hasBlocked && unexplainedTime >= minStolenTime {
			unblockedTimes[last] += unexplainedTime
		}
		for a.messages[last].Time-a.messages[first].Time > int64(time.Second) {
			first++
		}
		delays.raiseTo(Delays{Iteration: getDelay(last-1, last), Second: getDelay(first, last)})
	}
	return delays
}

func (e Expectation) checkDelays(verdict *Verdict, name string, delays Delays) {
	if e.AdmissionTimeout == 0 {
		return
	}
	limits := Delays{Launch: e.AdmissionTimeout + maxExtraLaunchTime, Iteration: maxIterationDelay, Second: maxDelayPerSecond}
	if delays.Launch > limits.Launch || delays.Iteration > limits.Iteration || delays.Second > limits.Second {
		verdict.addViolation(Delay, "%s waited %v; expected at most %v", name, delays, limits)
	}
}
