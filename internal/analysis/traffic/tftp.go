package traffic

import (
	"bytes"
	"net/netip"
)

// fileTransfer is the latest TFTP request of a socket. The server answers from a new port (RFC 1350, section 4).
type fileTransfer struct {
	server     netip.Addr
	connection *Connection
}

// isTFTPRequest recognizes a read or write request: an opcode, a file name and a mode.
func isTFTPRequest(datagram []byte) bool {
	const opcodeSize = 2
	if !bytes.HasPrefix(datagram, []byte{0, 1}) && !bytes.HasPrefix(datagram, []byte{0, 2}) {
		return false
	}
	fields := bytes.SplitN(datagram[opcodeSize:], []byte{0}, 3)
	return len(fields) == 3 && (bytes.EqualFold(fields[1], []byte("octet")) || bytes.EqualFold(fields[1], []byte("netascii")))
}
