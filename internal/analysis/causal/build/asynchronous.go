package build

import (
	"bytes"
	"time"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
)

// This file finds the sends and receives for infer.Orderer.OrderTransfers.

// burstDuration is the time after the first chunk of a request or reply from which a chunk may be a message of its own.
const burstDuration = int64(time.Millisecond)

// messagePart is the bytes of a request or reply that may be one message of the application.
type messagePart struct {
	content []byte
	// first and last transferred its first and last byte.
	first, last protocol.Tag
}

// splitMessage returns the chunks within firstDuration of the first as one part, and each later chunk as another. Single bytes
// in quick succession stay together, since a shell reads a line in that way.
func splitMessage(parts []messagePart, message *protocol.Message, firstDuration int64) []messagePart {
	if !message.IsPresent() {
		return parts
	} else if message.Bytes == nil || len(message.Chunks) < 2 {
		return append(parts, messagePart{message.Bytes, message.First, message.Last})
	}
	partStart, chunkStart := int64(0), int64(0)
	for index, chunk := range message.Chunks {
		chunkEnd := min(max(chunk.End-message.Start, chunkStart), int64(len(message.Bytes)))
		previous := &message.Chunks[max(index-1, 0)]
		isContinuation := chunk.Time-message.First.Time < firstDuration || chunk.Tag == previous.Tag ||
			chunkEnd-chunkStart <= 1 && chunk.Time-previous.Time < burstDuration
		if index == 0 || !isContinuation {
			parts, partStart = append(parts, messagePart{first: chunk.Tag}), chunkStart
		}
		current := &parts[len(parts)-1]
		current.content, current.last, chunkStart = message.Bytes[partStart:chunkEnd], chunk.Tag, chunkEnd
	}
	return parts
}

// getServerGroup returns the infer.Transfer.Group of undecoded traffic. A broker may listen on several TCP ports of its host.
func (s *scanner) getServerGroup(connection *traffic.Connection) uint64 {
	address := connection.Endpoint.Address.IP.Addr()
	if !address.IsValid() || connection.Endpoint.IsDatagram || s.connection.usage.isDeclared {
		return connection.Channel.ID
	}
	bytes := address.As16()
	return infer.CombineHashes(xxhash.Sum64String(s.connection.usage.localHost), xxhash.Sum64(bytes[:]))
}

// addTransfer completes transfer with the access of tag, unless another process made that on a shared connection.
func (s *scanner) addTransfer(transfer infer.Transfer, tag protocol.Tag) {
	if uint32(tag.Process) != s.process || tag.Access == 0 {
		return
	}
	transfer.Process, transfer.Access, transfer.Address, transfer.Time = s.process, uint32(tag.Access), s.operation.Address, tag.Time
	transfer.ConvertTime(&s.clock)
	*s.peerTransfers.AddRecord(s.worker.index, uint32(transfer.Group)) = transfer
}

// addOpaqueTransfers adds each chunk of the current request.
func (s *scanner) addOpaqueTransfers(request *traffic.Request) {
	common := infer.Transfer{
		Group: s.getServerGroup(request.Connection), Node: infer.Node{Request: request.ID.Number}, IsCommand: s.operation.IsCommand(),
	}
	previousTime := request.Reply.First.Time
	if !request.IsNotification {
		s.sentParts, previousTime = splitMessage(s.sentParts[:0], &request.Send, 0), request.Send.First.Time
		for _, part := range s.sentParts {
			send := common
			send.IsSend, send.IsAsynchronous = true, part.first.Time-request.Send.First.Time >= burstDuration || !request.Reply.IsPresent()
			send.WaitDuration = request.Reply.Last.Time - part.last.Time
			s.addTransfer(send, part.last)
		}
	}
	// Overlapping commands are ordered by the last word of each reply, which in several lines may not be the value.
	common.IsCommand = common.IsCommand && !bytes.Contains(bytes.TrimSpace(request.Reply.Bytes), []byte("\n"))
	s.receivedParts = splitMessage(s.receivedParts[:0], &request.Reply, 0)
	for _, part := range s.receivedParts {
		receive := common
		receive.IsAsynchronous = part.first.Time-request.Reply.First.Time >= burstDuration || request.IsNotification && request.Reply.Start > 0
		receive.WaitDuration, previousTime = part.first.Time-previousTime, part.first.Time
		s.addTransfer(receive, part.first)
	}
}

