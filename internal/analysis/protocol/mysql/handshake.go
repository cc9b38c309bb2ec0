package mysql

import (
	"bytes"
	"errors"
	"strings"

	"reprise/internal/analysis/protocol"
)

// The capabilities that change the format of packets. Those from bit 32 on are MariaDB's.
const (
	capabilityMySQL            = 1 << 0 // MariaDB clears it to say that it has further capabilities
	capabilityDatabase         = 1 << 3
	capabilityCompression      = 1 << 5
	capabilityProtocol41       = 1 << 9
	capabilityTLS              = 1 << 11
	capabilityDeprecatedEOF    = 1 << 24
	capabilityOptionalMetadata = 1 << 25
	capabilityZstd             = 1 << 26
	capabilityQueryAttributes  = 1 << 27
	capabilityExtendedMetadata = 1 << 35
	capabilityCachedMetadata   = 1 << 36
)

const (
	// A handshake response starts with capabilities, a packet size, a character set, a filler and MariaDB's capabilities.
	// A request for TLS has nothing else.
	responseFillerOffset = 9
	responseFillerSize   = 19
	responseHeaderSize   = 32
	maxGreetingSize      = 1 << 10
)

func detectProtocol(conversation *protocol.Conversation) protocol.Match {
	sent, received := conversation.Sent.GetBytes(), conversation.Received.GetBytes()
	switch {
	case conversation.IsDatagram:
		return protocol.MatchNo
	case len(received) > 0:
		return matchGreeting(received)
	default:
		return matchResponseInTLS(sent)
	}
}

// matchGreeting accepts a first packet with the protocol version and the first digit of the server's.
func matchGreeting(received []byte) protocol.Match {
	if len(received) > 1 && int(received[1])<<8 >= maxGreetingSize {
		return protocol.MatchNo
	}
	match := protocol.MatchPrefix(received[min(len(received), 2):], "\x00\x00\x0a")
	if match != protocol.MatchYes {
		return match
	}
	if len(received) <= headerSize+1 {
		return protocol.MatchUndecided
	}
	if digit := received[headerSize+1]; digit < '1' || digit > '9' {
		return protocol.MatchNo
	}
	return protocol.MatchYes
}

// matchResponseInTLS accepts the plaintext of a TLS session, which starts with the handshake response as the third packet.
func matchResponseInTLS(sent []byte) protocol.Match {
	match := protocol.MatchPrefix(sent[min(len(sent), 2):], "\x00\x02")
	return min(match, protocol.MatchPrefix(sent[min(len(sent), headerSize+responseFillerOffset):], strings.Repeat("\x00", responseFillerSize)))
}

// IsTLSRequest reports whether content is the packet after which a client starts TLS.
func IsTLSRequest(content []byte) bool {
	return len(content) == headerSize+responseHeaderSize && string(content[:headerSize]) == "\x20\x00\x00\x01" && content[headerSize+1]&(capabilityTLS>>8) != 0
}

// parseGreeting returns the server's version and capabilities.
func parseGreeting(payload []byte) (version string, capabilities uint64) {
	const connectionIDAndScrambleSize, characterSetAndStatusSize, scrambleSizeAndFillerSize = 13, 3, 7
	fields := reader{content: payload}
	fields.takeBytes(1)
	version = string(fields.takeTerminated())
	fields.takeBytes(connectionIDAndScrambleSize)
	capabilities = fields.takeInteger(2)
	fields.takeBytes(characterSetAndStatusSize)
	capabilities |= fields.takeInteger(2) << 16
	if fields.takeBytes(scrambleSizeAndFillerSize); capabilities&capabilityMySQL == 0 {
		capabilities |= fields.takeInteger(4) << 32
	}
	return version, capabilities
}

// applyHandshakeResponse keeps the capabilities that both sides have.
func (d *decoder) applyHandshakeResponse(payload []byte) error {
	fields := reader{content: payload}
	capabilities := fields.takeInteger(4)
	fields.takeBytes(responseFillerOffset - 4 + responseFillerSize)
	if extended := fields.takeInteger(4); capabilities&capabilityMySQL == 0 {
		capabilities |= extended << 32
	}
	switch d.capabilities &= capabilities; {
	case len(payload) == responseHeaderSize && capabilities&capabilityTLS != 0:
		return protocol.ErrEncrypted
	case d.capabilities&(capabilityCompression|capabilityZstd) != 0:
		return errors.New("the MySQL connection is compressed")
	case capabilities&capabilityProtocol41 == 0 || fields.isTruncated:
		return errors.New("invalid MySQL handshake response: expected protocol 4.1")
	}
	d.applyCredentials(&fields, capabilities&capabilityDatabase != 0)
	return nil
}

// applyCredentials reads a user, the answer to the challenge, and the database.
func (d *decoder) applyCredentials(fields *reader, hasDatabase bool) {
	fields.takeTerminated()
	if fields.takeString(); hasDatabase {
		d.session.Database = string(bytes.ToLower(fields.takeTerminated()))
	}
}
