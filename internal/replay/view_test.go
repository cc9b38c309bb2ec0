package replay_test

import (
	"strings"
	"testing"

	"reprise/internal/capture/shim/shimtest"
)

// The child maps the index with another size, and so changes the shared memory itself, between the parent's calls.
func TestWALIndexChangesOnlyAtCalls(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, python, "-c", `
import mmap, os, sqlite3, sys
database = sqlite3.connect(sys.argv[1])
database.executescript("pragma journal_mode=wal; create table port(name)")
descriptor = os.open(sys.argv[1] + "-shm", os.O_RDWR)
view, COUNTER, REQUEST = memoryview(mmap.mmap(descriptor, 32768)).cast("I"), 1000, 1001
if not os.fork():
    os.execv(sys.executable, [sys.executable, "-c", f"""
import mmap
file = open({sys.argv[1]!r} + "-shm", "r+b")
words = memoryview(mmap.mmap(file.fileno(), 4096)).cast("I")
while not words[{REQUEST}]: words[{COUNTER}] += 1"""])
while not view[COUNTER]: os.sched_yield()
print(len({view[COUNTER] for _ in range(100000)}), view[COUNTER])
view[REQUEST] = 1
print(os.wait()[1])`, t.TempDir()+"/inventory")
	if !strings.HasPrefix(outcome.Stdout, "1 ") || !strings.HasSuffix(outcome.Stdout, "\n0\n") {
		t.Errorf("the outcome is %+v, expected one value between two calls and a child that saw the request", outcome)
	}
	if len(log.ListProcesses()) != 2 {
		t.Errorf("the processes are %v, expected two", log.ListProcesses())
	}
}
