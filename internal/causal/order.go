package causal

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// The order log lists the graph in topological order, as instructions for a machine that
// keeps a vector clock for each process and for each slot. A slot holds the clock of a node
// while edges from it remain. An instruction is three little-endian 32-bit words:
//
//	opcodeSave | process<<8   access        slot   slot = the process's clock at that Entry
//	opcodeJoin                target slot   slot   an inferred edge into an open effect
//	opcodeWait | process<<8   access        slot   an edge into an Entry or Exit
//	opcodeEntered             count         slot   the next wait follows that many entries, not its own access
//
// Fixed-width words take more space than varints, but let the reader load slots ahead.
const (
	opcodeSave = iota + 1
	opcodeJoin
	opcodeWait
	opcodeEntered
	opcodeNone // only changes the uses of a node, and is not written
	opcodeMask = 7

	opcodeExitFlag     = 8
	opcodeInferredFlag = 16
	processShift       = 8
	maxProcessCount    = 1 << (32 - processShift)

	instructionSize = 12
	// prefetchCount is the number of instructions whose operands are loaded together, so
	// that their cache misses overlap.
	prefetchCount  = 64
	orderBatchSize = 16 << 10
)

// nodeID identifies a node within a recording.
type nodeID struct {
	process uint32
	key     nodeKey
}

// instruction names a node where the log has a slot.
type instruction struct {
	header, operand uint32
	node            nodeID
	// useChange is added to the remaining uses of node. Its slot is freed when none remain.
	useChange int32
}

// orderWriter passes instructions to a goroutine that assigns slots and writes the log.
type orderWriter struct {
	batch       []instruction
	full, empty chan []instruction
	isDone      chan struct{}
	allocator   slotAllocator
}

func newOrderWriter(file *blockFile, processCount int) *orderWriter {
	const queueLength = 4
	w := &orderWriter{
		full: make(chan []instruction, queueLength), empty: make(chan []instruction, queueLength+1), isDone: make(chan struct{}),
		allocator: slotAllocator{file: file, tables: make([]nodeTable, 2*processCount), progress: make(progressTable, processCount)},
	}
	for range queueLength {
		w.empty <- nil
	}
	go func() {
		defer close(w.isDone)
		for batch := range w.full {
			w.allocator.writeBatch(batch)
			w.empty <- batch[:0]
		}
	}()
	return w
}

func (w *orderWriter) addInstruction(added instruction) {
	if w.batch = append(w.batch, added); len(w.batch) == orderBatchSize {
		w.full <- w.batch
		w.batch = <-w.empty
	}
}

// writeSave creates a node with the clock of an Entry.
func (w *orderWriter) writeSave(node nodeID, accessNumber, useCount uint32) {
	w.addInstruction(instruction{node.process<<processShift | opcodeSave, accessNumber, node, int32(useCount)})
}

func (w *orderWriter) retainNode(node nodeID) { w.addInstruction(instruction{opcodeNone, 0, node, 1}) }
func (w *orderWriter) releaseNode(node nodeID) {
	w.addInstruction(instruction{opcodeNone, 0, node, -1})
}

func (w *orderWriter) writeJoin(target, node nodeID) {
	w.addInstruction(instruction{target.process<<processShift | opcodeJoin, uint32(target.key), node, 0})
}

// writeWait makes the event of a step follow node. isUse counts one use of node.
func (w *orderWriter) writeWait(process uint32, waiting *step, node nodeID, isInferred, isUse bool) {
	added := instruction{process<<processShift | opcodeWait, waiting.access, node, 0}
	if waiting.kind != stepWaitEntry {
		if added.header |= opcodeExitFlag; waiting.operand != waiting.access {
			w.addInstruction(instruction{opcodeEntered, waiting.operand, node, 0})
		}
	}
	if isInferred {
		added.header |= opcodeInferredFlag
	}
	if isUse {
		added.useChange = -1
	}
	w.addInstruction(added)
}

func (w *orderWriter) finishLog() (blocks []blockLocation, slotCount int, err error) {
	w.full <- w.batch
	close(w.full)
	<-w.isDone
	return w.allocator.blocks, int(w.allocator.slotCount), w.allocator.err
}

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
	file      *blockFile
	tables    []nodeTable
	slotCount uint32
	freeSlots []uint32
	encoded   []byte
	blocks    []blockLocation
	progress  progressTable
	err       error
	// prefetchSum keeps the compiler from removing the loads that only warm the cache.
	prefetchSum uint32
}

func (a *slotAllocator) locateNode(node nodeID) (table *nodeTable, page, offset int) {
	return &a.tables[node.process<<1|uint32(node.key&1)], int(node.key>>1) / nodePageSize, int(node.key>>1) % nodePageSize
}

// getState allocates the page of a node if necessary.
func (a *slotAllocator) getState(node nodeID) *nodeState {
	table, page, offset := a.locateNode(node)
	if missingCount := page + 1 - len(table.pages); missingCount > 0 {
		if last := len(table.pages) - 1; last >= 0 && table.liveCounts[last] == 0 {
			table.pages[last] = nil
		}
		table.pages, table.liveCounts = append(table.pages, make([][]nodeState, missingCount)...), append(table.liveCounts, make([]int32, missingCount)...)
	}
	if size := len(table.pages[page]); offset >= size && page == 0 { // most processes need only a few nodes
		table.pages[0] = append(table.pages[0], make([]nodeState, offset+1-size)...)
	} else if size == 0 {
		table.pages[page] = make([]nodeState, nodePageSize)
	}
	return &table.pages[page][offset]
}

func (a *slotAllocator) writeBatch(batch []instruction) {
	encoded := a.encoded[:0]
	for group := range slices.Chunk(batch, prefetchCount) {
		sum := a.prefetchSum
		for index := range group {
			if table, page, offset := a.locateNode(group[index].node); page < len(table.pages) && offset < len(table.pages[page]) {
				sum += table.pages[page][offset].slot
			}
		}
		a.prefetchSum = sum
		for index := range group {
			encoded = a.appendInstruction(encoded, &group[index])
			a.progress.addInstruction(len(a.blocks), group[index].header, group[index].operand)
		}
	}
	location, err := a.file.writeBlock(encoded)
	a.encoded, a.blocks, a.err = encoded, append(a.blocks, location), cmp.Or(a.err, err)
}

func (a *slotAllocator) appendInstruction(encoded []byte, current *instruction) []byte {
	state, operand := a.getState(current.node), current.operand
	table, page, _ := a.locateNode(current.node)
	switch current.header & opcodeMask {
	case opcodeSave:
		if last := len(a.freeSlots) - 1; last >= 0 {
			state.slot, a.freeSlots = a.freeSlots[last], a.freeSlots[:last]
		} else {
			state.slot = a.slotCount
			a.slotCount++
		}
		table.liveCounts[page]++
	case opcodeJoin:
		operand = a.getState(nodeID{current.header >> processShift, nodeKey(operand)}).slot
	default:
	}
	if state.useCount += current.useChange; state.useCount == 0 {
		a.freeSlots = append(a.freeSlots, state.slot)
		if table.liveCounts[page]--; table.liveCounts[page] == 0 && page < len(table.pages)-1 {
			table.pages[page] = nil
		}
	}
	if current.header == opcodeNone {
		return encoded
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(encoded, uint64(current.header)|uint64(operand)<<32), state.slot)
}
