package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

const (
	// A confirmation is late after a round trip and maxConfirmationDelay. The time between segments then grows
	// by as much, up to slowFlushInterval, so that stores that fall behind get fewer and larger segments.
	slowFlushInterval    = 200 * time.Millisecond
	maxConfirmationDelay = 3 * flushInterval / 2
	// maxBatchSize is the uncompressed size at which a batch is flushed early.
	maxBatchSize = 1 << 20
	// maxBatchBlobCount keeps the hashes of a batch within the header that stores index.
	maxBatchBlobCount = 1024
	// clockSampleInterval is the time between two sets of samples in a stream. A new script also gets one.
	clockSampleInterval = 2 * time.Second
	// runLinger is how long after their creation the streams of a run without scripts stay open for the next one. By
	// default each script is a run, and every open run costs memory and a share of each pass. Scripts that
	// share a stream can only expire together, so a name that is used again and again has to get new streams.
	runLinger = 3 * time.Second
	// maxSharingAge is how long after their creation the streams of a run take new scripts while others are running.
	// Without it, a name whose starts always overlap would have one start that never ends.
	maxSharingAge = 10 * time.Minute
)

// run is the scripts of one run on this host that share streams.
type run struct {
	name string
	// events holds the run's events. admissions holds registrations, which
	// must not wait behind a large blob or a spooled backlog.
	events, admissions *stream
	// recovered, unless it is nil, resends the spool of an earlier agent. In events, the
	// heartbeats would also vouch for scripts that a reboot has ended.
	recovered          *stream
	refusals           []*stream // one for each refusal that is not saved
	scripts            map[*script]bool
	hasUnlistedScripts bool              // some script was in no upload of the current event stream
	wasReset           atomic.Bool       // its scripts may have been removed, so a later one must not share their streams
	isDeferred         atomic.Bool       // see backlog.go
	isClosed           bool              // its streams are stopped
	timeoutCount       int               // how often it has lost its slot in the backlog
	precedesScripts    bool              // resumed scripts wait for recovered
	flushContexts      []context.Context // of the flushes that may wait for its streams
	batch              batch
	isPending          bool               // it is in Agent.pendingRuns
	blobs              map[event.Hash]int // indexes in batch.blobs

	lastFlushTime, lastSampleTime, creationTime time.Time
	// clockShift converts this agent's CLOCK_MONOTONIC to that of the scripts, which an agent in another time namespace may have admitted.
	clockShift int64
}

// batch is the content of a run's next segment.
type batch struct {
	processes     []*process      // those that have an encoder
	positions     []ring.Position // of the processes, at the flush
	states        []*stateRecord  // likewise, or nil if unchanged
	lostChildren  []*script
	closingSample *event.ClockSample
	references    []batchedReferences
	blobs         []*blob
	locatedBlobs  []*blob    // those that have or had a location
	checkpointed  []*process // those whose checkpoint is in the batch
	size          int        // of the ranges
	eventSize     int64      // the part of size that is in Agent.openBatchSize
	blobSize      int        // of the blobs that are in memory because of this batch
	startTime     time.Time
	accessTimes   accessTimes
	isUrgent      bool
	needsNewLinks bool
}

var encoderPool = sync.Pool{New: func() any { return new(segment.RangeEncoder) }}

// acceptsScripts reports whether a script that starts at now may share the streams of r.
func (r *run) acceptsScripts(now time.Time) bool {
	return !r.wasReset.Load() && now.Sub(r.creationTime) <= maxSharingAge
}

// getRun returns the run that takes the new scripts of name.
func (a *Agent) getRun(name string) *run {
	r := a.runs[name]
	if r != nil && !r.acceptsScripts(time.Now()) {
		a.retainRun(r)
		r = nil
	}
	if r == nil || len(r.scripts) == 0 && len(r.refusals) == 0 && r.closeIfIdle(time.Now()) {
		r = a.newRun(name, "")
		a.runs[name] = r
	}
	return r
}

// retainRun lets r go on until it is idle, under a key that is no run's name.
func (a *Agent) retainRun(r *run) { a.runs[fmt.Sprintf("\x00%p", r)] = r }

// newRun starts the streams of a run. admissionsName is the firstName of its admissions.
func (a *Agent) newRun(name, admissionsName string) *run {
	r := &run{
		name: name, scripts: map[*script]bool{}, blobs: map[event.Hash]int{},
		lastFlushTime: time.Now(), creationTime: time.Now(),
	}
	onReset := func() {
		r.wasReset.Store(true) // before the stream confirms another registration
		a.submitTask(func() { r.hasUnlistedScripts = true })
	}
	// Its origin is separate: after a reset it names a stream of scripts that move to others, and expire on their own.
	r.admissions = a.startStream(r, &stream{onReset: onReset, isAdmissions: true, firstName: admissionsName})
	r.events = a.startStream(r, &stream{onReset: onReset, admissions: r.admissions})
	return r
}

