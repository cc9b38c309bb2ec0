package tracecheck

import (
	"encoding/json"
	"strings"
	"testing"
)

// a prints at a:1 and then sends to b, which is not replayed. b forwards that to c, which prints at c:2.
func TestOutputMustFollowEachPath(t *testing.T) {
	const (
		path     = `{"from":"a:2","to":"b:1"}` + "\n" + `{"from":"b:2","to":"c:1"}`
		inOrder  = "[a] first\n[c] later\n"
		reversed = "[c] later\n[a] first\n"
	)
	var logs strings.Builder
	for _, line := range []loggedLine{{"a", "stdout", 1, []byte("first\n")}, {"c", "stdout", 2, []byte("later\n")}} {
		if err := json.NewEncoder(&logs).Encode(line); err != nil {
			t.Fatal(err)
		}
	}
	for name, test := range map[string]struct {
		output, edges, writtenSize string
		lineCount, violationCount  int
	}{
		"in order":         {inOrder, path, "6", 2, 0},
		"reversed":         {reversed, path, "6", 2, 1},
		"no path":          {reversed, strings.Replace(path, "b:2", "b:1", 1), "6", 2, 0},
		"rejected edge":    {reversed, strings.Replace(path, `"b:1"`, `"b:1","rejected":true`, 1), "6", 2, 0},
		"unfinished lines": {reversed, path, "3", 0, 0},
	} {
		listAccesses := func(string) ([]byte, error) {
			row := `,"call":"write","result":` + test.writtenSize + "}\n"
			return []byte(`{"access":1` + row + `{"access":2` + row), nil
		}
		verdict, err := CheckOutput(listAccesses, strings.NewReader(test.output), strings.NewReader(logs.String()),
			strings.NewReader(test.edges))
		if err != nil || verdict.LineCount != test.lineCount || verdict.ViolationCount != test.violationCount {
			t.Errorf("%s: got %+v and %v, expected %d lines and %d violations", name, verdict, err, test.lineCount,
				test.violationCount)
		}
	}
}
