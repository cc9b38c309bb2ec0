package debugger_test

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestPromptSaysThatAHistoryIsCut(t *testing.T) {
	t.Parallel()
	started, path := testcluster.Start(t), t.TempDir()+"/counter"
	started.RequireSuccess("record", "--required", "--run", "appends", "--", "sh", "-c", `for count in $(seq 60); do echo "$count" >>"$0"; done`, path)
	if result := started.RunCommand("debug", "appends", "--batch", "-e", "history "+path); !strings.Contains(result.Stdout, "the last 100 requests") {
		t.Errorf("history: %+v, expected a notice of its limit", result)
	}
}
