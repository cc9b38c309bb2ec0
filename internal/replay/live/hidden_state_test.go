package live

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

func TestFailedExecWithoutAChangedValue(t *testing.T) {
	scratch := startRedis(t)
	for _, test := range []struct {
		initial, command, reply string
		isReproduced            bool
	}{
		{"SET watched 5", "INCRBY watched 0", ":5", true},
		{"PFADD watched a", "PFCOUNT watched", ":1", true},
		{"SET watched 5 EX 3600", "GET watched", encodeBulk("5"), true},
		{"SET watched 5", "GET watched", encodeBulk("5"), false},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			scratch.runCommand(t, "FLUSHALL")
			scratch.runCommand(t, test.initial)
			log := eventtest.NewLog()
			watcher, other := addClient(log, "watcher"), addClient(log, "other")
			addTimedCommand(watcher, 1010, "WATCH watched", "+OK")
			addTimedCommand(other, 1011, test.command, test.reply)
			addTimedCommand(watcher, 1012, "MULTI", "+OK")
			addTimedCommand(watcher, 1013, "DEL watched", "+QUEUED")
			addTimedCommand(watcher, 1014, "EXEC", "*-1")
			requireVerdict(t, log, string(scratch), test.isReproduced)
		})
	}
}

func encodeEntries(id string) string {
	return "*1\r\n*2\r\n" + encodeBulk(id) + "\r\n*2\r\n$1\r\nf\r\n$1\r\nv"
}

func encodeStreamReply(key, id string) string {
	return "*1\r\n*2\r\n" + encodeBulk(key) + "\r\n" + encodeEntries(id)
}

func TestBlockedReadFollowsAnExplicitStreamID(t *testing.T) {
	log := eventtest.NewLog()
	consumer, producer := addClient(log, "consumer"), addClient(log, "producer")
	addOverlappingCommand(consumer, 0, 1001, "XREAD BLOCK 0 STREAMS events $", encodeStreamReply("events", "5-0"))
	addOverlappingCommand(producer, 1000, 1002, "XADD events 5-0 f v", encodeBulk("5-0"))
	requireVerdict(t, log, string(startRedis(t)), true)
}

func TestClaimGetsTheEntriesThatWereIdle(t *testing.T) {
	log := eventtest.NewLog()
	worker := addClient(log, "worker")
	for index, exchange := range [][2]string{
		{"XADD jobs 1-0 f v", encodeBulk("1-0")}, {"XADD jobs 2-0 f v", encodeBulk("2-0")}, {"XGROUP CREATE jobs group 0", "+OK"},
		{"XREADGROUP GROUP group first COUNT 1 STREAMS jobs >", encodeStreamReply("jobs", "1-0")},
		{"XREADGROUP GROUP group first COUNT 1 STREAMS jobs >", encodeStreamReply("jobs", "2-0")},
		{"XCLAIM jobs group second 150000 1-0 2-0", encodeEntries("1-0")},
		{"XPENDING jobs group IDLE 150000 - + 9", "*1\r\n*4\r\n$3\r\n2-0\r\n$5\r\nfirst\r\n:200000\r\n:1"},
		{"XCLAIM jobs group second 900000 1-0 2-0", "*0"},
		{"XAUTOCLAIM jobs group third 350000 0", "*3\r\n$3\r\n0-0\r\n" + encodeEntries("2-0") + "\r\n*0"},
		{"XDEL jobs 1-0", ":1"}, {"XPENDING jobs group IDLE 5 - + 9 second", "*1\r\n*4\r\n$3\r\n1-0\r\n$6\r\nsecond\r\n:500000\r\n:2"},
	} {
		addTimedCommand(worker, 1000+100*index, exchange[0], exchange[1])
	}
	requireVerdict(t, log, string(startRedis(t)), true)
}

func TestRedisChangeWithAnotherResultIsDivergence(t *testing.T) {
	scratch := startRedis(t)
	for command, reply := range map[string]string{"CONFIG SET unknown 1": "+OK", "ACL DELUSER operator": ":1", "XADD events 5-* f v": encodeBulk("5-3")} {
		t.Run(command, func(t *testing.T) {
			requireVerdict(t, newExchangeLog("", encodeCommand(command), reply+"\r\n"), string(scratch), false)
		})
	}
}

func TestFailedCommitOfATrialIsDivergence(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	log := recordStatements(t, server, []timedStatement{{text: "UPDATE ports SET vlan = 2 WHERE id = 1", start: 1, end: 2}})
	server.Connect(t).RequireStatement("ALTER TABLE ports ADD UNIQUE (vlan) DEFERRABLE INITIALLY DEFERRED")
	requireVerdict(t, log, server.Address, false)
}

