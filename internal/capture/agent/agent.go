// Package agent moves the events of a host's scripts from their rings to the log stores.
//
//	rings --drain--> a batch per run --encode--> stream --2 of 3--> stores
//	  ^                                            |  \--late--> spool
//	  '------------- release, once durable --------'
//
// One goroutine, the drain loop, owns all scripts, runs and ring readers; other goroutines
// reach them by submitting tasks. It never waits for a store, a disk or a script. Each
// stream has a goroutine that compresses, sends and spools.
//
// An event leaves its ring only when it is saved or in the spool, so the agent has no
// state whose loss loses an event: a new agent resends the spool and resumes the rings.
// Backpressure ends at the rings too, where the shim turns it into bounded stalls and exact gaps.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cgroup"
	"reprise/internal/base/retry"
	"reprise/internal/capture/admission"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/segment"
	"reprise/internal/capture/sites"
	"reprise/internal/model/event"
	"reprise/internal/model/processor"
	"reprise/internal/storage/quorum"
)

const (
	// refusalInterval is the time between scans for refusal files.
	refusalInterval = 250 * time.Millisecond
	// shutdownTimeout bounds the wait for the rings to be read, and then that for their events to be saved or spooled.
	// The rings keep the rest.
	shutdownTimeout = 3 * time.Second
)

var errStopping error = admission.ErrStopping

// Options configures an Agent. Sizes are in bytes.
type Options struct {
	Stores *quorum.Client
	// Host is the name in recordings. Empty means the kernel's host name.
	Host string
	// LeaseHost, unless it is empty, replaces Host in the lease. A new lease ends only those of the same host.
	LeaseHost      string
	SocketPath     string
	RingDirectory  string // on tmpfs
	SpoolDirectory string
	// Home locates the default refusal directories, which a record without the configuration uses. It may be empty.
	Home          string
	SpoolQuota    int64
	RingQuota     int64 // for one script
	HostRingQuota int64 // for all scripts; 0 means one eighth of the host's memory
	// ScriptQuota bounds the uncompressed events of one script. 0 means no bound.
	ScriptQuota      int64
	AdmissionTimeout time.Duration
	// ScanTimeout replaces that of ring.DefaultParameters, unless it is 0.
	ScanTimeout time.Duration
	// MaxCheckpointDelay bounds the estimated time of the fork for a checkpoint after a gap. 0 means no checkpoints.
	MaxCheckpointDelay time.Duration
	// LoadExclusion returns the current result of config.Policy.BuildExclusionExpression. It may be nil.
	LoadExclusion func() (string, error)
	// DescribeScript completes the Script of a refusal from its RecordArguments, or says why that script is not to be recorded.
	DescribeScript func(*admission.Refusal) error
	// PrepareStep returns the exclusions for the ring of a step, or why it is not to be recorded. If it is nil, none is.
	PrepareStep func(*event.Script) ([]ring.AutomatonState, error)
	// Processor, if not nil, is what scripts see instead of the host's processor.
	Processor processor.Identity
	// OnPass, if it is not nil, is called after each pass over the rings, with whether the agent is behind.
	OnPass     func(now time.Time, hasBacklog bool)
	Logger     *slog.Logger
	Registerer prometheus.Registerer // may be nil
}

// Agent serves one host.
type Agent struct {
	options          Options
	logger           *slog.Logger
	metrics          *metrics
	bootID           string
	startTime        time.Time
	locks            []*os.File
	listener         *net.UnixListener
	uploader         *uploader
	stopUploads      context.CancelFunc
	clocks           clockProber
	lease            leaseHolder
	files            fileCache
	sources          sourceTable
	sites            *sites.Server
	encodedProcessor string
	checkpoints      checkpointTaker
	memoryLimits     []cgroup.MemoryLimit // of the agent itself
	callers          callerTable
	goroutines       sync.WaitGroup

	refusalDirectories  [stepRefusalIndex + 1]refusalDirectory
	refusalSubmitMutex  sync.Mutex   // makes an addition to pendingRefusals and the submission of its task atomic
	pendingRefusals     sync.Map     // the file names of the refusals that are not yet saved
	pendingRefusalCount atomic.Int64 // those of them that a stream or a parked run has

	// durableBatches await the next pass, which needs no wakeup of the drain loop for each.
	durableMutex   sync.Mutex
	durableBatches []*batch

	tasks   chan func()
	stopped chan struct{} // closed when the drain loop has ended

	// The drain loop owns the remaining fields.
	scripts        []*script
	runs           map[string]*run
	accounts       map[event.ScriptID]*quotaAccount
	backlog        backlog
	exits          *exitWatcher
	contents       *contentCache
	modules        moduleCache
	blocks         blockCache
	mappedFiles    map[mappedFileKey]*mappedFile
	transcoder     segment.Transcoder
	flushRequests  []*flushRequest
	pass           uint64
	usedChunkCount int
	// pendingRuns have a batch, unless it was flushed early. pendingSize is what was added to them since flushDueRuns.
	pendingRuns   []*run
	pendingSize   int
	openBatchSize int64 // of the events in the batches of all runs
	hasBusyScript bool
	needsPass     bool // a process that was held has events to read
	isDraining    bool // the agent reads its backlog before it stops
	isStopping    bool
	isPaused      bool // the agent is stopping and reads no further events
}

