package recording

// Scripts often fail within seconds of each other, and the follower seals the run for each. Completing the index of
// one recording takes seconds, and does nothing for the next. So it skips that for a recording that no reader waits
// for, as soon as it has a later one.

import (
	"context"
	"slices"
	"time"

	"reprise/internal/storage/quorum"
)

// optionalPublication is the state of a recording that the follower has sealed unasked.
type optionalPublication struct {
	// isSuspended says that a file has been skipped, and that the request counts as finished until a reader waits for it.
	isSuspended bool
}

// noteAwaitedLocked makes the recordings mandatory for which a reader waits. noteRequests then adds the suspended
// ones again.
func (f *Follower) noteAwaitedLocked(run *quorum.Run) {
	for id, optional := range f.optional {
		if !hasRecordNamed(run, repackPrefix+id.String()+awaitedSuffix) {
			continue
		}
		if delete(f.optional, id); optional.isSuspended {
			delete(f.requests, followerRequest{recording: id})
		}
	}
}

// isSupersededLocked takes the first of the file's publications.
func (f *followedFile) isSupersededLocked(first *filePublication) bool {
	return f.follower.optional[first.id] != nil && len(f.pipeline.publications) > 1
}

// skipIfSuperseded removes the first of the file's publications if that saves time. Otherwise a later one may call
// interrupt.
func (f *followedFile) skipIfSuperseded(first *filePublication, interrupt context.CancelFunc) bool {
	_, canInterrupt := f.builder.(interruptibleBuilder)
	f.follower.mutex.Lock()
	defer f.follower.mutex.Unlock()
	if first.interrupt = interrupt; !canInterrupt || !f.isSupersededLocked(first) {
		return false
	}
	first.isSkipped = true
	f.pipeline.publications = slices.DeleteFunc(f.pipeline.publications, func(other *filePublication) bool {
		return other == first
	})
	f.follower.logPublication("index skipped for a later recording", first.publication)
	return true
}

// suspendRequest replaces finishRequest after a file has been skipped. Without doneSuffix, no command takes the
// recording for published.
func (f *Follower) suspendRequest(request followerRequest) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.isStarted, request)
	if optional := f.optional[request.recording]; optional != nil { // otherwise it is started again
		optional.isSuspended, f.requests[request], f.finishTime = true, nil, time.Now()
	}
}
