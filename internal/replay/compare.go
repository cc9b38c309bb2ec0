package replay

import (
	"bytes"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// splitPaths separates the buffers that the call of an input read, which are all paths, from the others.
func splitPaths(buffers event.Buffers) (paths, others event.Buffers) {
	others = buffers
	for role, _, rest, ok := others.Cut(); ok && role == event.RolePath; role, _, rest, ok = rest.Cut() {
		others = rest
	}
	return buffers[:len(buffers)-len(others)], others
}

// isEqualCall reports whether the script's call is the recorded Entry or input.
func isEqualCall(recorded, actual *event.Event, ignoresAddresses bool) bool {
	if recorded.Call != actual.Call {
		return false
	}
	if recorded.Arguments != actual.Arguments && !hasEqualArguments(recorded, actual, ignoresAddresses) {
		return false
	}
	expected := recorded.Buffers
	if recorded.Kind == event.KindInput {
		expected, _ = splitPaths(expected)
	}
	return bytes.Equal(expected, actual.Buffers) || hasEquivalentBuffers(recorded, expected, actual.Buffers)
}

func hasEqualArguments(recorded, actual *event.Event, ignoresAddresses bool) bool {
	if recorded.Call == unix.SYS_IO_URING_SETUP { // up to release 0.4.0 it was recorded without its pointer
		return true
	}
	// The registers that an unsupported call or cpuid does not use hold arbitrary values, and a fault's frame depends on the processor.
	ignoresAddresses = ignoresAddresses || recorded.Call == event.CallUnsupported || recorded.Call == event.CallInstruction || recorded.Call == event.CallFault
	for index, argumentType := range []byte(recorded.GetSpec().Arguments) {
		if recorded.Arguments[index] != actual.Arguments[index] && (!ignoresAddresses || event.ArgumentType(argumentType) != event.ArgumentAddress) {
			return false
		}
	}
	return true
}

func hasEquivalentBuffers(recorded *event.Event, expected, actual event.Buffers) bool {
	for index := 0; len(expected) > 0; index++ {
		expectedRole, expectedContent, expectedRest, isExpectedValid := expected.Cut()
		actualRole, actualContent, actualRest, isActualValid := actual.Cut()
		if !isExpectedValid || !isActualValid || expectedRole != actualRole ||
			!bytes.Equal(removePadding(recorded, index, expectedRole, expectedContent), removePadding(recorded, index, actualRole, actualContent)) {
			return false
		}
		expected, actual = expectedRest, actualRest
	}
	return len(actual) == 0
}

// removePadding returns the bytes of a buffer that the kernel reads. Programs need not
// initialize the others. index counts the buffers of the call.
func removePadding(recorded *event.Event, index int, role event.Role, content []byte) []byte {
	switch call := recorded.Call; {
	case role == event.RolePeerAddress:
		return trimAddress(content)
	case role == event.RoleControl:
		return trimControl(content)
	case role != event.RoleStruct:
		return content
	case index == 0 && (call == unix.SYS_POLL || call == unix.SYS_PPOLL):
		const entrySize, requestSize = 8, 6
		var requests []byte
		for entry := range slices.Chunk(content, entrySize) {
			requests = append(requests, entry[:min(len(entry), requestSize)]...)
		}
		return requests
	case call == unix.SYS_EPOLL_CTL && recorded.Arguments[1] == unix.EPOLL_CTL_DEL:
		return nil
	case call == unix.SYS_EPOLL_CTL:
		return content[:min(len(content), 4)] // the events precede a pointer or an uninitialized union
	case call == unix.SYS_FCNTL && len(content) >= 24:
		return slices.Concat(content[:4], content[8:24]) // struct flock: type and whence, start and length
	}
	return content
}

func trimAddress(address []byte) []byte {
	const familySize, inet4Size = 2, 8
	if len(address) <= familySize {
		return address
	}
	switch binary.LittleEndian.Uint16(address) {
	case unix.AF_INET:
		return address[:min(len(address), inet4Size)]
	case unix.AF_UNIX:
		if pathSize := bytes.IndexByte(address[familySize:], 0); pathSize > 0 {
			return address[:familySize+pathSize]
		}
	case unix.AF_UNSPEC:
		return address[:familySize]
	}
	return address
}

func trimControl(control []byte) []byte {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil {
		return control
	}
	var trimmed []byte
	for _, message := range messages {
		trimmed = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(trimmed, uint32(message.Header.Level)), uint32(message.Header.Type))
		trimmed = append(trimmed, message.Data...)
	}
	return trimmed
}
