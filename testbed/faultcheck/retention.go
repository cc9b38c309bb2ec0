package faultcheck

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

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

// retentionLoad records small runs, and pins, marks or removes them during the faults.
type retentionLoad struct {
	host, admin driver.Client
	seed        uint64

	mutex sync.Mutex
	fates map[string]fate
}

// actionCycles are the actions of the small runs. Each cycle starts one run per smallRunInterval.
var actionCycles = [][]string{
	{"pin", "pin", "mark", "rm", "fail", "expire", "reuse"},
	{"unpin", "repin", "combine", "pin-combination"},
}

// runUntilDone starts small runs until runContext ends, and waits for their commands.
func (l *retentionLoad) runUntilDone(ctx, runContext context.Context) {
	l.fates = map[string]fate{}
	var runs sync.WaitGroup
	for cycleIndex, actions := range actionCycles {
		runs.Go(func() {
			random := rand.New(rand.NewPCG(l.seed, uint64(1+cycleIndex)))
			for index := 0; sleepUnlessDone(runContext, smallRunInterval); index++ {
				action, delay := actions[index%len(actions)], time.Duration(random.Int64N(int64(maxCommandDelay)))
				runs.Go(func() {
					run := fmt.Sprintf("%s%d", action, index)
					result := l.exerciseRun(ctx, run, action, func() { sleepUnlessDone(runContext, delay) })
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
	return "both-" + run, err == nil && recordings[0].ProcessCount == 2
}

// recordScript reports whether script name was admitted and exited with exitStatus.
func (l *retentionLoad) recordScript(ctx context.Context, run, name string, exitStatus int) bool {
	script := driver.Command{Arguments: []string{"sh", "-c", fmt.Sprintf("echo %s; exit %d", run, exitStatus)}}
	result, err := l.host.NewRecordCommand(run, name, script).Run(ctx)
	return err == nil && result.ExitStatus == exitStatus && result.Stdout == run+"\n"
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
	switch action {
	case "fail":
		return choose(l.recordScript(ctx, run, "script", 1), fateKept)
	case "expire":
		return choose(l.recordScript(ctx, run, "script", 0), fateExpired)
	case "reuse": // a failing script takes the name of a run that may be expiring
		l.recordScript(ctx, run, "earlier", 0)
		waitForDelay()
		return choose(l.recordScript(ctx, run, "script", 1), fateKept)
	case "rm": // it fails, so that only rm can remove it, and seal shows that its end is saved
		isRecorded := l.recordScript(ctx, run, "script", 1)
		waitForDelay()
		recordings, err := driver.Query[driver.Recording](ctx, l.admin, "seal", run)
		return choose(isRecorded && err == nil && recordings[0].GapCount == 0 && runCommand("rm", run), fateRemoved)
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
// The stores' retention must be 3 s. host records, and the reader must be an administrator.
func (r Reader) CheckRetention(ctx context.Context, host driver.Client, duration time.Duration) (*Verdict, error) {
	runContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	load, verdict := &retentionLoad{host: host, admin: r.Client, seed: 1}, newVerdict()
	load.runUntilDone(ctx, runContext)
	return verdict, load.checkRuns(ctx, verdict, r)
}

// checkRuns waits until the expirable runs are gone, and then requires every kept run from every store.
func (l *retentionLoad) checkRuns(ctx context.Context, verdict *Verdict, reader Reader) error {
	type listedRun struct {
		Name string `json:"run"`
	}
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
	for run, expected := range l.fates {
		counts[expected]++
		if isListed := slices.Contains(listed, listedRun{run}); expected != fateUnknown && isListed != (expected == fateKept) {
			verdict.addViolation(Retention, "run %s: listed is %t, expected it to be %s", run, isListed, expected)
		} else if expected == fateKept {
			if err := checkKeptRun(ctx, reader, run); err != nil {
				verdict.addViolation(Retention, "run %s: %v", run, err)
			}
		}
	}
	verdict.setEvidence(Retention, "runs %v", counts)
	return nil
}

// checkKeptRun requires all of run, with its code, on every store, and a replay with its output.
func checkKeptRun(ctx context.Context, reader Reader, run string) error {
	if _, err := reader.Client.NewCommand("verify", run).RunSuccessfully(ctx); err != nil {
		return err
	}
	result, err := reader.Client.NewCommand("replay", run, "-p", "script").RunSuccessfully(ctx)
	if err == nil && result.Stdout != run+"\n" {
		return fmt.Errorf("replay printed %q, expected the run's name", result.Stdout)
	}
	return err
}
