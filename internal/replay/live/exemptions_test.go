package live

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// addOverlappingCommand takes the times of the send and the reply in milliseconds.
func addOverlappingCommand(client *eventtest.Process, start, end int, command, reply string) {
	addTimedExchange(client, sqltest.Exchange{Sent: []byte(encodeCommand(command)), Reply: []byte(reply + "\r\n")}, start, end)
}

func TestReplicaReadMayDifferOnlyInWrittenKeys(t *testing.T) {
	scratch := startRedis(t)
	for _, test := range []struct {
		command, reply string
		isReproduced   bool
	}{
		{"GET written", "$-1", true},
		{"KEYS w*", "*0", true},
		{"MGET written initial", "*2\r\n$-1\r\n$-1", true},
		{"GET initial", encodeBulk("7"), false},
		{"GET later", encodeBulk("7"), false},
		{"MGET written initial", "*2\r\n$-1\r\n" + encodeBulk("7"), false},
	} {
		t.Run(test.command, func(t *testing.T) {
			scratch.runCommand(t, "FLUSHALL")
			log := eventtest.NewLog()
			client := addClient(log, "client")
			addTimedCommand(client, 1000, "ROLE", "*1\r\n"+encodeBulk("slave"))
			addTimedCommand(client, 1001, "SET written 1", "+OK")
			addTimedCommand(client, 1002, test.command, test.reply)
			addTimedCommand(client, 1003, "SET later 1", "+OK")
			requireVerdict(t, log, string(scratch), test.isReproduced)
		})
	}
}

func TestCacheableResponseMayDifferOnlyAfterAWrite(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "new") }))
	defer server.Close()
	for writtenPath, isReproduced := range map[string]bool{"/ports/1": true, "/ports/1/mtu": true, "/users/1": false} {
		requireVerdict(t, newExchangeLog("", "PUT "+writtenPath+" HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\n\r\nnew", formatResponse("", "new"),
			"GET /ports/1 HTTP/1.1\r\nHost: a\r\n\r\n", formatResponse("Cache-Control: max-age=60\r\n", "old")), server.Listener.Addr().String(), isReproduced)
	}
}

func TestFailedExecNeedsAWriteOfAWatchedKey(t *testing.T) {
	scratch := startRedis(t)
	for _, test := range []struct {
		command      string
		seconds      int
		isReproduced bool
	}{{"SET watched 1", 1011, true}, {"FLUSHALL", 1011, true}, {"SET watched 1 EX 11", 1000, true}, {"SET watched 1", 1000, false}, {"SET other 1", 1011, false}, {"SET watched 1", 1020, false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			log := eventtest.NewLog()
			watcher, writer := addClient(log, "watcher"), addClient(log, "writer")
			addTimedCommand(writer, test.seconds, test.command, "+OK")
			addTimedCommand(watcher, 1010, "WATCH watched", "+OK")
			addTimedCommand(watcher, 1012, "MULTI", "+OK")
			addTimedCommand(watcher, 1013, "SET watched 2", "+QUEUED")
			addTimedCommand(watcher, 1014, "EXEC", "*-1")
			requireVerdict(t, log, string(scratch), test.isReproduced)
		})
	}
}

// The times suggest that the plain write came first, but then the transaction would have failed.
func TestSuccessfulExecPrecedesOverlappingWriteOfAWatchedKey(t *testing.T) {
	scratch, log := startRedis(t), eventtest.NewLog()
	watcher, writer := addClient(log, "watcher"), addClient(log, "writer")
	addOverlappingCommand(watcher, 0, 1, "WATCH owner", "+OK")
	addOverlappingCommand(watcher, 2, 3, "MULTI", "+OK")
	addOverlappingCommand(watcher, 4, 5, "SET owner watcher", "+QUEUED")
	addOverlappingCommand(writer, 6, 12, "SET owner writer", "+OK")
	addOverlappingCommand(watcher, 10, 30, "EXEC", "*1\r\n+OK")
	requireVerdict(t, log, string(scratch), true)
	if owner := scratch.runCommand(t, "GET owner"); owner != "writer" {
		t.Errorf("the owner is %q, expected writer", owner)
	}
}

func TestPublishReachesOnlyRecordedSubscribers(t *testing.T) {
	scratch := startRedis(t)
	subscriber, err := net.Dial("tcp", string(scratch))
	requireNoError(t, err)
	defer subscriber.Close()
	_, err = subscriber.Write([]byte(encodeCommand("SUBSCRIBE news")))
	requireNoError(t, err)
	_, err = subscriber.Read(make([]byte, 1))
	requireNoError(t, err)
	requireVerdict(t, newExchangeLog("", encodeCommand("PUBLISH news done"), ":0\r\n"), string(scratch), false)
}

func TestAbortIsImposedOnlyBesideARecordedTransaction(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	const begin = "BEGIN ISOLATION LEVEL SERIALIZABLE"
	log := recordStatements(t, server, []timedStatement{
		{client: 0, text: begin + "; SELECT sum(vlan) FROM ports; UPDATE ports SET vlan = 0 WHERE id = 1", isUnrecorded: true},
		{client: 1, text: begin, start: 1, end: 2}, {client: 1, text: "SELECT sum(vlan) FROM ports", start: 3, end: 4},
		{client: 1, text: "UPDATE ports SET vlan = 0 WHERE id = 2", start: 5, end: 6},
		{client: 0, text: "COMMIT", isUnrecorded: true}, {client: 1, text: "COMMIT", start: 9, end: 10}})
	requireVerdict(t, log, server.Address, false)
}

// Behind a balancer, a replica answers one read with the value before the update. A trigger of the insert would give the same recording.
func TestSingleStaleReadAfterAnUnrelatedWrite(t *testing.T) {
	t.Parallel()
	const query = "SELECT vlan FROM ports WHERE id = 1"
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	server.Connect(t).RequireStatement("CREATE TABLE audit (note int)")
	log := recordStatements(t, server, []timedStatement{
		{client: 1, text: query, start: 1, end: 2},
		{client: 0, text: "UPDATE ports SET vlan = 7 WHERE id = 1", start: 100, end: 101}, {client: 0, text: "INSERT INTO audit (note) VALUES (1)", start: 200, end: 201},
		{client: 1, text: "UPDATE ports SET vlan = 1 WHERE id = 1", isUnrecorded: true}, {client: 1, text: query, start: 300, end: 301}})
	result, _, err := simulateReplay(t, newOptions(t, log, server.Address, 0))
	if requireNoError(t, err); result.Divergence != nil {
		err = result.Divergence
	}
	knownissue.ExpectFailure(t, "live-single-stale-read-diverges", `["7"] (from the scratch service)`, err)
}
