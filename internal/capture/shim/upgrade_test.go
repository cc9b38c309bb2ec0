package shim_test

import (
	"os/exec"
	"testing"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
)

func TestUpgradeDoesNotAffectRunningProgram(t *testing.T) {
	unprivileged := []string{"unshare", "--map-user=1000", "--map-group=1000"}
	if err := exec.CommandContext(t.Context(), unprivileged[0], append(unprivileged[1:], "unshare", "--user", "true")...).Run(); err != nil {
		t.Skipf("this host forbids user namespaces: %v", err)
	}
	for _, launcher := range [][]string{nil, unprivileged} {
		for _, upgrade := range []string{"cp -f /bin/false tool", "cp /bin/false new; mv new tool", "rm tool"} {
			log, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: launcher}, "sh", "-c",
				`cd "$0"; cp /bin/sh tool; exec ./tool -c "$1; exec /proc/self/exe -c 'echo old version'"`, t.TempDir(), upgrade)
			if gaps := log.ListProcesses()[0].Gaps; outcome.Stdout != "old version\n" || len(gaps) > 0 {
				t.Errorf("after %q with launcher %v the outcome is %+v with gaps %v", upgrade, launcher, outcome, gaps)
			}
		}
	}
}
