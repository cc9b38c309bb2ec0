package causal_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
)

const brokerHost = "10.0.0.100"

func (c client) connectToBroker(socket, port int) {
	c.scenario.portCount++
	c.ConnectSocket(socket, fmt.Sprintf("%s:%d", c.Script.Host, 40000+c.scenario.portCount), fmt.Sprint(brokerHost, ":", port))
}

func (c client) addSend(name string, milliseconds, socket int, payload string) {
	c.SetTime(time.Second+time.Duration(milliseconds)*time.Millisecond).SendPayload(socket, payload)
	c.scenario.nameAccess(name, c.Process)
}

func (c client) addReceive(name string, milliseconds, socket int, payload string) {
	c.SetTime(time.Second+time.Duration(milliseconds)*time.Millisecond).ReceivePayload(socket, payload)
	c.scenario.nameAccess(name, c.Process)
}

// addHandshake exchanges the words that every ZeroMQ connection starts with, within 4 ms.
func (c client) addHandshake(start, socket int, ownType, peerType string) {
	c.addSend("", start, socket, "\x03")
	c.addReceive("", start+1, socket, "\x01NULL")
	c.addSend("", start+2, socket, "\x01NULL\x05READY\x04"+ownType)
	c.addReceive("", start+3, socket, "\x05READY\x04"+peerType)
}

// requireGated fails unless the gates keep the second access of each pair from returning before the first is entered.
func (s *scenario) requireGated(t *testing.T, pairs ...[2]string) {
	t.Helper()
	ids, edges := map[string]causal.AccessID{}, listEdges(t, openIndex(t, s.Log, s.config))
	for process := range s.ListProcesses() {
		for _, current := range readAllEvents(t, s.Log, process) {
			id := causal.AccessID{Process: process, Number: current.Access}
			ids[s.names[id.Format(s.ListProcesses())]] = id
		}
	}
	for _, pair := range pairs {
		from, to := ids[pair[0]], ids[pair[1]]
		// heldPositions has the first event of each process that follows from, as twice its access plus its phase.
		heldPositions := map[int]uint64{from.Process: 2 * from.Number}
		isHeld := func(process int, position uint64) bool {
			return heldPositions[process] != 0 && heldPositions[process] <= position
		}
		for hasGrown := true; hasGrown; {
			hasGrown = false
			for _, edge := range edges {
				gate := 2*edge.GateAccess + uint64(edge.GatePhase)
				if edge.GateAccess != 0 && isHeld(edge.From.Process, 2*edge.From.Number) && !isHeld(edge.To.Process, gate) {
					heldPositions[edge.To.Process], hasGrown = gate, true
				}
			}
		}
		if !isHeld(to.Process, 2*to.Number+1) {
			t.Errorf("%s can return before %s is entered", pair[1], pair[0])
		}
	}
}

func TestJobThroughABrokerWithFourPortsKeepsItsOrder(t *testing.T) {
	for _, payloads := range [][2]string{{"job 20270108001", "job 20270108001"}, {"\xff\x01", "\xfe\x02"}} {
		s := newScenario()
		minion, submitter := client{s.AddScript("minion", "10.0.0.1"), s}, client{s.AddScript("client", "10.0.0.1"), s}
		for socket := 3; socket <= 4; socket++ {
			minion.connectToBroker(socket, 7000+socket)
			submitter.connectToBroker(socket, 7010+socket)
		}
		minion.addHandshake(0, 3, "PULL", "PUSH")
		minion.addHandshake(5, 4, "PUSH", "PULL")
		submitter.addHandshake(100, 3, "PUSH", "PULL")
		submitter.addSend("submit", 110, 3, payloads[0])
		minion.addReceive("receive", 111, 3, payloads[1])
		minion.addSend("publish", 112, 4, "result")
		submitter.addHandshake(200, 4, "SUB", "PUB")
		submitter.addSend("subscribe", 210, 4, "SUBSCRIBE")
		s.requireGated(t, [2]string{"submit", "receive"}, [2]string{"publish", "subscribe"})
		if rejectedCount := openIndex(t, s.Log, s.config).CountRejected(); rejectedCount > 0 {
			t.Errorf("%d edges are rejected, expected none", rejectedCount)
		}
	}
}

