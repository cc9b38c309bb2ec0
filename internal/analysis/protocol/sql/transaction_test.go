package sql_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/mysql"
	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/testbed/knownissue"
)

const (
	transactionSchema = `CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE u (id int PRIMARY KEY, v int); CREATE TABLE plain (id int) ENGINE = MyISAM;
INSERT INTO t VALUES (1, 0); INSERT INTO u VALUES (1, 0), (2, 0); INSERT INTO plain VALUES (1);
CREATE TABLE imports (id int); INSERT INTO imports VALUES (NULL); CREATE SEQUENCE numbers; CREATE DATABASE IF NOT EXISTS mysql; CREATE TABLE mysql.statistics (id int)`
	updateRow = "UPDATE t SET v = 7 WHERE id = 1"
	selectRow = "SELECT v FROM t WHERE id = 1"

	begin   = "BEGIN; " + updateRow + "; "
	release = "; SELECT RELEASE_LOCK('a'); other resumes"
	timeout = "other BEGIN; other UPDATE u SET v = 1 WHERE id = 1; SET innodb_lock_wait_timeout = 0; " + updateRow + "; !UPDATE u SET v = 2 WHERE id = 1; "
)

// transactionCase has statements separated by "; ". One with the prefix "!" must fail, and one with "other " is sent by another session.
// "other waits" stands for startNamedLockWait, "other locks" requests the lock of the row of updateRow, and "other resumes" receives the reply to either.
type transactionCase struct {
	statements string
	// expectedWrite is the statement that has the write of updateRow, with the suffix " (uncertain)" if the replies leave it open.
	// The suffix " (possible)" stands for one of its PossibleOperations. A final ", rolled back" means that the server has not kept the write.
	expectedWrite string
}

// appendRowWrites appends text for each write of updateRow among its operations.
func appendRowWrites(writes []string, text string, operations []protocol.Operation) []string {
	for _, operation := range operations {
		if operation.Kind == protocol.KindWrite && string(operation.Namespace) == "fleet.t" && string(operation.Value.Bytes) == "7" {
			writes = append(writes, text+map[bool]string{true: " (uncertain)"}[operation.IsUncertain])
		}
	}
	return writes
}

// checkTransactionCase checks the decoded writes, and compares them with the row.
func checkTransactionCase(t *testing.T, server *sqltest.Server, current transactionCase) error {
	t.Helper()
	client, other := server.Connect(t), server.Connect(t)
	defer client.Close()
	defer other.Close()
	other.RequireStatement("UPDATE t SET v = 0")
	var writes []string
	for text := range strings.SplitSeq(current.statements, "; ") {
		if otherText, isOther := strings.CutPrefix(text, "other "); isOther {
			switch otherText {
			case "waits":
				startNamedLockWait(client, other)
			case "locks":
				other.SendStatement(selectRow + " FOR UPDATE")
			case "resumes":
				other.ReadReply()
			default:
				other.RequireStatement(otherText)
			}
			continue
		}
		exchange := runExpectedStatement(t, client, text)
		writes = appendRowWrites(appendRowWrites(writes, text, exchange.Operations), text+" (possible)", exchange.PossibleOperations)
	}
	row := other.RequireStatement("SELECT RELEASE_ALL_LOCKS(); UNLOCK TABLES; ROLLBACK; " + selectRow).Summary
	client.RequireStatement("SELECT RELEASE_ALL_LOCKS(); ROLLBACK")
	expectedWrite, isRolledBack := strings.CutSuffix(current.expectedWrite, ", rolled back")
	if strings.HasSuffix(row, `["7"]`) != (expectedWrite != "" && !isRolledBack) {
		t.Errorf("%s: %s contradicts the expected write %q", current.statements, row, current.expectedWrite)
	}
	if actual := strings.Join(writes, ", "); actual != expectedWrite {
		return fmt.Errorf("%s: the write belongs to %q, expected %q", current.statements, actual, expectedWrite)
	}
	return nil
}

