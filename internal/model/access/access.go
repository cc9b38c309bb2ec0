// Package access reads a recorded process as a sequence of accesses: it pairs each
// Entry with its Exit, and tracks the descriptor table so that every access knows
// the socket, pipe or file that it used.
package access

import (
	"context"
	"encoding/binary"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Access is one numbered call of one process.
type Access struct {
	Entry *event.Event
	// Exit is nil until the reader reaches it, and stays nil if the process ended
	// inside the call or the Exit lies in a gap.
	Exit *event.Event
	// Description is that of the descriptor in argument 0, or else of the descriptor
	// that the call created. For accept it is the new socket. It may be nil.
	Description *descriptor.Description

	// transferOutput is the standard stream to which a kernel transfer writes.
	transferOutput descriptor.Stream
	// isEntryOwned means that Entry is a copy, which outlives the batch of a transient reader.
	isEntryOwned bool
	process      *processState `snapshot:"-"`
}

// processState is what all accesses of a process share.
type processState struct {
	index    int
	resolver event.Resolver
	clock    *Clock
}

// GetProcessIndex returns the index of the process that made the access.
func (a *Access) GetProcessIndex() int { return a.process.index }

// GetNumber returns the access number.
func (a *Access) GetNumber() uint64 { return a.Entry.Access }

// GetEntryTime returns the wall-clock time of the Entry.
func (a *Access) GetEntryTime() time.Time { return a.process.clock.GetWallTime(a.Entry.Time) }

// GetExitTime returns the wall-clock time of the Exit, or the zero time if there is none.
func (a *Access) GetExitTime() time.Time {
	if a.Exit == nil {
		return time.Time{}
	}
	return a.process.clock.GetWallTime(a.Exit.Time)
}

// GetErrno returns the error of a failed access, or 0.
func (a *Access) GetErrno() syscall.Errno {
	if a.Exit == nil {
		return 0
	}
	return a.Exit.GetErrno()
}

// IsSend reports whether the call writes a payload to Description. A sendfile to a socket does if its Exit has the bytes.
func (a *Access) IsSend() bool {
	if a.Entry.Call == unix.SYS_SENDFILE {
		return a.Description.IsSocket() && a.HasTransferredPayload()
	}
	return a.Entry.Call.GetSpec().Flags&event.FlagSend != 0
}

// HasTransferredPayload reports whether the call is a kernel transfer whose Exit has the bytes that it moved.
func (a *Access) HasTransferredPayload() bool {
	return a.Entry.Call.IsKernelTransfer() && a.Exit != nil && !a.Exit.HasChangedSource() &&
		(a.Exit.Buffers.Find(event.RolePayloadRest) != nil || a.Exit.Buffers.Find(event.RolePayloadRest|event.RoleReference) != nil)
}

// GetOutput returns the standard stream of the script to which the call writes, or descriptor.NoStream.
func (a *Access) GetOutput() descriptor.Stream {
	if a.IsSend() {
		return a.Description.GetOutput()
	}
	return a.transferOutput
}

// IsReceive reports whether the call reads a payload from Description.
func (a *Access) IsReceive() bool { return a.Entry.Call.GetSpec().Flags&event.FlagReceive != 0 }

// IsEmptyReceive reports whether a receive asked for 0 bytes, so that a result of 0 is not the end of the stream.
func (a *Access) IsEmptyReceive() bool {
	return (a.Entry.Call == unix.SYS_READ || a.Entry.Call == unix.SYS_RECVFROM) && a.Entry.Arguments[2] == 0
}

// GetReceiveFlags returns the MSG_ flags of a receive, and 0 for other calls.
func (a *Access) GetReceiveFlags() uint64 {
	if !a.IsReceive() {
		return 0
	}
	return a.Entry.GetMessageFlags()
}

// IsPeek reports whether the call is a receive that leaves its payload in the socket.
func (a *Access) IsPeek() bool { return a.GetReceiveFlags()&unix.MSG_PEEK != 0 }

// IsDiscard reports whether the call is a TCP receive that drops its bytes. Its recorded payload is the old content of its buffer.
func (a *Access) IsDiscard() bool {
	return a.GetReceiveFlags()&unix.MSG_TRUNC != 0 && a.Description.IsSocket() && a.Description.SocketType == unix.SOCK_STREAM && a.Description.Family != unix.AF_UNIX
}

// GetPeer returns the remote address of an access to a socket, or the zero Address.
func (a *Access) GetPeer() descriptor.Address {
	if !a.Description.IsSocket() {
		return descriptor.Address{}
	}
	var sockaddr []byte
	switch {
	case a.Entry.Call == unix.SYS_CONNECT && a.Exit == nil, a.IsSend() && a.Description.IsDatagram():
		sockaddr = a.Entry.Buffers.Find(event.RolePeerAddress)
	case a.IsReceive() && a.Description.IsDatagram() && a.Exit != nil:
		sockaddr = a.Exit.Buffers.Find(event.RolePeerAddress)
	}
	if address := descriptor.ParseAddress(sockaddr); !address.IsZero() {
		return address
	}
	return a.Description.Remote
}

// Message is what one call, or one element of sendmmsg or recvmmsg, transferred.
type Message struct {
	Payload []byte
	// Address is the sockaddr that accompanied the message, or nil.
	Address []byte
}

// ReadPayload returns the bytes that a send or receive transferred, and nil for other
// calls. A send without an Exit returns the bytes that it offered. Callers do not modify them.
func (a *Access) ReadPayload(ctx context.Context) ([]byte, error) {
	var storage [1]Message
	messages, err := a.AppendMessages(ctx, storage[:0])
	if len(messages) == 1 {
		return messages[0].Payload, err
	}
	var payload []byte
	for _, message := range messages {
		payload = append(payload, message.Payload...)
	}
	return payload, err
}

// AppendMessages appends the messages that a send or receive transferred.
func (a *Access) AppendMessages(ctx context.Context, messages []Message) ([]Message, error) {
	source, first := a.Entry, len(messages)
	switch {
	case a.Exit != nil && a.Exit.Result < 0, a.IsDiscard():
		return messages, nil
	case a.IsReceive() && a.Exit != nil:
		source = a.Exit
	case a.Entry.Call.IsKernelTransfer() && a.Exit != nil:
		var sent Message // see event.RolePayloadRest
		if err := a.completeSentPayload(ctx, &sent); err != nil || sent.Payload == nil {
			return messages, err
		}
		return append(messages, sent), nil
	case !a.IsSend():
		return messages, nil
	}
	if role, content, rest, ok := source.Buffers.Cut(); ok && role == event.RolePayload && len(rest) == 0 && a.Exit != nil &&
		int64(len(content)) == a.Exit.Result && a.Entry.Call != unix.SYS_SENDMMSG { // nearly every call
		return append(messages, Message{Payload: content}), nil
	}
	// The n-th address belongs to the n-th payload, whichever of the two comes first.
	payloadIndex, addressIndex := first, first
	for role, content := range source.Buffers.All() {
		switch role &^ event.RoleReference {
		case event.RolePayload:
			payload, err := a.resolveBuffer(ctx, role, content)
			if err != nil {
				return messages[:first], err
			}
			if payloadIndex == len(messages) {
				messages = append(messages, Message{})
			}
			messages[payloadIndex].Payload = payload
			payloadIndex++
		case event.RolePeerAddress:
			if addressIndex == len(messages) {
				messages = append(messages, Message{})
			}
			messages[addressIndex].Address = content
			addressIndex++
		default:
		}
	}
	messages = messages[:payloadIndex]
	if source == a.Exit || a.Exit == nil || len(messages) == first {
		return messages, nil
	}
	if a.Entry.Call == unix.SYS_SENDMMSG {
		return messages[:first+min(len(messages)-first, int(a.Exit.Result))], nil
	}
	return messages, a.completeSentPayload(ctx, &messages[first])
}

// completeSentPayload cuts the payload to the result of a short write, or adds what
// the call sent beyond event.MaxEntryPayload.
func (a *Access) completeSentPayload(ctx context.Context, message *Message) error {
	if sentCount := int(a.Exit.Result); sentCount <= len(message.Payload) {
		message.Payload = message.Payload[:sentCount:sentCount]
		return nil
	}
	for role, content := range a.Exit.Buffers.All() {
		if role&^event.RoleReference == event.RolePayloadRest {
			rest, err := a.resolveBuffer(ctx, role, content)
			if err != nil {
				return err
			}
			message.Payload = append(message.Payload[:len(message.Payload):len(message.Payload)], rest...)
		}
	}
	return nil
}

func (a *Access) resolveBuffer(ctx context.Context, role event.Role, content []byte) ([]byte, error) {
	if role&event.RoleReference == 0 {
		return content, nil
	}
	return a.process.resolver.ReadReference(ctx, content)
}

const returnedEventsOffset = 6 // in a struct pollfd

// readableEvents and POLLOUT have the same values for epoll.
const readableEvents = unix.POLLIN | unix.POLLHUP

// AppendReadable appends the descriptions that a completed poll, select or epoll_wait
// reported as readable. table is the reader's table at the Exit.
func (a *Access) AppendReadable(descriptions []*descriptor.Description, table *descriptor.Table) []*descriptor.Description {
	if a.Exit == nil || a.Exit.Result <= 0 {
		return descriptions
	}
	return a.appendReadSet(descriptions, table, a.Exit, returnedEventsOffset, readableEvents)
}

// AppendWritable is AppendReadable for the descriptions that were reported as writable.
func (a *Access) AppendWritable(descriptions []*descriptor.Description, table *descriptor.Table) []*descriptor.Description {
	if a.Exit == nil || a.Exit.Result <= 0 {
		return descriptions
	}
	return a.appendReadSet(descriptions, table, a.Exit, returnedEventsOffset, unix.POLLOUT)
}

// ListPolled returns the descriptions that a poll or select asked to become readable.
func (a *Access) ListPolled(table *descriptor.Table) []*descriptor.Description {
	const requestedEventsOffset = 4 // in a struct pollfd
	if a.IsEpollWait() {
		return nil
	}
	return a.appendReadSet(nil, table, a.Entry, requestedEventsOffset, readableEvents)
}

// IsEpollWait reports whether the call is epoll_wait or one of its variants.
func (a *Access) IsEpollWait() bool {
	return a.Entry.Call.GetEffects().Wait == event.WaitEpoll
}

// appendReadSet reads the buffers of source, which is the Entry or the Exit. With the mask POLLOUT it reads the write set.
func (a *Access) appendReadSet(descriptions []*descriptor.Description, table *descriptor.Table, source *event.Event, eventsOffset int, mask uint16) []*descriptor.Description {
	const pollEntrySize, epollEventSize = 8, 12
	add := func(description *descriptor.Description) {
		if description != nil {
			descriptions = append(descriptions, description)
		}
	}
	switch a.Entry.Call.GetEffects().Wait {
	case event.WaitPoll:
		for entries := source.Buffers.Find(event.RoleStruct); len(entries) >= pollEntrySize; entries = entries[pollEntrySize:] {
			if binary.LittleEndian.Uint16(entries[eventsOffset:])&mask != 0 {
				add(table.Get(int(int32(binary.LittleEndian.Uint32(entries)))))
			}
		}
	case event.WaitEpoll:
		for events := source.Buffers.Find(event.RoleStruct); len(events) >= epollEventSize; events = events[epollEventSize:] {
			if binary.LittleEndian.Uint32(events)&uint32(mask) != 0 {
				add(table.GetRegistered(int(a.Entry.Arguments[0]), binary.LittleEndian.Uint64(events[4:])))
			}
		}
	case event.WaitSelect:
		sets, argument := source.Buffers, 1
		if mask == unix.POLLOUT {
			if argument = 2; a.Entry.Arguments[1] != 0 {
				_, _, sets, _ = sets.Cut()
			}
		}
		if a.Entry.Arguments[argument] == 0 { // no such set
			break
		}
		readSet := sets.Find(event.RoleStruct)
		for number := range min(int(a.Entry.Arguments[0]), 8*len(readSet)) {
			if readSet[number/8]&(1<<(number%8)) != 0 {
				add(table.Get(number))
			}
		}
	default:
	}
	return descriptions
}
