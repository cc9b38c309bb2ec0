package sites

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"reprise/internal/model/event"
)

// The layout of the code of a Breakpoint.
const (
	// JumpSize is the size of the jump that replaces the program's code, and of each entry of the stub.
	JumpSize = 5
	// MatchOffset is that of the instruction that faults when the condition holds.
	MatchOffset = JumpSize * JumpSize
	// MatchMarker is the second argument of the event.CallPreempt of a thread that has stopped because the condition held.
	MatchMarker = 0x8000_0000_6d61_7463
	// WordComparisonSize is that of the code that loads and compares one of Words. The shim removes it if the load faults.
	WordComparisonSize = 2 + 8 + 2 + JumpSize
)

// counterRegister is the number of rcx.
const counterRegister = 1

// faultingOpcodes are privileged instructions of one byte that the shim does not use for sites.
var faultingOpcodes = []byte{0x6d, 0xed, 0x6f, 0xe5, 0xef, 0xfb}

// Breakpoint stops a program at Address once its registers have certain values, without a trap for each other pass.
//
// A jump to a stub replaces the instructions in its first bytes, which move to the stub.
type Breakpoint struct {
	Address uint64
	Code    []byte // at Address
	Jump    Jump   // one of ListJumps
	// Registers has the expected low halves, by the number that encodes each register.
	Registers map[uint8]uint32
	// Words must have their values too.
	Words []event.ChangedWord
	// InitialValues has, by their address, the Words that another thread may have changed. Each matches that value too.
	InitialValues map[uint64]uint32
	// StackWords are compared last. They tell apart the calls of a function whose registers and Words recur.
	StackWords []StackWord
	// ScratchOffset locates 8 bytes from the gs register.
	ScratchOffset uint32
}

// StackWord is a 64-bit word that must be Expected or Initial. A stack has uninitialized words, in which replay differs
// from the recording. Those keep the value Initial that they have when the search starts.
type StackWord struct{ Address, Expected, Initial uint64 }

// Jump leads from a Breakpoint to its stub.
type Jump struct {
	// Code is what to write at the Address. It ends with the distance.
	Code []byte
	// ChangedSize is how many of those bytes may differ from the program's.
	ChangedSize int
}

// ListJumps returns the possible jumps, each with another stub address, the fastest first.
//
// An instruction may be shorter than a jump, and a branch may lead to the next one. The first jumps leave that intact:
// its bytes double as the high bytes of the distance, and prefixes without an effect select how many. In the others
// each byte of the distance is a faulting opcode. Such a branch then traps, and the shim continues at the stub's
// entry for that offset, which in a tight loop is a hundred times slower.
func (b *Breakpoint) ListJumps() (jumps []Jump) {
	const nullPrefix = 0x40 // an empty REX
	size, _ := measureInstruction(b.Code)
	for prefixSize := 0; size < JumpSize && prefixSize < size && prefixSize+JumpSize <= len(b.Code); prefixSize++ {
		for _, filler := range []byte{0x00, 0x80} {
			code := slices.Concat(slices.Repeat([]byte{nullPrefix}, prefixSize), []byte{jumpOpcode},
				slices.Repeat([]byte{filler}, size-prefixSize-1), b.Code[size:prefixSize+JumpSize])
			if filler == 0 || size-prefixSize > 2 { // or else it selects the same page
				jumps = append(jumps, Jump{code, size})
			}
		}
	}
	for _, opcode := range faultingOpcodes {
		jumps = append(jumps, Jump{append([]byte{jumpOpcode}, slices.Repeat([]byte{opcode}, JumpSize-1)...), JumpSize})
	}
	return jumps
}

// GetTrap returns what makes each pass of the Address fault. That is faster than a Jump into which a far more
// frequent branch leads.
func (b *Breakpoint) GetTrap() []byte { return faultingOpcodes[:1] }

// MayTrap reports whether a branch to another instruction than the first may fault.
func (b *Breakpoint) MayTrap() bool {
	size, _ := measureInstruction(b.Code)
	return size < b.Jump.ChangedSize
}

// GetStubAddress returns the target of the jump.
func (b *Breakpoint) GetStubAddress() uint64 {
	size := len(b.Jump.Code)
	return b.Address + uint64(size) + uint64(int32(order.Uint32(b.Jump.Code[size-4:])))
}

