package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// mainJobScript records and replays with no configuration, and with only reprise in PATH.
const mainJobScript = `
trap 'reprise cluster down >/dev/null' EXIT
reprise version
reprise record --required --run installed --name clock -- /bin/date +%N >recorded
reprise replay installed --output-directory replayed
/usr/bin/cmp recorded replayed/clock.stdout
`

const nobodyID = 65534

func TestPackagesWorkForAnUnprivilegedUser(t *testing.T) {
	// The parents of t.TempDir are closed to other users.
	directory, err := os.MkdirTemp("", "reprise-install-")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	requireNoError(t, os.Chmod(directory, 0o755))
	testcluster.RequireOutput(t, exec.Command("make", "-C", testcluster.GetRepositoryRoot(t), "dist",
		"DIST_DIRECTORY="+directory, "BINARY="+testcluster.GetBinary(t), "--assume-old=build"))

	for name, unpackScript := range map[string]string{
		"deb":     `dpkg-deb --extract reprise_*.deb deb`,
		"tarball": `mkdir -p tarball/usr && tar --extract --file reprise-*.tar.gz --strip-components 1 --directory tarball/usr`,
	} {
		t.Run(name, func(t *testing.T) {
			unpack := exec.Command("sh", "-ec", "umask 022; "+unpackScript)
			unpack.Dir = directory
			testcluster.RequireOutput(t, unpack)
			prefix := filepath.Join(directory, name, "usr")
			for _, pattern := range []string{
				"share/man/man1/reprise-cluster-up.1*", "share/man/man5/reprise.toml.5*", "share/doc/reprise/copyright",
				"share/bash-completion/completions/reprise", "lib/systemd/system/reprise-agent.service",
			} {
				if matches, _ := filepath.Glob(filepath.Join(prefix, pattern)); len(matches) != 1 {
					t.Errorf("%s matches %q, expected one file", pattern, matches)
				}
			}
			runMainJob(t, prefix, filepath.Join(directory, name, "user"))
		})
	}
}

func runMainJob(t *testing.T, prefix, userHome string) {
	t.Helper()
	requireNoError(t, os.Mkdir(userHome, 0o700))
	home := testcluster.NewAt(t, filepath.Join(userHome, "reprise"))
	job := home.NewProgramCommand("/bin/sh", "-ec", mainJobScript)
	job.Dir = userHome
	job.Env = []string{"PATH=" + filepath.Join(prefix, "bin"), "HOME=" + userHome, "REPRISE_HOME=" + home.Home}
	if os.Geteuid() == 0 {
		requireNoError(t, os.Chown(userHome, nobodyID, nobodyID))
		job.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	testcluster.RequireOutput(t, job)
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd is not installed")
	}
	for source, name := range map[string]string{
		"reprise-agent.service":  "reprise-agent.service",
		"reprise-store@.service": "reprise-store@store1.service",
		"reprise-worker.service": "reprise-worker.service",
	} {
		content, err := os.ReadFile(filepath.Join("../../packaging/systemd", source))
		requireNoError(t, err)
		path := filepath.Join(t.TempDir(), name)
		requireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), "/usr/bin/reprise", testcluster.GetBinary(t))), 0o644))
		// An unknown key is only a warning, which names the file.
		result := testcluster.CaptureResult(t, exec.Command("systemd-analyze", "verify", "--man=no", path))
		if result.ExitStatus != 0 || strings.Contains(result.Stderr, name) {
			t.Errorf("%s: %+v", name, result)
		}
	}
}
