package build

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sort"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// The steps are a function of the recording's earlier part. Each host's step ends stepDuration after its
// previous one, by its own clock. The end of a period moves those instants so that they agree on the common clock.

// followedHost is a host that has had an event before the current horizon.
type followedHost struct {
	bootID string
	// boundary is the host's monotonic time at the start of the current step.
	boundary int64
	// settledTime is that before which the history may lack operations.
	settledTime int64
	// floor is the horizon of the previous step, which has seen the sampleCount clock samples up to sampleFloor.
	floor, sampleFloor int64
	sampleCount        int
	// endedProcess is nil, or is shared by the processes that have an element of periodState.ended.
	endedProcess *followedProcess
}

type schedule struct {
	hosts map[string]*followedHost
	// firstTimes has the time of the first timed event of each process that has been read for it and has not started.
	firstTimes map[event.ProcessKey]int64
	// readings has what each reference clock read at the start of the current step, and previousReadings at that of the previous one.
	readings, previousReadings map[string]int64
	// laterReadings and previousLaterReadings are results of listLaterReadings, or nil if the step has needed none.
	laterReadings, previousLaterReadings map[string]int64
	stepCount, emptyStepCount            int
	// stepDuration is that of the current step, and previousDuration that of the previous one.
	stepDuration, previousDuration int64
	// margin and previousMargin are how far the scan reads past their ends.
	margin, previousMargin int64
	// periodDuration is that of the steps since the last period. settleDuration is how much of that period is not settled.
	periodDuration, settleDuration int64
	// clockError is the largest bound that the last attempt at a period has found at its boundary.
	clockError int64
	// markCount is the number of entries and exits that the current step has read.
	markCount int
}

// maxTime keeps the sums of times from overflowing.
const maxTime = int64(1) << 61

// wallClockReference is the key of readings that relates the hosts which share no measured reference.
const wallClockReference = ""

// Where the events are dense, a step takes as little as 1/minStepDivisor of PeriodOptions.Margin. Its margin shrinks
// with the square of that, but stays above marginsPerClockError times the error of the clocks.
const minStepDivisor, marginsPerClockError = 4, 16

// newSchedule starts with a short step if the length of the steps adapts, since nothing shows yet how busy the run is.
func (p *PeriodBuilder) newSchedule() schedule {
	s := schedule{hosts: map[string]*followedHost{}, firstTimes: map[event.ProcessKey]int64{}, stepDuration: int64(p.limits.Step)}
	if s.margin = int64(p.limits.Margin); p.isShort {
		s.stepDuration = endlessStep
	} else if p.limits.StepEventCount > 0 {
		s.stepDuration = s.margin / minStepDivisor
	}
	return s
}

// adaptStep returns the duration and the margin of the next step, which has at most twice StepEventCount events at the
// rate of the margin of the current one. It takes the hosts at the boundary between the two.
func (p *PeriodBuilder) adaptStep() (duration, margin int64) {
	s, maxMargin := &p.schedule, float64(p.limits.Margin)
	if p.limits.StepEventCount == 0 {
		return s.stepDuration, s.margin
	}
	rate := 0.0 // events for each nanosecond
	for _, process := range p.processes {
		if count := len(process.marks) - countMarks(process.marks, process.host.boundary); count > 0 {
			rate += float64(count) / float64(max(process.host.floor-process.host.boundary, s.margin/2))
		}
	}
	share := min(max(2*float64(p.limits.StepEventCount)/(rate*maxMargin), 1.0/minStepDivisor), 1)
	margin = min(max(int64(share*share*maxMargin), marginsPerClockError*s.clockError), int64(maxMargin))
	return max(int64(share*maxMargin), margin), margin
}

// isPeriodDue reports whether a period of eventCount events should end with the current step. Each of the
// continuingCount processes that have events on both sides of its end costs a resume point and rows in the metadata, so
// many make it longer.
func (p *PeriodBuilder) isPeriodDue(eventCount, continuingCount int) bool {
	const baseProcessCount, maxFactor = 1024, 3
	s, scaledCount := &p.schedule, min(max(continuingCount, baseProcessCount), maxFactor*baseProcessCount)
	isLarge := eventCount >= p.limits.StepEventCount*scaledCount/baseProcessCount
	return eventCount >= max(p.limits.MinEventCount, 1) &&
		(isLarge || s.periodDuration+s.stepDuration >= int64(p.limits.Step))
}

