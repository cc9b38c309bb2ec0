package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// The receiver of a socket from SCM_RIGHTS records no address for it. This file takes that from the sender.

// rightsMessage is the send or the receive of descriptors. A description is nil if it is unknown.
type rightsMessage struct {
	time         int64
	isSend       bool
	descriptions []*descriptor.Description
	// connectionID is that of the socket that carried the message, if that is one of the connections to a listener.
	connectionID descriptor.ID
}

// rightsCarrier is one direction of a socket pair, of a datagram socket, or of the connections from one client to one path.
type rightsCarrier struct {
	pairID descriptor.ID
	path   string
	// clientPID is set if the client has no clientPath.
	clientPath string
	clientPID  uint32
	isToServer bool
}

// passedSockets has, for each received socket that is connected to a server, a copy of its original with the received ID.
type passedSockets map[descriptor.ID]*descriptor.Description

func usesPassedSocket(transfer *access.Access) bool {
	return transfer != nil && transfer.Description != nil && transfer.Description.ReceivedKind == descriptor.KindSocket &&
		int(transfer.Description.ID.Process) == transfer.GetProcessIndex() && (transfer.IsSend() || transfer.IsReceive())
}

// passedSocketTable has the hosts on which a process has used a received socket.
type passedSocketTable struct {
	mutex sync.Mutex
	hosts map[string]*rightsHost // by boot ID
	// isStepwise means that a socket must not depend on events after its receive.
	isStepwise bool
}

// rightsHost is what has been read of the processes of one host.
type rightsHost struct {
	messages map[rightsCarrier][]rightsMessage
	// firstSendTimes has the time of the first send on each socket of a client.
	firstSendTimes map[descriptor.ID]int64
	// positions has where each unfinished process has paused. The processes below readCount have been opened.
	positions map[int]*access.Position
	readCount int
	// pendingSends are the messages whose send has no Exit at those positions.
	pendingSends map[rightsCarrier][]rightsMessage
	// sockets is nil if the log has grown since the last reading. isMissed has the IDs that it has lacked in the current step.
	sockets  passedSockets
	isMissed map[descriptor.ID]bool
}

func (r *SSHReader) resolvePassedSocket(ctx context.Context, transfer *access.Access) (*access.Access, error) {
	if r.source.OtherScriptsErr != nil {
		return transfer, r.source.OtherScriptsErr
	}
	table, id := &r.source.passed, transfer.Description.ID
	table.mutex.Lock()
	defer table.mutex.Unlock()
	host, err := r.source.readRightsHost(ctx, r.source.source.ListProcesses()[r.processIndex].Script.BootID)
	if err != nil {
		return transfer, err
	}
	if original := host.sockets[id]; original != nil {
		transfer = new(*transfer)
		transfer.Description = original
	} else {
		host.isMissed[id] = true
	}
	return transfer, nil
}

// checkPassedSockets follows ForgetProcesses. If continuesStep, it fails for a socket whose sender was saved after its use.
func (s *SSHSource) checkPassedSockets(ctx context.Context, continuesStep bool) error {
	for bootID, host := range s.passed.hosts {
		if !continuesStep {
			clear(host.isMissed)
		}
		for id := range host.isMissed {
			if _, err := s.readRightsHost(ctx, bootID); err != nil || host.sockets[id] != nil {
				return cmp.Or(err, fmt.Errorf("the sender of a socket: %w", growing.ErrChanged))
			}
		}
	}
	return nil
}

// readRightsHost reads the events of a host that are new since the last call.
func (s *SSHSource) readRightsHost(ctx context.Context, bootID string) (*rightsHost, error) {
	host := s.passed.hosts[bootID]
	if host == nil {
		host = &rightsHost{
			messages: map[rightsCarrier][]rightsMessage{}, firstSendTimes: map[descriptor.ID]int64{},
			positions: map[int]*access.Position{}, isMissed: map[descriptor.ID]bool{},
		}
	} else if host.sockets != nil {
		return host, nil
	}
	delete(s.passed.hosts, bootID) // after an error the next call starts again
	for processes := s.source.ListProcesses(); host.readCount < len(processes); host.readCount++ {
		if processes[host.readCount].Script.BootID == bootID {
			host.positions[host.readCount] = nil
		}
	}
	host.pendingSends = map[rightsCarrier][]rightsMessage{}
	for _, processIndex := range slices.Sorted(maps.Keys(host.positions)) {
		if err := s.readRightsMessages(ctx, processIndex, host); err != nil {
			return nil, err
		}
	}
	host.sockets = passedSockets{}
	for carrier, messages := range host.messages {
		host.addSockets(slices.Concat(messages, host.pendingSends[carrier]), s.passed.isStepwise)
	}
	if s.passed.hosts == nil {
		s.passed.hosts = map[string]*rightsHost{}
	}
	s.passed.hosts[bootID] = host
	return host, nil
}

