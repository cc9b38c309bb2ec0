package trailer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"reprise/internal/base/retry"
	"reprise/internal/recording"
	"reprise/internal/storage/storerpc"
)

const (
	// pollsPerInterval divides Service.Interval into the time between two listings.
	pollsPerInterval = 4
	// lagDivisor divides it into Job.Lag.
	lagDivisor = 4
	// minStreamGrowth is about the least that the accesses of minWork take. Without it no job opens, and so seals, a run.
	minStreamGrowth = 64 << 10
	// errorsPerWarning is a number of consecutive listings, which outlasts the restart of a store.
	errorsPerWarning = 8
	// errorPauseFactor bounds the share of time that a job takes which keeps failing.
	errorPauseFactor = 4
	// sealAgeDivisor divides Service.Interval into Request.MaxSealAge.
	sealAgeDivisor = 2
	// After maxFailureCount jobs have failed, the node has no share for absenceFactor intervals.
	maxFailureCount, absenceFactor = 2, 10
	// jobTimeout is Request.Timeout. The next job continues from the checkpoints that one has saved by then.
	jobTimeout = 10 * time.Minute
	// killDelay is how long after its timeout a job that has not returned counts as hung.
	killDelay = time.Minute
)

// Service runs one job at a time.
type Service struct {
	Catalog    *recording.Catalog
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Interval is the least time between the starts of two jobs of a run, and the age of a run at its first.
	Interval time.Duration
	// Address is that under which ListWorkers has this node, or "" if it is not a worker.
	Address     string
	ListWorkers func(ctx context.Context) ([]storerpc.Worker, error)
	// RunJob runs a Job in a process of low priority, since it executes recorded code and may need gigabytes.
	RunJob func(ctx context.Context, request Request) (Outcome, error)

	// failureCount is the number of jobs that have failed since the last success, and retryTime that of the next attempt.
	failureCount atomic.Int32
	retryTime    atomic.Pointer[time.Time]
}

// Request describes a Job.
type Request struct {
	Run   string
	Share Share
	Lag   time.Duration
	// MaxSealAge is the age up to which the job takes the recording that another has sealed.
	MaxSealAge time.Duration
	// Timeout ends the job, which has failed then unless it has saved a checkpoint.
	Timeout time.Duration
}

// IsWorking is false for a while after several jobs have failed in a row. The node then leaves its share to others.
func (s *Service) IsWorking() bool {
	return s.failureCount.Load() < maxFailureCount || time.Now().After(*s.retryTime.Load())
}

// Serve returns when ctx has ended.
func (s *Service) Serve(ctx context.Context) {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(s.Registerer).NewCounter(prometheus.CounterOpts{Name: "reprise_trailing_" + name, Help: help})
	}
	checkpoints := newCounter("checkpoints_total", "Checkpoints that trailing replays have saved.")
	halts := newCounter("halts_total", "Running scripts whose trailing replay diverged or halted at a gap.")
	failures := newCounter("errors_total", "Listings and jobs that failed.")
	runs, wasCandidate, pollInterval := newSchedule(s.Interval), map[string]bool{}, s.Interval/pollsPerInterval
	errorCount := 0
	var workers []storerpc.Worker
	// With different phases, one worker seals a run, and the others then find that recording.
	for retry.SleepFor(ctx, pollInterval/2+rand.N(pollInterval)) == nil {
		isCandidate := map[string]bool{}
		listed, err := s.Catalog.ListLongRuns(ctx, s.Interval, func(name string) bool {
			isCandidate[name] = true
			return wasCandidate[name] // most runs end sooner
		})
		if wasCandidate = isCandidate; err != nil {
			failures.Inc()
			if errorCount++; errorCount%errorsPerWarning == 0 {
				s.Logger.Warn("listing the runs to trail keeps failing", "error", err)
			}
			continue
		}
		errorCount = 0
		if len(listed) > 0 {
			if current, err := s.ListWorkers(ctx); err == nil { // stores of release 0.4.0 list none
				workers = current
			}
		}
		runs.observeRuns(listed, s.Address, workers, time.Now())
		// The workers may change meanwhile, so the listing is repeated after an interval of jobs.
		for endTime := time.Now().Add(s.Interval); ctx.Err() == nil && time.Now().Before(endTime); {
			run := runs.takeRun(time.Now())
			if run == nil {
				break
			}
			outcome, err := s.trailRun(ctx, runs, run)
			checkpoints.Add(float64(outcome.CheckpointCount))
			halts.Add(float64(outcome.HaltCount))
			if err != nil && ctx.Err() == nil {
				failures.Inc()
			}
		}
	}
}

