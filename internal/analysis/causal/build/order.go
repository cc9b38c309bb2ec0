package build

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/base/spill"
)

const (
	maxProcessCount = 1 << (32 - indexfile.ProcessShift)
	// prefetchCount is the number of instructions whose operands are loaded together, so
	// that their cache misses overlap.
	prefetchCount  = 64
	orderBlockSize = 16 << 10 * indexfile.InstructionSize
	// maxBufferedInstructionCount bounds the part of the log that one window holds in memory.
	maxBufferedInstructionCount = 2 << 20
)

// nodeID identifies a node within a recording.
type nodeID struct {
	process uint32
	key     nodeKey
}

// orderLog is what the writers of all windows share.
type orderLog struct {
	file      *indexfile.BlockFile
	allocator *slotAllocator
	progress  indexfile.ProgressTable
	// locations has every placed block. Its fields are set later, by its writer.
	locations []*indexfile.BlockLocation
}

// orderWriter writes the part of the order log of one window. It buffers instructions without
// their slots until the previous window has assigned its own. A nil writer discards the instructions.
type orderWriter struct {
	*orderLog
	window *window
	// cursors is the buffer of sweep.cursors.
	cursors []processCursor

	encoded, packed []byte
	requests        [slotShardCount][]slotRequest
	// marks has the last access that each block names of each process. lastMarks indexes it by process.
	marks     []progressMark
	lastMarks []int32
	// blocks are the elements of locations that encoded fills.
	blocks []*indexfile.BlockLocation
	// isCommitted means that the previous window has been swept, so that a full buffer can be written.
	isCommitted bool
	// ownedShardCount is the number of shards that the previous window has passed on.
	ownedShardCount int
	err             error
}

type progressMark struct {
	block           int32
	process, access uint32
}

func (w *orderWriter) startWindow(current *window, isCommitted bool) {
	w.window, w.isCommitted, w.ownedShardCount = current, isCommitted, 0
	if w.lastMarks == nil {
		w.lastMarks = make([]int32, len(current.start))
	}
	w.clearBuffers()
	// A step makes about one instruction. Growing by append would touch five times the memory.
	if count := min(current.countSteps(), maxBufferedInstructionCount); count*indexfile.InstructionSize > cap(w.encoded) {
		count += count / 4
		w.encoded = spill.MakeHugeSlice[byte](count * indexfile.InstructionSize)[:0]
		requests, shardSize := spill.MakeHugeSlice[slotRequest](count), count/slotShardCount
		for shard := range w.requests {
			w.requests[shard] = requests[shard*shardSize:][:0:shardSize]
		}
	}
}

func (w *orderWriter) clearBuffers() {
	w.encoded, w.marks = w.encoded[:0], w.marks[:0]
	for shard := range w.requests {
		w.requests[shard] = w.requests[shard][:0]
	}
}

// addInstruction returns the offset of the instruction's slot, which is 0 until it is assigned.
func (w *orderWriter) addInstruction(header, operand uint32) (slotOffset int32) {
	if w.isCommitted && len(w.encoded) >= maxBufferedInstructionCount*indexfile.InstructionSize {
		w.placeBlocks()
		w.writeBlocks(func() {})
	}
	w.encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(w.encoded, uint64(header)|uint64(operand)<<32), 0)
	return int32(len(w.encoded) - 4)
}

// addAccessInstruction adds an instruction whose operand is an access of process.
func (w *orderWriter) addAccessInstruction(opcode, process, accessNumber uint32, node nodeID, useChange int32) {
	offset := w.addInstruction(process<<indexfile.ProcessShift|opcode, accessNumber)
	w.requestSlot(node, useChange, offset)
	if last := int(w.lastMarks[process]); last < len(w.marks) && w.marks[last].process == process && w.marks[last].block == offset/orderBlockSize {
		w.marks[last].access = max(w.marks[last].access, accessNumber)
	} else {
		w.lastMarks[process], w.marks = int32(len(w.marks)), append(w.marks, progressMark{offset / orderBlockSize, process, accessNumber})
	}
}

