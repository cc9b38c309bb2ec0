package export

// A blob may hold more than the events show: a checkpoint is all of a process's memory, and release 0.3.0 saved
// whole blocks of a large file, with bytes that no script had read.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"reprise/internal/base/parallel"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// Unsearched names the processes of which an export has data that is in no payload, and so is not searched for secrets.
type Unsearched struct {
	// CheckpointedProcesses have their whole memory in the file.
	CheckpointedProcesses []string `json:"checkpointed_processes,omitempty"`
	// ProcessesWithUnreadBytes read a part of a large file, and the export has further bytes of it.
	ProcessesWithUnreadBytes []string `json:"processes_with_unread_bytes,omitempty"`
}

// blobUsage is how some events use one blob.
type blobUsage struct {
	isWhole bool
	extents []event.Extent
	readers map[event.ProcessKey]bool
	// trimmedHash is that of the result of trimContent, or zero if that is the whole blob.
	trimmedHash event.Hash
}

func (u *blobUsage) addExtent(added event.Extent) {
	if len(u.extents) != 0 {
		if last := &u.extents[len(u.extents)-1]; last.Offset <= added.Offset && added.Offset <= last.Offset+last.Size {
			last.Size = max(last.Size, added.Offset+added.Size-last.Offset)
			return
		}
	}
	u.extents = append(u.extents, added)
}

// trimContent returns content up to the end of the last extent, with zeros outside the extents.
func (u *blobUsage) trimContent(content []byte) []byte {
	trimmed, size := make([]byte, len(content)), 0
	for _, extent := range u.extents {
		start, end := min(int(extent.Offset), len(content)), min(int(extent.Offset)+int(extent.Size), len(content))
		copy(trimmed[start:], content[start:end])
		size = max(size, end)
	}
	return trimmed[:size]
}

// readConcurrency bounds the streams or blobs that are read at once.
const readConcurrency = 32

// usageScan is how the events of some scripts use blobs.
type usageScan struct {
	blobs          map[event.Hash]*blobUsage
	isCheckpointed map[event.ProcessKey]bool
}

// scanUsage reads the streams with streamIndexes, and the blocks that the selected scripts refer to.
func scanUsage(ctx context.Context, content *recording.Content, streamIndexes []int, isSelected func(event.ScriptID) bool) (*usageScan, error) {
	scan := &usageScan{blobs: map[event.Hash]*blobUsage{}, isCheckpointed: map[event.ProcessKey]bool{}}
	hasBlobs := func(summary *segment.Range) bool { return len(summary.Blobs) != 0 && isSelected(summary.Key.Script) }
	var mutex sync.Mutex
	err := parallel.RunWithLimit(ctx, len(streamIndexes), readConcurrency, func(ctx context.Context, position int) error {
		decoder := rangeDecoder{content: content}
		err := content.ReadStream(ctx, streamIndexes[position], func(stored quorum.Segment, _ quorum.Position) error {
			_, err := decoder.visitRanges(ctx, stored, hasBlobs, func(summary *segment.Range, events []event.Event) {
				mutex.Lock()
				defer mutex.Unlock()
				scan.addRange(summary, events)
			})
			return err
		})
		if err != nil {
			return content.Manifest.Streams[streamIndexes[position]].WrapError(err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	hashes := slices.Collect(maps.Keys(scan.blobs))
	return scan, parallel.RunWithLimit(ctx, len(hashes), readConcurrency, func(ctx context.Context, index int) error {
		const maxBlockSize = 1 << 20
		hash, usage := hashes[index], scan.blobs[hashes[index]]
		if usage.isWhole || !content.HasBlob(hash) || slices.Contains(usage.extents, event.Extent{Blob: hash, Size: maxBlockSize}) {
			return nil
		}
		block, err := content.ReadBlob(ctx, hash)
		if err != nil {
			return fmt.Errorf("read blob %s: %w", hash, err)
		}
		if trimmed := usage.trimContent(block); !bytes.Equal(trimmed, block) {
			usage.trimmedHash = sha256.Sum256(trimmed)
		}
		return nil
	})
}

func (s *usageScan) addRange(summary *segment.Range, events []event.Event) {
	for index := range events {
		for role, content := range events[index].Buffers.All() {
			if role&event.RoleReference == 0 {
				continue
			}
			if events[index].Call == event.CallCheckpoint {
				s.isCheckpointed[summary.Key] = true
			}
			reference := event.Reference(content)
			if !reference.HasPieces() {
				s.getUsage(event.Hash(reference)).isWhole = true
			}
			for extent := range reference.ListExtents {
				usage := s.getUsage(extent.Blob)
				usage.addExtent(extent)
				usage.readers[summary.Key] = true
			}
		}
	}
}

func (s *usageScan) getUsage(hash event.Hash) *blobUsage {
	if s.blobs[hash] == nil {
		s.blobs[hash] = &blobUsage{readers: map[event.ProcessKey]bool{}}
	}
	return s.blobs[hash]
}

// getTrimmedHash returns the hash of a blob without its unread bytes.
func (s *usageScan) getTrimmedHash(hash event.Hash) event.Hash {
	if usage := s.blobs[hash]; usage != nil && usage.trimmedHash != (event.Hash{}) {
		return usage.trimmedHash
	}
	return hash
}

func findUnsearched(ctx context.Context, content *recording.Content) (found Unsearched, err error) {
	streamIndexes := make([]int, len(content.Manifest.Streams))
	for index := range streamIndexes {
		streamIndexes[index] = index
	}
	scan, err := scanUsage(ctx, content, streamIndexes, func(event.ScriptID) bool { return true })
	if err != nil {
		return found, err
	}
	hasUnreadBytes := map[event.ProcessKey]bool{}
	for hash, usage := range scan.blobs {
		for reader := range usage.readers {
			hasUnreadBytes[reader] = hasUnreadBytes[reader] || scan.getTrimmedHash(hash) != hash
		}
	}
	for _, process := range content.ListProcesses() {
		if scan.isCheckpointed[process.Key] {
			found.CheckpointedProcesses = append(found.CheckpointedProcesses, process.Name)
		}
		if hasUnreadBytes[process.Key] {
			found.ProcessesWithUnreadBytes = append(found.ProcessesWithUnreadBytes, process.Name)
		}
	}
	return found, nil
}

// rangeDecoder decodes the consecutive segments of one stream.
type rangeDecoder struct {
	content *recording.Content
	decoder segment.Decoder
	chain   segment.Chain
}

// visitRanges passes the selected ranges of stored that have events to visit. The header is valid until the next call.
func (d *rangeDecoder) visitRanges(ctx context.Context, stored quorum.Segment, isSelected func(*segment.Range) bool,
	visit func(*segment.Range, []event.Event)) (*segment.Header, error) {
	d.decoder.Reset()
	header, body, err := d.decoder.DecodeEntry(&d.chain, stored.Metadata, stored.Data)
	if err != nil || !header.IsChained() && !slices.ContainsFunc(header.Ranges, func(summary segment.Range) bool { return isSelected(&summary) }) {
		return header, err
	}
	if isLost, err := d.content.Manifest.LoadTemplate(ctx, header, d.content.ReadBlob); isLost || err != nil {
		return header, err
	}
	events, err := d.decoder.DecodeBody(header, body)
	if err != nil {
		return nil, err
	}
	for index := range header.Ranges {
		summary := &header.Ranges[index]
		if isSelected(summary) && summary.EventCount > 0 {
			visit(summary, events[:summary.EventCount])
		}
		events = events[summary.EventCount:]
	}
	return header, nil
}