// startStream completes s, a stream of r, and starts its goroutine.
func (a *Agent) startStream(r *run, s *stream) *stream {
	s.run, s.origin, s.isRunDeferred = r.name, new(atomic.Pointer[string]), &r.isDeferred
	return a.uploader.serveStream(s)
}

func (r *run) listStreams() []*stream {
	streams := append([]*stream{r.events, r.admissions}, r.refusals...)
	if r.recovered != nil {
		streams = append(streams, r.recovered)
	}
	return streams
}

// resendSpoolFile queues a file that an earlier agent wrote.
func (a *Agent) resendSpoolFile(file *spoolFile) {
	a.sendSpoolFile(a.getRun(file.run), a.newRecoveredUpload(file))
}

func (a *Agent) newRecoveredUpload(file *spoolFile) *upload {
	writeTime := time.Now().Add(-max(time.Since(file.writeTime), 0))                    // the clock may have been ahead
	return &upload{file: file, onFinished: []func(bool){a.lease.addUnsaved(writeTime)}} // no store may know its scripts
}

// sendSpoolFile queues an upload that has a file in the stream of r that it belongs to.
func (a *Agent) sendSpoolFile(r *run, spooled *upload) {
	switch {
	case isRefusalStream(spooled.file.origin):
		a.addRefusalStream(r, spooled.file.origin, spooled)
	case !spooled.file.isRecovered:
		r.events.addUpload(spooled)
	default:
		if r.recovered == nil {
			r.recovered = a.startStream(r, &stream{onReset: func() {}})
			a.holdBack(r.recovered, r.admissions)
		}
		r.recovered.addUpload(spooled)
	}
}

// holdBack makes later append nothing until the present uploads of earlier, which may be nil, are saved.
func (a *Agent) holdBack(later, earlier *stream) {
	if earlier == nil {
		return
	}
	later.holdCount.Add(1)
	earlier.callWhenSaved(func() {
		later.holdCount.Add(-1)
		later.wake()
	})
}

func (r *run) removeScript(s *script) {
	if delete(r.scripts, s); len(r.scripts) == 0 {
		r.batch.needsNewLinks = true
	}
}

// addBlob reports whether the batch takes added, and not another copy of the same content.
func (r *run) addBlob(added *blob) (isTaken bool) {
	index, exists := r.blobs[added.hash]
	switch {
	case !exists:
		r.blobs[added.hash], r.batch.blobs = len(r.batch.blobs), append(r.batch.blobs, added)
	case added.isSaferThan(r.batch.blobs[index]):
		r.batch.blobs[index] = added
	default:
		return false
	}
	return true
}

func (r *run) addRange(p *process) {
	const rangeHeaderSize = 64
	p.encoder = encoderPool.Get().(*segment.RangeEncoder)
	p.encoder.Reset(event.ProcessKey{Script: p.script.Script.ID, Number: p.source.Number}, p.position.AccessCount)
	if len(r.batch.processes) == 0 {
		r.batch.startTime = time.Now()
	}
	r.batch.processes = append(r.batch.processes, p)
	r.batch.size += rangeHeaderSize
}

func (r *run) addLostChildren(s *script) {
	s.hasUnsavedCounters, r.batch.isUrgent = true, true
	r.batch.lostChildren = append(r.batch.lostChildren, s)
}

func (b *batch) addEvent(e *event.Event) {
	if e.Kind == event.KindEntry {
		b.accessTimes.addAccess(e.Time)
	}
	b.isUrgent = b.isUrgent || isUrgent(e)
}

func (b *batch) isFull() bool { return b.size >= maxBatchSize || len(b.blobs) >= maxBatchBlobCount }

func (a *Agent) markPending(r *run) {
	if !r.isPending {
		r.isPending, a.pendingRuns = true, append(a.pendingRuns, r)
	}
}

// flushDueRuns flushes every batch, except those that may wait while their stores are slow.
func (a *Agent) flushDueRuns() {
	now, roundTrip := time.Now(), time.Duration(a.clocks.quorumRoundTrip.Load())
	a.pendingSize = 0
	a.pendingRuns = slices.DeleteFunc(a.pendingRuns, func(r *run) bool {
		switch {
		case len(r.batch.processes) == 0 && !r.batch.isUrgent:
		case r.batch.isUrgent, now.Sub(r.batch.startTime) >= getHoldTime(r.events.getUnsavedAge(now), roundTrip):
			a.flushRun(r)
		default:
			return false
		}
		r.isPending = false
		return true
	})
}

// getHoldTime returns how long a batch waits for more events. What waits is lost with the host, so a distant store is no reason.
func getHoldTime(unsavedAge, roundTrip time.Duration) time.Duration {
	return min(unsavedAge-roundTrip-maxConfirmationDelay, slowFlushInterval-flushInterval)
}

