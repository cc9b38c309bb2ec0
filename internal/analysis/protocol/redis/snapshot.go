package redis

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
)

// This file lets a live replay execute commands on a scratch server, and then undo them.

const (
	// snapshotScript takes pairs of a database and a key. It returns a digest, and then the arguments of restoreScript.
	// DUMP lists a set or a hash in the order of its table, so the digest has their sorted elements instead.
	snapshotScript = `local time, result, size = redis.call('TIME'), {''}, 0
	for i = 1, #ARGV, 2 do
		redis.call('SELECT', ARGV[i])
		local key, elements = ARGV[i + 1], {}
		local kind, ttl, dump = redis.call('TYPE', key).ok, redis.call('PTTL', key), redis.call('DUMP', key) or ''
		size = size + #dump
		if size > 1048576 then return redis.error_reply('the keys exceed 1 MiB') end
		if kind == 'set' then elements = redis.call('SMEMBERS', key)
		elseif kind == 'hash' then
			local fields = redis.call('HGETALL', key)
			for j = 1, #fields, 2 do elements[#elements + 1] = cjson.encode({fields[j], fields[j + 1]}) end
		else elements = {dump} end
		table.sort(elements)
		result[1] = redis.sha1hex(result[1] .. cjson.encode({kind, ttl >= 0, elements}))
		local deadline = ttl < 0 and '0' or string.format('%.0f', time[1] * 1000 + math.floor(time[2] / 1000) + ttl)
		for _, argument in ipairs({ARGV[i], key, deadline, dump}) do result[#result + 1] = argument end
	end
	return result`
	restoreScript = `for i = 1, #ARGV, 4 do
		redis.call('SELECT', ARGV[i])
		if ARGV[i + 3] == '' then redis.call('DEL', ARGV[i + 1])
		else redis.call('RESTORE', ARGV[i + 1], ARGV[i + 2], ARGV[i + 3], 'REPLACE', 'ABSTTL') end
	end
	return 1`
	// keyListScript returns pairs of a database and a key.
	keyListScript = `local result, database = {}, 0
	repeat
		redis.call('SELECT', database)
		if #result / 2 + redis.call('DBSIZE') > 1000 then return redis.error_reply('the server has over 1,000 keys') end
		for _, key in ipairs(redis.call('KEYS', '*')) do
			result[#result + 1] = database
			result[#result + 1] = key
		end
		database = database + 1
	until redis.pcall('SELECT', database).err
	return result`
	// RestoredReply is the reply to a successful Snapshot.RestoreCommand.
	RestoredReply = ":1\r\n"
	// maxVariantCount bounds the result of ListVariants.
	maxVariantCount = 64
)

// Key names a key of a server.
type Key struct {
	Database int
	Name     string
}

// Snapshot is the content of some keys. Equal digests mean equal contents, apart from Deadlines.
type Snapshot struct {
	Digest         string
	RestoreCommand []byte
	// Deadlines has the expiry of each key in Unix milliseconds, or 0.
	Deadlines []int64
}

// FormatKeyListCommand returns the command whose reply ParseKeyList takes.
func FormatKeyListCommand() []byte { return formatKeyScript(keyListScript, nil) }

// ParseKeyList returns all keys of a server, or an error if it has refused to list them.
func ParseKeyList(reply []byte) (keys []Key, err error) {
	parsed, _ := parseValue(reply)
	if parsed.isError() {
		return nil, fmt.Errorf("the reply %.80q is not a list of keys", reply)
	}
	for parsed.childCount > 0 {
		database := parsed.takeChild()
		keys = append(keys, Key{int(database.getInteger()), string(parsed.takeChild().content)})
	}
	return keys, nil
}

// FormatSnapshotCommand returns the command whose reply ParseSnapshot takes.
func FormatSnapshotCommand(keys []Key) []byte { return formatKeyScript(snapshotScript, keys) }

