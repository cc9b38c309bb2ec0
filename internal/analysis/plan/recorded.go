package plan

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"reprise/internal/analysis/causal"
)

// RecordedOrder answers happens-before queries from recorded edges alone. It is safe for concurrent use.
type RecordedOrder struct {
	index *causal.Index
	mutex sync.Mutex
	// periods has those that have been asked about.
	periods map[int]*periodOrder
}

// periodOrder answers the queries within one period. A query reads the part of the order log between its two accesses.
type periodOrder struct {
	period      *causal.Period
	log         orderLog
	useInferred bool
	mutex       sync.Mutex
	passes      map[int]*recordedPass // by group of columns
}

func newPeriodOrder(period *causal.Period, useInferred bool) *periodOrder {
	return &periodOrder{period: period, log: orderLog{period.GetOrderLog()}, useInferred: useInferred, passes: map[int]*recordedPass{}}
}

// recordedPass has followed one group of processes through the blocks [firstBlock, endBlock).
type recordedPass struct {
	projection
	firstBlock, endBlock int
	// readCount is the number of blocks that this pass and those that it replaced have read.
	readCount int
	// steps holds, by earlier and later process, how the later one's knowledge grows.
	steps map[[2]int][]knowledge
}

// knowledge says that the accesses from firstAccess on follow an access of another process.
type knowledge struct {
	firstAccess, enteredAccess uint32
}

// NewRecordedOrder returns a RecordedOrder that has read nothing yet.
func NewRecordedOrder(index *causal.Index) *RecordedOrder {
	return &RecordedOrder{index: index, periods: map[int]*periodOrder{}}
}

// IsOrdered reports whether the Entry of before precedes the Entry of after.
func (o *RecordedOrder) IsOrdered(ctx context.Context, before, after causal.AccessID) (bool, error) {
	if before.Process == after.Process {
		return before.Number < after.Number, nil
	}
	first, localBefore := o.index.LocateEntry(before)
	last, localAfter := o.index.LocateEntry(after)
	switch {
	case first < 0 || first > last:
		return false, nil
	case first < last:
		return searchBackward(ctx, o.index, &o.index.ListPeriods()[first], before, after)
	}
	o.mutex.Lock()
	if o.periods[first] == nil {
		o.periods[first] = newPeriodOrder(&o.index.ListPeriods()[first], false)
	}
	period := o.periods[first]
	o.mutex.Unlock()
	return period.searchBlocks(ctx, localBefore, localAfter)
}

// orderPrefetchSize is in bytes of the order log. See journal/round-trips.md.
const orderPrefetchSize = 4 << 20

func (o *periodOrder) searchBlocks(ctx context.Context, before, after causal.AccessID) (bool, error) {
	firstBlock, endBlock, err := o.period.FindBlocks(before, after)
	if firstBlock >= endBlock {
		return false, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	pass := o.selectPass(before.Process/columnCount, firstBlock)
	var content []byte
	for !pass.isKnownOrdered(before, after) && pass.endBlock < min(endBlock, o.log.GetBlockCount()) {
		// The next searches are mostly near this one, on either side.
		o.period.PrefetchAround(pass.endBlock, orderPrefetchSize)
		var err error
		if content, err = o.log.ReadBlock(pass.endBlock, content); cmp.Or(err, ctx.Err()) != nil {
			return false, cmp.Or(err, ctx.Err())
		}
		pass.executeBlock(content)
		pass.endBlock++
		pass.readCount++
	}
	return pass.isKnownOrdered(before, after), nil
}

func (p *recordedPass) isKnownOrdered(before, after causal.AccessID) bool {
	steps := p.steps[[2]int{before.Process, after.Process}]
	next := sort.Search(len(steps), func(index int) bool { return uint64(steps[index].firstAccess) > after.Number })
	return next > 0 && uint64(steps[next-1].enteredAccess) >= before.Number
}

// selectPass returns a pass of a group that starts at or before firstBlock. Once the passes
// of a group have read as many blocks as the log has, one pass from its start serves all
// further queries, so any sequence of queries reads at most three times the log.
func (o *periodOrder) selectPass(group, firstBlock int) *recordedPass {
	previous := cmp.Or(o.passes[group], &recordedPass{firstBlock: -1, endBlock: -1})
	if previous.readCount >= o.log.GetBlockCount() {
		firstBlock = 0
	}
	if previous.firstBlock <= firstBlock && firstBlock <= previous.endBlock {
		return previous
	}
	pass := &recordedPass{firstBlock: firstBlock, endBlock: firstBlock, readCount: previous.readCount, steps: map[[2]int][]knowledge{}}
	processCount := len(o.log.HasOutgoing)
	pass.isSelected, pass.useInferred = slices.Repeat([]bool{true}, processCount), o.useInferred
	for process := group * columnCount; process < min((group+1)*columnCount, processCount); process++ {
		pass.columns = append(pass.columns, process)
	}
	pass.addGate = func(process uint32, gate Gate, _, enteredCount uint32) {
		key := [2]int{int(gate.Process), int(process)}
		pass.steps[key] = append(pass.steps[key], knowledge{enteredCount + uint32(gate.Phase), gate.EnteredAccess})
	}
	o.log.allocateClocks(&pass.projection)
	o.passes[group] = pass
	return pass
}
