package redis

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/protocol"
)

// parseCommand returns the name in upper case and the arguments of a whole command, or nothing.
func parseCommand(command []byte) (string, [][]byte) {
	size, _ := scanCommand(new(frameScanner), command)
	if size == 0 {
		return "", nil
	}
	arguments, _ := new(argumentParser).parse(command[:size])
	if len(arguments) == 0 {
		return "", nil
	}
	return strings.ToUpper(string(arguments[0])), arguments[1:]
}

func summarizeRequest(request *protocol.Request) string {
	name, arguments := parseCommand(request.Send.Bytes)
	words, isSecret := []string{name}, name == "AUTH"
	for _, argument := range arguments[:min(len(arguments), protocol.MaxSummaryPartSize)] {
		word := string(argument[:min(len(argument), protocol.MaxSummaryPartSize+1)])
		switch {
		case isSecret:
			word = "***"
		case name == "HELLO" && strings.EqualFold(word, "AUTH"):
			isSecret = true
		case word == "" || strings.Contains(word, " "):
			word = `"` + word + `"`
		}
		words = append(words, word)
	}
	var reply []byte
	if request.Reply.IsPresent() {
		parsed, _ := parseValue(request.Reply.Bytes)
		reply = appendValue(nil, parsed)
	}
	return protocol.FormatSummary(request, strings.Join(words, " "), string(reply))
}

// appendValue stops soon after protocol.MaxSummaryPartSize, which also bounds its recursion.
func appendValue(text []byte, v value) []byte {
	switch {
	case v.marker == markerNull:
		return append(text, "nil"...)
	case v.marker == '$':
		return append(append(append(text, '"'), v.content[:min(len(v.content), protocol.MaxSummaryPartSize)]...), '"')
	case !v.isAggregate():
		return append(text, v.content[:min(len(v.content), protocol.MaxSummaryPartSize+1)]...)
	}
	text = append(text, '[')
	for separator := ""; v.childCount > 0 && len(text) <= protocol.MaxSummaryPartSize; separator = " " {
		text = appendValue(append(text, separator...), v.takeChild())
	}
	return append(text, ']')
}

// compareReplies ignores what differs between two servers with the same data.
func compareReplies(command, recorded, actual []byte) bool {
	if bytes.Equal(recorded, actual) {
		return true
	}
	recordedValue, _ := parseValue(recorded)
	actualValue, _ := parseValue(actual)
	switch name, _ := parseCommand(command); name {
	case "HELLO", "CLIENT", "COMMAND", "CONFIG", "INFO", "TIME", "ROLE":
		return true
	case "TTL", "PTTL", "EXPIRETIME": // -1 and -2 mean no expiry and no key
		return recordedValue.getInteger() >= 0 && actualValue.getInteger() >= 0
	case "KEYS", "SMEMBERS", "SINTER", "SUNION", "SDIFF", "HKEYS", "HVALS":
		return hasSameElements(recordedValue, actualValue, 1)
	case "HGETALL":
		return hasSameElements(recordedValue, actualValue, 2)
	default:
		return false
	}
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