// trailRun runs one job, and counts and logs its result. After a job that has hung, the node has no share at once.
func (s *Service) trailRun(ctx context.Context, runs *schedule, run *scheduledRun) (Outcome, error) {
	startTime, lag := time.Now(), s.Interval/lagDivisor
	jobContext, cancel := context.WithTimeout(ctx, jobTimeout+killDelay)
	defer cancel()
	outcome, err := s.RunJob(jobContext, Request{run.Name, run.share, lag, s.Interval / sealAgeDivisor, jobTimeout})
	if err == nil {
		s.failureCount.Store(0)
		s.Logger.Info("run trailed", "run", run.Name, "checkpoint_count", outcome.CheckpointCount,
			"worker_count", max(1, len(run.share.Members)), "open_time", outcome.OpenTime,
			"over_budget_count", outcome.OmittedCount, "lag", lag+time.Since(startTime))
	} else if ctx.Err() == nil {
		s.retryTime.Store(new(time.Now().Add(absenceFactor * s.Interval)))
		pause := errorPauseFactor * time.Since(startTime)
		if s.failureCount.Add(1); time.Since(startTime) >= jobTimeout {
			s.failureCount.Store(maxFailureCount)
			pause, err = jobTimeout, fmt.Errorf("the job has exceeded its timeout of %v: %w", jobTimeout, err)
		}
		s.Logger.Warn("trailing a run failed", "run", run.Name, "error", err)
		runs.repeatLater(run.Name, time.Now().Add(s.Interval+pause))
	}
	return outcome, err
}

// schedule is the policy of a Service. It has no I/O and no clock.
type schedule struct {
	interval time.Duration
	runs     map[string]*scheduledRun
}

type scheduledRun struct {
	recording.LongRun
	// trailedSizes are the StreamSizes at the last job.
	trailedSizes map[string]uint64
	nextTime     time.Time
	share        Share
	isMember     bool
}

func newSchedule(interval time.Duration) *schedule {
	return &schedule{interval: interval, runs: map[string]*scheduledRun{}}
}

// observeRuns forgets the runs that listed lacks. address and workers are as for findShare.
func (s *schedule) observeRuns(listed []recording.LongRun, address string, workers []storerpc.Worker, now time.Time) {
	previous := s.runs
	s.runs = map[string]*scheduledRun{}
	for _, run := range listed {
		state := cmp.Or(previous[run.Name], &scheduledRun{nextTime: now.Add(s.interval)})
		share, isMember := findShare(address, workers, &run)
		if !slices.Equal(share.Members, state.share.Members) {
			state.trailedSizes = nil // it may have further scripts
		}
		state.LongRun, state.share, state.isMember, s.runs[run.Name] = run, share, isMember, state
	}
}

func (r *scheduledRun) hasGrown() bool {
	for name, size := range r.StreamSizes {
		if size >= r.trailedSizes[name]+minStreamGrowth {
			return true
		}
	}
	return false
}

// takeRun returns the run that has been due for longest, or nil.
func (s *schedule) takeRun(now time.Time) (first *scheduledRun) {
	for _, run := range s.runs {
		if run.isMember && !now.Before(run.nextTime) && (first == nil || run.nextTime.Before(first.nextTime)) &&
			run.hasGrown() {
			first = run
		}
	}
	if first != nil {
		first.trailedSizes, first.nextTime = maps.Clone(first.StreamSizes), now.Add(s.interval)
	}
	return first
}

// repeatLater follows a job that failed.
func (s *schedule) repeatLater(name string, nextTime time.Time) {
	s.runs[name].trailedSizes, s.runs[name].nextTime = nil, nextTime
}
