package agent

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// exitWatcher detects the end of processes that cannot record it themselves: those that
// were killed and those that became an unrecorded program.
type exitWatcher struct {
	epoll     int
	processes map[int32]*process // by pidfd
	events    [64]unix.EpollEvent
	// aliveTime precedes the latest poll that found no exit.
	aliveTime int64
}

func newExitWatcher() (*exitWatcher, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	return &exitWatcher{epoll: epoll, processes: map[int32]*process{}}, nil
}

// watchProcess starts to watch p, or marks it as exited if pid is gone. A process that started
// after latestStart, in nanoseconds of CLOCK_BOOTTIME, has reused the PID; 0 skips that check.
func (w *exitWatcher) watchProcess(p *process, pid int, latestStart int64) error {
	pidfd, err := unix.PidfdOpen(pid, 0)
	// The last two say that a thread or a process group has the ID by now.
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
		p.noteWatchedExit(pid, event.UnknownStatus)
		return nil
	}
	if err != nil {
		return fmt.Errorf("pidfd_open(%d): %w", pid, err)
	}
	if latestStart != 0 && readProcessStatus(pid).startTime > latestStart && (p.source.Number == event.RootProcess || !hasClockOffset(pid)) {
		p.noteWatchedExit(pid, event.UnknownStatus)
		return unix.Close(pidfd)
	}
	if err := unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, pidfd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(pidfd)}); err != nil {
		return errors.Join(fmt.Errorf("epoll_ctl: %w", err), unix.Close(pidfd))
	}
	w.processes[int32(pidfd)], p.pidfd, p.watchedPID, p.watchTime = p, pidfd, pid, ring.GetMonotonicTime()
	return nil
}

// hasClockOffset reports whether the process may be in another time namespace, whose CLOCK_MONOTONIC is not that of the agent.
func hasClockOffset(pid int) bool {
	ownOffsets, _ := os.ReadFile("/proc/self/timens_offsets") // absent without time namespaces
	offsets, _ := os.ReadFile(fmt.Sprintf("/proc/%d/timens_offsets", pid))
	return len(offsets) > 0 && !bytes.Equal(offsets, ownOffsets)
}

func (w *exitWatcher) forgetProcess(p *process) {
	if p.watchedPID != 0 {
		delete(w.processes, int32(p.pidfd))
		_ = unix.Close(p.pidfd) // also removes it from the epoll set
		p.watchedPID = 0
	}
}

// markExitedProcesses does not block.
func (w *exitWatcher) markExitedProcesses() {
	for len(w.processes) != 0 {
		pollTime := ring.GetMonotonicTime()
		count, err := unix.EpollWait(w.epoll, w.events[:], 0)
		if err != nil {
			return
		}
		if count == 0 {
			w.aliveTime = pollTime
			return
		}
		for _, ready := range w.events[:count] {
			if p := w.processes[ready.Fd]; p != nil {
				// A descendant in a PID namespace may be watched through the first process of that namespace.
				if w.aliveTime > p.watchTime && (p.source.InitPID == 0 || p.source.Number == event.RootProcess) {
					p.source.AliveTime = w.aliveTime
				}
				p.noteWatchedExit(p.watchedPID, readWaitStatus(p.pidfd, p.watchedPID))
				w.forgetProcess(p)
			} else {
				return // a forked copy of a closed pidfd keeps it in the set until the exec
			}
		}
	}
}

func (w *exitWatcher) close() {
	for _, p := range w.processes {
		w.forgetProcess(p)
	}
	_ = unix.Close(w.epoll)
}

// readWaitStatus returns the status of a process that has exited. /proc has it until the
// parent reaps the process, and from Linux 6.15 on the pidfd has it afterwards.
func readWaitStatus(pidfd, pid int) int64 {
	zombie := readProcessStatus(pid)
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(pidfd, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		return int64(info.Exit_code)
	}
	return zombie.waitStatus
}

// processStatus is the part of /proc/PID/stat that the agent uses.
type processStatus struct {
	startTime  int64 // nanoseconds of CLOCK_BOOTTIME; 0 if unknown
	waitStatus int64 // event.UnknownStatus unless the process is a zombie that the agent may inspect
}

func readProcessStatus(pid int) processStatus {
	// Indexes into the fields after the command name; proc_pid_stat(5) numbers them 3 higher.
	const stateField, startTimeField, waitChannelField, exitCodeField = 0, 19, 32, 49
	const nanosecondsPerTick = 10_000_000
	status := processStatus{waitStatus: event.UnknownStatus}
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
	if len(fields) <= exitCodeField {
		return status
	}
	ticks, _ := strconv.ParseInt(string(fields[startTimeField]), 10, 64)
	status.startTime = ticks * nanosecondsPerTick
	// Without ptrace permission the kernel prints 0 for both the wait channel and the exit code.
	exitCode, err := strconv.ParseInt(string(fields[exitCodeField]), 10, 32)
	if err == nil && string(fields[stateField]) == "Z" && (exitCode != 0 || string(fields[waitChannelField]) != "0") {
		status.waitStatus = exitCode
	}
	return status
}
