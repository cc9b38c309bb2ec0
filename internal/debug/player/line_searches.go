package player

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/debug/lines"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

var noTimeBound time.Time

// lineSearches finds the hits of line breakpoints in order of recorded time. A recording has no lines, so that takes a traced
// replica of each process. The search that has reached the nearest time advances first, so none runs far past the next stop.
type lineSearches struct {
	player     *Player
	isBackward bool
	// pending has the nearest time first.
	pending []*processSearch
}

// processSearch is the search of one process for either its line breakpoints or one on exceptions.
type processSearch struct {
	process     int
	breakpoints []*Breakpoint
	origin      lines.Position
	// No hit that is left is nearer than time. needsFork says that the time of the process's fork is a better bound.
	time      time.Time
	needsFork bool

	// search is nil before it has started, and for exceptions.
	search *lines.Search
	// endsAtExec says that only an ancestor has loaded the files of the breakpoints.
	endsAtExec, isDone bool
	candidates         []lines.Stop
	hit                *lineHit
}

type lineHit struct {
	*lineTarget
	breakpoint *Breakpoint
	owner      *processSearch
}

// newLineSearches starts where each process stands or, with isFromStart, at its start.
func (p *Player) newLineSearches(breakpoints []*Breakpoint, isBackward, isFromStart bool) *lineSearches {
	searches := &lineSearches{player: p, isBackward: isBackward}
	for _, processIndex := range p.selected {
		for _, isOnException := range []bool{false, true} {
			matching := slices.DeleteFunc(slices.Clone(breakpoints), func(b *Breakpoint) bool {
				return b.line == nil || b.IsOnException() != isOnException || !b.line.includesProcess(processIndex)
			})
			if len(matching) == 0 || isOnException && p.Processes[processIndex].WaitStatus == 0 {
				continue
			}
			if search := searches.newProcessSearch(processIndex, isFromStart); search != nil {
				search.breakpoints, searches.pending = matching, append(searches.pending, search)
			}
		}
	}
	slices.SortStableFunc(searches.pending, func(first, second *processSearch) int {
		return searches.compareTimes(first.time, second.time)
	})
	return searches
}

// newProcessSearch returns nil if the process has nothing left in the direction of the search.
func (s *lineSearches) newProcessSearch(processIndex int, isFromStart bool) *processSearch {
	p := s.player
	status, summary, line := p.statuses[processIndex], &p.Processes[processIndex], p.GetLine(processIndex)
	search := &processSearch{process: processIndex, time: p.getLatestTime(processIndex)}
	hasPassedEvent := p.limits[processIndex].nextIndex > 0 && !isFromStart
	if !hasPassedEvent {
		search.time, search.needsFork = p.limits[processIndex].getCommonTime(p.Index.GetSpan(p.GetScriptIndex(processIndex)).FirstTime), summary.Parent != event.NoParent
	}
	switch {
	case summary.Parent != event.NoParent && summary.ForkAccess == 0:
		return nil
	case line != nil && !isFromStart:
		search.origin = line.Position
	case !hasPassedEvent && !s.isBackward:
	case !hasPassedEvent, status.Next == nil && !s.isBackward, status.State == replay.StateNotStarted:
		return nil
	case status.Answer.IsSet() && (status.Answer.IsInherited || !s.isBackward):
		return nil
	case status.Answer.IsSet():
		search.origin.Event = min(status.Answer.Gap.EventIndex, summary.EventCount)
	case status.State == replay.StateAtGap:
		search.origin.Event = min(status.Gap.EventIndex, summary.EventCount)
	case status.Next == nil:
		search.origin.Event = summary.EventCount
	default:
		search.origin.Event = status.Next.Index + 1
	}
	return search
}

// compareTimes is negative if first is nearer than second.
func (s *lineSearches) compareTimes(first, second time.Time) int {
	if s.isBackward {
		return second.Compare(first)
	}
	return first.Compare(second)
}

// findHit returns the nearest hit, unless bound is nearer. It stays the nearest until the caller clears the hit of its owner.
func (s *lineSearches) findHit(ctx context.Context, bound time.Time) (*lineHit, error) {
	for len(s.pending) > 0 && (bound.IsZero() || s.compareTimes(s.pending[0].time, bound) <= 0) {
		nearest := s.pending[0]
		if nearest.hit != nil {
			return nearest.hit, nil
		}
		err := s.advanceSearch(ctx, nearest)
		if s.player.Processes[nearest.process].Parent != event.NoParent && replay.IsCausedByGap(err) {
			nearest.isDone = true // the recording answers for the rest of it, which has no lines
		} else if err != nil {
			return nil, err
		}
		if nearest.isDone && nearest.hit == nil && len(nearest.candidates) == 0 {
			s.pending = s.pending[1:]
			continue
		}
		rank, _ := slices.BinarySearchFunc(s.pending[1:], nearest.time, func(other *processSearch, instant time.Time) int {
			return s.compareTimes(other.time, instant)
		})
		copy(s.pending, s.pending[1:rank+1])
		s.pending[rank] = nearest
	}
	return nil, nil
}

