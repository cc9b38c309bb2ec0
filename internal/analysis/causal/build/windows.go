package build

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/base/parallel"
	"reprise/internal/base/spill"
)

// The sweep runs in parallel over windows. A window lies between two cuts, and a cut is a prefix
// of each process that is closed under predecessors, so that no wait or cycle crosses it. A cut
// starts as what each process had done at one instant, and grows until it is closed. The times
// only make the windows equal in size: a wrong clock cannot make the order wrong.

const (
	// defaultWindowEventCount lets a period of a million events occupy all workers.
	defaultWindowEventCount = 64 << 10
	// samplesPerWindow sets how often the scan notes the time of a process.
	samplesPerWindow = 8192
	// processesPerWindow bounds the tables that have a row for each process and cut.
	processesPerWindow = 2048
	// maxClosureStepCount is the number of steps by which a cut may grow before it is dropped.
	maxClosureStepCount = 256 << 10
)

// timeSample says that a process had finished with enteredCount accesses at a common time.
type timeSample struct {
	time         int64
	enteredCount uint32
}

// prefix is the steps of a process that precede the Entry of access enteredCount+1.
type prefix struct {
	enteredCount uint32
	stepCount    int
}

// cut has one element for each process.
type cut struct {
	prefixes []prefix
	// requiredCounts is the last access from which an edge leads into the prefixes.
	requiredCounts []atomic.Uint32
}

func (c *cut) requireAccess(process, accessNumber uint32) {
	for required := &c.requiredCounts[process]; ; {
		if known := required.Load(); known >= accessNumber || required.CompareAndSwap(known, accessNumber) {
			return
		}
	}
}

func (b *builder) getWindowEventCount() int {
	return cmp.Or(b.options.WindowEventCount, defaultWindowEventCount)
}

// placeCuts sets the enteredCount of each prefix. Compilation sets the other fields.
func (b *builder) placeCuts() {
	const sortedPerCut = 64
	cutCount := int(b.eventCount) / b.getWindowEventCount() / (len(b.processes)/processesPerWindow + 1)
	if cutCount == 0 {
		return
	}
	var times []int64
	stride, sampleCount := max(int(b.eventCount)/2/int(b.sampleInterval)/cutCount/sortedPerCut, 1), 0
	for process := range b.scans {
		for _, sample := range b.scans[process].timeSamples {
			if sampleCount++; sampleCount%stride == 0 {
				times = append(times, sample.time)
			}
		}
	}
	slices.Sort(times)
	b.cuts = make([]cut, min(cutCount, len(times)))
	for index := range b.cuts {
		b.cuts[index] = cut{make([]prefix, len(b.processes)), make([]atomic.Uint32, len(b.processes))}
	}
	for process := range b.scans {
		samples, enteredCount := b.scans[process].timeSamples, uint32(0)
		for index := range b.cuts {
			for limit := times[(index+1)*len(times)/(len(b.cuts)+1)]; len(samples) > 0 && samples[0].time <= limit; samples = samples[1:] {
				enteredCount = samples[0].enteredCount
			}
			b.cuts[index].prefixes[process].enteredCount = enteredCount
			b.cuts[index].requiredCounts[process].Store(enteredCount)
		}
		b.scans[process].timeSamples = nil
	}
}

// cutMeter notes where the program of a process crosses each cut, and what its steps require.
// A step counts only for the first cut that contains it.
type cutMeter struct {
	process uint32
	cuts    []cut // those that lie ahead
	// nextAccess is the first access that cuts[0] lacks.
	nextAccess uint32
	// requiredCounts is what the steps since the last cut require. sources lists its nonzero elements.
	requiredCounts, sources []uint32
}

// newCutMeter reuses buffer, which it leaves zero.
func (b *builder) newCutMeter(process uint32, buffer *[]uint32) cutMeter {
	if *buffer == nil {
		*buffer = make([]uint32, len(b.processes))
	}
	return cutMeter{process: process, cuts: b.cuts, requiredCounts: *buffer}
}

func (m *cutMeter) addWait(waiting *step) {
	required := &m.requiredCounts[waiting.process]
	if *required == 0 {
		m.sources = append(m.sources, waiting.process)
	}
	*required = max(*required, waiting.sourceAccess)
}

// passCuts is called with the number of steps that precede the Entry of an access.
func (m *cutMeter) passCuts(accessNumber uint32, stepCount int) {
	if accessNumber >= m.nextAccess {
		m.finishCuts(accessNumber, stepCount)
	}
}

func (m *cutMeter) finishCuts(accessNumber uint32, stepCount int) {
	for ; len(m.cuts) > 0 && m.cuts[0].prefixes[m.process].enteredCount < accessNumber; m.cuts = m.cuts[1:] {
		m.cuts[0].prefixes[m.process].stepCount = stepCount
		for _, source := range m.sources {
			m.cuts[0].requireAccess(source, m.requiredCounts[source])
		}
		m.clearSources()
	}
	if m.nextAccess = maxAccessNumber + 1; len(m.cuts) > 0 {
		m.nextAccess = m.cuts[0].prefixes[m.process].enteredCount + 1
	} else {
		m.clearSources()
	}
}

func (m *cutMeter) clearSources() {
	for _, source := range m.sources {
		m.requiredCounts[source] = 0
	}
	m.sources = m.sources[:0]
}