// The server never answers the write, and applies it after its third read. Without polling, the replay would wait for ReplyTimeout.
func TestUnansweredWriteIsAwaitedUntilAReadShowsIt(t *testing.T) {
	log := eventtest.NewLog()
	addClient(log, "writer").SendPayload(socketDescriptor, "PUT /mtu HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\n9000").SetInterval(1000*time.Second, 1000*time.Second+1)
	addTimedExchange(addClient(log, "reader"), sqltest.Exchange{Sent: []byte("GET /mtu HTTP/1.1\r\nHost: a\r\n\r\n"), Reply: []byte(formatResponse("", "9000"))}, 5000, 5001)
	var readCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); request.Method == http.MethodPut {
			<-request.Context().Done()
		} else if readCount.Add(1) > 3 {
			fmt.Fprint(response, "9000")
		}
	}))
	defer server.Close()
	options := newOptions(t, log, server.Listener.Addr().String(), 0)
	options.ReplyTimeout = time.Minute
	requireReproduced(t, options, 2)
}

// The update that matches no row did not wait. If it does, PostgreSQL keeps the lock of the row that it has checked again.
func TestUpdateWithoutRowsNeedNotHaveWaited(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	requireVerdict(t, recordStatements(t, server, []timedStatement{
		{client: 0, text: "BEGIN", start: 1, end: 2}, {client: 1, text: "BEGIN", start: 1, end: 2},
		{client: 0, text: "UPDATE ports SET vlan = 7 WHERE id = 1 AND vlan = 1", start: 3, end: 4}, {client: 0, text: "COMMIT", start: 6, end: 8},
		{client: 1, text: "UPDATE ports SET vlan = 8 WHERE id = 1 AND vlan = 1", start: 5, end: 9},
		{client: 0, text: "UPDATE ports SET vlan = 9 WHERE id = 1 AND vlan = 7", start: 10, end: 11}, {client: 1, text: "COMMIT", start: 20, end: 21}}), server.Address, true)
}

// A blocked read returns only the stream that woke it, although the transaction has added to both.
func TestBlockedReadReturnsOneOfTwoStreams(t *testing.T) {
	scratch := startRedis(t)
	for _, test := range []struct {
		id, initial  string
		isReproduced bool
	}{{"*", "PING", true}, {"5-0", "PING", true}, {"*", "XADD second 1-0 f v", false}, {"*", "XADD first 1-0 f v", false}, {"*", "XADD third 5-0 f v", false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			scratch.runCommand(t, "FLUSHALL")
			scratch.runCommand(t, test.initial)
			log := eventtest.NewLog()
			consumer, producer := addClient(log, "consumer"), addClient(log, "producer")
			addOverlappingCommand(consumer, 0, 1006, "XREAD BLOCK 0 STREAMS first second third 0 0 0", encodeStreamReply("first", "5-0"))
			addOverlappingCommand(producer, 1000, 1001, "MULTI", "+OK")
			addOverlappingCommand(producer, 1002, 1003, "XADD first "+test.id+" f v", "+QUEUED")
			addOverlappingCommand(producer, 1003, 1004, "XADD second "+test.id+" f v", "+QUEUED")
			addOverlappingCommand(producer, 1005, 1007, "EXEC", "*2\r\n$3\r\n5-0\r\n$3\r\n5-0")
			requireVerdict(t, log, string(scratch), test.isReproduced)
		})
	}
}

// The entry was idle for long enough when it was recorded, and the replay skips that time.
func TestScriptClaimsAnIdleEntry(t *testing.T) {
	log := eventtest.NewLog()
	worker := addClient(log, "worker")
	for index, exchange := range [][2]string{
		{"XADD jobs 1-0 f v", encodeBulk("1-0")}, {"XGROUP CREATE jobs group 0", "+OK"},
		{"XREADGROUP GROUP group first STREAMS jobs >", encodeStreamReply("jobs", "1-0")},
		{"EVAL return#redis.call('XAUTOCLAIM',KEYS[1],'group','second',900000,0)[2] 1 jobs", ":1"},
	} {
		addTimedCommand(worker, 1000+1000*index, exchange[0], exchange[1])
	}
	result, _, err := simulateReplay(t, newOptions(t, log, string(startRedis(t)), 0))
	if requireNoError(t, err); result.Divergence != nil {
		err = result.Divergence
	}
	knownissue.ExpectFailure(t, "live-script-claims-no-idle-entry", "-> 0 (from the scratch service)", err)
}

