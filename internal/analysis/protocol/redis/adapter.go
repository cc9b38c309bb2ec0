package redis

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
)

// A replay runs faster or slower than its recording, so no key may expire by the scratch server's
// clock. After a command that sets a time to live, postponeScript moves the deadline to the recorded
// one plus 9e13 ms, which Lua still prints without an exponent.
// Before a command uses the key, expireScript deletes it if that deadline had passed. It reports a forbidden key after it has handled the others.
// The arguments of both are triples of a database, a key and a time in milliseconds.
const (
	postponeScript = `for i = 1, #ARGV, 3 do
		redis.call('SELECT', ARGV[i])
		local ttl = redis.call('PTTL', ARGV[i + 1])
		if ttl >= 0 and ttl < 3e12 then redis.call('PEXPIREAT', ARGV[i + 1], string.format('%.0f', 9e13 + ARGV[i + 2] + ttl)) end
	end`
	expireScript = `local time, failure = redis.call('TIME'), nil
	for i = 1, #ARGV, 3 do
		redis.call('SELECT', ARGV[i])
		local result = redis.pcall('PTTL', ARGV[i + 1])
		if type(result) == 'number' and result > 8.9e13 and time[1] * 1000 + time[2] / 1000 + result <= 9e13 + ARGV[i + 2] then result = redis.pcall('DEL', ARGV[i + 1]) end
		if type(result) == 'table' then failure = result end
	end
	return failure`
)

// pastDeadline is a Unix time in milliseconds that has passed on any server.
const pastDeadline = "1"

// PingCommand has no effect.
const PingCommand = "*1\r\n$4\r\nPING\r\n"

// UnpauseCommand ends a CLIENT PAUSE of writes.
const UnpauseCommand = "*2\r\n$6\r\nCLIENT\r\n$7\r\nUNPAUSE\r\n"

// IsPause reports whether request is a CLIENT PAUSE.
func IsPause(request []byte) bool {
	name, arguments, _ := parseCommand(request)
	return name == "CLIENT" && len(arguments) > 0 && bytes.EqualFold(arguments[0], []byte("PAUSE"))
}

// IsShutdown reports whether request is a SHUTDOWN.
func IsShutdown(request []byte) bool {
	name, _, _ := parseCommand(request)
	return name == "SHUTDOWN"
}

// adapter is the protocol.Adapter of Redis.
type adapter struct{ findScript func(hash string) []byte }

func newAdapter(findScript func(hash string) []byte) protocol.Adapter { return adapter{findScript} }

func (adapter) AddReply(*protocol.Recorded, []byte) {}

// AdaptRequest sends a transaction as a whole at its EXEC, if that succeeded. WATCH is not sent, because
// the recording does not show whether it preceded a concurrent write.
func (a adapter) AdaptRequest(recorded *protocol.Recorded) (requests [][]byte, comparedIndex int) {
	var reply value
	if len(recorded.Reply) > 0 {
		reply, _ = parseValue(recorded.Reply)
	}
	name, arguments, _ := parseCommand(recorded.Sent)
	switch {
	case recorded.IsQueued, slices.Contains([]string{"MULTI", "WATCH", "UNWATCH", "DISCARD"}, name), name == "EXEC" && len(recorded.Queued) == 0,
		name == "SCRIPT" && len(arguments) > 0 && bytes.EqualFold(arguments[0], []byte("EXISTS")):
		return nil, 0
	case len(recorded.Expirations) > 0:
		requests = append(requests, formatScriptCall(expireScript, recorded.Expirations, time.Time{}))
	}
	var commands, resets [][]byte
	addCommand := func(command []byte, reply value) {
		requests, resets = append(requests, formatIdleTimeUpdates(command, reply, backdatedIdleTime)...), append(resets, formatIdleTimeUpdates(command, reply, "0")...)
		commands = append(commands, a.rewriteCommand(command, reply, recorded))
	}
	if name == "EXEC" {
		commands = append(commands, formatCommand("MULTI"))
		for queued := recorded.Queued; len(queued) > 0; {
			_, _, rest := parseCommand(queued)
			addCommand(queued[:len(queued)-len(rest)], reply.takeChild())
			queued = rest
		}
	}
	addCommand(recorded.Sent, reply)
	comparedIndex = len(requests) + len(commands) - 1
	if requests = slices.Concat(requests, commands, resets); len(recorded.ExpiringKeys) > 0 {
		requests = append(requests, formatScriptCall(postponeScript, recorded.ExpiringKeys, recorded.SendTime))
	}
	return requests, comparedIndex
}

