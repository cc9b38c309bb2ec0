package live

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay"
	"reprise/testbed/knownissue"
)

// findDivergence returns nil if the live replay of log against scratch does not diverge.
func findDivergence(t *testing.T, log *eventtest.Log, scratch string) error {
	standIn, err := Prepare(t.Context(), newOptions(t, log, scratch))
	requireNoError(t, err)
	if divergence, _ := finishStandIn(t, standIn); divergence != nil {
		return divergence
	}
	return nil
}

func TestPushDuringAFailedBlockingPopIsUndecided(t *testing.T) {
	log := eventtest.NewLog()
	consumer, producer := addClient(log, "consumer"), addClient(log, "producer")
	consumer.SendPayload(socketDescriptor, encodeCommand("BLPOP jobs 0")).SetInterval(1000*time.Second, 1000*time.Second+1)
	addTimedCommand(producer, 1001, "RPUSH jobs first", ":1")
	consumer.ReceivePayload(socketDescriptor, "").SetErrno(syscall.ECONNRESET).SetInterval(1000*time.Second+2, 1002*time.Second)
	result, _, err := simulateReplay(t, newOptions(t, log, string(startRedis(t)), 0, 1))
	if requireNoError(t, err); result.Status != replay.StatusUndecided {
		t.Errorf("status %s, expected undecided", result.Status)
	}
}

func TestOnlyAKillEndsTheWaitOfAnUnansweredPop(t *testing.T) {
	for isKilled, expected := range map[bool]replay.Status{true: replay.StatusReproduced, false: replay.StatusUndecided} {
		log := eventtest.NewLog()
		consumer, producer := addClient(log, "consumer"), addClient(log, "producer")
		consumer.SendPayload(socketDescriptor, encodeCommand("BLPOP jobs 0")).SetInterval(1000*time.Second, 1000*time.Second+1)
		if isKilled {
			consumer.SetTime(1001*time.Second).EnterAccess(syscall.SYS_RECVFROM, nil, socketDescriptor).SetTime(1002 * time.Second).EndProcess(9)
		} else {
			consumer.ReceivePayload(socketDescriptor, "").SetErrno(syscall.ECONNRESET).SetInterval(1000*time.Second+2, 1002*time.Second)
		}
		addTimedCommand(producer, 1003, "RPUSH jobs first", ":1")
		result, _, err := simulateReplay(t, newOptions(t, log, string(startRedis(t)), 0, 1))
		if requireNoError(t, err); result.Status != expected {
			t.Errorf("status %s with isKilled = %t, expected %s", result.Status, isKilled, expected)
		}
	}
}

// The pop is sent at second 1000 and the push at 1003. Each scenario closes the consumer's socket at closeTime.
func TestUnansweredPopWaitsWhileItsSocketIsOpen(t *testing.T) {
	sendPop := func(consumer *eventtest.Process) *eventtest.Process {
		return consumer.SendPayload(socketDescriptor, encodeCommand("BLPOP jobs 0")).SetInterval(1000*time.Second, 1000*time.Second+1).SetTime(1001 * time.Second)
	}
	killInPop := func(consumer *eventtest.Process) {
		sendPop(consumer).EnterAccess(syscall.SYS_RECVFROM, nil, socketDescriptor).SetTime(1001*time.Second + time.Millisecond).EndProcess(9)
	}
	session := openRedisSession(t, startRedis(t))
	for name, addEvents := range map[string]func(consumer *eventtest.Process, closeTime time.Duration){
		"kill in another call": func(consumer *eventtest.Process, closeTime time.Duration) {
			sendPop(consumer).EnterAccess(syscall.SYS_WAIT4, nil, -1).SetTime(closeTime).EndProcess(9)
		},
		"close without a receive": func(consumer *eventtest.Process, closeTime time.Duration) {
			sendPop(consumer).SetTime(closeTime).CloseDescriptor(socketDescriptor).SetTime(1009 * time.Second).ExitProcess(0)
		},
		"close in a child": func(consumer *eventtest.Process, closeTime time.Duration) {
			consumer.ForkChild().SetTime(closeTime).CloseDescriptor(socketDescriptor).SetTime(1009 * time.Second).ExitProcess(0)
			killInPop(consumer)
		},
		"exit of a grandchild": func(consumer *eventtest.Process, closeTime time.Duration) {
			child := consumer.ForkChild()
			child.ForkChild().SetTime(closeTime).ExitProcess(0)
			child.ExitProcess(0)
			killInPop(consumer)
		},
		"exit of the parent": func(consumer *eventtest.Process, closeTime time.Duration) {
			killInPop(consumer.ForkChild())
			consumer.SetTime(closeTime).ExitProcess(0)
		},
	} {
		for closeTime, expected := range map[time.Duration]replay.Status{1002 * time.Second: replay.StatusReproduced, 1004 * time.Second: replay.StatusUndecided} {
			log := eventtest.NewLog()
			consumer, producer := addClient(log, "consumer"), addClient(log, "producer")
			addEvents(consumer, closeTime)
			addTimedCommand(producer, 1003, "RPUSH jobs first", ":1")
			session.runCommands("FLUSHALL")
			result, _, err := simulateReplay(t, newOptions(t, log, session.RemoteAddr().String(), 1))
			if requireNoError(t, err); result.Status != expected {
				t.Errorf("%s at %v: status %s, expected %s", name, closeTime, result.Status, expected)
			}
			if length := session.runCommands("LLEN jobs"); expected == replay.StatusReproduced && length != ":1\r\n" {
				t.Errorf("%s at %v: LLEN returns %q, expected 1", name, closeTime, length)
			}
		}
	}
}

