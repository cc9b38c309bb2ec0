package causal_test

import (
	"strings"
	"testing"

	"reprise/internal/model/event"
)

// MySQL starts TLS after the server's greeting.
func TestMySQLInsideTLS(t *testing.T) {
	encodePacket := func(sequenceNumber byte, payload string) string {
		return string([]byte{byte(len(payload)), 0, 0, sequenceNumber}) + payload
	}
	const capabilities, ok = "\x01\x8a", "\x00\x01\x00\x02\x00\x00\x00"
	header := capabilities + strings.Repeat("\x00", 30)
	s := newScenario()
	p, q, _ := s.addClients()
	for index, current := range []client{p, q} {
		addExchange := func(name, request, reply string) {
			s.nameAccess(name, current.SendPayload(storeSocket, strings.Repeat("\x17", 80)))
			current.AddInput(event.CallTLSWrite, len(request), event.Buffers{}.Append(event.RolePayload, []byte(request)), 0x1000, storeSocket)
			current.ReceivePayload(storeSocket, strings.Repeat("\x17", 40))
			current.AddInput(event.CallTLSRead, len(reply), event.Buffers{}.Append(event.RolePayload, []byte(reply)), 0x1000, storeSocket)
		}
		current.ReceivePayload(storeSocket, encodePacket(0, "\x0a8.0\x00"+strings.Repeat("\x00", 13)+capabilities+strings.Repeat("\x00", 16)))
		current.SendPayload(storeSocket, encodePacket(1, header)).SendPayload(storeSocket, "\x16\x03\x01hello").ReceivePayload(storeSocket, "\x16\x03\x03hello")
		addExchange("connect", encodePacket(2, header+"fleet\x00\x00"), encodePacket(3, ok))
		addExchange([]string{"insert", "delete"}[index], encodePacket(0, "\x03"+[]string{"INSERT INTO t (id) VALUES (1)", "DELETE FROM t WHERE id = 1"}[index]), encodePacket(1, ok))
	}
	if edge := s.findEdge(t, "insert", "delete"); edge.Key != ".t:id=1" {
		t.Errorf("the edge is %+v, expected one on the row", edge)
	}
}
