package replay

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"reprise/internal/model/descriptor"
)

// scriptOutput merges what the processes of one script write to its standard streams.
// No gate orders those writes, so they are released by the times at which they began.
type scriptOutput struct {
	scriptIndex int
	options     *Options
	hasPending  atomic.Bool

	mutex     sync.Mutex
	processes []*process
	pending   []outputChunk // by time
	err       error
	// endTimes has the latest exit of the released writes to each stream.
	endTimes     [descriptor.Stderr + 1]int64
	overlapCount int
}

type outputChunk struct {
	time    int64
	endTime int64 // 0 for a write of an edited script
	stream  descriptor.Stream
	content []byte
	process int
	access  uint64
}

func (o *scriptOutput) addProcess(added *process, startTime int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	added.outputTime.Store(startTime)
	o.processes = append(o.processes, added)
}

func (o *scriptOutput) removeProcess(removed *process) error {
	o.mutex.Lock()
	o.processes = slices.DeleteFunc(o.processes, func(other *process) bool { return other == removed })
	o.mutex.Unlock()
	return o.flush()
}

func (o *scriptOutput) addChunk(chunk outputChunk) error {
	if o.options.WriteOutput == nil && o.options.ForwardOutput == nil {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(o.pending, chunk.time+1, func(other outputChunk, time int64) int { return cmp.Compare(other.time, time) })
	o.pending = slices.Insert(o.pending, index, chunk)
	o.hasPending.Store(true)
	return o.err
}

// flush writes the chunks that no process can still precede. It returns the first error of any write.
func (o *scriptOutput) flush() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	horizon := int64(math.MaxInt64)
	for _, live := range o.processes {
		horizon = min(horizon, live.outputTime.Load())
	}
	for ; len(o.pending) > 0 && o.pending[0].time <= horizon && o.err == nil; o.pending = o.pending[1:] {
		chunk := &o.pending[0]
		if chunk.endTime != 0 && chunk.time < o.endTimes[chunk.stream] {
			o.overlapCount++
		}
		o.endTimes[chunk.stream] = max(o.endTimes[chunk.stream], chunk.endTime)
		if forward := o.options.ForwardOutput; forward != nil {
			forward(Output{o.scriptIndex, chunk.process, chunk.access, chunk.stream, chunk.content})
		} else {
			o.err = o.options.WriteOutput(o.scriptIndex, chunk.stream, chunk.content)
		}
	}
	o.hasPending.Store(len(o.pending) > 0)
	return o.err
}

func (o *scriptOutput) flushAll() error {
	o.mutex.Lock()
	o.processes = nil
	o.mutex.Unlock()
	return o.flush()
}
