package build

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/base/spill"
)

// Inference is a sequence of passes, each of which applies one rule to groups of operations. A period sorts the
// operations of its keys once. Each pass then copies one group at a time into a buffer that stays in the cache, since
// the rules modify it.

const (
	// A large group has one thread for every operationsPerThread operations, to find the sources of its values.
	operationsPerThread, minThreadCount = 200_000, 4
	// maxRecentReadCount sizes the cache that drops repeated tokens.
	maxRecentReadCount = 1 << 16
)

// keyRun is the operations of one key and address, by Start.
type keyRun struct {
	key          uint64
	first, count int32
	address      uint32
	// hasWrite disregards the distant operations, and hasAnyWrite does not; see infer.Operation.IsDistant.
	hasWrite, hasAnyWrite, hasDistant bool
}

// keyPartition is the input of one task of a pass.
type keyPartition struct {
	operations []infer.Operation
	// runs are sorted by key.
	runs   []keyRun
	buffer spill.Buffer[infer.Operation]
	// ordersAll means that a group is ordered even if it has no write.
	ordersAll bool
}

// reset makes room for up to maxCount operations.
func (p *keyPartition) reset(maxCount int) {
	p.operations, p.runs, p.ordersAll = p.buffer.Resize(maxCount)[:0], p.runs[:0], false
}

// Free releases the memory.
func (p *keyPartition) Free() {
	p.buffer.Free()
	*p = keyPartition{}
}

// addRuns takes the operations from first on, which have one key.
func (p *keyPartition) addRuns(w *worker, key uint64, first int) {
	added := p.operations[first:]
	w.sorter.SortOperations(added)
	for index := range added {
		if added[index].Address != added[0].Address {
			w.sortByAddress(added)
			break
		}
	}
	for index := range added {
		operation := &added[index]
		if index == 0 || operation.Address != added[index-1].Address {
			p.runs = append(p.runs, keyRun{key: key, first: int32(first + index), address: operation.Address})
		}
		run := &p.runs[len(p.runs)-1]
		run.count, run.hasDistant = run.count+1, run.hasDistant || operation.IsDistant()
		if operation.IsMutation() {
			run.hasWrite, run.hasAnyWrite = run.hasWrite || !operation.IsDistant(), true
		}
	}
}

// sortByAddress is a stable counting sort.
func (w *worker) sortByAddress(operations []infer.Operation) {
	var addresses []uint32
	for index := range operations {
		address := operations[index].Address
		if missingCount := int(address) + 1 - len(w.addressOffsets); missingCount > 0 {
			w.addressOffsets = append(w.addressOffsets, make([]int32, missingCount)...)
		}
		if w.addressOffsets[address]++; w.addressOffsets[address] == 1 {
			addresses = append(addresses, address)
		}
	}
	total := int32(0)
	for _, address := range addresses {
		w.addressOffsets[address], total = total, total+w.addressOffsets[address]
	}
	unsorted := w.group.Resize(len(operations))
	for index := range copy(unsorted, operations) {
		offset := &w.addressOffsets[unsorted[index].Address]
		operations[*offset] = unsorted[index]
		*offset++
	}
	for _, address := range addresses {
		w.addressOffsets[address] = 0
	}
}

// loadedKeys has the operations of the keys of a period, by the shard of the history.
type loadedKeys [historyShardCount]keyPartition

// GetPartitionCount implements operationSource.
func (k *loadedKeys) GetPartitionCount() int { return len(k) }

// GetCount implements operationSource.
func (k *loadedKeys) GetCount(partition int) int { return len(k[partition].operations) }

// AllBatches implements operationSource.
func (k *loadedKeys) AllBatches(partition, _, _ int) iter.Seq[[]infer.Operation] {
	return slices.Values([][]infer.Operation{k[partition].operations})
}

// Free releases the memory.
func (k *loadedKeys) Free() {
	for index := range k {
		k[index].Free()
	}
}

// operationSource is spill.Partitions or loadedKeys.
type operationSource interface {
	GetPartitionCount() int
	GetCount(partition int) int
	AllBatches(partition, first, stride int) iter.Seq[[]infer.Operation]
}

// passInput provides the partitions of a pass.
type passInput struct {
	// sources have equal numbers of partitions.
	sources []operationSource
	// load returns a result that is valid until the worker's next call.
	load func(w *worker, partition int) *keyPartition
}

func (k *loadedKeys) asInput() passInput {
	return passInput{[]operationSource{k}, func(_ *worker, partition int) *keyPartition { return &k[partition] }}
}

