package kernel

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

type transferKind uint8

const (
	transferSend transferKind = iota
	transferReceive
	transferEOF      // a receive that found the end of the stream
	transferShutdown // the end of sending, for every process that has the description
	transferRelease  // this process closed its last descriptor
	transferGap      // later offsets are unknown
	transferReady    // a poll or peek that reported data; except on a terminal, the receive of that data comes next
	transferSignal   // the handler of a signal that a character on the terminal raised
)

// transfer is one access to a byte stream.
type transfer struct {
	time   int64
	access uint32
	// size is in bytes, in messages of a SOCK_SEQPACKET socket, or the value of an eventfd. For a terminal it is a textSuffix.
	size uint32
	// microseconds is the duration of a send or receive, rounded down.
	microseconds uint32
	kind         transferKind
	// isUnfinished marks a send without an Exit, whose size is only an upper bound.
	isUnfinished bool
	// followsFullBuffer marks a send after one that was short or failed with EAGAIN.
	followsFullBuffer bool
	// followsSlowPoll marks one after a poll that took minBlockedTime to report the stream writable.
	followsSlowPoll bool
}

// endpoint is one process's use of a pipe, socket, eventfd or pseudoterminal.
type endpoint struct {
	process     uint32
	description *descriptor.Description
	// transfers starts with those without an access, each of which stands for many earlier ones.
	transfers []transfer
	// original is set in the copies of a Pass.
	original *endpoint
	// opening is the connect or accept of this process that made the connection.
	opening accessTime
	// listening is the Entry of the first listen, and connecting the Exit of the connect or of the poll that awaited it. isConnectPending says that this preceded the handshake.
	listening, connecting accessTime
	isConnectPending      bool
	// firstUseTime is that of the first event that used it. release closed it, and failure is the
	// first access that an error or a signal told that the peer had closed.
	firstUseTime     int64
	release, failure accessTime
	// listener and listenerReady are the socket that accepted it and the poll that announced it.
	listener      descriptor.ID
	listenerReady accessTime

	// ready is the first poll or peek that has reported data since the last receive.
	ready           accessTime
	lastReceiveTime int64
	isReadShutdown  bool
	isBufferFull    bool // at the last send
	isPassed        bool // in a rightsMessage
	isUnused        bool // it stands for an unusedRelease
	// abortTime is the first Entry of a call after which a receive may return 0 although the peer has not closed, or 0.
	abortTime int64
	// unansweredTime is that of a client's first send since its last receive, or 0.
	unansweredTime int64
	// sentCount and receivedCount are in bytes, or in messages unless the socket is a stream.
	sentCount, receivedCount int64
	hasSlowPoll              bool // since the last send
	// isDatagramServer says that the first datagram was received.
	hasDatagram, isDatagramServer bool
	// addressKey is that of this process's bind, or 0.
	addressKey uint64
	// requestHash is that of the first bytes from the client, or 0.
	requestHash uint32
	// openExitTime is that of this process's open of a FIFO, or 0.
	openExitTime   int64
	rightsMessages []rightsMessage
}

// unusedRelease is the close of connections that a child inherited and never used. It replaces an endpoint for each. Its process is not set.
type unusedRelease struct {
	accessTime
	descriptions []*descriptor.Description
}

type streamMatcher struct{}

// streamEvidence is the part of a processScan that concerns pipes and sockets.
type streamEvidence struct {
	endpoints      []*endpoint
	unusedReleases []unusedRelease
	closedClients  *closedClients
	listeners      []traffic.Endpoint
	socketLinks    socketLinks
}

// transferScanner is the part of a Scanner that follows pipes and sockets.
type transferScanner struct {
	open         map[descriptor.ID]*endpoint
	last         *endpoint
	descriptions []*descriptor.Description
	messages     []access.Message
	// pendingReadable has the endpoints that FIONREAD has found readable since the last Exit.
	pendingReadable []*endpoint
	// refusedAddressKey is that of the last bind that failed with EADDRINUSE.
	refusedAddressKey uint64
	lastDatagramTime  time.Time
}

func isEventCounter(description *descriptor.Description) bool {
	return description.Path == descriptor.EventCounterPath
}

// mayHavePeer reports whether description, which may be nil, can be one end of a stream.
func mayHavePeer(description *descriptor.Description) bool {
	return description != nil && (description.Kind == descriptor.KindSocket || description.Kind == descriptor.KindPipe ||
		isTerminal(description) || isEventCounter(description) || description.IsReceived && description.Kind != descriptor.KindFile)
}

