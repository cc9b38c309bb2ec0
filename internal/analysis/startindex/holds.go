package startindex

// A failed start becomes a task, which selects its causal set and saves a recording.Hold in the run of each member.
// Holds are only added. Each store of the group does each task, one after the other, so that none depends on another
// and the later ones see the starts that were saved late.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/base/stall"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
)

const (
	taskBatchLength, taskConcurrency, holdConcurrency = 256, 8, 32
	// selectionDelay lets all stores index the starts beside a failure in their own time, so that each is decoded once.
	// takeoverDelay times the rank of the store is added to it.
	selectionDelay, takeoverDelay = 3 * time.Second, 10 * time.Second
	selectionWait                 = 2 * time.Second
	// maxMarkedStartCount bounds the starts of a marked run that count as failed. They are its latest.
	maxMarkedStartCount = 16
	// maxDecodedCount bounds the coarse starts of one run that a batch decodes. Hundreds can fail together.
	maxDecodedCount = 4
)

// stage says when a causal set is selected.
type stage string

const (
	stageFailed  stage = "failed"  // as soon as the failure or the mark is saved
	stageSettled stage = "settled" // half a hold period later, for the events of hosts that were cut off
	stageRunning stage = "running" // after a script has run for half a hold period, since it may still fail
)

// errIncomplete says that a selection may lack a start that a later one will find.
var errIncomplete = errors.New("some group has not indexed all starts before the failure")

// task is the saving of one causal set.
type task struct {
	key     string
	dueTime time.Time
	stage   stage
	summary *activity.Summary
	// mayDecode allows the exact summary of a coarse start.
	mayDecode bool
	// holds are by the name of the run that they keep.
	holds map[string][]recording.Hold
	err   error
}

// taskAttempt is zero until an attempt has not completed the task.
type taskAttempt struct{ errorTime, retryTime time.Time }

// getHoldPeriod returns the time after which a start may have expired unless it has a hold.
func (x *Indexer) getHoldPeriod() time.Duration {
	return min(cmp.Or(x.Catalog.GetOptions().MinRetention, x.retention), x.retention)
}

// scaleDelay returns delay, or less under a hold period so short that delay would postpone expiries.
func (x *Indexer) scaleDelay(delay time.Duration) time.Duration {
	return min(delay, x.getHoldPeriod()/16)
}

func (x *Indexer) addTask(dueTime time.Time, id activity.StartID, next stage) {
	x.tree.Load().Set(taskPrefix+encodeTime(dueTime)+string(next)+" "+string(id), "1")
}

func (x *Indexer) addFailureTasks(run *queuedRun, id activity.StartID) {
	x.addTask(run.since, id, stageFailed)
	if !run.since.IsZero() || time.Since(id.GetStartTime().GetWallTime()) < x.retention {
		x.addTask(time.Now().Add(x.getHoldPeriod()/2), id, stageSettled)
	}
}

// addOutcomeTasks follows the change of a summary from previous, which may be nil, to next.
func (x *Indexer) addOutcomeTasks(run *queuedRun, previous, next *activity.Summary) {
	switch {
	case previous != nil && previous.Outcome == next.Outcome:
	case next.Outcome == activity.OutcomeFailed:
		x.addFailureTasks(run, next.ID)
	case next.Outcome == activity.OutcomeOpen:
		age := min(max(time.Since(next.Lifetime.Start.GetWallTime()), 0), x.getHoldPeriod()/2)
		x.addTask(time.Now().Add(x.getHoldPeriod()/2-age), next.ID, stageRunning)
	}
}

func (x *Indexer) addMarkTasks(run *queuedRun, report *Report) {
	ids := slices.Sorted(slices.Values(listStartIDs(report.Groups)))
	for _, id := range ids[max(len(ids)-maxMarkedStartCount, 0):] {
		x.addFailureTasks(run, id)
	}
}

// findOldestTask returns the earliest of limit and the due time of each task that isCounted accepts. It needs the
// mutex.
func (x *Indexer) findOldestTask(limit time.Time, isCounted func(taskAttempt) bool) time.Time {
	x.scanDueKeys(taskPrefix, limit, func(key string, dueTime time.Time, _ string) bool {
		if isCounted(x.taskAttempts[key]) {
			limit = getEarlier(limit, dueTime)
			return false
		}
		return true
	})
	return limit
}

// getHoldTime returns the time before which each failure that was saved has its holds. It needs the mutex.
func (x *Indexer) getHoldTime() time.Time {
	return x.findOldestTask(x.getIndexedTime(x.isPending), func(taskAttempt) bool { return true })
}