// FormatDeleteCommand returns a command that deletes keys, and gets RestoredReply.
func FormatDeleteCommand(keys []Key) []byte { return formatKeyScript(restoreScript, keys, nil, nil) }

func formatKeyScript(script string, keys []Key, suffix ...[]byte) []byte {
	arguments := [][]byte{[]byte(script), []byte("0")}
	for _, key := range keys {
		arguments = append(append(arguments, fmt.Append(nil, key.Database), []byte(key.Name)), suffix...)
	}
	return formatCommand("EVAL", arguments...)
}

// ParseSnapshot returns an error if the server has refused the snapshot.
func ParseSnapshot(reply []byte) (*Snapshot, error) {
	parsed, _ := parseValue(reply)
	if parsed.childCount%4 != 1 {
		return nil, fmt.Errorf("the reply %.80q is not a snapshot", reply)
	}
	digest, arguments := string(parsed.takeChild().content), [][]byte{[]byte(restoreScript), []byte("0")}
	var deadlines []int64
	for parsed.childCount > 0 {
		database, key, deadline, dump := parsed.takeChild().content, parsed.takeChild().content, parsed.takeChild().content, parsed.takeChild().content
		milliseconds, _ := parseInteger(deadline)
		arguments, deadlines = append(arguments, database, key, deadline, dump), append(deadlines, milliseconds)
	}
	return &Snapshot{digest, formatCommand("EVAL", arguments...), deadlines}, nil
}

// SessionSetup is the state of a connection on which its commands depend.
type SessionSetup struct {
	Database int
	// Commands are the last AUTH, HELLO and SELECT. One that was not sent is empty.
	Commands [3]string
}

// AddRequest takes each request of a connection in turn.
func (s *SessionSetup) AddRequest(recorded *protocol.Recorded) {
	name, arguments, _ := parseCommand(recorded.Sent)
	switch index := slices.Index([]string{"AUTH", "HELLO", "SELECT"}, name); {
	case bytes.HasPrefix(recorded.Reply, []byte("-")):
	case name == "RESET":
		*s = SessionSetup{}
	case index >= 0 && len(arguments) > 0:
		if s.Commands[index] = string(recorded.Sent); name == "SELECT" {
			s.Database, _ = strconv.Atoi(string(arguments[0])) // the server has accepted it
		}
	}
}

// ListCommands returns the commands that give a new connection this state.
func (s *SessionSetup) ListCommands() (commands [][]byte) {
	for _, command := range s.Commands {
		if command != "" {
			commands = append(commands, []byte(command))
		}
	}
	return commands
}

// HasNamedUser reports whether the login has named a user.
func (s *SessionSetup) HasNamedUser() bool {
	_, loginArguments, _ := parseCommand([]byte(s.Commands[0]))
	_, helloArguments, _ := parseCommand([]byte(s.Commands[1]))
	return len(loginArguments) > 1 || slices.ContainsFunc(helloArguments, func(option []byte) bool { return bytes.EqualFold(option, []byte("AUTH")) })
}

// Scope is what a request may use, whatever the content of the server.
type Scope struct {
	Keys []Key
	// UsesAllKeys marks a request that reads a whole database, or that has FlushesDatabase or FlushesServer.
	UsesAllKeys, FlushesDatabase, FlushesServer bool
	// IsIrreversible means that a snapshot of Keys may not undo the request.
	IsIrreversible bool
}

