package triage

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestEachRunOfAnOutageIsReadInOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var expected, described []string
		batchCount := 0
		monitor := NewMonitor(t.Context(), MonitorOptions{DescribeRuns: func(_ context.Context, runNames []string) error {
			mutex.Lock()
			defer mutex.Unlock()
			described, batchCount = append(described, runNames...), batchCount+1
			return nil
		}})
		var tasks sync.WaitGroup
		for index := range 2*maxBatchLength + 1 {
			name := fmt.Sprintf("run%04d", index)
			expected = append(expected, name)
			tasks.Go(func() {
				if err := monitor.describeInBatch(name); err != nil {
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
