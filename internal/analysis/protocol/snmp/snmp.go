// Package snmp decodes SNMP versions 1 and 2c over datagrams. An object identifier is a key.
// Version 3 is left to the opaque decoder.
//
// A response is paired with the first transmission of its request, although it may answer a
// retransmission: the effect then still lies between that send and the response. Each
// retransmission is a request of unknown outcome, since the agent may have applied it as well.
// Some managers use one request ID for every request, so the variables are compared too.
package snmp

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/gosnmp/gosnmp"

	"reprise/internal/analysis/protocol"
)

// Protocol is SNMP.
var Protocol = protocol.Protocol{
	Name:   "snmp",
	Traits: protocol.TraitDevice,
	Detect: detectProtocol,
	NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder {
		return &decoder{conversation: conversation}
	},
	StateValues:    []any{[]byte(nil), "", false, 0, uint(0), uint32(0), uint64(0), float32(0), float64(0)},
	CompareReplies: compareReplies,
}

// maxOpenRequestCount bounds the requests that await a response. The oldest then gets an unknown outcome.
const maxOpenRequestCount = 1024

func detectProtocol(conversation *protocol.Conversation) protocol.Match {
	sent := &conversation.Sent
	if !conversation.IsDatagram {
		return protocol.MatchNo
	}
	if _, err := parsePacket(sent.GetBytes()[:sent.GetChunkSize()]); err != nil {
		return protocol.MatchNo
	}
	return protocol.MatchYes
}

// parsePacket does not retain datagram.
func parsePacket(datagram []byte) (packet *gosnmp.SnmpPacket, err error) {
	errInvalid := errors.New("the datagram is not SNMP version 1 or 2c")
	defer func() {
		// gosnmp indexes past the end of some truncated packets.
		if recover() != nil {
			packet, err = nil, errInvalid
		}
	}()
	if len(datagram) == 0 || datagram[0] != byte(gosnmp.Sequence) {
		return nil, errInvalid
	}
	packet, err = new(gosnmp.GoSNMP).SnmpDecodePacket(bytes.Clone(datagram))
	if err != nil || packet.Version != gosnmp.Version1 && packet.Version != gosnmp.Version2c {
		return nil, errInvalid
	}
	return packet, nil
}

// datagram is one message that outlives the Stream's buffer. packet is nil if there is none.
type datagram struct {
	packet          *gosnmp.SnmpPacket
	message         protocol.Message
	isRetransmitted bool
}

type decoder struct {
	conversation *protocol.Conversation
	openRequests []datagram
	lastIntegers map[string]int // by name
}

func takeDatagram(stream *protocol.Stream) (taken datagram) {
	stream.Consume(stream.GetChunkSize(), &taken.message)
	taken.message.Bytes, taken.message.Chunks = bytes.Clone(taken.message.Bytes), slices.Clone(taken.message.Chunks)
	taken.packet, _ = parsePacket(taken.message.Bytes)
	return taken
}

// addRequest leaves all transmissions but one unanswered: the first of a SET, which precedes its effect, or the last of a read.
func (d *decoder) addRequest(sent datagram) {
	index := slices.IndexFunc(d.openRequests, func(open datagram) bool { return bytes.Equal(open.message.Bytes, sent.message.Bytes) })
	if sent.isRetransmitted = index >= 0; sent.isRetransmitted && sent.packet.PDUType == gosnmp.SetRequest {
		d.openRequests[index].isRetransmitted = true
		d.emitRequest(sent, datagram{})
		return
	} else if sent.isRetransmitted {
		d.emitOpenRequest(index, datagram{})
	}
	if d.openRequests = append(d.openRequests, sent); len(d.openRequests) > maxOpenRequestCount {
		d.emitOpenRequest(0, datagram{})
	}
}

// findOpenRequest returns the index of the request that response answers, or -1. Of several that
// it may answer, the first is the only one that was certainly sent before the effect. It is not
// chosen if it is a SET, which the response would wrongly confirm.
func (d *decoder) findOpenRequest(response *gosnmp.SnmpPacket) int {
	isAnswered := func(open datagram) bool { return matchResponse(open.packet, response) }
	index := slices.IndexFunc(d.openRequests, isAnswered)
	if index >= 0 && d.openRequests[index].packet.PDUType == gosnmp.SetRequest && slices.ContainsFunc(d.openRequests[index+1:], isAnswered) {
		return -1
	}
	return index
}

// matchResponse applies RFC 3416: a response to GET has the request's names, and one to SET also its values.
func matchResponse(request, response *gosnmp.SnmpPacket) bool {
	if request.RequestID != response.RequestID {
		return false
	}
	if request.PDUType != gosnmp.GetRequest && request.PDUType != gosnmp.SetRequest || response.Error != gosnmp.NoError {
		return true
	}
	return slices.EqualFunc(request.Variables, response.Variables, func(sent, received gosnmp.SnmpPDU) bool {
		return sent.Name == received.Name && (request.PDUType == gosnmp.GetRequest || bytes.Equal(getValue(sent).Bytes, getValue(received).Bytes))
	})
}

