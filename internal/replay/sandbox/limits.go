package sandbox

// No resource limit covers the memory of several processes, RLIMIT_NPROC does not apply to root,
// and many users cannot create a control group. So a monitor kills a sandbox that exceeds its limits.

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const monitorInterval = 50 * time.Millisecond

// resources are the limits or the usage of a sandbox.
type resources struct{ memorySize, processCount uint64 }

// getMachineLimits leaves an eighth of the memory and a quarter of the process IDs to the rest of the machine.
func getMachineLimits() resources {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // it cannot fail
	processCount := uint64(1 << 22)
	for _, name := range []string{"pid_max", "threads-max"} {
		content, _ := os.ReadFile("/proc/sys/kernel/" + name)
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
			processCount = min(processCount, limit)
		}
	}
	return resources{memorySize: info.Totalram * uint64(info.Unit) / 8 * 7, processCount: processCount / 4 * 3}
}

// setKernelLimits covers the time between two checks of the monitor. The template's descendants inherit both settings.
func setKernelLimits(templateID int, limits resources) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", templateID), []byte("1000"), 0)
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &limit) // it cannot fail
	// A higher limit than the monitor's lets that report the cause.
	limit.Cur = min(limit.Cur, limits.processCount+limits.processCount/8)
	_ = unix.Prlimit(templateID, unix.RLIMIT_NPROC, &limit, nil)
}

// mayExceed reports whether the whole machine uses more than limits, which is cheap to read.
func mayExceed(limits resources) bool {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info)
	if (info.Totalram-info.Freeram)*uint64(info.Unit) > limits.memorySize { // that includes the page cache
		system, _ := procfs.NewDefaultFS()
		if memory, err := system.Meminfo(); err != nil || memory.MemAvailableBytes == nil || info.Totalram*uint64(info.Unit) > *memory.MemAvailableBytes+limits.memorySize {
			return true
		}
	}
	content, _ := os.ReadFile("/proc/loadavg")
	_, rest, _ := strings.Cut(string(content), "/")
	var taskCount uint64
	_, _ = fmt.Sscan(rest, &taskCount)
	return taskCount > limits.processCount
}

// checkUsage finds the processes by their session, which the filter does not let them leave.
func (s *Sandbox) checkUsage(limits resources) error {
	processes, _ := procfs.AllProcs()
	var hostIDs []int
	var residentSize, memorySize uint64
	for _, process := range processes {
		if session, _ := unix.Getsid(process.PID); session != s.command.Process.Pid {
			continue
		}
		if hostIDs = append(hostIDs, process.PID); uint64(len(hostIDs)) > limits.processCount {
			return fmt.Errorf("the replay has exceeded its limit of %d processes", limits.processCount)
		}
	}
	for _, hostID := range hostIDs {
		if process, err := procfs.NewProc(hostID); err == nil {
			status, _ := process.Stat() // it is zero after an error
			residentSize += uint64(status.ResidentMemory())
		}
	}
	if residentSize <= limits.memorySize { // that counts shared pages repeatedly
		return nil
	}
	for _, hostID := range hostIDs {
		if memorySize += MeasureMemory(hostID); memorySize > limits.memorySize {
			return fmt.Errorf("the replay has exceeded its limit of %d MiB of memory", limits.memorySize>>20)
		}
	}
	return nil
}

// runMonitor returns when the template has exited.
func (s *Sandbox) runMonitor(limits resources) {
	for delay := monitorInterval; ; {
		select {
		case <-s.exited:
			return
		case <-time.After(delay):
		}
		startTime := time.Now()
		if mayExceed(limits) {
			if err := s.checkUsage(limits); err != nil {
				s.limitError.Store(&err)
				_ = unix.Kill(-s.command.Process.Pid, unix.SIGKILL)
				return
			}
		}
		delay = max(monitorInterval, min(4*time.Since(startTime), time.Second)) // a large sandbox takes long to measure
	}
}

// GetLimitError returns the limit for which the sandbox was killed, or nil.
func (s *Sandbox) GetLimitError() error {
	if err := s.limitError.Load(); err != nil {
		return *err
	}
	return nil
}
