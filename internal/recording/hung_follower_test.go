package recording

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"
)

func TestReaderStopsWaitingForAFollowerWhoseDiskHangs(t *testing.T) {
	run := newGrowingRun(t)
	follower := run.newFollower()
	run.saveEvents(func() int { return 1 << 20 })
	run.extendWindows(follower)
	var polling sync.WaitGroup
	defer polling.Wait()
	ctx, cancel := context.WithTimeout(run.ctx, 2*time.Minute)
	defer cancel()
	follower.probeDisk = func() { <-ctx.Done() }
	polling.Go(func() { follower.pollRun(ctx, make(chan followerListing, 1)) })
	catalog := run.newCatalog()
	catalog.timeouts.follower = time.Second
	opened, err := catalog.OpenRecording(ctx, growingRunName)
	requireNoError(t, err)
	defer opened.Close()
	if _, err := opened.awaitRecord(ctx, getPackRecordPrefix(opened.ID)); !errors.Is(err, errNotPublished) || ctx.Err() != nil {
		t.Errorf("awaitRecord returned %v, expected %v before the deadline", err, errNotPublished)
	}
}

// The follower shows progress and never publishes, as if it had no core or many earlier requests.
func TestReaderStopsWaitingForASlowFollower(t *testing.T) {
	run := newGrowingRun(t)
	follower := run.newFollower()
	run.saveEvents(func() int { return 1 << 20 })
	run.extendWindows(follower)
	var polling sync.WaitGroup
	defer polling.Wait()
	ctx, cancel := context.WithTimeout(run.ctx, 2*time.Minute)
	defer cancel()
	polling.Go(func() { follower.pollRun(ctx, make(chan followerListing, 1)) })
	catalog := run.newCatalog()
	catalog.timeouts.follower, catalog.timeouts.publication = time.Hour, time.Second
	opened, err := catalog.OpenRecording(ctx, growingRunName)
	requireNoError(t, err)
	defer opened.Close()
	if _, err := opened.awaitRecord(ctx, getPackRecordPrefix(opened.ID)); !errors.Is(err, errNotPublished) || ctx.Err() != nil {
		t.Errorf("awaitRecord returned %v, expected %v before the deadline", err, errNotPublished)
	}
}