func (d *decoder) Decode() error {
	if !d.conversation.IsDatagram {
		return errors.New("SNMP is decoded only on datagram sockets")
	}
	for d.conversation.Sent.GetSize() > 0 {
		sent := takeDatagram(&d.conversation.Sent)
		if sent.packet == nil || !expectsResponse(sent.packet) {
			d.emitRequest(sent, datagram{})
		} else {
			d.addRequest(sent)
		}
	}
	for d.conversation.Received.GetSize() > 0 {
		received, index := takeDatagram(&d.conversation.Received), -1
		if received.packet != nil && received.packet.PDUType == gosnmp.GetResponse {
			index = d.findOpenRequest(received.packet)
		}
		if index >= 0 {
			d.emitOpenRequest(index, received)
		} else {
			d.emitRequest(datagram{}, received)
		}
	}
	return nil
}

func expectsResponse(packet *gosnmp.SnmpPacket) bool {
	return packet.PDUType != gosnmp.Trap && packet.PDUType != gosnmp.SNMPv2Trap && packet.PDUType != gosnmp.GetResponse
}

func (d *decoder) Finish() {
	for len(d.openRequests) > 0 {
		d.emitOpenRequest(0, datagram{})
	}
}

func (d *decoder) emitOpenRequest(index int, received datagram) {
	d.emitRequest(d.openRequests[index], received)
	d.openRequests = slices.Delete(d.openRequests, index, index+1)
}

func (d *decoder) emitRequest(sent, received datagram) {
	request := protocol.Request{Send: sent.message, Reply: received.message, IsNotification: !sent.message.IsPresent()}
	request.Summarize = func(request *protocol.Request) protocol.Summary {
		return protocol.NewSummary(request, formatPacket(sent.packet), formatPacket(received.packet))
	}
	request.Action, request.ErrorClass = classifyRequest(sent.packet), classifyResponse(received.packet)
	switch {
	case sent.packet == nil && received.packet == nil:
		d.conversation.EmitOpaque(&request)
		return
	case received.packet == nil:
	case received.packet.Error == gosnmp.NoError:
		request.Outcome = protocol.OutcomeAcknowledged
	case sent.packet != nil && sent.packet.PDUType == gosnmp.SetRequest && (sent.isRetransmitted || mayHaveApplied(received.packet)):
		// An agent refuses the retransmission of a SET that created a row.
	default:
		request.Outcome = protocol.OutcomeFailed
	}
	switch {
	case sent.packet == nil:
	case sent.packet.PDUType != gosnmp.SetRequest:
		if request.Operations = listReads(sent.packet, received.packet); request.Outcome == protocol.OutcomeAcknowledged {
			d.rememberIntegers(received.packet)
		}
	case request.Outcome != protocol.OutcomeFailed:
		request.Operations = listWrites(sent.packet, d.lastIntegers)
	default: // such as inconsistentValue from a TestAndIncr or a RowStatus
		request.Operations = listRejections(received.packet)
	}
	for index := range request.Operations {
		request.Operations[index].Namespace = getNamespace(sent.packet.Community, request.Operations[index].Key)
		if sent.isRetransmitted && request.Operations[index].Kind == protocol.KindRead { // an earlier transmission may have read the value
			request.Operations[index].Value, request.Operations[index].MayBeStale = protocol.Value{}, true
		}
	}
	if len(request.Operations) == 0 && request.Outcome != protocol.OutcomeUnknown { // an error or the end of the view may depend on any object
		request.PossibleOperations = []protocol.Operation{protocol.NewStateRead()}
	}
	d.conversation.Emit(&request)
}

// getNamespace returns the VLAN whose instance of the bridge MIB a community of the form NAME@VLAN selects. The default is VLAN 1.
func getNamespace(community string, key []byte) []byte {
	const bridgePrefix, vlanBitCount = "1.3.6.1.2.1.17.", 12
	separator := strings.LastIndexByte(community, '@')
	if vlan, err := strconv.ParseUint(community[separator+1:], 10, vlanBitCount); separator >= 0 && err == nil && vlan > 1 && bytes.HasPrefix(key, []byte(bridgePrefix)) {
		return strconv.AppendUint([]byte("vlan"), vlan, 10)
	}
	return nil
}

// mayHaveApplied reports whether an error leaves a SET open. RFC 3416 says so only of undoFailed. But net-snmp
// undoes nothing after commitFailed in its last phase, and reports the timeout of a subagent as genErr.
func mayHaveApplied(response *gosnmp.SnmpPacket) bool {
	return response.Error == gosnmp.UndoFailed || response.Error == gosnmp.CommitFailed || response.Error == gosnmp.GenErr
}

// compareReplies ignores the values of counters and clocks.
func compareReplies(_, recorded, actual []byte) bool {
	recordedPacket, _ := parsePacket(recorded)
	actualPacket, _ := parsePacket(actual)
	return formatPacket(recordedPacket) == formatPacket(actualPacket)
}
