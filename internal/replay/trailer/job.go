// Package trailer replays long scripts while they run, and saves their checkpoints before any failure.
//
// A Service watches the runs, and has a Job continue the scripts of one from their last checkpoints. Such a replay also shows
// at once that a script cannot be reproduced, and the Job then saves a note of its halt. See journal/failure-cuts.md.
package trailer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const (
	// minWork is the estimated replay that a checkpoint must replace. Fetching and restoring one takes about half as long.
	minWork = 750 * time.Millisecond
	// minRunBudget is what the checkpoints of any run may take: a first one of 400 Python scripts. A larger run gets half the size of its segments.
	minRunBudget = 2 << 30
	// scriptBudget is what each script adds instead, if that is more: a first checkpoint and the part that is kept for
	// deltas.
	scriptBudget = 7 << 20
	// maxListingAge is how old the list of checkpoints may be when a script is taken. Each listing has all of the run's.
	maxListingAge = 15 * time.Second
	// maxStepWork is the estimated replay between two checkpoints of a job that has much to catch up. A successor or a
	// piece of a replay can start at each.
	maxStepWork = 3 * time.Second
	// retryDivisor divides the work of a script at an attempt that saved nothing into the further work after which it is repeated.
	retryDivisor = 4
)

// GetHaltVersion returns the version under which a checkpoint.Store has the text of each halt.
func GetHaltVersion() string { return replay.GetCheckpointVersion() + "-halt" }

// getAttemptVersion returns that of the other attempts that saved no checkpoint.
func getAttemptVersion() string { return replay.GetCheckpointVersion() + "-attempt" }

// Outcome is the result of a Job.
type Outcome struct {
	CheckpointCount, HaltCount int
	// OpenTime is how long the job has waited for the recording and its pack. The caller of RunJob sets it.
	OpenTime time.Duration
	// OmittedCount is the number of scripts that the run's budget left without a new checkpoint.
	OmittedCount int
}

// Store is a checkpoint.Store to which other nodes may add during a Job.
type Store interface {
	checkpoint.Store
	RefreshCheckpoints(ctx context.Context, maxAge time.Duration) (isRefreshed bool, err error)
	SumCheckpointSizes() int64
}

// Job trails the scripts of one recording.
type Job struct {
	Log   event.Log
	Store Store
	Share Share
	// SegmentSize is the bytes that one store has of the run's events.
	SegmentSize int64
	// Lag is the age of the events at a new checkpoint, so that it precedes the cut of the next failure.
	Lag       time.Duration
	CoreCount int
	Verifier  string
	Logger    *slog.Logger

	scriptCount int // of the whole run

	mutex   sync.Mutex // guards the rest
	outcome Outcome
	// unlistedSize is that of the checkpoints that were saved after the last listing.
	unlistedSize int64
}

// task is the work on one script.
type task struct {
	members  []int
	stopTime int64
	// work is the estimate for the whole script, and remainingWork that after its last checkpoint.
	work, remainingWork time.Duration
	hasCheckpoint       bool
	// hasHalted says that a halt after the last checkpoint is known.
	hasHalted bool
}

// RunJob logs the errors of single scripts, which affect no other.
func (j *Job) RunJob(ctx context.Context) (Outcome, error) {
	tasks := j.listTasks()
	err := parallel.RunWithLimit(ctx, len(tasks), j.CoreCount, func(ctx context.Context, index int) error {
		if err := j.runTask(ctx, &tasks[index]); err != nil && ctx.Err() == nil {
			j.Logger.Warn("a script gets no checkpoint", "script", j.Log.ListProcesses()[tasks[index].members[0]].Name, "error", err)
		}
		return ctx.Err()
	})
	return j.outcome, err
}

// listTasks returns those with the most remaining work first, since the budget may not cover all.
// Nodes whose shares overlap while the workers change take those of similar length in different orders.
func (j *Job) listTasks() (tasks []task) {
	processes := j.Log.ListProcesses()
	all := make([]int, len(processes))
	for index := range all {
		all[index] = index
	}
	for _, members := range replay.GroupByScript(processes, all) {
		if j.scriptCount++; !j.Share.HasScript(processes[members[0]].Key.Script) {
			continue
		}
		if planned, isDue := j.planTask(members); isDue {
			tasks = append(tasks, planned)
		}
	}
	rand.Shuffle(len(tasks), func(first, second int) { tasks[first], tasks[second] = tasks[second], tasks[first] })
	slices.SortStableFunc(tasks, func(first, second task) int {
		return bits.Len64(uint64(second.remainingWork)) - bits.Len64(uint64(first.remainingWork))
	})
	return tasks
}

