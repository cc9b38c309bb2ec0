package replay

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// outputMerger orders the output of different scripts. A write that waits for another process of its script has already
// opened the gates that follow it, so the later writes of other scripts wait too.
type outputMerger struct {
	mutex     sync.Mutex      // also guards each scriptOutput
	waiting   []*scriptOutput // those with pending chunks
	deferring []*scriptOutput // those with a deferred fork
	err       error

	sorter     *outputSorter   // nil unless Options.SortsOutput
	unfinished []*scriptOutput // those whose times publishOutputTimes reports

	arrivalCount uint64
	openWrites   []openWrite                              // by arrival
	isOrdered    func(before, after causal.AccessID) bool // Options.IsOrdered
}

// scriptOutput merges what the processes of one script write to its standard streams.
// No gate orders those writes, so they are released by the times at which they began.
type scriptOutput struct {
	scriptIndex int
	options     *Options
	clock       *infer.HostClock
	// hasPending says that an advance of one of the processes may release a chunk.
	hasPending atomic.Bool

	*outputMerger
	processes       []*process
	maxProcessCount int            // see deferFork
	pending         []pendingChunk // by time
	// endTimes has the latest exit of the released writes to each stream.
	endTimes     [descriptor.Stderr + 1]int64
	overlapCount int
	// terminators has, for each stream whose latest write ends within a line, the chunk that completes it.
	terminators [descriptor.Stderr + 1]outputChunk
	finishTime  int64 // of the terminators
	relayed     relayedOutput
	// These are set only if the order of the recorded times is kept.
	startTime, publishedTime int64
	isUnstarted              bool
}

type outputChunk struct {
	time         int64
	endTime      int64 // 0 for a write of an edited script
	stream       descriptor.Stream
	content      []byte
	process      int
	access       uint64
	isRelayed    bool
	enteredCount uint64 // as Output.EnteredCount
	// mayHaveTimedOut says that the writer may have stopped waiting for the lock of the stream.
	mayHaveTimedOut bool
}

type pendingChunk struct {
	outputChunk
	commonTime int64
	clockError uint32
	host       uint16
	// arrival numbers the chunks of all scripts. rank is the lowest arrival of this chunk and the later ones of its script.
	arrival, rank uint64
}

func (o *scriptOutput) addProcess(added *process, startTime int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	added.outputTime.Store(startTime)
	added.hasFinishedOutput = false // a snapshot may have restored it
	o.processes, o.isUnstarted = append(o.processes, added), false
}

// terminateLines takes a process that writes and forks no more after time, and has an effect if it is the last of its script to do so.
func (o *scriptOutput) terminateLines(finished *process, time int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	finished.hasFinishedOutput, o.finishTime = true, max(o.finishTime, time)
	mayWrite := func(live *process) bool { return !live.hasFinishedOutput && live.summary.AccessCount > 0 }
	// The script of a step may complete its last line.
	if !o.options.TerminatesLines || finished.summary.Script.IsStep() || slices.ContainsFunc(o.processes, mayWrite) {
		return
	}
	o.queueRelayedOutput(math.MaxInt64)
	for _, terminator := range o.terminators {
		if o.options.ForwardOutput != nil {
			terminator.access = 0 // the receiver waits for the end of the script
		}
		if terminator.time = max(terminator.time, o.finishTime); terminator.content != nil {
			o.queueChunk(terminator)
		}
	}
}

// isLastOutputEvent reports whether the process writes and forks no more after an Entry or Exit. A signal may have ended it.
func (p *process) isLastOutputEvent(e *event.Event) bool {
	if e.Call == unix.SYS_EXIT_GROUP || e.Access != p.summary.AccessCount {
		return e.Call == unix.SYS_EXIT_GROUP
	}
	mayWrite := !p.summary.Recorded || e.Call.GetSpec().Flags&event.FlagSend != 0 || e.Call.IsKernelTransfer()
	return (e.Kind == event.KindExit || !mayWrite && p.children[e.Access] == nil) &&
		!slices.ContainsFunc(p.summary.Gaps, func(gap event.Gap) bool { return gap.AccessCount != 0 })
}

