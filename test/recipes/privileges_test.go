package recipes

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"unsafe"

	"reprise/internal/capture/ring"
	"reprise/internal/fleet/testcluster"
)

// printRingScript prints the real path of the ring of the shell that runs it.
const printRingScript = `grep -om1 "/\S*[.]ring" /proc/$$/maps`

func TestProcessThatCanRegainRootKeepsTheRingOfRoot(t *testing.T) {
	home, recorded := recordAsRoot(t, `/usr/bin/python3 -ISc 'import os, sys; os.seteuid(1); os.system(sys.argv[1])' \
		'id -u; date +%N; setpriv --reuid=1 test -r $(`+printRingScript+`) || echo denied'`)
	if !regexp.MustCompile(`^0\n\d+\ndenied\n$`).MatchString(recorded.Stdout) {
		t.Errorf("the shell prints %q, expected the user 0, and no access of user 1 to its ring", recorded.Stdout)
	}
	if replayed := home.RequireSuccess("replay", "case"); replayed != recorded.Stdout {
		t.Errorf("replayed %q, expected %q", replayed, recorded.Stdout)
	}
}

func TestRingNeedsEachGroupOfItsProcess(t *testing.T) {
	home, recorded := recordAsRoot(t, `mkfifo -m 666 /opt/path /opt/done
		setpriv --reuid=1 --regid=2 --groups=3,4 sh -c '`+printRingScript+` >/opt/path; cat /opt/done' &
		path=$(cat /opt/path)
		for groups in "1 1" "1 3,4" "2 3" "2 4" "2 3,4"; do
			setpriv --reuid=1 --regid=${groups% *} --groups=${groups#* } test -r $path && echo $groups
		done
		: >/opt/done; wait`)
	if recorded.Stdout != "2 3,4\n" {
		t.Errorf("user 1 can read the ring with the groups %q, expected only with all of 2, 3 and 4", recorded.Stdout)
	}
	home.RequireSuccess("replay", "case")
}

func TestStepWithoutASafeRingLeavesAGap(t *testing.T) {
	for options, reason := range map[string]string{
		"--reuid=1 --inh-caps=+net_raw --ambient-caps=+net_raw": "the capabilities 0x2000",
		"--ruid=1 --euid=2":             "UIDs [1 2 2 2]",
		"--reuid=1 --egid=2 --groups=3": "GIDs [0 2 2 2]",
	} {
		home, recorded := recordAsRoot(t, "setpriv "+options+" grep -c [.]ring /proc/self/maps; true")
		if recorded.Stdout != "0\n" {
			t.Errorf("after setpriv %s the program prints %q, expected no ring", options, recorded.Stdout)
		}
		requireRefusal(t, home, "main.grep", reason)
	}
}

// A child that drops its privileges without an exec still has the ring in its memory.
func TestShimTakesNoPathFromTheRing(t *testing.T) {
	var header ring.Header
	script := fmt.Sprintf(`printf '#!/bin/sh\necho replaced\n' >/opt/launcher; chmod 755 /opt/launcher
		/usr/bin/python3 -ISc 'import ctypes, os, struct
start = next(int(line.split("-")[0], 16) for line in open("/proc/self/maps") if ".ring" in line)
status = os.stat("/opt/launcher")
os.setuid(1)
launcher = struct.pack("%dsQq", b"/opt/launcher", status.st_ino, status.st_mtime_ns)
ctypes.memmove(start + %d, launcher, len(launcher))
for offset in (%d, %d): ctypes.memmove(start + offset, b"/opt/launcher\0", 14)'
		sudo echo step`, len(header.Launcher.Path), unsafe.Offsetof(header.Launcher), unsafe.Offsetof(header.Path),
		unsafe.Offsetof(header.SiteTablePath))
	home := testcluster.Start(t)
	output := testcluster.RequireOutput(t, newSudoCommand(t, home, "root", script+"; true"))
	if listing := home.RequireSuccess("ps", "case"); output != "step\n" || !strings.Contains(listing, "main.echo") {
		t.Errorf("the script prints %q, and has the processes\n%s\nexpected its step", output, listing)
	}
}

// Release 0.5.0 follows no link to a ring, and must resume it after a downgrade.
func TestRingOfAnOrdinaryUserIsAPlainFile(t *testing.T) {
	_, recorded := recordAsRoot(t, `runuser -u daemon -- sh -c '`+printRingScript+`'`)
	if !strings.HasSuffix(recorded.Stdout, ".ring\n") || strings.Contains(recorded.Stdout, ring.GroupDirectoryPrefix) {
		t.Errorf("the ring is %q, expected one in the ring directory itself", recorded.Stdout)
	}
}
