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
		"overtaken request":   {inOrder, `{"from":"relay:3","to":"relay:1","gate":"relay:4","gate_phase":"exit"}`, 0},
		"skipped access":      {formatAccess("a", 2), "", 2},
	} {
		verdict, err := CheckTrace(strings.NewReader(test.trace), strings.NewReader(test.edges))
		if err != nil || verdict.ViolationCount != test.expectedViolationCount {
			t.Errorf("%s: got %+v and %v, expected %d violations", name, verdict, err, test.expectedViolationCount)
		}
	}
}

// formatTrace takes events such as "a:1" for an entry and "a:1." for an exit.
func formatTrace(events string) *strings.Reader {
	var trace strings.Builder
	for text := range strings.FieldsSeq(events) {
		text, isExit := strings.CutSuffix(text, ".")
		process, access, _ := strings.Cut(text, ":")
		phase := map[bool]string{false: "entry", true: "exit"}[isExit]
		fmt.Fprintf(&trace, `{"process":%q,"access":%s,"phase":%q}`+"\n", process, access, phase)
	}
	return strings.NewReader(trace.String())
}

func TestCheckTraceFollowsThreads(t *testing.T) {
	const edges = `{"from":"a:1","to":"relay:1"}` + "\n" + `{"from":"relay:2","to":"b:1"}`
	const sequential, overlapping = "relay:1 relay:1. relay:2 relay:2.", "relay:1 relay:2 relay:2. relay:1."
	for name, test := range map[string]struct {
		trace, order           string
		expectedViolationCount int
	}{
		"no path from a receive that is still blocked": {"b:1 b:1. a:1 a:1.", overlapping, 0},
		"path from a finished receive":                 {"b:1 b:1. a:1 a:1.", sequential, 1},
		"traced threads":                               {"relay:1 relay:2 relay:2. b:1 b:1. a:1 a:1. relay:1.", overlapping, 0},
		"early exit of a thread":                       {overlapping + " b:1 b:1. a:1 a:1.", overlapping, 1},
		"another order of threads":                     {"a:1 a:1. " + sequential + " b:1 b:1.", overlapping, 1},
		"overlap without threads":                      {"a:1 a:1. " + overlapping + " b:1 b:1.", "", 1},
		"missing exit":                                 {"a:1 a:2 a:2. b:1 b:1.", "", 1},
		"missing exit of a thread":                     {"a:1 a:1. relay:1 relay:2 relay:1. b:1 b:1.", overlapping, 1},
		"accesses past the second trace":               {"a:1 a:1. " + overlapping + " relay:3 relay:4 relay:4. relay:3. b:1 b:1.", overlapping, 1},
		"path past the second trace":                   {"b:1 b:1. a:1 a:1.", "relay:1 relay:2", 1},
		"second exit":                                  {"a:1 a:1. a:1. b:1 b:1.", "", 1},
	} {
		verdict, err := CheckTrace(formatTrace(test.trace), strings.NewReader(edges), formatTrace(test.order))
		if err != nil || verdict.ViolationCount != test.expectedViolationCount {
			t.Errorf("%s: got %+v and %v, expected %d violations", name, verdict, err, test.expectedViolationCount)
		}
	}
}

func TestOnlyAnOvertakenSendMayExitBeforeItsEdge(t *testing.T) {
	const late = `{"from":"b:2","to":"a:1","origin":"inferred","gate":"a:3","gate_phase":"exit"}`
	const crossed = late + "\n" + `{"from":"a:2","to":"b:1","origin":"inferred","gate":"b:1","gate_phase":"entry"}`
	const gated = "a:1 a:1. a:2 a:2. a:3 b:1 b:1. b:2 b:2. a:3."
	for name, test := range map[string]struct {
		trace, edges           string
		expectedViolationCount int
	}{
		"crossed requests":   {gated, crossed, 0},
		"early reply":        {"a:1 a:1. a:2 a:2. a:3 a:3. b:1 b:1. b:2 b:2.", crossed, 2},
		"needless late gate": {gated, late, 1},
		"missing gate":       {gated, `{"from":"b:2","to":"a:1","origin":"inferred"}`, 1},
		"recorded edges":     {gated, strings.ReplaceAll(crossed, "inferred", "recorded"), 1},
		"neither is traced":  {"c:1 c:1.", crossed, 0},
	} {
		verdict, err := CheckTraceWithReplies(newAccessLister(3), formatTrace(test.trace), strings.NewReader(test.edges))
		if err != nil || verdict.ViolationCount != test.expectedViolationCount {
			t.Errorf("%s: got %+v and %v, expected %d violations", name, verdict, err, test.expectedViolationCount)
		}
	}
}

