package retention

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/recording"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/quorum"
)

const (
	// maintenanceInterval exceeds the time for which a seal waits for a heartbeat, so a run that has
	// not changed between two passes has no live host.
	maintenanceInterval = 5 * time.Second
	// runConcurrency bounds the runs that wait for distant stores at once.
	runConcurrency = 128
	// takeoverDelay is how long after its time a second store proposes an expiry. The first may have a slow clock or a longer retention.
	takeoverDelay = 30 * time.Second
	// refusalWarningDelay is how long proposals must be refused before that is logged. Stores that agree still differ for a pass or two.
	refusalWarningDelay = time.Minute
	// lossDelay is how long each pass looks for the tombstones of a run's absent streams, before only the slow scan does.
	lossDelay = time.Minute
)

// Maintainer does the work on runs that nobody asks for: it seals those that have stopped
// growing, checkpoints the scans of those that have not, publishes the packs and derived files
// of large ones that are kept, and removes what has expired or has become garbage.
//
// One runs beside each store, and sees only the runs that have a part in its group. The stores of that
// group that are up divide them by rendezvous hashing.
// Every task is idempotent and decided from a verified listing, so stores that
// disagree about who is up only repeat or delay work.
type Maintainer struct {
	policy
	catalog   *recording.Catalog
	client    *quorum.Client
	publisher *recording.Publisher
	// runFollower is Options.RunFollower.
	runFollower func(ctx context.Context, runName string) error
	// observeRun is Options.ObserveRun.
	observeRun func(ctx context.Context, run *quorum.Run, isResponsible bool) bool
	followers  followerTable
	lostRuns   lostRunSet
	storeName  string
	logger     *slog.Logger
	getTime    func() time.Time
	// probeTimeout bounds the wait for the status of a store, after which the others maintain its runs.
	probeTimeout    time.Duration
	minIndexedCount int
	index           atomic.Pointer[index]
	// getHoldTime is Options.GetHoldTime.
	getHoldTime func(ctx context.Context) time.Time
	costCap
	// availableStores is the result of listAvailableStores in the last pass.
	availableStores atomic.Pointer[[]string]

	mutex     sync.Mutex
	scans     map[string]*scanResult
	scanTimes map[string]time.Time // of the last step
	notes     map[string]runNotes  // of the runs in the queue
}

// runNotes keep a maintainer from repeating work on a run that it maintains.
type runNotes struct {
	// cleanState is the garbageState at which the run had no garbage.
	cleanState  string
	refusalTime time.Time // of the first refusal in a row
	waitTime    time.Time // of the first look at which another group had work to do
	orphanTime  time.Time // of the first look at which it had no streams and no garbage
}

// Options configure a Maintainer.
type Options struct {
	StoreName string
	Logger    *slog.Logger
	// Deriver, if not nil, computes a file that is published after each pack.
	Deriver *recording.Deriver
	// RunFollower, if not nil, runs a recording.Follower of a large run that is growing, and returns when that has ended.
	RunFollower func(ctx context.Context, runName string) error
	// ObserveRun, if not nil, sees each run that a pass looks at, and again in each pass until it returns true or the run changes.
	// isResponsible is true on one store.
	ObserveRun func(ctx context.Context, run *quorum.Run, isResponsible bool) (isFinished bool)
	// GetHoldTime, if not nil, returns the time before which every failure that was saved has its holds. Expiries go by that clock.
	GetHoldTime func(ctx context.Context) time.Time
	// MinimumRetention, unless it is 0, is the age from which passing runs give way if GetDiskUsage, a fraction of 1, is high.
	MinimumRetention time.Duration
	GetDiskUsage     func() float64
	// FailureLimit, unless it is 0, is the number of failures of one failure group that outlast the retention period.
	FailureLimit int
	// Disk, if not nil, holds the index of the runs, which otherwise stays in memory.
	Disk disk.Disk
	// MinIndexedCount replaces defaultMinIndexedCount, for tests.
	MinIndexedCount int
	// GetTime replaces the store's clock, for tests.
	GetTime func() time.Time
}

