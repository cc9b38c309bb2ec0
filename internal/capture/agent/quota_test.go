package agent

import (
	"fmt"
	"testing"
)

func TestRunsTogetherStayWithinAgentMemory(t *testing.T) {
	for _, runCount := range []int{1, 3, 200, 1000} {
		a := &Agent{uploader: &uploader{}, runs: map[string]*run{}}
		for index := range runCount {
			a.runs[fmt.Sprint(index)] = &run{events: &stream{}}
		}
		for _, r := range a.runs { // each reads all that it may, and none flushes
			for a.getFreeMemory(r) > 0 {
				size := min(a.getFreeMemory(r), maxVisitSize)
				r.batch.size, a.openBatchSize = r.batch.size+int(size), a.openBatchSize+size
			}
			if r.batch.size < minRunMemory || r.batch.size > maxRunMemory {
				t.Errorf("one of %d runs read %d bytes, expected %d to %d", runCount, r.batch.size, minRunMemory, maxRunMemory)
			}
		}
		if a.openBatchSize > maxAgentMemory {
			t.Errorf("%d runs read %d bytes, expected at most %d", runCount, a.openBatchSize, maxAgentMemory)
		}
	}
}
