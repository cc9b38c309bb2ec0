package live

import (
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// timedStatement is a statement of one client, with the times in milliseconds that the log gives it.
type timedStatement struct {
	client     int
	text       string
	start, end int
	// waits means that the next statement is executed while this one waits for a lock.
	waits bool
	// isUnrecorded leaves the statement out of the log.
	isUnrecorded bool
}

type databaseCase struct {
	name, protocolName string // of the only protocol, if any
	// statements are in their true order. Where they overlap, the times suggest another.
	statements    []timedStatement
	injectedCount int
}

var databaseCases = []databaseCase{
	{name: "a count that saw a later-looking write", statements: []timedStatement{
		{client: 0, text: "UPDATE ports SET vlan = 7 WHERE id = 1", start: 8, end: 30}, {client: 1, text: "SELECT count(*) FROM ports WHERE vlan = 7", start: 5, end: 10}}},
	{name: "a count that missed an earlier-looking write", statements: []timedStatement{
		{client: 1, text: "SELECT count(*) FROM ports WHERE vlan = 7", start: 8, end: 30}, {client: 0, text: "UPDATE ports SET vlan = 7 WHERE id = 1", start: 5, end: 10}}},
	{name: "a write that is undone", statements: []timedStatement{
		{client: 0, text: "UPDATE ports SET vlan = 2 WHERE vlan + 0 = 1", start: 8, end: 30}, {client: 1, text: "UPDATE ports SET vlan = vlan + 5 WHERE vlan + 0 = 2", start: 5, end: 10},
		{client: 1, text: "SELECT sum(vlan) FROM ports", start: 40, end: 41}}},
	{name: "a snapshot whose age a later query shows", statements: []timedStatement{
		{client: 1, text: "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ", start: 1, end: 2}, {client: 1, text: "BEGIN", start: 2, end: 3},
		{client: 1, text: "SELECT count(*) FROM ports", start: 8, end: 30}, {client: 0, text: "UPDATE ports SET vlan = 7 WHERE id = 1", start: 5, end: 10},
		{client: 1, text: "SELECT sum(vlan) FROM ports", start: 40, end: 41}, {client: 1, text: "COMMIT", start: 42, end: 43}}, protocolName: sqltest.MySQL},
	{name: "a snapshot that is older than a lock wait", protocolName: sqltest.PostgreSQL, statements: []timedStatement{
		{client: 0, text: "BEGIN; UPDATE ports SET vlan = 7 WHERE id = 1", start: 1, end: 2}, {client: 1, text: "BEGIN ISOLATION LEVEL REPEATABLE READ", start: 3, end: 4},
		{client: 1, text: "UPDATE ports SET vlan = 8 WHERE id = 1", start: 5, end: 30, waits: true}, {client: 0, text: "COMMIT", start: 20, end: 21},
		{client: 1, text: "ROLLBACK", start: 31, end: 32}}},
	{name: "a wait that misses a new row", protocolName: sqltest.PostgreSQL, statements: []timedStatement{
		{client: 0, text: "BEGIN; DELETE FROM ports WHERE id = 1; INSERT INTO ports VALUES (1, 1)", start: 1, end: 2},
		{client: 1, text: "UPDATE ports SET vlan = 8 WHERE id = 1", start: 5, end: 30, waits: true}, {client: 0, text: "COMMIT", start: 20, end: 21}}},
	{name: "a lock that is not free", statements: []timedStatement{
		{client: 0, text: "BEGIN", start: 1, end: 2}, {client: 0, text: "UPDATE ports SET vlan = 7 WHERE id = 1", start: 3, end: 4},
		{client: 1, text: "SELECT vlan FROM ports WHERE id = 1 FOR UPDATE NOWAIT", start: 8, end: 30}, {client: 0, text: "COMMIT", start: 5, end: 10}}},
	{name: "a deadlock with a statement that holds one of its rows", protocolName: sqltest.PostgreSQL, injectedCount: 1, statements: []timedStatement{
		{client: 0, text: "SET deadlock_timeout = '1min'; BEGIN", start: 1, end: 2}, {client: 1, text: "SET deadlock_timeout = 1; BEGIN", start: 1, end: 2},
		{client: 1, text: "UPDATE ports SET vlan = 8 WHERE id = 2", start: 3, end: 4}, {client: 0, text: "UPDATE ports SET vlan = 7 WHERE id IN (1, 2)", start: 5, end: 30, waits: true},
		{client: 1, text: "UPDATE ports SET vlan = 8 WHERE id = 1", start: 10, end: 20}, {client: 1, text: "ROLLBACK", start: 21, end: 22}, {client: 0, text: "COMMIT", start: 31, end: 32}}},
	{name: "write skew", protocolName: sqltest.PostgreSQL, injectedCount: 1, statements: []timedStatement{
		{client: 0, text: "BEGIN ISOLATION LEVEL SERIALIZABLE", start: 1, end: 2}, {client: 1, text: "BEGIN ISOLATION LEVEL SERIALIZABLE", start: 1, end: 2},
		{client: 0, text: "SELECT sum(vlan) FROM ports", start: 3, end: 4}, {client: 1, text: "SELECT sum(vlan) FROM ports", start: 3, end: 4},
		{client: 0, text: "UPDATE ports SET vlan = 0 WHERE id = 1", start: 5, end: 6}, {client: 1, text: "UPDATE ports SET vlan = 0 WHERE id = 2", start: 5, end: 6},
		{client: 0, text: "COMMIT", start: 7, end: 8}, {client: 1, text: "COMMIT", start: 9, end: 10}, {client: 1, text: "SELECT sum(vlan) FROM ports", start: 11, end: 12}}},
}

const resetPorts = "DROP TABLE IF EXISTS ports; CREATE TABLE ports (id int PRIMARY KEY, vlan int); INSERT INTO ports VALUES (1, 1), (2, 2)"

func addTimedExchange(client *eventtest.Process, exchange sqltest.Exchange, startMilliseconds, endMilliseconds int) {
	const base = 1000 * time.Second
	start, end := base+time.Duration(startMilliseconds)*time.Millisecond, base+time.Duration(endMilliseconds)*time.Millisecond
	if exchange.Greeting != nil {
		client.ReceivePayload(socketDescriptor, string(exchange.Greeting)).SetInterval(start-2, start-1)
	}
	client.SendPayload(socketDescriptor, string(exchange.Sent)).SetInterval(start, start+1).ReceivePayload(socketDescriptor, string(exchange.Reply)).SetInterval(start+2, end)
}

// recordStatements executes the statements for two clients, and then restores the table.
func recordStatements(t *testing.T, server *sqltest.Server, statements []timedStatement) *eventtest.Log {
	log, administrator := eventtest.NewLog(), server.Connect(t)
	administrator.RequireStatement(resetPorts)
	clients, processes := []*sqltest.Client{server.Connect(t), server.Connect(t)}, []*eventtest.Process{addClient(log, "first"), addClient(log, "second")}
	for index, client := range clients {
		addTimedExchange(processes[index], client.Handshake, -2, -1)
	}
	for index, statement := range statements {
		if clients[statement.client].SendStatement(statement.text); statement.waits {
			for strings.HasSuffix(administrator.RequireStatement("SELECT count(*) FROM pg_locks WHERE NOT granted").Summary, `["0"]`) {
				time.Sleep(time.Millisecond)
			}
			continue
		}
		if exchange := clients[statement.client].ReadReply(); !statement.isUnrecorded {
			addTimedExchange(processes[statement.client], exchange, statement.start, statement.end)
		}
		if waiter := statements[max(index-1, 0)]; waiter.waits {
			addTimedExchange(processes[waiter.client], clients[waiter.client].ReadReply(), waiter.start, waiter.end)
		}
	}
	administrator.RequireStatement(resetPorts)
	return log
}

func TestDatabaseDecidesOverlaps(t *testing.T) {
	for _, protocolName := range []string{sqltest.PostgreSQL, sqltest.MySQL} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			server := sqltest.StartServer(t, protocolName)
			for _, current := range databaseCases {
				if current.protocolName == "" || current.protocolName == protocolName {
					t.Run(current.name, func(t *testing.T) {
						options := newOptions(t, recordStatements(t, server, current.statements), server.Address, 0, 1)
						requireReproduced(t, options, 2+len(current.statements)-current.injectedCount)
					})
				}
			}
			t.Run("requests that did not overlap keep their order", func(t *testing.T) {
				log := recordStatements(t, server, []timedStatement{{client: 0, text: "UPDATE ports SET vlan = 7 WHERE id = 1", start: 20, end: 30},
					{client: 1, text: "SELECT count(*) FROM ports WHERE vlan = 7", start: 5, end: 10}})
				if result, _, err := simulateReplay(t, newOptions(t, log, server.Address, 0, 1)); err != nil || result.Divergence == nil {
					t.Errorf("the error is %v, expected a divergence", err)
				}
			})
		})
	}
}

