package causal_test

import (
	"testing"
	"time"

	"github.com/gosnmp/gosnmp"

	"reprise/internal/analysis/infer"
)

func (s *scenario) newSNMPRequester(t *testing.T) func(name string, startMilliseconds, endMilliseconds int, kind gosnmp.PDUType, value int) {
	const socket = 3
	encodePacket := func(kind gosnmp.PDUType, value int) string {
		packet := gosnmp.SnmpPacket{Version: gosnmp.Version2c, Community: "c", PDUType: kind, RequestID: 1,
			Variables: []gosnmp.SnmpPDU{{Name: ".1.3.6.1.4.1.32473.1.0", Type: gosnmp.Integer, Value: value}}}
		content, err := packet.MarshalMsg()
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	return func(name string, startMilliseconds, endMilliseconds int, kind gosnmp.PDUType, value int) {
		process := s.AddScript(name, "10.0.0.1").ConnectDatagramSocket(socket, "10.0.0.1:40000", "10.0.0.100:161")
		start, end := time.Second+time.Duration(startMilliseconds)*time.Millisecond, time.Second+time.Duration(endMilliseconds)*time.Millisecond
		s.nameAccess(name, process.SendPayload(socket, encodePacket(kind, value)).SetInterval(start, start+1))
		process.ReceivePayload(socket, encodePacket(gosnmp.GetResponse, value)).SetInterval(start+2, end)
	}
}

func TestActionObjectIsNoStaleRead(t *testing.T) {
	s := newScenario()
	addRequest := s.newSNMPRequester(t)
	addRequest("before", 0, 5, gosnmp.GetRequest, 0)
	addRequest("action", 10, 15, gosnmp.SetRequest, 1)
	addRequest("after", 20, 25, gosnmp.GetRequest, 0)
	s.requireNoStaleRead(t)
	s.findEdge(t, "action", "after")
}

// A TestAndIncr holds n + 1 after a SET of n, so a GET that returns n precedes that SET. Each
// request is a process of its own, as with snmpget and snmpset, so no decoder sees the pattern.
func TestSpinLockOfAnotherMIBIsNoProof(t *testing.T) {
	s := newScenario()
	addRequest := s.newSNMPRequester(t)
	addRequest("first-get", 0, 5, gosnmp.GetRequest, 70)
	addRequest("first-set", 10, 30, gosnmp.SetRequest, 70)
	addRequest("first-rival", 15, 20, gosnmp.GetRequest, 70)
	addRequest("second-get", 40, 45, gosnmp.GetRequest, 71)
	addRequest("second-set", 50, 70, gosnmp.SetRequest, 71)
	addRequest("second-rival", 55, 60, gosnmp.GetRequest, 71)
	processes, edges := s.ListProcesses(), listEdges(t, openIndex(t, s.Log, s.config))
	for _, edge := range edges {
		from, to := processes[edge.From.Process].Name, processes[edge.To.Process].Name
		if (from == "first-set" && to == "first-rival" || from == "second-set" && to == "second-rival") && edge.Confidence > infer.Guess {
			t.Errorf("%s -> %s is %s: %+v", from, to, edge.Confidence, edge.Evidence)
		}
	}
	if len(edges) == 0 {
		t.Error("the requests have no edges")
	}
}