// The connection ends without a reply to the second request, and the client continues on a new one.
func TestUnansweredWriteIsForwardedUnlessItHadNoEffect(t *testing.T) {
	scratch := startRedis(t)
	for _, test := range []struct{ first, firstReply, unanswered, next, nextReply, query, expected string }{
		{"INCR n", ":1", "INCR n", "INCR n", ":2", "GET n", "2"},
		{"INCR n", ":1", "INCR n", "INCR n", ":3", "GET n", "3"},
		{"HINCRBY h n 1", ":1", "HINCRBY h n 1", "HINCRBY h n 1", ":2", "HGET h n", "2"},
		{"SET n 1", "+OK", "SET n 2", "GET n", encodeBulk("1"), "GET n", "1"},
		{"SET n 1", "+OK", "SET n 2", "GET n", encodeBulk("2"), "GET n", "2"},
		{"SET n 1", "+OK", "SET n 2", "GET other", "$-1", "GET n", "2"},
		{"SET n 1", "+OK", "SET n 1 EX 3600", "GET n", encodeBulk("1"), "PERSIST n", "1"},
		{"SET n 1", "+OK", "DEL n", "GET n", encodeBulk("1"), "GET n", "1"},
		{"SET n 1", "+OK", "MSET n 1 other 2", "GET n", encodeBulk("1"), "GET other", "2"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			scratch.runCommand(t, "FLUSHALL")
			log := eventtest.NewLog()
			client := addClient(log, "client")
			addTimedCommand(client, 1000, test.first, test.firstReply)
			client.SendPayload(socketDescriptor, encodeCommand(test.unanswered)).SetInterval(1001*time.Second, 1001*time.Second+1)
			client.ReceivePayload(socketDescriptor, "").CloseDescriptor(socketDescriptor).ConnectSocket(socketDescriptor, "192.0.2.1:40001", recordedPeer)
			addTimedCommand(client, 1002, test.next, test.nextReply)
			requireVerdict(t, log, string(scratch), true)
			if actual := scratch.runCommand(t, test.query); actual != test.expected {
				t.Errorf("%s returns %q, expected %q", test.query, actual, test.expected)
			}
		})
	}
}

// The read has the same reply before and after the write, so it cannot end the wait.
func TestUnansweredWriteIsAwaitedIfNoReadShowsIt(t *testing.T) {
	t.Parallel()
	log := eventtest.NewLog()
	addClient(log, "writer").SendPayload(socketDescriptor, "PUT /ports/1 HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n7").SetInterval(1000*time.Second, 1000*time.Second+1)
	addTimedExchange(addClient(log, "reader"), sqltest.Exchange{Sent: []byte("GET /ports HTTP/1.1\r\nHost: a\r\n\r\n"), Reply: []byte(formatResponse("", "ok"))}, 5000, 5001)
	var isApplied atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			time.Sleep(3 * unansweredTimeout)
			isApplied.Store(true)
		}
		fmt.Fprint(response, "ok")
	}))
	defer server.Close()
	if requireVerdict(t, log, server.Listener.Addr().String(), true); !isApplied.Load() {
		t.Error("the replay ended before the write was applied")
	}
}

func TestUnansweredWritesOfOneCounter(t *testing.T) {
	scratch := startRedis(t)
	for _, otherCommand := range []string{"DECR n", "INCR n"} { // both were applied, or neither was
		scratch.runCommand(t, "FLUSHALL")
		log := eventtest.NewLog()
		clients := []*eventtest.Process{addClient(log, "first"), addClient(log, "second")}
		addTimedCommand(clients[0], 1000, "SET n 5", "+OK")
		for index, command := range []string{"INCR n", otherCommand} {
			clients[index].SendPayload(socketDescriptor, encodeCommand(command)).SetInterval(1001*time.Second, 1001*time.Second+1)
			clients[index].ReceivePayload(socketDescriptor, "").CloseDescriptor(socketDescriptor).ConnectSocket(socketDescriptor, fmt.Sprint("192.0.2.1:4100", index), recordedPeer)
			if index == 0 || otherCommand == "INCR n" {
				addTimedCommand(clients[index], 1002, "GET n", encodeBulk("5"))
			}
		}
		standIn, err := Prepare(t.Context(), newOptions(t, log, string(scratch), 0))
		requireNoError(t, err)
		for _, client := range standIn.clients {
			for _, write := range client.effects {
				if expected := otherCommand == "INCR n"; !write.hasReply && write.isWithheld() != expected {
					t.Errorf("beside %s, isWithheld of %s is %v", otherCommand, write.summary, write.isWithheld())
				}
			}
		}
	}
}
