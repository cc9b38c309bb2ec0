package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
)

// Each test here is a history that misleads a simpler inference. Times are in milliseconds.

func TestLostUpdateWithEqualValues(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("p-get", 0, 10, "GET n", absentReply)
	q.addCommand("q-get", 5, 25, "GET n", absentReply)
	p.addCommand("p-set", 20, 40, "SET n 1", okReply)
	q.addCommand("q-set", 30, 50, "SET n 1", okReply)
	r.addCommand("audit", 60, 70, "GET n", encodeBulk("1"))
	s.requireEdges(t, "q-get -> p-set read_write likely", "p-set -> q-set write_write guess", "q-set -> audit write_read likely")
}

func TestABA(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	reader := s.addClient("s", "10.0.0.1", storeAddress)
	p.addCommand("first-a", 0, 10, "SET k A", okReply)
	q.addCommand("b", 20, 40, "SET k B", okReply)
	r.addCommand("second-a", 50, 70, "SET k A", okReply)
	reader.addCommand("read", 5, 60, "GET k", encodeBulk("A"))
	s.requireEdges(t, "first-a -> b write_write likely", "b -> second-a write_write likely",
		"first-a -> read write_read guess", "read -> b read_write guess")
	if evidence := s.findEdge(t, "first-a", "read").Evidence; evidence.Basis != infer.BasisRepeatedValue {
		t.Errorf("evidence is %q, expected it to report several candidates", evidence)
	}
}

func TestStaleReplica(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("v1", 0, 10, "SET k v1", okReply)
	q.addCommand("v2", 20, 30, "SET k v2", okReply)
	r.addCommand("stale", 40, 50, "GET k", encodeBulk("v1"))
	s.requireEdges(t, "v1 -> v2 write_write likely", "v1 -> stale write_read guess", "stale -> v2 stale_read guess rejected") // v1 may also be the initial value
	s.addClient("s", "10.0.0.1", storeAddress).addCommand("initial", -10, -5, "GET k", absentReply)
	s.requireEdges(t, "initial -> v1 read_write likely", "v1 -> v2 write_write likely", "v1 -> stale write_read proven", "stale -> v2 stale_read guess rejected")
}

func TestTimedOutWriteLandsLate(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("late", 0, 0, "SET k late", "")
	p.CloseDescriptor(storeSocket)
	q.addCommand("other", 20, 30, "SET k other", okReply)
	r.addCommand("read", 40, 50, "GET k", encodeBulk("late"))
	s.requireEdges(t, "other -> late write_write likely", "late -> read write_read likely")
}

func TestRetryAppliedTwice(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	q.addCommand("first", 0, 5, "INCR n", ":1\r\n")
	p.addCommand("timed-out", 10, 0, "INCR n", "")
	p.CloseDescriptor(storeSocket)
	p.connectTo(storeAddress)
	p.addCommand("retry", 30, 40, "INCR n", ":3\r\n")
	r.addCommand("read", 50, 60, "GET n", encodeBulk("3"))
	s.requireEdges(t, "first -> timed-out chain likely", "timed-out -> retry chain guess", "retry -> read write_read proven")
}

func TestPipelining(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("pipeline", 0, 50, "GET k; GET k; SET k mine", absentReply+"$6\r\nthe")
	p.ReceivePayload(storeSocket, "irs\r\n"+okReply)
	q.addCommand("set", 5, 40, "SET k theirs", okReply)
	s.requireEdges(t, "pipeline -> set read_write likely", "set -> pipeline write_read proven", "set -> pipeline write_write guess")
	// Only one of the two sends can be entered first. The other edge holds the Exit of the send.
	forward, backward := s.findEdge(t, "pipeline", "set"), s.findEdge(t, "set", "pipeline")
	if forward.GatePhase == backward.GatePhase || forward.GateAccess != forward.To.Number || backward.GateAccess != backward.To.Number {
		t.Errorf("gates are %d %s and %d %s, expected the Entry of one send and the Exit of the other",
			forward.GateAccess, forward.GatePhase, backward.GateAccess, backward.GatePhase)
	}
}

