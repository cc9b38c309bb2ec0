package indexfile

import "encoding/binary"

// The level of a node is its Lamport timestamp in the order log of its period: a wait raises the level of its process
// above that of the node that it awaits. So every path leads to a higher level, and the levels of some processes order
// those without the others'.
//
// The table of a period has the LevelSteps of each process. It is divided into blocks of consecutive positions:
//
//	block  (position - the previous position, size, steps of that size)...
//	step   Level - the previous Level, (Access - the previous Access)<<3 | flags,
//	       [EnteredCount - Access], [Access - SavedAccess]
//
// The position, the size and the level are unsigned varints, and the other numbers signed ones.

// LevelBlock locates the levels of the positions from FirstPosition up to that of the next block.
type LevelBlock struct {
	FirstPosition int64
	Location      BlockLocation
}

// LevelStep is a wait that raises the level of a process. The last step of a process may instead keep it, and have only
// a SavedAccess.
type LevelStep struct {
	Level uint32
	// SavedAccess is the last Entry at the previous level from which an edge starts, or 0.
	SavedAccess uint32
	// Access and Phase are the event that waits, and EnteredCount is the operand of its OpcodeEntered, or 0.
	Access, EnteredCount uint32
	Phase                Phase
}

const (
	levelExitFlag = 1 << iota
	levelEnteredFlag
	levelSavedFlag
	levelAccessShift = iota
)

// levelBlockSize is the uncompressed size from which a block takes no further process.
const levelBlockSize = 32 << 10

// processLevels is the state of one process in a LevelBuilder. last is the last step of encoded.
type processLevels struct {
	encoded     []byte
	last        LevelStep
	savedAccess uint32
}

func (p *processLevels) addStep(step LevelStep) {
	step.SavedAccess, p.savedAccess = p.savedAccess, 0
	header := int64(int32(step.Access-p.last.Access))<<levelAccessShift | int64(step.Phase)
	if step.EnteredCount != 0 {
		header |= levelEnteredFlag
	}
	if step.SavedAccess != 0 {
		header |= levelSavedFlag
	}
	p.encoded = binary.AppendVarint(binary.AppendUvarint(p.encoded, uint64(step.Level-p.last.Level)), header)
	if step.EnteredCount != 0 {
		p.encoded = binary.AppendVarint(p.encoded, int64(int32(step.EnteredCount-step.Access)))
	}
	if step.SavedAccess != 0 {
		p.encoded = binary.AppendVarint(p.encoded, int64(int32(step.Access-step.SavedAccess)))
	}
	p.last = step
}

// LevelBuilder computes the table of a period from its order log.
type LevelBuilder struct {
	processes    []processLevels
	slotLevels   []uint32
	enteredCount uint32 // the operand of a pending OpcodeEntered, or 0
}

// NewLevelBuilder returns a builder at the start of a log whose highest slot is slotCount.
func NewLevelBuilder(processCount, slotCount int) *LevelBuilder {
	return &LevelBuilder{processes: make([]processLevels, processCount), slotLevels: make([]uint32, slotCount+1)}
}

// AddInstructions takes the next block of the log.
func (b *LevelBuilder) AddInstructions(instructions []Instruction) {
	for _, next := range instructions {
		switch process := &b.processes[next.Header>>ProcessShift]; next.Header & OpcodeMask {
		case OpcodeSave:
			b.slotLevels[next.Slot] = process.last.Level
			if int32(next.Operand) > 0 { // an access of an earlier period is negative
				process.savedAccess = max(process.savedAccess, next.Operand)
			}
		case OpcodeJoin:
			b.slotLevels[next.Operand] = max(b.slotLevels[next.Operand], b.slotLevels[next.Slot])
		case OpcodeEntered:
			b.enteredCount = next.Operand
		default:
			if level := b.slotLevels[next.Slot] + 1; level > process.last.Level {
				phase := Phase(next.Header / OpcodeExitFlag & 1)
				process.addStep(LevelStep{Level: level, Access: next.Operand, EnteredCount: b.enteredCount, Phase: phase})
			}
			b.enteredCount = 0
		}
	}
}

// WriteBlocks follows the last AddInstructions.
func (b *LevelBuilder) WriteBlocks(file *BlockFile) (blocks []LevelBlock, err error) {
	var content []byte
	firstPosition, previousPosition := 0, 0
	for position := range b.processes {
		process := &b.processes[position]
		if process.savedAccess != 0 {
			process.addStep(LevelStep{Level: process.last.Level, Access: process.savedAccess})
		}
		if len(process.encoded) > 0 {
			content = binary.AppendUvarint(binary.AppendUvarint(content, uint64(position-previousPosition)),
				uint64(len(process.encoded)))
			content, previousPosition = append(content, process.encoded...), position
		}
		if len(content) >= levelBlockSize || len(content) > 0 && position == len(b.processes)-1 {
			location, err := file.WriteCompressed(content)
			if err != nil {
				return nil, err
			}
			blocks = append(blocks, LevelBlock{int64(firstPosition), location})
			content, firstPosition, previousPosition = content[:0], position+1, position+1
		}
	}
	return blocks, nil
}

// DecodeLevels adds the steps of the positions that isSelected accepts to byPosition. content is a decompressed block.
func DecodeLevels(
	content []byte, firstPosition int, isSelected func(position int) bool, byPosition map[int][]LevelStep,
) error {
	for block, position := (varintReader{content: content}), firstPosition; block.hasMore(); {
		position += int(block.readNumber())
		size := int(block.readNumber())
		if size > len(content)-block.offset {
			return ErrCorruptIndex
		}
		if isSelected(position) {
			byPosition[position] = decodeSteps(content[block.offset:][:size])
		}
		block.offset += size
	}
	return nil
}

func decodeSteps(content []byte) (steps []LevelStep) {
	reader := varintReader{content: content}
	readSigned := func() int64 {
		value := reader.readUnsigned()
		return int64(value>>1) ^ -int64(value&1)
	}
	for last := (LevelStep{}); reader.hasMore(); steps = append(steps, last) {
		level, header := last.Level+reader.readNumber(), readSigned()
		last = LevelStep{Level: level, Access: last.Access + uint32(header>>levelAccessShift),
			Phase: Phase(header & levelExitFlag)}
		if header&levelEnteredFlag != 0 {
			last.EnteredCount = last.Access + uint32(readSigned())
		}
		if header&levelSavedFlag != 0 {
			last.SavedAccess = last.Access - uint32(readSigned())
		}
	}
	return steps
}
