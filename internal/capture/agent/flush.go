package agent

import (
	"context"
	"slices"

	"reprise/internal/base/glob"
	"reprise/internal/base/retry"
)

// flushRequest waits for a pass that leaves nothing of some runs in the rings.
type flushRequest struct {
	ctx     context.Context
	pattern string
	pass    uint64 // the last one that started before the request
	saved   chan []<-chan struct{}
}

// flushRuns returns once all that the matching runs have done on this host is saved.
func (a *Agent) flushRuns(ctx context.Context, pattern string) error {
	for index := range a.refusalDirectories {
		for a.collectRefusals(&a.refusalDirectories[index]) {
			if retry.SleepFor(ctx, retry.MaxDelay) != nil {
				return ctx.Err()
			}
		}
	}
	request := &flushRequest{ctx: ctx, pattern: pattern, saved: make(chan []<-chan struct{}, 1)}
	a.submitTask(func() {
		request.pass = a.pass
		a.flushRequests = append(a.flushRequests, request)
	})
	var streams []<-chan struct{}
	select {
	case streams = <-request.saved:
	case <-ctx.Done():
	}
	for _, saved := range streams {
		select {
		case <-saved:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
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
			if !r.isDrainedAfter(request.pass) {
				return false
			}
			runs = append(runs, r)
		}
	}
	var saved []<-chan struct{}
	for _, r := range runs {
		if len(r.scripts) != 0 {
			a.flushRun(r)
		}
		for _, s := range r.listStreams() {
			saved = append(saved, s.notifyWhenSaved())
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
