// Package startindex keeps, beside each store, the activity.Index of the starts in its group.
//
// It reads what the stores have already saved, so it delays no save. Runs that have changed wait in a queue (queue.go).
// A child process (child.go) summarizes their new streams (examine.go), unless another store of the group has done so
// (peers.go). Each answer (answer.go) says whether that work has reached the time of the query. A failed start then
// gets the holds that keep its causal set (holds.go). The index is derived, and is built again if it is lost.
package startindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"reprise/internal/base/stall"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/quorum"
)

const (
	passInterval = time.Second
	// maxDelay bounds the time for which a run that keeps changing stays in the queue.
	maxDelay = time.Minute
	// A run is read again after idleFactor times the duration of its last reading, or for a waiting query at once.
	// A large one then rests for urgentFactor times that.
	idleFactor, urgentFactor = 100, 3
	// costlyFactor replaces urgentFactor for one whose reading takes maxAwaitedDuration.
	costlyFactor = 20
	batchLength  = 256
	// maxTakenCount runs share the three round trips of a pass. Each start changes its run about three times.
	maxTakenCount = 8 * batchLength
	// maxQueueLength stops the reading of changes, which the stores remember.
	maxQueueLength            = 100_000
	quickTimeout, slowTimeout = 2 * time.Minute, 20 * time.Minute
	// assumedRetention replaces a period of 0. A run is read again after it, since someone may set another.
	assumedRetention = 72 * time.Hour
	retryDelay       = 2 * time.Second
	maxCrashCount    = 2
)

// Options configure an Indexer.
type Options struct {
	// Catalog has the retention period, and a client with the identity of the store.
	Catalog *recording.Catalog
	// StoreName is one of GroupStoreNames.
	StoreName       string
	GroupStoreNames []string
	Logger          *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// Disk, if not nil, holds the index, which otherwise stays in memory.
	Disk disk.Disk
	// Examiner reads small runs, and SlowExaminer large ones. StartExaminer, which may be nil, selects the causal
	// sets that need the events of a run.
	Examiner, SlowExaminer, StartExaminer Examiner
}

// Indexer is safe for concurrent use.
type Indexer struct {
	Options
	client    *quorum.Client
	retention time.Duration
	openTime  time.Time
	tree      atomic.Pointer[lsm.Tree]
	damage    atomic.Pointer[error]
	// peerErrorTimes has, by name, when each other store of the group last failed to answer.
	peerErrorTimes sync.Map
	// wakeups has a channel for each loop of RunPasses that a query may wait for.
	wakeups [4]chan struct{}

	// Only the loop of runPass uses these.
	savedState []byte // nil until the tree is on the disk
	commitTime time.Time

	// mutex protects the remaining fields, and makes the changes of the tree for one run atomic with respect to a commit.
	mutex sync.Mutex
	state treeState
	queue runQueue
	// readTime is the start of the last successful read of the changes, and readErrorTime the end of the last that failed.
	readTime, readErrorTime time.Time
	// runDemandTime is the time of the latest query that waits for summaries, and holdDemandTime for holds.
	runDemandTime, holdDemandTime time.Time
	// taskAttempts is by the key of the task.
	taskAttempts map[string]taskAttempt
	// progress is closed and replaced whenever a waiting query may be able to go on.
	progress chan struct{}
}

// New opens the index.
func New(options Options) *Indexer {
	catalogOptions := options.Catalog.GetOptions()
	x := &Indexer{
		Options: options, client: catalogOptions.Client.ForGroupOfStore(options.StoreName),
		retention: cmp.Or(catalogOptions.Retention, assumedRetention),
		queue:     newRunQueue(), progress: make(chan struct{}), commitTime: time.Now(),
		openTime: time.Now(), taskAttempts: map[string]taskAttempt{},
	}
	for index := range x.wakeups {
		x.wakeups[index] = make(chan struct{}, 1)
	}
	// What a crash has left may be of a removed run. Release 0.5.0 has used the second directory.
	_ = os.RemoveAll(getDecodingDirectory(options.Catalog))
	_ = os.RemoveAll(filepath.Join(catalogOptions.CacheDirectory, "start"))
	x.openTree()
	promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "reprise_store_start_index_delay_seconds",
		Help: "Time for which a saved run has waited to be added to the index of the starts.",
	}, x.getIndexDelay)
	return x
}

