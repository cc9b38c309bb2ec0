package faultcheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	localHost = "host"
	// baseDiskSize leaves room above the 256 MiB of free space that a store requires.
	baseDiskSize = 768 << 20
)

// Trial is one run of a Scenario on a new Fleet.
type Trial struct {
	Binary, Directory string // absolute paths; the directory must be empty
	OldBinary         string // the release with which an upgrade scenario starts
	IsPython          bool   // see SmallRuns
	Load              Load
	Seed              uint64
	// FaultCount limits the number of faults. Zero injects every fault of the scenario once.
	FaultCount int
	// FaultDuration is the longest time for which a fault lasts; the shortest is half of it.
	FaultDuration    time.Duration
	AdmissionTimeout time.Duration
	// IsTimingJudged turns on the checks of delays and of the length of a lost tail. Without them the scripts
	// wait for an agent that has fallen far behind, so that no overflow depends on the machine's speed.
	IsTimingJudged bool
	Log            io.Writer
}

// injector is what a fault acts on.
type injector struct {
	*Fleet
	ctx         context.Context
	random      *rand.Rand
	duration    time.Duration
	killScripts func()
	removals    *removalLoad
	inventory   *inventory
}

// Run injects the scenario's faults under load, in an order that the seed determines, and judges the result.
func (t Trial) Run(ctx context.Context, scenario Scenario) (verdict *Verdict, err error) {
	options := FleetOptions{Binary: t.Binary, Directory: t.Directory, ExtraGroupCount: scenario.extraGroupCount, WorkerCount: scenario.workerCount,
		AgentSettings: fmt.Sprintf("admission_timeout = %q\n%s", t.AdmissionTimeout, scenario.agentSettings)}
	if scenario.NeedsRoot {
		options.DiskSize = baseDiskSize + t.Load.estimateFillerBytes(30*t.FaultDuration)
	}
	if scenario.smallRuns != nil && scenario.smallRuns.IsExpiring {
		options.StoreSettings = fmt.Sprintf("retention = %q", retentionPeriod)
	}
	if scenario.IsUpgrade {
		if options.OldBinary, err = exec.LookPath(t.OldBinary); err != nil {
			return nil, fmt.Errorf("the scenario needs the binary of an earlier release: %w", err)
		}
	}
	fleet, err := StartFleet(ctx, options)
	defer func() {
		if err != nil {
			err = errors.Join(err, fleet.saveEvidence(ctx))
		}
		err = errors.Join(err, fleet.Close())
	}()
	if err != nil {
		return nil, err
	}
	reader := Reader{Run: runName, Directory: filepath.Join(t.Directory, "reference-server")}
	if reader.Client, err = fleet.IssueHome(ctx, "reader", "reader"); err != nil {
		return nil, err
	}
	reader.StoreNames = fleet.listStoreNames()
	var workerAddresses []string
	for _, worker := range fleet.workers {
		workerAddresses = append(workerAddresses, worker.address)
	}
	reader.Workers = strings.Join(workerAddresses, ",")
	var retention *retentionLoad
	if scenario.smallRuns != nil {
		retention = &retentionLoad{SmallRuns: *scenario.smallRuns, host: fleet.GetHost(), admin: fleet.Admin, seed: t.Seed}
		retention.IsPython = t.IsPython
	}
	removals := &removalLoad{Fleet: fleet}
	var runs *inventory
	if scenario.hasInventory {
		runs = &inventory{removalLoad: removals}
		if runs.lister, err = fleet.IssueHome(ctx, "reader", "lister"); err != nil {
			return nil, err
		}
		if err := runs.fill(ctx); err != nil {
			return nil, err
		}
	}
	if err := t.runLoad(ctx, scenario, removals, reader, retention, runs); err != nil {
		return nil, err
	}
	reader.StoreNames = fleet.listStoreNames() // a fault may have added a group
	if err := fleet.WaitUntilSaved(ctx); err != nil {
		return nil, err
	}
	expectation := scenario.Expectation
	if maxTail, isLost := expectation.LostHosts[localHost]; isLost {
		expectation.LostHosts = map[string]time.Duration{localHost: maxTail + fleet.lostOutageDuration}
	}
	if t.IsTimingJudged {
		expectation.AdmissionTimeout = t.AdmissionTimeout
	}
	if verdict, err = reader.Judge(ctx, expectation); err != nil {
		return nil, err
	}
	if runs != nil {
		if err := runs.checkRuns(ctx, verdict); err != nil {
			return verdict, err
		}
	}
	if err := removals.checkRemovedRuns(ctx, verdict); err != nil || retention == nil {
		return verdict, err
	}
	return verdict, retention.checkRuns(ctx, verdict, reader)
}

