package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

// describeSQL runs text as one implicit transaction in which each statement affects one row.
func describeSQL(text string) string {
	current := session{database: "db", request: &protocol.Request{}}
	for _, tokens := range splitStatements(text) {
		current.applyExecution(&execution{statement: parseStatement(tokens), isAnswered: true, rowCount: 1})
	}
	current.endTransaction(true)
	var descriptions []string
	for _, operation := range current.request.Operations {
		descriptions = append(descriptions, operation.String())
	}
	if current.hasUnknown {
		descriptions = append(descriptions, "unknown")
	}
	return strings.Join(descriptions, "; ")
}

var operationsBySQL = map[string]string{
	`update "Ports" /* a /* nested */ comment */ set Owner = E'a\\b' where ID = -1 -- ;`: `write db.Ports:id=-1[owner] "a\\b"`,
	`UPDATE t SET a = $x$;$x$::text, up = TRUE, n = n - 2, at = now() WHERE k2 = 2 AND k1 = 'x'`: `write db.t:k1=x,k2=2[a] ";"; write db.t:k1=x,k2=2[up] "t"; ` +
		`counter db.t:k1=x,k2=2[n] delta=-2; write db.t:k1=x,k2=2[at]`,
	`UPDATE t SET owner = 'a' WHERE id = 1 AND owner IS NULL`:                                     `compare_and_set db.t:id=1[owner] "a" previous="\x00null"`,
	`UPDATE t SET v = v + 1 WHERE id = 1 AND v = 4`:                                               `compare_and_set db.t:id=1[v] "5" previous="4"`,
	`UPDATE t SET v = E'\n' WHERE id = 1`:                                                         `write db.t:id=1[v]`,
	`UPDATE t SET v = 1 WHERE id = 1 OR id = 2`:                                                   `write db.t:* uncertain`,
	`UPDATE t SET v = 1 WHERE id = 1 AND v IS NOT NULL`:                                           `write db.t:* uncertain`,
	`UPDATE t SET v = (SELECT max(v) FROM u) WHERE id = 1`:                                        `read db.u:*; write db.t:* uncertain`,
	`INSERT INTO t (id) VALUES (1) ON CONFLICT DO NOTHING`:                                        `lock db.t:id=1 exists previous=absent`,
	`INSERT INTO t (id, v) VALUES (DEFAULT, 1)`:                                                   `write db.t:* uncertain`,
	`INSERT INTO t SELECT * FROM u a, v AS b JOIN w ON true`:                                      `read db.u:*; read db.v:*; read db.w:*; write db.t:* uncertain`,
	`WITH gone AS (DELETE FROM t RETURNING *) SELECT 1`:                                           `write db.t:* uncertain`,
	`TRUNCATE TABLE t, u`:                                                                         `write db.t:* uncertain; write db.u:* uncertain`,
	`SELECT pg_notify('c', 'x'); SELECT 1; SET TIME ZONE 'UTC';;`:                                 `publish channel:db.c "x"`,
	`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t`:                               `read db.t:* may_be_stale`,
	`COPY t (a, b) FROM '/tmp/rows'; COPY (SELECT a FROM u) TO STDOUT`:                            `read db.u:*; write db.t:* uncertain`,
	`MERGE INTO t USING u ON t.a = u.a WHEN MATCHED THEN UPDATE SET b = 1`:                        `write db.t:* uncertain`,
	`UPDATE t SET a = 1.50, b = '007', c = 1.5, d = 'TRUE' WHERE id = 1`:                          `write db.t:id=1[a]; write db.t:id=1[b]; write db.t:id=1[c] "1.5"; write db.t:id=1[d]`,
	`CREATE RULE r AS ON INSERT TO t DO (NOTIFY a; NOTIFY b)`:                                     `unknown`,
	`SELECT pg_catalog.now()`:                                                                     ``,
	`CALL move_port(1)`:                                                                           `unknown`,
	`SELECT move_port(1)`:                                                                         `unknown`,
	`INSERT INTO t (a, id, b) VALUES (1, 2, 3) ON CONFLICT (id) DO UPDATE SET a = 1, b = t.b + 1`: `write db.t:id=2 exists uncertain; write db.t:id=2[a] "1"; write db.t:id=2[b]`,
}

func TestStatementsBecomeOperations(t *testing.T) {
	for text, expected := range operationsBySQL {
		if actual := describeSQL(text); actual != expected {
			t.Errorf("%s\nactual:   %s\nexpected: %s", text, actual, expected)
		}
	}
}

func TestSchemaDistinguishesKeyColumns(t *testing.T) {
	current := session{database: "db", request: &protocol.Request{}}
	current.applyStartupParameters(map[string]string{"options": "-c search_path=east,public"})
	const update = "UPDATE %s SET v = 1 WHERE id = 1;"
	for _, tokens := range splitStatements(fmt.Sprintf(update+update+"SET search_path = DEFAULT;"+update+update, "t", "west.t", "t", "public.t")) {
		current.applyExecution(&execution{statement: parseStatement(tokens), isAnswered: true, rowCount: 1})
	}
	var actual []string
	for _, write := range current.uncommitted {
		actual = append(actual, write.KeyColumns)
	}
	if expected := []string{"east.id", "west.id", "id", "id"}; !slices.Equal(actual, expected) {
		t.Errorf("KeyColumns are %q, expected %q", actual, expected)
	}
}

// Comments do not change the meaning of a text, and no text makes the parser panic.
func FuzzSQL(f *testing.F) {
	for text := range operationsBySQL {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if plain, commented := describeSQL(text), describeSQL("/* ; */ -- '\n"+text); plain != commented {
			t.Errorf("%q gives %q, and after comments %q", text, plain, commented)
		}
	})
}
