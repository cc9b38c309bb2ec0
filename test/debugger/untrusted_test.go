package debugger_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

const untrustedScript = `import os, subprocess, sys
login = os.environ["DEVICE_PASSWORD"]
with open(sys.argv[1] + login, "w") as state:
    state.write("login " + login)
subprocess.run(["/bin/sh", "-c", 'read line <"$0"; echo $API_TOKEN', sys.argv[1] + login], env={"API_TOKEN": "-".join(["secret", "four"])})
sys.exit("marker <img src=x onerror=alert(1)> \x1b]0;title\x07 " + login + " " + sys.argv[3])
`

func testRecordedBytesStayTextAndSecretsStayMasked(t *testing.T, cluster *testcluster.Cluster) {
	directory := t.TempDir()
	path := filepath.Join(directory, "script.py")
	if err := os.WriteFile(path, []byte(untrustedScript), 0o600); err != nil {
		t.Fatal(err)
	}
	record := cluster.NewCommand("record", "--run", "untrusted", "--name", "script", "--", "/usr/bin/python3", path, filepath.Join(directory, "state\x1b[2J"), "--api-token", "secret-two")
	record.Env = append(record.Env, "DEVICE_PASSWORD=secret-one", "SITE=secret-three")
	requireContains(t, testcluster.CaptureResult(t, record).Stderr, "secret-one secret-two")

	for _, arguments := range [][]string{
		{"ps", "untrusted"}, {"dump", "untrusted", "--all", "--inputs", "-s", "0"}, {"logs", "untrusted"}, {"why", "untrusted"}, {"edges", "untrusted"},
		{"grep", "marker|login", "untrusted"}, {"history", "untrusted", "--key", "*"}, {"diff", "untrusted", "vlans-monday", "--limit", "0"},
		{"debug", "untrusted", "--batch", "-e", "break payload ^login", "-e", "continue", "-e", "locals", "-e", "print sys.argv", "-e", "continue"},
	} {
		if output := cluster.RequireSuccess(arguments...); output == "" || strings.Contains(output, "secret-") || strings.ContainsAny(output, "\x1b\a") {
			t.Errorf("%v printed %q", arguments, output)
		}
	}
	requireContains(t, cluster.RequireSuccess("dump", "untrusted", "--reveal"), "login secret-one", "secret-two", "SITE=secret-three")

	page := openPage(t, startView(t, cluster, "untrusted"))
	page.requireText("#explanation-panel", `marker <img src=x onerror=alert(1)> \x1b]0;title\x07 *** ***`)
	if count := evaluate[int](page, `document.images.length`); count != 0 {
		t.Errorf("recorded text created %d images", count)
	}
}