// RunPasses keeps the index current until ctx ends.
func (x *Indexer) RunPasses(ctx context.Context) {
	var loops sync.WaitGroup
	steps := []func(context.Context) error{x.runPass, x.examineSlowRun, x.runTasks, x.runDecodingTasks}
	for index, runStep := range steps {
		loops.Go(func() { x.runLoop(ctx, x.wakeups[index], runStep) })
	}
	loops.Go(func() { x.runLoop(ctx, nil, x.mergeTables) })
	loops.Wait()
	if err := x.commitIfDue(true); err != nil {
		x.Logger.Warn("the index of the starts was not saved", "error", err)
	}
}

// errMoreWork makes runLoop repeat a step at once.
var errMoreWork = errors.New("more work is due")

func (x *Indexer) runLoop(ctx context.Context, wakeup <-chan struct{}, runStep func(context.Context) error) {
	var warningTime time.Time
	for ctx.Err() == nil {
		err := runStep(ctx)
		if errors.Is(err, errMoreWork) {
			continue
		} else if err != nil && !errors.Is(err, quorum.ErrNoQuorum) && ctx.Err() == nil &&
			time.Since(warningTime) > time.Minute {
			warningTime = time.Now()
			x.Logger.Warn("indexing the starts failed and will be retried", "error", err)
		}
		select {
		case <-time.After(passInterval):
		case <-wakeup:
		case <-ctx.Done():
		}
	}
}

func (x *Indexer) wakeLoops(wakeups []chan struct{}) {
	for _, wakeup := range wakeups {
		select {
		case wakeup <- struct{}{}:
		default:
		}
	}
}

// announceProgress needs the mutex.
func (x *Indexer) announceProgress() {
	close(x.progress)
	x.progress = make(chan struct{})
}

func (x *Indexer) runPass(ctx context.Context) error {
	if damage := x.damage.Load(); damage != nil {
		x.Logger.Warn("rebuilding the index of the starts", "reason", *damage)
		x.mutex.Lock()
		x.resetTree()
		x.mutex.Unlock()
	}
	if err := x.readChanges(ctx); err != nil {
		return err
	}
	isScanning, scanErr := x.continueScan(ctx)
	x.queueDueRuns()
	batch := x.takeDueRuns(maxTakenCount, false)
	err := errors.Join(scanErr, x.examineRuns(ctx, batch, false), x.commitIfDue(false))
	if err == nil && (len(batch) == maxTakenCount || isScanning) {
		return errMoreWork
	}
	return err
}

func (x *Indexer) examineSlowRun(ctx context.Context) error {
	batch := x.takeDueRuns(1, true)
	if len(batch) == 0 {
		return nil
	}
	return cmp.Or(x.examineRuns(ctx, batch, true), errMoreWork)
}

func (x *Indexer) readChanges(ctx context.Context) error {
	const graceTime = 50 * time.Millisecond
	x.mutex.Lock()
	cursors, isFull, startTime := maps.Clone(x.state.Cursors), len(x.queue.waiting) > maxQueueLength, time.Now()
	x.mutex.Unlock()
	if isFull {
		return nil
	}
	names, isComplete, err := x.client.ReadChangedRuns(ctx, cursors, graceTime)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	defer x.announceProgress()
	if err != nil {
		x.readErrorTime = time.Now()
		return err
	}
	for _, name := range names {
		x.queue.addRun(name, x.readTime, startTime)
	}
	x.state.Cursors, x.state.NeedsScan, x.readTime = cursors, x.state.NeedsScan || !isComplete, startTime
	return nil
}