// getHorizon returns the time before which the current step reads the events of a host.
// A margin that shrinks does not lower it.
func (s *schedule) getHorizon(host *followedHost) int64 {
	return max(host.boundary+s.stepDuration+s.margin, host.floor)
}

// getSampleHorizon precedes the horizon, since an agent saves a sample up to a second after the events of its time.
func (p *PeriodBuilder) getSampleHorizon(host *followedHost) int64 {
	return p.schedule.getHorizon(host) - int64(3*p.limits.Margin/8)
}

func countSamples(samples []event.ClockSample, endTime int64) int {
	return sort.Search(len(samples), func(index int) bool { return samples[index].Monotonic > endTime })
}

func (s *schedule) checkSamples(log event.Log) error {
	for _, host := range s.hosts {
		if countSamples(log.ListClockSamples(host.bootID), host.sampleFloor) != host.sampleCount {
			return fmt.Errorf("the clock samples of host %s: %w", host.bootID, growing.ErrChanged)
		}
	}
	return nil
}

// isStepSaved reports whether each host with a running process has saved a clock sample well after its horizon.
func (p *PeriodBuilder) isStepSaved() bool {
	for number, process := range p.processes {
		if process.events == nil || !growing.IsRunning(&p.log.ListProcesses()[number]) {
			continue
		}
		samples := p.log.ListClockSamples(process.host.bootID)
		if countSamples(samples, p.schedule.getHorizon(process.host)+int64(p.limits.Margin/4)) == len(samples) {
			return false
		}
	}
	return true
}

// readFirstTime returns 0 if the process has no timed event.
func readFirstTime(ctx context.Context, log event.Log, processIndex int) (int64, error) {
	reader, err := log.OpenEvents(ctx, processIndex)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	for {
		batch, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		if index := slices.IndexFunc(batch, func(current event.Event) bool { return current.Time != 0 && current.Kind != event.KindGap }); index >= 0 {
			return batch[index].Time, nil
		}
	}
}

// findFirstTimes completes firstTimes. It reads only the processes whose time the log does not know, many at once.
func (p *PeriodBuilder) findFirstTimes(ctx context.Context) error {
	const concurrency = 64
	var unknown []int
	processes := p.log.Log.ListProcesses()
	for index := range processes {
		if p.log.GetNumber(index) < 0 && processes[index].EventCount > 0 && p.getFirstTime(index, processes[index].Key) == 0 {
			unknown = append(unknown, index)
		}
	}
	times := make([]int64, len(unknown))
	err := parallel.RunWithLimit(ctx, len(unknown), concurrency, func(ctx context.Context, task int) (err error) {
		times[task], err = readFirstTime(ctx, p.log.Log, unknown[task])
		return err
	})
	for task, index := range unknown {
		if times[task] != 0 {
			p.schedule.firstTimes[processes[index].Key] = times[task]
		}
	}
	return err
}

// getFirstTime takes an index in the recording. It returns 0 if the time is unknown, or if the process has no timed event.
func (p *PeriodBuilder) getFirstTime(index int, key event.ProcessKey) int64 {
	if p.listedFirstTimes != nil && p.listedFirstTimes[index] != 0 {
		return p.listedFirstTimes[index]
	}
	return p.schedule.firstTimes[key]
}

const noDistance = math.MaxUint64

// startProcesses adds the processes whose first event lies before the horizon. It returns
// the time from the horizon to the next start, or noDistance.
func (p *PeriodBuilder) startProcesses(ctx context.Context) (distance uint64, err error) {
	if err := p.findFirstTimes(ctx); err != nil {
		return 0, err
	}
	distance = noDistance
	s, processes := &p.schedule, p.log.Log.ListProcesses()
	s.laterReadings = nil
	if len(s.hosts) == 0 && !p.isShort {
		p.startFirstHost()
	}
	for index := range processes {
		process := &processes[index]
		if p.log.GetNumber(index) >= 0 || process.EventCount == 0 {
			continue
		}
		firstTime := p.getFirstTime(index, process.Key)
		if firstTime == 0 {
			continue
		}
		host, err := p.findHost(process.Script.BootID, firstTime)
		switch {
		case err != nil:
			return 0, fmt.Errorf("process %s: %w", process.Name, err)
		case firstTime >= s.getHorizon(host):
			distance = min(distance, uint64(firstTime-s.getHorizon(host)))
		case firstTime < host.floor:
			return 0, fmt.Errorf("the start of process %s: %w", process.Name, growing.ErrChanged)
		default:
			s.hosts[host.bootID] = host
			p.log.AddProcess(index)
			delete(s.firstTimes, process.Key)
		}
	}
	return distance, nil
}

