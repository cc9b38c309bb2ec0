package replay

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxBufferedSize is the size of the contents that an outputSorter keeps in memory. More go to an unlinked temporary file.
const maxBufferedSize = 64 << 20

// outputSorter writes the output of different scripts in the order of its recorded times, and so keeps the order that passes
// through channels without edges. It delays no script. Within the clock error it keeps the order of arrival, which honors the gates.
type outputSorter struct {
	options      *Options
	scripts      map[int]*sortedScript
	hosts        []*sortedHost
	candidates   []*sortedScript
	arrivalCount uint64

	bufferedSize, bufferLimit int
	spillFile                 *os.File
	spillSize                 int64
	spilledCount              int
}

// sortedHost has the scripts with chunks in queued, and the others that may still write in awaited.
type sortedHost struct {
	clock           *infer.HostClock
	queued, awaited timeHeap[*sortedScript]
}

// sortedScript has the time of its first chunk, or else outputTime.
type sortedScript struct {
	timedItem[*sortedScript]
	index      int
	owner      *sortedHost
	chunks     []sortedChunk
	outputTime int64 // no later chunk is older
}

type sortedChunk struct {
	content         []byte // nil if it is in the spill file
	time            int64
	arrival         uint64
	spillOffset     int64
	size            uint32
	process, access uint32
	stream          descriptor.Stream
}

func (c *sortedChunk) getAccessID() causal.AccessID {
	return causal.AccessID{Process: int(c.process), Number: uint64(c.access)}
}

// MergesOutput reports whether the output of several scripts or steps goes to one destination.
func (o *Options) MergesOutput() bool { return o.TerminatesLines || o.JoinsSteps }

// SortsOutput reports whether the output of several scripts goes to one destination, in the order of its recorded times.
func (o *Options) SortsOutput() bool {
	return (o.KeepsTimeOrder && o.MergesOutput() || o.KeepsOutputOrder) && o.WriteOutput != nil
}

// newOutputSorter returns nil unless options.SortsOutput.
func newOutputSorter(options *Options) *outputSorter {
	if !options.SortsOutput() {
		return nil
	}
	sorter := &outputSorter{options: options, scripts: map[int]*sortedScript{}, bufferLimit: maxBufferedSize}
	summaries, clocks, hosts := options.Log.ListProcesses(), infer.NewHostClocks(options.Log), map[string]*sortedHost{}
	for _, index := range options.Selected {
		if bootID := summaries[index].Script.BootID; summaries[index].Parent == event.NoParent {
			if hosts[bootID] == nil {
				hosts[bootID] = &sortedHost{clock: clocks[bootID]}
				sorter.hosts = append(sorter.hosts, hosts[bootID])
			}
			script := &sortedScript{index: index, owner: hosts[bootID]}
			script.value, sorter.scripts[index] = script, script
			script.updateTime()
		}
	}
	return sorter
}

func (s *sortedScript) updateTime() {
	time, target := s.outputTime, &s.owner.awaited
	if len(s.chunks) > 0 {
		time, target = s.chunks[0].time, &s.owner.queued
	} else if time == math.MaxInt64 {
		time, target = 0, nil
	}
	s.instant = newInstant(s.owner.clock, time)
	s.moveTo(target)
}

// addChunk takes the chunks of each script in their final order, and those of all in an order that honors the gates.
func (s *outputSorter) addChunk(scriptIndex int, chunk *outputChunk) {
	script := s.scripts[scriptIndex]
	s.arrivalCount++
	added := sortedChunk{time: chunk.time, arrival: s.arrivalCount, size: uint32(len(chunk.content)), process: uint32(chunk.process), access: uint32(chunk.access), stream: chunk.stream}
	// Without a usable temporary file, the content stays in memory.
	if s.bufferedSize+len(chunk.content) <= s.bufferLimit || s.spillContent(&added, chunk.content) != nil {
		added.content, s.bufferedSize = append([]byte{}, chunk.content...), s.bufferedSize+len(chunk.content)
	}
	if script.chunks, script.outputTime = append(script.chunks, added), max(script.outputTime, chunk.time); len(script.chunks) == 1 {
		script.updateTime()
	}
}

