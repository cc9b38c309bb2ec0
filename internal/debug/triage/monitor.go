package triage

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	// maxTaskCount bounds the tasks of one job. The other runs stay in the maintainer's queue.
	maxTaskCount = 256
	// maxBatchedTaskCount is that bound for runs that share a reader, whose tasks only wait.
	maxBatchedTaskCount = 2048
	// maxBacklogTaskCount is that bound for failures that are no longer new, so that those of an upgrade delay no report.
	maxBacklogTaskCount = 8
	// takeoverDelay is how long the other stores leave a report to the responsible one, unless that has given it up.
	takeoverDelay = time.Minute
	// The delay after an error doubles up to these.
	maxRetryDelay, maxReportRetryDelay = 10 * time.Minute, time.Minute
	// idleWatchAge is how long the state of a run is kept after the last look at it.
	idleWatchAge = 5 * time.Minute
)

// MonitorOptions configure a Monitor.
type MonitorOptions struct {
	// Catalog has a client that allows absent groups.
	Catalog  *recording.Catalog
	Reporter *Reporter
	Logger   *slog.Logger
	Rules    Rules
	// HasPassed, if not nil, may tell without a request that all scripts of a run have exited with 0.
	HasPassed func(run *quorum.Run) bool
	// DescribeRuns calls the function of that name where it cannot delay or crash the store.
	DescribeRuns func(ctx context.Context, request Request) ([]error, error)
}

// Monitor runs beside a store. It has new failures read, and new groups reported. The jobs of a run (jobs.go) do not
// wait for each other.
type Monitor struct {
	options MonitorOptions
	ctx     context.Context
	queues  *requestQueues
	tasks   sync.WaitGroup

	mutex      sync.Mutex
	watches    map[watchKey]*watch
	taskCounts map[taskClass]int
	sweepTime  time.Time
}

type job int

const (
	jobScan   job = iota // finds the failed scripts that have no record
	jobRead              // saves their records
	jobSearch            // applies the rules
	jobReport            // reports a group
)

type watchKey struct {
	runName string
	job     job
}

type taskClass struct {
	job       job
	isBatched bool
}

// look is a run as the monitor has last seen it.
type look struct {
	run    *quorum.Run
	status recording.RunStatus
	// input changes whenever a finished job may have more to do.
	input         recording.Hash
	isResponsible bool
	// isBacklog says that the run ended so long ago that its failures are not reported, and no rule applies.
	isBacklog bool
}

// watch is the state of one job of a run.
type watch struct {
	firstTime, lookTime, nextTime time.Time
	isBusy                        bool
	errorCount                    int
	// streamCount, wasSealed and wasRecent are from the start of the latest task.
	streamCount          int
	wasSealed, wasRecent bool
	// finishedInput is the look.input with which nothing was left to do.
	finishedInput recording.Hash
	// idleAge replaces idleWatchAge if it is longer.
	idleAge time.Duration
	// progress belongs to the task while one is running.
	progress jobProgress
}

func (w *watch) isOfRecentRun() bool { return w != nil && w.wasRecent }

// NewMonitor returns a monitor whose tasks end with ctx.
func NewMonitor(ctx context.Context, options MonitorOptions) *Monitor {
	return &Monitor{
		options: options, ctx: ctx, queues: newRequestQueues(options.DescribeRuns),
		watches: map[watchKey]*watch{}, taskCounts: map[taskClass]int{},
	}
}

// Wait returns when all tasks have ended.
func (m *Monitor) Wait() { m.tasks.Wait() }