// startNamedLockWait makes other hold the lock b, and wait for the lock a of client. A GET_LOCK of b by client is then a deadlock.
func startNamedLockWait(client, other *sqltest.Client) {
	client.RequireStatement("SELECT GET_LOCK('a', 600)")
	other.RequireStatement("SELECT GET_LOCK('b', 600)")
	other.SendStatement("SELECT GET_LOCK('a', 600)")
	for !strings.HasSuffix(client.RequireStatement("SELECT count(*) FROM information_schema.processlist WHERE state = 'User lock'").Summary, `["1"]`) {
		time.Sleep(time.Millisecond)
	}
}

func runExpectedStatement(t *testing.T, client *sqltest.Client, text string) sqltest.Exchange {
	t.Helper()
	failing, mustFail := strings.CutPrefix(text, "!")
	exchange := client.RunStatement(failing)
	if (exchange.ErrorClass != protocol.ErrorNone) != mustFail {
		t.Fatalf("%s, expected an error: %t", exchange.Summary, mustFail)
	}
	return exchange
}

func TestMariaDBWriteBelongsToTheStatementThatCommitsIt(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.MySQL, "--innodb-rollback-on-timeout")
	server.Connect(t).RequireStatement(transactionSchema)
	const (
		blockedCommit = "SET autocommit = 0, lock_wait_timeout = 0; " + updateRow + "; other FLUSH TABLES WITH READ LOCK; "
		// InnoDB rolls back the transaction with fewer changed rows, whichever request closes the cycle.
		rowDeadlock = "other BEGIN; other INSERT INTO u SELECT seq, 0 FROM seq_10_to_99; other UPDATE u SET v = v + 1 WHERE id = 1; other locks; "
	)
	for _, current := range []transactionCase{
		{begin + "DROP TEMPORARY TABLE IF EXISTS scratch; ROLLBACK", ""},
		{begin + "!DROP TEMPORARY TABLE scratch; ROLLBACK", ""},
		{begin + "DROP TEMPORARY SEQUENCE IF EXISTS scratch; COMMIT", "COMMIT"},
		{"PREPARE p FROM 'SELECT 1'; " + begin + "DROP PREPARE p; ROLLBACK", ""},
		{begin + "CREATE TEMPORARY TABLE scratch (id int); DROP TABLE scratch; ROLLBACK", "DROP TABLE scratch"},
		{begin + "!DROP TABLE missing; ROLLBACK", "!DROP TABLE missing"},
		{begin + "!SET DEFAULT ROLE missing; SELECT 1", "SELECT 1"},
		{begin + "!SET PASSWORD FOR missing = PASSWORD('a'); SELECT 1", "SELECT 1"},
		{begin + "!XA START 'a'; !XA COMMIT 'a'; COMMIT", "COMMIT"},
		{begin + "!INSERT INTO u VALUES (1, 0); SELECT 1; COMMIT", "COMMIT"},
		{begin + "!INSERT INTO u VALUES (1, 0); ANALYZE TABLE u", "ANALYZE TABLE u"},
		{"SET autocommit = 0; " + updateRow + "; !INSERT INTO u VALUES (1, 0); SET autocommit = 1", "SET autocommit = 1"},

		{"SET autocommit = 0; SAVEPOINT a; " + updateRow + "; ROLLBACK TO SAVEPOINT a; COMMIT", ""},
		{"SET autocommit = 0; SAVEPOINT a; SAVEPOINT b; ROLLBACK TO b; " + updateRow + "; ROLLBACK TO b; " + updateRow + "; ROLLBACK TO a; COMMIT", ""},
		{"SET autocommit = 0; SAVEPOINT a; " + updateRow + "; RELEASE SAVEPOINT a; COMMIT", "COMMIT"},
		{"BEGIN; CREATE TEMPORARY TABLE scratch (id int); SAVEPOINT a; " + updateRow + "; ROLLBACK TO a; COMMIT", "ROLLBACK TO a (possible), rolled back"},
		{"BEGIN; SAVEPOINT a; " + updateRow + "; UPDATE plain SET id = id + 1; ROLLBACK TO a; COMMIT", "ROLLBACK TO a (possible), rolled back"},
		{"SET NAMES utf8mb4; " + begin + "SAVEPOINT étape; ROLLBACK TO etape; COMMIT", "COMMIT (uncertain)"},
		{begin + "EXECUTE IMMEDIATE 'SAVEPOINT a'; ROLLBACK TO a; COMMIT", "COMMIT (uncertain)"},

		{begin + "other waits; !SELECT GET_LOCK('b', 600); COMMIT" + release, "COMMIT"},
		{"SET autocommit = 0; " + updateRow + "; other waits; !SELECT GET_LOCK('b', 600) FROM u" + release + "; COMMIT", "COMMIT"},
		{begin + "other waits; !SELECT GET_LOCK('b', 600) FROM u; COMMIT" + release, "COMMIT (possible)"},
		{begin + "other waits; !SELECT GET_LOCK('b', 600) FROM u; ROLLBACK" + release, ""},
		{begin + "other waits; !EXECUTE IMMEDIATE 'SELECT GET_LOCK(\"b\", 600)'" + release + "; COMMIT", "COMMIT (uncertain)"},

		{begin + rowDeadlock + "!EXECUTE IMMEDIATE 'UPDATE u SET v = 2 WHERE id = 1'; other resumes; BEGIN; COMMIT", "BEGIN (possible) (uncertain), rolled back"},
		{begin + rowDeadlock + "!EXECUTE IMMEDIATE 'UPDATE u SET v = 2 WHERE id = 1'; other resumes; COMMIT", "COMMIT (possible) (uncertain), rolled back"},
		{"SET autocommit = 0; " + updateRow + "; " + rowDeadlock + "!UPDATE u SET v = 2 WHERE id = 1; other resumes; SELECT LASTVAL(numbers); COMMIT", ""},
		{"SET autocommit = 0; " + updateRow + "; " + rowDeadlock + "!EXECUTE IMMEDIATE 'UPDATE u SET v = 2 WHERE id = 1'; other resumes; SELECT PREVIOUS VALUE FOR numbers; COMMIT", "COMMIT (possible) (uncertain), rolled back"},

		{"BEGIN; " + timeout + "SELECT 1", ""},
		{"BEGIN; " + timeout + "!SELECT v FROM missing; UPDATE u SET v = 3 WHERE id = 2", ""},
		{"BEGIN; " + timeout + "ROLLBACK", ""},
		{"SET autocommit = 0; " + timeout + "SHOW WARNINGS; COMMIT", ""},
		// The option does not apply to the lock of a table.
		{"other LOCK TABLES u WRITE; SET lock_wait_timeout = 0; " + begin + "!UPDATE u SET v = 2; SELECT 1; COMMIT", "COMMIT"},
		{"other LOCK TABLES u WRITE; SET lock_wait_timeout = 0; " + begin + "!UPDATE u SET v = 2; COMMIT", "COMMIT"},

		{blockedCommit + "!COMMIT; SELECT 1", ""},
		{blockedCommit + "!COMMIT; other UNLOCK TABLES; UPDATE u SET v = 1; COMMIT", ""},
		{blockedCommit + "!BEGIN; COMMIT", ""},
		{blockedCommit + "!SET autocommit = 1; COMMIT", ""},
	} {
		if err := checkTransactionCase(t, server, current); err != nil {
			t.Error(err)
		}
	}
}

