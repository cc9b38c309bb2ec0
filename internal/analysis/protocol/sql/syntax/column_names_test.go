package syntax

import (
	"fmt"
	"slices"
	"testing"

	"reprise/testbed/knownissue"
)

func TestBoundKeyNamesItsColumn(t *testing.T) {
	getParameter := func(index int) string { return []string{"name", "password"}[index] }
	for query, dialect := range map[string]Dialect{
		"SELECT d->$1, d->$2 FROM users":                                    {},
		"SELECT coalesce(a, $2), jsonb_extract_path_text(d, $2) FROM users": {},
		"SELECT concat(a, ?), JSON_VALUE(d, ?) FROM users":                  {IsMySQL: true},
	} {
		columns := ListColumnNames(query, dialect, getParameter)
		if len(columns) != 2 || slices.Contains(columns[0], "password") || !slices.Contains(columns[1], "password") {
			t.Errorf("%s has the names %q, expected password only in the second column", query, columns)
		}
	}
}

// checkLastColumn returns an error unless query has width columns, and isSecret tells whether the last has the name "password".
func checkLastColumn(query string, width int, isSecret bool) error {
	columns := ListColumnNames(query, Dialect{}, nil)
	if len(columns) != width {
		return fmt.Errorf("%s has %d columns, expected %d", query, len(columns), width)
	}
	if actual := slices.Contains(columns[width-1], "password"); actual != isSecret {
		return fmt.Errorf("the last column of %s is secret: %t, expected %t", query, actual, isSecret)
	}
	return nil
}

// requireLastColumns takes queries of two columns.
func requireLastColumns(t *testing.T, isSecret bool, queries ...string) {
	t.Helper()
	for _, query := range queries {
		if err := checkLastColumn(query, 2, isSecret); err != nil {
			t.Error(err)
		}
	}
}

func TestAliasNamedCaseKeepsLaterColumns(t *testing.T) {
	requireLastColumns(t, true,
		"SELECT id case, d->>'password' FROM users",
		"SELECT id CASE /* alias */ , d->>'password' FROM users",
		"SELECT 1, u.case FROM (SELECT password case FROM users) u",
		"SELECT (SELECT 1 case), d->>'password' FROM users",
		"SELECT 1, 2 case UNION SELECT 1, password FROM users",
		"SELECT CASE (a) WHEN 1 THEN b END case, CASE 'from' WHEN a THEN password END FROM users")
}

func TestColumnAliasListKeepsSecretName(t *testing.T) {
	const users = "(SELECT name, password FROM users)"
	for _, format := range []string{
		"WITH u(a, b) AS " + users + " SELECT 1, %s FROM u",
		"WITH RECURSIVE t AS (SELECT 1), u (\"a\", B) AS NOT MATERIALIZED " + users + " SELECT 1, u.%s FROM t JOIN u ON (true)",
		"WITH u(a, b) AS " + users + " (SELECT 1, %s FROM u) UNION (SELECT 1, 2)",
		"WITH u(a, b) AS (SELECT 1, 2 UNION SELECT name, password FROM users) SELECT 1, %s FROM u",
		"WITH u(a, b) AS (DELETE FROM users RETURNING name, password) SELECT 1, %s FROM u",
		"WITH u(a, b) AS " + users + " SELECT 1, (SELECT lower(%s)) FROM u",
		"WITH u(a, b) AS " + users + " SELECT 1, s.%s FROM (SELECT * FROM t, u) s",
		"WITH u(a, b) AS " + users + " UPDATE t SET c = 1 FROM u RETURNING 1, u.%s",
		"WITH u(a, b) AS " + users + " DELETE FROM t USING u WHERE true RETURNING 1, %s",
		"WITH u(b, a) AS " + users + ", v(a, b) AS (SELECT * FROM u) SELECT 1, %s FROM v",
		"WITH u(b, a) AS " + users + " SELECT 1, x.%s FROM u AS x(a, b)",
		"WITH u(a, c, b) AS (SELECT *, password FROM users) SELECT 1, %s FROM u",
		"SELECT 1, %s FROM " + users + " AS u(a, b)",
		"SELECT 1, %s FROM (SELECT name, password b FROM users) u(a)",
		"SELECT 1, x.%s FROM " + users + " x(a, b) JOIN " + users + " y(b, a) USING (id)",
		"SELECT 1, u.%s FROM (t LEFT JOIN " + users + " u(a, b) ON true)",
		"SELECT 1, %s FROM users, LATERAL (VALUES (1, 2), (name, password)) v(a, b)",
	} {
		requireLastColumns(t, false, fmt.Sprintf(format, "a"))
		requireLastColumns(t, true, fmt.Sprintf(format, "b"))
	}
}

func TestColumnOfATableHasNoSecretNameOfASubquery(t *testing.T) {
	const subquery = "(SELECT id, password AS name FROM hosts)"
	requireLastColumns(t, false,
		"SELECT 1, h.name FROM hosts h JOIN "+subquery+" s USING (id)",
		"SELECT 1, lower(hosts.name) FROM "+subquery+" s, public.hosts WHERE hosts.name > '' ORDER BY hosts.name",
		"WITH s AS "+subquery+" SELECT 1, h.name FROM s JOIN hosts AS h ON h.id = s.id")
	requireLastColumns(t, true,
		"SELECT 1, s.name FROM hosts h JOIN "+subquery+" s USING (id)",
		"SELECT 1, h.name FROM hosts h JOIN "+subquery+" s USING (name)",
		"SELECT 1, h.name FROM hosts h JOIN "+subquery+" s ON h.name = s.name",
		"SELECT 1, h.name FROM hosts h NATURAL JOIN "+subquery+" s",
		"SELECT 1, (SELECT h.name FROM "+subquery+" h) FROM hosts h",
		"WITH hosts AS "+subquery+" SELECT 1, h.name FROM hosts h",
		"WITH RECURSIVE s AS "+subquery+", a AS (SELECT 1, h.name FROM b h), b AS (TABLE s) SELECT * FROM a",
		"UPDATE hosts h SET name = s.name FROM "+subquery+" s RETURNING 1, h.name")
}

func TestOrdinaryColumnHasNoSecretNameOfAnotherQuery(t *testing.T) {
	for name, query := range map[string]string{
		"join":  "SELECT h.name FROM (SELECT * FROM hosts) h JOIN (SELECT id, password AS name FROM hosts) s USING (id)",
		"union": "SELECT name FROM hosts UNION ALL SELECT password FROM hosts",
	} {
		t.Run(name, func(t *testing.T) {
			// The names of a column apply to all its rows, including those of the first operand of a UNION.
			knownissue.ExpectFailure(t, "subquery-alias-masks-ordinary-value", "is secret: true, expected false", checkLastColumn(query, 1, false))
		})
	}
}

func TestNestedQueryKeepsSecretName(t *testing.T) {
	requireLastColumns(t, true,
		"SELECT l.* FROM (SELECT name, password AS p FROM users) t, LATERAL (SELECT t.*) l",
		"SELECT 1, s.p FROM (WITH u AS (SELECT password AS p FROM users) (SELECT * FROM u)) s",
		"SELECT 1, s.p FROM (WITH u AS (SELECT password AS p FROM users) TABLE u) s",
		"SELECT 1, s.p FROM ((SELECT password AS p FROM users) LIMIT 5) s")
}
