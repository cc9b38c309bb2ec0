package startindex

// A failed start becomes a task, which selects its causal set and saves a recording.Hold in the run of each member.
// Holds are only added. Each store of the group does each task, one after the other, so that none depends on another
// and the later ones see the starts that were saved late. If the index alone does not decide the set, a decoding task
// follows (decoding_tasks.go).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
	"reprise/internal/storage/lease"
)

const (
	taskBatchLength, taskConcurrency, holdConcurrency = 256, 8, 32
	// selectionDelay lets all stores index the starts beside a failure in their own time, so that each is decoded once.
	// takeoverDelay times the rank of the store is added to it.
	selectionDelay, takeoverDelay = 3 * time.Second, 10 * time.Second
	selectionWait                 = 2 * time.Second
)

// stage says when a causal set is selected.
type stage string

const (
	stageFailed  stage = "failed"  // as soon as the failure, the mark or more of its events are saved
	stageSettled stage = "settled" // half a hold period later, for the events of hosts that were cut off
	stageRunning stage = "running" // after each half hold period of a script, since it may still fail
	// stageLate and a hash of the hosts that may still deliver the causes replace stageSettled, until there are none.
	stageLate stage = "late"
)

// errIncomplete says that a selection may lack a start that a later one will find.
var errIncomplete = errors.New("some group has not indexed all starts before the failure")

// task is the saving of one causal set.
type task struct {
	key     string
	dueTime time.Time
	stage   stage
	summary *activity.Summary
	// needsDecoding asks for a decoding task once this one is done.
	needsDecoding bool
	// nextStage, unless it is empty, follows half a hold period later.
	nextStage stage
	// holds are by the name of the run that they keep.
	holds map[string][]recording.Hold
	err   error
}

// taskAttempt is zero until an attempt has not completed the task.
type taskAttempt struct {
	errorTime, retryTime time.Time
	// unreadableCount counts the attempts of a decoding task that could not read a run.
	unreadableCount int
}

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

// addChangeTasks follows the change of a summary from previous, which may be nil, to next.
func (x *Indexer) addChangeTasks(run *queuedRun, previous, next *activity.Summary, isMarked bool) {
	switch period := x.getHoldPeriod() / 2; {
	case previous != nil && previous.Outcome == next.Outcome && previous.AccessCount == next.AccessCount &&
		previous.HasGap == next.HasGap && (next.IsCoarse || !previous.IsCoarse):
	case next.Outcome == activity.OutcomeFailed || next.Outcome == activity.OutcomePassed && isMarked:
		x.addFailureTasks(run, next.ID)
	case next.Outcome == activity.OutcomeOpen: // all changes within one period give the same key
		startTime := getEarlier(next.Lifetime.Start.GetWallTime(), time.Now())
		dueTime := startTime.Add(time.Since(startTime).Truncate(period) + period)
		if previous == nil && time.Since(startTime) > period {
			x.addTask(run.since, next.ID, stageRunning)
		}
		x.addTask(dueTime, next.ID, stageRunning)
	}
}

// addMarkTasks follows a new mark, which may be meant for any script that the run has. It returns the last of those.
func (x *Indexer) addMarkTasks(run *queuedRun, report *Report, previous *runState) (lastID activity.StartID) {
	isOpen := map[activity.StartID]bool{}
	for _, group := range previous.Groups {
		for _, id := range group.StartIDs {
			isOpen[id] = group.IsOpen
		}
	}
	for _, id := range listStartIDs(report.Groups) {
		if lastID = max(lastID, id); id > previous.LastMarkedID || isOpen[id] {
			x.addFailureTasks(run, id)
		}
	}
	return lastID
}