// groupByKey returns an input with the keys that may be both written and read. With includesUnread, those need no read.
func (p operationPartitions) groupByKey(includesUnread bool) passInput {
	return passInput{[]operationSource{p.writes, p.reads}, func(w *worker, partition int) *keyPartition {
		listed, filtered := p.writes, p.reads
		if !includesUnread && p.reads.GetCount(partition) < p.writes.GetCount(partition) {
			listed, filtered = filtered, listed
		}
		var table keyTable
		table.addOperations([][]infer.Operation{appendPartition(nil, partition, listed)}, nil)
		var matches []infer.Operation
		isMatched := make([]bool, len(table.keys))
		visitPartition(partition, func(operation *infer.Operation) {
			if index, isListed := table.indexes[operation.Key]; isListed {
				matches, isMatched[index] = append(matches, *operation), true
			}
		}, filtered)
		table.addOperations([][]infer.Operation{matches}, nil)
		w.partition.reset(len(table.operations))
		for index := range table.keys {
			if first := len(w.partition.operations); includesUnread || isMatched[index] {
				w.partition.operations = append(w.partition.operations, table.getOperations(&table.keys[index])...)
				w.partition.addRuns(w, table.keys[index].hash, first)
			}
		}
		return &w.partition
	}}
}

// ignoreKeys returns an input in which each partition counts as one key.
// It is ordered unless p.writes has nothing of it.
func (p operationPartitions) ignoreKeys() passInput {
	return passInput{[]operationSource{p.writes, p.reads}, func(w *worker, partition int) *keyPartition {
		w.partition.reset(p.writes.GetCount(partition) + p.reads.GetCount(partition))
		w.partition.operations = appendPartition(w.partition.operations, partition, p.writes, p.reads)
		w.partition.ordersAll = p.writes.GetCount(partition) > 0
		w.partition.addRuns(w, 0, 0)
		return &w.partition
	}}
}

// pass divides operations into groups, and calls order for each group that has a write.
type pass struct {
	input passInput
	// routes is indexed by address. Operations are in one group if they have the same key and route.salt.
	routes []route
	order  func(*infer.Orderer, []infer.Operation)
	// isRelevant, if set, takes the runs of a group and reports whether order may do anything with it.
	isRelevant func([]keyRun) bool
	// emitsTokens makes tokens of the reads outside those groups, whose values may have arrived through another component.
	emitsTokens bool
	// includesDistant selects the operations that no search may have too; see infer.Operation.IsDistant.
	includesDistant bool
	// isReadOnly means that order does not modify its group.
	isReadOnly bool
	// prefetch, if set, takes an operation shortly before order does.
	prefetch func(*infer.Operation)
	// parts is indexed by partition, or is nil if the groups are no components.
	parts []infer.Part
}

type route struct {
	salt       uint64
	isSelected bool
}

// inferenceTask is work for one worker. size estimates its duration, in operations.
type inferenceTask struct {
	size int
	run  func(*worker)
}

func (i *inference) runPass(ctx context.Context, current *pass) error {
	return i.runLargestFirst(ctx, i.listPassTasks(current))
}

// runLargestFirst takes tasks of which none depends on another.
func (i *inference) runLargestFirst(ctx context.Context, lists ...[]inferenceTask) error {
	tasks := slices.DeleteFunc(slices.Concat(lists...), func(task inferenceTask) bool { return task.size == 0 })
	if len(tasks) == 0 {
		return nil
	}
	slices.SortStableFunc(tasks, func(first, second inferenceTask) int { return cmp.Compare(second.size, first.size) })
	defer parallel.RunForEach(len(i.workers), func(index int) {
		spill.FreeBuffers(&i.workers[index].group, &i.workers[index].partition)
		i.workers[index].sorter = infer.Sorter{}
	})
	return i.runParallel(ctx, len(tasks), func(w *worker, task int) error {
		w.orderer.Part = infer.Part{}
		tasks[task].run(w)
		w.orderer.Flush()
		return i.scanStore.GetError()
	})
}

// listPassTasks returns one for each partition.
func (i *inference) listPassTasks(current *pass) (tasks []inferenceTask) {
	const searchFactor = 4 // by which an operation of a component takes longer than one of a key
	if !slices.ContainsFunc(current.routes, func(selected route) bool { return selected.isSelected }) {
		return nil
	}
	for partition := range current.input.sources[0].GetPartitionCount() {
		size := 0
		for _, source := range current.input.sources {
			size += source.GetCount(partition)
		}
		if current.parts != nil {
			size *= searchFactor
		}
		tasks = append(tasks, inferenceTask{size, func(w *worker) {
			if current.parts != nil {
				w.orderer.Part = current.parts[partition]
			}
			visitor := groupVisitor{inference: i, pass: current, worker: w, partition: current.input.load(w, partition)}
			if i.scanStore.GetError() == nil {
				visitor.visitKeys()
			}
		}})
	}
	return tasks
}

