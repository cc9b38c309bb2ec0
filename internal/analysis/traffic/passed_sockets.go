package traffic

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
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

func (r *SSHReader) resolvePassedSocket(ctx context.Context, transfer *access.Access) (*access.Access, error) {
	sockets, err := r.source.listPassedSockets(ctx, r.source.source.ListProcesses()[r.processIndex].Script.BootID)
	if original := sockets[transfer.Description.ID]; original != nil {
		transfer = new(*transfer)
		transfer.Description = original
	}
	return transfer, err
}

// listPassedSockets reads the processes of a host the first time that it is asked for.
func (s *SSHSource) listPassedSockets(ctx context.Context, bootID string) (passedSockets, error) {
	s.passedMutex.Lock()
	defer s.passedMutex.Unlock()
	if sockets, isKnown := s.passedSockets[bootID]; isKnown || s.isGrowing {
		return sockets, nil
	}
	messages, hasSent := map[rightsCarrier][]rightsMessage{}, map[descriptor.ID]bool{}
	for index, process := range s.source.ListProcesses() {
		if process.Script.BootID == bootID {
			if err := s.readRightsMessages(ctx, index, messages, hasSent); err != nil {
				return nil, err
			}
		}
	}
	sockets := passedSockets{}
	for _, ofCarrier := range messages {
		sockets.addMessages(ofCarrier, hasSent)
	}
	s.passedSockets[bootID] = sockets
	return sockets, nil
}

func (s *SSHSource) readRightsMessages(ctx context.Context, processIndex int, messages map[rightsCarrier][]rightsMessage, hasSent map[descriptor.ID]bool) error {
	return s.readEventsWithTable(ctx, processIndex, descriptor.ID{Process: -1}, func(current *event.Event, made *access.Access, table *descriptor.Table) error {
		if made != nil && made.IsSend() && isClientSocket(made.Description) {
			hasSent[made.Description.ID] = true
		}
		message := rightsMessage{descriptions: listPassedDescriptions(current, made, table)}
		if len(message.descriptions) == 0 {
			return nil
		}
		if message.time, message.isSend = current.Time, made.IsSend(); message.isSend {
			message.time = made.Entry.Time
		}
		if socket := made.Description; !socket.IsPair && socket.SocketType != unix.SOCK_DGRAM {
			message.connectionID = socket.ID
		}
		carrier := s.newRightsCarrier(made.Description, message.isSend)
		messages[carrier] = append(messages[carrier], message)
		return nil
	})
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

// listPassedDescriptions returns nil unless current is the Exit of a transfer of descriptors.
func listPassedDescriptions(current *event.Event, made *access.Access, table *descriptor.Table) (descriptions []*descriptor.Description) {
	if current.Call != unix.SYS_SENDMSG && current.Call != unix.SYS_RECVMSG || current.Kind != event.KindExit || made == nil || made.Description == nil || current.Result < 0 {
		return nil
	}
	if made.IsSend() {
		current = made.Entry
	}
	for _, number := range descriptor.ListPassed(current) {
		descriptions = append(descriptions, table.Get(number))
	}
	return descriptions
}

func isClientSocket(description *descriptor.Description) bool {
	return description.IsSocket() && isShareable(description)
}

// PassesConnection reports whether current is the Exit of a send of a socket that is connected to a server.
func PassesConnection(current *event.Event, made *access.Access, table *descriptor.Table) bool {
	return slices.ContainsFunc(listPassedDescriptions(current, made, table), isClientSocket)
}

// addMessages pairs the sends and receives of one carrier in the order of their times. It skips
// those that are in flight on several connections at once, since either could have been received first.
func (p passedSockets) addMessages(messages []rightsMessage, hasSent map[descriptor.ID]bool) {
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
				p[received.ID] = new(*original)
				p[received.ID].ID = received.ID
				// The decoder of the receiver lacks the state that the requests of the sender have left, such as the database.
				p[received.ID].HasLostTransfers = original.HasLostTransfers || hasSent[original.ID]
			}
		}
		sends = sends[1:]
	}
}
