package triage

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachRunOfAnOutageIsReadInOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var expected, described []string
		batchCount := 0
		queues := newRequestQueues(func(_ context.Context, request Request) ([]error, error) {
			mutex.Lock()
			defer mutex.Unlock()
			described, batchCount = append(described, request.RunNames...), batchCount+1
			return make([]error, len(request.RunNames)), nil
		})
		var tasks sync.WaitGroup
		for index := range 2*maxBatchLength + 1 {
			name := fmt.Sprintf("run%04d", index)
			expected = append(expected, name)
			tasks.Go(func() {
				if _, err := queues.describeRun(t.Context(), Request{RunNames: []string{name}, IsBatch: true}, false); err != nil {
					t.Error(err)
				}
			})
		}
		tasks.Wait()
		slices.Sort(described)
		if batchCount != 3 || !slices.Equal(described, expected) {
			t.Errorf("%d batches had %d runs, expected 3 with %d", batchCount, len(described), len(expected))
		}
	})
}

func TestHungRequestsDelayNoSmallRunAndTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := newRequestQueues(func(ctx context.Context, request Request) ([]error, error) {
			if !request.IsBatch {
				<-ctx.Done()
			}
			return make([]error, len(request.RunNames)), ctx.Err()
		})
		var tasks sync.WaitGroup
		defer tasks.Wait()
		for index := range 2 * maxReaderCount {
			tasks.Go(func() {
				request := Request{RunNames: []string{"large"}, IsSearch: index%2 == 0}
				if _, err := queues.describeRun(t.Context(), request, true); err == nil {
					t.Error("a hung request has succeeded, expected a timeout")
				}
			})
		}
		synctest.Wait()
		startTime := time.Now()
		_, err := queues.describeRun(t.Context(), Request{RunNames: []string{"small"}, IsBatch: true}, false)
		if delay := time.Since(startTime); err != nil || delay != batchDelay {
			t.Errorf("the small run has returned %v after %v, expected nil after %v", err, delay, batchDelay)
		}
	})
}
