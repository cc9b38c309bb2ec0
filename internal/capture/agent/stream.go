package agent

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"reprise/internal/base/retry"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// maxUnsavedSize bounds what a stream has in flight to the stores.
	maxUnsavedSize = 4 << 20
	// uploadOverhead is about the memory of an upload besides its segment and blobs.
	uploadOverhead = 1 << 10
)

// stream saves uploads, in order, to one stream of a run. Its goroutine owns everything
// from queue on, and never waits for a store or, except to read it, for the spool.
//
// Streams have random names, except those of refusals, and are never resumed. A new stream repeats the registrations
// and whatever was not known to be saved, and sealing removes the overlap. No state of a
// lost or old spool can therefore conflict with what the stores hold.
type stream struct {
	*uploader
	run string
	// onReset is called when registrations that the stream was given may be missing from the run.
	onReset func()
	// origin is the spoolContent.Origin of the next file. registerScript also sets that of the events.
	origin *atomic.Pointer[string]
	// isAdmissions says that it has only registrations. They are never spooled, since the ring directory has them.
	isAdmissions bool
	// admissions is that stream of its run if this one has the events, and otherwise nil.
	admissions *stream
	// isRunDeferred is the isDeferred of its run, or nil for a refusal.
	isRunDeferred *atomic.Bool
	// firstName is the name of its first writer's stream. serveStream chooses it if it is empty.
	firstName string
	// holdCount is the number of calls of holdBack that still apply. Events that overtook an earlier agent's spool
	// would make a seal take the spooled ones for lost.
	holdCount  atomic.Int32
	stop       context.CancelFunc
	memorySize atomic.Int64 // of the uploads that are not spooled
	// ownVolatileCount is its part of uploader.volatileCount.
	ownVolatileCount atomic.Int64
	wakeup           chan struct{}
	done             chan struct{} // closed when its goroutine has ended

	mutex                  sync.Mutex
	incoming               []*upload
	addedCount, savedCount int
	waiters                []savedWaiter
	waitStartTime          time.Time // the creationTime of the oldest upload that is not saved, or zero if that is spooled

	queue               []*upload // not yet saved
	writer              *quorum.StreamWriter
	name                string                // of the writer's stream
	length, savedLength uint64                // of the writer's stream
	chain               *segment.ChainEncoder // of the writer's stream, or nil
	largeLength         uint64                // the length before the latest segment that was too large to chain
	registered          map[event.ScriptID]bool
	failover            failoverTimer
	linker
	spooler
}

type savedWaiter struct {
	count   int
	onSaved func()
}

// serveStream completes s and starts its goroutine.
func (u *uploader) serveStream(s *stream) *stream {
	ctx, cancel := context.WithCancel(u.ctx)
	s.uploader, s.stop, s.wakeup = u, cancel, make(chan struct{}, 1)
	s.spoolResults, s.done = make(chan *spoolFile, 1), make(chan struct{})
	s.sources = map[event.Hash]weak.Pointer[blob]{}
	s.openWriter(s.firstName)
	s.firstName = s.name
	u.goroutines.Go(func() { s.serve(ctx) })
	return s
}

// addUpload never blocks. The caller bounds memorySize.
func (s *stream) addUpload(added *upload) {
	added.creationTime, added.batchCount = time.Now(), 1
	added.metadata.Time = cmp.Or(added.metadata.Time, added.creationTime.UnixNano())
	if added.file == nil && !s.isAdmissions {
		s.volatileCount.Add(1)
		s.ownVolatileCount.Add(1)
		s.addMemory(added.memorySize)
	}
	s.mutex.Lock()
	s.incoming = append(s.incoming, added)
	if s.addedCount++; s.addedCount == s.savedCount+1 {
		s.waitStartTime = added.creationTime
	}
	s.mutex.Unlock()
	s.wake()
}

func (s *stream) wake() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *stream) addMemory(size int) {
	s.memorySize.Add(int64(size))
	s.uploader.memorySize.Add(int64(size))
}

func (s *stream) isDeferred() bool { return s.isRunDeferred != nil && s.isRunDeferred.Load() }

func (s *stream) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addedCount == s.savedCount
}

// getUnsavedAge returns how long the oldest upload has awaited its confirmation, or 0.
func (s *stream) getUnsavedAge(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.addedCount == s.savedCount {
		return 0
	}
	return now.Sub(s.waitStartTime)
}

// notifyWhenSaved returns a channel that is closed once all uploads so far are saved.
func (s *stream) notifyWhenSaved() <-chan struct{} {
	saved := make(chan struct{})
	s.callWhenSaved(func() { close(saved) })
	return saved
}

// callWhenSaved calls onSaved, which must not block, once all uploads so far are saved.
func (s *stream) callWhenSaved(onSaved func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.savedCount == s.addedCount {
		onSaved()
	} else {
		s.waiters = append(s.waiters, savedWaiter{s.addedCount, onSaved})
	}
}

