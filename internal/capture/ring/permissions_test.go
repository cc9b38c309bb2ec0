package ring_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
)

func TestOnlyItsUserOpensRingWithoutOwningIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assume another user")
	}
	directory, err := os.MkdirTemp("/dev/shm", "reprise-test-")
	if err := errors.Join(err, os.Chmod(directory, 0o711)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	const scriptUser, otherUser = 4242, 4243
	path := filepath.Join(directory, "ring")
	mapping, err := ring.Create(path, ring.Owner{PID: 1, UID: scriptUser}, ring.DefaultParameters)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = mapping.Unmap() })
	for _, test := range []struct {
		credential syscall.Credential
		script     string
		isAllowed  bool
	}{
		{syscall.Credential{Uid: scriptUser, Gid: scriptUser}, `exec 3<>"$0"`, true},
		{syscall.Credential{Uid: otherUser, Gid: scriptUser}, `exec 3<"$0"`, false},
		{syscall.Credential{Uid: otherUser, Gid: uint32(os.Getegid())}, `exec 3<"$0"`, false},
	} {
		command := exec.Command("sh", "-c", test.script, path)
		command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &test.credential}
		if err := command.Run(); (err == nil) != test.isAllowed {
			t.Errorf("%s as %+v returned %v, expected success: %v", test.script, test.credential, err, test.isAllowed)
		}
	}
	if _, err := unix.Getxattr(path, "system.posix_acl_access", nil); errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("/dev/shm has no ACLs")
	}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil || status.Uid != 0 || status.Gid == scriptUser {
		t.Errorf("the ring belongs to %d:%d (error %v), expected root", status.Uid, status.Gid, err)
	}
}