// addDecodedTransfers adds those of a request that was not answered, or that took long enough to be the reason for that.
func (s *scanner) addDecodedTransfers(request *traffic.Request) {
	isAnswered := request.Reply.IsPresent()
	if isAnswered && request.Reply.Last.Time-request.Send.Last.Time < infer.MinBusyDuration ||
		request.IsNotification || !request.Send.IsPresent() || request.Connection.Channel.IsFile ||
		request.Action.HasAny(protocol.ActionLogout) { // a logout needs no reply
		return
	}
	s.selectConnection(request.Connection)
	s.selectAddress(s.connection.addressID)
	group := request.Connection.Channel.ID
	s.addTransfer(infer.Transfer{Group: group, IsSend: true, IsAsynchronous: !isAnswered}, request.Send.Last)
	if isAnswered {
		s.addTransfer(infer.Transfer{Group: group}, request.Reply.Last)
	}
}

// addOpaqueTokens gives each token the access that transferred it, unless that belongs to a plain request or reply.
func (s *scanner) addOpaqueTokens(request *traffic.Request, sent, received []messagePart) {
	emitter := infer.TokenEmitter{Label: request.Connection.Channel.ID, Emit: func(token infer.Operation) {
		s.tokens.addOperation(s.worker, &token)
	}}
	if request.FormatStandalone != nil {
		sentBytes, replyBytes := request.FormatStandalone()
		sent, received = []messagePart{{content: sentBytes}}, []messagePart{{content: replyBytes}}
	}
	locatePart := func(part messagePart, isOwnMessage bool) infer.Operation {
		operation := s.operation
		if isOwnMessage && uint32(part.last.Process) == s.process {
			operation.MoveToAccess(part.last, &s.clock)
		}
		return operation
	}
	for index, part := range sent {
		emitter.EmitSent(locatePart(part, index > 0), part.content)
	}
	for _, part := range received {
		emitter.EmitReceived(locatePart(part, len(received) > 1), part.content)
	}
	emitter.EmitSetting(&s.operation)
}

func (i *inference) listTransferTasks() (tasks []inferenceTask) {
	routes := i.listAllRoutes()
	for partition := range i.peerTransfers.GetPartitionCount() {
		tasks = append(tasks, inferenceTask{i.peerTransfers.GetCount(partition), func(w *worker) {
			i.orderTransfers(w, partition, routes)
		}})
	}
	return tasks
}

func (i *inference) orderTransfers(w *worker, partition int, routes []route) {
	visitTransfers := func(visit func(*infer.Transfer)) {
		for batch := range i.peerTransfers.AllBatches(partition, 0, 1) {
			for index := range batch {
				if routes[batch[index].Address].isSelected {
					visit(&batch[index])
				}
			}
		}
	}
	groups, counts := map[uint64][]infer.Transfer{}, map[uint64]int{}
	visitTransfers(func(transfer *infer.Transfer) {
		if counts[transfer.Group]++; transfer.MayHaveEdges() {
			groups[transfer.Group] = nil
		}
	})
	for id := range groups {
		groups[id] = make([]infer.Transfer, 0, counts[id])
	}
	visitTransfers(func(transfer *infer.Transfer) {
		if group, isSelected := groups[transfer.Group]; isSelected {
			groups[transfer.Group] = append(group, *transfer)
		}
	})
	for _, group := range groups {
		w.orderer.OrderTransfers(group)
	}
}
