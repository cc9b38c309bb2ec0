package traffic

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// SSHSource opens the SSHReaders of one recording. It is safe for concurrent use.
type SSHSource struct {
	// OtherScriptsErr is set if the log lacks some scripts. It is the error for a socket that any of them may have passed.
	OtherScriptsErr error

	source *access.Source
	mutex  sync.Mutex
	// started has the descriptions on which a process began SSH. A process is read when a descendant asks.
	started map[int]*startSearch
	// pipeTunnels caches listPipeTunnels.
	pipeTunnels map[int][]*pipeTunnel
	passed      passedSocketTable
}

// NewSSHSource returns the SSHSource of a recording.
func NewSSHSource(source *access.Source) *SSHSource {
	return &SSHSource{source: source, started: map[int]*startSearch{}, pipeTunnels: map[int][]*pipeTunnel{}}
}

// ForgetProcesses says that the processes of the log have grown. No other call may be running.
func (s *SSHSource) ForgetProcesses() {
	maps.DeleteFunc(s.started, func(processIndex int, search *startSearch) bool {
		wasUsed := search.isCurrent
		search.isCurrent = false
		return search.position == nil || !wasUsed && !growing.IsRunning(&s.source.ListProcesses()[processIndex])
	})
	clear(s.pipeTunnels)
	for _, host := range s.passed.hosts {
		host.sockets = nil
	}
}

// SSHReader decrypts the SSH connections of which one process is the client. A connection can continue in
// a forked descendant, as that of OpenSSH's ControlPersist does. The reader then first decrypts the ancestors' part.
type SSHReader struct {
	// lastEpollTime is the time at which an epoll wait last began or returned.
	lastEpollTime int64
	source        *SSHSource `snapshot:"-"`
	processIndex  int        `snapshot:"-"`
	keys          ssh.Keys
	emit          func(*descriptor.Description, *ssh.Message) `snapshot:"-"`
	// sockets has a nil element for a description that does not carry SSH.
	sockets map[descriptor.ID]*sshSocket
	// pipeSockets has the socket of each pipe of a pipeTunnel.
	pipeSockets map[descriptor.ID]*descriptor.Description
	// awaitsRelay means that some pipeTunnel lacks its receiveID.
	awaitsRelay bool
	// released has the SSH connections that the process has closed. Another thread's transfer can still end after that.
	released map[descriptor.ID]bool
	// sessionRequests are those that clients of a ControlMaster have sent it, and that have no channel yet.
	sessionRequests []sessionRequest
	// active are the elements that have not failed, in the order of their start.
	active []*sshSocket
}

// sshSocket is one connection. session is not used after err is set.
type sshSocket struct {
	session *ssh.Session
	// description is what SSHReader.emit gets.
	description *descriptor.Description
	guard       protocol.PanicGuard
	err         error
	// A reply can reach one thread before the send of another has returned. deferred
	// holds what is received while isSending, so that the request is decoded first.
	isSending bool
	deferred  []chunk
}

var errSSHGap = errors.New("the recording has a gap")

// NewReader returns a reader at the start of a process.
func (s *SSHSource) NewReader(processIndex int, emit func(*descriptor.Description, *ssh.Message)) *SSHReader {
	return &SSHReader{
		source: s, processIndex: processIndex, emit: emit, sockets: map[descriptor.ID]*sshSocket{},
		released: map[descriptor.ID]bool{}, pipeSockets: map[descriptor.ID]*descriptor.Description{},
	}
}

// AddEvent decodes one result of access.Reader.ReadEvent.
func (r *SSHReader) AddEvent(ctx context.Context, current *event.Event, made *access.Access) error {
	made, err := r.resolvePipe(ctx, made)
	if err != nil {
		return err
	}
	if r.noteEvent(current, made); current.Kind != event.KindExit {
		return nil
	}
	if made == nil || !made.Description.IsSocket() || !made.IsSend() && (!made.IsReceive() || made.IsPeek()) {
		return nil
	}
	socket, isKnown := r.sockets[made.Description.ID]
	if isKnown && socket == nil || !isShareable(made.Description) {
		return nil
	}
	payload, err := made.ReadPayload(ctx)
	if err == nil && !isKnown && len(payload) > 0 {
		socket, err = r.openSocket(ctx, made.Description, payload)
	}
	if socket != nil {
		socket.addChunk(chunk{payload, newTag(made), made.IsSend()})
	}
	return err
}

