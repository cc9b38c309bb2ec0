package display

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// constantName names a value, or one bit of a set of flags.
type constantName struct {
	value uint64
	name  string
}

var (
	familyNames     = []constantName{{unix.AF_UNIX, "AF_UNIX"}, {unix.AF_INET, "AF_INET"}, {unix.AF_INET6, "AF_INET6"}, {unix.AF_NETLINK, "AF_NETLINK"}}
	socketTypeNames = []constantName{{unix.SOCK_STREAM, "SOCK_STREAM"}, {unix.SOCK_DGRAM, "SOCK_DGRAM"}, {unix.SOCK_RAW, "SOCK_RAW"}, {unix.SOCK_SEQPACKET, "SOCK_SEQPACKET"}}
	socketFlagNames = []constantName{{unix.SOCK_NONBLOCK, "SOCK_NONBLOCK"}, {unix.SOCK_CLOEXEC, "SOCK_CLOEXEC"}}
	shutdownNames   = []constantName{{unix.SHUT_RD, "SHUT_RD"}, {unix.SHUT_WR, "SHUT_WR"}, {unix.SHUT_RDWR, "SHUT_RDWR"}}
	openModeNames   = []constantName{{unix.O_RDONLY, "O_RDONLY"}, {unix.O_WRONLY, "O_WRONLY"}, {unix.O_RDWR, "O_RDWR"}}
	openFlagNames   = []constantName{{unix.O_CREAT, "O_CREAT"}, {unix.O_EXCL, "O_EXCL"}, {unix.O_NOCTTY, "O_NOCTTY"}, {unix.O_TRUNC, "O_TRUNC"},
		{unix.O_APPEND, "O_APPEND"}, {unix.O_NONBLOCK, "O_NONBLOCK"}, {unix.O_DIRECTORY, "O_DIRECTORY"}, {unix.O_NOFOLLOW, "O_NOFOLLOW"}, {unix.O_CLOEXEC, "O_CLOEXEC"}}
	lockFlagNames = []constantName{{unix.LOCK_SH, "LOCK_SH"}, {unix.LOCK_EX, "LOCK_EX"}, {unix.LOCK_UN, "LOCK_UN"}, {unix.LOCK_NB, "LOCK_NB"}}
	pollFlagNames = []constantName{{unix.POLLIN, "POLLIN"}, {unix.POLLPRI, "POLLPRI"}, {unix.POLLOUT, "POLLOUT"},
		{unix.POLLERR, "POLLERR"}, {unix.POLLHUP, "POLLHUP"}, {unix.POLLNVAL, "POLLNVAL"}}
)

func formatConstant(value uint64, names []constantName) string {
	if index := slices.IndexFunc(names, func(c constantName) bool { return c.value == value }); index >= 0 {
		return names[index].name
	}
	return strconv.FormatUint(value, 10)
}

// formatFlags joins prefix and the names of the bits that are set in value.
func formatFlags(value uint64, names []constantName, prefix ...string) string {
	for _, flag := range names {
		if value&flag.value != 0 {
			prefix, value = append(prefix, flag.name), value&^flag.value
		}
	}
	if value != 0 || len(prefix) == 0 {
		prefix = append(prefix, fmt.Sprintf("%#x", value))
	}
	return strings.Join(prefix, "|")
}

