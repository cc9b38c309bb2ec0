package agent

import (
	"testing"
	"time"
)

func TestLargeRunsOfABacklogAreSentOneAfterTheOther(t *testing.T) {
	var b backlog
	for range 4 {
		parked := &parkedRun{uploads: []parkedUpload{{file: &spoolFile{size: maxSendingSize}}}}
		parked.isReady.Store(true)
		b.parked = append(b.parked, parked)
	}
	startTime := time.Now()
	for _, step := range []struct {
		silence       time.Duration
		areStoresFull bool
		expectedCount int
	}{{0, false, 1}, {sendingTimeout / 2, false, 1}, {sendingTimeout, true, 1}, {sendingTimeout, false, 2}} {
		b.assignSlots(startTime.Add(step.silence), step.areStoresFull, func(*parkedRun) *run {
			return &run{events: &stream{uploader: &uploader{}}, admissions: &stream{uploader: &uploader{}}}
		})
		if len(b.sending) != step.expectedCount {
			t.Fatalf("after %+v, %d runs are being sent", step, len(b.sending))
		}
	}
}
