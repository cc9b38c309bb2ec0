package opaque

import (
	"bytes"

	"reprise/internal/analysis/protocol"
)

// GuessCommand is GuessOperation with every operand in the key but the value of a write, so
// that `set interfaces ge-0/0/1 mtu 9000` and `set interfaces ge-0/0/2 mtu 9000` share none.
func GuessCommand(request *protocol.Request, operation *protocol.Operation) bool {
	if !GuessOperation(request, operation) {
		return false
	}
	_, operands, _ := bytes.Cut(bytes.TrimSpace(request.Send.Bytes), []byte(" "))
	if operation.Kind == protocol.KindRead {
		operation.Key = operands
	} else if end := bytes.LastIndexByte(operands, ' '); end > 0 && !bytes.ContainsAny(operands, `"{`) {
		operation.Key, operation.Value = operands[:end], protocol.NewValue(operands[end+1:])
	}
	return true
}

// GuessRefusedKey takes the first operand of a refused request as its key. Decoders give such a request no operation,
// since it had no effect, but it belongs in the history of the key. mask, which may be nil, is applied to the text first.
func GuessRefusedKey(request *protocol.Request, mask func([]byte) []byte, operation *protocol.Operation) bool {
	if request.Outcome != protocol.OutcomeFailed || len(request.Operations) > 0 {
		return false
	}
	sent := []byte(request.GetRawSummary().Sent)
	if mask != nil {
		sent = mask(sent)
	}
	words := bytes.Fields(sent)
	if len(words) > 1 {
		key, _, _ := bytes.Cut(words[1], []byte(`="`)) // the value of an SNMP variable
		*operation = protocol.Operation{Kind: protocol.KindRead, Key: key}
	}
	return len(words) > 1
}
