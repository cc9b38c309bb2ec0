package retention

import (
	"context"
	"sync/atomic"
	"testing"

	"reprise/internal/storage/tempspace"
)

func TestFollowerStartsOnlyForARunThatHasGrown(t *testing.T) {
	f := startFixture(t)
	var followerCount atomic.Int64
	f.replaceMaintainers(func(context.Context, string, *tempspace.Task) error { followerCount.Add(1); return nil })
	for expectedCount := range int64(2) {
		f.saveScript("run", "job", 0, 0)
		f.WaitUntilReplicated()
		for _, maintainer := range f.maintainers {
			_, err := maintainer.runPass(f.ctx)
			requireNoError(t, err)
			maintainer.followers.running.Wait()
		}
		requireEqual(t, "followers", followerCount.Load(), expectedCount)
	}
}

func TestVeryLargeSealedRunGetsOneFollowerBeforeThePublisher(t *testing.T) {
	f := startFixture(t)
	var followerCount atomic.Int64
	f.saveScript("run", "job", 1, 0)
	_, err := f.newCatalog().SealRun(f.ctx, "run")
	requireNoError(t, err)
	f.replaceMaintainers(func(context.Context, string, *tempspace.Task) error { followerCount.Add(1); return nil })
	for _, expectedCount := range []int{0, 1} {
		requireEqual(t, "recordings that the Publisher has published", f.publishRecordings(), expectedCount)
		for _, maintainer := range f.maintainers {
			maintainer.followers.running.Wait()
		}
		requireEqual(t, "followers", followerCount.Load(), 1)
	}
}
