package shim_test

import (
	"os"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// hungMountLauncher mounts a FUSE file system whose server reads no request at argv[1], and runs the remaining arguments.
const hungMountLauncher = `
import ctypes, os, subprocess, sys
options = "fd=%d,rootmode=40000,user_id=0,group_id=0" % os.open("/dev/fuse", os.O_RDWR)
assert ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0
subprocess.Popen(sys.argv[2:]).wait(timeout=30)
print("ended before the mount")`

func TestHungMountBlocksOnlyItsCaller(t *testing.T) {
	if _, err := os.Stat("/dev/fuse"); err != nil || os.Getuid() != 0 {
		t.Skip("the mount needs root and /dev/fuse")
	}
	cluster := testcluster.Start(t)
	const prologue = `
import os, subprocess, sys, threading, time
def wait_until_blocked(thread_id):
    while "fuse" not in open("/proc/%d/wchan" % thread_id).read() and time.monotonic() < deadline:
        time.sleep(0.01)
deadline = time.monotonic() + 3  # for a kernel without symbols
`
	for name, script := range map[string]string{
		"signal": `
for number in 1, 14, 15:
    child = subprocess.Popen(["env", "--default-signal", "sh", "-c", "sleep 0; test -e $0/file", sys.argv[1]])
    wait_until_blocked(child.pid)
    child.send_signal(number)
    print(child.wait())`,
		"threads": `
for query in os.statvfs, os.stat, os.readlink, os.listxattr:
    thread = threading.Thread(target=query, args=[sys.argv[1] + "/" + query.__name__], daemon=True)
    thread.start()
    wait_until_blocked(thread.native_id)
    print(thread.is_alive())`,
		"handle-and-bind": `
import socket
os.close(os.open(sys.argv[1], os.O_PATH))
thread = threading.Thread(target=socket.socket(socket.AF_UNIX).bind, args=[sys.argv[1] + "/socket"], daemon=True)
thread.start()
wait_until_blocked(thread.native_id)
print(thread.is_alive())`,
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			runScript := func(prefix ...string) string {
				arguments := append([]string{"--mount", python, "-c", hungMountLauncher, directory}, prefix...)
				return testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", append(arguments, python, "-c", prologue+script, directory)...))
			}
			native, recorded := runScript(), runScript(cluster.Binary, "record", "--required", "--run", name)
			if replayed := testcluster.RequireOutput(t, cluster.NewCommand("replay", name)); recorded != native || replayed+"ended before the mount\n" != native {
				t.Errorf("recorded %q and replayed %q, native output %q", recorded, replayed, native)
			}
		})
	}
}

// Most children are reaped before the agent opens a pidfd.
func TestSignalDuringExecIsNotRecordedAsSIGKILL(t *testing.T) {
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "cancel", python, "-c", `
import subprocess
for _ in range(20):
    child = subprocess.Popen(["/bin/sleep", "60"])
    child.terminate()
    assert child.wait() == -15`)
	if listing := cluster.RequireSuccess("ps", "cancel"); strings.Count(listing, "SIGTERM") != 20 {
		t.Errorf("expected 20 children that SIGTERM killed:\n%s", listing)
	}
}

func TestReceivingDescriptorOfHungMountDoesNotBlock(t *testing.T) {
	if _, err := os.Stat("/dev/fuse"); err != nil || os.Getuid() != 0 {
		t.Skip("the mount needs root and /dev/fuse")
	}
	cluster := testcluster.Start(t)
	output := testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", python, "testdata/hung_mount.py", t.TempDir(),
		cluster.Binary, "record", "--required", python, "-c", `
import os, socket, time
descriptor = os.open("mount/file", os.O_RDONLY)
os.close(os.dup(descriptor))  # the kernel learns that the server has no FLUSH
open("hang", "w").close()
while not os.path.exists("hung"):
    time.sleep(0.01)
sender, receiver = socket.socketpair()
socket.send_fds(sender, [b"x"], [descriptor])
socket.recv_fds(receiver, 1, 1)`))
	if output != "exit status 0\n" {
		t.Errorf("the output is %q, expected exit status 0", output)
	}
}
