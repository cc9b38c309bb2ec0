package workers

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestPartialLineAppearsWhenItsScriptEnds(t *testing.T) {
	f := startFixture(t).startFleet(t)
	path := filepath.Join(t.TempDir(), "fifo")
	// The reader continues at the end of the file, which the writer's exit causes.
	writer := f.NewCommand("record", "--required", "--run", "job", "--name", "writer", "sh", "-c", `mkfifo "$0"; exec 3>"$0"; printf first`, path)
	requireNoError(t, writer.Start())
	testcluster.WaitUntil(t, "the FIFO exists", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
	f.RequireSuccess("record", "--required", "--run", "job", "--name", "reader", "sh", "-c", `cat "$0"; /usr/bin/python3 -c 'print("second")'`, path)
	requireNoError(t, writer.Wait())
	for _, arguments := range [][]string{{"replay", "job"}, f.addWorkerFlags("replay", "job")} {
		if output := f.RequireSuccess(arguments...); strings.TrimSpace(output) != "[writer] first\n[reader] second" {
			t.Errorf("%v printed %q, expected first before second", arguments, output)
		}
	}
}
