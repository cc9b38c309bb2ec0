package infer

import (
	"slices"

	"reprise/internal/base/spill"
)

// The search finds a linearization of a group by depth-first search, as Wing and Gong do. It takes
// units, which are requests or the requests of a pipeline, in order of their estimated effects, and
// skips a unit that does not fit the state of its regions. If no unit fits, it undoes the latest
// step that changed a region on which the earliest reply depends, and never repeats that step from
// the same state of its regions. Steps on other regions are no alternatives, so it jumps over them.
//
// Linearizations of separate groups compose without a cycle only if all respect one interval order.
// Times with an error bound are not one, so the search is strict: it takes the common clock as
// exact, and uses the clock error only to pass a position that it cannot pass otherwise.

// Bounds that keep the search linear in the number of operations.
const (
	// maxWindowSize bounds the operations that a rule examines around one operation.
	maxWindowSize = 512
	// Backtracking may examine maxWork operations before the search forces a step. Each new step restores workPerStep.
	maxWork, workPerStep = 1 << 22, 256
	// maxBacktrackDistance is the number of runs that backtracking may undo.
	maxBacktrackDistance = 2048
	// maxShortRunCount is the number of short parts of pipelines after which a search decides whether they are interleaved.
	maxShortRunCount = 1024
	// maxForcedShare is the number of operations per forced step below which a model is dropped.
	maxForcedShare = 100
)

// A search that cannot pass a position tries again at the next level.
const (
	levelStrict      = iota
	levelInterleaved // the requests of a pipeline may be arbitrarily interleaved with others
	levelInitial     // a read of a written value may have found the initial one, or an unknown one, instead
	levelRelaxed     // the operations of a request may be interleaved too, and times may be off by the clock error
	levelCount
)

// workLimits leaves each level a part of maxWork.
var workLimits = [levelCount]int{maxWork / 8, maxWork * 5 / 8, maxWork * 7 / 8, maxWork}

// unit is the operations that one send started and one receive completed.
type unit struct {
	// first, next and end are positions in search.sequence. Those before next are taken.
	first, next, end int32
	// previous and successor are the overlapping units of the connection, or -1.
	previous, successor int32
	// isRefuted is true if search.refutations may have a run of the unit.
	isRefuted bool
}

// candidate is a unit that can be next as far as times show.
type candidate struct {
	estimate, start, end int64
	unit                 int32
	// region is that of a single read, or one of the constants below.
	region int32
}

const (
	regionOfMutation = -1 - iota
	regionOfReads
)

// run is one step of the search: count operations of a unit.
type run struct {
	unit, count int32
	// admittedCount is search.admittedCount before the step.
	admittedCount int32
}

type search struct {
	// sequence lists the operations that are not excluded, by Start.
	sequence []int32
	units    []unit
	// active holds, by estimate, the unfinished units below admittedCount whose previous unit is finished.
	active        []candidate
	admittedCount int32
	// deadline is the earliest end in active.
	deadline int64

	order []int32
	// runs are the last steps. saved has the previous state of the region of each of their operations.
	runs  []run
	saved []register
	// refutations holds the runs that led to a dead end, by their first position in sequence.
	refutations map[int32][]refutation
	values      []valueQueue
	work        int

	// The longest order so far has deepestSize operations. It is runs[:commonCount], and then undone from last to first.
	deepestSize, commonCount int
	undone                   []run
	// level is one of the constants above. It falls when the order reaches levelSize.
	level, levelSize int
	// failureCount counts the dead ends at levelStrict. The more there are, the longer the next level lasts.
	failureCount int
	// hasLongUnits means that some unit has so many reads that one of them is likely to find an initial value.
	hasLongUnits bool
	// isInterleaved makes each request of a pipeline a unit. shortRunCount counts the parts of pipelines that suggest so.
	isInterleaved bool
	shortRunCount int
	// isFIFO requires each pop to return the oldest element.
	isFIFO bool
	// mark identifies the regions and sides that the current step has marked.
	mark    uint32
	blocked []candidate
	// conflict lists the marked regions.
	conflict []int32

	sequenceBuffer, orderBuffer spill.Buffer[int32]
	unitBuffer                  spill.Buffer[unit]
	runEndBuffer                spill.Buffer[sortKey]
}

func (s *search) freeBuffers() {
	spill.FreeBuffers(&s.sequenceBuffer, &s.orderBuffer, &s.unitBuffer, &s.runEndBuffer)
	*s = search{}
}

// findLinearization returns the operations of the group that are not excluded, in a plausible order of effect.
func (o *Orderer) findLinearization() []int32 {
	// A queue is first assumed to start empty and to be first in, first out. If that fails
	// often, only its length is modeled.
	queueSize := 0
	for index := range o.group.regions {
		if current := &o.group.regions[index]; current.isQueue {
			queueSize += int(current.end - current.start)
		}
	}
	o.search.isFIFO, o.search.isInterleaved = queueSize > 0, false
	forcedCount := o.runSearch()
	if o.spreadPipelines() {
		forcedCount = o.runSearch()
	}
	if o.search.isFIFO && forcedCount*maxForcedShare > queueSize {
		o.search.isFIFO = false
		if o.runSearch(); o.spreadPipelines() {
			o.runSearch()
		}
	}
	return o.search.order
}

