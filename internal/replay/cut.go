package replay

import (
	"context"
	"math"
	"slices"

	"reprise/internal/model/event"
)

// What a script computes depends only on its own log. Up to a cut the scripts therefore run without gates, and show nothing.
// There the session treats each process like one that it has restored from a checkpoint, and starts to read the gates.
// See journal/failure-cuts.md.

func (s *Session) getCut() *Cut {
	if s.options.Origin == nil {
		return nil
	}
	return s.options.Origin.Cut
}

// getCutTime returns the cut on the clock of the process, or 0.
func (p *process) getCutTime() int64 {
	if cut := p.session.getCut(); cut != nil {
		return cut.times[p.output.scriptIndex]
	}
	return 0
}

// setHoldTimes holds each script before its entries and exits from a time on. times
// is indexed by the first processes of the scripts, and nil holds none. No poller may be running.
func (s *Session) setHoldTimes(times map[int]int64) {
	for _, index := range s.options.Selected {
		p := s.processes[index]
		if p.holdTime = math.MaxInt64; times != nil {
			p.holdTime = times[p.output.scriptIndex]
		}
	}
}

// isLate reports whether holdTime or holdIndex precedes an event.
// No thread has a pending call during the delivery of a signal.
func (p *process) isLate(e *event.Event) bool {
	return (e.Time >= p.holdTime || e.Index >= p.holdIndex) && e.Call != event.CallSignal
}

// runUntilHeld is runPollers with hold times. It also starts the scripts that those do not hold at their start.
func (s *Session) runUntilHeld(ctx context.Context, times map[int]int64) (isCompleted bool) {
	for s.setHoldTimes(times); ; s.StartMoreScripts() {
		if s.runPollers(ctx); ctx.Err() != nil || s.hasFailed.Load() {
			return false
		}
		if !slices.ContainsFunc(s.unstarted, func(script *process) bool { return script.output.startTime < script.holdTime }) {
			return true
		}
	}
}

func (s *Session) runAcrossCut(ctx context.Context, cut *Cut) {
	if s.isBeforeCut {
		if !s.runUntilHeld(ctx, cut.times) {
			return
		}
		s.switchToGates()
	}
	// With a wrong clock, a failure can depend on an event beyond the end times.
	if s.runUntilHeld(ctx, cut.endTimes) && !s.haveAwaitedScriptsEnded() && !slices.ContainsFunc(s.ListStatuses(), isAtLostEvents) {
		s.runUntilHeld(ctx, nil)
	}
}

// switchToGates needs every process to be held, ended or halted.
func (s *Session) switchToGates() {
	s.isBeforeCut = false
	for _, index := range s.options.Selected {
		p := s.processes[index]
		if p.skippedCount = p.enteredCount; p.state == StateHeld || p.state == StateWaiting {
			p.state = StateRunning
		}
	}
	if s.options.OrdersAccesses() {
		s.timeOrder = newTimeOrder(s)
	}
	s.startGateStream()
}

func (s *Session) haveAwaitedScriptsEnded() bool {
	return !slices.ContainsFunc(s.getCut().awaitedScripts, func(index int) bool { return s.processes[index].state != StateEnded })
}

// isAtLostEvents is false at the end of the recording of a script that is still running.
func isAtLostEvents(status ProcessStatus) bool {
	return status.State == StateAtGap && status.Gap.Kind != event.GapStillRunning
}

// getStatusAfterFailures returns the outcome of a replay without a divergence, which need not run beyond the failures of its cut.
func (s *Session) getStatusAfterFailures(result *Result) Status {
	switch {
	case slices.ContainsFunc(result.Processes, isAtLostEvents):
		return StatusGap
	case result.Status == StatusReproduced || result.Status == StatusPartial:
		return result.Status
	case s.haveAwaitedScriptsEnded():
		return StatusStopped
	default:
		return result.Status
	}
}
