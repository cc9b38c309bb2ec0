package build

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
)

// This file drops what a period has consumed, and bounds the rest. A boundary implies every edge from what is dropped.

const (
	// maxKeptKeyOperationCount bounds the operations of the keys that no period has used lately, and separately those of files.
	maxKeptKeyOperationCount = 1 << 20
	// maxWholeOperationCount bounds the operations of the small coupled components, which every period searches whole.
	maxWholeOperationCount = 32 << 10
	// The settled operations of each address that one file keeps, and that the lists of each shard keep.
	keptFileCount, keptOpaqueCount, keptTokenCount, keptTransferCount = 32, 64, 16, 1024
)

// compactState follows detachGraph of a period other than the last.
func (p *period) compactState() {
	margin := p.owner.schedule.margin / 4
	p.owner.schedule.settleDuration = margin
	for bootID, host := range p.owner.schedule.hosts {
		host.settledTime = p.boundaries[bootID] - margin
	}
	settledTimes := make([]int64, len(p.processes))
	parallel.RunForEach(len(p.processes), func(index int) {
		process := p.getFollowed(index)
		settledTimes[index] = process.host.settledTime
		process.dropExtent(&p.extents[index])
		process.keepOpenRequests(p.probes[p.numbers[index]])
	})
	var carrying sync.WaitGroup
	carrying.Go(func() { p.kernelPass.Carry(settledTimes) })
	compactor := p.newHistoryCompactor(p.endTime - margin)
	compactor.compactShards()
	p.keepSpanning()
	p.keepUndecided()
	compactor.saveConclusions()
	p.owner.history.paths.dropUnused(&p.owner.history)
	carrying.Wait()
	p.kernelPass, p.probes = nil, nil
	for _, number := range p.numbers {
		process := p.owner.processes[number]
		process.dropPlacements(compactor.firstPlacements[number].Load())
		if process.scanner == nil && len(process.marks) == 0 && process.span.LastTime < process.host.settledTime {
			p.owner.retireProcess(number)
		}
	}
}

// dropPrefix keeps the memory for the next step, unless few records remain.
func dropPrefix[T any](records []T, count int) []T {
	const maxSpareFactor = 16
	if maxSpareFactor*(len(records)-count) < cap(records) {
		return append([]T(nil), records[count:]...)
	}
	return records[:copy(records, records[count:])]
}

// dropExtent drops the records of the part of the process that a period has had.
func (f *followedProcess) dropExtent(own *extent) {
	f.marks, f.previous, f.ownedRequestCount = dropPrefix(f.marks, len(own.marks)), own.end, f.requestCount
	count := slices.IndexFunc(f.effects, func(record effectRecord) bool {
		return record.sendAccess > own.end.enteredCount || record.replyAccess != 0 && !own.end.hasExited(record.replyAccess)
	})
	if count < 0 {
		count = len(f.effects)
	}
	f.effects, f.effectBase = dropPrefix(f.effects, count), f.effectBase+uint32(count)
	f.lateExits = slices.DeleteFunc(f.lateExits, func(late lateExit) bool { return own.end.hasExited(late.access) })
	if scan := f.scan; scan != nil {
		scan.latePolls = nil
		scan.replyEdges = slices.DeleteFunc(scan.replyEdges, func(edge replyEdge) bool { return edge.replyTime < f.host.settledTime })
		if len(scan.releases) > 2*keptOpaqueCount {
			scan.releases = slices.DeleteFunc(scan.releases, func(release infer.Release) bool { return release.Start < f.host.settledTime })
		}
	}
}

// dropPlacements drops those before firstIndex, except for the last, which the open transaction may use again.
func (f *followedProcess) dropPlacements(firstIndex int64) {
	if scan := f.scan; scan != nil && len(scan.placements) > 1 {
		count := int(min(firstIndex-int64(scan.placementBase), int64(len(scan.placements)-1)))
		scan.placements, scan.placementBase = slices.Clone(scan.placements[count:]), scan.placementBase+count
	}
	if f.scan != nil && f.scanner == nil && firstIndex == math.MaxInt64 {
		f.scan.placements = nil
	}
}

