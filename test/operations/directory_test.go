package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func requireMode(t *testing.T, path string, expected os.FileMode) {
	t.Helper()
	info, err := os.Stat(path)
	requireNoError(t, err)
	if info.Mode().Perm() != expected {
		t.Errorf("%s has the mode %v, expected %v", path, info.Mode().Perm(), expected)
	}
}

func TestAgentLeavesASharedDirectoryAlone(t *testing.T) {
	home, shared := testcluster.New(t), t.TempDir()
	requireNoError(t, os.Chmod(shared, 0o755))
	requireNoError(t, os.Mkdir(filepath.Join(shared, "mail"), 0o755))
	home.CreateConfig(fmt.Sprintf("[agent]\nspool_directory = %q", shared))
	if result := home.RunCommand("cluster", "up"); result.ExitStatus == 0 {
		t.Error("the agent started in a directory of another program")
	}
	requireMode(t, shared, 0o755)
	for _, name := range []string{"store1", "store2", "store3"} { // the cleanup misses a store that is still starting
		testcluster.WaitUntil(t, name+" has started", func() bool { return home.GetNode(name).PID != 0 })
	}
}

func TestIssuedHomeIsTraversableUnderAnyUmask(t *testing.T) {
	home, output := testcluster.New(t), filepath.Join(t.TempDir(), "host")
	testcluster.RequireOutput(t, home.NewProgramCommand("sh", "-ec",
		`umask 077; reprise cluster init a=127.0.0.1:1 b=127.0.0.1:2 c=127.0.0.1:3; reprise cluster issue agent host -o "$0"`, output))
	requireMode(t, output, 0o755)
	requireMode(t, filepath.Join(output, "certificates"), 0o755)
}
