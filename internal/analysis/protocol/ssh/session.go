// Package ssh decrypts the client's side of a recorded SSH connection (RFC 4253) into the data of its
// channels (RFC 4254). Key exchange, credentials and agent forwarding never leave the package.
//
// The recording does not say which key belongs to which connection. After each NEWKEYS a direction tries
// the keys that its process gave to libcrypto, until one decrypts a well-formed message. If none does, it derives
// the keys from each shared secret that the process has hashed, and then searches its random bytes for the private key of the exchange.
package ssh

import (
	"bytes"
	"errors"
	"fmt"

	"reprise/internal/analysis/protocol"
)

// Name is the name of the protocol in statistics.
const Name = "ssh"

// Traits are those of a connection itself. Each of its channels has a protocol of its own.
const Traits = protocol.TraitDevice

// A direction fails if so many chunks or bytes arrive without a version line or a key for them.
const (
	maxWaitingChunkCount = 1024
	maxWaitingSize       = 4 * maxPacketLength
)

// ErrNoKey is the error of a Session that waits in vain.
var ErrNoKey = errors.New("no recorded key decrypts the SSH connection: the client has its own copy of OpenSSL for both ciphers and hashes, or an older agent recorded it")

// IsVersionLine reports whether the first bytes of a connection are those of SSH.
func IsVersionLine(content []byte) bool { return bytes.HasPrefix(content, []byte("SSH-")) }

// side is the sender of a direction.
type side uint8

const (
	client side = iota
	server
)

// direction is the state of the packets that one side sends.
type direction struct {
	protocol.Stream
	sequence uint32
	cipher   *packetCipher
	inflater *inflater
	// exchange is set from NEWKEYS until a key for suite has been found.
	exchange *keyExchange
	// keyed is the exchange of the last NEWKEYS.
	keyed       *keyExchange
	suite       suite
	compression string
}

// Session decodes one connection. It is not safe for concurrent use.
type Session struct {
	// Keys and Emit are set before the first chunk. They change when a forked process continues the connection.
	// A snapshot lacks them. It can hold any Session that does not use compression.
	Keys *Keys          `snapshot:"-"`
	Emit func(*Message) `snapshot:"-"`

	directions [2]direction
	versions   [2][]byte
	// first is the exchange that defines the session identifier, and latest the one that was started last.
	first, latest   *keyExchange
	isAuthenticated bool
	isDecrypting    bool
	channels        channelTable
	login           login
}

// NewSession returns a Session at the start of a connection.
func NewSession() *Session {
	session := &Session{first: &keyExchange{}, channels: channelTable{byNumber: [2]map[uint32]*Channel{{}, {}}}}
	session.latest, session.directions[client].cipher, session.directions[server].cipher = session.first, &packetCipher{}, &packetCipher{}
	return session
}

// IsDecrypting reports whether a key has been found.
func (s *Session) IsDecrypting() bool { return s.isDecrypting }

// LacksKey reports whether bytes wait for a key.
func (s *Session) LacksKey() bool {
	return s.directions[client].lacksKey() || s.directions[server].lacksKey()
}

func (d *direction) lacksKey() bool { return d.exchange != nil && d.GetSize() > 0 }

// IsExchangingKeys reports whether a direction is before its first key, or between a KEXINIT and the key that follows
// from it.
func (s *Session) IsExchangingKeys() bool {
	for sender := range s.directions {
		if own := &s.directions[sender]; own.keyed != s.latest || own.exchange != nil {
			return true
		}
	}
	return false
}

// Compact frees what has been decoded, so that a snapshot does not have it.
func (s *Session) Compact() {
	s.directions[client].Compact()
	s.directions[server].Compact()
	s.channels.message = Message{}
}

// ListOpenChannels returns those for which a Message can follow.
func (s *Session) ListOpenChannels() map[*Channel]bool {
	isOpen := map[*Channel]bool{}
	for _, channels := range s.channels.byNumber {
		for _, channel := range channels {
			isOpen[channel] = true
		}
	}
	return isOpen
}

// AddChunk decodes the bytes of one access. After an error the Session must not be used.
func (s *Session) AddChunk(content []byte, tag protocol.Tag, isSent bool) error {
	sender := server
	if isSent {
		sender = client
	}
	if len(content) > 0 {
		s.directions[sender].Append(content, tag, 0)
	}
	// A client can receive packets before it has set their key, so they precede what it sends next.
	if isSent && s.directions[server].lacksKey() {
		if err := s.decodePackets(server); err != nil {
			return err
		}
	}
	return s.decodePackets(sender)
}

// RetryKeys decodes the received packets that wait for a key. Call it when Keys has a new one.
func (s *Session) RetryKeys() error { return s.decodePackets(server) }

