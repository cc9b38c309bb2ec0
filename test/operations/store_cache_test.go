package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestStoresCacheNoManifestOrCode(t *testing.T) {
	cluster := testcluster.Start(t, "[store]\nretention = \"1s\"")
	leftover := filepath.Join(cluster.LoadConfig().GetNodeDirectory("store1"), "repack", "blobs", strings.Repeat("ab", 32)) // a manifest that an earlier release cached
	if err := errors.Join(os.MkdirAll(filepath.Dir(leftover), 0o700), os.WriteFile(leftover, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	cluster.KillNode("store1")
	cluster.StartNodes()
	cluster.RunCommand("record", "--run", "failed", "--", "sh", "-c", "exit 1", "--password=hunter2")
	cluster.RequireSuccess("seal", "failed")
	cluster.RequireSuccess("record", "--run", "passed", "--", "true")
	testcluster.WaitUntil(t, "the stores have maintained both runs", func() bool { return !strings.Contains(cluster.RequireSuccess("ls"), "passed") })
	if paths, _ := filepath.Glob(filepath.Join(cluster.LoadConfig().GetNodeDirectory("store?"), "repack", "blobs", "*")); len(paths) > 0 {
		t.Errorf("the stores have cached %q, which no removal reaches", paths)
	}
}
