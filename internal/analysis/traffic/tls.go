package traffic

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/proxy"
	"reprise/internal/analysis/protocol/tlsrecord"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxHandshakeChunkCount bounds the ciphertext that is held back in the expectation of
// plaintext. Past it, the TLS library is assumed not to be interposed.
const maxHandshakeChunkCount = 64

const recordTypeChangeCipherSpec = 20

// minPartSize separates the sends of one large write from a series of small writes.
const minPartSize = 1 << 10

// tlsState attributes the plaintext of a session to the accesses that carried its ciphertext.
type tlsState struct {
	session   uint64
	helloID   int64
	handshake []chunk // ciphertext that is discarded if plaintext follows
	// handshakeChunkCount counts consecutive large sends as one.
	handshakeChunkCount, handshakeSize int
	isOpaque                           bool // the handshake was passed to the decoder

	lastSend, lastReceive protocol.Tag
	// unclaimedSize is the ciphertext sent since the last plaintext or receive.
	unclaimedSize int
	// unsent is plaintext that was written to a memory BIO, or by Go, and awaits the sends of its records.
	unsent  [][]byte
	scanner recordScanner
	padding handshakePadding
	// hasPartialWrite says that the last send left some of unsent.
	hasPartialWrite bool
	// mayMissRecords says that the records of unsent may precede it or be in a gap, so that the next send takes all of it.
	mayMissRecords bool
	// unclaimed stays empty if hasEarlyPlaintext, which says that some plaintext has been in unsent.
	unclaimed                              unclaimedSends
	hasEarlyPlaintext, hasInterruptedWrite bool

	// decryption is nil before the ClientHello. It stops within the handshake if the library's keys are not recorded.
	decryption *tlsrecord.Session
	// isDecrypted says that the plaintext comes from decryption, and not from hooks.
	isDecrypted  bool
	hasSentData  bool
	libraryNames string

	hasPlaintext bool
	// inner is the socket that stands for the plaintext if that starts with a handshake with a proxy, and otherwise nil.
	inner *descriptor.Description
}

// tlsSessions holds what the sessions of a process share. The maps find the connection of a session that has no descriptor.
type tlsSessions struct {
	// decryptor precedes the connections, whose sessions point into it.
	decryptor tlsDecryptor
	libraries tlsLibraries

	bySession    map[uint64]*Connection
	lastByThread map[uint32]*Connection
	// byHello is indexed by event.GetHelloID.
	byHello map[int64]*Connection
	// unattributed holds the first writes of sessions without such an ID, oldest first, until their ciphertext is sent.
	unattributed []event.Event
}

// isTLSHandshake recognizes a ClientHello, and the request by which PostgreSQL starts TLS.
func isTLSHandshake(content []byte) bool {
	const postgresSSLRequest = "\x00\x00\x00\x08\x04\xd2\x16\x2f"
	return bytes.HasPrefix(content, []byte("\x16\x03")) || string(content) == postgresSSLRequest
}

func (s *tlsSessions) addInput(input *event.Event) {
	s.decryptor.addInput(input)
	s.libraries.addInput(input)
}

// decryptChunk reports whether the connection is decrypted, so that no recorded plaintext has to be attributed to it.
func (d *Decoder) decryptChunk(connection *Connection, added chunk) bool {
	const alertSize = 2 + 1 + 16 // in TLS 1.3, where it resembles data
	state := connection.tls
	state.hasSentData = state.hasSentData || added.isSent && measureFirstData(added.content) > alertSize
	if state.decryption == nil && added.isSent && tlsrecord.IsClientHello(added.content) {
		state.libraryNames = d.sessions.libraries.formatNames()
		state.decryption = tlsrecord.NewSession(&d.sessions.decryptor.keys, d.newPlaintextHandler(connection))
	}
	if state.decryption == nil {
		return false
	}
	wasDecrypting := state.decryption.GetError() == nil
	d.sessions.decryptor.addChunk(state.decryption, added)
	if state.isDecrypted && state.decryption.GetError() != nil { // the rest is opaque, so that it is still ordered
		if wasDecrypting {
			connection.decoder.MarkGap()
		}
		connection.addChunk(added)
	}
	return state.isDecrypted
}

