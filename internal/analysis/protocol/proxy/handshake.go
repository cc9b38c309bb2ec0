// Package proxy follows the handshake by which a client asks a proxy for a connection to
// another server: HTTP CONNECT (RFC 9110, section 9.3.6) or SOCKS 5 (RFC 1928 and RFC 1929).
package proxy

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net"
	"net/http"
	"net/netip"
	"strconv"
)

const (
	connectPrefix = "CONNECT "
	// maxHandshakeSize bounds the bytes of both directions.
	maxHandshakeSize = 64 << 10

	socksVersion, socksConnect     = 5, 1
	methodNone, methodPassword     = 0, 2
	typeIPv4, typeDomain, typeIPv6 = 1, 3, 4
)

// State is the progress of a Handshake.
type State uint8

// The states of a handshake.
const (
	StatePending     State = iota
	StateEstablished       // all further bytes belong to the connection to Target
	StateFailed            // the proxy refused, or the bytes are no handshake
)

// Handshake collects the first bytes of a connection for which IsHandshakeStart holds.
type Handshake struct {
	// Target is the HOST:PORT that the client asked for. Remainder is what it received from that server together with the proxy's reply.
	Target    string
	Remainder []byte

	sent, received []byte
}

// IsHandshakeStart takes the first send of a connection.
func IsHandshakeStart(sent []byte) bool {
	return bytes.HasPrefix(sent, []byte(connectPrefix)) || len(sent) > 2 && sent[0] == socksVersion && int(sent[1]) == len(sent)-2
}

// AddBytes takes each transfer, starting with that send, until the result is not StatePending.
func (h *Handshake) AddBytes(content []byte, isSent bool) State {
	if isSent {
		h.sent = append(h.sent, content...)
	} else {
		h.received = append(h.received, content...)
	}
	switch {
	case len(h.sent)+len(h.received) > maxHandshakeSize:
		return StateFailed
	case isSent:
		return StatePending
	case h.sent[0] == socksVersion:
		return h.parseSOCKS()
	default:
		return h.parseConnect()
	}
}

func (h *Handshake) parseConnect() State {
	const statusPrefix, headerEnd = "HTTP/1.", "\r\n\r\n"
	if len(h.received) >= len(statusPrefix) && !bytes.HasPrefix(h.received, []byte(statusPrefix)) {
		return StateFailed
	}
	header, remainder, isComplete := bytes.Cut(h.received, []byte(headerEnd))
	if !isComplete {
		return StatePending
	}
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(h.sent)))
	_, status, _ := bytes.Cut(header, []byte(" "))
	if err != nil || !bytes.HasPrefix(status, []byte("2")) || bytes.Index(h.sent, []byte(headerEnd)) != len(h.sent)-len(headerEnd) {
		return StateFailed
	}
	h.Target, h.Remainder = request.URL.Host, remainder
	return StateEstablished
}

func (h *Handshake) parseSOCKS() State {
	const replySize = 2 // of the choice of a method, and of the result of a login
	if len(h.received) < replySize {
		return StatePending
	}
	request, reply := h.sent[2+int(h.sent[1]):], h.received[replySize:]
	switch method := h.received[1]; {
	case h.received[0] != socksVersion, method != methodNone && method != methodPassword:
		return StateFailed
	case method == methodPassword: // a version, the user and the password
		request, reply = skipString(skipString(request[min(1, len(request)):])), reply[min(replySize, len(reply)):]
	}
	_, remainder, isComplete := cutAddress(reply)
	if !isComplete {
		return StatePending
	}
	target, early, isComplete := cutAddress(request)
	if !isComplete || len(early) > 0 || request[1] != socksConnect || reply[1] != 0 {
		return StateFailed
	}
	h.Target, h.Remainder = target, remainder
	return StateEstablished
}

// FindPassword returns the password in sent, if that is the login that a SOCKS 5 proxy has asked for with received.
func FindPassword(received, sent []byte) string {
	if !bytes.Equal(received, []byte{socksVersion, methodPassword}) || len(sent) == 0 {
		return ""
	}
	if password := skipString(sent[1:]); len(password) > 0 && int(password[0]) == len(password)-1 {
		return string(password[1:])
	}
	return ""
}

// skipString removes a string that starts with its size, or as much of it as content has.
func skipString(content []byte) []byte {
	if len(content) == 0 {
		return nil
	}
	return content[min(1+int(content[0]), len(content)):]
}

// cutAddress parses a request or a reply of SOCKS.
func cutAddress(message []byte) (address string, rest []byte, isComplete bool) {
	const typeOffset, portSize = 3, 2
	if len(message) < typeOffset+2 {
		return "", nil, false
	}
	start, size := typeOffset+1, net.IPv4len
	switch message[typeOffset] {
	case typeDomain:
		start, size = start+1, int(message[start])
	case typeIPv6:
		size = net.IPv6len
	}
	end := start + size
	if len(message) < end+portSize {
		return "", nil, false
	}
	host := string(message[start:end])
	if message[typeOffset] == typeIPv4 || message[typeOffset] == typeIPv6 {
		ip, _ := netip.AddrFromSlice(message[start:end])
		host = ip.String()
	}
	return net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(message[end:])))), message[end+portSize:], true
}
