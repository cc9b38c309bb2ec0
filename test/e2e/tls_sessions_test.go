package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestInterleavedTLSSessionsKeepTheirReplies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "https")
	recorded := f.recordScript("tls", f.newScript(python, f.getTestdataPath("interleaved_tls.py")))
	type historyRow struct {
		Request string `json:"request"`
		Access  int    `json:"access"`
	}
	rows := queryRows[historyRow](f, "history", "tls", "--peer", "127.0.0.1", "--reveal")
	slices.SortFunc(rows, func(first, second historyRow) int { return second.Access - first.Access })
	if rows = slices.Compact(rows); len(rows) != 3 {
		t.Fatalf("history lists %v, expected 3 requests", rows)
	}
	for index, token := range strings.Fields(recorded.Stdout) { // the script sent them in the reverse order
		if path, request := fmt.Sprint("/devices/", index), rows[index].Request; !strings.Contains(request, path) || !strings.Contains(request, token) {
			t.Errorf("request %d is %q, expected %s with the token %s", index, request, path, token)
		}
	}
	f.requireReproduction("tls", recorded)
}
