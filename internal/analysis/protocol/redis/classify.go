package redis

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
)

// classifyCommand returns the Action of a command. name is arguments[0] in upper case.
func classifyCommand(name []byte, arguments [][]byte) protocol.Action {
	switch string(name) {
	case "GET", "MGET", "EXISTS", "KEYS", "SCAN", "RANDOMKEY", "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME", "TYPE", "DUMP", "TOUCH",
		"STRLEN", "GETRANGE", "SUBSTR", "GETBIT", "BITPOS", "BITFIELD_RO", "HGET", "HMGET", "HGETALL", "HEXISTS", "HSTRLEN", "HKEYS",
		"HVALS", "HSCAN", "HRANDFIELD", "LINDEX", "LPOS", "LRANGE", "SISMEMBER", "SMISMEMBER", "SMEMBERS", "SSCAN", "SRANDMEMBER",
		"SINTER", "SUNION", "SDIFF", "ZSCORE", "ZMSCORE", "ZRANGE", "ZREVRANGE", "ZRANGEBYSCORE", "ZREVRANGEBYSCORE", "ZRANK",
		"ZREVRANK", "ZRANGEBYLEX", "ZREVRANGEBYLEX", "ZSCAN", "ZRANDMEMBER", "ZINTER", "ZUNION", "ZDIFF", "XRANGE", "XREVRANGE",
		"XREAD", "XPENDING", "GEODIST", "GEOHASH", "GEOPOS", "GEOSEARCH":
		return protocol.ActionQuery
	case "DBSIZE", "BITCOUNT", "HLEN", "LLEN", "SCARD", "SINTERCARD", "ZCARD", "ZCOUNT", "ZLEXCOUNT", "ZINTERCARD", "XLEN", "PFCOUNT":
		return protocol.ActionQuery | protocol.ActionAggregate
	case "SET":
		return classifyOptions(arguments[min(3, len(arguments)):])
	case "MSET", "SETEX", "PSETEX", "HSET", "HMSET", "ZADD", "GEOADD", "RESTORE", "COPY":
		return protocol.ActionInsert | protocol.ActionUpdate
	case "SETNX", "MSETNX", "HSETNX", "SADD", "PFADD", "LPUSH", "RPUSH", "LPUSHX", "RPUSHX", "LINSERT", "XADD":
		return protocol.ActionInsert
	case "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "PERSIST", "LSET", "SETBIT", "SETRANGE", "XACK", "XSETID", "XGROUP":
		return protocol.ActionUpdate
	case "APPEND", "INCR", "DECR", "INCRBY", "DECRBY", "INCRBYFLOAT", "HINCRBY", "HINCRBYFLOAT", "ZINCRBY", "BITFIELD",
		"SINTERSTORE", "SUNIONSTORE", "SDIFFSTORE", "PFMERGE", "ZINTERSTORE", "ZUNIONSTORE", "ZDIFFSTORE":
		return protocol.ActionUpdate | protocol.ActionRelative
	case "GETSET", "GETEX", "XREADGROUP", "XCLAIM", "XAUTOCLAIM":
		return protocol.ActionQuery | protocol.ActionUpdate
	case "DEL", "UNLINK", "FLUSHDB", "FLUSHALL", "HDEL", "SREM", "ZREM", "LREM", "LTRIM", "ZREMRANGEBYSCORE", "ZREMRANGEBYRANK",
		"ZREMRANGEBYLEX", "XDEL", "XTRIM":
		return protocol.ActionDelete
	case "GETDEL", "SPOP", "LPOP", "RPOP", "BLPOP", "BRPOP", "LMPOP", "BLMPOP", "ZPOPMIN", "ZPOPMAX", "BZPOPMIN", "BZPOPMAX",
		"ZMPOP", "BZMPOP":
		return protocol.ActionQuery | protocol.ActionDelete
	case "RPOPLPUSH", "LMOVE", "BRPOPLPUSH", "BLMOVE":
		return protocol.ActionQuery | protocol.ActionDelete | protocol.ActionInsert
	case "RENAME", "RENAMENX", "SMOVE":
		return protocol.ActionDelete | protocol.ActionInsert
	default:
		return classifyServerCommand(name, arguments)
	}
}

