package triage

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	// maxTaskCount bounds the runs that are being scanned or wait to be read. The others stay in the maintainer's queue.
	maxTaskCount = 256
	// maxBatchedTaskCount is that bound for runs that share a reader, whose tasks only wait. A batch fits into one
	// argument of a command.
	maxBatchedTaskCount, maxBatchLength = 2048, 128
	// batchDelay lets the other runs of a pass join a batch.
	batchDelay = 100 * time.Millisecond
	// maxBacklogTaskCount is that bound for failures that are no longer new, so that those of an upgrade delay no report.
	maxBacklogTaskCount = 8
	// maxReaderCount bounds the batches that are read at once.
	maxReaderCount = 2
	// maxScanInterval is how long a run that has had only one script goes without a scan.
	maxScanInterval = 30 * time.Second
	// A run rests for these multiples of the time that its scan, or its search for the rules, has taken.
	scanRestFactor, searchRestFactor = 10, 20
	maxRetryDelay                    = 10 * time.Minute
	// idleWatchAge is how long the state of a run is kept after the last look at it.
	idleWatchAge = 5 * time.Minute
)

// MonitorOptions configure a Monitor.
type MonitorOptions struct {
	Catalog  *recording.Catalog
	Reporter *Reporter
	Logger   *slog.Logger
	Rules    Rules
	// HasPassed, if not nil, may tell without a request that all scripts of a run have exited with 0.
	HasPassed func(run *quorum.Run) bool
	// DescribeRuns calls the function of that name where it cannot delay or crash the store.
	DescribeRuns func(ctx context.Context, runNames []string) error
}

// Monitor runs beside a store. It has new failures read, and new groups reported.
type Monitor struct {
	options MonitorOptions
	ctx     context.Context
	readers *semaphore.Weighted
	tasks   sync.WaitGroup

	mutex   sync.Mutex
	watches map[string]*watch
	// taskCounts is by the result of mayShareReader.
	taskCounts map[bool]int
	sweepTime  time.Time
	// openBatch, if not nil, accepts further runs.
	openBatch *batch
}

// batch is the runs of one call of DescribeRuns. done is closed once err is set.
type batch struct {
	runNames []string
	done     chan struct{}
	err      error
}

// watch is the state of a run that is unsealed, has an unread failure, or is a group that awaits its report.
type watch struct {
	firstTime, lookTime, nextTime time.Time
	isBusy                        bool
	streamCount                   int
	errorCount                    int
	// searchedInput is the content of the run to which the rules were last applied.
	searchedInput recording.Hash
	// scripts is kept only for a run of several scripts. Only its task uses it.
	scripts *recording.ScriptLister
}

// NewMonitor returns a monitor whose tasks end with ctx.
func NewMonitor(ctx context.Context, options MonitorOptions) *Monitor {
	return &Monitor{
		options:    options,
		ctx:        ctx,
		readers:    semaphore.NewWeighted(maxReaderCount),
		watches:    map[string]*watch{},
		taskCounts: map[bool]int{},
	}
}

// Wait returns when all tasks have ended.
func (m *Monitor) Wait() { m.tasks.Wait() }

// ObserveRun is the retention.Options.ObserveRun of a store. It does not wait for the work that it starts.
func (m *Monitor) ObserveRun(ctx context.Context, run *quorum.Run, isResponsible bool) (isFinished bool) {
	status, taskLimit := recording.DescribeRun(run), maxTaskCount
	switch {
	case recording.IsFailureGroup(run.Name):
		known := parseHistory(run)
		isFinished, taskLimit = !known.needsReport(time.Now()), 2*maxTaskCount
	case status.IsSealed:
		isFinished = (!status.HasFailed || m.isDescribed(ctx, run, &status)) &&
			(!isResponsible || !m.awaitsRules(run, &status))
		if time.Since(status.EndTime) > newGroupAge {
			taskLimit = maxBacklogTaskCount
		}
	default:
		isFinished = len(run.Streams) == 0 ||
			len(m.options.Rules) == 0 && m.options.HasPassed != nil && m.options.HasPassed(run)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch state := m.watches[run.Name]; {
	case isResponsible && !isFinished:
		m.startTask(run, &status, taskLimit)
	case isResponsible && state != nil && !state.isBusy && len(m.options.Rules) > 0:
		state.lookTime, state.scripts = time.Now(), nil // the next look needs its searchedInput
	default:
		delete(m.watches, run.Name)
	}
	if time.Since(m.sweepTime) > idleWatchAge {
		m.sweepTime = time.Now()
		maps.DeleteFunc(m.watches, func(_ string, state *watch) bool { return time.Since(state.lookTime) > idleWatchAge })
	}
	return isFinished
}

// awaitsRules reports whether the rules have yet to be applied to a sealed run. Only the responsible store knows that.
func (m *Monitor) awaitsRules(run *quorum.Run, status *recording.RunStatus) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.watches[run.Name]
	return m.options.Rules.mayApplyTo(run) && time.Since(status.EndTime) < newGroupAge &&
		(state == nil || state.searchedInput != recording.HashRun(run))
}

