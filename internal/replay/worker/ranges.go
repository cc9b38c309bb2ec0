package worker

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// The content of a recordHeldOutput is the u32 access, the stream byte and the output.
const heldOutputHeaderSize = 5

// The value of a recordRange is its firstKey, followed by rangeLengthBits bits with its length,
// which the size of a session's commit queue bounds.
const rangeLengthBits = 24

// eventRange is events of one process that follow each other and have the keys [firstKey, endKey).
// Unless threads interleave their accesses, all events of a process are one range.
type eventRange struct {
	firstKey, endKey uint64
	isLast           bool // it completes the access of Options.Until
}

func getEventKey(access uint64, phase causal.Phase) uint64 { return 2*access + uint64(phase) }

func splitEventKey(key uint64) (access uint32, phase causal.Phase) {
	return uint32(key / 2), causal.Phase(key % 2)
}

func decodeRange(encoded *record) eventRange {
	firstKey := encoded.value >> rangeLengthBits
	return eventRange{firstKey, firstKey + max(1, encoded.value%(1<<rangeLengthBits)), encoded.kind == recordLastRange}
}

// rangeReporter reports what a worker has verified if its scripts run ahead, for the epochCommitter.
type rangeReporter struct {
	report *reportWriter
	until  *replay.Until
	paused atomic.Pointer[[]int] // sorted; nil if no process is

	mutex  sync.Mutex
	unsent []unsentRanges // by process
}

type unsentRanges struct {
	ranges []eventRange
	// hasEntry says that they could open a gate. The session writes the output before such an Entry ahead of Options.Advance, and the report keeps that order.
	hasEntry bool
}

// configure makes a session ignore the gates, and go on after a divergence, which may follow another.
func (r *rangeReporter) configure(options *replay.Options, processCount int, reportsOutput bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unsent = make([]unsentRanges, processCount)
	options.Observe, options.ForwardDivergence = r.addEvent, r.addDivergence
	options.Advance = func(process int, _ uint64) {
		r.flushRanges([]int{process}, true)
		r.report.waitForSpace()
	}
	options.Control = func(process int, _ *event.Event) replay.Decision {
		if paused := r.paused.Load(); paused != nil {
			if _, isPaused := slices.BinarySearch(*paused, process); isPaused {
				return replay.Wait
			}
		}
		return replay.Proceed
	}
	if reportsOutput {
		options.ForwardOutput = func(output replay.Output) {
			header := append(binary.LittleEndian.AppendUint32(nil, uint32(output.Access)), byte(output.Stream))
			r.report.addRecord(record{kind: recordHeldOutput, subject: uint32(output.Process), content: append(header, output.Content...)})
		}
	}
}

func (r *rangeReporter) addEvent(process int, e *event.Event) error {
	key := getEventKey(e.Access, causal.Phase(e.Kind-event.KindEntry))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unsent := &r.unsent[process]
	if count := len(unsent.ranges); count == 0 || unsent.ranges[count-1].endKey != key || unsent.ranges[count-1].isLast {
		unsent.ranges = append(unsent.ranges, eventRange{firstKey: key})
	}
	last := &unsent.ranges[len(unsent.ranges)-1]
	last.endKey, unsent.hasEntry = key+1, unsent.hasEntry || e.Kind == event.KindEntry
	last.isLast = r.until != nil && r.until.DecideEvent(process, e) == replay.Proceed && r.until.IsReached()
	return nil
}

func (r *rangeReporter) addDivergence(divergence *replay.Divergence) error {
	content, err := encodeValue(divergence)
	if err == nil {
		r.flushRanges([]int{divergence.Process}, true)
		r.report.addRecord(record{kind: recordDivergence, subject: uint32(divergence.Process), content: content})
	}
	return err
}

// flushRanges does not block. Unless includesEntries, it leaves the ranges that Options.Advance is about to send.
func (r *rangeReporter) flushRanges(processes []int, includesEntries bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, process := range processes {
		if r.unsent == nil || r.unsent[process].hasEntry && !includesEntries {
			continue
		}
		for _, next := range r.unsent[process].ranges {
			encoded := record{kind: recordRange, subject: uint32(process), value: next.firstKey<<rangeLengthBits | (next.endKey - next.firstKey)}
			if next.isLast {
				encoded.kind = recordLastRange
			}
			r.report.appendRecord(encoded)
		}
		r.unsent[process] = unsentRanges{ranges: r.unsent[process].ranges[:0]}
	}
}

// setPaused reports whether a process may have been paused before.
func (r *rangeReporter) setPaused(paused []int) (wasPaused bool) {
	if len(paused) == 0 {
		return r.paused.Swap(nil) != nil
	}
	return r.paused.Swap(&paused) != nil
}
