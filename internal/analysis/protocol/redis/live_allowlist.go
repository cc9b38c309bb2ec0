package redis

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis/lua"
)

// This file has the allowlist of the scripts after which a live replay claims the state of the scratch server.
// A doubt always excludes a script.

var (
	// stableReads have the same result on two servers with the same data, and varyingReads may have another.
	stableReads = strings.Fields(`PING ECHO SELECT DBSIZE EXISTS TYPE TTL PTTL EXPIRETIME GET MGET STRLEN GETRANGE GETBIT
		BITCOUNT BITPOS HGET HMGET HLEN HEXISTS HSTRLEN LRANGE LINDEX LLEN LPOS SISMEMBER SMISMEMBER SCARD ZRANGE ZREVRANGE
		ZRANGEBYSCORE ZREVRANGEBYSCORE ZRANGEBYLEX ZREVRANGEBYLEX ZSCORE ZMSCORE ZRANK ZREVRANK ZCARD ZCOUNT ZLEXCOUNT
		XRANGE XREVRANGE XLEN PUBLISH SPUBLISH`)
	varyingReads = strings.Fields(`TIME RANDOMKEY KEYS SCAN PEXPIRETIME HGETALL HKEYS HVALS HSCAN HRANDFIELD SMEMBERS SSCAN
		SRANDMEMBER SINTER SUNION SDIFF ZSCAN ZRANDMEMBER XPENDING XINFO`)
	// stableWrites have the same result and effect on two servers with the same data.
	stableWrites = strings.Fields(`SET SETNX SETEX PSETEX MSET MSETNX GETSET GETDEL GETEX APPEND SETRANGE SETBIT INCR DECR
		INCRBY DECRBY INCRBYFLOAT DEL UNLINK RENAME RENAMENX COPY EXPIRE PEXPIRE PERSIST HSET HSETNX HMSET HDEL HINCRBY
		HINCRBYFLOAT LPUSH RPUSH LPUSHX RPUSHX LPOP RPOP LSET LREM LTRIM LINSERT LMOVE RPOPLPUSH SADD SREM SMOVE SINTERSTORE
		SUNIONSTORE SDIFFSTORE ZADD ZREM ZINCRBY ZPOPMIN ZPOPMAX ZREMRANGEBYSCORE ZREMRANGEBYRANK ZREMRANGEBYLEX ZUNIONSTORE
		ZINTERSTORE XDEL XACK PFADD FLUSHDB FLUSHALL`)
	// callUsePattern matches each use of call or pcall, with the command's name if that is a literal,
	// and each use of the library as a value.
	callUsePattern = regexp.MustCompile(`p?call\s*\(\s*['"](\w+)['"]\s*[,)]|\bp?call\b|\b(?:redis|server|_G)\b[^.]`)
	// varyingInputPattern matches Lua's random numbers and clock, and the options for an absolute deadline.
	varyingInputPattern = regexp.MustCompile(`(?i)\b(?:math\.random|os\.clock|[ep]xat)\b`)
	expiryPattern       = regexp.MustCompile(`(?i)expire|setex|(?:['"]|^)[ep]x(?:at)?(?:['"]|$)`)
)

// ScriptTraits describes the scripts and functions of a request.
type ScriptTraits struct {
	// IsUnverified means that one is outside the allowlist, so it may write other data on another server.
	IsUnverified bool
	// UsesSubscriberCount means that one may use the result of a PUBLISH.
	UsesSubscriberCount bool
	// UsesExpiry means that one may set a time to live.
	UsesExpiry bool
}

// GetScriptTraits returns the zero value for a request without a script. findScript returns nil for an unknown hash.
func GetScriptTraits(recorded *protocol.Recorded, findScript func(hash string) []byte) (traits ScriptTraits) {
	visitCommands(recorded, func(name string, arguments [][]byte, reply value) {
		isRefused := reply.isError() && bytes.HasPrefix(reply.content, []byte("NO")) // NOSCRIPT, NOPERM or NOAUTH
		switch {
		case isRefused || len(arguments) < 2:
		case name == "FCALL":
			traits.IsUnverified = true
		case name == "EVAL":
			traits.addScript(arguments[0], arguments[1:], reply)
		case name == "EVALSHA":
			traits.addScript(findScript(strings.ToLower(string(arguments[0]))), arguments[1:], reply)
		}
	})
	return traits
}

// addScript takes the arguments from the number of keys on. source is nil if the recording lacks it.
func (t *ScriptTraits) addScript(source []byte, arguments [][]byte, reply value) {
	command := slices.Concat([][]byte{[]byte("EVAL"), source}, arguments)
	usesExpiry := slices.ContainsFunc(command, expiryPattern.Match)
	t.UsesExpiry = t.UsesExpiry || usesExpiry
	if t.IsUnverified = t.IsUnverified || source == nil; callsOnly(source, stableReads, varyingReads) {
		return
	}
	t.IsUnverified = t.IsUnverified || slices.ContainsFunc(command, varyingInputPattern.Match)
	_, paths, isKnown := new(session).listScriptPaths(command)
	if !isKnown { // the keys that get a time to live are not known either
		t.IsUnverified = t.IsUnverified || usesExpiry || !callsOnly(source, stableReads, stableWrites)
		t.UsesSubscriberCount = t.UsesSubscriberCount || bytes.Contains(bytes.ToUpper(source), []byte("PUBLISH"))
		return
	}
	for _, path := range paths {
		replies := make([]value, len(path.Calls))
		if reply.marker != markerMissing && !reply.isError() {
			if path.RaisesError || !bindResult(&path, path.Result, reply, nil) {
				continue
			}
			replies = listReplies(&path, reply)
		}
		hasPublished := false
		for index, call := range path.Calls {
			t.IsUnverified = t.IsUnverified || !isAllowedCall(call.Arguments, replies[index].marker != markerMissing, usesExpiry)
			hasPublished = hasPublished || strings.HasSuffix(strings.ToUpper(call.Arguments[0].Text), "PUBLISH")
			if hasPublished && (len(paths) > 1 || slices.ContainsFunc(call.Arguments, isUnknownValue)) {
				t.UsesSubscriberCount = true
			}
		}
	}
}

func isUnknownValue(argument lua.Value) bool { return argument.Kind == lua.KindUnknown }

// isAllowedCall reports whether a call has the recorded result and effect on a server that gives the recorded reply.
// isResultShown means that the script's reply has the call's result.
func isAllowedCall(arguments []lua.Value, isResultShown, usesExpiry bool) bool {
	switch name := strings.ToUpper(arguments[0].Text); {
	case isUnknownValue(arguments[0]):
		return false
	case slices.Contains(stableWrites, name):
		return !usesExpiry || len(arguments) < 2 || !isUnknownValue(arguments[1])
	case name == "XADD" && !isResultShown:
		return len(arguments) > 2 && !isUnknownValue(arguments[2]) &&
			!slices.ContainsFunc(arguments, func(argument lua.Value) bool { return strings.HasSuffix(argument.Text, "*") })
	default:
		return slices.Contains(stableReads, name) ||
			isResultShown && (name == "SPOP" || name == "XADD" || slices.Contains(varyingReads, name))
	}
}

// callsOnly reports whether each call in source has a literal name that is in one of lists.
func callsOnly(source []byte, lists ...[]string) bool {
	names := slices.Concat(lists...)
	return !slices.ContainsFunc(callUsePattern.FindAllSubmatch(source, -1), func(match [][]byte) bool {
		return !slices.Contains(names, strings.ToUpper(string(match[1])))
	})
}
