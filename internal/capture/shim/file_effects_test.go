package shim_test

// These tests check that saving a file neither affects the script nor stores more than it has read.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"reprise/internal/capture/ring"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

func requireReplay(t *testing.T, cluster *testcluster.Cluster, run, recorded string) {
	t.Helper()
	if replayed := cluster.RunCommand("replay", "--reveal", run); replayed.ExitStatus != 0 || replayed.Stdout != recorded {
		t.Errorf("%s replayed as %+v, expected the output %q", run, replayed, recorded)
	}
}

// readStoredBytes returns the concatenation of the files in the data directory of a node.
func readStoredBytes(cluster *testcluster.Cluster, node string) (stored []byte) {
	_ = filepath.WalkDir(cluster.GetNode(node).DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a directory, or a file that was just replaced, adds nothing
		stored = append(stored, content...)
		return nil
	})
	return stored
}

func TestUnreadBytesOfLargeFileAreNotSaved(t *testing.T) {
	const start, end, probeSize = 1<<20 + 300_001, 3<<20 + 500_003, 64
	cluster, image := testcluster.Start(t, testcluster.DefaultScanTimeout), createImage(t, 5<<20)
	content, err := os.ReadFile(image)
	if err != nil {
		t.Fatal(err)
	}
	unread := [][]byte{content[start-probeSize : start], content[end : end+probeSize]}
	script := fmt.Sprintf(`dd if="$0" bs=50000 skip=%d count=%d iflag=skip_bytes,count_bytes status=none | md5sum`, start, end-start)
	requireUnread := func(location string, stored []byte) {
		t.Helper()
		if bytes.Contains(stored, unread[0]) || bytes.Contains(stored, unread[1]) {
			t.Errorf("%s has bytes outside the range [%d, %d) that the script read", location, start, end)
		}
	}
	requireReplay(t, cluster, "part", recordWithPausedAgent(t, cluster, "part", script, image))
	stored := append(readStoredBytes(cluster, "store1"), readStoredBytes(cluster, "store2")...)
	if requireUnread("a store", stored); !bytes.Contains(stored, content[2<<20+100:][:probeSize]) {
		t.Error("no store has the bytes that the script read, so the search is invalid")
	}

	// The blocks of another script are still cached.
	cluster.RequireSuccess("record", "--required", "--run", "whole", "md5sum", image)
	cluster.RequireSuccess("record", "--required", "--run", "later", "--", "bash", "-c", script, image)
	requireUnread("the export", []byte(cluster.RequireSuccess("export", "later", "-o", "-")))
}

func TestGrowingFileIsSavedOnce(t *testing.T) {
	const lineCount, lineSize = 200, 4096
	cluster, sizes := testcluster.Start(t), map[int]int{}
	for _, count := range []int{0, lineCount} {
		// The wait lets the agent see each size of the file.
		script := formatPythonCommand(fmt.Sprintf(`import time; log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND); os.read(image, 1 << 21); `+
			`print(sum(zlib.crc32(os.read(image, os.write(log, os.urandom(%d)))) + bool(time.sleep(0.01)) for _ in range(%d)))`, lineSize, count))
		run := fmt.Sprint("job", count)
		requireReplay(t, cluster, run, cluster.RequireSuccess("record", "--required", "--run", run, "--", "sh", "-c", script, createImage(t, 1<<20)))
		sizes[count] = len(cluster.RequireSuccess("export", run, "-o", "-"))
	}
	// The script generates, writes and reads each line.
	if addedSize := sizes[lineCount] - sizes[0]; addedSize > 4*lineCount*lineSize {
		t.Errorf("%d lines of %d bytes add %d bytes to the recording", lineCount, lineSize, addedSize)
	}
}

func TestAgentBreaksNoLease(t *testing.T) {
	cluster := testcluster.Start(t, smallRing+"\nmax_checkpoint_delay = \"0s\"")
	for run, use := range map[string]string{
		"read":       `os.read(image, 1 << 21)`,
		"large-read": `os.read(image, 1 << 23)`,
		"mapping":    `mmap.mmap(image, 0, access=mmap.ACCESS_COPY)`,
	} {
		// The seal returns once the agent has processed the call.
		script := formatPythonCommand(`import fcntl; fcntl.fcntl(image, fcntl.F_SETLEASE, fcntl.F_WRLCK); ` + use +
			`; print(flush=True); sys.stdin.read()`)
		resume := startUntilOutput(t, cluster, run, script, createImage(t, 6<<20))
		cluster.RequireSuccess("seal", run)
		if err := resume(); err != nil {
			t.Errorf("the script with a %s ended with %v, expected success", run, err)
		}
	}
}

