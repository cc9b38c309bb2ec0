package causal

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/access"
	"reprise/internal/descriptor"
	"reprise/internal/event"
	"reprise/internal/infer"
	"reprise/internal/spill"
	"reprise/internal/traffic"
)

type transferKind uint8

const (
	transferSend transferKind = iota
	transferReceive
	transferEOF      // a receive that found the end of the stream
	transferShutdown // the end of sending, for every process that has the description
	transferRelease  // this process closed its last descriptor
	transferGap      // later offsets are unknown
)

// transfer is one access to a byte stream.
type transfer struct {
	time   int64
	access uint32
	// readyAccess is the poll or peek that first reported what this receive returned, or 0.
	readyAccess uint32
	size        uint32
	kind        transferKind
}

// endpoint is one process's use of a pipe or socket.
type endpoint struct {
	process     uint32
	description *descriptor.Description
	transfers   spill.List[transfer]
	// opening is the connect or accept of this process that made the connection.
	opening accessTime
	// listener and listenerReady are the socket that accepted it and the poll that announced it.
	listener      descriptor.ID
	listenerReady uint32

	ready           uint32
	lastReceiveTime int64
	isReadShutdown  bool
}

// datagram is the send or receive of one message.
type datagram struct {
	// key hashes the destination and the content, and source the sender's port or path (0 if unknown).
	key, source, label uint64
	accessTime
	readyAccess         uint32
	isSend, isSemaphore bool
}

// transferScanner is the part of a scanner that follows pipes and sockets.
type transferScanner struct {
	open         map[descriptor.ID]*endpoint
	last         *endpoint
	descriptions []*descriptor.Description
	messages     []access.Message
}

// getEndpoint returns nil for a description that is not a pipe or socket.
func (s *scanner) getEndpoint(description *descriptor.Description) *endpoint {
	t := &s.transfers
	if description == nil || description.Kind != descriptor.KindPipe && description.Kind != descriptor.KindSocket {
		return nil
	}
	if t.last == nil || t.last.description.ID != description.ID {
		if t.last = t.open[description.ID]; t.last == nil {
			if t.open == nil {
				t.open = map[descriptor.ID]*endpoint{}
			}
			t.last = &endpoint{process: s.process}
			t.open[description.ID] = t.last
			if !description.IsDatagram() {
				s.endpoints = append(s.endpoints, t.last)
			}
			if len(s.gaps) > 0 && description.ID.Process != int32(s.process) {
				t.last.transfers.Append(s.scanStore, transfer{kind: transferGap})
			}
		}
	}
	t.last.description = description
	return t.last
}

func (s *scanner) releaseEndpoint(description *descriptor.Description, lastEntry *event.Event) {
	released := s.getEndpoint(description)
	if released == nil {
		return
	}
	if !description.IsDatagram() {
		if released.ready != 0 {
			released.transfers.Append(s.scanStore, transfer{time: s.span.LastTime, readyAccess: released.ready, kind: transferReceive})
		}
		released.transfers.Append(s.scanStore, transfer{time: lastEntry.Time, access: uint32(lastEntry.Access), kind: transferRelease})
		released.transfers.Flush(s.scanStore)
	}
	delete(s.transfers.open, description.ID)
	s.transfers.last = nil
}

func (s *scanner) markTransferGap() {
	for _, description := range s.reader.GetTable().All() {
		if interrupted := s.getEndpoint(description); interrupted != nil {
			interrupted.transfers.Append(s.scanStore, transfer{time: s.span.LastTime, kind: transferGap})
			interrupted.ready = 0
		}
	}
}