// Release forgets a description. Call it from Table.OnRelease.
func (r *SSHReader) Release(description *descriptor.Description) {
	description = r.resolveRelease(description)
	if !description.IsSocket() {
		return
	}
	if released := r.sockets[description.ID]; released != nil {
		released.addChunk(chunk{isSent: true})
		r.released[description.ID] = true
		r.active = slices.DeleteFunc(r.active, func(socket *sshSocket) bool { return socket == released })
	}
	delete(r.sockets, description.ID)
}

// noteEvent takes keys, gaps, and the start and the failure of sends.
func (r *SSHReader) noteEvent(current *event.Event, made *access.Access) {
	switch {
	case len(r.active) == 0:
	case made != nil && made.IsEpollWait():
		r.lastEpollTime = max(r.lastEpollTime, current.Time)
	case made != nil && made.Description != nil && made.IsSend() && r.sockets[made.Description.ID] != nil:
		socket := r.sockets[made.Description.ID]
		if socket.isSending = current.Kind == event.KindEntry; !socket.isSending && current.Result <= 0 {
			socket.addChunk(chunk{isSent: true})
		}
	case made != nil && current.Kind == event.KindExit && made.Description != nil && made.Description.IsAccepted:
		r.noteSessionRequest(made)
	case current.Kind == event.KindGap && current.GetNextIndex() > current.Index:
		r.stopSockets(errSSHGap)
	case current.Kind != event.KindInput:
	case current.Call == event.CallRandomBytes || current.Call == unix.SYS_GETRANDOM:
		r.keys.AddRandomInput(current.Buffers.Find(event.RoleStruct))
	case current.Call == event.CallCipherKey:
		r.keys.AddCipherKey(event.SplitCipherKey(current))
		for _, socket := range r.active {
			if socket.err == nil {
				_, socket.err = socket.guard.RunGuarded(socket.session.RetryKeys)
			}
		}
	}
}

func (r *SSHReader) stopSockets(cause error) {
	for _, socket := range r.active {
		socket.err = cause
	}
	r.active = nil
}

func (s *sshSocket) addChunk(added chunk) {
	if s.err == nil && s.isSending && !added.isSent {
		added.content = bytes.Clone(added.content)
		s.deferred = append(s.deferred, added)
		return
	}
	for _, next := range append([]chunk{added}, s.deferred...) {
		if s.err == nil {
			_, s.err = s.guard.RunGuarded(func() error { return s.session.AddChunk(next.content, next.tag, next.isSent) })
		}
	}
	s.deferred = nil
}

// openSocket returns nil unless the description, whose first transfer in this process is payload, carries SSH.
func (r *SSHReader) openSocket(ctx context.Context, description *descriptor.Description, payload []byte) (socket *sshSocket, err error) {
	if ssh.IsVersionLine(payload) {
		socket = &sshSocket{session: ssh.NewSession()}
	} else if int(description.ID.Process) != r.processIndex {
		socket, err = r.source.readInherited(ctx, r.processIndex, description.ID)
	}
	r.adoptSocket(description, socket)
	return socket, err
}

func (r *SSHReader) adoptSocket(description *descriptor.Description, socket *sshSocket) {
	if r.sockets[description.ID] = socket; socket != nil {
		socket.description, r.active = description, append(r.active, socket)
		r.attachSocket(socket)
	}
}

func (r *SSHReader) attachSocket(socket *sshSocket) {
	socket.session.Keys, socket.session.Emit = &r.keys, func(message *ssh.Message) {
		socket.guard.IsInHandler = true
		r.emit(socket.description, message)
		socket.guard.IsInHandler = false
	}
}

