// Package tlsrecord decrypts the AES-GCM records of TLS 1.2 and 1.3 with the keys that a process has expanded.
//
// A Session follows no key exchange. Whenever a record fails authentication, it searches the process's Keys for one under
// which that record is the first. So resumption, key updates, renegotiation and new groups need no code of their own.
// Only for Java, whose keys are not recorded, does a handshake derive them from the recorded random bytes.
package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"reprise/internal/analysis/protocol"
)

const (
	lengthOffset, headerSize = 3, 5

	typeChangeCipherSpec, typeHandshake, typeData = 20, 22, 23
	clientHello, serverHello, endOfEarlyData      = 1, 2, 5

	// keyLookbackCount is how many keys can lie between one of a session and its next, if the library sets them out of order.
	keyLookbackCount = 16
	// maxPendingSize bounds the records of one direction that await their key, and early data.
	maxPendingSize = 16 << 20
)

var (
	// ErrNoKey says that no key of the process decrypts a record.
	ErrNoKey         = errors.New("no key was recorded")
	errInvalidRecord = errors.New("the stream has an invalid record header")
)

// Message is the application data of one record.
type Message struct {
	Content []byte
	// Tag is that of the access which completed the record.
	Tag    protocol.Tag
	IsSent bool
}

// direction is the state of what the process sends, or of what it receives.
type direction struct {
	partial []byte
	// pending has whole records as Content. A library can receive a record before it derives the key.
	pending     []Message
	pendingSize int
	cipher      *recordCipher // nil until a key is found, and after a ChangeCipherSpec
	// hasChangedCipher says that all further records of TLS 1.2 are encrypted.
	hasChangedCipher bool
	// firstKeyNumber is where the next search starts.
	firstKeyNumber int
}

// Session decrypts one connection, of which the process is the client or the server.
type Session struct {
	keys           *Keys
	emit           func(Message) `snapshot:"-"`
	sent, received direction
	suite          uint16     // 0 before the ServerHello
	handshake      *handshake // nil unless the process may use Java's generator
	// earlyData is held until the client shows that the server has accepted it. Otherwise the client sends it again.
	earlyData        []Message
	earlyDataSize    int
	hasSentHandshake bool
	err              error
}

// IsClientHello reports whether the bytes of one access start a session. Some servers read the header by itself.
func IsClientHello(content []byte) bool {
	return len(content) >= headerSize && content[0] == typeHandshake && hasValidHeader(content) &&
		(len(content) == headerSize || content[headerSize] == clientHello)
}

func hasValidHeader(record []byte) bool {
	const majorVersion, maxMinorVersion = 3, 3
	return record[0] >= typeChangeCipherSpec && record[0] <= typeData && record[1] == majorVersion && record[2] <= maxMinorVersion
}

// NewSession returns a Session that is before its ClientHello, and passes application data to emit.
func NewSession(keys *Keys, emit func(Message)) *Session {
	start := direction{firstKeyNumber: keys.count - keyLookbackCount}
	session := &Session{keys: keys, emit: emit, sent: start, received: start}
	if keys.java.state != nil {
		session.handshake = &handshake{keys: keys}
	}
	return session
}

// Attach completes a Session that package snapshot has restored.
func (s *Session) Attach(emit func(Message)) { s.emit = emit }

// GetError returns why decryption has stopped, or nil.
func (s *Session) GetError() error { return s.err }

// HasKey reports whether a key has decrypted a sent record of the handshake.
func (s *Session) HasKey() bool { return s.hasSentHandshake }

// AwaitsKey reports whether DecryptPending should be called after the next key.
func (s *Session) AwaitsKey() bool { return len(s.received.pending) > 0 }

// AddChunk takes the bytes of one access. It does not retain content.
func (s *Session) AddChunk(content []byte, tag protocol.Tag, isSent bool) {
	if s.err != nil {
		return
	}
	target := &s.received
	if isSent {
		target = &s.sent
	}
	target.partial = append(target.partial, content...)
	for len(target.partial) >= headerSize && hasValidHeader(target.partial) {
		size := headerSize + int(binary.BigEndian.Uint16(target.partial[lengthOffset:]))
		if size > len(target.partial) {
			break
		}
		target.pending = append(target.pending, Message{target.partial[:size], tag, isSent})
		target.partial, target.pendingSize = target.partial[size:], target.pendingSize+size
	}
	s.DecryptPending()
	if len(target.partial) >= headerSize && !hasValidHeader(target.partial) {
		s.StopDecryption(errInvalidRecord)
	}
}