func (m *Monitor) isDescribed(ctx context.Context, run *quorum.Run, status *recording.RunStatus) bool {
	known := listNamedFailures(run)
	if len(known) == 0 || status.ScriptCount == 1 {
		return len(known) > 0
	}
	scripts, err := m.options.Catalog.NewScriptLister().ListScripts(ctx, run)
	return err == nil && !slices.ContainsFunc(scripts, newUndescribedTest(known))
}

// listNamedFailures returns the ScriptID and Group of the saved failures of run that no rule has found.
func listNamedFailures(run *quorum.Run) (failures []Failure) {
	for scriptID, group := range recording.ListFailureGroups(run) {
		if !strings.Contains(scriptID, ruleSuffix) {
			failures = append(failures, Failure{ScriptID: scriptID, Group: group})
		}
	}
	return failures
}

// mayShareReader is false after an error, so that a run which crashes its reader delays the others only once.
func mayShareReader(run *quorum.Run, state *watch) bool {
	return state.errorCount == 0 && isSmall(run) && len(run.Streams) > 0
}

// startTask needs the mutex.
func (m *Monitor) startTask(run *quorum.Run, status *recording.RunStatus, taskLimit int) {
	now, state := time.Now(), m.watches[run.Name]
	if state == nil {
		state = &watch{firstTime: now}
		m.watches[run.Name] = state
	}
	state.lookTime = now
	hasNews := state.errorCount == 0 && (status.IsSealed || state.scripts == nil && len(run.Streams) != state.streamCount)
	isBatched := mayShareReader(run, state)
	if isBatched {
		taskLimit *= maxBatchedTaskCount / maxTaskCount
	}
	if state.isBusy || m.taskCounts[isBatched] >= taskLimit || now.Before(state.nextTime) && !hasNews {
		return
	}
	state.isBusy, state.streamCount = true, len(run.Streams)
	m.taskCounts[isBatched]++
	next := *state
	m.tasks.Go(func() {
		delay, err := m.runTask(run, &next, isBatched)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.taskCounts[isBatched]--
		state.isBusy, state.scripts, state.errorCount = false, next.scripts, 0
		if err == nil {
			state.searchedInput = next.searchedInput
		} else {
			state.errorCount = next.errorCount + 1
			delay = min(time.Second<<min(state.errorCount, 16), maxRetryDelay)
		}
		state.nextTime = time.Now().Add(delay)
		// The first error is usually that of a run that was removed meanwhile.
		if state.errorCount > 1 && m.ctx.Err() == nil {
			m.options.Logger.Warn("triage of a failure will be retried", "run", run.Name, "error", err)
		}
	})
}

// runTask returns how long the run needs no other task.
func (m *Monitor) runTask(run *quorum.Run, state *watch, isBatched bool) (delay time.Duration, err error) {
	if recording.IsFailureGroup(run.Name) {
		return 0, m.options.Reporter.reportGroup(m.ctx, m.options.Catalog.GetOptions().Client, run.Name)
	}
	if state.scripts == nil {
		state.scripts = m.options.Catalog.NewScriptLister()
	}
	scanTime := time.Now()
	scripts, err := state.scripts.ListScripts(m.ctx, run)
	if !isBatched {
		delay = min(scanRestFactor*time.Since(scanTime), maxScanInterval)
	}
	isSearched := m.options.Rules.mayApplyTo(run) && slices.ContainsFunc(scripts, m.options.Rules.isSearched)
	if len(scripts) <= 1 && !isSearched { // its failure would end the run, whose seal is then seen
		state.scripts, delay = nil, min(time.Since(state.firstTime)/4, maxScanInterval)
	}
	input, hasUnreadFailure := recording.HashRun(
		run,
	), slices.ContainsFunc(
		scripts,
		newUndescribedTest(listNamedFailures(run)),
	)
	isSearched, state.searchedInput = isSearched && input != state.searchedInput, input
	if err != nil || !hasUnreadFailure && !isSearched {
		return delay, err
	} else if isBatched {
		return 0, m.describeInBatch(run.Name)
	}
	if err := m.readers.Acquire(m.ctx, 1); err != nil {
		return 0, err
	}
	defer m.readers.Release(1)
	startTime := time.Now()
	err = m.options.DescribeRuns(m.ctx, []string{run.Name})
	// A large run in which scripts keep failing occupies a reader for a quarter of the time at most.
	if hasUnreadFailure {
		return 3 * time.Since(startTime), err
	}
	return searchRestFactor * time.Since(startTime), err
}

// describeInBatch returns when the batch of the run has been read. Its first caller does that.
func (m *Monitor) describeInBatch(runName string) error {
	m.mutex.Lock()
	isFirst := m.openBatch == nil || len(m.openBatch.runNames) == maxBatchLength
	if isFirst {
		m.openBatch = &batch{done: make(chan struct{})}
	}
	joined := m.openBatch
	joined.runNames = append(joined.runNames, runName)
	m.mutex.Unlock()
	if isFirst {
		joined.err = m.readBatch(joined)
		close(joined.done)
	}
	<-joined.done
	return joined.err
}

func (m *Monitor) readBatch(next *batch) error {
	time.Sleep(batchDelay)
	if err := m.readers.Acquire(m.ctx, 1); err != nil {
		return err
	}
	defer m.readers.Release(1)
	m.mutex.Lock()
	if m.openBatch == next {
		m.openBatch = nil
	}
	m.mutex.Unlock()
	return m.options.DescribeRuns(m.ctx, next.runNames)
}
