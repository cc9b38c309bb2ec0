package placement

import (
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
)

// The measurements behind these values are in journal/workers.md.
const (
	// engineTime is the CPU time that replay adds to an access.
	engineTime = 3 * time.Microsecond
	// handOffTime is from the opening of a gate until the script runs, without the network.
	handOffTime = 10 * time.Microsecond
	// More workers are used only if the estimate falls below minGainRatio times that for fewer.
	minGainRatio    = 0.97
	workerCountStep = 1.12
)

// Model predicts the duration of a replay.
type Model struct {
	Processes []event.Process
	// SampleGates and SampleFraction are the results of causal.Index.SampleGates.
	SampleGates    [][]plan.Gate
	SampleFraction float64
	// ScriptTime is the mean time that a script computes between two accesses.
	ScriptTime time.Duration
	// Workers must be sorted by descending Speed.
	Workers []Worker
	// NetworkDelay is the time that a counter takes from one worker to another.
	NetworkDelay time.Duration
}

// Worker describes one machine.
type Worker struct {
	CoreCount int
	// Speed is positive, and in units of a typical core.
	Speed float64
}

// estimateDuration combines the times for the work and for the critical path, which overlap only in part.
func (m *Model) estimateDuration(shares Division) float64 {
	costs := PathCosts{Access: m.ScriptTime + engineTime, LocalHandOff: handOffTime, RemoteHandOff: handOffTime + m.NetworkDelay}
	var workTime float64
	for ordinal, share := range shares {
		var totalCount, largestCount uint64
		for _, process := range share {
			totalCount, largestCount = totalCount+m.Processes[process].AccessCount, max(largestCount, m.Processes[process].AccessCount)
		}
		assigned := m.Workers[ordinal]
		workTime = max(workTime, float64(max(totalCount, largestCount*uint64(assigned.CoreCount)))*float64(costs.Access)/assigned.Speed)
	}
	return math.Hypot(workTime, float64(MeasureCriticalPath(m.SampleGates, shares, costs))/m.SampleFraction)
}

// ChooseDivision returns the division among the first of the workers that is predicted to be
// fastest. It uses at least minWorkerCount of them, if there are as many scripts.
func (m *Model) ChooseDivision(sequence *Sequence, minWorkerCount int) (chosen Division) {
	var speeds []float64
	for _, available := range m.Workers[:min(len(m.Workers), len(sequence.scripts))] {
		speeds = append(speeds, available.Speed)
	}
	var workerCounts []int
	for count := len(speeds); count >= min(minWorkerCount, len(speeds)); count = min(count-1, int(math.Ceil(float64(count)/workerCountStep))) {
		workerCounts = append(workerCounts, count)
	}
	slices.Reverse(workerCounts)
	candidates, durations := make([]Division, 2*len(workerCounts)), make([]float64, 2*len(workerCounts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, count := range workerCounts {
		group.Go(func() error {
			balanced, leastCut := sequence.findDivisions(speeds[:count])
			candidates[2*index], candidates[2*index+1] = balanced, leastCut
			durations[2*index], durations[2*index+1] = m.estimateDuration(balanced), m.estimateDuration(leastCut)
			return nil
		})
	}
	_ = group.Wait() // nothing fails
	var threshold float64
	for index, duration := range durations {
		if index == 0 || duration < threshold {
			chosen, threshold = candidates[index], minGainRatio*duration
		}
	}
	return chosen
}

// MeasureScriptTime returns the mean time from an Exit to the next Entry in batches of events. The
// longest tenth counts as the shortest of them, since the recorded host may have preempted the script.
func MeasureScriptTime(batches [][]event.Event) time.Duration {
	var intervals []int64
	for _, events := range batches {
		var exitTime int64
		for index := range events {
			if e := &events[index]; e.Kind == event.KindExit {
				exitTime = e.Time
			} else if e.Kind == event.KindEntry && exitTime != 0 {
				intervals, exitTime = append(intervals, max(0, e.Time-exitTime)), 0
			}
		}
	}
	slices.Sort(intervals)
	var total float64
	for _, interval := range intervals {
		total += float64(min(interval, intervals[len(intervals)*9/10]))
	}
	return time.Duration(total / float64(max(1, len(intervals))))
}
