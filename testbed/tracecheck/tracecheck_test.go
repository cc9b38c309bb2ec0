package tracecheck

import (
	"fmt"
	"strings"
	"testing"
)

func TestCheckTraceFindsViolations(t *testing.T) {
	formatAccess := func(process string, access int) string {
		return fmt.Sprintf(`{"process":%q,"access":%d,"phase":"entry"}`+"\n"+`{"process":%[1]q,"access":%[2]d,"phase":"exit"}`+"\n", process, access)
	}
	inOrder, reversed := formatAccess("a", 1)+formatAccess("b", 1), formatAccess("b", 1)+formatAccess("a", 1)
	const direct, relayed = `{"from":"a:1","to":"b:1"}`, `{"from":"relay:5","to":"b:1"}` + "\n" + `{"from":"a:1","to":"relay:4"}`
	for name, test := range map[string]struct {
		trace, edges           string
		expectedViolationCount int
	}{
		"honored edge":        {inOrder, direct, 0},
		"violated edge":       {reversed, direct, 1},
		"violated gate":       {reversed, `{"from":"a:1","to":"b:1","gate":"b:1","gate_phase":"entry"}`, 2},
		"rejected edge":       {reversed, `{"from":"a:1","to":"b:1","rejected":true}`, 0},
		"missing access":      {inOrder, `{"from":"a:1","to":"b:2"}`, 1},
		"honored path":        {inOrder, relayed, 0},
		"violated path":       {reversed, relayed, 1},
		"send before receive": {reversed, strings.Replace(relayed, "relay:4", "relay:6", 1), 0},
		"skipped access":      {formatAccess("a", 2), "", 2},
	} {
		verdict, err := CheckTrace(strings.NewReader(test.trace), strings.NewReader(test.edges))
		if err != nil || verdict.ViolationCount != test.expectedViolationCount {
			t.Errorf("%s: got %+v and %v, expected %d violations", name, verdict, err, test.expectedViolationCount)
		}
	}
}