// MariaDB numbers the statements of a connection on from those of an earlier one.
func TestPreparedStatementsGetTheIDsOfTheScratchServer(t *testing.T) {
	t.Parallel()
	server, log := sqltest.StartServer(t, sqltest.MySQL), eventtest.NewLog()
	client, process := server.Connect(t), addClient(log, "client")
	addTimedExchange(process, client.Handshake, 0, 1)
	const prepare, idOffset = "\x09\x00\x00\x00\x16SELECT 7", 5
	var prepared sqltest.Exchange
	for range 3 { // the log has only the last
		client.SendBytes([]byte(prepare))
		prepared = client.ReadReply()
	}
	addTimedExchange(process, prepared, 2, 3)
	client.SendBytes([]byte("\x0a\x00\x00\x00\x17" + string(prepared.Reply[idOffset:idOffset+4]) + "\x00\x01\x00\x00\x00"))
	executed := client.ReadReply()
	if addTimedExchange(process, executed, 4, 5); executed.IsFailed {
		t.Fatal(executed.Summary)
	}
	requireReproduced(t, newOptions(t, log, server.Address, 0), 3)
}

func newTimedStep(startSeconds, endSeconds int64) *step {
	created := &step{effect: &effect{hasReply: true, recordedDuration: time.Duration(endSeconds-startSeconds) * time.Second}}
	created.SendTime = time.Unix(startSeconds, 0)
	return created
}

