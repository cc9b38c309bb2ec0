package shim_test

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
)

const asynchronousPrefix = `
import ctypes, os, select
call = ctypes.CDLL(None).syscall
def create_ring(entry_count, flags=0):
    ring = call(425, entry_count, ctypes.create_string_buffer(bytes(8) + bytes([flags]), 120))
    return ring > 0 and (flags > 0 or call(426, ring, 0, 0, 0, None, None) == 0)
`

func TestAsynchronousIOWorksWithAGap(t *testing.T) {
	cluster := testcluster.New(t)
	for _, expression := range []string{
		"call(206, 1, ctypes.byref(ctypes.c_long())) == 0",
		"create_ring(256)",
		"create_ring(8, flags=2)", // IORING_SETUP_SQPOLL, which needs no io_uring_enter
		"(select.epoll(), create_ring(8))[1]",
		"(select.epoll(), os.eventfd(0), create_ring(256))[2]",
	} {
		script := asynchronousPrefix + "print(" + expression + ")"
		native := testcluster.RequireOutput(t, cluster.NewProgramCommand(python, "-c", script))
		log, outcome := shimtest.Record(t, python, "-c", script)
		gaps := log.ListProcesses()[0].Gaps
		// A host may forbid these calls, and a failed one is no gap.
		hasGap := len(gaps) == 1 && strings.Contains(gaps[0].Detail, "asynchronous I/O")
		if outcome.Stdout != native || hasGap != (native == "True\n") {
			t.Errorf("%s gives %q with the gaps %+v, and natively %q", expression, outcome.Stdout, gaps, native)
		}
	}
}

func TestOptionalRingsOfLibuvAreRefused(t *testing.T) {
	log, outcome := shimtest.Record(t, python, "-c",
		asynchronousPrefix+"loop = select.epoll(); print(create_ring(64), create_ring(256))")
	if gaps := log.ListProcesses()[0].Gaps; outcome.Stdout != "False False\n" || len(gaps) > 0 {
		t.Errorf("the output is %q with the gaps %+v, expected two refusals and no gap", outcome.Stdout, gaps)
	}
}

func TestChildIsRecordedAfterLandlockForbidsWrites(t *testing.T) {
	shim.SkipWithoutLandlock(t)
	const wrapper = `
import ctypes, os, struct, sys
libc = ctypes.CDLL(None)
ruleset = libc.syscall(444, struct.pack("Q", 1 << 1), 8, 0)
assert libc.prctl(38, 1, 0, 0, 0) == 0 and libc.syscall(446, ruleset, 0) == 0
os.execv(sys.argv[1], sys.argv[1:])`
	log, outcome := shimtest.Record(t, python, "-c", wrapper, "/bin/sh", "-c",
		"/bin/echo allowed; /bin/echo denied >/dev/null")
	if outcome.Stdout != "allowed\n" || !strings.Contains(outcome.Stderr, "Permission denied") {
		t.Errorf("the outcome is %+v, expected one line and a denied open", outcome)
	}
	for _, process := range log.ListProcesses() {
		// Before Linux 6.8 the shim cannot check an exec against the rules.
		isUnchecked := len(process.Gaps) > 0 && strings.Contains(process.Gaps[0].Detail, unix.ENOTSUP.Error())
		if !isUnchecked && (!process.Recorded || len(process.Gaps) > 0) {
			t.Errorf("%s has the gaps %+v, expected a whole recording", process.Name, process.Gaps)
		}
	}
}

func TestSharedIndexOfSQLiteIsACaveat(t *testing.T) {
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", python, "-c",
		`import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])`,
		t.TempDir()+"/db", "PRAGMA journal_mode=wal; CREATE TABLE ports (id)")
	for _, command := range [][]string{{"ls", "--json"}, {"ps", "job", "--json"}, {"seal", "job", "--json"}} {
		counts := testcluster.DecodeJSONLines[struct {
			GapCount    int `json:"gap_count"`
			CaveatCount int `json:"caveat_count"`
		}](t, cluster.RequireSuccess(command...))[0]
		if counts.GapCount != 0 || counts.CaveatCount == 0 {
			t.Errorf("%s gives %+v, expected only caveats", command[0], counts)
		}
	}
	if summary := cluster.RequireSuccess("replay", "job", "--json"); !strings.Contains(summary, `"gaps":[],"caveats":[{`) {
		t.Errorf("the summary is %s, expected only caveats", summary)
	}
}
