package recording

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"reprise/internal/model/event"
)

// laggingBuilder does all its work, but reports a backlog.
type laggingBuilder struct{ countingBuilder }

func (*laggingBuilder) SetStableHandler(func(context.Context) error) {}

func (b *laggingBuilder) ExtendUntil(ctx context.Context, log event.Log, _ time.Time) (time.Duration, error) {
	return time.Minute, b.Extend(ctx, log)
}

// The upload of each extension is still running, or has been canceled, when the next call needs its chunks.
func TestChunksThatAreSavedInTheBackgroundArePublished(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	file := follower.files[0]
	file.NewBuilder = func(target *os.File) (FileBuilder, error) {
		return &laggingBuilder{countingBuilder{file: target}}, nil
	}
	var opened *Recording
	for _, isCanceled := range []bool{true, false} {
		run.saveEvents(func() int { return 51 })
		var err error
		opened, err = follower.openAgain(run.ctx, run.sealRun())
		requireNoError(t, err)
		ctx, cancel := context.WithCancel(run.ctx)
		defer cancel()
		if isCanceled {
			cancel()
		}
		_, err = file.extendFile(ctx, opened)
		requireNoError(t, err)
		requireEqual(t, "whether an upload has started", file.upload != nil, true)
	}
	state, err := file.saveState(run.ctx)
	requireNoError(t, errors.Join(err, file.publishFile(run.ctx, run.ctx, opened), follower.publishPack(run.ctx, opened)))
	requireEqual(t, "chunks of the state", len(state.saved.Chunks), int(file.stableSize/followedChunkSize))
	requireEqual(t, "whether the file has a whole chunk", len(state.saved.Chunks) > 0, true)
	published, err := run.newCatalog().OpenRecording(run.ctx, Hash(opened.ID).String())
	requireNoError(t, err)
	defer published.Close()
	requireCountedFile(t, published)
}
