package sandbox_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/sandbox"
	"reprise/internal/replay/shm"
)

// invokeInSandbox makes one system call directly, as code that bypassed the shim would.
// A non-nil content is placed at the address that stands in for the argument argumentMarker.
func invokeInSandbox(t *testing.T, content []byte, number uint64, arguments ...uint64) (event.Event, error) {
	t.Helper()
	started, err := sandbox.Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := started.Close(); err != nil {
			t.Error(err)
		}
	})
	if _, err := started.Code.Add(event.Hash{}, func() ([]byte, error) { return []byte("code"), nil }); err != nil {
		t.Fatal(err)
	}
	doorbell := started.Arena.GetDoorbell(0)
	process, err := started.Arena.Allocate(doorbell)
	if err == nil {
		err = started.StartProcess(process)
	}
	if err != nil {
		t.Fatal(err)
	}
	for index, argument := range arguments {
		if argument == argumentMarker {
			arguments[index] = process.SendArgument(content)
		}
	}
	process.SendSystemCall(number, arguments...)
	var reply event.Event
	err = process.Await(doorbell, &reply, time.Minute)
	return reply, err
}

const argumentMarker = 1 << 63

func TestOutwardCallsKillTheProcess(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "created")
	for name, call := range map[string][]uint64{
		"create a file":  {unix.SYS_OPEN, argumentMarker, unix.O_CREAT | unix.O_WRONLY, 0o600},
		"make directory": {unix.SYS_MKDIR, argumentMarker, 0o700},
		"execute":        {unix.SYS_EXECVE, argumentMarker},
		"Unix socket":    {unix.SYS_SOCKET, unix.AF_UNIX, unix.SOCK_STREAM},
		"TCP socket":     {unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM},
		"probe a PID":    {unix.SYS_KILL, uint64(os.Getpid()), 0},
		"write":          {unix.SYS_WRITE, sandbox.CodeDescriptor, argumentMarker, 1},
		"other advice":   {unix.SYS_MADVISE, 0, 0, unix.MADV_REMOVE},
		"new namespace":  {unix.SYS_CLONE, unix.CLONE_NEWUSER},
	} {
		if reply, err := invokeInSandbox(t, []byte(path+"\x00"), call[0], call[1:]...); !errors.Is(err, shm.ErrEnded) {
			t.Errorf("%s returned %d with error %v, expected the process to be killed", name, reply.Result, err)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 0 {
		t.Errorf("the directory has entries %v, error %v", entries, err)
	}
}

func TestOnlyDescriptorIsReadOnlyCode(t *testing.T) {
	for descriptor := range uint64(8) {
		expected := unix.EBADF
		if descriptor == sandbox.CodeDescriptor {
			expected = unix.EACCES
		}
		reply, err := invokeInSandbox(t, nil, unix.SYS_MMAP, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED, descriptor)
		if err != nil || reply.GetErrno() != expected {
			t.Errorf("a shared mapping of descriptor %d failed with %v (error %v), expected %v", descriptor, reply.GetErrno(), err, expected)
		}
	}
}

func TestCoreDumpsAreDisabledAlsoForPipes(t *testing.T) {
	started, err := sandbox.Start()
	if err != nil {
		t.Fatal(err)
	}
	defer started.Close()
	var inherited unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_CORE, &inherited); err != nil {
		t.Fatal(err)
	}
	var actual unix.Rlimit
	if err := unix.Prlimit(started.GetTemplateID(), unix.RLIMIT_CORE, nil, &actual); err != nil || actual.Cur != min(1, inherited.Max) {
		t.Errorf("RLIMIT_CORE is %+v with error %v, expected 1", actual, err)
	}
}