// getEndpoint returns nil for a description that has no peer.
func (s *Scanner) getEndpoint(description *descriptor.Description) *endpoint {
	t := &s.transfers
	if !mayHavePeer(description) {
		return nil
	}
	if t.last == nil || t.last.description.ID != description.ID {
		if t.last = t.open[description.ID]; t.last == nil {
			if t.open == nil {
				t.open = map[descriptor.ID]*endpoint{}
			}
			t.last = &endpoint{process: s.process, firstUseTime: s.span.lastTime}
			t.open[description.ID] = t.last
			if !description.IsDatagram() || description.IsPair { // which may carry descriptors
				s.endpoints = append(s.endpoints, t.last)
			}
			if s.hasGap && description.ID.Process != int32(s.process) || description.HasLostTransfers {
				t.last.transfers = append(t.last.transfers, transfer{kind: transferGap})
			}
		}
	}
	t.last.description = description
	return t.last
}

func (s *Scanner) releaseEndpoint(description *descriptor.Description, lastEntry *event.Event) {
	if isConnected := description.IsAccepted || !description.Remote.IsZero(); isConnected && description.ID.Process != int32(s.process) && s.transfers.open[description.ID] == nil {
		release := accessTime{time: lastEntry.Time, access: uint32(lastEntry.Access)}
		if count := len(s.unusedReleases); count == 0 || s.unusedReleases[count-1].accessTime != release {
			s.unusedReleases = append(s.unusedReleases, unusedRelease{accessTime: release})
		}
		last := &s.unusedReleases[len(s.unusedReleases)-1]
		last.descriptions = append(last.descriptions, description)
		return
	}
	released := s.getEndpoint(description)
	if released == nil {
		return
	}
	if released.addressKey != 0 {
		s.addAddressSignal(released.addressKey, protocol.StateAbsent, signalAddressChange, lastEntry.Time, lastEntry.Access)
	}
	if !description.IsDatagram() {
		if released.ready.access != 0 {
			s.addReadyTransfer(released, released.ready)
			released.transfers = append(released.transfers, transfer{time: s.span.lastTime, kind: transferReceive})
		}
		released.release = accessTime{lastEntry.Time, s.process, uint32(lastEntry.Access)}
		released.transfers = append(released.transfers,
			transfer{time: lastEntry.Time, access: released.release.access, kind: transferRelease})
		s.packClient(released)
	} else if released.ready.access != 0 {
		s.addFinalPoll(released)
	}
	delete(s.transfers.open, description.ID)
	s.transfers.last = nil
}

func (s *Scanner) markTransferGap() {
	for _, description := range s.reader.GetTable().All() {
		if interrupted := s.getEndpoint(description); interrupted != nil {
			interrupted.transfers = append(interrupted.transfers, transfer{time: s.span.lastTime, kind: transferGap})
			interrupted.ready = accessTime{}
		}
	}
}

// ScanInput implements Matcher.
func (streamMatcher) ScanInput(s *Scanner, input *event.Event) {
	if input.Call == unix.SYS_IOCTL && uint32(input.Arguments[1]) == unix.TIOCGPTN {
		s.addTerminalListener(s.reader.GetTable().Get(int(input.Arguments[0])))
	}
	if input.Call != unix.SYS_IOCTL || uint32(input.Arguments[1]) != unix.TIOCINQ || input.GetErrno() != 0 {
		return
	}
	if size := input.Buffers.Find(event.RoleStruct); len(size) < 4 || binary.LittleEndian.Uint32(size) == 0 {
		return
	}
	polled := s.getEndpoint(s.reader.GetTable().Get(int(input.Arguments[0])))
	if polled != nil && !isTerminal(polled.description) && !slices.Contains(s.transfers.pendingReadable, polled) {
		s.transfers.pendingReadable = append(s.transfers.pendingReadable, polled)
	}
}

// Scan implements Matcher.
func (streamMatcher) Scan(ctx context.Context, s *Scanner, scanned *access.Access) error {
	if scanned.Exit != nil && len(s.listeners) > 0 && !scanned.Description.IsSocket() {
		s.addSocketLink(scanned)
	}
	if scanned.Exit != nil && s.transfers.pendingReadable != nil {
		for _, polled := range s.transfers.pendingReadable {
			if scanned.Description != polled.description || !scanned.IsReceive() { // which has an edge itself
				polled.noteReady(scanned)
			}
		}
		s.transfers.pendingReadable = nil
	}
	return s.addTransfers(ctx, scanned)
}

