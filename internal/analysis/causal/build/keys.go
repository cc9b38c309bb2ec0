package build

import (
	"context"
	"math"
	"slices"
	"sync"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/base/spill"
)

// The search for the order of one key runs on one thread, so the busiest key bounds the infer
// stage. Everything else about a large partition is therefore done by other threads: loading it,
// sorting it by time, finding the sources of its values, and storing its edges.

const (
	// maxLoadedOperationCount bounds the operations of large partitions that all workers hold at
	// once. A larger partition, which one key fills, is ordered alone.
	maxLoadedOperationCount = 13 << 20
	// Each worker may hold a partition of up to maxSmallOperationCount operations besides, so that none is idle.
	maxSmallOperationCount = 250_000
	// An operation in the search of a component takes the memory of partWeight operations of one key.
	partWeight = 4
	// A large partition has one thread for every operationsPerLoader operations.
	operationsPerLoader, minLoaderCount = 200_000, 4
	// A key is loaded into one bucket of time for every writesPerBucket writes, so that a bucket is sorted within the cache.
	writesPerBucket = 256
	maxBucketCount  = 2048
	// maxRecentReadCount sizes the cache that drops repeated tokens.
	maxRecentReadCount = 1 << 16
)

// partitionQueue hands out the largest partition that fits in memory beside those in use.
type partitionQueue struct {
	mutex    sync.Mutex
	released sync.Cond
	sizes    []int // by partition
	pending  []int // by descending size
	// loadedCount is the size of the large partitions in use.
	loadedCount int
	// weight is the memory per operation, relative to that of a key.
	weight int
}

func (q *partitionQueue) getLargeSize(partition int) int {
	if size := q.sizes[partition] * q.weight; size > maxSmallOperationCount {
		return size
	}
	return 0
}

func (q *partitionQueue) takePartition() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; ; q.released.Wait() {
		if index := slices.IndexFunc(q.pending, func(partition int) bool {
			size := q.getLargeSize(partition)
			return q.loadedCount == 0 || size == 0 || q.loadedCount+size <= maxLoadedOperationCount
		}); index >= 0 {
			partition := q.pending[index]
			q.pending, q.loadedCount = slices.Delete(q.pending, index, index+1), q.loadedCount+q.getLargeSize(partition)
			return partition
		}
	}
}

func (q *partitionQueue) releasePartition(partition int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.loadedCount -= q.getLargeSize(partition)
	q.released.Broadcast()
}

// pass divides operations into groups, and calls order for each group that has a write.
type pass struct {
	partitions operationPartitions
	// routes is indexed by address. Operations are in one group if Key&keyMask + route.salt is equal.
	routes  []route
	keyMask uint64
	order   func(*infer.Orderer, []infer.Operation)
	// isSurvey keeps the partitions for a later pass.
	isSurvey bool
	// emitsTokens makes tokens of the reads outside those groups, whose values may have arrived through another component.
	emitsTokens bool
	// includesDistant selects the operations that no search may have too; see infer.Operation.IsDistant.
	includesDistant bool
	// parts is indexed by partition, or is nil if the groups are no components.
	parts []infer.Part
}

type route struct {
	salt       uint64
	isSelected bool
}

func (p *pass) getGroup(operation *infer.Operation) (group uint64, isSelected bool) {
	selected := &p.routes[operation.Address]
	return operation.Key&p.keyMask + selected.salt, selected.isSelected && (p.includesDistant || !operation.IsDistant())
}

