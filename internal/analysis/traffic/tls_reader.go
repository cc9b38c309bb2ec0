package traffic

import (
	"context"
	"slices"

	"reprise/internal/analysis/protocol/tlsrecord"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// tlsDecryptor passes the AES keys of one process to its sessions.
type tlsDecryptor struct {
	keys tlsrecord.Keys `snapshot:"shared"`
	// waiting are the sessions that may have received a record before its key.
	waiting []*tlsrecord.Session
}

func (t *tlsDecryptor) addInput(input *event.Event) {
	if input.Call == event.CallImage {
		t.keys.ResetGenerator()
	}
	if input.Call != event.CallAESKey || !t.keys.AddKey(input.Buffers.Find(event.RoleStruct)) {
		return
	}
	for _, session := range t.waiting {
		session.DecryptPending()
	}
	t.waiting = slices.DeleteFunc(t.waiting, func(session *tlsrecord.Session) bool { return !session.AwaitsKey() })
}

// addDeviceRead takes any access that has exited.
func (t *tlsDecryptor) addDeviceRead(ctx context.Context, read *access.Access) error {
	if read == nil || read.Description == nil || read.Description.Path != "/dev/urandom" || !read.IsReceive() {
		return nil
	}
	content, err := read.ReadPayload(ctx)
	t.keys.AddDeviceRead(content)
	return err
}

func (t *tlsDecryptor) addChunk(session *tlsrecord.Session, added chunk) {
	wasWaiting := session.AwaitsKey()
	session.AddChunk(added.content, added.tag, added.isSent)
	if !wasWaiting && session.AwaitsKey() {
		t.waiting = append(t.waiting, session)
	} else if wasWaiting && !session.AwaitsKey() {
		t.removeSession(session)
	}
}

func (t *tlsDecryptor) removeSession(removed *tlsrecord.Session) {
	t.waiting = slices.DeleteFunc(t.waiting, func(session *tlsrecord.Session) bool { return session == removed })
}

// TLSReader decrypts, for display, the TLS sessions of one process whose library has no hooks. A session
// may start anywhere in a stream, as after STARTTLS or the handshake with a proxy.
type TLSReader struct {
	decryptor tlsDecryptor
	sessions  map[descriptor.ID]*tlsrecord.Session
	emit      func(*descriptor.Description, tlsrecord.Message) `snapshot:"-"`
}

// NewTLSReader returns a reader at the start of a process.
func NewTLSReader(emit func(*descriptor.Description, tlsrecord.Message)) *TLSReader {
	return &TLSReader{sessions: map[descriptor.ID]*tlsrecord.Session{}, emit: emit}
}

// AddEvent decodes one result of access.Reader.ReadEvent.
func (r *TLSReader) AddEvent(ctx context.Context, current *event.Event, transfer *access.Access) error {
	if current.Kind == event.KindInput {
		r.decryptor.addInput(current)
	}
	if current.Kind != event.KindExit {
		return nil
	}
	if !isStreamTransfer(transfer) {
		return r.decryptor.addDeviceRead(ctx, transfer)
	}
	description := transfer.Description
	session := r.sessions[description.ID]
	if session != nil && session.GetError() != nil {
		return nil
	}
	payload, err := transfer.ReadPayload(ctx)
	if session == nil && tlsrecord.IsClientHello(payload) {
		session = tlsrecord.NewSession(&r.decryptor.keys, func(message tlsrecord.Message) { r.emit(description, message) })
		r.sessions[description.ID] = session
	}
	if session != nil {
		r.decryptor.addChunk(session, chunk{payload, newTag(transfer), transfer.IsSend()})
	}
	return err
}

func isStreamTransfer(transfer *access.Access) bool {
	return transfer != nil && transfer.Description.IsSocket() && !transfer.Description.IsDatagram() &&
		(transfer.IsSend() || transfer.IsReceive() && !transfer.IsPeek())
}

// Release forgets a description. Call it from Table.OnRelease.
func (r *TLSReader) Release(description *descriptor.Description) {
	if session := r.sessions[description.ID]; session != nil {
		r.decryptor.removeSession(session)
		delete(r.sessions, description.ID)
	}
}

// Compact drops the keys that no session can need. Call it before encoding the reader.
func (r *TLSReader) Compact() {
	for _, session := range r.sessions {
		if session.GetError() == nil {
			return
		}
	}
	r.decryptor.keys.DropOldKeys()
}

// Attach completes a reader that snapshot has decoded. table has the descriptors of its process.
func (r *TLSReader) Attach(table *descriptor.Table) {
	for _, description := range table.All() {
		if session := r.sessions[description.ID]; session != nil {
			session.Attach(func(message tlsrecord.Message) { r.emit(description, message) })
		}
	}
}
