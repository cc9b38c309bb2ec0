package redis

import (
	"strings"

	"reprise/internal/analysis/protocol"
)

// parseCommand returns the name in upper case and the arguments of the first whole command, or
// nothing, and the bytes after it.
func parseCommand(commands []byte) (name string, arguments [][]byte, rest []byte) {
	size, _ := scanCommand(new(frameScanner), commands)
	if size > 0 {
		arguments, _ = new(argumentParser).parse(commands[:size])
	}
	if len(arguments) == 0 {
		return "", nil, nil
	}
	return strings.ToUpper(string(arguments[0])), arguments[1:], commands[size:]
}

func summarizeRequest(request *protocol.Request) protocol.Summary {
	name, arguments, _ := parseCommand(request.Send.Bytes)
	words, isSecret := []string{name}, name == "AUTH"
	for _, argument := range arguments[:min(len(arguments), protocol.MaxSummaryPartSize)] {
		word := string(argument[:min(len(argument), protocol.MaxSummaryPartSize+1)])
		switch {
		case isSecret:
			word = "***"
		case (name == "HELLO" || name == "MIGRATE") && (strings.EqualFold(word, "AUTH") || strings.EqualFold(word, "AUTH2")):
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
	return protocol.NewSummary(request, strings.Join(words, " "), string(reply))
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
