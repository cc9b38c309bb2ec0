package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/causal/indexfile"
)

// syntheticLog is an order log in which each Entry has a slot of its own. clocks has, by slot, the accesses that precede it.
type syntheticLog struct {
	instructions  []indexfile.Instruction
	clocks        [][]uint32
	processClocks [][]uint32
}

func newSyntheticLog(processCount int) *syntheticLog {
	log := &syntheticLog{}
	for range processCount {
		log.processClocks = append(log.processClocks, make([]uint32, processCount))
	}
	return log
}

// addAccess adds an access whose Entry waits for awaitedSlots, and returns its slot.
func (l *syntheticLog) addAccess(process int, awaitedSlots ...int) (slot int) {
	known, header := l.processClocks[process], uint32(process)<<indexfile.ProcessShift
	access := known[process] + 1
	for _, awaited := range awaitedSlots {
		l.instructions = append(l.instructions, indexfile.Instruction{Header: header | indexfile.OpcodeWait, Operand: access, Slot: uint32(awaited)})
		for other, count := range l.clocks[awaited] {
			known[other] = max(known[other], count)
		}
	}
	known[process] = access
	l.instructions = append(l.instructions, indexfile.Instruction{Header: header | indexfile.OpcodeSave, Operand: access, Slot: uint32(len(l.clocks))})
	l.clocks = append(l.clocks, slices.Clone(known))
	return len(l.clocks) - 1
}

// projectInParts returns the gates by process, and the number of passes.
func (l *syntheticLog) projectInParts(isSelected []bool, partSize int) (gates [][]Gate, passCount int) {
	log := orderLog{causal.OrderLog{SlotCount: len(l.clocks), HasOutgoing: slices.Repeat([]bool{true}, len(isSelected))}}
	passes, gates := log.newChainPasses(isSelected, true), make([][]Gate, len(isSelected))
	for part := range slices.Chunk(l.instructions, partSize) {
		block := unsafe.Slice((*byte)(unsafe.Pointer(&part[0])), len(part)*indexfile.InstructionSize)
		for process, added := range passes.projectBlocks([][]byte{block}).listGates() {
			gates[process] = append(gates[process], added...)
		}
	}
	return gates, len(passes.passes)
}

// requireSameOrder compares the clock of each selected Entry with the one that the gates give it.
func (l *syntheticLog) requireSameOrder(t *testing.T, isSelected []bool, gates [][]Gate) {
	t.Helper()
	gated, slots := newSyntheticLog(len(isSelected)), map[entryID]int{}
	for _, next := range l.instructions {
		process := next.Header >> indexfile.ProcessShift
		if next.Header&indexfile.OpcodeMask != indexfile.OpcodeSave || !isSelected[process] {
			continue
		}
		var awaitedSlots []int
		for ; len(gates[process]) > 0 && gates[process][0].Access == next.Operand; gates[process] = gates[process][1:] {
			slot, isEarlier := slots[entryID{uint32(gates[process][0].Process), gates[process][0].EnteredAccess}]
			if awaitedSlots = append(awaitedSlots, slot); !isEarlier {
				t.Fatalf("the gate %+v of process %d awaits no earlier Entry", gates[process][0], process)
			}
		}
		slot := gated.addAccess(int(process), awaitedSlots...)
		slots[entryID{process, next.Operand}] = slot
		for other, expected := range l.clocks[next.Slot] {
			if actual := gated.clocks[slot][other]; isSelected[other] && actual != expected {
				t.Fatalf("%d:%d follows access %d of process %d, expected %d", process, next.Operand, actual, other, expected)
			}
		}
	}
}

// The number of live processes grows, so passes are added in the middle of the log.
func TestChainsGiveTheExactOrderWhenTheyOverflow(t *testing.T) {
	const processCount, accessCount = 150, 3000
	for seed := range uint64(20) {
		random, log, isSelected := rand.New(rand.NewPCG(seed, 0)), newSyntheticLog(processCount), make([]bool, processCount)
		for process := range isSelected {
			isSelected[process] = random.IntN(4) > 0
		}
		for slot := range accessCount {
			var awaitedSlots []int
			for count := random.IntN(2 + int(seed%3)); count > 0 && slot > 0; count-- {
				awaitedSlots = append(awaitedSlots, slot-1-random.IntN(min(slot, 200)))
			}
			log.addAccess(random.IntN(1+slot*processCount/accessCount), awaitedSlots...)
		}
		gates, passCount := log.projectInParts(isSelected, 1+random.IntN(500))
		if maxCount := (processCount + columnCount - 1) / columnCount; passCount < 2 || passCount > maxCount {
			t.Fatalf("seed %d needs %d passes, expected 2 to %d", seed, passCount, maxCount)
		}
		log.requireSameOrder(t, isSelected, gates)
	}
}

func TestSuccessiveChildrenNeedOnePass(t *testing.T) {
	const scriptCount, processCount = 6, 600
	log, isSelected := newSyntheticLog(processCount), slices.Repeat([]bool{true}, processCount)
	for child := scriptCount; child < processCount; child++ {
		parent := child % scriptCount
		log.addAccess(parent, log.addAccess(child, log.addAccess(parent)))
	}
	gates, passCount := log.projectInParts(isSelected, 100)
	if passCount != 1 {
		t.Errorf("%d processes of %d scripts need %d passes, expected 1", processCount, scriptCount, passCount)
	}
	log.requireSameOrder(t, isSelected, gates)
}