// Compact drops the bytes and the keys that no session can need. Call it before encoding the reader.
func (r *SSHReader) Compact() {
	needsKeys := false
	for _, socket := range r.sockets {
		if socket != nil {
			socket.session.Compact()
			needsKeys = needsKeys || socket.err == nil && (socket.session.IsExchangingKeys() || len(socket.deferred) > 0)
		}
	}
	if !needsKeys {
		r.keys.DropOldKeys()
	}
}

// Attach completes a reader that package snapshot has restored.
func (r *SSHReader) Attach() {
	for _, socket := range r.sockets {
		if socket != nil {
			r.attachSocket(socket)
		}
	}
}

// readInherited returns the connection as the parent of a process left it, or nil if no ancestor began SSH on it.
func (s *SSHSource) readInherited(ctx context.Context, processIndex int, id descriptor.ID) (socket *sshSocket, err error) {
	parent := s.source.ListProcesses()[processIndex].Parent
	if parent < int(id.Process) || parent < 0 || parent >= processIndex {
		return nil, nil
	}
	reader := s.NewReader(parent, func(*descriptor.Description, *ssh.Message) {})
	if isStarter, err := s.hasStarted(ctx, parent, id); err != nil {
		return nil, err
	} else if !isStarter {
		if socket, err = s.readInherited(ctx, parent, id); socket == nil {
			return nil, err
		}
		reader.adoptSocket(&descriptor.Description{ID: id}, socket)
	}
	err = s.readEvents(ctx, parent, id, func(current *event.Event, made *access.Access) error {
		made, err := reader.resolvePipe(ctx, made)
		if err != nil || made != nil && (made.Description == nil || made.Description.ID != id) {
			return err
		}
		return reader.AddEvent(ctx, current, made)
	})
	return reader.sockets[id], err
}

// startSearch is the search of one process for the descriptions on which it began SSH.
type startSearch struct {
	isStarted map[descriptor.ID]bool
	// position is where the search has paused. It is nil before the start and after the end.
	position *access.Position
	// isCurrent means that the log has not grown since the search.
	isCurrent bool
}

func (s *SSHSource) hasStarted(ctx context.Context, processIndex int, id descriptor.ID) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	search := cmp.Or(s.started[processIndex], &startSearch{isStarted: map[descriptor.ID]bool{}})
	if !search.isCurrent {
		delete(s.started, processIndex) // after an error the next call starts again
		if err := search.readNewEvents(ctx, s.source, processIndex); err != nil {
			return false, err
		}
		s.started[processIndex] = search
	}
	return search.isStarted[id], nil
}

func (s *startSearch) readNewEvents(ctx context.Context, source *access.Source, processIndex int) error {
	reader, err := source.OpenAt(ctx, processIndex, s.position)
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		current, made, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			if s.position, s.isCurrent = nil, true; errors.Is(err, growing.ErrPaused) {
				s.position = reader.GetPosition()
			}
			return nil
		} else if err != nil {
			return err
		}
		if made != nil && (made.Description.IsSocket() || isOwnPipe(made)) && ssh.IsVersionLine(current.Buffers.Find(event.RolePayload)) {
			s.isStarted[made.Description.ID] = true
		}
	}
}

// readEvents reads a process until it releases the description lastID.
func (s *SSHSource) readEvents(ctx context.Context, processIndex int, lastID descriptor.ID, visit func(*event.Event, *access.Access) error) error {
	reader, err := s.source.OpenTransient(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	isReleased := false
	reader.GetTable().OnRelease = func(description *descriptor.Description) { isReleased = isReleased || description.ID == lastID }
	for !isReleased && err == nil {
		current, made, readErr := reader.ReadEvent()
		if errors.Is(readErr, io.EOF) {
			break
		}
		if err = readErr; err == nil {
			err = visit(current, made)
		}
	}
	return err
}
