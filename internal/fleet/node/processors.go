package node

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxProcessorCount is enough for the drain loop, the encoders and the connections.
	maxProcessorCount = 8
	// backlogProcessorCount leaves the drain loop a processor of its own while it is behind.
	backlogProcessorCount = 4
	// The count grows when a window uses more than saturatedUtilization of the processors, beyond which
	// segments queue. It shrinks only if the average usage would then be below trialUtilization.
	saturatedUtilization, trialUtilization = 0.75, 0.8
	utilizationWindow                      = 50 * time.Millisecond
	// Idle processors inflate the usage, so only a trial shows whether fewer suffice. The delay before the
	// next trial doubles after one that fails.
	minTrialDelay, maxTrialDelay = 250 * time.Millisecond, 30 * time.Second
)

// ProcessorGovernor keeps GOMAXPROCS near the load. While a processor is idle, the runtime wakes a
// thread whenever a goroutine becomes runnable, and a segment passes through nine goroutines. Those
// wakeups were two thirds of the CPU time of an agent with many runs; see journal/recording-at-scale.md.
type ProcessorGovernor struct {
	count, maxCount        int // 0 if it is disabled
	trialDelay             time.Duration
	isTrial                bool // the latest change was a decrease, less than a second ago
	windowTime, changeTime time.Time
	averageUsage           float64 // in processors, over about eight windows
	windowCPUTime          time.Duration
}

// NewProcessorGovernor returns a governor for the whole process. It does nothing if GOMAXPROCS is set.
func NewProcessorGovernor() *ProcessorGovernor {
	if os.Getenv("GOMAXPROCS") != "" {
		return &ProcessorGovernor{}
	}
	slowRuntimeMonitor()
	maxCount := min(runtime.GOMAXPROCS(1), maxProcessorCount)
	return &ProcessorGovernor{count: 1, maxCount: maxCount, trialDelay: minTrialDelay, windowTime: time.Now(), windowCPUTime: getProcessCPUTime()}
}

// slowRuntimeMonitor gives the runtime's monitor thread, which is the second of the process, a timer slack. Each time
// the process leaves idleness, that thread sleeps for 20 µs fifty times. That was a fifth of a lightly loaded agent's time.
// Only root may change another thread's slack.
func slowRuntimeMonitor() {
	const slackNanoseconds = "500000"
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer directory.Close()
	if threads, _ := directory.Readdirnames(2); len(threads) == 2 {
		_ = os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", []byte(slackNanoseconds), 0)
	}
}

// AdjustCount must be called often, from one goroutine. hasBacklog says that the caller is behind with its work.
func (g *ProcessorGovernor) AdjustCount(now time.Time, hasBacklog bool) {
	elapsed := now.Sub(g.windowTime)
	if g.maxCount <= 1 || elapsed < utilizationWindow {
		return
	}
	cpuTime := getProcessCPUTime()
	count := g.selectCount(now, float64(cpuTime-g.windowCPUTime)/float64(elapsed), hasBacklog)
	if g.windowTime, g.windowCPUTime = now, cpuTime; count != g.count {
		g.count = count
		runtime.GOMAXPROCS(count)
	}
}

func (g *ProcessorGovernor) selectCount(now time.Time, usage float64, hasBacklog bool) int {
	g.averageUsage += (usage - g.averageUsage) / 8
	// On a saturated host the threads wait for a CPU, so low usage does not prove that they keep up.
	isSaturated := usage > saturatedUtilization*float64(g.count) || hasBacklog && g.count < backlogProcessorCount
	age := now.Sub(g.changeTime)
	if g.isTrial && age > time.Second {
		g.isTrial, g.trialDelay = false, minTrialDelay
	}
	switch {
	case isSaturated:
		if g.isTrial {
			g.trialDelay = min(2*g.trialDelay, maxTrialDelay)
		}
		g.isTrial, g.changeTime = false, now
		return min(g.count+1, g.maxCount)
	case g.count > 1 && age > g.trialDelay && !hasBacklog && g.averageUsage < trialUtilization*float64(g.count-1):
		g.isTrial, g.changeTime = true, now
		return g.count - 1
	default:
		return g.count
	}
}

func getProcessCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // cannot fail for this clock
	return time.Duration(used.Nano())
}