// BuildStub returns the code to write at GetStubAddress, or an error if an instruction cannot be moved there.
func (b *Breakpoint) BuildStub() ([]byte, error) {
	const faultOpcode = 0xed
	base := b.GetStubAddress()
	stub := slices.Repeat([]byte{faultOpcode}, MatchOffset+1)
	setJump := func(offset int) { // to the end of the stub
		stub[offset] = jumpOpcode
		order.PutUint32(stub[offset+1:], uint32(len(stub)-offset-JumpSize))
	}
	restoreCounter := order.AppendUint32([]byte{0x65, 0x48, 0x8b, 0x0c, 0x25}, b.ScratchOffset) // mov %gs:ScratchOffset, %rcx

	// The comparison leaves the flags alone.
	setJump(0)
	stub = b.appendPartialRepetition(stub)
	stub = order.AppendUint32(append(stub, 0x65, 0x48, 0x89, 0x0c, 0x25), b.ScratchOffset) // mov %rcx, %gs:ScratchOffset
	var mismatchJumps []int
	compareRegister := func(register uint8, expected uint32, alternatives ...uint32) {
		stub = order.AppendUint32(append(stub, 0x40|register>>3, 0x8d, 0x8c, 0x20|register&7), -expected) // lea -expected(register), %ecx
		for _, alternative := range alternatives {                                                        // at most one
			// jrcxz over the jump; lea expected-alternative(%rcx), %ecx
			stub = order.AppendUint32(append(stub, 0xe3, 8+JumpSize, 0x8d, 0x89), expected-alternative)
		}
		stub = append(stub, 0xe3, JumpSize) // jrcxz over the jump
		mismatchJumps, stub = append(mismatchJumps, len(stub)), append(stub, make([]byte, JumpSize)...)
	}
	// Registers and words alternate, so that a pass ends early whichever of them holds the loop's counter.
	registers := []uint8{counterRegister, 0, 2, 3, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 5, 4}
	for index := range max(len(registers), len(b.Words)) {
		if index < len(registers) {
			if expected, isCompared := b.Registers[registers[index]]; isCompared {
				compareRegister(registers[index], expected)
			}
		}
		if index < len(b.Words) {
			stub = append(order.AppendUint64(append(stub, 0x48, 0xb9), b.Words[index].Address), 0x8b, 0x09) // movabs $Address, %rcx; mov (%rcx), %ecx
			if initial, isShared := b.InitialValues[b.Words[index].Address]; isShared {
				compareRegister(counterRegister, uint32(b.Words[index].Value), initial)
			} else {
				compareRegister(counterRegister, uint32(b.Words[index].Value))
			}
		}
	}
	if len(b.StackWords) > 0 {
		stub = append(appendStackComparison(stub), 0xe3, JumpSize) // jrcxz over the jump
		mismatchJumps, stub = append(mismatchJumps, len(stub)), append(stub, make([]byte, JumpSize)...)
	}
	stub = appendTarget(append(append(stub, restoreCounter...), jumpOpcode), base, base+MatchOffset)
	for _, offset := range mismatchJumps {
		setJump(offset)
	}
	stub = append(stub, restoreCounter...)

	position := 0
	for position < b.Jump.ChangedSize {
		size, prefixSize := measureInstruction(b.Code[min(position, len(b.Code)):])
		if size == 0 {
			return nil, errImmovable
		}
		if position > 0 {
			setJump(position * JumpSize)
		}
		var err error
		if stub, err = appendMoved(stub, base, b.Code[position:][:size], prefixSize, b.Address+uint64(position+size)); err != nil {
			return nil, err
		}
		position += size
	}
	stub = appendTarget(append(stub, jumpOpcode), base, b.Address+uint64(position))
	if len(b.StackWords) == 0 {
		return stub, nil
	}
	stub = append(stub, make([]byte, stackTableOffset-len(stub))...)
	return binary.Append(stub, order, append(slices.Clone(b.StackWords), StackWord{}))
}

// appendPartialRepetition adds code if the instruction at the Address is a repeated movs or stos, which a signal
// interrupts halfway. It executes the iterations after which rcx has its expected value, unless rcx is lower already.
func (b *Breakpoint) appendPartialRepetition(stub []byte) []byte {
	size, prefixSize := measureInstruction(b.Code)
	restCount := b.Registers[counterRegister]
	if size != prefixSize+1 || !slices.Contains([]byte{0xa4, 0xa5, 0xaa, 0xab}, b.Code[prefixSize]) ||
		!slices.Contains(b.Code[:prefixSize], repeatPrefix) || restCount > math.MaxInt32 {
		return stub
	}
	load := order.AppendUint32([]byte{0x65, 0x48, 0x8b, 0x0c, 0x25}, b.ScratchOffset) // mov %gs:ScratchOffset, %rcx
	return slices.Concat(stub,
		order.AppendUint32([]byte{0x48, 0x8d, 0x89}, -restCount),                    // lea -restCount(%rcx), %rcx
		order.AppendUint32([]byte{0x65, 0x48, 0x89, 0x0c, 0x25}, b.ScratchOffset),   // mov %rcx, %gs:ScratchOffset
		order.AppendUint32([]byte{0x65, 0x0f, 0xb6, 0x0c, 0x25}, b.ScratchOffset+7), // movzbl its sign, %ecx
		[]byte{0xe3, byte(len(load) + 2)},                                           // jrcxz 1f
		load, []byte{0xeb, byte(len(load) + size)},                                  // jmp 2f
		load, b.Code[:size], // 1:
		order.AppendUint32([]byte{0x48, 0x8d, 0x89}, restCount)) // 2: lea restCount(%rcx), %rcx
}

