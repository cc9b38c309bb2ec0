package why

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// checkWriterIsFound records a run that overwrites a script's file, and then readerCount runs that read it, before the script fails.
func checkWriterIsFound(t *testing.T, readerCount int) error {
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "state")
	failing := cluster.NewCommand("record", "--required", "--run", "failing", "--",
		"/bin/sh", "-c", `echo ready >"$0"; echo started; read -r line; read -r state <"$0"; echo "the state is $state" >&2; exit 1`, path)
	input, _ := failing.StdinPipe() // it fails only after Start
	output, _ := failing.StdoutPipe()
	if err := failing.Start(); err != nil {
		t.Fatal(err)
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	cluster.RequireSuccess("record", "--required", "--run", "writer", "--", "/bin/sh", "-c", `echo drained >"$0"`, path)
	for index := range readerCount {
		cluster.RequireSuccess("record", "--required", "--run", fmt.Sprint("reader-", index), "--", "/bin/sh", "-c", `read -r state <"$0"`, path)
	}
	if err := errors.Join(input.Close(), failing.Wait()); failing.ProcessState.ExitCode() != 1 {
		t.Fatalf("the error is %v, expected exit status 1", err)
	}
	if text := cluster.RequireSuccess("why", "failing", "--experiments=false"); !strings.Contains(text, "@writer") {
		return fmt.Errorf("why shows no call of the writer:\n%s", text)
	}
	return nil
}

func TestWhyFindsAWriterAmong33OtherRuns(t *testing.T) {
	if err := checkWriterIsFound(t, 32); err != nil {
		t.Fatal(err)
	}
}
