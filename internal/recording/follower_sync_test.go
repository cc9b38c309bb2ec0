package recording

// These methods give tests the steps of FollowRun, and return when the pipelines have ended too.

import (
	"context"
	"errors"
	"time"

	"reprise/internal/storage/quorum"
)

func (f *Follower) waitForFiles(err error) error {
	f.pipelines.Wait()
	return errors.Join(err, f.takeFileError())
}

func (f *Follower) extendWindows(ctx context.Context, run *quorum.Run, now time.Time) error {
	return f.waitForFiles(f.extendRun(ctx, run, now))
}

func (f *Follower) publishRecording(ctx context.Context, id Hash, files []*followedFile) error {
	finish := func(_ context.Context, err error) error { return err }
	return f.waitForFiles(f.startPublication(ctx, &publication{id: id, finish: finish}, files))
}

func (f *Follower) publishRequests(ctx context.Context) (err error) {
	for err == nil && len(f.listPending()) > 0 {
		err = f.waitForFiles(f.serveRequests(ctx))
	}
	return err
}
