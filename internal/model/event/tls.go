package event

import "encoding/binary"

// The descriptor argument of CallTLSRead and CallTLSWrite is negative if the session does not use a socket itself.
// With FeatureTLSHellos, that of a client is then a result of GetHelloID.
const (
	NoTLSDescriptor  = -1
	TLSServerSession = -2
	// HelloIDMask selects the bits of the client's random value that its ID holds.
	HelloIDMask = 1<<30 - 1
)

// GetHelloID returns the ID of a session if content starts with the record of its ClientHello (RFC 8446, section 4.1.2).
func GetHelloID(content []byte) (id int64, isHello bool) {
	const recordTypeHandshake, messageTypeOffset, clientHello, randomOffset = 22, 5, 1, 11
	if len(content) < randomOffset+4 || content[0] != recordTypeHandshake || content[messageTypeOffset] != clientHello {
		return 0, false
	}
	return TLSServerSession - 1 - int64(binary.LittleEndian.Uint32(content[randomOffset:])&HelloIDMask), true
}
