package worker

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// timeline notes when a job reached each stage, for the worker's log. It is safe for concurrent use.
type timeline struct {
	startTime    time.Time
	messageCount atomic.Int64 // of counters sent

	mutex  sync.Mutex
	stages []slog.Attr
}

func (t *timeline) markStage(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stages = append(t.stages, slog.Int64(name, time.Since(t.startTime).Milliseconds()))
}

func (t *timeline) getAttribute() slog.Attr {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slog.GroupAttrs("timeline_ms", t.stages...)
}