func (o *scriptOutput) removeProcess(removed *process) error {
	o.terminateLines(removed, 0)
	o.mutex.Lock()
	o.processes = slices.DeleteFunc(o.processes, func(other *process) bool { return other == removed })
	o.mutex.Unlock()
	return o.cancelWrites(causal.AccessID{Process: removed.index})
}

func (o *scriptOutput) addChunk(chunk outputChunk) error {
	if o.options.WriteOutput == nil && o.options.ForwardOutput == nil {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.queueChunk(chunk)
	return o.err
}

var lineFeed = []byte("\n")

func (o *scriptOutput) queueChunk(chunk outputChunk) {
	if terminator := &o.terminators[chunk.stream]; len(chunk.content) > 0 && chunk.time >= terminator.time {
		*terminator = outputChunk{time: chunk.time, stream: chunk.stream, process: chunk.process, access: chunk.access}
		if !bytes.HasSuffix(chunk.content, lineFeed) {
			terminator.content = lineFeed
		}
	}
	notice := WriteNotice{Script: uint32(o.scriptIndex), Process: uint32(chunk.process), Access: uint32(chunk.access), Time: chunk.time, Host: o.clock.Host}
	notice.CommonTime, notice.ClockError = o.clock.ConvertTime(chunk.time)
	if o.insertChunk(chunk, notice); o.options.ForwardNotice != nil {
		o.options.ForwardNotice(notice)
	}
}

func (o *scriptOutput) insertChunk(chunk outputChunk, notice WriteNotice) {
	index, _ := slices.BinarySearchFunc(o.pending, chunk.time+1, func(other pendingChunk, time int64) int { return cmp.Compare(other.time, time) })
	arrival := o.takeArrival(chunk.getAccessID())
	added := pendingChunk{chunk, notice.CommonTime, notice.ClockError, notice.Host, arrival, arrival}
	if index < len(o.pending) {
		added.rank = min(arrival, o.pending[index].rank)
	}
	for earlier := index - 1; earlier >= 0 && o.pending[earlier].rank > arrival; earlier-- {
		o.pending[earlier].rank = arrival
	}
	o.setPending(slices.Insert(o.pending, index, added))
}

// flush writes the chunks that nothing can still precede. It returns the first error of any write.
func (o *scriptOutput) flush() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasPending.Store(false)
	o.queuePassedOutput()
	for len(o.waiting) > 0 && o.err == nil {
		earliest := o
		if o.options.ForwardOutput == nil { // otherwise the receiver orders the scripts
			earliest = o.selectEarliest()
		}
		if o.options.ForwardOutput == nil && earliest.followsOpenWrite() || !earliest.writeNext() {
			break
		}
	}
	return o.err
}

// selectEarliest follows the order of arrival, which the gates decide. A chunk that has overtaken one of its own script
// takes over the turn of that one, and only then do the clocks say which other chunks still precede it.
func (m *outputMerger) selectEarliest() *scriptOutput {
	earliest := slices.MinFunc(m.waiting, func(first, second *scriptOutput) int {
		return cmp.Compare(first.pending[0].rank, second.pending[0].rank)
	})
	var visited []*scriptOutput
	for errorShift := range maxErrorShift { // within the clock error, each of two chunks may precede the other
		for visited = visited[:0]; !slices.Contains(visited, earliest); {
			earlier := m.findEarlier(earliest, errorShift, false)
			if earlier == nil && errorShift == 0 {
				return earliest
			} else if earlier == nil {
				return m.followCauses(earliest)
			}
			visited, earliest = append(visited, earliest), earlier
		}
	}
	return m.followCauses(slices.MinFunc(visited[slices.Index(visited, earliest):], func(first, second *scriptOutput) int {
		return cmp.Compare(first.pending[0].arrival, second.pending[0].arrival)
	}))
}

// followCauses goes back from a guess to a script whose first chunk has no pending predecessor in the causal index.
func (m *outputMerger) followCauses(earliest *scriptOutput) *scriptOutput {
	for step := 0; step < len(m.waiting) && m.isOrdered != nil; step++ { // a wrong inferred edge can close a cycle
		earlier := m.findEarlier(earliest, 0, true)
		if earlier == nil {
			break
		}
		earliest = earlier
	}
	return earliest
}

