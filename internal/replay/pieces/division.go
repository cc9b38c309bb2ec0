// Package pieces runs a replay whose scripts run ahead as a queue of independent pieces, on workers or on this machine.
//
// A piece is whole scripts, or one script between two checkpoints (division.go). Machines pull them (queue.go). One
// that starts at a checkpoint counts only once its predecessor has reached the very state of it (chain.go).
// The committer shows a period of the index when all of it has been compared, and reads gates only after a halt
// (commit.go). See journal/pieces.md.
package pieces

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const (
	// piecesPerCore bounds the idle time at the end of the queue to about half of one part in this many.
	piecesPerCore = 6
	// piecesPerWorkerCore is lower, since each piece on another machine fetches megabytes of checkpoints. The shortest
	// pieces go last there.
	piecesPerWorkerCore = 3
	// minPieceWork is about ten times the cost of a restore and a comparison of the states.
	minPieceWork = 2 * time.Second
	// maxBundleWork bounds the short scripts that share a piece, and so a sandbox.
	maxBundleWork = time.Second
	// maxEndCount is the number of checkpoints that a piece compares with its own state before it runs to the end.
	maxEndCount = 3
)

// script is one selected script.
type script struct {
	members []int
	// work is that of all its processes, and longestWork that of the longest.
	work, longestWork time.Duration
	// boundaries are the checkpoints at which it is divided.
	boundaries []checkpoint.Entry
	chain      chain
}

func (s *script) getRoot() int { return s.members[0] }

// task is a piece in the queue.
type task struct {
	piece   replay.Piece
	scripts []*script
	work    time.Duration
	// position is the share of its script's work that precedes it.
	position float64

	executions []*execution // those that are running
	// isSettled says that it has a result, or that none is needed any more.
	isSettled   bool
	accessCount uint64
}

// division is the result of divideScripts.
type division struct {
	scripts   []*script
	tasks     []*task // in the order in which they are to start
	totalWork time.Duration
}

func listScripts(processes []event.Process, selected []int) (scripts []*script, totalWork time.Duration) {
	for _, members := range replay.GroupByScript(processes, selected) {
		added := &script{members: members}
		for _, index := range members {
			work := replay.EstimateWork(processes[index].AccessCount, 1)
			added.work, added.longestWork = added.work+work, max(added.longestWork, work)
		}
		scripts, totalWork = append(scripts, added), totalWork+added.work
	}
	return scripts, totalWork
}

// divideScripts uses the checkpoints of version.
func divideScripts(options *Options, version string, coreCount int) (divided division) {
	processes := options.Replay.Log.ListProcesses()
	divided.scripts, divided.totalWork = listScripts(processes, options.Replay.Selected)
	share := divided.totalWork / time.Duration(coreCount*piecesPerCore)
	if len(options.Machines) > 1 {
		share = divided.totalWork / time.Duration(coreCount*piecesPerWorkerCore)
	}
	pieceWork := max(share, cmp.Or(options.MinPieceWork, minPieceWork))
	var bundle *task
	for _, next := range divided.scripts {
		if options.Checkpoints != nil && coreCount > 1 && next.work > pieceWork && isDivisible(processes, next.members) {
			entries := options.Checkpoints.ListCheckpoints(processes[next.getRoot()].Script, version)
			next.boundaries = selectBoundaries(entries, next.work, pieceWork)
		}
		switch bundleWork := min(share, maxBundleWork); {
		case len(next.boundaries) > 0:
			divided.tasks = append(divided.tasks, next.listDividedTasks()...)
		case bundle != nil && bundle.work+next.work <= bundleWork:
			bundle.piece.Selected = append(bundle.piece.Selected, next.members...)
			bundle.scripts, bundle.work = append(bundle.scripts, next), bundle.work+next.work
		default:
			if divided.tasks = append(divided.tasks, next.newWholeTask()); next.work < bundleWork {
				bundle = divided.tasks[len(divided.tasks)-1]
			}
		}
	}
	for _, next := range divided.tasks {
		slices.Sort(next.piece.Selected)
	}
	// The longest go first. On one machine those of a usual length keep their recorded order, so that output appears
	// early.
	usualWork := pieceWork * 3 / 2
	if len(options.Machines) > 1 {
		usualWork = 0
	}
	getExcess := func(t *task) time.Duration { return max(t.work-usualWork, 0) }
	slices.SortStableFunc(divided.tasks, func(first, second *task) int {
		return cmp.Or(cmp.Compare(getExcess(second), getExcess(first)), cmp.Compare(first.position, second.position),
			cmp.Compare(second.work, first.work))
	})
	return divided
}

// isDivisible is false if a gap may halt a process, since a checkpoint leaves such a process out.
func isDivisible(processes []event.Process, members []int) bool {
	return !slices.ContainsFunc(members, func(index int) bool {
		return slices.ContainsFunc(processes[index].Gaps, func(gap event.Gap) bool {
			return gap.Kind != event.GapStillRunning && !gap.IsCaveat()
		})
	})
}

// selectBoundaries returns the entries that are nearest to equal parts of about pieceWork.
func selectBoundaries(entries []checkpoint.Entry, work, pieceWork time.Duration) (boundaries []checkpoint.Entry) {
	partCount, previousWork := int64((work+pieceWork/2)/pieceWork), time.Duration(0)
	for part := int64(1); part < partCount && len(entries) > 0; part++ {
		idealWork := time.Duration(int64(work) / partCount * part)
		for len(entries) > 1 && (entries[1].Work-idealWork).Abs() <= (entries[0].Work-idealWork).Abs() {
			entries = entries[1:]
		}
		if nearest := entries[0]; nearest.ID != 0 && min(nearest.Work-previousWork, work-nearest.Work) >= pieceWork/2 {
			boundaries, previousWork = append(boundaries, nearest), nearest.Work
		}
	}
	return boundaries
}

func (s *script) newWholeTask() *task {
	whole := &task{piece: replay.Piece{Selected: slices.Clone(s.members)}, scripts: []*script{s}, work: s.work}
	s.chain.tasks = append(s.chain.tasks, whole)
	return whole
}

func (s *script) listDividedTasks() []*task {
	for index, start := range append([]checkpoint.Entry{{}}, s.boundaries...) {
		ends := s.boundaries[index:min(index+maxEndCount, len(s.boundaries))]
		added := &task{piece: replay.Piece{Selected: s.members, Start: start, Ends: ends}, scripts: []*script{s},
			work: s.work - start.Work, position: float64(start.Work) / float64(s.work)}
		if len(ends) > 0 {
			added.work = ends[0].Work - start.Work
		}
		s.chain.tasks = append(s.chain.tasks, added)
	}
	return s.chain.tasks
}

// IsFasterDivided reports whether pieces would beat one session on a machine. That takes a script that would
// otherwise leave most cores idle, and its checkpoints.
func IsFasterDivided(options *Options, coreCount int) bool {
	divided := divideScripts(options, replay.GetCheckpointVersion(), coreCount)
	var wholeTime, dividedTime float64
	for _, next := range divided.tasks {
		owner := next.scripts[0]
		// A session runs the children of a script at once. A shell script kept 3.3 cores busy.
		const minSerialShare = 0.3
		serialShare := max(float64(owner.longestWork)/float64(owner.work), minSerialShare)
		wholeTime = max(wholeTime, serialShare*float64(owner.work))
		dividedTime = max(dividedTime, serialShare*float64(next.work))
	}
	const minGain = 1.25
	return wholeTime > minGain*max(dividedTime, float64(divided.totalWork)/float64(coreCount))
}
