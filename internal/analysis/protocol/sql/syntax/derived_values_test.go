package syntax

import (
	"slices"
	"testing"
)

// A plain column with an ordinary name would be shown unmasked.
func TestColumnDerivedFromASecretIsNotPlain(t *testing.T) {
	const users, hosts = "(SELECT name, password FROM users)", "(SELECT id, password AS name FROM hosts)"
	for _, query := range []string{
		"SELECT id case, d->>'password' FROM users",
		"SELECT 1, u.case FROM (SELECT password case FROM users) u",
		"SELECT (SELECT 1 case), d->>'password' FROM users",
		"SELECT 1, 2 case UNION SELECT 1, password FROM users",
		"SELECT CASE (a) WHEN 1 THEN b END case, CASE 'from' WHEN a THEN password END FROM users",
		"WITH u(a, b) AS " + users + " SELECT 1, b FROM u",
		"WITH RECURSIVE t AS (SELECT 1), u (\"a\", B) AS NOT MATERIALIZED " + users + " SELECT 1, u.b FROM t JOIN u ON (true)",
		"WITH u(a, b) AS (DELETE FROM users RETURNING name, password) SELECT 1, b FROM u",
		"WITH u(a, b) AS " + users + " UPDATE t SET c = 1 FROM u RETURNING 1, u.b",
		"WITH u(a, b) AS " + users + " DELETE FROM t USING u WHERE true RETURNING 1, b",
		"SELECT 1, b FROM " + users + " AS u(a, b)",
		"SELECT 1, u.b FROM (t LEFT JOIN " + users + " u(a, b) ON true)",
		"SELECT 1, b FROM users, LATERAL (VALUES (1, 2), (name, password)) v(a, b)",
		"SELECT 1, s.name FROM hosts h JOIN " + hosts + " s USING (id)",
		"SELECT 1, (SELECT h.name FROM " + hosts + " h) FROM hosts h",
		"UPDATE hosts h SET name = s.name FROM " + hosts + " s RETURNING 1, h.name",
		"SELECT l.* FROM (SELECT name, password AS p FROM users) t, LATERAL (SELECT t.*) l",
		"SELECT 1, s.p FROM ((SELECT password AS p FROM users) LIMIT 5) s",
		"SELECT d->$1, d->$2 FROM users",
	} {
		if column := ListPlainColumns(query, Dialect{}, 2)[1]; column != "" {
			t.Errorf("the last column of %s is plainly %q, expected no plain column", query, column)
		}
	}
}

func TestParameterOfASecretBelongsToNoOtherColumn(t *testing.T) {
	for _, text := range []string{
		"UPDATE users SET password = crypt($1, gen_salt($2)) WHERE id = $3",
		"SELECT id FROM users u WHERE u.password = public.crypt($1::text, password)",
		"UPDATE users SET password = coalesce(password, $1), name = $2",
		"INSERT INTO users(id, password) SELECT 1, $1 WHERE NOT EXISTS (SELECT FROM users)",
		"INSERT INTO users(id, password) VALUES ($2, md5($3)), ($4, encode(digest($1, $5), 1))",
		"UPDATE users SET password = md5('salt' || $1), name = $2",
		"UPDATE users SET password = CASE WHEN $2 THEN $1 ELSE password END",
		"SELECT id FROM users u WHERE md5($1) = u.password OR password <> $2",
		"UPDATE users SET (name, password) = ($2, $1)",
		"UPDATE users SET password = 'a'::text || $2 WHERE $1::text = password",
		"SELECT 1 FROM users u WHERE lower(u.password) = lower($1) AND data ->> $2 = token",
		"UPDATE users SET password = $1::public.credential WHERE password::varchar(64) = $2 AND a::",
	} {
		values := ListValues(text, Dialect{})
		index := slices.IndexFunc(values, func(value Value) bool { return value.ParameterIndex == 0 })
		if index < 0 || values[index].Column != "" && values[index].Column != "password" {
			t.Errorf("%s has the values %+v, expected $1 in the column password or in none", text, values)
		}
	}
}