// addTransfers notes what an access did to endpoints. Its Exit may be missing.
func (s *Scanner) addTransfers(ctx context.Context, made *access.Access) error {
	if made.Entry.Call == unix.SYS_CLOSE { // its Entry released the endpoint
		return nil
	}
	target, number := s.getEndpoint(made.Description), uint32(made.GetNumber())
	isPipe := target != nil && made.Description.Kind == descriptor.KindPipe
	if isPipe && made.Description.ID.Access == made.GetNumber() && made.Description.ID.Process == int32(s.process) {
		target.firstUseTime = made.Entry.Time // an open of a FIFO keeps its bytes while it blocks
		if made.Exit != nil && made.Description.OpenFlags&unix.O_PATH == 0 {
			target.openExitTime = made.Exit.Time
		}
	}
	switch call := made.Entry.Call; {
	case target != nil && (made.IsSend() || made.IsReceive()):
		if made.Exit != nil && descriptor.IsFastOpen(made.Entry, made.Description) {
			target.noteConnect(made)
		}
		s.addInheritedCounterSignal(made)
		return s.addPayload(ctx, target, made)
	case target == nil && made.GetErrno() != 0:
	case made.Exit == nil:
	case call == event.CallSignal:
		s.addTerminalSignal(made)
	case call.GetEffects().Descriptor == event.DescriptorEventCounter && made.Entry.Arguments[0] != 0:
		created := s.getEndpoint(s.reader.GetTable().Get(int(made.Exit.Result)))
		s.addStreamTransfer(created, transfer{time: made.Entry.Time, access: number, size: uint32(made.Entry.Arguments[0]), kind: transferSend})
	case call == unix.SYS_SENDFILE && made.Exit.Result > 0:
		s.addStreamTransfer(target, transfer{time: made.Entry.Time, access: number, size: uint32(made.Exit.Result), microseconds: measureDuration(made), kind: transferSend})
	case call.IsKernelTransfer() && made.Exit.Result > 0:
		if target != nil && call == unix.SYS_SPLICE {
			s.addReadyTransfer(target, target.takeReady(made.Exit.Time))
			s.addStreamTransfer(target, transfer{time: made.Exit.Time, access: number, size: uint32(made.Exit.Result), kind: transferReceive})
		}
		output := s.getEndpoint(s.reader.GetTable().Get(made.Entry.GetTargetDescriptor()))
		s.addStreamTransfer(output, transfer{time: made.Entry.Time, access: number, size: uint32(made.Exit.Result), kind: transferSend})
	case target != nil:
		s.addSocketCall(target, made)
	default:
		s.completeConnects(made)
		s.transfers.descriptions = made.AppendReadable(s.transfers.descriptions[:0], s.reader.GetTable())
		for _, description := range s.transfers.descriptions {
			if polled := s.getEndpoint(description); polled == nil && description.ID.Process == int32(s.process) {
				s.lifecycle.addCheck(accessTime{made.Exit.Time, s.process, uint32(made.GetNumber())}, int32(s.lifecycle.descriptorPIDs[description.ID.Access]), false)
			} else if isTerminal(description) {
				s.addReadyTransfer(polled, accessTime{made.Exit.Time, s.process, number})
			} else {
				polled.noteReady(made)
			}
		}
	}
	return nil
}

// completeConnects takes a poll. A socket becomes writable when its handshake has ended, and later when its buffer has space.
func (s *Scanner) completeConnects(made *access.Access) {
	s.transfers.descriptions = made.AppendWritable(s.transfers.descriptions[:0], s.reader.GetTable())
	for _, description := range s.transfers.descriptions {
		if client := s.transfers.open[description.ID]; client != nil && client.isConnectPending && client.connecting.time <= made.Entry.Time {
			client.connecting, client.isConnectPending = accessTime{made.Exit.Time, s.process, uint32(made.GetNumber())}, false
		} else if client != nil && made.Exit.Time-made.Entry.Time >= int64(minBlockedTime) {
			client.hasSlowPoll = true
		}
	}
}

// noteReady attributes a poll to the next receive, unless another thread received meanwhile.
func (e *endpoint) noteReady(made *access.Access) {
	if e != nil && e.ready.access == 0 && e.lastReceiveTime <= made.Entry.Time {
		e.ready = accessTime{made.Exit.Time, e.process, uint32(made.GetNumber())}
	}
}

