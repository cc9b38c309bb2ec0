package counterfactual

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
	"unicode"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// stream is the state of the transfers of one description. What the recording received between two
// sends becomes available when the copy has made the first of them.
type stream struct {
	// transfers are the recorded sends and receives, of which those before transferIndex have been passed.
	transfers     []*recordedCall
	transferIndex int
	// available holds the receives that have arrived and have not been read.
	available []*recordedCall
	// changes holds those whose access has been passed and whose bytes have not arrived.
	changes   []StreamChange
	isChanged bool // one of them has arrived
	madeSends []uint64
	// changedRequests holds the sends on a socket that differ, and written what was sent on anything else.
	changedRequests []Write
	written         []byte
	// unanswered is the start of a request that the recording lacks.
	unanswered []byte
}

func (f *openFile) isConversation() bool { return f.IsSocket() && !f.IsPair }

// connectSocket makes a socket stand for the next recorded connection to the address.
func (k *Kernel) connectSocket(call *event.Event, file *openFile) Answer {
	address := k.tail.table.ResolveAddress(call.Buffers.Find(event.RolePeerAddress))
	if connections := k.tail.connections[address]; k.connectionCounts[address] < len(connections) {
		recorded := connections[k.connectionCounts[address]]
		if k.connectionCounts[address]++; !slices.Contains(k.trial.SucceededAccesses, recorded.ID.Access) {
			k.bindFile(file, recorded)
			return k.serveRecordedCall(call, file)
		}
	} else if address.Path != "" {
		return newFailure(unix.ENOENT)
	}
	k.bindFile(file, &descriptor.Description{ID: descriptor.ID{Process: -1}, Kind: descriptor.KindSocket, Remote: address})
	return Answer{}
}

// passTransfer advances past one recorded transfer, and activates the changes that start there.
func (k *Kernel) passTransfer(file *openFile) *recordedCall {
	transfer := file.transfers[file.transferIndex]
	file.transferIndex++
	for _, change := range k.trial.Streams {
		if change.Access == transfer.entry.Access {
			file.changes = append(file.changes, change)
		}
	}
	return transfer
}

// deliverReceives makes available what the recording received before its next send.
func (k *Kernel) deliverReceives(file *openFile) {
	var arrived []*recordedCall
	var content []byte
	for file.transferIndex < len(file.transfers) && !file.transfers[file.transferIndex].isSend() {
		arrived = append(arrived, k.passTransfer(file))
		content = append(content, arrived[len(arrived)-1].payload...)
	}
	file.changes = slices.DeleteFunc(file.changes, func(change StreamChange) bool {
		// The start of a reply that took several round trips has arrived before.
		if size := len(change.Old) - len(content); size > 0 && len(content) > 0 && bytes.HasSuffix(change.Old, content) && bytes.HasPrefix(change.New, change.Old[:size]) {
			change.Old, change.New = content, change.New[size:]
		}
		if !bytes.Contains(content, change.Old) {
			return false
		}
		k.result.AppliedCount++
		file.isChanged = true
		if len(change.Old) == 0 {
			content = change.New
		} else {
			content = bytes.Replace(content, change.Old, change.New, 1)
		}
		// The end of the stream and errors stay, unless they took the place of a reply.
		ends := slices.DeleteFunc(slices.Clone(arrived), func(receive *recordedCall) bool {
			return len(receive.payload) > 0 || len(change.Old) == 0 && file.isConversation()
		})
		arrived = append(newReceives(content, arrived), ends...)
		return true
	})
	file.available = append(file.available, arrived...)
}

// newReceives returns the arrival of content, with the address and the flags of the first recorded receive.
func newReceives(content []byte, recorded []*recordedCall) []*recordedCall {
	if len(content) == 0 {
		return nil
	}
	receive := &recordedCall{entry: &event.Event{}, exit: &event.Event{}, payload: content}
	if len(recorded) > 0 {
		receive.entry, receive.exit = recorded[0].entry, recorded[0].exit
	}
	return []*recordedCall{receive}
}

func (k *Kernel) isReadable(file *openFile) bool {
	k.deliverReceives(file)
	return len(file.available) > 0 || file.eventCount > 0 ||
		!isStream(file.Description) && file.Kind != descriptor.KindOther && file.Kind != descriptor.KindEpoll
}

