package live

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
)

func TestLostUpdateRecursForEverySelection(t *testing.T) {
	scratch := startRedis(t)
	for _, selected := range [][]int{{0, 1, 2}, {0, 1}, {0}, {1}, {2}} {
		options := newOptions(t, newLostUpdateLog(), string(scratch), selected...)
		for range 10 {
			scratch.runCommand(t, "FLUSHALL")
			requireReproduced(t, options, 5)
			if table := scratch.runCommand(t, "GET table"); table != "globex" {
				t.Fatalf("with the processes %v the table is %q, expected globex", selected, table)
			}
		}
	}
}

func TestDifferentReplyIsDivergence(t *testing.T) {
	scratch := startRedis(t)
	scratch.runCommand(t, "SET table seeded")
	result, _, err := simulateReplay(t, newOptions(t, newLostUpdateLog(), string(scratch), 2))
	requireNoError(t, err)
	const replyAccess = 5 // after execve, socket, connect and sendto
	if divergence := result.Divergence; divergence == nil || divergence.Access != replyAccess ||
		divergence.ExpectedText != "GET table -> nil" || !strings.HasPrefix(divergence.Reason, `GET table -> "seeded"`) {
		t.Fatalf("divergence is %#v", divergence)
	}
	if table := scratch.runCommand(t, "GET table"); table != "seeded" {
		t.Errorf("a request after the divergence was forwarded: the table is %q", table)
	}
}

func TestBlockingPopAndSubscriptionWaitForTheirCounterparts(t *testing.T) {
	log := eventtest.NewLog()
	consumer, subscriber, producer := addClient(log, "consumer"), addClient(log, "subscriber"), addClient(log, "producer")
	consumer.SendPayload(socketDescriptor, encodeCommand("BLPOP jobs 0"))
	addCommand(subscriber, "SUBSCRIBE news", "*3\r\n$9\r\nsubscribe\r\n$4\r\nnews\r\n:1")
	addCommand(producer, "RPUSH jobs first", ":1")
	consumer.ReceivePayload(socketDescriptor, encodeCommand("jobs first"))
	addCommand(producer, "PUBLISH news done", ":1")
	subscriber.ReceivePayload(socketDescriptor, encodeCommand("message news done"))
	consumer.SendPayload(socketDescriptor, encodeCommand("BLPOP jobs 0")).EndProcess(9)
	subscriber.ExitProcess(0)
	producer.ExitProcess(0)
	scratch := startRedis(t)
	options := newOptions(t, log, string(scratch), 0, 1, 2)
	for range 20 {
		requireReproduced(t, options, 5)
	}
}

// The subscriber leaves once it has the message, so the scratch service must have published it by then.
// The second subscriber only closes its connection, which the scratch service sees at the end of the replay.
func TestSubscribersLeaveAfterTheirMessage(t *testing.T) {
	for repeatCount := range 2 { // if the message is repeated, no edge leads from its publish to the unsubscribe
		log := eventtest.NewLog()
		first, second, producer := addClient(log, "first"), addClient(log, "second"), addClient(log, "producer")
		for _, subscriber := range []*eventtest.Process{first, second} {
			addCommand(subscriber, "SUBSCRIBE news", "*3\r\n$9\r\nsubscribe\r\n$4\r\nnews\r\n:1")
		}
		for range repeatCount {
			addCommand(producer, "PUBLISH news early", ":2")
			first.ReceivePayload(socketDescriptor, encodeCommand("message news early"))
			second.ReceivePayload(socketDescriptor, encodeCommand("message news early"))
		}
		producer.SendPayload(socketDescriptor, encodeCommand("BLPOP empty 0.05")+encodeCommand("PUBLISH news early"))
		second.ReceivePayload(socketDescriptor, encodeCommand("message news early")).ExitProcess(0)
		first.ReceivePayload(socketDescriptor, encodeCommand("message news early"))
		addCommand(first, "UNSUBSCRIBE", "*3\r\n$11\r\nunsubscribe\r\n$4\r\nnews\r\n:0")
		first.ExitProcess(0)
		producer.SetTime(time.Hour).ReceivePayload(socketDescriptor, "*-1\r\n:2\r\n") // the times suggest that it published last
		addCommand(producer, "PUBLISH news late", ":0")
		producer.ExitProcess(0)
		requireReproduced(t, newOptions(t, log, string(startRedis(t)), 1), 6+repeatCount)
	}
}

