package workers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

const (
	// shortFaultDuration is well below every timeout.
	shortFaultDuration = 3 * time.Second
	// errorTimeout turns a hang into a failure. The documented bounds are below it.
	errorTimeout = 2 * time.Minute
	moveNotice   = "its scripts move"
)

// timeLimits bound a replay with a fault.
type timeLimits struct {
	// stall bounds each time without a hand-off between workers, from the command's start to its end.
	stall time.Duration
	// total bounds the whole replay, unless it is 0.
	total time.Duration
}

var (
	// loadedLimits hold beside any load. The hand-offs are finite, since runFaultCase bounds the number of attempts.
	loadedLimits = timeLimits{stall: time.Minute}
	// idleLimits hold on an idle machine: the longest documented time until scripts move, and 5 s to start them again.
	idleLimits = timeLimits{stall: 40 * time.Second, total: errorTimeout}
)

// faultCase is a fault in the middle of a replay.
type faultCase struct {
	name string
	// signal goes to worker1, unless it is 0.
	signal syscall.Signal
	// cutLinks are directions, as "FROM>TO". Both names are globs.
	cutLinks []string
	isShort  bool
	// namedWorkers and errorText must appear in the notice that scripts have moved. Without either, none may.
	namedWorkers []int
	errorText    string
	// workerSettings is TOML for the configuration of each worker.
	workerSettings string
}

var faultCases = []faultCase{
	{name: "worker killed", signal: syscall.SIGKILL, namedWorkers: []int{1}},
	{name: "worker terminated", signal: syscall.SIGTERM, namedWorkers: []int{1}},
	{name: "worker paused", signal: syscall.SIGSTOP, namedWorkers: []int{1}},
	{name: "worker paused briefly", signal: syscall.SIGSTOP, isShort: true},
	{name: "worker cut off", cutLinks: []string{"worker1>*", "*>worker1"}, namedWorkers: []int{1}},
	{name: "worker cut off briefly", cutLinks: []string{"worker1>*", "*>worker1"}, isShort: true},
	{name: "worker cannot send", cutLinks: []string{"worker1>*"}, namedWorkers: []int{1}},
	{name: "worker cannot receive", cutLinks: []string{"*>worker1"}, namedWorkers: []int{1}},
	{name: "two workers cut apart", cutLinks: []string{"worker1>worker2", "worker2>worker1"}, namedWorkers: []int{1, 2}},
	{name: "two workers cut apart one way", cutLinks: []string{"worker1>worker2"}, namedWorkers: []int{1, 2}},
	{name: "two workers cut apart briefly", cutLinks: []string{"worker1>worker2", "worker2>worker1"}, isShort: true},
	{name: "command cut from one worker", cutLinks: []string{"command>worker1"}, namedWorkers: []int{1}},
	{name: "store cut off", cutLinks: []string{"store1>*", "*>store1"}},
	// By default a worker refuses the last store a minute after a peer has vouched for it.
	{name: "two stores cannot send", cutLinks: []string{"store[12]>*"},
		workerSettings: "[store]\nreads_need_peer = false\n"},
	{name: "all stores cut off briefly", cutLinks: []string{"store?>*", "*>store?"}, isShort: true},
	{name: "worker cut from all stores", cutLinks: []string{"worker1>store?"}, namedWorkers: []int{1}, errorText: "store"},
}

func (c *faultCase) isCut(from, to string) bool {
	for _, pattern := range c.cutLinks {
		if isMatch, _ := filepath.Match(pattern, from+">"+to); isMatch {
			return true
		}
	}
	return false
}

func (f *fleet) endFault() {
	f.setPartition(nil)
	_ = f.workers[1].Signal(syscall.SIGCONT) // it may have ended
}

// replayWithFault requires that the fault happens during the replay.
func (f *fleet) replayWithFault(limits timeLimits, injectFault func()) (driver.Replay, string) {
	f.t.Helper()
	hasHappened := f.scheduleFault(injectFault)
	var violation atomic.Value
	endReplay := func(format string, limit time.Duration) {
		violation.CompareAndSwap(nil, fmt.Sprintf(format, limit))
		for _, worker := range f.workers {
			_ = worker.Kill()
		}
	}
	stallTimer := time.AfterFunc(limits.stall, func() { endReplay("made no hand-off for %v", limits.stall) })
	defer stallTimer.Stop()
	f.setHandOffCallback(func() { stallTimer.Reset(limits.stall) })
	defer f.setHandOffCallback(nil)
	if limits.total > 0 {
		defer time.AfterFunc(limits.total, func() { endReplay("did not end within %v", limits.total) }).Stop()
	}
	replay, trace := f.replayLoad()
	if description := violation.Load(); description != nil {
		f.t.Fatalf("the replay %s: %s", description, replay.Describe())
	}
	if !hasHappened() {
		f.t.Fatalf("the replay ended before the fault: %s", replay.Describe())
	}
	return replay, trace
}

