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
	// choiceNames has PEXPIRETIME, because a repeated deadline can be off by the latency of a request.
	choiceNames = []string{"SPOP", "SRANDMEMBER", "RANDOMKEY", "HRANDFIELD", "ZRANDMEMBER", "TIME", "PEXPIRETIME"}
	// unorderedNames are the reads whose order depends on the server's hash seed.
	unorderedNames    = []string{"SMEMBERS", "SINTER", "SUNION", "SDIFF", "KEYS", "SCAN", "SSCAN"}
	examinedNames     = slices.Concat(choiceNames, unorderedNames, []string{"XADD"})
	choiceCallPattern = regexp.MustCompile(`(?i)call\s*\(\s*['"](` + strings.Join(examinedNames, "|") + `)['"]`)
	// choiceLiteralPattern leaves out the later arguments of a call, such as a field "time", and the index of a table.
	choiceLiteralPattern = regexp.MustCompile(`(?i)(?:[^,\s\[]|call\s*,)\s*['"](` + strings.Join(examinedNames, "|") + `)['"]`)
	// orderUsePattern matches a write that keeps an order, and a loop over a part of an array.
	orderUsePattern = regexp.MustCompile(`(?i)['"](?:[lr]pushx?|linsert|append|xadd)['"]|\bfor\s+\w+\s*=\s*[^#\s,][^,]*,\s*[^#\s]`)
	// unorderedResultPattern has the variable that gets the result of an unordered read, and elementUsePattern one whose order is used.
	unorderedResultPattern = regexp.MustCompile(`(?i)(\w+)\s*=\s*[\w.]+\s*\(\s*['"](?:smembers|sinter|sunion|sdiff|keys)['"]|['"](?:smembers|sinter|sunion|sdiff|keys)['"][^()]*\)\s*\[`)
	elementUsePattern      = regexp.MustCompile(`(\w+)\s*\[\s*[\d#]|(?:\.concat|\.remove|\.encode|\bnext)\s*\(\s*(\w+)`)
	breakPattern           = regexp.MustCompile(`\bbreak\b`)
	// sizeUsePattern matches a test for an empty array, and a loop up to its size. Neither depends on the order.
	sizeUsePattern = regexp.MustCompile(`\bif\s+(?:not\s+)?(?:\w+\[1\]|next\(\w+\))\s*(?:[~=]=\s*nil\s+)?then\b|\bfor\s+\w+\s*=\s*1\s*,\s*table\.getn\(\w+\)\s*(?:,\s*1\s+)?do\b`)
	// subscriberCountPattern matches a PUBLISH within a condition, an assignment or an argument.
	subscriberCountPattern = regexp.MustCompile(`(?i)(?:[=(,+<>{]|\b(?:if|elseif|while|until|and|or|not)\s)\s*[\w.]+\s*\(\s*['"]s?publish['"]`)
	expiryPattern          = regexp.MustCompile(`(?i)expire|setex|['"][ep]x(?:at)?['"]`)
	// callUsePattern matches each use of call or pcall, with the command's name if that is a literal, and each use of the library as a value.
	callUsePattern = regexp.MustCompile(`p?call\s*\(\s*['"](\w+)['"]\s*[,)]|\bp?call\b|\b(?:redis|server)\b[^.]`)
	// readNames are commands that never write, whatever their arguments.
	readNames = strings.Fields(`TIME RANDOMKEY DBSIZE KEYS SCAN EXISTS TYPE TTL PTTL EXPIRETIME PEXPIRETIME GET MGET STRLEN GETRANGE GETBIT BITCOUNT
		HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSTRLEN HSCAN HRANDFIELD LRANGE LINDEX LLEN LPOS SMEMBERS SISMEMBER SMISMEMBER SCARD SSCAN SRANDMEMBER
		SINTER SUNION SDIFF ZRANGE ZREVRANGE ZRANGEBYSCORE ZREVRANGEBYSCORE ZRANGEBYLEX ZREVRANGEBYLEX ZSCORE ZMSCORE ZRANK ZREVRANK ZCARD ZCOUNT ZLEXCOUNT
		ZSCAN ZRANDMEMBER XRANGE XREVRANGE XLEN XPENDING XINFO`)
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

// hasOnlyReads reports whether each call in source names one of readNames with a literal.
func hasOnlyReads(source []byte) bool {
	return !slices.ContainsFunc(callUsePattern.FindAllSubmatch(source, -1), func(match [][]byte) bool {
		return !slices.Contains(readNames, strings.ToUpper(string(match[1])))
	})
}

// isSameErrorAfterPrelude reports whether two errors name different scripts, and otherwise differ only in line numbers.
func isSameErrorAfterPrelude(recorded, actual value) bool {
	return recorded.isError() && actual.isError() && !bytes.Equal(scriptHashPattern.Find(recorded.content), scriptHashPattern.Find(actual.content)) &&
		bytes.Equal(scriptPositionPattern.ReplaceAll(recorded.content, nil), scriptPositionPattern.ReplaceAll(actual.content, nil))
}

