package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// readCounters returns the kernel's counters of the connection, which are zero if it has none.
func (s *socket) readCounters() (counters unix.TCPInfo) {
	if connection, isSocket := s.Conn.(syscall.Conn); isSocket {
		if raw, err := connection.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { // it fails after the close
				if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					counters = *info
				}
			})
		}
	}
	return counters
}

func (s *socket) getReceivedSize() uint64 { return s.readCounters().Bytes_received }

func (s *socket) getDeliveredSize() uint64 { return s.readCounters().Bytes_acked }

// GetProgress is a stall.Progress. Small calls are no transfer, so they do not hide one that the server never answers.
func (c *Client) GetProgress() uint64 {
	const minBacklogSize = 32 << 10
	current := c.socket.Load()
	if current == nil {
		return 0
	}
	counters := current.readCounters()
	if backlogSize := uint64(counters.Notsent_bytes) + counters.Bytes_sent - min(counters.Bytes_retrans+counters.Bytes_acked, counters.Bytes_sent); backlogSize < minBacklogSize && !c.isReadingReply.Load() {
		return 0
	}
	return counters.Bytes_received + counters.Bytes_acked
}
