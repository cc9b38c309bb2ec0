package redis

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
)

// The settings, users, scripts and functions of the server are one key for inference; see protocol.NewStateRead.

func (s *session) addStateRead() {
	s.possibleOperations = append(s.possibleOperations, protocol.NewStateRead())
}

// stateChanges are the subcommands of CONFIG, ACL, SCRIPT, FUNCTION, CLUSTER and SENTINEL that change what other clients get.
var stateChanges = []string{"SET", "SETUSER", "DELUSER", "LOAD", "FLUSH", "DELETE", "RESTORE", "FAILOVER", "SETSLOT", "ADDSLOTS", "DELSLOTS", "MEET", "FORGET", "RESET", "MONITOR", "REMOVE"}

func interpretAdministration(s *session, arguments [][]byte, _ value) {
	var buffer nameBuffer
	if s.addStateRead(); len(arguments) > 1 && slices.Contains(stateChanges, string(buffer.convert(arguments[1]))) {
		write := &s.possibleOperations[len(s.possibleOperations)-1]
		write.Kind, write.IsUncertain = protocol.KindWrite, true
	}
}

func interpretClient(s *session, arguments [][]byte, _ value) {
	if mayCloseConnections(arguments) {
		s.addStateRead() // only a request with an operation can be the source of an edge
	}
}

func mayCloseConnections(arguments [][]byte) bool {
	hasWord := func(index int, word string) bool {
		return index < len(arguments) && bytes.EqualFold(arguments[index], []byte(word))
	}
	return hasWord(0, "SHUTDOWN") || hasWord(0, "CLIENT") && hasWord(1, "KILL") || hasWord(0, "ACL") && hasWord(1, "DELUSER")
}

func interpretAuthentication(s *session, _ [][]byte, _ value) { s.addStateRead() }
