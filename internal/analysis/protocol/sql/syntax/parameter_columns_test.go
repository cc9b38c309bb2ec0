package syntax

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"reprise/testbed/knownissue"
)

func TestParameterIsFollowedToItsColumn(t *testing.T) {
	for text, expected := range map[string]string{
		"UPDATE users SET password = crypt($1, gen_salt($2)) WHERE id = $3":                          "password:0 id:2",
		"SELECT id FROM users u WHERE u.password = public.crypt($1::text, password)":                 "password:0",
		"UPDATE users SET password = coalesce(password, $1), name = $2":                              "password:0 name:1",
		"SELECT id FROM users WHERE (id = ? OR password = sha2(?, 256))":                             "id:0 password:1",
		"INSERT INTO users(id, password) SELECT 1, $1 WHERE NOT EXISTS (SELECT FROM users)":          "password:0",
		"INSERT INTO users(id, password) VALUES ($1, md5($2)), ($3, encode(digest($4, $5), 1))":      "id:0 password:1 id:2 password:3",
		"UPDATE users SET password = (SELECT password FROM sites WHERE name = $1)":                   "name:0",
		"UPDATE users SET password = password WHERE ($1)":                                            "",
		"UPDATE users SET password = md5('salt' || $1), name = $2":                                   "password:0 name:1",
		"UPDATE users SET password = CASE WHEN $1 THEN $2 ELSE password END":                         "password:1",
		"SELECT id FROM users u WHERE md5($1) = u.password OR password <> $2":                        "password:0 password:1",
		"UPDATE users SET (name, password) = ($1, $2)":                                               "name:0 password:1",
		"UPDATE users SET password = 'a'::text || $1 WHERE $2::text = password":                      "password:0 password:1",
		"SELECT 1 FROM users u WHERE lower(u.password) = lower($1) AND data ->> $2 = token":          "password:0",
		"UPDATE users SET password = $1::public.credential WHERE password::varchar(64) = $2 AND a::": "password:0 password:1",
		"WITH u AS (SELECT password) SELECT $1":                                                      "",
		"INSERT INTO users() VALUES (), ($1":                                                         "",
	} {
		var visited []string
		VisitParameterColumns(text, Dialect{IsMySQL: strings.Contains(text, "?")}, func(column string, index int) { visited = append(visited, fmt.Sprint(column, ":", index)) })
		if actual := strings.Join(visited, " "); actual != expected {
			t.Errorf("%s has the parameters %q, expected %q", text, actual, expected)
		}
	}
}

func FuzzVisitParameterColumns(f *testing.F) {
	f.Add("INSERT INTO users(id, password) VALUES ($1, a.md5($2)) ON CONFLICT DO UPDATE SET password = coalesce($3, '')", false)
	f.Fuzz(func(t *testing.T, text string, isMySQL bool) {
		VisitParameterColumns(text, Dialect{IsMySQL: isMySQL}, func(column string, index int) {
			if index < 0 && !strings.Contains(text, parameterMarker) && !strings.Contains(text, `\`) {
				t.Errorf("column %q has the parameter index %d", column, index)
			}
		})
	})
}

func TestArgumentOfATokenGeneratorIsNoSecret(t *testing.T) {
	var err error
	VisitParameterColumns("UPDATE users SET token = md5($1 || random())", Dialect{}, func(column string, index int) {
		err = fmt.Errorf("parameter %d counts as the value of %s", index, column)
	})
	knownissue.ExpectFailure(t, "function-argument-masks-ordinary-value", "counts as the value of token", err)
}

func TestParameterBesideAnExpressionOfAColumnIsFollowed(t *testing.T) {
	err := errors.New("the parameter has no column")
	VisitParameterColumns("SELECT 1 FROM users WHERE coalesce(password, '') = $1", Dialect{}, func(string, int) { err = nil })
	knownissue.ExpectFailure(t, "bound-password-beside-expression-is-shown", "has no column", err)
}
