package debugger

import (
	"context"
	"iter"
	"math"
	"runtime"
	"sync"

	"reprise/internal/causal"
)

// edgeBatch is a series of selected edges, or the error that ends them.
type edgeBatch struct {
	edges []causal.Edge
	err   error
}

// ReadEdges iterates, by process and access of To, over the edges that isSelected accepts.
// It filters the next processes in parallel, each a bounded distance ahead.
func (a *Analyzer) ReadEdges(ctx context.Context, isSelected func(*causal.Edge) bool) iter.Seq2[causal.Edge, error] {
	const queueLength = 4
	return func(yield func(causal.Edge, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		var queues []chan edgeBatch
		for processIndex := range a.processes {
			for next := len(queues); next < min(processIndex+runtime.GOMAXPROCS(0), len(a.processes)); next++ {
				queue := make(chan edgeBatch, queueLength)
				queues = append(queues, queue)
				readers.Go(func() { a.sendEdges(ctx, next, isSelected, queue) })
			}
			for batch := range queues[processIndex] {
				for _, edge := range batch.edges {
					if !yield(edge, nil) {
						return
					}
				}
				if batch.err != nil {
					yield(causal.Edge{}, batch.err)
					return
				}
			}
			if ctx.Err() != nil {
				yield(causal.Edge{}, ctx.Err())
				return
			}
		}
	}
}

// sendEdges closes queue when it has sent the selected edges of a process, or ctx has ended.
func (a *Analyzer) sendEdges(ctx context.Context, processIndex int, isSelected func(*causal.Edge) bool, queue chan<- edgeBatch) {
	const batchSize = 1024
	defer close(queue)
	var batch edgeBatch
	sendBatch := func() bool {
		select {
		case queue <- batch:
			batch = edgeBatch{}
			return true
		case <-ctx.Done():
			return false
		}
	}
	var edge causal.Edge // outside the loop, since isSelected makes it escape to the heap
	for edge, batch.err = range a.index.ReadEdgesTo(processIndex, 0, math.MaxUint64) {
		if batch.err == nil && isSelected(&edge) {
			batch.edges = append(batch.edges, edge)
		}
		if len(batch.edges) == batchSize && !sendBatch() {
			return
		}
	}
	sendBatch()
}