func TestProcessesThatShareAConnectionShareItsSession(t *testing.T) {
	log := eventtest.NewLog()
	shell := addClient(log, "shell")
	addCommand(shell, "SELECT 1", "+OK")
	subshell := shell.ForkChild()
	addCommand(subshell, "SET table acme", "+OK")
	shell.WaitChild(subshell.ExitProcess(0))
	addCommand(shell, "GET table", encodeBulk("acme"))
	shell.ExitProcess(0)
	requireReproduced(t, newOptions(t, log, string(startRedis(t)), 0), 3)
}

func TestResultsOfTransactionAreComparedByCommand(t *testing.T) {
	log := newExchangeLog("", encodeCommand("MULTI"), "+OK\r\n", encodeCommand("SETEX key 1000 value"), "+QUEUED\r\n",
		encodeCommand("PTTL key"), "+QUEUED\r\n", encodeCommand("EXEC"), "*2\r\n+OK\r\n:7\r\n")
	requireReproduced(t, newOptions(t, log, string(startRedis(t)), 0), 1) // the transaction is forwarded as a whole
}

// Otherwise the next replay against the same scratch service could count a subscriber of this one.
func TestFinishWaitsUntilSubscriptionsHaveEnded(t *testing.T) {
	const confirmation = "*3\r\n$9\r\nsubscribe\r\n$4\r\nnews\r\n:1\r\n"
	var hasEnded atomic.Bool
	scratch := startServer(t, func(connection net.Conn) {
		_, _ = io.WriteString(connection, confirmation)
		_, _ = io.Copy(io.Discard, connection)
		time.Sleep(50 * time.Millisecond) // a busy server notices the close late
		hasEnded.Store(true)
	})
	if requireReproduced(t, newOptions(t, newExchangeLog("", encodeCommand("SUBSCRIBE news"), confirmation), scratch, 0), 1); !hasEnded.Load() {
		t.Error("Finish returned before the scratch service had ended the subscription")
	}
}

// Clients read, write and increment a few keys, and their requests overlap.
func TestRandomHistoriesReproduce(t *testing.T) {
	scratch := startRedis(t)
	for seed := range uint64(20) {
		log, requestCount := newRandomLog(rand.New(rand.NewPCG(seed, 0)))
		scratch.runCommand(t, "FLUSHALL")
		t.Run(fmt.Sprint(seed), func(t *testing.T) { requireReproduced(t, newOptions(t, log, string(scratch), 0, 1), requestCount) })
	}
}

func newRandomLog(random *rand.Rand) (*eventtest.Log, int) {
	const clientCount, requestCount = 4, 200
	log, values, counter := eventtest.NewLog(), map[string]string{}, 0
	var clients []*eventtest.Process
	for index := range clientCount {
		clients = append(clients, addClient(log, fmt.Sprint("client", index)))
	}
	pendingReplies := make([]string, clientCount)
	receiveReply := func(index int) {
		if pendingReplies[index] != "" {
			clients[index].ReceivePayload(socketDescriptor, pendingReplies[index]+"\r\n")
		}
	}
	for requestIndex := range requestCount {
		index, key := random.IntN(clientCount), fmt.Sprint("key", random.IntN(3))
		receiveReply(index)
		command, reply := "GET "+key, "$-1"
		switch choice := random.IntN(4); {
		case choice == 0:
			values[key] = fmt.Sprint("value", requestIndex)
			command, reply = "SET "+key+" "+values[key], "+OK"
		case choice == 1:
			counter++
			command, reply = "INCR counter", fmt.Sprint(":", counter)
		case values[key] != "":
			reply = encodeBulk(values[key])
		}
		clients[index].SendPayload(socketDescriptor, encodeCommand(command))
		pendingReplies[index] = reply
	}
	for index, client := range clients {
		receiveReply(index)
		client.ExitProcess(0)
	}
	return log, requestCount
}

