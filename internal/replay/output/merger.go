// Package output orders what replayed processes write to the standard streams of their scripts.
//
// A Merger serves the scripts of one session (merger.go), and a Queue merges the output of several sessions (queue.go).
package output

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
)

// Write is what one access wrote to a standard stream of the script whose first process is Script.
type Write struct {
	Script, Process int
	Access          uint64
	Stream          descriptor.Stream
	Content         []byte
}

// Options are those of a replay that concern its output.
type Options struct {
	// IsOrdered, if not nil, decides between two writes that the clocks cannot order.
	IsOrdered   func(before, after causal.AccessID) bool
	WriteOutput func(scriptIndex int, stream descriptor.Stream, content []byte) error
	// TerminatesLines adds a line feed if a script ends within a line.
	TerminatesLines bool
	// ForwardOutput replaces WriteOutput, and leaves the order of the scripts to a Queue, for which ForwardNotice receives each write.
	ForwardOutput func(Write)
	ForwardNotice func(WriteNotice)
	// ForwardOpenWrite, if not nil, receives what that Queue's AddOpenWrite takes.
	ForwardOpenWrite func(OpenWriteNotice)
}

// Merger orders the output of different scripts. A write that waits for another process of its script has already
// opened the gates that follow it, so the later writes of other scripts wait too.
type Merger struct {
	Options

	mutex   sync.Mutex // also guards each Script
	waiting []*Script  // those with pending chunks
	err     error

	arrivalCount uint64
	openWrites   []openWrite // by arrival
	// postponedArrival is that of the last postponed write.
	postponedArrival uint64
}

// openWrite has been entered and has not returned. Its Entry opens gates, so it takes its turn there.
type openWrite struct {
	script  *Script
	writer  *Writer
	id      causal.AccessID
	arrival uint64
	// isPostponed says that its Exit had a gate, so that it takes its turn there.
	isPostponed bool
}

// Script merges what the processes of one script write to its standard streams.
// No gate orders those writes, so they are released by the times at which they began.
type Script struct {
	scriptIndex int
	clock       *infer.HostClock
	// hasPending says that an advance of one of the processes may release a chunk.
	hasPending atomic.Bool

	*Merger
	writers []*Writer      // of the live processes
	pending []pendingChunk // by time
	// endTimes has the latest exit of the released writes to each stream.
	endTimes     [descriptor.Stderr + 1]int64
	overlapCount int
	// terminators has, for each stream whose latest write ends within a line, the chunk that completes it.
	terminators [descriptor.Stderr + 1]Chunk
}

// Writer is the state of one process.
type Writer struct {
	// Time is at most that of any later write of the process.
	Time atomic.Int64
	// hasFinished says that it writes and forks no more.
	hasFinished bool
}

// Chunk is one write.
type Chunk struct {
	Time    int64
	EndTime int64 // 0 for a write of an edited script
	Stream  descriptor.Stream
	Content []byte
	Process int
	Access  uint64
}

type pendingChunk struct {
	Chunk
	commonTime int64
	clockError uint32
	host       uint16
	// arrival numbers the chunks of all scripts. rank is the lowest arrival of this chunk and the later ones of its script.
	arrival, rank uint64
	isPostponed   bool
}

// NewScript returns the output of the script whose first process has scriptIndex.
func (m *Merger) NewScript(scriptIndex int, clock *infer.HostClock) *Script {
	return &Script{scriptIndex: scriptIndex, clock: clock, Merger: m}
}

// AddWriter adds a process that starts at startTime. One without accesses cannot hold back a line feed.
func (o *Script) AddWriter(added *Writer, startTime int64, hasAccesses bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	added.Time.Store(startTime)
	added.hasFinished = !hasAccesses
	o.writers = append(o.writers, added)
}

// AdvanceWriter says that a process enters no further write before time.
func (o *Script) AdvanceWriter(advanced *Writer, time int64) {
	if time > advanced.Time.Load() {
		advanced.Time.Store(time)
	}
	if o.hasPending.Load() {
		_ = o.flush() // AddChunk and RemoveWriter return the error
	}
}

