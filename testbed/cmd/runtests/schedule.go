package main

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// startInterval lets the load of a shard show before the next one starts.
const startInterval = 150 * time.Millisecond

// queue has the shards that have not started.
type queue struct {
	mutex  sync.Mutex
	shards []*shard // the longest is last
}

func (q *queue) push(s *shard) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(q.shards, s, func(a, b *shard) int {
		return cmp.Compare(a.estimatedSeconds, b.estimatedSeconds)
	})
	q.shards = slices.Insert(q.shards, index, s)
}

// popLongest returns nil if q is empty.
func (q *queue) popLongest() (s *shard) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if count := len(q.shards); count > 0 {
		s, q.shards = q.shards[count-1], q.shards[:count-1]
	}
	return s
}

// limits bounds the running shards. Above minCount, a shard starts only if idleFraction of the processors is idle.
type limits struct {
	minCount, maxCount int
	idleFraction       float64
}

func (l limits) permitsStart(runningCount int, idleFraction float64) bool {
	return runningCount < l.minCount || runningCount < l.maxCount && idleFraction >= l.idleFraction
}

// runQueue returns when compiled is closed and every shard of q has started. l also counts the shards of other queues.
func (r *runner) runQueue(ctx context.Context, q *queue, compiled <-chan struct{}, l limits) {
	for previous := readProcessorTimes(); ctx.Err() == nil; {
		time.Sleep(startInterval)
		current := readProcessorTimes()
		idleFraction := current.getIdleFractionSince(previous)
		if previous = current; !l.permitsStart(int(r.runningCount.Load()), idleFraction) {
			continue
		}
		isComplete := isClosed(compiled) // before the pop, so that no later push is missed
		if s := q.popLongest(); s != nil {
			r.runningCount.Add(1)
			r.running.Go(func() {
				defer r.runningCount.Add(-1)
				r.report.addResult(r.runShard(ctx, s))
			})
		} else if isComplete {
			return
		}
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// processorTimes has seconds since the boot, summed over the processors that this process may use.
type processorTimes struct{ idle, total float64 }

// readProcessorTimes returns zero if the kernel does not report the times.
func readProcessorTimes() (times processorTimes) {
	var usable unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &usable) != nil {
		return times
	}
	statistics, _ := proc.Stat()
	for index, cpu := range statistics.CPU {
		if usable.IsSet(int(index)) {
			times.idle += cpu.Idle + cpu.Iowait
			times.total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		}
	}
	return times
}

func (t processorTimes) getIdleFractionSince(earlier processorTimes) float64 {
	if t.total <= earlier.total {
		return 0
	}
	return (t.idle - earlier.idle) / (t.total - earlier.total)
}
