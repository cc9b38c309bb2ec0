package decode

import (
	"bytes"
	"strings"
	"testing"

	"github.com/gosnmp/gosnmp"
)

// newSNMPTransfer returns a datagram with request ID 1, which some managers use for every request.
func newSNMPTransfer(t *testing.T, kind gosnmp.PDUType, status gosnmp.SNMPError, name string, value int) transfer {
	variable := gosnmp.SnmpPDU{Name: name, Type: gosnmp.Integer, Value: value}
	if kind == gosnmp.GetRequest {
		variable = gosnmp.SnmpPDU{Name: name, Type: gosnmp.Null}
	}
	packet := gosnmp.SnmpPacket{Version: gosnmp.Version2c, Community: "c", PDUType: kind, RequestID: 1, Error: status, Variables: []gosnmp.SnmpPDU{variable}}
	content, err := packet.MarshalMsg()
	if err != nil {
		t.Fatal(err)
	}
	return transfer{kind != gosnmp.GetResponse, content}
}

// padLength encodes the length of a short message in three octets.
func padLength(short transfer) transfer {
	return transfer{short.isSent, append([]byte{short.content[0], 0x82, 0}, short.content[1:]...)}
}

func TestSNMPResponses(t *testing.T) {
	set, get := newSNMPTransfer(t, gosnmp.SetRequest, gosnmp.NoError, ".1.3.1", 7), newSNMPTransfer(t, gosnmp.GetRequest, gosnmp.NoError, ".1.3.1", 0)
	newResponse := func(status gosnmp.SNMPError, value int) transfer {
		return newSNMPTransfer(t, gosnmp.GetResponse, status, ".1.3.1", value)
	}
	for name, test := range map[string]struct {
		transfers []transfer
		expected  string
	}{
		"GET after a lost SET":            {[]transfer{set, get, newResponse(gosnmp.NoError, 6)}, "2-2 3-3 acknowledged: GetRequest"},
		"GET that sees an unanswered SET": {[]transfer{set, get, newResponse(gosnmp.NoError, 7)}, "1-1 0-0 unknown: SetRequest"},
		"retransmission":                  {[]transfer{set, set, newResponse(gosnmp.NoError, 7)}, "1-1 3-3 acknowledged: SetRequest"},
		"retransmitted GET":               {[]transfer{get, get, newResponse(gosnmp.NoError, 7)}, "2-2 3-3 acknowledged: GetRequest 1.3.1 -> GetResponse 1.3.1=\"7\"\n    read 1.3.1 may_be_stale\n"},
		"commitFailed":                    {[]transfer{set, newResponse(gosnmp.CommitFailed, 7)}, "unknown: SetRequest"},
		"genErr":                          {[]transfer{set, newResponse(gosnmp.GenErr, 7)}, "unknown: SetRequest"},
		"unknown type":                    {[]transfer{get, {false, bytes.Replace(newResponse(gosnmp.NoError, 7).content, []byte{2, 1, 7}, []byte{0x4f, 1, 7}, 1)}}, "read 1.3.1 exists"},
		"length with padding":             {[]transfer{padLength(get), padLength(newResponse(gosnmp.NoError, 7))}, `read 1.3.1 "7"`},
		"refused retransmission":          {[]transfer{set, set, newResponse(gosnmp.InconsistentValue, 7)}, "1-1 3-3 unknown: SetRequest"},
	} {
		if actual := decodeCapture(capture{Options{IsDatagram: true}, test.transfers}, keepWhole); !strings.Contains(actual, test.expected) {
			t.Errorf("%s:\n%s\nexpected it to contain:\n%s", name, actual, test.expected)
		}
	}
}