// continueScan queues the next runs of a scan of the whole group, and those that the index has and the group no longer
// does.
func (x *Indexer) continueScan(ctx context.Context) (hasAdvanced bool, _ error) {
	x.mutex.Lock()
	if x.state.NeedsScan && !x.state.IsScanning {
		x.state.NeedsScan, x.state.IsScanning, x.state.ScanCursor = false, true, nil
	}
	isDue, cursor := x.state.IsScanning && x.queue.countScanned() < 4*batchLength, string(x.state.ScanCursor)
	x.mutex.Unlock()
	if !isDue {
		return false, nil
	}
	runs, next, err := x.client.ListRunsFrom(ctx, cursor, nil)
	if err != nil {
		return false, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, run := range runs {
		if slices.ContainsFunc(run.Streams, x.client.IsInOwnGroup) {
			x.queue.addRun(run.Name, time.Time{}, time.Time{})
		}
	}
	end := runPrefix + next
	if next == "" {
		end = lsm.GetPrefixEnd(runPrefix)
	}
	x.noteDamage(x.tree.Load().Scan(runPrefix+cursor, end, func(key, _ string) bool {
		x.queue.addRun(string([]byte(key[len(runPrefix):])), time.Time{}, time.Time{})
		return true
	}))
	x.state.ScanCursor, x.state.IsScanning = []byte(next), next != ""
	x.announceProgress()
	return true, nil
}

func (x *Indexer) queueDueRuns() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	count := 0
	x.scanDueKeys(duePrefix, time.Now(), func(key string, _ time.Time, name string) bool {
		x.queue.addRun(name, x.readTime, time.Time{})
		x.queue.waiting[name].needsDueKey = true
		x.tree.Load().Set(key, "")
		count++
		return count < maxTakenCount
	})
}

// getRunState needs the mutex.
func (x *Indexer) getRunState(run *queuedRun) *runState {
	if run.state == nil {
		run.state = x.loadRunState(run.name)
	}
	return run.state
}

// mayReadAt reports whether, at moment, the run has rested for factor times the duration of its last reading. It needs
// the mutex.
func (x *Indexer) mayReadAt(run *queuedRun, factor int, moment time.Time) bool {
	restTime := time.Duration(factor) * x.getRunState(run).Duration
	if factor == urgentFactor && !run.state.IsLarge {
		restTime = 0
	} else if run.state.Duration >= maxAwaitedDuration {
		restTime = max(restTime, costlyFactor*run.state.Duration)
	}
	return moment.After(run.retryTime) && moment.Sub(run.state.LookTime).Abs() >= restTime
}

// takeDueRuns waits for a run to stop changing, so that most scripts are read once.
func (x *Indexer) takeDueRuns(maxCount int, isSlow bool) []*queuedRun {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.queue.takeRuns(maxCount, func(run *queuedRun) bool {
		if run.isSlow != isSlow || time.Now().Before(run.peerRetryTime) {
			return false
		}
		quietTime := passInterval / 2
		if x.getRank(run.name) != 0 {
			quietTime += peerDelay
		}
		isUrgent := run.since.Before(x.runDemandTime) || time.Since(run.since) > x.scaleDelay(maxDelay)
		return isUrgent && x.mayReadAt(run, urgentFactor, time.Now()) ||
			time.Since(run.changeTime) > quietTime && x.mayReadAt(run, idleFactor, time.Now())
	})
}