func TestGuessAdmitsNoLaterRequestOfTheSameHost(t *testing.T) {
	due, long, later := newTimedStep(1, 3), newTimedStep(2, 9), newTimedStep(7, 8)
	long.predecessors = []*step{later}
	created := &sequencer{standIn: &StandIn{summaries: []event.Process{{Script: &event.Script{}}}}, pass: pass{bySendTime: []*step{due, long, later}, byReplyTime: []*step{due, later, long}}}
	if created.admitSteps(); !due.isAdmitted || !long.isAdmitted || later.isAdmitted {
		t.Errorf("%d steps are admitted, expected the 2 that were sent before the first reply", len(created.admitted))
	}
}

func TestAwaitedLockIsNotGivenToALaterStatement(t *testing.T) {
	blocked, commit, rival := newTimedStep(1, 6), newTimedStep(4, 5), newTimedStep(2, 7)
	blocked.triedVersion, blocked.wouldWait, rival.statement.mayWait, commit.predecessors = 1, true, true, []*step{rival}
	created := &sequencer{pass: pass{version: 1, admitted: []*step{commit, blocked, rival}}}
	if next, _ := created.selectStep(); next != commit {
		t.Errorf("the next step was sent at %v, expected the commit", next.SendTime)
	}
}

func TestWriteOfTheRecordedValueIsPreferredLast(t *testing.T) {
	newAccess := func(kind protocol.Kind, value string) *step {
		operations := []protocol.Operation{{Kind: kind, Key: []byte("id=1"), Field: []byte("vlan"), Value: protocol.NewValue([]byte(value))}}
		return &step{effect: &effect{statement: statementInfo{footprints: operations, writes: operations}}}
	}
	source, other, reader := newAccess(protocol.KindWrite, "7"), newAccess(protocol.KindWrite, "8"), newAccess(protocol.KindRead, "7")
	if !overwritesRecordedValue(other, source, reader) || overwritesRecordedValue(source, other, reader) {
		t.Error("expected that only the write of 8 overwrites the recorded value 7")
	}
}

func TestRepeatedPassWaitsForTheSameTimeouts(t *testing.T) {
	for _, recordedCount := range []int{0, 1} {
		waiter, next := newTimedStep(1, 9), newTimedStep(2, 3)
		waiter.isWaiting, next.isDone = true, true
		created := &sequencer{standIn: &StandIn{lifetime: t.Context()}, results: make(chan trialResult, 1), pass: pass{waitingCount: 1, waitingTrialCount: 1}}
		created.results <- trialResult{step: waiter, err: errWouldWait}
		if requireNoError(t, created.repeatActions([]action{{step: next, waitingTrialCount: recordedCount}})); created.waitingTrialCount != recordedCount {
			t.Errorf("%d trials wait, expected %d as in the first pass", created.waitingTrialCount, recordedCount)
		}
	}
}
