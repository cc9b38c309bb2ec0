package redis

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
)

// This file interprets the commands on sorted sets. A member is a field whose value is its score.

// getScore returns the value of a score. The server reformats fractions, so only an integer in its own spelling is known.
func (s *session) getScore(text []byte) protocol.Value {
	const maxExactScore = 1e15
	if number, isInteger := parseInteger(text); isInteger && number < maxExactScore && number > -maxExactScore {
		return s.formatNumber(number)
	}
	return protocol.NewExistence(true)
}

func interpretScoreAdd(s *session, arguments [][]byte, reply value) {
	if _, isScore := parseInteger(arguments[2]); !isScore || len(arguments)%2 != 0 { // it may have options
		interpretKeyMutation(s, arguments, reply)
		return
	}
	previous := getStateBeforeInsertion(&reply, (len(arguments)-2)/2)
	for index := 2; index < len(arguments); index += 2 {
		operation := s.addFieldOperation(protocol.KindWrite, arguments[1], arguments[index+1])
		operation.Value, operation.Previous = s.getScore(arguments[index]), previous
	}
}

func interpretScoreIncrement(s *session, arguments [][]byte, reply value) {
	operation := s.addFieldOperation(protocol.KindCounter, arguments[1], arguments[3])
	if reply.marker != markerMissing && s.getScore(reply.content).State == protocol.StateKnown {
		reply.marker = ':'
	}
	s.applyCounter(operation, arguments[2], 1, &reply)
}

func interpretScoreGet(s *session, arguments [][]byte, reply value) {
	for _, member := range arguments[2:] {
		score := reply
		if reply.isAggregate() {
			score = reply.takeChild()
		}
		operation := s.addFieldOperation(protocol.KindRead, arguments[1], member)
		if operation.Value = score.getKeyValue(); score.marker != markerNull && score.marker != markerMissing {
			operation.Value = s.getScore(score.content)
		}
	}
}

func interpretScoreRange(s *session, arguments [][]byte, reply value) {
	interpretKeyRead(s, arguments, reply)
	hasScores := slices.ContainsFunc(arguments[4:], func(option []byte) bool { return bytes.EqualFold(option, []byte("WITHSCORES")) })
	for reply.childCount > 0 {
		member, score := reply.takeChild(), value{}
		if pair := member; pair.isAggregate() { // in RESP3
			member, score = pair.takeChild(), pair.takeChild()
		} else if hasScores {
			score = reply.takeChild()
		}
		s.addFieldOperation(protocol.KindRead, arguments[1], member.content).Value = s.getScore(score.content)
	}
}
