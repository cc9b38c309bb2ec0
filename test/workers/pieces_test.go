package workers

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

func hasSandbox(worker *os.Process) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", worker.Pid))
	for _, path := range paths {
		if children, _ := os.ReadFile(path); len(children) > 0 {
			return true
		}
	}
	return false
}

// Without --trace the workers pull pieces. A replay need not wait for a silent worker, whose pieces are repeated.
func TestPiecesOfAFailedWorkerMove(t *testing.T) {
	const scriptCount = 3
	f := startFixture(t)
	var expected strings.Builder
	for index := range scriptCount {
		f.RequireSuccess("record", "--required", "--run", "job", "--name", fmt.Sprint("p", index), "perl", "-e",
			`syswrite STDOUT, "first\n"; $count++ while $count < 2e7; syswrite STDOUT, "last\n"`)
		fmt.Fprintf(&expected, "[p%d] first\n[p%[1]d] last\n", index)
	}
	var cases sync.WaitGroup
	for _, fault := range []faultCase{
		{name: "killed", signal: syscall.SIGKILL, namedWorkers: []int{1}},
		{name: "terminated", signal: syscall.SIGTERM, namedWorkers: []int{1}},
		{name: "paused", signal: syscall.SIGSTOP},
		{name: "cut off"},
	} {
		cases.Go(func() {
			t.Run(fault.name, func(t *testing.T) { f.startFleet(t).runPieceFault(fault, expected.String()) })
		})
	}
	cases.Wait()
}

func (f *fleet) runPieceFault(fault faultCase, expected string) {
	var output, notices strings.Builder
	command := f.NewCommand(f.addWorkerFlags("replay", "job")...)
	command.Stdout, command.Stderr = &output, &notices
	requireNoError(f.t, command.Start())
	// A worker that answers late may get no piece.
	var victim int
	testcluster.WaitUntil(f.t, "a worker runs a piece", func() bool {
		victim = (victim + 1) % len(f.workers)
		return hasSandbox(f.workers[victim])
	})
	if fault.signal != 0 {
		requireNoError(f.t, f.workers[victim].Signal(fault.signal))
	} else {
		name := fmt.Sprint("worker", victim)
		f.setPartition(func(from, to string) bool { return from == name || to == name })
	}
	err := command.Wait()
	isNamed := strings.Contains(notices.String(), "worker "+f.addresses[victim])
	if err != nil || output.String() != expected || strings.Count(notices.String(), moveNotice) > 1 ||
		len(fault.namedWorkers) > 0 && !isNamed {
		f.t.Errorf("the replay printed %q and %q, expected %q; error: %v", output.String(), notices.String(), expected, err)
	}
}

func TestLongScriptIsDividedAmongWorkersAndCores(t *testing.T) {
	f := startFixture(t).startFleet(t)
	expected := f.RequireSuccess("record", "--required", "--run", "long", "perl", "-e",
		`open my $null, ">", "/dev/null";
for (1 .. 400000) { syswrite $null, "x"; syswrite STDOUT, "$_\n" unless $_ % 9973 }`)
	whole := f.RunCommand("replay", "long", "--json")
	f.RequireSuccess("checkpoint", "long", "--interval", "50000")
	for _, arguments := range [][]string{{"replay", "long"},
		{"replay", "long", "--workers", strings.Join(f.addresses[:2], ",")}} {
		result := f.RunCommand(arguments...)
		if result.ExitStatus != driver.ExitReproduced || result.Stdout != expected ||
			strings.Contains(result.Stderr, "using") {
			t.Errorf("%q gave %+v, expected the original output and no unused worker", arguments, result)
		}
		if divided := f.RunCommand(append(arguments, "--json")...); divided.Stdout != whole.Stdout {
			t.Errorf("%q gave %s, and without checkpoints %s", arguments, divided.Stdout, whole.Stdout)
		}
	}
}