// newAccessLister lists five accesses to one peer. Those from firstReply on are receives.
func newAccessLister(firstReply int) AccessLister {
	return func(string) (rows []byte, _ error) {
		call := "sendto"
		for access := 1; access <= 5; access++ {
			if access == firstReply {
				call = "recvfrom"
			}
			rows = fmt.Appendf(rows, `{"access":%d,"call":%q,"result":1,"peer":"server"}`+"\n", access, call)
		}
		return rows, nil
	}
}

func formatEdge(from, to, gate, phase string) string {
	return fmt.Sprintf(`{"from":%q,"to":%q,"origin":"inferred","gate":%q,"gate_phase":%q}`+"\n", from, to, gate, phase)
}

// The effects are in the order a:2, c:1, b:1, b:3, a:1. No path of gates leads from a:2 to b:3, but the reply b:2 follows a:2.
func TestChainOfEffectsShowsAnOvertaking(t *testing.T) {
	const trace = "c:1 b:1 b:1. b:2 a:1 a:1. a:2 a:2. c:1. b:2. b:3 b:3. a:3 a:3."
	first, second, late := formatEdge("a:2", "c:1", "c:1", "exit"), formatEdge("c:1", "b:1", "b:1", "entry"), formatEdge("b:3", "a:1", "a:3", "exit")
	addField := func(edge, field string) string { return strings.Replace(edge, "{", "{"+field+",", 1) }
	for name, test := range map[string]struct {
		trace, edges string
		replyOfB     int
	}{
		"valid":                   {trace, first + second + late, 2},
		"no first edge":           {trace, second + late, 2},
		"no second edge":          {trace, first + late, 2},
		"rejected edge":           {trace, addField(first, `"rejected":true`) + second + late, 2},
		"first edge of accesses":  {trace, addField(first, `"rule":"send_delivery"`) + second + late, 2},
		"second edge of accesses": {trace, first + addField(second, `"rule":"peer_order"`) + late, 2},
		"recorded edge":           {trace, strings.Replace(first, "inferred", "recorded", 1) + second + late, 2},
		"later reply":             {trace, first + second + late, 4},
		"pending reply":           {strings.Replace(trace, "b:2. b:3", "b:3 b:2.", 1), first + second + late, 2},
		"violated gate":           {strings.Replace(trace, "b:3 b:3. a:3 a:3.", "a:3 a:3. b:3 b:3.", 1), first + second + late, 2},
	} {
		listAccesses := func(accessRange string) ([]byte, error) {
			if strings.HasPrefix(accessRange, "b:") {
				return newAccessLister(test.replyOfB)(accessRange)
			}
			return newAccessLister(3)(accessRange)
		}
		verdict, err := CheckTraceWithReplies(listAccesses, formatTrace(test.trace), strings.NewReader(test.edges), formatTrace(test.trace))
		if err != nil || (verdict.ViolationCount == 0) != (name == "valid") {
			t.Errorf("%s: got %+v and %v, expected a violation in all cases but the valid one", name, verdict, err)
		}
	}
}

func TestCheckWithResultsAcceptsNoOvertaking(t *testing.T) {
	const trace = "a:1 a:1. a:2 a:2. b:1 b:1. b:2 b:2. a:3 a:3."
	edges := formatEdge("a:2", "b:1", "b:1", "entry") + formatEdge("b:2", "a:1", "a:3", "exit")
	if verdict, err := CheckTraceWithReplies(newAccessLister(3), formatTrace(trace), strings.NewReader(edges)); err != nil || verdict.ViolationCount != 0 {
		t.Errorf("with replies: got %+v and %v, expected no violation", verdict, err)
	}
	if verdict, err := CheckTraceWithResults(newAccessLister(3), formatTrace(trace), strings.NewReader(edges)); err != nil || verdict.ViolationCount != 1 {
		t.Errorf("with results: got %+v and %v, expected one violation", verdict, err)
	}
}

