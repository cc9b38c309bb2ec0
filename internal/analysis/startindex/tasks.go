package startindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/base/stall"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
	"reprise/internal/recording/neighbors"
	"reprise/internal/storage/quorum"
)

const (
	taskBatchLength, taskConcurrency, holdConcurrency = 256, 32, 64
	// takeoverDelay times its rank is how long a store leaves a task to the others.
	takeoverDelay = 10 * time.Second
	// selectionDelay lets all stores index the starts beside a failure in their own time, so that each is decoded only once.
	selectionDelay = 6 * time.Second
	// maxMarkedStartCount bounds the starts of a marked run that count as failed. They are its latest.
	maxMarkedStartCount = 16
	selectionWait       = 2 * time.Second
)

// errIncomplete says that a selection may lack a start that a later one will find.
var errIncomplete = errors.New("some group has not indexed all starts before the failure")

// task is the saving of one causal set.
type task struct {
	key     string
	dueTime time.Time
	stage   causes.Stage
	summary *activity.Summary
	// holds are by the name of the run that they keep.
	holds   map[string][]recording.Hold
	members []causes.SavedMember
	err     error
}

// taskAttempt is zero until an attempt has not completed the task.
type taskAttempt struct {
	errorTime, retryTime time.Time
	// isIncomplete says that the last error was errIncomplete, which postpones expiries for as long as it lasts.
	isIncomplete bool
}

func (x *Indexer) addTask(dueTime time.Time, id activity.StartID, stage causes.Stage) {
	x.tree.Load().Set(taskPrefix+encodeTime(dueTime)+string(stage)+" "+string(id), "1")
}

func (x *Indexer) addFailureTasks(run *queuedRun, report *Report, id activity.StartID) {
	x.addTask(run.since, id, causes.StageFailed)
	if !run.since.IsZero() || time.Since(id.GetStartTime().GetWallTime()) < x.retention {
		x.addTask(time.Now().Add(x.getHoldPeriod()/2), id, causes.StageSettled)
	}
	x.addNeighborTask(run, report)
}

func (x *Indexer) addNeighborTask(run *queuedRun, report *Report) {
	if report.SummaryVersion <= recording.LastNeighborSummaryVersion {
		x.addTask(run.since, slices.Max(listStartIDs(report.Groups)), causes.StageNeighbors)
	}
}

// addOutcomeTasks follows the change of a summary from previous, which may be nil, to next.
func (x *Indexer) addOutcomeTasks(run *queuedRun, report *Report, previous, next *activity.Summary) {
	switch {
	case previous != nil && previous.Outcome == next.Outcome:
	case next.Outcome == activity.OutcomeFailed:
		x.addFailureTasks(run, report, next.ID)
	case next.Outcome == activity.OutcomeOpen:
		age := min(max(time.Since(next.Lifetime.Start.GetWallTime()), 0), x.getHoldPeriod()/2)
		x.addTask(time.Now().Add(x.getHoldPeriod()/2-age), next.ID, causes.StageRunning)
		x.addNeighborTask(run, report)
	}
}

func (x *Indexer) addMarkTasks(run *queuedRun, report *Report) {
	ids := slices.Sorted(slices.Values(listStartIDs(report.Groups)))
	for _, id := range ids[max(len(ids)-maxMarkedStartCount, 0):] {
		x.addFailureTasks(run, report, id)
	}
}

// findOldestTask returns the earliest of limit and the due time of each task that isCounted accepts. It needs the mutex.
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