func TestScriptMayLeaseFileThatItHasMapped(t *testing.T) {
	const mapping, pause = `import fcntl; content = mmap.mmap(image, 0, access=mmap.ACCESS_COPY); `, `print(flush=True); sys.stdin.read(); `
	const lease, use = `fcntl.fcntl(image, fcntl.F_SETLEASE, fcntl.F_WRLCK); `, `os.access(str(zlib.crc32(content)), 0)`
	cluster := testcluster.Start(t, "[agent]\nmax_checkpoint_delay = \"0s\"")
	signalAgent := func(number int) string { return fmt.Sprintf("os.kill(%d, %d); ", cluster.GetNode("agent").PID, number) }
	for run, statements := range map[string]string{
		"unsaved": signalAgent(int(syscall.SIGSTOP)) + mapping + lease + signalAgent(int(syscall.SIGCONT)) + pause + use,
		"saved":   mapping + pause + lease + use,
	} {
		resume := startUntilOutput(t, cluster, run, formatPythonCommand(statements), createImage(t, 6<<20))
		cluster.RequireSuccess("seal", run)
		if err := resume(); err != nil {
			t.Errorf("the script whose mapping is %s ended with %v, expected success", run, err)
		}
		requireReplay(t, cluster, run, "\n")
	}
}

// startUntilOutput records a bash command, whose $0 is image. resume ends its input, and waits for it.
func startUntilOutput(t *testing.T, cluster *testcluster.Cluster, run, script, image string) (resume func() error) {
	t.Helper()
	command := cluster.NewCommand("record", "--required", "--run", run, "--", "bash", "-ec", script, image)
	stdin, _ := command.StdinPipe()
	stdout, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = stdout.Read(make([]byte, 1))
	return func() error {
		_ = stdin.Close()
		return command.Wait()
	}
}

func isOpenInAgent(cluster *testcluster.Cluster, path string) bool {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", cluster.GetNode("agent").PID))
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, path) {
			return true
		}
	}
	return false
}

func TestAgentHoldsFileOnlyForUnsavedOmittedReads(t *testing.T) {
	cluster, small, large := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing), createImage(t, 2<<20), createImage(t, 12<<20)
	recordWithPausedAgent(t, cluster, "small", `md5sum "$0"; rm "$0"`, small)
	if cluster.RequireSuccess("seal", "small"); isOpenInAgent(cluster, small) {
		t.Error("the agent holds a deleted file whose bytes were in the ring")
	}
	requireReplay(t, cluster, "large", recordWithPausedAgent(t, cluster, "large", `md5sum "$0"; rm "$0"`, large))
	testcluster.WaitUntil(t, "the agent closes the deleted file", func() bool { return !isOpenInAgent(cluster, large) })
}

func TestSentFileProlongsNoLockWithoutProc(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("chroot needs root")
	}
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing)
	for run, use := range map[string]string{
		"read":    `zlib.crc32(os.read(image, 1 << 23))`,
		"mapping": `zlib.crc32(mmap.mmap(image, 0, access=mmap.ACCESS_COPY))`,
	} {
		script := formatPythonCommand(`import fcntl; os.chroot(os.path.dirname(sys.argv[1])); fcntl.flock(image, fcntl.LOCK_EX); print(` + use +
			`); os.close(image); fcntl.flock(os.open("/image", 0), fcntl.LOCK_EX | fcntl.LOCK_NB)`)
		requireReplay(t, cluster, run, recordWithPausedAgent(t, cluster, run, script, createImage(t, 6<<20)))
	}
}

// The kernel refuses to send a descriptor once the user has more than RLIMIT_NOFILE in flight, unless that is root.
func TestPausedAgentLeavesDescriptorPassingIntact(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("chroot and setuid need root")
	}
	script := formatPythonCommand(`import array, resource, _socket
os.chroot(os.path.dirname(sys.argv[1])); os.chmod("/", 0o777); os.umask(0o22)
resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)); os.setuid(3_000_000 + os.getpid())
for index in range(300):
    os.close(os.open(f"/{index}", os.O_CREAT)); os.truncate(f"/{index}", 5 << 20)
    with open(f"/{index}", "rb", 0) as file:
        file.read(5 << 20) if index % 2 else mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY).close()
ends = _socket.socketpair()
print(ends[0].sendmsg([b"x"], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, array.array("i", [image]))]))`)
	if output := recordWithPausedAgent(t, testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing), "job", script, createImage(t, 1)); output != "\n1\n" {
		t.Errorf("the script printed %q, expected that it sent 1 byte", output)
	}
}

