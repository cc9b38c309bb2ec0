package relay

// The program depends on a reader of its pipes. This file keeps one running if the relay is killed or stopped.

import (
	"os"
	"os/signal"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// standbyScript copies a stream once the pipe at descriptor 3 has no writer. It is not reprise, so that `killall reprise` spares it.
const standbyScript = "read line <&3; exec cat"

// resumeInterval bounds how long a SIGSTOP suspends the relay.
const resumeInterval = 250 * time.Millisecond

// startStandby returns the ID of a child that copies source to target after the calling process has ended.
func startStandby(source, target int) (pid int, err error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return 0, err
	}
	defer unix.Close(pipe[0])
	files := []uintptr{uintptr(source), uintptr(target), uintptr(unix.Stderr), uintptr(pipe[0])}
	return syscall.ForkExec("/bin/sh", []string{"sh", "-c", standbyScript}, &syscall.ProcAttr{Files: files})
}

func stopStandby(pid int) {
	_ = unix.Kill(pid, unix.SIGKILL) // a child that has not been reaped exists
	_ = waitForChild(pid)
}

func waitForChild(pid int) error {
	for {
		if _, err := unix.Wait4(pid, nil, 0, nil); err != unix.EINTR {
			return err
		}
	}
}

// startResumeTimer makes the kernel send the calling process a SIGCONT in each resumeInterval.
func startResumeTimer() error {
	signal.Notify(make(chan os.Signal, 1), unix.SIGCONT) // the kernel suspends a timer whose signal is ignored
	notification := struct {
		_      uint64
		signal int32
		_      [13]int32 // SIGEV_SIGNAL, and the rest of struct sigevent
	}{signal: int32(unix.SIGCONT)}
	var timer int32
	_, _, errno := unix.RawSyscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC,
		uintptr(unsafe.Pointer(&notification)), uintptr(unsafe.Pointer(&timer)))
	if errno != 0 {
		return errno
	}
	interval := unix.NsecToTimespec(int64(resumeInterval))
	schedule := unix.ItimerSpec{Interval: interval, Value: interval}
	_, _, errno = unix.RawSyscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&schedule)), 0, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
