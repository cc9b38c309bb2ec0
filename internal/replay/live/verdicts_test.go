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

func TestUninformativeReadDecidesNoWriteWithoutASearch(t *testing.T) {
	var err error
	result, isStateEqual := openRedisSession(t, startRedis(t)).replayHistory([]string{"SWAPDB 2 3", "lost:FLUSHDB", "GET text"})
	if result.Status == replay.StatusReproduced && !isStateEqual {
		err = fmt.Errorf("%s with a false state", result.Status)
	}
	knownissue.ExpectFailure(t, "live-uninformative-read-decides-write", "false state", err)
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
