package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/archive"
	"reprise/internal/recording/cache"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

const (
	// minPrefixLength is the least number of digits that are taken as a prefix of an ID.
	minPrefixLength = 4
	shortIDLength   = 12
	// defaultLargeRunSize is the StoredBytes from which repacking takes long enough to publish the pack.
	defaultLargeRunSize = 32 << 20
)

// ErrNotFound is wrapped by the error for a name that is neither a run nor a recording.
var ErrNotFound = errors.New("no run or recording")

// Options configure a Catalog.
type Options struct {
	// Client reads and writes the stores. The Catalog does not close it. If it is nil,
	// ClientError says why, and only imported recordings and export files can be read.
	Client      *quorum.Client
	ClientError error
	// HasCluster says that stores are configured, even if Client is nil.
	HasCluster bool
	// CacheDirectory holds at most about CacheSize bytes, besides recordings that are open.
	CacheDirectory string
	CacheSize      int64
	// CachesNoBlobs keeps manifests, code and chunks out of the cache. A store sets it, since no removal reaches its cache.
	CachesNoBlobs bool
	// RequestsOnlyPack spares the follower of a run the derived files, for a reader that is unlikely to open one.
	RequestsOnlyPack bool
	// ImportDirectory holds imported recordings. It may be empty.
	ImportDirectory string
	// Retention is how long package retention keeps a successful run. 0 means forever.
	Retention time.Duration
	// MinRetention replaces it while the stores are full. 0 means Retention.
	MinRetention time.Duration
	// LargeRunSize replaces defaultLargeRunSize, for tests.
	LargeRunSize uint64
	// Flush, if not nil, waits until this host's agent has saved the runs that match a glob.
	Flush func(ctx context.Context, runPattern string) error
	// Notify, if not nil, receives warnings, and notes on steps that take long.
	Notify func(message string)
	// OnLargeRun, if not nil, is called before a run or recording is opened on which commands may take seconds.
	OnLargeRun func()
}

// timeouts bound the waits of a Catalog.
type timeouts struct {
	flush time.Duration // for the local agent
	// settle is how long the end of a script that ended before a seal may take to be saved.
	settle time.Duration
	// silence is how long a stream must not grow before its host counts as lost.
	silence time.Duration
	lag     time.Duration // for one store to catch up with the other two
	// follower is how long a run's Follower may take to show that it has seen a request.
	follower time.Duration
	// publication, plus publicationTimePerEvent, is how long a Follower that shows progress may take for a request.
	publication time.Duration
}

// Catalog finds, seals and manages recordings. It is safe for concurrent use.
type Catalog struct {
	options      Options
	client       *quorum.Client
	cache        *cache.Cache
	imports      importDirectory
	blobFetches  singleflight.Group
	manifestMemo manifestMemo
	leases       leaseCache
	// repackedSize of repackTotalSize bytes of segments have been read to build packs.
	repackedSize, repackTotalSize atomic.Uint64

	timeouts           timeouts
	silentStreamAge    time.Duration
	checkpointInterval uint64
	largeRunSize       uint64
	repackCoreCount    int
	pageBlockCount     int
	tableBlockCount    int
}

// NewCatalog returns a catalog. It does no I/O.
func NewCatalog(options Options) *Catalog {
	blobCache := cache.New(options.CacheDirectory, options.CacheSize)
	blobCache.HoldsNoBlobs = options.CachesNoBlobs
	return &Catalog{
		options: options, client: options.Client, imports: importDirectory(options.ImportDirectory),
		cache: blobCache,
		timeouts: timeouts{
			flush: 10 * time.Second, settle: segment.HeartbeatInterval, silence: 4 * segment.HeartbeatInterval, lag: 10 * time.Second,
			follower: 3 * time.Second, publication: time.Minute,
		},
		silentStreamAge:    silentStreamAge,
		pageBlockCount:     pack.PageBlockCount,
		tableBlockCount:    tableBlockCount,
		checkpointInterval: checkpointInterval, largeRunSize: cmp.Or(options.LargeRunSize, defaultLargeRunSize), repackCoreCount: runtime.GOMAXPROCS(0),
	}
}

// GetOptions returns the options of NewCatalog.
func (c *Catalog) GetOptions() Options { return c.options }

// FormatID returns the prefix of a recording ID that is shown to people.
func FormatID[T Hash | event.Hash](id T) string { return event.Hash(id).String()[:shortIDLength] }

// GetRepackProgress returns how many bytes of segments have been read to build packs, and how many are needed.
func (c *Catalog) GetRepackProgress() (size, totalSize uint64) {
	return c.repackedSize.Load(), c.repackTotalSize.Load()
}

func (c *Catalog) notify(format string, arguments ...any) {
	if c.options.Notify != nil {
		c.options.Notify(fmt.Sprintf(format, arguments...))
	}
}

// resolved is a recording and where its data is.
type resolved struct {
	manifest *sealedManifest
	source   archive.Source
	runs     []*quorum.Run // nil for an export file
	file     *archive.File // nil unless it is an export file
	// attached are the recordings that follow it in the export file.
	attached []*resolved
	// saveErr says why the stores lack a manifest that has just been sealed.
	saveErr error
}

// IsOnlyInCache reports whether the recording was sealed while too few stores answered, so that none has it.
func (r *resolved) IsOnlyInCache() bool {
	return r.saveErr != nil && r.manifest.countGaps(event.GapUnverified) > 0
}

func (r *resolved) close() {
	if r.file != nil {
		r.file.Close()
	}
}

// resolveName returns the recording that name stands for, and seals a run that has newer data.
func (c *Catalog) resolveTarget(ctx context.Context, found *target) (*resolved, error) {
	if found.archivePath != "" {
		opened, err := openArchive(found.archivePath)
		if err != nil {
			return nil, err
		}
		if !found.isImported {
			if err := opened.file.Verify(ctx); err != nil {
				opened.close()
				return nil, err
			}
		}
		return opened, nil
	}
	result := &resolved{manifest: found.manifest, runs: found.runs}
	if result.manifest == nil {
		// Stores that are full or lack a quorum must not keep anyone from reading what they have.
		result.manifest, result.saveErr = c.sealRuns(ctx, found.runs)
		if result.manifest == nil || ctx.Err() != nil {
			return nil, cmp.Or(result.saveErr, ctx.Err())
		}
	}
	if result.saveErr != nil {
		c.notify("%v", result.saveErr)
	}
	result.source = quorumSource{c, result.manifest.Manifest}
	return result, nil
}

// SealRun returns the summary of the recording that name stands for, after writing a new
// recording if name is a run with newer data. A recording that the stores cannot save is
// an error, unless its unverified gap says so: that one is in this host's cache only.
func (c *Catalog) SealRun(ctx context.Context, name string) (summary Summary, err error) {
	err = RetryAfterExpiry(func() error {
		summary, err = c.trySealRun(ctx, name)
		return err
	})
	return summary, err
}

func (c *Catalog) trySealRun(ctx context.Context, name string) (Summary, error) {
	named, err := c.findConfirmedTarget(ctx, name)
	if err != nil {
		return Summary{}, err
	}
	found, err := c.resolveTarget(ctx, named)
	if err != nil {
		return Summary{}, err
	}
	defer found.close()
	if found.saveErr != nil && found.manifest.countGaps(event.GapUnverified) == 0 {
		return Summary{}, fmt.Errorf("seal %q: %w", name, errNotSaved)
	}
	summary := found.manifest.computeSummary()
	if named.alias != "" && found.saveErr == nil {
		err = c.confirmCombinationKept(ctx, &summary, found.runs)
	}
	return summary, err
}
