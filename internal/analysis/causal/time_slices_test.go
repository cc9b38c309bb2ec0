package causal_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/growing"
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

func TestIndexAfterAnInterruptedFinishEqualsBatchBuild(t *testing.T) {
	t.Parallel()
	for seed, stage := range []string{"scan", "match", "infer", "compile", "sweep"} {
		random := rand.New(rand.NewPCG(uint64(seed), 4))
		run, follower := generateLongRun(random, 1500, nil), periodFollower{t: t, options: drawPeriodOptions(random)}
		needed, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		follower.options.OnStage = func(name string) {
			if name == stage {
				interrupt()
			}
		}
		follower.restart()
		prefix := run.CopyPrefix(func(bootID string) int64 { return run.endTime/2 + getHostSkew(bootID) })
		if _, err := follower.runBuilder(func() error {
			_, err := follower.builder.FinishWhile(t.Context(), needed, prefix)
			return err
		}); !errors.Is(err, growing.ErrInterrupted) {
			t.Fatalf("the error of an interruption in the stage %s is %v, expected ErrInterrupted", stage, err)
		}
		if !follower.requireBatchResult(run.Log) {
			t.Errorf("after the stage %s the builder has no index in periods", stage)
		}
	}
}
