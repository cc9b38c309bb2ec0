// Package placement decides which scripts run on which worker, and how many workers are of use.
//
// A hand-off between machines costs a hundred times as much as one within a machine. So the
// scripts are put in a sequence in which those that wait for each other are neighbors, and the
// sequence is split where few edges cross. estimate.go then predicts the time on each number
// of workers. It has no I/O or clock. See journal/workers.md.
package placement

import (
	"math"
	"slices"

	"reprise/internal/model/event"
)

const (
	// attachmentDecay makes the sequence go on from its end, and so follow a ring in one direction.
	attachmentDecay = 0.9
	// A share may be up to maxImbalance times as large as it has to be, in steps of
	// imbalanceStep, to bring the edges that are cut within maxCutRatio of the fewest.
	maxImbalance  = 1.75
	imbalanceStep = 1.03
	maxCutRatio   = 1.05
)

// Sequence holds the selected scripts in the order in which they are split among workers.
type Sequence struct {
	scripts []script
	// Both are indexed by the number of scripts in a prefix: its accesses, and its edges with the rest.
	accessCounts, cutCounts []float64
}

type script struct {
	processes   []int
	accessCount float64
	edgeCounts  map[int]float64 // in either direction, by index of the other script
}

func listScripts(processes []event.Process, selected []int, countEdgesTo func(process int) map[int]int) (scripts []script) {
	scriptIndexes := map[int]int{}
	for _, index := range selected {
		if parent := processes[index].Parent; parent == event.NoParent {
			scriptIndexes[index], scripts = len(scripts), append(scripts, script{edgeCounts: map[int]float64{}})
		} else {
			scriptIndexes[index] = scriptIndexes[parent]
		}
		owner := &scripts[scriptIndexes[index]]
		owner.processes, owner.accessCount = append(owner.processes, index), owner.accessCount+float64(processes[index].AccessCount)+1
	}
	for _, index := range selected {
		for from, count := range countEdgesTo(index) {
			if other, isSelected := scriptIndexes[from]; isSelected && other != scriptIndexes[index] {
				scripts[other].edgeCounts[scriptIndexes[index]] += float64(count)
				scripts[scriptIndexes[index]].edgeCounts[other] += float64(count)
			}
		}
	}
	return scripts
}

// NewSequence orders the scripts of the selected processes, of which there must be some. Each
// script has the most edges to those just before it.
func NewSequence(processes []event.Process, selected []int, countEdgesTo func(process int) map[int]int) *Sequence {
	scripts := listScripts(processes, selected, countEdgesTo)
	sequence := &Sequence{accessCounts: []float64{0}, cutCounts: []float64{0}}
	attachments, isPlaced := make([]float64, len(scripts)), make([]bool, len(scripts))
	for length := range scripts {
		closest := -1
		for index := range scripts {
			if attachments[index] *= attachmentDecay; !isPlaced[index] && (closest < 0 || attachments[index] > attachments[closest]) {
				closest = index
			}
		}
		cutCount := sequence.cutCounts[length]
		for other, count := range scripts[closest].edgeCounts {
			if attachments[other] += count; isPlaced[other] {
				count = -count
			}
			cutCount += count
		}
		isPlaced[closest], sequence.scripts = true, append(sequence.scripts, scripts[closest])
		sequence.accessCounts = append(sequence.accessCounts, sequence.accessCounts[length]+scripts[closest].accessCount)
		sequence.cutCounts = append(sequence.cutCounts, cutCount)
	}
	return sequence
}

// Division has a sorted list of processes for each worker.
type Division [][]int

// DivideScripts returns a division with few cut edges among workerCount equal workers, or one for each script.
func (s *Sequence) DivideScripts(workerCount int) Division {
	_, leastCut := s.findDivisions(slices.Repeat([]float64{1}, min(workerCount, len(s.scripts))))
	return leastCut
}

// findDivisions returns the division whose accesses are most nearly in proportion to the workers' positive
// speeds, and one that gives up some of that to cut fewer edges. There must be a script for each worker.
func (s *Sequence) findDivisions(speeds []float64) (balanced, leastCut Division) {
	var totalSpeed float64
	for _, speed := range speeds {
		totalSpeed += speed
	}
	var splits []split
	for capacity := s.accessCounts[len(s.scripts)] / totalSpeed; len(splits) == 0 || capacity <= maxImbalance*splits[0].capacity; capacity *= imbalanceStep {
		if found := s.findSplit(speeds, capacity); found.ends != nil {
			splits = append(splits, found)
		}
	}
	cutLimit := maxCutRatio * splits[len(splits)-1].cutCount
	return s.listProcesses(splits[0]), s.listProcesses(splits[slices.IndexFunc(splits, func(other split) bool { return other.cutCount <= cutLimit })])
}

func (s *Sequence) listProcesses(chosen split) (shares Division) {
	start := 0
	for _, end := range chosen.ends {
		var share []int
		for _, member := range s.scripts[start:end] {
			share = append(share, member.processes...)
		}
		slices.Sort(share)
		shares, start = append(shares, share), end
	}
	return shares
}

// split divides a Sequence into parts of at most capacity accesses per unit of speed.
type split struct {
	capacity, cutCount float64
	ends               []int // nil if there is no such split
}

// findSplit finds the least cutCount by dynamic programming over the number of parts and their end.
func (s *Sequence) findSplit(speeds []float64, capacity float64) split {
	scriptCount, partCount := len(s.scripts), len(speeds)
	costs, starts := slices.Repeat([]float64{math.Inf(1)}, scriptCount+1), make([][]int32, partCount)
	costs[0] = 0
	for part := range starts {
		previousCosts := slices.Clone(costs)
		costs[0], starts[part] = math.Inf(1), make([]int32, scriptCount+1)
		var window []int32 // the possible starts, by ascending position and cost
		for end := 1; end <= scriptCount; end++ {
			for len(window) > 0 && previousCosts[window[len(window)-1]] >= previousCosts[end-1] {
				window = window[:len(window)-1]
			}
			for window = append(window, int32(end-1)); len(window) > 0 && s.accessCounts[end]-s.accessCounts[window[0]] > capacity*speeds[part]; {
				window = window[1:]
			}
			if costs[end] = math.Inf(1); len(window) > 0 {
				costs[end], starts[part][end] = previousCosts[window[0]]+s.cutCounts[end], window[0]
			}
		}
	}
	found := split{capacity: capacity, cutCount: costs[scriptCount]}
	if !math.IsInf(found.cutCount, 1) {
		found.ends = make([]int, partCount)
		for part, end := partCount-1, scriptCount; part >= 0; part, end = part-1, int(starts[part][end]) {
			found.ends[part] = end
		}
	}
	return found
}
