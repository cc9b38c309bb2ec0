package agent

import (
	"context"
	"slices"
	"time"

	"reprise/internal/base/glob"
	"reprise/internal/base/retry"
	"reprise/internal/capture/admission"
)

// flushRequest waits for a pass that leaves nothing of some runs in the rings.
type flushRequest struct {
	ctx     context.Context
	pattern string
	pass    uint64 // the last one that started before the request
	saved   chan []flushedStream
	parked  []*parkedRun // those that match, until they are unparked
}

func (f *flushRequest) matches(name string) bool {
	return name == f.pattern || glob.MatchText(f.pattern, name)
}

func (f *flushRequest) addIfMatching(parked *parkedRun) {
	if f.matches(parked.name) {
		f.parked = append(f.parked, parked)
	}
}

// flushRuns returns once all that the matching runs have done on this host is saved.
// It calls onProgress for each flushProgressInterval in which a part of that was uploaded, since a large file can take minutes.
func (a *Agent) flushRuns(ctx context.Context, pattern string, onProgress func()) error {
	for index := range a.refusalDirectories {
		for pattern != admission.ProbeRun && a.collectRefusals(&a.refusalDirectories[index]) {
			if retry.SleepFor(ctx, retry.MaxDelay) != nil {
				return ctx.Err()
			}
		}
	}
	request := &flushRequest{ctx: ctx, pattern: pattern, saved: make(chan []flushedStream, 1)}
	a.submitTask(func() {
		request.pass = a.pass
		for _, parked := range a.backlog.parked {
			request.addIfMatching(parked)
		}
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
	for len(request.parked) > 0 && request.parked[0].isUnparked {
		request.parked = request.parked[1:]
	}
	if len(request.parked) > 0 {
		// A user waits for this run, so it need not wait for the others. Its reused name may have thousands of starts.
		if next := request.parked[0]; next.name == request.pattern && a.clocks.hasQuorum.Load() {
			a.backlog.moveToFront(next)
		}
		return false
	}
	var runs []*run
	for _, r := range a.runs {
		if request.matches(r.name) {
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
		r.flushContexts = append(r.getFlushContexts(), request.ctx)
		for _, s := range r.listStreams() {
			saved = append(saved, flushedStream{s.notifyWhenSaved(), s.countProgress})
		}
	}
	request.saved <- saved
	return true
}

// getFlushContexts omits those that are done.
func (r *run) getFlushContexts() []context.Context {
	r.flushContexts = slices.DeleteFunc(r.flushContexts, func(ctx context.Context) bool { return ctx.Err() != nil })
	return r.flushContexts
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