// Open takes over the directories and the socket, with whatever an earlier agent left in
// them. The caller must then call Run.
func Open(options Options) (*Agent, error) {
	if options.RingQuota < minChunkLimit*ring.ChunkSize {
		return nil, fmt.Errorf("ring_quota is %d bytes, expected at least %d", options.RingQuota, minChunkLimit*ring.ChunkSize)
	}
	host, hostError := os.Hostname()
	bootID, bootError := admission.ReadBootID()
	memorySize, memoryError := getMemorySize()
	exits, watcherError := newExitWatcher()
	if err := errors.Join(hostError, bootError, memoryError, watcherError); err != nil {
		return nil, err
	}
	options.Host, options.HostRingQuota = cmp.Or(options.Host, host), cmp.Or(options.HostRingQuota, memorySize/8)
	bootID = event.FormatBootID(bootID, options.Host, getClockOffset())
	const taskCapacity = 4096
	a := &Agent{options: options, logger: options.Logger, metrics: newMetrics(options.Registerer, options.SpoolQuota), bootID: bootID,
		tasks: make(chan func(), taskCapacity), stopped: make(chan struct{}), startTime: time.Now(),
		runs: map[string]*run{}, exits: exits, contents: newContentCache(), mappedFiles: map[mappedFileKey]*mappedFile{}}
	a.uploader = &uploader{stores: options.Stores, logger: a.logger, metrics: a.metrics, encoderSlots: make(chan struct{}, maxEncoderCount),
		spool: &spool{directory: options.SpoolDirectory, quota: options.SpoolQuota, logger: a.logger, metrics: a.metrics, blobs: map[event.Hash]*spooledBlob{}}}
	// A store that is slow, but within the admission timeout, must not count as down.
	a.clocks = clockProber{timeout: max(probeInterval, options.AdmissionTimeout/2), results: map[string]probeResult{}}
	a.uploader.lease, a.clocks.onQuorum = &a.lease, a.lease.requestRenewal
	a.memoryLimits = cgroup.ListMemoryLimits(os.DirFS("/"))
	a.clocks.closingRequests = make(chan struct{}, 1)
	a.clocks.configuredCount = len(options.Stores.GetStoreNames())
	a.uploader.ctx, a.stopUploads = context.WithCancel(context.Background())
	if err := a.takeOver(); err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

func (a *Agent) takeOver() error {
	modes := map[string]fs.FileMode{
		a.options.RingDirectory:  0o711, // a script can open its own ring, and list none
		a.options.SpoolDirectory: 0o700,
	}
	for path, mode := range modes {
		if err := checkDedicated(path, mode); err != nil {
			return err
		}
	}
	for index, path := range admission.ListRefusalDirectories(a.options.SpoolDirectory, a.options.SocketPath) {
		a.refusalDirectories[index].path, modes[path] = path, admission.RefusalDirectoryMode
	}
	for path, mode := range modes {
		lock, err := lockDirectory(path, mode)
		if err != nil {
			return err
		}
		a.locks = append(a.locks, lock)
	}
	stepRefusalPath := filepath.Join(a.options.RingDirectory, admission.StepRefusalDirectoryName)
	lock, err := lockDirectory(stepRefusalPath, admission.RefusalDirectoryMode)
	if err != nil {
		return err
	}
	a.locks, a.refusalDirectories[stepRefusalIndex].path = append(a.locks, lock), stepRefusalPath
	a.addDefaultRefusalDirectories()
	a.markAlive()
	a.takeOverLease()
	a.uploader.spool.onRecoveredFileLost = a.handleLostSpoolFile
	files, err := a.uploader.spool.recoverFiles()
	if err != nil {
		return err
	}
	a.parkRecovered(files)
	if err := a.resumeScripts(); err != nil {
		return err
	}
	if err := a.startSiteServer(); err != nil {
		return err
	}
	a.listener, err = listen(a.options.SocketPath)
	return err
}

// markAlive makes a client that finds no agent in the next seconds wait for one. See admission.Client.RingDirectory.
func (a *Agent) markAlive() {
	_ = os.Chtimes(a.options.RingDirectory, time.Time{}, time.Now()) // checkRingDirectory reports a failure
}

// CheckHealth returns the reason why a new script would be refused or not be saved now, as far as it is known.
func (a *Agent) CheckHealth() error {
	names := a.options.Stores.ListStoresForNewData()
	return cmp.Or(a.clocks.checkQuorum(names), a.clocks.checkViews(names), a.uploader.spool.checkHighWaterMark(),
		a.checkRingDirectory(), a.checkHostIsKnown())
}

// checkRingDirectory fails if no ring can be created, as after a cleaner of /dev/shm has deleted the directory.
func (a *Agent) checkRingDirectory() error {
	const minFreeSize = 2*ring.HeaderSize + ring.ChunkSize // with the registration
	var status unix.Statfs_t
	if err := unix.Statfs(a.options.RingDirectory, &status); err != nil {
		return fmt.Errorf("the ring directory %s is unusable, so restart the agent: %w", a.options.RingDirectory, err)
	}
	if freeSize := int64(status.Bavail) * status.Frsize; status.Blocks > 0 && freeSize < minFreeSize {
		return fmt.Errorf("the file system of the ring directory %s has %d bytes free, expected at least %d", a.options.RingDirectory, freeSize, minFreeSize)
	}
	return nil
}

// CheckReadiness is CheckHealth that also requires the socket, and room on the disk of the spool.
func (a *Agent) CheckReadiness() error {
	_, socketErr := os.Stat(a.options.SocketPath)
	return cmp.Or(a.CheckHealth(), socketErr, a.uploader.spool.checkFreeSpace())
}

// Run serves until stopRequest is done. Scripts that still run keep their rings, for the next agent.
func (a *Agent) Run(stopRequest context.Context) {
	defer a.close()
	ctx, stopServing := context.WithCancel(context.WithoutCancel(stopRequest))
	defer stopServing()
	a.goroutines.Go(func() { a.clocks.probeStores(ctx, a.options.Stores) })
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for index := range a.refusalDirectories { // the first renewal must cover those from before the start
			a.collectRefusals(&a.refusalDirectories[index])
		}
		a.renewLease(ctx)
	})
	a.goroutines.Go(func() { a.resendReleasedFiles(ctx) })
	profiles := a.publishProfiles("")
	a.goroutines.Go(func() { a.watchProfiles(ctx, profiles) })
	a.goroutines.Go(func() { a.acceptConnections(ctx, a.listener) })
	a.goroutines.Go(func() { a.serveSteps(ctx) })
	go a.watchExclusions(ctx)                 // the shutdown does not wait for a read of the configuration, which may hang
	for index := range a.refusalDirectories { // a disk that hangs must not delay the scans of the other directory
		directory := &a.refusalDirectories[index]
		if directory.path == "" {
			continue
		}
		a.goroutines.Go(func() {
			for a.collectRefusals(directory); retry.SleepFor(ctx, refusalInterval) == nil; {
				a.collectRefusals(directory)
			}
		})
	}
	a.runDrainLoop(stopRequest, func() bool { return false })

	// A client waits only briefly for the next agent, so this one admits scripts while it reads its backlog.
	lastDrain, cancelDrain := context.WithTimeout(ctx, shutdownTimeout)
	defer cancelDrain()
	a.isDraining = true
	isDrained, isQuorumKnown := a.newDrainCheck(), a.newQuorumCheck()
	a.runDrainLoop(lastDrain, func() bool { return isQuorumKnown() && isDrained() })
	drainError := lastDrain.Err()
	stopServing()
	a.logIfFailed("cannot close the socket", a.listener.Close())
	shutdown, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	a.runDrainLoop(shutdown, a.newShutdownCheck())
	a.logIfFailed("the stop timed out; the rings keep the unsaved events", cmp.Or(drainError, shutdown.Err()))
	renewals.Wait()
	a.releaseLease(shutdown.Err() == nil)
	a.markAlive()
}

func (a *Agent) close() {
	close(a.stopped)
	a.stopUploads()
	a.goroutines.Wait()
	a.uploader.goroutines.Wait()
	a.exits.close()
	a.closeSiteServer()
	for _, s := range a.scripts {
		if s.processes != nil {
			a.logIfFailed("cannot unmap a ring", s.mapping.Unmap())
		}
	}
	for _, lock := range a.locks {
		a.logIfFailed("cannot unlock a directory", unlockDirectory(lock))
	}
}

func (a *Agent) logIfFailed(message string, err error) {
	if err != nil {
		a.logger.Warn(message, "error", err)
	}
}
