package replay

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// lastCall is the last call that a process entered before some time.
type lastCall struct {
	call      event.Call
	access    uint64
	entryTime int64
	// exitTime is 0 if the call did not return, or if another one was entered first.
	exitTime, result int64
}

// mayAwaitChild is false for a call that timed out or failed, unless it can only wait for a child or a signal.
func (c *lastCall) mayAwaitChild() bool {
	switch wait := c.call.GetEffects().Wait; {
	case wait == event.WaitChild || wait == event.WaitSignal:
		return true
	case c.call == unix.SYS_READ || c.call == unix.SYS_READV:
		return c.exitTime != 0 && c.result >= 0
	case c.call.IsPoll():
		return c.result > 0
	default:
		return false
	}
}

// readLastCall returns the zero value if the process entered no call before maxTime. It reads a multiple of the later events at most.
func readLastCall(ctx context.Context, log event.Log, processIndex int, maxTime int64) (last lastCall, err error) {
	const firstDistance, growthFactor = 4096, 4
	eventCount := log.ListProcesses()[processIndex].EventCount
	for distance := uint64(firstDistance); ; distance *= growthFactor {
		err = scanEvents(ctx, log, processIndex, eventCount-min(eventCount, distance), func(e *event.Event) bool {
			switch {
			case e.Kind == event.KindEntry && e.Time < maxTime:
				last = lastCall{call: e.Call, access: e.Access, entryTime: e.Time}
			case e.Kind == event.KindEntry:
				return e.Call == event.CallSignal && last.access != 0
			case e.Kind == event.KindExit && e.Access == last.access:
				last.exitTime, last.result = e.Time, e.Result
			}
			return true
		})
		if err != nil || last.access != 0 || distance >= eventCount {
			return last, err
		}
	}
}

// findLastEntryTime returns when a process that ended at endTime last entered a call before maxTime, or maxTime if it entered none.
// A wrapper such as sh, flock or timeout is in one call for the whole life of its child, so the calls of an awaited child count too.
func findLastEntryTime(ctx context.Context, log event.Log, processIndex int, maxTime, endTime int64) (int64, error) {
	last, err := readLastCall(ctx, log, processIndex, maxTime)
	if err != nil || !last.mayAwaitChild() || maxTime-last.entryTime < int64(time.Second) {
		return cmp.Or(last.entryTime, maxTime), err
	}
	child, err := findFirstChildEnd(ctx, log, processIndex, last.access, maxTime)
	// A child can close its pipe, or get the signal of a timeout, shortly before it ends.
	if err != nil || child.time > cmp.Or(last.exitTime, endTime)+int64(requestMargin) {
		return last.entryTime, err
	}
	childTime, err := findLastEntryTime(ctx, log, child.process, maxTime, child.time)
	return max(last.entryTime, childTime), err
}

// findFirstChildEnd returns the first end from minTime on among the last children that parent forked before an access.
// Without one, its time is math.MaxInt64.
func findFirstChildEnd(ctx context.Context, log event.Log, parent int, access uint64, minTime int64) (processTime, error) {
	const maxChildCount = 8 // the stages of a pipeline
	processes, first := log.ListProcesses(), processTime{time: math.MaxInt64}
	var children []int
	for index := range processes {
		if processes[index].Parent == parent && processes[index].ForkAccess < access {
			children = append(children, index)
		}
	}
	slices.SortFunc(children, func(first, second int) int {
		return cmp.Compare(processes[second].ForkAccess, processes[first].ForkAccess)
	})
	for _, child := range children[:min(len(children), maxChildCount)] {
		endTime, err := readEndTime(ctx, log, child, processes[child].EventCount)
		if err != nil {
			return first, err
		}
		if processes[child].AccessCount > 0 && endTime >= minTime && endTime < first.time {
			first = processTime{child, endTime}
		}
	}
	return first, nil
}
