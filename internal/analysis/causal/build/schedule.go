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
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// The steps are a function of the recording's earlier part. Each host's step ends PeriodOptions.Step after its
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
}

type schedule struct {
	hosts map[string]*followedHost
	// firstTimes has the time of the first timed event of each process that has been looked at but not started.
	firstTimes map[event.ProcessKey]int64
	// readings has what each reference clock read at the start of the current step, and previousReadings at that of the previous one.
	readings, previousReadings map[string]int64
	stepCount, emptyStepCount  int
	// hasEvents means that the current step has read an event.
	hasEvents bool
}

func (p *PeriodBuilder) getHorizon(boundary int64) int64 {
	return boundary + int64(p.limits.Step+p.limits.Margin)
}

// getSampleHorizon precedes the horizon, since an agent saves a sample up to a second after the events of its time.
func (p *PeriodBuilder) getSampleHorizon(boundary int64) int64 {
	return p.getHorizon(boundary) - int64(3*p.limits.Margin/8)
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
		samples := p.log.ListClockSamples(process.host.bootID)
		if growing.IsRunning(&p.log.ListProcesses()[number]) && countSamples(samples, p.getHorizon(process.host.boundary)+int64(p.limits.Margin/4)) == len(samples) {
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

// startProcesses adds the processes whose first event lies before the horizon. It reports whether one starts later.
func (p *PeriodBuilder) startProcesses(ctx context.Context) (hasLater bool, err error) {
	s, processes := &p.schedule, p.log.Log.ListProcesses()
	if s.hosts == nil {
		s.hosts, s.firstTimes = map[string]*followedHost{}, map[event.ProcessKey]int64{}
	}
	for index := range processes {
		process := &processes[index]
		if p.log.GetNumber(index) >= 0 || process.EventCount == 0 {
			continue
		}
		firstTime := s.firstTimes[process.Key]
		if firstTime == 0 {
			if firstTime, err = readFirstTime(ctx, p.log.Log, index); err != nil {
				return false, err
			} else if firstTime == 0 {
				continue
			}
			s.firstTimes[process.Key] = firstTime
		}
		host, err := p.findHost(process.Script.BootID, firstTime)
		switch {
		case err != nil:
			return false, fmt.Errorf("process %s: %w", process.Name, err)
		case host == nil: // no reference relates it yet
		case firstTime >= p.getHorizon(host.boundary):
			hasLater = true
		case firstTime < host.floor:
			return false, fmt.Errorf("the start of process %s: %w", process.Name, growing.ErrChanged)
		default:
			s.hosts[host.bootID] = host
			p.log.AddProcess(index)
			delete(s.firstTimes, process.Key)
		}
	}
	return hasLater, nil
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
	if boundary, isRelated := findBoundary(samples, s.previousReadings); isRelated && firstTime < p.getHorizon(boundary) {
		return nil, growing.ErrChanged
	}
	var isRelated bool
	if host.boundary, isRelated = findBoundary(samples, s.readings); !isRelated {
		return nil, nil
	}
	if s.stepCount > 0 && firstTime < host.boundary {
		return nil, newWholeRunError("the clock of its host was not related to the others in time")
	}
	return host, nil
}

// findBoundary returns the time of a host at which the references had the readings.
func findBoundary(samples []event.ClockSample, readings map[string]int64) (boundary int64, isRelated bool) {
	for _, sample := range samples {
		if reading, isKnown := readings[sample.Reference]; isKnown {
			return reading - sample.Offset, true
		}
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
			if _, isKnown := readings[sample.Reference]; !isKnown && sample.Reference != "" {
				readings[sample.Reference] = host.boundary + sample.Offset
			}
		}
	}
	return readings
}

// checkStarted fails if the steps have ended without some process that has timed events.
func (s *schedule) checkStarted(log *growing.Log) error {
	for index, process := range log.Log.ListProcesses() {
		if log.GetNumber(index) < 0 && s.firstTimes[process.Key] != 0 {
			return newWholeRunError("the clock of host %s was not measured against the others", process.Script.Host)
		}
	}
	return nil
}

// finishStep starts the next step at boundaries, which may be nil.
func (p *PeriodBuilder) finishStep(boundaries map[string]int64) error {
	const maxEmptyStepCount = 10_000
	s := &p.schedule
	for bootID, host := range s.hosts {
		host.floor, host.sampleFloor = p.getHorizon(host.boundary), p.getSampleHorizon(host.boundary)
		host.sampleCount = countSamples(p.log.ListClockSamples(bootID), host.sampleFloor)
		if host.boundary += int64(p.limits.Step); boundaries != nil {
			host.boundary = boundaries[bootID]
		}
	}
	if s.emptyStepCount++; s.hasEvents {
		s.emptyStepCount = 0
	}
	s.previousReadings, s.readings, s.stepCount, s.hasEvents = s.readings, s.findReadings(&p.log), s.stepCount+1, false
	if s.emptyStepCount > maxEmptyStepCount {
		return newWholeRunError("%d steps in a row have no event", s.emptyStepCount)
	}
	return nil
}

// alignBoundaries returns the end of the current step on each host, at one instant of the common clock, and that instant,
// to which it adds shift.
// It moves no end by more than a quarter of the margin.
func (p *PeriodBuilder) alignBoundaries(clocks map[string]*infer.HostClock, shift int64) (boundaries map[string]int64, common int64) {
	bootIDs, leastError, limit := slices.Sorted(maps.Keys(p.schedule.hosts)), int64(math.MaxInt64), int64(p.limits.Margin/4)
	for _, bootID := range bootIDs {
		if converted, clockError := clocks[bootID].ConvertTime(p.schedule.hosts[bootID].boundary + int64(p.limits.Step)); int64(clockError) < leastError {
			common, leastError = converted+shift, int64(clockError)
		}
	}
	boundaries = map[string]int64{}
	for _, bootID := range bootIDs {
		earliest := p.schedule.hosts[bootID].boundary + int64(p.limits.Step) - limit
		boundaries[bootID] = earliest + int64(sort.Search(int(2*limit), func(offset int) bool {
			converted, _ := clocks[bootID].ConvertTime(earliest + int64(offset))
			return converted >= common
		}))
	}
	return boundaries, common
}