func TestTransactionAfterAnErrorThatNoStatusFlagExplains(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.MySQL, "--innodb-rollback-on-timeout")
	server.Connect(t).RequireStatement(transactionSchema)
	t.Run("lock timeout", func(t *testing.T) {
		knownissue.ExpectFailure(t, "rollback-on-timeout-counts-as-commit", `belongs to "COMMIT", expected ""`, errors.Join(
			checkTransactionCase(t, server, transactionCase{"BEGIN; " + timeout + "COMMIT", ""}),
			checkTransactionCase(t, server, transactionCase{"SET autocommit = 0; " + timeout + "UPDATE u SET v = 4 WHERE id = 2; COMMIT", ""})))
	})
}

func TestMyISAMWriteSurvivesARollbackToASavepoint(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.MySQL)
	server.Connect(t).RequireStatement(transactionSchema + "; ALTER TABLE t ENGINE = MyISAM")
	for _, start := range []string{"BEGIN; SAVEPOINT a; ", "SET autocommit = 0; SAVEPOINT a; UPDATE u SET v = v + 1; "} {
		if err := checkTransactionCase(t, server, transactionCase{start + updateRow + "; ROLLBACK TO a; COMMIT", "ROLLBACK TO a (possible)"}); err != nil {
			t.Error(err)
		}
	}
}