// formatArgument formats an argument that has no recorded buffer, or returns "" to omit it.
func formatArgument(entry *event.Event, index int, argumentType event.ArgumentType) string {
	const socketTypeMask = 0xf
	value := entry.Arguments[index]
	isArgument := func(call event.Call, argumentIndex int) bool { return entry.Call == call && index == argumentIndex }
	switch {
	case isArgument(unix.SYS_SOCKET, 0), isArgument(unix.SYS_SOCKETPAIR, 0):
		return formatConstant(value, familyNames)
	case isArgument(unix.SYS_SOCKET, 1), isArgument(unix.SYS_SOCKETPAIR, 1):
		return formatFlags(value&^socketTypeMask, socketFlagNames, formatConstant(value&socketTypeMask, socketTypeNames))
	case isArgument(unix.SYS_OPEN, 1), isArgument(unix.SYS_OPENAT, 2):
		return formatFlags(value&^unix.O_ACCMODE, openFlagNames, formatConstant(value&unix.O_ACCMODE, openModeNames))
	case isArgument(unix.SYS_SHUTDOWN, 1):
		return formatConstant(value, shutdownNames)
	case isArgument(unix.SYS_FLOCK, 1):
		return formatFlags(value, lockFlagNames)
	case isArgument(unix.SYS_KILL, 1), isArgument(unix.SYS_TGKILL, 2):
		return GetSignalName(syscall.Signal(value))
	case argumentType == event.ArgumentIgnored:
		return ""
	case argumentType == event.ArgumentDescriptor && int64(value) == unix.AT_FDCWD:
		return "AT_FDCWD"
	case argumentType != event.ArgumentPointer && argumentType != event.ArgumentAddress:
		return strconv.FormatInt(int64(value), 10)
	case value == 0:
		return "NULL"
	case argumentType == event.ArgumentAddress:
		return fmt.Sprintf("%#x", value)
	default:
		return "..."
	}
}

// formatStruct formats memory in a layout of the kernel.
func formatStruct(call event.Call, spec event.BufferSpec, content []byte) string {
	const timespecSize, maxHexSize = 16, 16
	getInt := func(offset int) int32 { return int32(binary.LittleEndian.Uint32(content[offset:])) }
	getLong := func(offset int) time.Duration { return time.Duration(binary.LittleEndian.Uint64(content[offset:])) }
	hasTimeval := call == unix.SYS_SELECT || call == unix.SYS_GETTIMEOFDAY
	hasTimespec := call.GetEffects().Timeout.Unit == time.Nanosecond || call == unix.SYS_CLOCK_GETTIME
	switch {
	case call == event.CallCipherKey, call == event.CallAESKey:
		return masking.Mask
	case spec.Shape == event.ShapeDescriptorSet:
		return formatDescriptorSet(content)
	case call.GetEffects().Wait == event.WaitPoll && spec.Argument == 0:
		return formatPollArray(content)
	case hasTimeval && len(content) == timespecSize:
		return fmt.Sprintf("%d.%06ds", getLong(0), getLong(8))
	case hasTimespec && len(content) == timespecSize:
		return fmt.Sprintf("%d.%09ds", getLong(0), getLong(8))
	case call == unix.SYS_WAIT4 && len(content) == 4:
		return "[" + FormatWaitStatus(int64(getInt(0))) + "]"
	case (call == unix.SYS_PIPE || call == unix.SYS_PIPE2 || call == unix.SYS_SOCKETPAIR) && len(content) == 8:
		return fmt.Sprintf("[%d, %d]", getInt(0), getInt(4))
	case len(content) == 4:
		return fmt.Sprintf("[%d]", getInt(0))
	case len(content) <= maxHexSize:
		return fmt.Sprintf("{%x}", content)
	default:
		return fmt.Sprintf("{%d bytes}", len(content))
	}
}

func formatDescriptorSet(content []byte) string {
	var descriptors []string
	for descriptor := range len(content) * 8 {
		if content[descriptor/8]&(1<<(descriptor%8)) != 0 {
			descriptors = append(descriptors, strconv.Itoa(descriptor))
		}
	}
	return "[" + strings.Join(descriptors, " ") + "]"
}

func formatPollArray(content []byte) string {
	const pollfdSize = 8
	var elements []string
	for ; len(content) >= pollfdSize; content = content[pollfdSize:] {
		text := fmt.Sprintf("{fd=%d, events=%s", int32(binary.LittleEndian.Uint32(content)),
			formatFlags(uint64(binary.LittleEndian.Uint16(content[4:])), pollFlagNames))
		if returnedEvents := binary.LittleEndian.Uint16(content[6:]); returnedEvents != 0 {
			text += ", revents=" + formatFlags(uint64(returnedEvents), pollFlagNames)
		}
		elements = append(elements, text+"}")
	}
	return "[" + strings.Join(elements, ", ") + "]"
}