func (j *Job) planTask(members []int) (planned task, isDue bool) {
	processes, isRunning := j.Log.ListProcesses(), false
	planned.members = members
	for _, index := range members {
		planned.work += replay.EstimateWork(processes[index].AccessCount, 1)
		isRunning = isRunning || slices.ContainsFunc(processes[index].Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapStillRunning })
	}
	script := processes[members[0]].Script
	if !isRunning || planned.work < minWork {
		return planned, false
	}
	samples, last := j.Log.ListClockSamples(script.BootID), j.findLastEntry(script, replay.GetCheckpointVersion())
	if len(samples) == 0 {
		return planned, false
	}
	planned.stopTime = samples[len(samples)-1].Monotonic - int64(j.Lag)
	planned.remainingWork, planned.hasCheckpoint = planned.work-last.Work, last.Time != 0
	halt, attempt := j.findLastEntry(script, GetHaltVersion()), j.findLastEntry(script, getAttemptVersion())
	planned.hasHalted = halt.Time > last.Time
	for _, failed := range []checkpoint.Entry{halt, attempt} {
		if failed.Time > last.Time && planned.work < failed.Work+max(failed.Work/retryDivisor, minWork) {
			return planned, false
		}
	}
	return planned, planned.remainingWork >= minWork && planned.stopTime > last.Time
}

// findLastEntry returns the zero Entry if there is none.
func (j *Job) findLastEntry(script *event.Script, version string) (last checkpoint.Entry) {
	if entries := j.Store.ListCheckpoints(script, version); len(entries) > 0 {
		return entries[len(entries)-1]
	}
	return last
}

// isWithinBudget keeps a quarter for the scripts that have a checkpoint, whose next is a small delta.
func (j *Job) isWithinBudget(current *task) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	budget := max(minRunBudget, int64(j.scriptCount)*scriptBudget, j.SegmentSize/2)
	if !current.hasCheckpoint {
		budget -= budget / 4
	}
	size := j.Store.SumCheckpointSizes() + j.unlistedSize
	if size >= budget {
		j.outcome.OmittedCount++
	}
	return size < budget
}

func (j *Job) runTask(ctx context.Context, current *task) error {
	if isRefreshed, err := j.Store.RefreshCheckpoints(ctx, maxListingAge); err != nil {
		return err
	} else if isRefreshed {
		j.mutex.Lock()
		j.unlistedSize = 0
		j.mutex.Unlock()
	}
	var isDue bool
	if *current, isDue = j.planTask(current.members); !isDue || !j.isWithinBudget(current) {
		return nil
	}
	isSaved := false
	checkpointer := replay.Checkpointer{Log: j.Log, Store: j.Store, Verifier: j.Verifier, Report: func(saved replay.SavedCheckpoint) error {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		isSaved, j.unlistedSize, j.outcome.CheckpointCount = true, j.unlistedSize+saved.Size, j.outcome.CheckpointCount+1
		return nil
	}}
	halt, err := checkpointer.TrailScript(ctx, current.members, current.stopTime, int(current.remainingWork/maxStepWork))
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case halt != nil && !current.hasHalted:
		return errors.Join(err, j.reportHalt(ctx, current, halt))
	case !isSaved:
		return errors.Join(err, j.saveNote(ctx, current, getAttemptVersion(), fmt.Sprint(cmp.Or(halt, err))))
	default:
		return err
	}
}

func (j *Job) reportHalt(ctx context.Context, current *task, halt error) error {
	j.Logger.Warn("a trailing replay halted", "script", j.Log.ListProcesses()[current.members[0]].Name, "reason", halt)
	j.mutex.Lock()
	j.outcome.HaltCount++
	j.mutex.Unlock()
	return j.saveNote(ctx, current, GetHaltVersion(), halt.Error())
}

func (j *Job) saveNote(ctx context.Context, current *task, version, text string) error {
	entry := checkpoint.NewEntry(current.stopTime, []byte(text))
	entry.Work = current.work
	return j.Store.SaveCheckpoint(ctx, j.Log.ListProcesses()[current.members[0]].Script, version, entry, []byte(text))
}