// ObserveRun is the retention.Options.ObserveRun of a store. It does not wait for the work that it starts.
func (m *Monitor) ObserveRun(ctx context.Context, run *quorum.Run, isResponsible bool) (isFinished bool) {
	current := &look{run: run, isResponsible: isResponsible}
	now := m.options.Reporter.clock.fetchCurrentTime(ctx, m.options.Catalog.GetOptions().Client)
	if recording.IsFailureGroup(run.Name) {
		return m.observeGroup(current, now)
	}
	current.status, current.input = recording.DescribeRun(run), recording.HashRun(run)
	var needsScan bool
	if current.status.IsSealed {
		needsScan = current.status.HasFailed && !m.isDescribed(ctx, current)
	} else {
		needsScan = len(run.Streams) > 0 && (m.options.HasPassed == nil || !m.options.HasPassed(run))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sweepWatches()
	// A run that has a job already is recent, whatever its host's clock says.
	current.isBacklog = current.status.IsSealed && now.Sub(current.status.EndTime) > newGroupAge &&
		!m.watches[watchKey{run.Name, jobScan}].isOfRecentRun() && !m.watches[watchKey{run.Name, jobSearch}].isOfRecentRun()
	isFinished = !needsScan
	if needsScan && isResponsible {
		isFinished = m.continueJob(current, jobScan)
	} else if !needsScan {
		delete(m.watches, watchKey{run.Name, jobScan})
		delete(m.watches, watchKey{run.Name, jobRead})
	}
	if isResponsible && len(m.options.Rules) > 0 && len(run.Streams) > 0 && !current.isBacklog {
		isFinished = m.continueJob(current, jobSearch) && isFinished
	}
	return isFinished
}

// observeGroup lets every store deliver a report that the responsible one has not.
func (m *Monitor) observeGroup(current *look, now time.Time) (isFinished bool) {
	known, key := parseHistory(current.run), watchKey{current.run.Name, jobReport}
	current.input = hashRecordNames(current.run)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.options.Reporter.needsAttempt(&known, now) {
		delete(m.watches, key)
		return true
	}
	isDue := time.Since(m.getWatch(key).firstTime) > takeoverDelay || current.isResponsible || known.isLogged
	return isDue && m.continueJob(current, jobReport)
}

func (m *Monitor) isDescribed(ctx context.Context, current *look) bool {
	isRead := collectScriptIDs(current.run, "")
	if len(isRead) == 0 || current.status.ScriptCount == 1 {
		return len(isRead) > 0
	}
	scripts, err := m.options.Catalog.NewScriptLister().ListScripts(ctx, current.run)
	return err == nil && len(selectUnread(scripts, isRead)) == 0
}

// sweepWatches needs the mutex, as do the following methods.
func (m *Monitor) sweepWatches() {
	if time.Since(m.sweepTime) > idleWatchAge {
		m.sweepTime = time.Now()
		maps.DeleteFunc(m.watches, func(_ watchKey, state *watch) bool {
			return !state.isBusy && time.Since(state.lookTime) > max(idleWatchAge, state.idleAge)
		})
	}
}

func (m *Monitor) getWatch(key watchKey) *watch {
	state := m.watches[key]
	if state == nil {
		state = &watch{firstTime: time.Now()}
		m.watches[key] = state
	}
	state.lookTime = time.Now()
	return state
}

// continueJob starts a task if one is due.
func (m *Monitor) continueJob(current *look, kind job) (isFinished bool) {
	run, state := current.run, m.getWatch(watchKey{current.run.Name, kind})
	if state.isBusy || state.finishedInput == current.input {
		return !state.isBusy
	}
	// A run that has failed in a batch is read alone, so that it delays the others only once.
	class, taskLimit := taskClass{kind, kind != jobReport && state.errorCount == 0 && isSmall(run)}, maxTaskCount
	if current.isBacklog {
		taskLimit = maxBacklogTaskCount
	}
	if class.isBatched || kind == jobReport {
		taskLimit *= maxBatchedTaskCount / maxTaskCount
	}
	hasNews := state.errorCount == 0 && (current.status.IsSealed && !state.wasSealed ||
		kind == jobScan && len(run.Streams) != state.streamCount)
	if m.taskCounts[class] >= taskLimit || time.Now().Before(state.nextTime) && !hasNews {
		return false
	}
	state.isBusy, state.streamCount, state.wasSealed = true, len(run.Streams), current.status.IsSealed
	state.wasRecent = !current.isBacklog
	m.taskCounts[class]++
	next := task{
		Monitor: m, look: current, jobProgress: &state.progress, taskClass: class,
		firstTime: state.firstTime, errorCount: state.errorCount,
	}
	m.tasks.Go(func() {
		result, err := next.runJob()
		m.finishTask(&next, state, result, err)
	})
	return false
}

// finishTask takes the mutex.
func (m *Monitor) finishTask(ended *task, state *watch, result taskResult, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.taskCounts[ended.taskClass]--
	state.isBusy, state.errorCount, state.idleAge = false, 0, result.idleAge
	if err != nil {
		state.errorCount = ended.errorCount + 1
		if result.delay = min(time.Second<<min(state.errorCount, 16), maxRetryDelay); ended.job == jobReport {
			result.delay = min(result.delay, maxReportRetryDelay)
		}
	} else if result.isFinished {
		state.finishedInput = ended.input
	}
	state.nextTime = time.Now().Add(result.delay)
	// The first error is usually that of a run that was removed meanwhile, or that is too large for a batch.
	if state.errorCount > 1 && m.ctx.Err() == nil {
		m.options.Logger.Warn("triage of a failure will be retried", "run", ended.run.Name, "error", err)
	}
}
