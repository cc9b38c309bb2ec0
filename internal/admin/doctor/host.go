package doctor

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/heldspool"
	"reprise/internal/capture/shim"
	"reprise/internal/fleet/config"
	"reprise/internal/model/display"
)

// CheckKernel checks for the kernel features that the shim needs, which Linux 5.14 and later have.
func CheckKernel(ctx context.Context) Finding {
	const check = "kernel"
	var system unix.Utsname
	if err := unix.Uname(&system); err != nil {
		return NewFinding(check, StatusFailed, "uname: %v", err)
	}
	release := unix.ByteSliceToString(system.Release[:])
	if err := shim.CheckHost(); err != nil {
		return NewFinding(check, StatusFailed, "Linux %s: %v", release, err)
	}
	if !shim.CanReplaceExecutableLink(ctx) {
		return NewFinding(check, StatusWarning, "Linux %s: this user has a seccomp filter or no user namespaces, "+
			"so each recorded program runs from a copy in memory, and 'pidof PATH' does not find it", release)
	}
	return NewFinding(check, StatusOK, "Linux %s with Syscall User Dispatch", release)
}

// CheckClock checks that something disciplines the clock. Only inference from timing depends on it.
func CheckClock() Finding {
	var clock unix.Timex
	if _, err := unix.Adjtimex(&clock); err != nil {
		return NewFinding("clock", StatusWarning, "adjtimex: %v", err)
	}
	return checkClockState(&clock)
}

// checkClockState ignores STA_UNSYNC, which chrony leaves set without rtcsync. Like systemd, it tests Maxerror.
func checkClockState(clock *unix.Timex) Finding {
	const check, unsynchronizedError = "clock", 16 * time.Second
	if time.Duration(clock.Maxerror)*time.Microsecond >= unsynchronizedError {
		return NewFinding(check, StatusWarning, "not synchronized: run an NTP client, so that times compare across hosts")
	}
	return NewFinding(check, StatusOK, "synchronized to within %v", time.Duration(clock.Maxerror)*time.Microsecond)
}

// CheckRingDirectory checks that the rings are on a tmpfs with room for one full ring.
func CheckRingDirectory(agent config.Agent) Finding {
	const check = "rings"
	fileSystem, err := statNearestFileSystem(agent.RingDirectory)
	if err != nil {
		return NewFinding(check, StatusFailed, "%s: %v", agent.RingDirectory, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return NewFinding(check, StatusFailed, "%s is not on tmpfs: change agent.ring_directory", agent.RingDirectory)
	}
	return checkFreeSpace(check, agent.RingDirectory, fileSystem, "agent.ring_quota", agent.RingQuota)
}

// CheckSpoolDirectory checks that the spool can reach its quota.
func CheckSpoolDirectory(agent config.Agent) Finding {
	const check = "spool"
	if paths, _ := heldspool.ListFiles(agent.SpoolDirectory); len(paths) > 0 { // only the agent's user can list it
		return NewFinding(check, StatusWarning, "the agent holds back %d old files, whose runs may have been removed: "+
			"list them with 'reprise cluster spool', and send or discard them", len(paths))
	}
	fileSystem, err := statNearestFileSystem(agent.SpoolDirectory)
	if errors.Is(err, unix.EACCES) {
		return NewFinding(check, StatusOK, "%s is private to the agent and was not checked", agent.SpoolDirectory)
	}
	if err != nil {
		return NewFinding(check, StatusFailed, "%s: %v", agent.SpoolDirectory, err)
	}
	return checkFreeSpace(check, agent.SpoolDirectory, fileSystem, "agent.spool_quota", agent.SpoolQuota)
}

func checkFreeSpace(check, directory string, fileSystem unix.Statfs_t, quotaKey string, quota config.Size) Finding {
	freeBytes := int64(fileSystem.Bavail) * fileSystem.Bsize
	if freeBytes < int64(quota) {
		return NewFinding(check, StatusWarning, "%s has %s free, less than %s (%s)",
			directory, display.FormatByteCount(freeBytes), quotaKey, display.FormatByteCount(int64(quota)))
	}
	return NewFinding(check, StatusOK, "%s has %s free", directory, display.FormatByteCount(freeBytes))
}

// statNearestFileSystem describes the file system on which path is, or would be created.
func statNearestFileSystem(path string) (unix.Statfs_t, error) {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(path, &fileSystem)
	if errors.Is(err, unix.ENOENT) && path != "/" {
		return statNearestFileSystem(filepath.Dir(path))
	}
	return fileSystem, err
}

// CheckPolicy reports why the recording policy would skip script. Without a command it
// only checks the off switch.
func CheckPolicy(policy config.Policy, script config.Script) Finding {
	const check = "policy"
	percentage := policy.Percentage
	if script.Run == "" && percentage > 0 {
		policy.Percentage = 100 // The sample depends on a run name that does not exist yet.
	}
	if len(script.Command) == 0 {
		policy.Include, policy.Exclude = nil, nil
	}
	if reason := policy.FindSkipReason(script); reason != "" {
		return NewFinding(check, StatusWarning, "not recorded: %s", reason)
	}
	return NewFinding(check, StatusOK, "records %v%% of runs", percentage)
}
