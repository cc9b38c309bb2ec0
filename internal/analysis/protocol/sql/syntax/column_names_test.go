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

func TestAliasNamedCaseKeepsLaterColumns(t *testing.T) {
	knownissue.ExpectFailure(t, "alias-named-case-hides-secret", "has 1 columns, expected 2",
		checkLastColumn("SELECT id case, d->>'password' FROM users", 2, true))
}

func TestColumnAliasListKeepsSecretName(t *testing.T) {
	knownissue.ExpectFailure(t, "column-alias-list-hides-secret", "is secret: false, expected true",
		checkLastColumn("WITH u(a, b) AS (SELECT name, password FROM users) SELECT a, b FROM u", 2, true))
}

func TestOrdinaryColumnHasNoSecretNameOfAnotherQuery(t *testing.T) {
	for name, query := range map[string]string{
		"join":  "SELECT h.name FROM hosts h JOIN (SELECT id, password AS name FROM hosts) s USING (id)",
		"union": "SELECT name FROM hosts UNION ALL SELECT password FROM hosts",
	} {
		t.Run(name, func(t *testing.T) {
			// The names of a column apply to all its rows, including those of the first operand of a UNION.
			knownissue.ExpectFailure(t, "subquery-alias-masks-ordinary-value", "is secret: true, expected false", checkLastColumn(query, 1, false))
		})
	}
}
