package live

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
)

func newFailedExchange(server *sqltest.Server, text, code string, status byte) sqltest.Exchange {
	reply, _ := (&pgproto3.ErrorResponse{Severity: "ERROR", Code: code}).Encode(nil)
	reply, _ = (&pgproto3.ReadyForQuery{TxStatus: status}).Encode(reply)
	return sqltest.Exchange{Sent: server.Protocol.Trials.EncodeStatement(text), Reply: reply}
}

// addCancellation adds a cancel request at 5 ms.
func addCancellation(log *eventtest.Log) {
	const cancelRequest, start = "\x00\x00\x00\x10\x04\xd2\x16\x2e\x00\x00\x00\x01\x00\x00\x00\x01", 1000*time.Second + 5*time.Millisecond
	addClient(log, "canceler").SendPayload(socketDescriptor, cancelRequest).SetInterval(start, start+1)
}

func TestCanceledProcedureIsDivergence(t *testing.T) {
	t.Parallel()
	server, log := sqltest.StartServer(t, sqltest.PostgreSQL), eventtest.NewLog()
	caller := addClient(log, "caller")
	addTimedExchange(caller, server.Connect(t).Handshake, 0, 1)
	addTimedExchange(caller, newFailedExchange(server, "CALL migrate_ports()", "57014", 'I'), 2, 10)
	addCancellation(log)
	requireVerdict(t, log, server.Address, false)
}

func TestCanceledInsertDrawsItsID(t *testing.T) {
	t.Parallel()
	const resetDevices, insert = "DROP TABLE IF EXISTS devices; CREATE TABLE devices (id serial, rack int UNIQUE)", "INSERT INTO devices (rack) VALUES (7)"
	server, log := sqltest.StartServer(t, sqltest.PostgreSQL), eventtest.NewLog()
	holder, waiter, session := addClient(log, "holder"), addClient(log, "waiter"), server.Connect(t)
	session.RequireStatement(resetDevices)
	addTimedExchange(holder, session.Handshake, 0, 1)
	addTimedExchange(waiter, session.Handshake, 0, 1)
	addTimedExchange(holder, session.RequireStatement("BEGIN; "+insert), 2, 3)
	addTimedExchange(waiter, newFailedExchange(server, insert, "57014", 'I'), 4, 10)
	addCancellation(log)
	addTimedExchange(holder, session.RequireStatement("COMMIT"), 20, 21)
	session.RequireStatement("SELECT nextval('devices_id_seq')")
	addTimedExchange(waiter, session.RequireStatement("INSERT INTO devices (rack) VALUES (8)"), 30, 31)
	addTimedExchange(waiter, session.RequireStatement("SELECT max(id) FROM devices"), 32, 33)
	session.RequireStatement(resetDevices)
	requireVerdict(t, log, server.Address, true)
}

// The death of the holder is recorded after the reply of the statement that waited for it.
func TestKilledHolderReleasesItsLockForAWaiter(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	for holding, waiting := range map[string]string{
		"ALTER TABLE devices ADD site int":                   "SELECT count(*) FROM devices",
		"INSERT INTO devices (id, rack) VALUES (1, 7)":       "INSERT INTO devices (id, rack) VALUES (2, 7)",
		"INSERT INTO devices (rack) VALUES (7) RETURNING id": "INSERT INTO devices (rack) VALUES (7) RETURNING id",
	} {
		t.Run(waiting, func(t *testing.T) {
			const resetDevices = "DROP TABLE IF EXISTS devices; CREATE TABLE devices (id serial PRIMARY KEY, rack int UNIQUE)"
			log, first, second := eventtest.NewLog(), server.Connect(t), server.Connect(t)
			holder, waiter := addClient(log, "holder"), addClient(log, "waiter")
			second.RequireStatement(resetDevices)
			addTimedExchange(holder, first.Handshake, 0, 1)
			addTimedExchange(waiter, second.Handshake, 0, 1)
			addTimedExchange(holder, first.RequireStatement("BEGIN"), 2, 3)
			addTimedExchange(holder, first.RequireStatement(holding), 4, 5)
			first.Close()
			addTimedExchange(waiter, second.RequireStatement(waiting), 10, 30)
			holder.SetTime(1001 * time.Second).EndProcess(9)
			second.RequireStatement(resetDevices)
			requireVerdict(t, log, server.Address, true)
		})
	}
}

func TestPlainQueryIsARivalInADeadlock(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	server.Connect(t).RequireStatement("CREATE TABLE links (id int)")
	log := recordStatements(t, server, []timedStatement{
		{client: 0, text: "SET deadlock_timeout = '1min'", isUnrecorded: true}, {client: 1, text: "SET deadlock_timeout = 1", isUnrecorded: true},
		{client: 0, text: "BEGIN", start: 1, end: 2}, {client: 1, text: "BEGIN", start: 1, end: 2},
		{client: 0, text: "SELECT count(*) FROM links", start: 3, end: 4}, {client: 1, text: "ALTER TABLE ports ADD mtu int", start: 5, end: 6},
		{client: 0, text: "SELECT count(*) FROM ports", start: 15, end: 30, waits: true}, {client: 1, text: "ALTER TABLE links ADD mtu int", start: 7, end: 20},
		{client: 1, text: "ROLLBACK", start: 21, end: 22}, {client: 0, text: "COMMIT", start: 31, end: 32}})
	requireVerdict(t, log, server.Address, true)
}

func TestExpiryOfARenamedKeyExplainsAFailedExec(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	addTimedCommand(client, 1000, "SET staged 1 EX 5", "+OK")
	addTimedCommand(client, 1001, "RENAME staged lease", "+OK")
	addTimedCommand(client, 1003, "WATCH lease", "+OK")
	addTimedCommand(client, 1010, "MULTI", "+OK")
	addTimedCommand(client, 1011, "DEL lease", "+QUEUED")
	addTimedCommand(client, 1012, "EXEC", "*-1")
	requireVerdict(t, log, string(startRedis(t)), true)
}

func TestOnlyObserversOfLocksDelayAKilledSession(t *testing.T) {
	for text, test := range map[string]struct {
		statement statementInfo
		expected  bool
	}{
		"INSERT INTO ip_blocks (vlan) VALUES (7)":                   {statementInfo{isUndoable: true, usesSequence: true}, false},
		"INSERT INTO ports (vlan) VALUES (7)":                       {statementInfo{isUndoable: true, usesSequence: true, isFailed: true, rejection: protocol.RejectionDuplicate}, false},
		"INSERT INTO ports (vlan) VALUES (8)":                       {statementInfo{isUndoable: true, usesSequence: true, isFailed: true, rejection: protocol.RejectionLocked}, true},
		"INSERT INTO done SELECT * FROM jobs FOR SHARE SKIP LOCKED": {statementInfo{isUndoable: true, usesSequence: true, action: protocol.ActionSkipLocked}, true},
		"UPDATE clocks SET drift = 0":                               {statementInfo{isUndoable: true}, false},
	} {
		if actual := (&effect{summary: text, statement: test.statement}).mayObserveLock(); actual != test.expected {
			t.Errorf("mayObserveLock of %s is %t, expected %t", text, actual, test.expected)
		}
	}
}
