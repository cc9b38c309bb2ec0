package tlsrecord

import "golang.org/x/crypto/cryptobyte"

const extendedMasterSecretExtension, ticketExtension, preSharedKeyExtension, keyShareExtension = 23, 35, 41, 51

// hello is a ClientHello or a ServerHello (RFC 8446, section 4.1).
type hello struct {
	random     []byte
	sessionID  cryptobyte.String
	suite      uint16 // of a ServerHello
	extensions map[uint16]cryptobyte.String
}

// parseHello takes a message with its header. The fields from the first invalid one on are zero.
func parseHello(message cryptobyte.String) (parsed hello) {
	const versionSize, randomSize = 2, 32
	var messageType uint8
	var skipped, extensions cryptobyte.String
	isValid := message.ReadUint8(&messageType) && message.Skip(messageHeaderSize-1+versionSize) &&
		message.ReadBytes(&parsed.random, randomSize) && message.ReadUint8LengthPrefixed(&parsed.sessionID)
	if messageType == serverHello {
		isValid = isValid && message.ReadUint16(&parsed.suite) && message.Skip(1)
	} else {
		isValid = isValid && message.ReadUint16LengthPrefixed(&skipped) && message.ReadUint8LengthPrefixed(&skipped)
	}
	if !isValid || !message.ReadUint16LengthPrefixed(&extensions) {
		return parsed
	}
	parsed.extensions = map[uint16]cryptobyte.String{}
	var number uint16
	var content cryptobyte.String
	for extensions.ReadUint16(&number) && extensions.ReadUint16LengthPrefixed(&content) {
		parsed.extensions[number] = content
	}
	return parsed
}

// readVector returns the vector with a 16-bit length at offset, or nil.
func readVector(content cryptobyte.String, offset int) (vector cryptobyte.String) {
	if content.Skip(offset) {
		content.ReadUint16LengthPrefixed(&vector)
	}
	return vector
}