// The broker's handshake arrives first, so the job looks like the reply to the worker's handshake.
func TestWordsOfAHandshakeDisplaceNoEdgeOfAJob(t *testing.T) {
	s := newScenario()
	minion, submitter := s.addClient("minion", "10.0.0.1", brokerHost+":7000"), s.addClient("client", "10.0.0.1", "10.0.0.101:7000")
	minion.addSend("ready", 0, storeSocket, "\x05READY\x04PULL")
	submitter.addHandshake(100, storeSocket, "PUSH", "PULL")
	submitter.addSend("submit", 110, storeSocket, "job 20270108001")
	minion.addReceive("receive", 111, storeSocket, "job 20270108001")
	s.requireOrder(t, "submit -> ready")
	s.requireGated(t, [2]string{"submit", "receive"})
}

// Each script publishes and subscribes, with or without acknowledgements, readable payloads and a second port.
func TestNoMessageOfAnUndecodedBrokerIsReceivedBeforeItIsSent(t *testing.T) {
	const publishSocket, subscribeSocket = 3, 4
	for seed := range uint64(64) {
		s, random := newScenario(), rand.New(rand.NewPCG(seed, 0))
		isAcknowledged, isReadable := seed&1 != 0, seed&2 != 0
		var clients []client
		for index := range 3 {
			added := client{s.AddScript(fmt.Sprint("script", index), "10.0.0.1"), s}
			added.connectToBroker(publishSocket, 7000)
			added.connectToBroker(subscribeSocket, 7000+int(seed&4))
			clients = append(clients, added)
		}
		for index, subscriber := range clients {
			subscriber.addHandshake(5*index, subscribeSocket, "SUBSCRIBE", "SUBSCRIBED")
		}
		var pairs [][2]string
		for number := range 20 {
			publish, payload, now := fmt.Sprintf("publish %d of seed %d", number, seed), "\xff\xfe", 20+10*number
			if isReadable {
				payload = fmt.Sprint("\x01message-", random.IntN(12))
			}
			publisher := clients[random.IntN(len(clients))]
			publisher.addSend(publish, now, publishSocket, payload)
			for index, subscriber := range clients {
				if delivery := fmt.Sprintf("delivery %d to %d", number, index); random.IntN(2) == 0 {
					subscriber.addReceive(delivery, now+1+index, subscribeSocket, payload)
					pairs = append(pairs, [2]string{publish, delivery})
				}
			}
			if isAcknowledged {
				publisher.addReceive("", now+5, publishSocket, "\x06")
			}
		}
		s.requireGated(t, pairs...)
	}
}

func TestBlockedUndecodedReplyFollowsTheRequestThatMayHaveEndedIt(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", brokerHost+":7000"), s.addClient("q", "10.0.0.1", brokerHost+":7000")
	p.addSend("reserve", 0, storeSocket, "\xff\x01")
	q.addExchange("put", 100, 103, "\xff\x02", "\xff\x03")
	p.addReceive("job", 101, storeSocket, "\xff\x04")
	s.requireGated(t, [2]string{"put", "job"})
}

func TestUnansweredReadLiesWithinTheReadThatKeptTheServerBusy(t *testing.T) {
	for _, test := range []struct{ slow, reply, unanswered string }{
		{encodeCommands("GET large"), encodeBulk("v"), encodeCommands("GET small")},
		{encodeCommands("GET large"), encodeBulk("v"), encodeCommands("PING")},
		{"GET /report HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n", "GET /health HTTP/1.1\r\n\r\n"},
	} {
		s := newScenario()
		p, q, _ := s.addClients()
		p.addSend("slow", 0, storeSocket, test.slow)
		q.addSend(test.unanswered, 100, storeSocket, test.unanswered)
		p.addReceive("reply", 5000, storeSocket, test.reply)
		s.requireGated(t, [2]string{"slow", test.unanswered}, [2]string{test.unanswered, "reply"})
	}
}