func TestReplySeenLate(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	q.ListenSocket(4, "10.0.0.1:7000")
	p.ConnectSocket(4, "10.0.0.1:50000", "10.0.0.1:7000")
	s.nameAccess("connect", p.Process)
	s.nameAccess("accept", q.AcceptConnection(4, 5, "10.0.0.1:7000", "10.0.0.1:50000"))
	p.addCommand("initial", -10, -5, "GET k", absentReply)
	p.addCommand("set", 0, 0, "SET k v", "")
	q.addCommand("get", 10, 20, "GET k", encodeBulk("v"))
	s.nameAccess("tell", q.SendPayload(5, "seen"))
	s.nameAccess("hear", p.ReceivePayload(4, "seen"))
	p.ReceivePayload(storeSocket, okReply)
	s.requireEdges(t, "connect -> accept connect_accept recorded", "set -> get write_read proven", "tell -> hear send_receive recorded")
}

func TestAbsentKey(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	q.addCommand("never-set", 0, 5, "GET k", absentReply)
	p.addCommand("set", 10, 15, "SET k v", okReply)
	p.addCommand("delete", 20, 35, "DEL k", ":1\r\n")
	q.addCommand("deleted", 25, 30, "GET k", absentReply)
	p.addCommand("lease", 40, 45, "SET k w PX 10", okReply)
	r.addCommand("expired", 60, 65, "GET k", absentReply)
	s.requireEdges(t, "never-set -> set read_write likely", "delete -> deleted write_read likely",
		"deleted -> lease read_write likely", "lease -> expired write_read likely")
	if evidence := s.findEdge(t, "lease", "expired").Evidence; evidence.Basis != infer.BasisUnknownSource {
		t.Errorf("evidence for the expiry is %q", evidence)
	}
}

func TestUnrecordedWriter(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	q.addCommand("initial", 0, 5, "GET k", encodeBulk("old"))
	p.addCommand("set", 10, 30, "SET k mine", okReply)
	q.addCommand("read", 15, 25, "GET k", encodeBulk("mine"))
	r.addCommand("surprise", 40, 50, "GET k", encodeBulk("operator"))
	// The operator could also have written "mine", so nothing is proven.
	s.requireEdges(t, "initial -> set read_write likely", "set -> read write_read likely", "set -> surprise write_read likely")
	if evidence := s.findEdge(t, "set", "surprise").Evidence.String(); !strings.Contains(evidence, "source unknown") {
		t.Errorf("evidence is %q, expected it to say that the source is unknown", evidence)
	}
}

func TestInitialValueEqualsWrittenValue(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	q.addCommand("early", 0, 5, "GET k", encodeBulk("up"))
	p.addCommand("set", 10, 30, "SET k up", okReply)
	r.addCommand("overlapping", 15, 35, "GET k", encodeBulk("up"))
	s.requireEdges(t, "early -> set read_write likely", "set -> overlapping write_read guess")
}

func TestGapDowngradesInference(t *testing.T) {
	for hasGap, confidence := range map[bool]string{false: "proven", true: "likely"} {
		s := newScenario()
		p, q, r := s.addClients()
		if hasGap {
			r.AddGap(event.GapLostTail, event.UnknownCount)
		}
		q.addCommand("before", 0, 5, "GET k", absentReply)
		p.addCommand("set", 10, 30, "SET k v", okReply)
		q.addCommand("after", 15, 25, "GET k", encodeBulk("v"))
		s.requireEdges(t, "before -> set read_write likely", "set -> after write_read "+confidence)
		if isNearGap := s.findEdge(t, "set", "after").Evidence.IsNearGap; isNearGap != hasGap {
			t.Errorf("IsNearGap is %t, expected %t", isNearGap, hasGap)
		}
	}
}

