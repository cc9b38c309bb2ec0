package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"strings"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

// A window is a derived object with the bytes that a Follower has appended to a pack or a derived file. The published
// index of a recording locates blocks and chunks in windows, and has their hashes.
//
// A reader asks for a recording with the record repack/ID. The follower saves repack/ID/NUMBER at once and then at
// every progressInterval, and repack/ID/done/FOLLOWER when it has published all that it will.
// With repack/ID/pack a reader asks for the pack alone. The follower itself asks for the recording of a failure, and
// skips its index once it has a later one, unless a reader has saved repack/ID/awaited.
const (
	packOnlySuffix   = "/pack"
	windowPrefix     = "window1/"
	fileWindowTag    = "file-"
	doneSuffix       = "/done/"
	awaitedSuffix    = "/awaited"
	progressInterval = 2 * time.Second
	// A store syncs a window at once, and the segments of all runs wait behind that. maxWindowSize keeps it short.
	maxWindowSize                     = 8 << 20
	windowPauseFactor, maxWindowPause = 2, 200 * time.Millisecond
	// requestPollInterval is how often a waiting reader lists the run's records at first, and the other in the end.
	requestPollInterval, maxRequestPollInterval = 40 * time.Millisecond, time.Second
)

// ListWindows returns the windows of a run.
func ListWindows(run *quorum.Run) []quorum.Object {
	return slices.DeleteFunc(slices.Clone(run.Derived), func(derived quorum.Object) bool { return !strings.HasPrefix(derived.Name, windowPrefix) })
}

// NeedsFollower reports whether a run is so large that building its pack and index after a failure would keep a reader waiting.
func (c *Catalog) NeedsFollower(run *quorum.Run) bool {
	return countStreamBytes(run) >= c.largeRunSize/4
}

func countStreamBytes(run *quorum.Run) (size uint64) {
	for _, stream := range run.Streams {
		size += stream.Size
	}
	return size
}

// saveWindow returns the name of a new window. It is random, since a removed name cannot be saved again.
// tag is empty for a part of the pack.
// Unless a reader waits, it then pauses, to leave the stores' disks to the agents.
func (f *Follower) saveWindow(ctx context.Context, tag string, content quorum.Content) (string, error) {
	name := f.catalog.client.NewSpreadName(f.lastRun.Load(), windowPrefix+f.name+"/"+f.streamTag+"-"+tag)
	startTime := time.Now()
	err := f.catalog.client.PutDerived(ctx, f.runName, name, content)
	if err != nil {
		return "", err
	}
	if tag == "" || tag == fileWindowTag {
		f.savedWindowCount.Add(1)
	}
	if len(f.listPending()) == 0 {
		err = retry.SleepFor(ctx, min(windowPauseFactor*time.Since(startTime), maxWindowPause))
	}
	return name, err
}

func newFileContent(file *os.File, start, end int64) quorum.Content {
	return func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(file, start, end-start)), nil }
}

// windowRange locates bytes in a window.
type windowRange struct {
	Window string
	Offset int64
	Size   int
}

func readWindow(ctx context.Context, client *quorum.Client, run string, selected windowRange) ([]byte, error) {
	content := make([]byte, selected.Size)
	_, err := client.ReadDerived(ctx, run, selected.Window, content, selected.Offset)
	return content, err
}

// describePack returns the published form of a local index, without the blocks that the tables have.
func (w *packWindows) describePack(local *pack.Index) *pack.Index {
	published := &pack.Index{
		Blocks: make([][]pack.StoredBlock, len(local.Blocks)), ClockSamples: local.ClockSamples, Windows: w.names,
		Tables: w.tables.saved,
	}
	published.PackSamples()
	_ = forEachProcess(len(local.Blocks), func(index int) error {
		published.Blocks[index] = w.locateBlocks(pack.SelectBlocksFrom(local.Blocks[index], w.tables.end))
		return nil
	})
	return published
}

// locateBlocks makes blocks refer to windows instead of the file.
func (w *packWindows) locateBlocks(blocks []pack.StoredBlock) []pack.StoredBlock {
	for index := range blocks {
		block := &blocks[index]
		block.Chunk = sort.Search(len(w.starts), func(window int) bool { return w.starts[window] > block.Offset }) - 1
		block.Offset -= w.starts[block.Chunk]
	}
	return blocks
}

// OpenTransientEventsAt combines OpenEventsAt and OpenTransientEvents.
func (r *Recording) OpenTransientEventsAt(ctx context.Context, processIndex int, access uint64) (event.Reader, error) {
	reader, blocks, err := r.openReader(ctx, processIndex, access)
	if err != nil {
		return nil, err
	}
	reader.cursor.memory = idleBlockMemory.Get().(*blockMemory)
	return &pausableReader{eventReader: reader, blocks: blocks}, nil
}

// awaitRecord returns the rest of the name of the first run's record that starts with prefix. If the run has a
// follower, it asks for the recording to be published, and waits for as long as the follower shows progress, up to getPublicationTimeout.
func (r *Recording) awaitRecord(ctx context.Context, prefix string) (suffix string, err error) {
	if r.runs == nil || r.HasParts() {
		return "", errNotPublished
	}
	r.listing.Lock()
	defer r.listing.Unlock()
	if r.listing.run == nil {
		r.listing.run, r.listing.recordNames = r.runs[0], r.runs[0].ListRecordNames()
	}
	request := repackPrefix + r.ID.String()
	record, progress := request, r.catalog.newFollowerProgress(request, r.getPublicationTimeout())
	if r.catalog.options.RequestsOnlyPack && prefix == getPackRecordPrefix(r.ID) {
		record += packOnlySuffix
	}
	for run := r.listing.run; ; {
		names := r.listing.recordNames
		if found := selectNames(names, prefix); len(found) > 0 {
			return strings.TrimPrefix(found[0], prefix), nil
		}
		r.listing.isAbandoned = r.listing.isAbandoned || progress.hasStalled(names)
		if r.listing.isAbandoned || len(r.runs) > 1 || r.saveErr != nil || len(selectNames(names, request+doneSuffix)) > 0 || len(ListWindows(run)) == 0 {
			return "", errNotPublished
		}
		if prefix != getPackRecordPrefix(r.ID) && slices.Contains(names, request) {
			record = request + awaitedSuffix
		}
		if names, err = r.catalog.pollRequest(ctx, run.Name, record, names, progress); err != nil {
			r.listing.isAbandoned = true
			return "", errors.Join(errNotPublished, fmt.Errorf("ask the stores for recording %s: %w", FormatID(r.ID), err))
		}
		r.listing.recordNames = names
	}
}

// publicationTimePerEvent is about what a command needs to build the pack and the index itself.
const publicationTimePerEvent = 5 * time.Microsecond

func (r *Recording) getPublicationTimeout() time.Duration {
	timeout := r.catalog.timeouts.publication
	for index := range r.processes {
		timeout += time.Duration(r.processes[index].EventCount) * publicationTimePerEvent
	}
	return timeout
}

func selectNames(names []string, prefix string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// getListingInterval returns how often a poller may list all objects of runs, which takes about 600 bytes for each.
func getListingInterval(runs ...*quorum.Run) (interval time.Duration) {
	const timePerObject = 400 * time.Microsecond
	for _, run := range runs {
		interval += time.Duration(run.CountObjects()) * timePerObject
	}
	return min(interval, time.Second)
}

func hasRecordNamed(run *quorum.Run, name string) bool {
	return slices.ContainsFunc(run.Records, func(record quorum.Object) bool { return record.Name == name })
}
