package redis

import (
	"bytes"

	"reprise/internal/analysis/protocol"
)

// This file interprets the commands on hashes, sets and lists. A set member is a field
// whose value is the member.

func interpretHashGet(s *session, arguments [][]byte, reply value) {
	for _, field := range arguments[2:] {
		element := reply
		if reply.isAggregate() {
			element = reply.takeChild()
		}
		s.addFieldOperation(protocol.KindRead, arguments[1], field).Value = element.getKeyValue()
	}
}

// addCollectionRead adds the read of a whole key, which stands for the fields that were absent.
func (s *session) addCollectionRead(key []byte, reply *value) {
	if operation := s.addOperation(protocol.KindRead, key); reply.isAggregate() {
		operation.Value = protocol.NewExistence(reply.childCount > 0)
	}
}

func interpretHashGetAll(s *session, arguments [][]byte, reply value) {
	s.addCollectionRead(arguments[1], &reply)
	for reply.childCount > 0 {
		field, content := reply.takeChild(), reply.takeChild()
		s.addFieldOperation(protocol.KindRead, arguments[1], field.content).Value = content.getKeyValue()
	}
}

func (s *session) addFieldWrite(key, field, content []byte) *protocol.Operation {
	operation := s.addFieldOperation(protocol.KindWrite, key, field)
	operation.Value = protocol.NewValue(content)
	return operation
}

func interpretHashSet(s *session, arguments [][]byte, reply value) {
	previous := getStateBeforeInsertion(&reply, (len(arguments)-2)/2)
	for index := 2; index+1 < len(arguments); index += 2 {
		s.addFieldWrite(arguments[1], arguments[index], arguments[index+1]).Previous = previous
	}
}

func interpretHashSetIfAbsent(s *session, arguments [][]byte, reply value) {
	applyIfAbsent(s.addFieldWrite(arguments[1], arguments[2], arguments[3]), getStateBeforeInsertion(&reply, 1))
}

func interpretHashCounter(s *session, arguments [][]byte, reply value) {
	s.applyCounter(s.addFieldOperation(protocol.KindCounter, arguments[1], arguments[2]), arguments[3], 1, &reply)
}

func interpretHashFloatCounter(s *session, arguments [][]byte, reply value) {
	s.addFieldOperation(protocol.KindWrite, arguments[1], arguments[2]).Value = reply.getKeyValue()
}

func interpretFieldDelete(s *session, arguments [][]byte, reply value) {
	previous := getCommonState(reply.getInteger(), len(arguments)-2)
	for _, field := range arguments[2:] {
		applyDeletion(s.addFieldOperation(protocol.KindDelete, arguments[1], field), previous)
	}
}

func interpretFieldExists(s *session, arguments [][]byte, reply value) {
	for _, field := range arguments[2:] {
		element := reply
		if reply.isAggregate() {
			element = reply.takeChild()
		}
		s.addFieldOperation(protocol.KindRead, arguments[1], field).Value = getCommonState(element.getInteger(), 1)
	}
}

func interpretSetAdd(s *session, arguments [][]byte, reply value) {
	previous := getStateBeforeInsertion(&reply, len(arguments)-2)
	for _, member := range arguments[2:] {
		operation := s.addFieldWrite(arguments[1], member, member)
		operation.Previous, operation.IsUncertain = previous, previous.State == protocol.StateUnknown && reply.marker != markerMissing
		if previous.State == protocol.StateExists {
			convertToRead(operation, operation.Value)
		}
	}
}

func interpretSetMembers(s *session, arguments [][]byte, reply value) {
	s.addCollectionRead(arguments[1], &reply)
	for reply.childCount > 0 {
		member := reply.takeChild()
		s.addFieldOperation(protocol.KindRead, arguments[1], member.content).Value = member.getKeyValue()
	}
}

func interpretSetPop(s *session, arguments [][]byte, reply value) {
	start := len(s.operations)
	interpretPop(s, arguments, reply)
	for index := start; index < len(s.operations); index++ {
		if operation := &s.operations[index]; operation.Value.State == protocol.StateKnown {
			operation.Kind, operation.Field, operation.FieldType = protocol.KindDelete, replaceEmptyName(operation.Value.Bytes), s.fieldType
			applyDeletion(operation, operation.Value)
		}
	}
	if len(arguments) > 2 { // fewer members than the count show that the set had no others
		s.addOperation(protocol.KindRead, arguments[1])
		s.hideLastOperation()
	}
}

func interpretPush(s *session, arguments [][]byte, reply value) {
	finalLength := reply.getInteger()
	if finalLength == 0 { // LPUSHX or RPUSHX found no list
		s.addOperation(protocol.KindRead, arguments[1]).Value = protocol.NewExistence(false)
		return
	}
	elements := arguments[2:]
	for index, element := range elements {
		operation := s.addOperation(protocol.KindPush, arguments[1])
		operation.Value, operation.Length = protocol.NewValue(element), max(finalLength-int64(len(elements)-1-index), 0)
	}
}

func (s *session) addPop(key []byte, element value) {
	kind := protocol.KindPop
	if element.marker == markerNull {
		kind = protocol.KindRead
	}
	s.addOperation(kind, key).Value = element.getKeyValue()
}

// addPops takes a reply that is one element, an array of them, or null.
func (s *session) addPops(key []byte, reply value) {
	if !reply.isAggregate() {
		s.addPop(key, reply)
	} else if reply.childCount == 0 {
		s.addOperation(protocol.KindRead, key)
	}
	for reply.childCount > 0 {
		s.addPop(key, reply.takeChild())
	}
}

func interpretPop(s *session, arguments [][]byte, reply value) { s.addPops(arguments[1], reply) }

// addFirstPop pops from the first of keys that has elements, and so finds those before it empty.
func (s *session) addFirstPop(keys [][]byte, reply value) {
	hasElements := reply.isAggregate()
	poppedKey, elements := reply.takeChild(), reply.takeChild()
	for _, key := range keys {
		switch {
		case !hasElements:
			s.addPop(key, reply)
		case bytes.Equal(key, poppedKey.content):
			s.addPops(key, elements)
			return
		default:
			s.addPop(key, value{marker: markerNull})
		}
	}
}

func interpretBlockingPop(s *session, arguments [][]byte, reply value) {
	s.addFirstPop(arguments[1:len(arguments)-1], reply) // the last argument is the timeout
}

func interpretMultiplePop(s *session, arguments [][]byte, reply value) {
	s.addFirstPop(s.selectCountedKeys(arguments[1:]), reply)
}

func interpretBlockingMultiplePop(s *session, arguments [][]byte, reply value) {
	interpretMultiplePop(s, arguments[1:], reply) // the first argument is the timeout
}

func interpretMove(s *session, arguments [][]byte, reply value) {
	s.addPop(arguments[1], reply)
	if reply.marker != markerNull {
		s.addOperation(protocol.KindPush, arguments[2]).Value = reply.getKeyValue()
	}
}
