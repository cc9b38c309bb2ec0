package causal_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/testbed/knownissue"
)

// describeEdgeKeys returns each edge as "FROM -> TO RULE KEY". It adds no digest, since the index of an open bug is wrong.
func (s *scenario) describeEdgeKeys(t *testing.T) (lines []string) {
	processes := s.ListProcesses()
	for _, edge := range listEdges(t, openIndex(t, s.Log, s.config)) {
		lines = append(lines, fmt.Sprintf("%s -> %s %s %s", s.names[edge.From.Format(processes)], s.names[edge.To.Format(processes)], edge.Rule, edge.Key))
	}
	return lines
}

// The read starts and ends before the commit does, but overlaps it and returns its value.
func TestReadFollowsTheWriteOfItsCitextKey(t *testing.T) {
	checkOrder := func(readKey string) error {
		s := newScenario()
		p, q := s.addSQLClient("p"), s.addSQLClient("q")
		p.addStatement("begin", 0, "BEGIN", "")
		p.addStatement("update", 10, "UPDATE hosts SET v = 4711 WHERE id = 'Core'", "")
		q.addStatement("read", 20, "SELECT v FROM hosts WHERE id = '"+readKey+"'", "4711")
		p.addStatement("commit", 22, "COMMIT", "")
		edges := s.describeEdgeKeys(t)
		if !slices.ContainsFunc(edges, func(edge string) bool { return strings.HasPrefix(edge, "commit -> read ") }) {
			return fmt.Errorf("the edges are %q, expected one from the commit to the read", edges)
		}
		return nil
	}
	if err := checkOrder("Core"); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "citext-spellings-are-two-keys", "expected one from the commit", checkOrder("core"))
}

// With innodb_rollback_on_timeout, error 1205 ends the transaction, as the status flags of the next reply show.
func TestTransactionThatALockTimeoutRollsBackWritesNoRow(t *testing.T) {
	const (
		capabilities                = "\x01\x82"
		idleOK, transactionOK       = "\x00\x01\x00\x02\x00\x00\x00", "\x00\x01\x00\x03\x00\x00\x00"
		deadlockError, timeoutError = "\xff\xbd\x04#40001Deadlock found", "\xff\xb5\x04#HY000Lock wait timeout exceeded"
	)
	encodePacket := func(sequenceNumber byte, payload string) string {
		return string([]byte{byte(len(payload)), 0, 0, sequenceNumber}) + payload
	}
	checkRollback := func(errorReply string) error {
		s, start := newScenario(), 0
		p, q, _ := s.addClients()
		for _, current := range []client{p, q} {
			current.ReceivePayload(storeSocket, encodePacket(0, "\x0a8.0\x00"+strings.Repeat("\x00", 13)+capabilities+strings.Repeat("\x00", 16)))
			current.addExchange("", -20, -10, encodePacket(1, capabilities+strings.Repeat("\x00", 30)+"fleet\x00\x00"), encodePacket(2, idleOK))
		}
		addQuery := func(sender client, name, text, reply string) {
			sender.addExchange(name, start, start+5, encodePacket(0, "\x03"+text), encodePacket(1, reply))
			start += 10
		}
		addQuery(p, "begin", "BEGIN", transactionOK)
		addQuery(p, "update", "UPDATE t SET v = 5 WHERE id = 1", transactionOK)
		addQuery(p, "failure", "UPDATE t SET v = 6 WHERE id = 2", errorReply)
		addQuery(p, "later", "UPDATE u SET v = 7 WHERE id = 3", idleOK)
		addQuery(q, "delete", "DELETE FROM t WHERE id = 1", idleOK)
		edges := s.describeEdgeKeys(t)
		if slices.ContainsFunc(edges, func(edge string) bool { return strings.HasPrefix(edge, "later -> delete write_write .t:id=1") }) {
			return fmt.Errorf("the edges are %q: the later statement commits the update", edges)
		}
		return nil
	}
	for _, errorReply := range []string{deadlockError, timeoutError} {
		if err := checkRollback(errorReply); err != nil {
			t.Error(err)
		}
	}
}

func TestClosedConnectionsToARecordedServerNeedNoMemory(t *testing.T) {
	const connectionCount, maxSizePerConnection = 2000, 300
	measureScan := func(count int) int64 {
		s, client, server := newScriptPair()
		server.ListenSocket(3, listenAddress)
		for index := range count {
			address := fmt.Sprint("10.0.0.1:", 10000+index)
			client.ConnectSocket(3, address, listenAddress).SendPayload(3, "ping")
			server.AcceptConnection(3, 4, listenAddress, address).ReceivePayload(4, "ping").SendPayload(4, "pong").CloseDescriptor(4)
			client.ReceivePayload(3, "pong").CloseDescriptor(3)
		}
		heapSizes := map[string]int64{}
		openIndexWithOptions(t, s.Log, causal.Options{CacheDirectory: t.TempDir(), MemoryBudget: 1, OnStage: func(stage string) {
			runtime.GC() // a sync.Pool needs two cycles
			heapSizes[stage] = measureHeap()
		}})
		runtime.KeepAlive(s)
		return heapSizes["match"] - heapSizes["scan"]
	}
	var err error
	if size := (measureScan(3*connectionCount) - measureScan(connectionCount)) / (2 * connectionCount); size > maxSizePerConnection {
		err = fmt.Errorf("each closed connection takes %d bytes, expected at most %d", size, maxSizePerConnection)
	}
	knownissue.ExpectFailure(t, "index-keeps-served-connections", "each closed connection takes", err)
}

// Five clients make a request every 2 ms together, and the clocks of their hosts differ by 63 ms.
func TestSearchOrdersAQueueAtALargeClockError(t *testing.T) {
	load := listDividedWorkloads()["long queues"]
	load.clockError = maxClockError
	var err error
	if violations := compareDivision(t, load, 2, false); len(violations) > 0 {
		err = fmt.Errorf("the periods have %q", violations)
	}
	knownissue.ExpectFailure(t, "large-clock-error-defeats-search", "likely edges that are not enforced", err)
}

func TestQueueKeepsItsOrderBesideAStack(t *testing.T) {
	stack := dividedWorkload{isCoupled: true, commands: []string{"RPUSH 0 ELEMENT", "RPUSH 0 ELEMENT", "RPOP 0"}}
	knownissue.ExpectFailure(t, "stack-reverses-other-queues", "received before their push", checkRelay(t, stack, 5))
}
