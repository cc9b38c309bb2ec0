package ordercheck

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// lockWaitTimeout is how long a statement that may wait for a row lock excludes commits. The order
// of a later commit and the statement is known only for the rows that the statement changed.
const lockWaitTimeout = time.Millisecond

// sqlSchema is valid in PostgreSQL and MariaDB. SERIAL differs in width only.
const sqlSchema = `
CREATE TABLE devices (id int PRIMARY KEY, name varchar(40) UNIQUE, site varchar(20), status varchar(20), version int);
CREATE TABLE ports (id int PRIMARY KEY, device_id int, name varchar(40) UNIQUE, vlan int, description varchar(60), errors int,
	FOREIGN KEY (device_id) REFERENCES devices (id) ON DELETE CASCADE);
CREATE TABLE leases (id int PRIMARY KEY, address varchar(40) UNIQUE, owner varchar(60), renewals int);
CREATE TABLE jobs (id serial PRIMARY KEY, queue int, state varchar(20), worker varchar(60));
CREATE INDEX jobs_by_queue ON jobs (queue, state);
`

// initialRowCount is the number of pre-existing ports. Port N belongs to device N/4.
const initialRowCount = 400

func getInitialRows() string {
	var statements strings.Builder
	for id := range initialRowCount {
		if id%4 == 0 {
			fmt.Fprintf(&statements, "INSERT INTO devices VALUES (%d, 'sw%[1]d', 'site%d', 'up', 1);\n", id/4, id/4%5)
		}
		fmt.Fprintf(&statements, "INSERT INTO ports VALUES (%d, %d, 'eth%[1]d', %[3]d, 'spare', 0);\n", id, id/4, 10+id%4*10)
	}
	return statements.String()
}

// sqlReply is a server's answer to a statement.
type sqlReply struct {
	bytes   []byte // for the client
	summary string
	changes []Write
	isError bool
	// isConflict means that the statement failed on the current version of a row, whatever its snapshot.
	isConflict bool
	// endsTransaction means that an error rolled back more than the statement.
	endsTransaction bool
	firstValue      string // of the first row, in MariaDB
	statusOffset    int    // of the transaction status in bytes, in MariaDB
}

// parseChange decodes what the triggers report: [TABLE, OLD, NEW].
func parseChange(text string) (Write, error) {
	var change Write
	var before, after map[string]any
	if err := json.Unmarshal([]byte(text), &[]any{&change.Table, &before, &after}); err != nil {
		return change, fmt.Errorf("row change %q: %w", text, err)
	}
	change.Before, change.After = Row{}, Row{}
	for column, value := range before {
		change.Before[column], change.ID = fmt.Sprint(value), fmt.Sprint(before[idColumn])
	}
	for column, value := range after {
		change.After[column], change.ID = fmt.Sprint(value), fmt.Sprint(after[idColumn])
		if change.After[column] != change.Before[column] {
			change.Columns = append(change.Columns, column)
		}
	}
	return change, nil
}

// sqlSession follows the transactions of one connection. A commit excludes all plain queries and
// other commits, so ticks tell exactly which commits a query or a snapshot contains.
type sqlSession struct {
	service *service
	execute func(statement string) (sqlReply, error)
	// isPostgres means that any statement takes the snapshot and uses it. In InnoDB only plain queries do.
	isPostgres bool

	usesSnapshots, isImplicitBegin, isInTransaction bool
	snapshot                                        *exchange
	statements                                      []*exchange // those that changed rows
	savepointIndex                                  int
}

