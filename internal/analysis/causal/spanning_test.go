package causal_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// registerProtocol encodes the requests on one key.
type registerProtocol struct {
	// prologue is a request and its reply, which each script exchanges first.
	prologue    [2]string
	encodeWrite func(value string) string
	writeReply  string
	read        string
	encodeValue func(value string) string
}

func listRegisterProtocols() map[string]registerProtocol {
	encodeResponse := func(body string) string {
		return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	}
	redis := registerProtocol{
		prologue: [2]string{encodeCommands("SET other 1"), okReply}, writeReply: okReply, read: encodeCommands("GET key"),
		encodeWrite: func(value string) string { return encodeCommands("SET key " + value) }, encodeValue: encodeBulk,
	}
	coupled := redis
	coupled.prologue[0] = encodeCommands("FLUSHALL")
	return map[string]registerProtocol{"redis": redis, "coupled redis": coupled, "http": {
		prologue: [2]string{"GET /other HTTP/1.1\r\nHost: api\r\n\r\n", encodeResponse("1")}, writeReply: encodeResponse(""),
		read: "GET /key HTTP/1.1\r\nHost: api\r\n\r\n", encodeValue: encodeResponse,
		encodeWrite: func(value string) string {
			return fmt.Sprintf("PUT /key HTTP/1.1\r\nHost: api\r\nContent-Length: %d\r\n\r\n%s", len(value), value)
		},
	}}
}

// timedRequest has the times of the send, the effect and the reply.
type timedRequest struct {
	script  int
	isWrite bool
	times   [3]time.Duration
}

// generateSpanningRun has a script that polls a key, one that writes it every 7 s, and one with the request slow.
func generateSpanningRun(encoding registerProtocol, slow timedRequest) *eventtest.Log {
	const duration, socket = 60 * time.Second, 3
	requests := []timedRequest{slow}
	for script, interval := range []time.Duration{700 * time.Millisecond, 7 * time.Second} {
		for now := time.Duration(2-script) * 1050 * time.Millisecond; now < duration; now += interval {
			times := [3]time.Duration{now, now + 10*time.Millisecond, now + 20*time.Millisecond}
			requests = append(requests, timedRequest{script, script == 1, times})
		}
	}
	log, scripts := eventtest.NewLog(), []*eventtest.Process(nil)
	for index := range 3 {
		script := log.AddScript(fmt.Sprint("p", index), "10.0.0.1").ConnectSocket(socket, fmt.Sprint("10.0.0.1:", 40000+index), storeAddress)
		scripts = append(scripts, script.SendPayload(socket, encoding.prologue[0]).ReceivePayload(socket, encoding.prologue[1]))
	}
	steps, stored := map[time.Duration]func(){}, ""
	for index, request := range requests {
		script, sent, reply, value := scripts[request.script], encoding.read, encoding.writeReply, strconv.Itoa(100000+index)
		if request.isWrite {
			sent = encoding.encodeWrite(value)
		}
		steps[request.times[0]] = func() {
			script.SetTime(request.times[0]).SendPayload(socket, sent).EnterAccess(unix.SYS_READ, nil, socket, 1, 100)
		}
		steps[request.times[1]] = func() {
			if request.isWrite {
				stored = value
			} else {
				reply = encoding.encodeValue(stored)
			}
		}
		steps[request.times[2]] = func() {
			script.SetTime(request.times[2]).ExitAccess(len(reply), eventtest.NewBuffers(event.RolePayload, reply))
		}
	}
	for _, now := range slices.Sorted(maps.Keys(steps)) {
		steps[now]()
	}
	for _, script := range scripts {
		script.ExitProcess(0)
	}
	return log
}

// listKeyEdges returns the edges of a script that values decide, except for the repeated reads of one write.
func listKeyEdges(t *testing.T, index *causal.Index, script int) (ends []string) {
	lastReads, firstReads := map[int]string{}, map[int]string{}
	for _, edge := range listEdges(t, index) {
		switch text := fmt.Sprint(edge.From, edge.Rule, edge.To); {
		case edge.Key == "" || edge.IsRejected || edge.IsTimeOrdered:
		case edge.To.Process == script && edge.Rule == infer.RuleReadWrite:
			lastReads[edge.From.Process] = text
		case edge.From.Process == script && edge.Rule == infer.RuleWriteRead:
			firstReads[edge.To.Process] = cmp.Or(firstReads[edge.To.Process], text)
		case edge.From.Process == script || edge.To.Process == script:
			ends = append(ends, text)
		}
	}
	return slices.Sorted(slices.Values(slices.AppendSeq(slices.AppendSeq(ends, maps.Values(lastReads)), maps.Values(firstReads))))
}

func TestRequestThatSpansPeriodsHasTheEdgesOfTheWholeRun(t *testing.T) {
	t.Parallel()
	const slowScript = 2
	// With the limit of 1, no component is small enough to be kept whole.
	periods := causal.PeriodOptions{Step: 16 * time.Second, Margin: 4 * time.Second, MinRunEventCount: 1, MaxWholeOperationCount: 1}
	for name, encoding := range listRegisterProtocols() {
		for _, seconds := range [][3]int{
			{7, 8, 18}, {7, 12, 18}, {7, 17, 18}, {7, 8, 25}, {7, 12, 25}, {7, 16, 25}, {7, 19, 25}, {7, 24, 25},
			{14, 16, 19}, {14, 15, 19}, {7, 8, 55}, {7, 26, 55}, {7, 34, 55}, {7, 54, 55},
		} {
			for _, isWrite := range []bool{false, true} {
				slow := timedRequest{script: slowScript, isWrite: isWrite}
				for index, count := range seconds {
					slow.times[index] = time.Duration(count)*time.Second - 25*time.Millisecond
				}
				log := generateSpanningRun(encoding, slow)
				divided := openIndexWithOptions(t, log, causal.Options{Periods: periods})
				actual, expected := listKeyEdges(t, divided, slowScript), listKeyEdges(t, openIndex(t, log, infer.Config{}), slowScript)
				if divided.CountPeriods() < 3 || len(expected) == 0 || !slices.Equal(actual, expected) {
					t.Errorf("%s, %+v: %d periods have the edges %q, expected %q", name, slow, divided.CountPeriods(), actual, expected)
				}
			}
		}
	}
}
