package causal_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"reprise/internal/model/event"
)

// A builder that is behind has seen a later recording than the one that it is then asked for.
func TestIndexInTimeSlicesEqualsBatchBuild(t *testing.T) {
	t.Parallel()
	sliceCount := 0
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 3))
		run, follower := generateLongRun(random, 1500, nil), periodFollower{t: t, options: drawPeriodOptions(random)}
		follower.restart()
		extendOnce := func(log event.Log) (backlog time.Duration) {
			if _, err := follower.runBuilder(func() (err error) {
				backlog, err = follower.builder.ExtendUntil(t.Context(), log, time.Unix(1, 0))
				return err
			}); err != nil {
				t.Fatal(err)
			}
			return backlog
		}
		if extendOnce(run.Log) == 0 {
			t.Fatalf("seed %d: the first step has left no backlog", seed)
		}
		prefix := run.CopyPrefix(func(bootID string) int64 { return run.endTime*3/4 + getHostSkew(bootID) })
		for ; extendOnce(prefix) > 0; sliceCount++ {
			follower.failOver(prefix)
		}
		if !follower.requireBatchResult(prefix) || !follower.requireBatchResult(run.Log) {
			t.Errorf("seed %d: the builder has no index in periods", seed)
		}
	}
	if sliceCount < 5 {
		t.Errorf("5 runs took %d slices, expected more", sliceCount)
	}
}
