package agent

// A stream appends a segment only once each blob that it names is saved and linked under the stream's present name, or has become a gap.
// The link of another stream does not count: it may have been removed or lost with that stream, and a lost spool file never saves its own.

import (
	"context"
	"maps"
	"slices"
	"time"
	"weak"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

// maxKnownBlobCount bounds each map of a linker.
const maxKnownBlobCount = 1 << 16

// linker is the part of a stream that saves blobs.
type linker struct {
	isLinked map[event.Hash]bool
	// sources has the blobs of earlier batches for as long as a cache does, since the spool omits those that were linked.
	sources map[event.Hash]weak.Pointer[blob]
	// savingBlobs are the uploads whose blobs are being saved; blobsSaved then ends that.
	savingBlobs  []*upload
	blobsSaved   chan linkResult
	cancelSaving context.CancelFunc
	// heartbeats ticks while blobs are being saved, and is nil otherwise.
	heartbeats <-chan time.Time
	// restartCount is the writer's at the latest relinkBlobs.
	restartCount int
	// relinking has the blobs of relinkBlobs until they are saved, and is nil otherwise.
	relinking *upload
}

type linkResult struct {
	streamName  string
	blobs, lost []*blob
}

// noteBlobs takes a batch that enters the queue.
func (s *stream) noteBlobs(next *upload) {
	if next.needsNewLinks || len(s.isLinked) >= maxKnownBlobCount {
		clear(s.isLinked)
	}
	if len(s.sources) >= maxKnownBlobCount {
		clear(s.sources)
	}
	for _, b := range next.blobs {
		s.sources[b.hash] = weak.Make(b)
	}
}

// selectUnlinked returns the blobs of next that are neither linked nor lost.
func (s *stream) selectUnlinked(next *upload) (unlinked []*blob) {
	for _, b := range next.blobs {
		if !s.isLinked[b.hash] && !next.isBlobLost[b.hash] {
			unlinked = append(unlinked, b)
		}
	}
	return unlinked
}

// listReferencedBlobs returns the blobs that the loaded segments of a spool file name.
func (s *stream) listReferencedBlobs(spooled *upload) []*blob {
	blobs := map[event.Hash]*blob{}
	for _, encoded := range spooled.segments {
		header, err := segment.DecodeHeader(encoded)
		if err != nil {
			continue // no reader can follow its references either
		}
		for _, summary := range header.Ranges {
			for _, hash := range summary.Blobs {
				blobs[hash] = s.getSource(hash)
			}
		}
	}
	for _, b := range s.spool.listBlobs(spooled.file) {
		blobs[b.hash] = b
	}
	return slices.Collect(maps.Values(blobs))
}

// getSource returns the cached blob with hash, or one without content.
func (s *stream) getSource(hash event.Hash) *blob {
	if b := s.sources[hash].Value(); b != nil {
		return b
	}
	return &blob{hash: hash, isHashOnly: true}
}

// relinkBlobs saves the linked blobs again, since the writer may have resent its stream to stores that have lost them.
func (s *stream) relinkBlobs(ctx context.Context) {
	linked := &upload{}
	if s.relinking != nil {
		linked.blobs = s.relinking.blobs
	}
	for hash := range s.isLinked {
		linked.blobs = append(linked.blobs, s.getSource(hash))
	}
	for _, next := range s.queue {
		if next.file != nil && next.isAppended && next.file.action == spoolSend {
			linked.blobs = append(linked.blobs, s.spool.listBlobs(next.file)...)
		}
	}
	if len(linked.blobs) == 0 {
		return
	}
	s.stopSavingBlobs()
	clear(s.isLinked)
	s.relinking = linked
	s.startSavingBlobs(ctx, []*upload{linked})
}

func (s *stream) startSavingBlobs(ctx context.Context, candidates []*upload) {
	const maxUploadCount = 64
	if s.savingBlobs != nil {
		return
	}
	s.savingBlobs = slices.Clone(candidates[:min(len(candidates), maxUploadCount)])
	s.heartbeats = time.Tick(segment.HeartbeatInterval / 2)
	result := linkResult{streamName: s.name, blobs: s.listUnlinked(s.savingBlobs)}
	saved := make(chan linkResult, 1)
	ctx, cancel := context.WithCancel(ctx)
	s.blobsSaved, s.cancelSaving = saved, cancel
	s.goroutines.Go(func() {
		defer cancel()
		if result.lost = s.saveBlobs(ctx, s.run, result.streamName, result.blobs); ctx.Err() == nil {
			saved <- result
		}
	})
}

// stopSavingBlobs follows the rejection of the stream. The stores delete its links, and with them the blobs, so that upload might never end.
func (s *stream) stopSavingBlobs() {
	if s.savingBlobs != nil {
		s.cancelSaving()
		s.savingBlobs, s.blobsSaved, s.relinking = nil, nil, nil
	}
}

// appendHeartbeat shows that the host is alive while a segment waits for its blobs. Otherwise a seal would take its scripts' tails for lost.
func (s *stream) appendHeartbeat() {
	index := slices.IndexFunc(s.queue, func(next *upload) bool { return !next.isAppended })
	if index < 0 || s.savedLength < s.length || s.queue[index].file != nil && s.queue[index].file.isRecovered { // the scripts of a recovered file may have ended
		return
	}
	heartbeat := &upload{metadata: segment.Metadata{Time: time.Now().UnixNano(), HasBacklog: true}}
	for _, waiting := range s.queue[index:] {
		heartbeat.scripts = append(append(heartbeat.scripts, waiting.scripts...), waiting.spooledScripts...)
	}
	s.encodeUpload(s.run, heartbeat)
	_ = s.appendUpload(heartbeat) // removeSaved handles a failed writer
}

// listUnlinked returns the safest and otherwise the latest copy of each blob that selectUnlinked returns for some of uploads.
func (s *stream) listUnlinked(uploads []*upload) []*blob {
	blobs := map[event.Hash]*blob{}
	for _, next := range uploads {
		for _, b := range s.selectUnlinked(next) {
			if earlier := blobs[b.hash]; earlier == nil || !earlier.isSaferThan(b) {
				blobs[b.hash] = b
			}
		}
	}
	return slices.Collect(maps.Values(blobs))
}

func (s *stream) finishBlobs(result linkResult) {
	uploads := s.savingBlobs
	s.savingBlobs, s.heartbeats, s.relinking = nil, nil, nil
	for _, b := range result.blobs {
		s.isLinked[b.hash] = true
	}
	for _, b := range result.lost {
		delete(s.isLinked, b.hash) // a later upload may have another copy
		for _, next := range uploads {
			if next.isBlobLost == nil {
				next.isBlobLost = map[event.Hash]bool{}
			}
			next.isBlobLost[b.hash] = true
		}
	}
}
