package redis

import (
	"reprise/internal/analysis/protocol"
)

// This file interprets the commands of which only the keys are modeled: each is read, or may be written.

func (s *session) addKeyOperations(kind protocol.Kind, keys [][]byte) {
	for _, key := range keys {
		s.addOperation(kind, key).IsUncertain = kind == protocol.KindWrite
	}
}

// selectCountedKeys takes arguments that start with the number of keys. A command without keys may use any.
func (s *session) selectCountedKeys(arguments [][]byte) [][]byte {
	keyCount, _ := parseInteger(arguments[0])
	if keyCount <= 0 || keyCount >= int64(len(arguments)) {
		s.hasUnknownCommand = true
		return nil
	}
	return arguments[1 : 1+keyCount]
}

func interpretKeyRead(s *session, arguments [][]byte, _ value) {
	s.addKeyOperations(protocol.KindRead, arguments[1:2])
}

func interpretKeyReads(s *session, arguments [][]byte, _ value) {
	s.addKeyOperations(protocol.KindRead, arguments[1:])
}

// interpretCardinalityRead is for PFCOUNT, which caches its result in a single key.
func interpretCardinalityRead(s *session, arguments [][]byte, reply value) {
	interpretKeyReads(s, arguments, reply)
	s.operations[len(s.operations)-1].AbortsWatchers = len(arguments) == 2
}

func interpretCountedReads(s *session, arguments [][]byte, _ value) {
	s.addKeyOperations(protocol.KindRead, s.selectCountedKeys(arguments[1:]))
}

func interpretKeyMutation(s *session, arguments [][]byte, _ value) {
	s.addKeyOperations(protocol.KindWrite, arguments[1:2])
}

func interpretCountedMutations(s *session, arguments [][]byte, _ value) {
	s.addKeyOperations(protocol.KindWrite, s.selectCountedKeys(arguments[1:]))
}

func interpretBlockingMutations(s *session, arguments [][]byte, _ value) {
	s.addKeyOperations(protocol.KindWrite, arguments[1:len(arguments)-1]) // the last argument is the timeout
}

func interpretSetMove(s *session, arguments [][]byte, _ value) {
	s.addKeyOperations(protocol.KindWrite, arguments[1:3])
}

// interpretStore is for a command whose first key receives a result that is computed from the others.
func interpretStore(s *session, arguments [][]byte, reply value) {
	interpretKeyReads(s, arguments[1:], reply)
	interpretKeyMutation(s, arguments, reply)
}

func interpretCountedStore(s *session, arguments [][]byte, reply value) {
	interpretCountedReads(s, arguments[1:], reply)
	interpretKeyMutation(s, arguments, reply)
}

func interpretBlockingCountedMutations(s *session, arguments [][]byte, reply value) {
	interpretCountedMutations(s, arguments[1:], reply) // the first argument is the timeout
}

func interpretGroupMutation(s *session, arguments [][]byte, _ value) {
	s.addKeyOperations(protocol.KindWrite, arguments[2:min(len(arguments), 3)]) // XGROUP HELP has no key
}