// takeDueTasks also deletes the tasks whose start is gone, or has ended since.
func (x *Indexer) takeDueTasks() (tasks []*task) {
	x.mutex.Lock()
	attempts, demandTime, isScanning := maps.Clone(x.taskAttempts), x.holdDemandTime, x.getIndexedTime(hasNoError).IsZero()
	x.mutex.Unlock()
	if isScanning {
		return nil
	}
	x.scanDueKeys(taskPrefix, time.Now(), func(key string, dueTime time.Time, rest string) bool {
		if time.Now().Before(attempts[key].retryTime) {
			return true
		}
		stage, id, _ := strings.Cut(rest, " ")
		next := &task{key: key, dueTime: dueTime, stage: causes.Stage(stage), summary: x.loadSummary(activity.StartID(id))}
		if next.summary == nil || next.stage == causes.StageRunning && next.summary.Outcome != activity.OutcomeOpen {
			_ = x.finishTasks([]*task{next})
			return true
		}
		delay := x.scaleDelay(selectionDelay) + time.Duration(x.getRank(next.summary.Run))*x.scaleDelay(takeoverDelay)
		if dueTime.Before(demandTime) || time.Since(dueTime) >= delay {
			tasks = append(tasks, next)
		}
		return len(tasks) < taskBatchLength
	})
	return tasks
}

func hasNoError(run *queuedRun) bool { return run.errorTime.IsZero() }

