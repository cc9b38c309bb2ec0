package recording

import (
	"context"
	"os"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/growing"
	"reprise/internal/storage/quorum"
)

// blockingBuilder stays in its first FinishWhile until that is interrupted or isReleased is closed.
type blockingBuilder struct {
	countingBuilder
	isBlocked, isReleased chan struct{}
}

func (b *blockingBuilder) FinishWhile(ctx, needed context.Context, log event.Log) (int64, error) {
	select {
	case <-b.isBlocked:
		return b.Finish(ctx, log)
	default:
		close(b.isBlocked)
	}
	select {
	case <-needed.Done():
		return 0, growing.ErrInterrupted
	case <-b.isReleased:
		return b.Finish(ctx, log)
	}
}

// sealNextFailure ends a script, and has the follower seal the run and start its publication.
func (r *failingRun) sealNextFailure(follower *Follower, elapsed time.Duration, scriptIndex int) Hash {
	r.advanceTime(elapsed, scriptIndex)
	listing := followerListing{run: r.getSnapshot(), time: time.Now().Add(time.Minute)}
	r.advanceTime(elapsed + time.Second)
	requireNoError(r.t, follower.sealFailure(r.ctx, listing, &runProgress{}))
	return findLatestSeal(r.getSnapshot()).Recording
}

// startBlockedFollower returns a follower that is completing the file of the run's first failure.
func (r *failingRun) startBlockedFollower() (*Follower, *blockingBuilder, Hash) {
	follower := r.newFollower()
	blocking := &blockingBuilder{isBlocked: make(chan struct{}), isReleased: make(chan struct{})}
	follower.catalog.timeouts.silence = time.Hour
	follower.files[0].NewBuilder = func(file *os.File) (FileBuilder, error) {
		blocking.file = file
		return blocking, nil
	}
	first := r.sealNextFailure(follower, time.Second, 2)
	<-blocking.isBlocked
	return follower, blocking, first
}

func (r *failingRun) isDone(id Hash) bool {
	return hasRecord(r.getSnapshot(), repackPrefix+id.String()+doneSuffix)
}

func (r *failingRun) hasCountedFile(id Hash) bool {
	return hasRecord(r.getSnapshot(), getDerivedRecordPrefix(event.Hash(id), "counted"))
}

func TestLaterFailureSupersedesARecordingUntilAReaderWaitsForIt(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	follower, blocking, first := run.startBlockedFollower()
	second := run.sealNextFailure(follower, 3*time.Second, 0)
	requireNoError(t, follower.waitForFiles(nil))
	requireEqual(t, "whether the second is published", run.isDone(second) && run.hasCountedFile(second), true)
	requireEqual(t, "whether the first is published", run.isDone(first) || run.hasCountedFile(first), false)
	requireEqual(t, "pending requests", len(follower.noteRequests(run.getSnapshot())), 0)

	blocking.size = 0 // so that it does not decline the earlier recording
	catalog := run.newCatalog()
	catalog.timeouts.follower = time.Hour
	opened, err := catalog.OpenRecording(run.ctx, first.String())
	requireNoError(t, err)
	defer opened.Close()
	opening := make(chan error)
	go func() {
		_, err := opened.OpenPublishedFile(run.ctx, "counted")
		opening <- err
	}()
	run.WaitUntil("the reader has asked", func() bool { return len(follower.noteRequests(run.getSnapshot())) == 1 })
	requireNoError(t, follower.waitForFiles(follower.serveRequests(run.ctx)))
	requireNoError(t, <-opening)
	requireCountedFile(t, opened)
}

func TestRecordingThatACommandSharesIsNotSuperseded(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	follower, blocking, first := run.startBlockedFollower()
	shared, err := run.newCatalog().findSharedManifest(WithSharedSeal(run.ctx, SealRequirements{}),
		[]*quorum.Run{run.getSnapshot()})
	requireNoError(t, err)
	requireEqual(t, "shared recording", Hash(shared.id), first)
	run.WaitUntil("the command has marked it", func() bool {
		return hasRecordNamed(run.getSnapshot(), repackPrefix+first.String()+awaitedSuffix)
	})
	follower.noteRequests(run.getSnapshot())
	second := run.sealNextFailure(follower, 3*time.Second, 0)
	close(blocking.isReleased)
	requireNoError(t, follower.waitForFiles(nil))
	for _, id := range []Hash{first, second} {
		requireEqual(t, "whether it is published", run.isDone(id) && run.hasCountedFile(id), true)
	}
}
