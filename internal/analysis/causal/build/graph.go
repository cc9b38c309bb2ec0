package build

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/base/parallel"
)

// The stages after inference are a function of the period's edges, effects and footprints, which together are its
// graph. No later period depends on their result. So they run beside the compaction and the next period's scan and
// inference, and on another machine if there is one (graph_task.go).
// One graph is written at a time, which keeps the blocks of a period together.

// graphWrite is the writing of a period other than the last. err is set once isDone is closed.
type graphWrite struct {
	*period
	isSent bool
	isDone chan struct{}
	err    error
}

// detachGraph takes from the state what writeGraph needs. Each process then numbers its accesses and effects from the
// start.
func (p *period) detachGraph() error {
	for index := range p.extents {
		if own := &p.extents[index]; own.end.enteredCount-own.start.enteredCount > maxAccessNumber {
			return fmt.Errorf("process %s: a count of %d accesses in one period exceeds the limit of %d",
				p.processes[index].Name, own.end.enteredCount-own.start.enteredCount, maxAccessNumber)
		}
	}
	if p.listSections(); !p.isLast {
		p.saveResumePoints()
	}
	parallel.RunForEach(len(p.scans), p.rebaseProcess)
	p.hasKeySummary = !p.isLast
	p.listRows()
	return p.edgeStore.GetError()
}

// listRows sets indexfile.PeriodMetadata.Processes, with the numbers of the log.
func (p *period) listRows() {
	for position, number := range p.numbers {
		own, process := &p.extents[position], &p.metadata.Processes[position]
		row := indexfile.PeriodProcess{
			Position: uint32(position), Index: number, StartCount: own.start.enteredCount, EndCount: own.end.enteredCount,
		}
		if len(own.marks) > 0 {
			if row.FirstAccess = own.marks[0].access; own.marks[0].isExit {
				row.FirstPhase = uint32(indexfile.PhaseExit)
			}
		}
		if len(own.marks)+len(process.Sections)+len(process.ResumePoints) > 0 || own.isNamed.Load() {
			p.stored.Processes = append(p.stored.Processes, row)
		}
	}
}

// writeGraph writes the key index, the edges and the order log, and completes metadata and stored.
func (b *builder) writeGraph(ctx context.Context) error {
	var tasks errgroup.Group
	tasks.Go(b.writeKeyIndex)
	if err := errors.Join(b.runStages(ctx, stage{"compile", b.compilePrograms}), tasks.Wait()); err != nil {
		return err
	}
	return b.runStages(ctx, stage{"sweep", b.sweepGraph})
}

// startWrite follows detachGraph and awaitWrite. The caller calls awaitWrite before ctx ends.
func (p *PeriodBuilder) startWrite(ctx context.Context, current *period) {
	write := &graphWrite{period: current, isDone: make(chan struct{})}
	// A task is slower, so without further steps to do meanwhile the builder and the next request would wait for it.
	const minStepCount = 3
	write.isSent = !p.isFinishing && current.number >= p.nextSentPeriod && current.isWorthSending(ctx) &&
		int64(p.measureBacklog()) >= minStepCount*p.schedule.stepDuration
	p.write, current.onStage = write, nil
	go func() {
		defer close(write.isDone)
		switch current.stored.ResumePoints, write.err = current.file.WriteValue(current.resumePoints); {
		case write.err != nil:
		case write.isSent:
			write.err = current.sendGraph(ctx)
		default:
			write.err = current.writeGraph(ctx)
		}
		write.err = errors.Join(write.err, current.freeStores())
	}()
}

// awaitWrite makes the period of the last startWrite stable, unless that has been done.
func (p *PeriodBuilder) awaitWrite(ctx context.Context) error {
	write := p.write
	if write == nil {
		return nil
	}
	<-write.isDone
	if p.write = nil; write.err != nil {
		return write.err
	}
	p.merged.finishPeriod(write.period)
	if p.stableSize = p.file.Size.Load(); p.onStable != nil {
		return p.onStable(ctx)
	}
	return nil
}

// awaitPreviousWrite is awaitWrite for a caller that has the next graph. A task has fewer threads than the builder. If
// one has held that up, the next periods are written locally.
func (p *PeriodBuilder) awaitPreviousWrite(ctx context.Context) error {
	const maxDelay, localPeriodCount = 200 * time.Millisecond, 8
	if write := p.write; write != nil && write.isSent {
		select {
		case <-write.isDone:
		case <-time.After(maxDelay):
			p.nextSentPeriod = p.countPeriods() + localPeriodCount
		}
	}
	return p.awaitWrite(ctx)
}

// countPeriods includes the one that is being written.
func (p *PeriodBuilder) countPeriods() int {
	if p.write != nil {
		return len(p.merged.periods) + 1
	}
	return len(p.merged.periods)
}
