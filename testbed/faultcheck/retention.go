package faultcheck

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
)

const (
	retentionPeriod = 3 * time.Second
	// maxCommandDelay spans the time at which a store expires a run, so that commands race the expiry.
	maxCommandDelay  = 16 * time.Second
	smallRunInterval = 200 * time.Millisecond
)

// fate is what the confirmed commands on a small run imply.
type fate string

const (
	fateKept    fate = "kept"    // it failed, or a pin, a mark or a combination with a failed run was confirmed
	fateRemoved fate = "removed" // rm was confirmed
	fateExpired fate = "expired" // it succeeded, and no command touched it or unpin was confirmed
	fateUnknown fate = "unknown" // a command failed, and may have taken effect
)

// SmallRuns configures the runs that the retention verdict judges.
type SmallRuns struct {
	// IsExpiring says that the stores' retention is retentionPeriod. Otherwise it outlasts the check, and only rm may remove a run.
	IsExpiring bool
	// IsPython records a Python script with a thread, a child and random output instead of a shell script.
	IsPython bool
	// hasNeighbors adds passing runs that share a peer with a failed one.
	hasNeighbors bool
}

// retentionLoad records small runs, and pins, marks or removes them during the faults.
type retentionLoad struct {
	SmallRuns
	host, admin driver.Client
	seed        uint64

	mutex        sync.Mutex
	fates        map[string]fate
	outputs      map[string]map[string]string // by run and script
	combinations map[string]string            // the confirmed combination of a run
}

// pythonScript takes the run's name and the exit status.
const pythonScript = `import os, subprocess, sys, threading, time
thread = threading.Thread(target=lambda: print(os.urandom(8).hex(), time.time(), flush=True))
thread.start()
thread.join()
print(subprocess.check_output(["date", "+%N"], text=True), sys.argv[1], sep="")
sys.exit(int(sys.argv[2]))`

// actionCycles are the actions of the small runs. Each cycle starts one run per smallRunInterval.
var actionCycles = [][]string{
	{"pin", "pin", "mark", "rm", "fail", "expire", "reuse"},
	{"unpin", "repin", "combine", "pin-combination"},
	{"resume", "neighbor", "resume", "release"},
}

// runUntilDone starts small runs until runContext ends, and waits for their commands.
func (l *retentionLoad) runUntilDone(ctx, runContext context.Context) {
	l.fates, l.outputs, l.combinations = map[string]fate{}, map[string]map[string]string{}, map[string]string{}
	var runs sync.WaitGroup
	for cycleIndex, actions := range actionCycles {
		runs.Go(func() {
			random := rand.New(rand.NewPCG(l.seed, uint64(1+cycleIndex)))
			for index := 0; sleepUnlessDone(runContext, smallRunInterval); index++ {
				action, delay := actions[index%len(actions)], time.Duration(random.Int64N(int64(maxCommandDelay)))
				runs.Go(func() {
					run := fmt.Sprintf("%s%d", action, index)
					result := l.exerciseRun(ctx, run, action, func() { sleepUnlessDone(runContext, delay) })
					if result == fateExpired && !l.IsExpiring {
						result = fateKept
					}
					l.mutex.Lock()
					defer l.mutex.Unlock()
					l.fates[run] = result
				})
			}
		})
	}
	runs.Wait()
}

// combineRuns reports whether a combination of run and its partner was confirmed, and returns its name.
func (l *retentionLoad) combineRuns(ctx context.Context, run string) (string, bool) {
	recordings, err := driver.Query[driver.Recording](ctx, l.admin, "seal", "both-"+run, "--runs", "*"+run)
	isCombined := err == nil && recordings[0].ProcessCount == 2*l.getProcessCount()
	if isCombined {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.combinations[run] = "both-" + run
	}
	return "both-" + run, isCombined
}

// getProcessCount returns the number of processes of one script.
func (s SmallRuns) getProcessCount() int {
	if s.IsPython {
		return 2
	}
	return 1
}

