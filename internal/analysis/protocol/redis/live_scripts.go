package redis

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis/lua"
)

// This file handles the scripts of a live replay whose commands get other results from a scratch server.

// lifetimePrelude hides the postponement of deadlines from a script; see postponeScript. It removes the recorded time in milliseconds
// from the end of ARGV, since a time in its text would make the server cache a script for each call.
// It has one line, so that the script keeps its line numbers.
var lifetimePrelude = strings.Join(strings.Fields(`local redis = (function(server, now)
	local function get_lifetime(key)
		local ttl = server.pcall('PTTL', key)
		if type(ttl) ~= 'number' or ttl < 8.9e13 then return nil end
		local deadline = server.pcall('PEXPIRETIME', key)
		if type(deadline) ~= 'number' then
			local time = server.pcall('TIME')
			if not time[1] then return nil end
			deadline = time[1] * 1000 + math.floor(time[2] / 1000) + ttl
		end
		return math.max(deadline - 9e13 - now, 1)
	end
	local function wrap_call(call) return function(...)
		local name, key, amount, option = ...
		name, option = string.upper(tostring(name)), string.upper(tostring(option))
		local unit = (name == 'TTL' or name == 'EXPIRE') and 1000 or (name == 'PTTL' or name == 'PEXPIRE') and 1
		local is_read = name == 'TTL' or name == 'PTTL'
		local lifetime = unit and key and (is_read or (option == 'GT' or option == 'LT') and (tonumber(amount) or 0) > 0) and get_lifetime(key)
		if not lifetime then return call(...) end
		if is_read then return math.floor(lifetime / unit + 0.5) end
		return call('PEXPIREAT', key, string.format('%.0f', 9e13 + now + amount * unit), option)
	end end
	return setmetatable({call = wrap_call(server.call), pcall = wrap_call(server.pcall)}, {__index = server})
end)(redis, tonumber(table.remove(ARGV)));`), " ")

var (
	lifetimeUsePattern = regexp.MustCompile(`(?i)['"](p?ttl|gt|lt)['"]`)
	choiceCallPattern  = regexp.MustCompile(`(?i)call\s*\(\s*['"](spop|xadd|srandmember|randomkey|hrandfield|zrandmember|time)['"]`)
	choiceNames        = []string{"SPOP", "SRANDMEMBER", "RANDOMKEY", "HRANDFIELD", "ZRANDMEMBER", "TIME"}
	// callUsePattern matches each use of call or pcall, with the command's name if that is a literal, and each use of the library as a value.
	callUsePattern = regexp.MustCompile(`call\s*\(\s*['"](\w+)['"]\s*[,)]|call|\b(?:redis|server)\b[^.]`)
	// readNames are commands that never write, whatever their arguments.
	readNames = strings.Fields(`TIME RANDOMKEY DBSIZE KEYS SCAN EXISTS TYPE TTL PTTL EXPIRETIME PEXPIRETIME GET MGET STRLEN GETRANGE GETBIT BITCOUNT
		HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSTRLEN HSCAN HRANDFIELD LRANGE LINDEX LLEN LPOS SMEMBERS SISMEMBER SMISMEMBER SCARD SSCAN SRANDMEMBER
		SINTER SUNION SDIFF ZRANGE ZREVRANGE ZRANGEBYSCORE ZREVRANGEBYSCORE ZRANGEBYLEX ZREVRANGEBYLEX ZSCORE ZMSCORE ZRANK ZREVRANK ZCARD ZCOUNT ZLEXCOUNT
		ZSCAN ZRANDMEMBER XRANGE XREVRANGE XLEN XPENDING XINFO`)
)

// addLifetimePrelude takes the arguments of an EVAL. It returns them unchanged if the script has failed, since the error contains its hash,
// or if the number of keys is invalid, which a further argument could change.
func addLifetimePrelude(arguments [][]byte, reply value, sendTime time.Time) [][]byte {
	script := arguments[0]
	if len(arguments) < 2 || reply.isError() && bytes.Contains(reply.content, []byte(HashScript(script))) || !lifetimeUsePattern.Match(script) {
		return arguments
	}
	if keyCount, isValid := parseInteger(arguments[1]); !isValid || keyCount > int64(len(arguments)-2) {
		return arguments
	}
	start := 0
	if bytes.HasPrefix(script, []byte("#!")) {
		start = bytes.IndexByte(script, '\n') + 1
	}
	script = slices.Concat(script[:start], []byte(lifetimePrelude), script[start:])
	return slices.Concat([][]byte{script}, arguments[1:], [][]byte{strconv.AppendInt(nil, sendTime.UnixMilli(), 10)})
}

// hasOnlyReads reports whether each call in source names one of readNames with a literal.
func hasOnlyReads(source []byte) bool {
	return !slices.ContainsFunc(callUsePattern.FindAllSubmatch(source, -1), func(match [][]byte) bool {
		return !slices.Contains(readNames, strings.ToUpper(string(match[1])))
	})
}

// HidesChoice reports whether a script of the request may have got a random element, a generated ID or the time, which its reply does not show.
func HidesChoice(recorded *protocol.Recorded, findScript func(hash string) []byte) (isHidden bool) {
	visitCommands(recorded, func(name string, arguments [][]byte, reply value) {
		if name != "EVAL" && name != "EVALSHA" || len(arguments) < 2 || reply.isError() && bytes.HasPrefix(reply.content, []byte("NO")) { // NOSCRIPT, NOPERM or NOAUTH
			return
		}
		source := arguments[0]
		if name == "EVALSHA" {
			source = findScript(strings.ToLower(string(source)))
		}
		isHidden = isHidden || hasHiddenChoice(source, arguments[1:], reply)
	})
	return isHidden
}

// hasHiddenChoice takes the arguments from the number of keys on.
func hasHiddenChoice(source []byte, arguments [][]byte, reply value) bool {
	matches := choiceCallPattern.FindAllSubmatch(source, -1)
	if len(matches) == 0 || hasOnlyReads(source) {
		return false
	}
	_, paths, isKnown := new(session).listScriptPaths(slices.Concat([][]byte{[]byte("EVAL"), source}, arguments))
	if !isKnown {
		hasWildcard := bytes.Contains(source, []byte(`'*'`)) || bytes.Contains(source, []byte(`"*"`)) ||
			slices.ContainsFunc(arguments, func(argument []byte) bool { return string(argument) == "*" })
		return hasWildcard || slices.ContainsFunc(matches, func(match [][]byte) bool { return !bytes.EqualFold(match[1], []byte("XADD")) })
	}
	hasResult := reply.marker != markerMissing && !reply.isError()
	return slices.ContainsFunc(paths, func(path lua.Path) bool {
		replies := make([]value, len(path.Calls))
		if hasResult {
			if path.RaisesError || !bindResult(&path, path.Result, reply, nil) {
				return false
			}
			replies = listReplies(&path, reply)
		}
		for index, call := range path.Calls {
			name := strings.ToUpper(call.Arguments[0].Text)
			generatesID := name == "XADD" && slices.ContainsFunc(call.Arguments, func(argument lua.Value) bool { return argument.Text == "*" })
			if replies[index].marker == markerMissing && (generatesID || slices.Contains(choiceNames, name)) {
				return true
			}
		}
		return false
	})
}
