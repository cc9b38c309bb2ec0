package redis

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
)

// maxWatchedCount bounds the watched keys and remembered reads. Past it, a transaction's
// writes are plain writes instead of compare-and-set.
const maxWatchedCount = 64

// transaction holds WATCH and MULTI state. Commands take effect at EXEC, so their operations belong to it.
type transaction struct {
	isOpen    bool
	isPartial bool   // its start lies in a gap
	commands  []byte // the queued commands, as they were sent
	// watched has a read of unknown value for each watched key, followed by the later reads of
	// those keys. A successful EXEC proves that they were still current.
	watched []protocol.Operation
	watches []protocol.Watch
	storage []byte // for the slices in watched
	parser  argumentParser
}

func (t *transaction) getSize() int { return len(t.commands) + len(t.storage) }

// reset keeps the contents of the buffers, to which the operations of EXEC refer.
func (t *transaction) reset() {
	t.isOpen, t.isPartial, t.commands = false, false, t.commands[:0]
	t.watched, t.watches, t.storage = t.watched[:0], t.watches[:0], t.storage[:0]
}

func (t *transaction) queueCommand(command []byte) { t.commands = append(t.commands, command...) }

func (t *transaction) copyBytes(content []byte) []byte {
	start := len(t.storage)
	t.storage = append(t.storage, content...)
	return t.storage[start:]
}

func (t *transaction) addWatched(read protocol.Operation) {
	if len(t.watched) < maxWatchedCount {
		read.Key, read.Field, read.Value.Bytes = t.copyBytes(read.Key), t.copyBytes(read.Field), t.copyBytes(read.Value.Bytes)
		t.watched = append(t.watched, read)
	}
}

func hasSameKey(a, b *protocol.Operation) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Namespace, b.Namespace)
}

func (t *transaction) rememberReads(operations []protocol.Operation) {
	if len(t.watched) == 0 {
		return
	}
	for index := range operations {
		for watchedIndex := range t.watched {
			if operation := &operations[index]; operation.Kind == protocol.KindRead && hasSameKey(operation, &t.watched[watchedIndex]) {
				t.addWatched(*operation)
				break
			}
		}
	}
}

// markCompareAndSet turns the first mutation of each watched key into a compare-and-set,
// if it is a write of a target that the client has read since WATCH.
func (t *transaction) markCompareAndSet(operations []protocol.Operation) {
	for watchedIndex := range t.watched {
		read := &t.watched[watchedIndex]
		if read.Value.State != protocol.StateKnown && read.Value.State != protocol.StateAbsent {
			continue
		}
		for index := range operations {
			operation := &operations[index]
			isSameField := bytes.Equal(operation.Field, read.Field)
			if !operation.Kind.IsMutation() || !hasSameKey(operation, read) || !isSameField && len(operation.Field) > 0 {
				continue
			}
			if operation.Kind == protocol.KindWrite && isSameField {
				operation.Kind, operation.Previous = protocol.KindCompareAndSet, read.Value
			}
			break
		}
	}
}

// interpretTransactionCommand also follows the watches, and gives them to the EXEC that has checked them.
func (s *session) interpretTransactionCommand(command command, arguments [][]byte, reply value, request *protocol.Request) {
	t := &s.transaction
	watchedCount := len(t.watched)
	if t.isOpen && !t.isPartial && watchedCount < maxWatchedCount && (reply.marker == markerNull || reply.isAggregate()) {
		request.Watches = t.watches
	}
	command.interpret(s, arguments, reply)
	for _, added := range t.watched[min(watchedCount, len(t.watched)):] {
		t.watches = append(t.watches, protocol.Watch{Namespace: added.Namespace, Key: added.Key, SendTime: request.Send.First.Time, ReplyTime: request.Reply.Last.Time})
	}
}

func interpretWatch(s *session, arguments [][]byte, reply value) {
	if reply.isError() {
		return
	}
	for _, key := range arguments[1:] {
		s.transaction.addWatched(*s.addOperation(protocol.KindRead, key))
	}
}

// interpretUnwatch does nothing inside EXEC, which has already checked the watched keys.
func interpretUnwatch(s *session, _ [][]byte, _ value) {
	if !s.transaction.isOpen {
		s.transaction.reset()
	}
}

func interpretMulti(s *session, _ [][]byte, reply value) {
	s.transaction.isOpen = s.transaction.isOpen || !reply.isError()
}

func interpretDiscard(s *session, _ [][]byte, reply value) {
	if s.transaction.isOpen && !reply.isError() {
		s.transaction.reset()
	}
}

func interpretExec(s *session, _ [][]byte, reply value) {
	t := &s.transaction
	defer t.reset()
	switch {
	case reply.isError():
		return
	case !t.isOpen || t.isPartial:
		s.hasUnknownCommand = reply.isAggregate() || t.isPartial
		return
	case reply.marker == markerNull: // a watched key has changed
		for _, read := range t.watched {
			if read.Value.State == protocol.StateUnknown {
				read.Rejection = protocol.RejectionCondition
				s.operations = append(s.operations, read)
			}
		}
		return
	}
	t.parser.storage, s.queued = t.parser.storage[:0], t.commands
	for commands := t.commands; len(commands) > 0; {
		size, _ := scanCommand(new(frameScanner), commands) // each was parsed before it was queued
		arguments, _ := t.parser.parse(commands[:size])
		commands = commands[size:]
		var name nameBuffer
		queued, result := findCommand(name.convert(arguments[0])), reply.takeChild()
		if s.resultCount++; getOutcome(queued, &result) == protocol.OutcomeFailed {
			s.errorCount++
		}
		s.interpretCommand(queued, arguments, result)
	}
	t.markCompareAndSet(s.operations)
	// The watched keys that the transaction does not change still had the values that were read.
	for _, read := range t.watched {
		if !slices.ContainsFunc(s.operations, func(operation protocol.Operation) bool {
			return operation.Kind.IsMutation() && hasSameKey(&operation, &read)
		}) {
			s.operations = append(s.operations, read)
		}
	}
}
