package tracer

import (
	"debug/elf"
	"fmt"
	"math"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim"
	"reprise/internal/model/event"
)

var (
	signalCalls = []event.Call{unix.SYS_KILL, unix.SYS_TGKILL}
	// unorderedCalls open objects whose later uses are not traced.
	unorderedCalls = []event.Call{unix.SYS_SEMGET, unix.SYS_SHMGET, unix.SYS_MSGGET, unix.SYS_MQ_OPEN}
)

func isTraced(call event.Call) bool {
	effects := call.GetEffects()
	usesSocket := effects.Descriptor == event.DescriptorConnect || effects.Descriptor == event.DescriptorBind || call.IsAccept() ||
		effects.MessageFlags.Mask != 0
	usesFile := effects.Paths[0] > event.FileText || effects.Paths[1] > event.FileText || effects.File != event.FileNone ||
		call == unix.SYS_FCNTL
	return usesSocket || usesFile || effects.Timeout.Unit != 0 || emulatedCalls[call] != nil || effects.Wait == event.WaitChild ||
		slices.Contains(signalCalls, call) || slices.Contains(unorderedCalls, call)
}

// Offsets in struct seccomp_data.
const numberOffset, addressOffset, argumentOffset, highOffset = 0, 8, 16, 4

var (
	allowCall = unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	traceCall = unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_TRACE}
)

func loadWord(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

func jumpIf(condition uint16, value uint32, skipIfTrue, skipIfFalse int) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_JMP | condition, K: value, Jt: uint8(skipIfTrue), Jf: uint8(skipIfFalse)}
}

// variantFilter restricts the tracing of a call to some values of the bits mask of an argument.
type variantFilter struct {
	argument, mask uint32
	values         []uint32
}

// variantFilters leave out the frequent calls that only query an open file, since each stop costs two context switches.
var variantFilters = map[event.Call]variantFilter{
	unix.SYS_MMAP:       {3, unix.MAP_SHARED, []uint32{unix.MAP_SHARED}},
	unix.SYS_FUTEX:      {1, futexCommandMask, []uint32{futexWait, futexWaitBitset}},
	unix.SYS_LSEEK:      {2, math.MaxUint32, []uint32{unix.SEEK_END}},
	unix.SYS_NEWFSTATAT: {3, unix.AT_EMPTY_PATH, []uint32{0}},
	unix.SYS_FSTAT:      {},
	unix.SYS_FCNTL: {
		1, math.MaxUint32, []uint32{unix.F_SETLK, unix.F_SETLKW, unix.F_GETLK, unix.F_OFD_SETLK, unix.F_OFD_SETLKW, unix.F_OFD_GETLK},
	},
}

// buildCallFilter returns the instructions for one call. They allow it if its buffer lies less than shimSize after
// its instruction, and so in the image of the shim, which has the stack of the first thread. No memory of the script follows that image.
func buildCallFilter(call event.Call, shimSize uint32) (instructions []unix.SockFilter) {
	if variant, hasVariants := variantFilters[call]; hasVariants {
		instructions = append(instructions, loadWord(argumentOffset+variant.argument*wordSize),
			unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: variant.mask})
		for index, value := range variant.values {
			instructions = append(instructions, jumpIf(unix.BPF_JEQ, value, len(variant.values)-index, 0))
		}
		return append(instructions, allowCall, traceCall)
	}
	index := strings.IndexByte(call.GetSpec().Arguments, byte(event.ArgumentPointer))
	if index < 0 || shimSize == 0 || call.GetEffects().Timeout.Unit != 0 {
		return []unix.SockFilter{traceCall}
	}
	pointerOffset, copyToIndex := uint32(argumentOffset+index*wordSize), unix.SockFilter{Code: unix.BPF_MISC | unix.BPF_TAX}
	return []unix.SockFilter{
		loadWord(
			addressOffset + highOffset,
		), copyToIndex, loadWord(pointerOffset + highOffset), jumpIf(unix.BPF_JEQ|unix.BPF_X, 0, 1, 0), traceCall,
		loadWord(addressOffset), copyToIndex, loadWord(pointerOffset), {Code: unix.BPF_ALU | unix.BPF_SUB | unix.BPF_X},
		jumpIf(unix.BPF_JGE, shimSize, 0, 1), traceCall, allowCall,
	}
}

// buildFilter takes a shimSize of 0 for an unrecorded script. That loses the same calls as a recorded one.
// Both lose asynchronous I/O, which the tracer cannot see.
func buildFilter(shimSize uint32) []unix.SockFilter {
	filter := []unix.SockFilter{loadWord(numberOffset)} // package isolation refuses the other calling conventions
	for call := range event.CallSignal {
		_, hasVariants := variantFilters[call]
		isAsynchronous := call == unix.SYS_IO_URING_SETUP || call == unix.SYS_IO_SETUP
		if isAsynchronous || shimSize == 0 && call.GetSpec().Flags&event.FlagDisabled != 0 {
			refusal := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}
			filter = append(filter, jumpIf(unix.BPF_JEQ, uint32(call), 0, 1), refusal)
		} else if hasVariants || isTraced(call) {
			instructions := buildCallFilter(call, shimSize)
			filter = append(append(filter, jumpIf(unix.BPF_JEQ, uint32(call), 0, len(instructions))), instructions...)
		}
	}
	return append(filter, allowCall)
}

// measureShim returns the size of the shim in memory.
func measureShim() (uint32, error) {
	image, err := shim.RecordImage.Open()
	if err != nil {
		return 0, err
	}
	defer image.Close()
	parsed, err := elf.NewFile(image)
	if err != nil {
		return 0, err
	}
	var end uint64
	for _, segment := range parsed.Progs {
		end = max(end, segment.Vaddr+segment.Memsz)
	}
	return uint32(end), nil
}

// InstallFilter makes the calling thread and its descendants stop for their Tracer. It follows isolation.ConfineThread.
func InstallFilter(isRecorded bool) (err error) {
	var shimSize uint32
	if isRecorded {
		if shimSize, err = measureShim(); err != nil {
			return err
		}
	}
	filter := buildFilter(shimSize)
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := unix.RawSyscall(
		unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW,
		uintptr(unsafe.Pointer(&program)),
	)
	if errno != 0 {
		return fmt.Errorf("install the seccomp filter: %w", errno)
	}
	return nil
}
