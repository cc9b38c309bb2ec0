package workers

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// commandName is the source of every connection that no worker made.
const commandName = "command"

// faultMessageCount is well past the TLS handshakes, and well before the end of the load.
const faultMessageCount = 300

// network is a set of TCP proxies on loopback. A partition stops the bytes of some
// directions and keeps the connections open, as lost packets do.
type network struct {
	mutex      sync.Mutex
	hasChanged sync.Cond
	workerPIDs map[string]int // by name
	// isCut is nil without a partition.
	isCut func(from, to string) bool
	// injectFault is called, and cleared, when workers have sent each other faultMessageCount messages.
	injectFault  func()
	messageCount int
	// onHandOff, if not nil, is called for each message that one worker has delivered to another.
	// Workers send each other only counters that have advanced, so each message is progress.
	onHandOff func()
}

func newNetwork(t *testing.T) *network {
	n := &network{workerPIDs: map[string]int{}}
	n.hasChanged.L = &n.mutex
	t.Cleanup(func() { n.setPartition(nil) })
	return n
}

// startWorkerProcess holds the mutex until findSource knows the worker, which connects to the stores at once.
func (n *network) startWorkerProcess(name string, command *exec.Cmd) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := command.Start(); err != nil {
		return err
	}
	n.workerPIDs[name] = command.Process.Pid
	return nil
}

func (n *network) setPartition(isCut func(from, to string) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isCut = isCut
	n.hasChanged.Broadcast()
}

// scheduleFault returns a function that reports whether injectFault has been called.
func (n *network) scheduleFault(injectFault func()) (hasHappened func() bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.injectFault, n.messageCount = injectFault, 0
	return func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.injectFault == nil
	}
}

// startProxy returns the address under which the node at address is reached through the network.
func (n *network) startProxy(t *testing.T, hostAddress, name, address string) string {
	listener, err := net.Listen("tcp", hostAddress+":0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(client, name, address)
		}
	}()
	return listener.Addr().String()
}

func (n *network) serveConnection(client net.Conn, name, address string) {
	source := n.findSource(client)
	server, err := net.Dial("tcp", address)
	if err != nil {
		_ = client.Close()
		return
	}
	go n.forwardBytes(client, server, source, name)
	n.forwardBytes(server, client, name, source)
}

// findPeerInode returns the inode of the other end of a loopback connection, or 0. It asks
// sock_diag(7), because reading /proc/net/tcp takes seconds on a host with many sockets.
func findPeerInode(accepted net.Conn) uint32 {
	const requestSize, inodeOffset = unix.SizeofNlMsghdr + 56, unix.SizeofNlMsghdr + 68
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(socket)
	source, destination := accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr)
	request, _ := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{Len: requestSize, Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST})
	request, _ = binary.Append(request, binary.BigEndian, struct { // struct inet_diag_req_v2
		Family, Protocol, _, _      uint8
		States                      int32
		SourcePort, DestinationPort uint16
		Source                      [4]byte
		_                           [12]byte
		Destination                 [4]byte
		_                           [16]byte
		Cookie                      int64
	}{
		Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: -1, SourcePort: uint16(source.Port), DestinationPort: uint16(destination.Port),
		Source: [4]byte(source.IP.To4()), Destination: [4]byte(destination.IP.To4()), Cookie: -1,
	})
	reply := make([]byte, os.Getpagesize())
	if _, err := unix.Write(socket, request); err == nil {
		_, _ = unix.Read(socket, reply) // a wrong source fails the test
	}
	return binary.NativeEndian.Uint32(reply[inodeOffset:])
}

// findSource returns the name of the worker that has the other end of an accepted connection.
func (n *network) findSource(accepted net.Conn) string {
	socketName := fmt.Sprintf("socket:[%d]", findPeerInode(accepted))
	n.mutex.Lock()
	workerPIDs := maps.Clone(n.workerPIDs)
	n.mutex.Unlock() // forwarding must not wait for /proc
	for name, pid := range workerPIDs {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, path := range paths {
			if target, err := os.Readlink(path); err == nil && target == socketName {
				return name
			}
		}
	}
	return commandName
}

func (n *network) forwardBytes(reader, writer net.Conn, from, to string) {
	defer writer.Close()
	for buffer := make([]byte, 64<<10); ; {
		size, readErr := reader.Read(buffer)
		if injectFault := n.countMessage(from, to); injectFault != nil {
			injectFault()
		}
		n.waitForLink(from, to)
		if _, err := writer.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
		n.reportDelivery(from, to)
	}
}

func (n *network) setHandOffCallback(onHandOff func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.onHandOff = onHandOff
}

func (n *network) reportDelivery(from, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.onHandOff != nil && n.workerPIDs[from] != 0 && n.workerPIDs[to] != 0 {
		n.onHandOff()
	}
}

// countMessage returns the fault if it is due.
func (n *network) countMessage(from, to string) (injectFault func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.workerPIDs[from] != 0 && n.workerPIDs[to] != 0 {
		if n.messageCount++; n.messageCount == faultMessageCount {
			injectFault, n.injectFault = n.injectFault, nil
		}
	}
	return injectFault
}

func (n *network) waitForLink(from, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.isCut != nil && n.isCut(from, to) {
		n.hasChanged.Wait()
	}
}