// addTransfers notes what an access did to pipes and sockets. Its Exit may be missing.
func (s *scanner) addTransfers(ctx context.Context, made *access.Access) error {
	if made.Entry.Call == unix.SYS_CLOSE { // its Entry released the endpoint
		return nil
	}
	target, number := s.getEndpoint(made.Description), uint32(made.GetNumber())
	switch call := made.Entry.Call; {
	case target != nil && (made.IsSend() || made.IsReceive()):
		return s.addPayload(ctx, target, made)
	case call == event.CallSemaphorePost || call == event.CallSemaphoreWait:
		s.addSemaphoreCall(made)
	case made.Exit == nil:
	case call == unix.SYS_SENDFILE && made.Exit.Result > 0:
		s.addStreamTransfer(target, transfer{time: made.Entry.Time, access: number, size: uint32(made.Exit.Result), kind: transferSend})
	case call == unix.SYS_SPLICE && made.Exit.Result > 0:
		s.addStreamTransfer(target, transfer{time: made.Exit.Time, access: number, size: uint32(made.Exit.Result), kind: transferReceive})
		output := s.getEndpoint(s.reader.GetTable().Get(int(made.Entry.Arguments[2])))
		s.addStreamTransfer(output, transfer{time: made.Entry.Time, access: number, size: uint32(made.Exit.Result), kind: transferSend})
	case target != nil:
		s.addSocketCall(target, made)
	default:
		s.transfers.descriptions = made.AppendReadable(s.transfers.descriptions[:0], s.reader.GetTable())
		for _, description := range s.transfers.descriptions {
			s.getEndpoint(description).noteReady(made)
		}
	}
	return nil
}

// noteReady attributes a poll to the next receive, unless another thread received meanwhile.
func (e *endpoint) noteReady(made *access.Access) {
	if e != nil && e.ready == 0 && e.lastReceiveTime <= made.Entry.Time {
		e.ready = uint32(made.GetNumber())
	}
}

// takeReady returns the poll that announced a receive that ends at exitTime.
func (e *endpoint) takeReady(exitTime int64) uint32 {
	ready := e.ready
	e.ready, e.lastReceiveTime = 0, exitTime
	return ready
}

func (s *scanner) addStreamTransfer(target *endpoint, added transfer) {
	if target != nil && !target.description.IsDatagram() {
		target.transfers.Append(s.scanStore, added)
	}
}

func (s *scanner) addSocketCall(target *endpoint, made *access.Access) {
	description, number, errno := made.Description, uint32(made.GetNumber()), made.GetErrno()
	switch call := made.Entry.Call; {
	case call == unix.SYS_CONNECT && (errno == 0 || errno == unix.EINPROGRESS || errno == unix.EINTR) && target.opening.access == 0:
		target.opening = accessTime{made.Entry.Time, s.process, number}
	case call == unix.SYS_ACCEPT || call == unix.SYS_ACCEPT4:
		if listener := s.getEndpoint(s.reader.GetTable().Get(int(made.Entry.Arguments[0]))); listener != nil {
			target.listener, target.listenerReady = listener.description.ID, listener.takeReady(made.Exit.Time)
		}
		if errno == 0 {
			target.opening = accessTime{made.Exit.Time, s.process, number}
			s.addListener(description)
		}
	case errno != 0:
	case call == unix.SYS_LISTEN || call == unix.SYS_BIND && description.IsDatagram():
		s.addListener(description)
	case call == unix.SYS_SHUTDOWN:
		how := made.Entry.Arguments[1]
		target.isReadShutdown = target.isReadShutdown || how != unix.SHUT_WR
		if how != unix.SHUT_RD {
			s.addStreamTransfer(target, transfer{time: made.Entry.Time, access: number, kind: transferShutdown})
		}
	}
}

func (s *scanner) addListener(description *descriptor.Description) {
	listener := traffic.NewEndpoint(s.script, description.Local, description.IsDatagram())
	if count := len(s.listeners); count == 0 || s.listeners[count-1] != listener {
		s.listeners = append(s.listeners, listener)
	}
}