func TestAliases(t *testing.T) {
	t.Run("two addresses of one store", func(t *testing.T) {
		s := newScenario()
		p := s.addClient("p", "10.0.0.1", storeAddress)
		p.addCommand("initial", -10, -5, "GET k", absentReply)
		p.addCommand("set", 0, 10, "SET k v", okReply)
		s.addClient("q", "10.0.0.1", "10.0.0.101:6379").addCommand("get", 20, 30, "GET k", encodeBulk("v"))
		s.requireEdges(t, "set -> get write_read guess")
		s.config.Services = []infer.ServiceConfig{{Name: "configdb", Addresses: []string{storeAddress, "10.0.0.101:6379"}}}
		s.requireEdges(t, "set -> get write_read proven")
		if edge := s.findEdge(t, "set", "get"); edge.Channel != "configdb" || edge.Key != "k" {
			t.Errorf("channel and key are %q and %q", edge.Channel, edge.Key)
		}
	})
	t.Run("one address of two stores", func(t *testing.T) {
		s := newScenario()
		s.addClient("p", "10.0.0.1", storeAddress).addCommand("east", 0, 10, "SET k v", okReply)
		s.addClient("q", "10.0.0.2", storeAddress).addCommand("west", 20, 30, "SET k w", okReply)
		s.requireEdges(t, "east -> west write_write likely")
		s.config.Services = []infer.ServiceConfig{{Name: "west", Addresses: []string{storeAddress}, Hosts: []string{"10.0.0.2"}}}
		s.requireEdges(t)
	})
	t.Run("loopback on two hosts", func(t *testing.T) {
		s := newScenario()
		s.addClient("p", "10.0.0.1", "127.0.0.1:6379").addCommand("east", 0, 10, "SET k v", okReply)
		s.addClient("q", "10.0.0.2", "127.0.0.1:6379").addCommand("west", 20, 30, "SET k w", okReply)
		s.requireEdges(t)
	})
}

func TestTwoHops(t *testing.T) {
	const deviceAddress = "10.0.0.200:23"
	s := newScenario()
	s.addClient("p", "10.0.0.1", deviceAddress).addExchange("tell-device", 0, 30, "set mtu jumbo-9000\n", "ok\n")
	s.addClient("q", "10.0.0.1", storeAddress).addCommand("read-store", 10, 20, "GET device:mtu", encodeBulk("jumbo-9000"))
	s.addClient("r", "10.0.0.1", storeAddress).addCommand("tell-store", 40, 50, "SET desired vlan-4711", okReply)
	s.addClient("s", "10.0.0.1", "10.0.0.201:23").addExchange("read-device", 60, 70, "show vlan\n", "value vlan-4711\n")
	s.requireEdges(t, "tell-device -> read-store two_hops guess", "tell-store -> read-device two_hops guess")
}

func TestOpaqueRequests(t *testing.T) {
	const deviceAddress = "10.0.0.200:23"
	s := newScenario()
	p, q, r := s.addClient("p", "10.0.0.1", deviceAddress), s.addClient("q", "10.0.0.1", deviceAddress), s.addClient("r", "10.0.0.1", deviceAddress)
	p.addExchange("set", 10, 60, "set owner ticket-17\n", "ok\n")
	q.addExchange("show", 0, 20, "show owner\n", "value ticket-17\n")
	r.addExchange("later", 70, 80, "counters\n", "rx=1\n")
	expected := []string{"set -> show content guess", "set -> show overlap guess", "set -> later timing likely", "show -> later timing likely"}
	s.requireEdges(t, expected...) // the overlapping read may have returned the initial value
	r.addExchange("audit", 90, 95, "show owner\n", "value ticket-17\n")
	s.requireEdges(t, append(expected, "set -> audit content likely")...)
}

func TestTimingNeedsMoreThanClockError(t *testing.T) {
	const deviceAddress = "10.0.0.200:23"
	for errorBound, expected := range map[time.Duration][]string{time.Millisecond: {"first -> second timing likely"}, 10 * time.Millisecond: {"first -> second overlap guess"}} {
		s := newScenario()
		s.addClient("p", "10.0.0.1", deviceAddress).addExchange("first", 0, 10, "a\n", "b\n")
		s.addClient("q", "10.0.0.2", deviceAddress).addExchange("second", 20, 30, "c\n", "d\n")
		s.SetClockOffset("10.0.0.2", 0, errorBound)
		s.requireEdges(t, expected...)
	}
}