func (i *inference) runPass(ctx context.Context, current *pass) error {
	if !slices.ContainsFunc(current.routes, func(selected route) bool { return selected.isSelected }) {
		return nil
	}
	partitions := current.partitions
	queue := &partitionQueue{sizes: make([]int, partitions.writes.GetPartitionCount()), weight: 1}
	if current.parts != nil {
		queue.weight = partWeight
	}
	for partition := range queue.sizes {
		queue.sizes[partition] = partitions.writes.GetCount(partition) + partitions.reads.GetCount(partition)
	}
	queue.released.L, queue.pending = &queue.mutex, listLargestFirst(len(queue.sizes), func(partition int) int { return queue.sizes[partition] })
	defer parallel.RunForEach(len(i.workers), func(index int) { i.workers[index].operations.Free() })
	return i.runParallel(ctx, len(queue.pending), func(w *worker, _ int) error {
		partition := queue.takePartition()
		defer queue.releasePartition(partition)
		loader := keyLoader{inference: i, pass: current, partition: partition, threadCount: 1}
		if queue.sizes[partition] > i.getWindowEventCount() {
			loader.threadCount = min(max(queue.sizes[partition]/operationsPerLoader, minLoaderCount), len(i.workers))
			defer i.offloadEdges(w)()
		}
		if w.orderer.ThreadCount, w.orderer.Part = loader.threadCount, (infer.Part{}); current.parts != nil {
			w.orderer.Part = current.parts[partition]
		}
		defer w.orderer.Flush()
		loader.findKeys()
		operations := w.operations.Resize(loader.countOperations(w))
		if len(operations) > maxSmallOperationCount {
			defer w.operations.Free()
		}
		if loader.loadOperations(operations); i.scanStore.GetError() != nil {
			return i.scanStore.GetError()
		}
		for _, key := range loader.keys {
			current.order(w.orderer, operations[loader.bucketStarts[key.firstBucket]:loader.bucketStarts[key.firstBucket+key.bucketCount]])
		}
		return nil
	})
}