// findOldestTask returns the earliest of limit and the due time of each task under prefix that isCounted accepts.
// It needs the mutex.
func (x *Indexer) findOldestTask(prefix string, limit time.Time, isCounted func(taskAttempt) bool) time.Time {
	x.scanDueKeys(prefix, limit, func(key string, dueTime time.Time, _ string) bool {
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
	holdTime := x.getIndexedTime(func(run *queuedRun) bool { return !run.isAbandoned() })
	for _, prefix := range []string{taskPrefix, decodingTaskPrefix} {
		holdTime = x.findOldestTask(prefix, holdTime, func(taskAttempt) bool { return true })
	}
	return holdTime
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
		x.waitUntilCurrent(ctx, demandTime, maxWait, nil)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	isNew := func(attempt taskAttempt) bool { return attempt.retryTime.IsZero() }
	for ctx.Err() == nil && !x.isScanning() && x.findOldestTask(taskPrefix, demandTime, isNew).Before(demandTime) {
		x.holdDemandTime = getLater(x.holdDemandTime, demandTime)
		x.wakeLoops(x.wakeups[2:])
		x.waitForProgress(ctx)
	}
}

// isScanning needs the mutex.
func (x *Indexer) isScanning() bool { return x.getIndexedTime(hasNoError).IsZero() }

// takeDueTasks also deletes the tasks under prefix whose start is gone, or has ended since.
func (x *Indexer) takeDueTasks(prefix string, maxCount int) (tasks []*task) {
	x.mutex.Lock()
	attempts, demandTime, isScanning := maps.Clone(x.taskAttempts), x.holdDemandTime, x.isScanning()
	x.mutex.Unlock()
	if isScanning {
		return nil
	}
	var obsolete []*task
	x.scanDueKeys(prefix, time.Now(), func(key string, dueTime time.Time, rest string) bool {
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
			tasks = append(tasks, next)
		}
		return len(tasks) < maxCount
	})
	if len(obsolete) > 0 {
		_ = x.finishTasks(obsolete) // they have no error
	}
	return tasks
}

func (x *Indexer) runTasks(ctx context.Context) error {
	tasks := x.takeDueTasks(taskPrefix, taskBatchLength)
	if len(tasks) == 0 {
		return nil
	}
	options := map[string]causes.Options{}
	for run, ids := range x.listRunStarts(tasks) {
		options[run] = newHoldOptions(run, ids)
	}
	pendingHosts := x.Catalog.ListPendingHosts(ctx) // first, so that the selections see what any other host has delivered
	_ = parallel.RunWithLimit(ctx, len(tasks), taskConcurrency, func(ctx context.Context, index int) error {
		t := tasks[index]
		if t.nextStage = x.getNextStage(t, pendingHosts); t.nextStage != t.stage {
			t.err = x.selectMembers(ctx, t, options[t.summary.Run])
		}
		return nil
	})
	if x.saveHolds(ctx, tasks); ctx.Err() != nil {
		return ctx.Err()
	}
	defer x.wakeLoops(x.wakeups[3:])
	return cmp.Or(x.finishTasks(tasks), errMoreWork)
}

// getNextStage returns task.nextStage. If that is the stage of t, the last selection still has all that has arrived.
func (x *Indexer) getNextStage(t *task, pendingHosts []recording.PendingHost) stage {
	endTime, hash := t.summary.Lifetime.End.GetWallTime(), uint64(0)
	for _, host := range pendingHosts {
		if host.Since.Before(endTime) {
			hash += xxhash.Sum64String(fmt.Sprint(host.Host, host.Since.Unix()))
		}
	}
	if t.stage == stageFailed || t.stage == stageRunning || hash == 0 || time.Since(endTime) > lease.Lifetime {
		return ""
	}
	return stageLate + stage(fmt.Sprint(hash))
}

// listRunStarts returns all starts of the runs of tasks, by name.
func (x *Indexer) listRunStarts(tasks []*task) map[string][]activity.StartID {
	ids := map[string][]activity.StartID{}
	for _, t := range tasks {
		if _, isListed := ids[t.summary.Run]; !isListed {
			ids[t.summary.Run] = listStartIDs(x.loadRunState(t.summary.Run).Groups)
		}
	}
	return ids
}

// newHoldOptions returns the options that select all that why may for a script of run, which has the starts ids.
func newHoldOptions(run string, ids []activity.StartID) causes.Options {
	options := causes.Options{
		DecodedRuns: []string{run}, SuspectPeer: causes.AllPeers, IsOwnScript: map[string]bool{}, NeedsOwnScripts: true,
	}
	for _, id := range ids {
		options.IsOwnScript[id.GetScriptPart()] = true
	}
	return options
}

// finishTasks returns the first error that has persisted.
func (x *Indexer) finishTasks(tasks []*task) (firstErr error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	defer x.announceProgress()
	for _, t := range tasks {
		if t.err == nil {
			if t.nextStage != "" {
				x.addTask(time.Now().Add(x.getHoldPeriod()/2), t.summary.ID, t.nextStage)
			}
			if t.needsDecoding {
				x.tree.Load().Set(decodingTaskPrefix+t.key[len(taskPrefix):], "1")
			}
			x.tree.Load().Set(t.key, "")
			delete(x.taskAttempts, t.key)
			continue
		}
		attempt := x.taskAttempts[t.key]
		attempt.errorTime = cmp.Or(attempt.errorTime, time.Now())
		delay := min(max(retryDelay, time.Since(attempt.errorTime)/2), max(x.scaleDelay(time.Minute), retryDelay))
		attempt.retryTime = time.Now().Add(delay)
		if time.Since(attempt.errorTime) > maxLag {
			firstErr = cmp.Or(firstErr, fmt.Errorf("keep the starts that run %q depends on: %w", t.summary.Run, t.err))
		}
		x.taskAttempts[t.key] = attempt
	}
	return firstErr
}

// selectMembers is the first step of the selection of why, and all of it unless it sets needsDecoding.
func (x *Indexer) selectMembers(ctx context.Context, t *task, options causes.Options) error {
	source := &lagRecorder{Source: causes.Stores{Client: x.client}}
	// A pass that was delayed gives a due time long before the failure.
	options.MinAge = min(time.Since(t.dueTime), time.Since(t.summary.Lifetime.End.GetWallTime()), maxDelay) - passInterval
	options.MaxWait = selectionWait
	selection, err := causes.Select(ctx, source, t.summary, options)
	if err == nil && t.summary.IsCoarse && len(t.summary.Uses) == 0 { // Select has made no query
		query := &activity.Query{MaxWait: options.MaxWait, MinAge: options.MinAge, Until: t.summary.GetOpenLifetime().End,
			NeedsGrowingRuns: true, KnownRuns: options.DecodedRuns}
		var result *activity.Result
		if result, err = source.RunQuery(ctx, query); err == nil {
			selection.Omissions = result.Omissions
		}
	}
	if err != nil {
		return err
	}
	// A new index has a task for each failure. The causes of an old one have their holds, or have expired.
	isOld := t.dueTime.Unix() <= 0 && time.Since(t.summary.Lifetime.End.GetWallTime()) > x.retention
	needsEvents := func(member causes.Member) bool { return member.NeedsDecoding || !t.summary.IsExactSubject() }
	t.needsDecoding = t.stage != stageRunning &&
		(t.summary.IsCoarse || !isOld && slices.ContainsFunc(selection.Members, needsEvents))
	if !t.summary.IsCoarse || t.stage == stageRunning { // its peers alone would select unrelated starts
		x.addMembers(t, selection.Members)
	}
	// Beyond maxLag, source.isLagging covers a run that is still unindexed.
	isPremature := time.Since(t.dueTime) < x.scaleDelay(maxLag) &&
		slices.Contains(selection.Omissions, activity.OmissionUnindexed)
	if source.isLagging || isPremature {
		return errIncomplete
	}
	return nil
}

// lagRecorder notes whether a query has lacked a group, or got the answer of a store that is still building its index.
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

func (x *Indexer) addMembers(t *task, members []causes.Member) {
	if t.holds == nil {
		t.holds = map[string][]recording.Hold{}
	}
	for index := range members {
		x.addMember(t, &members[index])
	}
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
