package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/services"
)

// unprivilegedID has no account, so nothing can depend on a password file entry.
const unprivilegedID = 54321

// switchToUnprivilegedCluster returns a fixture with a new cluster, and a directory
// that its user owns. Only root can change the uid; any other user stays the same.
func (f fixture) switchToUnprivilegedCluster() (_ fixture, directory string) {
	f.Helper()
	directory, err := os.MkdirTemp("", "reprise-user-")
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(os.RemoveAll(directory)) })
	client := driver.Client{Binary: filepath.Join(directory, "reprise"), Home: filepath.Join(directory, "home")}
	content := []byte(f.readFile(f.client.Binary))
	// A descriptor that is open for writing during another test's fork would cause ETXTBSY.
	syscall.ForkLock.RLock()
	err = os.WriteFile(client.Binary, content, 0o755)
	syscall.ForkLock.RUnlock()
	f.requireNoError(err)
	if os.Geteuid() == 0 {
		client.Credential = &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}
		f.requireNoError(os.Chown(directory, unprivilegedID, unprivilegedID))
	}
	f.Cleanup(func() { f.requireNoError(client.StopCluster(f.Context())) })
	f.requireNoError(client.CreateCluster(f.newContext()))
	f.client, f.cluster = client, nil
	return f, directory
}

func (f fixture) requireReproductionIn(directory, run string, expected driver.Result) {
	f.Helper()
	replay, err := f.client.Replay(f.newContext(), run, filepath.Join(directory, "output"))
	f.requireNoError(err)
	f.requireNoError(replay.CheckScript(scriptName, expected))
}

// The replay has another home, host name, uid and PID than the recording,
// and the script, its virtual environment, its module and its inventory are gone.
func TestReplayWithoutOriginalFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, services.Store)
	project := t.TempDir()
	f.requireNoError(os.CopyFS(project, os.DirFS(f.getTestdataPath("project"))))
	f.requireSuccess(f.newScript(python, "-m", "venv", "--copies", "--without-pip", filepath.Join(project, "venv")))
	changeHostName := []string{"unshare", "--user", "--map-current-user", "--keep-caps", "--uts", "sh", "-c", `hostname recorded-host && exec "$@"`, "-"}
	record := f.client.NewRecordCommand("portable", scriptName, f.newScript(filepath.Join(project, "venv/bin/python"), "audit.py"))
	record.Arguments, record.Directory = slices.Concat(changeHostName, record.Arguments), project
	recorded := f.requireSuccess(record)
	if !strings.Contains(recorded.Stdout, "recorded-host") {
		t.Fatalf("the script printed %q, expected the host name recorded-host", recorded.Stdout)
	}

	other, directory := f.switchToUnprivilegedCluster()
	exportPath := filepath.Join(directory, "portable.reprise")
	f.requireSuccess(f.client.NewCommand("export", "portable", "-o", exportPath))
	f.requireNoError(os.Chmod(exportPath, 0o644))
	f.requireNoError(f.client.StopCluster(t.Context()))
	f.stopServers()
	f.requireNoError(os.RemoveAll(project))

	other.requireSuccess(other.client.NewCommand("import", exportPath))
	other.requireReproductionIn(directory, "portable", recorded)
}

func TestRecordWithoutPrivileges(t *testing.T) {
	t.Parallel()
	f, directory := newFixture(t).switchToUnprivilegedCluster()
	script := driver.Command{Arguments: []string{python, "-c", "import os, time; print(os.getuid(), time.time_ns())"}, Directory: directory}
	recorded := f.recordScript("unprivileged", script)
	if strings.HasPrefix(recorded.Stdout, "0 ") {
		t.Fatalf("the script ran as root: %q", recorded.Stdout)
	}
	f.requireReproductionIn(directory, "unprivileged", recorded)
}