func (f *fleet) runFaultCase(fault faultCase, limits timeLimits) {
	replay, trace := f.replayWithFault(limits, func() {
		f.setPartition(fault.isCut)
		if fault.signal != 0 {
			_ = f.workers[1].Signal(fault.signal)
		}
		if fault.isShort {
			time.AfterFunc(shortFaultDuration, f.endFault)
		}
	})
	expectedCount := min(1, len(fault.namedWorkers))
	if strings.Count(replay.Stderr, moveNotice) != expectedCount || !strings.Contains(replay.Stderr, fault.errorText) {
		f.t.Fatalf("expected that the scripts of the workers %v move because of %q, got %s", fault.namedWorkers, fault.errorText, replay.Describe())
	}
	for _, index := range fault.namedWorkers {
		if !strings.Contains(replay.Stderr, "worker "+f.addresses[index]) {
			f.t.Fatalf("expected a notice that names %s, got %s", f.addresses[index], replay.Describe())
		}
	}
	f.requireSameResult(replay, trace, loadScriptCount)
}

func TestFaultGivesSameResultAndNamesItsCause(t *testing.T) { runFaultCases(t, loadedLimits) }

func TestTimingOfWorkerFaults(t *testing.T) { runFaultCases(t, idleLimits) }

// The cases mostly wait for timeouts, so they run at once whatever the limit on parallel tests.
func runFaultCases(t *testing.T, limits timeLimits) {
	f := startFixture(t).recordLoad(t)
	var cases sync.WaitGroup
	for _, fault := range faultCases {
		cases.Go(func() {
			t.Run(fault.name, func(t *testing.T) { f.startFleet(t, fault.workerSettings).runFaultCase(fault, limits) })
		})
	}
	cases.Go(func() { t.Run("command killed", func(t *testing.T) { f.startFleet(t).killCommand() }) })
	cases.Wait()
}

// killCommand requires that workers end the scripts of a replay that nobody polls.
func (f *fleet) killCommand() {
	command := f.NewCommand(f.addWorkerFlags("replay", loadRun, "--run-ahead=false")...) // scheduleFault awaits the counters between workers
	isStarted := make(chan struct{})
	f.scheduleFault(func() {
		<-isStarted
		_ = command.Process.Kill() // its status is checked below
	})
	requireNoError(f.t, command.Start())
	close(isStarted)
	if err := command.Wait(); command.ProcessState.Exited() {
		f.t.Fatalf("the replay ended before the fault; error: %v", err)
	}
	testcluster.WaitUntil(f.t, "the workers have no sandbox", func() bool {
		return !slices.ContainsFunc(f.workers, hasSandbox)
	})
}

func TestColdReplayStartsWithoutOneStore(t *testing.T) {
	f := startFixture(t).recordLoad(t)
	replayWithEmptyCaches := func() {
		requireNoError(t, os.RemoveAll(f.LoadConfig().CacheDirectory))
		workers := f.startFleet(t)
		replay, trace := workers.replayLoad()
		workers.requireSameResult(replay, trace, loadScriptCount)
	}
	resume := f.PauseNode("store1")
	replayWithEmptyCaches()
	resume()
	f.KillNode("store2")
	replayWithEmptyCaches()
}

func TestWorkersOutliveOneStore(t *testing.T) { replayWithStoreFaults(t, loadedLimits) }

func TestTimingOfStoreFaults(t *testing.T) { replayWithStoreFaults(t, idleLimits) }

func replayWithStoreFaults(t *testing.T, limits timeLimits) {
	f := startFixture(t).recordLoad(t)
	var resume func()
	isPaused := make(chan struct{})
	workers := f.startFleet(t)
	replay, trace := workers.replayWithFault(limits, func() {
		resume = f.PauseNode("store1")
		close(isPaused)
	})
	<-isPaused
	resume()
	workers.requireSameResult(replay, trace, loadScriptCount)

	workers = f.startFleet(t)
	replay, trace = workers.replayWithFault(limits, func() { f.KillNode("store2") })
	workers.requireSameResult(replay, trace, loadScriptCount)
}
