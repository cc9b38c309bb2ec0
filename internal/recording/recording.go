// Package recording turns what the log stores hold for a run into an immutable recording,
// and reads it.
//
//	streams ─scan headers─▶ manifest ─repack─▶ pack ─▶ event.Reader
//
// Sealing takes a snapshot of a run's streams and derives a Manifest from their segment
// headers alone (scan.go, merge.go, tree.go, build.go). The manifest names the stream that
// supplies each event, and lists everything else as a gap. Its hash is the recording's ID,
// and it holds the hash of every stream and blob, so the ID determines every byte.
//
// Streams interleave all processes of a host in millions of small segments. Readers
// therefore use a pack, which regroups the events by process into indexed blocks (package
// pack). A pack is derived data: it is built in the local cache or, for a large run that
// is kept, published beside the stores, from where a reader fetches only the chunks of the
// processes that it opens. While a large run goes on, a Follower extends its pack and derived files.
//
// A Catalog resolves names, and lists and removes recordings; package export writes and imports their files. It also says which objects are
// garbage (ownership.go); package retention decides what expires. docs/internals/recordings.md gives the formats.
package recording

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/base/atomicfile"
	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

// Recording is an open recording. It is safe for concurrent use.
type Recording struct {
	// ID is the hash of the manifest.
	ID event.Hash
	// Runs are the names of the runs that the recording combines; usually one.
	Runs []string

	*resolved
	catalog   *Catalog
	processes []event.Process
	// parts is nil unless the recording is a result of CombineParts.
	parts *combinedParts
	// directory is the recording's locked directory in the cache.
	directory *os.File
	pack      atomic.Pointer[pack.Pack]
	downloads *downloader
	history   readHistory
	// gapEntries, unless it is nil, replaces manifest.Processes. It has the processes with gaps.
	gapEntries map[int][]GapEntry
	// hasLackedBlock says that a read has failed in a recording that cannot build its pack again.
	hasLackedBlock atomic.Bool
	// scanCache is set by BeginScan.
	scanCache atomic.Pointer[windowCache]
	// listing has a snapshot of the first run, and the latest names of its records. isAbandoned means that its follower does not answer.
	listing struct {
		sync.Mutex
		run         *quorum.Run
		recordNames []string
		isAbandoned bool
	}

	checkpoints checkpointListing

	mutex sync.Mutex
	// cleanups run in Close. They close every pack, since a reader may still use a replaced one.
	cleanups []func()
}

var _ event.Log = (*Recording)(nil)

// OpenRecording opens a run name, a recording ID or a unique prefix of one, or the path of
// an export file. A run that has newer data is sealed first.
func (c *Catalog) OpenRecording(ctx context.Context, name string) (opened *Recording, err error) {
	err = RetryAfterExpiry(func() error {
		named, err := c.findTarget(ctx, name)
		if err == nil {
			opened, err = c.openTarget(ctx, named)
		}
		return err
	})
	return opened, err
}

// RetryAfterExpiry calls read, which resolves a name, a second time if an object was missing, since a repetition may have expired meanwhile.
func RetryAfterExpiry(read func() error) error {
	if err := read(); !errors.Is(err, quorum.ErrNotFound) {
		return err
	}
	return read()
}

// OpenListedRun is OpenRecording for a result of ListRuns, whose name may mean another import or a combination.
func (c *Catalog) OpenListedRun(ctx context.Context, status *RunStatus) (*Recording, error) {
	if status.IsImported {
		return c.OpenRecording(ctx, status.Recording.String())
	} else if status.IsAlias {
		return c.OpenRecording(ctx, status.Name)
	}
	run, err := c.getFlushedRun(ctx, status.Name)
	if err != nil {
		return nil, err
	} else if len(run.Streams) == 0 {
		return nil, fmt.Errorf("%w is named %q any more", ErrNotFound, status.Name)
	}
	return c.openTarget(ctx, &target{runs: []*quorum.Run{run}})
}

func (c *Catalog) openTarget(ctx context.Context, named *target) (*Recording, error) {
	var size uint64
	for _, run := range named.runs {
		for _, stream := range run.Streams {
			size += stream.Size
		}
	}
	if size >= defaultLargeRunSize && c.options.OnLargeRun != nil {
		c.options.OnLargeRun()
	}
	found, err := c.resolveTarget(ctx, named)
	if err != nil {
		return nil, err
	}
	opened, err := c.openResolved(ctx, found)
	if err != nil {
		return nil, err
	}
	if omittedCount := opened.manifest.OmittedScriptCount; omittedCount > 0 {
		c.notify("recording %s is an export of %d of %d scripts; the others are hidden components in it",
			FormatID(opened.ID), len(opened.manifest.Scripts), len(opened.manifest.Scripts)+omittedCount)
	}
	opened.requestPublishedPack(ctx)
	return opened, nil
}

func (c *Catalog) newRecording(found *resolved) *Recording {
	return &Recording{
		ID: found.manifest.id, Runs: found.manifest.Runs, resolved: found, catalog: c,
		processes: found.manifest.getProcesses(), downloads: c.newDownloader(found.manifest.Runs[0]),
	}
}

// newReadOnlyRecording returns a recording that can only read events and blobs, and so needs half the memory.
func (c *Catalog) newReadOnlyRecording(manifest *sealedManifest) *Recording {
	header := *manifest.Manifest
	header.Processes = nil
	opened := c.newRecording(&resolved{
		manifest: &sealedManifest{Manifest: &header, id: manifest.id}, source: quorumSource{c, &header},
	})
	opened.processes, opened.gapEntries = manifest.getProcesses(), map[int][]GapEntry{}
	for index := range manifest.Processes {
		if gaps := manifest.Processes[index].Gaps; len(gaps) > 0 {
			opened.gapEntries[index] = gaps
		}
	}
	return opened
}

