package replay_test

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestSummaryNamesTheAbsentOutputOfATracedChild(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recorded := cluster.RequireSuccess("record", "--required", "--run", "job", "--name", "main", python, "-c", `
import ctypes, os
if not os.fork():
    os.close(2)
    assert ctypes.CDLL(None).ptrace(0, 0, None, None) == 0  # PTRACE_TRACEME
    os.write(1, b"child\n")
    os._exit(0)
os.wait()
print("parent")`)
	const expected = "main/1 ran an unrecorded program; whatever that wrote to stdout is absent"
	for _, flag := range []string{"--run-ahead=true", "--run-ahead=false"} {
		replayed := cluster.RunCommand("replay", "job", "--strict=false", flag)
		if recorded != "child\nparent\n" || replayed.Stdout != "parent\n" || !strings.Contains(replayed.Stderr, expected) {
			t.Errorf("recorded %q and replayed %+v with %s, expected %q", recorded, replayed, flag, expected)
		}
	}
}
