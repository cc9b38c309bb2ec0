package build

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/kernel"
)

// This file connects the match stage to package kernel.

func (b *builder) newKernelStage() kernel.Stage {
	return kernel.Stage{Processes: b.processes, AddChannelLabel: b.labels.addChannel}
}

// matchRecordedEdges also loads the history meanwhile, since most of the matching has one thread. Placing an edge needs
// the result of that.
func (p *period) matchRecordedEdges(ctx context.Context) (err error) {
	var loading errgroup.Group
	loading.Go(func() error { return p.loadHistory(ctx) })
	byWorker := make([]edgeBatches, len(p.workers))
	p.kernelPass, err = p.kernelState.Match(ctx, kernel.PassOptions{
		Stage: p.newKernelStage(), ScanIndexes: p.numbers, PartitionCount: p.contacts.GetPartitionCount(),
		Clocks: p.clocks, EndTime: min(p.endTime, p.findFrontier()), VisitEvents: p.visitEvents, HasLaterPass: !p.isLast,
		AddEdge: func(workerIndex int, edge infer.Edge) { byWorker[workerIndex].addEdge(&edge) },
		PrecedesGraph: func(process, accessNumber uint32) bool {
			return p.extents[process].locateEntry(accessNumber) == beforePeriod
		},
		RunParallel: func(ctx context.Context, taskCount int, run func(workerIndex, task int) error) error {
			return p.runParallel(ctx, taskCount, func(w *worker, task int) error { return run(w.index, task) })
		},
	})
	if err = cmp.Or(loading.Wait(), err); err != nil {
		return err
	}
	if !p.isLast {
		p.holdSends()
	}
	p.addBatches(slices.Concat(byWorker...))
	for index := range p.scans {
		for _, reply := range p.scans[index].replyEdges {
			edge := reply.Edge
			edge.From.Process, edge.To.Process = uint32(index), p.indexes[edge.To.Process]
			p.addEdge(&p.workers[0], &edge)
		}
	}
	return nil
}

func (p *period) visitEvents(_ context.Context, process uint32, visit func(accessNumber uint32, eventTime int64, isExit bool) bool) error {
	for _, current := range p.getFollowed(int(process)).marks {
		if !visit(current.access, current.time, current.isExit) {
			break
		}
	}
	return nil
}