// addDecryptedChunk passes plaintext to the decoder or, at an https:// proxy, to a connection of its own.
func (d *Decoder) addDecryptedChunk(connection *Connection, added chunk) {
	state := connection.tls
	if !state.hasPlaintext && added.isSent && proxy.IsHandshakeStart(added.content) {
		state.inner = &descriptor.Description{
			ID: d.newTunnelID(added.tag), Kind: descriptor.KindSocket, SocketType: unix.SOCK_STREAM, Remote: connection.Endpoint.Address,
		}
	}
	if state.hasPlaintext = true; state.inner == nil {
		connection.addChunk(added)
		return
	}
	added.content = bytes.Clone(added.content)
	d.nestedMessages = append(d.nestedMessages, nestedMessage{state.inner, added})
}

func (d *Decoder) newPlaintextHandler(connection *Connection) func(tlsrecord.Message) {
	return func(message tlsrecord.Message) {
		d.startPlaintext(connection)
		connection.tls.isDecrypted = true
		d.addDecryptedChunk(connection, chunk{message.Content, message.Tag, message.IsSent})
	}
}

// startPlaintext discards the handshake, unless the connection already has plaintext.
func (d *Decoder) startPlaintext(connection *Connection) {
	if !connection.IsTLS && connection.tls.isOpaque {
		d.startDecoder(connection, connection.Channel.protocol)
	}
	connection.IsTLS, connection.tls.handshake = true, nil
}

func (d *Decoder) addCiphertext(connection *Connection, added chunk) {
	if d.decryptChunk(connection, added) {
		return
	}
	state := connection.tls
	if d.sessions.lastByThread == nil {
		d.sessions.bySession, d.sessions.byHello = map[uint64]*Connection{}, map[int64]*Connection{}
		d.sessions.lastByThread = map[uint32]*Connection{}
	}
	d.sessions.lastByThread[added.tag.Thread] = connection
	if added.isSent && !connection.IsTLS {
		if id, isHello := event.GetHelloID(added.content); isHello && state.helloID == 0 {
			state.helloID, d.sessions.byHello[id] = id, connection
		}
		state.padding.addSend(added.content)
		d.attributeWrites(connection, added.content)
	}
	capacity := math.MaxInt
	if added.isSent && !state.mayMissRecords {
		capacity = state.scanner.measureCapacity(added.content)
	}
	switch {
	case !added.isSent:
		if state.lastReceive, state.unclaimedSize = added.tag, 0; !connection.IsTLS {
			state.unclaimed.clearSends()
		}
	case len(state.unsent) > 0:
		state.lastSend = added.tag
		d.addUnsentPlaintext(connection, capacity)
	case connection.IsTLS || state.unclaimedSize > 0 || measureFirstData(added.content) > 0:
		state.lastSend = added.tag
		if state.unclaimedSize += len(added.content); !state.hasEarlyPlaintext && (connection.IsTLS || !state.isOpaque) {
			state.unclaimed.addSend(added)
		}
	default:
		state.lastSend = added.tag
	}
	if connection.IsTLS {
		return
	}
	if last := len(state.handshake) - 1; last < 0 || !added.isSent || !state.handshake[last].isSent || len(added.content) < minPartSize { // the plaintext of a write follows all its sends
		state.handshakeChunkCount++
	}
	added.content, state.handshakeSize = bytes.Clone(added.content), state.handshakeSize+len(added.content)
	state.handshake = append(state.handshake, added)
	isDeclined := len(state.handshake) == 2 && string(added.content) == "N" // by PostgreSQL
	if state.isOpaque || isDeclined || state.handshakeChunkCount > maxHandshakeChunkCount || state.handshakeSize > protocol.MaxBufferedSize {
		connection.flushHandshake()
	}
}

func (c *Connection) flushHandshake() {
	for _, held := range c.tls.handshake {
		c.addChunk(held)
	}
	c.tls.handshake, c.tls.isOpaque = c.tls.handshake[:0], true
}

func (d *Decoder) addPlaintext(input *event.Event, table *descriptor.Table) {
	switch connection := d.findSession(input, table); {
	case len(input.Buffers.Find(event.RolePayload)) == 0:
	case connection != nil:
		d.addSessionPlaintext(connection, input)
	case input.Call == event.CallTLSWrite && int64(input.Arguments[1]) == event.NoTLSDescriptor:
		const maxUnattributedCount = 1024
		pending := d.sessions.unattributed
		d.sessions.unattributed = append(pending[max(len(pending)-maxUnattributedCount, 0):], input.Clone())
	}
}

