package causal_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCountOrdersAnOverlappingWrite(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	q.addStatement("initial", 0, "SELECT count(*) FROM ports WHERE v = 5", "0")
	p.duration = 40
	p.addStatement("write", 10, "UPDATE ports SET v = 5 WHERE id = 1", "")
	q.addStatement("read", 12, "SELECT count(*) FROM ports WHERE v = 5", "1")
	s.findEdge(t, "write", "read")
}

// The device stores its settings in Redis.
func TestShortValueOrdersTwoComponents(t *testing.T) {
	s := newScenario()
	p, _, _ := s.addClients()
	p.addCommand("initial", 0, 5, "GET link", encodeBulk("off"))
	s.addClient("feeder", "10.0.0.1", "10.0.0.200:23").addExchange("write", 10, 15, "set link up\n", "ok\n")
	p.addCommand("read", 20, 25, "GET link", encodeBulk("up"))
	p.addCommand("unrelated", 30, 35, "GET fan", encodeBulk("up"))
	s.requireEdges(t, "write -> read two_hops guess")
}

func TestCachedListingNamesTheWriteThatItLacks(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	q.addHTTPRequest("initial", 0, "GET /ports", "", "", "[]")
	p.addHTTPRequest("write", 10, "PUT /ports/1", `{"id":1}`, "", "")
	q.addHTTPRequest("read", 20, "GET /ports", "", "Age: 1\r\n", "[]")
	if edges := s.describeEdges(t); !slices.Contains(edges, "read -> write stale_read guess rejected") {
		t.Errorf("the stale read is not among %q", edges)
	}
}

func TestWriteOlderThanTheAgeIsNotMissed(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	q.addHTTPRequest("initial", 0, "GET /ports", "", "", "[]")
	p.addHTTPRequest("write", 10, "PUT /ports/1", `{"id":1}`, "", "")
	q.addHTTPRequest("read", 5000, "GET /ports", "", "Age: 2\r\n", "[]")
	s.requireNoStaleRead(t)
}

func TestRestoredValueIsNoStaleRead(t *testing.T) {
	const header = "Cache-Control: no-store\r\n"
	for _, restore := range []string{"DELETE /ports/7", "PUT /system/config"} {
		t.Run(restore, func(t *testing.T) {
			s := newScenario()
			p, q := s.addHTTPClients()
			q.addHTTPRequest("initial", 0, "GET /ports/7", "", header, `{"mtu":1500}`)
			p.addHTTPRequest("change", 10, "PUT /ports/7", `{"mtu":9000}`, "", "")
			p.addHTTPRequest("restore", 20, restore, "", "", "")
			q.addHTTPRequest("read", 30, "GET /ports/7", "", header, `{"mtu":1500}`)
			s.requireNoStaleRead(t)
			s.findEdge(t, "restore", "read")
		})
	}
}

func TestValueRestoredThroughAViewIsNoStaleRead(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	q.addStatement("initial", 0, "SELECT v FROM ports WHERE id = 1", "0")
	p.addStatement("change", 10, "UPDATE ports SET v = 5 WHERE id = 1", "")
	p.addStatement("restore", 20, "UPDATE uplinks SET v = 0 WHERE id = 1", "")
	q.addStatement("read", 30, "SELECT v FROM ports WHERE id = 1", "0")
	s.requireNoStaleRead(t)
	s.findEdge(t, "restore", "read")
}

func TestDefaultValueDoesNotProveAnOverlappingWrite(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	q.addHTTPRequest("initial", 0, "GET /speed", "", "", "100")
	p.addHTTPRequest("reset", 10, "DELETE /speed", "", "", "")
	p.addHTTPRequest("write", 20, "PUT /speed", `"auto"`, "", "")
	q.addHTTPRequest("read", 21, "GET /speed", "", "", `"auto"`)
	s.requireNoConfidentEdge(t, "write", "read")
}

func TestRequestWithUnknownOutcomeFollowsEarlierWrites(t *testing.T) {
	for name, reply := range map[string]string{"error": "HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\n\r\n", "timeout": ""} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			p, q := s.addHTTPClients()
			p.addHTTPRequest("drain", 0, "PUT /ports/7", `{"state":"down"}`, "", "")
			q.addExchange("change", 10, 15, "DELETE /ports/7 HTTP/1.1\r\nHost: a\r\n\r\n", reply)
			s.findEdge(t, "drain", "change")
		})
	}
}

