package plan

import (
	"context"
	"time"

	"reprise/internal/analysis/causal"
)

// EnforcedOrder answers queries about nearby accesses in the order of a replay, in bounded memory. It is not safe for concurrent use.
type EnforcedOrder struct {
	index       *causal.Index
	useInferred bool
	// order is that of the period of the last query, or of the whole index.
	order  *RecordedOrder
	period int

	startTime time.Time
	queryTime time.Duration
}

// NewEnforcedOrder returns an EnforcedOrder that has read nothing yet.
func NewEnforcedOrder(index *causal.Index, useInferred bool) *EnforcedOrder {
	return &EnforcedOrder{index: index, useInferred: useInferred, startTime: time.Now()}
}

// IsOrdered reports whether the Entry of before is known to precede that of after, which is of another process.
// It is not after an error, which the stream of gates reports, or while queries have taken most of the time.
func (o *EnforcedOrder) IsOrdered(ctx context.Context, before, after causal.AccessID) bool {
	const initialQueryTime, maxReadCount, maxSlotCount = 10 * time.Second, 256, 4 << 20
	startTime := time.Now()
	if o.queryTime > initialQueryTime+startTime.Sub(o.startTime)/2 {
		return false
	}
	defer func() { o.queryTime += time.Since(startTime) }()
	log, period := o.index.GetOrderLog(), 0
	if periods := o.index.ListPeriods(); periods != nil {
		var lastPeriod int
		period, before = o.index.LocateEntry(before)
		if lastPeriod, after = o.index.LocateEntry(after); period < 0 || period != lastPeriod {
			return 0 <= period && period < lastPeriod
		}
		log = periods[period].GetOrderLog()
	}
	if o.order == nil || period != o.period {
		o.order, o.period = &RecordedOrder{log: orderLog{log}, passes: map[int]*recordedPass{}, useInferred: o.useInferred}, period
	}
	firstBlock, endBlock := 0, log.GetBlockCount()
	if o.index.ListPeriods() == nil {
		firstBlock, endBlock = log.FindBlocks(before, after)
	}
	isOrdered, _ := o.order.searchBlocks(ctx, before, after, firstBlock, endBlock)
	readCount := 0
	for _, pass := range o.order.passes {
		readCount = max(readCount, pass.readCount)
	}
	if readCount > maxReadCount || len(o.order.passes)*(log.SlotCount+len(log.HasOutgoing)) > maxSlotCount {
		o.order = nil
	}
	return isOrdered
}