// runSearch fills search.order. Where no order explains the values it takes the request
// that ended first, and it returns the number of such steps. It stops early if spreadPipelines will restart it.
func (o *Orderer) runSearch() (forcedCount int) {
	s := &o.search
	o.resetSearch()
	for len(s.order) < len(s.sequence) && (s.shortRunCount < maxShortRunCount || !o.seemsInterleaved()) {
		if len(s.order) >= s.levelSize {
			s.level = levelStrict
		}
		if o.admitUnits(); o.takeWholeUnit() || o.takeBlockedUnit() {
			if len(s.runs) > 4*maxBacktrackDistance && len(s.order) > s.deepestSize {
				s.forgetRuns(len(s.runs) - maxBacktrackDistance)
				s.saveDeepest()
			}
			continue
		}
		s.saveDeepest()
		if s.work < workLimits[s.level] && o.undoLatestConflictingRun() {
			continue
		}
		o.restoreDeepest()
		if s.refutations = nil; s.level < levelRelaxed {
			s.level, s.levelSize = s.level+1, s.deepestSize+1
			if s.level == levelInterleaved {
				s.failureCount++
				s.levelSize += min(s.failureCount*s.failureCount, 1<<16)
			}
			continue
		}
		o.takeEarliestRequest()
		s.runs, s.saved, s.commonCount = s.runs[:0], s.saved[:0], 0
		forcedCount++
	}
	return forcedCount
}

// commitRun makes a step of the last count operations of the order, which are of the given unit.
func (o *Orderer) commitRun(unitIndex, count int32) {
	s, taken := &o.search, &o.search.units[unitIndex]
	s.runs = append(s.runs, run{unitIndex, count, s.admittedCount})
	if taken.next += count; taken.next < taken.end {
		return
	}
	position := 0
	for s.active[position].unit != unitIndex {
		position++
	}
	end := s.active[position].end
	if s.active = append(s.active[:position], s.active[position+1:]...); end == s.deadline {
		s.updateDeadline()
	}
	if taken.successor >= 0 && taken.successor < s.admittedCount {
		o.activateUnit(taken.successor)
	}
}

func (s *search) updateDeadline() {
	deadline := int64(NoEnd)
	for index := range s.active {
		deadline = min(deadline, s.active[index].end)
	}
	s.deadline = deadline
}

// forgetRuns drops the first count runs, to which no backtracking returns.
func (s *search) forgetRuns(count int) {
	operationCount := 0
	for _, forgotten := range s.runs[:count] {
		operationCount += int(forgotten.count)
	}
	s.runs, s.saved = slices.Delete(s.runs, 0, count), slices.Delete(s.saved, 0, operationCount)
	s.refutations = nil
}

// saveDeepest notes the current order if it is the longest so far.
func (s *search) saveDeepest() {
	if progress := len(s.order) - s.deepestSize; progress > 0 {
		s.work = max(s.work-progress*workPerStep, 0)
		s.deepestSize, s.commonCount, s.undone = len(s.order), len(s.runs), s.undone[:0]
	}
}

// undoRuns returns to the state before runs[count].
func (o *Orderer) undoRuns(count int) {
	s := &o.search
	if count == len(s.runs) {
		return
	}
	s.admittedCount = s.runs[count].admittedCount
	s.blocked = append(s.blocked[:0], s.active...)
	for position := len(s.runs) - 1; position >= count; position-- {
		undone := s.runs[position]
		if position < s.commonCount {
			s.undone, s.commonCount = append(s.undone, undone), position
		}
		if s.isFinished(undone.unit) {
			s.blocked = append(s.blocked, candidate{unit: undone.unit})
		}
		s.units[undone.unit].next -= undone.count
		o.undoOperations(undone.count)
		s.work += 2 * int(undone.count)
	}
	s.runs, s.active, s.deadline = s.runs[:count], s.active[:0], NoEnd
	slices.SortFunc(s.blocked, func(first, second candidate) int { return int(first.unit - second.unit) })
	for _, restored := range s.blocked {
		if restored.unit < s.admittedCount && s.isFinished(s.units[restored.unit].previous) {
			o.activateUnit(restored.unit)
		}
	}
	s.work += 4 * len(s.blocked)
}

// restoreDeepest returns to the longest order so far.
func (o *Orderer) restoreDeepest() {
	s := &o.search
	if len(s.undone) == 0 && len(s.order) == s.deepestSize {
		return
	}
	o.undoRuns(s.commonCount)
	for _, redone := range slices.Backward(s.undone) {
		for ; s.admittedCount < redone.admittedCount; s.admittedCount++ {
			if s.isFinished(s.units[s.admittedCount].previous) {
				o.activateUnit(s.admittedCount)
			}
		}
		o.applyUnit(redone.unit, redone.count, modeForced)
		o.commitRun(redone.unit, redone.count)
	}
	s.undone, s.commonCount = s.undone[:0], len(s.runs)
	o.admitUnits()
}
