package redis

import (
	"bytes"
	"math"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// This file interprets the commands on strings and on whole keys.

func interpretGet(s *session, arguments [][]byte, reply value) {
	s.addOperation(protocol.KindRead, arguments[1]).Value = reply.getKeyValue()
}

func interpretMultipleGet(s *session, arguments [][]byte, reply value) {
	for _, key := range arguments[1:] {
		element := reply.takeChild()
		read := s.addOperation(protocol.KindRead, key)
		read.Value, read.ReadsOnlyStrings = element.getKeyValue(), element.marker == markerNull
	}
}

func (s *session) addWrite(key, content []byte) *protocol.Operation {
	operation := s.addOperation(protocol.KindWrite, key)
	operation.Value = protocol.NewValue(content)
	return operation
}

// applyIfAbsent completes a write that applies only to an absent target, given the state
// that the target had, which is unknown if there is no reply.
func applyIfAbsent(operation *protocol.Operation, previous protocol.Value) {
	operation.Kind, operation.Previous = protocol.KindLock, protocol.NewExistence(false)
	if previous.State == protocol.StateExists || previous.State == protocol.StateKnown {
		convertToRead(operation, previous)
		operation.Rejection = protocol.RejectionDuplicate
	}
}

// getStateBeforeInsertion interprets a reply that counts how many of totalCount targets were new.
func getStateBeforeInsertion(reply *value, totalCount int) protocol.Value {
	insertedCount := reply.getInteger()
	if insertedCount < 0 {
		return protocol.Value{}
	}
	return getCommonState(int64(totalCount)-insertedCount, totalCount)
}

func interpretSet(s *session, arguments [][]byte, reply value) {
	operation := s.addWrite(arguments[1], arguments[2])
	var ifAbsent, ifPresent, returnsPrevious bool
	for index := 3; index < len(arguments); index++ {
		var option nameBuffer
		switch string(option.convert(arguments[index])) {
		case "NX":
			ifAbsent = true
		case "XX":
			ifPresent = true
		case "GET":
			returnsPrevious = true
		case "EX", "PX", "EXAT", "PXAT":
			if index++; index < len(arguments) {
				operation.TimeToLive = parseTimeToLive(arguments[index-1], arguments[index])
			}
			operation.Expires = true
		case "KEEPTTL":
			operation.Expires = true
		default:
			operation.IsUncertain = true
		}
	}
	switch {
	case returnsPrevious:
		operation.Previous = reply.getKeyValue()
	case (ifAbsent || ifPresent) && reply.marker != markerMissing:
		isApplied := reply.marker != markerNull
		operation.Previous = protocol.NewExistence(isApplied == ifPresent)
	}
	if ifAbsent {
		applyIfAbsent(operation, operation.Previous)
	} else if ifPresent && operation.Previous.State == protocol.StateAbsent {
		convertToRead(operation, operation.Previous)
		operation.Rejection = protocol.RejectionCondition
	}
}

func interpretMultipleSet(s *session, arguments [][]byte, reply value) {
	isRefused := reply.getInteger() == 0 // MSETNX found one of the keys
	for index := 1; index+1 < len(arguments); index += 2 {
		if operation := s.addWrite(arguments[index], arguments[index+1]); isRefused {
			convertToRead(operation, protocol.Value{})
			operation.Rejection = protocol.RejectionDuplicate
		} else if reply.marker == ':' {
			operation.Previous = protocol.NewExistence(false)
		}
	}
}

func interpretSetIfAbsent(s *session, arguments [][]byte, reply value) {
	applyIfAbsent(s.addWrite(arguments[1], arguments[2]), getStateBeforeInsertion(&reply, 1))
}

func interpretSetWithExpiry(s *session, arguments [][]byte, _ value) {
	operation := s.addWrite(arguments[1], arguments[3])
	operation.Expires, operation.TimeToLive = true, parseTimeToLive(arguments[0], arguments[2])
}

// parseTimeToLive returns amount in the unit of the command or option name. It returns 0 for an absolute time or an invalid amount.
func parseTimeToLive(name, amount []byte) time.Duration {
	var buffer nameBuffer
	var unit time.Duration
	switch string(buffer.convert(name)) {
	case "EX", "SETEX", "EXPIRE":
		unit = time.Second
	case "PX", "PSETEX", "PEXPIRE":
		unit = time.Millisecond
	}
	count, isValid := parseInteger(amount)
	if unit == 0 || !isValid || count < 0 {
		return 0
	}
	return time.Duration(min(count, math.MaxInt64/int64(unit))) * unit
}

func interpretGetSet(s *session, arguments [][]byte, reply value) {
	s.addWrite(arguments[1], arguments[2]).Previous = reply.getKeyValue()
}

func interpretGetDelete(s *session, arguments [][]byte, reply value) {
	applyDeletion(s.addOperation(protocol.KindDelete, arguments[1]), reply.getKeyValue())
}

func interpretGetWithExpiry(s *session, arguments [][]byte, reply value) {
	interpretGet(s, arguments, reply)
	if len(arguments) > 2 && reply.marker != markerNull {
		s.addOperation(protocol.KindExpire, arguments[1]).Expires = len(arguments) > 3 // PERSIST has no time
		s.addLifetimeOperation(protocol.KindWrite, arguments[1])
		s.addImmediateExpiry(arguments[2], arguments[1])
	}
}

func interpretAppend(s *session, arguments [][]byte, reply value) {
	operation := s.addWrite(arguments[1], arguments[2])
	operation.Kind, operation.Length = protocol.KindAppend, max(reply.getInteger(), 0)
	if len(arguments[2]) == 0 {
		applyIdentity(operation, protocol.NewExistence(true), operation.Length > 0)
	}
}

// applyIdentity completes a command that adds 0 or appends nothing. It changes only an absent
// key, so it is not the source of its result, which an existing key already had.
func applyIdentity(operation *protocol.Operation, result protocol.Value, hadExisted bool) {
	if convertToRead(operation, result); !hadExisted {
		operation.Kind, operation.IsUncertain = protocol.KindWrite, true
	}
	operation.AbortsWatchers = hadExisted
}

// applyCounter completes a KindCounter. Numbers past 18 digits make it a write of the result.
func (s *session) applyCounter(operation *protocol.Operation, amount []byte, sign int64, reply *value) {
	delta, isDeltaValid := parseInteger(amount)
	result, isResultValid := parseInteger(reply.content)
	if reply.marker == ':' {
		operation.Value = protocol.NewValue(reply.content)
	}
	if !isDeltaValid || reply.marker != markerMissing && !isResultValid {
		operation.Kind = protocol.KindWrite
		return
	}
	if delta == 0 {
		applyIdentity(operation, operation.Value, result != 0)
		return
	}
	operation.Delta = sign * delta
	if isResultValid {
		operation.Previous = s.formatNumber(result - operation.Delta)
	}
}

var defaultAmount = []byte("1")

func interpretCounter(s *session, arguments [][]byte, reply value) {
	amount, sign := defaultAmount, int64(1)
	if len(arguments) > 2 {
		amount = arguments[2]
	}
	if initial := arguments[0][0]; initial == 'D' || initial == 'd' {
		sign = -1
	}
	s.applyCounter(s.addOperation(protocol.KindCounter, arguments[1]), amount, sign, &reply)
}

func interpretFloatCounter(s *session, arguments [][]byte, reply value) {
	s.addOperation(protocol.KindWrite, arguments[1]).Value = reply.getKeyValue()
}

func interpretDelete(s *session, arguments [][]byte, reply value) {
	previous := getCommonState(reply.getInteger(), len(arguments)-1)
	for _, key := range arguments[1:] {
		applyDeletion(s.addOperation(protocol.KindDelete, key), previous)
	}
}

func interpretExists(s *session, arguments [][]byte, reply value) {
	for _, key := range arguments[1:] {
		s.addOperation(protocol.KindRead, key).Value = getCommonState(reply.getInteger(), len(arguments)-1)
	}
}

func interpretExpire(s *session, arguments [][]byte, reply value) {
	operation := s.addOperation(protocol.KindExpire, arguments[1])
	expiry, isValid := parseInteger(arguments[2])
	switch hasCondition := len(arguments) > 3; {
	case reply.getInteger() == 0 && hasCondition:
		convertToRead(operation, protocol.Value{})
		s.addLifetimeOperation(protocol.KindRead, arguments[1])
	case reply.getInteger() == 0:
		convertToRead(operation, protocol.NewExistence(false))
	case isValid && expiry <= 0: // a time in the past deletes the key at once
		operation.Kind = protocol.KindDelete
		applyDeletion(operation, getCommonState(reply.getInteger(), 1))
	default:
		operation.Expires, operation.TimeToLive = true, parseTimeToLive(arguments[0], arguments[2])
		s.addLifetimeOperation(protocol.KindWrite, arguments[1])
		s.addImmediateExpiry(arguments[0], arguments[1])
	}
}

// addImmediateExpiry adds a possible deletion of key if the command or option name takes an absolute time.
// The traffic does not show the server's clock, on which that time may have passed.
func (s *session) addImmediateExpiry(name, key []byte) {
	var buffer nameBuffer
	if bytes.HasSuffix(buffer.convert(name), []byte("AT")) {
		s.addOperation(protocol.KindDelete, key).IsUncertain = true
		s.hideLastOperation()
	}
}

// addLifetimeOperation adds a use of the time to live of a key. That has its own namespace, because a change of it leaves the value as it is.
func (s *session) addLifetimeOperation(kind protocol.Kind, key []byte) {
	operation := s.addOperation(kind, key)
	if operation.Namespace, operation.IsIndirect, operation.IsUncertain = lifetimeNamespace, true, kind.IsMutation(); s.namespace != nil {
		operation.Namespace = slices.Concat(lifetimeNamespace, []byte(":"), s.namespace)
	}
}

var lifetimeNamespace = []byte("ttl")

func interpretLifetimeRead(s *session, arguments [][]byte, reply value) {
	const absentKeyReply = "-2"
	s.addOperation(protocol.KindRead, arguments[1]).MayInheritExpiry = string(reply.content) != absentKeyReply
	s.addLifetimeOperation(protocol.KindRead, arguments[1])
}

func interpretPersist(s *session, arguments [][]byte, reply value) {
	if operation := s.addOperation(protocol.KindExpire, arguments[1]); reply.getInteger() == 0 { // no key, or no time to live
		convertToRead(operation, protocol.Value{})
		s.addLifetimeOperation(protocol.KindRead, arguments[1])
	} else {
		s.addLifetimeOperation(protocol.KindWrite, arguments[1])
	}
}

func interpretRename(s *session, arguments [][]byte, reply value) {
	if reply.getInteger() == 0 || string(arguments[1]) == string(arguments[2]) { // RENAMENX found the destination
		s.addOperation(protocol.KindRead, arguments[1]) // without a source the reply is an error
		s.hideLastOperation()
		s.addOperation(protocol.KindRead, arguments[2]).Value = protocol.NewExistence(true)
		return
	}
	applyDeletion(s.addOperation(protocol.KindDelete, arguments[1]), protocol.NewExistence(true))
	destination := s.addOperation(protocol.KindWrite, arguments[2])
	destination.Value, destination.MayInheritExpiry = protocol.NewExistence(true), true
}

// interpretCopy sets Expires on the destination, which receives any time to live of the source.
func interpretCopy(s *session, arguments [][]byte, reply value) {
	s.addLifetimeOperation(protocol.KindRead, arguments[1])
	s.hideLastOperation()
	s.addOperation(protocol.KindRead, arguments[1])
	destination := s.addOperation(protocol.KindRead, arguments[2])
	if reply.getInteger() != 0 {
		destination.Kind, destination.Value, destination.Expires, destination.MayBeStale = protocol.KindWrite, protocol.NewExistence(true), true, false
	}
	for index := 3; index+1 < len(arguments); index++ {
		if bytes.EqualFold(arguments[index], []byte("DB")) {
			database, isValid := parseInteger(arguments[index+1])
			destination.Namespace, s.hasUnknownCommand = getNamespace(database), s.hasUnknownCommand || !isValid
		}
	}
}

func interpretDatabaseRead(s *session, _ [][]byte, _ value) {
	s.addWideOperation(protocol.KindRead, protocol.ExtentKey, nil)
}

// addListing adds a read of the keys that a glob-style pattern may match, and one of each that was found.
func (s *session) addListing(pattern []byte, found value) {
	if end := bytes.IndexAny(pattern, `*?[\`); end >= 0 {
		pattern = pattern[:end]
	}
	s.addWideOperation(protocol.KindRead, protocol.ExtentPrefix, bytes.TrimSuffix(pattern, unknownSuffix))
	for found.childCount > 0 {
		s.addOperation(protocol.KindRead, found.takeChild().content).Value = protocol.NewExistence(true)
	}
}

func interpretKeys(s *session, arguments [][]byte, reply value) { s.addListing(arguments[1], reply) }

func interpretScan(s *session, arguments [][]byte, reply value) {
	var pattern []byte
	for index := 2; index+1 < len(arguments); index += 2 {
		if bytes.EqualFold(arguments[index], []byte("MATCH")) {
			pattern = arguments[index+1]
		}
	}
	reply.takeChild() // the cursor
	s.addListing(pattern, reply.takeChild())
}

func interpretFlush(s *session, _ [][]byte, _ value) {
	s.addWideOperation(protocol.KindDelete, protocol.ExtentKey, nil).Value = protocol.NewExistence(false)
}

func interpretFlushAll(s *session, _ [][]byte, _ value) {
	s.addWideOperation(protocol.KindDelete, protocol.ExtentComponent, nil).Value = protocol.NewExistence(false)
}