// rewriteCommand makes a command deterministic, much as a primary does for its replicas.
func (a adapter) rewriteCommand(command []byte, reply value, recorded *protocol.Recorded) []byte {
	sendTime, minimumLifetime := recorded.SendTime, int64(0)
	if recorded.IsKeyFoundLater {
		minimumLifetime = 1
	}
	name, arguments, _ := parseCommand(command)
	if len(arguments) == 0 {
		return command
	}
	if index := findMinimumIdleTime(name, arguments, reply); index >= 0 && name == "XPENDING" {
		return rewritePendingRead(arguments, reply)
	} else if index >= 0 {
		arguments[index] = []byte(backdatedMinimum)
		return formatCommand(name, arguments...)
	}
	switch name {
	case "EVAL", "EVAL_RO":
		if extended := addLifetimePrelude(arguments, sendTime); len(extended) != len(arguments) {
			return formatCommand(name, extended...)
		}
	case "CLIENT": // no command ends a pause of all commands, and the recorded order already has its effect
		if IsPause(command) && !reply.isError() && (len(arguments) == 2 || len(arguments) == 3 && bytes.EqualFold(arguments[2], []byte("ALL"))) {
			arguments[1] = []byte("0")
			return formatCommand(name, arguments...)
		}
	case "RESTORE":
		if index := slices.IndexFunc(arguments[min(3, len(arguments)):], func(option []byte) bool { return bytes.EqualFold(option, []byte("ABSTTL")) }); index >= 0 && string(arguments[1]) != "0" && !reply.isError() {
			if arguments[1] = convertDeadline(arguments[1], false, sendTime, minimumLifetime); string(arguments[1]) == "0" {
				arguments[1] = []byte(pastDeadline)
				return formatCommand(name, arguments...)
			}
			return formatCommand(name, slices.Delete(arguments, 3+index, 4+index)...)
		}
	case "EVALSHA", "EVALSHA_RO":
		if reply.isError() && bytes.HasPrefix(reply.content, []byte("NOSCRIPT")) { // whichever scripts the scratch server has by now
			arguments[0] = bytes.Repeat([]byte("0"), len(arguments[0]))
			return formatCommand(name, arguments...)
		}
		if arguments[0] = a.findScript(strings.ToLower(string(arguments[0]))); arguments[0] != nil {
			return formatCommand(strings.Replace(name, "SHA", "", 1), addLifetimePrelude(arguments, sendTime)...)
		}
	case "SPOP":
		members := [][]byte{arguments[0]}
		if reply.marker == '$' {
			members = append(members, reply.content)
		}
		for reply.childCount > 0 {
			members = append(members, reply.takeChild().content)
		}
		if len(members) > 1 {
			return formatCommand("SREM", members...)
		}
	case "XADD":
		if index := findGeneratedID(arguments); index > 0 && reply.marker == '$' {
			arguments[index] = reply.content
			return formatCommand(name, arguments...)
		}
	case "XREAD":
		return rewriteStreamRead(arguments, reply)
	case "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT":
		return rewriteExpire(name, arguments, reply, sendTime)
	case "SET", "GETEX":
		for index := map[string]int{"SET": 2, "GETEX": 1}[name]; index+1 < len(arguments); index++ {
			if option := strings.ToUpper(string(arguments[index])); (option == "EXAT" || option == "PXAT") && !reply.isError() {
				arguments[index], arguments[index+1] = []byte("PX"), convertDeadline(arguments[index+1], option == "EXAT", sendTime, minimumLifetime)
				if string(arguments[index+1]) == "0" {
					arguments[index], arguments[index+1] = []byte("PXAT"), []byte(pastDeadline)
				}
				return formatCommand(name, arguments...)
			}
		}
	}
	return command
}

// rewriteStreamRead replaces "$" by the ID before the first entry that was returned, since that entry is added before the read is forwarded.
func rewriteStreamRead(arguments [][]byte, reply value) []byte {
	keysAndIDs := arguments[1+slices.IndexFunc(arguments, func(option []byte) bool { return bytes.EqualFold(option, []byte("STREAMS")) }):]
	keys, ids, entryCount := keysAndIDs[:len(keysAndIDs)/2], keysAndIDs[len(keysAndIDs)/2:], 0
	isRewritten := false
	visitStreams(reply, func(key []byte, entries value) {
		entryCount = max(entryCount, entries.childCount)
		index, first := slices.IndexFunc(keys, func(listed []byte) bool { return bytes.Equal(listed, key) }), entries.takeChild()
		var milliseconds, sequence uint64
		if _, err := fmt.Sscanf(string(first.takeChild().content), "%d-%d", &milliseconds, &sequence); err != nil || index < 0 || string(ids[index]) != "$" {
			return
		}
		if sequence == 0 {
			milliseconds--
		}
		ids[index], isRewritten = fmt.Appendf(nil, "%d-%d", milliseconds, sequence-1), true
	})
	if isRewritten { // the read returned before any further entry was added, and the last COUNT applies
		arguments = slices.Insert(arguments, max(len(arguments)-len(keysAndIDs)-1, 0), []byte("COUNT"), fmt.Append(nil, entryCount))
	}
	return formatCommand("XREAD", arguments...)
}

// rewriteExpire makes a deadline relative. GT and LT would compare with a postponed deadline, so the recorded result decides them.
func rewriteExpire(name string, arguments [][]byte, reply value, sendTime time.Time) []byte {
	isComparison := func(option []byte) bool {
		return bytes.EqualFold(option, []byte("GT")) || bytes.EqualFold(option, []byte("LT"))
	}
	if len(arguments) > 2 && slices.ContainsFunc(arguments[2:], isComparison) && !reply.isError() {
		if arguments = arguments[:2]; reply.getInteger() == 0 {
			return formatCommand("EVAL", []byte("return 0"), []byte("0"))
		}
	}
	if len(arguments) > 1 && strings.HasSuffix(name, "AT") {
		name, arguments[1] = "PEXPIRE", convertDeadline(arguments[1], name == "EXPIREAT", sendTime, 0)
	}
	return formatCommand(name, arguments...)
}

