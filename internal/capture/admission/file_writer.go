package admission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// errVolatile says that a file was written, but to a file system in memory.
var errVolatile = errors.New("the directory is on tmpfs")

// errNoProcess says that a file was not written, because no writer could be started.
var errNoProcess = errors.New("no process could be started to write to the disk")

// volatileStatus is the exit status of a writer for errVolatile. Any other is 0 or an errno.
const volatileStatus = 255

// fileWriter creates and syncs a file in a child process. A thread would not do: execve waits
// for all other threads to end, and one that waits for a disk cannot be killed.
//
// The child has no exit signal, so a command that the caller executes before the child has
// ended does not find it with wait(2). That command receives one SIGCHLD.
type fileWriter struct {
	path, directory *byte
	ancestors       []*byte // directory and those above it, outermost first
	content         []byte
	// linkTarget, unless it is nil, is content as a C string. It goes into a symbolic link, to which RLIMIT_FSIZE does not apply.
	linkTarget *byte
	fileSystem unix.Statfs_t
}

// maxLinkSize is the longest target of a symbolic link that all common file systems accept.
const maxLinkSize = 1023

func getFileSizeLimit() uint64 {
	var limit unix.Rlimit
	_, _ = unix.RawSyscallNoError(unix.SYS_GETRLIMIT, unix.RLIMIT_FSIZE, uintptr(unsafe.Pointer(&limit)), 0)
	return limit.Cur
}

func newCString(text string) *byte { return &[]byte(text + "\x00")[0] }

// pendingWrite is the result of a fileWriter.
type pendingWrite struct {
	done chan struct{}
	err  error
}

// wait returns nil once the file would survive a power loss.
func (w *pendingWrite) wait(ctx context.Context) error {
	select {
	case <-w.done:
	case <-ctx.Done():
	}
	select {
	case <-w.done:
		return w.err
	default:
		return errors.New("the disk did not answer in time")
	}
}

// startDurableWrite writes the file itself if it cannot start a process and mayBlock is true.
func startDurableWrite(path string, content []byte, mayBlock bool) *pendingWrite {
	writer := &fileWriter{path: newCString(path), directory: newCString(filepath.Dir(path)), content: content}
	for directory := filepath.Dir(path); directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		writer.ancestors = slices.Insert(writer.ancestors, 0, newCString(directory))
	}
	if getFileSizeLimit() < uint64(len(content)) {
		writer.linkTarget = newCString(string(content))
	}
	result := &pendingWrite{done: make(chan struct{})}
	var pid int
	var errno syscall.Errno
	RunWithoutSignals(func() { pid, errno = writer.forkAndWrite() })
	if errno != 0 { // as at the limit of processes
		result.err = errNoProcess
		if mayBlock {
			result.err = describeStatus(path, writer.writeFile())
		}
		close(result.done)
		return result
	}
	go func() {
		defer close(result.done)
		var status unix.WaitStatus
		_, err := unix.Wait4(pid, &status, unix.WALL, nil)
		for errors.Is(err, unix.EINTR) {
			_, err = unix.Wait4(pid, &status, unix.WALL, nil)
		}
		if result.err = describeStatus(path, status.ExitStatus()); err != nil || !status.Exited() {
			result.err = cmp.Or(err, fmt.Errorf("the writer of %s was killed by %v", path, status.Signal()))
		}
	}()
	return result
}

func describeStatus(path string, status int) error {
	switch status {
	case 0:
		return nil
	case volatileStatus:
		return &os.PathError{Op: "write", Path: path, Err: errVolatile}
	default:
		return &os.PathError{Op: "write", Path: path, Err: syscall.Errno(status)}
	}
}

// RunWithoutSignals blocks all signals during a call that forks, since the child must not run the Go runtime's handlers.
func RunWithoutSignals(fork func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	allSignals, previousMask := unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, unix.Sigset_t{}
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &allSignals, &previousMask) // fails only for an invalid argument
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil) }()
	fork()
}

// IsWaitFatal says that a seccomp filter kills the process at wait4, so that it writes its files without a child.
var IsWaitFatal bool

