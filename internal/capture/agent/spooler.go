package agent

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/model/event"
)

const (
	// spoolDelay is how long an upload may stay unsaved before it is spooled, which frees
	// its ring chunks. Stores that are briefly slow thus cost the host no disk writes.
	// shortSpoolDelay applies while waiting is futile or would cause an overflow.
	spoolDelay      = 2 * time.Second
	shortSpoolDelay = 250 * time.Millisecond
	// maxSpoolFileSize is the size of segments at which a spool file is full.
	maxSpoolFileSize = 4 << 20
)

// spooler is the part of a stream that moves late uploads from memory to the spool.
type spooler struct {
	spooling       []*upload // being written, until spoolResults has the file or nil
	spoolResults   chan *spoolFile
	nextSpoolTime  time.Time // after a failure
	isPressed      atomic.Bool
	originActions  map[string]spoolAction // since the writer was opened
	isNearOverflow atomic.Bool
	isAwaitingRoom bool        // nextSpoolTime was set for lack of room for blocks
	hasTransfer    atomic.Bool // a script of the run is reading a large file
}

// setPressure selects shortSpoolDelay or spoolDelay. Any goroutine may call it.
func (s *stream) setPressure(isPressed bool) {
	if s.isPressed.Swap(isPressed) != isPressed {
		s.wake()
	}
}

func (s *stream) getSpoolDelay() time.Duration {
	switch {
	case isRefusalStream(s.name):
		return 0 // after a power loss, nothing else would show that the script ran
	case s.isPressed.Load() && s.hasTransfer.Load():
		return 0 // the blocks of a large file may take seconds to save, and sending it fills a ring within shortSpoolDelay
	case s.isPressed.Load():
		return shortSpoolDelay
	default:
		return spoolDelay
	}
}

// startSpoolingIfDue returns, if it is too early, when to call it again.
func (s *stream) startSpoolingIfDue() (dueTime time.Time, isPending bool) {
	first := len(s.queue)
	for first > 0 && s.queue[first-1].file == nil {
		first--
	}
	if s.isAdmissions || s.spooling != nil || first == len(s.queue) {
		return time.Time{}, false
	}
	if s.isAwaitingRoom && s.isNearOverflow.Load() {
		s.nextSpoolTime = time.Time{}
	}
	if dueTime = s.queue[first].creationTime.Add(s.getSpoolDelay()); dueTime.Before(s.nextSpoolTime) {
		dueTime = s.nextSpoolTime
	}
	if time.Until(dueTime) > 0 {
		return dueTime, true
	}
	content, isListed, size := spoolContent{Run: s.run}, map[*event.Script]bool{}, 0
	for _, next := range s.queue[first:] {
		s.spooling = append(s.spooling, next)
		content.Time, content.segments = next.metadata.Time, append(content.segments, next.segments...)
		for _, script := range next.scripts {
			if !isListed[script] {
				isListed[script], content.Scripts = true, append(content.Scripts, script)
			}
		}
		if size += next.getSegmentSize(); size >= maxSpoolFileSize {
			break
		}
	}
	if origin := s.origin.Load(); origin != nil {
		content.Origin, content.OwnerPrefix = *origin, s.stores.GetOwnerPrefix()
		content.Epochs, content.HasUnsavedRegistration = s.stores.GetEpochs(), s.admissions != nil && !s.admissions.isIdle()
	}
	blobs := s.listUnlinked(s.spooling)
	if s.isAwaitingRoom = !s.fitBlocks(blobs); s.isAwaitingRoom {
		s.spooling, s.nextSpoolTime = nil, time.Now().Add(shortSpoolDelay)
		return s.nextSpoolTime, true
	}
	s.goroutines.Go(func() { s.spoolResults <- s.spool.writeFile(&content, blobs) })
	return time.Time{}, false
}

// fitBlocks reports whether blobs may be spooled. Without room for their blocks, the events stay in the ring. Only if that is about to
// overflow, which is a certain loss, it replaces each block by its location, which is one if the file changes.
func (s *stream) fitBlocks(blobs []*blob) bool {
	hasOneCopy := func(b *blob) bool { return b.location == nil || b.content == nil }
	if s.spool.hasRoomForBlocks(s.spool.measureMissing(slices.DeleteFunc(slices.Clone(blobs), hasOneCopy))) {
		return true
	}
	if !s.isNearOverflow.Load() {
		return false
	}
	for index, b := range blobs {
		if !hasOneCopy(b) {
			blobs[index] = b.omitContent()
		}
	}
	return true
}

// finishSpooling replaces the uploads that file holds, and that are still unsaved, by one.
func (s *stream) finishSpooling(file *spoolFile) {
	written := s.spooling
	s.spooling = nil
	if file == nil {
		s.nextSpoolTime = time.Now().Add(shortSpoolDelay)
		return
	}
	end := slices.Index(s.queue, written[len(written)-1]) + 1
	if end == 0 {
		s.spool.removeFile(file)
		return
	}
	start, last := max(0, end-len(written)), s.queue[end-1]
	merged := &upload{file: file, blobs: s.spool.listBlobs(file), isAppended: last.isAppended, endLength: last.endLength}
	for _, spooled := range written {
		if spooled.isAppended {
			merged.appendedCount += len(spooled.segments)
		}
	}
	isListed := map[*event.Script]bool{}
	for _, spooled := range s.queue[start:end] {
		merged.batchCount += spooled.batchCount
		for _, script := range spooled.scripts {
			if !isListed[script] {
				// The copy lets the rest of an ended script be freed.
				isListed[script], merged.spooledScripts = true, append(merged.spooledScripts, new(*script))
			}
		}
		merged.accessTimes = append(merged.accessTimes, spooled.accessTimes.mergeIntoOldest()...).mergeIntoOldest()
		merged.onFinished = append(merged.onFinished, spooled.onFinished...)
		s.markDurable(spooled)
	}
	if s.lease != nil {
		merged.onFinished = append(merged.onFinished, s.lease.addSpooled(s.queue[start].creationTime))
	}
	s.queue = slices.Replace(s.queue, start, end, merged)
}

// loadUpload reads the segments of a spooled upload. It leaves it empty if the file is damaged or gone.
func (s *stream) loadUpload(ctx context.Context, spooled *upload) {
	if spooled.isDamaged { // it still has what was intact
		return
	}
	content := s.spool.readFile(ctx, spooled.file)
	if spooled.isDamaged = content == nil || len(content.segments) != content.SegmentCount; content != nil {
		spooled.metadata.Time, spooled.scripts, spooled.segments = content.Time, content.Scripts, content.segments
	}
	spooled.blobs = s.listReferencedBlobs(spooled)
}