func (s *Session) decodePackets(sender side) error {
	own := &s.directions[sender]
	var consumed protocol.Message
	for own.GetSize() > 0 {
		payload, size, err := s.readPacket(sender)
		if errors.Is(err, errIncomplete) {
			if own.exchange != nil && len(own.GetChunks()) > maxWaitingChunkCount || own.GetSize() > maxWaitingSize {
				return ErrNoKey
			}
			return nil
		}
		if err != nil {
			return err
		}
		if own.Consume(size, &consumed); payload != nil {
			own.sequence++
			if err := s.applyMessage(sender, payload, consumed.Last); err != nil {
				return err
			}
		}
	}
	return nil
}

// readPacket returns no payload for the version line and the lines before it.
func (s *Session) readPacket(sender side) (payload []byte, size int, err error) {
	own := &s.directions[sender]
	switch {
	case s.versions[sender] == nil:
		line, _, isComplete := bytes.Cut(own.GetBytes(), []byte("\n"))
		if !isComplete {
			return nil, 0, errIncomplete
		}
		if IsVersionLine(line) {
			s.versions[sender] = bytes.Clone(bytes.TrimSuffix(line, []byte("\r")))
		}
		return nil, len(line) + 1, nil
	case own.exchange == nil:
		return s.openPacket(own)
	}
	for candidate := range s.Keys.listCiphers(own.suite, own.GetBytes(), own.sequence) {
		own.cipher, own.inflater = candidate, nil
		if payload, size, err = s.openPacket(own); err == nil && isWellFormed(payload, s.channels.byNumber[1-sender]) {
			own.exchange, s.isDecrypting = nil, true
			return payload, size, nil
		}
	}
	for index := len(s.Keys.secrets) - 1; index >= 0 && own.exchange.secret == nil; index-- {
		if own.exchange.setSecret(s.versions, s.Keys.secrets[index]); s.first.hash != nil {
			own.cipher, own.inflater = own.exchange.deriveCipher(own.suite, sender, s.first.hash), nil
			if payload, _, err = s.openPacket(own); err == nil && isWellFormed(payload, s.channels.byNumber[1-sender]) {
				break
			}
		}
		own.exchange.setSecret(s.versions, nil)
	}
	if own.exchange.searchSecret(s.versions, s.Keys.randomInputs); own.exchange.secret == nil || s.first.hash == nil {
		return nil, 0, errIncomplete
	}
	own.cipher, own.inflater = own.exchange.deriveCipher(own.suite, sender, s.first.hash), nil
	if payload, size, err = s.openPacket(own); err == nil {
		own.exchange, s.isDecrypting = nil, true
	}
	return payload, size, err
}

func (s *Session) openPacket(own *direction) (payload []byte, size int, err error) {
	payload, size, err = own.cipher.openPacket(own.GetBytes(), own.sequence)
	if err != nil || own.compression != "zlib" && (own.compression != "zlib@openssh.com" || !s.isAuthenticated) {
		return payload, size, err
	}
	if own.inflater == nil {
		own.inflater = newInflater()
	}
	payload, err = own.inflater.inflatePayload(payload)
	return payload, size, err
}

func (s *Session) applyMessage(sender side, payload []byte, tag protocol.Tag) (err error) {
	s.login.applyMessage(sender, payload, tag)
	switch own, number := &s.directions[sender], payload[0]; {
	case number == messageKexInit:
		if s.latest.inits[sender] != nil {
			s.latest = &keyExchange{}
		}
		s.latest.inits[sender], s.latest.messages[sender] = bytes.Clone(payload), map[byte][]byte{}
	case number >= messageFirstKexMethod && number <= messageLastKexMethod && s.latest.messages[sender] != nil:
		s.latest.messages[sender][number] = bytes.Clone(payload[1:])
	case number == messageNewKeys:
		own.exchange, own.keyed, own.compression = s.latest, s.latest, s.latest.negotiateName(listCompression+int(sender))
		if own.suite, err = s.latest.negotiateSuite(sender); s.first.isStrict() {
			own.sequence = 0
		}
	case number == messageAuthenticationSuccess:
		s.isAuthenticated = s.isAuthenticated || sender == server
	case number >= messageChannelOpen && number <= messageChannelFailure:
		if len(s.channels.byNumber[sender]) > maxChannelCount {
			return fmt.Errorf("the SSH connection has over %d open channels", maxChannelCount)
		}
		if message := s.channels.applyMessage(sender, payload, tag); message != nil {
			message.Tag, message.IsSent = tag, sender == client
			s.Emit(message)
		}
	}
	return err
}
