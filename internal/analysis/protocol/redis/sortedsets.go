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
	pairs, hasOptions, isConditional := arguments[2:], false, false
	for ; len(pairs) > 0; pairs, hasOptions = pairs[1:], true {
		option := string(bytes.ToUpper(pairs[0]))
		if !slices.Contains([]string{"NX", "XX", "GT", "LT", "INCR", "CH"}, option) {
			break
		}
		isConditional = isConditional || option != "CH"
	}
	if len(pairs)%2 != 0 {
		interpretKeyMutation(s, arguments, reply)
		return
	}
	for index := 0; index < len(pairs); index += 2 {
		operation := s.addFieldOperation(protocol.KindWrite, arguments[1], pairs[index+1])
		if operation.IsUncertain = isConditional; !isConditional {
			operation.Value = s.getScore(pairs[index])
		}
		if !hasOptions { // they change what the reply counts
			operation.Previous = getStateBeforeInsertion(&reply, len(pairs)/2)
		}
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

// interpretIndexRange reads a list or a sorted set. Only a range of all indexes shows whether the key exists.
func interpretIndexRange(s *session, arguments [][]byte, reply value) {
	isByIndex := len(arguments[0]) <= len("ZREVRANGE") && (len(arguments) == 4 || len(arguments) == 5 && bytes.EqualFold(arguments[4], []byte("WITHSCORES")))
	if isByIndex && string(arguments[2]) == "0" && string(arguments[3]) == "-1" {
		s.addCollectionRead(arguments[1], &reply)
	} else {
		interpretKeyRead(s, arguments, reply)
	}
}

func interpretScoreRange(s *session, arguments [][]byte, reply value) {
	interpretIndexRange(s, arguments, reply)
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