// recordScript reports whether script name was admitted and exited with exitStatus.
func (l *retentionLoad) recordScript(ctx context.Context, run, name string, exitStatus int) bool {
	if l.IsPython {
		return l.recordCommand(ctx, run, name, exitStatus, "python3", "-S", "-c", pythonScript, run, strconv.Itoa(exitStatus))
	}
	return l.recordCommand(ctx, run, name, exitStatus, "sh", "-c", fmt.Sprintf("echo %s; exit %d", run, exitStatus))
}

// recordCommand keeps the output of a command that exits with exitStatus and prints run as its last line.
func (l *retentionLoad) recordCommand(ctx context.Context, run, name string, exitStatus int, arguments ...string) bool {
	result, err := l.host.NewRecordCommand(run, name, driver.Command{Arguments: arguments}).Run(ctx)
	if err != nil || result.ExitStatus != exitStatus || !strings.HasSuffix("\n"+result.Stdout, "\n"+run+"\n") {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.outputs[run] == nil {
		l.outputs[run] = map[string]string{}
	}
	if name != "earlier" || !l.IsExpiring { // that script may expire before the name is reused
		l.outputs[run][name] = result.Stdout
	}
	return true
}

// recordNeighbors records a passing script as run and a failing one as its partner. Both are connected to one peer at once.
func (l *retentionLoad) recordNeighbors(ctx context.Context, run string) bool {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return false
	}
	peerContext, closePeer := context.WithCancel(ctx)
	defer closePeer()
	context.AfterFunc(peerContext, func() { listener.Close() })
	go func() {
		for range 2 {
			if connection, err := listener.Accept(); err == nil {
				defer connection.Close()
			}
		}
	}()
	var scripts errgroup.Group
	for exitStatus, name := range []string{run, "partner-" + run} {
		scripts.Go(func() error {
			defer closePeer() // the other script must not wait for one that was refused
			script := fmt.Sprintf("exec 3<>/dev/tcp/127.0.0.1/%d || exit 9; read -u 3; echo %s; exit %d", listener.Addr().(*net.TCPAddr).Port, name, exitStatus)
			if !l.recordCommand(ctx, name, "script", exitStatus, "bash", "--norc", "-c", script) {
				return fmt.Errorf("run %s was not recorded", name)
			}
			return nil
		})
	}
	return scripts.Wait() == nil
}

func (l *retentionLoad) exerciseRun(ctx context.Context, run, action string, waitForDelay func()) fate {
	choose := func(isConfirmed bool, result fate) fate {
		if isConfirmed {
			return result
		}
		return fateUnknown
	}
	runCommand := func(arguments ...string) bool {
		_, err := l.admin.NewCommand(arguments...).RunSuccessfully(ctx)
		return err == nil
	}
	removeEndedRun := func(run string) bool { // seal shows that its end is saved
		recording, err := l.admin.Seal(ctx, run)
		return err == nil && recording.GapCount == 0 && runCommand("rm", run)
	}
	switch action {
	case "fail":
		return choose(l.recordScript(ctx, run, "script", 1), fateKept)
	case "expire":
		return choose(l.recordScript(ctx, run, "script", 0), fateExpired)
	case "reuse": // a failing script takes the name of a run that may be expiring
		l.recordScript(ctx, run, "earlier", 0)
		waitForDelay()
		return choose(l.recordScript(ctx, run, "script", 1), fateKept)
	case "resume": // the two scripts may be in different groups, and the passing one must stay too
		isRecorded := l.recordScript(ctx, run, "first", 1)
		waitForDelay()
		l.recordScript(ctx, run, "script", 0)
		return choose(isRecorded, fateKept)
	case "neighbor":
		return choose(l.hasNeighbors && l.recordNeighbors(ctx, run), fateKept)
	case "release":
		isRecorded := l.hasNeighbors && l.recordNeighbors(ctx, run)
		waitForDelay()
		return choose(isRecorded && removeEndedRun("partner-"+run), fateExpired)
	case "rm": // it fails, so that only rm can remove it
		isRecorded := l.recordScript(ctx, run, "script", 1)
		waitForDelay()
		return choose(isRecorded && removeEndedRun(run), fateRemoved)
	}
	isRecorded := l.recordScript(ctx, run, "script", 0)
	switch action { // the steps before the delay
	case "unpin":
		isRecorded = isRecorded && runCommand("pin", run)
	case "repin":
		isRecorded = isRecorded && runCommand("pin", run) && runCommand("unpin", run)
	case "combine":
		isRecorded = isRecorded && l.recordScript(ctx, "partner-"+run, "partner", 1)
	case "pin-combination":
		isRecorded = isRecorded && l.recordScript(ctx, "partner-"+run, "partner", 0)
	}
	waitForDelay()
	switch action {
	case "mark":
		return choose(isRecorded && runCommand("mark", "--failed", run), fateKept)
	case "unpin":
		return choose(isRecorded && runCommand("unpin", run), fateExpired)
	case "combine", "pin-combination":
		combination, isCombined := l.combineRuns(ctx, run)
		return choose(isRecorded && isCombined && (action == "combine" || runCommand("pin", combination)), fateKept)
	}
	return choose(isRecorded && runCommand("pin", run), fateKept)
}

