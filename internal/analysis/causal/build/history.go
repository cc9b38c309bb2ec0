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
	// conclusions are those of the last period, by the ID of an address.
	conclusions map[uint64]conclusion
	// isClonedID has each protocol.Server.ID that some period has shown to be that of several servers.
	isClonedID map[string]bool
}

type historyShard struct {
	keys, sharedFiles keyTable
	// These lists are loaded whole.
	lookups, opaqueRequests, tokens []infer.Operation
	transfers                       []infer.Transfer
	contacts                        []infer.Contact
	dropped                         infer.DroppedValues
}

type keyTable struct {
	byKey map[uint64]*keyHistory
	// active are the keys that the next period loads.
	active         []*keyHistory
	operationCount int
}

type keyHistory struct {
	operations []infer.Operation
	past       infer.KeyPast
	// lastPeriod is the number of the last period that has loaded the key.
	lastPeriod int32
	isActive   bool
}

// conclusion is what a period passes on about an address.
type conclusion struct {
	findings    infer.Findings
	componentID uint64
	// crossTime is infer.KeyPreparer.CrossTimes on the clock of crossHost, unless that is nil.
	crossHost *followedHost
	crossTime int64
	// isCompacted means that the component has been too large to keep whole.
	isCompacted bool
}

func (t *keyTable) addOperation(operation *infer.Operation) {
	key := t.byKey[operation.Key]
	if key == nil {
		if t.byKey == nil {
			t.byKey = map[uint64]*keyHistory{}
		}
		key = new(keyHistory)
		t.byKey[operation.Key] = key
	}
	if !key.isActive {
		key.isActive, t.active = true, append(t.active, key)
	}
	key.operations, t.operationCount = append(key.operations, *operation), t.operationCount+1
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
		for batch := range source.AllBatches(partition, 0, 1) {
			records = append(records, batch...)
		}
	}
	return records
}

// addPartition takes what a builder with historyShardCount partitions has scanned.
func (s *historyShard) addPartition(scan *builder, partition int) {
	visitPartition(partition, s.keys.addOperation, scan.keys.writes, scan.keys.reads)
	visitPartition(partition, s.sharedFiles.addOperation, scan.sharedFiles.writes, scan.sharedFiles.reads)
	s.lookups, s.opaqueRequests = appendPartition(s.lookups, partition, scan.lookups),
		appendPartition(s.opaqueRequests, partition, scan.opaqueRequests)
	s.tokens = appendPartition(s.tokens, partition, scan.tokens.writes, scan.tokens.reads)
	s.transfers = appendPartition(s.transfers, partition, scan.peerTransfers)
	s.contacts = appendPartition(s.contacts, partition, scan.contacts)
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
func (h *history) getKeyPast(hash uint64) *infer.KeyPast {
	return &cmp.Or(h.shards[getPartitionKey(hash)%historyShardCount].keys.byKey[hash], &keyHistory{}).past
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
		lists := [][]infer.Operation{shard.lookups, shard.opaqueRequests, shard.tokens}
		for _, key := range slices.Concat(shard.keys.active, shard.sharedFiles.active) {
			lists = append(lists, key.operations)
		}
		for hash := range open[index].keys.byKey {
			if key := shard.keys.byKey[hash]; key != nil && !key.isActive {
				lists = append(lists, key.operations)
			}
		}
		for _, operations := range lists {
			for position := range operations {
				markProcess(operations[position].Process)
			}
		}
		for position := range shard.transfers {
			markProcess(shard.transfers[position].Process)
		}
		for position := range shard.contacts {
			markProcess(shard.contacts[position].Process)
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
	spanning  []infer.Node
}

// convertOperations returns copies on the common clock, with the processes of the period. They are valid until the next call.
func (l *historyLoader) convertOperations(operations, openOperations []infer.Operation) []infer.Operation {
	l.converted = append(append(l.converted[:0], operations...), openOperations...)
	for index := range l.converted {
		operation := &l.converted[index]
		operation.ConvertTimes(l.clocks.getClock(operation.Process))
		operation.Process = l.indexes[operation.Process]
	}
	return l.converted
}

func (l *historyLoader) loadOperations(operations, openOperations []infer.Operation, target operationPartitions) {
	for index := range l.convertOperations(operations, openOperations) {
		if operation := &l.converted[index]; l.isLast || operation.Start <= l.frontier {
			target.addOperation(l.worker, operation)
		}
	}
}

// getLastStart returns the common time after which a period other than the last loads no operation of a key. The clock errors
// are below Margin/8, so an operation that ends by the frontier cannot have observed one.
func (p *period) getLastStart() int64 { return p.stepEndTime + int64(p.owner.limits.Margin/2) }

// loadKey leaves out the values whose writes may lie beyond what has been scanned.
func (l *historyLoader) loadKey(key *keyHistory, openOperations []infer.Operation) {
	operations, droppedTime := l.convertOperations(key.operations, openOperations), int64(math.MinInt64)
	if key.past.HasDropped {
		droppedTime, _ = l.clocks.getClock(key.past.Process).ConvertTime(key.past.Time)
	}
	l.preparer.PrepareKey(operations, &key.past, droppedTime)
	if l.isLast {
		infer.ForgetUnexplained(operations, l.frontier)
	}
	lastStart := l.getLastStart()
	for index := range operations {
		operation := &operations[index]
		isOpen, endsLate := index >= len(key.operations), operation.End > l.frontier && operation.End != infer.NoEnd
		if !l.isLast && endsLate {
			operation.ForgetObservation()
		}
		if !l.isLast && (endsLate || isOpen && operation.End == infer.NoEnd) && operation.Start < l.frontier-l.getMaxShift() {
			operation.DeferEffect()
			l.spanning = append(l.spanning, operation.Node)
		}
		if operation.IsDistant() && !l.hasDistant[operation.Address].Load() {
			l.hasDistant[operation.Address].Store(true)
		}
		if l.isLast || operation.Start <= lastStart {
			l.keys.addOperation(l.worker, operation)
		}
	}
}

func (l *historyLoader) loadShard(shard, open *historyShard) {
	l.preparer.Dropped = &shard.dropped
	for _, key := range shard.keys.active {
		if open.keys.byKey[key.operations[0].Key] == nil {
			l.loadKey(key, nil)
		}
	}
	for hash, key := range open.keys.byKey {
		l.loadKey(cmp.Or(shard.keys.byKey[hash], &keyHistory{}), key.operations)
	}
	for _, key := range shard.sharedFiles.active {
		l.loadOperations(key.operations, nil, l.sharedFiles)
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
	preparer := infer.KeyPreparer{CrossTimes: p.listCrossTimes(), GetPlacement: p.getPlacement, MinSpan: int64(p.owner.limits.Margin / 4)}
	loaders := make([]historyLoader, len(p.workers))
	for index := range loaders {
		loaders[index] = historyLoader{period: p, worker: &p.workers[index], clocks: p.newHostClocks(), preparer: preparer,
			frontier: frontier}
	}
	err := p.runParallel(ctx, historyShardCount, func(w *worker, shard int) error {
		loaders[w.index].loadShard(&p.owner.history.shards[shard], &p.openShards[shard])
		loaders[w.index].loadContacts(shard, p.owner.history.shards[shard].contacts, p.openShards[shard].contacts)
		return nil
	})
	p.markSpanning(loaders)
	return cmp.Or(err, p.flushScan(ctx))
}