// SWAPDB prevents the search for outcomes.
func TestUnreadPopWithoutASearchIsUndecidedAfterAPush(t *testing.T) {
	for killTime, expected := range map[time.Duration]replay.Status{1002 * time.Second: replay.StatusReproduced, 1004 * time.Second: replay.StatusUndecided} {
		log := eventtest.NewLog()
		consumer, producer := addClient(log, "consumer"), addClient(log, "producer")
		addTimedCommand(producer, 999, "SWAPDB 2 3", "+OK")
		consumer.SendPayload(socketDescriptor, encodeCommand("BLPOP jobs 0")).SetInterval(1000*time.Second, 1000*time.Second+1)
		consumer.SetTime(1001*time.Second).EnterAccess(syscall.SYS_WAIT4, nil, -1).SetTime(killTime).EndProcess(9)
		addTimedCommand(producer, 1003, "RPUSH jobs first", ":1")
		result, _, err := simulateReplay(t, newOptions(t, log, string(startRedis(t)), 0, 1))
		if requireNoError(t, err); result.Status != expected {
			t.Errorf("status %s with killTime = %v, expected %s", result.Status, killTime, expected)
		}
	}
}

func TestOnlyAReadThatTellsTheOutcomesApartDecidesAFlush(t *testing.T) {
	session := openRedisSession(t, startRedis(t))
	for expected, histories := range map[replay.Status][]string{replay.StatusReproduced: {
		"lost:FLUSHDB,GET initial",
		"lost:FLUSHDB,DBSIZE",
		"dropped:FLUSHDB,SCARD pool",
		"dropped:FLUSHDB,GET text,GET initial",
		"dropped:FLUSHDB,GET text,FLUSHDB",
		"SET text 0,dropped:FLUSHDB,GET text",
		"SET text a,lost:FLUSHDB,GET text,SET count 1",
		"RPUSH list a,lost:FLUSHDB,LLEN list",
		"lost:MULTI;FLUSHALL;EXEC,GET initial",
		"dropped:MULTI;FLUSHDB;EXEC,GET initial",
		"dropped:MULTI;FLUSHDB;SET text a;EXEC,GET text",
		"lost:FLUSHDB,KEYS init*",
		"lost:FLUSHDB,KEYS *,SET count 1",
		"lost:FLUSHDB,SCAN 0",
		"dropped:FLUSHDB,KEYS init*",
		"dropped:FLUSHDB,SCAN 0 MATCH init*",
		"SET text a,lost:FLUSHDB,KEYS te*,SET count 1",
	}, replay.StatusUndecided: {
		"lost:FLUSHDB,GET text",
		"lost:FLUSHALL,MGET text copy,LLEN list,SMEMBERS set,TTL text,SISMEMBER pool 9",
		"dropped:FLUSHDB,GET text,SET count 1",
		"dropped:FLUSHDB,SET count 1,GET count",
		"lost:MULTI;FLUSHDB;EXEC,GET text",
		"lost:FLUSHDB,KEYS missing*",
		"lost:FLUSHDB,SCAN 0 MATCH missing*",
		"SET text a,lost:FLUSHDB,KEYS *missing",
		"SET text a,lost:FLUSHDB,KEYS te*missing*",
		"dropped:FLUSHDB,SET count 1,KEYS count*",
	}} {
		for _, history := range histories {
			for _, history := range []string{history, "SWAPDB 2 3," + history} { // with and without the search for outcomes
				if result, isStateEqual := session.replayHistory(strings.Split(history, ",")); result.Status != expected || !isStateEqual && expected == replay.StatusReproduced {
					t.Errorf("%s: status %s, expected %s; isStateEqual %v", history, result.Status, expected, isStateEqual)
				}
			}
		}
	}
}

// The connection closes instead of a reply, so the write may be deferred to its reader. SWAPDB prevents the search for outcomes.
func TestProbeWithAnEffectWithholdsNoWrite(t *testing.T) {
	session := openRedisSession(t, startRedis(t))
	for expected, histories := range map[replay.Status][]string{replay.StatusReproduced: {
		"SETNX lock 1,lost:FLUSHDB,DEL lock",
		"RPUSH list a,lost:FLUSHALL,LPOP list",
		"lost:FLUSHDB,SREM pool 1",
		"dropped:FLUSHDB,SADD pool 1",
		"RPUSH list a,lost:LPOP list,LPOP list",
		"RPUSH list a,lost:DEL list unused,LPOP list",
	}, replay.StatusUndecided: {
		"RPUSH list a,lost:RPOPLPUSH list active,LPOP list",
	}} {
		for _, history := range histories {
			for _, errno := range []syscall.Errno{syscall.EAGAIN, syscall.ECONNRESET} {
				session.lossErrno = errno
				if result, isStateEqual := session.replayHistory(strings.Split("SWAPDB 2 3,"+history, ",")); result.Status != expected || !isStateEqual && expected == replay.StatusReproduced {
					t.Errorf("%s with %v: status %s, expected %s; isStateEqual %v; divergence %+v", history, errno, result.Status, expected, isStateEqual, result.Divergence)
				}
			}
		}
	}
}