// takeReady returns the poll that announced a receive that ends at exitTime.
func (e *endpoint) takeReady(exitTime int64) accessTime {
	ready := e.ready
	e.ready, e.lastReceiveTime = accessTime{}, exitTime
	return ready
}

func (s *Scanner) addReadyTransfer(target *endpoint, ready accessTime) {
	if ready.access != 0 {
		s.addStreamTransfer(target, transfer{time: ready.time, access: ready.access, kind: transferReady})
	}
}

func (s *Scanner) addStreamTransfer(target *endpoint, added transfer) {
	if target != nil && !target.description.IsDatagram() {
		if isTerminal(target.description) {
			added.size = 0 // the content is not recorded
		}
		target.transfers = append(target.transfers, added)
	}
}

func (s *Scanner) addSocketCall(target *endpoint, made *access.Access) {
	description, number, errno := made.Description, uint32(made.GetNumber()), made.GetErrno()
	if made.Entry.Call == unix.SYS_BIND {
		s.addBindSignals(target, made)
	}
	switch call := made.Entry.Call; {
	case call == unix.SYS_CONNECT:
		target.noteConnect(made)
	case call.IsAccept():
		if listener := s.getEndpoint(s.reader.GetTable().Get(int(made.Entry.Arguments[0]))); listener != nil && !listener.description.IsReceived {
			target.listener, target.listenerReady = listener.description.ID, listener.takeReady(made.Exit.Time)
		}
		if errno == 0 {
			target.opening = accessTime{made.Exit.Time, s.process, number}
			s.source.OnAnnouncedReceive(target.listenerReady.access)
			s.addListener(description)
		}
	case errno != 0:
	case call == unix.SYS_LISTEN || call == unix.SYS_BIND && description.IsDatagram():
		target.listening = cmp.Or(target.listening, accessTime{made.Entry.Time, s.process, number})
		s.addListener(description)
	case call == unix.SYS_SHUTDOWN:
		how := made.Entry.Arguments[1]
		if how != unix.SHUT_WR {
			target.isReadShutdown, target.abortTime = true, cmp.Or(target.abortTime, made.Entry.Time)
		}
		if how != unix.SHUT_RD {
			s.addStreamTransfer(target, transfer{time: made.Entry.Time, access: number, kind: transferShutdown})
		}
	}
}

// isConnectionError reports whether errno says that the kernel has ended a connection, or the attempt to make one.
func isConnectionError(errno unix.Errno) bool {
	switch errno {
	case unix.ECONNREFUSED, unix.ECONNABORTED, unix.ECONNRESET, unix.EPIPE, unix.ETIMEDOUT, unix.EHOSTUNREACH, unix.EHOSTDOWN, unix.ENETUNREACH:
		return true
	default:
		return false
	}
}

// noteConnect keeps the call that began the last attempt. A later call returns 0 once that has succeeded.
func (e *endpoint) noteConnect(made *access.Access) {
	switch errno := made.GetErrno(); {
	case errno == unix.EINPROGRESS || (errno == 0 || errno == unix.EINTR) && e.opening.access == 0:
		e.opening = accessTime{made.Entry.Time, e.process, uint32(made.GetNumber())}
		e.connecting, e.isConnectPending = accessTime{made.Exit.Time, e.process, e.opening.access}, errno != 0 || made.IsSend()
		e.ready, e.failure, e.abortTime = accessTime{}, accessTime{}, 0 // an unconnected socket reports POLLHUP
	case isConnectionError(errno):
		e.opening, e.connecting = accessTime{}, accessTime{made.Exit.Time, e.process, uint32(made.GetNumber())}
	}
}

func (s *Scanner) addListener(description *descriptor.Description) {
	listener := traffic.NewEndpoint(s.script, description.Local, description.IsDatagram())
	if count := len(s.listeners); count == 0 || s.listeners[count-1] != listener {
		s.listeners = append(s.listeners, listener)
	}
}

// noteFailure keeps the first access that learned that the peer had closed.
func (e *endpoint) noteFailure(made *access.Access) {
	if e.failure.access == 0 {
		e.failure = accessTime{made.Exit.Time, e.process, uint32(made.GetNumber())}
	}
}

