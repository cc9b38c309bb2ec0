// Package sandbox creates the processes in which recorded code runs during replay.
//
// Replay answers every call from the recording, so a replayed process needs nothing from
// the host. Each descends from one template process, the replay shim, which before any
// recorded code is mapped has
//
//   - a seccomp filter that allows only calls that act on the process itself,
//   - no descriptor but a read-only one of the recorded code, and
//   - where the kernel grants them, its own user, PID, network, mount and IPC namespaces.
//
// The filter is the boundary: it holds also against code that bypasses the shim.
package sandbox

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim"
	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// MaxThreadCount bounds the threads that one replayed program creates in its lifetime.
const MaxThreadCount = 1 << 22

const startTimeout = 30 * time.Second

// Sandbox is a template process and its descendants. It is safe for concurrent use.
type Sandbox struct {
	Arena *shm.Arena
	Code  *CodeFile

	sharesCode bool
	command    *exec.Cmd
	exited     chan struct{}
	limitError atomic.Pointer[error]

	mutex    sync.Mutex
	template *shm.Channel
	doorbell *shm.Doorbell

	hostIDMutex sync.Mutex
	// The last listing of the processes, by their PIDs inside and outside the sandbox.
	hostIDs, innerIDs map[int]int
}

// TemplateDoorbell is the index of the doorbell that the sandbox itself uses.
const TemplateDoorbell = shm.DoorbellCount - 1

// Start creates a sandbox.
func Start() (*Sandbox, error) { return StartWithCode(nil) }

// StartWithCode is Start with a CodeFile that other sandboxes may use too, unless that is nil.
func StartWithCode(code *CodeFile) (*Sandbox, error) {
	return startWithLimits(getMachineLimits(), code)
}

func startWithLimits(limits resources, code *CodeFile) (_ *Sandbox, err error) {
	sandbox := &Sandbox{exited: make(chan struct{}), Code: code, sharesCode: code != nil}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("start the replay sandbox: %w", err), sandbox.Close())
		}
	}()
	if sandbox.Arena, err = shm.NewArena(); err != nil {
		return nil, err
	}
	if code == nil {
		if sandbox.Code, err = NewCodeFile(); err != nil {
			return nil, err
		}
	}
	sandbox.doorbell = sandbox.Arena.GetDoorbell(TemplateDoorbell)
	if sandbox.template, err = sandbox.Arena.Allocate(sandbox.doorbell); err != nil {
		return nil, err
	}
	started := make(chan error)
	go sandbox.runTemplate(started)
	if err := <-started; err != nil {
		return nil, err
	}
	setKernelLimits(sandbox.command.Process.Pid, limits)
	go sandbox.runMonitor(limits)
	return sandbox, sandbox.confineTemplate()
}

// runTemplate owns the thread whose end kills the template, and with it every replayed process.
func (s *Sandbox) runTemplate(started chan<- error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(s.exited)
	err := s.startTemplate()
	started <- err
	if err == nil {
		_ = s.command.Wait() // the template ends only when it is killed
	}
}

func (s *Sandbox) startTemplate() error {
	image, err := shim.ReplayImage.Open()
	if err != nil {
		return err
	}
	defer image.Close()
	code, err := os.Open(shim.GetDescriptorPath(s.Code.file))
	if err != nil {
		return err
	}
	defer code.Close()

	// Containers and some distributions deny namespaces to unprivileged users.
	const namespaces = unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNET | unix.CLONE_NEWNS | unix.CLONE_NEWIPC
	for _, cloneFlags := range []uintptr{namespaces, 0} {
		command := &exec.Cmd{
			Path: fmt.Sprintf("/proc/self/fd/%d", CodeDescriptor+1), Args: []string{"reprise-replay"}, Env: []string{}, Dir: "/",
			ExtraFiles:  []*os.File{s.Arena.File, code, image},
			SysProcAttr: &syscall.SysProcAttr{Cloneflags: cloneFlags, Setsid: true, Pdeathsig: unix.SIGKILL},
		}
		if err = command.Start(); err == nil {
			s.command = command
			// A hard limit of 0 defeats encodeCoreLimit. A dump then has only the registers.
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/coredump_filter", command.Process.Pid), []byte("0"), 0)
			break
		}
	}
	return err
}

