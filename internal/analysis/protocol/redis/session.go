package redis

import (
	"bytes"
	"slices"
	"strconv"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis/lua"
)

// session is the server-side state of a connection, and the operations of the current request.
type session struct {
	namespace          []byte // empty for database 0
	selectCount        int    // the times that SELECT has changed namespace
	isReplica          bool   // the client sent READONLY
	transaction        transaction
	subscription       subscription
	operations         []protocol.Operation
	possibleOperations []protocol.Operation
	queued             []byte // the commands that the request executed, if it is an EXEC
	// resultCount and errorCount are those of protocol.Request.
	resultCount, errorCount int
	numbers                 []byte // storage for computed values
	hasUnknownCommand       bool
	fieldType               protocol.FieldType // of the current command
	server                  *protocol.Server
	scripts                 map[string]*lua.Script // by hash
	scriptSource            *protocol.Conversation // for its FindScript; it may be nil
}

func (s *session) resetOperations() {
	s.operations, s.queued, s.numbers, s.hasUnknownCommand = s.operations[:0], nil, s.numbers[:0], false
	s.possibleOperations = s.possibleOperations[:0]
}

// interpretCommand adds the operations of a command that the server executed or refused.
func (s *session) interpretCommand(command command, arguments [][]byte, reply value) {
	isFailed := getOutcome(command, &reply) == protocol.OutcomeFailed
	switch {
	case isFailed && bytes.HasPrefix(reply.content, []byte("READONLY")):
		s.updateServer("", true)
		s.addStateRead()
	case isFailed && !isKeyError(reply.content): // such as OOM, NOPERM or NOSCRIPT
		s.addStateRead()
	case command.interpret == nil || len(arguments) < command.minArgumentCount:
		if s.hasUnknownCommand = s.hasUnknownCommand || !isFailed; isFailed { // any key may have refused it
			s.possibleOperations = append(s.possibleOperations, protocol.Operation{Kind: protocol.KindRead, Extent: protocol.ExtentComponent})
		}
	case isFailed:
		start, namespace, selectCount := len(s.operations), s.namespace, s.selectCount
		command.interpret(s, arguments, value{})
		s.namespace, s.selectCount = namespace, selectCount // the argument of SELECT may be no integer either
		for index := start; index < len(s.operations); index++ {
			s.operations[index].Field = nil
			convertToRead(&s.operations[index], protocol.Value{})
		}
	default:
		s.fieldType = getFieldType(arguments[0])
		command.interpret(s, arguments, reply)
	}
}

// getFieldType takes the name of a known command. Those that name fields start with the initial of their type.
func getFieldType(commandName []byte) protocol.FieldType {
	switch commandName[0] {
	case 'H', 'h':
		return protocol.FieldOfHash
	case 'S', 's':
		return protocol.FieldOfSet
	case 'Z', 'z':
		return protocol.FieldOfSortedSet
	default:
		return protocol.FieldUntyped
	}
}

// isKeyError reports whether an error depends on the state of a key, which the command therefore read.
func isKeyError(message []byte) bool {
	return slices.ContainsFunc(keyErrorPrefixes, func(prefix string) bool { return bytes.HasPrefix(message, []byte(prefix)) })
}

var keyErrorPrefixes = []string{
	"WRONGTYPE", "BUSYGROUP", "NOGROUP", "BUSYKEY", "INVALIDOBJ", "UNBLOCKED the ", "ERR no such key", "ERR value is not a", "ERR hash value is not",
	"ERR increment", "ERR index out of range", "ERR resulting score", "ERR string exceeds", "ERR One or more scores", "ERR could not decode",
	"ERR The ID specified", "ERR The XGROUP subcommand requires", "ERR The stream has exhausted",
}

// emptyName stands for the empty key or field, since an empty target covers all of them.
var emptyName = []byte(`""`)

func replaceEmptyName(name []byte) []byte {
	if len(name) == 0 {
		return emptyName
	}
	return name
}

// addOperation returns a pointer that is valid until the next call.
func (s *session) addOperation(kind protocol.Kind, key []byte) *protocol.Operation {
	s.operations = append(s.operations, protocol.Operation{})
	operation := &s.operations[len(s.operations)-1]
	operation.Kind, operation.Namespace, operation.Key = kind, s.namespace, replaceEmptyName(key)
	operation.IsInSelectedDatabase = s.namespace != nil
	operation.MayBeStale = kind == protocol.KindRead && (s.isReplica || s.server != nil && s.server.IsReplica)
	return operation
}

// hideLastOperation makes the last operation one of protocol.Request.PossibleOperations.
func (s *session) hideLastOperation() {
	last := len(s.operations) - 1
	s.operations, s.possibleOperations = s.operations[:last], append(s.possibleOperations, s.operations[last])
}

// addWideOperation adds an operation on the keys that start with prefix, or on the whole component.
func (s *session) addWideOperation(kind protocol.Kind, extent protocol.Extent, prefix []byte) *protocol.Operation {
	operation := s.addOperation(kind, nil)
	if operation.Key = prefix; extent == protocol.ExtentComponent {
		operation.Namespace, operation.Extent = nil, extent
	} else if len(prefix) > 0 {
		operation.Extent = extent
	}
	return operation
}

func (s *session) addFieldOperation(kind protocol.Kind, key, field []byte) *protocol.Operation {
	operation := s.addOperation(kind, key)
	operation.Field, operation.FieldType = replaceEmptyName(field), s.fieldType
	return operation
}

func (s *session) formatNumber(number int64) protocol.Value {
	start := len(s.numbers)
	s.numbers = strconv.AppendInt(s.numbers, number, 10)
	return protocol.NewValue(s.numbers[start:])
}

// convertToRead turns a conditional mutation that did not apply into what it observed.
func convertToRead(operation *protocol.Operation, observed protocol.Value) {
	*operation = protocol.Operation{Kind: protocol.KindRead, Namespace: operation.Namespace, IsInSelectedDatabase: operation.IsInSelectedDatabase,
		Key: operation.Key, Field: operation.Field, FieldType: operation.FieldType, Value: observed}
}

// getCommonState returns the state that each of totalCount targets had, given that existingCount
// of them existed. existingCount is negative if it is unknown.
func getCommonState(existingCount int64, totalCount int) protocol.Value {
	if existingCount == 0 || existingCount == int64(totalCount) {
		return protocol.NewExistence(existingCount > 0)
	}
	return protocol.Value{}
}

// applyDeletion completes a KindDelete, given the state that its target had.
func applyDeletion(operation *protocol.Operation, previous protocol.Value) {
	operation.Value, operation.Previous = protocol.NewExistence(false), previous
	if previous.State == protocol.StateAbsent {
		convertToRead(operation, previous)
	}
}

func interpretNothing(*session, [][]byte, value) {}

func getNamespace(databaseIndex int64) []byte {
	if databaseIndex == 0 {
		return nil
	}
	return strconv.AppendInt([]byte("db"), databaseIndex, 10)
}

func interpretSelect(s *session, arguments [][]byte, _ value) {
	index, _ := parseInteger(arguments[1])
	if namespace := getNamespace(index); !bytes.Equal(namespace, s.namespace) {
		s.namespace, s.selectCount = namespace, s.selectCount+1
	}
}

func interpretReadOnly(s *session, _ [][]byte, _ value)  { s.isReplica = true }
func interpretReadWrite(s *session, _ [][]byte, _ value) { s.isReplica = false }

func interpretReset(s *session, _ [][]byte, reply value) {
	if !reply.isError() {
		s.namespace, s.isReplica, s.subscription = nil, false, subscription{}
		s.transaction.reset()
	}
}
