package causal_test

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestDatagramFollowsItsSendAfterASimilarLostOne(t *testing.T) {
	exactEdges := []string{"send -> receive send_receive likely"}
	ambiguousEdges := []string{"lost -> receive send_receive likely", "send -> receive send_receive guess"}
	for _, test := range []struct {
		commonSize, bufferSize int
		isBoundLate            bool
		expected               []string
	}{
		{11, 20, false, exactEdges},
		{1000, 1024, false, exactEdges},
		{600, 700, false, ambiguousEdges},
		{30, 20, false, ambiguousEdges},
		{30, 20, true, exactEdges},
		{2000, 4096, true, exactEdges},
	} {
		s, sender, receiver := newScriptPair()
		lost, delivered := strings.Repeat("a", 2000), strings.Repeat("a", test.commonSize)+strings.Repeat("b", 2000-test.commonSize)
		if !test.isBoundLate {
			receiver.BindDatagramSocket(3, listenAddress)
		}
		s.nameAccess("lost", sender.ConnectDatagramSocket(3, "10.0.0.1:40000", listenAddress).SendPayload(3, lost))
		if test.isBoundLate {
			receiver.BindDatagramSocket(3, listenAddress)
		}
		s.nameAccess("send", sender.SendPayload(3, delivered))
		received := delivered[:min(test.bufferSize, len(delivered))]
		s.nameAccess("receive", receiver.EnterAccess(unix.SYS_READ, nil, 3, 1, test.bufferSize).
			ExitAccess(len(received), eventtest.NewBuffers(event.RolePayload, received)))
		s.requireEdges(t, test.expected...)
	}
}

func TestSendToAFullDatagramSocketFollowsTheReceive(t *testing.T) {
	for address, expectedCount := range map[string]int{"@log": 1, listenAddress: 0} {
		s, receiver, sender := newScriptPair()
		receiver.BindDatagramSocket(3, address)
		sender.ConnectDatagramSocket(3, strings.NewReplacer("@", "@client", ":", ":1").Replace(address), address).SendPayload(3, "queued").SendPayload(3, "next").SetErrno(unix.EAGAIN)
		receiver.ReceivePayload(3, "queued")
		sender.SendPayload(3, "next")
		receiver.ReceivePayload(3, "next")
		sender.SendPayload(3, "slow").SetInterval(time.Minute, time.Hour) // the queue is empty
		if count := countEdges(t, s, infer.RuleBufferSpace); count != expectedCount {
			t.Errorf("%s has %d edges, expected %d", address, count, expectedCount)
		}
	}
}
