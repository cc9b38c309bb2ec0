package edit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// A setting is what a call passes to the kernel and the recording does not hold, such as the mode of open or
// the value of setsockopt. It leaves out addresses and padding, which differ after any edit.

// Caller is the state of a thread at a call.
type Caller struct {
	// Registers are the arguments before event.Normalize.
	Registers [event.MaxArgumentCount]uint64
	// ReadMemory returns size bytes, of which the unreadable ones are 0.
	ReadMemory func(address, size uint64) []byte
}

// SettingReader returns the setting of a call.
type SettingReader func(*Caller) []byte

const maxSettingSize = 4096

func selectRegister(argument int) SettingReader {
	return func(c *Caller) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(c.Registers[argument])) }
}

// selectFields takes pairs of an offset and a size in the structure that argument points to.
func selectFields(argument int, fields ...uint64) SettingReader {
	return func(c *Caller) (setting []byte) {
		for index := 0; index < len(fields) && c.Registers[argument] != 0; index += 2 {
			setting = append(setting, c.ReadMemory(c.Registers[argument]+fields[index], min(fields[index+1], maxSettingSize))...)
		}
		return setting
	}
}

func selectString(argument int, offset, maxSize uint64) SettingReader {
	return func(c *Caller) []byte {
		text, _, _ := bytes.Cut(selectFields(argument, offset, maxSize)(c), []byte{0})
		return append(text, 0)
	}
}

func joinSettings(readers ...SettingReader) SettingReader {
	return func(c *Caller) (setting []byte) {
		for _, read := range readers {
			setting = append(setting, read(c)...)
		}
		return setting
	}
}

// FindSettingReader returns nil if a recorded Entry or input has no setting.
func FindSettingReader(call *event.Event) SettingReader {
	const timeSize, timerSize, limitSize, maskSize, offsetSize = 16, 32, 16, 8, 8
	switch arguments := &call.Arguments; call.Call {
	case unix.SYS_OPEN, unix.SYS_MQ_OPEN:
		return selectMode(arguments, 1)
	case unix.SYS_OPENAT:
		return selectMode(arguments, 2)
	case unix.SYS_SETSOCKOPT:
		const maxPlainSize = 20 // larger values have padding
		hasAddress := arguments[1] == unix.SOL_SOCKET && (arguments[2] == unix.SO_ATTACH_FILTER || arguments[2] == unix.SO_ATTACH_REUSEPORT_CBPF)
		if arguments[1] == unix.IPPROTO_TCP && (arguments[2] == unix.TCP_MD5SIG || arguments[2] == unix.TCP_MD5SIG_EXT) {
			return readSignatureKey
		}
		if !hasAddress && arguments[4] <= maxPlainSize {
			return selectFields(3, 0, arguments[4])
		}
	case unix.SYS_RT_SIGACTION:
		if arguments[1] != 0 {
			return readDisposition
		}
	case unix.SYS_RT_SIGPROCMASK:
		if arguments[1] != 0 {
			return selectFields(1, 0, maskSize)
		}
	case unix.SYS_RT_SIGTIMEDWAIT:
		return joinSettings(selectFields(0, 0, maskSize), selectFields(2, 0, timeSize))
	case unix.SYS_SIGNALFD, unix.SYS_SIGNALFD4:
		return selectFields(1, 0, maskSize)
	case unix.SYS_SETITIMER, unix.SYS_UTIMES:
		return selectFields(1, 0, timerSize)
	case unix.SYS_TIMER_SETTIME, unix.SYS_TIMERFD_SETTIME, unix.SYS_FUTIMESAT:
		return selectFields(2, 0, timerSize)
	case unix.SYS_UTIMENSAT:
		return readFileTimes
	case unix.SYS_UTIME, unix.SYS_CLOCK_SETTIME:
		return selectFields(1, 0, timeSize)
	case unix.SYS_SETTIMEOFDAY:
		return selectFields(0, 0, timeSize)
	case unix.SYS_SENDFILE:
		return selectFields(2, 0, offsetSize)
	case unix.SYS_SPLICE:
		return joinSettings(selectFields(1, 0, offsetSize), selectFields(3, 0, offsetSize))
	case unix.SYS_SETRLIMIT:
		return selectFields(1, 0, limitSize)
	case unix.SYS_PRLIMIT64:
		return selectFields(2, 0, limitSize)
	case unix.SYS_SETHOSTNAME, unix.SYS_SETDOMAINNAME:
		return selectFields(0, 0, arguments[1])
	case unix.SYS_SETGROUPS:
		return selectFields(1, 0, 4*arguments[0])
	case unix.SYS_SCHED_SETAFFINITY:
		return selectFields(2, 0, arguments[1])
	case unix.SYS_SCHED_SETSCHEDULER:
		return selectFields(2, 0, 4)
	case unix.SYS_SCHED_SETPARAM:
		return selectFields(1, 0, 4)
	case unix.SYS_SCHED_SETATTR:
		return selectFields(1, 4, 20) // policy, flags, nice value and priority
	case unix.SYS_MOUNT:
		return joinSettings(selectString(0, 0, maxSettingSize), selectString(2, 0, maxSettingSize), selectString(4, 0, maxSettingSize))
	case unix.SYS_SEMCTL:
		if setValue := uint64(16); arguments[2]&0xff == setValue {
			return selectRegister(3)
		}
	case unix.SYS_PRCTL:
		switch arguments[0] {
		case unix.PR_SET_PDEATHSIG, unix.PR_SET_DUMPABLE, unix.PR_SET_KEEPCAPS, unix.PR_CAPBSET_DROP, unix.PR_SET_SECUREBITS, unix.PR_SET_CHILD_SUBREAPER:
			return selectRegister(1)
		}
	case unix.SYS_IOCTL:
		return findControlReader(uint32(arguments[1]))
	}
	return nil
}