func TestStreamEventFollowsItsWrite(t *testing.T) {
	for name, receiveTime := range map[string]time.Duration{"during": 1012 * time.Millisecond, "after": 1020 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			p, q := s.addHTTPClients()
			q.addExchange("subscribe", 0, 5, "GET /events HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n")
			p.addHTTPRequest("write", 10, "PUT /ports/7", `{"state":"down"}`, "", "")
			s.nameAccess("event", q.SetTime(receiveTime).ReceivePayload(storeSocket, "data: down\n\n"))
			s.findEdge(t, "write", "event")
		})
	}
}

func TestKilledConnectionEndsAfterTheKill(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	q.addCommand("pop", 0, 0, "BLPOP jobs 0", "")
	p.addCommand("kill", 10, 15, "CLIENT KILL TYPE normal", ":1\r\n")
	s.nameAccess("closed", q.SetTime(1012*time.Millisecond).ReceivePayload(storeSocket, ""))
	r.addCommand("quit", 20, 25, "QUIT", okReply)
	r.ReceivePayload(storeSocket, "")
	s.requireEdges(t, "kill -> closed timing guess")
}

func TestCommandLineAndNETCONFReachOneDevice(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", "10.0.0.200:22"), s.addClient("q", "10.0.0.1", "10.0.0.200:830")
	p.addExchange("command", 0, 5, "set mtu 9000\n", "ok\n")
	q.addExchange("edit", 10, 15, "<hello/>]]>]]><rpc><edit-config><target><running/></target><config><system><mtu>1500</mtu></system></config></edit-config></rpc>]]>]]>",
		"<hello/>]]>]]><rpc-reply><ok/></rpc-reply>]]>]]>")
	s.findEdge(t, "command", "edit")
}

func TestRequestBySendfileIsOrdered(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	s.nameAccess("write", p.EnterAccess(unix.SYS_SENDFILE, nil, storeSocket, 4, 0, 9).ExitAccess(9, nil))
	p.ReceivePayload(storeSocket, okReply)
	q.addCommand("read", 10, 15, "GET k", encodeBulk("v"))
	s.findEdge(t, "write", "read")
}

func TestUnansweredWriteIsNotDelayedToExplainAValue(t *testing.T) {
	t.Run("patch", func(t *testing.T) {
		s := newScenario()
		p, q := s.addHTTPClients()
		p.addExchange("first", 0, 0, "PUT /ports/7 HTTP/1.1\r\nHost: a\r\nContent-Length: 11\r\n\r\n{\"vlan\":10}", "")
		q.addHTTPRequest("second", 10, "PUT /ports/7", `{"vlan":20}`, "", "")
		q.addHTTPRequest("recheck", 20, "GET /ports/7", "", "", `{"vlan":20}`)
		q.addHTTPRequest("revert", 30, "PATCH /ports/7", `{"vlan":10}`, "", "")
		q.addHTTPRequest("verify", 40, "GET /ports/7", "", "", `{"vlan":10}`)
		s.requireNoConfidentEdge(t, "second", "first")
	})
	t.Run("expiry", func(t *testing.T) {
		s := newScenario()
		p, q, r := s.addClients()
		p.addCommand("first", 0, 5, "SET lock first NX PX 60000", okReply)
		p.addCommand("release", 10, 10, "DEL lock", "")
		q.addCommand("second", 20, 25, "SET lock second NX PX 300", okReply)
		r.addCommand("third", 400, 405, "SET lock third NX PX 60000", okReply)
		s.requireNoConfidentEdge(t, "second", "release")
		s.findEdge(t, "release", "second")
	})
}

func TestDefaultOfAnUpsertIsNoStaleRead(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	q.addStatement("initial", 0, "SELECT v FROM ports WHERE id = 1", "0")
	p.addStatement("change", 10, "UPDATE ports SET v = 5 WHERE id = 1", "")
	p.addStatement("delete", 20, "DELETE FROM ports WHERE id = 1", "")
	p.addStatement("upsert", 30, "INSERT INTO ports (id, mtu) VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET mtu = 9", "")
	q.addStatement("read", 40, "SELECT v FROM ports WHERE id = 1", "0")
	s.requireNoStaleRead(t)
}

// An unrecorded client restores the setting.
func TestOneRevertedValueLeavesOtherReadsOrdered(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	q.addStatement("initial", 0, "SELECT v FROM settings WHERE id = 1", "0")
	p.addStatement("change", 10, "UPDATE settings SET v = 5 WHERE id = 1", "")
	q.addStatement("reverted", 20, "SELECT v FROM settings WHERE id = 1", "0")
	q.addStatement("direct", 30, "INSERT INTO ports (id) VALUES (7)", "")
	p.addStatement("view", 40, "INSERT INTO uplinks (id) VALUES (8)", "")
	q.addStatement("count", 50, "SELECT count(*) FROM ports", "2")
	s.findEdge(t, "view", "count")
}

