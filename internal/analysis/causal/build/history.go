package build

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/base/spill"
)

const (
	historyShardCount = 64
	// maxRepeatedCount bounds the records of one kind that every period has to load again, and
	// maxHistoryCount all operations that are kept. Past either, the periods would cost more than they save.
	maxRepeatedCount = 1 << 20
	maxHistoryCount  = 16 << 20
)

// history holds the operations that may matter to later periods. Their times are those of
// their hosts, and their processes are numbered as in the log.
type history struct {
	keys, sharedFiles, lookups [historyShardCount]historyShard
	// opaqueRequests, tokens and transfers are indexed likewise, and are loaded whole.
	opaqueRequests, tokens [historyShardCount][]infer.Operation
	transfers              [historyShardCount][]infer.Transfer
	contacts               [historyShardCount][]infer.Contact
	dropped                [historyShardCount]infer.DroppedValues
	proofs                 proofTracker
	// conclusions are those of the last period, by address.
	conclusions []conclusion
}

type historyShard struct {
	byKey map[uint64]*keyHistory
	// active are the keys that the next period loads.
	active         []*keyHistory
	operationCount int
}

type keyHistory struct {
	operations []infer.Operation
	isActive   bool
	// hasDropped means that a mutation has been removed.
	hasDropped bool
}

// conclusion is what the grades of all edges of an address rest on.
type conclusion struct {
	findings              infer.Findings
	componentID           uint64
	isCoupled, isRecorded bool
}

// isCompactable reports whether each key of the address can be ordered from its last write on.
func (c *conclusion) isCompactable() bool { return c.findings == 0 && !c.isCoupled }

