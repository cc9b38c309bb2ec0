package redis

// commandClass selects special handling in the decoder.
type commandClass uint8

const (
	classPlain        commandClass = iota
	classBlocking                  // may wait for another client
	classTransaction               // is not queued by MULTI, and interprets errors too
	classSubscription              // has one confirmation per channel
	classScript                    // may have written although it failed
	classUnpaired                  // ends the pairing of commands and replies
)

// command describes a command. interpret is nil if it is unknown.
type command struct {
	// interpret adds the operations. reply is missing or, except in classTransaction and
	// classScript, not an error.
	interpret        func(s *session, arguments [][]byte, reply value)
	minArgumentCount int // with the name
	class            commandClass
}

// findCommand takes a name in upper case. It is a switch because a map would have to be
// built at each start of the program.
func findCommand(name []byte) command {
	switch string(name) {
	case "GET":
		return command{interpretGet, 2, classPlain}
	case "SET":
		return command{interpretSet, 3, classPlain}
	case "MGET":
		return command{interpretMultipleGet, 2, classPlain}
	case "MSET", "MSETNX":
		return command{interpretMultipleSet, 3, classPlain}
	case "SETNX":
		return command{interpretSetIfAbsent, 3, classPlain}
	case "SETEX", "PSETEX":
		return command{interpretSetWithExpiry, 4, classPlain}
	case "GETSET":
		return command{interpretGetSet, 3, classPlain}
	case "GETDEL":
		return command{interpretGetDelete, 2, classPlain}
	case "GETEX":
		return command{interpretGetWithExpiry, 2, classPlain}
	case "APPEND":
		return command{interpretAppend, 3, classPlain}
	case "INCR", "DECR":
		return command{interpretCounter, 2, classPlain}
	case "INCRBY", "DECRBY":
		return command{interpretCounter, 3, classPlain}
	case "INCRBYFLOAT":
		return command{interpretFloatCounter, 3, classPlain}
	case "DEL", "UNLINK":
		return command{interpretDelete, 2, classPlain}
	case "EXISTS":
		return command{interpretExists, 2, classPlain}
	case "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT":
		return command{interpretExpire, 3, classPlain}
	case "RENAME", "RENAMENX":
		return command{interpretRename, 3, classPlain}
	case "COPY":
		return command{interpretCopy, 3, classPlain}
	case "KEYS":
		return command{interpretKeys, 2, classPlain}
	case "SCAN":
		return command{interpretScan, 2, classPlain}
	case "DBSIZE", "RANDOMKEY":
		return command{interpretDatabaseRead, 1, classPlain}
	case "FLUSHDB":
		return command{interpretFlush, 1, classPlain}
	case "FLUSHALL":
		return command{interpretFlushAll, 1, classPlain}
	case "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME":
		return command{interpretLifetimeRead, 2, classPlain}
	case "PERSIST":
		return command{interpretPersist, 2, classPlain}
	default:
		return findCollectionCommand(name)
	}
}

func findCollectionCommand(name []byte) command {
	switch string(name) {
	case "HGET", "HMGET":
		return command{interpretHashGet, 3, classPlain}
	case "HGETALL":
		return command{interpretHashGetAll, 2, classPlain}
	case "HSET", "HMSET":
		return command{interpretHashSet, 4, classPlain}
	case "HSETNX":
		return command{interpretHashSetIfAbsent, 4, classPlain}
	case "HINCRBY":
		return command{interpretHashCounter, 4, classPlain}
	case "HINCRBYFLOAT":
		return command{interpretHashFloatCounter, 4, classPlain}
	case "HDEL", "SREM", "ZREM":
		return command{interpretFieldDelete, 3, classPlain}
	case "HEXISTS", "SISMEMBER", "SMISMEMBER":
		return command{interpretFieldExists, 3, classPlain}
	case "SADD":
		return command{interpretSetAdd, 3, classPlain}
	case "SMEMBERS":
		return command{interpretSetMembers, 2, classPlain}
	case "SPOP":
		return command{interpretSetPop, 2, classPlain}
	case "ZADD":
		return command{interpretScoreAdd, 4, classPlain}
	case "ZINCRBY":
		return command{interpretScoreIncrement, 4, classPlain}
	case "ZSCORE", "ZMSCORE":
		return command{interpretScoreGet, 3, classPlain}
	case "ZRANGE", "ZREVRANGE", "ZRANGEBYSCORE", "ZREVRANGEBYSCORE":
		return command{interpretScoreRange, 4, classPlain}
	case "LPUSH", "RPUSH", "LPUSHX", "RPUSHX":
		return command{interpretPush, 3, classPlain}
	case "LPOP", "RPOP":
		return command{interpretPop, 2, classPlain}
	case "BLPOP", "BRPOP":
		return command{interpretBlockingPop, 3, classBlocking}
	case "RPOPLPUSH", "LMOVE":
		return command{interpretMove, 3, classPlain}
	case "BRPOPLPUSH", "BLMOVE":
		return command{interpretMove, 4, classBlocking}
	case "LMPOP":
		return command{interpretMultiplePop, 4, classPlain}
	case "BLMPOP":
		return command{interpretBlockingMultiplePop, 5, classBlocking}
	default:
		return findUnmodeledCommand(name)
	}
}

