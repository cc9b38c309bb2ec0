package redis

import (
	"bytes"

	"reprise/internal/analysis/protocol"
)

// This file finds the identity and the role of the server in its replies.

// updateServer replaces the Server, since earlier requests refer to it. An empty id keeps the known one.
func (s *session) updateServer(id string, isReplica bool) {
	if s.server != nil && id == "" {
		id = s.server.ID
	}
	s.server = &protocol.Server{ID: id, IsReplica: isReplica}
}

func (s *session) setRole(role []byte) {
	if isReplica := string(role) == "slave" || string(role) == "replica"; isReplica || string(role) == "master" {
		s.updateServer("", isReplica)
		s.addStateRead()
	}
}

// interpretInfo takes the replication ID, which a replica shares with its primary.
func interpretInfo(s *session, _ [][]byte, reply value) {
	for line := range bytes.Lines(reply.getKeyValue().Bytes) {
		switch name, content, _ := bytes.Cut(bytes.TrimSpace(line), []byte(":")); string(name) {
		case "role":
			s.setRole(content)
		case "master_replid":
			s.updateServer(string(content), s.server != nil && s.server.IsReplica)
		}
	}
}

func interpretRole(s *session, _ [][]byte, reply value) { s.setRole(reply.takeChild().content) }

func interpretHello(s *session, _ [][]byte, reply value) {
	for reply.childCount > 0 {
		if name, content := reply.takeChild(), reply.takeChild(); string(name.content) == "role" {
			s.setRole(content.content)
		}
	}
}
