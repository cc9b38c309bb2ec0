package shim_test

import (
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestStrictModeActsAsInTheKernel(t *testing.T) {
	cluster := testcluster.Start(t)
	program := filepath.Join(t.TempDir(), "strict")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("cc", "-o", program, "testdata/strict.c"))
	for _, ending := range []string{"exit", "forbidden", "signal", "fault"} {
		script := []string{"bash", "-c", `ulimit -c 0; exec 2>/dev/null; echo input | "$0" "$1"; echo $?`, program, ending}
		native := testcluster.RequireOutput(t, cluster.NewProgramCommand(script[0], script[1:]...))
		if strings.HasPrefix(native, "unavailable") {
			t.Skip("strict mode is unavailable under an inherited seccomp filter")
		}
		if recorded := cluster.RequireSuccess(append([]string{"record", "--required", "--run", ending}, script...)...); recorded != native {
			t.Errorf("%s: recorded output %q, native %q", ending, recorded, native)
		}
		cluster.RequireSuccess("replay", ending)
	}
}
