package shim_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// Each new tmpfs has the device and inode numbers of the previous one, so only the change time tells the programs apart.
func TestScriptMayReplaceItsPrivateMount(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster, directory := testcluster.Start(t), t.TempDir()
	for _, name := range []string{"1", "2"} {
		compileProgram(t, cluster, directory, name, `int puts(const char *); int main(void) { return puts("`+name+`") < 0; }`)
	}
	for run, use := range map[string]string{"program": `cp -p $name volume/tool; volume/tool`, "image": `cp "$1" volume; cksum volume/*`} {
		recorded := cluster.RunCommand("record", "--required", "--run", run, "--", "unshare", "--mount", "sh", "-ec",
			`cd "$0"; touch -d 2020-01-01 1 2; mkdir -p volume
for name in 1 2 1 2; do mount -t tmpfs none volume; `+use+`; umount volume; done`, directory, createImage(t, 2<<20))
		replayed := cluster.RunCommand("replay", run)
		if recorded.ExitStatus != 0 || replayed.ExitStatus != 0 || replayed.Stdout != recorded.Stdout {
			t.Errorf("%s was recorded as %+v and replayed as %+v, expected success and equal output", run, recorded, replayed)
		}
	}
}

// umount(8) is not recorded, and does not retry.
func TestAgentLeavesLargeFileOfNewMountClosed(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster := testcluster.New(t)
	cluster.CreateConfig()
	output := testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", "sh", "-ec", `
"$0" cluster up >&2; mount -t tmpfs -o strictatime none "$2"; cp "$1" "$2"; touch -a -d @1 "$2/image"
"$0" record --required --run job -- dd if="$2/image" iflag=noatime of=/dev/null bs=64k status=none
"$0" replay job; stat -c %X "$2/image"`, cluster.Binary, createImage(t, 4<<20), t.TempDir()))
	if strings.TrimSpace(output) != "1" {
		t.Errorf("the access time is %q, expected 1", output)
	}
}

func TestFilesBehindBindMountsReplay(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster, image := testcluster.Start(t, smallRing), createImage(t, 12<<20)
	for run, script := range map[string]string{
		// The loader maps this old file before it rejects it.
		"cache": `mount --bind /usr/bin/sort /etc/ld.so.cache; $record date +%N`,
		"image": `mount --bind "${1%/*}" "$2"; $record cksum "$2/image"
			for _ in $(seq 100); do umount "$2" && exit; sleep 0.05; done; false`,
	} {
		recorded := testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", "sh", "-ec",
			`record="$0 record --required --run `+run+` --"; `+script, cluster.Binary, image, t.TempDir()))
		if replayed := cluster.RunCommand("replay", "--reveal", run); replayed.ExitStatus != 0 || replayed.Stdout != recorded {
			t.Errorf("%s replayed as %+v, expected the output %q", run, replayed, recorded)
		}
	}
}

const unmountScript = `unshare --mount sh -c 'volume=$0.volume; mkdir "$volume"; mount -t tmpfs none "$volume"
cat "$0" >"$volume/image"; md5sum "$volume/image"; umount "$volume" 2>&1 || :' "$0"`

func TestScriptMayUnmountWhileAgentIsPaused(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout)
	if output := recordWithPausedAgent(t, cluster, "job", unmountScript, createImage(t, 2<<20)); strings.Contains(output, "umount:") {
		t.Errorf("the script printed %q, expected no error of umount", output)
	}
}

func TestScriptMayUnmountAfterFillingRingOfPausedAgent(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing)
	script := strings.Replace(unmountScript, `cat "$0" >`, `dd if=/dev/null bs=1M seek=6 status=none of=`, 1)
	var err error
	if output := recordWithPausedAgent(t, cluster, "job", script, createImage(t, 1)); strings.Contains(output, "umount:") {
		err = errors.New(output)
	}
	knownissue.ExpectFailure(t, "paused-agent-keeps-mount-busy", "target is busy", err)
}

// The table of sites outlives the first agent, so the second gets no descriptor for a scan.
func TestScriptMayBindScannedProgramOverAnother(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "first", "date")
	cluster.RequireSuccess("replay", "first")
	cluster.KillNode("agent")
	cluster.StartNodes()
	recorded := cluster.RequireSuccess("record", "--required", "--run", "job", "--",
		"unshare", "--mount", "sh", "-ec", "mount --bind /usr/bin/date /usr/sbin/chroot; /usr/sbin/chroot +%N")
	if replayed := cluster.RequireSuccess("replay", "job"); replayed != recorded {
		t.Errorf("replayed %q, recorded %q", replayed, recorded)
	}
}

// The agent resumes once the shim waits for it, or umount has failed. No scan is needed, since the program has run before.
func TestUnrecordedUnmountWaitsForSlowAgent(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster, directory := testcluster.Start(t), t.TempDir()
	finish := startUntilOutput(t, cluster, "job", `cd "$0"; mkdir volume; exec unshare --mount sh -ec '
mount -t tmpfs none volume; cp -p /usr/bin/true volume; volume/true; echo $$ >pid; echo; read line || :; volume/true; exec umount volume'`, directory)
	pid, _ := os.ReadFile(directory + "/pid")
	header := mapOnlyRing(t, cluster).GetHeader()
	testcluster.WaitUntil(t, "the program is saved, so that the shim sends it again", func() bool {
		return atomic.LoadUint32(&header.SavedReferenceCount) == atomic.LoadUint32(&header.ReferenceCount)
	})
	resume, result := cluster.PauseNode("agent"), make(chan error, 1)
	go func() { result <- finish() }()
	testcluster.WaitUntil(t, "the script waits or has ended", func() bool {
		call, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(pid)) + "/syscall")
		return len(result) != 0 || strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_PPOLL, " "))
	})
	resume()
	if err := <-result; err != nil {
		t.Errorf("umount ended with %v, expected success", err)
	}
}
