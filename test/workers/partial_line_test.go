package workers

import (
	"fmt"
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

// A lock orders the scripts. The children of a pipeline are still in the sandbox when the exit of their shell takes effect.
func TestPartialLineOfAPipelinePrecedesLaterScripts(t *testing.T) {
	const scriptCount = 24
	f := startFixture(t).startFleet(t)
	lockPath := filepath.Join(t.TempDir(), "lock")
	pipelines := []string{`/usr/bin/printf "$0" | cat`, `sh -c 'printf "$0"; kill -KILL $$' "$0" 2>&- & wait`, `echo "$0"`, `sleep 5 & kill $!; printf "$0"`}
	var expected strings.Builder
	for index := range scriptCount {
		name, pipeline := fmt.Sprint("script", index), pipelines[index%len(pipelines)]
		f.RequireSuccess("record", "--required", "--run", "chain", "--name", name, "flock", lockPath, "sh", "-c", pipeline, fmt.Sprint(index))
		fmt.Fprintf(&expected, "[%s] %d\n", name, index)
	}
	for _, flags := range [][]string{{"--run-ahead=false"}, {"--run-ahead"}, f.addWorkerFlags("--run-ahead=false"), f.addWorkerFlags("--run-ahead")} {
		if result := f.RunCommand(append([]string{"replay", "chain"}, flags...)...); result.ExitStatus != 0 || result.Stdout != expected.String() {
			t.Errorf("the flags %q gave the status %d and the output %q, expected ascending numbers", flags, result.ExitStatus, result.Stdout)
		}
	}
}