func (s *stream) serve(ctx context.Context) {
	defer close(s.done)
	defer func() { s.writer.Close() }()
	defer s.releaseChain()
	spoolTimer, spoolTime := time.NewTimer(0), time.Time{}
	failoverTicks := time.Tick(quorum.FailoverCheckInterval)
	for {
		var failoverChecks <-chan time.Time
		if len(s.queue) != 0 && !s.isDeferred() {
			failoverChecks = failoverTicks
		}
		select {
		case <-failoverChecks:
		case <-ctx.Done():
			if s.spooling != nil { // the file is removed if its uploads have been saved meanwhile
				s.finishSpooling(<-s.spoolResults)
			}
			return
		case <-s.wakeup:
			s.encodeIncoming(ctx)
		case <-s.writer.GetNotifications():
		case result := <-s.blobsSaved:
			s.finishBlobs(result)
		case <-s.heartbeats:
			s.appendHeartbeat()
		case file := <-s.spoolResults:
			s.finishSpooling(file)
		case <-spoolTimer.C:
			spoolTime = time.Time{}
		}
		s.removeSaved(ctx)
		if s.appendUploads(ctx); len(s.queue) != 0 && s.queue[0].isAppended && s.queue[0].endLength <= s.savedLength {
			s.wake() // it has no segment, so no confirmation follows
		}
		// The timer stays set while uploads are saved in time, and then fires once for nothing.
		if dueTime, isPending := s.startSpoolingIfDue(); isPending && (spoolTime.IsZero() || dueTime.Before(spoolTime)) {
			spoolTime = dueTime
			spoolTimer.Reset(time.Until(dueTime))
		}
	}
}

// encodeIncoming takes one upload, so that confirmations are handled between two.
func (s *stream) encodeIncoming(ctx context.Context) {
	s.mutex.Lock()
	if len(s.incoming) == 0 || s.incoming[0].file != nil && s.isDeferred() { // isSkipped would poll the stores
		s.mutex.Unlock()
		return
	}
	next := s.incoming[0]
	s.incoming[0], s.incoming = nil, s.incoming[1:]
	hasMore := len(s.incoming) != 0
	s.mutex.Unlock()
	s.reloadUpload(ctx, next)
	switch s.encodeUpload(s.run, next); {
	case s.isAdmissions:
	case next.file == nil:
		encodedSize := uploadOverhead + next.blobSize + next.getSegmentSize()
		s.addMemory(encodedSize - next.memorySize)
		next.memorySize = encodedSize
		s.addTemplate(next)
		s.noteBlobs(next)
		next.isAppended = next.isFromEarlierAgent && s.isRefusalRemoved(ctx)
	case next.file.isRecovered || !next.file.hasUnsavedRegistration: // any other is sent whatever the stores answer
		next.isAppended = s.isSkipped(ctx, next.file)
	}
	s.queue = append(s.queue, next)
	if hasMore {
		s.wake()
	}
}

// saveWitness makes the loss of the group of writer detectable. It retries until ctx ends, and the stores then save one after the seal.
func (u *uploader) saveWitness(ctx context.Context, writer *quorum.StreamWriter) {
	for errors.Is(writer.SaveWitness(u.ctx), quorum.ErrNoQuorum) {
		if retry.SleepFor(ctx, retry.MaxDelay) != nil {
			return
		}
	}
}

// openWriter takes the name of a stream that no store has, or "" for a new one.
func (s *stream) openWriter(name string) {
	if !isRefusalStream(s.name) {
		s.name = cmp.Or(name, s.newStreamName())
	}
	openStream := s.stores.OpenUniqueStream
	if s.isAdmissions || isRefusalStream(s.name) {
		openStream = s.stores.OpenRegistrationStream
	}
	writer, err := openStream(s.run, s.name)
	if err != nil {
		panic(err) // validateRun has accepted the run's name
	}
	s.releaseChain()
	s.originActions, s.restartCount = map[string]spoolAction{}, 0
	s.writer, s.registered, s.isLinked = writer, map[event.ScriptID]bool{}, map[event.Hash]bool{}
}

// appendUploads sends the queue up to the first upload whose blobs are not saved.
func (s *stream) appendUploads(ctx context.Context) {
	if s.isDeferred() {
		return
	}
	for index, next := range s.queue {
		if next.isAppended && next.file != nil {
			return // the writer's copy is not in memorySize, so only one spool file is in flight
		}
		if next.isAppended {
			continue
		}
		if s.holdCount.Load() > 0 {
			if s.heartbeats == nil {
				s.heartbeats = time.Tick(segment.HeartbeatInterval / 2)
			}
			return
		}
		if s.savingBlobs == nil {
			s.heartbeats = nil
		}
		if s.writer.GetUnsavedBytes() >= maxUnsavedSize {
			return
		}
		if next.file != nil && len(s.selectUnlinked(next)) == 0 {
			if s.loadUpload(ctx, next); ctx.Err() != nil {
				return
			}
		}
		if len(s.selectUnlinked(next)) != 0 {
			s.startSavingBlobs(ctx, s.queue[index:])
			next.unloadFile()
			return
		}
		if s.appendUpload(next) != nil {
			s.wake() // removeSaved replaces the writer
			return
		}
		if next.file != nil {
			return
		}
	}
}

