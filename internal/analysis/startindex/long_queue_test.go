package startindex

import (
	"fmt"
	"testing"
	"time"
)

func TestLongQueueIsNotSearchedAndYieldsItsOldestRuns(t *testing.T) {
	queue, startTime := newRunQueue(), time.Now().Add(-time.Hour)
	for index := range 2 * maxSearchedLength {
		queue.addRun(fmt.Sprintf("%05d", index), startTime.Add(time.Duration(index)), startTime)
	}
	taken := queue.takeRuns(batchLength, func(*queuedRun) bool { return true })
	if actual, expected := taken[batchLength-1].name, fmt.Sprintf("%05d", batchLength-1); actual != expected {
		t.Errorf("the last run of the batch is %s, expected %s", actual, expected)
	}
	visitCount := 0
	oldestTime := queue.findOldestChange(time.Now(), func(*queuedRun) bool {
		visitCount++
		return true
	})
	if !oldestTime.Equal(startTime) || visitCount > 0 {
		t.Errorf("the oldest change is at %v after %d visits, expected %v after none", oldestTime, visitCount, startTime)
	}
}