func selectMode(arguments *[event.MaxArgumentCount]uint64, flagsArgument int) SettingReader {
	if flags := arguments[flagsArgument]; flags&unix.O_CREAT == 0 && flags&unix.O_TMPFILE != unix.O_TMPFILE {
		return nil
	}
	return selectRegister(flagsArgument + 1)
}

// readSignatureKey returns the peer's IP address, the flags, the prefix length and the key of a struct tcp_md5sig.
func readSignatureKey(c *Caller) []byte {
	var value unix.TCPMD5Sig
	_, _ = binary.Decode(c.ReadMemory(c.Registers[3], uint64(binary.Size(value))), binary.LittleEndian, &value) // the sizes are equal
	address := value.Addr.Data[2:6]
	if value.Addr.Family == unix.AF_INET6 {
		address = value.Addr.Data[6:22]
	}
	if c.Registers[2] == unix.TCP_MD5SIG {
		value.Flags, value.Prefixlen = 0, 0
	}
	// A divergence prints the setting, so that has only a digest of the key.
	digest := sha256.Sum256(value.Key[:min(int(value.Keylen), len(value.Key))])
	return slices.Concat(address, []byte{value.Flags, value.Prefixlen}, digest[:4])
}

// ReadFutexTimeout is the SettingReader of a futex wait. FindSettingReader omits it, since the waits of threads may differ.
func ReadFutexTimeout(c *Caller) []byte { return selectFields(3, 0, 16)(c) }

// readDisposition returns SIG_DFL or SIG_IGN, or for a handler 2 and its flags.
func readDisposition(c *Caller) []byte {
	const firstHandler, flagsOffset = 2, 8
	action := c.ReadMemory(c.Registers[1], flagsOffset+4)
	if binary.LittleEndian.Uint64(action) < firstHandler {
		return action[:1]
	}
	return append([]byte{firstHandler}, action[flagsOffset:]...)
}

// readFileTimes clears the seconds that the kernel ignores.
func readFileTimes(c *Caller) []byte {
	times := selectFields(2, 0, 32)(c)
	for instant := range slices.Chunk(times, 16) {
		if nanoseconds := binary.LittleEndian.Uint64(instant[8:]); nanoseconds == unix.UTIME_NOW || nanoseconds == unix.UTIME_OMIT {
			clear(instant[:8])
		}
	}
	return times
}

func findControlReader(request uint32) SettingReader {
	const argument, terminalSize, addressSize = 2, 36, 8
	selectInterface := func(size uint64) SettingReader {
		return joinSettings(selectString(argument, 0, unix.IFNAMSIZ), selectFields(argument, unix.IFNAMSIZ, size))
	}
	switch request {
	case event.IoctlSetNonblocking, event.IoctlSetAsync, unix.FS_IOC_SETFLAGS, unix.TIOCSWINSZ, unix.TIOCSPGRP, unix.TIOCSPTLCK, unix.TIOCPKT,
		unix.TIOCMSET, unix.TIOCMBIS, unix.TIOCMBIC, unix.TIOCSETD:
		return selectFields(argument, 0, 4)
	case unix.TIOCSTI:
		return selectFields(argument, 0, 1)
	case unix.TCSETS, unix.TCSETSW, unix.TCSETSF:
		return selectFields(argument, 0, terminalSize)
	case unix.TCSETS2, unix.TCSETSW2, unix.TCSETSF2:
		return selectFields(argument, 0, terminalSize+8)
	case unix.TCFLSH, unix.TCXONC, unix.TCSBRK, unix.TCSBRKP, unix.TIOCSIG, unix.FICLONE, unix.TUNSETPERSIST, unix.TUNSETOWNER, unix.TUNSETGROUP:
		return selectRegister(argument)
	case unix.SIOCBRADDBR, unix.SIOCBRDELBR:
		return selectInterface(0)
	case unix.SIOCSIFFLAGS, unix.TUNSETIFF:
		return selectInterface(2)
	case unix.SIOCSIFMTU, unix.SIOCSIFTXQLEN, unix.SIOCBRADDIF, unix.SIOCBRDELIF:
		return selectInterface(4)
	case unix.SIOCSIFHWADDR, unix.SIOCADDMULTI, unix.SIOCDELMULTI:
		return selectInterface(addressSize)
	case unix.SIOCSIFADDR, unix.SIOCSIFDSTADDR, unix.SIOCSIFBRDADDR, unix.SIOCSIFNETMASK:
		return joinSettings(selectInterface(0), selectFields(argument, unix.IFNAMSIZ+4, 4))
	case unix.SIOCSIFNAME:
		return joinSettings(selectInterface(0), selectString(argument, unix.IFNAMSIZ, unix.IFNAMSIZ))
	case unix.SIOCADDRT, unix.SIOCDELRT:
		return selectFields(argument, 12, 4, 28, 4, 44, 4) // destination, gateway and mask
	default:
		return nil
	}
}