func (s *historyShard) addOperation(operation *infer.Operation) *keyHistory {
	key := s.byKey[operation.Key]
	if key == nil {
		if key = new(keyHistory); s.byKey == nil {
			s.byKey = map[uint64]*keyHistory{}
		}
		s.byKey[operation.Key] = key
	}
	if !key.isActive {
		key.isActive, s.active = true, append(s.active, key)
	}
	key.operations, s.operationCount = append(key.operations, *operation), s.operationCount+1
	return key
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

// addOperations takes what a step has scanned.
func (h *history) addOperations(scan *builder, processes []*followedProcess) {
	parallel.RunForEach(historyShardCount, func(shard int) {
		visitPartition(shard, func(operation *infer.Operation) {
			h.proofs.addOperation(scan, operation)
			if key := h.keys[shard].addOperation(operation); key.hasDropped && operation.Start < processes[operation.Process].host.settledTime {
				key.operations[len(key.operations)-1].ForgetObservation()
			}
		}, scan.keys.writes, scan.keys.reads)
		visitPartition(shard, func(operation *infer.Operation) { h.sharedFiles[shard].addOperation(operation) }, scan.sharedFiles.writes, scan.sharedFiles.reads)
		visitPartition(shard, func(operation *infer.Operation) { h.lookups[shard].addOperation(operation) }, scan.lookups)
		visitPartition(shard, func(operation *infer.Operation) { h.tokens[shard] = append(h.tokens[shard], *operation) }, scan.tokens.writes, scan.tokens.reads)
		visitPartition(shard, func(operation *infer.Operation) {
			h.opaqueRequests[shard] = append(h.opaqueRequests[shard], *operation)
		}, scan.opaqueRequests)
		for batch := range scan.contacts.AllBatches(shard, 0, 1) {
			h.contacts[shard] = append(h.contacts[shard], batch...)
		}
		for batch := range scan.peerTransfers.AllBatches(shard, 0, 1) {
			h.transfers[shard] = append(h.transfers[shard], batch...)
		}
	})
}

// newClockCursors returns the clock of each process by its number in the log. The processes of a host share a cursor.
func (p *period) newClockCursors() []*infer.ClockCursor {
	byHost, cursors := make([]infer.ClockCursor, len(p.clocks)), make([]*infer.ClockCursor, len(p.numbers))
	for index, number := range p.numbers {
		clock := p.getClock(uint32(index))
		byHost[clock.Host].HostClock, cursors[number] = clock, &byHost[clock.Host]
	}
	return cursors
}

// listChangedNames returns the keys of the names that any process has changed, through which a new lookup may lead.
func (p *period) listChangedNames() map[uint64]bool {
	isChanged := map[uint64]bool{}
	for _, process := range p.owner.processes {
		for key := range process.scan.changedNames {
			isChanged[key] = true
		}
	}
	return isChanged
}

// historyLoader fills the partitions of one worker.
type historyLoader struct {
	*period
	clocks    []*infer.ClockCursor
	converted []infer.Operation
}

func (l *historyLoader) convertOperations(operations []infer.Operation) []infer.Operation {
	l.converted = append(l.converted[:0], operations...)
	for index := range l.converted {
		operation := &l.converted[index]
		operation.ConvertTimes(l.clocks[operation.Process])
		operation.Process = l.indexes[operation.Process]
	}
	return l.converted
}

func (l *historyLoader) loadOperations(w *worker, operations []infer.Operation, target operationPartitions) {
	for index := range l.convertOperations(operations) {
		target.addOperation(w, &l.converted[index])
	}
}

// loadKey leaves out the values whose writes may lie beyond what has been scanned.
func (l *historyLoader) loadKey(w *worker, key *keyHistory, dropped *infer.DroppedValues, frontier int64) (hasSeveralComponents bool) {
	operations := l.convertOperations(key.operations)
	if key.hasDropped {
		dropped.MarkRepeated(operations)
	}
	if l.isLast {
		infer.ForgetUnexplained(operations, frontier)
	}
	first := l.addresses.addresses[operations[0].Address].channel
	for index := range operations {
		operation := &operations[index]
		if !l.isLast && operation.End > frontier && operation.Start > l.endTime {
			operation.ForgetObservation()
		}
		if channel := l.addresses.addresses[operation.Address].channel; channel != first && !channel.IsFile {
			hasSeveralComponents = true
		}
		l.keys.addOperation(w, operation)
	}
	return hasSeveralComponents
}

// loadHistory stands for the scan of the period.
func (p *period) loadHistory(ctx context.Context) error {
	h, loaders, isChanged := &p.owner.history, make([]historyLoader, len(p.workers)), p.listChangedNames()
	frontier := p.endTime + int64(p.owner.limits.Margin/2)
	if p.isLast {
		frontier = p.findFrontier()
	}
	var isContested atomic.Bool
	err := p.runParallel(ctx, historyShardCount, func(w *worker, shard int) error {
		loader := &loaders[w.index]
		if loader.period == nil {
			loader.period, loader.clocks = p, p.newClockCursors()
		}
		for _, key := range h.keys[shard].active {
			if loader.loadKey(w, key, &h.dropped[shard], frontier) && key.hasDropped {
				isContested.Store(true)
			}
		}
		for _, key := range h.sharedFiles[shard].active {
			loader.loadOperations(w, key.operations, p.sharedFiles)
		}
		for _, key := range h.lookups[shard].byKey {
			if len(isChanged) > 0 {
				loader.loadOperations(w, key.operations, operationPartitions{p.lookups, p.lookups})
			}
		}
		loader.loadOperations(w, h.tokens[shard], p.tokens)
		loader.loadContacts(w, shard, h.contacts[shard])
		loader.loadTransfers(w, h.transfers[shard])
		for index := range loader.convertOperations(h.opaqueRequests[shard]) {
			request := &loader.converted[index]
			p.opaqueRequests.Append(w.index, uint32(p.addresses.addresses[request.Address].channel.ID), request)
		}
		return nil
	})
	if err == nil && isContested.Load() {
		return newWholeRunError("a key whose earlier writes are gone is used at a second address")
	} else if err != nil {
		return err
	}
	return p.flushScan(ctx)
}

// noteConclusions is called at the end of inference.
func (p *period) noteConclusions(state *inference, survey *infer.Survey, isCoupled func(componentID uint64) bool) {
	for index, findings := range survey.ListFindings() {
		componentID, channel := state.context.Addresses[index].ComponentID, p.addresses.addresses[index].channel
		current := conclusion{findings, componentID, isCoupled(componentID), state.isRecorded[channel]}
		if channel.IsFile { // the requests to a file system are on one host, so their times decide
			current.findings = 0
		}
		if current.isRecorded {
			current = conclusion{isRecorded: true}
		}
		p.conclusions = append(p.conclusions, current)
	}
}

// checkConclusions fails if the period has evidence that earlier periods would have needed.
func (p *period) checkConclusions() error {
	for index, previous := range p.owner.history.conclusions {
		current := &p.conclusions[index]
		if previous.componentID == 0 && !previous.isRecorded { // it had no request yet
			continue
		}
		if !previous.isCompactable() { // its whole history was loaded, so a change has been judged
			previous.findings |= infer.FindingChange
		}
		if p.addresses.addresses[index].channel.IsFile { // as after a first rename; the times decide in either case
			previous.isCoupled = true
		}
		if current.findings&^previous.findings != 0 || current.isCoupled && !previous.isCoupled || current.componentID != previous.componentID {
			return newWholeRunError("later requests to %s show more of it (%+v after %+v)", p.addresses.addresses[index].channel.Name, *current, previous)
		}
	}
	return nil
}

// compactShard applies compact to the active keys. It reports whether a key must stay active, and how many operations it keeps only because it cannot drop them.
func (s *historyShard) compactShard(isSettled func(infer.Operation) bool, compact func(*keyHistory) (staysActive bool, repeatedCount int)) (totalCount int) {
	s.active = slices.DeleteFunc(s.active, func(key *keyHistory) bool {
		s.operationCount -= len(key.operations)
		staysActive, repeatedCount := compact(key)
		if s.operationCount, totalCount = s.operationCount+len(key.operations), totalCount+repeatedCount; cap(key.operations) > 4*len(key.operations) {
			key.operations = slices.Clone(key.operations)
		}
		key.isActive = staysActive || slices.ContainsFunc(key.operations, func(operation infer.Operation) bool { return !isSettled(operation) })
		return !key.isActive
	})
	return totalCount
}

func (p *period) compactHistory(settledTime int64) error {
	h, isChanged := &p.owner.history, p.listChangedNames()
	h.conclusions = p.conclusions
	isCompactable := make([]bool, len(p.conclusions))
	for index := range p.conclusions {
		isCompactable[index] = p.conclusions[index].isCompactable()
	}
	isSettled := func(operation infer.Operation) bool {
		settledTime := p.owner.processes[operation.Process].host.settledTime
		return operation.End < settledTime || operation.End == infer.NoEnd && operation.Start < settledTime
	}
	isServed := func(operation infer.Operation) bool { return p.conclusions[operation.Address].isRecorded }
	var repeatedCount, keptCount atomic.Int64
	parallel.RunForEach(historyShardCount, func(shard int) {
		clocks := p.newClockCursors()
		compactor := infer.Compactor{
			GetClock: func(process uint32) *infer.ClockCursor { return clocks[process] }, IsCompactable: isCompactable, SettledTime: settledTime, Dropped: &h.dropped[shard],
		}
		count := h.keys[shard].compactShard(isSettled, func(key *keyHistory) (bool, int) {
			if key.operations = slices.DeleteFunc(key.operations, isServed); len(key.operations) == 0 {
				return false, 0
			}
			staysActive, repeatedCount := p.compactKey(&compactor, key)
			if slices.ContainsFunc(key.operations, func(operation infer.Operation) bool { return !p.addresses.addresses[operation.Address].channel.IsFile }) {
				return staysActive, repeatedCount
			}
			key.operations = trimFileHistory(key.operations, isSettled)
			return false, 0
		})
		count += h.sharedFiles[shard].compactShard(isSettled, func(key *keyHistory) (bool, int) {
			if key.operations = trimFileHistory(compactor.CompactShared(key.operations), isSettled); isChanged[key.operations[0].Key] {
				return true, len(key.operations)
			}
			return false, 0
		})
		h.lookups[shard].compactShard(isSettled, func(key *keyHistory) (bool, int) {
			key.operations = trimFileHistory(compactor.CompactShared(key.operations), isSettled)
			return false, 0
		})
		if len(isChanged) > 0 {
			count += h.lookups[shard].operationCount
		}
		h.tokens[shard], h.opaqueRequests[shard] = slices.DeleteFunc(h.tokens[shard], isServed), slices.DeleteFunc(h.opaqueRequests[shard], isServed)
		h.transfers[shard], h.contacts[shard] = p.compactTransfers(h.transfers[shard]), p.compactContacts(h.contacts[shard])
		repeatedCount.Add(int64(count + len(h.tokens[shard]) + len(h.opaqueRequests[shard])))
		keptCount.Add(int64(h.keys[shard].operationCount + h.sharedFiles[shard].operationCount + h.lookups[shard].operationCount))
	})
	if count := repeatedCount.Load(); count > maxRepeatedCount || keptCount.Load() > maxHistoryCount {
		return newWholeRunError("%d operations must be kept, and %d of them be ordered again in each period", keptCount.Load(), count)
	}
	return nil
}

// compactKey keeps the whole history of a key that several servers have, since their values show whether they are one.
func (p *period) compactKey(compactor *infer.Compactor, key *keyHistory) (staysActive bool, repeatedCount int) {
	first := p.addresses.addresses[key.operations[0].Address].channel
	for index := range key.operations {
		address := key.operations[index].Address
		if channel := p.addresses.addresses[address].channel; !compactor.IsCompactable[address] || channel != first && !channel.IsFile {
			return !compactor.IsCompactable[address], len(key.operations)
		}
	}
	operations, isComplete, hasDropped := compactor.CompactKey(key.operations)
	if key.operations, key.hasDropped = operations, key.hasDropped || hasDropped; !isComplete {
		return false, len(operations)
	}
	return false, 0
}

// trimFileHistory keeps, for each host, the latest settled operations on one path or inode and the mutation before them. Every process
// reads the same libraries. The times decide the order of files, and a boundary implies each edge from an earlier operation.
func trimFileHistory(operations []infer.Operation, isSettled func(infer.Operation) bool) []infer.Operation {
	const keptCount = 32
	if len(operations) <= 2*keptCount {
		return operations
	}
	indexes, isDropped := make([]int, len(operations)), make([]bool, len(operations))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(firstIndex, secondIndex int) int {
		first, second := &operations[firstIndex], &operations[secondIndex]
		return cmp.Or(cmp.Compare(first.End, second.End), cmp.Compare(first.Process, second.Process), cmp.Compare(first.Effect, second.Effect), cmp.Compare(firstIndex, secondIndex))
	})
	settledCounts, isComplete := map[uint32]int{}, map[uint32]bool{} // by address
	for _, index := range slices.Backward(indexes) {
		if operation := &operations[index]; isSettled(*operation) {
			address := operation.Address
			settledCounts[address]++
			isDropped[index] = settledCounts[address] > keptCount && (isComplete[address] || !operation.IsMutation())
			isComplete[address] = isComplete[address] || settledCounts[address] > keptCount && operation.IsMutation()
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
