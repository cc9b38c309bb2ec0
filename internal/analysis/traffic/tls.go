package traffic

import (
	"bytes"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxHandshakeChunkCount bounds the ciphertext that is held back in the expectation of
// plaintext. Past it, the TLS library is assumed not to be interposed.
const maxHandshakeChunkCount = 64

// tlsState attributes the plaintext of a session to the accesses that carried its ciphertext.
type tlsState struct {
	session   uint64
	handshake []chunk // ciphertext that is discarded if plaintext follows
	isOpaque  bool    // the handshake was passed to the decoder

	lastSend, lastReceive protocol.Tag
	// unclaimedSize is the ciphertext sent since the last plaintext or receive.
	unclaimedSize int
	// unsent is plaintext that was written to a memory BIO, or by Go, and awaits the next send.
	unsent [][]byte
}

// tlsSessions finds the connection of a session that has no descriptor.
type tlsSessions struct {
	bySession    map[uint64]*Connection
	lastByThread map[uint32]*Connection
}

// isTLSHandshake recognizes a ClientHello, and the request by which PostgreSQL starts TLS.
func isTLSHandshake(content []byte) bool {
	const postgresSSLRequest = "\x00\x00\x00\x08\x04\xd2\x16\x2f"
	return bytes.HasPrefix(content, []byte("\x16\x03")) || string(content) == postgresSSLRequest
}

func (d *Decoder) addCiphertext(connection *Connection, added chunk) {
	state := connection.tls
	if d.sessions.lastByThread == nil {
		d.sessions = tlsSessions{bySession: map[uint64]*Connection{}, lastByThread: map[uint32]*Connection{}}
	}
	d.sessions.lastByThread[added.tag.Thread] = connection
	switch {
	case !added.isSent:
		state.lastReceive, state.unclaimedSize = added.tag, 0
	case len(state.unsent) > 0:
		for _, plaintext := range state.unsent {
			connection.addChunk(chunk{plaintext, added.tag, true})
		}
		state.lastSend, state.unsent = added.tag, state.unsent[:0]
	default:
		state.lastSend = added.tag
		state.unclaimedSize += len(added.content)
	}
	if connection.IsTLS {
		return
	}
	added.content = bytes.Clone(added.content)
	state.handshake = append(state.handshake, added)
	isDeclined := len(state.handshake) == 2 && string(added.content) == "N" // by PostgreSQL
	if state.isOpaque || isDeclined || len(state.handshake) > maxHandshakeChunkCount {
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
	plaintext, connection := input.Buffers.Find(event.RolePayload), d.findSession(input, table)
	if connection == nil || len(plaintext) == 0 {
		return
	}
	state := connection.tls
	if !connection.IsTLS {
		if state.isOpaque {
			d.startDecoder(connection, connection.Channel.protocol)
		}
		connection.IsTLS, state.handshake, state.session = true, nil, input.Arguments[0]
		d.sessions.bySession[state.session] = connection
	}
	hasDescriptor := int64(input.Arguments[1]) >= 0
	switch {
	case input.Call == event.CallTLSRead:
		connection.addChunk(chunk{plaintext, state.lastReceive, false})
	case !event.PrecedesCiphertext(input) && (hasDescriptor || state.unclaimedSize > len(plaintext)):
		connection.addChunk(chunk{plaintext, state.lastSend, true})
		state.unclaimedSize = 0
	default:
		state.unsent = append(state.unsent, bytes.Clone(plaintext))
	}
}

// findSession returns the connection that carries a session. A session without a descriptor
// belongs to the connection on which its thread has just completed a handshake.
func (d *Decoder) findSession(input *event.Event, table *descriptor.Table) *Connection {
	if description := table.Get(int(input.Arguments[1])); description != nil {
		if owner := d.sockets[description.ID]; owner != nil {
			if connection := owner.connections[description.Remote]; connection != nil && connection.tls != nil {
				return connection
			}
		}
		return nil
	}
	if connection := d.sessions.bySession[input.Arguments[0]]; connection != nil {
		return connection
	}
	if connection := d.sessions.lastByThread[input.Thread]; connection != nil && !connection.IsTLS {
		return connection
	}
	return nil
}

func (d *Decoder) closeSession(connection *Connection) {
	if !connection.IsTLS {
		connection.flushHandshake()
	} else if d.sessions.bySession[connection.tls.session] == connection {
		delete(d.sessions.bySession, connection.tls.session)
	}
	for thread, last := range d.sessions.lastByThread {
		if last == connection {
			delete(d.sessions.lastByThread, thread)
		}
	}
}