// CountWriters returns the number of live processes.
func (o *Script) CountWriters() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.writers)
}

// CountOverlaps returns the number of released writes that began during another write to their stream.
func (o *Script) CountOverlaps() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.overlapCount
}

// State is that of a Script without its writers. The zero value is that at its start.
type State struct {
	pending      []pendingChunk
	endTimes     [descriptor.Stderr + 1]int64
	overlapCount int
}

// SaveState must not be called while a process runs.
func (o *Script) SaveState() State { return State{slices.Clone(o.pending), o.endTimes, o.overlapCount} }

// RestoreState also removes all writers. It must not be called while a process runs.
func (o *Script) RestoreState(saved State) {
	o.removeWriters()
	o.endTimes, o.overlapCount = saved.endTimes, saved.overlapCount
	o.setPending(slices.Clone(saved.pending))
}

// TerminateLines takes a process that writes and forks no more, and has an effect if it is the last of its script to do so.
func (o *Script) TerminateLines(finished *Writer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	finished.hasFinished = true
	if !o.TerminatesLines || slices.ContainsFunc(o.writers, func(live *Writer) bool { return !live.hasFinished }) {
		return
	}
	for _, terminator := range o.terminators {
		if o.ForwardOutput != nil {
			terminator.Access = 0 // the receiver waits for the end of the script
		}
		if terminator.Content != nil {
			o.queueChunk(terminator)
		}
	}
}

// RemoveWriter follows the end of a process. It returns the first error of any write.
func (o *Script) RemoveWriter(removed *Writer) error {
	o.TerminateLines(removed)
	o.mutex.Lock()
	o.writers = slices.DeleteFunc(o.writers, func(other *Writer) bool { return other == removed })
	o.cancelOpenWrites(func(write openWrite) bool { return write.writer == removed })
	o.mutex.Unlock()
	return o.flush()
}

// BeginWrite follows the Entry of a write. The later writes of other scripts wait for its AddChunk.
func (o *Script) BeginWrite(writer *Writer, id causal.AccessID) {
	if o.WriteOutput == nil && o.ForwardOutput == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.addOpenWrite(writer, id)
	o.forwardOpenWrite(id, false)
}

// PostponeWrite lets the write take its turn at AddChunk. Later writes on its host still follow it.
func (o *Script) PostponeWrite(id causal.AccessID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	hasID := func(write openWrite) bool { return write.id == id }
	if o.ForwardOpenWrite != nil {
		o.cancelOpenWrites(hasID)
	} else if index := slices.IndexFunc(o.openWrites, hasID); index >= 0 {
		o.openWrites[index].isPostponed = true
	}
}

func (o *Script) addOpenWrite(writer *Writer, id causal.AccessID) {
	o.arrivalCount++
	o.openWrites = append(o.openWrites, openWrite{script: o, writer: writer, id: id, arrival: o.arrivalCount})
}

func (o *Script) forwardOpenWrite(id causal.AccessID, isCancelled bool) {
	if o.ForwardOpenWrite != nil {
		o.ForwardOpenWrite(OpenWriteNotice{uint32(o.scriptIndex), uint32(id.Process), uint32(id.Number), isCancelled})
	}
}

// cancelOpenWrites removes the selected writes of the script.
func (o *Script) cancelOpenWrites(isSelected func(openWrite) bool) {
	o.openWrites = slices.DeleteFunc(o.openWrites, func(write openWrite) bool {
		isCancelled := write.script == o && isSelected(write)
		if isCancelled {
			o.forwardOpenWrite(write.id, true)
		}
		return isCancelled
	})
}

// takeArrival returns that of BeginWrite, or else the next.
func (m *Merger) takeArrival(id causal.AccessID) (arrival uint64, isPostponed bool) {
	index := slices.IndexFunc(m.openWrites, func(write openWrite) bool { return write.id == id })
	if index < 0 {
		m.arrivalCount++
		return m.arrivalCount, false
	}
	arrival, isPostponed = m.openWrites[index].arrival, m.openWrites[index].isPostponed
	if isPostponed {
		m.arrivalCount++
		arrival, m.postponedArrival = m.arrivalCount, m.arrivalCount
	}
	if index == 0 && len(m.openWrites) > 1 { // a Queue may get thousands of entries before their exits
		m.openWrites = m.openWrites[1:]
	} else {
		m.openWrites = slices.Delete(m.openWrites, index, index+1)
	}
	return arrival, isPostponed
}