// convertDeadline returns the milliseconds from sendTime to a Unix time.
func convertDeadline(deadline []byte, isInSeconds bool, sendTime time.Time, minimum int64) []byte {
	number, isValid := parseInteger(deadline)
	if !isValid {
		return deadline
	}
	if isInSeconds {
		number *= 1000
	}
	return strconv.AppendInt(nil, max(number-sendTime.UnixMilli(), minimum), 10)
}

// formatScriptCall uses each key's Limit unless commonTime is set.
func formatScriptCall(script string, keys []protocol.Expiration, commonTime time.Time) []byte {
	arguments := [][]byte{[]byte(script), []byte("0")}
	for _, key := range keys {
		if !commonTime.IsZero() {
			key.Limit = commonTime
		}
		arguments = append(arguments, fmt.Append(nil, ParseDatabase(key.Namespace)), []byte(key.Key), fmt.Append(nil, key.Limit.UnixMilli()))
	}
	return formatCommand("EVAL", arguments...)
}

// IsRefusedExpiryCall reports whether request calls postponeScript or expireScript, and reply is an error.
func IsRefusedExpiryCall(request, reply []byte) bool {
	if !bytes.HasPrefix(reply, []byte("-")) {
		return false
	}
	name, arguments, _ := parseCommand(request)
	return name == "EVAL" && len(arguments) > 0 && (string(arguments[0]) == postponeScript || string(arguments[0]) == expireScript)
}

// visitCommands visits the command of a request, or the commands of the transaction that it ends, with their replies.
func visitCommands(recorded *protocol.Recorded, visit func(name string, arguments [][]byte, reply value)) {
	var reply value
	if recorded.IsQueued {
		return
	} else if len(recorded.Reply) > 0 {
		reply, _ = parseValue(recorded.Reply)
	}
	if len(recorded.Queued) == 0 {
		name, arguments, _ := parseCommand(recorded.Sent)
		visit(name, arguments, reply)
	}
	for queued := recorded.Queued; len(queued) > 0 && (reply.childCount > 0 || len(recorded.Reply) == 0); {
		name, arguments, rest := parseCommand(queued)
		visit(name, arguments, reply.takeChild())
		queued = rest
	}
}

// ListTransferredKeys returns the keys that a MOVE uses, and those to which it or a RESTORE may give a time to live.
// database is the one that the connection has selected.
func ListTransferredKeys(recorded *protocol.Recorded, database int) (used, expiring []protocol.Expiration) {
	selected := int64(database)
	visitCommands(recorded, func(name string, arguments [][]byte, reply value) {
		newKey := func(database int64) protocol.Expiration {
			return protocol.Expiration{Namespace: string(getNamespace(database)), Key: string(arguments[0])}
		}
		switch {
		case reply.isError():
		case name == "SELECT" && len(arguments) == 1:
			selected, _ = parseInteger(arguments[0])
		case name == "MOVE" && len(arguments) == 2:
			target, _ := parseInteger(arguments[1])
			used, expiring = append(used, newKey(selected), newKey(target)), append(expiring, newKey(target))
		case name == "RESTORE" && len(arguments) > 2 && string(arguments[1]) != "0":
			expiring = append(expiring, newKey(selected))
		}
	})
	return used, expiring
}

// MayReadUndeclaredKeys reports whether the request has a script, a function or a SORT.
func MayReadUndeclaredKeys(recorded *protocol.Recorded) (mayRead bool) {
	visitCommands(recorded, func(name string, _ [][]byte, _ value) {
		mayRead = mayRead || slices.Contains([]string{"EVAL", "EVALSHA", "FCALL", "SORT"}, name)
	})
	return mayRead
}

// ListSwappedNamespaces returns the two namespaces of each successful SWAPDB of the request.
func ListSwappedNamespaces(recorded *protocol.Recorded) (swaps [][2]string) {
	visitCommands(recorded, func(name string, arguments [][]byte, reply value) {
		if name == "SWAPDB" && len(arguments) == 2 && !reply.isError() {
			first, _ := parseInteger(arguments[0])
			second, _ := parseInteger(arguments[1])
			swaps = append(swaps, [2]string{string(getNamespace(first)), string(getNamespace(second))})
		}
	})
	return swaps
}

// ParseDatabase returns the number of the database that has namespace.
func ParseDatabase(namespace string) int {
	database, _ := strconv.Atoi(strings.TrimPrefix(namespace, "db")) // 0 has no namespace
	return database
}

func formatCommand(name string, arguments ...[]byte) []byte {
	command := fmt.Appendf(nil, "*%d\r\n$%d\r\n%s\r\n", 1+len(arguments), len(name), name)
	for _, argument := range arguments {
		command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(argument), argument)
	}
	return command
}