// NewMaintainer returns the maintainer of one store. The catalog's client needs that store's identity.
func NewMaintainer(catalog *recording.Catalog, options Options) *Maintainer {
	if options.GetTime == nil {
		options.GetTime = time.Now
	}
	catalog = catalog.ForGroupOfStore(options.StoreName)
	m := &Maintainer{
		costCap: newCostCap(&options, catalog.GetOptions().Retention),
		policy:  policy{catalog.GetOptions().Retention}, catalog: catalog, client: catalog.GetOptions().Client,
		publisher: recording.NewPublisher(catalog, options.Deriver, options.Logger), storeName: options.StoreName, logger: options.Logger,
		getTime: options.GetTime, probeTimeout: time.Second, scans: map[string]*scanResult{}, notes: map[string]runNotes{},
		runFollower: options.RunFollower, followers: followerTable{runs: map[string]*followedRun{}}, getHoldTime: options.GetHoldTime,
		observeRun: options.ObserveRun, scanTimes: map[string]time.Time{}, minIndexedCount: cmp.Or(options.MinIndexedCount, defaultMinIndexedCount),
	}
	m.index.Store(openIndex(options.Disk))
	return m
}

// RunPasses maintains the runs until ctx ends. Publishing a large run takes many passes, so it
// goes on beside them.
func (m *Maintainer) RunPasses(ctx context.Context) {
	reportFailure := func(err error) {
		if err != nil && ctx.Err() == nil {
			m.logger.Warn("run maintenance failed and will be retried", "error", err)
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	m.followers.ctx = ctx
	defer m.followers.running.Wait()
	defer func() { reportFailure(m.index.Load().saveIfDue(m.minIndexedCount, true)) }()
	tasks.Go(func() {
		for retry.SleepFor(ctx, time.Second) == nil {
			m.index.Load().mergeTables(ctx)
		}
	})
	tasks.Go(func() {
		for startTime := time.Now(); retry.SleepFor(ctx, max(quickPassInterval-time.Since(startTime), time.Millisecond)) == nil; {
			startTime = time.Now()
			m.runQuickPass(ctx)
		}
	})
	var isPublishing atomic.Bool
	for retry.SleepFor(ctx, maintenanceInterval) == nil {
		// A listing that starts while something is being published may lack its record.
		wasPublishing := isPublishing.Load()
		publications, err := m.runPass(ctx)

		if reportFailure(err); !wasPublishing && len(publications) > 0 {
			isPublishing.Store(true)
			tasks.Go(func() {
				defer isPublishing.Store(false)
				reportFailure(m.publisher.PublishRecordings(ctx, publications, time.Now()))
			})
		}
	}
}

// forgetScans drops a scan after an hour, since it says which hosts were live, and at once if its run is gone or has changed.
func (m *Maintainer) forgetScans() {
	current := m.index.Load()
	m.mutex.Lock()
	scans := maps.Clone(m.scans)
	maps.DeleteFunc(m.scanTimes, func(_ string, scanTime time.Time) bool { return m.getTime().Sub(scanTime).Abs() > m.getStep() })
	m.mutex.Unlock()
	for name, scan := range scans {
		if known := current.findEntry(name); known == nil || known.Input != scan.input || m.getTime().Sub(scan.time) > time.Hour {
			m.mutex.Lock()
			delete(m.scans, name)
			m.mutex.Unlock()
		}
	}
}

// listAvailableStores returns the stores of the group that are caught up and accept data. If all are full, they still have to expire runs,
// also if that keeps them from catching up.
func (m *Maintainer) listAvailableStores(ctx context.Context) []string {
	ctx, cancel := stall.WithTimeout(ctx, m.probeTimeout)
	defer cancel()
	names := m.client.GetOwnStoreNames()
	statuses := make([]quorum.Status, len(names))
	var probes sync.WaitGroup
	for index, name := range names {
		probes.Go(func() { statuses[index], _ = m.client.GetStatus(ctx, name) })
	}
	probes.Wait()
	var writable, caughtUp, full []string
	for index, status := range statuses {
		if status.Incarnation != 0 && !status.IsJoining && !status.IsWritable {
			full = append(full, names[index])
		}
		if status.IsCaughtUp && !status.IsJoining {
			if caughtUp = append(caughtUp, names[index]); status.IsWritable {
				writable = append(writable, names[index])
			}
		}
	}
	if len(caughtUp) == 0 {
		return full
	}
	if len(writable) == 0 {
		return caughtUp
	}
	return writable
}

// getRank returns the position of a store in the order in which storeNames are responsible for run, or -1 if it is not one of them.
func getRank(storeNames []string, storeName, run string) (rank int) {
	if !slices.Contains(storeNames, storeName) {
		return -1
	}
	getScore := func(name string) []byte { return new(sha256.Sum256([]byte(name + "\x00" + run)))[:] }
	ownScore := getScore(storeName)
	for _, other := range storeNames {
		if other != storeName && bytes.Compare(getScore(other), ownScore) > 0 {
			rank++
		}
	}
	return rank
}