func TestAgentLeavesNewMountAtDataDirectoryClosed(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster := testcluster.New(t)
	cluster.CreateConfig(smallRing)
	testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", "sh", "-ec", `
"$0" cluster up >&2; mount -t tmpfs none /srv; cp "$1" /srv
"$0" record --required --run job -- dd if=/srv/image of=/dev/null bs=8M status=none
"$0" seal job; umount /srv`, cluster.Binary, createImage(t, 8<<20)))
}

func TestOmittedReadsOfDeletedFileMoveToSpool(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing)
	for index, run := range []string{"idle", "stopped-at-once"} {
		image := createImage(t, (12+12*index)<<20) // the stores lack some of its blocks
		script := fmt.Sprintf(`kill -KILL %d %d %d; md5sum "$0"; rm "$0"`,
			cluster.GetNode("store1").PID, cluster.GetNode("store2").PID, cluster.GetNode("store3").PID)
		recorded := recordWithPausedAgent(t, cluster, run, script, image)
		testcluster.WaitUntil(t, "the agent has copied and closed the deleted file", func() bool {
			copies, _ := filepath.Glob(filepath.Join(cluster.LoadConfig().Agent.SpoolDirectory, "*.blob"))
			return run != "idle" || len(copies) > 0 && !isOpenInAgent(cluster, image)
		})
		cluster.StopNode("agent")
		cluster.StartNodes()
		requireReplay(t, cluster, run, recorded)
	}
}

type listedRun struct {
	StoredBytes int `json:"stored_bytes"`
}

func TestListedSizeIncludesBlocks(t *testing.T) {
	const imageSize = 8 << 20
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", "md5sum", createImage(t, imageSize))
	cluster.RequireSuccess("seal", "job")
	var err error
	if size := testcluster.DecodeJSONLines[listedRun](t, cluster.RequireSuccess("ls", "--json"))[0].StoredBytes; size < imageSize {
		err = fmt.Errorf("ls shows only %d bytes for reads of %d", size, imageSize)
	}
	knownissue.ExpectFailure(t, "listed-size-omits-file-blocks", "ls shows only", err)
}

func mapOnlyRing(t *testing.T, cluster *testcluster.Cluster) ring.Mapping {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(cluster.LoadConfig().Agent.RingDirectory, "*.ring"))
	if len(paths) != 1 {
		t.Fatalf("the rings are %v, expected one", paths)
	}
	mapping, err := ring.Map(paths[0])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = mapping.Unmap() })
	return mapping
}

func TestTransferThatExceedsSpoolAndRingReplays(t *testing.T) {
	const stepCount, spoolQuota = 96, 64 << 20
	cluster := testcluster.Start(t, fmt.Sprintf("[agent]\nring_quota = \"16MiB\"\nspool_quota = %d", spoolQuota))
	script := formatPythonCommand(`null = os.open(os.devnull, 1)
while os.write(1, b".") and os.read(0, 1): os.write(null, os.read(image, 1 << 20))`)
	command := cluster.NewCommand("record", "--required", "--run", "job", "--", "sh", "-c", script, createImage(t, stepCount<<20))
	stdin, _ := command.StdinPipe()
	stdout, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = stdout.Read(make([]byte, 1))
	cluster.RequireSuccess("seal", "job")
	cluster.KillNode("store1")
	cluster.KillNode("store2")
	mapping := mapOnlyRing(t, cluster)
	for range stepCount {
		_, _ = stdin.Write([]byte{0})
		_, _ = stdout.Read(make([]byte, 1))
		testcluster.WaitUntil(t, "the ring has room for the next step", func() bool {
			reader, err := ring.NewReader(mapping)
			return err == nil && reader.GetUsedChunkCount()*ring.ChunkSize < 12<<20
		})
	}
	if err := errors.Join(stdin.Close(), command.Wait()); err != nil {
		t.Fatal(err)
	}
	if size := len(readStoredBytes(cluster, "agent")); size > spoolQuota*3/4 {
		t.Errorf("the spool has %d of %d bytes, so new scripts are refused", size, spoolQuota)
	}
	cluster.StartNodes()
	requireReplay(t, cluster, "job", strings.Repeat(".", stepCount+1))
}

func TestSlowReadersShareTheirReads(t *testing.T) {
	const readCount, readSize = 40, 4096
	cluster := testcluster.Start(t)
	script := formatPythonCommand(fmt.Sprintf(`import time; os.read(image, 1 << 20)
for _ in range(%d): time.sleep(0.03); print(zlib.crc32(os.read(image, %d)))`, readCount, readSize))
	sizes := map[int]int{}
	for _, size := range []int{1 << 20, 2 << 20} { // in the first file, the slow reads are empty
		run := fmt.Sprint("job", size)
		requireReplay(t, cluster, run, cluster.RequireSuccess("record", "--required", "--run", run, "--", "sh", "-c", script, createImage(t, size)))
		sizes[size] = testcluster.DecodeJSONLines[listedRun](t, cluster.RequireSuccess("seal", "--json", run))[0].StoredBytes
	}
	if addedSize := sizes[2<<20] - sizes[1<<20]; addedSize > readCount*readSize/2 {
		t.Errorf("reads of %d bytes add %d to the run's own segments", readCount*readSize, addedSize)
	}
}