// StopDecryption makes the session ignore further chunks. It keeps the first cause.
func (s *Session) StopDecryption(cause error) {
	if s.err == nil {
		s.err, s.sent, s.received, s.earlyData = cause, direction{}, direction{}, nil
	}
}

// DecryptPending decrypts the records whose keys are known by now.
func (s *Session) DecryptPending() {
	s.decryptRecords(&s.sent)
	if len(s.earlyData) == 0 { // a reply must follow its request
		s.decryptRecords(&s.received)
	}
	// The key of a sent record precedes it, so there is no use in waiting for one.
	if len(s.sent.pending) > 0 || max(s.received.pendingSize, s.earlyDataSize) > maxPendingSize {
		s.StopDecryption(s.explainMissingKey())
	}
}

func (s *Session) explainMissingKey() error {
	if name := tls.CipherSuiteName(s.suite); strings.HasPrefix(name, "TLS_") && !strings.Contains(name, "_GCM_") {
		return fmt.Errorf("the cipher suite %s is not AES-GCM", name)
	}
	return ErrNoKey
}

// isTLS12Suite is false before the ServerHello, when only early data can be encrypted.
func isTLS12Suite(suite uint16) bool {
	const tls13SuitePrefix = 0x13
	return suite != 0 && suite>>8 != tls13SuitePrefix
}

func (s *Session) decryptRecords(source *direction) {
	for len(source.pending) > 0 {
		message := source.pending[0]
		record := message.Content
		contentType := record[0]
		if contentType == typeData || source.hasChangedCipher {
			var isAuthentic bool
			contentType, message.Content, isAuthentic = s.openRecord(source, record)
			if !isAuthentic {
				return
			}
			s.handleContent(contentType, message)
		} else if contentType == typeHandshake {
			s.addHandshakeFragment(record[headerSize:], message.IsSent)
		}
		if contentType == typeChangeCipherSpec && isTLS12Suite(s.suite) {
			source.hasChangedCipher, source.cipher = true, nil
		}
		source.pending, source.pendingSize = source.pending[1:], source.pendingSize-len(record)
	}
}

func (s *Session) addHandshakeFragment(fragment []byte, isSent bool) {
	if s.suite == 0 {
		// A client derives its keys after the ServerHello. Thousands of other sessions may have set theirs since the ClientHello.
		if s.suite = parseHello(fragment).suite; s.suite != 0 && !isSent {
			s.sent.firstKeyNumber, s.received.firstKeyNumber = s.keys.count-keyLookbackCount, s.keys.count-keyLookbackCount
		}
	}
	if s.handshake != nil {
		s.handshake.addFragment(fragment, isSent)
	}
}

// openRecord tries the current key of source, and then each that has not been tried for record.
func (s *Session) openRecord(source *direction, record []byte) (contentType byte, content []byte, isAuthentic bool) {
	if source.cipher != nil {
		contentType, content, isAuthentic = source.cipher.openRecord(record)
		if isAuthentic {
			return contentType, content, true
		}
	}
	for number, key := range s.keys.listKeys(source.firstKeyNumber) {
		if source.cipher != nil && bytes.Equal(key, source.cipher.key) { // its recovered nonce would hide that records are missing
			continue
		}
		candidate := newRecordCipher(key, record, isTLS12Suite(s.suite))
		contentType, content, isAuthentic = candidate.openRecord(record)
		if isAuthentic {
			source.cipher, source.firstKeyNumber = candidate, number-keyLookbackCount
			return contentType, content, true
		}
	}
	source.firstKeyNumber = s.keys.count
	return 0, nil, false
}

func (s *Session) handleContent(contentType byte, message Message) {
	if contentType == typeHandshake {
		s.addHandshakeFragment(message.Content, message.IsSent)
	}
	isEarly := message.IsSent && !s.hasSentHandshake
	switch {
	case len(message.Content) == 0:
	case contentType == typeData && isEarly:
		s.earlyData, s.earlyDataSize = append(s.earlyData, message), s.earlyDataSize+len(message.Content)
	case contentType == typeData:
		s.emit(message)
	case contentType == typeHandshake && isEarly:
		if message.Content[0] == endOfEarlyData {
			for _, early := range s.earlyData {
				s.emit(early)
			}
		}
		s.hasSentHandshake, s.earlyData = true, nil
	}
}
