package redis

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis/lua"
)

// This file handles the scripts of a live replay whose commands get other results from a scratch server.

// lifetimePrelude hides the postponement of deadlines from a script; see postponeScript. Its parameter is the recorded time in milliseconds.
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
		return call('PEXPIREAT', key, string.format('%%.0f', 9e13 + now + amount * unit), option)
	end end
	return setmetatable({call = wrap_call(server.call), pcall = wrap_call(server.pcall)}, {__index = server})
end)(redis, %d);`), " ")

var (
	lifetimeUsePattern = regexp.MustCompile(`(?i)['"](p?ttl|gt|lt)['"]`)
	choiceCallPattern  = regexp.MustCompile(`(?i)call\s*\(\s*['"](spop|xadd|srandmember|randomkey|hrandfield|zrandmember|time)['"]`)
	choiceNames        = []string{"SPOP", "SRANDMEMBER", "RANDOMKEY", "HRANDFIELD", "ZRANDMEMBER", "TIME"}
)

// addLifetimePrelude returns script unchanged if it has failed, since the error contains its hash.
func addLifetimePrelude(script []byte, reply value, sendTime time.Time) []byte {
	if reply.isError() && bytes.Contains(reply.content, []byte(HashScript(script))) || !lifetimeUsePattern.Match(script) {
		return script
	}
	start := 0
	if bytes.HasPrefix(script, []byte("#!")) {
		start = bytes.IndexByte(script, '\n') + 1
	}
	return slices.Concat(script[:start], fmt.Appendf(nil, lifetimePrelude, sendTime.UnixMilli()), script[start:])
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
	if len(matches) == 0 {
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
