package causal_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
)

func TestOverlappingOpaqueWritesAreOrderedByTheValueRead(t *testing.T) {
	const deviceAddress = "10.0.0.200:23"
	for name, addRead := range map[string]func(s *scenario){
		"from the device": func(s *scenario) {
			s.addClient("r", "10.0.0.1", deviceAddress).addExchange("read", 50, 60, "show link\n", "link is active\n")
		},
		"from a store that mirrors it": func(s *scenario) {
			s.addClient("r", "10.0.0.1", storeAddress).addCommand("read", 50, 60, "GET device:link", encodeBulk("active"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			s.addClient("p", "10.0.0.1", deviceAddress).addExchange("restore", 0, 30, "set link active\n", "ok\n")
			s.addClient("q", "10.0.0.1", deviceAddress).addExchange("drain", 10, 40, "set link drained\n", "ok\n")
			s.findEdge(t, "restore", "drain") // the estimate, while nothing is read
			addRead(s)
			if edge := s.findEdge(t, "drain", "restore"); edge.Evidence.Basis != infer.BasisReadBack || edge.Confidence != infer.Guess || edge.IsRejected {
				t.Errorf("edge is %+v, expected a guess from the value that was read", edge)
			}
		})
	}
}

func encodeMessages(t *testing.T, messages ...pgproto3.Message) string {
	t.Helper()
	var encoded []byte
	for _, message := range messages {
		var err error
		if encoded, err = message.Encode(encoded); err != nil {
			t.Fatal(err)
		}
	}
	return string(encoded)
}

// The read may have seen either write, since id 1 and name 'eth0' can be one row.
func TestRowSelectedByDifferentColumns(t *testing.T) {
	for change, expected := range map[string][]string{
		"'idle' WHERE id = 2":      {"update -> read write_read proven"},
		"'up' WHERE name = 'eth0'": {"initial -> other read_write likely", "other -> read write_read likely", "other -> update write_write likely", "update -> read write_read guess"},
	} {
		s, ready := newScenario(), &pgproto3.ReadyForQuery{TxStatus: 'I'}
		connect := func(name string) client {
			added := s.addClient(name, "10.0.0.1", "10.0.0.100:5432")
			added.SendPayload(storeSocket, encodeMessages(t, &pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: map[string]string{"user": "net"}}))
			added.ReceivePayload(storeSocket, encodeMessages(t, &pgproto3.AuthenticationOk{}, ready))
			return added
		}
		p, q, r := connect("p"), connect("q"), connect("r")
		updated := encodeMessages(t, &pgproto3.CommandComplete{CommandTag: []byte("UPDATE 1")}, ready)
		addSelect := func(name string, start, end int, value string) {
			r.addExchange(name, start, end, encodeMessages(t, &pgproto3.Query{String: "SELECT state FROM ports WHERE id = 1"}), encodeMessages(t,
				&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("state"), DataTypeOID: 25}}},
				&pgproto3.DataRow{Values: [][]byte{[]byte(value)}}, &pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")}, ready))
		}
		addSelect("initial", 0, 5, "down")
		q.addExchange("other", 10, 15, encodeMessages(t, &pgproto3.Query{String: fmt.Sprintf("UPDATE ports SET state = %s", change)}), updated)
		addSelect("read", 20, 60, "up")
		p.addExchange("update", 30, 50, encodeMessages(t, &pgproto3.Query{String: "UPDATE ports SET state = 'up' WHERE id = 1"}), updated)
		s.requireEdges(t, append(expected, "initial -> update read_write likely")...)
	}
}

// The device keeps its settings in the store. The value that changed without a write shows that.
func TestRaceThroughTwoComponents(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	q.addCommand("direct", 0, 10, "SET device:mtu 1500", okReply)
	s.addClient("d", "10.0.0.1", "10.0.0.200:23").addExchange("device", 20, 30, "set mtu 9000\n", "ok\n")
	p.addCommand("other-key", -10, -5, "GET device:speed", absentReply)
	s.requireEdges(t)
	r.addCommand("read", 40, 50, "GET device:mtu", encodeBulk("9000"))
	s.requireEdges(t, "direct -> device two_hops guess", "device -> read two_hops guess")
	// A command that names no key may have changed any.
	s.addClient("e", "10.0.0.1", "10.0.0.200:23").addExchange("reset", 60, 70, "reset\n", "ok\n")
	s.findEdge(t, "other-key", "reset")
}

// An initial value that is also written to another key says nothing about that write.
func TestEqualValuesOfTwoKeysAreUnrelated(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	s.addClient("d", "10.0.0.1", "10.0.0.200:23").addExchange("other-component", 0, 5, "a\n", "b\n")
	p.addCommand("set", 0, 10, "SET first spare", okReply)
	q.addCommand("get", 20, 30, "GET second", encodeBulk("spare"))
	s.requireEdges(t)
}

// One script has two connections. Its second request takes effect first, so only the reply to the first can wait for it.
func TestOvertakenRequestIsGatedAtItsReply(t *testing.T) {
	const secondSocket = storeSocket + 1
	s := newScenario()
	p := s.addClient("p", "10.0.0.1", storeAddress)
	p.ConnectSocket(secondSocket, "10.0.0.1:50000", storeAddress)
	p.addCommand("initial", 0, 5, "GET k", absentReply)
	p.addCommand("get", 10, 0, "GET k", "")
	s.nameAccess("set", p.SendPayload(secondSocket, encodeCommands("SET k v")))
	p.ReceivePayload(secondSocket, okReply).ReceivePayload(storeSocket, encodeBulk("v"))
	s.requireEdges(t, "set -> get write_read proven")
	if edge := s.findEdge(t, "set", "get"); edge.GateAccess != p.GetLastAccess() || edge.GatePhase != causal.PhaseExit {
		t.Errorf("the gate is the %s of access %d, expected the Exit of the reply", edge.GatePhase, edge.GateAccess)
	}
}

// An unrecorded client changes the row, and one of its values equals a number at another component.
func TestEqualNumbersDoNotLinkComponents(t *testing.T) {
	for command, reply := range map[string]string{"INCR counter": ":2802\r\n", "SET limit 2802": okReply} {
		s := newScenario()
		p, q := s.addClient("p", "10.0.0.1", storeAddress), s.addSQLClient("q")
		p.addCommand("number", 10, 15, command, reply)
		p.addCommand("unrelated", 30, 35, "SET other x", okReply)
		for index, value := range []string{"2801", "2802", "2803", "2804"} {
			q.addStatement(value, 20*index, "SELECT v FROM ports WHERE id = 1", value)
		}
		if reply == okReply {
			s.requireEdges(t, "number -> 2802 two_hops guess")
		} else {
			s.requireEdges(t)
		}
	}
}
