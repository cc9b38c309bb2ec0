package shim_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
)

// A pipe refers to the pages of the file, so a reader that waits for the script's end sees exactly the changes in place.
func TestFileChangedAfterSendfileIsReported(t *testing.T) {
	const script = `import mmap, os, sys; path = sys.argv[1]; file = %s; os.write(file, b"old"); os.sendfile(1, file, 0, 3); %s`
	const lateReader = `import subprocess, sys; child = subprocess.Popen(sys.argv[1:], stdout=-1); child.wait(); sys.stdout.buffer.write(child.stdout.read())`
	const creation = `os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC)`
	cluster := testcluster.Start(t)
	for index, steps := range [][2]string{
		{`os.memfd_create("x")`, `os.pwrite(file, b"new", 0)`},
		{`os.memfd_create("x")`, `os.write(file, b"new")`},
		{creation, `os.lseek(file, 0, 0); os.write(file, b"new")`},
		{creation, `os.lseek(file, 0, 0)`},
		{creation, `os.system("printf new 1<>" + path)`},
		{creation, `mmap.mmap(file, 3)[:] = b"new"`},
		{creation, `open(path, "a").write("new")`},
		{creation, `open(path, "w").write("new")`},
	} {
		run := fmt.Sprint("job", index)
		recorded := testcluster.RequireOutput(t, cluster.NewProgramCommand(python, "-c", lateReader,
			cluster.Binary, "record", "--required", "--run", run, python, "-c", fmt.Sprintf(script, steps[0], steps[1]), t.TempDir()+"/source"))
		replayed := cluster.RunCommand("replay", run)
		if replayed.ExitStatus != 0 || !strings.Contains(replayed.Stderr, "may have received other bytes") {
			t.Errorf("after %s the reader got %q, and the replay is %+v", steps[1], recorded, replayed)
		}
	}
}

func TestFileChangedAfterSendfileByUnrecordedProcessIsReported(t *testing.T) {
	const lateReader = `
import os, subprocess, sys
file = os.memfd_create("source")
os.write(file, b"old")
child = subprocess.Popen(sys.argv[1:], stdin=file, stdout=subprocess.PIPE)
child.wait()
os.pwrite(file, b"new", 0)
sys.stdout.buffer.write(child.stdout.read())`
	cluster := testcluster.Start(t)
	recorded := testcluster.RequireOutput(t, cluster.NewProgramCommand(python, "-c", lateReader,
		cluster.Binary, "record", "--required", "--run", "job", python, "-c", "import os; os.sendfile(1, 0, 0, 3)"))
	replayed := cluster.RunCommand("replay", "job")
	if replayed.ExitStatus != 0 || !strings.Contains(replayed.Stderr, "may have received other bytes") {
		t.Errorf("the reader got %q, and the replay has no notice: %+v", recorded, replayed)
	}
}

func TestLogsHaveSplicedOutput(t *testing.T) {
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", "sh", "-c", `expr 4700 + 11 | "$0" -c "$1" | "$0" -c "$1"`, python, "import os; os.splice(0, 1, 99)")
	if logs := cluster.RequireSuccess("logs", "job"); strings.Count(logs, "4711\n") != 1 {
		t.Errorf("the logs are %q, expected one line 4711", logs)
	}
}

func TestRequestBodyOfSendfileIsDecoded(t *testing.T) {
	const script = `
import os, socket, sys
for size in 5, 300 << 20:
    body = open(os.memfd_create("body"), "rb+", 0)
    body.write(b"vlan7")
    body.truncate(size)
    connection = socket.create_connection(sys.argv[1].split(":"))
    connection.sendall(b"PUT /config%d HTTP/1.1\r\nHost: device\r\nContent-Length: %d\r\n\r\n" % (size, size))
    connection.sendfile(body)
    assert connection.recv(999)`
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }))
	defer server.Close()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", python, "-c", script, server.Listener.Addr().String())
	cluster.RequireSuccess("replay", "job") // the second body is larger than the ring
	if history := cluster.RequireSuccess("history", "job", "--key", "/config5"); !strings.Contains(history, "vlan7") {
		t.Errorf("the history is %q, expected the body vlan7", history)
	}
}

