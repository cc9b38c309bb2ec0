package build

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
)

// address is one address of a channel. The opaque requests of a channel count as a further one, whose id is that of the channel.
type address struct {
	index   uint32
	id      uint64
	channel *traffic.Channel
	// usage is the sum over all processes, once the scan has ended.
	usage addressUsage
}

// addressTable numbers the addresses. It is safe for concurrent use.
type addressTable struct {
	mutex     sync.Mutex `snapshot:"-"`
	byID      map[uint64]*address
	addresses []*address
}

func (t *addressTable) internAddress(id uint64, channel *traffic.Channel) *address {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID[id] == nil {
		if t.byID == nil {
			t.byID = map[uint64]*address{}
		}
		t.byID[id] = &address{index: uint32(len(t.addresses)), id: id, channel: channel}
		t.addresses = append(t.addresses, t.byID[id])
	}
	return t.byID[id]
}

// addressUsage sums the requests to one address.
type addressUsage struct {
	protocol, localHost      string
	server                   protocol.Server
	operationCount           int
	isDeclared, isSocketPath bool
	hasWrites                bool
	hasWideFootprints        bool
	// followsGap means that some process used the address after a gap.
	followsGap, hasSelectedDatabase bool
	// batchedCount counts the operations that follow one on another key in their request or pipeline.
	batchedCount int
	// sharedSendCount counts those that have the send of the previous operation of their connection.
	sharedSendCount int
}

func (u *addressUsage) addUsage(added *addressUsage) {
	u.protocol, u.localHost, u.server.ID = cmp.Or(u.protocol, added.protocol), added.localHost, cmp.Or(u.server.ID, added.server.ID)
	u.server.IsReplica, u.operationCount = u.server.IsReplica || added.server.IsReplica, u.operationCount+added.operationCount
	u.isDeclared, u.isSocketPath = u.isDeclared || added.isDeclared, u.isSocketPath || added.isSocketPath
	u.followsGap, u.hasSelectedDatabase = u.followsGap || added.followsGap, u.hasSelectedDatabase || added.hasSelectedDatabase
	u.hasWrites, u.hasWideFootprints, u.batchedCount = u.hasWrites || added.hasWrites, u.hasWideFootprints || added.hasWideFootprints, u.batchedCount+added.batchedCount
	u.sharedSendCount += added.sharedSendCount
}

// hasDerivedState reports whether the servers of a protocol may compute one key from others, as
// views, triggers and the handlers of an API do.
func hasDerivedState(protocolName string) bool {
	return decode.GetTraits(protocolName).HasAny(protocol.TraitSQL | protocol.TraitResourcePaths)
}

// describeAddresses fills in infer.Context.Addresses.
func (i *inference) describeAddresses() {
	isDerived := map[*traffic.Channel]bool{}
	for index := range i.scans {
		for id, usage := range i.scans[index].addressUsages {
			if used := i.addresses.byID[id]; used != nil {
				used.usage.addUsage(usage)
				isDerived[used.channel] = isDerived[used.channel] || hasDerivedState(usage.protocol)
			}
		}
	}
	for _, current := range i.addresses.addresses {
		described := &infer.Address{
			ChannelID: current.channel.ID, ComponentID: cmp.Or(current.channel.DeviceID, current.channel.ID), LocalHost: current.usage.localHost, Server: current.usage.server,
			IsDeclared: current.usage.isDeclared, IsSocketPath: current.usage.isSocketPath, HasWrites: current.usage.hasWrites, HasDerivedState: isDerived[current.channel],
			HasManyBatches:    current.usage.batchedCount*operationsPerBatch > current.usage.operationCount,
			HasUnknownSession: current.usage.followsGap && current.usage.hasSelectedDatabase,
		}
		if !current.channel.IsFile && !i.isRecorded[current.channel] {
			described.Protocol, described.Traits = current.usage.protocol, decode.GetTraits(current.usage.protocol)
		}
		earlier := i.period.owner.history.conclusions[current.id]
		described.Findings, described.EarlierComponentID = earlier.findings, earlier.componentID
		described.IsIndependent = earlier.isIndependent
		i.labels.addChannelID(current.channel)
		i.context.Addresses = append(i.context.Addresses, described)
	}
}

// removeClonedIDs clears each Server.ID that the revisions show to be that of several servers.
func (i *inference) removeClonedIDs(ctx context.Context) error {
	components, isShared := map[string]uint64{}, map[string]bool{}
	i.period.isClonedID = maps.Clone(i.period.owner.history.isClonedID)
	for _, address := range i.context.Addresses {
		if i.period.isClonedID[address.Server.ID] {
			address.Server.ID = ""
		}
		if id := address.Server.ID; id != "" && components[id] == 0 {
			components[id] = address.ComponentID
		} else if id != "" && components[id] != address.ComponentID {
			isShared[id] = true
		}
	}
	if len(isShared) == 0 {
		return nil
	}
	var mutex sync.Mutex
	uses := map[string][]infer.RevisionUse{}
	err := i.visitOperations(ctx, func(_ *worker, operation *infer.Operation) {
		id := i.context.Addresses[operation.Address].Server.ID
		if use, hasRevision := i.context.GetRevisionUse(operation, len(i.clocks) > 1); hasRevision && isShared[id] {
			mutex.Lock()
			defer mutex.Unlock()
			uses[id] = append(uses[id], use)
		}
	}, &i.loadedKeys)
	maps.DeleteFunc(isShared, func(id string, _ bool) bool { return !infer.HasSeveralSequences(uses[id]) })
	maps.Copy(isShared, i.period.isClonedID)
	i.period.isClonedID = isShared
	for _, address := range i.context.Addresses {
		if isShared[address.Server.ID] {
			address.Server.ID = ""
		}
	}
	return err
}

// Batches couple the keys of a component if it has at most maxBatchedOperationCount operations, or more than one batched
// operation in operationsPerBatch. One search costs more, and without it a rare batch only risks a guess that is rejected for a cycle.
const maxBatchedOperationCount, operationsPerBatch = 100_000, 64

// listCoupledComponents numbers the components whose keys are ordered in one search, by their IDs.
func (i *inference) listCoupledComponents(fed map[uint64][]uint64) map[uint64]int {
	operationCounts, hasBatches, hasOverlaps := map[uint64]int{}, map[uint64]bool{}, map[uint64]bool{}
	for index, address := range i.context.Addresses {
		usage, id := &i.addresses.addresses[index].usage, address.ComponentID
		isOpaque := usage.operationCount == 0
		operationCounts[id] += usage.operationCount
		hasBatches[id] = hasBatches[id] || usage.batchedCount > 0
		hasOverlaps[id] = hasOverlaps[id] || address.HasManyBatches || isOpaque || usage.hasWideFootprints ||
			address.HasHiddenSchema() || address.HasUnknownSession
	}
	for _, targets := range fed {
		for _, id := range targets {
			hasOverlaps[id] = true
		}
	}
	numbers := map[uint64]int{}
	for _, id := range slices.Sorted(maps.Keys(operationCounts)) {
		if count := operationCounts[id]; count > 0 && (hasOverlaps[id] || hasBatches[id] && count <= maxBatchedOperationCount) {
			numbers[id] = len(numbers)
		}
	}
	return numbers
}