type historyCompactor struct {
	*period
	settledTime int64
	// These are indexed by address. hasCrossWrite is set if a settled operation may have changed other keys than its own.
	isWhole, mayLag []bool
	hasCrossWrite   []atomic.Bool
	// firstPlacements has, by the number of a process, the least placement that a remaining operation names.
	firstPlacements []atomic.Int64
}

func (p *period) newHistoryCompactor(settledTime int64) *historyCompactor {
	addressCount := len(p.results)
	c := &historyCompactor{
		period: p, settledTime: settledTime, isWhole: make([]bool, addressCount), mayLag: make([]bool, addressCount),
		hasCrossWrite: make([]atomic.Bool, addressCount), firstPlacements: make([]atomic.Int64, len(p.owner.processes)),
	}
	for number := range c.firstPlacements {
		c.firstPlacements[number].Store(math.MaxInt64)
	}
	isWhole, mayLag := p.listWholeComponents(), map[uint64]bool{}
	for index, result := range p.results {
		mayLag[result.ComponentID] = mayLag[result.ComponentID] || result.HasStaleReads && !p.addresses.addresses[index].channel.IsFile
	}
	for index, result := range p.results {
		c.isWhole[index], c.mayLag[index] = isWhole[result.ComponentID], mayLag[result.ComponentID] && !result.HasCoupledKeys()
	}
	return c
}

// listWholeComponents selects the smallest of the coupled components of which nothing has been dropped.
func (p *period) listWholeComponents() map[uint64]bool {
	counts := map[uint64]int{}
	for index, result := range p.results {
		current := p.addresses.addresses[index]
		counts[result.ComponentID] += current.usage.operationCount
		if !result.isCoupled || result.isRecorded || current.channel.IsFile || p.owner.history.conclusions[current.id].isCompacted {
			counts[result.ComponentID] += maxWholeOperationCount + 1
		}
	}
	isWhole, totalCount := map[uint64]bool{}, 0
	for _, id := range slices.SortedFunc(maps.Keys(counts), func(first, second uint64) int {
		return cmp.Or(cmp.Compare(counts[first], counts[second]), cmp.Compare(first, second))
	}) {
		totalCount += counts[id]
		isWhole[id] = totalCount <= cmp.Or(p.owner.limits.MaxWholeOperationCount, maxWholeOperationCount)
	}
	return isWhole
}

func (c *historyCompactor) isSettled(operation *infer.Operation) bool {
	settledTime := c.owner.processes[operation.Process].host.settledTime
	return operation.End < settledTime || operation.End == infer.NoEnd && operation.Start < settledTime
}

func (c *historyCompactor) isServed(operation infer.Operation) bool {
	return c.results[operation.Address].isRecorded
}

// compactShards starts with the largest, which has the busiest key.
func (c *historyCompactor) compactShards() {
	shards, workers := &c.owner.history.shards, c.owner.scan.workers
	tasks := listLargestFirst(historyShardCount, func(shard int) int { return len(shards[shard].keys.operations) })
	compactors := make([]*infer.Compactor, len(workers))
	_ = runTasks(context.Background(), workers, len(tasks), func(w *worker, task int) error { // nothing can fail
		compactors[w.index] = cmp.Or(compactors[w.index], &infer.Compactor{MayLag: c.mayLag})
		c.compactShard(compactors[w.index], &shards[tasks[task]], &c.openShards[tasks[task]])
		return nil
	})
}

func (c *historyCompactor) compactShard(compactor *infer.Compactor, shard, open *historyShard) {
	clocks := c.newHostClocks()
	compactor.GetClock, compactor.Dropped = clocks.getClock, &shard.dropped
	c.compactTable(&shard.keys, func(key *keyHistory, operations []infer.Operation) ([]infer.Operation, bool) {
		compactor.SettledTime = min(c.settledTime, c.findSpanStart(operations, open.keys.findOperations(key.hash), clocks))
		kept, staysActive := c.compactKey(compactor, operations, &key.past)
		return kept, staysActive || compactor.SettledTime < c.settledTime
	})
	compactor.SettledTime = c.settledTime
	c.compactTable(&shard.sharedFiles, func(key *keyHistory, operations []infer.Operation) ([]infer.Operation, bool) {
		// The next period may look a file up through the name.
		return c.trimOperations(compactor.CompactShared(operations), keptFileCount, clocks),
			c.owner.history.paths.isRecentlyChanged(key.hash)
	})
	shard.lookups = c.trimOperations(shard.lookups, 0, clocks)
	shard.tokens = c.trimOperations(slices.DeleteFunc(shard.tokens, c.isServed), keptTokenCount, clocks)
	for index := range shard.opaqueRequests {
		c.hasCrossWrite[shard.opaqueRequests[index].Address].Store(true)
	}
	shard.opaqueRequests = c.trimOperations(slices.DeleteFunc(shard.opaqueRequests, c.isServed), keptOpaqueCount, clocks)
	shard.transfers, shard.contacts = c.trimTransfers(shard.transfers), c.trimContacts(shard.contacts)
}

