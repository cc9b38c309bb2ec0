package parallel

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestMapSliceKeepsTheOrderOfInputs(t *testing.T) {
	squares, err := MapSlice(t.Context(), []int{3, 1, 2}, func(_ context.Context, input int) (int, error) { return input * input, nil })
	if err != nil || !slices.Equal(squares, []int{9, 1, 4}) {
		t.Fatalf("result is %v with error %v, expected [9 1 4]", squares, err)
	}
}

func TestErrorCancelsRunningTasksAndStartsNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 4
		var startedCount atomic.Int32
		errTask := errors.New("task failed")
		err := RunWithLimit(t.Context(), 100, limit, func(ctx context.Context, index int) error {
			if startedCount.Add(1); index == 0 {
				synctest.Wait()
				return errTask
			}
			<-ctx.Done()
			return nil
		})
		if !errors.Is(err, errTask) || startedCount.Load() != limit {
			t.Fatalf("%d tasks started and the error is %v, expected %d and %v", startedCount.Load(), err, limit, errTask)
		}
	})
}

func TestCanceledContextIsAnError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := RunWithLimit(ctx, 1, 1, func(context.Context, int) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected %v", err, context.Canceled)
	}
}
