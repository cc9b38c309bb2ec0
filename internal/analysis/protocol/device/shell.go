// Package device decodes the command lines of network devices in the styles of IOS, EOS and Junos, over
// an SSH channel, telnet or plain TCP. A request is one typed line, and its reply ends with the next prompt.
//
// A key is the path of a setting, as in "interface GigabitEthernet0/1 description". The schema of the device is not
// in the traffic, so only the settings in the tables of this package get an exact key and a value. Any other
// line may have written every setting of its section that starts with the same keyword.
package device

import (
	"bytes"
	"errors"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
)

// Name is the name of both protocols.
const Name = "device"

// Protocol decodes an interactive command line.
var Protocol = protocol.Protocol{
	Name: Name, Traits: protocol.TraitDevice | protocol.TraitConfiguration,
	Detect: detectShell, CompareReplies: opaque.Protocol.CompareReplies,
	StateValues: []any{&iosDialect{}, &junosDialect{}},
	NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder {
		return &shellDecoder{conversation: conversation}
	},
}

const (
	// maxLoginLineCount bounds the lines that a client sends before the first command prompt.
	maxLoginLineCount = 6
	// maxTypeAheadSize bounds what a client sends before it receives anything. Detection rescans that for each chunk.
	maxTypeAheadSize = 512
	// maxSkippedLineCount bounds the lines that one command reads without a prompt, such as those of a banner.
	maxSkippedLineCount = 1024
)

var errNoPrompt = errors.New("the peer shows no prompt of a network device")

func detectShell(conversation *protocol.Conversation) protocol.Match {
	sent, received := conversation.Sent.GetBytes(), conversation.Received.GetBytes()
	isOneWay := len(received) == 0 && len(sent) > maxTypeAheadSize
	if conversation.IsDatagram || isOneWay || isBinary(sent) || isBinary(received) || bytes.HasPrefix(sent, []byte("*")) {
		return protocol.MatchNo
	}
	first := parseTypedLine(sent, false)
	if hasNewPromptEnd(&conversation.Received) && len(sent) > 0 && countPrompts(received) > 1 { // a greeting may look like one prompt
		return protocol.MatchYes
	}
	if len(sent) == 0 || len(received) == 0 {
		return protocol.MatchUndecided
	}
	// A client that does not wait for the prompt receives it, a blank line or a telnet option first. Any other client may log in.
	isRuledOut := max(bytes.Count(sent, []byte("\n")), bytes.Count(sent, []byte("\r"))) > maxLoginLineCount
	if first.text != "" && conversation.Sent.GetChunks()[0].Sequence < conversation.Received.GetChunks()[0].Sequence {
		start, _ := parsePrompt(received)
		isRuledOut = start.kind != promptCommand && received[0] > '\r' && received[0] != telnetCommand
	}
	if isRuledOut {
		return protocol.MatchNo
	}
	return protocol.MatchUndecided
}

// hasNewPromptEnd reports whether the last chunk can complete a prompt, so that detection need not scan the stream after every chunk.
func hasNewPromptEnd(received *protocol.Stream) bool {
	content, chunks := received.GetBytes(), received.GetChunks()
	if len(chunks) > 1 {
		content = content[chunks[len(chunks)-2].End-received.GetOffset():]
	}
	return bytes.ContainsAny(content, "#>")
}

// countPrompts counts the first command prompt, and those of the same device after it.
func countPrompts(received []byte) (count int) {
	var name string
	for line := range bytes.Lines(received) {
		for line = line[skipControls(line):]; ; count++ {
			found, size := parsePrompt(line)
			if line = line[size:]; found.kind != promptCommand || count > 0 && !found.hasName(name) {
				break
			}
			name = found.name
		}
	}
	return count
}

func isBinary(content []byte) bool {
	return len(content) > 0 && content[0] != telnetCommand && (content[0] > '~' || content[0] < ' ' && !bytes.ContainsAny(content[:1], "\r\n\t\x1b"))
}

// isFirstPrompt reports whether rest, which follows text in the form of a prompt, is nothing, an echo, or a further prompt.
func isFirstPrompt(rest, sent []byte) bool {
	const maxExaminedSize = 4096
	next, _ := parsePrompt(rest)
	return next.kind == promptCommand || bytes.Contains(sent[:min(len(sent), maxExaminedSize)], []byte(strings.TrimSpace(renderText(rest))))
}

