package redis

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis/lua"
)

// This file interprets a script as the commands that it runs. The keys that a script declares
// bind it to nothing, so one that cannot be followed may have changed any key.

// maxScriptCount bounds the parsed scripts of a connection.
const maxScriptCount = 256

// unknownSuffix ends an argument of which only the part before it is known.
var unknownSuffix = []byte("\x00(unknown)\x00")

// HashScript returns the name by which EVALSHA calls a script.
func HashScript(source []byte) string {
	hash := sha1.Sum(source)
	return hex.EncodeToString(hash[:])
}

// FindScripts yields the texts that may be scripts of an EVAL or SCRIPT LOAD in a part of a client's stream.
func FindScripts(sent []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, name := range []string{"EVAL", "eval", "LOAD", "load", "EVAL_RO", "eval_ro"} {
			for rest, isFound := sent, true; isFound; {
				_, rest, isFound = bytes.Cut(rest, []byte("\n"+name+"\r\n"))
				if size, start := parseLengthLine(rest, 0, '$'); size > 0 && start+size <= len(rest) && !yield(rest[start:start+size]) {
					return
				}
			}
		}
	}
}

// loadScript returns nil for a script that is unknown or invalid. source is nil if only the hash is known.
func (s *session) loadScript(hash string, source []byte) *lua.Script {
	if script := s.scripts[hash]; script != nil {
		return script
	}
	if source == nil && s.scriptSource != nil && s.scriptSource.FindScript != nil {
		source = s.scriptSource.FindScript(hash)
	}
	if source == nil {
		return nil
	}
	if s.scripts == nil || len(s.scripts) == maxScriptCount {
		s.scripts = map[string]*lua.Script{}
	}
	s.scripts[hash] = lua.Parse(source)
	return s.scripts[hash]
}

func interpretScriptCommand(s *session, arguments [][]byte, reply value) {
	if interpretAdministration(s, arguments, reply); len(arguments) == 3 && bytes.EqualFold(arguments[1], []byte("LOAD")) {
		s.loadScript(HashScript(arguments[2]), arguments[2])
	}
}

// listScriptPaths returns false if the commands of an EVAL, EVALSHA or FCALL are not known.
func (s *session) listScriptPaths(arguments [][]byte) (keys [][]byte, paths []lua.Path, isKnown bool) {
	keyCount, isValid := parseInteger(arguments[2])
	if !isValid || keyCount < 0 || keyCount > int64(len(arguments)-3) {
		return nil, nil, false
	}
	var script *lua.Script
	switch name := strings.ToUpper(string(arguments[0])); {
	case strings.HasPrefix(name, "EVALSHA"):
		hash := strings.ToLower(string(arguments[1]))
		if s.scripts[hash] == nil { // another client may have loaded it
			s.addStateRead()
		}
		script = s.loadScript(hash, nil)
	case strings.HasPrefix(name, "EVAL"):
		script = s.loadScript(HashScript(arguments[1]), arguments[1])
	}
	if keys = arguments[3 : 3+keyCount]; script != nil {
		paths, isKnown = script.ListPaths(keys, arguments[3+keyCount:])
	}
	return keys, paths, isKnown
}

func interpretScript(s *session, arguments [][]byte, reply value) {
	keys, paths, isKnown := s.listScriptPaths(arguments)
	hasResult := reply.marker != markerMissing && !reply.isError()
	if hasResult {
		paths = slices.DeleteFunc(paths, func(path lua.Path) bool { return path.RaisesError || !bindResult(&path, path.Result, reply, nil) })
	}
	switch isReadOnly := bytes.HasSuffix(bytes.ToUpper(arguments[0]), []byte("_RO")); {
	case isKnown && len(paths) > 0:
		namespace := s.namespace // a script's SELECT ends with it
		s.addPathOperations(paths, reply)
		s.namespace = namespace
	case isReadOnly:
		s.addKeyOperations(protocol.KindRead, keys)
		s.addWideOperation(protocol.KindRead, protocol.ExtentComponent, nil)
	default:
		s.addKeyOperations(protocol.KindWrite, keys)
		s.hasUnknownCommand = true
	}
}

// bindResult reports whether a script that returns result can give reply. It stores the replies
// that this shows of the path's commands in replies, unless that is nil.
func bindResult(path *lua.Path, result lua.Value, reply value, replies []value) bool {
	switch result.Kind {
	case lua.KindResult:
		if replies != nil {
			replies[result.CallIndex] = reply
		}
		if slices.ContainsFunc(path.Calls[result.CallIndex].Excluded, func(excluded lua.Value) bool { return bindResult(path, excluded, reply, nil) }) {
			return false
		}
		if known := path.Calls[result.CallIndex].Result; known.Kind != lua.KindTrue {
			return bindResult(path, known, reply, nil)
		}
		return reply.marker != markerNull
	case lua.KindNil, lua.KindFalse:
		return reply.marker == markerNull || reply.marker == '#'
	case lua.KindTrue:
		return reply.getInteger() == 1 || reply.marker == '#'
	case lua.KindNumber:
		return reply.marker == ':' && (math.Abs(result.Number) > 1e15 || string(reply.content) == strconv.FormatInt(int64(result.Number), 10))
	case lua.KindString:
		return reply.marker == '$' && string(reply.content) == result.Text
	case lua.KindTable:
		// An unknown element may be nil, which ends the array.
		for index := 0; !result.Table.IsUnknown && reply.childCount > 0 && index < len(result.Table.Elements); index++ {
			if !bindResult(path, result.Table.Elements[index], reply.takeChild(), replies) {
				return false
			}
		}
		return true
	default:
		return true
	}
}

