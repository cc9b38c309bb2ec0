package redis

import (
	"bytes"
	"slices"
	"strconv"
)

// compareReplies ignores what differs between two servers with the same data. commands is one
// command, or the queued commands of a transaction followed by EXEC.
func compareReplies(commands, recorded, actual []byte) bool {
	if bytes.Equal(recorded, actual) {
		return true
	}
	recordedValue, _ := parseValue(recorded)
	actualValue, _ := parseValue(actual)
	name, arguments, rest := parseCommand(commands)
	if len(rest) == 0 {
		return compareResults(name, arguments, recordedValue, actualValue)
	}
	isEqual := recordedValue.marker == '*' && actualValue.marker == '*' && recordedValue.childCount == actualValue.childCount
	for ; isEqual && recordedValue.childCount > 0; name, arguments, rest = parseCommand(rest) {
		isEqual = compareResults(name, arguments, recordedValue.takeChild(), actualValue.takeChild())
	}
	return isEqual
}

// compareResults follows the command tips nondeterministic_output and nondeterministic_output_order.
func compareResults(name string, arguments [][]byte, recorded, actual value) bool {
	if isSameValue(recorded, actual) {
		return true
	}
	switch name {
	case "CONFIG", "ACL":
		isChange := len(arguments) > 0 && slices.Contains([]string{"SET", "SETUSER", "DELUSER"}, string(bytes.ToUpper(arguments[0])))
		return !isChange || recorded.isError() && actual.isError()
	case "XADD": // the ID of "5-*" depends only on the stream
		return recorded.marker == '$' && actual.marker == '$' && !slices.ContainsFunc(arguments, func(id []byte) bool { return bytes.HasSuffix(id, []byte("-*")) })
	case "HELLO", "CLIENT", "COMMAND", "INFO", "TIME", "ROLE", "CLUSTER", "PUBSUB", "LASTSAVE", "SLOWLOG", "LATENCY", "WAIT", "WAITAOF":
		return true // they describe the server
	case "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME": // -1 and -2 mean no expiry and no key
		return recorded.getInteger() >= 0 && actual.getInteger() >= 0
	case "PUBLISH", "SPUBLISH": // a live replay closes the connections of subscribers only at its end
		return recorded.getInteger() >= 0 && actual.getInteger() >= recorded.getInteger()
	case "DUMP", "RANDOMKEY", "SRANDMEMBER", "HRANDFIELD", "ZRANDMEMBER":
		return recorded.marker == actual.marker && recorded.childCount == actual.childCount && !recorded.isError()
	case "EVAL", "EVALSHA", "EVAL_RO", "EVALSHA_RO":
		return isSameErrorAfterPrelude(recorded, actual)
	case "XPENDING":
		return comparePendingEntries(arguments, recorded, actual)
	case "SPOP": // the adapter sends SREM with the recorded members
		return actual.getInteger() > 0 && (recorded.marker == '$' || int64(recorded.childCount) == actual.getInteger())
	case "KEYS", "SMEMBERS", "SINTER", "SUNION", "SDIFF", "HKEYS", "HVALS":
		return hasSameElements(recorded, actual, 1)
	case "HGETALL":
		return hasSameElements(recorded, actual, 2)
	case "SCAN":
		return compareScans(arguments, recorded, actual, 1)
	case "SSCAN":
		return compareScans(arguments[min(len(arguments), 1):], recorded, actual, 1)
	case "HSCAN", "ZSCAN":
		return compareScans(arguments[min(len(arguments), 1):], recorded, actual, 2)
	default:
		return false
	}
}

// comparePendingEntries ignores the idle times of the extended form.
func comparePendingEntries(arguments [][]byte, recorded, actual value) bool {
	const summaryArgumentCount, idleTimeIndex = 2, 2
	if len(arguments) <= summaryArgumentCount || !recorded.isAggregate() || !actual.isAggregate() {
		return false
	}
	isEqual := recorded.childCount == actual.childCount
	for isEqual && recorded.childCount > 0 {
		recordedEntry, actualEntry := recorded.takeChild(), actual.takeChild()
		for index := 0; isEqual && recordedEntry.childCount > 0; index++ {
			isEqual = isSameValue(recordedEntry.takeChild(), actualEntry.takeChild()) || index == idleTimeIndex
		}
	}
	return isEqual
}

// compareScans takes the arguments from the cursor on. What one step of an iteration returns depends
// on the server's hash seed, so only an iteration of a single step is compared.
func compareScans(arguments [][]byte, recorded, actual value, tupleSize int) bool {
	if len(arguments) == 0 || recorded.childCount != 2 || actual.childCount != 2 {
		return false
	}
	cursors := [][]byte{arguments[0], recorded.takeChild().content, actual.takeChild().content}
	if slices.ContainsFunc(arguments[1:], func(option []byte) bool { return bytes.EqualFold(option, []byte("NOVALUES")) }) {
		tupleSize = 1
	}
	return slices.ContainsFunc(cursors, func(cursor []byte) bool { return string(cursor) != "0" }) ||
		hasSameElements(recorded.takeChild(), actual.takeChild(), tupleSize)
}

func isSameValue(a, b value) bool {
	return a.marker == b.marker && a.childCount == b.childCount && bytes.Equal(a.getOwnContent(), b.getOwnContent())
}

// hasSameElements compares two aggregates as multisets of tuples of tupleSize scalars.
func hasSameElements(a, b value, tupleSize int) bool {
	listTuples := func(aggregate value) []string {
		var tuples []string
		for aggregate.childCount > 0 {
			var tuple string
			for range tupleSize {
				tuple += strconv.Quote(string(aggregate.takeChild().content))
			}
			tuples = append(tuples, tuple)
		}
		slices.Sort(tuples)
		return tuples
	}
	return a.isAggregate() && b.isAggregate() && slices.Equal(listTuples(a), listTuples(b))
}
