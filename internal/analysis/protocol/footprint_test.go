package protocol

import (
	"math"
	"testing"
)

func TestMayOverlap(t *testing.T) {
	newKeys := func(extent Extent, key, keyEnd string) Operation {
		return Operation{Extent: extent, Key: []byte(key), KeyEnd: []byte(keyEnd)}
	}
	newKey := func(key string) Operation { return newKeys(ExtentKey, key, "") }
	newRow := func(column, value string) Operation {
		return Operation{Key: []byte(column + "=" + value), KeyColumns: column, Constraints: []Constraint{{Column: column, Values: [][]byte{[]byte(value)}}}}
	}
	newInterval := func(minimum, maximum float64) Operation {
		return Operation{Constraints: []Constraint{{Column: "id", Minimum: minimum, Maximum: maximum}}}
	}
	for _, test := range []struct {
		first, second Operation
		expected      bool
	}{
		{newKey("a"), newKey("a"), true},
		{newKey("a"), newKey("ab"), false},
		{newKey(""), newKey("a"), true},
		{Operation{Namespace: []byte("t")}, newKey("a"), false},
		{Operation{Namespace: []byte("t")}, Operation{Extent: ExtentComponent}, true},
		{Operation{Field: []byte("x")}, Operation{Key: []byte("a"), Field: []byte("y")}, false},
		{Operation{Field: []byte("x")}, newKey("a"), true},
		{newKeys(ExtentRange, "b", "d"), newKey("b"), true},
		{newKeys(ExtentRange, "b", "d"), newKey("d"), false},
		{newKeys(ExtentRange, "b", ""), newKey("z"), true},
		{newKeys(ExtentRange, "b", "d"), newKeys(ExtentRange, "c", "e"), true},
		{newKeys(ExtentRange, "b", "d"), newKeys(ExtentRange, "d", "e"), false},
		{newKeys(ExtentRange, "b5", "d"), newKeys(ExtentPrefix, "b", ""), true},
		{newKeys(ExtentPrefix, "ab", ""), newKeys(ExtentPrefix, "ac", ""), false},
		{newKeys(ExtentSubtree, "/a", ""), newKey("/a/1"), true},
		{newKeys(ExtentSubtree, "/a", ""), newKey("/a?q"), true},
		{newKeys(ExtentSubtree, "/a", ""), newKey("/ab"), false},
		{newKeys(ExtentSubtree, "/a", ""), newKeys(ExtentSubtree, "/a/1", ""), true},
		{newKeys(ExtentSubtree, "/a", ""), newKeys(ExtentRange, "/a-", "/b"), true},
		{newRow("id", "1"), newRow("id", "2"), false},
		{newRow("id", "1"), newRow("name", "x"), true},
		{newRow("id", "1"), newInterval(2, math.Inf(1)), false},
		{newRow("id", "2"), newInterval(2, math.Inf(1)), true},
		{newRow("id", "text"), newInterval(2, 3), true},
		{newInterval(0, 1), newInterval(2, 3), false},
	} {
		first, second := test.first.Clone(), test.second.Clone()
		if MayOverlap(&first, &second) != test.expected || MayOverlap(&second, &first) != test.expected {
			t.Errorf("MayOverlap(%s, %s): expected %t in both orders", first.FormatTarget(), second.FormatTarget(), test.expected)
		}
	}
}
