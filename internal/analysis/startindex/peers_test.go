package startindex

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/recording/activity"
)

func TestStoreLeavesABacklogToThePeerThatWillDecodeIt(t *testing.T) {
	const runCount = 300
	for name, testCase := range map[string]struct {
		ownDelay, peerDelay, peerReadDelay     time.Duration
		isQueuedAtPeer, isPeerDown, expectsAll bool
	}{
		"all are behind":         {ownDelay: time.Hour, peerDelay: time.Hour, isQueuedAtPeer: true},
		"peer has not read them": {ownDelay: time.Hour, peerDelay: time.Hour, peerReadDelay: 2 * time.Hour},
		"only peers are behind":  {peerDelay: time.Hour, isQueuedAtPeer: true, expectsAll: true},
		"runs have expired":      {ownDelay: time.Hour, peerDelay: time.Hour, expectsAll: true},
		"peers are down":         {ownDelay: time.Hour, peerDelay: time.Hour, isPeerDown: true, expectsAll: true},
	} {
		options := Options{StoreName: "a", GroupStoreNames: []string{"a", "b", "c"}}
		x := &Indexer{Options: options, queue: newRunQueue(), runDemandTime: time.Now().Add(time.Minute)}
		answer := &activity.Result{IsQueued: map[string]bool{}, ReadDelay: testCase.peerReadDelay}
		var batch []*queuedRun
		expectedCount := 0
		for index := range runCount {
			runName, delay := fmt.Sprint("run", index), testCase.peerDelay
			if x.getRank(runName) == 0 {
				delay = testCase.ownDelay
			}
			if x.getRank(runName) == 0 || testCase.expectsAll {
				expectedCount++
			}
			changeTime := time.Now().Add(-delay)
			batch = append(batch, &queuedRun{name: runName, since: changeTime, changeTime: changeTime, state: &runState{}})
			answer.IsQueued[runName] = testCase.isQueuedAtPeer
		}
		if testCase.isPeerDown {
			answer = nil
		}
		count := len(x.postponeRunsOfPeers(batch, []*activity.Result{nil, answer, answer}))
		if count != expectedCount || len(x.queue.waiting) != runCount-count {
			t.Errorf("%s: it decodes %d runs and queues %d, expected to decode %d of %d", name, count, len(x.queue.waiting),
				expectedCount, runCount)
		}
	}
}
