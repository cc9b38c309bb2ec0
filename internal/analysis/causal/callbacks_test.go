package causal_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCallbackFollowsTheRequestsToItsSender(t *testing.T) {
	s, requester, receiver := newScriptPair()
	receiver.ListenSocket(3, "10.0.0.1:8080").BindDatagramSocket(4, "10.0.0.1:162")
	requester.ConnectSocket(3, "10.0.0.1:4000", "10.0.9.9:80").ConnectSocket(4, "10.0.0.1:4001", "10.0.8.8:80")
	s.nameAccess("first", requester.SendPayload(3, "a"))
	requester.SendPayload(4, "to another device")
	s.nameAccess("webhook", receiver.AcceptConnection(3, 5, "10.0.0.1:8080", "10.0.9.9:5000"))
	receiver.ReceivePayload(5, "b")
	s.nameAccess("second", requester.OpenSocket(5, unix.AF_INET, unix.SOCK_DGRAM).SendDatagram(5, "10.0.9.9:7000", "c"))
	s.nameAccess("trap", receiver.ReceiveDatagram(4, "10.0.9.9:5001", "d"))
	s.requireEdges(t, "first -> webhook send_delivery guess", "second -> trap send_delivery guess")
}

// The last word of the reply shows no value, and the setter reads its own reply much later.
func TestReplyOfSeveralLinesFollowsAnOverlappingCommand(t *testing.T) {
	s, setter, getter := newScriptPair()
	setter.ConnectSocket(3, "10.0.0.1:4000", "10.0.9.9:11211")
	getter.ConnectSocket(3, "10.0.0.1:4001", "10.0.9.9:11211")
	s.nameAccess("set", setter.SendPayload(3, "set k 0 0 1\r\nx\r\n"))
	s.nameAccess("value", getter.SendPayload(3, "get k\r\n").ReceivePayload(3, "VALUE k 0 1\r\nx\r\nEND\r\n"))
	setter.SetTime(time.Second).ReceivePayload(3, "STORED\r\n")
	s.findEdge(t, "set", "value")
}
