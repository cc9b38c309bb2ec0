package dns

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"reprise/internal/analysis/protocol"
)

// Values of RFC 2136, RFC 1995 and RFC 6672 that package dnsmessage lacks.
const (
	opcodeUpdate = dnsmessage.OpCode(5)
	classNone    = dnsmessage.Class(254)

	codeNameExists, codeSetExists, codeSetMismatch dnsmessage.RCode = 6, 7, 8
	codeNotAuthorized, codeOutsideZone             dnsmessage.RCode = 9, 10

	typeDNAME, typeIXFR dnsmessage.Type = 39, 251
)

const flagsOffset, questionCountOffset, headerSize = 2, 4, 12

// hasUpdateHeader reports whether content starts like a request to update one zone.
func hasUpdateHeader(content []byte) bool {
	return len(content) > flagsOffset && strings.HasPrefix(string(content[flagsOffset:min(len(content), headerSize)]), "\x28\x00\x00\x01")
}

// parseMessage returns nil unless content has exactly one question, or is the response to an update, which may have none.
// The Answers of an update are its prerequisites, and the Authorities its changes.
func parseMessage(content []byte) *dnsmessage.Message {
	if len(content) < headerSize || binary.BigEndian.Uint16(content[questionCountOffset:]) > 1 {
		return nil
	}
	var parser dnsmessage.Parser
	header, headerErr := parser.Start(content)
	questions, questionErr := parser.AllQuestions()
	message := &dnsmessage.Message{Header: header, Questions: questions}
	switch {
	case headerErr != nil || questionErr != nil:
		return nil
	case header.OpCode == opcodeUpdate && header.Response:
		return message
	case len(questions) == 0:
		return nil
	}
	var err error
	message.Answers, err = parseSection(&parser, parser.AnswerHeader, parser.Answer)
	if err == nil && (header.OpCode == opcodeUpdate || header.Response && len(message.Answers) == 0) {
		message.Authorities, err = parseSection(&parser, parser.AuthorityHeader, parser.Authority)
		if header.Response { // it has no answer, with or without them
			return message
		}
	}
	if err != nil && (!header.Truncated || !header.Response) {
		return nil
	}
	return message
}

// parseSection gives a record without data, as an update has them, a nil Body.
func parseSection(
	parser *dnsmessage.Parser, parseHeader func() (dnsmessage.ResourceHeader, error),
	parseRecord func() (dnsmessage.Resource, error),
) (records []dnsmessage.Resource, _ error) {
	for {
		header, err := parseHeader()
		record := dnsmessage.Resource{Header: header}
		switch {
		case errors.Is(err, dnsmessage.ErrSectionDone):
			return records, nil
		case err == nil && header.Length == 0:
			_, err = parser.UnknownResource()
		case err == nil:
			savedParser := *parser
			if record, err = parseRecord(); err != nil {
				*parser, record.Header = savedParser, header
				record.Body, err = parseRawBody(parser)
			}
		}
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
}

// parseRawBody takes a record that package dnsmessage rejects, as it does one with a dot in a label.
func parseRawBody(parser *dnsmessage.Parser) (dnsmessage.ResourceBody, error) {
	const serialEndOffset = 20 // four other numbers follow it
	raw, err := parser.UnknownResource()
	if raw.Type == dnsmessage.TypeSOA && len(raw.Data) > serialEndOffset {
		return &dnsmessage.SOAResource{Serial: binary.BigEndian.Uint32(raw.Data[len(raw.Data)-serialEndOffset:])}, err
	}
	return &raw, err
}

// isReferral reports whether response only names the servers to ask (RFC 2308, section 2.2).
func isReferral(response *dnsmessage.Message) bool {
	hasAuthority := func(recordType dnsmessage.Type) bool {
		return slices.ContainsFunc(response.Authorities, func(record dnsmessage.Resource) bool {
			return record.Header.Type == recordType
		})
	}
	return response.RCode == dnsmessage.RCodeSuccess && !response.Authoritative &&
		hasAuthority(dnsmessage.TypeNS) && !hasAuthority(dnsmessage.TypeSOA)
}

func isRequest(message *dnsmessage.Message, opcode dnsmessage.OpCode) bool {
	return message != nil && !message.Response && message.OpCode == opcode && message.Questions[0].Class == dnsmessage.ClassINET
}

func isQuery(message *dnsmessage.Message) bool {
	return isRequest(message, 0) && len(message.Answers) == 0
}

func isUpdate(message *dnsmessage.Message) bool {
	return isRequest(message, opcodeUpdate) && message.Questions[0].Type == dnsmessage.TypeSOA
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
	case dnsmessage.RCodeFormatError, dnsmessage.RCodeNotImplemented, codeOutsideZone:
		return protocol.ErrorInvalidRequest
	case codeNameExists, codeSetExists:
		return protocol.ErrorDuplicate
	case codeSetMismatch:
		return protocol.ErrorConflict
	case codeNotAuthorized: // also the code of a wrong signature (RFC 8945)
		return protocol.ErrorAuthentication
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

func formatRequest(message *dnsmessage.Message) string {
	if message == nil || len(message.Questions) == 0 {
		return "(invalid message)"
	}
	if isUpdate(message) {
		return formatUpdate(message)
	}
	return formatType(message.Questions[0].Type) + " " + formatName(message.Questions[0].Name)
}

func formatResponse(message *dnsmessage.Message) string {
	codeNames := [...]string{"", "FORMERR", "SERVFAIL", "NXDOMAIN", "NOTIMP", "REFUSED", "YXDOMAIN", "YXRRSET", "NXRRSET", "NOTAUTH", "NOTZONE"}
	switch {
	case message == nil:
		return "(invalid message)"
	case int(message.RCode) >= len(codeNames):
		return fmt.Sprintf("error %d", message.RCode)
	case message.OpCode == opcodeUpdate:
		return cmp.Or(codeNames[message.RCode], "NOERROR")
	case message.Truncated:
		return "(truncated)"
	case isReferral(message):
		return "referral to " + formatName(message.Authorities[0].Header.Name)
	default:
		return cmp.Or(codeNames[message.RCode], formatAnswers(message), "no data")
	}
}

// formatAnswers returns the records of the type that was asked for.
func formatAnswers(response *dnsmessage.Message) string {
	var records []string
	for _, answer := range response.Answers {
		if asked := response.Questions[0].Type; answer.Header.Type == asked || asked == dnsmessage.TypeALL {
			records = append(records, formatRecord(answer.Body))
		}
	}
	return formatSet(records)
}

// formatSet sorts the records, since servers rotate them.
func formatSet(records []string) string {
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(records))), ", ")
}

func formatRecord(body dnsmessage.ResourceBody) string {
	switch record := body.(type) {
	case nil:
		return ""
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
		return strings.TrimPrefix(fmt.Sprintf("%s serial %d", formatName(record.NS), record.Serial), ". ")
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