// startFirstHost starts the first step with the earliest event on the common clock. The processes are listed by their
// wall clocks, so the first of them may be the last to start, and one step would then have all that precedes it.
func (p *PeriodBuilder) startFirstHost() {
	processes := p.log.Log.ListProcesses()
	first, firstTime := -1, int64(0)
	for index := range processes {
		eventTime := p.getFirstTime(index, processes[index].Key)
		if processes[index].Parent != event.NoParent || processes[index].EventCount == 0 || eventTime == 0 {
			continue
		}
		if first < 0 || p.isMuchEarlier(processes[index].Script.BootID, eventTime, processes[first].Script.BootID,
			firstTime) {
			first, firstTime = index, eventTime
		}
	}
	if first >= 0 {
		_, _ = p.findHost(processes[first].Script.BootID, firstTime) // the first host is always accepted
	}
}

// isMuchEarlier compares the times of two hosts by their first samples of a common reference. A difference of less than
// a margin does not count, so that the first step seldom depends on which host has saved its events first.
func (p *PeriodBuilder) isMuchEarlier(bootID string, eventTime int64, otherBootID string, otherTime int64) bool {
	if bootID != otherBootID {
		readings := map[string]int64{}
		for _, sample := range slices.Backward(p.log.ListClockSamples(otherBootID)) {
			readings[sample.Reference] = otherTime + sample.Offset
		}
		delete(readings, wallClockReference)
		var isRelated bool
		if otherTime, isRelated = findBoundary(p.log.ListClockSamples(bootID), readings,
			func() map[string]int64 { return nil }); !isRelated {
			return false
		}
	}
	return eventTime < otherTime-int64(p.limits.Margin)
}

// findHost returns a followed host, or one that would be if it had an event before its horizon.
func (p *PeriodBuilder) findHost(bootID string, firstTime int64) (*followedHost, error) {
	s, samples := &p.schedule, p.log.ListClockSamples(bootID)
	if s.hosts[bootID] != nil {
		return s.hosts[bootID], nil
	}
	host := &followedHost{bootID: bootID, boundary: firstTime, settledTime: math.MinInt64, floor: math.MinInt64, sampleFloor: math.MinInt64}
	if len(s.hosts) == 0 {
		s.hosts[bootID] = host
		s.readings = s.findReadings(&p.log)
		return host, nil
	}
	listLater := func() map[string]int64 { return s.listLaterReadings(&p.log) }
	boundary, isRelated := findBoundary(samples, s.previousReadings, func() map[string]int64 {
		previous := s.previousLaterReadings
		if previous == nil && s.stepCount > 0 { // the previous step did not know of such a host
			previous = maps.Clone(listLater())
			for reference := range previous {
				previous[reference] -= s.previousDuration
			}
		}
		return previous
	})
	if isRelated && firstTime < boundary+s.previousDuration+s.previousMargin {
		return nil, growing.ErrChanged
	}
	if boundary, isRelated = findBoundary(samples, s.readings, listLater); isRelated {
		host.boundary = boundary
	} else if s.stepCount > 0 { // such a host belongs to the first step
		return nil, growing.ErrChanged
	}
	return host, nil
}

// listLaterReadings extrapolates what each reference that a followed host ever measures read at the start of the step.
func (s *schedule) listLaterReadings(log event.Log) map[string]int64 {
	if s.laterReadings == nil {
		s.laterReadings = map[string]int64{}
		for _, bootID := range slices.Backward(slices.Sorted(maps.Keys(s.hosts))) {
			for _, sample := range slices.Backward(log.ListClockSamples(bootID)) {
				s.laterReadings[sample.Reference] = s.hosts[bootID].boundary + sample.Offset
			}
		}
	}
	return s.laterReadings
}

