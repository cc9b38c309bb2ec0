package live

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// recordedSession adds the statements that it executes to a log.
type recordedSession struct {
	*sqltest.Client
	process *eventtest.Process
}

func addSession(t *testing.T, server *sqltest.Server, log *eventtest.Log, name string) recordedSession {
	session := recordedSession{server.Connect(t), addClient(log, name)}
	addTimedExchange(session.process, session.Handshake, -2, -1)
	return session
}

func (s recordedSession) addStatement(start, end int, text string) {
	s.SendStatement(text)
	addTimedExchange(s.process, s.ReadReply(), start, end)
}

const resetRacks = "DROP TABLE IF EXISTS devices; CREATE TABLE devices (id serial PRIMARY KEY, rack int UNIQUE)"

func requireRackID(t *testing.T, session *sqltest.Client, rack, expectedID string) {
	t.Helper()
	if summary := session.RequireStatement("SELECT id FROM devices WHERE rack = " + rack).Summary; !strings.HasSuffix(summary, `["`+expectedID+`"]`) {
		t.Errorf("%s, expected the ID %s", summary, expectedID)
	}
}

func TestIDsAfterACanceledStatement(t *testing.T) {
	t.Parallel()
	const slowInsert, quickInsert, next = "INSERT INTO devices (rack) VALUES (length(pg_sleep(600)::text))", "INSERT INTO devices (rack) VALUES (7)", "INSERT INTO devices (rack) VALUES (0)"
	const bulkInsert, query = "INSERT INTO devices (rack) SELECT generate_series(1, 100)", "SELECT id FROM devices"
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	administrator := server.Connect(t)
	administrator.RequireStatement("CREATE FUNCTION add_device() RETURNS void LANGUAGE plpgsql AS $$BEGIN " + slowInsert + "; END$$")
	administrator.RequireStatement("CREATE FUNCTION add_rack() RETURNS void LANGUAGE plpgsql AS $$BEGIN " + quickInsert + "; END$$")
	administrator.RequireStatement("CREATE FUNCTION add_first_rack() RETURNS int LANGUAGE plpgsql AS $$BEGIN " + next + "; RETURN lastval(); END$$")
	administrator.RequireStatement("CREATE FUNCTION add_explicit_rack() RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO devices VALUES (2, 0); END$$; CREATE TABLE racks (number int)")
	for _, test := range []struct {
		name, canceled, nextID string
		later                  []string
		isReproduced           bool
	}{
		{"slow row", slowInsert, "2", []string{next}, true},
		{"function", "SELECT add_device()", "2", []string{next}, true},
		// A function that waited for a table lock has drawn no ID, and one that waited for a row has. Only a later reply tells which.
		{"function at a table lock", "SELECT add_rack()", "1", []string{next, query}, true},
		{"function at a row lock", "SELECT add_rack()", "2", []string{next, query}, true},
		{"function and a shown ID", "SELECT add_rack()", "2", []string{next + " RETURNING id"}, true},
		{"function and no shown ID", "SELECT add_rack()", "2", []string{next}, false},
		{"second function and no shown ID", "SELECT add_rack()", "2", []string{"SELECT add_rack()"}, false},
		{"second function and a query", "SELECT add_rack()", "2", []string{"SELECT add_first_rack() > 0", query}, true},
		{"second function returns ID 1", "SELECT add_rack()", "1", []string{"SELECT add_first_rack()"}, true},
		{"second function returns ID 2", "SELECT add_rack()", "2", []string{"SELECT add_first_rack()"}, true},
		{"second function returns a count", "SELECT add_rack()", "2", []string{"SELECT sign(add_first_rack())::int"}, false},
		{"maximum shows ID 1", "SELECT add_rack()", "1", []string{next, "SELECT max(id) FROM devices"}, true},
		{"maximum shows ID 2", "SELECT add_rack()", "2", []string{next, "SELECT max(id) FROM devices"}, true},
		{"function and no generated ID", "SELECT add_rack()", "2", []string{"INSERT INTO racks VALUES (1)", "SELECT add_explicit_rack()"}, true},
		{"unrecorded row lock", quickInsert, "2", []string{next, query}, true},
		{"unrecorded table lock", quickInsert, "1", []string{next, query}, true},
		{"bulk and a shown ID", bulkInsert, "40", []string{next + " RETURNING id"}, true},
		{"bulk and an absent ID", bulkInsert, "3", []string{next, "SELECT count(*) FROM devices WHERE id = 1"}, false},
		{"bulk and no shown ID", bulkInsert, "40", []string{next}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			log := eventtest.NewLog()
			administrator.RequireStatement(resetRacks + "; SELECT setval('devices_id_seq', " + test.nextID + ", false)")
			writer := addSession(t, server, log, "writer")
			addTimedExchange(writer.process, newFailedExchange(server, test.canceled, "57014", 'I'), 4, 3000)
			addCancellation(log)
			for index, text := range test.later {
				writer.addStatement(4000+2*index, 4001+2*index, text)
			}
			administrator.RequireStatement(resetRacks)
			if requireVerdict(t, log, server.Address, test.isReproduced); test.isReproduced {
				requireRackID(t, administrator, "0", test.nextID)
			}
		})
	}
}

