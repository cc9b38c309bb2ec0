package redis

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
)

// The entries of a stream are messages in streamNamespace, whose revisions are their IDs. The
// commands also read or may write the stream's key, which orders them against trims and deletes.

const streamNamespace = "stream"

// addStreamEntry ignores an ID that does not fit a revision.
func (s *session) addStreamEntry(kind protocol.Kind, key, id []byte) {
	const sequenceBitCount, timeBitCount = 20, 42
	timeText, sequenceText, _ := bytes.Cut(id, []byte("-"))
	milliseconds, hasTime := parseInteger(timeText)
	sequence, hasSequence := parseInteger(sequenceText)
	if hasTime && hasSequence && milliseconds>>timeBitCount == 0 && sequence>>sequenceBitCount == 0 {
		operation := s.addOperation(kind, key)
		if operation.Namespace = []byte(streamNamespace); len(s.namespace) > 0 {
			operation.Namespace = slices.Concat(operation.Namespace, []byte(":"), s.namespace)
		}
		operation.Value, operation.Revision = protocol.NewValue(id), milliseconds<<sequenceBitCount|sequence
	}
}

// interpretStreamAdd takes only generated IDs for revisions: explicit ones may start again after the stream is deleted.
// The publish of an explicit one is uncertain, so that the others keep their revisions, and its deliveries are matched by value.
func interpretStreamAdd(s *session, arguments [][]byte, reply value) {
	timeText, _, _ := bytes.Cut(reply.content, []byte("-"))
	interpretKeyMutation(s, arguments, reply)
	count := len(s.operations)
	if s.addStreamEntry(protocol.KindPublish, arguments[1], reply.content); len(s.operations) > count && slices.ContainsFunc(arguments[2:], func(argument []byte) bool {
		explicit, _, _ := bytes.Cut(argument, []byte("-"))
		return bytes.Equal(explicit, timeText)
	}) {
		s.operations[count].Revision, s.operations[count].IsUncertain = 0, true
		s.operations, s.possibleOperations = s.operations[:count], append(s.possibleOperations, s.operations[count])
	}
}

func (s *session) addDeliveries(key []byte, entries value) {
	for entries.childCount > 0 {
		if entry := entries.takeChild(); entry.childCount > 0 {
			s.addStreamEntry(protocol.KindDeliver, key, entry.takeChild().content)
		}
	}
}

func interpretStreamRange(s *session, arguments [][]byte, reply value) {
	interpretKeyRead(s, arguments, reply)
	s.addDeliveries(arguments[1], reply)
}

// interpretStreamRead counts XREADGROUP as a write, because it advances its consumer group.
func interpretStreamRead(s *session, arguments [][]byte, reply value) {
	kind, options := protocol.KindRead, arguments[1:]
	if len(arguments[0]) > len("XREAD") {
		kind, options = protocol.KindWrite, arguments[4:] // after GROUP and two names
	}
	keysAndIDs := options[1+slices.IndexFunc(options, func(option []byte) bool { return bytes.EqualFold(option, []byte("STREAMS")) }):]
	s.addKeyOperations(kind, keysAndIDs[:len(keysAndIDs)/2])
	visitStreams(reply, s.addDeliveries)
}

// visitStreams takes the reply to XREAD.
func visitStreams(reply value, visit func(key []byte, entries value)) {
	for reply.childCount > 0 {
		if key := reply.takeChild(); key.isAggregate() { // RESP2 has pairs instead of a map
			pair := key
			key = pair.takeChild()
			visit(key.content, pair.takeChild())
		} else {
			visit(key.content, reply.takeChild())
		}
	}
}
