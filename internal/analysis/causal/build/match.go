package build

import (
	"context"
	"errors"
	"io"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/kernel"
	"reprise/internal/model/event"
)

// This file connects the match stage to package kernel.

func (b *builder) newKernelStage() kernel.Stage {
	return kernel.Stage{
		Processes: b.processes, Store: b.scanStore, AddChannelLabel: b.labels.addChannel,
		WorkerCount: len(b.workers), PartitionCount: b.keys.reads.GetPartitionCount(),
	}
}

func (b *builder) matchRecordedEdges(ctx context.Context) (err error) {
	options := kernel.PassOptions{
		Stage: b.newKernelStage(), Clocks: b.clocks, EndTime: infer.NoEnd, VisitEvents: b.readEvents,
		AddEdge:       func(workerIndex int, edge infer.Edge) { b.addEdge(&b.workers[workerIndex], &edge) },
		PrecedesGraph: func(_, _ uint32) bool { return false },
		RunParallel: func(ctx context.Context, taskCount int, run func(workerIndex, task int) error) error {
			return b.runParallel(ctx, taskCount, func(w *worker, task int) error { return run(w.index, task) })
		},
	}
	if p := b.period; p != nil {
		options.ScanIndexes, options.EndTime, options.VisitEvents = p.numbers, p.endTime, p.visitEvents
		options.PrecedesGraph = func(process, accessNumber uint32) bool {
			return p.extents[process].locateEntry(accessNumber) == beforePeriod
		}
	}
	b.kernelPass, err = b.kernelState.Match(ctx, options)
	return err
}

func (p *period) visitEvents(_ context.Context, process uint32, visit func(accessNumber uint32, eventTime int64, isExit bool) bool) error {
	for _, current := range p.getFollowed(int(process)).marks {
		if !visit(current.access, current.time, current.isExit) {
			break
		}
	}
	return nil
}

// readEvents reads a process again, since the scan of a whole recording keeps no times.
func (b *builder) readEvents(ctx context.Context, process uint32, visit func(accessNumber uint32, eventTime int64, isExit bool) bool) error {
	reader, err := b.source.OpenTransient(ctx, int(process))
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		current, made, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || made != nil && !visit(uint32(current.Access), current.Time, current.Kind == event.KindExit) {
			return err
		}
	}
}
