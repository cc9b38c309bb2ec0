package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// A directory in the way of the probe's new file stands for a file system without inodes, whose existing files stay writable.
func TestDoctorReportsAStoreThatCannotCreateFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	path := filepath.Join(cluster.LoadConfig().GetNodeDirectory("store1"), "probe.new", "child")
	testcluster.WaitUntil(t, "the directory exists", func() bool { return os.MkdirAll(path, 0o700) == nil })
	testcluster.WaitUntil(t, "doctor reports store1", func() bool { return strings.Contains(cluster.RunCommand("doctor").Stdout, "store1 cannot write") })
}
