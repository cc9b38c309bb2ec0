package checkpointer

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/replay/origin"
)

const (
	minPollInterval = 2 * time.Second
	// errorsPerWarning is a number of consecutive polls, which outlasts the restart of a store.
	errorsPerWarning = 30
	// pauseFactor bounds the share of time that polling takes, and that a job takes which keeps failing.
	pauseFactor = 4
	// minPeriodicInterval limits how often a run is sealed for periodic checkpoints.
	minPeriodicInterval = time.Minute
	// maxFailureAge is how far back a worker that starts looks for failures.
	maxFailureAge = time.Hour
	// The checkpoints of failures are kept for good. A worker saves maxBurstSize at once, and that again in each budgetPeriod.
	maxBurstSize = 4 << 30
	budgetPeriod = 12 * time.Hour
)

// Service decides which jobs run. One urgent job and one other run at a time.
type Service struct {
	Catalog   *recording.Catalog
	Logger    *slog.Logger
	CoreCount int
	// RunJob runs a job in a process of low priority, since it executes recorded code and may need gigabytes.
	RunJob func(context.Context, Job) (Outcome, error)
}

// Serve returns when ctx has ended.
func (s *Service) Serve(ctx context.Context) {
	// Workers do not know each other. With different thresholds, one saves a periodic checkpoint and the others then see it.
	queue := newQueue(periodicWork+rand.N(periodicWork/2), time.Now())
	var lanes sync.WaitGroup
	defer lanes.Wait()
	for _, isUrgent := range []bool{true, false} {
		lanes.Go(func() { s.runLane(ctx, queue, isUrgent) })
	}
	watcher := s.Catalog.NewWatcher(time.Now().Add(-maxFailureAge), origin.FailureMargin, origin.GetVersion())
	errorCount := 0
	for interval := minPollInterval; retry.SleepFor(ctx, interval) == nil; {
		startTime := time.Now()
		err := watcher.PollRuns(ctx, func(run recording.WatchedRun) { queue.observeRun(run, time.Now()) })
		errorCount++
		if err == nil {
			errorCount = 0
		} else if errorCount%errorsPerWarning == 0 {
			s.Logger.Warn("watching the runs keeps failing", "error", err)
		}
		interval = max(minPollInterval, pauseFactor*time.Since(startTime))
	}
}

func (s *Service) runLane(ctx context.Context, queue *queue, isUrgent bool) {
	const idleInterval = 200 * time.Millisecond
	for ctx.Err() == nil {
		startTime := time.Now()
		job, isFound := queue.takeJob(isUrgent, startTime)
		if !isFound {
			_ = retry.SleepFor(ctx, idleInterval) // the loop ends with ctx
			continue
		}
		job.CoreCount = s.CoreCount
		outcome, err := s.RunJob(ctx, job)
		queue.finishJob(job, outcome, err, startTime, time.Now())
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("checkpointing a run failed", "run", job.Run, "error", err)
		} else if err == nil {
			s.Logger.Info("run checkpointed", "run", job.Run, "urgent", isUrgent, "checkpoint_count", outcome.CheckpointCount,
				"duration", time.Since(startTime))
		}
	}
}

// queue is the policy of a Service. It has no I/O and no clock.
type queue struct {
	periodicThreshold time.Duration

	mutex sync.Mutex
	runs  map[string]*queuedRun
	// budget is what was left of maxBurstSize at budgetTime.
	budget     int64
	budgetTime time.Time
}

type queuedRun struct {
	observationTime time.Time
	// hasFailed has the scripts whose failure has been noticed, and queuedWork the work of each at the last periodic job.
	hasFailed  map[event.ScriptID]bool
	queuedWork map[event.ScriptID]time.Duration
	// lanes is indexed by Job.IsUrgent.
	lanes            map[bool]*laneState
	nextPeriodicTime time.Time
}

// laneState is that of the urgent or of the other jobs of one run.
type laneState struct {
	// queueTime is zero unless a job is pending. None starts before nextTime.
	queueTime, nextTime time.Time
	errorCount          int
}

func (l *laneState) requestJob(now time.Time) {
	if l.queueTime.IsZero() {
		l.queueTime = now
	}
}