func (w *orderWriter) requestSlot(node nodeID, useChange, offset int32) {
	if w == nil {
		return
	}
	requests := &w.requests[node.process%slotShardCount]
	*requests = append(*requests, slotRequest{node, useChange, offset})
}

// writeSave creates a node with the clock of an Entry.
func (w *orderWriter) writeSave(node nodeID, accessNumber, useCount uint32) {
	if w == nil {
		return
	}
	w.addAccessInstruction(indexfile.OpcodeSave, node.process, accessNumber, node, int32(useCount))
}

func (w *orderWriter) retainNode(node nodeID)  { w.requestSlot(node, 1, noOffset) }
func (w *orderWriter) releaseNode(node nodeID) { w.requestSlot(node, -1, noOffset) }

func (w *orderWriter) writeJoin(target, node nodeID) {
	if w == nil {
		return
	}
	offset := w.addInstruction(target.process<<indexfile.ProcessShift|indexfile.OpcodeJoin, 0)
	w.requestSlot(target, 0, offset-4)
	w.requestSlot(node, 0, offset)
}

// writeWait makes the event of a step follow node. isUse counts one use of node.
func (w *orderWriter) writeWait(process uint32, waiting *step, node nodeID, isInferred, isUse bool) {
	if w == nil {
		return
	}
	opcode, useChange := uint32(indexfile.OpcodeWait), int32(0)
	if waiting.kind != stepWaitEntry {
		if opcode |= indexfile.OpcodeExitFlag; waiting.operand != waiting.access {
			w.addInstruction(indexfile.OpcodeEntered, waiting.operand)
		}
	}
	if isInferred {
		opcode |= indexfile.OpcodeInferredFlag
	}
	if isUse {
		useChange = -1
	}
	w.addAccessInstruction(opcode, process, waiting.access, node, useChange)
}

// placeBlocks appends the buffered blocks to the log. The previous window must have done so.
func (w *orderWriter) placeBlocks() {
	for _, mark := range w.marks {
		w.progress.AddAccess(len(w.locations)+int(mark.block), mark.process, mark.access)
	}
	w.blocks = w.blocks[:0]
	for range slices.Chunk(w.encoded, orderBlockSize) {
		w.blocks = append(w.blocks, &indexfile.BlockLocation{})
	}
	w.locations = append(w.locations, w.blocks...)
}

// writeBlocks assigns the slots of the placed blocks, and calls releaseShard after each shard. Their numbering counts as a last shard.
func (w *orderWriter) writeBlocks(releaseShard func()) {
	acquireShard := func(shard int) {
		if shard == w.ownedShardCount {
			<-w.window.previous.shards
			w.ownedShardCount++
		}
	}
	var slotCounts [slotShardCount]uint32
	for shard, requests := range w.requests {
		acquireShard(shard)
		slotCounts[shard] = w.allocator.assignSlots(shard, requests, w.encoded)
		releaseShard()
	}
	acquireShard(slotShardCount)
	numbers := w.allocator.numberSlots(&slotCounts)
	releaseShard()
	for shard, requests := range w.requests {
		for index := range requests {
			if offset := requests[index].offset; offset != noOffset {
				binary.LittleEndian.PutUint32(w.encoded[offset:], numbers[shard][binary.LittleEndian.Uint32(w.encoded[offset:])])
			}
		}
	}
	w.packed = w.packed[:0]
	for index, location := range w.blocks {
		start, content := len(w.packed), w.encoded[index*orderBlockSize:]
		w.packed = spill.AppendPacked(w.packed, indexfile.ListInstructions(content[:min(len(content), orderBlockSize)]))
		*location = indexfile.BlockLocation{Offset: int64(start), Size: int64(len(w.packed) - start), Checksum: crc32.ChecksumIEEE(w.packed[start:])}
	}
	if len(w.blocks) > 0 {
		offset := w.file.ReserveBlock(len(w.packed)).Offset
		for _, location := range w.blocks {
			location.Offset += offset
		}
		w.err = cmp.Or(w.err, w.file.WriteAt(w.packed, offset))
	}
	w.clearBuffers()
}

func (w *orderWriter) finishWindow() error {
	w.writeBlocks(func() { w.window.next.shards <- struct{}{} })
	return w.err
}