func findUnmodeledCommand(name []byte) command {
	switch string(name) {
	case "STRLEN", "GETRANGE", "SUBSTR", "GETBIT", "BITCOUNT", "BITPOS", "BITFIELD_RO", "TYPE", "DUMP",
		"HLEN", "HSTRLEN", "HKEYS", "HVALS", "HSCAN", "HRANDFIELD", "LLEN", "LINDEX", "LPOS", "SCARD", "SSCAN", "SRANDMEMBER",
		"ZCARD", "ZCOUNT", "ZLEXCOUNT", "ZRANK", "ZREVRANK",
		"ZRANGEBYLEX", "ZREVRANGEBYLEX", "ZSCAN", "ZRANDMEMBER", "XLEN", "XPENDING", "GEODIST", "GEOHASH", "GEOPOS", "GEOSEARCH":
		return command{interpretKeyRead, 2, classPlain}
	case "PFCOUNT":
		return command{interpretCardinalityRead, 2, classPlain}
	case "SINTER", "SUNION", "SDIFF", "TOUCH":
		return command{interpretKeyReads, 2, classPlain}
	case "SINTERCARD", "ZINTER", "ZINTERCARD", "ZUNION", "ZDIFF":
		return command{interpretCountedReads, 3, classPlain}
	case "SETRANGE", "SETBIT", "BITFIELD", "RESTORE", "PFADD", "LSET", "LINSERT", "LREM", "LTRIM", "GEOADD",
		"ZPOPMIN", "ZPOPMAX", "ZREMRANGEBYSCORE", "ZREMRANGEBYRANK", "ZREMRANGEBYLEX",
		"XDEL", "XTRIM", "XACK", "XCLAIM", "XAUTOCLAIM", "XSETID":
		return command{interpretKeyMutation, 2, classPlain}
	case "SMOVE":
		return command{interpretSetMove, 4, classPlain}
	case "SINTERSTORE", "SUNIONSTORE", "SDIFFSTORE", "PFMERGE":
		return command{interpretStore, 2, classPlain}
	case "ZINTERSTORE", "ZUNIONSTORE", "ZDIFFSTORE":
		return command{interpretCountedStore, 4, classPlain}
	case "ZMPOP":
		return command{interpretCountedMutations, 4, classPlain}
	case "BZMPOP":
		return command{interpretBlockingCountedMutations, 5, classBlocking}
	case "BZPOPMIN", "BZPOPMAX":
		return command{interpretBlockingMutations, 3, classBlocking}
	case "LRANGE":
		return command{interpretIndexRange, 4, classPlain}
	case "XADD":
		return command{interpretStreamAdd, 2, classPlain}
	case "XRANGE", "XREVRANGE":
		return command{interpretStreamRange, 2, classPlain}
	case "XREAD", "XREADGROUP":
		return command{interpretStreamRead, 4, classBlocking}
	case "XGROUP":
		return command{interpretGroupMutation, 2, classPlain}
	case "EVAL", "EVALSHA", "FCALL":
		return command{interpretScript, 3, classScript}
	case "EVAL_RO", "EVALSHA_RO", "FCALL_RO":
		return command{interpretScript, 3, classPlain}
	default:
		return findConnectionCommand(name)
	}
}

func findConnectionCommand(name []byte) command {
	switch string(name) {
	case "MULTI":
		return command{interpretMulti, 1, classTransaction}
	case "EXEC":
		return command{interpretExec, 1, classTransaction}
	case "DISCARD":
		return command{interpretDiscard, 1, classTransaction}
	case "WATCH":
		return command{interpretWatch, 1, classTransaction}
	case "RESET":
		return command{interpretReset, 1, classTransaction}
	case "UNWATCH":
		return command{interpretUnwatch, 1, classPlain}
	case "SELECT":
		return command{interpretSelect, 2, classPlain}
	case "READONLY":
		return command{interpretReadOnly, 1, classPlain}
	case "READWRITE":
		return command{interpretReadWrite, 1, classPlain}
	case "PUBLISH", "SPUBLISH":
		return command{interpretPublish, 3, classPlain}
	case "SUBSCRIBE", "SSUBSCRIBE":
		return command{interpretSubscribe, 2, classSubscription}
	case "PSUBSCRIBE":
		return command{interpretPatternSubscribe, 2, classSubscription}
	case "UNSUBSCRIBE", "SUNSUBSCRIBE":
		return command{interpretUnsubscribe, 1, classSubscription}
	case "PUNSUBSCRIBE":
		return command{interpretPatternUnsubscribe, 1, classSubscription}
	case "PUBSUB":
		return command{interpretSubscriberQuery, 1, classPlain}
	case "INFO":
		return command{interpretInfo, 1, classPlain}
	case "ROLE":
		return command{interpretRole, 1, classPlain}
	case "HELLO":
		return command{interpretHello, 1, classPlain}
	case "SCRIPT":
		return command{interpretScriptCommand, 1, classPlain}
	case "CONFIG", "ACL", "FUNCTION", "CLUSTER", "SENTINEL":
		return command{interpretAdministration, 1, classPlain}
	case "AUTH":
		return command{interpretAuthentication, 1, classPlain}
	case "CLIENT":
		return command{interpretClient, 1, classPlain}
	case "PING", "ECHO", "QUIT", "COMMAND", "TIME", "WAIT", "WAITAOF",
		"ASKING", "SAVE", "BGSAVE", "BGREWRITEAOF", "LASTSAVE", "SLOWLOG", "LATENCY":
		return command{interpretNothing, 1, classPlain}
	case "MONITOR", "SYNC", "PSYNC", "REPLCONF":
		return command{class: classUnpaired}
	default:
		return command{}
	}
}
