package opaque

import (
	"bytes"
	"slices"
	"time"
	"unicode"

	"reprise/internal/analysis/protocol"
)

const (
	// maxEchoedSize bounds a request whose echo is searched, and maxAwaitedCount the earlier such requests.
	maxEchoedSize, maxAwaitedCount = 1024, 4
	// minOutputPause separates output of the peer's own from the reply before it.
	minOutputPause = int64(100 * time.Millisecond)
)

// pairingTracker grades whether the bytes that follow a request answer it. It uses only the order
// of the transfers and the peer's echoes of whole lines, and no meaning of a word.
type pairingTracker struct {
	// awaitedLines are the latest lines that were sent in earlier turns and not echoed.
	awaitedLines [][]byte
	// hasOwnOutput means that the peer has sent something that answered no request, and hasEchoed that it has echoed a line.
	hasOwnOutput, hasEchoed bool
	// hasTimedOut means that a reply was late once, after which every reply may belong to an earlier request.
	hasTimedOut bool
	// followsQuestion means that the last output ended in a colon, as a prompt does after which a terminal turns its echo off.
	followsQuestion bool
}

// gradePairing takes each request and notification of conversation in order.
func (t *pairingTracker) gradePairing(request *protocol.Request, conversation *protocol.Conversation) protocol.Pairing {
	if conversation.IsDatagram {
		return protocol.PairingAssumed
	}
	reply, lines := request.Reply.Bytes, listLines(request.Send.Bytes)
	isEchoed := func(line []byte) bool { return hasEcho(reply, line) }
	hasOwnEcho := len(lines) > 0 && isEchoed(lines[len(lines)-1])
	hasEarlierEcho := !slices.ContainsFunc(lines, isEchoed) && slices.ContainsFunc(t.awaitedLines, isEchoed)
	isEchoDue := t.hasEchoed && !t.followsQuestion && len(lines) > 0 && request.ReplyEnd != protocol.EndOfStream

	t.hasEchoed = t.hasEchoed || hasOwnEcho || hasEarlierEcho
	t.hasOwnOutput = t.hasOwnOutput || request.IsNotification && request.Reply.Start == 0
	t.hasTimedOut = t.hasTimedOut || len(reply) > 0 && slices.Contains(conversation.TimeoutOffsets, request.Reply.Start)
	t.followsQuestion = bytes.HasSuffix(bytes.TrimRight(reply, " "), []byte(":"))
	// Only the first line of a request is certainly a command. A later one may be a value, which a read returns.
	t.awaitedLines = slices.DeleteFunc(append(t.awaitedLines, lines[:min(1, len(lines))]...), isEchoed)
	t.awaitedLines = t.awaitedLines[max(0, len(t.awaitedLines)-maxAwaitedCount):]
	switch {
	case request.IsNotification, len(reply) == 0:
		return protocol.PairingAssumed
	case hasEarlierEcho:
		return protocol.PairingLate
	case isEchoDue && !hasOwnEcho:
		return protocol.PairingUnknown
	case hasPauseBetweenLines(&request.Reply), hasPauseBetweenLines(&request.Send):
		return protocol.PairingUnverified
	case !hasOwnEcho && (t.hasOwnOutput || t.hasTimedOut):
		return protocol.PairingUnverified
	default:
		return protocol.PairingAssumed
	}
}

// listLines returns copies of the lines of sent, or none unless it is a short text that ends with a line break.
func listLines(sent []byte) (lines [][]byte) {
	isLineBreak := func(character rune) bool { return character == '\n' || character == '\r' }
	if len(sent) == 0 || len(sent) > maxEchoedSize || !isLineBreak(rune(sent[len(sent)-1])) {
		return nil
	}
	for line := range bytes.FieldsFuncSeq(sent, isLineBreak) {
		if bytes.ContainsFunc(line, unicode.IsControl) {
			return nil
		}
		line = bytes.TrimSpace(line)
		if len(line) > 1 {
			lines = append(lines, bytes.Clone(line))
		}
	}
	return lines
}

// hasEcho reports whether a line of output consists of line, after an optional prompt.
func hasEcho(output, line []byte) bool {
	if !bytes.Contains(output, line) {
		return false
	}
	for shown := range bytes.Lines(output) {
		prompt, isFound := bytes.CutSuffix(bytes.TrimSpace(shown), line)
		prompt = bytes.TrimSpace(prompt)
		if isFound && (len(prompt) == 0 || bytes.ContainsAny(prompt[len(prompt)-1:], "#>$%]")) {
			return true
		}
	}
	return false
}

// hasPauseBetweenLines reports whether message continues after a line or a prompt that minOutputPause has followed.
func hasPauseBetweenLines(message *protocol.Message) bool {
	for index := 1; index < len(message.Chunks); index++ {
		previous := &message.Chunks[index-1]
		last := message.Bytes[previous.End-message.Start-1]
		if message.Chunks[index].Time-previous.Time >= minOutputPause && bytes.IndexByte([]byte("\r\n#> "), last) >= 0 {
			return true
		}
	}
	return false
}