// findBoundary returns the time of a host at which the references had the readings. If the host has measured none of
// those, as after a restart of the stores, it takes the result of listLater. The wall clock comes last, since it can
// put a host into another period than its peers.
func findBoundary(
	samples []event.ClockSample, readings map[string]int64, listLater func() map[string]int64,
) (boundary int64, isRelated bool) {
	for _, listReadings := range []func() map[string]int64{func() map[string]int64 { return readings }, listLater} {
		known := listReadings()
		for _, sample := range samples {
			if reading, isKnown := known[sample.Reference]; isKnown && sample.Reference != wallClockReference {
				return reading - sample.Offset, true
			}
		}
	}
	if reading, isKnown := readings[wallClockReference]; isKnown && len(samples) > 0 {
		return reading - samples[0].Realtime + samples[0].Monotonic, true
	}
	return 0, false
}

// findReadings uses the last samples before the floor of each host, or its first ones.
func (s *schedule) findReadings(log event.Log) map[string]int64 {
	const usedCount = 16
	readings := map[string]int64{}
	for _, bootID := range slices.Sorted(maps.Keys(s.hosts)) {
		host, samples := s.hosts[bootID], log.ListClockSamples(bootID)
		if host.sampleCount > 0 {
			samples = samples[max(host.sampleCount-usedCount, 0):host.sampleCount]
		}
		for _, sample := range samples[:min(len(samples), usedCount)] {
			if _, isKnown := readings[wallClockReference]; !isKnown {
				readings[wallClockReference] = host.boundary - sample.Monotonic + sample.Realtime
			}
			if _, isKnown := readings[sample.Reference]; !isKnown {
				readings[sample.Reference] = host.boundary + sample.Offset
			}
		}
	}
	return readings
}

// finishStep starts the next step at boundaries, which may be nil.
func (p *PeriodBuilder) finishStep(boundaries map[string]int64) error {
	s := &p.schedule
	for bootID, host := range s.hosts {
		if host.boundary > maxTime {
			return fmt.Errorf("host %s has events after %d ns, so the recording is damaged", bootID, host.boundary)
		}
		host.floor, host.sampleFloor = s.getHorizon(host), p.getSampleHorizon(host)
		host.sampleCount = countSamples(p.log.ListClockSamples(bootID), host.sampleFloor)
		if host.boundary += s.stepDuration; boundaries != nil {
			host.boundary = boundaries[bootID]
		}
	}
	if s.emptyStepCount++; s.markCount > 0 {
		s.emptyStepCount = 0
	}
	if s.periodDuration += s.stepDuration; boundaries != nil {
		s.periodDuration = 0
	}
	s.previousDuration, s.previousMargin, s.previousLaterReadings = s.stepDuration, s.margin, s.laterReadings
	s.stepDuration, s.margin = p.adaptStep()
	s.previousReadings, s.readings, s.stepCount, s.markCount = s.readings, s.findReadings(&p.log), s.stepCount+1, 0
	return nil
}

// skipEmptySteps has the effect of steps without events and periods, and stops some steps before the next event.
// distance is the time from the previous horizon to that.
func (s *schedule) skipEmptySteps(distance uint64) {
	const keptStepCount = 4
	stepCount := int64(min(distance, uint64(maxTime)) / uint64(s.stepDuration))
	if s.emptyStepCount < keptStepCount || stepCount <= keptStepCount || s.stepDuration != s.previousDuration {
		return
	}
	s.periodDuration += (stepCount - keptStepCount) * s.stepDuration
	for _, host := range s.hosts {
		host.boundary += (stepCount - keptStepCount) * s.stepDuration
	}
}

// alignBoundaries returns the end of the current step on each host, at one instant of the common clock, and that instant.
// It moves no end by more than a quarter of the margin.
func (p *PeriodBuilder) alignBoundaries(clocks map[string]*infer.HostClock) (boundaries map[string]int64, common int64) {
	bootIDs, leastError, limit := slices.Sorted(maps.Keys(p.schedule.hosts)), int64(math.MaxInt64), p.schedule.margin/4
	for _, bootID := range bootIDs {
		converted, clockError := clocks[bootID].ConvertTime(p.schedule.hosts[bootID].boundary + p.schedule.stepDuration)
		if int64(clockError) < leastError {
			common, leastError = converted, int64(clockError)
		}
	}
	boundaries = map[string]int64{}
	for _, bootID := range bootIDs {
		earliest := p.schedule.hosts[bootID].boundary + p.schedule.stepDuration - limit
		boundaries[bootID] = earliest + int64(sort.Search(int(2*limit), func(offset int) bool {
			converted, _ := clocks[bootID].ConvertTime(earliest + int64(offset))
			return converted >= common
		}))
	}
	return boundaries, common
}
