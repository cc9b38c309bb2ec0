package shim_test

import (
	"bufio"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// libraryUser prints a constant of the library argv[1] before and after it executes the statement argv[2].
const libraryUser = `
import ctypes, os, sys
library = sys.argv[1]
value = ctypes.c_int.in_dll(ctypes.CDLL(library), "value")
ctypes.CDLL(None).prctl(0x59616d61, ctypes.c_long(-1))  # PR_SET_PTRACER_ANY
print(value.value, flush=True)
exec(sys.argv[2])
print(value.value, flush=True)
os._exit(0)`

// buildLibraries returns the path of a library whose value is 1. That of the path with the suffix ".new" is 2. Both are too large for the shim to copy.
func buildLibraries(t *testing.T, cluster *testcluster.Cluster) string {
	t.Helper()
	library := filepath.Join(t.TempDir(), "library.so")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-ec",
		`build() { echo "const int value[2 << 20] = {$1};" | cc -shared -xc -o "$2" -; }; build 1 "$0"; build 2 "$0.new"`, library))
	return library
}

func TestRecordedWriteToForeignMemoryIsGap(t *testing.T) {
	cluster := testcluster.Start(t)
	for index, statement := range []string{
		`os.system(f"printf '\\2' | dd of=/proc/{os.getpid()}/mem bs=1 seek={ctypes.addressof(value)} conv=notrunc status=none")`,
		`os.system(f"cp {library}.new {library}")`,
		`os.fork() and os._exit(os.wait()[1]); os.system(f"cp {library}.new {library}")`,
	} {
		run := fmt.Sprint("job", index)
		recordLibraryUser(t, cluster, run, buildLibraries(t, cluster), statement, func() {})
		if replayed := cluster.RunCommand("replay", run, "--strict"); replayed.ExitStatus != 3 || replayed.Stdout != "1\n" {
			t.Errorf("the replay of %s is %+v, expected a halt at a gap", statement, replayed)
		}
	}
}

func TestLibraryThatUnrecordedProcessOverwritesIsGap(t *testing.T) {
	cluster := testcluster.Start(t)
	library := buildLibraries(t, cluster)
	if mount := testcluster.RequireOutput(t, cluster.NewProgramCommand("stat", "--format=%m", library)); mount != "/\n" {
		t.Skipf("the agent keeps no file of the mount %s open", mount)
	}
	recordLibraryUser(t, cluster, "job", library, "", func() { testcluster.RequireOutput(t, cluster.NewProgramCommand("cp", library+".new", library)) })
	if replayed := cluster.RunCommand("replay", "job"); replayed.ExitStatus != 3 || !strings.Contains(replayed.Stderr, "modified in place") || !strings.Contains(replayed.Stderr, library) {
		t.Errorf("the replay is %+v, expected a halt at a gap that names the library", replayed)
	}
}

// The real cause of the difference is an unrecorded write to the memory of the process.
func TestTouchedLibraryDoesNotExplainDivergence(t *testing.T) {
	cluster := testcluster.Start(t)
	library := buildLibraries(t, cluster)
	writer := cluster.NewProgramCommand("sh", "-ec", `until [ -s "$0.address" ]; do sleep 0.01; done; read pid address <"$0.address"; touch "$0"
printf '\2' | dd of=/proc/$pid/mem bs=1 seek=$address conv=notrunc status=none || kill $pid`, library)
	if err := writer.Start(); err != nil {
		t.Fatal(err)
	}
	recordLibraryUser(t, cluster, "job", library, `open(library + ".address", "w").write(f"{os.getpid()} {ctypes.addressof(value)}\n")
while value.value == 1: __import__("time").sleep(0.01)`, func() {})
	if err := writer.Wait(); err != nil {
		t.Fatal(err)
	}
	replayed := cluster.RunCommand("replay", "job")
	isWatched := testcluster.RequireOutput(t, cluster.NewProgramCommand("stat", "--format=%m", library)) == "/\n"
	if replayed.ExitStatus != 1 || isWatched && !strings.Contains(replayed.Stderr, library+`" has a new modification time`) {
		t.Errorf("the replay is %+v, expected a divergence that names the library as a possible cause", replayed)
	}
}

// recordLibraryUser runs onSaved and then statement, once the stores have the original library.
func recordLibraryUser(t *testing.T, cluster *testcluster.Cluster, run, library, statement string, onSaved func()) {
	t.Helper()
	command := cluster.NewCommand("record", "--required", "--run", run, python, "-c", libraryUser, library, "sys.stdin.read(); "+statement)
	stdin, _ := command.StdinPipe()
	stdout, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	reader := bufio.NewReader(stdout)
	_, _ = reader.ReadString('\n')
	testcluster.WaitUntil(t, "the library is saved", func() bool { return cluster.RunCommand("replay", run).Stdout == "1\n" })
	onSaved()
	_ = stdin.Close()
	if rest, _ := io.ReadAll(reader); command.Wait() != nil || string(rest) != "2\n" {
		t.Fatalf("the script ended with %v and the output %q, expected 2", command.ProcessState, rest)
	}
}
