package eventtest

import (
	"encoding/binary"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

const receiveCapacity = 65536

// EncodeAddress returns the sockaddr of "IP:PORT". A path, "@NAME" or "" is a Unix
// socket address in the file system, in the abstract namespace, or unnamed.
func EncodeAddress(address string) []byte {
	switch {
	case address == "":
		return []byte{unix.AF_UNIX, 0}
	case strings.HasPrefix(address, "/"):
		return append([]byte{unix.AF_UNIX, 0}, address+"\x00"...)
	case strings.HasPrefix(address, "@"):
		return append([]byte{unix.AF_UNIX, 0, 0}, address[1:]...)
	}
	parsed := netip.MustParseAddrPort(address)
	encoded := make([]byte, unix.SizeofSockaddrInet6)
	binary.BigEndian.PutUint16(encoded[2:], parsed.Port())
	if parsed.Addr().Is4() {
		encoded[0] = unix.AF_INET
		copy(encoded[4:], parsed.Addr().AsSlice())
		return encoded[:unix.SizeofSockaddrInet4]
	}
	encoded[0] = unix.AF_INET6
	copy(encoded[8:], parsed.Addr().AsSlice())
	return encoded
}

// OpenSocket adds a socket call that returns descriptor.
func (p *Process) OpenSocket(descriptor, family, socketType int) *Process {
	return p.EnterAccess(unix.SYS_SOCKET, nil, family, socketType).ExitAccess(descriptor, nil)
}

func (p *Process) addAddressCall(call event.Call, descriptor, socketType int, localAddress, givenAddress string) *Process {
	local, given := EncodeAddress(localAddress), EncodeAddress(givenAddress)
	p.localAddresses[descriptor] = local
	return p.OpenSocket(descriptor, int(given[0]), socketType).
		EnterAccess(call, NewBuffers(event.RolePeerAddress, given), descriptor, 1, len(given)).
		ExitAccess(0, NewBuffers(event.RoleLocalAddress, local))
}

// ConnectSocket adds socket and connect for a stream socket.
func (p *Process) ConnectSocket(descriptor int, localAddress, remoteAddress string) *Process {
	return p.addAddressCall(unix.SYS_CONNECT, descriptor, unix.SOCK_STREAM, localAddress, remoteAddress)
}

// ConnectDatagramSocket adds socket and connect for a datagram socket.
func (p *Process) ConnectDatagramSocket(descriptor int, localAddress, remoteAddress string) *Process {
	return p.addAddressCall(unix.SYS_CONNECT, descriptor, unix.SOCK_DGRAM, localAddress, remoteAddress)
}

// BindDatagramSocket adds socket and bind for a datagram socket.
func (p *Process) BindDatagramSocket(descriptor int, address string) *Process {
	return p.addAddressCall(unix.SYS_BIND, descriptor, unix.SOCK_DGRAM, address, address)
}

// ListenSocket adds socket, bind and listen.
func (p *Process) ListenSocket(descriptor int, address string) *Process {
	return p.addAddressCall(unix.SYS_BIND, descriptor, unix.SOCK_STREAM, address, address).
		EnterAccess(unix.SYS_LISTEN, nil, descriptor, unix.SOMAXCONN).
		ExitAccess(0, NewBuffers(event.RoleLocalAddress, EncodeAddress(address)))
}

// AcceptConnection adds an accept4 on listener that returns descriptor.
func (p *Process) AcceptConnection(listener, descriptor int, localAddress, remoteAddress string) *Process {
	remote := EncodeAddress(remoteAddress)
	buffers := NewBuffers(event.RolePeerAddress, remote).
		Append(event.RoleLocalAddress, EncodeAddress(localAddress)).Append(event.RoleRemoteAddress, remote)
	return p.EnterAccess(unix.SYS_ACCEPT4, nil, listener, 1, 1).ExitAccess(descriptor, buffers)
}

func (p *Process) addOutput(call event.Call, descriptor int, payload string) *Process {
	split := min(len(payload), event.MaxEntryPayload)
	var rest event.Buffers
	if split < len(payload) {
		rest = NewBuffers(event.RolePayloadRest, payload[split:])
	}
	return p.EnterAccess(call, NewBuffers(event.RolePayload, payload[:split]), descriptor, 1, len(payload)).ExitAccess(len(payload), rest)
}

func (p *Process) addInput(call event.Call, descriptor int, payload string) *Process {
	return p.EnterAccess(call, nil, descriptor, 1, max(receiveCapacity, len(payload))).
		ExitAccess(len(payload), NewBuffers(event.RolePayload, payload))
}

// SendPayload adds a sendto without a destination.
func (p *Process) SendPayload(descriptor int, payload string) *Process {
	return p.addOutput(unix.SYS_SENDTO, descriptor, payload)
}

// ReceivePayload adds a recvfrom without a source. An empty payload is the end of the stream.
func (p *Process) ReceivePayload(descriptor int, payload string) *Process {
	return p.addInput(unix.SYS_RECVFROM, descriptor, payload)
}

// WritePayload adds a write.
func (p *Process) WritePayload(descriptor int, payload string) *Process {
	return p.addOutput(unix.SYS_WRITE, descriptor, payload)
}

// ReadPayload adds a read. An empty payload is the end of the file.
func (p *Process) ReadPayload(descriptor int, payload string) *Process {
	return p.addInput(unix.SYS_READ, descriptor, payload)
}

// SendDatagram adds a sendto with a destination, on a socket from BindDatagramSocket.
func (p *Process) SendDatagram(descriptor int, destination, payload string) *Process {
	address := EncodeAddress(destination)
	buffers := NewBuffers(event.RolePayload, payload).Append(event.RolePeerAddress, address)
	return p.EnterAccess(unix.SYS_SENDTO, buffers, descriptor, 1, len(payload), 0, 1, len(address)).
		ExitAccess(len(payload), NewBuffers(event.RoleLocalAddress, p.localAddresses[descriptor]))
}

// ReceiveDatagram adds a recvfrom that returns a source.
func (p *Process) ReceiveDatagram(descriptor int, source, payload string) *Process {
	return p.EnterAccess(unix.SYS_RECVFROM, nil, descriptor, 1, receiveCapacity, 0, 1, 1).
		ExitAccess(len(payload), NewBuffers(event.RolePayload, payload).Append(event.RolePeerAddress, EncodeAddress(source)))
}

// PollDescriptor adds a poll for events (unix.POLLIN and so on) that reports readyEvents; 0 is a timeout.
func (p *Process) PollDescriptor(descriptor, events, readyEvents int) *Process {
	const timeoutMilliseconds = 1000
	return p.EnterAccess(unix.SYS_POLL, NewBuffers(event.RoleStruct, encodeIntegers(descriptor, events)), 1, 1, timeoutMilliseconds).
		ExitAccess(min(readyEvents, 1), NewBuffers(event.RoleStruct, encodeIntegers(descriptor, events|readyEvents<<16)))
}

// OpenFile adds an openat of a regular file. Equal paths have equal inodes.
func (p *Process) OpenFile(descriptor int, path string, flags int) *Process {
	if p.log.inodes[path] == 0 {
		p.log.inodes[path] = uint64(len(p.log.inodes) + 1)
	}
	status, _ := binary.Append(nil, binary.LittleEndian, unix.Stat_t{Dev: 1, Ino: p.log.inodes[path], Nlink: 1, Mode: unix.S_IFREG | 0o644})
	return p.EnterAccess(unix.SYS_OPENAT, NewBuffers(event.RolePath, path), unix.AT_FDCWD, 1, flags).
		ExitAccess(descriptor, NewBuffers(event.RoleFileStatus, status))
}

// LockFile adds a flock with operation unix.LOCK_EX, LOCK_SH or LOCK_UN.
func (p *Process) LockFile(descriptor, operation int) *Process {
	return p.EnterAccess(unix.SYS_FLOCK, nil, descriptor, operation).ExitAccess(0, nil)
}

// CreatePipe adds a pipe2.
func (p *Process) CreatePipe(readDescriptor, writeDescriptor int) *Process {
	return p.EnterAccess(unix.SYS_PIPE2, nil, 1).ExitAccess(0, NewBuffers(event.RoleStruct, encodeIntegers(readDescriptor, writeDescriptor)))
}

// CreateSocketPair adds a socketpair of Unix stream sockets.
func (p *Process) CreateSocketPair(first, second int) *Process {
	return p.EnterAccess(unix.SYS_SOCKETPAIR, nil, unix.AF_UNIX, unix.SOCK_STREAM, 0, 1).
		ExitAccess(0, NewBuffers(event.RoleStruct, encodeIntegers(first, second)))
}

// DuplicateDescriptor adds a dup2.
func (p *Process) DuplicateDescriptor(source, target int) *Process {
	return p.EnterAccess(unix.SYS_DUP2, nil, source, target).ExitAccess(target, nil)
}

// CloseDescriptor adds a close.
func (p *Process) CloseDescriptor(descriptor int) *Process {
	return p.EnterAccess(unix.SYS_CLOSE, nil, descriptor).ExitAccess(0, nil)
}
