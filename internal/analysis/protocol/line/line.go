// Package line decodes a text protocol that the user describes with a Grammar. A request is one line, and the
// server answers each request once, in order.
package line

import (
	"bytes"
	"errors"
	"regexp"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
)

// Protocol is never detected. Without a protocol.Conversation.Grammar its decoder is the opaque one.
var Protocol = protocol.Protocol{
	Name:   "line",
	Traits: protocol.TraitDevice,
	Detect: func(*protocol.Conversation) protocol.Match { return protocol.MatchNo },
	NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder {
		if loadGrammar(conversation.Grammar) == nil || conversation.IsDatagram {
			return opaque.Protocol.NewDecoder(conversation)
		}
		return &decoder{conversation: conversation}
	},
	CompareReplies: opaque.Protocol.CompareReplies,
	StateValues:    []any{&decoder{}},
}

// After such a reply the later ones could be paired with the wrong requests.
var errUnsolicitedReply = errors.New("the server has sent a reply without a request")

type decoder struct {
	conversation *protocol.Conversation
	request      protocol.Request
	isGreeted    bool
	// replyLines scans the received bytes, and requestLine the sent ones.
	replyLines, requestLine lineScanner
}

// lineScanner examines each unconsumed byte of a stream once.
type lineScanner struct {
	// lineStart is the index of the first line that may be the last of its message.
	lineStart int
	// searchStart is the first index at which its terminator may begin.
	searchStart int
}

// findLineEnd returns the index after the terminator of the current line, or 0 if it is incomplete.
func (s *lineScanner) findLineEnd(content []byte, terminator string) int {
	if index := bytes.Index(content[s.searchStart:], []byte(terminator)); index >= 0 {
		s.searchStart += index
		return s.searchStart + len(terminator)
	}
	s.searchStart = max(s.searchStart, len(content)-len(terminator)+1)
	return 0
}

// measureReply returns the size of the first reply, or 0 if it is incomplete.
func (d *decoder) measureReply(grammar *compiledGrammar) int {
	content, scanner := d.conversation.Received.GetBytes(), &d.replyLines
	for {
		if grammar.prompt != "" && bytes.HasPrefix(content[scanner.lineStart:], []byte(grammar.prompt)) {
			return scanner.lineStart + len(grammar.prompt)
		}
		end := scanner.findLineEnd(content, grammar.terminator)
		if end == 0 {
			return 0
		}
		line := grammar.trimMessage(content[scanner.lineStart:end])
		if grammar.prompt == "" && (grammar.lastLine == nil || grammar.lastLine.Match(line)) {
			return end
		}
		*scanner = lineScanner{end, end}
	}
}

func (d *decoder) Decode() error {
	grammar, sent, received := loadGrammar(d.conversation.Grammar), &d.conversation.Sent, &d.conversation.Received
	for replySize := d.measureReply(grammar); replySize > 0; replySize = d.measureReply(grammar) {
		requestSize := 0
		if d.isGreeted || !grammar.hasGreeting {
			requestSize = d.requestLine.findLineEnd(sent.GetBytes(), grammar.terminator)
			if requestSize == 0 || received.GetChunks()[0].Sequence < sent.GetChunks()[0].Sequence {
				return errUnsolicitedReply
			}
		}
		d.isGreeted = true
		d.emitRequest(grammar, requestSize, replySize)
	}
	return nil
}

// Finish leaves a part of a reply, and the requests that it may answer, to the opaque decoder.
func (d *decoder) Finish() {
	grammar := loadGrammar(d.conversation.Grammar)
	for d.conversation.Received.GetSize() == 0 {
		requestSize := d.requestLine.findLineEnd(d.conversation.Sent.GetBytes(), grammar.terminator)
		if requestSize == 0 {
			return
		}
		d.emitRequest(grammar, requestSize, 0)
	}
}

// emitRequest emits the greeting if requestSize is 0.
func (d *decoder) emitRequest(grammar *compiledGrammar, requestSize, replySize int) {
	request := &d.request
	*request = protocol.Request{
		Operations: request.Operations[:0], IsNotification: requestSize == 0, ReplyEnd: protocol.EndPrompt,
		Summarize: grammar.summarizeRequest,
	}
	d.conversation.Sent.Consume(requestSize, &request.Send)
	d.conversation.Received.Consume(replySize, &request.Reply)
	if d.replyLines, d.requestLine = (lineScanner{}), (lineScanner{}); replySize > 0 {
		request.Outcome = protocol.OutcomeAcknowledged
	}
	if request.IsNotification || grammar.classifyRequest(request) {
		d.conversation.Emit(request)
	} else {
		d.conversation.EmitOpaque(request)
	}
}

// trimMessage removes the prompt and the last terminator.
func (g *compiledGrammar) trimMessage(message []byte) []byte {
	message = bytes.TrimSuffix(bytes.TrimSuffix(message, []byte(g.prompt)), []byte(g.terminator))
	if g.terminator == "\n" {
		return bytes.TrimSuffix(message, []byte("\r"))
	}
	return message
}

func (g *compiledGrammar) summarizeRequest(request *protocol.Request) protocol.Summary {
	sent, reply := g.trimMessage(request.Send.Bytes), g.trimMessage(request.Reply.Bytes)
	return protocol.NewSummary(request, string(sent), string(reply))
}

// getGroup returns nil if pattern lacks the group, or it took no part in match.
func getGroup(pattern *regexp.Regexp, match [][]byte, name string) []byte {
	if index := pattern.SubexpIndex(name); index >= 0 {
		return match[index]
	}
	return nil
}

// getValue returns the group "value" of match, or else only that the key exists.
func getValue(pattern *regexp.Regexp, match [][]byte) protocol.Value {
	if content := getGroup(pattern, match, "value"); content != nil {
		return protocol.NewValue(content)
	}
	return protocol.NewExistence(true)
}
