package shim_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

func TestKnownDifferencesFromNativeSemantics(t *testing.T) {
	cluster, program := testcluster.Start(t), filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("cc", "-w", "-pthread", "-o", program, "testdata/known_issues.c"))
	for name := range strings.FieldsSeq(testcluster.RequireOutput(t, cluster.NewProgramCommand(program))) {
		t.Run(name, func(t *testing.T) {
			var err error
			native := testcluster.RequireOutput(t, cluster.NewProgramCommand(program, name))
			recorded := testcluster.RequireOutput(t, cluster.NewCommand("record", "--required", "--run", name, program, name))
			if replayed := cluster.RunCommand("replay", name); recorded != native || replayed.ExitStatus != 3 && replayed.Stdout != native {
				err = fmt.Errorf("recorded %q and replayed %+v, native output %q", recorded, replayed, native)
			}
			knownissue.ExpectIntermittentFailure(t, strings.ReplaceAll(name, "_", "-"), "native output", err)
		})
	}
}

func TestProgramWithoutUserNamespacesHasItsExecutableLink(t *testing.T) {
	var err error
	launcher := getLauncherWithoutUserNamespaces(t)
	_, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: launcher}, "/usr/bin/perl", "-e", `system "readlink", "/proc/$$/exe"`)
	if outcome.Stdout != "/usr/bin/perl\n" {
		err = fmt.Errorf("the link is %q, expected /usr/bin/perl", outcome.Stdout)
	}
	knownissue.ExpectIntermittentFailure(t, "executable-link-needs-user-namespace", "reprise-shim", err)
}

// Natively the main thread continues at once, on any processor.
func TestSpinningThreadDoesNotDelayOthers(t *testing.T) {
	const source = `
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <time.h>
volatile int has_started;
void *spin(void *unused) { for (has_started = 1;;); }
int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, spin, NULL);
  while (!has_started) sched_yield();
  printf("%ldus", (long)clock());
}`
	program := filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, exec.CommandContext(t.Context(), "sh", "-c", `printf %s "$1" | cc -xc -pthread -o "$0" -`, program, source))
	_, outcome := shimtest.Record(t, program)
	cpuTime, err := time.ParseDuration(outcome.Stdout)
	if err == nil && cpuTime >= ring.DefaultParameters.PreemptAfter {
		err = fmt.Errorf("the main thread waited while the other spun for %v", cpuTime)
	}
	knownissue.ExpectIntermittentFailure(t, "spinning-thread-delays-others", "the other spun", err)
}
