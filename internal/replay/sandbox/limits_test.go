package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// addProcess starts a process with memorySize bytes of its own.
func addProcess(sandbox *Sandbox, memorySize uint64) error {
	doorbell := sandbox.Arena.GetDoorbell(0)
	channel, err := sandbox.Arena.Allocate(doorbell)
	if err == nil {
		err = sandbox.StartProcess(channel)
	}
	if err != nil {
		return err
	}
	channel.SendSystemCall(unix.SYS_MMAP, 0, memorySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	return channel.Await(doorbell, &event.Event{}, time.Minute)
}

func TestSandboxLimitsMemoryAndProcesses(t *testing.T) {
	// Two processes and the template are within each limit, and a third process exceeds it.
	for expected, limits := range map[string]resources{"80 MiB of memory": {80 << 20, 1 << 20}, "3 processes": {1 << 40, 3}} {
		t.Run(expected, func(t *testing.T) {
			const memorySize = 32 << 20
			sandbox, err := startWithLimits(limits, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer sandbox.Close()
			_ = unix.Prlimit(sandbox.command.Process.Pid, unix.RLIMIT_NPROC, getProcessLimit(t, 0), nil) // so that only the monitor acts
			for range 2 {
				if err := addProcess(sandbox, memorySize); err != nil {
					t.Fatal(err)
				}
			}
			if err := sandbox.checkUsage(limits); err != nil {
				t.Fatal(err)
			}
			_ = addProcess(sandbox, memorySize) // the kill may precede its reply
			select {
			case <-sandbox.exited:
			case <-time.After(time.Minute):
				t.Fatal("the sandbox still runs")
			}
			if err := sandbox.GetLimitError(); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v, expected the limit of %s", err, expected)
			}
		})
	}
}

func getProcessLimit(t *testing.T, processID int) *unix.Rlimit {
	t.Helper()
	var limit unix.Rlimit
	if err := unix.Prlimit(processID, unix.RLIMIT_NPROC, nil, &limit); err != nil {
		t.Fatal(err)
	}
	return &limit
}

func TestKernelKillsTheSandboxFirstAndLimitsItsProcesses(t *testing.T) {
	sandbox, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	defer sandbox.Close()
	templateID := sandbox.command.Process.Pid
	if score, err := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", templateID)); string(score) != "1000\n" {
		t.Errorf("oom_score_adj is %q (error %v), expected 1000", score, err)
	}
	if actual, machineCount := getProcessLimit(t, templateID).Cur, getMachineLimits().processCount/3*4; actual >= machineCount {
		t.Errorf("RLIMIT_NPROC is %d, expected less than the %d of the machine", actual, machineCount)
	}
}