// forkAndWrite returns only in the parent. The child has none of the runtime's threads, so this
// function and those that it calls must not allocate or grow the stack.
//
//go:nosplit
//go:norace
func (w *fileWriter) forkAndWrite() (pid int, errno syscall.Errno) {
	if IsWaitFatal {
		return 0, unix.EPERM
	}
	if pid = callKernel(unix.SYS_CLONE, 0, 0, 0); pid != 0 {
		return pid, syscall.Errno(max(0, -pid))
	}
	callKernel(unix.SYS_CLOSE_RANGE, 0, math.MaxUint32, 0) // the reader of an inherited pipe must not wait for this process
	callKernel(unix.SYS_EXIT_GROUP, uintptr(w.writeFile()), 0, 0)
	return 0, 0
}

// callKernel returns the result of a system call, or its negated errno.
//
//go:nosplit
//go:norace
func callKernel(number, first, second, third uintptr) int {
	result, _ := unix.RawSyscallNoError(number, first, second, third)
	return int(result)
}

// openFile returns a descriptor or a negated errno. A seccomp filter that suits glibc permits openat, and may not permit open.
//
//go:nosplit
//go:norace
func openFile(path *byte, flags uintptr) int {
	const workingDirectory = ^uintptr(^unix.AT_FDCWD)
	descriptor, _, errno := syscall.RawSyscall6(unix.SYS_OPENAT, workingDirectory, uintptr(unsafe.Pointer(path)),
		flags|unix.O_CLOEXEC, 0o600, 0, 0)
	if errno != 0 {
		return -int(errno)
	}
	return int(descriptor)
}

// createFile returns a descriptor of the new file, or of the directory of a link, or a negated errno.
//
//go:nosplit
//go:norace
func (w *fileWriter) createFile() int {
	if w.linkTarget == nil {
		return openFile(w.path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	}
	if result := callKernel(unix.SYS_SYMLINK, uintptr(unsafe.Pointer(w.linkTarget)), uintptr(unsafe.Pointer(w.path)), 0); result < 0 {
		return result
	}
	return openFile(w.directory, unix.O_RDONLY)
}

// writeFile returns the exit status of a writer. The stack does not move while it runs, so addresses stay valid.
//
//go:nosplit
//go:norace
func (w *fileWriter) writeFile() (status int) {
	file := w.createFile()
	if file == -int(unix.ENOENT) { // the agent has never run
		for _, directory := range w.ancestors {
			callKernel(unix.SYS_MKDIR, uintptr(unsafe.Pointer(directory)), 0o755, 0)
		}
		file = w.createFile()
	}
	if file < 0 {
		return -file
	}
	for offset := 0; offset < len(w.content) && w.linkTarget == nil; {
		size := callKernel(unix.SYS_WRITE, uintptr(file), uintptr(unsafe.Pointer(unsafe.SliceData(w.content)))+uintptr(offset), uintptr(len(w.content)-offset))
		if size < 0 {
			callKernel(unix.SYS_UNLINK, uintptr(unsafe.Pointer(w.path)), 0, 0)
			callKernel(unix.SYS_CLOSE, uintptr(file), 0, 0)
			return -size
		}
		offset += size
	}
	callKernel(unix.SYS_FSTATFS, uintptr(file), uintptr(unsafe.Pointer(&w.fileSystem)), 0)
	if status = syncAndClose(file); status == 0 {
		status = syncAndClose(openFile(w.directory, unix.O_RDONLY))
	}
	if w.fileSystem.Type == unix.TMPFS_MAGIC {
		return volatileStatus
	}
	return status
}

// syncAndClose takes the result of open(2) and returns an errno or 0.
//
//go:nosplit
//go:norace
func syncAndClose(descriptor int) int {
	if descriptor < 0 {
		return -descriptor
	}
	result := callKernel(unix.SYS_FSYNC, uintptr(descriptor), 0, 0)
	callKernel(unix.SYS_CLOSE, uintptr(descriptor), 0, 0)
	return -result
}