// visitScripts visits each script of the request that may have run, with the arguments from the number of keys on.
func visitScripts(recorded *protocol.Recorded, findScript func(hash string) []byte, visit func(source []byte, arguments [][]byte, reply value)) {
	visitCommands(recorded, func(name string, arguments [][]byte, reply value) {
		if name != "EVAL" && name != "EVALSHA" || len(arguments) < 2 || reply.isError() && bytes.HasPrefix(reply.content, []byte("NO")) { // NOSCRIPT, NOPERM or NOAUTH
			return
		}
		source := arguments[0]
		if name == "EVALSHA" {
			source = findScript(strings.ToLower(string(source)))
		}
		visit(source, arguments[1:], reply)
	})
}

// ScriptTraits says what the texts of a request's scripts show.
type ScriptTraits struct {
	// UsesSubscriberCount means that one uses the result of a PUBLISH, and UsesExpiry that one may set a time to live.
	UsesSubscriberCount, UsesExpiry bool
}

// GetScriptTraits returns the zero value for a request without a script.
func GetScriptTraits(recorded *protocol.Recorded, findScript func(hash string) []byte) (traits ScriptTraits) {
	visitScripts(recorded, findScript, func(source []byte, _ [][]byte, _ value) {
		traits.UsesSubscriberCount = traits.UsesSubscriberCount || bytes.Contains(bytes.ToUpper(source), []byte("PUBLISH")) && subscriberCountPattern.Match(source)
		traits.UsesExpiry = traits.UsesExpiry || expiryPattern.Match(source)
	})
	return traits
}

// HidesChoice reports whether a script of the request may have got a random element or order, a generated ID or the time, which its reply does not show.
func HidesChoice(recorded *protocol.Recorded, findScript func(hash string) []byte) (isHidden bool) {
	visitScripts(recorded, findScript, func(source []byte, arguments [][]byte, reply value) {
		isHidden = isHidden || hasHiddenChoice(source, arguments, reply)
	})
	return isHidden
}

// mayUseOrder reports whether source may use the order of the result of the unordered read with the given name.
// A loop over all elements does not, as long as its writes commute.
func mayUseOrder(source []byte, name string) bool {
	if source = sizeUsePattern.ReplaceAll(source, nil); bytes.Contains(source, []byte("table.sort")) {
		return false
	} else if orderUsePattern.Match(source) || !strings.HasSuffix(name, "SCAN") && breakPattern.Match(source) { // a scan ends its own loop
		return true
	}
	uses := elementUsePattern.FindAllSubmatch(source, -1)
	return slices.ContainsFunc(unorderedResultPattern.FindAllSubmatch(source, -1), func(result [][]byte) bool {
		return result[1] == nil || slices.ContainsFunc(uses, func(use [][]byte) bool { return bytes.Equal(use[1], result[1]) || bytes.Equal(use[2], result[1]) })
	})
}

// listChoiceNames returns the examinedNames that a script may call and whose result may differ on another server.
func listChoiceNames(source []byte, arguments [][]byte) (names []string) {
	pattern := choiceCallPattern
	if slices.ContainsFunc(callUsePattern.FindAllSubmatch(source, -1), func(match [][]byte) bool { return match[1] == nil }) { // an alias, or a computed name
		pattern = choiceLiteralPattern
		for _, name := range examinedNames {
			if slices.ContainsFunc(arguments, func(argument []byte) bool { return bytes.EqualFold(argument, []byte(name)) }) {
				names = append(names, name)
			}
		}
	}
	for _, match := range pattern.FindAllSubmatch(source, -1) {
		names = append(names, strings.ToUpper(string(match[1])))
	}
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(unorderedNames, name) && !mayUseOrder(source, name) })
}

// hasHiddenChoice takes the arguments from the number of keys on.
func hasHiddenChoice(source []byte, arguments [][]byte, reply value) bool {
	names := listChoiceNames(source, arguments)
	if len(names) == 0 || hasOnlyReads(source) {
		return false
	}
	_, paths, isKnown := new(session).listScriptPaths(slices.Concat([][]byte{[]byte("EVAL"), source}, arguments))
	if !isKnown {
		hasWildcard := bytes.Contains(source, []byte(`'*'`)) || bytes.Contains(source, []byte(`"*"`)) ||
			slices.ContainsFunc(arguments, func(argument []byte) bool { return string(argument) == "*" })
		return hasWildcard || slices.ContainsFunc(names, func(name string) bool { return name != "XADD" })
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
			if replies[index].marker == markerMissing && (generatesID || slices.Contains(choiceNames, name) || name != "XADD" && slices.Contains(names, name)) {
				return true
			}
		}
		return false
	})
}