func TestWrongEdgeIsRejectedWithItsCycle(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	s.nameAccess("early", p.OpenSocket(9, 2, 1))
	early := p.FormatLastAccess()
	p.addCommand("set", 0, 10, "SET k v", okReply)
	q.addCommand("get", 20, 30, "GET k", encodeBulk("v"))
	s.nameAccess("late", q.CloseDescriptor(storeSocket))
	s.config.Edges = []infer.EdgeConfig{{Run: testRun, From: q.FormatLastAccess(), To: early}}
	s.requireEdges(t, "set -> get write_read proven", "late -> early configured likely rejected")
	if cycle := s.findEdge(t, "late", "early").Cycle; len(cycle) != 2 || cycle[0].Rule != infer.RuleConfigured || cycle[1].Rule != infer.RuleWriteRead {
		t.Errorf("cycle is %+v", cycle)
	}
	s.config.Vetoes = []infer.VetoConfig{{Key: "k*", From: "p:*"}}
	s.requireEdges(t, "late -> early configured likely")
}

func TestInterleavedMultiKeyCommits(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("p-commit", 0, 30, "MSET a p b p", okReply)
	q.addCommand("q-commit", 5, 35, "MSET a q b q", okReply)
	r.addCommand("audit", 40, 50, "MGET a b", "*2\r\n"+encodeBulk("q")+encodeBulk("p"))
	s.requireEdges(t, "p-commit -> q-commit write_write likely", "q-commit -> p-commit write_write likely",
		"q-commit -> audit write_read proven", "p-commit -> audit write_read proven")
}

func TestBarrier(t *testing.T) {
	s := newScenario()
	for index := range 3 {
		name := fmt.Sprint("p", index)
		s.addClient(name, "10.0.0.1", "10.0.0.200:9000").addExchange(name, 10*index, 50-index, "wait\n", "go\n")
	}
	s.requireEdges(t, "p0 -> p1 overlap guess", "p1 -> p2 overlap guess",
		// Each release follows every arrival.
		"p0 -> p1:5 send_delivery guess", "p0 -> p2:5 send_delivery guess", "p1 -> p2:5 send_delivery guess",
		"p1 -> p0:5 send_delivery guess", "p2 -> p0:5 send_delivery guess", "p2 -> p1:5 send_delivery guess")
}

func TestBlockingPopThatWasSentBeforeItsPush(t *testing.T) {
	s := newScenario()
	parent := s.addClient("parent", "10.0.0.1", storeAddress)
	parent.addCommand("empty", -10, -5, "LPOP jobs", absentReply)
	parent.addCommand("pop", 0, 0, "BLPOP jobs 0", "")
	child := client{parent.ForkChild(), s}
	s.nameAccess("fork", parent.Process)
	s.nameAccess("start", child.CloseDescriptor(storeSocket))
	child.connectTo(storeAddress)
	child.addCommand("push", 20, 30, "RPUSH jobs job-1", ":1\r\n")
	parent.ReceivePayload(storeSocket, "*2\r\n"+encodeBulk("jobs")+encodeBulk("job-1"))
	s.requireEdges(t, "fork -> start fork_start recorded", "empty -> push read_write likely", "push -> pop message proven")
	if edge := s.findEdge(t, "push", "pop"); edge.GateAccess != parent.GetLastAccess() || edge.GatePhase != causal.PhaseExit {
		t.Errorf("the gate is the %s of access %d, expected the Exit of the reply", edge.GatePhase, edge.GateAccess)
	}
}

func TestCounterChainIgnoresTimes(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("third", 0, 50, "INCR n", ":3\r\n")
	q.addCommand("second", 5, 55, "INCR n", ":2\r\n")
	r.addCommand("first", 10, 60, "INCR n", ":1\r\n")
	s.requireEdges(t, "first -> second chain proven", "second -> third chain proven")
}

