package header

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// callSpec is the C form of event.Spec. Variants follow the calls in one array.
type callSpec struct {
	RequiredFeatures uint32 // without which the call is unsupported
	Flags            uint32
	ArgumentCount    uint8
	Error            uint8
	BufferCount      uint8
	SelectorArgument uint8
	VariantCount     uint8
	FirstVariant     uint16
	Selector         uint32 // the mask in a multiplexed call, and the value in its variants
	Effects          uint16 // descriptorEffects
	ResultFlags      uint16 // descriptorFlags
	Buffers          [event.MaxBufferCount]event.BufferSpec
}

// addedFlags are the policies of the recording shim that select calls.
var addedFlags = map[event.Flags][]event.Call{
	event.FlagDaemon: {
		unix.SYS_SETSID, unix.SYS_LISTEN, unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_MSGRCV,
		unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_PAUSE, unix.SYS_RT_SIGSUSPEND, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_INOTIFY_ADD_WATCH,
		unix.SYS_POLL, unix.SYS_PPOLL, unix.SYS_SELECT, unix.SYS_PSELECT6, unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2,
	},
	event.FlagMemory: {unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MPROTECT, unix.SYS_MADVISE, unix.SYS_MSYNC},
	event.FlagFork:   {unix.SYS_CLONE, unix.SYS_FORK},
	// Of the variants with FlagBlocking only those of futex get this flag, since Python may wait as it releases its interpreter lock.
	event.FlagPreparatory: {
		unix.SYS_TIME, unix.SYS_CLOCK_GETTIME, unix.SYS_GETTIMEOFDAY, unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_FUTEX, unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK,
		unix.SYS_FSTAT, unix.SYS_LSEEK, unix.SYS_IOCTL, unix.SYS_FCNTL, unix.SYS_EPOLL_CTL, unix.SYS_GETSOCKOPT, unix.SYS_SETSOCKOPT, unix.SYS_GETSOCKNAME,
		unix.SYS_BRK, unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MPROTECT, unix.SYS_MADVISE,
	},
	// Natively the clocks are in the vDSO.
	event.FlagStrict: {unix.SYS_READ, unix.SYS_WRITE, unix.SYS_EXIT, unix.SYS_RT_SIGRETURN, unix.SYS_TIME, unix.SYS_CLOCK_GETTIME, unix.SYS_GETTIMEOFDAY},
}

func addFlags(call event.Call, spec event.Spec) *event.Spec {
	for flag, calls := range addedFlags {
		if slices.Contains(calls, call) && (flag != event.FlagPreparatory || spec.Flags&event.FlagBlocking == 0 || call == unix.SYS_FUTEX) {
			spec.Flags |= flag
		}
	}
	if slices.ContainsFunc(spec.Buffers, func(buffer event.BufferSpec) bool { return buffer.Role == event.RolePath }) {
		spec.Flags |= event.FlagPath
	}
	if spec.Arguments != "" && event.ArgumentType(spec.Arguments[0]) == event.ArgumentDescriptor && call < event.CallSignal {
		spec.Flags |= event.FlagDescriptor
	}
	return &spec
}

func writeCallTable(output *bytes.Buffer) {
	output.WriteString("\n#define CALL_SPECS { \\\n")
	variantIndex := int(event.CallCount)
	for call := range event.CallCount {
		spec := addFlags(call, *call.GetSpec())
		if spec.Name == "" {
			fmt.Fprintf(output, "  [%d] = {.flags = FLAG_UNSUPPORTED}, \\\n", call)
			continue
		}
		writeSpec(output, int(call), &event.Event{Call: call}, spec, variantIndex, spec.SelectorMask)
		for _, variant := range spec.Variants {
			example := &event.Event{Call: call}
			example.Arguments[spec.SelectorArgument] = uint64(variant.Selector)
			writeSpec(output, variantIndex, example, addFlags(call, variant.Spec), 0, variant.Selector)
			variantIndex++
		}
	}
	output.WriteString("}\n")
}

// writeSpec takes an example of the call, which selects the variant.
func getRequiredFeatures(spec *event.Spec) event.Features {
	switch {
	case spec.Flags&event.FlagFutexWrite != 0:
		return event.FeatureFutexWrites
	case spec.Flags&event.FlagAdded != 0:
		return event.FeatureAddedCalls
	default:
		return 0
	}
}

func writeSpec(output *bytes.Buffer, index int, example *event.Event, spec *event.Spec, firstVariant int, selector uint32) {
	if len(spec.Variants) == 0 {
		firstVariant = 0
	}
	effects, created := describeDescriptorEffects(example, spec)
	fmt.Fprintf(output, "  [%d] = {%#x, %#x, %d, %d, %d, %d, %d, %d, %#x, %#x, %#x, {",
		index, getRequiredFeatures(spec), spec.Flags, len(spec.Arguments), spec.Errno,
		len(spec.Buffers), spec.SelectorArgument, len(spec.Variants), firstVariant, selector, encodeBits(effects), encodeBits(created))
	for _, buffer := range spec.Buffers {
		fmt.Fprintf(output, "{%d, %d, %d, %d, %d, %d, %d},", buffer.Direction, buffer.Shape, buffer.Role, buffer.Argument, buffer.CountArgument, buffer.Offset, buffer.Size)
	}
	fmt.Fprintf(output, "}}, /* %s */ \\\n", spec.Name)
}

func writeEthtoolLayouts(output *bytes.Buffer) {
	output.WriteString("\n#define ETHTOOL_LAYOUTS { \\\n")
	for command, layout := range event.EthtoolLayouts {
		if layout.HeaderSize != 0 || command == len(event.EthtoolLayouts)-1 { // the last stands for all higher commands
			fmt.Fprintf(output, "  [%d] = {%d, %d, %d, %d}, \\\n", command, layout.HeaderSize, layout.CountOffset, layout.CountShift, layout.ElementSize)
		}
	}
	output.WriteString("}\n")
}
