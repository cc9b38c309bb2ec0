package build

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/base/spill"
)

const historyShardCount = 64

// history holds the operations that may matter to later periods. Their times are those of
// their hosts, and their processes are numbered as in the log.
type history struct {
	shards [historyShardCount]historyShard
	proofs proofTracker
	paths  pathTable
	// spanning describes the spanning requests of the last period.
	spanning spanningRequests
	// undecided is indexed by the send of each write.
	undecided map[followedAccess]undecidedWrite
	// conclusions are those of the last period, by the ID of an address.
	conclusions map[uint64]conclusion
	// isClonedID has each protocol.Server.ID that some period has shown to be that of several servers.
	isClonedID map[string]bool
	// salts apply to historyShard.keys.
	salts keySalts
}

type historyShard struct {
	keys, sharedFiles keyTable
	// These lists are loaded whole.
	lookups, opaqueRequests, tokens []infer.Operation
	transfers                       []infer.Transfer
	contacts                        [][]infer.Contact
	dropped                         infer.DroppedValues
	// scanned is what the steps since the last call of mergeScanned have found.
	scanned scannedBatches
}

// scannedBatches has records for the fields of a historyShard with the same names. Merging copies all of a keyTable,
// so it is left to the step that needs the result.
type scannedBatches struct {
	keys, sharedFiles, lookups, opaqueRequests, tokens [][]infer.Operation
	transfers                                          [][]infer.Transfer
}

// conclusion is what a period passes on about an address.
type conclusion struct {
	findings    infer.Findings
	componentID uint64
	// crossTime is infer.KeyPreparer.CrossTimes on the clock of crossHost, unless that is nil.
	crossHost *followedHost
	crossTime int64
	// staleCount counts the occasions on which the address has served stale reads, the last of which began in stalePeriod.
	staleCount, stalePeriod int
	// isCompacted means that the component has been too large to keep whole.
	isCompacted bool
	// isIndependent is infer.Address.IsIndependent.
	isIndependent bool
}

func visitPartition(partition int, visit func(*infer.Operation), sources ...*spill.Partitions[infer.Operation]) {
	for _, source := range sources {
		for batch := range source.AllBatches(partition, 0, 1) {
			for index := range batch {
				visit(&batch[index])
			}
		}
	}
}

func appendPartition[T any](records []T, partition int, sources ...*spill.Partitions[T]) []T {
	for _, source := range sources {
		records = slices.Grow(records, source.GetCount(partition))
		for batch := range source.AllBatches(partition, 0, 1) {
			records = append(records, batch...)
		}
	}
	return records
}

// listBatches returns the records of a partition without copying them. Its store neither packs nor spills.
func listBatches[T any](partition int, sources ...*spill.Partitions[T]) (batches [][]T) {
	for _, source := range sources {
		batches = slices.AppendSeq(batches, source.AllBatches(partition, 0, 1))
	}
	return batches
}

// addPartition takes what a builder with historyShardCount partitions has scanned.
func (s *historyShard) addPartition(scan *builder, partition int) {
	added := &s.scanned
	added.keys = append(added.keys, listBatches(partition, scan.keys.writes, scan.keys.reads)...)
	added.sharedFiles = append(added.sharedFiles,
		listBatches(partition, scan.sharedFiles.writes, scan.sharedFiles.reads)...)
	added.lookups = append(added.lookups, listBatches(partition, scan.lookups)...)
	added.opaqueRequests = append(added.opaqueRequests, listBatches(partition, scan.opaqueRequests)...)
	added.tokens = append(added.tokens, listBatches(partition, scan.tokens.writes, scan.tokens.reads)...)
	added.transfers = append(added.transfers, listBatches(partition, scan.peerTransfers)...)
	s.contacts = append(s.contacts, listBatches(partition, scan.contacts)...)
}

// mergeScanned precedes any use of the tables and lists.
func (s *historyShard) mergeScanned(salts keySalts) {
	added := s.scanned
	s.scanned = scannedBatches{}
	s.keys.addOperations(added.keys, salts)
	s.sharedFiles.addOperations(added.sharedFiles, nil)
	s.lookups, s.tokens = appendBatches(s.lookups, added.lookups), appendBatches(s.tokens, added.tokens)
	s.opaqueRequests = appendBatches(s.opaqueRequests, added.opaqueRequests)
	s.transfers = appendBatches(s.transfers, added.transfers)
}

// appendBatches allocates at most once.
func appendBatches[T any](records []T, batches [][]T) []T {
	count := 0
	for _, batch := range batches {
		count += len(batch)
	}
	records = slices.Grow(records, count)
	for _, batch := range batches {
		records = append(records, batch...)
	}
	return records
}

// addOperations takes what a step has scanned.
func (h *history) addOperations(scan *builder) {
	parallel.RunForEach(historyShardCount, func(shard int) {
		if h.proofs.filter != nil {
			visitPartition(shard, func(operation *infer.Operation) { h.proofs.addOperation(scan, operation) }, scan.keys.writes)
		}
		h.shards[shard].addPartition(scan, shard)
	})
}

