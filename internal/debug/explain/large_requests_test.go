package explain

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it has no error for that argument
	return time.Duration(usage.Utime.Nano())
}

// requireAnalysisEnds annotates all requests of log. Its deadline turns the hang of a quadratic analysis into a failure.
// A linear one takes seconds, and about ten times as long with the race detector.
func requireAnalysisEnds(t *testing.T, log *eventtest.Log) {
	t.Helper()
	const maxProcessorTime = 6 * time.Minute
	explainer, startTime, isDone := newTestExplainer(t, log), getProcessorTime(), make(chan struct{})
	go func() {
		defer close(isDone)
		requests := inspecttest.RequireValue(explainer.LoadRequests(t.Context(), []int{0, 1}, 0, func(*inspect.DecodedRequest) bool { return true }))
		if len(requests) == 0 {
			t.Error("no request was decoded")
		}
		detect.NewDetector(inspecttest.RequireValue(explainer.NewGraph(t.Context(), requests))).AnnotateRequests(t.Context())
		inspecttest.RequireValue(explainer.ListRaces(t.Context(), nil, 0))
	}()
	for getProcessorTime()-startTime < maxProcessorTime {
		select {
		case <-isDone:
			return
		case <-time.After(time.Second):
		}
	}
	t.Fatalf("the analysis has not ended after %v of processor time", maxProcessorTime)
}

func TestLargeHashIsAnalyzedInLinearTime(t *testing.T) {
	const fieldCount = 100_000
	log, reply := eventtest.NewLog(), fmt.Appendf(nil, "*%d\r\n", 2*fieldCount)
	for index := range fieldCount {
		reply = fmt.Appendf(reply, "$6\r\n%06d\r\n$2\r\nup\r\n", index)
	}
	for _, name := range []string{"a", "b"} {
		inspecttest.AddClient(log, name).SendCommand(string(reply), "HGETALL", "ports")
	}
	requireAnalysisEnds(t, log)
}

func TestLargeEditIsAnalyzedInLinearTime(t *testing.T) {
	var entries strings.Builder
	for index := range 20_000 {
		fmt.Fprintf(&entries, "<interface><name>ae0.%d</name><mtu>1500</mtu><bandwidth>1g</bandwidth></interface>", index)
	}
	log, content := eventtest.NewLog(), "<interfaces>"+entries.String()+"</interfaces>"
	for _, name := range []string{"a", "b"} {
		client := addScript(log, name).connectPeer(socket, "10.1.0.1:830")
		for exchange := range slices.Chunk([]string{
			"<hello/>", "<hello/>",
			"<rpc><get-config><source><running/></source></get-config></rpc>", "<rpc-reply><data>" + content + "</data></rpc-reply>",
			"<rpc><edit-config><target><running/></target><config>" + content + "</config></edit-config></rpc>", "<rpc-reply><ok/></rpc-reply>",
		}, 2) {
			client.SendPayload(socket, exchange[0]+"]]>]]>").ReceivePayload(socket, exchange[1]+"]]>]]>")
		}
	}
	requireAnalysisEnds(t, log)
}

func TestRefilledQueueIsAnalyzedInLinearTime(t *testing.T) {
	const batchCount, batchSize = 500, 100
	log := eventtest.NewLog()
	producer, consumer := inspecttest.AddClient(log, "producer"), inspecttest.AddClient(log, "consumer")
	for range 2 {
		for batch := range batchCount {
			producer.SendCommand(fmt.Sprintf(":%d\r\n", (batch+1)*batchSize), append([]string{"RPUSH", "tokens"}, slices.Repeat([]string{"x"}, batchSize)...)...)
		}
		for range batchCount {
			consumer.SendCommand(fmt.Sprintf("*%d\r\n", batchSize)+strings.Repeat("$1\r\nx\r\n", batchSize), "LPOP", "tokens", fmt.Sprint(batchSize))
		}
	}
	consumer.SendCommand("*-1\r\n", "LPOP", "tokens", fmt.Sprint(batchSize))
	consumer.ExitProcess(1)
	requireAnalysisEnds(t, log)
}

func TestLargeBatchesAreAnalyzedInLinearTime(t *testing.T) {
	const keyCount = 8000
	var keys, pairs, scores []string
	for index := range keyCount {
		key := fmt.Sprint("mac:", index)
		keys, pairs, scores = append(keys, key), append(pairs, key, "up"), append(scores, "1", key)
	}
	count, listing := fmt.Sprintf(":%d\r\n", keyCount), inspecttest.EncodeCommand(keys...)
	// Each exchange is a reply and the words of its command.
	for name, exchanges := range map[string][][]string{
		"keys": {append([]string{"+OK\r\n", "MSET"}, pairs...), {listing, "KEYS", "mac:*"},
			append([]string{inspecttest.EncodeCommand(slices.Repeat([]string{"up"}, keyCount)...), "MGET"}, keys...),
			append([]string{count, "DEL"}, keys...)},
		"members": {append([]string{count, "ZADD", "macs"}, scores...), {listing, "ZRANGE", "macs", "0", "-1"},
			append([]string{count, "ZREM", "macs"}, keys...)},
		"fields": {{inspecttest.EncodeCommand(pairs...), "HGETALL", "macs"}, append([]string{count, "HSET", "macs"}, pairs...),
			{inspecttest.EncodeCommand(pairs...), "HGETALL", "macs"}},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			for _, exchange := range exchanges {
				a.SendCommand(exchange[0], exchange[1:]...)
				b.SendCommand(exchange[0], exchange[1:]...)
			}
			a.ExitProcess(1)
			requireAnalysisEnds(t, log)
		})
	}
}
