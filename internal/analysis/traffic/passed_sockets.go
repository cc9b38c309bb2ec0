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
}

// rightsCarrier is equal for the two ends of a socket pair, and for all connections to one path.
type rightsCarrier struct {
	pairID descriptor.ID
	path   string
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
	messages := map[rightsCarrier][]rightsMessage{}
	for index, process := range s.source.ListProcesses() {
		if process.Script.BootID == bootID {
			if err := s.readRightsMessages(ctx, index, messages); err != nil {
				return nil, err
			}
		}
	}
	sockets := passedSockets{}
	for _, ofCarrier := range messages {
		sockets.addMessages(ofCarrier)
	}
	s.passedSockets[bootID] = sockets
	return sockets, nil
}

func (s *SSHSource) readRightsMessages(ctx context.Context, processIndex int, messages map[rightsCarrier][]rightsMessage) error {
	return s.readEventsWithTable(ctx, processIndex, descriptor.ID{Process: -1}, func(current *event.Event, made *access.Access, table *descriptor.Table) error {
		message := rightsMessage{descriptions: listPassedDescriptions(current, made, table)}
		if len(message.descriptions) == 0 {
			return nil
		}
		if message.time, message.isSend = current.Time, made.IsSend(); message.isSend {
			message.time = made.Entry.Time
		}
		carrier := rightsCarrier{path: made.Description.Remote.Path}
		if made.Description.IsPair {
			carrier.pairID = descriptor.ID{Access: made.Description.ID.Access, Process: made.Description.ID.Process}
		} else if made.Description.IsAccepted || carrier.path == "" {
			carrier.path = made.Description.Local.Path
		}
		messages[carrier] = append(messages[carrier], message)
		return nil
	})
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

// addMessages pairs the sends and receives of one carrier in the order of their times.
func (p passedSockets) addMessages(messages []rightsMessage) {
	slices.SortStableFunc(messages, func(first, second rightsMessage) int { return cmp.Compare(first.time, second.time) })
	var sends []rightsMessage
	for _, message := range messages {
		if message.isSend {
			sends = append(sends, message)
			continue
		} else if len(sends) == 0 {
			continue
		}
		for index, received := range message.descriptions[:min(len(message.descriptions), len(sends[0].descriptions))] {
			if original := sends[0].descriptions[index]; received != nil && isClientSocket(original) {
				p[received.ID] = new(*original)
				p[received.ID].ID = received.ID
			}
		}
		sends = sends[1:]
	}
}