func (k *Kernel) serveReceive(call *event.Event, file *openFile) Answer {
	const defaultCapacity = 1024 // of a vector, whose size the call does not show
	flags, capacity := call.GetMessageFlags(), call.Arguments[2]
	if call.GetSpec().Buffers[0].Shape != event.ShapeResult {
		capacity = defaultCapacity
	}
	if !k.isReadable(file) {
		if flags&unix.MSG_DONTWAIT != 0 || k.tail.isNonBlocking[file.ID] {
			return newFailure(unix.EAGAIN)
		}
		return k.blockThread(call.Thread, event.NoTimeout, Answer{})
	}
	next := file.available[0]
	k.now = max(k.now, next.exit.Time)
	if len(next.payload) == 0 {
		return Answer{Result: min(next.exit.Result, 0)}
	}
	size := min(uint64(len(next.payload)), capacity)
	answer := Answer{Result: int64(size), Buffers: event.Buffers(nil).Append(event.RolePayload, next.payload[:size])}
	for role, content := range next.exit.Buffers.All() {
		if role&^event.RoleReference != event.RolePayload {
			answer.Buffers = answer.Buffers.Append(role, content)
		}
	}
	switch {
	case flags&unix.MSG_PEEK != 0:
	case int(size) == len(next.payload):
		file.available = file.available[1:]
	default:
		file.available[0] = &recordedCall{entry: next.entry, exit: next.exit, payload: next.payload[size:]}
	}
	return answer
}

// serveEventCounter answers a read or a write of an eventfd, by which the threads of libuv wake each other.
func (k *Kernel) serveEventCounter(call *event.Event, file *openFile) Answer {
	switch {
	case call.GetSpec().Flags&event.FlagSend != 0:
		file.eventCount += parseEventCount(call)
		return Answer{Result: eventCountSize}
	case file.eventCount > 0:
		count := binary.LittleEndian.AppendUint64(nil, file.eventCount)
		file.eventCount = 0
		return Answer{Result: eventCountSize, Buffers: event.Buffers(nil).Append(event.RolePayload, count)}
	case k.tail.isNonBlocking[file.ID]:
		return newFailure(unix.EAGAIN)
	default:
		return k.blockThread(call.Thread, event.NoTimeout, Answer{})
	}
}

const eventCountSize = 8

func parseEventCount(write *event.Event) uint64 {
	var count [eventCountSize]byte
	copy(count[:], write.Buffers.Find(event.RolePayload))
	return binary.LittleEndian.Uint64(count[:])
}

// awaitsKill reports whether the next input of a pipe was read only after a signal that the copy has yet to send, as when a parent kills
// its child at a timeout. It stops a trial that waits much longer than the recording did, which cannot show what the child would have done.
func (k *Kernel) awaitsKill(file *openFile) bool {
	const timeMargin = 100 * time.Millisecond
	index := slices.IndexFunc(k.tail.kills, k.isPending)
	if index < 0 || !file.IsPair || len(file.available) == 0 || file.available[0].entry.Access < k.tail.kills[index].entry.Access ||
		file.isChanged || len(k.trial.WaitStatuses) > 0 {
		return false
	}
	if k.now > k.tail.kills[index].entry.Time+int64(timeMargin) {
		k.StopTrial("it waited for a child that the recording had killed by then")
	}
	return true
}

func (k *Kernel) isPending(kill *recordedCall) bool {
	return k.usedCounts[formatCallKey(kill.entry)] == 0
}

// serveSend accepts what the Entry holds of the payload, so a very large send is a short one.
func (k *Kernel) serveSend(call *event.Event, file *openFile) Answer {
	payload := call.Buffers.Find(event.RolePayload)
	switch {
	case file.GetOutput() == descriptor.Stdout:
		k.result.Stdout = append(k.result.Stdout, payload...)
	case file.GetOutput() == descriptor.Stderr:
		k.result.Stderr = append(k.result.Stderr, payload...)
	case file.isConversation() || file.IsTerminalMaster:
		return k.sendRequest(file, payload)
	case len(file.written) == 0 && len(file.transfers) > 0 && file.transfers[0].isSend() && file.transfers[0].exit.GetErrno() != 0:
		return Answer{Result: file.transfers[0].exit.Result}
	default:
		for index := 0; index < len(file.transfers) && len(file.written) == 0; index++ {
			file.madeSends = append(file.madeSends, file.transfers[index].entry.Access) // they are compared as a whole
		}
		file.written = append(file.written, payload...)
		k.notifyOtherEnd(file, payload)
	}
	return Answer{Result: int64(len(payload))}
}

// notifyOtherEnd delivers a write to a pipe that the process reads itself, as an event loop does to be woken.
func (k *Kernel) notifyOtherEnd(file *openFile, payload []byte) {
	for _, other := range k.files {
		if file.IsPair && other != file && other.ID.Access == file.ID.Access && other.ID.Process == file.ID.Process && !k.isReadable(other) {
			other.available = newReceives(bytes.Clone(payload), nil)
		}
	}
}

