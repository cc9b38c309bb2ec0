package recording

// This file has what the tasks of a follower need on any machine: the stores, and the events that they read.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/task"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

const (
	// minDividedSize is the least size of the new segments that a follower packs on other machines.
	minDividedSize = 2 << 20
	// maxExportedSize bounds the blocks of one task, and so the memory of those in flight. A larger one runs locally.
	maxExportedSize = 32 << 20
)

type catalogKey struct{}

// NewTaskContext returns a context in which tasks read the stores of the catalog.
func (c *Catalog) NewTaskContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, catalogKey{}, c)
}

var packTaskKind = task.Register("pack", func(ctx context.Context, _ event.Log, input []byte) ([]byte, error) {
	catalog, isSet := ctx.Value(catalogKey{}).(*Catalog)
	if !isSet {
		return nil, errors.New("the context of the task has no catalog")
	}
	return pack.RunTask(ctx, input, func(source quorum.StreamRange) pack.Stream {
		readBlob := func(hash event.Hash) ([]byte, error) { return catalog.fetchRunBlob(ctx, source.Run, hash) }
		return pack.Stream{
			SegmentCount: source.Length, WrapError: StreamKey{source.Run, source.Name}.WrapError,
			// If a template is lost and the manifest says so, no span has the events of its segments.
			// If it does not, the follower finds that a span is incomplete.
			LoadTemplate: func(_ context.Context, header *segment.Header) (isLost bool, _ error) {
				err := header.LoadTemplate(readBlob)
				if errors.Is(err, quorum.ErrNotFound) {
					return true, nil
				}
				return false, err
			},
			ReadSegments: func(ctx context.Context, from quorum.Position, visit pack.SegmentVisitor) error {
				source.From = from
				return catalog.client.ReadStream(ctx, source, visit)
			},
		}
	})
})

// selectTaskRunner returns nil unless the new segments of manifest are worth packing on other machines.
func (f *Follower) selectTaskRunner(ctx context.Context, manifest *Manifest) pack.TaskRunner {
	var size uint64
	for _, stream := range manifest.Streams {
		size += stream.ByteCount - min(f.pack.GetReadSize(stream.Name), stream.ByteCount)
	}
	if size < f.minDividedSize || task.CountRemoteCores(ctx) == 0 {
		return nil
	}
	return func(ctx context.Context, input []byte) ([]byte, error) {
		return task.Run(f.catalog.NewTaskContext(ctx), &task.Task{Kind: packTaskKind, Input: input})
	}
}

// exportedReads are the events that a task reads. The offsets of Index refer to Content.
type exportedReads struct {
	Run       string
	Scripts   []event.Script
	Processes []ProcessEntry
	Index     pack.Index
	Content   []byte
}

// ExportReads implements dispatch.ExportingLog.
func (r *Recording) ExportReads(ctx context.Context, reads []task.Read) ([]byte, error) {
	if r.HasParts() {
		return nil, errors.New("a combined recording cannot be exported to a task")
	}
	exported, source := exportedReads{Run: r.Runs[0]}, r.pack.Load()
	exported.Index.ClockSamples = map[string][]event.ClockSample{}
	scriptIndexes := map[*event.Script]int{}
	for index, process := range task.SelectProcesses(r, reads) {
		if _, isKnown := scriptIndexes[process.Script]; !isKnown {
			scriptIndexes[process.Script], exported.Scripts = len(exported.Scripts), append(exported.Scripts, *process.Script)
			exported.Index.ClockSamples[process.Script.BootID] = r.ListClockSamples(process.Script.BootID)
		}
		entry := ProcessEntry{
			Name: process.Name, Script: scriptIndexes[process.Script], Number: process.Key.Number, Parent: process.Parent,
			ForkAccess: process.ForkAccess, PID: process.PID, Argv: process.Argv, Recorded: process.Recorded,
			EventCount: process.EventCount, AccessCount: process.AccessCount, WaitStatus: process.WaitStatus,
			Gaps: r.getGapEntries(reads[index].Process),
		}
		blocks, err := r.listBlocks(ctx, source, reads[index].Process)
		if err != nil {
			return nil, err
		}
		blocks = slices.Clone(selectReadBlocks(blocks, reads[index]))
		for blockIndex := range blocks {
			block, offset := &blocks[blockIndex], len(exported.Content)
			if offset+block.Size > maxExportedSize {
				return nil, fmt.Errorf("the events of a task exceed %d bytes", maxExportedSize)
			}
			exported.Content = slices.Grow(exported.Content, block.Size)[:offset+block.Size]
			if err := r.readEncodedBlock(ctx, source, block, exported.Content[offset:]); err != nil {
				return nil, err
			}
			block.Offset = int64(offset)
		}
		exported.Processes, exported.Index.Blocks = append(exported.Processes, entry), append(exported.Index.Blocks, blocks)
	}
	exported.Index.PackSamples()
	return encodeGob(&exported)
}

// selectReadBlocks returns the blocks that OpenEventsAt reads, and the one after LastAccess, which may have its exit.
func selectReadBlocks(blocks []pack.StoredBlock, read task.Read) []pack.StoredBlock {
	findAfter := func(access uint64) int {
		return sort.Search(len(blocks), func(index int) bool { return blocks[index].FirstAccess > access })
	}
	first, end := 0, len(blocks)
	if read.FirstAccess > 1 {
		first = max(findAfter(read.FirstAccess)-1, 0)
	}
	if read.LastAccess > 0 {
		end = min(findAfter(read.LastAccess+1)+1, end)
	}
	if read.FirstAccess == task.NoAccess {
		return nil
	}
	return blocks[min(first, end):end]
}

// importedLog is a Recording that has only some blocks, and no list of blobs.
type importedLog struct {
	*Recording
	blobErr atomic.Pointer[error]
}

// ImportReads is the dispatch.Importer of a result of ExportReads.
func (c *Catalog) ImportReads(content []byte) (_ event.Log, finish func() error, _ error) {
	var exported exportedReads
	if err := decodeGob(content, &exported); err != nil {
		return nil, nil, err
	} else if err := exported.Index.UnpackSamples(); err != nil {
		return nil, nil, err
	}
	isInvalid := func(process ProcessEntry) bool { return uint(process.Script) >= uint(len(exported.Scripts)) }
	if slices.ContainsFunc(exported.Processes, isInvalid) || len(exported.Index.Blocks) != len(exported.Processes) {
		return nil, nil, errors.New("the processes of a task do not match its scripts or its blocks")
	}
	manifest := &Manifest{Runs: []string{exported.Run}, Scripts: exported.Scripts, Processes: exported.Processes}
	found := &resolved{manifest: &sealedManifest{Manifest: manifest}, source: quorumSource{c, manifest}}
	imported := &importedLog{Recording: c.newRecording(found)}
	imported.pack.Store(pack.OpenReader(&exported.Index, bytes.NewReader(exported.Content)))
	return imported, func() error {
		imported.downloads.close()
		if err := imported.blobErr.Load(); err != nil {
			return *err
		} else if imported.hasLackedBlock.Load() {
			return errors.New("the task has read events that it does not list")
		}
		return nil
	}, nil
}

// ReadBlob implements event.Log.
func (l *importedLog) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	content, err := l.source.ReadBlob(ctx, hash)
	if err != nil {
		l.blobErr.Store(new(fmt.Errorf("read blob %s: %w", hash, err)))
	}
	return content, err
}