// setOutputTime says that no later chunk of a script is older than time, which is math.MaxInt64 after the last.
func (s *outputSorter) setOutputTime(scriptIndex int, time int64) {
	if script := s.scripts[scriptIndex]; time > script.outputTime {
		script.outputTime = time
		script.updateTime()
	}
}

// writeSorted writes the chunks that nothing can still precede.
func (s *outputSorter) writeSorted() error {
	for script := s.selectScript(); script != nil; script = s.selectScript() {
		chunk := script.chunks[0]
		script.chunks[0], script.chunks = sortedChunk{}, script.chunks[1:]
		script.updateTime()
		content, err := s.takeContent(&chunk)
		if err != nil {
			return fmt.Errorf("read the buffered output: %w", err)
		}
		if err := s.options.WriteOutput(script.index, chunk.stream, content); err != nil {
			return err
		}
	}
	return nil
}

// writeRemaining follows the last chunk.
func (s *outputSorter) writeRemaining() error {
	for index := range s.scripts {
		s.setOutputTime(index, math.MaxInt64)
	}
	err := s.writeSorted()
	if s.spillFile != nil {
		err, s.spillFile = errors.Join(err, s.spillFile.Close()), nil
	}
	return err
}

// selectScript returns the script whose first chunk is next, or nil.
func (s *outputSorter) selectScript() *sortedScript {
	s.candidates = s.candidates[:0]
	for _, host := range s.hosts {
		if len(host.queued) > 0 {
			s.candidates = append(s.candidates, host.queued[0].value)
		}
	}
	slices.SortFunc(s.candidates, func(first, second *sortedScript) int { return cmp.Compare(first.commonTime, second.commonTime) })
	var firstArrived *sortedScript
	for _, usesIndex := range []bool{false, true} {
		for _, script := range s.candidates {
			if slices.ContainsFunc(s.candidates, func(other *sortedScript) bool { return script.isAfter(other.instant) }) {
				continue
			}
			if slices.ContainsFunc(s.hosts, script.awaitsHost) {
				return nil
			}
			if !slices.ContainsFunc(s.hosts, func(host *sortedHost) bool {
				return host != script.owner && s.findCause(script, host.queued, 0, usesIndex) != nil
			}) {
				return script
			}
			if firstArrived == nil || script.chunks[0].arrival < firstArrived.chunks[0].arrival {
				firstArrived = script
			}
		}
	}
	return s.followCauses(firstArrived) // an inferred edge contradicts the times
}

// followCauses goes back from script, which may be nil, to one whose first chunk follows no other by an edge. That
// chunk may overtake an older one of its host, within the clock error. Each step leads to an earlier arrival.
func (s *outputSorter) followCauses(script *sortedScript) *sortedScript {
	for index := 0; script != nil && index < len(s.hosts); index++ {
		if cause := s.findCause(script, s.hosts[index].queued, 0, true); cause != nil {
			script, index = cause, -1
		}
	}
	return script
}

// awaitsHost reports whether a script of host may still deliver a chunk that precedes the first of s.
// It omits the clock error of that script, which may be smaller at the time of the chunk.
func (s *sortedScript) awaitsHost(host *sortedHost) bool {
	if len(host.awaited) == 0 {
		return false
	}
	earliest := host.awaited[0].instant
	earliest.clockError = 0
	return s.isAfter(earliest)
}