func TestSplicedRequestAndReplyAreDecoded(t *testing.T) {
	const script = `
import os, socket, sys
connection, (source, sink), output = socket.create_connection(sys.argv[1].split(":")), os.pipe(), os.dup(1)
os.write(sink, b"GET /config HTTP/1.0\r\n\r\n")
os.splice(source, os.dup2(connection.fileno(), 1), 999)
os.dup2(output, 1)
while os.splice(connection.fileno(), 1, 999, flags=os.SPLICE_F_NONBLOCK): pass`
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, "vlan7") }))
	defer server.Close()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", python, "-c", script, server.Listener.Addr().String())
	for _, command := range [][]string{{"replay", "job"}, {"history", "job", "--key", "/config"}} {
		if output := cluster.RequireSuccess(command...); !strings.Contains(output, "vlan7") {
			t.Errorf("%s printed %q, expected the body vlan7", command[0], output)
		}
	}
}

// filterWrapper executes argv[2:] under a seccomp filter that kills at the call number argv[1].
const filterWrapper = `
import ctypes, os, struct, sys
libc = ctypes.CDLL(None)
program = ctypes.create_string_buffer(struct.pack("HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, int(sys.argv[1]), 6, 0, 0, 0x80000000, 6, 0, 0, 0x7fff0000))
assert not libc.prctl(38, 1, 0, 0, 0) and not libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(program)), 0, 0)
os.execv(sys.argv[2], sys.argv[2:])`

func TestInheritedFilterDoesNotKillAtSplice(t *testing.T) {
	const script = `import os
source, sink = os.pipe()
os.write(sink, b"line")
try: os.splice(source, 1, 99)
except OSError: os.write(1, os.read(source, 99))`
	if _, outcome := shimtest.Record(t, python, "-c", filterWrapper, fmt.Sprint(unix.SYS_TEE), python, "-c", script); outcome.Stdout != "line" {
		t.Errorf("the outcome is %+v, expected the output line", outcome)
	}
}

func TestUnrecordedOverwriteAfterSendfileIsReported(t *testing.T) {
	const lateReader = `
import subprocess, sys
open(sys.argv[-1], "w").write("old")
child = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE)
child.wait()
open(sys.argv[-1], "r+").write("new")
sys.stdout.buffer.write(child.stdout.read())`
	cluster := testcluster.Start(t)
	received := testcluster.RequireOutput(t, cluster.NewProgramCommand(python, "-c", lateReader,
		cluster.Binary, "record", "--required", "--run", "job",
		python, "-c", "import os, sys; os.sendfile(1, os.open(sys.argv[1], 0), 0, 3)", t.TempDir()+"/source"))
	replayed := cluster.RunCommand("replay", "job")
	if replayed.ExitStatus != 0 || !strings.Contains(replayed.Stderr, "may have received other bytes") {
		t.Errorf("the reader got %q, and the replay has no notice: %+v", received, replayed)
	}
}

func TestSendfileToARegularFileIsExact(t *testing.T) {
	cluster, directory := testcluster.Start(t), t.TempDir()
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-c", `echo old >"$0/in"; exec "$@" <"$0/in" >"$0/out"`,
		directory, cluster.Binary, "record", "--required", "--run", "job",
		python, "-c", "import os; os.sendfile(1, 0, 0, 4)"))
	if replayed := cluster.RunCommand("replay", "job"); replayed.Stdout != "old\n" ||
		strings.Contains(replayed.Stderr, "other bytes") {
		t.Errorf("the replay is %+v, expected exact output", replayed)
	}
}

func TestFileChangedAfterSendfileByOmittedProcessIsReported(t *testing.T) {
	cluster, path := testcluster.Start(t), t.TempDir()+"/source"
	recordScript := func(name, code string) {
		testcluster.RequireOutput(t, cluster.NewProgramCommand(cluster.Binary, "record", "--required", "--run", "job",
			"--name", name, python, "-c", "import os, sys; path = sys.argv[1]; "+code, path))
	}
	recordScript("sender", `open(path, "w").write("old"); os.sendfile(1, os.open(path, os.O_RDONLY), 0, 3)`)
	recordScript("writer", `open(path, "r+").write("new")`)
	replayed := cluster.RunCommand("replay", "job", "-p", "sender")
	if replayed.ExitStatus != 0 || !strings.Contains(replayed.Stderr, "may have received other bytes") {
		t.Errorf("the replay is %+v, expected a notice about the source", replayed)
	}
}
