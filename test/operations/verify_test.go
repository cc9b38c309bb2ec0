package operations

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestVerifyFailsForEventsThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	script := cluster.NewCommand("record", "--required", "--run", "run", "--", "sh", "-c", "while read line; do echo $line; done")
	input, inputErr := script.StdinPipe()
	output, outputErr := script.StdoutPipe()
	requireNoError(t, errors.Join(inputErr, outputErr, script.Start()))
	defer input.Close()
	reader := bufio.NewReader(output)
	saveLine := func(line string) {
		_, writeErr := io.WriteString(input, line+"\n")
		_, readErr := reader.ReadString('\n')
		requireNoError(t, errors.Join(writeErr, readErr))
		testcluster.WaitUntil(t, "the line is saved", func() bool { return strings.Contains(cluster.RunCommand("logs", "run").Stdout, line) })
	}
	saveLine("first")
	directory := writeBackup(t, cluster)
	saveLine("second")
	for _, name := range []string{"store1", "store2", "store3"} {
		cluster.EraseNode(name)
	}
	testcluster.RequireOutput(t, cluster.NewProgramCommand("cp", "-a", directory, cluster.LoadConfig().GetNodeDirectory("store1")))
	cluster.StartNodes()
	requireNoError(t, errors.Join(input.Close(), script.Wait()))
	testcluster.WaitUntil(t, "all stores have the end of the run", func() bool {
		if !strings.Contains(cluster.RunCommand("ps", "run").Stdout, "data_loss") {
			return false
		}
		result := cluster.RunCommand("verify", "run")
		if result.ExitStatus == 0 {
			t.Fatalf("verify has succeeded despite a data_loss gap: %+v", result)
		}
		return strings.Contains(result.Stderr, "is incomplete")
	})
}