// CheckRetention exercises small runs for duration, before the end of which every node must have recovered, and judges them.
// host records, and the reader must be an administrator.
func (r Reader) CheckRetention(ctx context.Context, host driver.Client, runs SmallRuns, duration time.Duration) (*Verdict, error) {
	runContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	runs.hasNeighbors = true
	load, verdict := &retentionLoad{SmallRuns: runs, host: host, admin: r.Client, seed: 1}, newVerdict()
	load.runUntilDone(ctx, runContext)
	return verdict, load.checkRuns(ctx, verdict, r)
}

// listedRun is a row of ls.
type listedRun struct {
	Name string `json:"run"`
}

// checkRuns waits until the expirable runs are gone, and then requires every kept run from every store.
func (l *retentionLoad) checkRuns(ctx context.Context, verdict *Verdict, reader Reader) error {
	var listed []listedRun
	isExpirable := func(run listedRun) bool { return l.fates[run.Name] == fateExpired }
	for deadline := time.Now().Add(recoveryTimeout); ; sleepUnlessDone(ctx, time.Second) {
		var err error
		if listed, err = driver.Query[listedRun](ctx, reader.Client, "ls"); err != nil {
			return err
		}
		if !slices.ContainsFunc(listed, isExpirable) || time.Now().After(deadline) {
			break
		}
	}
	if err := reader.clearCache(); err != nil {
		return err
	}
	counts := map[fate]int{}
	var checks errgroup.Group
	checks.SetLimit(4)
	for run, expected := range l.fates {
		counts[expected]++
		if isListed := slices.Contains(listed, listedRun{run}); expected != fateUnknown && isListed != (expected == fateKept) {
			verdict.addViolation(Retention, "run %s: listed is %t, expected it to be %s", run, isListed, expected)
		} else if expected == fateKept {
			checks.Go(func() error {
				if err := l.checkKeptRun(ctx, reader, run); err != nil {
					verdict.addViolation(Retention, "run %s: %v", run, err)
				}
				return nil
			})
		}
	}
	verdict.setEvidence(Retention, "runs %v", counts)
	return checks.Wait()
}

// checkKeptRun requires all of run, with its code, on every store, and a replay of each script with its output.
// So it does for the run's combination.
func (l *retentionLoad) checkKeptRun(ctx context.Context, reader Reader, run string) error {
	for _, target := range slices.DeleteFunc([]string{run, l.combinations[run]}, func(name string) bool { return name == "" }) {
		if _, err := reader.Client.NewCommand("verify", target).RunSuccessfully(ctx); err != nil {
			return err
		}
		for name, output := range l.outputs[run] {
			result, err := reader.Client.NewCommand("replay", target, "-p", name).RunSuccessfully(ctx)
			if err != nil {
				return err
			}
			if result.Stdout != output {
				return fmt.Errorf("replay of %s in %s printed %q, expected %q", name, target, result.Stdout, output)
			}
		}
	}
	return nil
}
