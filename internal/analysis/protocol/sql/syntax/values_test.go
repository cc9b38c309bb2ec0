package syntax

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
)

func TestOnlyAWholeOperandBelongsToAColumn(t *testing.T) {
	for text, expected := range map[string]string{
		"UPDATE users SET password = crypt($1, gen_salt('bf')) WHERE id = $2":              ":0 :bf id:1",
		"SELECT id FROM users u WHERE u.name = $2::text AND coalesce(password, '') = $1":   "name:1 : :0",
		"SELECT id FROM users WHERE $1 = trim(password) OR data->>'password' = $2":         ":0 :1",
		"SELECT id FROM users WHERE (id = ? OR password = sha2(?, 256))":                   "id:0 :1",
		"SELECT 1 FROM users WHERE name || password = $1 AND name = $2 || password":        ":0 :1",
		"SELECT 1 FROM users WHERE name IN ('a', $1) AND id = ANY($2) AND pin = 123456":    "name:a name:0 id:1 pin:123456",
		"INSERT INTO users(id, password) VALUES ($1, md5($2)), ($3, $4)":                   "id:0 :1 id:2 password:3",
		"INSERT INTO users(ids, password, name) VALUES (ARRAY[1, 2], $1, $2)":              ":0 :1",
		"INSERT INTO users(id, password) SELECT 1, $1":                                     ":0",
		"UPDATE users SET password = (SELECT password FROM sites WHERE name = $1)":         "name:0",
		"UPDATE users SET password = CASE WHEN name = $1 THEN $2 END":                      "name:0 :1",
		"UPDATE users SET (name, password) = ($1, $2)":                                     ":0 :1",
		"SELECT 1 FROM (SELECT password AS p FROM users) u WHERE p = $1":                   ":0",
		"WITH u AS (SELECT password p FROM users) SELECT 1 FROM u WHERE p = $1":            ":0",
		"SELECT 1 FROM users JOIN sites USING (id) WHERE name = $1 AND password <> 'a''b'": "name:0 password:a'b",
		"INSERT INTO users() VALUES (), ($1":                                               ":0",
	} {
		var values []string
		for _, value := range ListValues(text, Dialect{IsMySQL: strings.Contains(text, "?")}) {
			if value.ParameterIndex >= 0 {
				value.Text = fmt.Sprint(value.ParameterIndex)
			}
			values = append(values, value.Column+":"+value.Text)
		}
		if actual := strings.Join(values, " "); actual != expected {
			t.Errorf("%s has the values %q, expected %q", text, actual, expected)
		}
	}
}

func TestOnlyABareColumnOfATableIsPlain(t *testing.T) {
	const users = "(SELECT name, password FROM users)"
	for _, test := range [][2]string{
		{"SELECT DISTINCT u.name, password AS value, trim(a, b) FROM users u JOIN t USING (id)", "name password -"},
		{"SELECT *, password::text FROM users WHERE id IN (SELECT id FROM t)", "* * password"},
		{"SELECT a.*, b.* FROM a, b", "* * *"},
		{"SELECT a.*, trim(password), b.* FROM a, b", "- - - -"},
		{"DELETE FROM users RETURNING name, d->>'password'", "name -"},
		{"SELECT id case, d->>'password' FROM users", "id -"},
		{"SELECT a IS DISTINCT FROM b, password FROM users", "- password"},
		{"SELECT d->$1, d->$2 FROM users", "- -"},
		{"SELECT 1, u.case FROM (SELECT password case FROM users) u", "- -"},
		{"SELECT a, b FROM t UNION SELECT name, password FROM users", "- -"},
		{"WITH u(a, b) AS " + users + " SELECT a, b FROM u", "- -"},
		{"WITH u(a, b) AS NOT MATERIALIZED " + users + " UPDATE t SET c = 1 FROM u RETURNING a, b", "- -"},
		{"DELETE FROM t USING " + users + " u(a, b) RETURNING a, b", "- -"},
		{"SELECT a, b FROM t JOIN v ON (true), " + users + " AS u(a, b)", "- -"},
		{"SELECT a, b FROM users, LATERAL (VALUES (name, password)) v(a, b)", "- -"},
		{"SELECT name, b FROM users, unnest(ARRAY[password]) b", "- -"},
		{"CALL get_password()", "-"},
	} {
		columns := ListPlainColumns(test[0], Dialect{}, len(strings.Fields(test[1])))
		for index, column := range columns {
			columns[index] = cmp.Or(column, "-")
		}
		if actual := strings.Join(columns, " "); actual != test[1] {
			t.Errorf("%s has the plain columns %q, expected %q", test[0], actual, test[1])
		}
	}
}

func FuzzListValues(f *testing.F) {
	f.Add("INSERT INTO users(id, password) VALUES ($1, a.md5($2)) RETURNING *, a::text", false, uint8(3))
	f.Fuzz(func(t *testing.T, text string, isMySQL bool, width uint8) {
		ListValues(text, Dialect{IsMySQL: isMySQL})
		if columns := ListPlainColumns(text, Dialect{IsMySQL: isMySQL}, int(width)); len(columns) != int(width) {
			t.Errorf("%q has %d columns, expected %d", text, len(columns), width)
		}
	})
}
