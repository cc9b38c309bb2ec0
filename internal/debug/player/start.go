package player

import (
	"slices"
	"sync"
)

// startBatchSize is the number of scripts that a move starts before it waits until no process can advance.
const startBatchSize = 64

// startLimit keeps a move from loading at once the scripts that ran one after another.
type startLimit struct {
	mutex sync.Mutex
	// endRank is the first script.startRank that may not start. deferredRank is the lowest that was refused, or 0.
	endRank, deferredRank int
}

// rankScripts numbers the scripts by their start times.
func (p *Player) rankScripts() {
	for rank, current := range slices.SortedStableFunc(slices.Values(p.scripts), func(first, second *script) int {
		return p.Processes[first.processes[0]].Script.StartTime.Compare(p.Processes[second.processes[0]].Script.StartTime)
	}) {
		current.startRank = rank
	}
}

func (l *startLimit) permitStart(rank int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if rank >= l.endRank && (l.deferredRank == 0 || rank < l.deferredRank) {
		l.deferredRank = rank
	}
	return rank < l.endRank
}

// permitBatch permits the batch that starts at firstRank. It must not be called during a run.
func (l *startLimit) permitBatch(firstRank int) {
	l.endRank, l.deferredRank = firstRank+startBatchSize, 0
}
