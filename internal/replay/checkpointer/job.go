package checkpointer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/replay/origin"
)

const (
	// minWork is the least replay that a checkpoint must replace. Fetching and restoring one takes about half as long.
	minWork = 400 * time.Millisecond
	// minMeasuredTime is the same for a script that computes much between its calls. It allows for a busy worker.
	minMeasuredTime = 3 * time.Second
	// periodicWork is the replay after which a running script gets its first checkpoint.
	periodicWork = 1500 * time.Millisecond
	// periodicLag is the age of the events at a periodic checkpoint, which thus precedes the cut of the next failure.
	periodicLag = origin.FailureMargin + 5*time.Second
	// minRunBudget is what the checkpoints of any run may take. A larger run gets half the size of its events.
	minRunBudget = 256 << 20
)

// earlierCutDistances lie between a cut and further checkpoints of the scripts of its cause, for going back.
var earlierCutDistances = []time.Duration{150 * time.Second, 30 * time.Second}

// Job is the work on one run.
type Job struct {
	Run string
	// IsUrgent selects the new failures and the scripts of their causes. Otherwise all scripts are
	// checkpointed at the cuts of the known failures, and the long ones that still run also at their ends.
	IsUrgent  bool
	CoreCount int
	// MaxSize bounds the checkpoints of failures, which stay as long as their run.
	MaxSize int64
}

// Outcome is what a Job has saved.
type Outcome struct {
	CheckpointCount int64
	// FailureSize counts towards Job.MaxSize.
	FailureSize int64
}

// JobRunner runs one Job.
type JobRunner struct {
	Job
	Recording *recording.Recording
	Verifier  string
	Logger    *slog.Logger
	// ListCauseAccesses returns the accesses that explain the failure of the script with that first process.
	// It is called concurrently.
	ListCauseAccesses func(ctx context.Context, script int) ([]causal.AccessID, error)

	saver                        Saver
	checkpointCount, failureSize atomic.Int64
}

// stop is a time at which a script should have a checkpoint.
type stop struct {
	time       int64
	isPeriodic bool
}

// task is the work on one script.
type task struct {
	members []int
	stops   []stop
	// work is the estimate for the whole script.
	work time.Duration
}

// RunJob logs the errors of single scripts, which affect no other.
func (r *JobRunner) RunJob(ctx context.Context) (Outcome, error) {
	r.saver = Saver{Finder: origin.NewFinder(r.Recording), Verifier: r.Verifier, Report: r.countCheckpoint}
	tasks, err := r.planTasks(ctx)
	if err == nil {
		err = parallel.RunWithLimit(ctx, len(tasks), r.CoreCount, func(ctx context.Context, index int) error {
			if err := r.runTask(ctx, tasks[index]); err != nil && ctx.Err() == nil {
				name := r.Recording.ListProcesses()[tasks[index].members[0]].Name
				r.Logger.Warn("a script gets no checkpoint", "run", r.Run, "script", name, "error", err)
			}
			return nil
		})
	}
	return Outcome{r.checkpointCount.Load(), r.failureSize.Load()}, err
}

func (r *JobRunner) countCheckpoint(saved Saved) error {
	r.checkpointCount.Add(1)
	if !saved.IsPeriodic {
		r.failureSize.Add(saved.Size)
	}
	return nil
}

func (r *JobRunner) planTasks(ctx context.Context) (tasks []*task, err error) {
	processes := r.Recording.ListProcesses()
	all, _ := recording.SelectProcesses(processes, nil) // only a pattern can fail
	for _, members := range origin.GroupByScript(processes, all) {
		added := &task{members: members}
		for _, index := range members {
			added.work += estimateWork(processes[index].AccessCount, 1)
		}
		tasks = append(tasks, added)
	}
	failures, err := r.saver.ReadFailures(ctx, origin.ListFailedScripts(processes, all))
	if err != nil {
		return nil, err
	}
	if r.IsUrgent {
		err = r.addCauseStops(ctx, tasks, origin.ListExplainedFailures(failures))
	} else {
		r.addBackgroundStops(tasks, origin.ListExplainedFailures(failures))
	}
	tasks = slices.DeleteFunc(tasks, func(planned *task) bool { return len(planned.stops) == 0 })
	// The longest come first. Workers take those of similar length in different orders, and each skips what another has saved.
	rand.Shuffle(len(tasks), func(first, second int) { tasks[first], tasks[second] = tasks[second], tasks[first] })
	slices.SortStableFunc(tasks, func(first, second *task) int { return bits.Len64(uint64(second.work)) - bits.Len64(uint64(first.work)) })
	return tasks, err
}

