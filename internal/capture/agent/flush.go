package agent

import (
	"context"
	"slices"
	"time"

	"reprise/internal/base/glob"
	"reprise/internal/base/retry"
)

// flushRequest waits for a pass that leaves nothing of some runs in the rings.
type flushRequest struct {
	ctx     context.Context
	pattern string
	pass    uint64 // the last one that started before the request
	saved   chan []flushedStream
}

// flushRuns returns once all that the matching runs have done on this host is saved.
// It calls onProgress for each flushProgressInterval in which a part of that was uploaded, since a large file can take minutes.
func (a *Agent) flushRuns(ctx context.Context, pattern string, onProgress func()) error {
	for index := range a.refusalDirectories {
		for a.collectRefusals(&a.refusalDirectories[index]) {
			if retry.SleepFor(ctx, retry.MaxDelay) != nil {
				return ctx.Err()
			}
		}
	}
	request := &flushRequest{ctx: ctx, pattern: pattern, saved: make(chan []flushedStream, 1)}
	a.submitTask(func() {
		request.pass = a.pass
		a.flushRequests = append(a.flushRequests, request)
	})
	var streams []flushedStream
	select {
	case streams = <-request.saved:
	case <-ctx.Done():
	}
	for _, flushed := range streams {
		flushed.waitUntilSaved(ctx, onProgress)
	}
	if a.clocks.hasQuorum.Load() {
		a.lease.waitForRenewal(ctx)
	}
	return ctx.Err()
}

const flushProgressInterval = time.Second

type flushedStream struct {
	saved         <-chan struct{}
	countProgress func() int64
}

func (f flushedStream) waitUntilSaved(ctx context.Context, onProgress func()) {
	for ticks, previous := time.Tick(flushProgressInterval), f.countProgress(); ; {
		select {
		case <-f.saved:
			return
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if current := f.countProgress(); current != previous {
			previous = current
			onProgress()
		}
	}
}

// countProgress grows with each saved upload of s, and with the first attempt to upload each part of a blob.
func (s *stream) countProgress() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(s.savedCount) + s.progressCount.Load()
}

func (a *Agent) serveFlushRequests() {
	a.flushRequests = slices.DeleteFunc(a.flushRequests, func(request *flushRequest) bool {
		return request.ctx.Err() != nil || a.tryFlush(request)
	})
}

func (a *Agent) tryFlush(request *flushRequest) (isDone bool) {
	var runs []*run
	for _, r := range a.runs {
		if glob.MatchText(request.pattern, r.name) || r.name == request.pattern {
			if r.name == request.pattern && a.clocks.hasQuorum.Load() { // a user waits for this one
				r.startSending()
			}
			if !r.isDrainedAfter(request.pass) {
				return false
			}
			runs = append(runs, r)
		}
	}
	var saved []flushedStream
	for _, r := range runs {
		if len(r.scripts) != 0 {
			a.flushRun(r)
		}
		for _, s := range r.listStreams() {
			saved = append(saved, flushedStream{s.notifyWhenSaved(), s.countProgress})
		}
	}
	request.saved <- saved
	return true
}

func (r *run) isDrainedAfter(pass uint64) bool {
	for s := range r.scripts {
		if !s.isDrainedAfter(pass) {
			return false
		}
	}
	return true
}

func (s *script) isDrainedAfter(pass uint64) bool {
	for _, p := range s.processes {
		if p.drainedPass <= pass {
			return false
		}
	}
	return s.visitedPass > pass
}