// Two inserts wait for the holder, and the second wins. A third overtakes both.
func TestWaitingInsertsKeepTheirIDs(t *testing.T) {
	for protocolName, drawID := range map[string]string{sqltest.PostgreSQL: "SELECT setval('devices_id_seq', ID, false)", sqltest.MySQL: "SET insert_id = ID"} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			const insert = "INSERT INTO devices (rack) VALUES (7)"
			server := sqltest.StartServer(t, protocolName)
			administrator := server.Connect(t)
			for _, isKilled := range []bool{false, true} {
				log := eventtest.NewLog()
				administrator.RequireStatement(resetRacks)
				holder := addSession(t, server, log, "holder")
				holder.addStatement(0, 1, "BEGIN")
				if holder.addStatement(2, 3, insert); isKilled {
					holder.Close()
					holder.process.SetTime(1001 * time.Second).EndProcess(9)
				} else {
					holder.addStatement(500, 501, "ROLLBACK")
				}
				for _, statement := range []struct {
					id, text   string
					start, end int
				}{{"4", "INSERT INTO devices (rack) VALUES (8)", 300, 301}, {"3", insert, 200, 502}, {"2", insert, 100, 503}, {"5", "INSERT INTO devices (rack) VALUES (9)", 600, 601}} {
					session := addSession(t, server, log, "writer"+statement.id)
					session.RequireStatement(strings.Replace(drawID, "ID", statement.id, 1))
					session.addStatement(statement.start, statement.end, statement.text)
				}
				administrator.RequireStatement(resetRacks)
				requireVerdict(t, log, server.Address, true)
				for rack, id := range map[string]string{"7": "3", "8": "4", "9": "5"} {
					requireRackID(t, administrator, rack, id)
				}
			}
		})
	}
}

func TestCanceledBatchKeepsItsCompleteStatements(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	for _, test := range []struct{ before, complete, after string }{
		{"BEGIN", "SAVEPOINT s", "ROLLBACK TO s"},
		{"BEGIN", "UPDATE ports SET vlan = 7; SAVEPOINT s", "ROLLBACK TO s"},
		{"SELECT 1", "BEGIN", "SELECT 1"},
		{"BEGIN", "UPDATE ports SET vlan = length(';'); COMMIT", "SELECT 1"},
	} {
		t.Run(test.complete, func(t *testing.T) {
			log := eventtest.NewLog()
			client := addSession(t, server, log, "client")
			client.RequireStatement(resetPorts)
			client.addStatement(0, 1, test.before)
			client.SendStatement(test.complete + "; SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(600)")
			addTimedExchange(client.process, sqltest.Exchange{Sent: server.Protocol.Trials.EncodeStatement(test.complete + "; SELECT pg_sleep(600)"), Reply: client.ReadReply().Reply}, 2, 10)
			addCancellation(log)
			client.addStatement(11, 12, test.after)
			client.addStatement(13, 14, "COMMIT")
			client.addStatement(15, 16, "SELECT sum(vlan) FROM ports")
			client.RequireStatement(resetPorts)
			requireVerdict(t, log, server.Address, true)
		})
	}
}