// shellDecoder pairs each typed line with the output between two prompts. Clients type ahead, and devices
// repeat prompts, so it checks the pairing against the order of the chunks and against the echo.
type shellDecoder struct {
	conversation *protocol.Conversation
	interpreter  interpreter
	// prompt is the last prompt, and name that of the last command prompt.
	prompt   prompt
	name     string
	lastLine string
	// lineStart is the index in Received of the first line that may hold a prompt. It has no newline before searchedSize.
	lineStart, searchedSize int
	hasEcho, followsReturn  bool
	loginLineCount          int
	logins                  nestedLogins
}

func (d *shellDecoder) Decode() error {
	d.decodeReplies(false)
	if d.name == "" && d.loginLineCount+countTurns(d.conversation) > maxLoginLineCount {
		return errNoPrompt
	}
	return nil
}

// countTurns counts the buffered lines that the client sent in answer to something.
func countTurns(conversation *protocol.Conversation) (count int) {
	sent, received := &conversation.Sent, conversation.Received.GetChunks()
	for _, chunk := range sent.GetChunks() {
		if len(received) > 0 && chunk.Sequence > received[0].Sequence && sent.GetBytes()[chunk.End-sent.GetOffset()-1] <= '\r' {
			for count++; len(received) > 0 && received[0].Sequence < chunk.Sequence; {
				received = received[1:]
			}
		}
	}
	return count
}

func (d *shellDecoder) Finish() {
	if d.decodeReplies(true); d.name == "" {
		return
	}
	sent, received := &d.conversation.Sent, &d.conversation.Received
	for line := d.peekLine(); line.size > 0; line = d.peekLine() {
		d.emitLine(line, received.GetSize(), prompt{})
	}
	d.emitNotification(received.GetSize())
	sent.Consume(sent.GetSize(), &protocol.Message{}) // the device has not executed an incomplete line
}

func (d *shellDecoder) Disconnect(request *protocol.Request) {
	if d.interpreter.dialect != nil {
		request.Operations = d.logins.qualifyKeys(d.interpreter.dialect.releaseLock())
	}
}

func (d *shellDecoder) peekLine() typedLine {
	return parseTypedLine(d.conversation.Sent.GetBytes(), d.followsReturn)
}

func (d *shellDecoder) decodeReplies(isFinal bool) {
	for d.lineStart < d.conversation.Received.GetSize() {
		received := d.conversation.Received.GetBytes()
		line, lineSize := received[d.lineStart:], bytes.IndexByte(received[d.searchedSize:], '\n')
		if lineSize >= 0 {
			line = received[d.lineStart : d.searchedSize+lineSize]
		}
		if next, size := d.findPrompt(line, lineSize < 0, isFinal); size > 0 {
			d.emitReply(d.lineStart+size, next)
			d.lineStart, d.searchedSize = 0, 0
		} else if lineSize < 0 {
			d.searchedSize = len(received)
			return
		} else {
			d.lineStart = d.searchedSize + lineSize + 1
			d.searchedSize = d.lineStart
		}
	}
}

// findPrompt returns the prompt in a line and the index of its end, or 0. isLast says that no newline has followed.
func (d *shellDecoder) findPrompt(line []byte, isLast, isFinal bool) (prompt, int) {
	start, _ := skipPager(line[:min(len(line), maxPromptSize)])
	found, size := parsePrompt(line[start:])
	if found.kind == promptNone {
		found, size = parseMarkedPrompt(line[start:], d.name)
	}
	rest, isAccepted := line[start+size:], false
	switch found.kind {
	case promptCommand:
		if d.name == "" {
			isAccepted = isFirstPrompt(rest, d.conversation.Sent.GetBytes())
		} else { // any client may change the host name
			isAccepted = found.hasName(d.name) || found.mode != "" || isLast && len(rest) == 0 && (isFinal || d.isAnswered())
		}
	case promptUser, promptPassword:
		isAccepted = d.name == "" || found.kind == promptPassword && strings.TrimSpace(renderText(rest)) == ""
	default:
		if !isLast || d.name == "" || len(line) > maxPromptSize {
			break
		}
		if getSecretPattern().Match(line) {
			return prompt{kind: promptPassword}, len(line)
		}
		if getConfirmationPattern().Match(line) {
			return prompt{kind: promptConfirmation}, len(line)
		}
	}
	if !isAccepted {
		return prompt{}, 0
	}
	return found, start + size
}

// isAnswered reports whether the client has sent something after the last received chunk.
func (d *shellDecoder) isAnswered() bool {
	sent, received := d.conversation.Sent.GetChunks(), d.conversation.Received.GetChunks()
	return len(sent) > 0 && sent[len(sent)-1].Sequence > received[len(received)-1].Sequence
}

