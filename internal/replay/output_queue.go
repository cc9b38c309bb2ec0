package replay

import (
	"reprise/internal/analysis/causal"
	"reprise/internal/model/descriptor"
)

// WriteNotice describes a write that has been verified, and whose output may still wait for another process of its script.
type WriteNotice struct {
	Script, Process, Access uint32
	// Time is on the clock of the host. CommonTime is within ClockError nanoseconds of that instant.
	Time, CommonTime int64
	ClockError       uint32
	Host             uint16
}

// OutputQueue orders the output of scripts that run in different sessions, as one session does. It is not safe for concurrent use.
type OutputQueue struct {
	WriteOutput func(scriptIndex int, stream descriptor.Stream, content []byte) error

	merger  outputMerger
	scripts map[int]*queuedScript
}

// queuedScript has the contents of its first pending chunks in released.
type queuedScript struct {
	scriptOutput
	released []Output
	// outputTimes wait until writtenCount has reached their counts.
	outputTimes  []queuedOutputTime
	writtenCount int
}

type queuedOutputTime struct {
	time        int64
	outputCount int
}

// SetOrder passes on Options.IsOrdered and Options.SortsOutput.
func (q *OutputQueue) SetOrder(options *Options) {
	q.merger.isOrdered, q.merger.sorter = options.IsOrdered, newOutputSorter(options)
}

// AddOutputTime takes the arguments of Options.ForwardOutputTime. heldCount earlier outputs of the script have yet to reach AddOutput.
func (q *OutputQueue) AddOutputTime(scriptIndex int, time int64, heldCount int) {
	script := q.getScript(scriptIndex)
	added := queuedOutputTime{time, script.writtenCount + len(script.released) + heldCount}
	if last := len(script.outputTimes) - 1; last >= 0 && script.outputTimes[last].outputCount == added.outputCount {
		script.outputTimes = script.outputTimes[:last]
	}
	script.outputTimes = append(script.outputTimes, added)
	script.applyOutputTimes()
}

func (s *queuedScript) applyOutputTimes() {
	for ; len(s.outputTimes) > 0 && s.outputTimes[0].outputCount <= s.writtenCount; s.outputTimes = s.outputTimes[1:] {
		s.sorter.setOutputTime(s.scriptIndex, s.outputTimes[0].time)
	}
}

// WriteSorted writes the output that has waited for the recorded times of other scripts.
func (q *OutputQueue) WriteSorted() error {
	if q.merger.sorter == nil {
		return nil
	}
	return q.merger.sorter.writeSorted()
}

func (q *OutputQueue) getScript(scriptIndex int) *queuedScript {
	if q.scripts == nil {
		q.scripts = map[int]*queuedScript{}
	}
	if q.scripts[scriptIndex] == nil {
		q.scripts[scriptIndex] = &queuedScript{scriptOutput: scriptOutput{scriptIndex: scriptIndex, outputMerger: &q.merger}}
	}
	return q.scripts[scriptIndex]
}

// AddOpenWrite gives a write its turn, before any event that its Entry allows.
func (q *OutputQueue) AddOpenWrite(notice OpenWriteNotice) error {
	id := causal.AccessID{Process: int(notice.Process), Number: uint64(notice.Access)}
	if notice.IsCancelled {
		q.merger.takeArrival(id)
		return q.writeReleased()
	}
	q.getScript(int(notice.Script)).addOpenWrite(id)
	return nil
}

// AddNotice takes the writes in an order that honors the gates.
func (q *OutputQueue) AddNotice(notice WriteNotice) {
	q.getScript(int(notice.Script)).insertChunk(outputChunk{time: notice.Time, process: int(notice.Process), access: uint64(notice.Access)}, notice)
}

// AddOutput takes the output of each script in its order, and writes what nothing can still precede. A notice may be missing.
func (q *OutputQueue) AddOutput(scriptIndex int, stream descriptor.Stream, content []byte) error {
	script := q.getScript(scriptIndex)
	if script.released = append(script.released, Output{Stream: stream, Content: content}); len(script.released) > len(script.pending) {
		q.AddNotice(WriteNotice{Script: uint32(scriptIndex)})
	}
	return q.writeReleased()
}

func (q *OutputQueue) writeReleased() error {
	for len(q.merger.waiting) > 0 {
		script := q.scripts[q.merger.selectEarliest().scriptIndex]
		if len(script.released) == 0 || script.followsOpenWrite() {
			break
		}
		next := script.pending[0].outputChunk
		next.stream, next.content = script.released[0].Stream, script.released[0].Content
		script.released[0], script.released = Output{}, script.released[1:]
		script.setPending(script.pending[1:])
		if err := q.writeChunk(script, &next); err != nil {
			return err
		}
	}
	return nil
}

func (q *OutputQueue) writeChunk(script *queuedScript, chunk *outputChunk) error {
	if script.sorter == nil {
		return q.WriteOutput(script.scriptIndex, chunk.stream, chunk.content)
	}
	script.sorter.addChunk(script.scriptIndex, chunk)
	script.writtenCount++
	script.applyOutputTimes()
	return nil
}

// FlushOutput drops the notices whose output has not arrived, and writes the rest.
func (q *OutputQueue) FlushOutput() error {
	q.merger.openWrites = nil
	for _, script := range q.scripts {
		script.setPending(script.pending[:len(script.released)])
	}
	if err := q.writeReleased(); err != nil || q.merger.sorter == nil {
		return err
	}
	return q.merger.sorter.writeRemaining()
}
