package plan

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/causal/indexfile"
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
	// needsAwaited means that some process ends in the period and another period follows. isAwaited is then the result of findAwaited.
	needsAwaited bool
	isAwaited    []bool
}

func selectProcesses(period *causal.Period, isSelected []bool) []causal.PeriodProcess {
	return slices.DeleteFunc(period.ListProcesses(), func(process causal.PeriodProcess) bool { return !isSelected[process.Index] })
}

// gateFinder passes the gates of the selected positions of an order log to deliver.
type gateFinder func(ctx context.Context, log orderLog, positions []int, deliver func([]GateUpdate) error) error

// projectPeriod finds the gates within a period, and converts them to the recording's numbers.
func (p *periodPlan) projectPeriod(ctx context.Context, log orderLog, findGates gateFinder) error {
	p.gates = make([][]Gate, len(p.processes))
	positions, ranks := make([]int, len(p.processes)), make([]int, len(log.HasOutgoing))
	for rank, process := range p.processes {
		positions[rank], ranks[process.Position] = process.Position, rank
	}
	return findGates(ctx, log, positions, func(updates []GateUpdate) error {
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

// streamPeriods is StreamGates for consecutive periods.
func streamPeriods(ctx context.Context, periods []causal.Period, isSelected []bool, useInferred bool, deliver func([]GateUpdate) error) error {
	return projectPeriods(ctx, periods, isSelected, newLogPlanner(newGateStreamer(useInferred)), deliver)
}

func newGateStreamer(useInferred bool) gateFinder {
	return func(ctx context.Context, log orderLog, positions []int, deliver func([]GateUpdate) error) error {
		return log.streamGates(ctx, positions, useInferred, deliver)
	}
}

// periodPlanner sets current.gates and current.isAwaited.
type periodPlanner func(ctx context.Context, period *causal.Period, current *periodPlan) error

func newLogPlanner(findGates gateFinder) periodPlanner {
	return func(ctx context.Context, period *causal.Period, current *periodPlan) error {
		if len(current.processes) > 1 {
			period.Prefetch()
		}
		log := orderLog{period.GetOrderLog()}
		err := current.projectPeriod(ctx, log, findGates)
		if err == nil && current.needsAwaited {
			current.isAwaited, err = current.findAwaited(log)
		}
		return err
	}
}

func projectPeriods(ctx context.Context, periods []causal.Period, isSelected []bool, planPeriod periodPlanner,
	deliver func([]GateUpdate) error) error {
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
			group.Go(func() error {
				current := &plans[index]
				hasEnded := func(process causal.PeriodProcess) bool { return lastPeriods[process.Index] == index }
				current.needsAwaited = index+1 < len(plans) && len(current.processes) > 1 && slices.ContainsFunc(current.processes, hasEnded)
				err := planPeriod(ctx, &periods[index], current)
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
				if updates[rank] = (GateUpdate{process.Index, addBoundaryGates(current.gates[rank], &process, earlier), process.EndCount}); lastPeriods[process.Index] == index {
					updates[rank].CoveredCount = AllCovered
				}
			}
			// A process that has entered an access in this period has waited for all earlier ones.
			if entered := slices.DeleteFunc(current.processes, func(process causal.PeriodProcess) bool {
				return process.EndCount == process.StartCount || current.isAwaited != nil && current.isAwaited[process.Position]
			}); len(entered) > 0 {
				earlier = entered
			}
			if current.gates, current.isAwaited = nil, nil; len(updates) > 0 {
				if err := deliver(updates); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return group.Wait()
}

// findAwaited returns, by position, the processes whose last Entry in the period has a recorded edge to an event before the
// last Entry of another selected one, as a child has to its parent's wait. A gate on that other process implies theirs.
func (p *periodPlan) findAwaited(log orderLog) (isAwaited []bool, err error) {
	isAwaited = make([]bool, len(log.HasOutgoing))
	lastAccesses, slots := make([]uint32, len(log.HasOutgoing)), make([]entryID, log.SlotCount+1)
	for _, process := range p.processes {
		lastAccesses[process.Position] = process.EndCount - process.StartCount
	}
	var content []byte
	var enteredCount uint32 // the operand of a pending indexfile.OpcodeEntered, or 0
	for block := range log.GetBlockCount() {
		if content, err = log.ReadBlock(block, content); err != nil {
			return nil, err
		}
		for _, next := range indexfile.ListInstructions(content) {
			switch process := next.Header >> indexfile.ProcessShift; next.Header & indexfile.OpcodeMask {
			case indexfile.OpcodeSave:
				slots[next.Slot] = entryID{process, next.Operand}
			case indexfile.OpcodeEntered:
				enteredCount = next.Operand
			case indexfile.OpcodeWait:
				source, isBeforeLast := slots[next.Slot], max(int32(enteredCount), int32(next.Operand)) < int32(lastAccesses[process])
				if enteredCount = 0; isBeforeLast && next.Header&indexfile.OpcodeInferredFlag == 0 && source.access == lastAccesses[source.process] {
					isAwaited[source.process] = true
				}
			}
		}
	}
	return isAwaited, nil
}

// addBoundaryGates prepends the gates on earlier periods to own. A child needs none if its fork lies in the period.
func addBoundaryGates(own []Gate, process *causal.PeriodProcess, earlier []causal.PeriodProcess) (gates []Gate) {
	if process.StartCount == 0 && len(own) > 0 && own[0].Access == process.FirstAccess && own[0].Phase == process.FirstPhase {
		return own
	}
	for _, awaited := range earlier {
		if awaited.Index != process.Index {
			gates = append(gates, Gate{Access: process.FirstAccess, Phase: process.FirstPhase, Process: int32(awaited.Index), EnteredAccess: awaited.EndCount, IsInferred: true,
				LaterEntryCount: countLaterEntries(process.FirstAccess-process.StartCount, 0)})
		}
	}
	return append(gates, own...)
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
	// The edges into the accesses of a process from unread on have not been read. deferred has those
	// that have been, and whose Exit follows the last reached Entry, as that of a blocked thread does.
	reached, unread, deferred := map[int]uint64{after.Process: after.Number}, map[int]uint64{}, map[int][]causal.RecordedWait{}
	isQueued := map[int]bool{}
	getStart := func(process int) uint64 {
		if start, isKnown := unread[process]; isKnown {
			return start
		}
		return index.FindFirstAccess(first, process)
	}
	prefetchedCount := 0 // of the processes in queue, so that the round trips grow only with the depth of the search
	for queue := []int{after.Process}; len(queue) > 0 && reached[before.Process] < before.Number && err == nil; queue = queue[1:] {
		for ; prefetchedCount < len(queue); prefetchedCount++ {
			if process := queue[prefetchedCount]; index.HasRecordedEdgesTo(process) {
				index.PrefetchRecordedWaits(process, getStart(process), reached[process])
			}
		}
		prefetchedCount--
		process := queue[0]
		last := reached[process]
		if !index.HasRecordedEdgesTo(process) {
			continue
		}
		start, waits := getStart(process), deferred[process]
		unread[process], deferred[process] = max(start, last+1), nil
		delete(isQueued, process)
		followWait := func(wait causal.RecordedWait) {
			if from := wait.From; wait.FirstAccess > last {
				deferred[process] = append(deferred[process], wait)
			} else if from.Number > reached[from.Process] {
				if reached[from.Process] = from.Number; !isQueued[from.Process] {
					queue, isQueued[from.Process] = append(queue, from.Process), true
				}
			}
		}
		for _, wait := range waits {
			followWait(wait)
		}
		if start <= last {
			err = cmp.Or(ctx.Err(), index.VisitRecordedWaits(process, start, last, followWait))
		}
	}
	return reached[before.Process] >= before.Number, err
}
