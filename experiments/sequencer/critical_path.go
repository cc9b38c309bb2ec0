package main

import (
	"fmt"
	"slices"

	"reprise/internal/causal"
	"reprise/internal/event"
)

// printCriticalPath prints the limits that the gates set: the longest path in accesses, which
// bounds the speed-up, and the most hand-offs between workers on any path, each a network delay.
func printCriticalPath(plan *causal.Plan, shares [][]int, processes []event.Process) {
	ordinals, accessCount, gateCount := make([]int, len(processes)), uint64(0), 0
	for ordinal, share := range shares {
		for _, process := range share {
			ordinals[process], accessCount, gateCount = ordinal, accessCount+processes[process].AccessCount, gateCount+len(plan.Gates[process])
		}
	}
	selected := slices.Concat(shares...)
	pathLength := findLongestPath(plan, selected, processes, 1, func(int, int) uint32 { return 0 })
	handOffCount := findLongestPath(plan, selected, processes, 0, func(int, int) uint32 { return 1 })
	remoteCount := findLongestPath(plan, selected, processes, 0, func(from, to int) uint32 { return uint32(min(1, ordinals[from]^ordinals[to])) })
	fmt.Printf("sequencer: %d accesses, %d gates; critical path of %d accesses (parallelism %.1f), %d hand-offs, %d between workers\n",
		accessCount, gateCount, pathLength, float64(accessCount)/float64(pathLength), handOffCount, remoteCount)
}

// findLongestPath expects single-threaded scripts.
func findLongestPath(plan *causal.Plan, selected []int, processes []event.Process, accessCost uint32, getGateCost func(from, to int) uint32) (longest uint32) {
	// lengths has the longest path to each entry that has been reached.
	lengths, current, gates := make([][]uint32, len(processes)), make([]uint32, len(processes)), slices.Clone(plan.Gates)
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, process := range selected {
			for uint64(len(lengths[process])) < processes[process].AccessCount {
				if remaining := gates[process]; len(remaining) == 0 || int(remaining[0].Access)+int(remaining[0].Phase) > len(lengths[process])+1 {
					current[process] += accessCost
					lengths[process], longest = append(lengths[process], current[process]), max(longest, current[process])
				} else if gate := remaining[0]; int(gate.EnteredAccess) <= len(lengths[gate.Process]) {
					current[process] = max(current[process], lengths[gate.Process][gate.EnteredAccess-1]+getGateCost(int(gate.Process), process))
					gates[process] = remaining[1:]
				} else {
					break
				}
				hasProgress = true
			}
		}
	}
	return longest
}