func (t Trial) runLoad(ctx context.Context, scenario Scenario, removals *removalLoad, reader Reader, retention *retentionLoad, runs *inventory) error {
	fleet := removals.Fleet
	programDirectory, err := BuildPrograms(ctx, t.Directory)
	if err != nil {
		return err
	}
	runContext, endRun := context.WithCancel(ctx)
	defer endRun()
	options := ReferenceServerOptions{Address: "127.0.0.1:0", Directory: reader.Directory, DrainTimeout: commandTimeout}
	if !t.IsTimingJudged {
		options.isThrottled = fleet.hasRingBacklog
	}
	referenceServer, err := StartReferenceServer(runContext, options)
	if err != nil {
		return err
	}
	scriptContext, cancelScripts := context.WithCancel(ctx)
	defer cancelScripts()
	scriptsEnded := make(chan struct{})
	killScripts := func() { cancelScripts(); <-scriptsEnded }
	t.Load.Host = localHost
	var tasks errgroup.Group
	tasks.Go(func() error {
		defer close(scriptsEnded)
		err := t.Load.Run(scriptContext, fleet.GetHost(), runName, programDirectory, referenceServer.GetAddress())
		if scriptContext.Err() != nil {
			return ctx.Err()
		}
		return err
	})
	// Each fault needs running scripts and saved accesses to act on.
	if err = referenceServer.WaitUntilConnected(ctx, t.Load.ScriptCount); err == nil {
		err = errors.Join(reader.waitUntilGreetingsSaved(ctx, t.Load.ScriptCount), reader.waitUntilMessagesSaved(ctx, t.Load.listConcurrentWriterNames()))
	}
	if err == nil && retention != nil {
		if retention.IsExpiring {
			_, err = fleet.Admin.NewCommand("pin", runName).RunSuccessfully(ctx)
		}
		tasks.Go(func() error { retention.runUntilDone(ctx, runContext); return nil })
	}
	if err == nil && runs != nil {
		tasks.Go(func() error { runs.runUntilDone(ctx, runContext, t.Seed); return nil })
	}
	if err == nil {
		tasks.Go(func() error { return reader.Observe(runContext, t.FaultDuration/2) })
		err = t.injectFaults(scenario, &injector{fleet, ctx, rand.New(rand.NewPCG(t.Seed, 0)), t.FaultDuration, killScripts, removals, runs})
	}
	if err != nil {
		killScripts()
	}
	endRun()
	return errors.Join(err, tasks.Wait(), referenceServer.Close())
}

func (t Trial) injectFaults(scenario Scenario, i *injector) error {
	faults := scenario.listFaults(i)
	i.random.Shuffle(len(faults), func(a, b int) { faults[a], faults[b] = faults[b], faults[a] })
	if t.FaultCount > 0 {
		faults = faults[:min(t.FaultCount, len(faults))]
	}
	for _, fault := range faults {
		if err := i.wait(); err != nil {
			return err
		}
		fmt.Fprintf(t.Log, "%s %s\n", time.Now().Format(time.RFC3339Nano), fault.description)
		if err := runSteps(append(fault.steps, i.recoverNodes)); err != nil {
			return fmt.Errorf("%s: %w", fault.description, err)
		}
	}
	return i.wait()
}

func runSteps(steps []step) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// wait lets the load run in the present state.
func (i *injector) wait() error {
	sleepUnlessDone(i.ctx, i.duration/2+time.Duration(i.random.Int64N(int64(i.duration/2))))
	return i.ctx.Err()
}

func (i *injector) waitBriefly() error {
	sleepUnlessDone(i.ctx, time.Duration(i.random.Int64N(int64(i.duration/10))))
	return i.ctx.Err()
}

func (i *injector) recoverNodes() error { return i.restartNodes(i.ctx) }
