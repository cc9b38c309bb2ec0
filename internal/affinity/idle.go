package affinity

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// tickTime is the unit of /proc/stat, USER_HZ, which is 100 on x86-64.
const tickTime = 10 * time.Millisecond

// readIdleTimes returns, by core, how long the core has had nothing to run since the machine started.
func readIdleTimes() map[int]time.Duration {
	content, _ := os.ReadFile("/proc/stat") // without it no core counts as idle
	return parseIdleTimes(string(content))
}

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
			idleTicks, _ := strconv.ParseInt(fields[idleField], 10, 64)
			ioWaitTicks, _ := strconv.ParseInt(fields[ioWaitField], 10, 64)
			times[core] = time.Duration(idleTicks+ioWaitTicks) * tickTime
		}
	}
	return times
}
