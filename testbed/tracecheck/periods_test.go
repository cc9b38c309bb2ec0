package tracecheck

import (
	"fmt"
	"strings"
	"testing"
)

// a sends a request at a:1, and receives its reply at a:2 and a:4. The period ends with c:1, and b:1 is in the next.
func TestOnlyARequestAcrossABoundaryMayBeHeldAtItsReply(t *testing.T) {
	const (
		trace    = "a:1 a:1. a:2 a:2. c:1 c:1. b:1 b:1. a:3 a:3. a:4 a:4."
		spanning = `{"from":"b:1","to":"a:1","origin":"inferred","gate":"a:4","gate_phase":"exit",` +
			`"from_period":1,"spans_boundary":true}` + "\n"
		others = `{"from":"d:1","to":"c:1"}`
		calls  = "write read poll read"
	)
	replaceOnce := func(text, old, replacement string) string { return strings.Replace(text, old, replacement, 1) }
	for name, test := range map[string]struct{ trace, edge, calls string }{
		"valid":                       {trace, spanning, calls},
		"no boundary":                 {trace, replaceOnce(spanning, `"from_period":1,`, ""), calls},
		"source in the same period":   {trace, spanning + `{"from":"d:1","to":"b:1"}` + "\n", calls},
		"source of two periods":       {trace, spanning + `{"from":"b:1","to":"d:2"}` + "\n", calls},
		"send in the next period":     {trace, replaceOnce(spanning, "true", `true,"to_period":1`), calls},
		"early reply":                 {"a:1 a:1. a:2 a:2. c:1 c:1. a:3 a:3. a:4 a:4. b:1 b:1.", spanning, calls},
		"boundary that is no cut":     {replaceOnce(trace, "c:1 c:1. b:1 b:1.", "b:1 b:1. c:1 c:1."), spanning, calls},
		"reply before the boundary":   {trace + " e:1 e:1.", spanning + `{"from":"d:1","to":"e:1"}` + "\n", calls},
		"gate that is no receive":     {trace, spanning, "write read poll poll"},
		"reply to a later request":    {trace, spanning, "write read write read"},
		"gate at the reply's entry":   {trace, replaceOnce(spanning, "exit", "entry"), calls},
		"recorded edge":               {trace, replaceOnce(spanning, "inferred", "recorded"), calls},
		"edge without a gate":         {trace, replaceOnce(spanning, `"gate":"a:4",`, ""), calls},
		"period that the trace lacks": {trace, replaceOnce(spanning, "true", `true,"to_period":2`), calls},
	} {
		listAccesses := func(string) (rows []byte, _ error) {
			for index, call := range strings.Fields(test.calls) {
				rows = fmt.Appendf(rows, `{"access":%d,"call":%q,"result":1,"peer":"server"}`+"\n", index+1, call)
			}
			return rows, nil
		}
		verdict, err := CheckTraceWithReplies(listAccesses, formatTrace(test.trace), strings.NewReader(test.edge+others))
		if err != nil || (verdict.ViolationCount == 0) != (name == "valid") {
			t.Errorf("%s: got %+v and %v, expected a violation in all cases but the valid one", name, verdict, err)
		}
	}
}
