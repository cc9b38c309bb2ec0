package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// In these recordings a value does not mean what it usually does.

func (s *scenario) requireNoStaleRead(t *testing.T) {
	t.Helper()
	if edges := s.describeEdges(t); slices.ContainsFunc(edges, func(edge string) bool { return strings.Contains(edge, "stale_read") }) {
		t.Errorf("the edges %q have a stale read", edges)
	}
}

func TestNilFromMGETSaysNothingOfOtherTypes(t *testing.T) {
	for command, isString := range map[string]bool{"RPUSH k v": false, "HSET k f v": false, "SETNX k v": true} {
		s := newScenario()
		p, q, _ := s.addClients()
		q.addCommand("read", 0, 16, "MGET k", "*1\r\n"+absentReply)
		p.addCommand("write", 10, 50, command, ":1\r\n")
		if isString {
			s.requireEdges(t, "read -> write read_write likely")
		} else {
			s.requireNoConfidentEdge(t, "read", "write")
		}
	}
}

func TestCommitInstallsTheLastValueOfASharedCandidate(t *testing.T) {
	s := newScenario()
	addSession := func(name string) client {
		added := s.addClient(name, "10.0.0.1", "10.0.0.200:23")
		added.ReceivePayload(storeSocket, "ops@edge1> ")
		return added
	}
	p, q, r := addSession("p"), addSession("q"), addSession("r")
	addEdit := func(session client, name string, start, end int, line, output string) {
		session.addExchange(name, start, end, line+"\n", line+"\r\n"+output+"[edit]\r\nops@edge1# ")
	}
	addEdit(p, "", 0, 5, "configure", "")
	addEdit(q, "", 0, 5, "configure", "")
	addEdit(p, "", 10, 15, "set interfaces ge-0/0/1 mtu 1500", "")
	addEdit(q, "", 20, 25, "set interfaces ge-0/0/1 mtu 9000", "")
	addEdit(p, "first", 30, 35, "commit", "commit complete\r\n")
	addEdit(q, "second", 45, 90, "commit", "commit complete\r\n")
	const show = "show configuration interfaces ge-0/0/1"
	r.addExchange("show", 50, 55, show+"\n", show+"\r\nmtu 9000;\r\nops@edge1> ")
	s.requireNoConfidentEdge(t, "second", "show")
	s.requireEdgesInclude(t, "first -> show write_read likely")
}

func TestRowsThatShareAnIDAreNoStaleRead(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("", 0, "INSERT INTO samples (id, v) VALUES (1, 10)", "")
	p.addStatement("", 10, "INSERT INTO samples (id, v) VALUES (1, 20)", "")
	q.addStatement("", 20, "SELECT v FROM samples WHERE id = 1 ORDER BY v LIMIT 1", "10")
	p.addStatement("write", 30, "UPDATE ports SET v = 9 WHERE id = 1", "")
	q.addStatement("read", 40, "SELECT sum(v) FROM ports", "9")
	s.requireNoStaleRead(t)
	s.requireEdgesInclude(t, "write -> read write_read likely")
}

func TestRepeatedMessageFollowsItsSubscription(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	r.addCommand("", 0, 5, "PUBLISH news x", ":0\r\n")
	q.addCommand("subscribe", 10, 15, "SUBSCRIBE news", "*3\r\n$9\r\nsubscribe\r\n$4\r\nnews\r\n:1\r\n")
	p.addCommand("publish", 20, 5000, "PUBLISH news x", ":1\r\n")
	q.SetTime(1030*time.Millisecond).ReceivePayload(storeSocket, encodeCommands("message news x"))
	q.addCommand("unsubscribe", 40, 45, "UNSUBSCRIBE news", "*3\r\n$11\r\nunsubscribe\r\n$4\r\nnews\r\n:0\r\n")
	s.requireEdgesInclude(t, "subscribe -> publish write_write likely", "publish -> unsubscribe write_write likely")
}

func (c client) addHTTPRequest(name string, start int, line, sentBody, header, body string) {
	const framing = "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
	c.addExchange(name, start, start+5, fmt.Sprintf("%s HTTP/1.1\r\nHost: a\r\n"+framing, line, len(sentBody), sentBody), fmt.Sprintf("HTTP/1.1 200 OK\r\n%s"+framing, header, len(body), body))
}