// findSequence returns the Sequence of the chunk that holds the last of the first size bytes.
func findSequence(stream *protocol.Stream, size int) uint64 {
	for _, chunk := range stream.GetChunks() {
		if chunk.End >= stream.GetOffset()+int64(size) {
			return chunk.Sequence
		}
	}
	return 0
}

// emitReply consumes size received bytes, which end with the prompt next.
func (d *shellDecoder) emitReply(size int, next prompt) {
	sent, received := &d.conversation.Sent, &d.conversation.Received
	line := d.peekLine()
	isReply := d.prompt.kind != promptNone && line.size > 0 && findSequence(sent, line.size) < findSequence(received, size)
	if echo, _, hasNewline := bytes.Cut(received.GetBytes()[:size], []byte("\n")); isReply && hasNewline && d.prompt.kind == promptCommand {
		switch echoed := strings.TrimSpace(renderText(echo)); {
		case echoed == line.text:
			d.hasEcho = d.hasEcho || echoed != ""
		case echoed == "" && d.hasEcho:
			isReply = false
		case echoed != "" && echoed == d.lastLine && !d.hasEcho: // that line was paired with a repeated prompt
			isReply, d.hasEcho = false, true
		case echoed != "":
			d.skipToEcho(echoed)
			line = d.peekLine()
		}
	}
	if isReply {
		d.emitLine(line, size, next)
	} else {
		d.emitNotification(size)
	}
	if d.prompt = next; next.kind == promptCommand {
		d.logins.applyPrompt(d.name, &next)
		d.name = next.name
		d.interpreter.applyPrompt(&next)
	}
}

// skipToEcho emits the lines before the one that was echoed, if there is such a line.
func (d *shellDecoder) skipToEcho(echoed string) {
	content, followsReturn := d.conversation.Sent.GetBytes(), d.followsReturn
	for count := range maxSkippedLineCount {
		line := parseTypedLine(content, followsReturn)
		if line.size == 0 {
			return
		}
		if line.text == echoed {
			d.hasEcho = true
			for range count {
				skipped := d.peekLine()
				skipped.isEdited = skipped.text != ""
				d.emitLine(skipped, 0, prompt{})
			}
			return
		}
		content, followsReturn = content[line.size:], content[line.size-1] == '\r'
	}
}

func (d *shellDecoder) emitNotification(size int) {
	if size == 0 {
		return
	}
	request := protocol.Request{IsNotification: true, ReplyEnd: protocol.EndPrompt, Outcome: protocol.OutcomeAcknowledged}
	request.Summarize = func(request *protocol.Request) protocol.Summary {
		return protocol.NewSummary(request, "", strings.TrimSpace(renderText(request.Reply.Bytes)))
	}
	d.conversation.Received.Consume(size, &request.Reply)
	d.conversation.Emit(&request)
}

// emitLine emits line with replySize received bytes. next is zero if the reply is incomplete.
func (d *shellDecoder) emitLine(line typedLine, replySize int, next prompt) {
	var request protocol.Request
	d.conversation.Sent.Consume(line.size, &request.Send)
	d.conversation.Received.Consume(replySize, &request.Reply)
	d.followsReturn, d.lastLine = request.Send.Bytes[line.size-1] == '\r', line.text
	typed := command{line: line.text, output: strings.TrimSuffix(strings.TrimRight(renderText(request.Reply.Bytes), " "), next.text), next: next, isComplete: next.kind != promptNone}
	if echo, rest, _ := strings.Cut(typed.output, "\n"); d.hasEcho || strings.TrimSpace(echo) == line.text {
		typed.output = rest
	}
	var result result
	switch {
	case d.prompt.kind == promptPassword:
		typed.line, result.action = "(password)", protocol.ActionLogin
		d.loginLineCount++
	case d.prompt.kind == promptUser:
		result.action = protocol.ActionLogin
		d.loginLineCount++
	case d.prompt.kind == promptConfirmation || line.isEdited:
		result.isUnknown = true
	default:
		result = d.interpreter.executeCommand(&typed)
		result.operations = d.logins.qualifyKeys(result.operations)
		d.logins.addCommand(typed.line)
	}
	if next.kind == promptNone {
		d.prompt.kind = promptCommand
	}
	emitResult(d.conversation, &request, &typed, result)
	d.discardPagerKeys(request.Reply.Bytes)
}
