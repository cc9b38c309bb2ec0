package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"reprise/internal/analysis/protocol"
)

// conversation is a client's side of a TLS 1.3 session. test/e2e covers real libraries and TLS 1.2.
type conversation struct {
	*Session
	keys        Keys
	accessCount uint64
	messages    []string
}

func newKey(number int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 8), uint64(number))
}

func newHeader(contentType byte, size int) []byte {
	return binary.BigEndian.AppendUint16([]byte{contentType, 3, 3}, uint16(size))
}

func sealRecord(keyNumber int, sequence, contentType byte, content string) []byte {
	block, _ := aes.NewCipher(newKey(keyNumber))
	gcm, _ := cipher.NewGCM(block)
	nonce := []byte("twelve bytes")
	nonce[11] ^= sequence
	padded := append([]byte(content), contentType, 0, 0)
	header := newHeader(typeData, len(padded)+tagSize)
	return gcm.Seal(bytes.Clone(header), nonce, padded, header)
}

// newConversation returns the state after the hellos, which are the accesses 1 and 2.
func newConversation(keyNumbers ...int) *conversation {
	c := &conversation{}
	c.Session = NewSession(&c.keys, func(message Message) {
		c.messages = append(c.messages, fmt.Sprintf("%d %s", message.Tag.Access, message.Content))
	})
	hello := slices.Concat([]byte{serverHello}, make([]byte, 38), []byte{0x13, 0x01})
	c.addAccess(true, newHeader(typeHandshake, 1), []byte{clientHello})
	c.addAccess(false, newHeader(typeHandshake, len(hello)), hello)
	c.addKeys(keyNumbers...)
	return c
}

func (c *conversation) addAccess(isSent bool, parts ...[]byte) {
	c.accessCount++
	c.AddChunk(slices.Concat(parts...), protocol.Tag{Access: c.accessCount}, isSent)
}

func (c *conversation) addKeys(numbers ...int) {
	for _, number := range numbers {
		c.keys.AddKey(newKey(number))
		c.DecryptPending()
	}
}

func (c *conversation) requireMessages(t *testing.T, expectedError error, expected ...string) {
	t.Helper()
	if !slices.Equal(c.messages, expected) || !errors.Is(c.GetError(), expectedError) {
		t.Errorf("the messages are %q with error %v, expected %q with error %v", c.messages, c.GetError(), expected, expectedError)
	}
}

const finishedMessage = "\x14"

func TestRecordThatPrecedesItsKeyKeepsItsAccess(t *testing.T) {
	c := newConversation(1)
	greeting := sealRecord(2, 0, typeData, "greeting\x00")
	c.addAccess(false, sealRecord(1, 0, typeHandshake, finishedMessage), greeting[:3])
	c.addAccess(false, greeting[3:])
	c.addAccess(false, sealRecord(2, 1, typeData, "prompt"))
	c.addKeys(7, 2)
	c.requireMessages(t, nil, "4 greeting\x00", "5 prompt")
}

func TestAcceptedEarlyDataPrecedesItsReply(t *testing.T) {
	c := newConversation(1, 2, 3)
	c.addAccess(true, sealRecord(1, 0, typeData, "request"))
	c.addAccess(false, sealRecord(2, 0, typeData, "reply"))
	c.addAccess(true, sealRecord(1, 1, typeHandshake, "\x05"), sealRecord(3, 0, typeHandshake, finishedMessage))
	c.requireMessages(t, nil, "3 request", "4 reply")
}

func TestRejectedEarlyDataIsNoRequest(t *testing.T) {
	c := newConversation(1, 2, 3)
	c.addAccess(true, sealRecord(1, 0, typeData, "request"))
	c.addAccess(true, sealRecord(2, 0, typeHandshake, finishedMessage), sealRecord(3, 0, typeData, "request"))
	c.requireMessages(t, nil, "4 request")
}

func TestLostRecordStopsDecryption(t *testing.T) {
	c := newConversation(1, 2)
	c.addAccess(true, sealRecord(1, 0, typeHandshake, finishedMessage), sealRecord(2, 0, typeData, "first"))
	c.addAccess(true, sealRecord(2, 2, typeData, "third"))
	c.requireMessages(t, ErrNoKey, "3 first")
}

func TestIdleSessionFindsItsKeyAmongMany(t *testing.T) {
	c := newConversation(1, 2)
	c.addAccess(true, sealRecord(1, 0, typeHandshake, finishedMessage))
	for number := range maxKeyCount - 1 {
		c.addKeys(3 + number)
	}
	c.addAccess(true, sealRecord(2, 0, typeData, "request"))
	c.requireMessages(t, nil, "4 request")
}

func FuzzSession(f *testing.F) {
	f.Add(sealRecord(1, 0, typeHandshake, finishedMessage), sealRecord(2, 0, typeData, "reply"), false)
	f.Add([]byte("\x14\x03\x03\x00\x01\x01\x16\x03\x03\x00\x00"), newHeader(typeData, 0), true)
	f.Fuzz(func(t *testing.T, sent, received []byte, isTLS12 bool) {
		c := newConversation(1, 2)
		if isTLS12 {
			c.suite = 0xc02f
		}
		c.addAccess(true, sent)
		c.addAccess(false, received)
		if slices.ContainsFunc(c.messages, func(message string) bool { return message != "4 reply" }) {
			t.Errorf("the messages are %q, expected only the sealed one", c.messages)
		}
	})
}

func FuzzHandshake(f *testing.F) {
	newMessage := func(messageType byte, suffix string) []byte {
		return slices.Concat([]byte{messageType, 0, 0, byte(35 + len(suffix))}, make([]byte, 35), []byte(suffix))
	}
	f.Add(newMessage(clientHello, ""), newMessage(serverHello, "\x13\x01\x00\x00\x06\x00\x33\x00\x02\x00\x1d"), newMessage(finished, ""))
	f.Add(newMessage(clientHello, ""), newMessage(serverHello, "\xc0\x2f"), newMessage(clientKeyExchange, ""))
	f.Fuzz(func(t *testing.T, first, reply, second []byte) {
		follower := handshake{keys: &Keys{}}
		follower.keys.AddDeviceRead(make([]byte, 20))
		follower.keys.AddDeviceRead(second)
		follower.addFragment(first, true)
		follower.addFragment(reply, false)
		follower.addFragment(second, true)
		if follower.keys.count > 0 {
			t.Errorf("derived %d keys without a private key", follower.keys.count)
		}
	})
}

func TestSearchOmitsTheKeysBeforeTheServerHello(t *testing.T) {
	c := &conversation{}
	c.Session = NewSession(&c.keys, func(Message) {})
	c.addAccess(true, newHeader(typeHandshake, 1), []byte{clientHello})
	for number := range 1000 { // of other sessions
		c.addKeys(number)
	}
	hello := slices.Concat([]byte{serverHello}, make([]byte, 38), []byte{0x13, 0x01})
	c.addAccess(false, newHeader(typeHandshake, len(hello)), hello)
	if keyCount := c.keys.count - min(c.sent.firstKeyNumber, c.received.firstKeyNumber); keyCount > keyLookbackCount {
		t.Errorf("the session would try %d earlier keys, expected at most %d", keyCount, keyLookbackCount)
	}
}
