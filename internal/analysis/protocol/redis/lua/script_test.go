package lua

import (
	"fmt"
	"testing"
)

func TestLoopOverUnknownResultsEndsEarly(t *testing.T) {
	const body = "do if not redis.call('RPOP', KEYS[1]) then break end end"
	keys := [][]byte{[]byte("jobs")}
	for _, loop := range []string{"while true ", "for i = 1, 500 "} {
		run := execution{variables: []variable{{"KEYS", newArray(keys)}}}
		if run.executeBlock(Parse([]byte(loop + body)).statements); run.state != stateUnsupported || len(run.path.Calls) > maxPathCount {
			t.Errorf("%s: the execution has state %d after %d calls, expected it to be given up within maxPathCount", loop, run.state, len(run.path.Calls))
		}
	}
	if paths, _ := Parse(fmt.Append(nil, "for i = 1, 60 ", body)).ListPaths(keys, nil); len(paths) != 61 {
		t.Errorf("a loop of 60 iterations has %d paths, expected 61", len(paths))
	}
}
