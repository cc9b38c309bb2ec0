package device

import (
	"bytes"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
)

// ExecProtocol decodes an SSH exec channel. The client's first chunk is the command, which may be several
// that are separated by newlines or semicolons. The reply is complete at the end of the stream.
var ExecProtocol = protocol.Protocol{
	Name: Name, Traits: protocol.TraitDevice | protocol.TraitConfiguration,
	Detect: func(*protocol.Conversation) protocol.Match { return protocol.MatchNo }, CompareReplies: opaque.Protocol.CompareReplies,
	NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder { return execDecoder{conversation} },
}

var (
	getStatementPattern = compileLazily(`(?:[^;\r\n"]|"[^"\r\n]*"?)+`)
	getJunosPattern     = compileLazily(`^show conf\w* \w|^(?:conf|edit)[^;\n]*[;\n]\s*(?:set|delete|edit|rollback|load) `)
)

type execDecoder struct{ conversation *protocol.Conversation }

func (execDecoder) Decode() error { return nil }

func (d execDecoder) Finish() {
	sent, received := &d.conversation.Sent, &d.conversation.Received
	if sent.GetSize() == 0 {
		return
	}
	if chunks := sent.GetChunks(); received.GetSize() > 0 && chunks[len(chunks)-1].Sequence > received.GetChunks()[0].Sequence {
		return // a dialog, which the opaque decoder splits into turns
	}
	whole := command{line: string(bytes.TrimSpace(sent.GetBytes()[:sent.GetChunkSize()])), output: renderText(received.GetBytes()), isComplete: d.conversation.HasServerClosed}
	combined := result{isUnknown: true}
	if sent.GetChunkSize() == sent.GetSize() { // no device command reads standard input
		combined = executeStatements(&whole)
	}
	var request protocol.Request
	sent.Consume(sent.GetSize(), &request.Send)
	received.Consume(received.GetSize(), &request.Reply)
	emitResult(d.conversation, &request, &whole, combined)
}

// executeStatements predicts the modes, since there are no prompts. With several statements, it cannot tell whose the output is.
func executeStatements(whole *command) (combined result) {
	var state interpreter
	if getJunosPattern().MatchString(whole.line) {
		state.dialect = &junosDialect{}
	}
	statements := getStatementPattern().FindAllString(whole.line, -1)
	if len(statements) == 1 && strings.HasPrefix(whole.line, "!") { // the negation of a shell, since nobody logs in to send a comment
		return result{isUnknown: true}
	} else if len(statements) == 1 {
		return state.executeCommand(whole)
	}
	for _, statement := range statements {
		partial := state.executeCommand(&command{line: strings.TrimSpace(statement), isComplete: whole.isComplete})
		combined.operations, combined.isUnknown = append(combined.operations, partial.operations...), combined.isUnknown || partial.isUnknown
		combined.action |= partial.action
	}
	combined.errorClass = classifyRejection(whole.output, findRejection(whole.output))
	if combined.errorClass == protocol.ErrorNone {
		return combined
	}
	// After a refused line, later ones may have applied to another section or not at all.
	for index := range combined.operations {
		if operation := &combined.operations[index]; operation.Kind.IsMutation() {
			operation.IsUncertain, combined.isUnknown = true, true
		}
	}
	return combined
}