// addPathOperations adds the commands with which all paths start, and then the others as uncertain.
func (s *session) addPathOperations(paths []lua.Path, reply value) {
	first := &paths[0]
	commonCount := len(first.Calls)
	for _, path := range paths {
		commonCount = min(commonCount, len(path.Calls))
		for index := 0; index < commonCount; index++ {
			if !slices.Equal(path.Calls[index].Arguments, first.Calls[index].Arguments) {
				commonCount = index
			}
		}
	}
	replies := make([]value, commonCount) // those on which all paths agree
	for pathIndex := 0; pathIndex < len(paths) && !reply.isError() && reply.marker != markerMissing; pathIndex++ {
		for index, found := range listReplies(&paths[pathIndex], reply)[:commonCount] {
			if pathIndex == 0 {
				replies[index] = found
			} else if !isSameValue(replies[index], found) {
				replies[index] = value{}
			}
		}
	}
	for index := range commonCount {
		s.addCallOperations(&first.Calls[index], replies[index], !reply.isError())
	}
	var added []*lua.Call
	namespace := s.namespace
	for _, path := range paths {
		s.namespace = namespace
		for index := commonCount; index < len(path.Calls); index++ {
			call := &path.Calls[index]
			isAdded := slices.ContainsFunc(added, func(other *lua.Call) bool { return slices.Equal(other.Arguments, call.Arguments) })
			if s.hasUnknownCommand = s.hasUnknownCommand || strings.EqualFold(call.Arguments[0].Text, "SELECT"); !isAdded {
				s.addCallOperations(call, value{}, false)
			}
			if !isAdded && len(paths) > 1 && len(added) < maxScriptCount {
				added = append(added, call)
			}
		}
	}
}

// listReplies returns what a path and the script's reply show of the reply to each command.
func listReplies(path *lua.Path, reply value) []value {
	replies := make([]value, len(path.Calls))
	for index := range replies {
		replies[index] = convertResult(&path.Calls[index])
	}
	bindResult(path, path.Result, reply, replies)
	return replies
}

// convertResult returns the reply to a command as far as the conditions of its path show it.
func convertResult(call *lua.Call) value {
	switch result := call.Result; {
	case result.Kind == lua.KindFalse:
		return value{marker: markerNull}
	case result.Kind == lua.KindString:
		return value{marker: '$', content: []byte(result.Text)}
	case result.Kind == lua.KindNumber:
		return value{marker: ':', content: strconv.AppendInt(nil, int64(result.Number), 10)}
	case result.Kind == lua.KindTrue && strings.EqualFold(call.Arguments[0].Text, "SET") && !call.MayFail && !hasOption(call, "GET"):
		return value{marker: '+', content: []byte("OK")}
	default:
		return value{}
	}
}

func hasOption(call *lua.Call, option string) bool {
	return slices.ContainsFunc(call.Arguments[min(3, len(call.Arguments)):], func(argument lua.Value) bool { return strings.EqualFold(argument.Text, option) })
}

// isUnconditional reports whether a command that does not fail always has the effect of its operations.
func isUnconditional(name string, call *lua.Call) bool {
	switch name {
	case "SET":
		return !hasOption(call, "NX") && !hasOption(call, "XX")
	case "MSET", "SETEX", "PSETEX", "GETSET", "APPEND", "INCR", "DECR", "INCRBY", "DECRBY", "HSET", "HMSET", "HINCRBY", "LPUSH", "RPUSH", "PUBLISH",
		"DEL", "UNLINK", "GETDEL", "HDEL", "SREM":
		return true
	default:
		return false
	}
}

func (s *session) addCallOperations(call *lua.Call, reply value, hasRun bool) {
	arguments, isPartial := make([][]byte, len(call.Arguments)), false
	for index, argument := range call.Arguments {
		if arguments[index] = []byte(argument.Text); argument.Kind == lua.KindUnknown {
			arguments[index], isPartial = append(arguments[index], unknownSuffix...), true
		}
	}
	name, start := strings.ToUpper(call.Arguments[0].Text), len(s.operations)
	command := findCommand([]byte(name))
	if command.class != classPlain && command.class != classBlocking || strings.HasPrefix(name, "EVAL") || name == "SELECT" && (isPartial || call.MayFail) {
		s.hasUnknownCommand = true
		return
	}
	s.interpretCommand(command, arguments, reply)
	isCertain := hasRun && (reply.marker != markerMissing || !call.MayFail && isUnconditional(name, call))
	for index := start; index < len(s.operations); index++ {
		operation := &s.operations[index]
		if operation.IsUncertain = operation.Kind.IsMutation() && (operation.IsUncertain || !isCertain); isPartial {
			widenOperation(operation)
		}
	}
}

// widenOperation removes from an operation what rests on an argument that is only partly known.
func widenOperation(operation *protocol.Operation) {
	if bytes.HasSuffix(operation.Value.Bytes, unknownSuffix) {
		operation.Value = protocol.Value{}
	}
	prefix, isKeyPartial := bytes.CutSuffix(operation.Key, unknownSuffix)
	if !isKeyPartial && !bytes.HasSuffix(operation.Field, unknownSuffix) {
		return
	}
	widened := protocol.Operation{Kind: protocol.KindRead, Namespace: operation.Namespace, Key: prefix, Expires: operation.Expires}
	if operation.Kind.IsMutation() {
		widened.Kind, widened.IsUncertain = protocol.KindWrite, true
	}
	if isKeyPartial && len(prefix) > 0 {
		widened.Extent = protocol.ExtentPrefix
	}
	*operation = widened
}