func (a *Agent) writeHeartbeats(now time.Time) {
	for _, r := range a.runs {
		if now.Sub(r.lastFlushTime) >= segment.HeartbeatInterval-flushInterval && r.needsHeartbeats() && r.events.isIdle() {
			a.flushRun(r)
		}
	}
}

// needsHeartbeats reports whether a process of r has an End that has not entered a batch. A script stays in r.scripts
// until a pass after its End is saved, and a heartbeat in between would outdate the run's final recording.
func (r *run) needsHeartbeats() bool {
	for s := range r.scripts {
		for _, p := range s.processes {
			if !p.hasEnded() {
				return true
			}
		}
	}
	return false
}

// removeIdleRuns closes the streams of the runs that have ended on this host.
func (a *Agent) removeIdleRuns(now time.Time) {
	maps.DeleteFunc(a.runs, func(_ string, r *run) bool { return r.closeIfIdle(now) })
}

func (r *run) closeIfIdle(now time.Time) (isClosed bool) {
	r.closeSavedRefusals()
	if len(r.scripts) != 0 || r.isPending || now.Sub(r.creationTime) <= runLinger || !r.isSaved() {
		return false
	}
	r.close()
	return true
}

func (r *run) close() {
	r.isClosed = true
	for _, s := range r.listStreams() {
		s.stop()
	}
}

// flushRun hands the run's batch, which is a heartbeat if it is empty, to its event stream.
func (a *Agent) flushRun(r *run) {
	flushed, now := r.batch, time.Now()
	r.batch, r.lastFlushTime = batch{}, now
	clear(r.blobs)
	a.openBatchSize -= flushed.eventSize
	next := &upload{blobs: flushed.blobs, needsNewLinks: flushed.needsNewLinks, memorySize: flushed.size + flushed.blobSize, blobSize: flushed.blobSize, accessTimes: flushed.accessTimes}
	a.clocks.correctForSuspension(readBootTime())
	if r.hasUnlistedScripts || now.Sub(r.lastSampleTime) >= clockSampleInterval || a.clocks.wasSlewedSince(r.lastSampleTime) {
		next.metadata.ClockSamples, r.lastSampleTime = a.clocks.getSamples(), now
	}
	if flushed.closingSample != nil {
		next.metadata.ClockSamples = append(next.metadata.ClockSamples, *flushed.closingSample)
	}
	for index := range next.metadata.ClockSamples {
		sample := &next.metadata.ClockSamples[index]
		if sample.Monotonic += r.clockShift; sample.Reference != "" {
			sample.Offset -= r.clockShift
		}
	}
	if r.hasUnlistedScripts { // a heartbeat covers only the scripts that its stream has registered
		for s := range r.scripts {
			if s.pending == nil {
				next.scripts = append(next.scripts, &s.Script)
			}
		}
		r.hasUnlistedScripts = false
	}
	for _, s := range flushed.lostChildren {
		next.scripts = append(next.scripts, &s.Script)
		next.metadata.LostChildren = append(next.metadata.LostChildren, segment.LostChildren{Script: s.Script.ID, Count: s.counters.LostProcessCount})
	}
	flushed.positions = make([]ring.Position, len(flushed.processes))
	for index, p := range flushed.processes {
		a.metrics.countRange(p.encoder.GetSummary())
		flushed.states = append(flushed.states, p.takeStateRecord())
		next.ranges, flushed.positions[index] = append(next.ranges, p.encoder), p.position
		next.scripts, p.encoder = append(next.scripts, &p.script.Script), nil
	}
	next.onDurable = func() {
		a.durableMutex.Lock()
		defer a.durableMutex.Unlock()
		a.durableBatches = append(a.durableBatches, &flushed)
	}
	for _, block := range flushed.locatedBlobs {
		next.onFinished = append(next.onFinished, func(bool) { block.location.source.removeUnsavedBlock(block, a.uploader.spool) })
	}
	r.events.addUpload(next)
}

func (a *Agent) releaseDurableBatches() {
	a.durableMutex.Lock()
	batches := a.durableBatches
	a.durableBatches = nil
	a.durableMutex.Unlock()
	for _, durable := range batches {
		releaseBatch(durable)
		for _, references := range durable.references {
			a.releaseReferences(references)
		}
	}
}

// releaseBatch frees the ring chunks of a batch that is durable.
func releaseBatch(durable *batch) {
	for index, p := range durable.processes {
		if p.script.processes[p.source] == nil {
			continue // the script was refused, and its ring is gone
		}
		if record := durable.states[index]; record != nil {
			p.script.saveStateRecord(record)
		}
		if p.source.Release(durable.positions[index]); p.source.IsReleased() {
			delete(p.script.processes, p.source)
		}
	}
	for _, p := range durable.checkpointed {
		if p.script.processes != nil && p.checkpoint.dueTime.IsZero() { // otherwise another overflow has followed
			p.script.reader.SetCheckpointDue(p.source.Number, false)
		}
	}
	for _, s := range durable.lostChildren {
		s.hasUnsavedCounters = false
	}
}