func TestEndedSessionKeepsItsLocksForTheirObservers(t *testing.T) {
	t.Parallel()
	const lockRow, tryRow = "SELECT id FROM ports WHERE id = 1 FOR UPDATE", "SELECT id FROM ports WHERE id = 1 FOR UPDATE NOWAIT"
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	for name, statements := range map[string][]string{
		"idle timeout": {lockRow, tryRow},
		"cursor":       {lockRow, "BEGIN", "DECLARE pending CURSOR FOR SELECT id FROM ports ORDER BY id FOR UPDATE SKIP LOCKED", "FETCH 1 FROM pending", "COMMIT"},
		"predicate":    {"UPDATE ports SET vlan = 5 WHERE vlan + 0 = 1", "INSERT INTO ports (id, vlan) VALUES (3, 3)", tryRow},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			holder, observer := addSession(t, server, log, "holder"), addSession(t, server, log, "observer")
			observer.RequireStatement(resetPorts)
			holder.addStatement(0, 1, "BEGIN")
			holder.addStatement(2, 3, statements[0])
			for index, text := range statements[1:] {
				observer.addStatement(10+2*index, 11+2*index, text)
			}
			holder.Close()
			observer.addStatement(100, 200, "UPDATE ports SET vlan = 9 WHERE vlan + 0 = 1")
			if name == "idle timeout" {
				reply, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", Code: "25P03"}).Encode(nil)
				addTimedExchange(holder.process, sqltest.Exchange{Sent: server.Protocol.Trials.EncodeStatement("COMMIT"), Reply: reply}, 300, 301)
			}
			holder.process.SetTime(1001 * time.Second).EndProcess(9)
			observer.RequireStatement(resetPorts)
			requireVerdict(t, log, server.Address, true)
		})
	}
}

func TestCanceledWaitTakesNoAdvisoryLock(t *testing.T) {
	t.Parallel()
	server, log := sqltest.StartServer(t, sqltest.PostgreSQL), eventtest.NewLog()
	client := addSession(t, server, log, "client")
	client.RequireStatement(resetRacks + "; CREATE FUNCTION get_key() RETURNS int RETURN 7")
	addTimedExchange(client.process, newFailedExchange(server, "SELECT pg_advisory_lock(get_key())", "57014", 'I'), 2, 10)
	addCancellation(log)
	client.addStatement(11, 12, "SELECT pg_advisory_unlock(7)")
	requireVerdict(t, log, server.Address, true)
}

func TestOvertakenInsertOfSeveralRowsDrawsLast(t *testing.T) {
	t.Parallel()
	server, log := sqltest.StartServer(t, sqltest.MySQL), eventtest.NewLog()
	slow, quick := addSession(t, server, log, "slow"), addSession(t, server, log, "quick")
	quick.RequireStatement(resetRacks)
	quick.addStatement(10, 11, "INSERT INTO devices (rack) VALUES (1), (2)")
	slow.addStatement(0, 100, "INSERT INTO devices (rack) VALUES (3), (4)")
	quick.RequireStatement(resetRacks)
	if divergence, counts := runSequencer(t, newOptions(t, log, server.Address, 0, 1), func([]*step) {}); divergence != nil {
		t.Errorf("divergence %+v after %d restarts, expected none", divergence, counts.RestartCount)
	}
}

// Both calls waited for the table lock of an unrecorded session, and the third returns its ID.
func TestFunctionConfirmsItsIDAfterTwoCancellations(t *testing.T) {
	t.Parallel()
	const call = "SELECT add_rack()"
	server, log := sqltest.StartServer(t, sqltest.PostgreSQL), eventtest.NewLog()
	client := addSession(t, server, log, "client")
	client.RequireStatement(resetRacks + "; CREATE FUNCTION add_rack() RETURNS int LANGUAGE sql AS 'INSERT INTO devices (rack) VALUES (7) RETURNING id'")
	for range 2 {
		addTimedExchange(client.process, newFailedExchange(server, call, "57014", 'I'), 2, 3000)
	}
	addCancellation(log)
	client.addStatement(4000, 4001, call)
	client.RequireStatement(resetRacks)
	result, _, err := simulateReplay(t, newOptions(t, log, server.Address, 0))
	if requireNoError(t, err); result.Divergence != nil {
		err = result.Divergence
	}
	knownissue.ExpectFailure(t, "live-shown-id-diverges", "the row may get another ID", err)
}