func (r *Recording) getGapEntries(processIndex int) []GapEntry {
	if r.gapEntries != nil {
		return r.gapEntries[processIndex]
	}
	return r.manifest.Processes[processIndex].Gaps
}

// openResolved takes ownership of found.
func (c *Catalog) openResolved(ctx context.Context, found *resolved) (_ *Recording, err error) {
	opened := c.newRecording(found)
	opened.AddCleanup(opened.downloads.close)
	opened.AddCleanup(found.close)
	if opened.directory, err = c.cache.LockRecording(opened.ID); err == nil {
		opened.AddCleanup(opened.downloads.useBlockFile(opened.directory.Name()))
		err = opened.loadPack(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open recording %s: %w", FormatID(opened.ID), err), opened.Close())
	}
	return opened, nil
}

func (r *Recording) getPackPath() string { return filepath.Join(r.directory.Name(), pack.Version) }

// loadPack prefers the pack in the cache to a published one, and that to building one.
func (r *Recording) loadPack(ctx context.Context) error {
	loaded, err := pack.OpenFile(r.getPackPath())
	if err != nil {
		loaded, err = r.fetchPublishedPack(ctx)
	}
	if err != nil {
		loaded, err = r.buildPack(ctx, nil)
	}
	if err == nil {
		r.usePack(loaded)
	}
	return err
}

func (r *Recording) usePack(loaded *pack.Pack) {
	r.pack.Store(loaded)
	if loaded.File != nil {
		r.cleanups = append(r.cleanups, func() { _ = loaded.File.Close() })
	}
}

// replacePack returns a pack that was built from the segments after damaged failed.
func (r *Recording) replacePack(ctx context.Context, damaged *pack.Pack) (*pack.Pack, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := r.pack.Load(); current != damaged {
		return current, nil
	}
	if r.directory == nil {
		r.hasLackedBlock.Store(true)
		return nil, fmt.Errorf("the pack of a follower: %w", cache.ErrHashMismatch)
	}
	rebuilt, err := r.buildPack(ctx, damaged.File)
	if err == nil {
		r.usePack(rebuilt)
	}
	return rebuilt, err
}

// buildPack writes the local pack, unless another command does so meanwhile. The file
// damaged, if not nil, does not count as such a pack.
func (r *Recording) buildPack(ctx context.Context, damaged *os.File) (*pack.Pack, error) {
	path := r.getPackPath()
	lock, err := atomicfile.OpenInDirectory(filepath.Dir(path), func() (*os.File, error) { return cache.LockPath(path+".lock", os.O_RDONLY|os.O_CREATE, unix.LOCK_EX) })
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if !cache.IsFileAt(damaged, path) {
		if existing, err := pack.OpenFile(path); err == nil {
			return existing, nil
		}
	}
	summary := r.manifest.computeSummary()
	if r.catalog.repackTotalSize.Add(summary.StoredBytes); summary.StoredBytes >= 8*r.catalog.largeRunSize {
		r.catalog.notify("repacking %d accesses of recording %s; later commands reuse the result", summary.AccessCount, FormatID(r.ID))
	}
	// The name is random, since the lock excludes no command that starts after a deletion of the cache.
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".partial" { // of a command that was killed
			_ = os.Remove(filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
	partial, err := atomicfile.OpenInDirectory(filepath.Dir(path), func() (*os.File, error) { return os.CreateTemp(filepath.Dir(path), pack.Version+"-*.partial") })
	if err != nil {
		return nil, err
	}
	defer os.Remove(partial.Name())
	size, err := pack.Build(ctx, r.manifest.describePack(r.source), partial, r.catalog.repackCoreCount, &r.catalog.repackedSize)
	if err != nil {
		return nil, errors.Join(err, partial.Close())
	}
	if os.Rename(partial.Name(), path) == nil { // otherwise the next command builds it again
		r.catalog.cache.CountAddedBytes(size)
	}
	return pack.Load(partial)
}

// ListProcesses implements event.Log.
func (r *Recording) ListProcesses() []event.Process { return r.processes }

// ListClockSamples implements event.Log.
func (r *Recording) ListClockSamples(bootID string) []event.ClockSample {
	return r.pack.Load().ClockSamples[bootID]
}

// ReadBlob implements event.Log. Only the blobs that the manifest lists can be read.
func (r *Recording) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	if !r.manifest.hasBlob(hash) {
		return nil, fmt.Errorf("blob %s is not part of recording %s", hash, FormatID(r.ID))
	}
	if !r.hasBlobsInStores() {
		return r.source.ReadBlob(ctx, hash)
	}
	r.prefetchBlobs(r.history.predictBlobs(hash))
	return r.downloads.fetchContent(ctx, newStoredBlob(hash))
}

func (r *Recording) hasBlobsInStores() bool {
	_, isInStores := r.source.(quorumSource)
	return isInStores
}

// GetSummary returns the counts and times of the recording.
func (r *Recording) GetSummary() Summary { return r.manifest.computeSummary() }

// GetCacheDirectory creates and returns a private directory for data derived from the
// recording. It may be evicted when no command has the recording open.
func (r *Recording) GetCacheDirectory() (string, error) {
	path := filepath.Join(r.directory.Name(), "derived")
	return path, os.MkdirAll(path, privateDirectoryMode)
}

// AddCleanup registers a function that Close calls.
func (r *Recording) AddCleanup(cleanup func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cleanups = append(r.cleanups, cleanup)
}

// Close releases the recording's files. Its readers must be closed first.
func (r *Recording) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, cleanup := range r.cleanups {
		cleanup()
	}
	r.cleanups = nil
	if r.directory == nil {
		return nil
	}
	r.catalog.cache.EvictIfDue()
	return r.directory.Close()
}