// The data of a stub with StackWords. Stores near its code would flush the pipeline.
const (
	savedAccumulatorOffset = 2 * pageSize
	savedFlagsOffset       = savedAccumulatorOffset + 8
	stackTableOffset       = savedFlagsOffset + 8
)

// appendStackComparison adds code that zeroes rcx if each StackWord of the table matches. It changes no other register.
func appendStackComparison(stub []byte) []byte {
	addAccess := func(instruction string, offset uint64) { stub = appendTarget(append(stub, instruction...), 0, offset) }
	addAccess("\x48\x89\x05", savedAccumulatorOffset)       // mov %rax, N(%rip)
	addAccess("\x9f\x0f\x90\xc0\x89\x05", savedFlagsOffset) // lahf; seto %al; mov %eax, N(%rip)
	addAccess("\x48\x8d\x0d", stackTableOffset-24)          // lea N(%rip), %rcx
	stub = append(stub,
		0x48, 0x83, 0xc1, 0x18, // 1: add $24, %rcx
		0x48, 0x8b, 0x01, // mov (%rcx), %rax
		0x48, 0x85, 0xc0, // test %rax, %rax
		0x48, 0x0f, 0x44, 0xc8, // cmovz %rax, %rcx
		0x74, 0x0f, // jz 2f
		0x48, 0x8b, 0x00, // mov (%rax), %rax
		0x48, 0x3b, 0x41, 0x08, // cmp 8(%rcx), %rax
		0x74, 0xe7, // je 1b
		0x48, 0x3b, 0x41, 0x10, // cmp 16(%rcx), %rax
		0x74, 0xe1, // je 1b
	)
	addAccess("\x8b\x05", savedFlagsOffset)                       // 2: mov N(%rip), %eax
	addAccess("\x04\x7f\x9e\x48\x8b\x05", savedAccumulatorOffset) // add $127, %al; sahf; mov N(%rip), %rax
	return stub
}

var errImmovable = errors.New("the instruction cannot be moved")

// appendMoved adds the equivalent of the instruction that ends at next to stub, which starts at base.
func appendMoved(stub []byte, base uint64, instruction []byte, prefixSize int, next uint64) ([]byte, error) {
	const operandMask, relativeOperand, conditionMask = 0xc7, 0x05, 0x0f
	code := instruction[prefixSize:]
	successor, distance, isBranch := decodeSuccessors(code)
	switch target := next + uint64(distance); {
	case code[0] == callOpcode: // the return address must be the original one
		stub = append(stub, 0x48, 0x8d, 0x64, 0x24, 0xf8)                                 // lea -8(%rsp), %rsp
		stub = order.AppendUint32(append(stub, 0xc7, 0x04, 0x24), uint32(next))           // movl, (%rsp)
		stub = order.AppendUint32(append(stub, 0xc7, 0x44, 0x24, 0x04), uint32(next>>32)) // movl, 4(%rsp)
		return appendTarget(append(stub, jumpOpcode), base, target), nil
	case code[0] == 0xff && code[1]&0x38 == 0x10: // an indirect call becomes a push of its target, and a return
		push := slices.Clone(instruction)
		push[prefixSize+1] |= 0x30
		stub, err := appendMoved(stub, base, push, prefixSize, next)
		stub = order.AppendUint32(append(stub, 0xff, 0x34, 0x24, 0xc7, 0x44, 0x24, 0x08), uint32(next))      // push (%rsp); movl, 8(%rsp)
		return append(order.AppendUint32(append(stub, 0xc7, 0x44, 0x24, 0x0c), uint32(next>>32)), 0xc3), err // movl, 12(%rsp); ret
	case successor == nextIfReturning, code[0]&0xfc == 0xe0: // other calls, and loop
		return nil, errImmovable
	case isBranch && successor == noSuccessor:
		return appendTarget(append(stub, jumpOpcode), base, target), nil
	case isBranch && code[0] == escapeOpcode:
		return appendTarget(append(stub, code[:2]...), base, target), nil
	case isBranch:
		return appendTarget(append(stub, escapeOpcode, 0x80|code[0]&conditionMask), base, target), nil
	}
	stub = append(stub, instruction...)
	form, opcodeSize := classifyOpcode(append(slices.Clone(code), make([]byte, maxInstructionSize)...))
	if strings.IndexByte(modRMForms, form) < 0 || code[opcodeSize]&operandMask != relativeOperand {
		return stub, nil
	}
	operand := stub[len(stub)-len(code)+opcodeSize+1:]
	moved := int64(next + uint64(int32(order.Uint32(operand))) - base - uint64(len(stub)))
	if moved < math.MinInt32 || moved > math.MaxInt32 {
		return nil, errImmovable
	}
	order.PutUint32(operand, uint32(moved))
	return stub, nil
}
