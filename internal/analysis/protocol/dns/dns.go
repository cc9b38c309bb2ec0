// Package dns decodes DNS queries over UDP and TCP. A query reads the key of its name, with the record type
// as the field. Resolvers cache, so every read may be stale. Other messages, such as updates, are opaque.
package dns

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"reprise/internal/analysis/protocol"
)

// Protocol is DNS.
var Protocol = protocol.Protocol{
	Name: "dns", Detect: detectProtocol, CompareReplies: compareReplies,
	NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder {
		return &decoder{conversation: conversation}
	},
}

const (
	// maxOpenQueryCount bounds the queries that await a response. The oldest then gets an unknown outcome.
	maxOpenQueryCount = 1024
	// lengthSize is the size of the length that precedes each message over TCP.
	lengthSize = 2
	// A query of one name has a size within these bounds.
	minQuerySize, maxQuerySize = 17, 512
)

func detectProtocol(conversation *protocol.Conversation) protocol.Match {
	sent := conversation.Sent.GetBytes()
	if conversation.IsDatagram {
		sent = sent[:conversation.Sent.GetChunkSize()]
	} else if len(sent) >= lengthSize {
		size := int(binary.BigEndian.Uint16(sent))
		if size >= minQuerySize && size <= maxQuerySize && len(sent) == lengthSize && conversation.Received.GetSize() == 0 {
			return protocol.MatchUndecided
		}
		sent = sent[lengthSize:min(lengthSize+size, len(sent))]
	}
	if isQuery(parseMessage(sent)) {
		return protocol.MatchYes
	}
	return protocol.MatchNo
}

// parseMessage returns nil unless content has exactly one question.
func parseMessage(content []byte) *dnsmessage.Message {
	const questionCountOffset = 4
	if len(content) < minQuerySize || binary.BigEndian.Uint16(content[questionCountOffset:]) != 1 {
		return nil
	}
	var parser dnsmessage.Parser
	header, headerErr := parser.Start(content)
	questions, questionErr := parser.AllQuestions()
	answers, answerErr := parser.AllAnswers()
	if headerErr != nil || questionErr != nil || answerErr != nil && !header.Truncated {
		return nil
	}
	return &dnsmessage.Message{Header: header, Questions: questions, Answers: answers}
}

func isQuery(message *dnsmessage.Message) bool {
	return message != nil && !message.Response && message.OpCode == 0 && len(message.Answers) == 0 && message.Questions[0].Class == dnsmessage.ClassINET
}

// packet is one message that outlives the Stream's buffer. parsed is nil if there is none or it is invalid.
type packet struct {
	parsed  *dnsmessage.Message
	message protocol.Message
}

type decoder struct {
	conversation *protocol.Conversation
	openQueries  []packet
}

// measurePacket returns the sizes of the first message of a stream and of its prefix. size is 0 if it is incomplete.
func (d *decoder) measurePacket(stream *protocol.Stream) (size, prefixSize int) {
	if d.conversation.IsDatagram {
		return stream.GetChunkSize(), 0
	}
	if content := stream.GetBytes(); len(content) >= lengthSize && len(content) >= lengthSize+int(binary.BigEndian.Uint16(content)) {
		return lengthSize + int(binary.BigEndian.Uint16(content)), lengthSize
	}
	return 0, 0
}

func (d *decoder) takePacket(stream *protocol.Stream) (taken packet, isComplete bool) {
	size, prefixSize := d.measurePacket(stream)
	if size == 0 {
		return taken, false
	}
	stream.Consume(size, &taken.message)
	taken.message.Bytes, taken.message.Chunks = bytes.Clone(taken.message.Bytes), slices.Clone(taken.message.Chunks)
	taken.parsed = parseMessage(taken.message.Bytes[prefixSize:])
	return taken, true
}

func (d *decoder) Decode() error {
	for {
		sent, isComplete := d.takePacket(&d.conversation.Sent)
		if !isComplete {
			break
		}
		if d.openQueries = append(d.openQueries, sent); len(d.openQueries) > maxOpenQueryCount {
			d.emitOpenQuery(0, packet{})
		}
	}
	for {
		received, isComplete := d.takePacket(&d.conversation.Received)
		if !isComplete {
			return nil
		}
		// Of equal queries the last is answered, so that a retransmission follows its timeout.
		index := len(d.openQueries) - 1
		for index >= 0 && !isResponse(d.openQueries[index].parsed, received.parsed) {
			index--
		}
		if index >= 0 {
			d.emitOpenQuery(index, received)
		} else {
			d.emitRequest(packet{}, received)
		}
	}
}

func isResponse(query, response *dnsmessage.Message) bool {
	return query != nil && response != nil && response.Response && query.ID == response.ID && formatQuestion(query) == formatQuestion(response)
}

func (d *decoder) Finish() {
	for len(d.openQueries) > 0 {
		d.emitOpenQuery(0, packet{})
	}
}

func (d *decoder) emitOpenQuery(index int, received packet) {
	d.emitRequest(d.openQueries[index], received)
	d.openQueries = slices.Delete(d.openQueries, index, index+1)
}

