package cpu

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// tickTime is the unit of the times in /proc, USER_HZ, which is 100 on x86-64.
const tickTime = 10 * time.Millisecond

// IdleMeter measures the CPU time that this process could have had in addition. The zero value is ready for use.
type IdleMeter struct {
	idleTimes      map[int]time.Duration
	throttledCount int64
}

// MeasureIdleTimes returns, by allowed core, how long the core was idle since the last call.
// If a CPU quota has throttled this process meanwhile, idle cores were of no use, and it returns none.
func (m *IdleMeter) MeasureIdleTimes() map[int]time.Duration {
	content, _ := os.ReadFile("/proc/stat") // without it no core counts as idle
	return m.addSample(parseIdleTimes(string(content)), readThrottledCount(listOwnCgroups()))
}

func (m *IdleMeter) addSample(idleTimes map[int]time.Duration, throttledCount int64) map[int]time.Duration {
	deltas := map[int]time.Duration{}
	if throttledCount == m.throttledCount {
		for _, core := range ListAllowedCores() {
			deltas[core] = max(0, idleTimes[core]-m.idleTimes[core]) // the iowait time can decrease
		}
	}
	m.idleTimes, m.throttledCount = idleTimes, throttledCount
	return deltas
}

// parseIdleTimes returns, by core, how long the core has had nothing to run since the machine started.
func parseIdleTimes(content string) map[int]time.Duration {
	const idleField, ioWaitField = 4, 5
	times := map[int]time.Duration{}
	for line := range strings.Lines(content) {
		line, isCore := strings.CutPrefix(line, "cpu")
		if !isCore {
			break
		}
		fields := strings.Split(line, " ") // the first is empty in the line of all cores
		if core, err := strconv.Atoi(fields[0]); err == nil && len(fields) > ioWaitField {
			times[core] = parseTicks(fields[idleField]) + parseTicks(fields[ioWaitField])
		}
	}
	return times
}

// parseTicks returns 0 for anything but a number.
func parseTicks(field string) time.Duration {
	tickCount, _ := strconv.ParseInt(field, 10, 64)
	return time.Duration(tickCount) * tickTime
}

var listOwnCgroups = sync.OnceValue(func() []string {
	content, _ := os.ReadFile("/proc/self/cgroup") // without it no quota is noticed
	return listCgroupDirectories("/sys/fs/cgroup", string(content))
})

// listCgroupDirectories returns the directories of the CPU cgroups in memberships and of their
// ancestors, since any of them may have a quota. A container may mount only some of them, at the root.
func listCgroupDirectories(mountPoint, memberships string) (directories []string) {
	for line := range strings.Lines(memberships) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3) // hierarchy, controllers of version 1, path
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		for path := filepath.Join("/", fields[2]); ; path = filepath.Dir(path) {
			if directories = append(directories, filepath.Join(mountPoint, fields[1], path)); path == "/" {
				break
			}
		}
	}
	return directories
}

// readThrottledCount returns how often the cgroups have used up their CPU quotas.
func readThrottledCount(directories []string) (total int64) {
	for _, directory := range directories {
		content, _ := os.ReadFile(filepath.Join(directory, "cpu.stat"))
		_, rest, _ := strings.Cut(string(content), "\nnr_throttled ")
		value, _, _ := strings.Cut(rest, "\n")
		count, _ := strconv.ParseInt(value, 10, 64)
		total += count
	}
	return total
}

// Usage is the scheduling state of a single-threaded process.
type Usage struct {
	// IsRunnable is true while the process runs or waits for a core.
	IsRunnable bool
	CPUTime    time.Duration
}

// ReadUsage returns the zero value if there is no process with the ID.
func ReadUsage(processID int) Usage {
	content, _ := os.ReadFile("/proc/" + strconv.Itoa(processID) + "/stat")
	return parseUsage(string(content))
}

func parseUsage(content string) Usage {
	const stateField, userTimeField, systemTimeField = 0, 11, 12 // after the command name
	fields := strings.Fields(content[strings.LastIndexByte(content, ')')+1:])
	if len(fields) <= systemTimeField {
		return Usage{}
	}
	return Usage{fields[stateField] == "R", parseTicks(fields[userTimeField]) + parseTicks(fields[systemTimeField])}
}
