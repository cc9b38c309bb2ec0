package build

import (
	"encoding/binary"
	"math/bits"

	"golang.org/x/sys/cpu"

	"reprise/internal/base/spill"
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

// liveNode is a node with remaining uses. It is an empty element of the table if useCount is 0.
type liveNode struct {
	node     nodeID
	slot     uint32
	useCount int32
}

type slotAllocator struct {
	slotCount uint32
	shards    [slotShardCount]slotShard
	// numbers has the number in the order log of each slot of each shard.
	numbers [slotShardCount][]uint32
}

// slotShard holds its live nodes in an open-addressed table with linear probing, which is at most half full.
type slotShard struct {
	table     []liveNode
	shift     uint
	liveCount int
	freeSlots []uint32
	slotCount uint32
	_         cpu.CacheLinePad
}

func (s *slotShard) findHome(node nodeID) uint {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint((uint64(node.process)<<32 | uint64(node.key)) * goldenRatio >> (s.shift & 63))
}

// findNode returns the index of a node, or of the empty element where it belongs.
func (s *slotShard) findNode(node nodeID) uint {
	index := s.findHome(node)
	for s.table[index].useCount != 0 && s.table[index].node != node {
		index = (index + 1) & uint(len(s.table)-1)
	}
	return index
}

// removeNode fills the hole with the following nodes that belong at or before it.
func (s *slotShard) removeNode(hole uint) {
	mask := uint(len(s.table) - 1)
	for index := (hole + 1) & mask; s.table[index].useCount != 0; index = (index + 1) & mask {
		if (index-s.findHome(s.table[index].node))&mask >= (index-hole)&mask {
			s.table[hole], hole = s.table[index], index
		}
	}
	s.table[hole].useCount = 0
	s.liveCount--
}

func (s *slotShard) growTable() {
	const minTableSize = 16
	previous := s.table
	s.table = spill.MakeHugeSlice[liveNode](max(2*len(previous), minTableSize))
	s.shift = uint(64 - bits.TrailingZeros(uint(len(s.table))))
	for _, live := range previous {
		if live.useCount != 0 {
			s.table[s.findNode(live.node)] = live
		}
	}
}

// assignSlots serves the requests to one shard with slots of that shard, and returns how many it has.
func (a *slotAllocator) assignSlots(shardIndex int, requests []slotRequest, encoded []byte) (slotCount uint32) {
	shard := &a.shards[shardIndex]
	for index := range requests {
		if 2*shard.liveCount >= len(shard.table) {
			shard.growTable()
		}
		if ahead := index + prefetchDistance; ahead < len(requests) {
			spill.Prefetch(&shard.table[shard.findHome(requests[ahead].node)])
		}
		if slot := a.changeUses(shard, &requests[index]); requests[index].offset != noOffset {
			binary.LittleEndian.PutUint32(encoded[requests[index].offset:], slot)
		}
	}
	return shard.slotCount
}

// numberSlots returns the numbers of the first slotCounts slots of the shards. The windows call it in order, so every build gives the same log.
func (a *slotAllocator) numberSlots(slotCounts *[slotShardCount]uint32) [slotShardCount][]uint32 {
	for shard, slotCount := range slotCounts {
		for ; len(a.numbers[shard]) < int(slotCount); a.slotCount++ {
			a.numbers[shard] = append(a.numbers[shard], a.slotCount)
		}
	}
	return a.numbers
}

func (a *slotAllocator) changeUses(shard *slotShard, request *slotRequest) (slot uint32) {
	index := shard.findNode(request.node)
	live := &shard.table[index]
	if live.useCount == 0 {
		if last := len(shard.freeSlots) - 1; last >= 0 {
			live.slot, shard.freeSlots = shard.freeSlots[last], shard.freeSlots[:last]
		} else {
			live.slot, shard.slotCount = shard.slotCount, shard.slotCount+1
		}
		live.node = request.node
		shard.liveCount++
	}
	slot = live.slot
	if live.useCount += request.useChange; live.useCount == 0 {
		shard.freeSlots = append(shard.freeSlots, slot)
		shard.removeNode(index)
	}
	return slot
}