// followsOpenWrite reports whether the first pending chunk has to wait for a write of another script.
func (o *Script) followsOpenWrite() bool {
	return slices.ContainsFunc(o.openWrites, func(write openWrite) bool { return write.script != o && write.arrival < o.pending[0].rank })
}

// AddChunk queues a verified write, whose Content is nil if it has failed. It returns the first error of any write.
func (o *Script) AddChunk(chunk Chunk) error {
	if o.WriteOutput == nil && o.ForwardOutput == nil {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if chunk.Content == nil {
		o.cancelOpenWrites(func(write openWrite) bool { return write.id == chunk.getAccessID() })
		return o.flushLocked()
	}
	o.queueChunk(chunk)
	return o.err
}

var lineFeed = []byte("\n")

func (o *Script) queueChunk(chunk Chunk) {
	if terminator := &o.terminators[chunk.Stream]; len(chunk.Content) > 0 && chunk.Time >= terminator.Time {
		*terminator = Chunk{Time: chunk.Time, Stream: chunk.Stream, Process: chunk.Process, Access: chunk.Access}
		if !bytes.HasSuffix(chunk.Content, lineFeed) {
			terminator.Content = lineFeed
		}
	}
	notice := WriteNotice{Script: uint32(o.scriptIndex), Process: uint32(chunk.Process), Access: uint32(chunk.Access), Time: chunk.Time, Host: o.clock.Host}
	notice.CommonTime, notice.ClockError = o.clock.ConvertTime(chunk.Time)
	if o.insertChunk(chunk, notice); o.ForwardNotice != nil {
		o.ForwardNotice(notice)
	}
}

func (o *Script) insertChunk(chunk Chunk, notice WriteNotice) {
	index, _ := slices.BinarySearchFunc(o.pending, chunk.Time+1, func(other pendingChunk, time int64) int { return cmp.Compare(other.Time, time) })
	arrival, isPostponed := o.takeArrival(chunk.getAccessID())
	added := pendingChunk{chunk, notice.CommonTime, notice.ClockError, notice.Host, arrival, arrival, isPostponed}
	if index < len(o.pending) {
		added.rank = min(arrival, o.pending[index].rank)
	}
	for earlier := index - 1; earlier >= 0 && o.pending[earlier].rank > arrival; earlier-- {
		o.pending[earlier].rank = arrival
	}
	o.setPending(slices.Insert(o.pending, index, added))
}

// flush writes the chunks that nothing can still precede. It returns the first error of any write.
func (o *Script) flush() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.flushLocked()
}

func (o *Script) flushLocked() error {
	o.hasPending.Store(false)
	for len(o.waiting) > 0 && o.err == nil {
		earliest := o
		if o.ForwardOutput == nil { // otherwise the receiver orders the scripts
			earliest = o.preferPostponed(o.selectEarliest())
		}
		if o.ForwardOutput == nil && earliest.followsOpenWrite() || !earliest.writeNext() {
			break
		}
	}
	return o.err
}

// selectEarliest follows the order of arrival, which the gates decide. A chunk that has overtaken one of its own script
// takes over the turn of that one, and only then do the clocks say which other chunks still precede it.
func (m *Merger) selectEarliest() *Script {
	earliest := slices.MinFunc(m.waiting, func(first, second *Script) int {
		return cmp.Compare(first.pending[0].rank, second.pending[0].rank)
	})
	var visited []*Script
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
	return m.followCauses(slices.MinFunc(visited[slices.Index(visited, earliest):], func(first, second *Script) int {
		return cmp.Compare(first.pending[0].arrival, second.pending[0].arrival)
	}))
}

