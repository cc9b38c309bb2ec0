package worker

import (
	"slices"

	"reprise/internal/event"
)

// scriptNode is one script in the graph of who waits for whom.
type scriptNode struct {
	processes   []int
	accessCount uint64
	edgeCounts  map[int]int // in either direction, by index of the other script
	isPlaced    bool
}

func buildScriptGraph(processes []event.Process, selected []int, countEdgesTo func(process int) map[int]int) (scripts []scriptNode) {
	scriptIndexes := map[int]int{}
	for _, index := range selected {
		if parent := processes[index].Parent; parent == event.NoParent {
			scriptIndexes[index], scripts = len(scripts), append(scripts, scriptNode{edgeCounts: map[int]int{}})
		} else {
			scriptIndexes[index] = scriptIndexes[parent]
		}
		script := &scripts[scriptIndexes[index]]
		script.processes, script.accessCount = append(script.processes, index), script.accessCount+processes[index].AccessCount+1
	}
	for _, index := range selected {
		for from, count := range countEdgesTo(index) {
			if other, isSelected := scriptIndexes[from]; isSelected {
				scripts[other].edgeCounts[scriptIndexes[index]] += count
				scripts[scriptIndexes[index]].edgeCounts[other] += count
			}
		}
	}
	return scripts
}

// PlaceScripts divides the selected scripts into at most workerCount sorted lists of processes
// with about as many accesses each. A list grows by the script that has the most edges to it,
// because a hand-off between machines costs a hundred times as much as one within a machine.
func PlaceScripts(processes []event.Process, selected []int, workerCount int, countEdgesTo func(process int) map[int]int) (shares [][]int) {
	scripts := buildScriptGraph(processes, selected, countEdgesTo)
	var unplacedAccessCount uint64
	for index := range scripts {
		unplacedAccessCount += scripts[index].accessCount
	}
	for unplacedCount := len(scripts); unplacedCount > 0; workerCount-- {
		var share []int
		var accessCount uint64
		quota, edgeCounts := unplacedAccessCount/uint64(workerCount), make([]int, len(scripts))
		for ; unplacedCount > 0; unplacedCount-- {
			script := &scripts[findClosestScript(scripts, edgeCounts)]
			if share != nil && workerCount > 1 && accessCount+script.accessCount/2 > quota {
				break
			}
			script.isPlaced, share, accessCount = true, append(share, script.processes...), accessCount+script.accessCount
			for other, count := range script.edgeCounts {
				edgeCounts[other] += count
			}
		}
		slices.Sort(share)
		shares, unplacedAccessCount = append(shares, share), unplacedAccessCount-accessCount
	}
	return shares
}

func findClosestScript(scripts []scriptNode, edgeCounts []int) int {
	closest := -1
	for index := range scripts {
		if !scripts[index].isPlaced && (closest < 0 || edgeCounts[index] > edgeCounts[closest]) {
			closest = index
		}
	}
	return closest
}
