package causal_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func encodeTLSRecord(recordType byte, content string) string {
	return string(binary.BigEndian.AppendUint16([]byte{recordType, 3, 3}, uint16(len(content)))) + content
}

// An event loop completes the handshakes with two servers, and then writes a request of the same size to each.
func TestConcurrentTLSSessionsKeepTheirConnections(t *testing.T) {
	for _, hasHelloIDs := range []bool{true, false} {
		s := newScenario()
		loop, sessionIDs := s.AddScript("loop", "10.0.0.1"), [2]int{event.NoTLSDescriptor, event.NoTLSDescriptor}
		encrypt := func(plaintext string) string { return encodeTLSRecord(23, strings.Repeat("x", len(plaintext)+17)) }
		getRequest := func(index int) string { return encodeCommands(fmt.Sprintf("SET key%d value%[1]d", index)) }
		getAddress := func(index int) string { return fmt.Sprintf("10.0.0.10%d:6379", index) }
		for index := range 2 {
			hello := encodeTLSRecord(22, "\x01\x00\x00\x22\x03\x03"+strings.Repeat(fmt.Sprint(index), 32))
			if id, _ := event.GetHelloID([]byte(hello)); hasHelloIDs {
				sessionIDs[index] = int(id)
			}
			loop.ConnectSocket(3+index, fmt.Sprint("10.0.0.1:", 30000+index), getAddress(index)).SendPayload(3+index, hello)
			loop.ReceivePayload(3+index, encodeTLSRecord(22, "\x02")).SendPayload(3+index, encodeTLSRecord(20, "\x01")+encrypt(getRequest(index)))
		}
		for index := range 2 {
			loop.AddInput(event.CallTLSWrite, 1, eventtest.NewBuffers(event.RolePayload, getRequest(index)), 0x1000*(index+1), sessionIDs[index])
		}
		sendOrder := []int{0, 1}
		if hasHelloIDs {
			sendOrder = []int{1, 0}
		}
		for _, index := range sendOrder {
			s.nameAccess(fmt.Sprint("set", index), loop.SendPayload(3+index, encrypt(getRequest(index))))
		}
		for index := range 2 {
			loop.ReceivePayload(3+index, encrypt(okReply)).AddInput(event.CallTLSRead, 1, eventtest.NewBuffers(event.RolePayload, okReply), 0x1000*(index+1), sessionIDs[index])
		}
		for index := range 2 {
			reader := s.addClient(fmt.Sprint("reader", index), "10.0.0.1", getAddress(index))
			reader.addCommand(fmt.Sprint("get", index), 100*index, 100*index+5, fmt.Sprint("GET key", index), encodeBulk(fmt.Sprint("value", index)))
		}
		s.requireEdges(t, "set0 -> get0 write_read proven", "set1 -> get1 write_read proven")
	}
}