// preferPostponed returns earliest, unless its first chunk may follow from the Entry of a postponed write, which it can only have
// seen on the same host. The order of arrival does not separate the causes of such a write from its effects, so the clocks do.
func (m *Merger) preferPostponed(earliest *Script) *Script {
	first := &earliest.pending[0]
	hasEarlierPostponed := func(other *Script) bool {
		return slices.ContainsFunc(other.pending[:min(len(other.pending), maxExaminedCount)], func(chunk pendingChunk) bool {
			return chunk.isPostponed && chunk.host == first.host && chunk.Time < first.Time
		})
	}
	if first.rank > m.postponedArrival || !slices.ContainsFunc(m.waiting, hasEarlierPostponed) {
		return earliest
	}
	return m.followCauses(slices.MinFunc(m.waiting, func(first, second *Script) int {
		return cmp.Compare(first.pending[0].commonTime, second.pending[0].commonTime)
	}))
}

// followCauses goes back from a guess to a script whose first chunk has no pending predecessor in the causal index.
func (m *Merger) followCauses(earliest *Script) *Script {
	for step := 0; step < len(m.waiting) && m.IsOrdered != nil; step++ { // a wrong inferred edge can close a cycle
		earlier := m.findEarlier(earliest, 0, true)
		if earlier == nil {
			break
		}
		earliest = earlier
	}
	return earliest
}

func (c *Chunk) getAccessID() causal.AccessID {
	return causal.AccessID{Process: c.Process, Number: c.Access}
}

// maxErrorShift bounds how often selectEarliest halves the clock error, and maxExaminedCount the chunks of a script that findEarlier examines.
const maxErrorShift, maxExaminedCount = 6, 64

// findEarlier returns the script of the lowest rank that may have a chunk that precedes the first of later, or nil.
func (m *Merger) findEarlier(later *Script, errorShift int, usesIndex bool) (found *Script) {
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
			if chunk.arrival < limit.arrival && (!usesIndex || min(chunk.Access, limit.Access) > 0 && m.IsOrdered(chunk.getAccessID(), limit.getAccessID())) || index == maxExaminedCount && !usesIndex {
				found = script
			}
		}
	}
	return found
}

// writeNext writes the first pending chunk, unless a process of the script can still precede it.
func (o *Script) writeNext() (isWritten bool) {
	o.hasPending.Store(len(o.pending) > 0) // before the times are read, so that a process that advances later flushes
	if len(o.pending) == 0 || slices.ContainsFunc(o.writers, func(live *Writer) bool { return live.Time.Load() < o.pending[0].Time }) {
		return false
	}
	chunk := &o.pending[0]
	if chunk.EndTime != 0 && chunk.Time < o.endTimes[chunk.Stream] {
		o.overlapCount++
	}
	o.endTimes[chunk.Stream] = max(o.endTimes[chunk.Stream], chunk.EndTime)
	if forward := o.ForwardOutput; forward != nil {
		forward(Write{o.scriptIndex, chunk.Process, chunk.Access, chunk.Stream, chunk.Content})
	} else {
		o.err = o.WriteOutput(o.scriptIndex, chunk.Stream, chunk.Content)
	}
	o.setPending(o.pending[1:])
	return true
}

func (o *Script) setPending(pending []pendingChunk) {
	if len(pending) == 0 {
		o.waiting = slices.DeleteFunc(o.waiting, func(other *Script) bool { return other == o })
	} else if len(o.pending) == 0 {
		o.waiting = append(o.waiting, o)
	}
	o.pending = pending
	o.hasPending.Store(len(pending) > 0)
}

// ReleaseScripts writes the chunks that only another script holds back, which a debugger may never resume.
func (m *Merger) ReleaseScripts() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, script := range slices.Clone(m.waiting) {
		for isWritten := true; isWritten && m.err == nil; {
			isWritten = script.writeNext()
		}
	}
}

// FlushAll writes the chunks that still wait for a process of the script.
func (o *Script) FlushAll() error {
	o.mutex.Lock()
	o.removeWriters()
	o.mutex.Unlock()
	return o.flush()
}

func (o *Script) removeWriters() {
	o.writers = nil
	o.cancelOpenWrites(func(openWrite) bool { return true })
}