func (s *lineSearches) advanceSearch(ctx context.Context, current *processSearch) (err error) {
	limit := &s.player.limits[current.process]
	switch {
	case current.needsFork:
		fork, err := s.player.readFork(ctx, current.process)
		current.time, current.needsFork = limit.getCommonTime(fork.Time), false
		return err
	case len(current.candidates) > 0:
		return s.examineCandidate(ctx, current)
	case current.isDone:
		return nil
	case current.breakpoints[0].IsOnException():
		return s.findExceptionCandidate(ctx, current)
	case current.search == nil:
		return s.startSearch(ctx, current)
	}
	current.candidates, err = current.search.ScanWindow(ctx)
	if current.endsAtExec && errors.Is(err, lines.ErrUnsupported) { // it is not the interpreter that has the files
		current.isDone = true
		return nil
	}
	current.isDone = current.search.IsDone || current.endsAtExec && current.search.HasLeftPython
	if len(current.candidates) == 0 && current.search.Time != 0 {
		current.time = limit.getCommonTime(current.search.Time + 1)
	}
	return err
}

func (s *lineSearches) findExceptionCandidate(ctx context.Context, current *processSearch) error {
	exception, err := s.player.FindUncaughtException(ctx, current.process)
	current.isDone = true
	if exception == nil {
		return err
	}
	if order := exception.stop.Compare(current.origin); order != 0 && order < 0 == s.isBackward {
		current.candidates = []lines.Stop{*exception.stop}
	}
	return nil
}

func (s *lineSearches) startSearch(ctx context.Context, current *processSearch) error {
	current.isDone, current.endsAtExec = true, true
	for _, breakpoint := range current.breakpoints {
		locations, err := s.player.locateLines(ctx, breakpoint.line, current.process)
		if breakpoint.line.locations[current.process] = locations; err != nil {
			return err
		}
		for _, location := range locations {
			mayRun, err := s.player.mayRunFile(ctx, current.process, location.path)
			if err != nil {
				return err
			}
			hasFile, _ := s.player.hasOwnFile(ctx, current.process, location.path) // mayRunFile has loaded the files
			current.isDone, current.endsAtExec = current.isDone && !mayRun, current.endsAtExec && !hasFile
		}
	}
	if err := s.player.startTracer(); err != nil {
		return err
	}
	current.search = s.player.tracer.NewSearch(current.process, current.origin, s.isBackward, func(stop *lines.Stop) bool {
		return stop.StartsLine() && slices.ContainsFunc(current.breakpoints, func(b *Breakpoint) bool { return b.line.matchesStop(stop) })
	})
	return nil
}

func (s *lineSearches) examineCandidate(ctx context.Context, current *processSearch) error {
	candidate := new(current.candidates[0])
	current.candidates = current.candidates[1:]
	line, err := s.player.newLineTarget(ctx, candidate)
	if err != nil {
		return err
	}
	current.time = line.time
	for _, breakpoint := range current.breakpoints {
		if !breakpoint.IsOnException() && !breakpoint.line.matchesStop(candidate) {
			continue
		}
		if isTrue, err := s.player.evaluateCondition(ctx, candidate, breakpoint.line.expression); err != nil {
			return err
		} else if isTrue {
			current.hit = &lineHit{line, breakpoint, current}
			break
		}
	}
	return nil
}

// findLineHit returns the nearest hit of a line breakpoint, or nil if there is none or bound is nearer.
func (p *Player) findLineHit(ctx context.Context, isBackward bool, bound time.Time) (*lineHit, error) {
	if p.lineSearches == nil || p.lineSearches.isBackward != isBackward {
		p.lineSearches = p.newLineSearches(p.breakpoints, isBackward, false)
	}
	hit, err := p.lineSearches.findHit(ctx, bound)
	if err != nil {
		p.lineSearches = nil
	}
	return hit, err
}

// continuePlayer is movePlayer for a move to the nearest hit, from which the searches for the next one go on.
func (p *Player) continuePlayer(move func() error) error {
	searches, tracer := p.lineSearches, p.tracer
	err := p.movePlayer(move)
	if err == nil && p.tracer == tracer {
		p.lineSearches = searches
	}
	return err
}

func (p *Player) runToLineHit(ctx context.Context, hit *lineHit) error {
	if err := p.runFleetToLine(ctx, hit.lineTarget); err != nil {
		return err
	}
	hit.owner.hit, hit.breakpoint.Note = nil, ""
	if expression := hit.breakpoint.line.expression; expression != "" {
		if _, err := p.EvaluateExpression(ctx, 0, expression); err != nil {
			hit.breakpoint.Note = "The condition failed: " + err.Error()
		}
	}
	return nil
}

func (p *Player) rewindToLineHit(ctx context.Context, hit *lineHit) error {
	if err := p.rewindToTimeOf(ctx, hit.lineTarget); err != nil {
		return err
	}
	return p.runToLineHit(ctx, hit)
}

// rewindToTimeOf takes back what any process has done after the time of a line.
func (p *Player) rewindToTimeOf(ctx context.Context, line *lineTarget) error {
	isLater := func(processIndex int) bool {
		return p.limits[processIndex].nextIndex > 0 && !p.getLatestTime(processIndex).Before(line.time)
	}
	p.stop.recordedTime = line.recordedTime
	if !slices.ContainsFunc(p.selected, isLater) {
		return nil
	}
	enteredCounts := p.listEnteredCounts()
	enteredCounts[line.Process] = min(enteredCounts[line.Process], line.enteredCount)
	return p.rewindBefore(ctx, target{line.getNextAccess(), line.recordedTime}, enteredCounts)
}

// runFleetToLine is runToLine with every other process running up to the time of the line.
func (p *Player) runFleetToLine(ctx context.Context, line *lineTarget) error {
	if line.time.After(p.stop.time) {
		p.stop.recordedTime = line.recordedTime
	}
	p.timeLimit = line.time
	return p.runToLine(ctx, line)
}