func TestAppendChain(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	r.addCommand("initial", 0, 1, "GET log", "$-1\r\n")
	p.addCommand("second", 0, 50, "APPEND log x", ":2\r\n")
	q.addCommand("first", 5, 55, "APPEND log x", ":1\r\n")
	r.addCommand("read", 2, 60, "GET log", encodeBulk("x"))
	s.requireEdges(t, "initial -> first read_write likely", "first -> second chain proven", "first -> read chain guess", "read -> second read_write likely")
}

func TestLockHandOver(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("p-lock", 0, 5, "SET lock 1 NX", okReply)
	q.addCommand("refused", 10, 15, "SET lock 1 NX", absentReply)
	p.addCommand("release", 20, 40, "DEL lock", ":1\r\n")
	q.addCommand("q-lock", 25, 35, "SET lock 1 NX", okReply)
	s.requireEdges(t, "p-lock -> refused write_read likely", "refused -> release read_write likely", "release -> q-lock release_acquire likely")
}

func TestHashFields(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("set-a", 0, 10, "HSET h a 1", ":1\r\n")
	q.addCommand("set-b", 20, 30, "HSET h b 2", ":1\r\n")
	r.addCommand("get-a", 40, 50, "HGET h a", encodeBulk("1"))
	q.addCommand("delete", 60, 70, "DEL h", ":1\r\n")
	s.requireEdges(t, "set-a -> get-a write_read proven", "set-a -> delete write_write likely", "get-a -> delete read_write likely")
}

func TestPublishedMessage(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	q.addCommand("subscribe", 0, 5, "SUBSCRIBE news", "*3\r\n"+encodeBulk("subscribe")+encodeBulk("news")+":1\r\n")
	p.addCommand("publish", 10, 20, "PUBLISH news hello", ":1\r\n")
	s.nameAccess("deliver", q.ReceivePayload(storeSocket, encodeCommands("message news hello")))
	s.requireEdges(t, "subscribe -> publish write_write likely", "publish -> deliver message proven")
}

// The publisher reads its reply late. The delivery shows that its request had taken effect before the subscriber left.
func TestDeliveryBoundsTheEffectOfItsPublish(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	q.addCommand("subscribe", 0, 5, "SUBSCRIBE news", "*3\r\n"+encodeBulk("subscribe")+encodeBulk("news")+":1\r\n")
	p.addCommand("publish", 10, 9000, "PUBLISH news hello", ":1\r\n")
	s.nameAccess("deliver", q.SetTime(1020*time.Millisecond).ReceivePayload(storeSocket, encodeCommands("message news hello")))
	q.addCommand("unsubscribe", 30, 35, "UNSUBSCRIBE news", "*3\r\n"+encodeBulk("unsubscribe")+encodeBulk("news")+":0\r\n")
	s.requireEdges(t, "subscribe -> publish write_write likely", "publish -> deliver message proven", "publish -> unsubscribe write_write likely")
}

func TestTLSPlaintext(t *testing.T) {
	for name, descriptor := range map[string]int{"socket BIO": storeSocket, "memory BIO": -1} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			p, q, _ := s.addClients()
			for _, exchange := range []struct {
				client
				name, request, reply string
			}{{p, "set", "SET k v", okReply}, {q, "get", "GET k", encodeBulk("v")}} {
				addPlaintext := func(call event.Call, content string) {
					exchange.AddInput(call, len(content), event.Buffers{}.Append(event.RolePayload, []byte(content)), 0x1000, descriptor)
				}
				exchange.SendPayload(storeSocket, "\x16\x03\x01hello").ReceivePayload(storeSocket, "\x16\x03\x03hello")
				if descriptor < 0 {
					addPlaintext(event.CallTLSWrite, encodeCommands(exchange.request))
				}
				s.nameAccess(exchange.name, exchange.SendPayload(storeSocket, strings.Repeat("\x17", 80)))
				if descriptor >= 0 {
					addPlaintext(event.CallTLSWrite, encodeCommands(exchange.request))
				}
				exchange.ReceivePayload(storeSocket, strings.Repeat("\x17", 40))
				addPlaintext(event.CallTLSRead, exchange.reply)
			}
			s.requireEdges(t, "set -> get write_read proven")
			statistics := openIndex(t, s.Log, s.config).ListComponents()[0].Statistics
			if statistics.Protocol != "redis" || !statistics.IsEncrypted || statistics.UndecodedSize != 0 {
				t.Errorf("statistics are %+v", statistics)
			}
		})
	}
}

