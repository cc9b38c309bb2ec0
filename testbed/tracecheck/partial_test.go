package tracecheck

import (
	"strings"
	"testing"
)

func TestCheckPartialTrace(t *testing.T) {
	const inOrder, reversed = "a:4. a:5 a:5. b:7 b:7.", "b:7 b:7. a:4. a:5 a:5."
	const throughSkipped = `{"from":"a:5","to":"c:2"}` + "\n" + `{"from":"c:3","to":"b:7"}`
	for name, test := range map[string]struct {
		trace, edges           string
		expectedViolationCount int
	}{
		"honored edge":                 {inOrder, `{"from":"a:5","to":"b:7"}`, 0},
		"violated edge":                {reversed, `{"from":"a:5","to":"b:7"}`, 1},
		"edge from a skipped entry":    {reversed, `{"from":"a:4","to":"b:7"}`, 0},
		"edge beyond the end":          {reversed, `{"from":"a:5","to":"b:8"}`, 0},
		"edge from beyond the end":     {inOrder, `{"from":"a:6","to":"b:7"}`, 1},
		"honored edge to skipped part": {inOrder, `{"from":"a:5","to":"b:2"}`, 0},
		"early start":                  {reversed, `{"from":"a:5","to":"b:2"}`, 1},
		"path through a skipped part":  {reversed + " c:9", throughSkipped, 1},
		"omitted exit":                 {"a:5 a:6", "", 1},
		"omitted access":               {"a:4. a:6", "", 1},
	} {
		verdict, err := CheckPartialTrace(nil, formatTrace(test.trace), strings.NewReader(test.edges))
		if err != nil || verdict.ViolationCount != test.expectedViolationCount {
			t.Errorf("%s: got %+v and %v, expected %d violations", name, verdict, err, test.expectedViolationCount)
		}
	}
}

func TestPartialTraceIsComparedWithTheOrderOfItsThreads(t *testing.T) {
	const order = "b:1 a:1 b:1. a:2 b:2 a:3 a:2. a:1. a:3."
	for trace, expectedViolationCount := range map[string]int{"a:3 a:2. a:1.": 0, "a:1 a:2": 0, "a:3 a:1. a:2.": 1, "a:2. a:3.": 1, "a:4": 1} {
		verdict, err := CheckPartialTrace(nil, formatTrace(trace), strings.NewReader(""), formatTrace(order))
		if err != nil || verdict.ViolationCount != expectedViolationCount {
			t.Errorf("%s: got %+v and %v, expected %d violations", trace, verdict, err, expectedViolationCount)
		}
	}
}

func TestPartialTraceGivesTheOrderOfItsOwnThreads(t *testing.T) {
	const trace = "a:4. b:7 b:8 b:8. a:5 a:5. b:7. b:9"
	for edges, expected := range map[string][2]int{
		`{"from":"a:5","to":"b:7"}`:                                      {0, 0},
		`{"from":"a:5","to":"b:8"}`:                                      {1, 0},
		`{"from":"a:6","to":"b:8"}`:                                      {1, 0},
		`{"from":"a:4","to":"b:8"}`:                                      {0, 1},
		`{"from":"a:5","to":"b:9"}`:                                      {0, 1},
		`{"from":"a:5","to":"c:2"}` + "\n" + `{"from":"c:3","to":"b:8"}`: {1, 0},
	} {
		verdict, err := CheckPartialTrace(nil, formatTrace(trace), strings.NewReader(edges), formatTrace(trace))
		if err != nil || [2]int{verdict.ViolationCount, verdict.OutsideCount} != expected {
			t.Errorf("%s: got %+v and %v, expected the counts of violations and outside edges %v", edges, verdict, err, expected)
		}
	}
}
