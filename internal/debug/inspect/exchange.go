package inspect

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// exchange is the end of the last payload in each direction of one description, and the end of each whole direction.
type exchange struct {
	sent, received, sentStream, receivedStream []byte
	isSending                                  bool
}

// extendStream appends tail to the end of a stream, and returns what preceded it.
func extendStream(stream *[]byte, tail []byte) (preceding []byte) {
	size := copy(*stream, masking.GetTail(*stream))
	*stream = append((*stream)[:size], tail...)
	return (*stream)[:size]
}

// exchangeKey separates the TLS plaintext and the SSH channels of a description from its ciphertext.
type exchangeKey struct {
	id          descriptor.ID
	isPlaintext bool
	sshChannel  int
	// tlsSession identifies a session without a descriptor, such as one of Python's asyncio.
	tlsSession uint64
}

func (r *Record) getExchangeKey() (key exchangeKey, hasKey bool) {
	if r.Description != nil {
		return exchangeKey{id: r.Description.ID, isPlaintext: r.Access == nil, sshChannel: r.sshChannel}, true
	}
	if r.Event != nil && r.Event.Kind == event.KindInput && (r.Event.Call == event.CallTLSRead || r.Event.Call == event.CallTLSWrite) {
		return exchangeKey{isPlaintext: true, tlsSession: r.Event.Arguments[0]}, true
	}
	return exchangeKey{}, false
}

// exchangeTable links each payload of a process to the one that it answers.
type exchangeTable struct {
	byKey map[exchangeKey]*exchange
	// last is the element of lastKey, or nil.
	lastKey exchangeKey
	last    *exchange
}

func (t *exchangeTable) getExchange(key exchangeKey) *exchange {
	if t.last != nil && t.lastKey == key {
		return t.last
	}
	if t.lastKey, t.last = key, t.byKey[key]; t.last == nil {
		if t.last = (&exchange{}); t.byKey == nil {
			t.byKey = map[exchangeKey]*exchange{}
		}
		t.byKey[key] = t.last
	}
	return t.last
}

// addRecord sets record.answered and record.preceding.
func (t *exchangeTable) addRecord(record *Record) {
	key, hasKey := record.getExchangeKey()
	if !hasKey {
		return
	}
	payload := record.GetPlaintext()
	switch recorded := record.Access; {
	case recorded == nil:
	case recorded.Entry.Call == unix.SYS_CLOSE:
		delete(t.byKey, key)
		delete(t.byKey, exchangeKey{id: key.id, isPlaintext: true})
		t.last = nil
	case recorded.IsSend():
		payload = recorded.Entry.Buffers.Find(event.RolePayload)
	case recorded.IsReceive() && recorded.Exit != nil:
		payload = recorded.Exit.Buffers.Find(event.RolePayload)
	}
	if len(payload) == 0 {
		return
	}
	if last, tail := t.getExchange(key), masking.GetTail(payload); record.isSend() {
		record.answered, last.sent = last.received, append(last.sent[:0], tail...)
		record.preceding, record.continuesMessage, last.isSending = extendStream(&last.sentStream, tail), last.isSending, true
	} else {
		record.answered, last.received = last.sent, append(last.received[:0], tail...)
		record.preceding, record.continuesMessage, last.isSending = extendStream(&last.receivedStream, tail), !last.isSending, false
	}
	if record.Description != nil && record.Description.Kind == descriptor.KindFile {
		record.answered = nil
	}
}

func (r *Record) isSend() bool {
	return r.GetCall() == event.CallTLSWrite || r.GetCall() == event.CallSSHWrite || r.Access != nil && r.Access.IsSend()
}

// isSecret reports whether the payload answers a password prompt, or a query for a secret.
func (r *Record) isSecret() bool {
	if r.isSend() {
		return masking.IsSecretPrompt(r.answered)
	}
	return masking.IsSecretQuery(r.answered)
}