// The replies are those of MariaDB 10.11 after SET GLOBAL read_only = 1, which does not apply to the privileged user of sqltest.
func TestTransactionOnAServerThatBecomesReadOnly(t *testing.T) {
	const (
		capabilities     = "\x01\x82"
		idleOK, updateOK = "\x00\x01\x00\x00\x00\x00\x00", "\x00\x01\x00\x01\x00\x00\x00\x28Rows matched: 1  Changed: 1  Warnings: 0"
		readOnlyError    = "\xff\x0a\x05#HY000The MariaDB server is running with the --read-only option so it cannot execute this statement"
	)
	encodePacket := func(sequenceNumber byte, payload string) []byte {
		return append([]byte{byte(len(payload)), 0, 0, sequenceNumber}, payload...)
	}
	for _, current := range []struct{ refused, last, expectedWrite string }{
		{"COMMIT", "SELECT 1", ""}, {"BEGIN", "COMMIT", ""}, {"SET autocommit = 1", "COMMIT", ""}, {"LOCK TABLES u READ", "COMMIT", ""},
		{"CREATE TABLE added (id int)", "ROLLBACK", ""}, {"CREATE TABLE added (id int)", "COMMIT", "COMMIT"},
	} {
		var text string
		var writes []string
		connection := decode.NewConnection(decode.Options{Protocol: &mysql.Protocol}, func(request *protocol.Request) {
			writes = appendRowWrites(writes, text, request.Operations)
		})
		connection.AddReceived(encodePacket(0, "\x0a10.11\x00"+strings.Repeat("\x00", 13)+capabilities+strings.Repeat("\x00", 16)), protocol.Tag{})
		connection.AddSent(encodePacket(1, "\x09\x82"+strings.Repeat("\x00", 30)+"fleet\x00\x00fleet\x00"), protocol.Tag{})
		connection.AddReceived(encodePacket(2, idleOK), protocol.Tag{})
		for _, exchange := range [][2]string{{updateRow, updateOK}, {current.refused, readOnlyError}, {current.last, idleOK}} {
			text = exchange[0]
			connection.AddSent(encodePacket(0, "\x03"+text), protocol.Tag{})
			connection.AddReceived(encodePacket(1, exchange[1]), protocol.Tag{})
		}
		if actual := strings.Join(writes, ", "); actual != current.expectedWrite {
			t.Errorf("after a refused %s and %s, the write belongs to %q, expected %q", current.refused, current.last, actual, current.expectedWrite)
		}
	}
}

func TestRolledBackInsertBatchFails(t *testing.T) {
	t.Parallel()
	client := sqltest.StartServer(t, sqltest.PostgreSQL).Connect(t)
	client.RequireStatement("CREATE TABLE ports (id serial PRIMARY KEY, name text UNIQUE)")
	const insert = "INSERT INTO ports (name) VALUES ('eth0')"
	batch := client.RunStatement(insert + "; " + insert)
	if !batch.IsFailed || !slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.Kind.IsMutation() }) {
		t.Errorf("%s has failed: %t, and the operations %v; expected a failure that has advanced the sequence", batch.Summary, batch.IsFailed, batch.Operations)
	}
	if batch = client.RunStatement("BEGIN; " + insert + "; COMMIT; " + insert); batch.IsFailed {
		t.Errorf("%s has failed, although it has committed a row", batch.Summary)
	}
}

