package tracecheck

import (
	"reflect"
	"strings"
	"testing"
)

func TestViolationNamesItsEventsAndPath(t *testing.T) {
	const edges = `{"from":"b:1","to":"relay:2","rule":"unused"}
{"from":"a:1","to":"relay:4","rule":"send_receive","confidence":"recorded"}
{"from":"relay:5","to":"c:1","rule":"timing","confidence":"likely","gate":"c:1","gate_phase":"entry"}
{"from":"c:2","to":"b:2","rule":"write_read","confidence":"guess","gate":"b:2","gate_phase":"exit"}`
	expected := []Violation{{
		"the entry of a:1 (line 5) does not precede the exit of b:2 (line 4); path: " +
			"a:1 -> relay:4 (send_receive, recorded, no gate), relay:5 -> c:1 (timing, likely, gate at the entry), " +
			"c:2 -> b:2 (write_read, guess, gate at the exit)",
		[]string{"a:1", "relay:4", "c:2", "b:2"},
	}}
	verdict, err := CheckTrace(formatTrace("b:1 b:1. b:2 b:2. a:1 a:1."), strings.NewReader(edges))
	if err != nil || !reflect.DeepEqual(verdict.Violations, expected) {
		t.Errorf("got %+v and %v, expected %+v", verdict, err, expected)
	}
}
