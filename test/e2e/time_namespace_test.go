package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// enterTimeNamespace is the prefix of a command whose CLOCK_MONOTONIC is 1000 s ahead.
var enterTimeNamespace = []string{"unshare", "--time", "--monotonic=1000"}

func startClusterAsRoot(t *testing.T) *testcluster.Cluster {
	if os.Geteuid() != 0 {
		t.Skip("creating a time namespace requires root")
	}
	return testcluster.Start(t)
}

func listRecordArguments(run, name string, command ...string) []string {
	return append([]string{"record", "--required", "--run", run, "--name", name, "--"}, command...)
}

func requireOutputOrder(t *testing.T, cluster *testcluster.Cluster, run string) {
	t.Helper()
	output := cluster.RequireSuccess("replay", run)
	if lines := regexp.MustCompile(`line\d`).FindAllString(output, -1); !slices.Equal(lines, []string{"line1", "line2", "line3"}) {
		t.Errorf("the replay of %s printed %q, expected line1, line2 and line3 in that order", run, output)
	}
}

func TestChildInTimeNamespaceKeepsItsOrder(t *testing.T) {
	cluster := startClusterAsRoot(t)
	const createNamespace = `import ctypes, os, subprocess
libc, CLONE_NEWTIME, own = ctypes.CDLL(None), 0x80, os.open("/proc/self/ns/time", os.O_RDONLY)
assert libc.unshare(CLONE_NEWTIME) == 0
with open("/proc/self/timens_offsets", "w") as offsets: offsets.write("monotonic 1000 5")
created = os.open("/proc/self/ns/time_for_children", os.O_RDONLY)
`
	runPython := func(source string) []string {
		return []string{"/usr/bin/python3", "-I", "-S", "-c", createNamespace + source}
	}
	for run, command := range map[string][]string{
		"exec":        append(slices.Clone(enterTimeNamespace), "echo", "line2"),
		"descendant":  append(slices.Clone(enterTimeNamespace), "--fork", "sh", "-c", "/bin/echo line2; true"),
		"nested":      append(slices.Clone(enterTimeNamespace), "--fork", "unshare", "--time", "--monotonic=5000", "--fork", "echo", "line2"),
		"fork":        runPython(`os.wait() if os.fork() else print("line2")`),
		"vfork":       runPython(`subprocess.run(["echo", "line2"])`),
		"creator":     runPython(`subprocess.run(["true"]); print("line2")`),
		"setns":       runPython(`assert libc.setns(created, CLONE_NEWTIME) == 0; print("line2")`),
		"setns-twice": runPython(`assert libc.setns(created, 0) == 0 and libc.setns(own, 0) == 0; print("line2")`),
	} {
		cluster.RequireSuccess(listRecordArguments(run, "first", "echo", "line1")...)
		cluster.RequireSuccess(listRecordArguments(run, "second", command...)...)
		cluster.RequireSuccess(listRecordArguments(run, "third", "echo", "line3")...)
		requireOutputOrder(t, cluster, run)
	}
}

func TestAddedClockReadHasTheOffsetOfItsTimeNamespace(t *testing.T) {
	cluster, path := startClusterAsRoot(t), filepath.Join(t.TempDir(), "script.py")
	writeScript := func(addedLine string) {
		source := "import select, time\nstart = time.monotonic()\nselect.select([], [], [], 0.2)\n" + addedLine + "\nopen('/dev/null').close()\n"
		if err := os.WriteFile(path, []byte(source), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	writeScript("")
	cluster.RequireSuccess(listRecordArguments("edited", "script", append(slices.Clone(enterTimeNamespace), "--fork", "/usr/bin/python3", "-I", "-S", path)...)...)
	writeScript("print('has slept:', 0.1 < time.monotonic() - start < 500, flush=True)")
	if output := cluster.RequireSuccess("replay", "edited", "--source", path+"="+path); !strings.Contains(output, "has slept: True") {
		t.Errorf("the edited script printed %q, expected that it has slept", output)
	}
}