// findCause returns another script in the subtree of scripts at heapIndex with a chunk that gates may order before the
// first of later, or nil.
func (s *outputSorter) findCause(
	later *sortedScript, scripts timeHeap[*sortedScript], heapIndex int, usesIndex bool,
) *sortedScript {
	if heapIndex >= len(scripts) || scripts[heapIndex].isAfter(later.instant) {
		return nil
	}
	script, limit := scripts[heapIndex].value, &later.chunks[0]
	for index := range min(len(script.chunks), maxExaminedCount) {
		chunk := &script.chunks[index]
		if chunk.arrival >= limit.arrival || newInstant(script.owner.clock, chunk.time).isAfter(later.instant) {
			break
		}
		if !usesIndex || s.options.IsOrdered == nil || min(chunk.access, limit.access) == 0 {
			return script
		}
		isFirstOfProcess := !slices.ContainsFunc(script.chunks[:index], func(earlier sortedChunk) bool { return earlier.process == chunk.process })
		if isFirstOfProcess && s.options.IsOrdered(chunk.getAccessID(), limit.getAccessID()) {
			return script
		}
	}
	if cause := s.findCause(later, scripts, 2*heapIndex+1, usesIndex); cause != nil {
		return cause
	}
	return s.findCause(later, scripts, 2*heapIndex+2, usesIndex)
}

func (s *outputSorter) spillContent(chunk *sortedChunk, content []byte) (err error) {
	if s.spillFile == nil {
		if s.spillFile, err = os.CreateTemp("", "reprise-output-"); err != nil {
			return err
		}
		if err := os.Remove(s.spillFile.Name()); err != nil {
			return err
		}
	}
	if _, err := s.spillFile.WriteAt(content, s.spillSize); err != nil {
		return err
	}
	chunk.spillOffset, s.spillSize, s.spilledCount = s.spillSize, s.spillSize+int64(len(content)), s.spilledCount+1
	return nil
}

func (s *outputSorter) takeContent(chunk *sortedChunk) ([]byte, error) {
	if chunk.content != nil {
		s.bufferedSize -= len(chunk.content)
		return chunk.content, nil
	}
	if s.spilledCount--; s.spilledCount == 0 {
		s.spillSize = 0
	}
	content := make([]byte, chunk.size)
	_, err := s.spillFile.ReadAt(content, chunk.spillOffset)
	return content, err
}

// publishOutputTimes tells the sorter or Options.ForwardOutputTime how far each script has come, and writes what that releases.
func (s *Session) publishOutputTimes() {
	m := &s.merger
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unfinished = slices.DeleteFunc(m.unfinished, func(script *scriptOutput) bool {
		if time := script.getOutputTime(); time > script.publishedTime {
			if script.publishedTime = time; m.sorter != nil {
				m.sorter.setOutputTime(script.scriptIndex, time)
			} else {
				s.options.ForwardOutputTime(script.scriptIndex, time)
			}
		}
		return script.publishedTime == math.MaxInt64
	})
	if m.sorter != nil && m.err == nil {
		m.err = m.sorter.writeSorted()
	}
}

// FlushOutput writes the output that waits for held processes, and sorts later output by itself.
// It requires Options.KeepsOutputOrder, and must not be called during a run.
func (s *Session) FlushOutput() error {
	m := &s.merger
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.sorter.writeRemaining()
	m.unfinished = m.unfinished[:0]
	for index, script := range m.sorter.scripts {
		script.outputTime = 0
		script.updateTime()
		output := s.processes[index].output
		output.publishedTime, m.unfinished = 0, append(m.unfinished, output)
	}
	return err
}

// getOutputTime returns a lower bound of the times of the chunks that writeNext has yet to pass on. It requires the mutex.
func (o *scriptOutput) getOutputTime() int64 {
	if o.isUnstarted {
		return o.startTime
	}
	time := int64(math.MaxInt64)
	for _, live := range o.processes {
		time = min(time, live.outputTime.Load())
	}
	if len(o.pending) > 0 {
		time = min(time, o.pending[0].time)
	}
	if len(o.relayed.chunks) > 0 {
		time = min(time, o.relayed.chunks[0].time)
	}
	return max(time, o.startTime)
}