func (c *outputChunk) getAccessID() causal.AccessID {
	return causal.AccessID{Process: c.process, Number: c.access}
}

// maxErrorShift bounds how often selectEarliest halves the clock error, and maxExaminedCount the chunks of a script that findEarlier examines.
const maxErrorShift, maxExaminedCount = 6, 64

// findEarlier returns the script of the lowest rank that may have a chunk that precedes the first of later, or nil.
func (m *outputMerger) findEarlier(later *scriptOutput, errorShift int, usesIndex bool) (found *scriptOutput) {
	limit := &later.pending[0]
	for _, script := range m.waiting {
		first, endTime := &script.pending[0], limit.commonTime
		if script == later || first.rank > limit.arrival || found != nil && first.rank > found.pending[0].rank {
			continue
		}
		if first.host != limit.host {
			endTime += (int64(first.clockError) + int64(limit.clockError)) >> errorShift
		}
		for index := 0; index < len(script.pending) && script.pending[index].commonTime <= endTime && found != script; index++ {
			chunk := &script.pending[index]
			if chunk.arrival < limit.arrival && (!usesIndex || min(chunk.access, limit.access) > 0 && m.isOrdered(chunk.getAccessID(), limit.getAccessID())) || index == maxExaminedCount && !usesIndex {
				found = script
			}
		}
	}
	return found
}

// writeNext writes the first pending chunk, unless a process of the script can still precede it.
func (o *scriptOutput) writeNext() (isWritten bool) {
	o.hasPending.Store(len(o.pending)+len(o.relayed.chunks) > 0) // before the times are read, so that a process that advances later flushes
	if len(o.pending) == 0 || slices.ContainsFunc(o.processes, func(live *process) bool { return live.outputTime.Load() < o.pending[0].time }) {
		return false
	}
	o.queueRelayedOutput(o.pending[0].time)
	chunk := &o.pending[0]
	if o.relayed.noteWrite(&chunk.outputChunk) || chunk.endTime != 0 && chunk.time < o.endTimes[chunk.stream] {
		o.overlapCount++
	}
	if !chunk.isRelayed {
		o.endTimes[chunk.stream] = max(o.endTimes[chunk.stream], chunk.endTime)
	} else if o.relayed.haltTime != 0 && chunk.time > o.relayed.haltTime {
		chunk.content = nil // an OutputQueue expects one write for each notice
	}
	if forward := o.options.ForwardOutput; forward != nil {
		forward(Output{o.scriptIndex, chunk.process, chunk.access, chunk.stream, chunk.content, chunk.time,
			chunk.enteredCount})
	} else if o.sorter != nil {
		o.sorter.addChunk(o.scriptIndex, &chunk.outputChunk)
	} else {
		o.err = o.options.WriteOutput(o.scriptIndex, chunk.stream, chunk.content)
	}
	o.setPending(o.pending[1:])
	return true
}

func (o *scriptOutput) setPending(pending []pendingChunk) {
	if len(pending) == 0 {
		o.waiting = slices.DeleteFunc(o.waiting, func(other *scriptOutput) bool { return other == o })
	} else if len(o.pending) == 0 {
		o.waiting = append(o.waiting, o)
	}
	o.pending = pending
	o.hasPending.Store(len(pending)+len(o.relayed.chunks) > 0)
}

// releaseScripts writes the chunks that only another script holds back, which a debugger may never resume.
func (m *outputMerger) releaseScripts() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, script := range slices.Clone(m.waiting) {
		for isWritten := true; isWritten && m.err == nil; {
			isWritten = script.writeNext()
		}
	}
}

func (o *scriptOutput) flushAll() error {
	o.mutex.Lock()
	for _, live := range o.processes {
		if live.state == StateFailed || live.state == StateAtGap {
			o.relayed.noteHalt(live.outputTime.Load())
		}
	}
	o.queuePassedOutput()
	o.relayed.chunks = nil
	o.removeProcesses()
	o.mutex.Unlock()
	return o.flush()
}