// measureFirstData returns the size of the first record of application data that a client sent in ciphertext, or 0.
// In TLS 1.3, the record of that type which directly follows a ChangeCipherSpec ends the handshake.
func measureFirstData(ciphertext []byte) int {
	const headerSize = recordHeaderSize
	for previousType := byte(0); len(ciphertext) >= headerSize; {
		size := min(int(binary.BigEndian.Uint16(ciphertext[3:])), len(ciphertext)-headerSize)
		if ciphertext[0] == recordTypeData && previousType != recordTypeChangeCipherSpec {
			return size
		}
		previousType, ciphertext = ciphertext[0], ciphertext[headerSize+size:]
	}
	return 0
}

// attributeWrites gives a connection without a session the oldest one whose first write fits the ciphertext that it sent.
func (d *Decoder) attributeWrites(connection *Connection, ciphertext []byte) {
	recordSize := measureFirstData(ciphertext)
	d.sessions.unattributed = slices.DeleteFunc(d.sessions.unattributed, func(write event.Event) bool {
		overhead := recordSize - min(len(write.Buffers.Find(event.RolePayload)), maxPlaintextSize)
		isFit := recordSize > 0 && overhead <= maxOverhead && (overhead > 0 || event.PrecedesCiphertext(&write)) // Go starts with small records
		isMatch := !connection.IsTLS && isFit || connection.IsTLS && connection.tls.session == write.Arguments[0]
		if isMatch {
			d.addSessionPlaintext(connection, &write)
		}
		return isMatch
	})
}

func (d *Decoder) addSessionPlaintext(connection *Connection, input *event.Event) {
	state, plaintext := connection.tls, input.Buffers.Find(event.RolePayload)
	if state.decryption != nil && state.decryption.HasKey() { // a hooked libssl can use the AES of a provider, which has a site
		return
	}
	if !connection.IsTLS {
		d.startPlaintext(connection)
		state.session = input.Arguments[0]
		d.sessions.bySession[state.session] = connection
	}
	hasDescriptor := int64(input.Arguments[1]) >= 0
	switch {
	case input.Call == event.CallTLSRead:
		d.addDecryptedChunk(connection, chunk{plaintext, state.lastReceive, false})
	case !event.PrecedesCiphertext(input) && (hasDescriptor || state.unclaimedSize > len(plaintext)):
		d.addWrittenPlaintext(connection, plaintext)
		state.unclaimedSize, state.mayMissRecords = 0, true
	default:
		state.mayMissRecords = state.mayMissRecords || !event.PrecedesCiphertext(input) && state.unclaimed.size > len(plaintext)
		state.unsent, state.hasEarlyPlaintext = append(state.unsent, bytes.Clone(plaintext)), true
		state.unclaimed.clearSends()
	}
}

// findSession returns the connection that carries a session. One that has neither a descriptor nor the ID of its
// hello, as in older recordings, belongs to the connection on which its thread has just transferred the ciphertext, if it has.
func (d *Decoder) findSession(input *event.Event, table *descriptor.Table) *Connection {
	if description := table.Get(int(input.Arguments[1])); description != nil {
		if owner := d.sockets[description.ID]; owner != nil {
			if connection := owner.connections[description.Remote]; connection != nil && connection.tls != nil {
				return connection
			}
		}
		return nil
	}
	id := int64(input.Arguments[1])
	if id == event.TLSServerSession {
		return nil
	}
	// A renegotiation changes the ID.
	if connection := cmp.Or(d.sessions.byHello[id], d.sessions.bySession[input.Arguments[0]]); connection != nil || id != event.NoTLSDescriptor {
		return connection
	}
	if last := d.sessions.lastByThread[input.Thread]; last != nil && !last.IsTLS &&
		(input.Call == event.CallTLSRead || !event.PrecedesCiphertext(input) && last.tls.unclaimedSize > len(input.Buffers.Find(event.RolePayload))) {
		return last
	}
	return nil
}

func (d *Decoder) closeSession(connection *Connection) {
	d.flushTLSWrites(connection)
	if inner := connection.tls.inner; inner != nil {
		d.nestedMessages = append(d.nestedMessages, nestedMessage{inner, chunk{tag: protocol.Tag{Access: d.lastAccess, Time: d.lastTime, Thread: d.thread}}})
	}
	if !connection.IsTLS {
		connection.flushHandshake()
	} else if d.sessions.bySession[connection.tls.session] == connection {
		delete(d.sessions.bySession, connection.tls.session)
	}
	if d.sessions.byHello[connection.tls.helloID] == connection {
		delete(d.sessions.byHello, connection.tls.helloID)
	}
	for thread, last := range d.sessions.lastByThread {
		if last == connection {
			delete(d.sessions.lastByThread, thread)
		}
	}
}
