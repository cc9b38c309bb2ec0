package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
	"reprise/testbed/services"
)

const jemallocPath = "/usr/lib/x86_64-linux-gnu/libjemalloc.so.2"

// Each input here broke another record-and-replay tool.
// Those that need a fault or an edit are in the other files of this package.
func TestInputsThatBrokeOtherTools(t *testing.T) {
	t.Parallel()
	f := newFixture(t, services.Store, services.HTTPS)
	for name, test := range map[string]struct {
		path string
		// expectedSendCount is the number of recorded sends that contain sentText.
		sentText          string
		expectedSendCount int
	}{
		"kept_alive_connection": {f.getTestdataPath("connections.py"), "kept-alive", 2},
		"reopened_connection":   {f.getTestdataPath("connections.py"), "reopened", 2},
		"random_request":        {f.getTestdataPath("connections.py"), "set boundary", 1},
		"pool_workers":          {f.getTestdataPath("pool_workers.py"), "show worker", 2},
		"timed_waits":           {f.getTestdataPath("timed_waits.py"), "counters", 1},
		"tls_first_message":     {f.getTestdataPath("tls_handshake.py"), "\x16\x03\x01", 1},
		"closed_descriptors":    {f.getCorpusPath("process/close_range.py"), "counters", 2},
		"empty_environment":     {f.getCorpusPath("process/cleared_environment.py"), "counters", 1},
	} {
		f.runSubtest(name, func(f fixture) {
			f.requireReproduction(name, f.recordScript(name, f.newScript(python, test.path)))
			if sendCount := len(f.findSends(name, test.sentText)); sendCount != test.expectedSendCount {
				f.Errorf("%d recorded sends contain %q, expected %d", sendCount, test.sentText, test.expectedSendCount)
			}
		})
	}
	f.runSubtest("preloaded_allocator", testPreloadedAllocator)
	f.runSubtest("static_child", testStaticChild)
	f.runSubtest("overlapping_requests", func(f fixture) { testQueryServer(f, "overlapping") })
	f.runSubtest("late_reply", func(f fixture) { testQueryServer(f, "late") })
}

func testPreloadedAllocator(f fixture) {
	script := f.newScript("date", "+%s%N")
	script.Environment = append(script.Environment, "LD_PRELOAD="+jemallocPath)
	recorded := f.recordScript("jemalloc", script)
	if recorded.Stderr != "" {
		f.Fatalf("date with %s preloaded printed %q", jemallocPath, recorded.Stderr)
	}
	f.requireReproduction("jemalloc", recorded)
}

func testStaticChild(f fixture) {
	probePath := filepath.Join(f.TempDir(), "staticprobe")
	build := exec.CommandContext(f.Context(), "go", "build", "-o", probePath, "reprise/test/corpus/staticprobe")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	testcluster.RequireOutput(f, build)
	script := f.newScript(python, f.getCorpusPath("process/static_child.py"))
	script.Environment = append(script.Environment, "STATIC_PROBE="+probePath)
	recorded := f.recordScript("static", script)
	f.requireNoError(os.Remove(probePath))

	f.requireReproduction("static", recorded)
	processes := queryRows[driver.Process](f, "ps", "static")
	isMarked := slices.ContainsFunc(processes, func(process driver.Process) bool {
		return !process.IsRecorded && strings.Contains(strings.Join(process.Arguments, " "), probePath)
	})
	if !isMarked && len(f.findSends("static", "counters")) == 0 {
		f.Errorf("the static child is neither recorded nor marked as unrecorded: %+v", processes)
	}
}

// Two clients call one script, and each call causes a query to a device.
func testQueryServer(f fixture, mode string) {
	scripts := map[string]driver.Command{}
	for _, role := range []string{"server", "client1", "client2"} {
		scripts[role] = f.newScript(python, f.getTestdataPath("query_server.py"), role, mode)
	}
	results := f.recordScripts(mode, scripts)
	f.checkReplay(mode, results, "server", "client1", "client2")
	f.checkReplay(mode, results, "server")
	f.checkReplay(mode, results, "client1", "client2")
}