// sendRequest continues the recorded conversation at the send that matches payload, or else asks Trial.Respond.
func (k *Kernel) sendRequest(file *openFile, payload []byte) Answer {
	k.deliverReceives(file)
	answer := Answer{Result: int64(len(payload))}
	index := file.findSend(payload)
	if index < 0 || len(file.unanswered) > 0 {
		file.unanswered = append(file.unanswered, payload...)
		if k.result.NewSendCount++; k.trial.End.Access != 0 && k.result.NewSendCount > maxNewSendCount {
			return k.StopTrial("it made %d requests that the recording lacks", maxNewSendCount)
		}
		if reply := k.trial.Respond(file.Remote.String(), file.unanswered); reply != nil {
			file.available, file.unanswered = newReceives(reply, nil), nil
		}
		return answer
	}
	if end, entry := k.trial.End, file.transfers[index].entry; end.Access != 0 && entry.Thread == end.Thread {
		if entry.Access > end.Access {
			return k.StopTrial("it got past access %d", end.Access)
		}
		k.result.Stdout, k.result.Stderr = nil, nil
	}
	file.transferIndex = index
	recorded := k.passTransfer(file)
	file.madeSends = append(file.madeSends, recorded.entry.Access)
	if recorded.exit.GetErrno() != 0 {
		return Answer{Result: recorded.exit.Result}
	}
	if !bytes.Equal(recorded.payload, payload) {
		file.changedRequests = append(file.changedRequests, Write{Accesses: []uint64{recorded.entry.Access}, Old: recorded.payload, New: bytes.Clone(payload)})
	}
	return answer
}

// findSend returns the index of the recorded send that payload stands for, or -1. It prefers the
// next send, then a later one that is equal, then a later one that is similar.
func (s *stream) findSend(payload []byte) int {
	const maxDistance = 64
	remaining := s.transfers[s.transferIndex:min(s.transferIndex+maxDistance, len(s.transfers))]
	isSimilar := func(transfer *recordedCall) bool {
		return transfer.isSend() && (transfer.exit.GetErrno() != 0 || IsSimilar(transfer.payload, payload))
	}
	index := slices.IndexFunc(remaining, func(transfer *recordedCall) bool { return transfer.isSend() && bytes.Equal(transfer.payload, payload) })
	if index < 0 || index > 0 && isSimilar(remaining[0]) {
		index = slices.IndexFunc(remaining, isSimilar)
	}
	if index < 0 {
		return -1
	}
	return s.transferIndex + index
}

// IsSimilar reports whether two payloads start with the same word, and share at least half the words
// of the shorter one. Numbers are not words, so requests that differ only in a value are similar.
func IsSimilar(first, second []byte) bool {
	if bytes.IndexByte(first, 0) >= 0 && len(first) == len(second) && countDifferences(first, second) <= min(8, len(first)/8) {
		return true // a number in binary format
	}
	firstWords, secondWords := splitWords(first), splitWords(second)
	if len(firstWords) == 0 || len(secondWords) == 0 {
		return len(firstWords) == len(secondWords)
	}
	// A binary length can precede the first word as a letter.
	if !bytes.HasSuffix(firstWords[0], secondWords[0][1:]) && !bytes.HasSuffix(secondWords[0], firstWords[0][1:]) ||
		len(firstWords[0]) <= len("GET") && !bytes.Equal(firstWords[0], secondWords[0]) {
		return false
	}
	isInSecond, sharedCount := map[string]bool{}, 0
	for _, word := range secondWords {
		isInSecond[string(word)] = true
	}
	for _, word := range firstWords[1:] {
		if isInSecond[string(word)] {
			sharedCount++
		}
	}
	return 2*sharedCount >= min(len(firstWords), len(secondWords))-1 || sharedCount > 0 && min(len(firstWords), len(secondWords)) <= 4
}

func countDifferences(first, second []byte) (count int) {
	for index := range first {
		if first[index] != second[index] {
			count++
		}
	}
	return count
}

func splitWords(payload []byte) [][]byte {
	words := bytes.FieldsFunc(payload, func(character rune) bool { return !unicode.IsLetter(character) })
	return slices.DeleteFunc(words, func(word []byte) bool { return len(word) < 2 })
}

// listWrites returns what the copy sent differently on the description.
func (f *openFile) listWrites() []Write {
	if f.isConversation() || f.IsTerminalMaster || f.GetOutput() != descriptor.NoStream {
		return f.changedRequests
	}
	write := Write{New: f.written, IsPipe: f.IsPair}
	if f.Kind == descriptor.KindFile {
		write.Path = f.Path
	}
	for _, transfer := range f.transfers {
		if transfer.isSend() {
			write.Accesses, write.Old = append(write.Accesses, transfer.entry.Access), append(write.Old, transfer.payload...)
		}
	}
	if bytes.Equal(write.Old, write.New) {
		return nil
	}
	return []Write{write}
}
