package build

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"reprise/internal/analysis/infer"
)

// This file selects the components whose keys an infer.PipelineOrder couples, in place of one search.

// pipelines is the result of selectPipelines. order is nil if no address is selected.
type pipelines struct {
	order *infer.PipelineOrder
	// isSelected is indexed by address.
	isSelected []bool
}

// listPipelinedAddresses returns, by address, whether it is a whole component that only its pipelines couple, and whose
// requests have sends of their own. It selects none if one search of each is cheap.
func (i *inference) listPipelinedAddresses(
	coupled map[uint64]int, fed map[uint64][]uint64,
) (isSelected []bool, runCount int) {
	addressCounts, isFed := map[uint64]int{}, map[uint64]bool{}
	for _, address := range i.context.Addresses {
		addressCounts[address.ComponentID]++
	}
	for _, targets := range fed {
		for _, id := range targets {
			isFed[id] = true
		}
	}
	for index, address := range i.context.Addresses {
		current, id := i.addresses.addresses[index], address.ComponentID
		_, isCoupled := coupled[id]
		isAlone := addressCounts[id] == 1 && !isFed[id] && !i.isRecorded[current.channel]
		hasOverlaps := current.usage.hasWideFootprints || address.HasHiddenSchema() || address.HasUnknownSession
		hasOwnSends := current.usage.sharedSendCount*operationsPerBatch <= current.usage.operationCount
		isSelected = append(isSelected, isCoupled && address.HasManyBatches && isAlone && !hasOverlaps && hasOwnSends)
	}
	operationCount := 0
	for shard := range i.loadedKeys {
		for _, run := range i.loadedKeys[shard].runs {
			if isSelected[run.address] && run.hasWrite {
				operationCount, runCount = operationCount+int(run.count), runCount+1
			}
		}
	}
	if operationCount < cmp.Or(i.options.PartSize, defaultPartSize) {
		clear(isSelected)
	}
	return isSelected, runCount
}

// selectPipelines links the values of the components that may need no search, and removes those that need none from
// coupled.
func (i *inference) selectPipelines(
	ctx context.Context, coupled map[uint64]int, fed map[uint64][]uint64,
) (pipelines, error) {
	isSelected, runCount := i.listPipelinedAddresses(coupled, fed)
	result := pipelines{isSelected: isSelected}
	if !slices.Contains(isSelected, true) {
		return result, nil
	}
	ranges, routes := make([]infer.EffectRange, len(i.processes)), make([]route, len(isSelected))
	for index := range ranges {
		ranges[index] = infer.EffectRange{Base: i.period.extents[index].effectBase,
			Count: uint32(len(i.period.extents[index].effects))}
	}
	for index := range routes {
		routes[index] = route{uint64(index), isSelected[index]}
	}
	result.order = infer.NewPipelineOrder(i.context, ranges, runCount)
	err := i.runPass(ctx, &pass{input: i.loadedKeys.asInput(), routes: routes, isReadOnly: true,
		prefetch: result.order.PrefetchNode,
		order:    func(orderer *infer.Orderer, group []infer.Operation) { orderer.AddPipelinedKey(group, result.order) }})
	for index, address := range i.context.Addresses {
		if isSelected[index] = isSelected[index] && result.order.IsRegular(index); isSelected[index] {
			delete(coupled, address.ComponentID)
		}
	}
	for number, id := range slices.Sorted(maps.Keys(coupled)) {
		coupled[id] = number
	}
	return result, err
}

// orderPipelines follows infer.Survey.Apply.
func (i *inference) orderPipelines(ctx context.Context, selected pipelines) error {
	if !slices.Contains(selected.isSelected, true) {
		return nil
	}
	spans := make([][][]infer.PipelineSpan, len(i.workers)) // by worker and address
	for index := range spans {
		spans[index] = make([][]infer.PipelineSpan, len(selected.isSelected))
	}
	err := i.runParallel(ctx, len(i.processes), func(w *worker, process int) error {
		selected.order.LinkConnections(process, func(address int, span infer.PipelineSpan) {
			spans[w.index][address] = append(spans[w.index][address], span)
		})
		return nil
	})
	return cmp.Or(err, i.runParallel(ctx, len(selected.isSelected), func(_ *worker, address int) error {
		var own []infer.PipelineSpan
		for index := 0; selected.isSelected[address] && index < len(spans); index++ {
			own = append(own, spans[index][address]...)
		}
		selected.order.OrderWrites(i.context, address, own)
		return nil
	}))
}

// getPrefetch returns pass.prefetch for orderKey.
func (p pipelines) getPrefetch() func(*infer.Operation) {
	if p.order == nil {
		return nil
	}
	return p.order.PrefetchNode
}

// orderKey is infer.Orderer.OrderKey for a key of any component that has no search.
func (p pipelines) orderKey(orderer *infer.Orderer, group []infer.Operation) {
	if p.isSelected[group[0].Address] {
		orderer.OrderPipelinedKey(group, p.order)
	} else {
		orderer.OrderKey(group)
	}
}