// GetScope takes the database that the connection has selected.
func GetScope(recorded *protocol.Recorded, database int) (scope Scope) {
	commands, isTransaction := recorded.Sent, len(recorded.Queued) > 0
	if isTransaction {
		commands = recorded.Queued
	}
	for len(commands) > 0 && !recorded.IsQueued {
		name, arguments, rest := parseCommand(commands)
		found, interpreter, keyCount := findCommand([]byte(name)), session{}, len(scope.Keys)
		switch commands = rest; {
		case found.class == classTransaction, found.class == classSubscription:
		case name == "MOVE" && len(arguments) == 2:
			target, _ := parseInteger(arguments[1])
			scope.Keys = append(scope.Keys, Key{database, string(arguments[0])}, Key{int(target), string(arguments[0])})
		case found.interpret == nil, strings.HasPrefix(name, "EVAL"), strings.HasPrefix(name, "FCALL"), name == "COPY" && len(arguments) > 3: // COPY with DB
			scope.IsIrreversible = true
		case strings.HasPrefix(name, "FLUSH") && bytes.HasPrefix(recorded.Reply, []byte("-")):
		case name == "FLUSHDB", name == "FLUSHALL":
			scope.UsesAllKeys, scope.FlushesDatabase, scope.FlushesServer = true, true, name == "FLUSHALL"
			if len(recorded.Reply) == 0 { // the snapshot then has all keys, and so undoes a transaction too
				continue
			}
		case findConnectionCommand([]byte(name)).interpret == nil && 1+len(arguments) >= found.minArgumentCount:
			found.interpret(&interpreter, slices.Insert(arguments, 0, []byte(name)), value{})
		}
		for _, operation := range interpreter.operations {
			// The empty key is wide, but also a valid name.
			scope.Keys, scope.UsesAllKeys = append(scope.Keys, Key{database, string(operation.Key)}), scope.UsesAllKeys || operation.IsWide()
		}
		scope.IsIrreversible = scope.IsIrreversible || isTransaction && len(scope.Keys) == keyCount
	}
	return scope
}

// FormatChoiceQuery returns nil unless the server makes a choice of its own for command. ListVariants takes the reply to the result.
func FormatChoiceQuery(command []byte) []byte {
	switch name, arguments, _ := parseCommand(command); {
	case name == "SPOP" && len(arguments) > 0:
		return formatCommand("SMEMBERS", arguments[0])
	case name == "XADD" && findGeneratedID(arguments) > 0:
		return formatCommand("XINFO", []byte("STREAM"), arguments[0])
	}
	return nil
}

// HasServerChoice reports whether FormatChoiceQuery has a result for one of commands.
func HasServerChoice(commands []byte) bool {
	for len(commands) > 0 && FormatChoiceQuery(commands) == nil {
		_, _, commands = parseCommand(commands)
	}
	return len(commands) > 0
}

// HasInventedVariant reports whether the last result of ListVariants for command has a value that no reply shows.
func HasInventedVariant(command []byte) bool {
	name, _, _ := parseCommand(command)
	return name == "XADD" && HasServerChoice(command)
}

// IsBlockingPop reports whether command is one such as BLPOP, BLMOVE or BZPOPMIN.
func IsBlockingPop(command []byte) bool {
	name, _, _ := parseCommand(command)
	return name == "BLMOVE" || strings.HasPrefix(name, "B") && strings.Contains(name, "POP")
}

// ListPopSources returns the keys from which a blocking pop may take an element, and a command that counts the existing ones.
func ListPopSources(command []byte) (keys [][]byte, query []byte) {
	for _, key := range GetScope(&protocol.Recorded{Sent: command}, 0).Keys {
		keys = append(keys, []byte(key.Name))
	}
	if name, arguments, _ := parseCommand(command); name == "BLMOVE" || name == "BRPOPLPUSH" {
		keys = arguments[:min(1, len(arguments))]
	}
	return keys, formatCommand("EXISTS", keys...)
}