// getKeyPast implements infer.Context.GetKeyPast.
func (h *history) getKeyPast(operation *infer.Operation) *infer.KeyPast {
	table := &h.shards[getPartitionKey(operation.Key)%historyShardCount].keys
	return &cmp.Or(table.findKey(h.salts.hashKey(operation)), &missingKey).past
}

// markProcesses sets the elements of isNeeded of the processes of the operations that a period loads. open has the open requests.
func (h *history) markProcesses(open *[historyShardCount]historyShard, isNeeded []atomic.Bool) {
	markProcess := func(number uint32) {
		if !isNeeded[number].Load() {
			isNeeded[number].Store(true)
		}
	}
	parallel.RunForEach(historyShardCount, func(index int) {
		shard := &h.shards[index]
		markOperations := func(operations []infer.Operation) {
			for position := range operations {
				markProcess(operations[position].Process)
			}
		}
		for _, operations := range [][]infer.Operation{shard.lookups, shard.opaqueRequests, shard.tokens} {
			markOperations(operations)
		}
		for _, table := range []*keyTable{&shard.keys, &shard.sharedFiles} {
			for key := range table.allActive {
				markOperations(table.getOperations(key))
			}
		}
		for key := range open[index].keys.allActive {
			markOperations(shard.keys.findOperations(key.hash))
		}
		for position := range shard.transfers {
			markProcess(shard.transfers[position].Process)
		}
		for _, contacts := range shard.contacts {
			for position := range contacts {
				markProcess(contacts[position].Process)
			}
		}
	})
}

// hostClocks returns the clock of a process by its number in the log. Each goroutine needs its own.
type hostClocks struct {
	hosts   []uint16 // by process
	cursors []infer.ClockCursor
}

func (p *period) newHostClocks() hostClocks {
	clocks := hostClocks{p.hosts, make([]infer.ClockCursor, len(p.clocks))}
	for _, clock := range p.clocks {
		clocks.cursors[clock.Host].HostClock = clock
	}
	return clocks
}

func (c hostClocks) getClock(number uint32) *infer.ClockCursor { return &c.cursors[c.hosts[number]] }

// historyLoader fills the partitions of one worker.
type historyLoader struct {
	*period
	worker   *worker
	clocks   hostClocks
	preparer infer.KeyPreparer
	// frontier is the common time after which a request may have observed a write that has not been scanned.
	frontier  int64
	converted []infer.Operation
	spanning  []infer.Operation
}

// convertOperations returns copies on the common clock, with the processes of the period. They are valid until the next call.
func (l *historyLoader) convertOperations(operations, openOperations []infer.Operation) []infer.Operation {
	l.converted = append(append(l.converted[:0], operations...), openOperations...)
	l.convertInPlace(l.converted)
	return l.converted
}

func (l *historyLoader) convertInPlace(operations []infer.Operation) {
	for index := range operations {
		operation := &operations[index]
		operation.ConvertTimes(l.clocks.getClock(operation.Process))
		operation.Process = l.indexes[operation.Process]
	}
}

func (l *historyLoader) loadOperations(operations, openOperations []infer.Operation, target operationPartitions) {
	for index := range l.convertOperations(operations, openOperations) {
		if operation := &l.converted[index]; l.isLast || operation.Start <= l.frontier {
			target.addOperation(l.worker, operation)
		}
	}
}

// getLastStart returns the common time after which a period other than the last loads no operation of a key. The clock
// errors are below an eighth of the margin, so an operation that ends by the frontier cannot have observed one.
func (p *period) getLastStart() int64 { return p.stepEndTime + p.owner.schedule.margin/2 }

// loadKey leaves out the values whose writes may lie beyond what has been scanned.
func (l *historyLoader) loadKey(target *keyPartition, key *keyHistory, scanned, openOperations []infer.Operation) {
	first := len(target.operations)
	target.operations = append(append(target.operations, scanned...), openOperations...)
	operations, droppedTime := target.operations[first:], int64(math.MinInt64)
	l.convertInPlace(operations)
	if key.past.HasDropped {
		droppedTime, _ = l.clocks.getClock(key.past.Process).ConvertTime(key.past.Time)
	}
	l.preparer.PrepareKey(operations, &key.past, droppedTime)
	if l.isLast {
		infer.ForgetUnexplained(operations, l.frontier)
	}
	lastStart, keptCount := l.getLastStart(), 0
	for index := range operations {
		operation := &operations[index]
		isOpen, endsLate := index >= len(scanned), operation.End > l.frontier && operation.End != infer.NoEnd
		if !l.isLast && endsLate {
			operation.ForgetObservation()
		}
		if !l.isLast && (endsLate || isOpen && operation.End == infer.NoEnd) && operation.Start < l.frontier-l.getMaxShift() {
			operation.DeferEffect()
			l.spanning = append(l.spanning, *operation)
		} else if !l.isLast && l.isSlowAtBoundary(operation) {
			l.spanning = append(l.spanning, *operation)
		}
		if operation.IsDistant() && !l.hasDistant[operation.Address].Load() {
			l.hasDistant[operation.Address].Store(true)
		}
		if l.isLast || operation.Start <= lastStart {
			if keptCount < index {
				operations[keptCount] = *operation
			}
			keptCount++
		}
	}
	target.operations = target.operations[:first+keptCount]
	target.addRuns(l.worker, operations[0].Key, first)
}

