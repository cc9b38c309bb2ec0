package plan

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
)

// The periods of an index have separate order logs, so they are projected in parallel, and one in which fewer than two
// selected processes have an event is not read. The first event of a process in a period waits for the earlier periods.

// periodPlan is the part of a plan in one period.
type periodPlan struct {
	// processes are the selected ones that have an event in the period.
	processes []causal.PeriodProcess
	// gates is indexed likewise. It is set once isDone is closed.
	gates  [][]Gate
	isDone chan struct{}
}

func selectProcesses(period *causal.Period, isSelected []bool) []causal.PeriodProcess {
	return slices.DeleteFunc(period.ListProcesses(), func(process causal.PeriodProcess) bool { return !isSelected[process.Index] })
}

// projectPeriod finds the gates within a period, and converts them to the recording's numbers.
func (p *periodPlan) projectPeriod(ctx context.Context, log orderLog, useInferred bool) error {
	p.gates = make([][]Gate, len(p.processes))
	positions, ranks := make([]int, len(p.processes)), make([]int, len(log.HasOutgoing))
	for rank, process := range p.processes {
		positions[rank], ranks[process.Position] = process.Position, rank
	}
	return log.streamGates(ctx, positions, useInferred, func(updates []GateUpdate) error {
		for _, update := range updates {
			rank := ranks[update.Process]
			p.gates[rank] = slices.Grow(p.gates[rank], len(update.Gates))
			for _, gate := range update.Gates {
				awaited := &p.processes[ranks[gate.Process]]
				gate.Access, gate.EnteredAccess, gate.Process = gate.Access+p.processes[rank].StartCount, gate.EnteredAccess+awaited.StartCount, int32(awaited.Index)
				p.gates[rank] = append(p.gates[rank], gate)
			}
		}
		return nil
	})
}

// streamPeriods is StreamGates for an index that has periods.
func streamPeriods(ctx context.Context, periods []causal.Period, isSelected []bool, useInferred bool, deliver func([]GateUpdate) error) error {
	plans, lastPeriods := make([]periodPlan, len(periods)), make([]int, len(isSelected))
	for index := range periods {
		plans[index] = periodPlan{processes: selectProcesses(&periods[index], isSelected), isDone: make(chan struct{})}
		for _, process := range plans[index].processes {
			lastPeriods[process.Index] = index
		}
	}
	// Fetching a period is mostly waiting, so a small machine also takes several at once.
	const minConcurrency, maxConcurrency = 4, 8
	slots := make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/2, minConcurrency), maxConcurrency))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for index := range plans {
			select {
			case slots <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			if len(plans[index].processes) > 1 {
				periods[index].Prefetch()
			}
			group.Go(func() error {
				err := plans[index].projectPeriod(ctx, orderLog{periods[index].GetOrderLog()}, useInferred)
				if err == nil {
					close(plans[index].isDone)
				}
				return err
			})
		}
		return nil
	})
	group.Go(func() error {
		var earlier []causal.PeriodProcess
		for index := range plans {
			select {
			case <-plans[index].isDone:
				<-slots
			case <-ctx.Done():
				return ctx.Err()
			}
			current := &plans[index]
			updates := make([]GateUpdate, len(current.processes))
			for rank, process := range current.processes {
				if updates[rank] = (GateUpdate{process.Index, append(listBoundaryGates(&process, earlier), current.gates[rank]...), process.EndCount}); lastPeriods[process.Index] == index {
					updates[rank].CoveredCount = AllCovered
				}
			}
			// A process that has entered an access in this period has waited for all earlier ones.
			if entered := slices.DeleteFunc(current.processes, func(process causal.PeriodProcess) bool { return process.EndCount == process.StartCount }); len(entered) > 0 {
				earlier = entered
			}
			if current.gates = nil; len(updates) > 0 {
				if err := deliver(updates); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return group.Wait()
}

func listBoundaryGates(process *causal.PeriodProcess, earlier []causal.PeriodProcess) (gates []Gate) {
	for _, awaited := range earlier {
		if awaited.Index != process.Index {
			gates = append(gates, Gate{Access: process.FirstAccess, Phase: process.FirstPhase, Process: int32(awaited.Index), EnteredAccess: awaited.EndCount, IsInferred: true})
		}
	}
	return gates
}

// collectGates returns what stream delivers, by process.
func collectGates(processCount int, stream func(deliver func([]GateUpdate) error) error) ([][]Gate, error) {
	gates := make([][]Gate, processCount)
	return gates, stream(func(updates []GateUpdate) error {
		for _, update := range updates {
			gates[update.Process] = append(gates[update.Process], update.Gates...)
		}
		return nil
	})
}

// searchBackward reports whether recorded edges lead from the Entry of before to that of after, which lie in different periods.
// It reads the edges into whatever precedes after, down to the period of before.
func searchBackward(ctx context.Context, index *causal.Index, first *causal.Period, before, after causal.AccessID) (isOrdered bool, err error) {
	// The edges into the accesses of a process that are above searched and at most reached have not been read.
	reached, searched, queue := map[int]uint64{after.Process: after.Number}, map[int]uint64{}, []int{after.Process}
	for ; len(queue) > 0 && reached[before.Process] < before.Number && err == nil; queue = queue[1:] {
		process := queue[0]
		last := reached[process]
		start, isKnown := searched[process]
		if !isKnown {
			start = index.FindFirstAccess(first, process)
		}
		if searched[process] = max(start, last); start > last || isKnown && start == last || !index.HasRecordedEdgesTo(process) {
			continue
		}
		err = index.VisitEdgesTo(process, start, last, causal.EdgeFilter{IsRecordedOnly: true}, func(edge *causal.Edge, _ uint32) (bool, error) {
			precedes := !edge.IsRejected && (edge.To.Number < last || edge.GatePhase == causal.PhaseEntry)
			if from := edge.From; precedes && from.Number > reached[from.Process] {
				if reached[from.Process] <= searched[from.Process] {
					queue = append(queue, from.Process)
				}
				reached[from.Process] = from.Number
			}
			return true, ctx.Err()
		})
	}
	return reached[before.Process] >= before.Number, err
}
