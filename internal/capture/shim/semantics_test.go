package shim_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// The kernel and glibc are the oracle: each case of a program in testdata prints the same
// and ends in the same way natively, recorded and replayed.
func TestShimKeepsNativeSemantics(t *testing.T) {
	cluster := testcluster.Start(t)
	for _, source := range []string{"signals", "threads", "memory", "waits", "limits", "namespaces", "semaphores", "filters", "copies", "messages"} {
		program := filepath.Join(t.TempDir(), source)
		testcluster.RequireOutput(t, cluster.NewProgramCommand("cc", "-w", "-fexceptions", "-pthread", "-rdynamic", "-Wl,-z,now", "-o", program, "testdata/"+source+".c", "-lm"))
		for name := range strings.FieldsSeq(testcluster.RequireOutput(t, cluster.NewProgramCommand(program))) {
			t.Run(name, func(t *testing.T) {
				script := []string{"bash", "-c", `exec 2>/dev/null; "$0" "$1"; echo "exit status $?"`, program, name}
				native := testcluster.RequireOutput(t, cluster.NewProgramCommand(script[0], script[1:]...))
				recorded := testcluster.RequireOutput(t, cluster.NewCommand(append([]string{"record", "--required", "--run", name}, script...)...))
				if recorded != native {
					t.Fatalf("recorded output:\n%s\nnative output:\n%s", recorded, native)
				}
				if replayed := testcluster.RequireOutput(t, cluster.NewCommand("replay", name)); replayed != native {
					t.Errorf("replayed output:\n%s\nnative output:\n%s", replayed, native)
				}
			})
		}
	}
}

func TestReplayContinuesPastExecOfAnotherUser(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("setuid needs root")
	}
	cluster := testcluster.Start(t)
	recorded := cluster.RequireSuccess("record", "--required", "--run", "user", "bash", "-c", `echo "$(setpriv --reuid=54321 date +%N) $?"`)
	if replayed := cluster.RunCommand("replay", "user"); replayed.ExitStatus != 0 || replayed.Stdout != recorded || !strings.Contains(replayed.Stderr, "permission denied") {
		t.Errorf("replayed %+v, expected output %q and a note of the gap", replayed, recorded)
	}
}

func TestDeferredSignalGetsTheHandlerOfItsArrival(t *testing.T) {
	cluster, program := testcluster.Start(t), filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("cc", "-pthread", "-o", program, "testdata/removed_handler.c"))
	if recorded, replayed := cluster.RequireSuccess("record", "--required", "--run", "removed", program), cluster.RequireSuccess("replay", "removed"); recorded != "handled\n" || replayed != recorded {
		t.Errorf("recorded %q and replayed %q, expected that the handler runs", recorded, replayed)
	}
}

func TestDeviceControlsReplayAllThatTheyWrite(t *testing.T) {
	cluster := testcluster.Start(t)
	recorded := cluster.RequireSuccess("record", "--required", "--run", "job", "unshare", "--map-root-user", "--net", python, "testdata/device_controls.py")
	if replayed := cluster.RequireSuccess("replay", "job"); replayed != recorded {
		t.Errorf("replayed output:\n%s\nrecorded output:\n%s", replayed, recorded)
	}
}