func (s *stream) appendUpload(next *upload) error {
	const maxRegisteredCount = 1 << 14
	if len(s.registered) > maxRegisteredCount+len(next.scripts) {
		clear(s.registered)
	}
	var segments [][]byte
	for _, script := range next.scripts {
		if !s.registered[script.ID] {
			s.registered[script.ID] = true
			encoded, err := segment.Encode(&segment.Metadata{Time: next.metadata.Time, Scripts: []event.Script{*script}}, nil)
			if err != nil {
				s.logger.Error("cannot encode a registration", "run", s.run, "error", err)
				continue
			}
			segments = append(segments, encoded)
		}
	}
	for _, encoded := range append(segments, next.segments[min(next.appendedCount, len(next.segments)):]...) {
		if len(next.isBlobLost) != 0 {
			var err error
			if encoded, err = markLostBlobs(encoded, next.isBlobLost); err != nil {
				s.logger.Error("cannot rewrite a segment; its run will show a gap", "run", s.run, "error", err)
				continue
			}
		}
		entry := s.encodeEntry(encoded, next.template)
		end, err := s.writer.Append(entry)
		if err != nil {
			s.releaseChain()
			return err
		}
		s.length = end.Length
		s.metrics.segmentBytes.Add(float64(len(entry.Metadata) + len(entry.Data)))
	}
	next.isAppended, next.endLength = true, s.length
	next.unloadFile()
	return nil
}

// removeSaved drops the saved prefix of the queue, and replaces a writer that has failed.
func (s *stream) removeSaved(ctx context.Context) {
	saved, err := s.writer.GetSaved()
	if count := s.writer.GetRestartCount(); err == nil && count != s.restartCount {
		s.restartCount = count
		s.relinkBlobs(ctx)
	}
	if s.relinking != nil { // an upload is saved only with its blobs
		saved.Length = s.savedLength
	}
	if writer := s.writer; s.savedLength == 0 && saved.Length > 0 && (s.isAdmissions || isRefusalStream(s.name)) && len(s.stores.GetStoreNames()) > quorum.GroupSize {
		s.goroutines.Go(func() { s.saveWitness(ctx, writer) })
	}
	if isRefusalStream(s.name) && errors.Is(err, quorum.ErrRemoved) { // its one segment was saved earlier
		saved.Length, err = 1, nil
	}
	s.savedLength = saved.Length
	for len(s.queue) != 0 && s.queue[0].isAppended && s.queue[0].endLength <= saved.Length {
		s.finishUpload(s.queue[0])
		s.queue[0], s.queue = nil, s.queue[1:]
	}
	switch {
	case err != nil:
		s.logger.Warn("the stores rejected a stream; continuing in a new one", "run", s.run, "error", err)
	case s.failover.isDue(s.writer.NeedsFailover(), time.Now()): // a refusal's stream keeps its name
		s.logger.Warn("a group of stores is down or full; continuing in a new stream in another", "run", s.run)
		s.writer.Close()
	default:
		return
	}
	s.onReset()
	s.stopSavingBlobs()
	if err != nil && saved.Length == 0 {
		_ = retry.SleepFor(ctx, time.Second) // the new one will probably be rejected too
	}
	s.openWriter("")
	s.length, s.savedLength, s.largeLength = 0, 0, 0
	for _, unsaved := range s.queue {
		unsaved.isAppended, unsaved.appendedCount, unsaved.endLength = unsaved.file != nil && s.isSkipped(ctx, unsaved.file), 0, 0
	}
	s.wake()
}

func (s *stream) finishUpload(saved *upload) {
	switch {
	case s.isAdmissions:
	case saved.file == nil:
		s.markDurable(saved)
	case saved.file.action == spoolHold:
		s.spool.holdFile(saved.file)
	default:
		s.spool.removeFile(saved.file)
	}
	s.failover = failoverTimer{}
	for _, onFinished := range saved.onFinished {
		onFinished(!saved.isDamaged)
	}
	// The earlier origin may have been removed. What was saved since then has its own fate: it can be pinned, or removed again.
	if origin := s.origin.Load(); origin == nil || *origin != s.name && (s.isAdmissions || saved.endLength > 0) {
		s.origin.Store(new(s.name))
	}
	s.metrics.saveDelay.observeAccesses(saved.accessTimes, ring.GetMonotonicTime())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.savedCount += saved.batchCount; len(s.queue) > 1 {
		s.waitStartTime = s.queue[1].creationTime
	} else if len(s.incoming) != 0 {
		s.waitStartTime = s.incoming[0].creationTime
	}
	for len(s.waiters) != 0 && s.waiters[0].count <= s.savedCount {
		s.waiters[0].onSaved()
		s.waiters = s.waiters[1:]
	}
}

func (s *stream) markDurable(durable *upload) {
	s.addMemory(-durable.memorySize)
	if durable.onDurable != nil {
		durable.onDurable()
	}
	s.volatileCount.Add(-1)
	s.ownVolatileCount.Add(-1)
}