// addCauseStops finds and saves the cause of each failure that lacks one. The cause is saved first, so that other workers skip it.
func (r *JobRunner) addCauseStops(ctx context.Context, tasks []*task, failures []*origin.Failure) error {
	processes := r.Recording.ListProcesses()
	var mutex sync.Mutex // guards tasks
	return parallel.RunWithLimit(ctx, len(failures), origin.CauseConcurrency, func(ctx context.Context, index int) error {
		failure := failures[index]
		if failure.CauseTime != 0 {
			return nil
		}
		accesses, err := r.ListCauseAccesses(ctx, failure.Process)
		if err == nil {
			err = r.saver.SetCause(ctx, failure, accesses)
		}
		if err == nil {
			err = r.saver.SaveCause(ctx, failure)
		}
		if err != nil {
			return err
		}
		isInvolved := map[event.ScriptID]bool{processes[failure.Process].Key.Script: true}
		for _, id := range accesses {
			isInvolved[processes[id.Process].Key.Script] = true
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, planned := range tasks {
			if !isInvolved[processes[planned.members[0]].Key.Script] {
				continue
			}
			for _, distance := range earlierCutDistances {
				r.addStop(planned, failure.GetCut().AddDuration(-distance), false)
			}
			r.addStop(planned, failure.GetCut(), false)
		}
		return nil
	})
}

func (r *JobRunner) addBackgroundStops(tasks []*task, failures []*origin.Failure) {
	processes := r.Recording.ListProcesses()
	isRunning := func(index int) bool {
		return slices.ContainsFunc(processes[index].Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapStillRunning })
	}
	for _, planned := range tasks {
		for _, failure := range failures {
			if failure.CauseTime != 0 {
				r.addStop(planned, failure.GetCut(), false)
			}
		}
		// A delta is small, so only the first checkpoint of a script has to wait for periodicWork.
		root := planned.members[0]
		isLong := planned.work >= periodicWork || len(r.listEntries(root)) > 0
		samples := r.Recording.ListClockSamples(processes[root].Script.BootID)
		if isLong && len(samples) > 0 && slices.ContainsFunc(planned.members, isRunning) {
			r.addStop(planned, origin.Instant{Process: root, Time: samples[len(samples)-1].Monotonic - int64(periodicLag)}, true)
		}
	}
}

func (r *JobRunner) addStop(planned *task, instant origin.Instant, isPeriodic bool) {
	for _, stopTime := range r.saver.ListTimes(planned.members[:1], instant) {
		planned.stops = append(planned.stops, stop{stopTime, isPeriodic})
	}
}

func (r *JobRunner) listEntries(root int) []checkpoint.Entry {
	return r.Recording.ListCheckpoints(r.Recording.ListProcesses()[root].Script, origin.GetVersion())
}

// findLatestEntry returns the checkpoint from which a replay would reach stopTime, or the zero Entry.
func (r *JobRunner) findLatestEntry(root int, stopTime int64) (latest checkpoint.Entry) {
	for _, entry := range r.listEntries(root) {
		if entry.Time <= stopTime+int64(origin.CutTolerance) {
			latest = entry
		}
	}
	return latest
}

// needsCheckpoint reports whether a checkpoint at next may save enough time, and is within the budgets.
func (r *JobRunner) needsCheckpoint(ctx context.Context, current *task, next stop) (bool, error) {
	if err := r.Recording.RefreshCheckpoints(ctx, time.Second); err != nil {
		return false, err
	}
	latest := r.findLatestEntry(current.members[0], next.time)
	budget := max(minRunBudget, int64(r.Recording.GetSummary().StoredBytes/2))
	if r.IsUrgent || latest.Time != 0 {
		budget += minRunBudget
	}
	isWithinBudget := r.Recording.SumCheckpointSizes() < budget && (next.isPeriodic || r.failureSize.Load() < r.MaxSize)
	if !isWithinBudget || latest.Time >= next.time-int64(origin.CutTolerance) || !r.IsUrgent && current.work-latest.Work < minWork {
		return false, nil
	}
	hasEnded, err := r.saver.HasEndedBefore(ctx, current.members, next.time)
	return !hasEnded, err
}

func (r *JobRunner) runTask(ctx context.Context, current *task) error {
	slices.SortFunc(current.stops, func(first, second stop) int { return cmp.Compare(first.time, second.time) })
	for len(current.stops) > 0 {
		isNeeded, err := r.needsCheckpoint(ctx, current, current.stops[0])
		if isNeeded && err == nil {
			err = r.replayToStops(ctx, current)
		} else {
			current.stops = current.stops[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replayToStops serves and removes the first stop, and the following ones until a stored checkpoint is closer to them.
func (r *JobRunner) replayToStops(ctx context.Context, current *task) (err error) {
	root := current.members[0]
	start, err := r.saver.FindBefore(ctx, current.members, origin.Instant{Process: root, Time: current.stops[0].time})
	if err != nil {
		return err
	}
	running, err := r.saver.startReplay(current.members, start)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.session.Close()) }()
	savedWork, saveTime := running.work, time.Now()
	for isContinued := true; isContinued; {
		next := current.stops[0]
		current.stops = current.stops[1:]
		isAlive, err := running.runUntil(ctx, max(next.time, running.holdTime))
		if !isAlive {
			current.stops = nil
			return err
		}
		isNeeded, err := r.needsCheckpoint(ctx, current, next) // another worker may have saved it meanwhile
		if isNeeded && err == nil && (running.work-savedWork >= minWork || r.IsUrgent && time.Since(saveTime) >= minMeasuredTime) {
			err = running.saveCheckpoint(ctx, next.isPeriodic)
			savedWork, saveTime = running.work, time.Now()
		}
		if err != nil {
			return err
		}
		isContinued = len(current.stops) > 0 && r.findLatestEntry(root, current.stops[0].time).Time <= running.holdTime &&
			!slices.ContainsFunc(current.members, r.hasOverflowed)
	}
	return nil
}

// hasOverflowed reports whether a process may have a checkpoint in the recording, from which alone a replay can go on.
func (r *JobRunner) hasOverflowed(index int) bool {
	return slices.ContainsFunc(r.Recording.ListProcesses()[index].Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapOverflow })
}
