package replay

import (
	"container/heap"
	"context"
	"math"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
)

// instant is a recorded time. commonTime is within clockError nanoseconds of hostTime.
type instant struct {
	hostTime, commonTime int64
	clockError           uint32
	host                 uint16
}

func newInstant(clock *infer.HostClock, hostTime int64) instant {
	commonTime, clockError := clock.ConvertTime(hostTime)
	return instant{hostTime, commonTime, clockError, clock.Host}
}

// getMargin returns the nanoseconds by which i can advance before the clocks prove that other precedes it. It is negative if they do.
func (i instant) getMargin(other instant) int64 {
	switch {
	case i.host == other.host:
		return other.hostTime - i.hostTime
	case i.clockError == infer.UnknownError || other.clockError == infer.UnknownError:
		return math.MaxInt64
	default:
		return other.commonTime - i.commonTime + int64(i.clockError) + int64(other.clockError)
	}
}

// isAfter reports whether the clocks prove that other precedes i.
func (i instant) isAfter(other instant) bool { return i.getMargin(other) < 0 }

// IsProvenEarlier reports whether the clocks prove that firstTime, of the host with firstClock, precedes secondTime.
func IsProvenEarlier(firstClock *infer.HostClock, firstTime int64, secondClock *infer.HostClock, secondTime int64) bool {
	return newInstant(secondClock, secondTime).isAfter(newInstant(firstClock, firstTime))
}

// timedItem is in at most one timeHeap.
type timedItem[T any] struct {
	instant
	value     T
	heap      *timeHeap[T]
	heapIndex int
}

// moveTo removes the item from its heap and adds it to target, which may be nil. It must follow each change of the time.
func (i *timedItem[T]) moveTo(target *timeHeap[T]) {
	if i.heap != nil {
		heap.Remove(i.heap, i.heapIndex)
	}
	if i.heap = target; target != nil {
		heap.Push(target, i)
	}
}

// timeHeap is a min-heap of items of one host.
type timeHeap[T any] []*timedItem[T]

func (h *timeHeap[T]) Len() int { return len(*h) }

func (h *timeHeap[T]) Less(first, second int) bool {
	return (*h)[first].hostTime < (*h)[second].hostTime
}

func (h *timeHeap[T]) Swap(first, second int) {
	items := *h
	items[first], items[second] = items[second], items[first]
	items[first].heapIndex, items[second].heapIndex = first, second
}

func (h *timeHeap[T]) Push(added any) {
	item, _ := added.(*timedItem[T])
	item.heapIndex, *h = len(*h), append(*h, item)
}

func (h *timeHeap[T]) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// prepareTimeOrder takes the first process of each script, before any of Session.unstarted starts.
func (s *Session) prepareTimeOrder(scripts []*process) {
	options := &s.options
	ordersAccesses := options.OrdersAccesses()
	ordersOutput := s.merger.sorter != nil || options.ForwardOutputTime != nil
	if ordersAccesses || ordersOutput || s.isBeforeCut {
		s.readStartTimes()
	}
	if ordersAccesses && !s.isBeforeCut {
		s.timeOrder = newTimeOrder(s)
	}
	if ordersOutput {
		for _, script := range scripts {
			script.output.isUnstarted, s.merger.unfinished = script.state == StateNotStarted, append(s.merger.unfinished, script.output)
		}
	}
}

// readStartTimes sets scriptOutput.startTime of each unstarted script.
func (s *Session) readStartTimes() {
	_ = parallel.RunWithLimit(s.lifetime, len(s.unstarted), max(concurrentBlobReads, s.options.CoreCount), func(ctx context.Context, index int) error {
		script := s.unstarted[index]
		script.output.startTime, _ = readStartTime(ctx, s.options.Log, script.index) // the script's prefetcher reports the error
		return nil
	})
}

// readStartTime returns the time of the first event of a process that has one, or 0.
func readStartTime(ctx context.Context, log event.Log, processIndex int) (startTime int64, _ error) {
	err := scanEvents(ctx, log, processIndex, 0, func(e *event.Event) bool {
		startTime = e.Time
		return startTime == 0
	})
	return startTime, err
}
