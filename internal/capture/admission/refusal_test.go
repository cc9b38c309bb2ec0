package admission

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/testbed/knownissue"
)

func newTestClient(t *testing.T, timeout time.Duration) Client {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return Client{SocketPath: filepath.Join(directory, "agent.sock"), SpoolDirectory: filepath.Join(directory, "data", "agent"), AdmissionTimeout: timeout}
}

// syncInterceptor holds each fsync of a refusal until the test answers it.
type syncInterceptor struct {
	t        *testing.T
	listener uintptr
	result   chan error // of Admit
}

// syncCall is struct seccomp_notif.
type syncCall struct {
	id         uint64
	pid, flags uint32
	_          [2]uint64
	arguments  [6]uint64
}

// startAdmit calls Admit on a thread with a seccomp filter, which the writers inherit.
func startAdmit(t *testing.T, client Client) *syncInterceptor {
	interceptor, installed := &syncInterceptor{t: t, result: make(chan error, 1)}, make(chan unix.Errno)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
			{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jf: 1},
			{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
			{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		}
		_ = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // seccomp reports a failure
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER,
			uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
		interceptor.listener = listener
		installed <- errno
		_, err := client.Admit(&event.Script{Run: "run", Name: "script"})
		interceptor.result <- err
	}()
	if errno := <-installed; errno != 0 {
		t.Fatalf("seccomp: %v", errno)
	}
	t.Cleanup(func() { _ = unix.Close(int(interceptor.listener)) }) // fails the calls that are still held
	return interceptor
}

func (i *syncInterceptor) control(request uintptr, argument unsafe.Pointer) {
	i.t.Helper()
	errno := unix.EINTR
	for errno == unix.EINTR {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, i.listener, request, uintptr(argument))
	}
	if errno != 0 {
		i.t.Fatalf("ioctl %#x: %v", request, errno)
	}
}

// receiveSync returns the next fsync, and the path of its descriptor.
func (i *syncInterceptor) receiveSync() (call syncCall, path string) {
	i.t.Helper()
	i.control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call))
	path, _ = os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", call.pid, call.arguments[0]))
	return call, path
}

func (i *syncInterceptor) answerSync(call syncCall) {
	i.t.Helper()
	if len(i.result) != 0 {
		i.t.Fatalf("Admit returned %v before its fsync did", <-i.result)
	}
	response := struct {
		id uint64
		_  [2]uint64 // a result and an errno of 0
	}{id: call.id}
	i.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
}

// requireSyncedRefusals expects, for each directory, the fsync of a complete refusal file and then that of the directory.
// Only then may Admit return.
func (i *syncInterceptor) requireSyncedRefusals(directories ...string) {
	i.t.Helper()
	hasSyncedFile := map[string]bool{}
	for len(directories) != 0 {
		call, path := i.receiveSync()
		if index := slices.Index(directories, path); index >= 0 && hasSyncedFile[path] {
			directories = slices.Delete(directories, index, index+1)
		} else if _, err := ReadRefusal(path); err != nil {
			i.t.Fatalf("unexpected fsync of %s: %v", path, err)
		}
		hasSyncedFile[filepath.Dir(path)] = true
		i.answerSync(call)
	}
	if err := <-i.result; !errors.Is(err, ErrNoAgent) || strings.Contains(err.Error(), "may not show") && !errors.Is(err, errVolatile) { // TMPDIR may be on tmpfs
		i.t.Errorf("Admit returned %v, expected only ErrNoAgent", err)
	}
}

func TestRefusalIsSyncedBeforeAdmitReturns(t *testing.T) {
	client := newTestClient(t, time.Minute)
	directories := ListRefusalDirectories(client.SpoolDirectory, client.SocketPath)
	startAdmit(t, client).requireSyncedRefusals(directories[:]...)
}

func TestOneWritableDirectorySuffices(t *testing.T) {
	client := newTestClient(t, time.Minute)
	if err := os.WriteFile(filepath.Dir(client.SpoolDirectory), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	startAdmit(t, client).requireSyncedRefusals(ListRefusalDirectories(client.SpoolDirectory, client.SocketPath)[1])
}

func TestRefusalOnTmpfsIsNotDurable(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "reprise-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	client := Client{SocketPath: filepath.Join(directory, "agent.sock"), SpoolDirectory: filepath.Join(directory, "agent"), AdmissionTimeout: time.Minute}
	if _, err := client.Admit(&event.Script{Run: "run"}); !errors.Is(err, errVolatile) || len(readRefusals(t, client)) != 2 {
		t.Errorf("Admit returned %v and left %d files, expected errVolatile and 2", err, len(readRefusals(t, client)))
	}
}

// An invalid path stands for a spool whose disk has failed, and the removal of the tmpfs directory for a reboot.
func TestRefusalSurvivesFailedDiskAndReboot(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "reprise-test-")
	if err != nil {
		t.Fatal(err)
	}
	client := Client{SocketPath: filepath.Join(directory, "agent.sock"), SpoolDirectory: filepath.Join(os.DevNull, "agent"), AdmissionTimeout: time.Minute}
	_, _ = client.Admit(&event.Script{Run: "run"})
	if count := len(readRefusals(t, client)); os.RemoveAll(directory) != nil || count != 1 {
		t.Fatalf("Admit left %d files, expected 1 that can be removed", count)
	}
	if len(readRefusals(t, client)) == 0 {
		err = errors.New("the refusal is lost")
	}
	knownissue.ExpectFailure(t, "volatile-refusal-is-lost-at-reboot", "is lost", err)
}

func TestAdmitGivesUpWhileEverySyncHangs(t *testing.T) {
	client := newTestClient(t, time.Millisecond)
	interceptor := startAdmit(t, client)
	if err := <-interceptor.result; !strings.Contains(err.Error(), "may not show this refusal: the disk did not answer in time") {
		t.Errorf("Admit returned %v, expected a warning about the disk", err)
	}
	for range 2 { // both writers have outlived the call, with their files complete
		call, path := interceptor.receiveSync()
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", call.pid))
		if _, readError := ReadRefusal(path); errors.Join(err, readError) != nil || len(descriptors) != 1 {
			t.Errorf("the writer of %s has %d descriptors (%v, %v), expected 1", path, len(descriptors), err, readError)
		}
		if _, err := unix.Wait4(int(call.pid), nil, unix.WNOHANG, nil); !errors.Is(err, unix.ECHILD) {
			t.Errorf("wait4 for the writer returned %v, expected ECHILD", err)
		}
	}
}

func TestEarlyRefusalIgnoresAFinalSlashOfTheHome(t *testing.T) {
	var directory earlyText
	directory.addDefaultDirectory([]*byte{newCString("REPRISE_HOME=/etc/reprise/")}, false)
	if actual, expected := GetCString(&directory.bytes[0]), "/var/lib/reprise/agent.refusals"; actual != expected {
		t.Errorf("the directory is %q, expected %q", actual, expected)
	}
}
