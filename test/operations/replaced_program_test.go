package operations

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
)

func TestScriptThatReplacesItsProgramReplays(t *testing.T) {
	t.Parallel()
	home, directory := testcluster.Start(t), t.TempDir()
	commands := []string{"mv $0 $0.old", "rm $0", "cp /bin/true $0.new; mv $0.new $0"}
	for index := range len(commands) + 1 {
		testcluster.RequireOutput(t, home.NewProgramCommand("cp", "/usr/bin/expr", fmt.Sprint(directory, "/tool", index)))
	}
	time.Sleep(11 * time.Second) // the shim itself copies a file that is less than 10 s old
	for index, command := range commands {
		run := fmt.Sprint("run", index)
		home.RequireSuccess("record", "--required", "--run", run, "--", "sh", "-ec", "/bin/ls /; $0 --version; "+command, fmt.Sprint(directory, "/tool", index))
		home.RequireSuccess("replay", run)
	}

	agentPID := home.GetNode("agent").PID
	script := fmt.Sprintf("kill -KILL %d; $0 --version; rm $0", agentPID)
	home.RequireSuccess("record", "--required", "--run", "outage", "--", "sh", "-ec", script, fmt.Sprint(directory, "/tool", len(commands)))
	testcluster.WaitUntil(t, "the agent has ended", func() bool { return home.GetNode("agent").PID != agentPID })
	home.StartNodes()
	home.RequireSuccess("replay", "outage")
}

// replaceMappedFile updates a locked file as git does its index. The file is too large for the shim to write it to the ring.
const replaceMappedFile = `
import fcntl, mmap, os, resource, signal, sys
os.chdir(sys.argv[1])
for name in "index", "index.new":
    with open(name, "wb") as file:
        file.write(b"%d" % os.getpid())
        file.truncate(5 << 20)
if len(sys.argv) > 3:
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
try:
    file = open("index", "rb")
    fcntl.lockf(file, fcntl.LOCK_SH)
    mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    print(mapping[:8])
    os.rename("index.new", "index")
    assert "POSIX" in open(f"/proc/self/fdinfo/{file.fileno()}").read(), "the lock is released"
finally:
    os.kill(int(sys.argv[2]), signal.SIGCONT)
`

func TestScriptThatReplacesAMappedFileReplays(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	agentPID := fmt.Sprint(home.GetNode("agent").PID)
	home.RequireSuccess("record", "--required", "--run", "update", "--", "python3", "-c", replaceMappedFile, t.TempDir(), agentPID)
	home.RequireSuccess("replay", "update")
	home.RequireSuccess("record", "--required", "--", "python3", "-c", replaceMappedFile, t.TempDir(), agentPID, "with a limit on the file size")
}