func (s *Scanner) addPayload(ctx context.Context, target *endpoint, made *access.Access) (err error) {
	added, errno := transfer{time: made.Entry.Time, access: uint32(made.GetNumber()), kind: transferSend, isUnfinished: made.Exit == nil}, made.GetErrno()
	var ready accessTime
	if !made.IsSend() {
		switch flags := made.GetReceiveFlags(); {
		case made.Exit == nil || flags&(unix.MSG_OOB|unix.MSG_ERRQUEUE) != 0: // these read beside the stream
			return nil
		case flags&unix.MSG_PEEK != 0 && errno == 0:
			target.noteReady(made)
			return nil
		}
		added.time, added.kind, ready = made.Exit.Time, transferReceive, target.takeReady(made.Exit.Time)
	}
	if made.IsSend() && made.Exit != nil {
		added.followsFullBuffer, added.followsSlowPoll, target.hasSlowPoll = target.isBufferFull, target.hasSlowPoll, false
		target.isBufferFull = errno == unix.EAGAIN || errno == 0 && made.Exit.Result < getOfferedSize(made.Entry)
	}
	added.microseconds = measureDuration(made)
	s.addRightsMessage(target, made)
	if isConnectionError(errno) {
		target.abortTime = cmp.Or(target.abortTime, made.Entry.Time)
	}
	switch description := made.Description; {
	case errno == unix.EPIPE || errno == unix.ECONNRESET || errno == unix.EIO:
		target.noteFailure(made)
		return nil
	case errno != 0:
		return nil
	case description.IsDatagram() || description.IsReceived && made.IsSend() && len(made.Entry.Buffers.Find(event.RolePeerAddress)) > 0:
		s.source.OnAnnouncedReceive(ready.access)
		return s.addDatagrams(ctx, made, added, ready)
	case made.Exit != nil && made.Exit.Result == 0:
		if added.kind == transferSend || target.isReadShutdown || made.IsEmptyReceive() {
			return nil
		}
		added.kind = transferEOF
	default:
		if added.size, err = measureTransfer(ctx, made); err != nil || added.size == 0 && !isTerminal(description) {
			return err
		}
		target.noteFirstRequest(made)
		if s.source.Decoder.IsDecodedSeparately(description.ID) {
			s.addSharedSignal(description, descriptor.Address{}, added)
		}
	}
	if added.kind != transferSend {
		target.unansweredTime = 0
	} else if !made.Description.IsAccepted && !made.Description.Remote.IsZero() {
		target.unansweredTime = cmp.Or(target.unansweredTime, added.time)
	}
	s.addReadyTransfer(target, ready)
	target.transfers = append(target.transfers, added)
	return nil
}

// getOfferedSize returns a lower bound of the bytes that a send offered, and 0 for sendmmsg, whose result counts messages.
func getOfferedSize(entry *event.Event) int64 {
	switch entry.Call {
	case unix.SYS_WRITE, unix.SYS_SENDTO:
		return int64(entry.Arguments[2])
	case unix.SYS_SENDMMSG:
		return 0
	default:
		return int64(len(entry.Buffers.Find(event.RolePayload)))
	}
}

// measureDuration returns transfer.microseconds.
func measureDuration(made *access.Access) uint32 {
	if made.Exit == nil {
		return 0
	}
	return uint32(min(time.Duration(max(made.Exit.Time-made.Entry.Time, 0)).Microseconds(), math.MaxUint32))
}

// measureTransfer returns the transfer.size of a send or receive.
func measureTransfer(ctx context.Context, made *access.Access) (uint32, error) {
	description, isBatch := made.Description, made.Entry.Call == unix.SYS_SENDMMSG || made.Entry.Call == unix.SYS_RECVMMSG
	switch {
	case description.SocketType == unix.SOCK_SEQPACKET: // a receive discards the part of its message that does not fit
		if isBatch && made.Exit != nil {
			return uint32(made.Exit.Result), nil
		}
		return 1, nil
	case made.Exit != nil && !isBatch && (description.Kind == descriptor.KindSocket || description.Kind == descriptor.KindPipe):
		return uint32(made.Exit.Result), nil
	}
	payload, err := made.ReadPayload(ctx)
	switch {
	case isTerminal(description):
		return uint32(newTextSuffix(payload)), err
	case (isEventCounter(description) || description.IsReceived && description.ReceivedKind == descriptor.KindOther) && len(payload) >= 8:
		return uint32(min(binary.LittleEndian.Uint64(payload), math.MaxUint32)), err
	default:
		return uint32(len(payload)), err
	}
}
