package shim_test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
)

func newWALCommand(cluster *testcluster.Cluster, run string, arguments ...string) *exec.Cmd {
	arguments = append([]string{"testdata/wal_client.py"}, arguments...)
	if run == "" {
		return cluster.NewProgramCommand(python, arguments...)
	}
	return cluster.NewCommand(slices.Concat([]string{"record", "--required", "--run", run, python}, arguments)...)
}

func TestSecondSQLiteConnectionSeesEachCommit(t *testing.T) {
	cluster := testcluster.Start(t)
	for channel, isReplayExact := range map[string]bool{"file": true, "none": true, "memory": false, "memory_without_mutexes": false} {
		t.Run(channel, func(t *testing.T) {
			directory := t.TempDir()
			testcluster.RequireOutput(t, newWALCommand(cluster, "", directory, "create"))
			recorded := testcluster.RequireOutput(t, newWALCommand(cluster, channel, directory, "await_commit", channel))
			if recorded != "1\n" {
				t.Errorf("the query after the commit returned %q", recorded)
			}
			if isReplayExact && testcluster.RequireOutput(t, cluster.NewCommand("replay", channel)) != recorded {
				t.Error("the replay has another output")
			}
		})
	}
}

func TestSQLiteConnectionsBesideSharedMemoryReplay(t *testing.T) {
	cluster, directory := testcluster.Start(t), t.TempDir()
	testcluster.RequireOutput(t, newWALCommand(cluster, "", directory, "create"))
	if recorded := testcluster.RequireOutput(t, newWALCommand(cluster, "job", directory, "read_beside_writer")); cluster.RequireSuccess("replay", "job") != recorded {
		t.Error("the replay has another output")
	}
}

// SQLite takes the write lock to read a header whose two copies differ. Natively that needs a commit within nanoseconds.
func TestSQLiteReaderRarelyTakesTheWriteLock(t *testing.T) {
	const writeLockOffset, maxLockCount = 120, 20
	directory := t.TempDir()
	testcluster.RequireOutput(t, newWALCommand(testcluster.New(t), "", directory, "create"))
	log, _ := shimtest.Record(t, python, "testdata/wal_client.py", directory, "read_beside_writer", "10000")
	lockCount := 0
	for index, e := range log.Events[0] {
		if lock := e.Buffers.Find(event.RoleStruct); e.Kind == event.KindEntry && e.Call == unix.SYS_FCNTL && len(lock) > 8 && lock[0] == unix.F_WRLCK && lock[8] == writeLockOffset &&
			log.Events[0][index+1].Result == 0 {
			lockCount++
		}
	}
	if lockCount > maxLockCount {
		t.Errorf("the reader took the write lock %d times, expected at most %d", lockCount, maxLockCount)
	}
}

// Each client checks every read, and exits with an error at the first inconsistent or outdated one.
func TestRecordedAndUnrecordedSQLiteClientsShareDatabase(t *testing.T) {
	cluster, directory, random := testcluster.Start(t, "[agent]\nhost_ring_quota = \"1024GiB\"\n"), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	testcluster.RequireOutput(t, newWALCommand(cluster, "", directory, "create"))
	startClient := func(run, role string) (*exec.Cmd, io.Closer, *bufio.Reader) {
		command := newWALCommand(cluster, run, directory, role, fmt.Sprint(random.Uint32()))
		stdin, stdinErr := command.StdinPipe()
		stdout, stdoutErr := command.StdoutPipe()
		if command.Stderr = command.Stdout; stdinErr != nil || stdoutErr != nil || command.Start() != nil {
			t.Fatalf("cannot start %v", command)
		}
		reader := bufio.NewReader(stdout)
		if line, _ := reader.ReadString('\n'); line != "ready\n" {
			t.Fatalf("%v printed %q", command, line)
		}
		return command, stdin, reader
	}
	for _, client := range [][2]string{{"writer", "write"}, {"reader", "read"}, {"", "write"}, {"", "read"}} {
		command, stdin, stdout := startClient(client[0], client[1])
		defer func() {
			_ = stdin.Close()
			if output, _ := io.ReadAll(stdout); command.Wait() != nil {
				t.Errorf("%v failed:\n%s", command, output)
			} else if client[0] != "" && cluster.RequireSuccess("replay", client[0]) != "ready\n"+string(output) {
				t.Errorf("the replay of %s has another output", client[0])
			}
		}()
	}
	for index := range 12 {
		command, _, stdout := startClient(fmt.Sprint("killed", index), "write")
		time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
		_ = command.Process.Kill()
		if output, _ := io.ReadAll(stdout); command.Wait() == nil || len(output) > 0 {
			t.Errorf("%v ended before SIGKILL:\n%s", command, output)
		}
	}
}

func TestScriptMayMapDatabaseFile(t *testing.T) {
	cluster, directory := testcluster.Start(t), t.TempDir()
	testcluster.RequireOutput(t, newWALCommand(cluster, "", directory, "create"))
	native := testcluster.RequireOutput(t, newWALCommand(cluster, "", directory, "map_files"))
	recorded := testcluster.RequireOutput(t, newWALCommand(cluster, "map", directory, "map_files"))
	if replayed := cluster.RequireSuccess("replay", "map"); recorded != native || replayed != native {
		t.Errorf("recorded %q and replayed %q, native output %q", recorded, replayed, native)
	}
}