func TestMutationOfUnknownContentWithdrawsProof(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	q.addCommand("empty", -10, -5, "LPOP jobs", absentReply)
	p.addCommand("push", 0, 9, "RPUSH jobs first", ":1\r\n")
	q.addCommand("pop", 1, 8, "LPOP jobs", encodeBulk("first"))
	r.addCommand("script", 20, 21, "EVAL script 1 jobs", okReply)
	if edge := s.findEdge(t, "push", "pop"); edge.Confidence != infer.Likely {
		t.Errorf("the element's edge is %s, expected likely", edge.Confidence)
	}
	s = newScenario()
	p, q, r = s.addClients()
	p.addCommand("first", 0, 9, "APPEND log a", ":1\r\n")
	q.addCommand("second", 1, 8, "APPEND log b", ":2\r\n")
	r.addCommand("unknown", 2, 7, "MODULE.TRIM", okReply)
	// With one initial byte, the order second, unknown, first gives the same lengths.
	s.requireEdges(t, "first -> second chain guess", "first -> unknown overlap guess", "second -> unknown overlap guess")
}

func TestRevisionsOrderOverlappingRequests(t *testing.T) {
	s := newScenario()
	addCall := func(name string, start int, method, request, reply string) {
		s.addClient(name, "10.0.0.1", "10.0.0.100:2379").addExchange(name, start, 20,
			fmt.Sprintf("POST /v3/kv/%s HTTP/1.1\r\nHost: etcd\r\nContent-Length: %d\r\n\r\n%s", method, len(request), request),
			fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(reply), reply))
	}
	addCall("second", 0, "put", `{"key":"aw==","value":"dg=="}`, `{"header":{"revision":"6"}}`)
	addCall("read", 1, "range", `{"key":"aw=="}`, `{"header":{"revision":"5"},"kvs":[{"key":"aw==","value":"dg==","mod_revision":"5"}],"count":"1"}`)
	addCall("first", 2, "put", `{"key":"aw==","value":"dg=="}`, `{"header":{"revision":"5"}}`)
	s.requireEdges(t, "first -> second revision proven", "first -> read revision proven", "read -> second revision proven")
}

// An HTTP body without a length is complete only at the end of the stream.
func TestHTTPBodyCutShortIsNotAValue(t *testing.T) {
	for _, hasServerClosed := range []bool{false, true} {
		s := newScenario()
		p, q, r := s.addClients()
		const created = "HTTP/1.1 204 No Content\r\n\r\n"
		r.addExchange("initial", -10, -5, "GET /vlan HTTP/1.1\r\n\r\n", "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
		p.addExchange("short", 0, 50, "PUT /vlan HTTP/1.1\r\nContent-Length: 1\r\n\r\n1", created)
		q.addExchange("long", 0, 50, "PUT /vlan HTTP/1.1\r\nContent-Length: 2\r\n\r\n12", created)
		r.addExchange("read", 10, 40, "GET /vlan HTTP/1.0\r\n\r\n", "HTTP/1.0 200 OK\r\n\r\n1")
		if hasServerClosed {
			r.ReceivePayload(storeSocket, "")
		}
		if edges := s.describeEdges(t); slices.Contains(edges, "short -> read write_read proven") != hasServerClosed {
			t.Errorf("hasServerClosed is %v, and the edges are %q", hasServerClosed, edges)
		}
	}
}