func (d *decoder) emitRequest(sent, received packet) {
	request := protocol.Request{Send: sent.message, Reply: received.message, IsNotification: !sent.message.IsPresent()}
	request.Summarize = func(request *protocol.Request) protocol.Summary {
		return protocol.NewSummary(request, formatQuestion(sent.parsed), formatResponse(received.parsed))
	}
	if received.message.IsPresent() {
		request.Outcome = protocol.OutcomeAcknowledged
	}
	if !isQuery(sent.parsed) {
		d.conversation.EmitOpaque(&request)
		return
	}
	request.Action, request.ErrorClass = protocol.ActionQuery, classifyResponse(received.parsed)
	question := sent.parsed.Questions[0]
	read := protocol.Operation{Kind: protocol.KindRead, Key: []byte(formatName(question.Name)), Field: []byte(formatType(question.Type)), MayBeStale: true}
	switch response := received.parsed; {
	case response == nil || response.Truncated:
	case response.RCode != dnsmessage.RCodeSuccess && response.RCode != dnsmessage.RCodeNameError:
		request.Outcome = protocol.OutcomeFailed
	case response.RCode == dnsmessage.RCodeNameError || formatAnswers(response) == "":
		read.Value = protocol.NewExistence(false)
	default:
		read.Value = protocol.NewValue([]byte(formatAnswers(response)))
	}
	request.Operations = []protocol.Operation{read}
	d.conversation.Emit(&request)
}

func classifyResponse(response *dnsmessage.Message) protocol.ErrorClass {
	if response == nil {
		return protocol.ErrorNone
	}
	switch response.RCode {
	case dnsmessage.RCodeSuccess:
		return protocol.ErrorNone
	case dnsmessage.RCodeNameError:
		return protocol.ErrorNotFound
	case dnsmessage.RCodeFormatError, dnsmessage.RCodeNotImplemented:
		return protocol.ErrorInvalidRequest
	case dnsmessage.RCodeRefused:
		return protocol.ErrorPermission
	case dnsmessage.RCodeServerFailure:
		return protocol.ErrorUnavailable
	default:
		return protocol.ErrorOther
	}
}

func formatName(name dnsmessage.Name) string {
	return cmp.Or(strings.ToLower(strings.TrimSuffix(name.String(), ".")), ".")
}

func formatType(recordType dnsmessage.Type) string {
	return strings.TrimPrefix(recordType.String(), "Type")
}

func formatQuestion(message *dnsmessage.Message) string {
	if message == nil {
		return "(invalid message)"
	}
	return formatType(message.Questions[0].Type) + " " + formatName(message.Questions[0].Name)
}

func formatResponse(message *dnsmessage.Message) string {
	codeNames := [...]string{"", "FORMERR", "SERVFAIL", "NXDOMAIN", "NOTIMP", "REFUSED"}
	switch {
	case message == nil:
		return "(invalid message)"
	case int(message.RCode) >= len(codeNames):
		return fmt.Sprintf("error %d", message.RCode)
	case message.Truncated:
		return "(truncated)"
	default:
		return cmp.Or(codeNames[message.RCode], formatAnswers(message), "no data")
	}
}

// formatAnswers returns the records of the type that was asked for, sorted, since servers rotate them.
func formatAnswers(response *dnsmessage.Message) string {
	var records []string
	for _, answer := range response.Answers {
		if asked := response.Questions[0].Type; answer.Header.Type == asked || asked == dnsmessage.TypeALL {
			records = append(records, formatRecord(answer.Body))
		}
	}
	slices.Sort(records)
	return strings.Join(records, ", ")
}

func formatRecord(body dnsmessage.ResourceBody) string {
	switch record := body.(type) {
	case *dnsmessage.AResource:
		return netip.AddrFrom4(record.A).String()
	case *dnsmessage.AAAAResource:
		return netip.AddrFrom16(record.AAAA).String()
	case *dnsmessage.CNAMEResource:
		return formatName(record.CNAME)
	case *dnsmessage.PTRResource:
		return formatName(record.PTR)
	case *dnsmessage.NSResource:
		return formatName(record.NS)
	case *dnsmessage.MXResource:
		return fmt.Sprintf("%d %s", record.Pref, formatName(record.MX))
	case *dnsmessage.SRVResource:
		return fmt.Sprintf("%d %d %d %s", record.Priority, record.Weight, record.Port, formatName(record.Target))
	case *dnsmessage.SOAResource:
		return fmt.Sprintf("%s serial %d", formatName(record.NS), record.Serial)
	case *dnsmessage.TXTResource:
		return fmt.Sprintf("%q", strings.Join(record.TXT, ""))
	default:
		return body.GoString()
	}
}

// compareReplies ignores times to live and the order of records.
func compareReplies(_, recorded, actual []byte) bool {
	formatReply := func(content []byte) string {
		if len(content) >= lengthSize && int(binary.BigEndian.Uint16(content)) == len(content)-lengthSize && parseMessage(content[lengthSize:]) != nil {
			content = content[lengthSize:]
		}
		return formatResponse(parseMessage(content))
	}
	return formatReply(recorded) == formatReply(actual)
}
