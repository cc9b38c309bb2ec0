package replay

import (
	"context"
	"math"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/replay/origin"
)

// What a script computes depends only on its own log. Up to a cut the scripts therefore run without gates, and show nothing.
// There the session treats each process like one that it has restored from a checkpoint, and starts to read the gates.

func (s *Session) getCut() *origin.Cut {
	if s.options.Origin == nil {
		return nil
	}
	return s.options.Origin.Cut
}

// SetHoldTimes holds each script before its entries and exits from a time on, which is 0 for one that times lacks.
// times is indexed by the first processes of the scripts, and nil holds none. It must not be called during Run.
func (s *Session) SetHoldTimes(times map[int]int64) {
	for _, index := range s.options.Selected {
		p := s.processes[index]
		p.holdTime = times[p.script.root.index]
		if times == nil {
			p.holdTime = math.MaxInt64
		}
	}
}

// holdIfLate reports whether it has held the process before e. No thread has a pending call during the delivery of a signal.
func (p *process) holdIfLate(e *event.Event) bool {
	if e.Time < p.holdTime || e.Call == event.CallSignal {
		return false
	}
	p.state = StateHeld
	if p.isSettled() {
		p.advanceOutputTime(e.Time)
	}
	return true
}

// runUntilHeld is runPollers for a session with hold times. It also starts the scripts that those do not hold at their start.
func (s *Session) runUntilHeld(ctx context.Context) (isCompleted bool) {
	for {
		s.runPollers(ctx)
		if ctx.Err() != nil || s.hasFailed.Load() {
			return false
		}
		if !slices.ContainsFunc(s.unstarted, func(script *process) bool { return script.holdTime > 0 }) {
			return true
		}
		s.StartMoreScripts()
	}
}

func (s *Session) runAcrossCut(ctx context.Context) {
	cut := s.getCut()
	if s.isBeforeCut {
		s.SetHoldTimes(cut.Times)
		if !s.runUntilHeld(ctx) {
			return
		}
		s.switchToGates()
		s.SetHoldTimes(cut.EndTimes)
	}
	// With a wrong clock, a failure can depend on an event beyond the end times.
	if s.runUntilHeld(ctx) && !s.haveFailedScriptsEnded() && !slices.ContainsFunc(s.ListStatuses(), isAtLostEvents) {
		s.SetHoldTimes(nil)
		s.runPollers(ctx)
	}
}

// switchToGates needs every process to be held, ended or halted.
func (s *Session) switchToGates() {
	s.isBeforeCut, s.runsAhead = false, s.options.RunsAhead
	for _, index := range s.options.Selected {
		p := s.processes[index]
		p.skippedCount = p.enteredCount
		if s.runsAhead && p.state != StateNotStarted && p.state != StateEnded {
			p.commits.allocate(p.summary.EventCount)
		}
	}
	s.startGateStream()
}

func (s *Session) haveFailedScriptsEnded() bool {
	return !slices.ContainsFunc(s.getCut().FailedScripts, func(index int) bool { return s.processes[index].state != StateEnded })
}

// isAtLostEvents is false at the end of the recording of a script that is still running.
func isAtLostEvents(status ProcessStatus) bool {
	return status.State == StateAtGap && status.Gap.Kind != event.GapStillRunning
}

// getStatusAfterFailures returns the outcome of a replay that need not run beyond the failures of its cut.
func (s *Session) getStatusAfterFailures(result *Result) Status {
	switch {
	case slices.ContainsFunc(result.Processes, isAtLostEvents):
		return StatusGap
	case result.Status == StatusGap && s.haveFailedScriptsEnded():
		return StatusStopped
	default:
		return result.Status
	}
}