// closeCuts returns the prefixes of the closed cuts, between the empty and the complete one.
// Each contains the previous one, since the closure of a superset is a superset.
func (b *builder) closeCuts(ctx context.Context) ([][]prefix, error) {
	for index := 1; index < len(b.cuts); index++ {
		for process := range uint32(len(b.programs)) {
			b.cuts[index].requireAccess(process, b.cuts[index-1].requiredCounts[process].Load())
		}
	}
	closed := make([][]prefix, len(b.cuts)+2)
	closed[0] = make([]prefix, len(b.programs))
	for process := range b.programs {
		closed[len(closed)-1] = append(closed[len(closed)-1], prefix{maxAccessNumber, b.programs[process].GetCount()})
	}
	err := b.runParallel(ctx, len(b.cuts), func(_ *worker, index int) error {
		closed[index+1] = b.closeCut(&b.cuts[index])
		return nil
	})
	b.cuts = nil
	return slices.DeleteFunc(closed, func(prefixes []prefix) bool { return prefixes == nil }), err
}

// closeCut returns nil if the cut grows too much.
func (b *builder) closeCut(growing *cut) []prefix {
	const stepsPerRead = 128 // most prefixes grow by less
	var cursor spill.Cursor[step]
	pending, addedCount := make([]uint32, len(b.programs)), 0
	for process := range pending {
		pending[process] = uint32(process)
	}
	for ; len(pending) > 0 && addedCount <= maxClosureStepCount; pending = pending[1:] {
		own, program := &growing.prefixes[pending[0]], &b.programs[pending[0]]
		required := growing.requiredCounts[pending[0]].Load()
		if own.enteredCount >= required {
			continue
		}
		own.enteredCount = required
		for cursor.SetRange(b.stepStore, program, 0, 0); addedCount <= maxClosureStepCount; addedCount++ {
			if cursor.Peek() == nil {
				cursor.SetRange(b.stepStore, program, own.stepCount, own.stepCount+stepsPerRead)
			}
			current := cursor.Peek()
			if current == nil || current.getEnteredCount() > required {
				break
			}
			if current.isWait() && current.sourceAccess > growing.requiredCounts[current.process].Load() {
				growing.requireAccess(current.process, current.sourceAccess)
				pending = append(pending, current.process)
			}
			cursor.Advance()
			own.stepCount++
		}
	}
	if addedCount > maxClosureStepCount {
		return nil
	}
	return growing.prefixes
}

// sweepGraph sweeps the windows in parallel, and joins their parts of the order log.
func (b *builder) sweepGraph(ctx context.Context) error {
	cuts, err := b.closeCuts(ctx)
	if err != nil || len(cuts) < 2 {
		return err
	}
	// A worker takes the windows in order and always finishes one, so the waits between them end.
	handOffs := make([]handOff, len(cuts))
	for index := range handOffs {
		handOffs[index] = handOff{make(chan map[uint32]openEffects, 1), make(chan struct{}, slotShardCount+1)}
	}
	close(handOffs[0].open)
	close(handOffs[0].shards)
	log := &orderLog{file: b.file, allocator: &slotAllocator{}, progress: make(indexfile.ProgressTable, len(b.programs))}
	writers := make([]*orderWriter, len(b.workers))
	for index := range writers {
		writers[index] = &orderWriter{orderLog: log}
	}
	err = b.runParallel(ctx, len(cuts)-1, func(w *worker, index int) error {
		current := window{start: cuts[index], end: cuts[index+1], previous: handOffs[index], next: handOffs[index+1], isLast: index == len(cuts)-2}
		return b.sweepWindow(ctx, &current, writers[w.index])
	})
	for _, location := range log.locations {
		b.metadata.Order = append(b.metadata.Order, *location)
	}
	parallel.RunForEach(len(b.metadata.Processes), func(process int) { b.metadata.Processes[process].SortMovedGates() })
	b.stored.SlotCount = int(log.allocator.slotCount)
	if err == nil {
		b.stored.Progress, err = b.file.WriteValue(log.progress)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	return b.writeLevels()
}

// writeLevels reads the order log back.
func (b *builder) writeLevels() (err error) {
	levels := indexfile.NewLevelBuilder(len(b.programs), b.stored.SlotCount)
	var packed []byte
	var instructions []indexfile.Instruction
	for _, location := range b.metadata.Order {
		if packed, err = b.file.ReadBlock(location, packed); err != nil {
			return err
		}
		instructions = spill.UnpackRecords(instructions, packed)
		levels.AddInstructions(instructions)
	}
	b.stored.Levels, err = levels.WriteBlocks(b.file)
	return err
}

// handOff is what a window passes to the next one.
type handOff struct {
	// open has the effects that are open at the cut, by process. Its receiver may append to the metadata.
	open chan map[uint32]openEffects
	// shards receives one value for each shard of the slot allocator, in order, once that is free.
	shards chan struct{}
}

type window struct {
	start, end     []prefix
	previous, next handOff
	isLast         bool
}

func (w *window) countSteps() (stepCount int) {
	for process := range w.end {
		stepCount += w.end[process].stepCount - w.start[process].stepCount
	}
	return stepCount
}

// sweepWindow first assumes that no effect is open at the start of the window, which is true
// unless a gate made a cycle there. Otherwise it sweeps again after the previous window.
func (b *builder) sweepWindow(ctx context.Context, current *window, order *orderWriter) error {
	var swept *sweep
	if current.countSteps() <= maxBufferedInstructionCount {
		order.startWindow(current, false)
		swept = b.runSweep(ctx, current, order, nil)
	}
	if open := <-current.previous.open; swept == nil || len(open) > 0 {
		order.startWindow(current, true)
		swept = b.runSweep(ctx, current, order, open)
	}
	b.metadata.Rejections = append(b.metadata.Rejections, swept.rejections...)
	for _, moved := range swept.movedGates {
		process := &b.metadata.Processes[moved.edge.Process]
		process.MovedGates = append(process.MovedGates, indexfile.StoredGate{Ordinal: moved.edge.Ordinal, Access: moved.access})
	}
	order.placeBlocks()
	current.next.open <- swept.listOpenEffects()
	return order.finishWindow()
}