func (s *SSHSource) readRightsMessages(ctx context.Context, processIndex int, host *rightsHost) error {
	reader, err := s.source.OpenAt(ctx, processIndex, host.positions[processIndex])
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		current, made, err := reader.ReadEvent()
		switch {
		case errors.Is(err, io.EOF):
			messages := host.messages
			if delete(host.positions, processIndex); errors.Is(err, growing.ErrPaused) {
				host.positions[processIndex], messages = reader.GetPosition(), host.pendingSends
			}
			for _, unfinished := range reader.ListPending() {
				s.addRightsMessage(messages, unfinished, reader.GetTable())
			}
			return nil
		case err != nil:
			return err
		case made == nil:
		case current.Kind == event.KindExit && current.Result >= 0:
			s.addRightsMessage(host.messages, made, reader.GetTable())
		case current.Kind == event.KindEntry && made.IsSend() && isClientSocket(made.Description):
			host.firstSendTimes[made.Description.ID] = selectEarlier(host.firstSendTimes[made.Description.ID], current.Time)
		}
	}
}

// addRightsMessage takes a successful access, or one without an Exit.
func (s *SSHSource) addRightsMessage(messages map[rightsCarrier][]rightsMessage, made *access.Access, table *descriptor.Table) {
	call, described := made.Entry.Call, made.Exit
	if call == unix.SYS_SENDMSG {
		described = made.Entry
	}
	if call != unix.SYS_SENDMSG && call != unix.SYS_RECVMSG || made.Description == nil || described == nil {
		return
	}
	message := rightsMessage{time: described.Time, isSend: call == unix.SYS_SENDMSG}
	for _, number := range descriptor.ListPassed(described) {
		message.descriptions = append(message.descriptions, table.Get(number))
	}
	if len(message.descriptions) == 0 {
		return
	}
	if socket := made.Description; !socket.IsPair && socket.SocketType != unix.SOCK_DGRAM {
		message.connectionID = socket.ID
	}
	carrier := s.newRightsCarrier(made.Description, message.isSend)
	messages[carrier] = append(messages[carrier], message)
}

func (s *SSHSource) newRightsCarrier(socket *descriptor.Description, isSend bool) (carrier rightsCarrier) {
	switch id := socket.ID; {
	case socket.IsPair:
		return rightsCarrier{pairID: descriptor.ID{Access: id.Access, Process: id.Process}, isToServer: isSend == (id.Ordinal == 1)}
	case socket.SocketType == unix.SOCK_DGRAM && isSend:
		return rightsCarrier{path: socket.Remote.Path}
	case socket.SocketType == unix.SOCK_DGRAM:
		return rightsCarrier{path: socket.Local.Path}
	case socket.IsAccepted:
		carrier = rightsCarrier{path: socket.Local.Path, clientPath: socket.Remote.Path, clientPID: socket.PeerPID, isToServer: !isSend}
	default:
		carrier = rightsCarrier{path: socket.Remote.Path, clientPath: socket.Local.Path, clientPID: s.source.ListProcesses()[id.Process].PID, isToServer: isSend}
	}
	if carrier.clientPath != "" {
		carrier.clientPID = 0
	}
	return carrier
}

func isClientSocket(description *descriptor.Description) bool {
	return description.IsSocket() && isShareable(description)
}

// addSockets pairs the sends and receives of one carrier in the order of their times. It skips
// those that are in flight on several connections at once, since either could have been received first.
func (h *rightsHost) addSockets(messages []rightsMessage, isStepwise bool) {
	slices.SortStableFunc(messages, func(first, second rightsMessage) int { return cmp.Compare(first.time, second.time) })
	var sends []rightsMessage
	isAmbiguous := false
	for _, message := range messages {
		if message.isSend {
			isAmbiguous = len(sends) > 0 && (isAmbiguous || sends[0].connectionID != message.connectionID)
			sends = append(sends, message)
			continue
		} else if len(sends) == 0 {
			continue
		}
		for index, received := range message.descriptions[:min(len(message.descriptions), len(sends[0].descriptions))] {
			if original := sends[0].descriptions[index]; !isAmbiguous && received != nil && isClientSocket(original) {
				socket, sendTime := new(*original), h.firstSendTimes[original.ID]
				socket.ID, h.sockets[received.ID] = received.ID, socket
				// The decoder of the receiver lacks the state that the requests of the sender have left, such as the database.
				socket.HasLostTransfers = original.HasLostTransfers || sendTime != 0 && (!isStepwise || sendTime <= message.time)
			}
		}
		sends = sends[1:]
	}
}