// groupVisitor applies a pass to one partition.
type groupVisitor struct {
	*inference
	*pass
	worker    *worker
	partition *keyPartition
	// recentTokens is nil before the first group that is not ordered.
	recentTokens hashCache
	// hasCommands means that some undecoded command may send a short value as a token.
	hasCommands bool
}

func (v *groupVisitor) visitKeys() {
	var selected []keyRun
	getSalt := func(run *keyRun) uint64 { return v.routes[run.address].salt }
	for runs, prefetchedCount := v.partition.runs, 0; len(runs) > 0; {
		if v.prefetch != nil {
			end := min(int(runs[0].first)+2*prefetchDistance, len(v.partition.operations))
			for prefetchedCount = max(prefetchedCount, int(runs[0].first)); prefetchedCount < end; prefetchedCount++ {
				v.prefetch(&v.partition.operations[prefetchedCount])
			}
		}
		selected = selected[:0]
		for key := runs[0].key; len(runs) > 0 && runs[0].key == key; runs = runs[1:] {
			if v.routes[runs[0].address].isSelected {
				selected = append(selected, runs[0])
			}
		}
		slices.SortFunc(selected, func(first, second keyRun) int { return cmp.Compare(getSalt(&first), getSalt(&second)) })
		for start, end := 0, 0; start < len(selected); start = end {
			for end < len(selected) && getSalt(&selected[end]) == getSalt(&selected[start]) {
				end++
			}
			if v.isRelevant == nil || v.isRelevant(selected[start:end]) {
				v.visitGroup(selected[start:end])
			}
		}
	}
}

func (v *groupVisitor) visitGroup(runs []keyRun) {
	isOrdered, count := v.partition.ordersAll, 0
	for _, run := range runs {
		isOrdered, count = isOrdered || run.hasWrite || run.hasAnyWrite && v.includesDistant, count+int(run.count)
	}
	w := v.worker
	if !isOrdered && (!v.emitsTokens || w.orderer.EmitToken == nil) {
		return
	}
	group := v.partition.operations[runs[0].first:][:runs[0].count]
	dropsDistant := !v.includesDistant && slices.ContainsFunc(runs, func(run keyRun) bool { return run.hasDistant })
	mayModify := isOrdered && !v.isReadOnly || dropsDistant
	if len(runs) > 1 || mayModify && v.partition != &w.partition { // no later pass reads the worker's own partition
		group = w.group.Resize(count)[:0]
		for _, run := range runs {
			group = append(group, v.partition.operations[run.first:][:run.count]...)
		}
	}
	if dropsDistant {
		group = slices.DeleteFunc(group, func(operation infer.Operation) bool { return operation.IsDistant() })
	}
	if len(runs) > 1 {
		w.sorter.SortOperations(group)
	}
	switch w.orderer.ThreadCount = 1; {
	case !isOrdered:
		v.emitObservedTokens(group)
	case len(group) > v.getWindowEventCount():
		w.orderer.ThreadCount = min(max(len(group)/operationsPerThread, minThreadCount), len(v.workers))
		defer w.offloadEdges()()
		v.order(w.orderer, group)
	default:
		v.order(w.orderer, group)
	}
}

func (v *groupVisitor) emitObservedTokens(reads []infer.Operation) {
	if v.recentTokens == nil {
		v.recentTokens = newHashCache(uint64(min(len(v.partition.operations), maxRecentReadCount)))
		for partition := 0; !v.hasCommands && partition < v.opaqueRequests.GetPartitionCount(); partition++ {
			v.hasCommands = v.opaqueRequests.GetCount(partition) > 0
		}
	}
	for index := range reads {
		read := &reads[index]
		token, isToken := read.GetObservedToken(read.GetLabel(v.context.Addresses[read.Address].ChannelID))
		if (isToken || v.hasCommands && read.HasShortValue()) &&
			v.recentTokens.addHash(infer.CombineHashes(token.Key+token.Field, uint64(token.Process)<<8)) {
			if !isToken {
				token = v.context.GetSettingToken(read)
			}
			v.worker.orderer.EmitToken(token)
		}
	}
}

// offloadEdges makes another goroutine store the edges of a worker until finish is called.
func (w *worker) offloadEdges() (finish func()) {
	const queueLength = 16
	full, empty, addEdges := make(chan []infer.Edge, queueLength), make(chan []infer.Edge, queueLength+1),
		w.orderer.EmitEdges
	for range queueLength {
		empty <- nil
	}
	var storing sync.WaitGroup
	storing.Go(func() {
		for batch := range full {
			empty <- addEdges(batch)
		}
	})
	w.orderer.EmitEdges = func(batch []infer.Edge) []infer.Edge {
		full <- batch
		return <-empty
	}
	return func() {
		close(full)
		storing.Wait()
		w.orderer.EmitEdges = addEdges
	}
}
