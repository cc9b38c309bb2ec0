// Package netconf decodes NETCONF (RFC 6241) with both framings of RFC 6242. A server answers
// in order, so each reply belongs to the oldest open request.
//
// The namespace of an operation is the datastore, and its key is the path of an element, as in
// interfaces/interface[eth0]/mtu. See paths.go for what is assumed in the absence of the schema.
package netconf

import (
	"bytes"
	"errors"
	"regexp"
	"strconv"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
)

// Protocol is NETCONF over any stream.
var Protocol = protocol.Protocol{
	Name: "netconf", Traits: protocol.TraitDevice | protocol.TraitConfiguration,
	Detect: detectHello, CompareReplies: compareReplies, IsGreetingAnswer: isGreetingAnswer, HasMessageIDs: true,
	NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder {
		return &decoder{conversation: conversation, session: session{candidate: device.Candidate{Namespace: device.RunningNamespace, IsShared: true}}}
	},
}

const (
	endOfMessage, endOfChunks = "]]>]]>", "\n##\n"
	chunkStart                = "\n#"
)

var (
	errChunk        = errors.New("a NETCONF chunk has an invalid header")
	getHelloPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?s)^\s*(?:<\?xml.*?\?>\s*|<!--.*?-->\s*)*<(?:\w+:)?hello[\s/>]`)
	})
)

func detectHello(conversation *protocol.Conversation) protocol.Match {
	const maxPrologSize = 512
	content := conversation.Sent.GetBytes()
	if len(content) == 0 {
		content = conversation.Received.GetBytes()
	}
	switch start := content[:min(len(content), maxPrologSize)]; {
	case getHelloPattern().Match(start):
		return protocol.MatchYes
	case len(start) < maxPrologSize && protocol.MatchPrefix(start, "<") != protocol.MatchNo && !conversation.IsDatagram && conversation.Sent.GetSize()*conversation.Received.GetSize() == 0:
		return protocol.MatchUndecided
	default:
		return protocol.MatchNo
	}
}

// isGreetingAnswer reports whether greeting and sent are each one complete hello.
func isGreetingAnswer(greeting, sent []byte) bool {
	isHello := func(content []byte) bool {
		_, rest, isComplete := bytes.Cut(content, []byte(endOfMessage))
		return isComplete && len(bytes.TrimSpace(rest)) == 0 && getHelloPattern().Match(content)
	}
	return isHello(greeting) && isHello(sent)
}

// compareReplies ignores attributes, which hold message IDs and times, and the ID in a hello.
func compareReplies(_, recorded, actual []byte) bool {
	var trees [2]*element
	for index, content := range [][]byte{recorded, actual} {
		message, _, err := new(framer).cutMessage(content)
		if trees[index] = parseMessage(message); err != nil || trees[index] == nil {
			return bytes.Equal(recorded, actual)
		}
	}
	return trees[0].isEqual(trees[1])
}

// framer finds the end of the first message of one direction, without searching any byte twice.
type framer struct {
	searchedSize int
	chunks       []byte
}

// cutMessage returns a size of 0 if the message is incomplete. No XML document starts like a chunk.
func (f *framer) cutMessage(content []byte) (message []byte, size int, err error) {
	const maxHeaderSize = len("\n#4294967295\n")
	// Servers print a newline after the delimiter of their hello.
	start := bytes.IndexFunc(content, func(character rune) bool { return character != '\n' && character != '\r' && character != ' ' })
	if start < 1 || content[start] != '#' {
		searchStart := max(f.searchedSize-len(endOfMessage), 0)
		index := bytes.Index(content[searchStart:], []byte(endOfMessage))
		if f.searchedSize = len(content); index < 0 || start < 0 {
			f.searchedSize *= min(start+1, 1)
			return nil, 0, nil
		}
		*f = framer{}
		return content[:searchStart+index], searchStart + index + len(endOfMessage), nil
	}
	for f.searchedSize = max(f.searchedSize, start-1); ; {
		rest := content[f.searchedSize:]
		if bytes.HasPrefix(rest, []byte(endOfChunks)) {
			message, size, *f = f.chunks, f.searchedSize+len(endOfChunks), framer{}
			return message, size, nil
		}
		digits, data, hasHeader := bytes.Cut(rest[min(len(rest), len(chunkStart)):], []byte("\n"))
		if !hasHeader && len(rest) < maxHeaderSize {
			return nil, 0, nil
		}
		chunkSize, err := strconv.ParseUint(string(digits[:min(len(digits), maxHeaderSize)]), 10, 32)
		if err != nil || !bytes.HasPrefix(rest, []byte(chunkStart)) {
			return nil, 0, errChunk
		}
		if uint64(len(data)) < chunkSize {
			return nil, 0, nil
		}
		f.chunks, f.searchedSize = append(f.chunks, data[:chunkSize]...), len(content)-len(data)+int(chunkSize)
	}
}

type decoder struct {
	conversation   *protocol.Conversation
	sent, received framer
	session        session
	// call is the first sent message once it is complete, and callSize its end in the stream.
	call     *element
	callSize int
	// helloSize is the part of callSize that a hello takes.
	helloSize int
}

var errXML = errors.New("a NETCONF message is not well-formed XML")

// readCall parses the first sent message, if it is complete. A hello has no reply, and becomes part of the next message.
func (d *decoder) readCall() error {
	for d.call == nil {
		message, size, err := d.sent.cutMessage(d.conversation.Sent.GetBytes()[d.callSize:])
		if size == 0 {
			return err
		}
		if d.call, d.callSize = parseMessage(message), d.callSize+size; d.call == nil {
			return errXML
		}
		if d.call.name == "hello" {
			d.call, d.helloSize = nil, d.callSize
		}
	}
	return nil
}

func (d *decoder) Decode() error {
	for {
		if err := d.readCall(); err != nil {
			return err
		}
		message, size, err := d.received.cutMessage(d.conversation.Received.GetBytes())
		if size == 0 {
			return err
		}
		switch reply := parseMessage(message); {
		case reply == nil:
			return errXML
		case reply.name == "rpc-reply" && d.call != nil:
			d.emitCall(reply, size)
		default:
			request := protocol.Request{IsNotification: true, Outcome: protocol.OutcomeAcknowledged, Summarize: func(request *protocol.Request) protocol.Summary { return protocol.NewSummary(request, "", reply.name) }}
			if reply.name == "notification" {
				request.PossibleOperations = []protocol.Operation{protocol.NewStateRead()}
			}
			d.conversation.Received.Consume(size, &request.Reply)
			d.conversation.Emit(&request)
		}
	}
}

func (d *decoder) Disconnect(request *protocol.Request) {
	request.Operations = d.session.releaseLocks(func(string) bool { return true })
}

func (d *decoder) Finish() {
	for d.readCall() == nil && d.call != nil {
		d.emitCall(nil, 0)
	}
	for _, stream := range []*protocol.Stream{&d.conversation.Sent, &d.conversation.Received} {
		if len(bytes.TrimSpace(stream.GetBytes())) == 0 {
			stream.Consume(stream.GetSize(), &protocol.Message{})
		}
	}
}

// emitCall takes a nil reply for a request that has none.
func (d *decoder) emitCall(reply *element, replySize int) {
	call := d.call
	request := protocol.Request{Summarize: func(request *protocol.Request) protocol.Summary {
		return protocol.NewSummary(request, describeCall(call), describeReply(reply))
	}}
	d.conversation.Sent.Consume(d.callSize, &request.Send)
	d.conversation.Received.Consume(replySize, &request.Reply)
	request.Send.First = request.Send.FindTag(d.callSize - len(bytes.TrimLeft(request.Send.Bytes[d.helloSize:], " \r\n")))
	d.call, d.callSize, d.helloSize = nil, 0, 0
	d.conversation.EmitPartlyDecoded(&request, !d.session.executeCall(&request, call, reply))
}
