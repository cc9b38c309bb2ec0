package dns

import (
	"slices"

	"golang.org/x/net/dns/dnsmessage"

	"reprise/internal/analysis/protocol"
)

// recordSet names the records of one type and name, or with dnsmessage.TypeALL those of every type.
type recordSet struct {
	name       string
	recordType dnsmessage.Type
}

func getRecordSet(header dnsmessage.ResourceHeader) recordSet {
	return recordSet{formatName(header.Name), header.Type}
}

func (s recordSet) newOperation(kind protocol.Kind, value protocol.Value) protocol.Operation {
	operation := protocol.Operation{Kind: kind, Key: []byte(s.name), Value: value}
	if s.recordType != dnsmessage.TypeALL {
		operation.Field = []byte(formatType(s.recordType))
	}
	return operation
}

// interpretQuery reads each alias that the response follows, and then the records of the last name. response may be nil.
func interpretQuery(query, response *dnsmessage.Message, request *protocol.Request) {
	request.Action = protocol.ActionQuery
	asked := recordSet{formatName(query.Questions[0].Name), query.Questions[0].Type}
	var value protocol.Value
	switch {
	case response == nil || response.Truncated || isReferral(response):
	case response.RCode != dnsmessage.RCodeSuccess && response.RCode != dnsmessage.RCodeNameError:
		request.Outcome = protocol.OutcomeFailed
	case asked.recordType == dnsmessage.TypeALL: // a server may return any subset (RFC 8482)
	default:
		request.Operations, asked = followAliases(response, asked)
		value = protocol.NewExistence(false)
		if answers := formatAnswers(response); answers != "" && response.RCode == dnsmessage.RCodeSuccess {
			value = protocol.NewValue([]byte(answers))
			if slices.ContainsFunc(response.Answers, mayHaveCompressedName) {
				value = protocol.NewExistence(true)
			}
		}
	}
	request.Operations = append(request.Operations, asked.newOperation(protocol.KindRead, value))
	if asked.recordType == dnsmessage.TypeAXFR || asked.recordType == typeIXFR {
		request.Operations = []protocol.Operation{{Kind: protocol.KindRead}}
	}
	// Resolvers cache, and a server is authoritative only for the first name (RFC 1035, section 4.1.1).
	for index := range request.Operations {
		request.Operations[index].MayBeStale = index > 0 || response == nil || !response.Authoritative
	}
}

// mayHaveCompressedName reports whether the data of record is raw, and may differ between messages (RFC 3597).
func mayHaveCompressedName(record dnsmessage.Resource) bool {
	_, isRaw := record.Body.(*dnsmessage.UnknownResource)
	return isRaw && (record.Header.Type < dnsmessage.TypeTXT || record.Header.Type == dnsmessage.TypeSRV)
}

func followAliases(response *dnsmessage.Message, asked recordSet) (reads []protocol.Operation, last recordSet) {
	for _, answer := range response.Answers {
		alias := recordSet{asked.name, dnsmessage.TypeCNAME}
		if alias != asked && getRecordSet(answer.Header) == alias && answer.Body != nil {
			asked.name = formatRecord(answer.Body)
			reads = append(reads, alias.newOperation(protocol.KindRead, protocol.NewValue([]byte(asked.name))))
		}
	}
	return reads, asked
}