// classifyOptions takes the arguments of SET after its value.
func classifyOptions(options [][]byte) protocol.Action {
	for _, option := range options {
		if bytes.EqualFold(option, []byte("NX")) {
			return protocol.ActionInsert
		}
		if bytes.EqualFold(option, []byte("XX")) {
			return protocol.ActionUpdate
		}
	}
	return protocol.ActionInsert | protocol.ActionUpdate
}

func classifyServerCommand(name []byte, arguments [][]byte) protocol.Action {
	if mayCloseConnections(arguments) {
		return protocol.ActionTerminate
	}
	switch string(name) {
	case "EVAL", "EVALSHA", "FCALL", "EVAL_RO", "EVALSHA_RO", "FCALL_RO":
		return protocol.ActionScript
	case "MULTI":
		return protocol.ActionBegin
	case "EXEC":
		return protocol.ActionCommit
	case "DISCARD":
		return protocol.ActionRollback
	case "PUBLISH", "SPUBLISH":
		return protocol.ActionPublish
	case "SUBSCRIBE", "SSUBSCRIBE", "PSUBSCRIBE", "UNSUBSCRIBE", "SUNSUBSCRIBE", "PUNSUBSCRIBE":
		return protocol.ActionSubscribe
	case "AUTH", "HELLO":
		return protocol.ActionLogin
	case "QUIT":
		return protocol.ActionLogout
	case "CLIENT":
		if len(arguments) > 1 && (bytes.EqualFold(arguments[1], []byte("PAUSE")) || bytes.EqualFold(arguments[1], []byte("UNPAUSE"))) {
			return protocol.ActionDefine
		}
		if len(arguments) > 1 && bytes.EqualFold(arguments[1], []byte("LIST")) {
			return protocol.ActionStatus
		}
		return protocol.ActionSession
	case "WATCH", "UNWATCH", "RESET", "SELECT", "READONLY", "READWRITE", "PING", "ECHO", "ASKING", "COMMAND":
		return protocol.ActionSession
	case "WAIT", "WAITAOF", "INFO", "ROLE", "PUBSUB", "TIME", "LASTSAVE", "SLOWLOG", "LATENCY":
		return protocol.ActionStatus
	case "CONFIG", "ACL", "SCRIPT", "FUNCTION", "CLUSTER", "SENTINEL":
		var buffer nameBuffer
		if len(arguments) > 1 && slices.Contains(stateChanges, string(buffer.convert(arguments[1]))) {
			return protocol.ActionDefine
		}
		return protocol.ActionStatus
	default:
		return 0
	}
}

// errorPrefixes maps the start of an error to its class. The first match counts.
var errorPrefixes = [...]struct {
	class    protocol.ErrorClass
	prefixes []string
}{
	{protocol.ErrorAuthentication, []string{"NOAUTH", "WRONGPASS", "ERR AUTH ", "ERR invalid password"}},
	{protocol.ErrorPermission, []string{"NOPERM", "DENIED"}},
	{protocol.ErrorNotFound, []string{"NOSCRIPT", "NOGROUP", "ERR no such key", "ERR Function not found"}},
	{protocol.ErrorDuplicate, []string{"BUSYGROUP", "BUSYKEY"}},
	{protocol.ErrorTransactionAborted, []string{"EXECABORT"}},
	{protocol.ErrorCanceled, []string{"UNBLOCKED"}},
	{protocol.ErrorConnectionLimit, []string{"ERR max number of clients"}},
	{protocol.ErrorResources, []string{"OOM", "MISCONF"}},
	{protocol.ErrorUnavailable, []string{"LOADING", "BUSY ", "MASTERDOWN", "CLUSTERDOWN", "TRYAGAIN", "NOREPLICAS"}},
	{protocol.ErrorReadOnly, []string{"READONLY"}},
	{protocol.ErrorInvalidRequest, []string{"WRONGTYPE", "CROSSSLOT", "ERR unknown ", "ERR wrong number", "ERR syntax", "ERR value is not",
		"ERR hash value is not", "ERR invalid ", "ERR Protocol error"}},
}

func classifyReply(reply *value) protocol.ErrorClass {
	if !reply.isError() {
		return protocol.ErrorNone
	}
	for _, known := range errorPrefixes {
		if slices.ContainsFunc(known.prefixes, func(prefix string) bool { return bytes.HasPrefix(reply.content, []byte(prefix)) }) {
			return known.class
		}
	}
	return protocol.ErrorOther
}
