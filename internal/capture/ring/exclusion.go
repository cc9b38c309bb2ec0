package ring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp/syntax"
	"sync/atomic"
	"unicode"
	"unsafe"

	"golang.org/x/sys/unix"
)

// 512 KiB follow the chunks in the ring file, for the states of the automaton of client/record_exclusion.c.
// The second half of those bytes has two slots for UpdateExclusion, unless the first automaton needs it. Header.ExclusionGeneration
// selects one. A slot starts with a state whose First is the number of the states that follow.
const (
	ExclusionSlotSize   = 120 << 10
	ExclusionSlotOffset = FileSize + 256<<10
)

// The shim lists the inodes of the pipes that may carry the text of an excluded script after those bytes, as uint32.
const (
	ExcludedPipeOffset   = FileSize + 512<<10
	MaxExcludedPipeCount = 1 << 16
	excludedPipeListEnd  = ExcludedPipeOffset + 4*MaxExcludedPipeCount
)

// ProfilesName is the file in the ring directory with the AutomatonStates for the programs with an AppArmor profile.
const ProfilesName = "apparmor.automaton"

// AutomatonState is a state of a nondeterministic automaton. Entering it also enters Alternative. A symbol from First to Last
// leads to Next; if that range is empty, entering the state does. State 0 is never entered: its Next is the initial state,
// and its Alternative the accepting one.
type AutomatonState struct {
	First, Last       uint16
	Next, Alternative uint16
}

// CompileAutomaton converts a regular expression without assertions. It returns nil for an empty one.
func CompileAutomaton(expression string) ([]AutomatonState, error) {
	if expression == "" {
		return nil, nil
	}
	parsed, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return nil, err
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		return nil, err
	}
	states := make([]AutomatonState, len(program.Inst))
	states[0].Next = uint16(program.Start)
	for index := 1; index < len(program.Inst); index++ {
		instruction := &program.Inst[index]
		// The shim recurses for Next and iterates for Alternative. A long alternation is a chain through Out.
		state := AutomatonState{First: 1, Alternative: uint16(instruction.Out)}
		switch instruction.Op {
		case syntax.InstMatch:
			states[0].Alternative = uint16(index)
		case syntax.InstAlt:
			state.Next = uint16(instruction.Arg)
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			state, states = convertRanges(instruction, states)
		default:
		}
		states[index] = state
	}
	if len(states) > math.MaxUint16 {
		return nil, fmt.Errorf("the expression needs %d states, and the limit is %d", len(states), math.MaxUint16)
	}
	return states, nil
}

// convertRanges returns the state for one range of instruction, and appends a state for each other range to states.
func convertRanges(instruction *syntax.Inst, states []AutomatonState) (state AutomatonState, extended []AutomatonState) {
	ranges := instruction.Rune
	if len(ranges) == 1 {
		ranges = []rune{ranges[0], ranges[0]}
		if syntax.Flags(instruction.Arg)&syntax.FoldCase != 0 { // the parser rewrites [Aa] like that
			ranges = append(ranges, unicode.SimpleFold(ranges[0]), unicode.SimpleFold(ranges[0]))
		}
	}
	for index := 0; index < len(ranges); index += 2 {
		if index > 0 {
			states = append(states, state)
			state.Alternative = uint16(len(states) - 1)
		}
		state.First, state.Last = uint16(min(ranges[index], math.MaxUint16)), uint16(min(ranges[index+1], math.MaxUint16))
		state.Next = uint16(instruction.Out)
	}
	return state, states
}

// SetExclusion gives an automaton to the script with the open ring file. It writes through a mapping, to which RLIMIT_FSIZE does not apply.
func SetExclusion(ringDescriptor int, states []AutomatonState) error {
	if len(states) == 0 {
		return nil
	}
	content := unsafe.Slice((*byte)(unsafe.Pointer(&states[0])), len(states)*int(unsafe.Sizeof(states[0])))
	if err := unix.Fallocate(ringDescriptor, 0, FileSize, int64(len(content))); err != nil {
		return fmt.Errorf("allocate %d bytes of the ring for recording.exclude: %w", len(content), err)
	}
	count := binary.NativeEndian.AppendUint32(nil, uint32(len(states)))
	if _, err := unix.Pwrite(ringDescriptor, count, int64(unsafe.Offsetof(Header{}.ExclusionStateCount))); err != nil {
		return fmt.Errorf("write the size of recording.exclude to the ring: %w", err)
	}
	memory, err := unix.Mmap(ringDescriptor, FileSize, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map the ring for recording.exclude: %w", err)
	}
	copy(memory, content)
	return unix.Munmap(memory)
}

// UpdateExclusion makes a running script apply states besides the automaton of its start. file is the ring that m maps.
func (m Mapping) UpdateExclusion(file *os.File, states []AutomatonState) error {
	const stateSize = int(unsafe.Sizeof(AutomatonState{}))
	var generation, initialCount uint32
	header := m.GetHeader()
	m.catchFault(func() { generation, initialCount = header.ExclusionGeneration, header.ExclusionStateCount })
	content, _ := binary.Append(nil, binary.NativeEndian, append([]AutomatonState{{First: uint16(len(states))}}, states...)) // the size is fixed
	hasContent := func(expected []byte, offset int64) bool {
		actual := make([]byte, len(expected))
		_, err := file.ReadAt(actual, offset)
		return err == nil && bytes.Equal(actual, expected)
	}
	getSlotOffset := func(generation uint32) int64 { return ExclusionSlotOffset + int64(generation%2)*ExclusionSlotSize }
	if generation == 0 && hasContent(content[stateSize:], FileSize) {
		return nil
	}
	content = append(content, make([]byte, stateSize)...) // the state 0 of an empty automaton
	if generation != 0 && hasContent(content, getSlotOffset(generation)) {
		return nil
	}
	if len(content) > ExclusionSlotSize || FileSize+int(initialCount)*stateSize > ExclusionSlotOffset {
		return errors.New("the list is too long for a running script, which keeps its previous one")
	}
	if _, err := file.WriteAt(content, getSlotOffset(generation+1)); err != nil {
		return err
	}
	m.catchFault(func() { atomic.StoreUint32(&header.ExclusionGeneration, generation+1) })
	return nil
}