// offloadEdges makes another goroutine store the edges of a worker until finish is called.
func (i *inference) offloadEdges(w *worker) (finish func()) {
	const queueLength = 16
	full, empty, addEdges := make(chan []infer.Edge, queueLength), make(chan []infer.Edge, queueLength+1), w.orderer.EmitEdges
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

// writtenKey divides the time between the first and last write of a key into buckets.
type writtenKey struct {
	firstTime, lastTime      int64
	writeCount               int
	firstBucket, bucketCount int
	bucketsPerNanosecond     float64
}

func (k *writtenKey) findBucket(time int64) int {
	return k.firstBucket + min(int(float64(min(max(time, k.firstTime), k.lastTime)-k.firstTime)*k.bucketsPerNanosecond), k.bucketCount-1)
}

// keyLoader divides the operations of one partition into the groups of a pass, in a counting sort.
type keyLoader struct {
	*inference
	*pass
	partition, threadCount int
	keys                   map[uint64]*writtenKey
	bucketStarts           []int
	// offsets is where each thread puts its next operation of each bucket.
	offsets [][]int
}

func (l *keyLoader) findKeys() {
	l.keys = map[uint64]*writtenKey{}
	source := l.partitions.writes
	// A token makes an edge only if it was both sent and received, so the smaller side lists them.
	if l.partitions == l.tokens && l.partitions.reads.GetCount(l.partition) < source.GetCount(l.partition) {
		source = l.partitions.reads
	}
	for batch := range source.AllBatches(l.partition, 0, 1) {
		for index := range batch {
			operation := &batch[index]
			group, isSelected := l.getGroup(operation)
			if !isSelected {
				continue
			}
			key := l.keys[group]
			if key == nil {
				key = &writtenKey{firstTime: math.MaxInt64, lastTime: math.MinInt64}
				l.keys[group] = key
			}
			key.firstTime, key.lastTime, key.writeCount = min(key.firstTime, operation.Start), max(key.lastTime, operation.Start), key.writeCount+1
		}
	}
	bucketCount := 0
	for _, key := range l.keys {
		key.firstBucket, key.bucketCount = bucketCount, min(key.writeCount/writesPerBucket+1, maxBucketCount)
		key.bucketsPerNanosecond = float64(key.bucketCount) / float64(key.lastTime-key.firstTime+1)
		bucketCount += key.bucketCount
	}
	l.bucketStarts, l.offsets = make([]int, bucketCount+1), make([][]int, l.threadCount)
}

func (l *keyLoader) runThreads(run func(thread int)) {
	var running sync.WaitGroup
	for thread := 1; thread < l.threadCount; thread++ {
		running.Go(func() { run(thread) })
	}
	run(0)
	running.Wait()
}

// visitOperations passes each operation of one thread's share with its key, which is nil if nothing writes it.
func (l *keyLoader) visitOperations(thread int, visit func(*infer.Operation, *writtenKey)) {
	var lastHash uint64
	lastKey := l.keys[lastHash]
	for _, source := range []*spill.Partitions[infer.Operation]{l.partitions.writes, l.partitions.reads} {
		for batch := range source.AllBatches(l.partition, thread, l.threadCount) {
			for index := range batch {
				operation := &batch[index]
				if group, isSelected := l.getGroup(operation); isSelected {
					if group != lastHash {
						lastHash, lastKey = group, l.keys[group]
					}
					visit(operation, lastKey)
				}
			}
		}
	}
}

// countOperations returns the number of operations in groups that have a write.
func (l *keyLoader) countOperations(w *worker) (operationCount int) {
	var tokenMutex sync.Mutex
	hasTokens := l.emitsTokens && w.orderer.EmitToken != nil
	if len(l.keys) == 0 && !hasTokens {
		return 0
	}
	hasCommands := false // only an undecoded command sends a short value as a token
	for partition := 0; hasTokens && !hasCommands && partition < l.opaqueRequests.GetPartitionCount(); partition++ {
		hasCommands = l.opaqueRequests.GetCount(partition) > 0
	}
	l.runThreads(func(thread int) {
		counts := make([]int, len(l.bucketStarts))
		var recentTokens hashCache
		if hasTokens {
			recentTokens = newHashCache(uint64(min(l.partitions.reads.GetCount(l.partition), maxRecentReadCount)))
		}
		l.visitOperations(thread, func(operation *infer.Operation, key *writtenKey) {
			if key != nil {
				counts[key.findBucket(operation.Start)]++
			} else if hasTokens {
				token, isToken := operation.GetObservedToken(operation.GetLabel(l.context.Addresses[operation.Address].ChannelID))
				if (isToken || hasCommands && operation.HasShortValue()) && recentTokens.addHash(infer.CombineHashes(token.Key+token.Field, uint64(token.Process)<<8)) {
					if !isToken {
						token = l.context.GetSettingToken(operation)
					}
					tokenMutex.Lock()
					defer tokenMutex.Unlock()
					w.orderer.EmitToken(token)
				}
			}
		})
		l.offsets[thread] = counts
	})
	for bucket := range l.bucketStarts {
		l.bucketStarts[bucket] = operationCount
		for _, offsets := range l.offsets {
			offsets[bucket], operationCount = operationCount, operationCount+offsets[bucket]
		}
	}
	return operationCount
}

// loadOperations leaves the operations of each key sorted by time, which the Orderer then only confirms.
func (l *keyLoader) loadOperations(operations []infer.Operation) {
	if len(operations) > 0 && l.scanStore.GetError() == nil {
		l.runThreads(func(thread int) {
			offsets := l.offsets[thread]
			l.visitOperations(thread, func(operation *infer.Operation, key *writtenKey) {
				if key != nil {
					offset := &offsets[key.findBucket(operation.Start)]
					operations[*offset] = *operation
					*offset++
					spill.Prefetch(&operations[min(*offset, len(operations)-1)])
				}
			})
		})
		l.runThreads(func(thread int) {
			var sorter infer.Sorter
			for bucket := thread; bucket < len(l.bucketStarts)-1; bucket += l.threadCount {
				sorter.SortOperations(operations[l.bucketStarts[bucket]:l.bucketStarts[bucket+1]])
			}
		})
	}
	if !l.isSurvey {
		l.partitions.writes.Discard(l.partition)
		l.partitions.reads.Discard(l.partition)
	}
}