// The replies are random, so no order explains them and inference makes cycles. The scratch
// service repeats each client's recorded replies, so only a deadlock could keep a request back.
func TestImpossibleHistoriesEnd(t *testing.T) {
	const clientCount, requestCount = 4, 120
	rejectedCount := 0
	for seed := range uint64(100) {
		random, log := rand.New(rand.NewPCG(seed, 1)), eventtest.NewLog()
		var clients []*eventtest.Process
		var commands, replies [clientCount][]string
		addRequest := func(index int, command, reply string) {
			commands[index], replies[index] = append(commands[index], encodeCommand(command)), append(replies[index], reply+"\r\n")
			clients[index].SendPayload(socketDescriptor, encodeCommand(command))
		}
		receiveReplies := func(index, receivedCount int) {
			if pending := strings.Join(replies[index][receivedCount:], ""); pending != "" {
				clients[index].ReceivePayload(socketDescriptor, pending)
			}
		}
		for index := range clientCount {
			clients = append(clients, addClient(log, fmt.Sprint("client", index)))
			addRequest(index, fmt.Sprint("ECHO ", index), "+OK")
		}
		var receivedCounts [clientCount]int
		for requestIndex := range requestCount {
			index, key, observed := random.IntN(clientCount), random.IntN(2), random.IntN(requestCount)
			if isPipelined := random.IntN(3) == 0; !isPipelined {
				receiveReplies(index, receivedCounts[index])
				receivedCounts[index] = len(replies[index])
			}
			choices := [][2]string{
				{fmt.Sprint("SET key", key, " ", requestIndex), "+OK"}, {fmt.Sprint("GET key", key), encodeBulk(fmt.Sprint(observed))},
				{"INCR counter", fmt.Sprint(":", observed)}, {fmt.Sprint("RPUSH queue ", requestIndex), ":1"},
				{"BLPOP queue 0", strings.TrimSpace(encodeCommand(fmt.Sprint("queue ", observed)))},
			}
			choice := choices[random.IntN(len(choices))]
			addRequest(index, choice[0], choice[1])
		}
		for index, client := range clients {
			receiveReplies(index, receivedCounts[index])
			client.ExitProcess(0)
		}
		scratch := startServer(t, func(connection net.Conn) {
			first := make([]byte, len(commands[0][0]))
			_, _ = io.ReadFull(connection, first)
			index := slices.IndexFunc(commands[:], func(sent []string) bool { return sent[0] == string(first) })
			for requestIndex, reply := range replies[index] {
				if requestIndex > 0 {
					_, _ = io.CopyN(io.Discard, connection, int64(len(commands[index][requestIndex])))
				}
				_, _ = io.WriteString(connection, reply)
			}
		})
		options := newOptions(t, log, scratch, 0)
		requireReproduced(t, options, clientCount+requestCount)
		rejected, err := options.Index.ListRejected(options.Index.CountRejected())
		requireNoError(t, err)
		rejectedCount += len(rejected)
	}
	if rejectedCount == 0 {
		t.Error("no history had a cycle")
	}
	t.Logf("%d edges were rejected", rejectedCount)
}

// startServer serves each connection with handle.
func startServer(t *testing.T, handle func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				handle(connection)
			}()
		}
	}()
	return listener.Addr().String()
}

func newExchangeLog(greeting string, payloads ...string) *eventtest.Log {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	if greeting != "" {
		client.ReceivePayload(socketDescriptor, greeting)
	}
	for index := 0; index < len(payloads); index += 2 {
		client.SendPayload(socketDescriptor, payloads[index]).ReceivePayload(socketDescriptor, payloads[index+1])
	}
	client.ExitProcess(0)
	return log
}

func TestOpaqueRepliesAreComparedByteForByte(t *testing.T) {
	scratch := startServer(t, func(connection net.Conn) {
		_, _ = io.Copy(connection, io.MultiReader(strings.NewReader("router> "), connection))
	})
	requireReproduced(t, newOptions(t, newExchangeLog("router> ", "show a\n", "show a\n", "show b\n", "show b\n"), scratch, 0), 2)
	result, forwardedCount, err := simulateReplay(t, newOptions(t, newExchangeLog("router> ", "show a\n", "show a\n", "show b\n", "up\n"), scratch, 0))
	if err != nil || forwardedCount != 1 || result.Divergence == nil || result.Divergence.ExpectedText != `show b\n -> up\n` {
		t.Fatalf("forwarded %d requests; error %v; divergence %#v", forwardedCount, err, result.Divergence)
	}
}

func TestHTTPRepliesAreComparedWithoutHeaders(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, `{"b": 2, "a": 1}`) }))
	defer server.Close()
	log := newExchangeLog("", "GET /port HTTP/1.0\r\n\r\n", "HTTP/1.0 200 OK\r\nDate: yesterday\r\n\r\n"+`{"a":1,"b":2}`)
	requireReproduced(t, newOptions(t, log, server.Listener.Addr().String(), 0), 1)
}

func TestMissingReplyIsDivergence(t *testing.T) {
	for expected, handle := range map[string]func(net.Conn){
		"no complete reply within": func(connection net.Conn) { _, _ = io.Copy(io.Discard, connection) },
		"no complete reply: ":      func(net.Conn) {},
	} {
		options := newOptions(t, newLostUpdateLog(), startServer(t, handle), 0)
		if strings.HasSuffix(expected, "within") {
			options.ReplyTimeout = time.Millisecond
		}
		if result, _, err := simulateReplay(t, options); err != nil || result.Divergence == nil || !strings.HasPrefix(result.Divergence.Reason, expected) {
			t.Errorf("error %v; divergence %#v, expected %q", err, result.Divergence, expected)
		}
	}
}
