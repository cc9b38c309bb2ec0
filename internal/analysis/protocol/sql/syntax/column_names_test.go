package syntax

import (
	"slices"
	"testing"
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