// The consumer exits without a receive. SWAPDB prevents the search for outcomes.
func TestUnreadPopWithoutASearchIsUndecidedIfItsKeyHasAnElement(t *testing.T) {
	session := openRedisSession(t, startRedis(t))
	for _, testCase := range []struct {
		earlier, pop, later string
		expected            replay.Status
	}{
		{"RPUSH jobs a", "BLPOP jobs 0", "PING", replay.StatusUndecided},
		{"RPUSH jobs a b c,LPOP jobs", "BRPOP other jobs 0", "EXPIRE jobs 1000", replay.StatusUndecided},
		{"PING", "BLMOVE initial active LEFT LEFT 0", "PING", replay.StatusUndecided},
		{"ZADD scores 1 a", "BZPOPMIN scores 0", "PING", replay.StatusUndecided},
		{"RPUSH jobs a,LPOP jobs", "BLPOP jobs 0", "PING", replay.StatusReproduced},
		{"PING", "BLMOVE jobs initial LEFT LEFT 0", "PING", replay.StatusReproduced},
		{"PING", "BZPOPMIN scores 0", "ZADD scores 1 a", replay.StatusReproduced},
		{"SELECT 1,RPUSH jobs a", "BLPOP jobs 0", "PING", replay.StatusReproduced},
	} {
		const reset = "SELECT 0;FLUSHALL;RPUSH initial a"
		session.runCommands(reset)
		log := eventtest.NewLog()
		consumer, producer := addClient(log, "consumer"), addClient(log, "producer")
		for index, command := range strings.Split("SWAPDB 2 3,"+testCase.earlier, ",") {
			addTimedCommand(producer, 990+index, command, strings.TrimSuffix(session.runCommands(command), "\r\n"))
		}
		consumer.SendPayload(socketDescriptor, encodeCommand(testCase.pop)).SetInterval(1000*time.Second, 1000*time.Second+1).SetTime(1001 * time.Second).ExitProcess(0)
		addTimedCommand(producer, 1003, testCase.later, strings.TrimSuffix(session.runCommands(testCase.later), "\r\n"))
		session.runCommands(reset)
		result, _, err := simulateReplay(t, newOptions(t, log, session.RemoteAddr().String(), 0, 1))
		if requireNoError(t, err); result.Status != testCase.expected {
			t.Errorf("%+v: status %s", testCase, result.Status)
		}
	}
}

func TestUninformativeReadDecidesNoWriteWithoutASearch(t *testing.T) {
	var err error
	result, isStateEqual := openRedisSession(t, startRedis(t)).replayHistory([]string{"SWAPDB 2 3", "RPUSH list a", "lost:RPUSH list b", "LINDEX list 0"})
	if result.Status == replay.StatusReproduced && !isStateEqual {
		err = fmt.Errorf("%s with a false state", result.Status)
	}
	requireNoError(t, err)
}

func TestCountOrdersTheWritesThatItOverlaps(t *testing.T) {
	log := eventtest.NewLog()
	for index, exchange := range [][2]string{{"SADD set a", ":1"}, {"SADD set b", ":1"}, {"SCARD set", ":1"}} {
		addTimedExchange(addClient(log, fmt.Sprint("client", index)), sqltest.Exchange{Sent: []byte(encodeCommand(exchange[0])), Reply: []byte(exchange[1] + "\r\n")}, index, 10+index)
	}
	knownissue.ExpectFailure(t, "live-overlapping-count-diverges", "SCARD", findDivergence(t, log, string(startRedis(t))))
}

// One recorded transaction created both keys at revision 90.
func TestEtcdComparisonWithTheRevisionOfAnotherKey(t *testing.T) {
	scratch, log := startEtcd(t), eventtest.NewLog()
	for _, body := range []string{`{"key":"YQ=="}`, `{"key":"aw=="}`} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+scratch+"/v3/kv/put", strings.NewReader(body))
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		response.Body.Close()
	}
	client := addClient(log, "client")
	addGatewayCall(client, 100, "kv/range", `{"key":"YQ=="}`,
		formatResponse("", `{"header":{"revision":"90"},"kvs":[{"key":"YQ==","create_revision":"90","mod_revision":"90","version":"1"}],"count":"1"}`))
	addGatewayCall(client, 101, "kv/txn", `{"compare":[{"key":"aw==","target":"MOD","result":"GREATER","mod_revision":90}]}`, formatResponse("", `{"header":{"revision":"90"}}`))
	knownissue.ExpectFailure(t, "live-etcd-revision-of-another-key", "from the scratch service", findDivergence(t, log, scratch))
}
