package syntax

import (
	"slices"
	"strings"
	"testing"
)

func TestTextsOfOneShapeShareTheirStatement(t *testing.T) {
	instances := Parse("SELECT v FROM t WHERE id = 1 AND name = 'a;'; SELECT v FROM t /* ; */ WHERE id = 22 AND name = $$b$$;;", Dialect{})
	if len(instances) != 2 || instances[0].Statement != instances[1].Statement {
		t.Fatalf("parsed %+v, expected two instances of one statement", instances)
	}
	if expected := []Literal{{Text: "22", IsNumber: true}, {Text: "b"}}; !slices.Equal(instances[1].Literals, expected) {
		t.Errorf("the literals are %+v, expected %+v", instances[1].Literals, expected)
	}
}

func TestDialectDecidesWhereAStringEnds(t *testing.T) {
	const text = `SELECT 'a\'; DELETE FROM t -- '`
	if plain, escaped := Parse(text, Dialect{}), Parse(text, Dialect{HasBackslashEscapes: true}); len(plain) != 2 || len(escaped) != 1 {
		t.Errorf("parsed %d and %d statements, expected 2 and 1", len(plain), len(escaped))
	}
}

func TestStatementsPastALimitAreUnknown(t *testing.T) {
	for name, format := range map[string]func(count int) string{
		"depth": func(count int) string {
			return "SELECT " + strings.Repeat("(", count/20) + "1" + strings.Repeat(")", count/20)
		},
		"tables": func(count int) string { return "SELECT 1 FROM t" + strings.Repeat(", t", count/2) },
		"size":   func(count int) string { return "INSERT INTO t VALUES (1)" + strings.Repeat(", (1)", 50*count) },
	} {
		if below, above := Parse(format(1000), Dialect{})[0].Kind, Parse(format(4000), Dialect{})[0].Kind; below != KindData || above != KindUnknown {
			t.Errorf("%s: the kinds are %d and %d, expected %d and %d", name, below, above, KindData, KindUnknown)
		}
	}
}