// loadKeys loads the keys by ascending infer.Operation.Key, so that the passes read target sequentially.
func (l *historyLoader) loadKeys(target *keyPartition, scanned, open *keyTable) {
	type listedKey struct {
		key uint64
		// index is in scanned.keys, or -1. openIndex is likewise.
		index, openIndex int32
	}
	var listed []listedKey
	maxCount := len(open.operations)
	for index := range int32(len(scanned.keys)) {
		key := &scanned.keys[index]
		openIndex, isOpen := open.indexes[key.hash]
		if !isOpen {
			openIndex = -1
		}
		if key.isActive || isOpen {
			listed = append(listed, listedKey{scanned.operations[key.first].Key, index, openIndex})
			maxCount += int(key.count)
		}
	}
	for index, key := range open.keys {
		if scanned.findKey(key.hash) == nil {
			listed = append(listed, listedKey{open.operations[key.first].Key, -1, int32(index)})
		}
	}
	slices.SortFunc(listed, func(first, second listedKey) int { return cmp.Compare(first.key, second.key) })
	target.reset(maxCount)
	for position, current := range listed {
		if ahead := listed[min(position+prefetchDistance/4, len(listed)-1)]; ahead.index >= 0 {
			spill.Prefetch(&scanned.operations[scanned.keys[ahead.index].first])
		}
		key, openOperations := &missingKey, []infer.Operation(nil)
		if current.index >= 0 {
			key = &scanned.keys[current.index]
		}
		if current.openIndex >= 0 {
			openOperations = open.getOperations(&open.keys[current.openIndex])
		}
		l.loadKey(target, key, scanned.getOperations(key), openOperations)
	}
}

// missingKey is never changed.
var missingKey keyHistory

func (l *historyLoader) loadShard(index int) {
	shard, open := &l.owner.history.shards[index], &l.openShards[index]
	l.preparer.Dropped = &shard.dropped
	l.loadKeys(&l.loadedKeys[index], &shard.keys, &open.keys)
	l.loadContacts(index, slices.Concat(shard.contacts, open.contacts))
	for key := range shard.sharedFiles.allActive {
		l.loadOperations(shard.sharedFiles.getOperations(key), nil, l.sharedFiles)
	}
	if len(l.owner.history.paths.changedNames) > 0 {
		l.loadOperations(shard.lookups, nil, operationPartitions{l.lookups, l.lookups})
	}
	l.loadOperations(shard.tokens, open.tokens, l.tokens)
	for index := range l.convertOperations(shard.opaqueRequests, open.opaqueRequests) {
		request := &l.converted[index]
		l.opaqueRequests.Append(l.worker.index, uint32(l.addresses.addresses[request.Address].channel.ID), request)
	}
	for _, transfer := range slices.Concat(shard.transfers, open.transfers) {
		transfer.ConvertTime(l.clocks.getClock(transfer.Process))
		transfer.Process = l.indexes[transfer.Process]
		*l.peerTransfers.AddRecord(l.worker.index, uint32(transfer.Group)) = transfer
	}
}

func (p *period) listCrossTimes() []int64 {
	crossTimes := slices.Repeat([]int64{math.MinInt64}, len(p.addresses.addresses))
	for index, current := range p.addresses.addresses {
		if earlier := p.owner.history.conclusions[current.id]; earlier.crossHost != nil {
			crossTimes[index], _ = p.clocks[earlier.crossHost.bootID].ConvertTime(earlier.crossTime)
		}
	}
	return crossTimes
}

// loadHistory fills the partitions of the period.
func (p *period) loadHistory(ctx context.Context) error {
	p.hasDistant = make([]atomic.Bool, len(p.addresses.addresses))
	frontier := p.findFrontier()
	preparer := infer.KeyPreparer{CrossTimes: p.listCrossTimes(), GetPlacement: p.getPlacement,
		MinSpan: p.owner.schedule.settleDuration}
	loaders := make([]historyLoader, len(p.workers))
	for index := range loaders {
		loaders[index] = historyLoader{period: p, worker: &p.workers[index], clocks: p.newHostClocks(), preparer: preparer,
			frontier: frontier}
	}
	shards := &p.owner.history.shards
	tasks := listLargestFirst(historyShardCount, func(shard int) int { return len(shards[shard].keys.operations) })
	err := p.runParallel(ctx, len(tasks), func(w *worker, task int) error {
		loaders[w.index].loadShard(tasks[task])
		return nil
	})
	p.markSpanning(loaders)
	return cmp.Or(err, p.flushScan(ctx))
}