// ClassifyListing reports whether command is KEYS or SCAN, and whether its reply has every key with the literal prefix of its pattern.
func ClassifyListing(command []byte) (isListing, isExhaustive bool) {
	name, arguments, _ := parseCommand(command)
	if name == "KEYS" && len(arguments) == 1 {
		prefix, hasWildcard := bytes.CutSuffix(arguments[0], []byte("*"))
		return true, hasWildcard && !bytes.ContainsAny(prefix, `*?[\`)
	}
	return name == "SCAN", false
}

var emptyReplyPattern = regexp.MustCompile(`^(([*%~]\d+|[$*]-1|_|:0|:-2|\$0\r\n|\+none)\r\n)+$`)

// IsEmptyReply reports whether reply is one that a read of missing keys gets, such as nil, 0 or an empty array.
func IsEmptyReply(reply []byte) bool { return emptyReplyPattern.Match(reply) }

// findGeneratedID returns the index of the "*" among the arguments of XADD, or 0.
func findGeneratedID(arguments [][]byte) int {
	index := 1 + slices.IndexFunc(arguments[min(1, len(arguments)):], func(argument []byte) bool { return string(argument) == "*" })
	if (len(arguments)-index)%2 == 0 {
		return 0
	}
	return index
}

// ListVariants returns deterministic commands for the likeliest choices that the server may have made for command, given the recorded laterReplies.
func ListVariants(command, queryReply []byte, laterReplies [][]byte) [][]byte {
	name, arguments, _ := parseCommand(command)
	var elements [][]byte
	for parsed, _ := parseValue(queryReply); parsed.childCount > 0; {
		elements = append(elements, parsed.takeChild().content)
	}
	if name == "XADD" {
		return listEntryVariants(arguments, elements, laterReplies)
	}
	count := int64(1)
	if len(arguments) > 1 {
		count, _ = parseInteger(arguments[1])
	}
	if count <= 0 || count >= int64(len(elements)) {
		return [][]byte{command}
	}
	var unseen, seen, variants [][]byte
	for _, member := range slices.SortedFunc(slices.Values(elements), bytes.Compare) {
		line := fmt.Appendf(nil, "\n%s\r\n", member)
		if slices.ContainsFunc(laterReplies, func(reply []byte) bool { return bytes.Contains(reply, line) }) {
			seen = append(seen, member)
		} else {
			unseen = append(unseen, member)
		}
	}
	var addCombinations func(prefix, members [][]byte)
	addCombinations = func(prefix, members [][]byte) {
		missingCount := int(count) + 1 - len(prefix)
		if missingCount == 0 {
			variants = append(variants, formatCommand("SREM", prefix...))
		}
		for index := 0; missingCount > 0 && index+missingCount <= len(members) && len(variants) < maxVariantCount; index++ {
			addCombinations(append(slices.Clip(prefix), members[index]), members[index+1:])
		}
	}
	addCombinations(arguments[:1], append(unseen, seen...))
	return variants
}

// listEntryVariants gives an XADD each ID that only a read has returned, and the lowest ID that the stream accepts.
func listEntryVariants(arguments, streamInfo, laterReplies [][]byte) (variants [][]byte) {
	var milliseconds, sequence uint64
	if index := slices.IndexFunc(streamInfo, func(name []byte) bool { return string(name) == "last-generated-id" }); index >= 0 && index+1 < len(streamInfo) {
		_, _ = fmt.Sscanf(string(streamInfo[index+1]), "%d-%d", &milliseconds, &sequence) // any ID is only a candidate
	}
	pattern, isListed, index := regexp.MustCompile(`\n(\d+-\d+)\r`), map[string]bool{}, findGeneratedID(arguments)
	for _, reply := range laterReplies {
		for _, match := range pattern.FindAllSubmatch(reply, -1) {
			var id [2]uint64
			_, _ = fmt.Sscanf(string(match[1]), "%d-%d", &id[0], &id[1]) // as above
			if !isListed[string(match[1])] && reply[0] != '$' && slices.Compare(id[:], []uint64{milliseconds, sequence}) > 0 && len(variants) < maxVariantCount-1 {
				arguments[index] = match[1]
				variants = append(variants, formatCommand("XADD", arguments...))
			}
			isListed[string(match[1])] = true
		}
	}
	arguments[index] = fmt.Appendf(nil, "%d-%d", milliseconds, sequence+1)
	return append(variants, formatCommand("XADD", arguments...))
}