func newQueue(periodicThreshold time.Duration, now time.Time) *queue {
	return &queue{periodicThreshold: periodicThreshold, runs: map[string]*queuedRun{}, budget: maxBurstSize, budgetTime: now}
}

// observeRun requests the jobs that a changed run needs.
func (q *queue) observeRun(run recording.WatchedRun, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.runs[run.Name]
	if queued == nil {
		queued = &queuedRun{lanes: map[bool]*laneState{true: {}, false: {}}}
		q.runs[run.Name] = queued
	}
	var hasNewFailure, hasLongScript, needsPeriodic bool
	hasFailed, work := map[event.ScriptID]bool{}, map[event.ScriptID]time.Duration{}
	for _, script := range run.Scripts {
		estimate := estimateWork(script.AccessCount, script.ProcessCount)
		isNewFailure := script.HasFailed && !queued.hasFailed[script.ID]
		hasNewFailure = hasNewFailure || isNewFailure
		// The estimate misses a script that computes much between its calls, so the job measures each failed one.
		hasLongScript = hasLongScript || script.MaxDuration > origin.FailureMargin && (estimate >= minWork || isNewFailure)
		if script.HasFailed {
			hasFailed[script.ID] = true
		}
		if script.IsRunning {
			work[script.ID] = estimate
			needsPeriodic = needsPeriodic || estimate-max(script.CheckpointWork, queued.queuedWork[script.ID]) >= q.periodicThreshold &&
				script.MaxDuration > minPeriodicInterval
		}
	}
	queued.observationTime, queued.hasFailed = now, hasFailed
	if hasNewFailure && hasLongScript {
		queued.lanes[true].requestJob(now)
	}
	if needsPeriodic && !now.Before(queued.nextPeriodicTime) {
		queued.queuedWork, queued.nextPeriodicTime = work, now.Add(minPeriodicInterval)
		queued.lanes[false].requestJob(now)
	}
}

// takeJob returns the job that has waited longest. One that has waited for maxFailureAge after the end of its run is dropped.
func (q *queue) takeJob(isUrgent bool, now time.Time) (job Job, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.DeleteFunc(q.runs, func(_ string, queued *queuedRun) bool { return now.Sub(queued.observationTime) > maxFailureAge })
	var oldest *laneState
	for name, queued := range q.runs {
		lane := queued.lanes[isUrgent]
		if !lane.queueTime.IsZero() && !now.Before(lane.nextTime) && (oldest == nil || lane.queueTime.Before(oldest.queueTime)) {
			oldest, job.Run = lane, name
		}
	}
	if oldest == nil {
		return job, false
	}
	oldest.queueTime = time.Time{}
	refill := maxBurstSize * min(now.Sub(q.budgetTime).Seconds()/budgetPeriod.Seconds(), 2)
	q.budget, q.budgetTime = min(q.budget+int64(refill), maxBurstSize), now
	job.IsUrgent, job.MaxSize = isUrgent, q.budget
	if !isUrgent { // a quarter is reserved for the scripts of causes
		job.MaxSize -= maxBurstSize / 4
	}
	return job, true
}

// finishJob leaves the urgent lane to other runs for as long as the job took, and the other lane to those that wait.
// It repeats a failed job a few times.
func (q *queue) finishJob(job Job, outcome Outcome, err error, startTime, now time.Time) {
	const maxErrorCount, retryInterval = 3, 10 * time.Second
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.budget -= outcome.FailureSize
	queued := q.runs[job.Run]
	if queued == nil {
		return
	}
	lane, duration := queued.lanes[job.IsUrgent], now.Sub(startTime)
	lane.nextTime = now.Add(duration)
	switch {
	case err != nil:
		lane.errorCount, lane.nextTime = lane.errorCount+1, now.Add(retryInterval+pauseFactor*duration)
		if lane.errorCount < maxErrorCount {
			lane.requestJob(now)
		}
	case job.IsUrgent:
		lane.errorCount = 0
		queued.lanes[false].requestJob(now)
		queued.lanes[false].nextTime = now
	default:
		// The work of a periodic job grows with the time since the last one, so a pause would make each longer than the last.
		lane.errorCount, lane.nextTime = 0, now
		if !lane.queueTime.IsZero() {
			lane.queueTime = now
		}
	}
}