func (s *Sandbox) confineTemplate() error {
	const (
		userSpaceEnd = 0x7fff_ffff_f000
		maskSize     = 8
	)
	template, argument := s.template, s.template.GetArgumentAddress()
	steps := []struct {
		content []byte // is placed at the address argument
		call    []uint64
	}{
		{nil, []uint64{unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uint64(unix.SIGKILL)}}, // an exec that gains capabilities clears it
		// The kernel's stack and the vDSO lie among the recorded addresses.
		{nil, []uint64{unix.SYS_MUNMAP, shm.ReservedEnd, userSpaceEnd - shm.ReservedEnd}},
		{nil, []uint64{unix.SYS_MMAP, shm.ContextAddress, MaxThreadCount * uint64(unsafe.Sizeof(shm.Context{})),
			unix.PROT_READ | unix.PROT_WRITE, unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE | unix.MAP_FIXED_NOREPLACE}},
		{nil, []uint64{unix.SYS_MMAP, shm.ProcessorAddress, 2 * (shm.InstructionAreaAddress - shm.ProcessorAddress), // with the area of the first thread
			unix.PROT_READ | unix.PROT_WRITE, unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE}},
		{nil, []uint64{unix.SYS_CLOSE_RANGE, 0, CodeDescriptor - 1}},
		{nil, []uint64{unix.SYS_CLOSE_RANGE, CodeDescriptor + 1, 1<<32 - 1}},
		{make([]byte, maskSize), []uint64{unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, argument, 0, maskSize}},
		{encodeCoreLimit(), []uint64{unix.SYS_SETRLIMIT, unix.RLIMIT_CORE, argument}},
		{nil, []uint64{unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1}},
		{encodeFilter(argument), []uint64{unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, argument}},
	}
	for _, step := range steps {
		template.SendArgument(step.content)
		template.SendSystemCall(step.call[0], step.call[1:]...)
	}
	for _, step := range steps {
		if err := s.awaitSuccess(); err != nil {
			return fmt.Errorf("system call %d: %w", step.call[0], err)
		}
	}
	return nil
}

// encodeCoreLimit returns the struct rlimit that keeps recorded secrets out of core dumps. With a
// limit of 0 the kernel still pipes a dump to the program in core_pattern, and with 1 it makes none.
func encodeCoreLimit() []byte {
	var inherited unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_CORE, &inherited) // it cannot fail
	limit := binary.LittleEndian.AppendUint64(nil, min(1, inherited.Max))
	return append(limit, limit...)
}

func (s *Sandbox) awaitSuccess() error {
	var reply event.Event
	if err := s.template.Await(s.doorbell, &reply, startTimeout); err != nil {
		return err
	}
	if errno := reply.GetErrno(); errno != 0 {
		return errno
	}
	return nil
}

// StartProcess creates a process with an empty address space that serves the channel.
func (s *Sandbox) StartProcess(process *shm.Channel) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.template.Send(shm.CommandClone, nil, uint64(unix.SIGCHLD), process.GetAddress())
	if err := s.awaitSuccess(); err != nil {
		return fmt.Errorf("create a process in the replay sandbox: %w", cmp.Or(s.GetLimitError(), err))
	}
	return nil
}

// Close kills every process of the sandbox.
func (s *Sandbox) Close() error {
	var err error
	if s.command != nil {
		if killErr := unix.Kill(-s.command.Process.Pid, unix.SIGKILL); !errors.Is(killErr, unix.ESRCH) {
			err = killErr
		}
		<-s.exited
	}
	if s.Code != nil && !s.sharesCode {
		err = errors.Join(err, s.Code.Close())
	}
	if s.Arena != nil {
		err = errors.Join(err, s.Arena.Close())
	}
	return err
}
