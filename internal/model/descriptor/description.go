// Package descriptor reconstructs a process's file descriptor table from its events.
//
// A Table maps descriptor numbers to open file descriptions, as the kernel does.
// Descriptions are immutable: when a socket is bound or connected, the table replaces
// its Description with a copy that has the same ID. A caller may therefore keep a
// Description, and the tables of a parent and its child may be used concurrently.
package descriptor

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"
)

// Kind is the type of the object behind a description.
type Kind uint8

// The kinds of description.
const (
	KindOther     Kind = iota // eventfd, timerfd, inotify and the like
	KindFile                  // a regular file
	KindDirectory             // a directory
	KindDevice                // a character or block device, such as a terminal
	KindPipe                  // one end of a pipe, or a FIFO
	KindSocket                // a socket of any family
	KindEpoll                 // an epoll instance
)

// The values of Description.Path for an eventfd and a signalfd, as in /proc/self/fd.
const (
	EventCounterPath = "anon_inode:[eventfd]"
	SignalQueuePath  = "anon_inode:[signalfd]"
)

// Stream says which of the script's inherited standard streams a description is.
type Stream uint8

// The values of Description.Stream.
const (
	NoStream Stream = iota
	Stdin
	Stdout
	Stderr
)

// ID identifies a description within a recording. It is preserved by dup, fork and
// exec, and by reopening a pipe, device or standard stream through /dev/fd.
type ID struct {
	// Access is the access that created the description, or 0 if the script inherited it.
	Access uint64
	// Process is the index of the process that created or first inherited it.
	Process int32 `snapshot:"process"`
	// Ordinal is 1 for the second descriptor of pipe and socketpair, the descriptor
	// number for an inherited description, negative for the slave that TIOCGPTPEER opened, and otherwise 0.
	Ordinal int32
}

// Description is an open file description.
type Description struct {
	ID     ID
	Kind   Kind
	Stream Stream
	// outputOfStdin is, for Stdin, the output stream that is the same terminal or socket.
	outputOfStdin Stream
	// IsPair marks the ends of pipe and socketpair, whose IDs differ only in Ordinal.
	IsPair bool
	// pairInode identifies such an end after a gap. Its Inode is 0.
	pairInode uint64
	// Path is the absolute path of a file, or the /proc/self/fd target of an inherited descriptor.
	Path string
	// OpenFlags are the flags of open. A pipe has O_RDONLY or O_WRONLY.
	OpenFlags     int
	Device, Inode uint64
	// IsReceived marks a description from SCM_RIGHTS. A pipe, socket or anonymous inode has KindOther, since nothing but
	// its ReceivedKind is known. The Path of a regular file is "file:[DEVICE:INODE]".
	IsReceived   bool
	ReceivedKind Kind
	// HasLostTransfers says that the description was created in a gap, and may have transferred bytes in it.
	HasLostTransfers bool
	// IsLocked says that the process that opened the description holds a flock on it, or did so at the fork.
	IsLocked bool
	// Terminal is the path of the slave, for both ends of a pseudoterminal that a recorded process opened.
	// A master has it only once the process has asked for its number.
	Terminal         string
	IsTerminalMaster bool
	// ConsoleName is set for a serial port or a slave that was opened by a path, and is the same for every link to it.
	ConsoleName string

	// Family is AF_INET, AF_INET6, AF_UNIX or another address family.
	Family int
	// SocketType is SOCK_STREAM, SOCK_DGRAM or another type, without flags.
	SocketType    int
	Local, Remote Address
	// RemoteZone is the ParseZone of the address that was passed to connect.
	RemoteZone uint32
	IsAccepted bool
	// Protocol is the third argument of socket, and Network the namespace in which that was called.
	Protocol int
	Network  NetworkNamespace
	// MayBroadcast says that SO_BROADCAST has been set.
	MayBroadcast bool
	// PeerPID is the process that connected to an accepted Unix socket.
	PeerPID uint32
}

// GetOutput returns the standard output or error that a write to d reaches, or NoStream. d may be nil.
func (d *Description) GetOutput() Stream {
	switch {
	case d == nil:
		return NoStream
	case d.Stream == Stdin:
		return d.outputOfStdin
	default:
		return d.Stream
	}
}

// IsSocket reports whether d is a socket. d may be nil.
func (d *Description) IsSocket() bool { return d != nil && d.Kind == KindSocket }

// IsDatagram reports whether d is a socket that delivers separate, unordered messages.
func (d *Description) IsDatagram() bool { return d.IsSocket() && d.SocketType == unix.SOCK_DGRAM }

// Address is a comparable socket address. The zero value is an absent or unnamed address.
type Address struct {
	// IP is valid for the Internet families. IPv4-mapped addresses are unmapped.
	IP netip.AddrPort
	// Path names a Unix socket. An abstract name starts with "@".
	Path string
}

// ParseAddress decodes a sockaddr. Other families and truncated input give the zero Address.
func ParseAddress(sockaddr []byte) Address {
	const familySize, inet4Size, inet6Size = 2, 6, 22
	if len(sockaddr) <= familySize {
		return Address{}
	}
	switch family, body := binary.LittleEndian.Uint16(sockaddr), sockaddr[familySize:]; {
	case family == unix.AF_INET && len(body) >= inet4Size:
		return Address{IP: netip.AddrPortFrom(netip.AddrFrom4([4]byte(body[2:])), binary.BigEndian.Uint16(body))}
	case family == unix.AF_INET6 && len(body) >= inet6Size:
		return Address{IP: netip.AddrPortFrom(netip.AddrFrom16([16]byte(body[6:])).Unmap(), binary.BigEndian.Uint16(body))}
	case family == unix.AF_UNIX && body[0] == 0:
		return Address{Path: "@" + string(body[1:])}
	case family == unix.AF_UNIX:
		path, _, _ := bytes.Cut(body, []byte{0})
		return Address{Path: string(path)}
	default:
		return Address{}
	}
}

// ParseZone returns the interface index of the sockaddr of a link-local IPv6 address, and otherwise 0. Only its own host
// knows that index, so it is no part of an Address.
func ParseZone(sockaddr []byte) uint32 {
	const scopeOffset = 24
	if len(sockaddr) < unix.SizeofSockaddrInet6 {
		return 0
	}
	if address := ParseAddress(sockaddr).IP.Addr(); !address.Is6() || !address.IsLinkLocalUnicast() {
		return 0
	}
	return binary.LittleEndian.Uint32(sockaddr[scopeOffset:])
}

// IsZero reports whether the address is absent or unnamed.
func (a Address) IsZero() bool { return a == Address{} }

// String returns HOST:PORT or the unescaped socket path.
func (a Address) String() string {
	if a.IP.IsValid() {
		return a.IP.String()
	}
	return a.Path
}

func getKindOfMode(mode uint32) Kind {
	switch mode & unix.S_IFMT {
	case unix.S_IFREG:
		return KindFile
	case unix.S_IFDIR:
		return KindDirectory
	case unix.S_IFCHR, unix.S_IFBLK:
		return KindDevice
	case unix.S_IFIFO:
		return KindPipe
	case unix.S_IFSOCK:
		return KindSocket
	default:
		return KindOther
	}
}

// GetPipeInode returns the inode of an unnamed pipe, whether the script created or inherited it, and otherwise 0.
func (d *Description) GetPipeInode() uint64 {
	switch {
	case d.Kind != KindPipe:
		return 0
	case strings.HasPrefix(d.Path, "pipe:[") && !d.IsPair:
		return d.Inode
	default:
		return d.pairInode
	}
}
