package launch

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ExitNotRecorded is the exit status of record's own failures, as in env(1).
const ExitNotRecorded = 125

const (
	messagePrefix = "reprise: "
	standardError = 2
)

// ReportRefusal writes the concatenated parts to the terminal, or else to syslog: the command's
// caller may parse a redirected standard error, which is the last resort. It also runs before
// the Go runtime has started; see entry.go.
func ReportRefusal(parts ...string) {
	var attributes unix.Termios
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, standardError, unix.TCGETS, uintptr(unsafe.Pointer(&attributes)))
	if errno == 0 || !writeSyslog(parts) {
		writeMessage(standardError, messagePrefix, parts...)
	}
}

func writeSyslog(parts []string) (isWritten bool) {
	const userWarning = "<12>"
	if ProbeCalls(unix.SYS_SOCKET, unix.SYS_CONNECT) == CallFatal {
		return false
	}
	address := unix.RawSockaddrUnix{Family: unix.AF_UNIX}
	for index, character := range "/dev/log" {
		address.Path[index] = int8(character)
	}
	descriptor, _, errno := unix.RawSyscall(unix.SYS_SOCKET, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if errno != 0 {
		return false
	}
	_, _, errno = unix.RawSyscall(unix.SYS_CONNECT, descriptor, uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address))
	isWritten = errno == 0 && writeMessage(int(descriptor), userWarning+messagePrefix, parts...)
	unix.RawSyscallNoError(unix.SYS_CLOSE, descriptor, 0, 0)
	return isWritten
}

// writeMessage writes one line, which it truncates to the size of an atomic write to a pipe.
func writeMessage(descriptor int, prefix string, parts ...string) (isWritten bool) {
	var line [4096]byte
	size := copy(line[:], prefix)
	for _, part := range parts {
		size += copy(line[size:len(line)-1], part)
	}
	line[size] = '\n'
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&line)), uintptr(size+1))
	return errno == 0
}
