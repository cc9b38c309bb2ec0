package trailer

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"reprise/internal/base/retry"
	"reprise/internal/recording"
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
)

// Service runs one job at a time.
type Service struct {
	Catalog    *recording.Catalog
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Interval is the least time between the starts of two jobs of a run, and the age of a run at its first.
	Interval time.Duration
	// RunJob runs a Job in a process of low priority, since it executes recorded code and may need gigabytes.
	RunJob func(ctx context.Context, run string, lag time.Duration) (Outcome, error)
}

// Serve returns when ctx has ended.
func (s *Service) Serve(ctx context.Context) {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(s.Registerer).NewCounter(prometheus.CounterOpts{Name: "reprise_trailing_" + name, Help: help})
	}
	checkpoints := newCounter("checkpoints_total", "Checkpoints that trailing replays have saved.")
	halts := newCounter("halts_total", "Running scripts whose trailing replay diverged or halted at a gap.")
	failures := newCounter("errors_total", "Listings and jobs that failed.")
	runs, wasCandidate, pollInterval := newSchedule(s.Interval, rand.New(rand.NewPCG(rand.Uint64(), 0))), map[string]bool{}, s.Interval/pollsPerInterval
	errorCount := 0
	// Workers do not know each other. With different phases, one starts a job, and the others then see its checkpoints.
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
		runs.observeRuns(listed, time.Now())
		// The others may take over a run meanwhile, so the listing is repeated after an interval of jobs.
		for endTime := time.Now().Add(s.Interval); ctx.Err() == nil && time.Now().Before(endTime); {
			startTime, lag := time.Now(), s.Interval/lagDivisor
			name, isFound := runs.takeRun(startTime)
			if !isFound {
				break
			}
			outcome, err := s.RunJob(ctx, name, lag)
			runs.countSavedObjects(name, outcome.CheckpointCount+outcome.NoteCount)
			checkpoints.Add(float64(outcome.CheckpointCount))
			halts.Add(float64(outcome.HaltCount))
			if err == nil {
				s.Logger.Info("run trailed", "run", name, "checkpoint_count", outcome.CheckpointCount,
					"over_budget_count", outcome.OmittedCount, "lag", lag+time.Since(startTime))
			} else if ctx.Err() == nil {
				failures.Inc()
				s.Logger.Warn("trailing a run failed", "run", name, "error", err)
				runs.repeatLater(name, time.Now().Add(s.Interval+errorPauseFactor*time.Since(startTime)))
			}
		}
	}
}

// schedule is the policy of a Service. It has no I/O and no clock.
type schedule struct {
	interval time.Duration
	random   *rand.Rand
	runs     map[string]*scheduledRun
}

type scheduledRun struct {
	recording.LongRun
	// trailedSizes are the StreamSizes at the last job.
	trailedSizes map[string]uint64
	nextTime     time.Time
	// savedCount is the number of objects that this node has added since the listing.
	savedCount int
}

func newSchedule(interval time.Duration, random *rand.Rand) *schedule {
	return &schedule{interval: interval, random: random, runs: map[string]*scheduledRun{}}
}

// observeRuns forgets the runs that listed lacks.
func (s *schedule) observeRuns(listed []recording.LongRun, now time.Time) {
	previous := s.runs
	s.runs = map[string]*scheduledRun{}
	for _, run := range listed {
		state := previous[run.Name]
		jitter := time.Duration(s.random.Int64N(int64(s.interval)))
		switch {
		case state == nil:
			state = &scheduledRun{nextTime: now.Add(s.interval + jitter/2)}
		case run.CheckpointCount <= state.CheckpointCount+state.savedCount:
		case state.savedCount > 0: // several nodes have trailed it, and the one that is due first goes on
			state.nextTime = now.Add(s.interval + jitter)
		default: // another node trails it, and is due sooner
			state.nextTime = now.Add(2*s.interval + jitter)
		}
		state.LongRun, state.savedCount, s.runs[run.Name] = run, 0, state
	}
}

// countSavedObjects follows each job.
func (s *schedule) countSavedObjects(name string, count int) { s.runs[name].savedCount += count }

func (r *scheduledRun) hasGrown() bool {
	for name, size := range r.StreamSizes {
		if size >= r.trailedSizes[name]+minStreamGrowth {
			return true
		}
	}
	return false
}

// takeRun returns the run that has been due for longest.
func (s *schedule) takeRun(now time.Time) (name string, isFound bool) {
	var first *scheduledRun
	for _, run := range s.runs {
		if !now.Before(run.nextTime) && (first == nil || run.nextTime.Before(first.nextTime)) && run.hasGrown() {
			first = run
		}
	}
	if first == nil {
		return "", false
	}
	first.trailedSizes, first.nextTime = maps.Clone(first.StreamSizes), now.Add(s.interval)
	return first.Name, true
}

// repeatLater follows a job that failed.
func (s *schedule) repeatLater(name string, nextTime time.Time) {
	s.runs[name].trailedSizes, s.runs[name].nextTime = nil, nextTime
}