// The function had drawn an ID of audit and none of devices. A reply that depends on the first says nothing about the second.
func TestIDOfOneTableDoesNotConfirmAnother(t *testing.T) {
	t.Parallel()
	const resetTables = resetRacks + "; DROP TABLE IF EXISTS audit; CREATE TABLE audit (id serial PRIMARY KEY)"
	server, log := sqltest.StartServer(t, sqltest.PostgreSQL), eventtest.NewLog()
	administrator := server.Connect(t)
	administrator.RequireStatement(resetTables + "; SELECT nextval('audit_id_seq')")
	administrator.RequireStatement("CREATE FUNCTION add_both() RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit DEFAULT VALUES; INSERT INTO devices (rack) VALUES (7); END$$")
	client := addSession(t, server, log, "client")
	addTimedExchange(client.process, newFailedExchange(server, "SELECT add_both()", "57014", 'I'), 4, 3000)
	addCancellation(log)
	for index, text := range []string{"INSERT INTO audit DEFAULT VALUES", "INSERT INTO devices (rack) VALUES (0)", "SELECT max(id), (SELECT count(*) FROM devices) FROM audit", "SELECT * FROM audit"} {
		client.addStatement(4000+2*index, 4001+2*index, text)
	}
	administrator.RequireStatement(resetTables)
	requireVerdict(t, log, server.Address, false)
}

// The function had drawn ID 1, so the next row got ID 2. The replay either gives it that ID too, or diverges.
func TestOnlyADrawnIDOfTheGeneratedColumnConfirms(t *testing.T) {
	t.Parallel()
	const insert = "INSERT INTO devices (rack, rack_id) VALUES (0, 1)"
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	administrator := server.Connect(t)
	administrator.RequireStatement("CREATE FUNCTION add_rack() RETURNS void LANGUAGE plpgsql AS " +
		"$$BEGIN INSERT INTO devices (rack) VALUES (7); END$$")
	for _, test := range []struct {
		name, column string
		statements   []string
		isReproduced bool
	}{
		{"older row", "id", []string{"SELECT id, rack FROM devices WHERE id = 1000"}, false},
		{"foreign key", "id", []string{"SELECT rack FROM devices WHERE rack_id = 1"}, false},
		{"explicit ID", "id", []string{"INSERT INTO devices (id, rack) VALUES (500, 5)"}, false},
		{"neighboring row", "id", []string{"INSERT INTO devices (rack) VALUES (1)", "SELECT id FROM devices WHERE id = 2"}, false},
		{"returned ID", "id", []string{"SELECT id FROM devices WHERE rack = 0"}, true},
		{"other column name", "ticket", []string{"SELECT ticket FROM devices WHERE rack = 0"}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			resetTable := "DROP TABLE IF EXISTS devices; CREATE TABLE devices (" + test.column + " serial PRIMARY KEY, rack int, rack_id int);" +
				"INSERT INTO devices VALUES (1000, 9)"
			administrator.RequireStatement(resetTable + "; SELECT nextval('devices_" + test.column + "_seq')")
			log := eventtest.NewLog()
			client := addSession(t, server, log, "client")
			addTimedExchange(client.process, newFailedExchange(server, "SELECT add_rack()", "57014", 'I'), 4, 3000)
			addCancellation(log)
			for index, text := range append([]string{insert}, test.statements...) {
				client.addStatement(4000+2*index, 4001+2*index, text)
			}
			const query = "SELECT * FROM devices WHERE rack = 0"
			expected := administrator.RequireStatement(query).Summary
			administrator.RequireStatement(resetTable)
			requireVerdict(t, log, server.Address, test.isReproduced)
			if actual := administrator.RequireStatement(query).Summary; test.isReproduced && actual != expected {
				t.Errorf("%s, expected %s", actual, expected)
			}
		})
	}
}
