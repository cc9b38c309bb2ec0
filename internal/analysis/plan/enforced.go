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
	// order is that of the period of the last query.
	order  *periodOrder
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
	period, before := o.index.LocateEntry(before)
	lastPeriod, after := o.index.LocateEntry(after)
	if period < 0 || period != lastPeriod {
		return 0 <= period && period < lastPeriod
	}
	if o.order == nil || period != o.period {
		o.order, o.period = newPeriodOrder(&o.index.ListPeriods()[period], o.useInferred), period
	}
	isOrdered, _ := o.order.searchBlocks(ctx, before, after)
	readCount := 0
	for _, pass := range o.order.passes {
		readCount = max(readCount, pass.readCount)
	}
	if readCount > maxReadCount || len(o.order.passes)*(o.order.log.SlotCount+len(o.order.log.HasOutgoing)) > maxSlotCount {
		o.order = nil
	}
	return isOrdered
}
