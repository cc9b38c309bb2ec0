package retention

import (
	"sync"
	"time"
)

// maxRelationDuration is the time that one pass spends on relating runs to failures, besides its longest task.
const maxRelationDuration = 2 * time.Second

// relationBudget runs the tasks that relate a run to the failures around it. After an outage those are thousands, most
// of them unfinished runs that the next pass will see end. One task runs at a time, so that each failure is ranked
// once, and the store's other cores answer requests.
type relationBudget struct {
	mutex sync.Mutex
	// totalDuration and maxDuration are those of the tasks since the last reset.
	totalDuration, maxDuration time.Duration
	hasDeferredTask            bool
}

// runTask calls task. It is for an expiry that has begun.
func (b *relationBudget) runTask(task func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.measureTask(task)
}

// runDeferrableTask calls task, or returns false if the pass has used up its budget. The run then stays in the queue.
func (b *relationBudget) runDeferrableTask(task func()) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.totalDuration-b.maxDuration > maxRelationDuration {
		b.hasDeferredTask = true
		return false
	}
	b.measureTask(task)
	return true
}

func (b *relationBudget) measureTask(task func()) {
	startTime := time.Now()
	task()
	duration := time.Since(startTime)
	b.totalDuration, b.maxDuration = b.totalDuration+duration, max(b.maxDuration, duration)
}

// reset ends a pass, and reports whether that has deferred a task.
func (b *relationBudget) reset() (hasDeferredTask bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hasDeferredTask = b.hasDeferredTask
	b.totalDuration, b.maxDuration, b.hasDeferredTask = 0, 0, false
	return hasDeferredTask
}