func TestValueThatAnotherSessionCommittedProvesNoLaterCommit(t *testing.T) {
	const read, edit = "<get-config><source><running/></source></get-config>", "<edit-config><target><candidate/></target><config><port><mtu>9000</mtu></port></config></edit-config>"
	s := newScenario()
	editor, other, audit := s.addNetconfClient("editor"), s.addNetconfClient("other"), s.addNetconfClient("audit")
	audit.addCall("", 1, 5, read, "<data><port><mtu>1500</mtu></port></data>")
	editor.addCall("", 10, 15, edit, "<ok/>")
	other.addCall("", 16, 18, strings.ReplaceAll(edit, "port", "uplink"), "<ok/>")
	other.addCall("", 20, 25, "<commit/>", "<ok/>")
	other.addCall("", 26, 28, "<lock><target><candidate/></target></lock>", "<ok/>")
	other.addCall("", 30, 35, edit, "<ok/>")
	other.addCall("delayed", 40, 90, "<commit/>", "<ok/>")
	audit.addCall("read", 50, 55, read, "<data><port><mtu>9000</mtu></port></data>")
	s.requireNoConfidentEdge(t, "delayed", "read")
}

func TestUnrelatedWritesHideNoStaleRead(t *testing.T) {
	for unrelated, paths := range map[string][]string{"/ports/9": {"/ports/1"}, "/audit/1": {"/ports/1", "/ports/2"}} {
		t.Run(unrelated, func(t *testing.T) {
			const header = "Cache-Control: no-cache\r\n"
			s := newScenario()
			p, q := s.addHTTPClients()
			for index, path := range paths {
				q.addHTTPRequest("initial", 40*index, "GET "+path, "", header, `{"mtu":1500}`)
				p.addHTTPRequest("change", 40*index+10, "PUT "+path, `{"mtu":9000}`, "", "")
				p.addHTTPRequest("unrelated", 40*index+20, "PUT "+unrelated, `{"mtu":1}`, "", "")
				q.addHTTPRequest("read", 40*index+30, "GET "+path, "", header, `{"mtu":1500}`)
			}
			s.requireEdgesInclude(t, "read -> change stale_read guess rejected")
		})
	}
}

func TestFailedReadFollowsATimedOutWrite(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	p.addExchange("write", 0, 0, "PUT /ports/7 HTTP/1.1\r\nHost: a\r\n\r\n", "")
	q.addExchange("read", 10, 15, "GET /ports/7 HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\n\r\n")
	s.findEdge(t, "write", "read")
}

func TestErrorOfATerminatedSessionFollowsItsCause(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("terminate", 10, "SELECT pg_terminate_backend(7)", "t")
	q.addExchange("query", 0, 12, encodePostgresMessage("Q", "SELECT pg_sleep(60)\x00"), encodePostgresMessage("E", "SFATAL\x00C57P01\x00\x00"))
	s.nameAccess("error", q.Process)
	s.findEdge(t, "terminate", "error")
}

// The commit has released the row when the DELETE arrives, whose cascade then waits for another.
func TestDeadlockedDeleteShowsNoLockHolder(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("", 0, "BEGIN", "")
	p.addStatement("", 10, "UPDATE devices SET v = 1 WHERE id = 0", "")
	p.addStatement("commit", 20, "COMMIT", "")
	q.addExchange("delete", 22, 90, encodePostgresMessage("Q", "DELETE FROM devices WHERE id = 0\x00"), encodePostgresMessage("E", "SERROR\x00C40P01\x00\x00")+encodePostgresMessage("Z", "I"))
	s.requireNoConfidentEdge(t, "delete", "commit")
}

func TestCommitOfADiscardedEditReplacesNoValue(t *testing.T) {
	const read, values = "<get-config><source><running/></source></get-config>", "<data><port><mtu>1500</mtu></port></data>"
	for name, call := range map[string]string{"shared": "<validate/>", "locked": "<lock><target><candidate/></target></lock>"} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			editor, other, audit := s.addNetconfClient("editor"), s.addNetconfClient("other"), s.addNetconfClient("audit")
			audit.addCall("", 1, 5, read, values)
			editor.addCall("", 10, 15, "<edit-config><target><candidate/></target><config><port><mtu>9000</mtu></port></config></edit-config>", "<ok/>")
			other.addCall("", 20, 25, "<discard-changes/>", "<ok/>")
			editor.addCall("", 26, 28, call, "<ok/>")
			editor.addCall("commit", 30, 60, "<commit/>", "<ok/>")
			audit.addCall("read", 50, 55, read, values)
			s.requireNoConfidentEdge(t, "read", "commit")
		})
	}
}
