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