// compactKey also reports whether the next period must load the key even if it has no new operation.
func (c *historyCompactor) compactKey(
	compactor *infer.Compactor, operations []infer.Operation, past *infer.KeyPast,
) (kept []infer.Operation, staysActive bool) {
	isWhole, isServed := true, false
	for index := range operations {
		operation := &operations[index]
		if c.results[operation.Address].isRecorded {
			isServed = true
			continue
		}
		if operation.IsMutation() && !c.isSettled(operation) {
			if start, _ := compactor.GetClock(operation.Process).ConvertTime(operation.Start); start > c.getLastStart() {
				c.owner.history.proofs.addOperation(c.owner.scan, operation) // the proofs of the period did not know it
			}
		}
		isWhole = isWhole && c.isWhole[operation.Address]
		staysActive = staysActive || c.isWhole[operation.Address]
	}
	if isServed {
		operations = slices.DeleteFunc(operations, c.isServed)
	}
	for index := 0; !isWhole && index < len(operations); index++ {
		if operation := &operations[index]; operation.MayChangeOtherKeys() || c.isWhole[operation.Address] {
			c.hasCrossWrite[operation.Address].Store(true)
		}
	}
	if !isWhole {
		operations = compactor.CompactKey(operations, past)
	}
	for index := range operations {
		placementIndex, isSet := operations[index].GetPlacementIndex()
		for first := &c.firstPlacements[operations[index].Process]; isSet; {
			known := first.Load()
			isSet = placementIndex < known && !first.CompareAndSwap(known, placementIndex)
		}
	}
	return operations, staysActive
}

// compactTable applies compact, which works in place, to the active keys.
// It then evicts those that have been inactive for longest.
func (c *historyCompactor) compactTable(
	table *keyTable, compact func(*keyHistory, []infer.Operation) (kept []infer.Operation, staysActive bool),
) {
	for key := range table.allActive {
		kept, staysActive := compact(key, table.getOperations(key))
		for index := 0; !staysActive && index < len(kept); index++ {
			staysActive = !c.isSettled(&kept[index])
		}
		key.count, key.isActive, key.lastPeriod = int32(len(kept)), staysActive, int32(c.number)
	}
	for _, isSalted := range []bool{false, true} { // so that a few busy servers do not evict the keys of all others
		table.evictKeys(maxKeptKeyOperationCount/historyShardCount, func(key *keyHistory) bool {
			return key.hash != table.operations[key.first].Key == isSalted
		})
	}
	table.removeUnused()
}

// trimOperations keeps the operations that are not settled and, for each address, the latest keptCount others and the mutation before them.
func (c *historyCompactor) trimOperations(operations []infer.Operation, keptCount int, clocks hostClocks) []infer.Operation {
	if keptCount == 0 {
		return slices.Clone(slices.DeleteFunc(operations, func(operation infer.Operation) bool { return c.isSettled(&operation) }))
	}
	if len(operations) <= 2*keptCount {
		return operations
	}
	type settledOperation struct {
		start int64
		index int
	}
	var settled []settledOperation
	for index := range operations {
		if operation := &operations[index]; c.isSettled(operation) {
			start, _ := clocks.getClock(operation.Process).ConvertTime(operation.Start)
			settled = append(settled, settledOperation{start, index})
		}
	}
	slices.SortFunc(settled, func(first, second settledOperation) int {
		if first.start != second.start {
			return cmp.Compare(second.start, first.start)
		}
		a, b := &operations[first.index], &operations[second.index]
		return cmp.Or(cmp.Compare(b.Process, a.Process), cmp.Compare(b.Effect, a.Effect), cmp.Compare(b.Key, a.Key),
			cmp.Compare(b.Kind, a.Kind))
	})
	isDropped := make([]bool, len(operations))
	counts, isComplete := map[uint32]int{}, map[uint32]bool{} // by address
	for _, current := range settled {
		operation := &operations[current.index]
		counts[operation.Address]++
		if counts[operation.Address] > keptCount {
			isDropped[current.index] = isComplete[operation.Address] || !operation.IsMutation()
			isComplete[operation.Address] = isComplete[operation.Address] || operation.IsMutation()
		}
	}
	kept := operations[:0]
	for index := range operations {
		if !isDropped[index] {
			kept = append(kept, operations[index])
		}
	}
	return kept
}