func (x *Indexer) runTasks(ctx context.Context) error {
	tasks := x.takeDueTasks()
	if len(tasks) == 0 {
		x.neighborListing = nil
		clear(x.decodedCounts)
		return nil
	}
	unsaved, err := x.removeSavedTasks(ctx, tasks)
	if err != nil {
		return err
	}
	_ = parallel.RunWithLimit(ctx, len(unsaved), taskConcurrency, func(ctx context.Context, index int) error {
		unsaved[index].err = x.selectMembers(ctx, unsaved[index])
		return nil
	})
	x.saveHolds(ctx, unsaved)
	err = parallel.RunWithLimit(ctx, len(unsaved), holdConcurrency, func(ctx context.Context, index int) error {
		if t := unsaved[index]; t.err == nil && (len(t.members) > 0 || t.stage == causes.StageNeighbors) {
			t.err = causes.SaveSet(ctx, x.client, t.summary.Run, t.summary.Script, t.stage, t.members)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return cmp.Or(x.finishTasks(tasks), errMoreWork)
}

// removeSavedTasks returns those of tasks that no other store has completed, and whose run still exists.
func (x *Indexer) removeSavedTasks(ctx context.Context, tasks []*task) ([]*task, error) {
	runsByName := map[string]*quorum.Run{}
	for _, t := range tasks {
		runsByName[t.summary.Run] = nil
	}
	runs, err := listNamedRuns(ctx, x.client, slices.Sorted(maps.Keys(runsByName)))
	if err != nil {
		return nil, err
	}
	for _, run := range runs {
		runsByName[run.Name] = run
	}
	return slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool {
		run := runsByName[t.summary.Run]
		return run.IsVerified && len(run.Streams) == 0 || causes.IsSaved(run, t.summary.Script, t.stage)
	}), nil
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
		attempt.retryTime = time.Now().Add(min(max(retryDelay, time.Since(attempt.errorTime)/4), x.scaleDelay(time.Minute)))
		if attempt.isIncomplete = errors.Is(t.err, errIncomplete); time.Since(attempt.errorTime) > maxLag {
			firstErr = cmp.Or(firstErr, fmt.Errorf("keep the starts that run %q depends on: %w", t.summary.Run, t.err))
		}
		x.taskAttempts[t.key] = attempt
	}
	return firstErr
}

// loadNeighborListing shares one listing of all runs between the many failures of an earlier release.
func (x *Indexer) loadNeighborListing(ctx context.Context, runName string) (*neighbors.Listing, error) {
	x.neighborMutex.Lock()
	defer x.neighborMutex.Unlock()
	var err error
	if x.neighborListing == nil || !x.neighborListing.HasRun(runName) {
		x.neighborListing, err = neighbors.ListRuns(ctx, x.Catalog)
	}
	return x.neighborListing, err
}

func (x *Indexer) selectNeighbors(ctx context.Context, t *task) error {
	listing, err := x.loadNeighborListing(ctx, t.summary.Run)
	if err != nil {
		return errors.Join(errIncomplete, err)
	}
	t.holds, err = listing.ListHolds(ctx, t.summary.Run)
	for _, name := range slices.Sorted(maps.Keys(t.holds)) {
		t.members = append(t.members, causes.SavedMember{Run: []byte(name)})
	}
	return err
}

func (x *Indexer) selectMembers(ctx context.Context, t *task) error {
	if t.stage == causes.StageNeighbors {
		return x.selectNeighbors(ctx, t)
	}
	source, options := &lagRecorder{Source: causes.Stores{Client: x.client}}, causes.Options{MaxWait: selectionWait}
	// A pass that was delayed gives a due time long before the failure.
	options.MinAge = min(time.Since(t.dueTime), time.Since(t.summary.Lifetime.End.GetWallTime()), maxDelay) - passInterval
	options.DecodedRuns, options.SuspectPeer = []string{t.summary.Run}, causes.AllPeers
	selection, err := causes.Select(ctx, source, t.summary, options)
	if err == nil && t.summary.IsCoarse && t.stage != causes.StageRunning && (len(selection.Members) > 0 || len(t.summary.Uses) == 0) {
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
	isPremature := t.stage == causes.StageSettled && time.Since(t.dueTime) < maxLag &&
		slices.Contains(selection.Omissions, activity.OmissionUnindexed)
	if source.isLagging || isPremature {
		return errIncomplete
	}
	return nil
}

// lagRecorder notes whether a query has lacked a group, or got the answer of a store that is still building its index.
// A run that is only seconds late is left to causes.StageSettled.
type lagRecorder struct {
	activity.Source
	isLagging bool
}

func (r *lagRecorder) RunQuery(ctx context.Context, query *activity.Query) (*activity.Result, error) {
	result, err := r.Source.RunQuery(ctx, query)
	r.isLagging = r.isLagging || err == nil && (result.IsLagging || slices.Contains(result.Omissions, activity.OmissionNoAnswer))
	return result, err
}

// decodeStart returns nil if the start cannot be decoded. Its coarse summary then keeps more.
func (x *Indexer) decodeStart(ctx context.Context, start *activity.Start) *activity.Summary {
	const maxDecodedCount = 4 // each may need a pack of the whole run, and hundreds of its scripts can fail together
	x.mutex.Lock()
	x.decodedCounts[start.Run]++
	decodedCount := x.decodedCounts[start.Run]
	x.mutex.Unlock()
	if decodedCount > maxDecodedCount {
		return nil
	}
	ctx, cancel := stall.WithTimeout(ctx, slowTimeout)
	defer cancel()
	response, err := x.StartExaminer.Examine(ctx, &Request{Start: start})
	if err != nil {
		x.Logger.Info("a failed script was not decoded, so it keeps starts by their peers", "run", start.Run, "error", err)
		return nil
	}
	return response.Summary
}

func (x *Indexer) addMember(t *task, member *causes.Member) {
	saved, lifetime := causes.SavedMember{Run: []byte(member.Run), Script: member.Script, IsLastUser: member.IsLastUser}, member.Lifetime
	if member.NeedsDecoding {
		saved = causes.SavedMember{Run: saved.Run}
		lifetime.End = max(lifetime.End, min(member.Interval.End, t.summary.Lifetime.End))
	}
	t.members = append(t.members, saved)
	// A run keeps its own starts near a failure. A failed start stays too unless there is a limit, and an outage makes
	// thousands select each other.
	isNear := member.Run == t.summary.Run && lifetime.Overlaps(t.summary.Lifetime.Widen(min(x.retention/100, time.Minute)))
	if isNear || !x.HasFailureLimit && member.Outcome == activity.OutcomeFailed && !member.NeedsDecoding && member.Score < 0.5 {
		return
	}
	getHostTime := func(moment activity.Time) time.Time { return moment.Add(-member.ClockOffset).GetWallTime() }
	t.holds[member.Run] = append(t.holds[member.Run], recording.Hold{
		Owner: []byte(t.summary.Run), OwnerEndTime: t.summary.Lifetime.End.Add(time.Millisecond - t.summary.ClockOffset).GetWallTime(),
		Intervals: []recording.Interval{{Start: getHostTime(lifetime.Start), End: getHostTime(lifetime.End)}},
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