// runStatement also reports whether it ran statement in a transaction that the client did not start.
func (s *sqlSession) runStatement(entry *exchange, statement string) (reply sqlReply, isWrapped bool, err error) {
	defer func() { entry.setText(strings.Join(strings.Fields(statement), " "), reply.summary) }()
	text := strings.ToUpper(strings.TrimSpace(statement))
	verb, _, _ := strings.Cut(text, " ")
	switch verb {
	case "COMMIT":
		entry.isControl, entry.Kind = true, "commit"
		reply, err = s.commitTransaction(entry)
		return reply, false, err
	case "SELECT", "INSERT", "UPDATE", "DELETE", "WITH", "REPLACE":
	default:
		entry.isControl, entry.Kind = true, strings.ToLower(verb)
		s.applyControlStatement(verb, text)
		reply, err = s.executeShared(entry, statement, false)
		return reply, false, err
	}

	isLocking := verb != "SELECT" || strings.Contains(text, "FOR UPDATE")
	s.isInTransaction = s.isInTransaction || s.isImplicitBegin
	if isWrapped = isLocking && !s.isInTransaction; isWrapped {
		if _, err := s.execute("BEGIN"); err != nil {
			return reply, false, err
		}
	}
	if reply, err = s.executeShared(entry, statement, isLocking); err != nil {
		return reply, false, err
	}
	if s.isInTransaction && s.usesSnapshots && (s.isPostgres || !isLocking) {
		s.applySnapshot(entry, isLocking, reply)
	}
	if reply.endsTransaction {
		s.resetTransaction()
	}
	if !reply.isError && len(reply.changes) > 0 {
		entry.changes, s.statements = reply.changes, append(s.statements, entry)
		for _, change := range reply.changes {
			entry.Reads = append(entry.Reads, Read{Selector: selectRow(change.Table, change.ID), Interval: Interval{entry.Last, entry.Last}, IsLock: true})
			if id, _ := strconv.Atoi(change.ID); change.Table == "jobs" && len(change.Before) == 0 {
				entry.Writes = append(entry.Writes, newSequenceWrite(id))
			}
		}
	}
	if isWrapped {
		firstTick := entry.First
		_, err = s.commitTransaction(entry)
		entry.First = firstTick
	}
	return reply, isWrapped, err
}

func (s *sqlSession) applyControlStatement(verb, text string) {
	if strings.Contains(text, "ISOLATION LEVEL") && verb != "SHOW" {
		s.usesSnapshots = !strings.Contains(text, "READ COMMITTED")
	}
	switch {
	case verb == "BEGIN":
		s.isInTransaction = true
	case verb == "SAVEPOINT":
		s.savepointIndex = len(s.statements)
	case strings.HasPrefix(text, "ROLLBACK TO"):
		s.statements = s.statements[:s.savepointIndex]
	case verb == "ROLLBACK":
		s.resetTransaction()
	case strings.HasPrefix(text, "SET AUTOCOMMIT"):
		s.isImplicitBegin = strings.HasSuffix(text, "0")
	}
}

func (s *sqlSession) applySnapshot(entry *exchange, isLocking bool, reply sqlReply) {
	switch {
	case s.snapshot == nil:
		s.snapshot = entry
		return
	case reply.isConflict:
		return
	case isLocking || !s.isPostgres && len(s.statements) > 0:
		// The result mixes the snapshot with current rows.
		entry.view.First = s.snapshot.view.First
	default:
		entry.view, entry.snapshot = s.snapshot.view, s.snapshot
	}
	entry.First = entry.view.First
}

func (s *sqlSession) executeShared(entry *exchange, statement string, mayBlock bool) (sqlReply, error) {
	delayRandomly()
	defer delayRandomly()
	s.service.gate.RLock()
	entry.First = s.service.getTick()
	var timer *time.Timer
	if mayBlock {
		timer = time.AfterFunc(lockWaitTimeout, s.service.gate.RUnlock)
	}
	reply, err := s.execute(statement)
	entry.Last = s.service.getTick()
	entry.view = entry.Interval
	if timer == nil || timer.Stop() {
		s.service.gate.RUnlock()
	}
	return reply, err
}

func (s *sqlSession) commitTransaction(entry *exchange) (reply sqlReply, err error) {
	view := entry.view
	err = s.service.runExclusively(entry, func() error { reply, err = s.execute("COMMIT"); return err })
	entry.view = view
	if !reply.isError {
		entry.committed = s.statements
	}
	s.resetTransaction()
	return reply, err
}

func (s *sqlSession) resetTransaction() {
	s.isInTransaction, s.snapshot, s.statements, s.savepointIndex = false, nil, nil, 0
}
