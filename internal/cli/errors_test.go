package cli

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestDumpAndGrepOmitNoStepOfTheScript(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "/usr/bin/python3", "-c", `
import contextlib, os, socket, sys
os.chdir(sys.argv[1])
open("post-change.sh", "w").close()
with contextlib.suppress(PermissionError):
    os.execv("./post-change.sh", ["post-change"])
os.unlink("post-change.sh", dir_fd=os.open(".", os.O_RDONLY))
unused = socket.socket()
unused.bind(("127.0.0.1", 0))
with contextlib.suppress(ConnectionRefusedError):
    socket.create_connection(unused.getsockname(), timeout=60)`, t.TempDir())
	for _, test := range []struct{ command, expected string }{
		{"dump run --errors", "EACCES"},
		{"dump run --errors --json", `"errno":"ECONNREFUSED","peer":"127.0.0.1:`},
		{"grep post-change run", "unlinkat"},
	} {
		if output := cluster.RunCommand(strings.Fields(test.command)...).Stdout; !strings.Contains(output, test.expected) {
			t.Errorf("%s printed %q, expected %s in it", test.command, output, test.expected)
		}
	}
}