// waitForHolds makes the tasks that are due start at once, and waits up to maxWait for their first attempts. It
// first indexes a short queue. On a busy fleet a listing is not worth that delay, and the next one shows the holds.
func (x *Indexer) waitForHolds(ctx context.Context, maxWait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	x.mutex.Lock()
	demandTime, isQueueShort := time.Now(), len(x.queue.waiting) <= batchLength/2
	x.mutex.Unlock()
	if isQueueShort {
		x.waitUntilCurrent(ctx, demandTime, maxWait)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	isNew := func(attempt taskAttempt) bool { return attempt.retryTime.IsZero() }
	for ctx.Err() == nil && !x.isScanning() && x.findOldestTask(demandTime, isNew).Before(demandTime) {
		x.holdDemandTime = getLater(x.holdDemandTime, demandTime)
		x.wakeLoops(x.wakeups[2:])
		x.waitForProgress(ctx)
	}
}

// isScanning needs the mutex.
func (x *Indexer) isScanning() bool { return x.getIndexedTime(hasNoError).IsZero() }

// takeDueTasks also deletes the tasks whose start is gone, or has ended since.
func (x *Indexer) takeDueTasks() (tasks []*task) {
	x.mutex.Lock()
	attempts, demandTime, isScanning := maps.Clone(x.taskAttempts), x.holdDemandTime, x.isScanning()
	x.mutex.Unlock()
	if isScanning {
		return nil
	}
	var obsolete []*task
	decodedCounts := map[string]int{}
	x.scanDueKeys(taskPrefix, time.Now(), func(key string, dueTime time.Time, rest string) bool {
		if time.Now().Before(attempts[key].retryTime) {
			return true
		}
		stageName, id, _ := strings.Cut(rest, " ")
		next := &task{key: key, dueTime: dueTime, stage: stage(stageName), summary: x.loadSummary(activity.StartID(id))}
		if next.summary == nil || next.stage == stageRunning && next.summary.Outcome != activity.OutcomeOpen {
			obsolete = append(obsolete, next)
			return true
		}
		run := next.summary.Run
		delay := x.scaleDelay(selectionDelay) + time.Duration(x.getRank(run))*x.scaleDelay(takeoverDelay)
		if dueTime.Before(demandTime) || time.Since(dueTime) >= delay {
			decodedCounts[run]++
			next.mayDecode = next.stage != stageRunning && decodedCounts[run] <= maxDecodedCount
			tasks = append(tasks, next)
		}
		return len(tasks) < taskBatchLength
	})
	if len(obsolete) > 0 {
		_ = x.finishTasks(obsolete) // they have no error
	}
	return tasks
}

func (x *Indexer) runTasks(ctx context.Context) error {
	tasks := x.takeDueTasks()
	if len(tasks) == 0 {
		return nil
	}
	_ = parallel.RunWithLimit(ctx, len(tasks), taskConcurrency, func(ctx context.Context, index int) error {
		tasks[index].err = x.selectMembers(ctx, tasks[index])
		return nil
	})
	if x.saveHolds(ctx, tasks); ctx.Err() != nil {
		return ctx.Err()
	}
	return cmp.Or(x.finishTasks(tasks), errMoreWork)
}

// finishTasks returns the first error that has persisted.
func (x *Indexer) finishTasks(tasks []*task) (firstErr error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	defer x.announceProgress()
	for _, t := range tasks {
		if t.err == nil {
			x.tree.Load().Set(t.key, "")
			delete(x.taskAttempts, t.key)
			continue
		}
		attempt := x.taskAttempts[t.key]
		attempt.errorTime = cmp.Or(attempt.errorTime, time.Now())
		delay := min(max(retryDelay, time.Since(attempt.errorTime)/4), max(x.scaleDelay(time.Minute), retryDelay))
		attempt.retryTime = time.Now().Add(delay)
		if time.Since(attempt.errorTime) > maxLag {
			firstErr = cmp.Or(firstErr, fmt.Errorf("keep the starts that run %q depends on: %w", t.summary.Run, t.err))
		}
		x.taskAttempts[t.key] = attempt
	}
	return firstErr
}

func (x *Indexer) selectMembers(ctx context.Context, t *task) error {
	source := &lagRecorder{Source: causes.Stores{Client: x.client}}
	options := causes.Options{MaxWait: selectionWait, DecodedRuns: []string{t.summary.Run}, SuspectPeer: causes.AllPeers}
	// A pass that was delayed gives a due time long before the failure.
	options.MinAge = min(time.Since(t.dueTime), time.Since(t.summary.Lifetime.End.GetWallTime()), maxDelay) - passInterval
	selection, err := causes.Select(ctx, source, t.summary, options)
	if err == nil && t.summary.IsCoarse && t.mayDecode && (len(selection.Members) > 0 || len(t.summary.Uses) == 0) {
		if exact := x.decodeStart(ctx, &t.summary.Start); exact != nil {
			selection, err = causes.Select(ctx, source, exact, options)
		}
	}
	if err != nil {
		return err
	}
	t.holds = map[string][]recording.Hold{}
	for _, member := range selection.Members {
		x.addMember(t, &member)
	}
	// No selection follows the settled one. Beyond maxLag, source.isLagging covers a run that is still unindexed.
	isPremature := t.stage == stageSettled && time.Since(t.dueTime) < x.scaleDelay(maxLag) &&
		slices.Contains(selection.Omissions, activity.OmissionUnindexed)
	if source.isLagging || isPremature {
		return errIncomplete
	}
	return nil
}

// lagRecorder notes whether a query has lacked a group, or got the answer of a store that is still building its index.
// A run that is only seconds late is left to the other stores and to stageSettled.
type lagRecorder struct {
	activity.Source
	isLagging bool
}

func (r *lagRecorder) RunQuery(ctx context.Context, query *activity.Query) (*activity.Result, error) {
	result, err := r.Source.RunQuery(ctx, query)
	if err == nil && (result.IsLagging || slices.Contains(result.Omissions, activity.OmissionNoAnswer)) {
		r.isLagging = true
	}
	return result, err
}

// decodeStart returns nil if the start cannot be decoded. Its coarse summary then selects by peers.
func (x *Indexer) decodeStart(ctx context.Context, start *activity.Start) *activity.Summary {
	if x.StartExaminer == nil {
		return nil
	}
	ctx, cancel := stall.WithTimeout(ctx, slowTimeout)
	defer cancel()
	response, err := x.StartExaminer.Examine(ctx, &Request{Start: start})
	if err != nil {
		_ = os.RemoveAll(getDecodingDirectory(x.Catalog)) // a child that was killed has left it
		x.Logger.Info("a failed script was not decoded, so it keeps starts by their peers", "run", start.Run, "error", err)
		return nil
	}
	return response.Summary
}

func (x *Indexer) addMember(t *task, member *causes.Member) {
	lifetime := member.Lifetime
	if member.NeedsDecoding {
		lifetime.End = max(lifetime.End, min(member.Interval.End, t.summary.Lifetime.End))
	}
	// A run keeps its own starts near a failure. A failed start stays too, and an outage makes thousands select each
	// other.
	nearInterval := t.summary.Lifetime.Widen(min(x.retention/100, time.Minute))
	if member.Run == t.summary.Run && lifetime.Overlaps(nearInterval) ||
		member.Outcome == activity.OutcomeFailed && !member.NeedsDecoding && !member.HasGap {
		return
	}
	getHostTime := func(moment activity.Time) time.Time { return moment.Add(-member.ClockOffset).GetWallTime() }
	t.holds[member.Run] = append(t.holds[member.Run], recording.Hold{
		Owner: []byte(t.summary.Run), IsCausal: true,
		OwnerEndTime: t.summary.Lifetime.End.Add(time.Millisecond - t.summary.ClockOffset).GetWallTime(),
		Intervals:    []recording.Interval{{Start: getHostTime(lifetime.Start), End: getHostTime(lifetime.End)}},
	})
}

// saveHolds writes one record to each run that tasks keep, and sets the error of each task that lacks a hold.
func (x *Indexer) saveHolds(ctx context.Context, tasks []*task) {
	holdsByRun := map[string][]recording.Hold{}
	for _, t := range tasks {
		for name, holds := range t.holds {
			holdsByRun[name] = append(holdsByRun[name], holds...)
		}
	}
	names := slices.Sorted(maps.Keys(holdsByRun))
	errs := make([]error, len(names))
	_ = parallel.RunWithLimit(ctx, len(names), holdConcurrency, func(ctx context.Context, index int) error {
		errs[index] = x.Catalog.AddHolds(ctx, names[index], holdsByRun[names[index]])
		return nil
	})
	for _, t := range tasks {
		for name := range t.holds {
			index, _ := slices.BinarySearch(names, name)
			t.err = cmp.Or(t.err, errs[index])
		}
	}
}