// The server is the oracle: a read has the value of a later commit unless an earlier statement has taken the snapshot.
func TestInnoDBTakesTheSnapshotAtTheFirstRowAccess(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.MySQL)
	client, other := server.Connect(t), server.Connect(t)
	other.RequireStatement(transactionSchema)
	value := 0
	checkSnapshot := func(statements string) error {
		client.RequireStatement("BEGIN")
		defer client.RequireStatement("ROLLBACK")
		for text := range strings.SplitSeq(statements, "; ") {
			client.RequireStatement(text)
		}
		value++
		other.RequireStatement(fmt.Sprint("UPDATE t SET v = ", value))
		read := client.RequireStatement(selectRow)
		if isCurrent := strings.HasSuffix(read.Summary, fmt.Sprintf(`["%d"]`, value)); read.Transaction.TakesSnapshot != isCurrent || !read.Operations[0].IsSnapshotRead {
			return fmt.Errorf("after %s, the read %s takes the snapshot: %t, expected %t", statements, &read.Operations[0], read.Transaction.TakesSnapshot, isCurrent)
		}
		return nil
	}
	for _, statements := range []string{
		"SELECT count(*) FROM information_schema.tables", "SELECT * FROM performance_schema.threads",
		"SELECT * FROM u WHERE 1 = 0", "SELECT count(*) FROM u WHERE 0=1", "SELECT * FROM u WHERE FALSE", "SELECT * FROM u WHERE v = 0 AND (1 != 1)", "SELECT * FROM u WHERE 1 <> 1",
		"SELECT * FROM u LIMIT 0", "SELECT * FROM (SELECT * FROM u) derived WHERE 1 = 0",
		"SELECT * FROM u LEFT JOIN t ON t.id = u.id WHERE 1 = 0", "SELECT * FROM u JOIN t ON 1 = 0 RIGHT JOIN imports ON 1 = 1",
		"SELECT * FROM imports WHERE id IS NULL", "SELECT * FROM imports WHERE id = NULL", "SELECT * FROM mysql.statistics",
		"SELECT * FROM u WHERE 1 = 1", "SELECT * FROM u WHERE id = 9", "SELECT * FROM u WHERE 1 = 0 OR v = 0", "SELECT * FROM u WHERE v IS NULL", "SELECT * FROM u LIMIT 0, 1",
		"SELECT * FROM u WHERE v BETWEEN -1 AND 0", "SELECT SQL_CALC_FOUND_ROWS * FROM u LIMIT 0", "SELECT * FROM u LEFT JOIN t ON 1 = 0", "SELECT * FROM u WHERE v = (SELECT v FROM t WHERE 1 = 0)",
		"SELECT * FROM u WHERE 1 = 0 UNION SELECT * FROM u", "SELECT count(*) FROM information_schema.engines, u",
		"SAVEPOINT a; SELECT * FROM u; ROLLBACK TO a", "UPDATE u SET v = 5; SAVEPOINT a; SELECT * FROM u; ROLLBACK TO a",
	} {
		if err := checkSnapshot(statements); err != nil {
			t.Error(err)
		}
	}
	for _, statement := range []string{"SELECT * FROM plain", "SELECT * FROM u WHERE id IS NULL", "SELECT * FROM u WHERE id = NULL"} {
		t.Run(statement, func(t *testing.T) {
			knownissue.ExpectFailure(t, "myisam-query-counts-as-snapshot", "takes the snapshot: false, expected true", checkSnapshot(statement))
		})
	}
}
