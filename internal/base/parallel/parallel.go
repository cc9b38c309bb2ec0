// Package parallel runs the iterations of a loop on several goroutines.
//
// A fixed number of goroutines take indexes from one atomic counter, so an iteration costs no
// goroutine and no allocation, and a slow iteration delays no other. The first error cancels the
// context of the running iterations, and no further one starts.
package parallel

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// RunWithLimit calls task for the indexes [0, count), at most limit at a time. It returns the
// first error of a task, or else the error of ctx.
func RunWithLimit(ctx context.Context, count, limit int, task func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(count, max(limit, 1)) {
		group.Go(func() (err error) {
			for err == nil && groupContext.Err() == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= count {
					break
				}
				err = task(groupContext, index)
			}
			return err
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// RunForEach calls task, which cannot fail, for the indexes [0, count) on GOMAXPROCS goroutines.
func RunForEach(count int, task func(index int)) {
	_ = RunWithLimit(context.Background(), count, runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
		task(index)
		return nil
	})
}

// MapSlice calls compute for each input on GOMAXPROCS goroutines, and returns the results in the order of inputs.
func MapSlice[I, T any](ctx context.Context, inputs []I, compute func(context.Context, I) (T, error)) ([]T, error) {
	results := make([]T, len(inputs))
	return results, RunWithLimit(ctx, len(inputs), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) (err error) {
		results[index], err = compute(ctx, inputs[index])
		return err
	})
}
