package launch_test

import (
	"path/filepath"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestBinaryStartsAfterStrip(t *testing.T) {
	cluster := testcluster.New(t)
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-c", `cp "$0" "$1"; strip "$1"; "$1" --help`, cluster.Binary, filepath.Join(t.TempDir(), "reprise")))
}
