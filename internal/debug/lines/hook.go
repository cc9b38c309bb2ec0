package lines

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/cpython"
	"reprise/internal/replay"
	"reprise/internal/replay/shm"
)

// hook_amd64.s uses these constants, and the offsets of the fields of hookState and record.
//
//nolint:unused // the linter does not read assembly
const (
	trapCall             = replay.TrapCall
	futexCall            = unix.SYS_FUTEX
	futexWait, futexWake = 0, 1
	selectorOffset       = unsafe.Offsetof(shm.Thread{}.IsInScript)
)

const (
	wordSize = 8
	// savedSize covers the 15 registers that a hook saves, and its return address.
	savedSize = 16 * wordSize
	// maxHookSize exceeds the size of each function of hook_amd64.s.
	maxHookSize = 512
	// hookStackSize leaves room for signal frames.
	hookStackSize = 256 << 10
	pageSize      = 4096
	// skipCountOffset locates, from the top of that stack, the number of instructions that will not reach the dispatch hook.
	skipCountOffset = 2 * wordSize
)

// The bases of a location: the frame, the registers as a hook saves them, and the script's stack pointer.
const (
	baseFrame = iota
	baseRegisters
	baseStack
)

// location is where a word is during a hook.
type location struct{ base, offset uint64 }

// hookState starts the memory that the hooks share with the worker. Records fill the rest. Replayed code can
// overwrite all of it, so the worker trusts none of it.
type hookState struct {
	// count is the number of instructions that thread has begun before the event with the index event.
	count, event  uint64
	thread, depth uint32
	// frame is that of the last record, and depth the length of its stack.
	frame uint64
	// The dispatch hook makes trapCall when count reaches stopCount.
	stopCount uint64
	// cursor is the address of the next record. The hook flushes when that reaches limit, and writes no record if limit is 0.
	cursor, limit uint64
	// freedCode is the code object whose deallocation causes the flush, or 0.
	freedCode                    uint64
	hookDoorbell, workerDoorbell uint64

	// These describe the interpreter. See layout.
	getThreadState, frameHolderOffset, frameOffset, callerOffset, codeOffset uint64
	instructionBase, instructionOffset, previousOffset                       uint64
}

// record describes one bytecode instruction that is about to run.
type record struct {
	count, event  uint64
	thread, depth uint32
	frame, code   uint64
	// instruction is an address or, before Python 3.11, holds f_lasti in its low half.
	instruction uint64
	// previous is, since Python 3.11, an address within the last instruction that the frame has run.
	previous uint64
}

const (
	stateSize  = uint64(unsafe.Sizeof(hookState{}))
	recordSize = uint64(unsafe.Sizeof(record{}))
)

func getHookCode() (dispatch, deallocation *[maxHookSize]byte)

// encodeMarker returns the first three fields of a hookState.
func encodeMarker(position Position, thread uint32) []byte {
	order := binary.LittleEndian
	return order.AppendUint32(order.AppendUint64(order.AppendUint64(make([]byte, 0, 3*wordSize), position.Count), position.Event), thread)
}

// hookArea is the private memory of the hooks in a replica: their stack, a page that starts with three words for the thunks, and code.
// The script's own stack must stay as it was recorded, because calls pass uninitialized bytes of it.
type hookArea struct {
	stackTop uint64
	code     []byte
}

func (a *hookArea) getCodeAddress() uint64 { return a.stackTop + pageSize }

func (a *hookArea) getEndAddress() uint64 { return a.getCodeAddress() + uint64(len(a.code)) }

func (a *hookArea) appendRelative(target uint64, opcode ...byte) {
	a.code = append(a.code, opcode...)
	a.code = binary.LittleEndian.AppendUint32(a.code, uint32(target-a.getCodeAddress()-uint64(len(a.code)+4)))
}

// appendJump prefers a direct jump, which needs no prediction.
func (a *hookArea) appendJump(target uint64) {
	const directSize = 5
	if distance := int64(target - a.getEndAddress() - directSize); distance == int64(int32(distance)) {
		a.appendRelative(target, 0xe9) // jmp target
	} else {
		a.code = binary.LittleEndian.AppendUint64(append(a.code, 0xff, 0x25, 0, 0, 0, 0), target) // jmp *0(%rip)
	}
}

// addThunks returns, for each of targets, the address of a thunk that calls hook and then jumps there.
// With isSkippable, it first decrements the word at skipCountOffset, and calls hook only if that is negative.
func (a *hookArea) addThunks(targets []uint64, hook uint64, isSkippable bool) (thunks []uint64) {
	for _, target := range targets {
		entry := a.getEndAddress()
		a.appendRelative(a.stackTop, 0x48, 0x89, 0x25) // mov %rsp, stackTop(%rip)
		a.appendRelative(a.stackTop, 0x48, 0x8d, 0x25) // lea stackTop(%rip), %rsp
		a.appendRelative(hook, 0xe8)                   // call hook
		a.code = append(a.code, 0x5c)                  // pop %rsp
		a.appendJump(target)
		if isSkippable {
			call := entry
			entry = a.getEndAddress()
			a.appendRelative(a.stackTop+skipCountOffset, 0x48, 0xff, 0x0d) // decq skipCount(%rip)
			a.appendRelative(call, 0x0f, 0x88)                             // js call
			a.appendJump(target)
		}
		thunks = append(thunks, entry)
	}
	return thunks
}

// installHooks patches the interpreter in a replica, and returns the top of the hooks' stack.
func installHooks(replica *replay.Replica, python *interpreter, stateAddress uint64) (stackTop uint64, err error) {
	const areaSize = hookStackSize + 8*pageSize
	memory := &memoryReader{replica: replica}
	dispatch, deallocation := getHookCode()
	area := &hookArea{stackTop: replica.Allocate(areaSize) + hookStackSize, code: slices.Concat(dispatch[:], deallocation[:])}
	for index, patched := range []struct{ address, pointerCount uint64 }{
		{python.base + python.tableOffset, cpython.OpcodeCount},
		{python.getDeallocatorAddress(), 1},
	} {
		targets := memory.readWords(patched.address, patched.pointerCount)
		thunks := area.addThunks(targets, area.getCodeAddress()+uint64(index)*maxHookSize, index == 0)
		replica.ReplacePointers(patched.address, targets, thunks)
	}
	replica.WriteMemory(area.stackTop+wordSize, binary.LittleEndian.AppendUint64(nil, stateAddress))
	replica.WriteMemory(area.getCodeAddress(), area.code)
	return area.stackTop, memory.err
}
