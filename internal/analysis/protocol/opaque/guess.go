package opaque

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"reprise/internal/analysis/protocol"
)

// maxCommandSize bounds the requests that GuessOperation reads as a command line.
const maxCommandSize = 4096

// Verbs of line protocols and device command lines.
var (
	readVerbs  = []string{"show", "get", "read", "display", "list", "query", "status", "check"}
	writeVerbs = []string{"set", "put", "write", "update", "add", "create", "delete", "del", "remove", "unset", "enable", "disable"}
)

// GuessOperation reads a one-line request in an unknown protocol as VERB KEY [VALUE], and reports
// whether it has that form. The value of a read is its whole reply. The result is only a guess.
func GuessOperation(request *protocol.Request, operation *protocol.Operation) bool {
	line := bytes.TrimSpace(request.Send.Bytes)
	if len(line) > maxCommandSize || bytes.ContainsFunc(line, func(character rune) bool { return !unicode.IsPrint(character) }) {
		return false
	}
	verb, operands, _ := bytes.Cut(line, []byte(" "))
	key, value, _ := bytes.Cut(operands, []byte(" "))
	isVerb := func(candidate string) bool { return strings.EqualFold(candidate, string(verb)) }
	switch {
	case len(key) == 0:
		return false
	case slices.ContainsFunc(writeVerbs, isVerb):
		*operation = protocol.Operation{Kind: protocol.KindWrite, Key: key, Value: protocol.NewValue(value)}
	case slices.ContainsFunc(readVerbs, isVerb) && request.Reply.IsPresent():
		*operation = protocol.Operation{Kind: protocol.KindRead, Key: key, Value: protocol.NewValue(bytes.TrimSpace(request.Reply.Bytes))}
	case slices.ContainsFunc(readVerbs, isVerb):
		*operation = protocol.Operation{Kind: protocol.KindRead, Key: key}
	default:
		return false
	}
	return true
}
