package retention

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"reprise/internal/recording"
)

func TestFollowerStartsOnlyForARunThatHasGrown(t *testing.T) {
	f := startFixture(t)
	var followerCount atomic.Int64
	for index, previous := range f.maintainers {
		options := previous.catalog.GetOptions()
		options.LargeRunSize = 4
		next := NewMaintainer(recording.NewCatalog(options), Options{StoreName: previous.storeName, Logger: slog.New(slog.DiscardHandler),
			RunFollower: func(context.Context, string) error { followerCount.Add(1); return nil }})
		f.maintainers[index], next.probeTimeout, next.followers.ctx = next, previous.probeTimeout, f.ctx
	}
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
