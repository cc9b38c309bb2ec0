package workers

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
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
func (f *fleet) replayWithFault(injectFault func()) (driver.Replay, string) {
	f.t.Helper()
	hasHappened := f.scheduleFault(injectFault)
	hangTimer := time.AfterFunc(errorTimeout, func() {
		for _, worker := range f.workers {
			_ = worker.Kill()
		}
	})
	replay, trace := f.replayLoad()
	if !hangTimer.Stop() || !hasHappened() {
		f.t.Fatalf("the replay ended before the fault, or not within %v: %s", errorTimeout, replay.Describe())
	}
	return replay, trace
}

func (f *fleet) runFaultCase(fault faultCase) {
	replay, trace := f.replayWithFault(func() {
		f.setPartition(fault.isCut)
		if fault.signal != 0 {
			_ = f.workers[1].Signal(fault.signal)
		}
		if fault.isShort {
			time.AfterFunc(shortFaultDuration, f.endFault)
		}
	})
	if hasMoved := strings.Contains(replay.Stderr, "its scripts move"); hasMoved != (fault.namedWorkers != nil) || !strings.Contains(replay.Stderr, fault.errorText) {
		f.t.Fatalf("expected that the scripts of the workers %v move because of %q, got %s", fault.namedWorkers, fault.errorText, replay.Describe())
	}
	for _, index := range fault.namedWorkers {
		if !strings.Contains(replay.Stderr, "worker "+f.addresses[index]) {
			f.t.Fatalf("expected a notice that names %s, got %s", f.addresses[index], replay.Describe())
		}
	}
	f.requireSameResult(replay, trace, loadScriptCount)
}

// The cases mostly wait for timeouts, so they run at once whatever the limit on parallel tests.
func TestFaultGivesSameResultAndNamesItsCause(t *testing.T) {
	f := startFixture(t).recordLoad(t)
	var cases sync.WaitGroup
	for _, fault := range faultCases {
		cases.Go(func() {
			t.Run(fault.name, func(t *testing.T) { f.startFleet(t, fault.workerSettings).runFaultCase(fault) })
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
		for _, worker := range f.workers {
			paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", worker.Pid))
			for _, path := range paths {
				if children, _ := os.ReadFile(path); len(children) > 0 {
					return false
				}
			}
		}
		return true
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

func TestWorkersOutliveOneStore(t *testing.T) {
	f := startFixture(t).recordLoad(t)
	var resume func()
	isPaused := make(chan struct{})
	workers := f.startFleet(t)
	replay, trace := workers.replayWithFault(func() {
		resume = f.PauseNode("store1")
		close(isPaused)
	})
	<-isPaused
	resume()
	workers.requireSameResult(replay, trace, loadScriptCount)

	workers = f.startFleet(t)
	replay, trace = workers.replayWithFault(func() { f.KillNode("store2") })
	workers.requireSameResult(replay, trace, loadScriptCount)
}