func (s *scenario) addHTTPClients() (p, q client) {
	return s.addClient("p", "10.0.0.1", "10.0.0.100:80"), s.addClient("q", "10.0.0.1", "10.0.0.100:80")
}

func TestListingThatIsEqualAgainIsNoStaleRead(t *testing.T) {
	for _, listing := range []string{`[{"name":"a"}]`, `[{"id":"a","mtu":1}]`, `{"a":{"mtu":1}}`, `{"count":1}`} {
		for _, path := range []string{"/ports", "/ports/", "/ports?up=1"} {
			s := newScenario()
			p, q := s.addHTTPClients()
			for round := range 2 {
				p.addHTTPRequest("put", 40*round, "PUT /ports/a", `{"mtu":1}`, "", "")
				q.addHTTPRequest("full", 40*round+10, "GET "+path, "", "", listing)
				p.addHTTPRequest("delete", 40*round+20, "DELETE /ports/a", "", "", "")
				q.addHTTPRequest("empty", 40*round+30, "GET "+path, "", "", "[]")
			}
			s.requireNoStaleRead(t)
		}
	}
}

func TestCacheableReadHasUnseenConflicts(t *testing.T) {
	s := newScenario()
	s.hasUnseenConflicts = true
	p, q := s.addHTTPClients()
	q.addHTTPRequest("", 0, "PUT /links/1", "{}", "", "")
	p.addHTTPRequest("earlier", 10, "PUT /ports/1", "{}", "", "")
	q.addHTTPRequest("read", 20, "GET /links/1/state", "", "Cache-Control: max-age=5\r\n", `"up"`)
	p.addHTTPRequest("later", 30, "PUT /ports/2", "{}", "", "")
	s.requireEdgesInclude(t, "earlier -> read unseen_conflict guess", "read -> later unseen_conflict guess")
}

func TestRedisAdministrationIsOrdered(t *testing.T) {
	const hash = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
	for _, test := range [][3]string{
		{"CONFIG SET maxmemory 1", "SET k v", "-OOM command not allowed\r\n"}, {"CONFIG SET maxmemory 1", "CONFIG GET maxmemory", "*0\r\n"},
		{"ACL SETUSER deploy on", "AUTH deploy any", okReply}, {"SCRIPT FLUSH", "EVALSHA " + hash + " 0", "-NOSCRIPT\r\n"},
	} {
		s := newScenario()
		p, q, _ := s.addClients()
		p.addCommand("change", 0, 5, test[0], okReply)
		q.addCommand("use", 10, 15, test[1], test[2])
		s.requireEdges(t, "change -> use write_read likely")
	}
}

func TestFailedProcedureMayHaveCommitted(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addExchange("call", 0, 5, encodePostgresMessage("Q", "CALL migrate()\x00"), encodePostgresMessage("E", "SERROR\x00CP0001\x00\x00")+encodePostgresMessage("Z", "I"))
	q.addStatement("read", 10, "SELECT v FROM ports WHERE id = 1", "2")
	s.requireEdges(t, "call -> read write_read likely", "startup -> call read_write likely")
}

func TestLoginFollowsTheDefinitionOfItsUser(t *testing.T) {
	s := newScenario()
	s.addSQLClient("p").addStatement("create", 0, "CREATE ROLE db LOGIN", "")
	s.addClient("q", "10.0.0.1", postgresAddress).addExchange("login", 10, 15, encodePostgresMessage("", "\x00\x03\x00\x00user\x00db\x00\x00"),
		encodePostgresMessage("R", "\x00\x00\x00\x00")+encodePostgresMessage("Z", "I"))
	s.requireEdgesInclude(t, "create -> login write_read likely")
}

func TestNilFromMGETSuggestsAnOverlappingDelete(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	q.addCommand("read", 0, 1000, "MGET k", "*1\r\n"+absentReply)
	p.addCommand("delete", 990, 995, "DEL k", ":1\r\n")
	s.requireEdges(t, "delete -> read write_read guess")
}
