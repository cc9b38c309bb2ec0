package redis

import (
	"bytes"
	"fmt"
	"time"

	"reprise/internal/analysis/protocol"
)

var keyCommands = protocol.KeyCommands{
	FormatSelect: func(namespace []byte) []byte {
		database, _ := parseInteger(bytes.TrimPrefix(namespace, []byte("db"))) // 0 has no namespace
		return formatCommand("SELECT", fmt.Append(nil, database))
	},
	FormatDelete:        func(key []byte) []byte { return formatCommand("DEL", key) },
	FormatSeed:          formatSeed,
	FormatLifetimeQuery: func(key []byte) []byte { return formatCommand("PTTL", key) },
	ParseLifetime: func(reply []byte) time.Duration {
		parsed, _ := parseValue(reply)
		return time.Duration(parsed.getInteger()) * time.Millisecond
	},
	FormatLifetimeUpdate: func(key []byte, lifetime time.Duration) []byte {
		return formatCommand("PEXPIRE", key, fmt.Append(nil, lifetime.Milliseconds()))
	},
}

func formatSeed(read *protocol.Operation) []byte {
	isKnown := read.Value.State == protocol.StateKnown
	switch {
	case len(read.Field) == 0 && isKnown:
		return formatCommand("SET", read.Key, read.Value.Bytes)
	case read.FieldType == protocol.FieldOfHash && isKnown:
		return formatCommand("HSET", read.Key, read.Field, read.Value.Bytes)
	case read.FieldType == protocol.FieldOfSortedSet && isKnown:
		return formatCommand("ZADD", read.Key, read.Value.Bytes, read.Field)
	case read.FieldType == protocol.FieldOfSet && len(read.Field) > 0:
		return formatCommand("SADD", read.Key, read.Field)
	default:
		return nil
	}
}

// FormatUserCreation returns the request after which a server accepts the password of login, or nil if that has none.
func FormatUserCreation(login []byte) []byte {
	name, arguments, _ := parseCommand(login)
	if name == "HELLO" && len(arguments) >= 4 && bytes.EqualFold(arguments[1], []byte("AUTH")) {
		name, arguments = "AUTH", arguments[2:4]
	}
	if name != "AUTH" || len(arguments) == 0 {
		return nil
	}
	user, password := []byte("default"), fmt.Appendf(nil, ">%s", arguments[len(arguments)-1])
	if len(arguments) > 1 {
		user = arguments[0]
	}
	return formatCommand("ACL", []byte("SETUSER"), user, []byte("on"), password,
		[]byte("~*"), []byte("&*"), []byte("+@all"))
}

// ListFlushRequests returns those that delete all keys and cached scripts.
func ListFlushRequests() [][]byte {
	return [][]byte{formatCommand("FLUSHALL"), formatCommand("SCRIPT", []byte("FLUSH"))}
}