// trimTransfers drops those of recorded servers and the settled ones, except for a few of undecoded requests.
func (c *historyCompactor) trimTransfers(transfers []infer.Transfer) []infer.Transfer {
	return slices.DeleteFunc(transfers, func(transfer infer.Transfer) bool {
		isSettled := transfer.Time < c.owner.processes[transfer.Process].host.settledTime
		return c.results[transfer.Address].isRecorded || isSettled && (transfer.Request == 0 || len(transfers) > keptTransferCount)
	})
}

func (c *historyCompactor) saveConclusions() {
	hasCrossWrite := map[uint64]bool{}
	for index, result := range c.results {
		hasCrossWrite[result.ComponentID] = hasCrossWrite[result.ComponentID] || c.hasCrossWrite[index].Load() || result.HasCoupledKeys()
	}
	h, conclusions, host := &c.owner.history, map[uint64]conclusion{}, c.findBestHost()
	for index, scanned := range c.owner.scan.addresses.addresses { // the others have only open requests
		result, current := c.results[index], h.conclusions[scanned.id]
		current.findings, current.componentID, current.isCompacted = result.Findings, result.ComponentID, !c.isWhole[index]
		current.isIndependent = result.IsIndependent
		current.expireStaleFinding(c.number, result.HasNewStaleRead)
		if hasCrossWrite[result.ComponentID] && current.isCompacted {
			current.crossHost, current.crossTime = host, host.settledTime
		}
		conclusions[scanned.id] = current
	}
	h.conclusions, h.isClonedID = conclusions, c.isClonedID
	c.updateSalts()
	c.owner.scan.dropUnusedLabels(h)
}

// expireStaleFinding keeps one odd read from marking an address for the rest of the run. A second occasion does.
func (c *conclusion) expireStaleFinding(period int, hasStaleRead bool) {
	const occasionPeriodCount = 3 // in which the history can show the same read
	if hasStaleRead && (c.staleCount == 0 || period >= c.stalePeriod+occasionPeriodCount) {
		c.staleCount, c.stalePeriod = c.staleCount+1, period
	}
	if c.staleCount == 1 && period >= c.stalePeriod+occasionPeriodCount {
		c.findings &^= infer.FindingStale
	}
}

func (c *historyCompactor) updateSalts() {
	h, salts, isChanged := &c.owner.history, make(keySalts, len(c.owner.scan.addresses.addresses)), false
	for index := range salts {
		if c.results[index].IsIndependent {
			salts[index] = c.results[index].ComponentID
		}
		isChanged = isChanged || salts[index] != h.salts.hashKey(&infer.Operation{Address: uint32(index)})
	}
	if h.salts = salts; isChanged {
		parallel.RunForEach(historyShardCount, func(shard int) { h.shards[shard].keys.changeSalts(salts, c.newHostClocks()) })
	}
}

// findBestHost returns the host whose boundary has the least clock error.
func (p *period) findBestHost() (best *followedHost) {
	leastError := int64(math.MaxInt64)
	for _, bootID := range slices.Sorted(maps.Keys(p.boundaries)) {
		if _, clockError := p.clocks[bootID].ConvertTime(p.boundaries[bootID]); int64(clockError) < leastError {
			best, leastError = p.owner.schedule.hosts[bootID], int64(clockError)
		}
	}
	return best
}
