package build

import (
	"context"
	"errors"
	"fmt"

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
	p.write, current.onStage = write, nil
	go func() {
		defer close(write.isDone)
		switch current.stored.ResumePoints, write.err = current.file.WriteValue(current.resumePoints); {
		case write.err != nil:
		case current.isWorthSending(ctx):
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

// countPeriods includes the one that is being written.
func (p *PeriodBuilder) countPeriods() int {
	if p.write != nil {
		return len(p.merged.periods) + 1
	}
	return len(p.merged.periods)
}