func TestOvertakingExcusesNoOtherCycleOrLateGate(t *testing.T) {
	const serial = "a:1 a:1. a:2 a:2. a:3 a:3. b:1 b:1. b:2 b:2. b:3 b:3. a:4 a:4. a:5 a:5."
	forward := formatEdge("a:3", "b:1", "b:1", "entry")
	for name, test := range map[string]struct {
		trace, edges string
		listAccesses AccessLister
	}{
		"one edge has no gate":   {serial, forward + formatEdge("b:3", "a:1", "", ""), newAccessLister(2)},
		"gate after the reply":   {serial, forward + formatEdge("b:3", "a:1", "a:5", "exit"), newAccessLister(2)},
		"unknown reply":          {serial, forward + formatEdge("b:3", "a:1", "a:5", "exit"), nil},
		"no edge has a gate":     {serial, formatEdge("a:3", "b:1", "", "") + formatEdge("b:3", "a:1", "", ""), newAccessLister(2)},
		"both gates are late":    {"a:1 a:1. b:1 b:1. a:2 a:2. b:2 b:2. a:3 b:3 a:3. b:3.", formatEdge("a:2", "b:1", "b:3", "exit") + formatEdge("b:2", "a:1", "a:3", "exit"), newAccessLister(3)},
		"path from a later exit": {"b:1 a:1 a:1. a:2 a:2. a:3 b:2 b:2. b:1. a:3.", formatEdge("a:2", "b:1", "b:1", "exit") + formatEdge("b:2", "a:1", "a:3", "exit"), newAccessLister(3)},
	} {
		verdict, err := CheckTraceWithReplies(test.listAccesses, formatTrace(test.trace), strings.NewReader(test.edges), formatTrace(test.trace))
		if err != nil || verdict.ViolationCount == 0 {
			t.Errorf("%s: got %+v and %v, expected a violation", name, verdict, err)
		}
	}
}

func TestAccessThatNeverReturnsIsGatedAtItsEntry(t *testing.T) {
	const direct = `{"from":"a:1","to":"b:2","gate":"b:2","gate_phase":"entry"}`
	const honored, violated = "b:1 b:1. a:1 a:1. b:2", "b:1 b:1. b:2 a:1 a:1."
	relayed := `{"from":"a:1","to":"relay:1"}` + "\n" + strings.Replace(direct, "a:1", "relay:2", 1)
	for name, test := range map[string]struct {
		trace, edges, order string
		isValid             bool
	}{
		"honored edge":             {honored, direct, "", true},
		"violated edge":            {violated, direct, "", false},
		"honored path":             {honored, relayed, "", true},
		"violated path":            {violated, relayed, "", false},
		"no gate":                  {honored, `{"from":"a:1","to":"b:2"}`, "", false},
		"gate at the exit":         {honored, strings.Replace(direct, "entry", "exit", 1), "", false},
		"missing entry":            {"b:1 b:1. a:1 a:1.", direct, "", false},
		"exit in the second trace": {honored, direct, "b:1 b:1. b:2 b:2.", false},
		"threaded stand-in":        {"a:1 a:1.", direct, "b:1 b:2 b:1.", true},
		"short second trace":       {"a:1 a:1.", direct, "b:1 b:1.", false},
	} {
		// If the recording has a result, or does not list the access, the trace is truncated.
		for row, neverReturns := range map[string]bool{`{"access":2,"result":null}`: true, `{"access":2,"result":0}`: false, "": false} {
			listAccesses := func(string) ([]byte, error) { return []byte(row), nil }
			verdict, err := CheckTraceWithReplies(listAccesses, formatTrace(test.trace), strings.NewReader(test.edges), formatTrace(test.order))
			if isValid := test.isValid && neverReturns; err != nil || (verdict.ViolationCount == 0) != isValid {
				t.Errorf("%s with the row %q: got %+v and %v, expected validity %t", name, row, verdict, err, isValid)
			}
		}
	}
}
