package causal

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// slotShardCount is the number of windows that can assign slots at once. A node belongs to the
// shard of its process, and each shard serves the windows in order.
const slotShardCount = 32

// slotRequest changes the remaining uses of a node, and stores its slot in the order log. A node
// gets a slot with its first uses, and loses it when none remain.
type slotRequest struct {
	node      nodeID
	useChange int32
	// offset locates the word that receives the slot, or is noOffset.
	offset int32
}

const noOffset = -1

type nodeState struct {
	slot     uint32
	useCount int32
}

// nodePageSize is large enough for the lists of pages to stay in the cache.
const nodePageSize = 8192

// nodeTable holds the entries, or the effects, of one process, in pages that are freed when unused.
type nodeTable struct {
	pages      [][]nodeState
	liveCounts []int32
}

type slotAllocator struct {
	tables    []nodeTable
	slotCount atomic.Uint32
	shards    [slotShardCount]slotShard
}

type slotShard struct {
	freeSlots []uint32
	// prefetchSum keeps the compiler from removing the loads that only warm the cache.
	prefetchSum uint32
}

func newSlotAllocator(processCount int) *slotAllocator {
	return &slotAllocator{tables: make([]nodeTable, 2*processCount)}
}

func (a *slotAllocator) locateNode(node nodeID) (table *nodeTable, page, offset uint) {
	return &a.tables[node.process<<1|uint32(node.key&1)], uint(node.key>>1) / nodePageSize, uint(node.key>>1) % nodePageSize
}

func (t *nodeTable) hasState(page, offset uint) bool {
	return page < uint(len(t.pages)) && offset < uint(len(t.pages[page]))
}

func (t *nodeTable) allocateState(page, offset uint) {
	if missingCount := int(page) + 1 - len(t.pages); missingCount > 0 {
		if last := len(t.pages) - 1; last >= 0 && t.liveCounts[last] == 0 {
			t.pages[last] = nil
		}
		t.pages, t.liveCounts = append(t.pages, make([][]nodeState, missingCount)...), append(t.liveCounts, make([]int32, missingCount)...)
	}
	if page == 0 { // most processes need only a few nodes
		t.pages[0] = append(t.pages[0], make([]nodeState, int(offset)+1-len(t.pages[0]))...)
	} else {
		t.pages[page] = make([]nodeState, nodePageSize)
	}
}

// assignSlots serves the requests to one shard. It first loads the states of several, so that
// their cache misses overlap.
func (a *slotAllocator) assignSlots(shardIndex int, requests []slotRequest, encoded []byte) {
	shard := a.shards[shardIndex] // a copy, since neighbors share a cache line
	for group := range slices.Chunk(requests, prefetchCount) {
		for index := range group {
			if table, page, offset := a.locateNode(group[index].node); table.hasState(page, offset) {
				shard.prefetchSum += table.pages[page][offset].slot
			}
		}
		for index := range group {
			if slot := a.changeUses(&shard, &group[index]); group[index].offset != noOffset {
				binary.LittleEndian.PutUint32(encoded[group[index].offset:], slot)
			}
		}
	}
	a.shards[shardIndex] = shard
}

func (a *slotAllocator) changeUses(shard *slotShard, request *slotRequest) (slot uint32) {
	table, page, offset := a.locateNode(request.node)
	if !table.hasState(page, offset) {
		table.allocateState(page, offset)
	}
	state := &table.pages[page][offset]
	if state.useCount == 0 {
		if last := len(shard.freeSlots) - 1; last >= 0 {
			state.slot, shard.freeSlots = shard.freeSlots[last], shard.freeSlots[:last]
		} else {
			state.slot = a.slotCount.Add(1) - 1
		}
		table.liveCounts[page]++
	}
	if state.useCount += request.useChange; state.useCount == 0 {
		shard.freeSlots = append(shard.freeSlots, state.slot)
		if table.liveCounts[page]--; table.liveCounts[page] == 0 && int(page) < len(table.pages)-1 {
			table.pages[page] = nil
		}
	}
	return state.slot
}
