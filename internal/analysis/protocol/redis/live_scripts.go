package redis

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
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
		local name, key, amount, option, next_option = ...
		name, option = string.upper(tostring(name)), string.upper(tostring(option))
		if option == 'XX' then option = string.upper(tostring(next_option)) end
		local unit = (name == 'TTL' or name == 'EXPIRE' or name == 'EXPIRETIME') and 1000 or (name == 'PTTL' or name == 'PEXPIRE' or name == 'PEXPIRETIME') and 1
		local is_absolute = name == 'EXPIRETIME' or name == 'PEXPIRETIME'
		local is_read = name == 'TTL' or name == 'PTTL' or is_absolute
		local is_valid = string.match(tostring(amount), '^[1-9]%d*$') and amount % 1 == 0
		local lifetime = unit and key and (is_read or (option == 'GT' or option == 'LT') and is_valid) and get_lifetime(key)
		if not lifetime then return call(...) end
		if is_read then return math.floor((is_absolute and now + lifetime or lifetime) / unit + 0.5) end
		return call('PEXPIREAT', key, string.format('%.0f', 9e13 + now + amount * unit), select(4, ...))
	end end
	return setmetatable({call = wrap_call(server.call), pcall = wrap_call(server.pcall)}, {__index = server})
end)(redis, tonumber(table.remove(ARGV)));`), " ")

const lifetimeWords = `(p?ttl|p?expiretime|gt|lt)`

var (
	lifetimeUsePattern      = regexp.MustCompile(`(?i)['"]` + lifetimeWords + `['"]`)
	lifetimeArgumentPattern = regexp.MustCompile(`(?i)^` + lifetimeWords + `$`)
	// scriptPositionPattern matches the parts of an error that the prelude changes.
	scriptPositionPattern = regexp.MustCompile(`[0-9a-f]{40}|user_script: ?\d+`)
	scriptHashPattern     = regexp.MustCompile(`(?:script: |f_)[0-9a-f]{40}`)
)

// addLifetimePrelude takes the arguments of an EVAL. It returns them unchanged if the script uses no time to live,
// or if the number of keys is invalid, which a further argument could change.
func addLifetimePrelude(arguments [][]byte, sendTime time.Time) [][]byte {
	script := arguments[0]
	if len(arguments) < 2 || !lifetimeUsePattern.Match(script) && !slices.ContainsFunc(arguments[2:], lifetimeArgumentPattern.Match) {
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

// isSameErrorAfterPrelude reports whether two errors name different scripts, and otherwise differ only in line numbers.
func isSameErrorAfterPrelude(recorded, actual value) bool {
	return recorded.isError() && actual.isError() && !bytes.Equal(scriptHashPattern.Find(recorded.content), scriptHashPattern.Find(actual.content)) &&
		bytes.Equal(scriptPositionPattern.ReplaceAll(recorded.content, nil), scriptPositionPattern.ReplaceAll(actual.content, nil))
}