func (x *Indexer) examineRuns(ctx context.Context, batch []*queuedRun, isSlow bool) error {
	if len(batch) == 0 {
		return nil
	}
	examiner, timeout := x.Examiner, quickTimeout
	if isSlow {
		examiner, timeout = x.SlowExaminer, slowTimeout
	}
	results := x.askPeers(ctx, batch)
	if batch = x.postponeRunsOfPeers(batch, results); len(batch) == 0 {
		return nil
	}
	request, copied := newRequest(batch, results)
	request.AllowsLargeRuns = isSlow
	examining, cancel := stall.WithTimeout(ctx, timeout)
	defer cancel()
	response, batchErr := examiner.Examine(examining, request)
	if half := len(batch) / 2; errors.Is(batchErr, errChildFailed) && half > 0 && ctx.Err() == nil {
		// Only the run that ends the child process by itself counts as having crashed it.
		return cmp.Or(x.examineRuns(ctx, batch[:half], isSlow), x.examineRuns(ctx, batch[half:], isSlow))
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	defer x.announceProgress()
	defer x.wakeLoops(x.wakeups[1:2])
	var firstErr error
	for index, run := range batch {
		switch {
		case batchErr != nil:
			firstErr = cmp.Or(firstErr, x.postponeRun(run, batchErr))
		case response.Reports[index].Error != "":
			firstErr = cmp.Or(firstErr, x.postponeRun(run, errors.New(response.Reports[index].Error)))
		case response.Reports[index].IsLarge && !isSlow:
			run.isSlow = true
			x.queue.returnRun(run)
		default:
			x.applyReport(run, &response.Reports[index], copied)
		}
	}
	return firstErr
}

// postponeRun returns the error once it has persisted. After a crash, the run moves to the slow queue.
func (x *Indexer) postponeRun(run *queuedRun, err error) error {
	run.errorTime = cmp.Or(run.errorTime, time.Now())
	run.retryTime = time.Now().Add(min(max(retryDelay, time.Since(run.errorTime)/4), time.Hour))
	if errors.Is(err, errChildFailed) {
		run.isSlow, run.crashCount = true, run.crashCount+1
	}
	if x.queue.returnRun(run); time.Since(run.errorTime) < time.Minute && run.crashCount == 0 {
		return nil
	}
	return fmt.Errorf("run %q: %w", run.name, err)
}

// applyReport needs the mutex. copied has the summaries of the groups that came from another store.
func (x *Indexer) applyReport(run *queuedRun, report *Report, copied map[activity.StartID]*activity.Summary) {
	delete(x.queue.active, run.name)
	if waiting := x.queue.waiting[run.name]; waiting != nil {
		waiting.state = nil
	}
	previous, next := x.loadRunState(run.name), *run.state
	if len(previous.Groups) < len(next.Groups) { // the tree has been replaced meanwhile, and its scan will find the run
		return
	}
	next.Groups, next.MarkCount = report.Groups, report.MarkCount
	if len(report.Summaries) > 0 {
		next.LookTime, next.Duration, next.IsLarge = time.Now(), report.Duration, report.IsLarge
	}
	if report.DecodingError != "" {
		x.Logger.Warn("a run is indexed only by its peers and files", "run", run.name, "error", report.DecodingError)
	}
	x.replaceSummaries(run, report, previous, copied)
	if next.MarkCount > previous.MarkCount {
		next.LastMarkedID = x.addMarkTasks(run, report, previous)
	} else if next.MarkCount == 0 {
		next.LastMarkedID = ""
	}
	if len(next.Groups) == 0 {
		if len(previous.Groups) > 0 {
			x.tree.Load().Set(runPrefix+run.name, "")
		}
		return
	}
	if encoded := next.encode(); encoded != previous.encode() {
		x.tree.Load().Set(runPrefix+run.name, encoded)
	}
	if run.needsDueKey || len(previous.Groups) == 0 {
		x.tree.Load().Set(duePrefix+encodeTime(time.Now().Add(x.retention+x.retention/16+maxDelay))+run.name, "1")
	}
}

func (x *Indexer) replaceSummaries(
	run *queuedRun, report *Report, previous *runState, copied map[activity.StartID]*activity.Summary,
) {
	isObsolete, read := map[activity.StartID]bool{}, map[activity.StartID]*activity.Summary{}
	for _, id := range listStartIDs(previous.Groups) {
		isObsolete[id] = true
	}
	for _, summary := range report.Summaries {
		read[summary.ID] = summary
	}
	for _, id := range listStartIDs(report.Groups) {
		if summary := cmp.Or(read[id], copied[id]); summary != nil {
			var replaced *activity.Summary
			if isObsolete[id] {
				replaced = x.loadSummary(id)
			}
			x.getIndex().ReplaceSummary(replaced, summary)
			x.addChangeTasks(run, replaced, summary, id <= previous.LastMarkedID)
		}
		delete(isObsolete, id)
	}
	for id := range isObsolete {
		x.getIndex().ReplaceSummary(x.loadSummary(id), nil)
	}
}
