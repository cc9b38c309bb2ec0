package triage

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise/internal/base/stall"
)

const (
	// A batch has at most maxBatchLength runs, which fit into one argument of a command.
	maxBatchLength = 128
	// batchDelay lets the other runs of a pass join a batch.
	batchDelay = 100 * time.Millisecond
	// maxReaderCount bounds the requests of one queue that are served at once.
	maxReaderCount = 2
	// A request that exceeds shortTimeout is repeated in the queue of the long ones.
	shortTimeout, longTimeout = time.Minute, 20 * time.Minute
)

// queueKey separates requests so that no large run delays a small one, and no search delays a failed script.
type queueKey struct{ isSearch, isLong bool }

// requestQueues pass requests to MonitorOptions.DescribeRuns.
type requestQueues struct {
	describeRuns func(context.Context, Request) ([]error, error)
	readers      map[queueKey]*semaphore.Weighted

	mutex sync.Mutex
	// openBatches accept further runs. They are by Request.IsSearch.
	openBatches map[bool]*batch
}

// batch is one request for many runs. done is closed once errs or err is set.
type batch struct {
	Request
	done chan struct{}
	errs []error
	err  error
	// duration excludes the wait for a reader.
	duration time.Duration
}

func newRequestQueues(describeRuns func(context.Context, Request) ([]error, error)) *requestQueues {
	queues := &requestQueues{
		describeRuns: describeRuns, readers: map[queueKey]*semaphore.Weighted{}, openBatches: map[bool]*batch{},
	}
	for _, key := range []queueKey{{false, false}, {false, true}, {true, false}, {true, true}} {
		queues.readers[key] = semaphore.NewWeighted(maxReaderCount)
	}
	return queues
}

// describeRun returns the time that reading the one run of request has taken. With request.IsBatch, the first caller
// of a batch does that.
func (q *requestQueues) describeRun(ctx context.Context, request Request, isLong bool) (time.Duration, error) {
	q.mutex.Lock()
	joined, index := q.openBatches[request.IsSearch], 0
	if request.IsBatch && joined != nil && len(joined.RunNames) < maxBatchLength {
		index, joined.RunNames = len(joined.RunNames), append(joined.RunNames, request.RunNames[0])
	} else if joined = (&batch{Request: request, done: make(chan struct{})}); request.IsBatch {
		q.openBatches[request.IsSearch] = joined
	}
	q.mutex.Unlock()
	if index == 0 {
		joined.errs, joined.err = q.readBatch(ctx, joined, isLong)
		close(joined.done)
	}
	if <-joined.done; joined.err != nil {
		return 0, joined.err
	}
	return joined.duration, joined.errs[index]
}

func (q *requestQueues) readBatch(ctx context.Context, next *batch, isLong bool) ([]error, error) {
	if next.IsBatch {
		time.Sleep(batchDelay)
	}
	readers := q.readers[queueKey{next.IsSearch, isLong}]
	if err := readers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer readers.Release(1)
	q.mutex.Lock()
	if q.openBatches[next.IsSearch] == next {
		delete(q.openBatches, next.IsSearch)
	}
	q.mutex.Unlock()
	timeout := shortTimeout
	if isLong {
		timeout = longTimeout
	}
	ctx, cancel := stall.WithTimeout(ctx, timeout)
	defer cancel()
	defer func(startTime time.Time) { next.duration = time.Since(startTime) }(time.Now())
	return q.describeRuns(ctx, next.Request)
}