// The configured edge is wrong. It has a higher confidence than the guess that the two statements conflict.
func TestCycleKeepsTheEdgeThatRecordedTimesGive(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("first", 0, "UPDATE jobs SET v = 5 WHERE id = 1", "")
	q.addStatement("second", 20, "UPDATE ports SET v = 5 WHERE id = 1", "")
	trueEdge, processes := s.findEdge(t, "first", "second"), s.ListProcesses()
	secondReply := causal.AccessID{Process: trueEdge.To.Process, Number: trueEdge.To.Number + 1}
	for _, source := range []causal.AccessID{trueEdge.To, secondReply} {
		s.config.Edges = []infer.EdgeConfig{{Run: testRun, From: source.Format(processes), To: trueEdge.From.Format(processes)}}
		if edge := s.findEdge(t, "first", "second"); edge.IsRejected || edge.Confidence != infer.Guess ||
			edge.GatePhase != causal.PhaseEntry {
			t.Errorf("the edge is %+v, expected a guess that holds the entry of its send", edge)
		}
	}
}

// The deliveries belong to one request, which is decoded only when the subscriber ends.
func TestLongRunKeepsTheOrderOfUndecodedMessages(t *testing.T) {
	const messageCount = 40
	s := newScenario()
	publisher, subscriber := s.addClient("publisher", "10.0.0.1", brokerHost+":7000"),
		s.addClient("subscriber", "10.0.0.1", brokerHost+":7001")
	subscriber.addHandshake(0, storeSocket, "SUB", "PUB")
	for number := 1; number <= messageCount; number++ {
		publisher.addSend("", 50*number, storeSocket, "\xff\xfe")
		subscriber.addReceive("", 50*number+5, storeSocket, "\xff\xfe")
	}
	periods := causal.PeriodOptions{Step: 200 * time.Millisecond, Margin: 100 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}
	deliveryCount := 0
	for _, edge := range listEdges(t, openIndexWithOptions(t, s.Log, causal.Options{Periods: periods})) {
		if edge.Rule == infer.RuleSendDelivery && edge.GateAccess == edge.To.Number {
			deliveryCount++
		}
	}
	if deliveryCount != messageCount {
		t.Errorf("%d deliveries wait for their sends, expected %d", deliveryCount, messageCount)
	}
}

func TestLogoutsAreNotOrdered(t *testing.T) {
	s := newScenario()
	for index, name := range []string{"p", "q"} {
		session := s.addSQLClient(name)
		session.duration = 100
		session.addStatement("", 200*index, "SELECT v FROM ports WHERE id = 1", "0")
		session.addSend("", 200*index+150, storeSocket, encodePostgresMessage("X", ""))
	}
	s.requireEdges(t)
}

// Both scripts strictly alternate between sends and receives, so each delivery looks like the prompt reply to an acknowledgement.
func TestDeliveryAfterAnAcknowledgementFollowsItsPublish(t *testing.T) {
	for _, port := range []string{":7000", ":7001"} {
		s := newScenario()
		consumer, publisher := s.addClient("consumer", "10.0.0.1", brokerHost+":7000"), s.addClient("publisher", "10.0.0.1", brokerHost+port)
		consumer.addSend("", 0, storeSocket, "\xff\x01")
		publisher.addExchange("publish", 2, 12, "\xff\x02", "\xff\x03")
		consumer.addReceive("delivery", 10, storeSocket, "\xff\x04")
		publisher.addExchange("queued", 20, 25, "\xff\x02", "\xff\x03")
		consumer.addSend("", 30, storeSocket, "\xff\x01")
		consumer.addReceive("dequeued", 35, storeSocket, "\xff\x04")
		s.requireGated(t, [2]string{"publish", "delivery"}, [2]string{"queued", "dequeued"})
	}
}

func TestDeliveryFollowsThePublishesOfManyScripts(t *testing.T) {
	const publisherCount = 40
	s := newScenario()
	var pairs [][2]string
	for index := range publisherCount {
		name := fmt.Sprint("publisher", index)
		s.addClient(name, "10.0.0.1", brokerHost+":7000").addExchange(name, 2*index, 200, "\xff\x02", "\xff\x03")
		pairs = append(pairs, [2]string{name, "delivery"})
	}
	consumer := s.addClient("consumer", "10.0.0.1", brokerHost+":7001")
	consumer.addSend("", 0, storeSocket, "\xff\x01")
	consumer.addReceive("delivery", 100, storeSocket, "\xff\x04")
	s.requireGated(t, pairs...)
}