func (s *scanner) addPayload(ctx context.Context, target *endpoint, made *access.Access) error {
	added := transfer{time: made.Entry.Time, access: uint32(made.GetNumber()), kind: transferSend}
	switch {
	case made.IsSend():
	case made.Exit == nil:
		return nil
	case made.IsPeek() && made.GetErrno() == 0:
		target.noteReady(made)
		return nil
	default:
		added.time, added.kind, added.readyAccess = made.Exit.Time, transferReceive, target.takeReady(made.Exit.Time)
	}
	isBatch := made.Entry.Call == unix.SYS_SENDMMSG || made.Entry.Call == unix.SYS_RECVMMSG
	switch {
	case made.GetErrno() != 0:
		return nil
	case made.Description.IsDatagram():
		return s.addDatagrams(ctx, made, added)
	case made.Exit == nil || isBatch:
		payload, err := made.ReadPayload(ctx)
		if err != nil {
			return err
		}
		added.size = uint32(len(payload))
	default:
		added.size = uint32(made.Exit.Result)
	}
	if added.size == 0 {
		if added.kind == transferSend || target.isReadShutdown || made.IsEmptyReceive() {
			return nil
		}
		added.kind = transferEOF
	}
	target.transfers.Append(s.scanStore, added)
	return nil
}

// addSemaphoreCall treats a post as a datagram to the waiters. Only descendants of one script can
// be known to share a semaphore, since they have it at one address.
func (s *scanner) addSemaphoreCall(made *access.Access) {
	record := datagram{
		key:        infer.CombineHashes(xxhash.Sum64(s.script.ID[:]), made.Entry.Arguments[0]),
		accessTime: accessTime{made.Entry.Time, s.process, uint32(made.GetNumber())}, isSemaphore: true,
	}
	switch {
	case made.GetErrno() != 0:
		return
	case made.Entry.Call == event.CallSemaphorePost:
		record.isSend, record.label = true, s.labels.addChannel("semaphore")
	case made.Exit == nil:
		return
	default:
		record.time = made.Exit.Time
	}
	s.datagrams.Append(s.worker.index, uint32(record.key>>32), &record)
}

func (s *scanner) addDatagrams(ctx context.Context, made *access.Access, added transfer) error {
	var err error
	if s.transfers.messages, err = made.AppendMessages(ctx, s.transfers.messages[:0]); err != nil {
		return err
	}
	description, isSend := made.Description, added.kind == transferSend
	for _, message := range s.transfers.messages {
		peer := description.Remote
		if len(message.Address) > 0 {
			peer = s.reader.GetTable().ResolveAddress(message.Address)
		}
		source, destination, host := peer, description.Local, traffic.GetHostScope(s.script)
		if isSend {
			source, destination, host = description.Local, peer, s.hosts.findHost(s.script, traffic.NewEndpoint(s.script, peer, true))
		}
		record := datagram{source: hashPort(source), accessTime: accessTime{added.time, s.process, added.access}, readyAccess: added.readyAccess, isSend: isSend}
		switch id := description.ID; {
		case description.IsPair:
			if isSend {
				id.Ordinal ^= 1
			}
			record.key = infer.CombineHashes(id.Access<<1|uint64(id.Ordinal), uint64(id.Process))
		case host == "":
			continue
		default:
			record.key = infer.CombineHashes(xxhash.Sum64String(host), hashPort(destination))
		}
		if isSend {
			record.label = s.labels.addChannel(nameSocketChannel(destination))
		}
		record.key = infer.CombineHashes(record.key, xxhash.Sum64(message.Payload))
		s.datagrams.Append(s.worker.index, uint32(record.key), &record)
		added.readyAccess = 0
	}
	return nil
}

// hashPort ignores the IP address, which an unconnected socket does not know.
func hashPort(address descriptor.Address) uint64 {
	if address.Path != "" {
		return xxhash.Sum64String(address.Path)
	}
	return uint64(address.IP.Port())
}

func nameSocketChannel(server descriptor.Address) string {
	if server.IsZero() {
		return "socketpair"
	}
	return server.String()
}
